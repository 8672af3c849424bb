//! A cancelled change always ends, and each way of getting that wrong is noticed.

use loft_models::retiring::{Mutant, Retiring};
use loft_models::{prove, refute};

const ONE: Retiring = Retiring { old: 3, replaced: 1, losses: 1, mutant: None };

#[test]
fn it_holds() {
    prove(ONE);
    prove(Retiring { replaced: 2, ..ONE });
}

#[test]
fn every_mutant_has_a_counterexample() {
    for mutant in [Mutant::RetireAtOnce, Mutant::RetireVoters, Mutant::WithdrawnStop] {
        assert_eq!(
            refute(Retiring { mutant: Some(mutant), ..ONE }),
            Some("the change can end"),
            "{mutant:?}"
        );
    }
}
