//! `loft chaos`: a short run with every kind of fault, and its other modes.

use std::path::Path;
use std::process::Command;

use loft_chaos::{Fault, LocalCluster};
use serde_json::Value;

const LOFT: &str = env!("CARGO_BIN_EXE_loft");

/// Runs `loft chaos`, and returns its report and whether it passed.
fn chaos(arguments: &[&str], dir: &Path) -> (Value, bool) {
    let output = Command::new(LOFT).arg("chaos").args(arguments).current_dir(dir).output().unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    (serde_json::from_slice(&output.stdout).unwrap(), output.status.success())
}

/// Asserts that a test passes, that each of these faults happened, and that it judged each kind of evidence.
fn assert_holds(arguments: &[&str], faults: &str, evidence: &[&str]) {
    let mut dir = tempfile::tempdir().unwrap();
    dir.disable_cleanup(true);
    let (report, passed) = chaos(&[&["--dir", "test"], arguments].concat(), dir.path());
    assert!(passed && report["ok"] == true, "{report:#}");
    for fault in faults.split(',') {
        assert!(report["faults"][fault]["count"].as_u64() >= Some(1), "no {fault} in {report:#}");
    }
    for kind in evidence {
        assert!(report["judged"][kind].as_u64() >= Some(1), "no {kind} in {report:#}");
    }
    let has_room = !arguments.contains(&"--disk-budget-mb");
    assert!(!has_room || report["judged"]["thinned_histories"].is_null(), "{report:#}");
    dir.disable_cleanup(false);
}

/// Gives a turn to every third lasting fault, from this one on.
fn assert_outlasts(first: usize) {
    let lasting = Fault::all().into_iter().filter(|&it| it.is_lasting() && it != Fault::LastingKillRack);
    let faults = Vec::from_iter(lasting.skip(first).step_by(3).map(|fault| fault.to_string())).join(",");
    let options =
        ["--seconds", "20", "--clients", "1", "--rate", "10", "--patience", "600", "--faults", &faults];
    assert_holds(&options, &faults, &["verdicts", "releases", "http_syncs"]);
}

#[test]
fn what_need_not_wait_goes_on_under_the_first_third_of_the_lasting_faults() {
    assert_outlasts(0);
}

#[test]
fn what_need_not_wait_goes_on_under_the_second_third_of_the_lasting_faults() {
    assert_outlasts(1);
}

#[test]
fn what_need_not_wait_goes_on_under_the_last_third_of_the_lasting_faults() {
    assert_outlasts(2);
}

#[test]
fn five_sites_release_without_the_sixth() {
    let options = "--seconds 5 --clients 1 --rate 5 --patience 600 --errands releases --faults lasting-absence -- --sites 6 --servers 1";
    assert_holds(&Vec::from_iter(options.split(' ')), "lasting-absence", &["answers_without_a_site"]);
}

#[test]
fn nothing_waits_while_a_rack_is_dead_among_three_sites_or_six() {
    let fault = "lasting-kill-rack";
    for (sites, seed) in [("3", "1"), ("6", "2")] {
        let options =
            ["--seconds", "5", "--clients", "1", "--rate", "10", "--patience", "600", "--seed", seed];
        let cluster = ["--faults", fault, "--", "--sites", sites, "--machines", "4", "--racks", "3"];
        assert_holds(&[&options[..], &cluster].concat(), fault, &["verdicts", "releases", "http_syncs"]);
    }
}

