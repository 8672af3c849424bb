//! Telling the user what has befallen their steps of a branch. The servers keep no entries of that, so its reports have no keys.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::numbered_id;
use loft_branch::{Branch, Mishap, View, What, Work};
use loft_layout::{Handle, Id, Layout, Piece, Request, WrittenBy};
use loft_record::{Matter, Report, Side};
use loft_settlement::lost::{Key, Thing, holder};
use serde::{Deserialize, Serialize};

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

/// A renaming, as a later run recalls it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ToldId {
    /// An identity for what was renamed. The recalled [`Renaming`] has it too.
    pub thing: Id,
    /// That of the post of the step which made it.
    post: Id,
    /// The number that its id was given, unless it has its own back.
    number: Option<u32>,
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
        let matter = Matter::Lost { shape, deleted: found.is_none(), frozen: false, values, ties };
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

    /// Has the branch that it has just gone to begin with the ids that were last told.
    pub(crate) fn recall_renamings(&mut self) {
        let Some(mut on_branch) = self.on_branch.take() else { return };
        let posts = BTreeSet::from_iter(self.telling.ids.values().map(|it| it.post));
        let recalled = |(step, piece): (&str, &Piece)| {
            let (post, (thing, from)) =
                (self.own_post(step).filter(|it| posts.contains(it))?, given_by(piece)?);
            let given: Given = (step.into(), thing, from.clone());
            let told = self.telling.ids.get(&identity_of(post, &given))?;
            Some((
                given,
                vec![Renaming { id: told.thing, from: from.clone(), to: numbered_id(from, told.number?) }],
            ))
        };
        on_branch.told.renamings = on_branch.view.pieces().filter_map(recalled).collect();
        self.on_branch = Some(on_branch);
    }

    /// The renamings that are worth recalling: those of open branches, but for any that has ended.
    pub(crate) fn standing_ids(&self) -> Vec<ToldId> {
        let mut posts = BTreeSet::new();
        Branch::all(&self.layout).for_each(|branch| posts.extend(branch.steps().map(|it| it.id)));
        self.telling
            .ids
            .values()
            .copied()
            .filter(|it| it.number.is_some() && posts.contains(&it.post))
            .collect()
    }

    /// Notes the ids that things have by now, and gives a memo for each that is new.
    fn note_ids(&mut self, told: &Told) -> Vec<Event> {
        let mut memos = Vec::new();
        for (given, renamings) in &told.renamings {
            let (Some(post), Some(last)) = (self.own_post(&given.0), renamings.last()) else { continue };
            let number =
                last.to.rsplit_once('_').filter(|_| last.to != given.2).and_then(|it| it.1.parse().ok());
            let id = ToldId { thing: identity_of(post, given), post, number };
            if self.telling.ids.insert(id.thing, id) != Some(id) && self.config.journal {
                memos.push(Event::Memo(Memo::Renaming(id)));
            }
        }
        memos
    }

    pub(crate) fn tell_mishaps(&mut self) {
        let Some(mut on_branch) = self.on_branch.take() else { return };
        let (view, told) = (&on_branch.view, &mut on_branch.told);
        let state = (view.generation(), view.step_count());
        if std::mem::replace(&mut told.looked, state) != state {
            let (news, memos) = (self.news_of(view, told), self.note_ids(told));
            // A sync ends after its notices.
            let synced = self.events.iter().position(|it| matches!(it, Event::Synced { .. }));
            let later = self.events.split_off(synced.unwrap_or(self.events.len()));
            self.events.extend(news.into_iter().chain(memos).chain(later));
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
