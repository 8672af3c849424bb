//! The checkers can fail: each deliberate fault in the servers is caught, by the checker meant for it.

use loft_server::Planted;
use loft_sim::{Check, FIRST_CHANGING_SEED, FIRST_FORKING_SEED, Options, run};
use rayon::prelude::*;

/// The search stops at the first catch, which is far earlier than this.
const MAX_SEEDS: u32 = 20_000;

fn assert_caught(planted: Planted, check: Check) {
    assert_caught_from(0, planted, check);
}

fn assert_caught_from(first: u64, planted: Planted, check: Check) {
    let faulty = Options { planted: Some(planted), ..Options::default() };
    let is_caught = |&seed: &u64| match check {
        // Nearly every wrong sync comes after something that another check sees.
        Check::Sync => check.catches(seed, &faulty),
        _ => run(seed, &faulty).violation.is_some_and(|violation| violation.check == check),
    };
    let seed = (0..MAX_SEEDS)
        .into_par_iter()
        .map(|seed| first + u64::from(seed))
        .by_exponential_blocks()
        .find_first(is_caught);
    let seed = seed.unwrap_or_else(|| panic!("no seed caught {planted:?} as {check:?}"));
    assert_eq!(run(seed, &Options::default()).violation, None, "seed {seed} fails without {planted:?} too");
}

#[test]
fn acknowledging_before_fsync_loses_saved_edits() {
    assert_caught(Planted::AckBeforeFsync, Check::Durability);
}

#[test]
fn skipping_a_dependency_shows_an_edit_early() {
    assert_caught(Planted::SkipDependency, Check::Causality);
}

#[test]
fn voting_on_an_old_disk_gives_two_rulings_one_number() {
    assert_caught(Planted::VoteOnOldDisk, Check::Verdicts);
}

#[test]
fn voting_without_the_batches_lets_a_ruling_rest_on_one_site() {
    assert_caught(Planted::VoteWithoutBatches, Check::Verdicts);
}

#[test]
fn dropping_corrections_differs_from_the_replay() {
    assert_caught(Planted::DropCorrection, Check::Settlement);
}

#[test]
fn taking_over_a_trailing_copy_without_its_record_loses_entries() {
    assert_caught(Planted::DropRecord, Check::Inbox);
}

#[test]
fn retiring_servers_before_the_new_ones_have_their_files_loses_those() {
    assert_caught_from(FIRST_CHANGING_SEED, Planted::WholeWithoutFiles, Check::Files);
}

#[test]
fn retiring_a_server_on_the_word_of_an_old_disk_loses_saved_edits() {
    assert_caught_from(loft_sim::FIRST_LAPSING_SEED, Planted::RetireWithoutWitnesses, Check::Sync);
}

#[test]
fn answering_a_sync_before_the_record_has_its_edits_leaves_out_entries() {
    assert_caught(Planted::SyncBeforeRecord, Check::Inbox);
}

#[test]
fn trimming_too_early_loses_acknowledged_edits() {
    assert_caught(Planted::TrimTooEarly, Check::Durability);
}

#[test]
fn acknowledging_before_fsync_also_lets_a_server_serve_without_saved_edits() {
    assert_caught(Planted::AckBeforeFsync, Check::Recovery);
}

#[test]
fn skipping_a_dependency_also_makes_copies_differ_and_ends_a_sync_early() {
    assert_caught(Planted::SkipDependency, Check::Convergence);
    assert_caught(Planted::SkipDependency, Check::Sync);
}

#[test]
fn without_audits_a_fork_leaves_copies_different() {
    assert_caught_from(FIRST_FORKING_SEED, Planted::SkipAudit, Check::Convergence);
}

#[test]
fn a_sync_during_a_doubt_hands_out_the_side_that_loses() {
    assert_caught_from(FIRST_FORKING_SEED, Planted::SyncInDoubt, Check::Sync);
}

#[test]
fn a_time_that_is_some_seconds_ahead_gets_edits_saved_from_the_future() {
    assert_caught(Planted::TimeAhead, Check::Time);
}

#[test]
fn keeping_the_whole_past_passes_the_disk_budget() {
    assert_caught(Planted::KeepWholePast, Check::Bounded);
}