#[test]
fn every_promise_holds_under_every_kind_of_fault() {
    let mut dir = tempfile::tempdir().unwrap();
    // The evidence stays if an assertion fails.
    dir.disable_cleanup(true);
    let (report, passed) =
        chaos(&["--dir", "test", "--seed", "1", "--seconds", "30", "--rate", "10"], dir.path());
    assert!(passed && report["ok"] == true, "{report:#}");
    for fault in Fault::brief().into_iter().filter(|fault| !fault.hits_relays()) {
        assert!(report["faults"][fault.to_string()]["count"].as_u64() >= Some(1), "no {fault} in {report:#}");
    }
    for evidence in ["acknowledgements", "reads", "syncs", "verdicts", "clashes", "exports", "losses"] {
        assert!(report["judged"][evidence].as_u64() >= Some(1), "no {evidence} in {report:#}");
    }

    // The same history fails once an acknowledged edit is claimed that no copy has.
    assert_eq!(chaos(&["--judge", "test/history.jsonl"], dir.path()), (report, true));
    let history = std::fs::read_to_string(dir.path().join("test/history.jsonl")).unwrap();
    let lost = r#"{"at_ms":0,"event":{"sent":{"run":0,"id":0,"request":{"edit":{"number":2,"action":"mark"}}}}}
{"at_ms":0,"event":{"got":{"run":0,"line":{"event":"applied","id":0}}}}
{"at_ms":0,"event":{"got":{"run":0,"line":{"event":"saved","id":0}}}}
{"at_ms":0,"event":"quiet"}"#;
    let doctored =
        history.lines().map(|line| if line.ends_with(r#""event":"quiet"}"#) { lost } else { line });
    std::fs::write(dir.path().join("doctored.jsonl"), doctored.collect::<Vec<_>>().join("\n")).unwrap();
    let (report, passed) = chaos(&["--judge", "doctored.jsonl"], dir.path());
    assert!(!passed && report["broken"]["lost"].as_u64() >= Some(1), "{report:#}");
    dir.disable_cleanup(false);
}

#[test]
fn every_promise_holds_through_relays_that_die_and_pause_as_their_servers_do() {
    let faults = "kill-relay,pause-relay,kill,pause,offline,kill-client";
    let options =
        ["--seconds", "8", "--clients", "2", "--faults", faults, "--", "--sites", "2", "--relays", "2"];
    assert_holds(&options, faults, &["acknowledgements"]);
}

#[test]
fn a_running_cluster_can_be_tested_again_and_again() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start(LOFT.as_ref(), dir.path(), &["--servers", "1"]).unwrap();
    for folder in ["first", "second"] {
        let arguments = ["--cluster", "cluster.json", "--dir", folder, "--seconds", "2", "--clients", "1"];
        let (report, passed) = chaos(&arguments, dir.path());
        assert!(passed, "{report:#}");
    }
    cluster.check_alive().unwrap();
}

#[test]
fn every_promise_holds_over_tls_while_servers_are_changed_amid_cuts() {
    let faults = "replace,resize,add-site,partition,one-way";
    let options = ["--tls", "--seconds", "5", "--clients", "1", "--faults", faults, "--", "--sites", "2"];
    assert_holds(&options, faults, &["releases", "release_fetches", "http_reads", "histories"]);
}

#[test]
fn every_promise_holds_under_a_load_when_a_partition_heals_by_a_patch() {
    let dir = tempfile::tempdir().unwrap();
    // A flat script's drags do not keep clear of this ship's reducers, so releases can meet problems.
    let traffic = " --flat --clients 4 --sites 2 --rate 1000 --seconds 20";
    let [layout, script] = [("layout", ""), ("script", traffic)].map(|(kind, more)| {
        let words = format!("generate {kind} --shapes 500{more}");
        let path = dir.path().join(kind).with_extension("jsonl");
        std::fs::write(&path, Command::new(LOFT).args(words.split(' ')).output().unwrap().stdout).unwrap();
        path.display().to_string()
    });
    let faults = "long-partition,offline";
    let options = ["--seconds", "5", "--clients", "2", "--patience", "60", "--faults", faults];
    let cluster = ["--load", &script, "--", "--sites", "2", "--import", &layout, "--disk-budget-mb", "1"];
    assert_holds(&[&options[..], &cluster].concat(), faults, &["patches", "releases_and_backups"]);
}

#[test]
fn a_large_import_is_whole_at_every_site_though_servers_die_and_are_cut_off() {
    let faults = "kill,partition";
    let options = ["--seconds", "11", "--clients", "1", "--faults", faults, "--errands", "bulk"];
    assert_holds(&[&options[..], &["--", "--sites", "2"]].concat(), faults, &["heaps"]);
}
