//! Cuts and verdicts that come to more than a ruling may have.

use loft_layout::{Request, Ruling, Value};
use loft_server::{Config, Item, Notice};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define};

const RULING_BYTES: usize = 4_000;
const READERS: usize = 100;

fn small_rulings(config: &mut Config) {
    (config.ruling_bytes, config.observe) = (RULING_BYTES, true);
}

fn label() -> Value {
    Value::Text("long".repeat(250))
}

fn rulings(cluster: &Cluster, server: usize) -> impl Iterator<Item = Ruling> {
    cluster.nodes[server].notices.iter().filter_map(|notice| {
        let Notice::Visible(item) = notice else { return None };
        let Item::Ruling(decision) = &**item else { return None };
        Ruling::decode(&decision.ruling).ok()
    })
}

fn corrected(cluster: &Cluster, server: usize) -> usize {
    rulings(cluster, server).map(|it| it.corrections.len()).sum()
}

/// The east gives a long text to a label that many read, and the west deletes its shape unseen.
fn delete_what_was_relabelled(tune: fn(&mut Config)) -> (Cluster, usize, usize) {
    let mut cluster = Cluster::tuned(3, 1, tune);
    let (west, east) = (cluster.open(0), cluster.open(2));
    let reader =
        |n| [create(&format!("S{n}"), 0), define(&format!("c{n}"), &format!("S{n}.label := R.label"))];
    let all = [create("R", 0)].into_iter().chain((0..READERS).flat_map(reader));
    cluster.save(west, Request::Batch(all.collect()));
    cluster.assert_agreed(&[west, east]);
    cluster.isolate(&[2]);
    cluster.save(east, Request::Set { values: vec![("R.label".into(), label())] });
    cluster.run(SECOND);
    cluster.save(west, Request::Delete { shape: "R".into() });
    cluster.cut.clear();
    (cluster, west, east)
}

fn assert_corrected(cluster: &Cluster, copy: usize) {
    for n in 0..READERS {
        assert_eq!(cluster.copies[copy].layout.get(&format!("S{n}.label")), Some(label()), "S{n}");
    }
}

#[test]
fn a_cuts_corrections_go_out_in_bounded_rulings_and_a_sync_waits_for_the_last() {
    let (mut cluster, west, east) = delete_what_was_relabelled(small_rulings);
    cluster.sync(west);
    assert_corrected(&cluster, west);
    cluster.assert_agreed(&[west, east]);
    assert_eq!(corrected(&cluster, 0), READERS);
    let largest_bytes = rulings(&cluster, 0).map(|it| it.encode().len()).max();
    assert!(largest_bytes < Some(RULING_BYTES + 2_000), "{largest_bytes:?}");
}

#[test]
fn corrections_wait_while_the_consensus_log_is_large() {
    let (mut cluster, ..) = delete_what_was_relabelled(small_rulings);
    cluster.until("the first are out", |it| corrected(it, 0) > 0);
    cluster.run(SECOND / 2);
    assert!(corrected(&cluster, 0) < READERS / 2);
}

#[test]
fn no_checkpoint_has_corrections_that_are_going_out_in_parts() {
    let (mut cluster, ..) = delete_what_was_relabelled(|config| {
        small_rulings(config);
        crate::overdue::small_volumes(config);
        config.disk_budget_bytes = 60_000;
    });
    let has_them = |cluster: &Cluster| {
        let bytes = std::fs::read(cluster.nodes[0].dir.path().join("blob.trailing")).unwrap_or_default();
        bytes.windows(4).filter(|it| it == b"long").count() >= 250 * READERS
    };
    cluster.until("all are out", |it| has_them(it) || corrected(it, 0) == READERS);
    assert!(!has_them(&cluster));
}

#[test]
fn a_new_arbiter_finishes_a_cut_that_is_partly_out() {
    for out in [1, READERS / 2, READERS - 10] {
        let (mut cluster, west, east) = delete_what_was_relabelled(small_rulings);
        cluster.until("some are out", |it| corrected(it, 1) >= out);
        assert!(corrected(&cluster, 1) < READERS);
        let arbiter = cluster.arbiter().unwrap();
        cluster.crash(arbiter);
        cluster.run(5 * SECOND);
        cluster.start(arbiter);
        cluster.until("it serves", |it| it.status(arbiter).serving);
        cluster.connect(west, 0);
        cluster.connect(east, 2);
        cluster.until("both are open", |it| it.copies[west].is_caught_up && it.copies[east].is_caught_up);
        cluster.assert_agreed(&[west, east]);
        assert_corrected(&cluster, east);
    }
}

#[test]
fn many_rejections_count_those_responsible_once_their_names_fill_a_ruling() {
    const LINKS: usize = 40;
    let mut cluster = Cluster::tuned(3, 1, small_rulings);
    let (west, east) = (cluster.open(0), cluster.open(2));
    let shapes = (0..=LINKS).map(|n| create(&format!("S{n}"), 0));
    cluster.save(
        west,
        Request::Batch(shapes.chain((0..READERS).map(|n| create(&format!("T{n}"), 0))).collect()),
    );
    cluster.assert_agreed(&[west, east]);
    cluster.isolate(&[2]);
    let link = |n| define(&format!("link-{n:020}"), &format!("S{}.x = S{n}.x", n + 1));
    let spoke = |n| define(&format!("spoke{n}"), &format!("T{n}.x = S{LINKS}.x"));
    cluster.save(west, Request::Batch((0..LINKS).map(link).chain((0..READERS).map(spoke)).collect()));
    cluster.run(SECOND);
    let closing = |n| define(&format!("loop{n}"), &format!("T{n}.x = S0.x + 1"));
    cluster.save(east, Request::Batch((0..READERS).map(closing).collect()));
    cluster.cut.clear();
    cluster.assert_agreed(&[west, east]);
    let ruling = rulings(&cluster, 0).find(|it| !it.verdicts.rejected.is_empty()).unwrap();
    let rejected = &ruling.verdicts.rejected;
    assert!(rejected.iter().all(|it| it.with.len() + it.more == LINKS + 1));
    assert_eq!([0, READERS - 1].map(|nth| rejected[nth].with.len()), [LINKS + 1, 1]);
    assert!(ruling.encode().len() < RULING_BYTES + READERS * 100);
}
