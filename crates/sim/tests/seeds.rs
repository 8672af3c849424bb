//! A fixed set of seeds keeps every promise and reaches every rare path, and a seed replays exactly.

use std::process::Command;

use loft_sim::{
    Detail, FIRST_CHANGING_SEED, FIRST_FORKING_SEED, FIRST_FREEZING_SEED, FIRST_IMPORTING_SEED,
    FIRST_POSTING_SEED, FIRST_RELAYED_SEED, FIRST_RING_SEED, Options, Section, fault_names, has_relays, run,
    run_many,
};

const SEEDS: u64 = 3_000;

/// Passing says little about a path that no seed takes.
const PATHS: &[&str] = &[
    "a copy crashed with unsaved edits and a folder",
    "a copy crashed with unsaved edits and no folder",
    "a copy merged a patch",
    "a cut was of this level",
    "a cut was of the level before",
    "an edit said what it replaced",
    "a copy opened apart",
    "a copy opened apart, with edits in its journal",
    "a stored copy lost its power",
    "a stored copy was damaged",
    "a stored copy was folded",
    "a stored copy was older than its journal",
    "two copies had added to one stored copy",
    "a copy went to another site",
    "a copy's connections changed places",
    "an edit rested on what its server had not fed",
    "a copy merged a patch beside unsaved edits",
    "a copy reloaded from a snapshot",
    "a folder with unsaved edits was cloned",
    "a peer showed a disk to be old",
    "an edit was saved again after a retry",
    "an edit was saved by proxy",
    "an edit was saved unseen",
    "copied a release from a peer",
    "copied history from a peer",
    "copied past edits from a peer",
    "corrected a keep",
    "filed deposits",
    "filled a gap",
    "listed a sealed stream again",
    "merged a peer's patch",
    "packed the log",
    "passed an audit",
    "read a peer's log for settlement",
    "refused a definition while cut off",
    "reported overdue edits",
    "retired writers",
    "sealed a stream",
    "started on a copied disk",
    "started on a damaged disk",
    "started on an empty disk",
    "stopped for a disk error",
    "held an edit from the future",
    "an edit from the future was handed back",
    "took over a peer's trailing copy",
    "trimmed the log",
    "trimmed the log early for the disk budget",
    "two edits had one timestamp",
];

/// Runs some seeds, none of which may break a promise.
#[track_caller]
fn passing(seeds: impl Iterator<Item = u64> + Send) -> loft_sim::Summary {
    let summary = run_many(seeds, &Options::default(), |_, _| {});
    let failures: Vec<_> = summary.violations.iter().take(5).collect();
    assert!(failures.is_empty(), "see `cargo run -p loft-sim -- replay SEED`: {failures:#?}");
    summary
}

#[test]
fn the_fixed_seeds_keep_every_promise_and_reach_every_path() {
    let summary = passing(0..SEEDS);
    for fault in fault_names() {
        assert!(summary.tally.times(Section::Fault, fault) > 0, "no seed had the fault: {fault}");
    }
    for path in PATHS {
        assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
    }
    for fault in [
        "synced while a minority of every site was frozen",
        "synced while a minority of every site had hung disks",
        "synced while a minority of every site reached only other sites",
        "synced while two sites could not reach each other",
        "released while one of three or four sites was away",
        "an answer without a site equals the replay",
    ] {
        assert!(summary.tally.times(Section::Check, fault) > 0, "no seed {fault}");
    }
    let kinds = [
        "equals the replay, with nothing overdue",
        "equals the replay, with overdue edits",
        "equals the replay, with edits under the last resort",
    ];
    let exact = kinds.map(|kind| summary.tally.times(Section::Check, kind));
    let passed = SEEDS - summary.violations.len() as u64;
    assert!(
        exact.iter().sum::<u64>() >= passed && !exact.contains(&0),
        "held to the exact result: {exact:?}"
    );
}

#[test]
fn changing_the_servers_during_the_storm_keeps_every_promise() {
    let summary = passing(FIRST_CHANGING_SEED..FIRST_CHANGING_SEED + 600);
    assert!(summary.tally.times(Section::Fault, "a server that was being removed died") > 0);
    assert!(summary.tally.times(Section::Check, "an added site saved an edit while cut off") > 0);
    for path in ["a change of servers ended in the storm", "stopped on being retired"] {
        assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
    }
}

