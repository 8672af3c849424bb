//! A backup parts its `unseen` edits by author, though one may reverse a colleague's. If it is published before that, it
//! does nothing.

use std::collections::BTreeSet;

use loft_authoring::Refitter;
use loft_difference::{Doubt, Question};
use loft_layout::{Id, Piece};

use crate::reader::Reader;
use crate::step::{Part, find, lines_of};
use crate::{Branch, UNSEEN_PREFIX};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    Shape(Id),
    Tie(String, BTreeSet<Id>),
}

/// The making or the removal of something.
struct Act {
    id: String,
    thing: Thing,
    makes: bool,
    /// Whether the live layout is that way already.
    is_idle: bool,
}

impl Branch<'_> {
    /// A question for each thing that it can do only after another branch.
    pub(crate) fn awaited(&self) -> Vec<Question> {
        let (own, mut questions) = (self.unseen_acts(), Vec::new());
        if !own.iter().any(|it| it.is_idle) {
            return questions;
        }
        for other in Branch::all(self.layout).filter(|it| it.identity() != self.identity()) {
            let (name, acts) = (other.name(), other.unseen_acts());
            let theirs = BTreeSet::from_iter(acts.iter().map(|it| (&it.thing, it.makes)));
            for Act { id, makes, .. } in
                own.iter().filter(|it| it.is_idle && theirs.contains(&(&it.thing, !it.makes)))
            {
                let (deed, before) = if *makes { ("return", "removes") } else { ("removal", "makes") };
                let message =
                    format!("left out: the {deed} of {id}, which {name} {before}: publish that first");
                questions.push(Question::new(Doubt::Misfit, message));
            }
        }
        questions
    }

    fn unseen_acts(&self) -> Vec<Act> {
        let (mut fitter, mut acts) = (Refitter::new(self.layout), Vec::new());
        if !self.name().starts_with(UNSEEN_PREFIX) {
            return acts;
        }
        for part in Reader::BOUNDED.all(self.steps()).flat_map(|it| it.parts) {
            let makes = matches!(part, Part::Create(_) | Part::Tie(_));
            let act =
                |id: &str, thing, is_live| Act { id: id.into(), thing, makes, is_idle: is_live == makes };
            let on_shape = |id: &str, line| act(id, Thing::Shape(line), find(self.layout, line).is_some());
            match &part {
                Part::Create(pieces) => {
                    acts.extend(pieces.iter().flat_map(Piece::shapes).map(|it| on_shape(&it.0, it.1.origin)))
                }
                Part::Delete(shapes) => acts.extend(shapes.iter().map(|(it, _)| on_shape(&it.0, it.1))),
                Part::Tie(ties) | Part::Untie(ties) => acts.extend(ties.iter().filter_map(|tie| {
                    let (id, _) = tie.request().stated()?;
                    Some(act(id, Thing::Tie(id.into(), lines_of(tie)), fitter.has_tie(tie)))
                })),
                _ => {}
            }
        }
        acts
    }
}
