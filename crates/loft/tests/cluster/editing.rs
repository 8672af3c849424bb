//! Editing at three sites, in calm and while servers and links fail.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, Copy, assert_converged, eventually, signal};

const SITES: [&str; 3] = ["a", "b", "c"];
const NO_LINKS_BETWEEN_SITES: [(&str, &str); 6] =
    [("a", "b"), ("a", "c"), ("b", "a"), ("b", "c"), ("c", "a"), ("c", "b")];

fn define(constraint: &str, eq: &str) -> Value {
    json!({"op": "define", "constraint": constraint, "eq": eq})
}

fn wait_until_sites_are_apart(cluster: &Cluster) {
    cluster.cut(&NO_LINKS_BETWEEN_SITES);
    eventually("each server hears only its own site", || {
        let hears_two = |node: &Value| node["server"]["reachable"].as_array().is_some_and(|it| it.len() == 2);
        cluster.status()["nodes"].as_array().unwrap().iter().all(hears_two)
    });
}

#[test]
fn edits_at_three_sites_converge() {
    let cluster = Cluster::start(&["--wan-ms", "80"]);
    let mut copies = SITES.map(|site| cluster.copy(site));
    copies[0].save_box("A", 0);
    copies[1].save_box("B", 1000);
    copies[2].sync().save(define("gap", "B.x = A.right + 50"));
    assert_converged(&mut copies);
    assert_eq!(copies[0].get("B.x"), 150);

    for step in 0..200 {
        for (copy, attribute) in copies.iter_mut().zip(["A.x", "B.x", "A.w"]) {
            copy.edit(json!({"op": "set", "values": {attribute: step * 3}}));
        }
    }
    let digest = assert_converged(&mut copies);
    let [ax, aw, bx] = ["A.x", "A.w", "B.x"].map(|attribute| copies[1].get(attribute).as_f64().unwrap());
    assert_eq!((aw, bx), (597.0, ax + aw + 50.0));
    assert_eq!(assert_converged(&mut [cluster.copy("c")]), digest, "a copy that joins later");
}

/// Sites `a` and `b` each save one definition while they cannot hear each other. Either alone would fit.
fn assert_one_rejection(first: &str, second: &str, reason: &str) {
    let cluster = Cluster::start(&["--wan-ms", "80", "--allow-faults"]);
    let mut copies = SITES.map(|site| cluster.copy(site));
    for (shape, x) in [("A", 0), ("B", 200), ("C", 400)] {
        copies[2].save_box(shape, x);
    }
    copies[2].save(define("link", "B.x = A.x + 200"));
    assert_converged(&mut copies);
    copies.iter_mut().for_each(|copy| assert_eq!(copy.take_verdicts().len(), 1));

    wait_until_sites_are_apart(&cluster);
    copies[0].save(define("first", first));
    copies[1].save(define("second", second));
    cluster.cut(&[]);
    assert_converged(&mut copies);

    let verdicts = copies.each_mut().map(Copy::take_verdicts);
    assert!(verdicts.iter().all(|seen| *seen == verdicts[0]), "{verdicts:#?}");
    let (accepted, rejected): (Vec<_>, Vec<_>) = verdicts[0].iter().partition(|it| it["accepted"] == true);
    let ([accepted], [rejected]) = (&accepted[..], &rejected[..]) else { panic!("{verdicts:#?}") };
    assert_eq!(rejected["reason"], reason);
    let with = rejected["with"].as_array().unwrap();
    assert!(with.contains(&accepted["constraint"]) && with.contains(&json!("link")), "{rejected}");
}

#[test]
fn two_sites_that_close_a_cycle_get_one_rejection() {
    assert_one_rejection("C.x = B.x + 200", "C.x = A.x + 500", "cycle");
}

#[test]
fn two_sites_that_lock_one_group_get_one_rejection() {
    assert_one_rejection("A.x := 10", "B.x := 900", "conflict");
}

#[test]
fn a_cut_off_site_goes_on_saving() {
    let cluster = Cluster::start(&["--allow-faults"]);
    let mut copies = SITES.map(|site| cluster.copy(site));
    wait_until_sites_are_apart(&cluster);
    copies[0].save_box("A", 1);
    copies[1].save_box("B", 2);
    copies[0].ask(json!({"op": "sync", "timeout_ms": 300}), "timeout");
    assert_eq!(copies[0].get("B.x"), Value::Null);

    cluster.cut(&[("a", "b"), ("a", "c")]);
    eventually("site a hears of site b's edit", || {
        cluster.status_of("a-1")["server"]["lag_batches"].as_u64() > Some(0) || copies[0].get("B.x") == 2
    });
    copies[1].save_box("Later", 3);
    eventually("site b is in touch with site c, and not with site a", || {
        cluster.status_of("b-1")["server"]["reachable"] == json!([4, 5, 6, 7, 8])
    });
    assert_eq!(copies[1].get("A.x"), Value::Null);
    cluster.cut(&[]);
    assert_converged(&mut copies);
    assert_eq!(["A.x", "B.x", "Later.x"].map(|attribute| copies[2].get(attribute)), [1, 2, 3]);
}