#[test]
fn large_edits_are_taken_in_slices_and_passed_with_every_promise_kept() {
    for (kind, count) in [(0, 400), (FIRST_FORKING_SEED, 100)] {
        let first = kind + loft_sim::FIRST_PASTING_SEED;
        let summary = passing(first..first + count);
        for path in [
            "a copy took a large edit in slices",
            "an edit passed a large one",
            "a ruling passed a large edit",
            "an edit was made between two slices",
        ] {
            assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
        }
    }
}

#[test]
fn an_import_in_loads_is_all_or_nothing() {
    let summary = passing(FIRST_IMPORTING_SEED..FIRST_IMPORTING_SEED + 400);
    for path in ["an import was shown", "an import stopped half way", "an import lost to a sweeper"] {
        assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
    }
}

#[test]
fn a_site_is_rebuilt_or_closed_and_seats_are_used_again_with_nothing_saved_lost() {
    let firsts = [loft_sim::FIRST_MISSING_SEED, loft_sim::FIRST_RESEATING_SEED];
    let summary = passing(firsts.into_iter().flat_map(|first| first..first + 150));
    assert!(summary.tally.times(Section::Check, "a site was rebuilt without most of its servers") > 50);
    for path in ["a missing server brought back saved edits", "a seat was used again"] {
        assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
    }
}

#[test]
fn servers_are_changed_beside_a_dead_one_and_old_disks_with_nothing_saved_lost() {
    let summary = passing(loft_sim::FIRST_LAPSING_SEED..loft_sim::FIRST_LAPSING_SEED + 200);
    assert!(summary.tally.times(Section::Path, "a server left with too few witnesses to retire it") > 10);
}

#[test]
fn nothing_in_an_accepted_freeze_changes_unless_a_breach_is_reported() {
    let summary = passing(FIRST_FREEZING_SEED..FIRST_FREEZING_SEED + 400);
    for path in [
        "a freeze was breached",
        "a freeze kept a definition out",
        "a freeze was rejected",
        "a thaw was rejected",
        "a mending was rejected",
    ] {
        assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
    }
}

#[test]
fn posts_end_as_the_model_says_through_faults_changes_and_forks() {
    let families = [0, FIRST_CHANGING_SEED, FIRST_FORKING_SEED].map(|it| it + FIRST_POSTING_SEED);
    let summary = passing(families.into_iter().flat_map(|it| it..it + 100));
    for path in ["concurrent posts had one name", "a copy merged a patch", "a copy reloaded from a snapshot"]
    {
        assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
    }
}

#[test]
fn a_ring_or_a_line_of_sites_keeps_every_promise() {
    let kinds = [(FIRST_RING_SEED, 150), (FIRST_CHANGING_SEED + FIRST_RING_SEED, 50)];
    let seeds = kinds.into_iter().flat_map(|(first, count)| first..first + count);
    let summary = passing(seeds);
    for check in [
        "synced in a ring of five or more sites",
        "synced in a line of five or more sites",
        "released while some of five or more sites were away",
    ] {
        assert!(summary.tally.times(Section::Check, check) > 0, "{check}");
    }
}

#[test]
fn copies_behind_relays_keep_every_promise() {
    let kinds = [(FIRST_RELAYED_SEED, 2_400), (FIRST_CHANGING_SEED + FIRST_RELAYED_SEED, 300)];
    let seeds = kinds.into_iter().flat_map(|(first, count)| first..first + count);
    let summary = passing(seeds.filter(|&seed| has_relays(seed)));
    for fault in ["relay killed", "power cut at a relay", "relay paused"] {
        assert!(summary.tally.times(Section::Fault, fault) > 0, "no seed had the fault: {fault}");
    }
    for path in [
        "a relay died with unsaved edits",
        "a relay fetched a snapshot",
        "a relay kept its copies through a move",
        "a relay left its server with unsaved edits",
        "a relay sent its copies away",
        "a relay's feed started again",
        "an edit was acknowledged by a relay",
    ] {
        assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
    }
    let [first, second] = [(); 2].map(|()| run(FIRST_RELAYED_SEED, &Detail::Messages.into()));
    assert!(first == second, "a seed with relays ran differently the second time");
}

