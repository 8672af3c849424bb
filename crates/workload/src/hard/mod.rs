//! Layouts and traffic that are hard on a solver, to lay beside a [ship](crate::ship) and its script.
//!
//! A [`Knot`] is tens of thousands of attributes that one drag can ripple through. Its [`Form`] says which is linked
//! to which, and its [`Links`] by what equations. Each kind of [`Traffic`] works on it in one way.

mod knot;
mod traffic;

use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

pub use knot::{Form, Knot, Links};
pub use traffic::{Crew, Step, Traffic};
pub(crate) use traffic::{define, remove};

/// So many knots of `size` attributes. Their forms and links do not repeat until all have been drawn.
pub fn draw(count: usize, size: usize, seed: u64) -> Vec<Knot> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut forms, mut links) = (Form::ALL, Links::ALL);
    forms.shuffle(&mut random);
    links.shuffle(&mut random);
    let kinds = forms.into_iter().cycle().zip(links.into_iter().cycle()).take(count);
    kinds.enumerate().map(|(index, (form, links))| Knot::new(index, form, links, size, seed)).collect()
}

/// The steps of second `second` of a script, in time order. People fight over one knot, while the others get
/// another kind of traffic each. They change over every two seconds.
pub fn mixed_second(knots: &[Knot], crew: Crew, second: u64, seed: u64) -> Vec<Step> {
    let mut random = ChaCha8Rng::seed_from_u64(seed ^ (second / 2) << 32);
    let fought = second as usize / 2 % knots.len().max(1);
    let mut steps = Vec::new();
    for (index, knot) in knots.iter().enumerate() {
        let other = *Traffic::ALL.choose(&mut random).expect("there are kinds");
        steps.extend(if index == fought { Traffic::Fight } else { other }.second(knot, crew, second, seed));
    }
    steps.sort_by_key(|step| step.at_ms);
    steps
}