/// Runs `harm` while three copies at each site save boxes, then ends those copies, so that they can resend
/// nothing. `harm` gets a function that waits until every copy has saved some more. Returns each saved box.
fn saved_during(cluster: &mut Cluster, harm: impl FnOnce(&mut Cluster, &dyn Fn())) -> Vec<(String, u64)> {
    let copies: Vec<Copy> = SITES.repeat(3).iter().map(|site| cluster.copy(site)).collect();
    let counts: Vec<AtomicU64> = copies.iter().map(|_| AtomicU64::new(0)).collect();
    let stop = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for (writer, (mut copy, count)) in copies.into_iter().zip(&counts).enumerate() {
            let stop = &stop;
            scope.spawn(move || {
                for number in (0..100_000).take_while(|_| !stop.load(Ordering::Relaxed)) {
                    copy.save_box(&format!("W{writer}_{number}"), number);
                    count.store(number + 1, Ordering::Relaxed);
                }
            });
        }
        let more_are_saved = || {
            let goals: Vec<u64> = counts.iter().map(|count| count.load(Ordering::Relaxed) + 30).collect();
            let is_reached = |(count, goal): (&AtomicU64, &u64)| count.load(Ordering::Relaxed) >= *goal;
            eventually("every copy has saved more edits", || counts.iter().zip(&goals).all(is_reached));
        };
        more_are_saved();
        harm(cluster, &more_are_saved);
        stop.store(true, Ordering::Relaxed);
    });
    let boxes = |(writer, count): (usize, AtomicU64)| {
        (0..count.into_inner()).map(move |n| (format!("W{writer}_{n}.x"), n))
    };
    counts.into_iter().enumerate().flat_map(boxes).collect()
}

fn assert_every_site_has(cluster: &Cluster, saved: &[(String, u64)]) {
    let mut copies = SITES.map(|site| cluster.copy(site));
    assert_converged(&mut copies);
    let attributes: Vec<&String> = saved.iter().map(|(attribute, _)| attribute).collect();
    let answer = copies[0].ask(json!({"op": "get", "attrs": attributes}), "values");
    for (attribute, x) in saved {
        assert_eq!(answer["values"][attribute], *x, "{attribute} was saved");
    }
}

/// One server of each site, the arbiter among them.
fn victims(cluster: &Cluster) -> [String; 3] {
    let mut arbiter = Value::Null;
    eventually("there is an arbiter", || {
        arbiter = cluster.status_of("a-1")["arbiter"].clone();
        arbiter.is_string()
    });
    let (_, number) = arbiter.as_str().unwrap().split_once('-').unwrap();
    SITES.map(|site| format!("{site}-{number}"))
}

#[test]
fn killing_one_server_at_each_site_under_load_loses_no_saved_edit() {
    let mut cluster = Cluster::start(&["--wan-ms", "80"]);
    let saved = saved_during(&mut cluster, |cluster, more_are_saved| {
        victims(cluster).iter().for_each(|name| cluster.kill(name));
        more_are_saved();
    });
    assert_every_site_has(&cluster, &saved);
}

#[test]
fn every_server_in_turn_can_be_paused_then_killed_and_restarted_under_load() {
    let mut cluster = Cluster::start(&["--wan-ms", "20"]);
    let saved = saved_during(&mut cluster, |cluster, more_are_saved| {
        for number in 1..=3 {
            let names = SITES.map(|site| format!("{site}-{number}"));
            for pause_or_resume in [Signal::STOP, Signal::CONT] {
                names.iter().for_each(|name| signal(cluster.pid(name), pause_or_resume));
                more_are_saved();
            }
            names.iter().for_each(|name| cluster.kill(name));
            more_are_saved();
            names.iter().for_each(|name| cluster.restart(name));
            cluster.wait_until_healthy();
        }
    });
    assert_every_site_has(&cluster, &saved);
}

#[test]
fn killing_every_server_at_once_under_load_loses_no_saved_edit() {
    let mut cluster = Cluster::start(&["--wan-ms", "80"]);
    let mut saved = saved_during(&mut cluster, |cluster, more_are_saved| {
        // Its author is gone before the servers return, and the other sites have had no time to hear of it.
        cluster.copy("b").save_box("Last", 7);
        cluster.file.nodes.iter().for_each(|node| signal(node.pid.unwrap(), Signal::KILL));
        cluster.stop(Signal::KILL);
        cluster.reopen(&[]);
        more_are_saved();
    });
    saved.push(("Last.x".into(), 7));
    assert_every_site_has(&cluster, &saved);
}

#[test]
fn a_returning_laptops_long_cycles_get_short_verdicts() {
    const LINKS: usize = 2_000;
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1"]);
    let (mut desk, mut laptop) = (cluster.copy("a"), cluster.copy("b"));
    let link = |name: String, to: usize, from: usize| json!({"op": "define", "constraint": name, "eq": format!("S{to}.x = S{from}.right + 1")});
    let boxes = (0..=LINKS).map(|at| json!({"op": "create", "shape": format!("S{at}"), "kind": "box"}));
    let links = (2..=LINKS).map(|at| link(format!("c{at}"), at, at - 1));
    desk.save(json!({"op": "batch", "edits": Vec::from_iter(boxes.chain(links))}));
    laptop.sync().take_verdicts();
    laptop.ask(json!({"op": "offline"}), "offline");
    laptop.edit(link("late".into(), 0, LINKS));
    desk.save(link("c1".into(), 1, 0));
    let refusal = desk.sync().ask(link("seen".into(), 0, LINKS), "refused");
    laptop.ask(json!({"op": "online"}), "online");
    let verdict = laptop.sync().take_verdicts().pop().unwrap();
    assert_eq!((&verdict["constraint"], &verdict["with"][63]), (&json!("late"), &json!("c1")));
    for told in [refusal, verdict] {
        assert_eq!((told["with"].as_array().unwrap().len(), &told["more"]), (64, &json!(LINKS - 64)));
    }
}
