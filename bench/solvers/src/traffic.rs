//! The edits that every solver is given, and the right answer after each.

use rand::Rng;

use crate::problem::{Problem, divide, gap};

#[derive(Clone, Copy, Debug)]
pub enum Edit {
    /// A write that outranks all others in the tree.
    Write {
        attribute: u32,
        value: i64,
    },
    Remove {
        link: u32,
    },
    /// Defines a removed link again with another gap, which moves its follower's side.
    Define {
        link: u32,
        gap: i64,
    },
}

#[derive(Clone, Copy)]
pub enum Traffic {
    /// Steps of a drag at one end.
    Drag,
    /// Steps at the two far ends by turns.
    Alternate,
    /// Writes from elsewhere, each to a random attribute, that take over the group.
    Late,
    /// Three people pull at once. Each changes grip every 20 steps or so, and attribute r is gripped as often as 1/r.
    Contend,
    /// A random link is removed, and then defined again.
    Relink,
}

impl Traffic {
    /// A first write that sets the scene, and `count` edits, or pairs of edits, after it.
    pub fn edits(self, problem: &Problem, count: usize, rng: &mut impl Rng) -> Vec<Edit> {
        let ends = problem.far_ends();
        let mut grips = [ends[0], ends[1], problem.size / 2];
        let mut edits = Vec::new();
        for step in 0..=count {
            let attribute = match self {
                Self::Drag => ends[0],
                Self::Alternate => ends[step % 2],
                Self::Late => rng.random_range(0..problem.size),
                Self::Contend => {
                    let grip = &mut grips[rng.random_range(0..3)];
                    if rng.random_ratio(1, 20) {
                        let rank = f64::from(problem.size).powf(rng.random()) as u64;
                        *grip = (rank * 7_919 % u64::from(problem.size)) as u32;
                    }
                    *grip
                }
                Self::Relink if step == 0 => 0,
                Self::Relink => {
                    let link = rng.random_range(0..problem.size - 1);
                    edits.extend([Edit::Remove { link }, Edit::Define { link, gap: gap(rng) }]);
                    continue;
                }
            };
            edits.push(Edit::Write { attribute, value: gap(rng) });
        }
        edits
    }
}

/// A hash of values that depends on their order.
pub fn fingerprint(values: impl Iterator<Item = i64>) -> u64 {
    values.fold(0, |hash, value| (hash.rotate_left(23) ^ value as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// The fingerprint of all values after each edit, from a walk outwards that keeps nothing between edits.
pub fn answers(problem: &Problem, edits: &[Edit]) -> Vec<u64> {
    let (mut values, mut links, links_at) =
        (problem.values.clone(), problem.links.clone(), problem.links_at());
    let answer = |edit: &Edit| {
        let steps = match *edit {
            Edit::Write { attribute, value } => {
                values[attribute as usize] = value;
                problem.walk(&links_at, attribute, None)
            }
            Edit::Remove { .. } => Vec::new(),
            Edit::Define { link, gap } => {
                links[link as usize].gap = gap;
                [vec![(link, link + 1)], problem.walk(&links_at, link + 1, Some(link))].concat()
            }
        };
        for (number, output) in steps {
            let link = &links[number as usize];
            let others = link.terms().filter(|term| term.0 != output);
            let sum: i64 =
                others.map(|(term, coefficient)| i64::from(coefficient) * values[term as usize]).sum();
            values[output as usize] =
                divide(link.gap - sum, link.ends[usize::from(link.ends[1].0 == output)].1);
        }
        fingerprint(values.iter().copied())
    };
    edits.iter().map(answer).collect()
}
