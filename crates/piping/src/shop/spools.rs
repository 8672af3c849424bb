//! **Spools**: what is welded together in the shop, and goes on board in one piece.
//!
//! Welds are given to the shop one by one, the most needed first, while the spool stays within its length. That order goes
//! by each weld's own neighbours, so a change in one place leaves distant spools as they were.

use loft_layout::ShapeView;
use petgraph::unionfind::UnionFind;

use super::works::{Component, Weld, Works};
use super::{Form, Item};
use crate::space::{Spot, apart, handedness};
use crate::spec::{Code, Size};
use crate::tags::stated_tag;
use crate::{ROUNDING, ShapePiping};

/// How far a point of a spool may be from where it was, once that has been moved and turned.
const SLACK: i64 = 5 * ROUNDING;

/// Components that the shop welds together.
pub struct Spool {
    /// It [follows from](Self::name_for) its oldest pipe, and what its first piece of that comes after.
    pub name: String,
    /// Their places, in order.
    pub components: Vec<usize>,
    /// Along its centre lines, between their corners.
    pub length: i64,
}

/// So many characters that stand for a text in every release. None is easily read as another.
fn code_of(text: &str, length: usize) -> String {
    const DIGITS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    let hash = blake3::hash(text.as_bytes());
    hash.as_bytes()[..length].iter().map(|&it| char::from(DIGITS[usize::from(it) % DIGITS.len()])).collect()
}

impl Spool {
    /// The name of the one that starts at a place: a pipe's id, `/`, and what the piece comes after. With no line, the code
    /// is longer, since it has to differ from all others in the ship.
    pub fn name_for(line: Option<&str>, place: &str) -> String {
        match line {
            Some(line) => format!("{line:.80}/{}", code_of(place, 6)),
            None => {
                let code = code_of(place, 12);
                format!("{}/{}", &code[6..], &code[..6])
            }
        }
    }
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
        let own = self.shape().and_then(|it| it.attribute("part")?.text()).filter(|it| !it.trim().is_empty());
        own.or_else(|| Some(self.own_row()?.code(Code::of(self.kind())?))).unwrap_or("")
    }

    /// What the shop needs to know of it, but for its place.
    fn description(&self) -> (&str, &str, Option<(&str, i64)>, Option<Form>) {
        let form = match &self.item {
            // Its angle shows in its place, to within the slack.
            Item::Derived(it) if !matches!(it.form, Form::Bend { .. }) => Some(it.form),
            _ => None,
        };
        (self.kind(), self.part(), self.own_row().map(|it| (it.spec, it.bore)), form)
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
        for spool in &mut self.spools {
            let components = spool.components.iter().map(|&at| &self.components[at]);
            let first =
                components.min_by_key(|it| !matches!(it.item, Item::Piece)).expect("it has a component");
            let place = format!("{}/{}", first.pipe.name(), first.mark);
            spool.name = Spool::name_for(stated_tag(first.pipe).as_deref(), &place);
        }
    }

    /// A spool's components.
    pub fn parts_of<'s>(&'s self, spool: &'s Spool) -> impl Iterator<Item = &'s Component<'a>> + Clone {
        spool.components.iter().map(|&at| &self.components[at])
    }

    /// The pipes that a spool has pieces of, or with no pieces that it lies on, oldest first.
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

    fn points_of(&self, spool: &Spool) -> Vec<Spot> {
        self.parts_of(spool).flat_map(|it| it.ports.iter().map(|port| port.at).chain([it.centre])).collect()
    }

    /// Whether a spool can serve as one of another layout: it has the same parts, and has only been moved or turned.
    pub fn serves_as(&self, own: &Spool, others: &Works, other: &Spool) -> bool {
        let points = [self.points_of(own), others.points_of(other)];
        let descriptions = self.parts_of(own).map(Component::description);
        if points[0].len() != points[1].len()
            || !descriptions.eq(others.parts_of(other).map(Component::description))
        {
            return false;
        }
        // A point is fixed by its distances from four that are well spread.
        let at = |place: usize| points[0][place];
        let furthest =
            |from: &dyn Fn(Spot) -> i128| (0..points[0].len()).max_by_key(|&it| from(at(it))).unwrap_or(0);
        let a = furthest(&|it| apart(it, at(0)).into());
        let b = furthest(&|it| apart(it, at(a)).into());
        let c = furthest(&|it| crate::Run([at(a), at(b)]).offset_of(it).into());
        let d = furthest(&|it| handedness([at(a), at(b), at(c), it]).abs().into());
        let [old, new] = points.each_ref().map(|points| handedness([a, b, c, d].map(|it| points[it])));
        let is_kept = |from: usize, to: usize| {
            (apart(points[0][from], points[0][to]) - apart(points[1][from], points[1][to])).abs() <= SLACK
        };
        (old - new).abs() <= 4 * SLACK
            && (0..points[0].len()).all(|point| [a, b, c, d].iter().all(|&it| is_kept(it, point)))
    }
}
