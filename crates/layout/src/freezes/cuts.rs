//! How a freeze's author saw its pipes cut. `loft_piping` works that out, and compares it with how they are cut now.
//!
//! It is in the freeze's [blueprint](super::blueprint). One from before level 9 gets it from a part that has nothing else.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::blueprint::Blueprint;
use super::op::Pins;
use super::{Freeze, FreezeView, Held};
use crate::{Id, Layout, Ref, ShapeView};

/// What a freeze keeps of one pipe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeptCut {
    /// The lengths of its pieces, and a digest of all that lies along it.
    Cut(Vec<i64>, [u8; 16]),
    /// It could not be cut.
    Uncut,
    /// It was in doubt already when an older freeze got its cuts, for this cause.
    Doubted(String),
}

/// What a freeze keeps of all its pipes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cuts {
    /// By each pipe's origin. Doubles share one.
    pub pipes: Vec<(Id, KeptCut)>,
    /// The earlier freezes whose cuts these replace.
    pub renews: Vec<Id>,
}

/// The same, ready to be asked.
#[derive(Default)]
pub(super) struct Kept {
    /// Whether the freeze has pipes, and no cuts.
    is_lacking: bool,
    pipes: FxHashMap<Id, Vec<KeptCut>>,
    renews: Vec<Id>,
}

impl Held {
    /// A modified client's blueprint may be unreadable, and then keeps nothing.
    fn kept(&self) -> &Kept {
        self.kept.get_or_init(|| {
            match self.freeze.blueprint.cuts(self.freeze.frozen).unwrap_or((true, None)) {
                (has_pipes, None) => Kept { is_lacking: has_pipes, ..Kept::default() },
                (_, Some(Cuts { pipes, renews })) => {
                    let mut kept = Kept { renews, ..Kept::default() };
                    pipes
                        .into_iter()
                        .for_each(|(origin, cut)| kept.pipes.entry(origin).or_default().push(cut));
                    kept
                }
            }
        })
    }
}

impl Freeze {
    /// Whether it is a part that only gives an older freeze its cuts.
    pub(super) fn only_keeps_cuts(&self) -> bool {
        self.loosens() && self.pins.count == 0
    }
}

impl<'a> FreezeView<'a> {
    /// Itself if it was made with its cuts, or else the oldest part that has brought them.
    fn keeper(&self) -> Option<(Id, &'a Kept)> {
        let freezes = &self.layout.freezes;
        let own = freezes.all[&self.id()].kept();
        if !own.is_lacking {
            return Some((self.id(), own));
        }
        let part = freezes.parts_of(self.id()).find(|it| freezes.all[it].freeze.only_keeps_cuts())?;
        Some((part, freezes.all[&part].kept()))
    }

    /// Whether it has pipes, and has yet to be given their cuts.
    pub fn lacks_cuts(&self) -> bool {
        self.keeper().is_none()
    }

    /// What its owner should know, if it was made without its cuts.
    pub fn caveat(&self) -> Option<&'static str> {
        self.keeper().is_none_or(|it| it.0 != self.id()).then_some(
            "It was made before freezes kept their cuts, so an earlier recut may have been missed. Compare its cut list with the shop's",
        )
    }

    /// What it keeps of one of its pipes: one cut, or one for each double. `None` if it lacks its cuts.
    pub fn kept_cuts(&self, pipe: ShapeView) -> Option<&'a [KeptCut]> {
        Some(self.keeper()?.1.pipes.get(&pipe.origin()).map_or(&[], Vec::as_slice))
    }

    /// Whether a later freeze has replaced its cuts.
    pub fn is_renewed(&self) -> bool {
        let later = self.layout.freezes.all.range(self.id()..).map(|it| it.1);
        later
            .into_iter()
            .any(|it| it.freeze.sign.owner == self.sign().owner && it.kept().renews.contains(&self.id()))
    }
}

impl Layout {
    /// Whether a freeze that is made here may keep its cuts, which needs level 9.
    pub fn may_keep_cuts(&self) -> bool {
        !self.is_at_level_8
    }

    /// The part that gives an older freeze its cuts, for an edit to carry.
    pub(crate) fn keeping_cuts(&self, freeze: Id, cuts: &Cuts) -> Freeze {
        Freeze {
            sign: self.freezes.all[&freeze].freeze.sign.clone(),
            whole: Some(Ref(freeze)),
            shapes: Box::default(),
            frozen: 0,
            pins: Pins::of(self, std::iter::empty()),
            blueprint: Blueprint::of(self, &[], Some(cuts)),
        }
    }
}
