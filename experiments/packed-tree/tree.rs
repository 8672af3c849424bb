//! An index of rectangles that is built once. They are sorted along a Z-shaped curve, and each few neighbours share a box.

use smallvec::{SmallVec, smallvec};

use crate::geometry::Area;

/// So many boxes share one.
const FAN: usize = 8;
/// A rectangle that is shorter than 2 to this power, about 4 m, is small.
const SMALL_BITS: u32 = 22;

/// Rectangles, each with a shape's slot.
pub(crate) struct Tree {
    /// The rectangles, then their boxes, and so on up to a few.
    levels: Vec<Vec<Area>>,
    slots: Vec<u32>,
}

pub(crate) fn meet([low, high]: Area, [from, to]: Area) -> bool {
    (low[0] <= to[0]) & (from[0] <= high[0]) & (low[1] <= to[1]) & (from[1] <= high[1])
}

fn around(areas: &[Area]) -> Area {
    let both = |[low, high]: Area, [from, to]: Area| {
        [[0, 1].map(|axis| low[axis].min(from[axis])), [0, 1].map(|axis| high[axis].max(to[axis]))]
    };
    areas.iter().copied().reduce(both).unwrap_or_default()
}

/// The bits of a number, with a 0 before each.
fn spread(number: u32) -> u64 {
    let masks = [0x0000_ffff_0000_ffff, 0x00ff_00ff_00ff_00ff, 0x0f0f_0f0f_0f0f_0f0f, 0x3333_3333_3333_3333];
    let steps = [16, 8, 4, 2, 1].into_iter().zip(masks.into_iter().chain([0x5555_5555_5555_5555]));
    steps.fold(number.into(), |bits, (shift, mask)| (bits | bits << shift) & mask)
}

/// Long ones are kept apart by length and direction, or one main would widen the box of all the fittings beside it.
fn place([low, high]: Area) -> (u8, u64) {
    let [width, height] = [0, 1].map(|axis| high[axis].abs_diff(low[axis]) >> SMALL_BITS);
    let class =
        width.max(height).checked_ilog2().map_or(0, |bits| 1 + bits / 2 * 2 + u32::from(height > width));
    // In steps of 16 mm, about the origin. Beyond 35,000 km the curve starts again, which costs only time.
    let [x, y] = [0, 1].map(|axis| spread((low[axis].midpoint(high[axis]) >> 14) as u32 ^ 1 << 31));
    (class as u8, x << 1 | y)
}

impl Tree {
    pub fn of(entries: &[(Area, u32)]) -> Self {
        let place = |(entry, index): (&(Area, u32), u32)| {
            let (class, on_curve) = place(entry.0);
            u128::from(class) << 96 | u128::from(on_curve) << 32 | u128::from(index)
        };
        let mut order = Vec::from_iter(entries.iter().zip(0..).map(place));
        order.sort_unstable();
        let (areas, slots) = order.into_iter().map(|it| entries[it as u32 as usize]).unzip();
        let boxes = |level: &Vec<Area>| (level.len() > FAN).then(|| level.chunks(FAN).map(around).collect());
        Self { levels: std::iter::successors(Some(areas), boxes).collect(), slots }
    }

    /// The slots of those that meet an area, edges included.
    pub fn meeting(&self, area: Area) -> impl Iterator<Item = u32> {
        // Each is a level, the first of some boxes there, and a bit for each of those that meets it and is yet to be visited.
        let open = move |level: usize, first: usize| {
            let boxes = self.levels[level][first..].iter().take(FAN).enumerate();
            (level, first, boxes.fold(0_u32, |bits, (at, &it)| bits | u32::from(meet(it, area)) << at))
        };
        let mut path: SmallVec<[_; 8]> = smallvec![open(self.levels.len() - 1, 0)];
        std::iter::from_fn(move || {
            loop {
                let (level, first, bits) = path.last_mut()?;
                if *bits == 0 {
                    path.pop();
                    continue;
                }
                let at = *first + bits.trailing_zeros() as usize;
                *bits &= *bits - 1;
                match level.checked_sub(1) {
                    Some(below) => path.push(open(below, at * FAN)),
                    None => return Some(self.slots[at]),
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_finds_what_a_look_at_every_rectangle_does() {
        for seed in 0..200 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (count, span) = (random.random_range(0..2 << (seed % 11)), 4_i64 << (seed % 47));
            let mut area = || -> Area {
                let low = [(); 2].map(|()| random.random_range(-span..=span));
                [low, low.map(|it| it + (random.random_range(0..=span) >> random.random_range(0..8)))]
            };
            let entries = Vec::from_iter((0..count).map(|slot| (area(), slot)));
            let tree = Tree::of(&entries);
            for area in [(); 20].map(|()| area()) {
                let mut found = Vec::from_iter(tree.meeting(area));
                found.sort_unstable();
                let meets = |[low, high]: Area| {
                    (0..2).all(|it| low[it].max(area[0][it]) <= high[it].min(area[1][it]))
                };
                assert!(entries.iter().filter(|it| meets(it.0)).map(|it| it.1).eq(found), "seed {seed}");
            }
        }
    }
}
