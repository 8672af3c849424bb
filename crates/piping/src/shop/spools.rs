//! **Spools**: what is welded together in the shop, and goes on board in one piece.
//!
//! Welds are given to the shop one by one, the most needed first, while the spool stays within its length. That order goes
//! by each weld's own neighbours, so a change in one place leaves distant spools as they were.

use loft_layout::ShapeView;
use petgraph::unionfind::UnionFind;

use super::Item;
use super::likeness::SLACK;
use super::works::{Component, Weld, Works};
use crate::ShapePiping;
use crate::flow::along_flow;
use crate::space::apart;
use crate::spec::Size;

/// Components that the shop welds together.
pub struct Spool {
    /// It [follows from](Self::name_for) one of its pieces.
    pub name: String,
    /// Their places, in order.
    pub components: Vec<usize>,
    /// Along its centre lines, between their corners.
    pub length: i64,
}

impl<'a> Component<'a> {
    /// The row that it is of, if it has a specification.
    pub fn own_row(&self) -> Option<crate::spec::Row<'a>> {
        match &self.item {
            Item::Piece => self.row,
            Item::Placed(_, row) => *row,
            Item::Derived(it) => Some(it.row),
        }
    }

    /// The shape that it is, or is a piece of, unless it is derived.
    pub fn shape(&self) -> Option<ShapeView<'a>> {
        match &self.item {
            Item::Piece => Some(self.pipe),
            Item::Placed(seat, _) => seat.fitting,
            Item::Derived(_) => None,
        }
    }

    /// Its part number, or nothing.
    pub fn part(&self) -> &'a str {
        if let Item::Derived(it) = &self.item {
            return it.part();
        }
        super::part_of(self.shape(), self.own_row())
    }

    /// The place of the port that the flow enters by, if it is a valve that must be fitted one way round.
    pub fn inlet(&self) -> Option<usize> {
        let flow = self.shape().filter(|it| it.kind().ends_with("valve") && it.is_one_way())?.facing()?;
        let downstream = |at: &usize| along_flow(flow, [self.centre, self.ports[*at].at]);
        (0..self.ports.len()).min_by_key(downstream)
    }
}

impl<'a> Works<'a> {
    /// A flange that has pipe on both sides parts two spools at its face.
    fn part_at_flanges(&mut self) {
        for flange in self.components.iter().filter(|it| it.kind() == "flange") {
            let facing = flange.shape().and_then(|it| it.facing()).unwrap_or(0);
            let [x, y] = [[1, 0], [0, 1], [-1, 0], [0, -1]][facing];
            let face = flange.ports.iter().max_by_key(|port| (port.at[0] * x + port.at[1] * y, port.at[2]));
            if let Some(weld) =
                face.and_then(|it| it.weld).filter(|_| flange.ports.iter().all(|it| it.weld.is_some()))
            {
                self.welds[weld].is_field = true;
            }
        }
    }

    /// Flanges come first, then fittings that touch, then the shortest pieces, and last what joins two pieces.
    fn need_of(&self, weld: &Weld) -> (usize, i64) {
        let sides = || weld.sides.iter().map(|it| &self.components[it.0]);
        let pieces = || sides().filter(|it| matches!(it.item, Item::Piece));
        let class = if sides().any(|it| it.kind() == "flange") { 0 } else { 1 + pieces().count() };
        // A turn on a slope may change a length by a micrometre, which must not change the order.
        (class, (pieces().map(|it| it.length).sum::<i64>() + 333) / 1000)
    }

    pub(super) fn split(&mut self) {
        self.part_at_flanges();
        let mut order = Vec::from_iter(0..self.welds.len());
        order.sort_by_cached_key(|&at| self.need_of(&self.welds[at]));
        let limit = |it: &Component| it.own_row().and_then(|row| row.size(Size::Spool)).unwrap_or(i64::MAX);
        let mut sizes = Vec::from_iter(self.components.iter().map(|it| (it.centre_line(), limit(it))));
        let mut sets = UnionFind::<usize>::new(self.components.len());
        for at in order {
            let weld = &mut self.welds[at];
            let [one, other] = weld.sides[..] else {
                weld.is_field = true;
                continue;
            };
            let gap =
                apart(self.components[one.0].ports[one.1].at, self.components[other.0].ports[other.1].at);
            let [one, other] = [one.0, other.0].map(|it| sets.find_mut(it));
            let length = sizes[one].0 + gap + if one == other { 0 } else { sizes[other].0 };
            let limit = sizes[one].1.min(sizes[other].1);
            weld.is_field |= length > limit.saturating_add(SLACK);
            if !weld.is_field {
                sets.union(one, other);
                sizes[sets.find_mut(one)] = (length, limit);
            }
        }
        let mut spools = vec![None; self.components.len()];
        for (at, set) in sets.into_labeling().into_iter().enumerate() {
            let component = &mut self.components[at];
            let is_welded =
                component.ports.iter().filter_map(|it| it.weld).any(|it| !self.welds[it].is_field);
            if is_welded || matches!(component.item, Item::Piece) && component.row.is_some() {
                let spool = *spools[set].get_or_insert_with(|| {
                    self.spools.push(Spool {
                        name: String::new(),
                        components: Vec::new(),
                        length: sizes[set].0,
                    });
                    self.spools.len() - 1
                });
                self.spools[spool].components.push(at);
                component.spool = Some(spool);
            }
        }
    }

    /// A spool's components.
    pub fn parts_of<'s>(&'s self, spool: &'s Spool) -> impl Iterator<Item = &'s Component<'a>> + Clone {
        spool.components.iter().map(|&at| &self.components[at])
    }

    /// The pipes that a spool has pieces of, or with no pieces that it lies on, in order.
    pub fn pipes_of(&self, spool: &Spool) -> Vec<ShapeView<'a>> {
        let has_pieces = self.parts_of(spool).any(|it| matches!(it.item, Item::Piece));
        let parts = self.parts_of(spool).filter(|it| !has_pieces || matches!(it.item, Item::Piece));
        let mut pipes = Vec::from_iter(parts.map(|it| it.pipe));
        pipes.dedup_by_key(|it| it.slot());
        pipes
    }

    /// The places of a spool's welds in order, those at its ends too.
    pub fn welds_of(&self, spool: &Spool) -> Vec<usize> {
        let mut welds =
            Vec::from_iter(self.parts_of(spool).flat_map(|it| &it.ports).filter_map(|it| it.weld));
        welds.sort_unstable();
        welds.dedup();
        welds
    }
}