#[test]
fn a_client_that_forks_leaves_every_copy_the_same_and_costs_others_no_edit() {
    let kinds = [(FIRST_FORKING_SEED, 800), (FIRST_FORKING_SEED + FIRST_CHANGING_SEED, 100)];
    let seeds = kinds.into_iter().flat_map(|(first, count)| (first + FIRST_RELAYED_SEED..).take(count));
    let summary = passing(seeds);
    for path in ["mended its layout", "recorded a fork", "a twin's edit was handed back"] {
        assert!(summary.tally.times(Section::Path, path) > 0, "no seed took the path: {path}");
    }
    assert!(summary.tally.times(Section::Check, "no verdict was overturned by a fork") > 0);
    assert!(summary.tally.times(Section::Check, "a sync after a fork had every side") > 0);
    assert!(summary.tally.times(Section::Check, "an identity that two edits claimed went to neither") > 0);
    assert!(summary.tally.times(Section::Check, "a clone showed its own saved edits") > 0);
    assert!(summary.tally.times(Section::Check, "equals the replay, where twins' edits had one time") > 0);
}

#[test]
fn sides_that_come_seconds_apart_oust_what_has_left_the_past() {
    let first = FIRST_FORKING_SEED + loft_sim::FIRST_OUSTING_SEED + FIRST_RELAYED_SEED;
    let summary = passing((first..).take(120).chain((first + FIRST_CHANGING_SEED..).take(20)));
    let check = "what could not be made again was ousted, and its maker told";
    assert!(summary.tally.times(Section::Check, check) > 0);
}

#[test]
fn servers_that_rest_and_wake_keep_every_promise() {
    for (kind, count) in [(0, 300), (FIRST_CHANGING_SEED, 60), (FIRST_FORKING_SEED, 60)] {
        let first = kind + loft_sim::FIRST_RESTING_SEED;
        let summary = passing(first..first + count);
        assert!(summary.tally.times(Section::Check, "woke and synced without a minority of every site") > 0);
    }
}

#[test]
fn a_seed_replays_exactly_with_or_without_a_transcript() {
    let verbose = Options::from(Detail::Messages);
    let mut fingerprints = Vec::new();
    for seed in 0..20 {
        let (first, second, quiet) =
            (run(seed, &verbose), run(seed, &verbose), run(seed, &Options::default()));
        assert!(first == second, "seed {seed} ran differently the second time");
        assert_eq!((first.fingerprint, &first.tally), (quiet.fingerprint, &quiet.tally), "seed {seed}");
        assert!(!fingerprints.contains(&first.fingerprint), "seed {seed} ran as an earlier one did");
        fingerprints.push(first.fingerprint);
    }
}

#[test]
fn another_process_replays_a_seed_exactly() {
    for seed in 20..25 {
        let here = run(seed, &Detail::Story.into());
        let there = Command::new(env!("CARGO_BIN_EXE_loft-sim"))
            .args(["replay", &seed.to_string()])
            .output()
            .unwrap();
        let verdict = format!("seed {seed} passed, with fingerprint {:016x}", here.fingerprint);
        let printed = String::from_utf8(there.stdout).unwrap();
        assert!(printed == format!("{}\n{verdict}\n", here.transcript.join("\n")), "seed {seed} differs");
    }
}

#[test]
fn seeds_with_thin_and_lossy_lines_keep_every_promise() {
    let seeds = (0..45).map(|seed| loft_sim::FIRST_THIN_SEED + seed + seed % 3 * FIRST_CHANGING_SEED);
    passing(seeds);
}

#[test]
fn seeds_that_blend_features_keep_every_promise() {
    let seeds = (0..120).map(|seed| loft_sim::FIRST_BLENDED_SEED + seed + seed % 4 * FIRST_CHANGING_SEED);
    passing(seeds);
}

/// A known issue. A change of timing can move it to other seeds.
#[test]
#[should_panic(expected = "no inbox has")]
fn after_a_fork_all_lost_work_is_told() {
    passing([2_450_900_021].into_iter());
}

/// A known issue, like the one above.
#[test]
#[should_panic(expected = "without edits")]
fn a_clone_that_takes_a_paste_in_slices_keeps_the_causal_order() {
    passing([2_507_400_101, 2_507_502_249].into_iter());
}
