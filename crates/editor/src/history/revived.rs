//! Shapes that undo has brought back. Two people who each do that for one shape, unaware of each other, make two.
//! The later one shows a derived id, so its author can tell, and takes it away again.
//!
//! Their constraints compete, and either's may be the ones that are accepted. So that waits for the verdicts, and
//! hands over whatever only the later shape has.
//!
//! A layout does not say which shapes were brought back, so a keepsake tells a later copy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use loft_layout::{Id, Layout, Request, ShapeView};

use super::in_deleting_order;
use crate::{Editor, Host};

const MOST_SHAPES: usize = super::MOST_RECORDS;
const MOST_EDITS: usize = 1_000;
/// So many are looked at in one call.
const SLICE_SHAPES: usize = 64;

#[derive(Default)]
pub struct Revived {
    /// Those that have yet to be found doubled.
    shapes: VecDeque<Id>,
    /// The newest of the edits that made them and their ties, here or in an earlier copy. Such an edit makes no other shapes.
    edits: BTreeSet<Id>,
}

impl Revived {
    /// Notes shapes that have just been brought back. Their ties may have come in an edit of their own.
    pub(super) fn note(&mut self, layout: &Layout, names: &[String]) {
        let shapes = || names.iter().filter_map(|name| layout.shape(name));
        self.edits.extend(shapes().flat_map(edits_that_tied));
        self.add(shapes().map(|it| it.id()));
    }

    fn add(&mut self, shapes: impl Iterator<Item = Id>) {
        for shape in shapes {
            self.shapes.push_back(shape);
            self.edits.insert(shape.with_part(0));
        }
        self.shapes.drain(..self.shapes.len().saturating_sub(MOST_SHAPES));
        while self.edits.len() > MOST_EDITS {
            self.edits.pop_first();
        }
    }
}

/// A shape that this editor brought back, and the earlier one that has its id.
#[derive(Clone, Copy)]
struct Double<'a> {
    own: ShapeView<'a>,
    first: ShapeView<'a>,
}

impl<'a> Double<'a> {
    fn of(layout: &'a Layout, own: Id) -> Option<Self> {
        let own = layout.shape_with(own)?;
        Some(Self { own, first: layout.shape(own.given_name()).filter(|first| first.id() != own.id())? })
    }

    fn awaits_verdicts(&self) -> bool {
        self.own.constraints().chain(self.first.constraints()).any(|it| it.is_pending())
    }

    /// Whether it holds no work of its own.
    fn is_spare(&self, revivals: &BTreeSet<Id>) -> bool {
        let Self { own, first } = self;
        (own.kind(), own.values()) == (first.kind(), first.values())
            && edits_that_tied(*own).all(|edit| edit == own.id().with_part(0) || revivals.contains(&edit))
    }

    /// The constraints and checks that the first shape lacks, as they would be with other ids for their shapes.
    fn ties_to_hand_over(&self, ids: &BTreeMap<String, String>) -> Vec<(Id, Request)> {
        let ties = |shape: ShapeView| {
            let constraints = shape.constraints().map(|it| (it.id(), it.request_for(None)));
            let ties = constraints.chain(shape.checks().map(|it| (it.id(), it.request())));
            Vec::from_iter(
                ties.map(|(id, tie)| (id, tie.with_shapes(|id| ids.get(id).map_or(id, |it| it).into()))),
            )
        };
        let (mut own, first) = (ties(self.own), ties(self.first));
        own.retain(|(_, tie)| first.iter().all(|(_, other)| text_of(other) != text_of(tie)));
        own
    }
}

fn edits_that_tied(shape: ShapeView) -> impl Iterator<Item = Id> {
    shape.constraints().map(|it| it.id()).chain(shape.checks().map(|it| it.id())).map(|it| it.with_part(0))
}

fn text_of(tie: &Request) -> Option<&str> {
    match tie {
        Request::Define { eq: text, .. } | Request::Check { rule: text, .. } => Some(text),
        _ => None,
    }
}

/// The edit that leaves only the first of each of some doubles, and the ids of a pair that must both stay.
fn merging(doubles: Vec<Double>, revivals: &BTreeSet<Id>) -> (Request, Option<[String; 2]>) {
    let names = |it: &Double| [it.own.name().into_owned(), it.first.name().into_owned()];
    let (spare, differing): (Vec<_>, Vec<_>) = doubles.into_iter().partition(|it| it.is_spare(revivals));
    // Only a shape with the same values can take another's place in a tie without being moved by it.
    let ids = spare.iter().map(names).map(|[own, first]| (own, first)).collect();
    let ties: BTreeMap<_, _> = spare.iter().flat_map(|it| it.ties_to_hand_over(&ids)).collect();
    let deletions = in_deleting_order(spare.iter().map(|it| it.own).collect());
    (Request::Batch(deletions.chain(ties.into_values()).collect()), differing.first().map(names))
}

impl Editor {
    /// The edits that have brought shapes back.
    pub(crate) fn revivals(&self) -> &BTreeSet<Id> {
        &self.history.revived.edits
    }

    /// Takes over those of earlier copies of the same person.
    pub(crate) fn add_revivals(&mut self, layout: &Layout, earlier: Vec<Id>) {
        let Revived { shapes, edits } = &mut self.history.revived;
        edits.extend(earlier);
        let mut all = BTreeSet::from_iter(std::mem::take(shapes));
        all.extend(layout.shapes().map(|it| it.id()).filter(|id| edits.contains(&id.with_part(0))));
        self.history.revived.add(all.into_iter());
    }

    /// Removes shapes that this editor and a colleague both brought back, and returns what there is to say.
    /// Call it regularly.
    pub fn remove_doubles(&mut self, host: &mut impl Host) -> Option<String> {
        let (layout, revived) = (host.layout(), &mut self.history.revived.shapes);
        let slice = revived.len().min(SLICE_SHAPES);
        revived.rotate_right(slice);
        let found = revived.iter().take(slice).find_map(|&id| Double::of(layout, id))?;
        let doubles = || revived.iter().filter_map(|&id| Double::of(layout, id));
        if doubles().any(|it| it.awaits_verdicts()) {
            return None;
        }
        let found = [found.own.name().into_owned(), found.first.name().into_owned()];
        let (request, differing) = merging(doubles().collect(), &self.history.revived.edits);
        revived.retain(|&id| layout.shape_with(id).is_some() && Double::of(layout, id).is_none());
        let is_merged = !crate::items(&request).is_empty() && host.edit(&request).is_ok();
        self.layout_changed(host.layout());
        Some(match differing.or_else(|| (!is_merged).then(|| found.clone())) {
            Some([shown, name]) => {
                format!("A colleague brought {name} back too. Yours differs, and is {shown}.")
            }
            None => format!("A colleague brought {} back too. Only theirs is kept.", found[1]),
        })
    }
}
