//! An answer without a site is exact, and costs no more after a long cut.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use loft_layout::{Layout, Value};
use loft_server::{Config, Lane};

use crate::arbiter::link;
use crate::cluster::{Cluster, SECOND};
use crate::copy::{remove, set};

/// The memory has only the last few seconds of edits, and an interim not many more.
fn forgetful(config: &mut Config) {
    (config.cut_step_edits, config.window_bytes, config.recent_bytes) = (64, 500, 20_000);
}

fn without_the_east(cluster: &mut Cluster, server: usize) -> Layout {
    let mut quest = cluster.parts(server).0.seek_without(&["2".into()]).unwrap();
    let (reply, answer) = mpsc::channel();
    let mut reply = Some(reply);
    for _ in 0..600 {
        if cluster.parts(server).0.pursue(&mut quest).is_some()
            && let Some(reply) = reply.take()
        {
            cluster.parts(server).0.ask_interim(move |interim| _ = reply.send(interim));
        }
        cluster.run(SECOND / 10);
        if let Ok(interim) = answer.try_recv() {
            return interim.forecast.into_state();
        }
    }
    panic!("s{server} gave no answer")
}

/// The east is cut off. A laptop moves A offline, and the west then frees B and works on for minutes.
pub fn after_a_long_cut(sites: usize) -> (Cluster, usize) {
    let mut cluster = Cluster::tuned(sites, 1, forgetful);
    cluster.raise();
    let (west, laptop) = link(&mut cluster, 0, 1);
    cluster.isolate(&[2]);
    cluster.run(5 * SECOND);
    cluster.copies[laptop].connection = None;
    cluster.edit(laptop, set("A.x", 7));
    cluster.run(SECOND);
    cluster.save(west, remove("ab"));
    work_on(&mut cluster, 600);
    (cluster, laptop)
}

fn work_on(cluster: &mut Cluster, steps: i64) {
    for step in 1..=steps {
        cluster.save(0, set("C.x", step));
        cluster.run(SECOND / 5);
    }
}

fn waypoint_files(cluster: &Cluster, server: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.nodes[server].dir.path()).unwrap().map(Result::unwrap);
    files
        .filter(|it| it.file_name().to_string_lossy().starts_with("blob.interim-"))
        .map(|it| it.path())
        .collect()
}

fn has_waypoint(cluster: &Cluster, server: usize) -> bool {
    !waypoint_files(cluster, server).is_empty()
}

#[test]
fn a_sites_only_server_serves_during_a_cut_though_its_waypoint_is_damaged_or_gone() {
    let (mut cluster, _) = after_a_long_cut(5);
    work_on(&mut cluster, 100);
    let harms: [fn(&Path); 2] =
        [|it| fs::write(it, b"rotted on the disk").unwrap(), |it| fs::remove_file(it).unwrap()];
    for harm in harms {
        cluster.until("it has a waypoint", |it| has_waypoint(it, 1));
        cluster.crash(1);
        harm(&waypoint_files(&cluster, 1)[0]);
        cluster.start(1);
        cluster.until("it serves", |it| it.status(1).serving);
        let [one, other] = [0, 1].map(|server| without_the_east(&mut cluster, server).digest());
        assert_eq!(one, other);
    }
}

#[test]
fn a_server_that_starts_during_a_cut_goes_on_from_its_waypoint_and_gives_the_same_answers() {
    let (mut cluster, laptop) = after_a_long_cut(5);
    work_on(&mut cluster, 100);
    cluster.crash(1);
    cluster.start(1);
    let most_batches = std::cell::Cell::new(0);
    let until_us = cluster.now_us + 10 * SECOND;
    cluster.until("it has had time", |it| {
        most_batches.set(most_batches.get().max(it.status(1).interim_lag_batches));
        it.now_us > until_us
    });
    assert!((1..100).contains(&most_batches.get()), "it worked through {most_batches:?}");
    cluster.nodes[1].stalled = Some(Lane::Archive);
    let [one, other] = [0, 1].map(|server| without_the_east(&mut cluster, server).digest());
    assert_eq!(one, other);

    // An edit from before its memory has it begin again, as ever.
    cluster.nodes[1].stalled = None;
    cluster.connect(laptop, 1);
    cluster.run(5 * SECOND);
    let [one, other] = [0, 1].map(|server| without_the_east(&mut cluster, server));
    assert_eq!((other.get("B.x"), other.digest()), (one.get("A.x"), one.digest()));
    assert!(has_waypoint(&cluster, 1));
    cluster.cut.clear();
    cluster.assert_agreed(&[0, laptop]);
    assert!(!has_waypoint(&cluster, 0) && !has_waypoint(&cluster, 1));
}

#[test]
fn an_answer_after_a_long_cut_reads_nothing_from_the_disk() {
    let (mut cluster, _) = after_a_long_cut(3);
    cluster.nodes[0].stalled = Some(Lane::Archive);
    let layout = without_the_east(&mut cluster, 0);
    assert_eq!(layout.get("C.x"), cluster.copies[0].layout.get("C.x"));
}

#[test]
fn an_edit_from_before_an_interims_memory_takes_its_place() {
    let (mut cluster, laptop) = after_a_long_cut(3);
    assert_eq!(without_the_east(&mut cluster, 0).get("B.x"), Some(Value::Number(0)));
    cluster.connect(laptop, 1);
    cluster.run(5 * SECOND);
    let [one, other] = [0, 1].map(|server| without_the_east(&mut cluster, server));
    assert_ne!(one.get("A.x"), Some(Value::Number(0)));
    assert_eq!((one.get("B.x"), one.digest()), (one.get("A.x"), other.digest()));
}

#[test]
#[should_panic(expected = "a start read")]
fn a_start_reads_no_more_after_a_longer_cut() {
    let mut cluster = Cluster::tuned(3, 1, |config| {
        (config.segment_bytes, config.checkpoint_bytes) = (4_000, 4_000);
    });
    let copy = cluster.open(0);
    cluster.save(copy, crate::copy::create("C", 0));
    cluster.isolate(&[2]);
    cluster.nodes[1].disk_bytes = Some(1 << 40);
    let [early, late] = [200, 800].map(|steps| {
        (0..steps).for_each(|step| cluster.save(copy, set("C.x", step)));
        cluster.run(SECOND);
        cluster.crash(1);
        crate::disk::bytes_read_by(|| cluster.start(1))
    });
    assert!(late < 2 * early, "a start read {late} bytes, and {early} after a fifth of the cut");
}
