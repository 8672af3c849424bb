//! Telling the user what has befallen their steps of a branch. The servers keep no entries of that, so its reports have no keys.

use std::collections::{BTreeMap, BTreeSet};

use loft_branch::{Mishap, View, What, Work};
use loft_layout::{Handle, Id, Layout, Piece, Request, WrittenBy};
use loft_record::{Matter, Report, Side};
use loft_settlement::lost::{Key, Thing, holder};

use crate::{Event, LocalCopy, Memo};

#[derive(Clone, Default)]
pub(crate) struct Told {
    /// The view's generation and its number of steps, at the last look.
    looked: (u64, usize),
    /// What has been told, by this copy or one that it recalls, and which of that still holds.
    keys: BTreeSet<Key>,
    pub standing: Vec<Key>,
    /// The renamings of each own thing, oldest first.
    renamings: BTreeMap<Given, Vec<Renaming>>,
}

/// The name of a step's post, and the kind and id of something that it made.
type Given = (String, Thing, String);

/// A change of id that something own has had on the branch.
#[derive(Clone, Debug)]
pub struct Renaming {
    /// The [`own_op`](Report::own_op) of its report.
    pub id: Id,
    /// The id that it had.
    pub from: String,
    /// The one that it got.
    pub to: String,
}

fn given_by(piece: &Piece) -> Option<(Thing, &String)> {
    match piece.request() {
        Request::Create { shape, .. } => Some((Thing::Shape, shape)),
        Request::Define { constraint, .. } => Some((Thing::Constraint, constraint)),
        Request::Check { check, .. } => Some((Thing::Check, check)),
        _ => None,
    }
}

/// An identity for a mishap: that of its step's post, with a hash for a time. Only memos keep it.
fn identity_of(post: Id, what: &impl std::fmt::Debug) -> Id {
    let mut hasher = std::hash::DefaultHasher::new();
    std::hash::Hash::hash(&format!("{post:?} {what:?}"), &mut hasher);
    Id::new(std::hash::Hasher::finish(&hasher) & Id::MAX_TIME, post.writer_number(), 0)
}

fn report_of(own_op: Id, time_us: u64, matter: Matter) -> Report {
    let (keys, colleague, is_provisional, pieces) = Default::default();
    Report {
        side: Side::Loser,
        keys,
        own_op: Some(own_op),
        colleague,
        time_us,
        sure: true,
        is_provisional,
        matter,
        pieces,
    }
}

/// Adds a loss to the report of all that has fallen on its shape to one step.
fn add_loss(reports: &mut BTreeMap<(Id, Id), Report>, shown: &Layout, [own, other]: [Id; 2], work: &Work) {
    let shapes =
        work.shapes().into_iter().map(|(name, line)| (name, line, shown.shape_by(Handle::first(line))));
    let Some((name, line, found)) = shapes.min_by_key(|it| it.2.is_some()) else { return };
    let report = reports.entry((line, other)).or_insert_with(|| {
        let (shape, (values, ties)) = (found.map_or(name.into(), |it| it.name().into()), Default::default());
        let matter = Matter::Lost { shape, deleted: found.is_none(), values, ties };
        Report { colleague: Some(other.writer()), ..report_of(own, own.max(other).time(), matter) }
    });
    let Matter::Lost { values, ties, .. } = &mut report.matter else { return };
    let piece = match work {
        Work::Value { field, value, .. } => {
            values.push((field.name().into(), value.clone()));
            Piece::write(name, Handle::first(line), field.name(), value.clone())
        }
        Work::Tie(piece) => {
            ties.extend(piece.request().stated().map(|it| it.1.into()));
            piece.clone()
        }
    };
    report.pieces.extend(found.map(|_| piece));
}

impl Told {
    pub fn recalling(keys: impl Iterator<Item = Key>) -> Self {
        Self { keys: keys.collect(), ..Self::default() }
    }

    /// Notes that a mishap holds, and says whether it is news.
    fn note(&mut self, id: Id) -> bool {
        self.standing.push(Key::Name(id));
        !self.keys.contains(&Key::Name(id))
    }
}

