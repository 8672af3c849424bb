//! Which features a seed's run has. Most families of seeds have one, and one family has any of them together.

use crate::changes::{FIRST_CHANGING_SEED, FIRST_RESEATING_SEED, reseats};
use crate::dice::Dice;
use crate::forker::{FIRST_FORKING_SEED, FIRST_OUSTING_SEED};
use crate::{freezes, imports, lapse, lines, missing, pastes, posts, rest, rings};

/// Within each [`FIRST_CHANGING_SEED`] seeds, ten million from here on draw each feature at random.
pub const FIRST_BLENDED_SEED: u64 = 400_000_000;
const BLENDED_SEEDS: u64 = 10_000_000;

/// The seeds of every family in turn, each from the one at `place` in it. The smallest family has 500,000.
pub fn every_family(place: u64) -> impl Iterator<Item = u64> + Send {
    let features = [
        0,
        imports::FIRST_IMPORTING_SEED,
        rest::FIRST_RESTING_SEED,
        freezes::FIRST_FREEZING_SEED,
        FIRST_BLENDED_SEED,
        posts::FIRST_POSTING_SEED,
        pastes::FIRST_PASTING_SEED,
        lines::FIRST_THIN_SEED,
        rings::FIRST_RING_SEED,
    ];
    let bases = [0, FIRST_CHANGING_SEED, FIRST_FORKING_SEED, FIRST_FORKING_SEED + FIRST_CHANGING_SEED];
    let changes = [missing::FIRST_MISSING_SEED, FIRST_RESEATING_SEED, lapse::FIRST_LAPSING_SEED];
    let ousting = [0, FIRST_CHANGING_SEED].map(|it| it + FIRST_FORKING_SEED + FIRST_OUSTING_SEED);
    let firsts =
        bases.into_iter().flat_map(move |base| features.map(|it| base + it)).chain(changes).chain(ousting);
    (place..).flat_map(move |place| firsts.clone().map(move |first| first + place))
}

/// What the administrator does.
#[derive(Clone, Copy, Debug)]
pub enum Changes {
    None,
    Any,
    GivingUp,
    Reseating,
    AfterLapse,
}

#[derive(Clone, Copy, Debug)]
pub struct Blend {
    pub changes: Changes,
    pub is_ring: bool,
    pub is_thin: bool,
    pub has_imports: bool,
    pub has_freezes: bool,
    pub has_rest: bool,
    pub has_posts: bool,
}

impl Blend {
    pub fn of(seed: u64) -> Self {
        let is_changing = seed % FIRST_FORKING_SEED >= FIRST_CHANGING_SEED;
        if (FIRST_BLENDED_SEED..FIRST_BLENDED_SEED + BLENDED_SEEDS).contains(&(seed % FIRST_CHANGING_SEED)) {
            return Self::draw(&mut Dice::new(!seed), is_changing, posts::has_posts(seed));
        }
        Self {
            changes: match is_changing {
                false => Changes::None,
                true if missing::has_missing(seed) => Changes::GivingUp,
                true if reseats(seed) => Changes::Reseating,
                true if lapse::has_lapse(seed) => Changes::AfterLapse,
                true => Changes::Any,
            },
            is_ring: rings::is_ring(seed),
            is_thin: lines::is_thin(seed),
            has_imports: imports::has_imports(seed),
            has_freezes: freezes::has_freezes(seed),
            has_rest: rest::has_rest(seed),
            has_posts: posts::has_posts(seed),
        }
    }

    fn draw(dice: &mut Dice, is_changing: bool, has_posts: bool) -> Self {
        let changes = dice.pick(&[Changes::Any, Changes::GivingUp, Changes::Reseating]);
        Self {
            changes: if is_changing { changes } else { Changes::None },
            is_ring: dice.percent(10),
            is_thin: dice.percent(30),
            has_imports: dice.percent(50),
            has_freezes: dice.percent(50),
            has_rest: dice.percent(50),
            has_posts,
        }
    }
}
