//! The spools that run on beyond a freeze.
//!
//! A spool that lies within a freeze follows from cuttings which that keeps. One that does not can change while those stay,
//! and its field welds can move, so the pipe at the border keeps it too. While those stay, so do the spools behind them.

use loft_layout::ShapeView;
use loft_layout::raw::PIPE_KIND;
use rustc_hash::FxHashSet;

use super::{Component, Cutting, Spool, Works};
use crate::nearby::Nearby;
use crate::{Plant, ShapePiping};

/// A search for one pipe's problems must be bounded, so it takes no further ring of pipes once it has so many.
const MOST_PIPES: usize = 64;

impl Works<'_> {
    /// A hash of what a spool's parts and welds are, where they are, and which way they flow. Their order and its name do not count.
    pub(super) fn digest_of(&self, spool: &Spool) -> [u8; 32] {
        let hash = |component: &Component| {
            let is_field = |weld: Option<usize>| weld.map_or(-1, |it| self.welds[it].is_field.into());
            let inlet = component.inlet();
            let ports = component.ports.iter().enumerate().map(|(at, it)| {
                [it.at[0], it.at[1], it.at[2], it.bore, is_field(it.weld), (inlet == Some(at)).into()]
            });
            let (mut ports, mut hasher) = (Vec::from_iter(ports), blake3::Hasher::new());
            ports.sort_unstable();
            let valve = component.shape().and_then(|it| it.valve_type()).unwrap_or_default();
            for word in
                [component.kind(), component.part(), component.own_row().map_or("", |it| it.spec), &valve]
            {
                hasher.update(&(word.len() as u64).to_le_bytes()).update(word.as_bytes());
            }
            ports.iter().flatten().for_each(|it| _ = hasher.update(&it.to_le_bytes()));
            *hasher.finalize().as_bytes()
        };
        let mut hashes = Vec::from_iter(self.parts_of(spool).map(hash));
        hashes.sort_unstable();
        blake3::hash(hashes.as_flattened()).into()
    }
}

impl<'a> Plant<'a> {
    /// The digests of the spools that a pipe shares with a neighbour which is not held, in order.
    pub(super) fn spools_beyond(
        self,
        index: &dyn Nearby,
        (pipe, cutting): (ShapeView<'a>, &Cutting),
        is_held: impl Fn(ShapeView) -> bool,
    ) -> Vec<[u8; 32]> {
        let pipes_next_to = |cutting: &Cutting| {
            let shapes = cutting.welded_to().filter_map(|it| self.layout.shape_at(it));
            Vec::from_iter(shapes.filter(|it| it.kind() == PIPE_KIND))
        };
        let outside =
            Vec::from_iter(pipes_next_to(cutting).into_iter().filter(|&it| !is_held(it)).map(|it| it.slot()));
        if outside.is_empty() {
            return Vec::new();
        }
        let (mut cuttings, mut next, mut known) =
            (Vec::new(), vec![pipe], FxHashSet::from_iter([pipe.slot()]));
        while !next.is_empty() && cuttings.len() < MOST_PIPES {
            let cut = |it: ShapeView<'a>| (it, self.cut(index, it.slot(), self.seats(index, it.slot())).ok());
            let ring = Vec::from_iter(next.into_iter().map(cut));
            let joined = ring.iter().flat_map(|it| &it.1).flat_map(pipes_next_to);
            next = joined.filter(|it| known.insert(it.slot())).collect();
            cuttings.extend(ring);
        }
        let works = Works::of_cuttings(self, cuttings);
        let has = |spool, pipes: &[u32]| works.parts_of(spool).any(|it| pipes.contains(&it.pipe.slot()));
        let shared = works.spools.iter().filter(|it| has(it, &[pipe.slot()]) && has(it, &outside));
        let mut digests = Vec::from_iter(shared.map(|it| works.digest_of(it)));
        digests.sort_unstable();
        digests
    }
}
