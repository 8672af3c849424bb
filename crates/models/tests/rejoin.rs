//! The rejoin rule holds, and each part of it is needed. `--ignored` runs larger checks, for some minutes.

use loft_models::rejoin::{Disk, Mutant, Passage, Rejoin};
use loft_models::{prove, refute};

const ANY_DISK: &[Disk] = &[Disk::Oldest, Disk::Older, Disk::Intact, Disk::Empty];
const ANY_FATE: &[Passage] = &[Passage::Answered, Passage::ReplyLost, Passage::ReplyHeld, Passage::Held];
const NO_DELAY: &[Passage] = &[Passage::Answered, Passage::ReplyLost];

const THREE: Rejoin = Rejoin {
    sites: &[0; 3],
    candidates: 3,
    counters: 0,
    terms: 2,
    restarts: 1,
    disks: ANY_DISK,
    passages: ANY_FATE,
    symmetry: true,
    mutant: None,
};

/// With three servers a round hears everyone. It takes five for a vote in flight to go unnoticed.
const FIVE: Rejoin = Rejoin {
    sites: &[0; 5],
    candidates: 2,
    disks: &[Disk::Oldest, Disk::Older],
    passages: &[Passage::Answered],
    ..THREE
};

#[test]
fn it_holds_for_three_servers() {
    prove(THREE);
    prove(Rejoin { restarts: 2, passages: NO_DELAY, ..THREE });
    prove(Rejoin { sites: &[0, 1, 2], ..THREE });
}

#[test]
fn it_holds_for_four_and_five_servers() {
    prove(Rejoin { sites: &[0; 4], restarts: 2, passages: NO_DELAY, ..FIVE });
    prove(FIVE);
    prove(Rejoin { terms: 1, disks: ANY_DISK, passages: ANY_FATE, ..FIVE });
    prove(Rejoin { terms: 1, restarts: 2, ..FIVE });
}

#[test]
fn every_mutant_has_a_counterexample() {
    let (two_leaders, lost_entry) = ("one leader a term", "a leader has every committed entry");
    let mutants = [
        (Mutant::NoConfirmation, 1, two_leaders),
        (Mutant::NoIncarnations, 1, two_leaders),
        (Mutant::CandidateGoesOn, 1, two_leaders),
        (Mutant::NoAbstention, 1, two_leaders),
        (Mutant::LeaderKeepsProgress, 2, lost_entry),
        (Mutant::NoFloor, 2, lost_entry),
    ];
    for (mutant, terms, broken) in mutants {
        let model = Rejoin { terms, symmetry: terms > 1, mutant: Some(mutant), ..FIVE };
        assert_eq!(refute(model), Some(broken), "{mutant:?}");
    }
}

/// Three sites of one server, each of which counts.
const COUNTING: Rejoin = Rejoin { sites: &[0, 1, 2], counters: 3, passages: NO_DELAY, ..THREE };
/// It takes four terms for an entry that a majority holds to be overwritten.
const COUNTING_LONG: Rejoin =
    Rejoin { sites: &[0; 3], candidates: 2, counters: 1, terms: 4, restarts: 0, ..COUNTING };
const COUNTING_FIVE: Rejoin = Rejoin { counters: 1, ..FIVE };

#[test]
fn followers_may_count() {
    prove(COUNTING);
    prove(COUNTING_LONG);
}

#[test]
fn every_mutant_of_counting_has_a_counterexample() {
    let lost_entry = "a leader has every committed entry";
    let mutants = [
        (Mutant::NoLobby, COUNTING, "two sites have had a committed entry's batches"),
        (Mutant::NoLobby, COUNTING_LONG, "a leader has its entries' batches"),
        (Mutant::OldEntriesCount, COUNTING_LONG, lost_entry),
    ];
    for (mutant, model, broken) in mutants {
        assert_eq!(refute(Rejoin { mutant: Some(mutant), ..model }), Some(broken), "{mutant:?}");
    }
}

#[test]
#[ignore = "takes a minute"]
fn a_follower_must_forget_what_an_older_incarnation_held() {
    let model = Rejoin { mutant: Some(Mutant::CounterKeepsWord), ..COUNTING_FIVE };
    assert_eq!(refute(model), Some("a leader has every committed entry"));
}

/// Three servers lose their disks in turn, never more than two at once.
#[test]
#[ignore = "takes a minute"]
fn a_round_must_start_again_on_news_of_a_restart() {
    let model = Rejoin { terms: 1, restarts: 3, mutant: Some(Mutant::RoundGoesOn), ..FIVE };
    assert_eq!(refute(model), Some("one leader a term"));
}

#[test]
#[ignore = "takes minutes and several GB"]
fn it_holds_at_larger_bounds() {
    prove(Rejoin { terms: 3, ..THREE });
    prove(Rejoin { restarts: 2, ..THREE });
    prove(Rejoin { terms: 1, restarts: 3, ..FIVE });
    prove(Rejoin { restarts: 2, ..FIVE });
    prove(Rejoin { passages: ANY_FATE, ..FIVE });
}

#[test]
#[ignore = "takes minutes and several GB"]
fn followers_may_count_at_larger_bounds() {
    prove(COUNTING_FIVE);
    prove(Rejoin { sites: &[0; 3], candidates: 2, counters: 1, passages: ANY_FATE, ..COUNTING });
    prove(Rejoin { sites: &[0, 0, 1, 1, 2], candidates: 1, ..COUNTING_FIVE });
    prove(Rejoin { sites: &[0; 3], candidates: 2, counters: 1, restarts: 2, ..COUNTING });
    prove(Rejoin { sites: &[0; 3], candidates: 2, counters: 1, terms: 3, ..COUNTING });
}
