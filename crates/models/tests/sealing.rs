//! Sealing never misleads, and each way of getting it wrong is noticed.

use loft_models::sealing::{Mutant, Sealing};
use loft_models::{prove, refute};

const TWO: Sealing = Sealing { servers: 2, batches: 4, rulings: 2, mutant: None };

#[test]
fn it_holds() {
    prove(TWO);
    prove(Sealing { servers: 3, batches: 2, ..TWO });
}

#[test]
#[ignore = "takes minutes"]
fn it_holds_at_larger_bounds() {
    prove(Sealing { rulings: 3, ..TWO });
    prove(Sealing { servers: 3, batches: 3, ..TWO });
}

#[test]
fn every_mutant_has_a_counterexample() {
    for mutant in [Mutant::SealIsFinal, Mutant::RulingNeedsNothing, Mutant::EverySealCounts] {
        assert!(refute(Sealing { mutant: Some(mutant), ..TWO }).is_some(), "{mutant:?}");
    }
}
