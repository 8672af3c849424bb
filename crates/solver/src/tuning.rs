//! The thresholds at which the solver, the layout and the editor change how they work. None changes a result.
//!
//! Small layouts cross few of those that ship, so tests also run with small ones. Each thread has a tuning. A solver,
//! or anything else whose structure depends on it, keeps the one that it was made with.

use std::cell::Cell;

/// With this set to `small`, threads start with [`Tuning::SMALL`].
const VARIABLE: &str = "LOFT_TUNING";

thread_local!(static CURRENT: Cell<Tuning> = Cell::new(Tuning::initial()));

/// A set of thresholds. Those that are divided by are given as powers of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Tuning {
    /// A rigid constraint with this many nodes on each side is left loose.
    pub(crate) large_body: u32,
    /// A part with more edges is carved into parts of about half as many.
    pub(crate) part_edges: u16,
    /// With more constraints on it, an attribute or a body gets a slot of its own when it moves.
    pub(crate) most_ports: usize,
    /// With more on some nodes, they are left as a body of their own, and not shifted or joined to another.
    pub(crate) most_readers: usize,
    /// A term that is further down its list has the list's predecessors noted.
    pub(crate) longest_search: usize,
    /// Lines are put in a better order only once the one that they have has cost so many needless runs.
    pub(crate) most_waste: i64,
    /// With fewer lines of a word dirty or changed, it is no ripple.
    pub(crate) dense_from: u32,
    /// How many places a solve goes through while the lines are being closed up.
    pub(crate) closing_step: usize,
    /// A full array of fewer bytes is moved, and not given an annex.
    pub(crate) annex_from_bytes: usize,
    /// How many slots share an entry in the layout's index of identities.
    pub block_slots_log2: u8,
    /// With so many ops, an edit that only moves things is held in case its writer moves them again.
    pub frame_from_ops: usize,
    /// So many ops of one kind in a row are applied together.
    pub together_from_ops: usize,
    /// An edit of so many ops may be *large*. Edits say which large ones their authors had, so all copies must agree on this.
    pub large_from_ops: usize,
    /// So many of its ops are prepared at a time.
    pub slice_ops: usize,
    /// A walk upstream that meets this many attributes is kept as a basin.
    pub basin_from_attributes: usize,
    /// How many basins are kept.
    pub max_basins: usize,
    /// Basins are dropped after this many definitions, before they have grown into one.
    pub max_definitions: usize,
    /// The editor forgets its tracks when their lists have this many items.
    pub most_listed: usize,
}

impl Tuning {
    /// The thresholds that users get.
    pub const SHIPPED: Self = Self {
        large_body: 512,
        part_edges: 128,
        most_ports: 32,
        most_readers: 2_048,
        longest_search: 32,
        most_waste: 1 << 12,
        dense_from: 12,
        closing_step: 256,
        annex_from_bytes: 2 << 20,
        block_slots_log2: 5,
        frame_from_ops: 256,
        together_from_ops: 8,
        large_from_ops: 4_096,
        // A browser waits 4 ms for each timer.
        slice_ops: if cfg!(target_family = "wasm") { 4_096 } else { 1_024 },
        basin_from_attributes: 256,
        max_basins: 32,
        max_definitions: 20_000,
        most_listed: 1 << 18,
    };

    /// Thresholds that a layout of a few shapes crosses.
    pub const SMALL: Self = Self {
        large_body: 5,
        part_edges: 5,
        most_ports: 4,
        most_readers: 4,
        longest_search: 2,
        most_waste: 0,
        dense_from: 1,
        closing_step: 3,
        annex_from_bytes: 256,
        block_slots_log2: 1,
        frame_from_ops: 2,
        together_from_ops: 1,
        large_from_ops: 4,
        slice_ops: 2,
        basin_from_attributes: 3,
        max_basins: 3,
        max_definitions: 50,
        most_listed: 1 << 11,
    };

    /// This thread's.
    #[inline]
    pub fn current() -> Self {
        CURRENT.get()
    }

    /// Gives this thread the tuning of a test's seed. Half of all seeds get the one that threads start with, and half the
    /// other. So a test that runs with and without `LOFT_TUNING=small` has each seed under both.
    pub fn draw(seed: u64) {
        // Tests tell kinds of seed apart by their low bits, so those must not decide.
        let is_other = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 63 == 1;
        CURRENT.set(if (Self::initial() == Self::SMALL) == is_other { Self::SHIPPED } else { Self::SMALL });
    }

    fn initial() -> Self {
        if std::env::var_os(VARIABLE).is_some_and(|it| it == "small") { Self::SMALL } else { Self::SHIPPED }
    }

    /// So many nodes get their lines as soon as their bodies are built.
    pub(crate) fn large_group(&self) -> usize {
        8 * self.large_body as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Solver;

    #[test]
    fn every_kind_of_seed_draws_both_tunings_and_a_solver_keeps_its_own() {
        for step in [1, 2, 3, 10, 100] {
            let solvers = Vec::from_iter((0..40).map(|index| {
                Tuning::draw(index * step);
                Solver::default()
            }));
            let small = solvers.iter().filter(|it| it.graph.tuning == Tuning::SMALL).count();
            assert!((14..=26).contains(&small), "{small} of every {step}th seed");
        }
    }
}