impl LocalCopy {
    /// For each own thing of a kind that lacks on the branch the id which it was given, its renamings, oldest first.
    pub fn renamings(&self, thing: Thing) -> impl Iterator<Item = &[Renaming]> {
        let all = self.on_branch.iter().flat_map(|it| &it.told.renamings);
        all.filter(move |(key, _)| key.1 == thing).map(|(_, renamings)| &renamings[..])
    }

    pub(crate) fn tell_mishaps(&mut self) {
        let Some(mut on_branch) = self.on_branch.take() else { return };
        let (view, told) = (&on_branch.view, &mut on_branch.told);
        let state = (view.generation(), view.step_count());
        if std::mem::replace(&mut told.looked, state) != state {
            let news = self.news_of(view, told);
            // A sync ends after its notices.
            let synced = self.events.iter().position(|it| matches!(it, Event::Synced { .. }));
            let later = self.events.split_off(synced.unwrap_or(self.events.len()));
            self.events.extend(news.into_iter().chain(later));
        }
        self.on_branch = Some(on_branch);
    }

    fn news_of(&self, view: &View, told: &mut Told) -> Vec<Event> {
        told.standing.clear();
        let reports = [self.new_ids(view, told), self.new_losses(view, told)].concat();
        let notice = |(own, report)| Event::Notice { report: Box::new(report), ticket: self.ticket_of(own) };
        let keys = told.standing.iter().filter(|&&key| told.keys.insert(key) && self.config.journal);
        reports
            .into_iter()
            .map(notice)
            .chain(keys.map(|&key| Event::Memo(Memo::Notice(key, Side::Loser))))
            .collect()
    }

    /// Each report comes with the identity of its step's post. An id that is free again goes back to its first holder.
    fn new_ids(&self, view: &View, told: &mut Told) -> Vec<(Id, Report)> {
        let is_back = |(step, thing, id): &&Given| {
            holder(view.layout(), *thing, id).is_some_and(|it| it.writer() == View::writer_of(step))
        };
        let mut ids =
            BTreeMap::from_iter(told.renamings.keys().filter(is_back).map(|it| (it.clone(), it.2.clone())));
        for Mishap { step, what } in view.mishaps() {
            if let What::Renamed { piece, to } = what {
                ids.extend(
                    given_by(piece).map(|(thing, id)| ((step.clone(), thing, id.clone()), to.clone())),
                );
            }
        }
        told.renamings.retain(|given, _| ids.contains_key(given));
        let mut reports = Vec::new();
        for (given, to) in ids {
            let Some(own) = self.own_post(&given.0) else { continue };
            let is_untold = told.note(identity_of(own, &(&given, &to)));
            let renamings = told.renamings.entry(given.clone()).or_default();
            let (from, count) = (renamings.last().map_or(&given.2, |it| &it.to).clone(), renamings.len());
            if from != to {
                let id = if count == 0 {
                    identity_of(own, &(&given, &to))
                } else {
                    identity_of(own, &(&given, count))
                };
                renamings.push(Renaming { id, from: from.clone(), to: to.clone() });
                let report = report_of(id, own.time(), Matter::Renamed { thing: given.1, from, to });
                reports.extend((is_untold || count > 0).then_some((own, report)));
            }
        }
        reports
    }

    fn new_losses(&self, view: &View, told: &mut Told) -> Vec<(Id, Report)> {
        let mut reports = BTreeMap::new();
        for Mishap { step, what } in view.mishaps() {
            if let (What::Lost { work, to }, Some(own)) = (what, self.own_post(step))
                && told.note(identity_of(own, what))
            {
                add_loss(
                    &mut reports,
                    view.layout(),
                    [own, self.layout.post(to).map_or(own, |it| it.id)],
                    work,
                );
            }
        }
        reports.into_values().map(|it| (it.own_op.unwrap_or_default(), it)).collect()
    }

    fn own_post(&self, name: &str) -> Option<Id> {
        self.layout.post(name).map(|it| it.id).filter(|it| self.is_own(it.writer()))
    }
}
