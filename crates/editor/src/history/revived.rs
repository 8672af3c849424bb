//! Shapes that undo has brought back. Two people who each do that for one shape, unaware of each other, make two.
//! The later one shows a derived id, so its author can tell, and takes it away again.

use std::collections::VecDeque;

use loft_layout::{Id, Request, ShapeView};

use crate::{Editor, Host};

const MOST_SHAPES: usize = 20_000;
/// So many are looked at in one call.
const SLICE_SHAPES: usize = 64;

#[derive(Default)]
pub struct Revived(VecDeque<Id>);

impl Revived {
    pub(super) fn add(&mut self, shapes: impl Iterator<Item = Id>) {
        self.0.extend(shapes);
        self.0.drain(..self.0.len().saturating_sub(MOST_SHAPES));
    }
}

/// Whether nothing would be lost with `second`.
fn is_spare(second: ShapeView, first: ShapeView) -> bool {
    let mut ties = second.constraints().map(|it| it.id()).chain(second.checks().map(|it| it.id()));
    (second.kind(), second.values()) == (first.kind(), first.values())
        && ties.all(|id| id.with_part(0) == second.id().with_part(0))
}

impl Editor {
    /// Removes shapes that this editor and a colleague both brought back, and returns what there is to say.
    /// Call it regularly.
    pub fn remove_doubles(&mut self, host: &mut impl Host) -> Option<String> {
        let (layout, revived) = (host.layout(), &mut self.history.revived.0);
        let (mut spare, mut said) = (Vec::new(), None);
        for _ in 0..revived.len().min(SLICE_SHAPES) {
            let Some(own) = revived.pop_front().and_then(|id| layout.shape_with(id)) else { continue };
            let (name, shown) = (own.given_name(), own.name());
            match layout.shape(name).filter(|first| first.id() != own.id()) {
                None => revived.push_back(own.id()),
                Some(first) if is_spare(own, first) => {
                    spare.push(Request::Delete { shape: shown.into() });
                    said.get_or_insert(format!("A colleague brought {name} back too. Only theirs is kept."));
                }
                Some(_) => {
                    said =
                        Some(format!("A colleague brought {name} back too. Yours differs, and is {shown}."))
                }
            }
        }
        if !spare.is_empty() && host.edit(&Request::Batch(spare)).is_ok() {
            self.layout_changed(host.layout());
        }
        said
    }
}
