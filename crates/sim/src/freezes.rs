//! Runs in which people also freeze, thaw and mend.

use loft_layout::{Damage, Layout, Request, Sign, model};

use crate::checks::{Check, Checked, Violation, ensure};
use crate::dice::Dice;
use crate::forker::RECEIPT;
use crate::{FIRST_CHANGING_SEED, Tally};

/// Within each [`FIRST_CHANGING_SEED`] seeds, ten million from here on have freezes.
pub const FIRST_FREEZING_SEED: u64 = 300_000_000;
const FREEZING_SEEDS: u64 = 10_000_000;

pub fn has_freezes(seed: u64) -> bool {
    (FIRST_FREEZING_SEED..FIRST_FREEZING_SEED + FREEZING_SEEDS).contains(&(seed % FIRST_CHANGING_SEED))
}

/// Now and then, what an author who sees `layout` does about a freeze.
pub fn request(dice: &mut Dice, layout: &Layout) -> Option<Request> {
    let freeze = format!("F{}", dice.index(2));
    match layout.freeze(&freeze) {
        Some(it) if !it.breaches().is_empty() && dice.percent(60) => Some(Request::Mend { freeze }),
        Some(_) => dice.percent(25).then_some(Request::Thaw { freeze }),
        None => dice.percent(10).then(|| {
            let shapes = layout.shapes().filter(|it| it.kind() != RECEIPT && dice.percent(35));
            let shapes = shapes.map(|it| it.name().into()).collect();
            Request::Freeze { sign: Sign { name: freeze, ..Sign::default() }.into(), shapes }
        }),
    }
}

/// Nothing in an accepted freeze changes unless a breach is reported, and without a fork only a deletion makes one.
pub fn hold(who: &str, layout: &Layout, has_forked: bool, tally: &mut Tally) -> Checked {
    if layout.freezes().any(|it| !it.is_pending()) {
        tally.check("an accepted freeze held");
        model::check_freezes(layout)
            .map_err(|it| Violation::new(Check::Freezes, format!("at {who}, {it}")))?;
        for breach in layout.freezes().filter(|it| !it.is_mending()).flat_map(|it| it.breaches()) {
            tally.path("a freeze was breached");
            ensure!(
                has_forked || breach.damage == Damage::Deleted,
                Check::Freezes,
                "at {who}, {}",
                breach.message()
            );
        }
    }
    Ok(())
}
