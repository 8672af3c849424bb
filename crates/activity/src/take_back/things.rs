//! Whether the shapes and ties that a change made may go, and those that it took away may return.

use std::collections::{BTreeMap, BTreeSet};

use loft_difference::{Change, Difference, Question, find_same, gist_of, pieces_of, tie_in_words, ties_on};
use loft_layout::{Id, Layout, Piece, Priority, ShapeView};
use loft_settlement::lost::Import;

use super::fates::{Fates, Thing};

pub(super) struct Things<'a> {
    pub fates: Fates,
    pub family: BTreeSet<Priority>,
    /// The identities of what the change made, apart from its imports.
    pub made: BTreeSet<Id>,
    pub imports: Vec<Import>,
    /// The gists of the ties that it made.
    pub gists: BTreeSet<String>,
    /// Those of them that are gone, by their ids.
    pub dropped: BTreeMap<String, String>,
    pub user_of: &'a dyn Fn(Priority) -> String,
}

impl Things<'_> {
    /// Nothing is taken back twice: where somebody has reversed that since, their change stands.
    pub fn leave_out_repeats(&self, difference: &mut Difference, now: &Layout) -> Vec<Question> {
        let (mut fitter, mut questions) = (loft_authoring::Refitter::new(now), Vec::new());
        let mut stays_in = |name: String, did: &str, by: Option<Priority>| {
            questions.extend(by.map(self.user_of).map(|user| {
                Question::changed(format!(
                    "{name} was {did} by {user} after this was taken back, and is left out"
                ))
            }));
            by.is_none()
        };
        difference.make.retain(|piece| {
            let mut gone = piece.shapes().iter().filter(|it| now.shape_by(it.1).is_none());
            gone.all(|(name, it)| {
                stays_in(name.clone(), "deleted", self.ended_again(&Thing::Shape(it.origin)))
            })
        });
        difference.delete.retain(|(name, handle)| {
            let by =
                now.shape_by(*handle).and_then(|it| self.made_again(&Thing::Shape(handle.origin), it.id()));
            stays_in(name.clone(), "brought back", by)
        });
        difference.tie.retain(|tie| {
            let by = self.ended_again(&Thing::Tie(gist_of(tie))).filter(|_| !fitter.has_tie(tie));
            stays_in(tie_in_words(tie), "removed", by)
        });
        difference.untie.retain(|tie| {
            let by = find_same(&mut fitter, now, tie)
                .and_then(|id| self.made_again(&Thing::Tie(gist_of(tie)), id));
            stays_in(tie_in_words(tie), "made again", by)
        });
        questions
    }

    /// The later work that a shape's or a tie's coming or going would override.
    pub fn work_since(&self, change: &Change) -> Option<String> {
        let last_end = |thing| self.fates.ends(&thing).first().map(|it| it.by).filter(|&it| !self.is_kin(it));
        let (did, by) = match *change {
            Change::Value(..) => return None,
            Change::Deletion(shape) => match self.edit_of(shape) {
                Some(edit) => ("changed or tied", edit),
                None => ("deleted or brought back", self.return_of(shape)?),
            },
            Change::Creation(shape) => ("deleted again", last_end(Thing::Shape(shape.origin()))?),
            Change::Untying(id, tie) => ("made", Some(id).filter(|&id| !self.is_own_tie(id, tie))?),
            Change::Tying(tie) if let Some(by) = last_end(Thing::Tie(gist_of(tie))) => ("removed again", by),
            Change::Tying(tie) => {
                ("removed", last_end(Thing::Tie(self.dropped.get(tie.request().stated()?.0)?.clone()))?)
            }
        };
        Some(format!("has since been {did} by {}", (self.user_of)(by)))
    }

    fn is_kin(&self, op: Priority) -> bool {
        self.fates.is_kin(&self.family, op)
    }

    fn is_own(&self, id: Id) -> bool {
        self.made.contains(&id) || self.imports.iter().any(|it| it.covers(id))
    }

    fn is_own_tie(&self, id: Id, tie: &Piece) -> bool {
        self.is_own(id) || self.is_kin(id) && self.gists.contains(&gist_of(tie))
    }

    /// The latest write or tie that another change has given a shape.
    fn edit_of(&self, shape: ShapeView) -> Option<Priority> {
        let others =
            ties_on(shape).filter(|&id| !self.is_own(id)).flat_map(|id| pieces_of(shape.layout(), [id]));
        let ties = others.filter(|(id, tie)| !self.is_own_tie(*id, tie)).map(|it| it.0);
        self.fates.last_write(shape).or(ties.max())
    }

    /// A change outside the family that has deleted a shape, or brought it back.
    fn return_of(&self, shape: ShapeView) -> Option<Priority> {
        let ends = self.fates.ends(&Thing::Shape(shape.origin())).iter().flat_map(|it| [it.by, it.of]);
        [shape.id()].into_iter().chain(ends).find(|&it| !self.is_own(it) && !self.is_kin(it))
    }

    /// The change that has taken away a thing which the family had brought back.
    fn ended_again(&self, thing: &Thing) -> Option<Priority> {
        self.fates
            .ends(thing)
            .first()
            .filter(|it| self.is_kin(it.of) && !self.is_own(it.of) && !self.is_kin(it.by))
            .map(|it| it.by)
    }

    /// The edit that has made a thing again which the family had taken away.
    fn made_again(&self, thing: &Thing, id: Id) -> Option<Priority> {
        self.fates.ends(thing).first().filter(|it| self.is_kin(it.by) && !self.is_kin(id)).map(|_| id)
    }
}
