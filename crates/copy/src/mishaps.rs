//! Telling the user what has befallen their steps of a branch. The servers keep no entries of that, so its reports have no keys.

use std::collections::{BTreeMap, BTreeSet};

use loft_branch::{Mishap, What, Work};
use loft_layout::{Handle, Id, Layout, Piece, Request, WrittenBy};
use loft_record::{Matter, Report, Side};
use loft_settlement::lost::{Key, Thing};

use crate::{Event, LocalCopy, Memo};

#[derive(Clone, Default)]
pub(crate) struct Told {
    /// The view's generation and its number of steps, at the last look.
    looked: (u64, usize),
    /// What has been told, by this copy or one that it recalls, and which of that still holds.
    keys: BTreeSet<Key>,
    pub standing: Vec<Key>,
    /// The renamings of each own thing, oldest first, by its step and the id that it was given.
    renamings: BTreeMap<(Id, Thing, String), Vec<Renaming>>,
}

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
fn identity_of(post: Id, what: &What) -> Id {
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
            let news = self.news_of(view.mishaps(), view.layout(), told);
            // A sync ends after its notices.
            let synced = self.events.iter().position(|it| matches!(it, Event::Synced { .. }));
            let later = self.events.split_off(synced.unwrap_or(self.events.len()));
            self.events.extend(news.into_iter().chain(later));
        }
        self.on_branch = Some(on_branch);
    }

    fn news_of<'a>(
        &self,
        mishaps: impl Iterator<Item = &'a Mishap>,
        shown: &Layout,
        told: &mut Told,
    ) -> Vec<Event> {
        let post = |name: &str| self.layout.post(name).map(|it| it.id);
        let (mut reports, mut losses, mut memos) = (Vec::new(), BTreeMap::new(), Vec::new());
        let mut earlier = std::mem::take(&mut told.renamings);
        told.standing.clear();
        for Mishap { step, what } in mishaps {
            let Some(own) = post(step).filter(|it| self.is_own(it.writer())) else { continue };
            let id = identity_of(own, what);
            let is_new = told.keys.insert(Key::Name(id));
            told.standing.push(Key::Name(id));
            memos.extend((is_new && self.config.journal).then_some(Memo::Notice(Key::Name(id), Side::Loser)));
            match what {
                What::Lost { work, to } if is_new => {
                    add_loss(&mut losses, shown, [own, post(to).unwrap_or(own)], work)
                }
                What::Lost { .. } => {}
                What::Renamed { piece, to } => {
                    let Some((thing, given)) = given_by(piece) else { continue };
                    let key = (own, thing, given.clone());
                    let mut renamings = earlier.remove(&key).unwrap_or_default();
                    let from = renamings.last().map_or(given, |it| &it.to).clone();
                    if from != *to {
                        renamings.push(Renaming { id, from: from.clone(), to: to.clone() });
                        let matter = Matter::Renamed { thing, from, to: to.clone() };
                        reports.extend(is_new.then(|| (own, report_of(id, own.time(), matter))));
                    }
                    told.renamings.insert(key, renamings);
                }
            }
        }
        let losses = losses.into_values().map(|it| (it.own_op.unwrap_or_default(), it));
        let notice = |(own, report)| Event::Notice { report: Box::new(report), ticket: self.ticket_of(own) };
        reports.into_iter().chain(losses).map(notice).chain(memos.into_iter().map(Event::Memo)).collect()
    }
}
