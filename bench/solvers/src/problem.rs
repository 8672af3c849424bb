//! Seeded groups of linked attributes, and the plainest way to solve them.
//!
//! Link `n` joins attribute `n + 1`, its follower, to an earlier one, so attribute 0 is the root. Any third terms come
//! after all of those. They are adjustable but more firmly held, so a drag moves every attribute of the tree itself.

use rand::Rng;

/// Which earlier attribute each one is linked to.
#[derive(Clone, Copy, Debug)]
pub enum Shape {
    Chain,
    /// Any earlier attribute, with equal chance.
    Tree,
}

/// What the links say.
#[derive(Clone, Copy, Debug)]
pub enum Links {
    /// `b = a + gap`.
    Rigid,
    /// `7b = 3a + gap`, with unequal coefficients from 2 to 9.
    Scaled,
    /// `b = a + c + gap`.
    Sums,
    /// One link in 20 is scaled, one in 20 is a sum, and the rest are rigid.
    Mixed,
}

/// `Σ coefficient × term = gap`, where a third term has the coefficient −1.
#[derive(Clone, Copy)]
pub struct Link {
    /// Two (attribute, coefficient), the follower first.
    pub ends: [(u32, i32); 2],
    pub third: Option<u32>,
    pub gap: i64,
}

impl Link {
    /// Every (attribute, coefficient).
    pub fn terms(&self) -> impl Iterator<Item = (u32, i32)> + use<> {
        self.ends.into_iter().chain(self.third.map(|third| (third, -1)))
    }
}

pub struct Problem {
    /// How many attributes a drag moves.
    pub size: u32,
    /// Every attribute's value before any link is defined.
    pub values: Vec<i64>,
    pub links: Vec<Link>,
}

impl Problem {
    pub fn new(shape: Shape, kind: Links, size: u32, rng: &mut impl Rng) -> Self {
        let mut values = vec![0; size as usize];
        // A scaled link has its ends' weights as coefficients, so that values neither explode nor die out along a chain.
        let mut weights = vec![2];
        let mut links = Vec::new();
        for follower in 1..size {
            let leader = match shape {
                Shape::Chain => follower - 1,
                Shape::Tree => rng.random_range(0..follower),
            };
            let kind = match (kind, rng.random_range(0..20)) {
                (Links::Mixed, 0) => Links::Scaled,
                (Links::Mixed, 1) => Links::Sums,
                _ => kind,
            };
            let mut link = Link { ends: [(follower, 1), (leader, -1)], third: None, gap: gap(rng) };
            let mut weight = weights[leader as usize];
            match kind {
                Links::Scaled => {
                    link.ends[1].1 = -weight;
                    weight = 2 + (weight - 2 + rng.random_range(1..8)) % 8;
                    link.ends[0].1 = weight;
                }
                Links::Sums => {
                    link.third = Some(values.len() as u32);
                    values.push(gap(rng));
                }
                Links::Rigid | Links::Mixed => {}
            }
            weights.push(weight);
            links.push(link);
        }
        Self { size, values, links }
    }

    /// Two attributes that are as far apart as any.
    pub fn far_ends(&self) -> [u32; 2] {
        let links_at = self.links_at();
        let farthest = |from| self.walk(&links_at, from, None).last().expect("a link").1;
        [farthest(0), farthest(farthest(0))]
    }

    /// The links that have each attribute as an end.
    pub fn links_at(&self) -> Vec<Vec<u32>> {
        let mut links_at = vec![Vec::new(); self.size as usize];
        for (number, link) in self.links.iter().enumerate() {
            link.ends.iter().for_each(|end| links_at[end.0 as usize].push(number as u32));
        }
        links_at
    }

    /// Each (link, far end) in order of distance from an attribute, without crossing `except`.
    pub fn walk(&self, links_at: &[Vec<u32>], from: u32, except: Option<u32>) -> Vec<(u32, u32)> {
        let mut reached = vec![(except.unwrap_or(u32::MAX), from)];
        let mut done = 0;
        while let Some(&(came_by, attribute)) = reached.get(done) {
            for &number in links_at[attribute as usize].iter().filter(|&&number| number != came_by) {
                let [(first, _), (second, _)] = self.links[number as usize].ends;
                reached.push((number, if first == attribute { second } else { first }));
            }
            done += 1;
        }
        reached.split_off(1)
    }
}

/// A length of up to a metre either way.
pub fn gap(rng: &mut impl Rng) -> i64 {
    rng.random_range(-1_000_000..=1_000_000)
}

/// `rest / coefficient`, rounded as Loft does: to the nearest, with a tie making the left side the greater.
#[inline]
pub fn divide(rest: i64, coefficient: i32) -> i64 {
    match i64::from(coefficient) {
        1 => rest,
        -1 => -rest,
        own => (2 * rest + own.abs()).div_euclid(2 * own.abs()) * own.signum(),
    }
}
