//! An import that is too large for one edit. It is [rehearsed](Rehearsal) on a clone of the layout, so that a bad file
//! changes nothing, and then [delivered](Delivery) in loads behind a curtain. A [`Sweeper`] clears up after it.

mod delivery;
mod rehearsal;
mod sweeper;

use loft_layout::{Curtain, Id, Layout, Reason, Refusal};

pub use self::delivery::{Delivery, Next};
pub use self::rehearsal::{LOAD_WEIGHT, Rehearsal};
pub use self::sweeper::{LOOK_INTERVAL_US, Sweeper};

pub(crate) fn given_up() -> Refusal {
    Refusal::new(
        Reason::Unknown,
        "the import stood still for so long that it was given up. Nothing has changed",
    )
}

/// The hidden checks behind a curtain, and the slots of the hidden shapes.
pub(crate) fn behind(
    layout: &Layout,
    curtain: Curtain,
) -> (impl Iterator<Item = Id>, impl Iterator<Item = u32>) {
    let raw = layout.raw();
    (
        raw.hidden_checks().map(move |check| raw.check_id(check)).filter(move |&id| curtain.covers(id)),
        raw.hidden_shapes().filter(move |&shape| curtain.covers(raw.shape_id(shape))),
    )
}
