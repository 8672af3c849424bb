//! Imports that are too large for one edit.

use std::path::{Path, PathBuf};
use std::time::Duration;

use loft_authoring::Next;
use loft_client::{Client, Event, Import, Options};
use loft_exchange::{ImportOptions, Incoming};
use loft_layout::{ImportStep, Request};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, loft};

const BOXES: usize = 20_000;
const TIES: usize = 3_000;
const ALONE: [&str; 4] = ["--sites", "1", "--servers", "1"];

/// Boxes, some lines, enough ties to fill a load, and some more lines.
fn write_file(cluster: &Cluster, before: &[Value], after: &[Value]) -> PathBuf {
    let boxes = (0..BOXES)
        .map(|it| json!({"shape": format!("B{it}"), "kind": "box", "x": 100 * it, "w": 50, "h": 9}));
    let ties =
        (0..TIES).map(|it| json!({"constraint": format!("c{it}"), "eq": format!("B{}.h = B{it}.h", it + 1)}));
    let lines = boxes.chain(before.to_vec()).chain(ties).chain(after.to_vec());
    let path = cluster.dir().with_file_name("deck.jsonl");
    std::fs::write(&path, String::from_iter(lines.map(|line| format!("{line}\n")))).unwrap();
    path
}

fn rehearse(client: &Client, path: &Path) -> loft_authoring::Delivery {
    let file = Incoming::read(path, 0, std::fs::File::open(path).unwrap(), ImportOptions::default()).unwrap();
    let mut plan = file.plan(client.layout()).unwrap();
    assert!(plan.is_large());
    plan.rehearse(&mut client.layout().clone(), |_, _| {}).unwrap()
}

/// Saves all the loads of a file, and gives them up.
#[tokio::main]
async fn import_in_vain(cluster: &Cluster, path: &Path) {
    let mut client = Client::open(&cluster.file, "a", Options::default()).await.unwrap();
    let mut delivery = rehearse(&client, path);
    for _ in 0..=delivery.progress().1 {
        let Ok(Next::Make(request)) = delivery.next(client.layout(), client.writer()) else { panic!() };
        client.edit_as_shown(&request).unwrap();
        client.sync().await.unwrap();
    }
    let curtain = client.layout().curtains()[0].id;
    let mut sweeper = Client::open(&cluster.file, "a", Options::default()).await.unwrap();
    sweeper.sync().await.unwrap();
    sweeper.edit_as_shown(&Request::Import(ImportStep::Abandon(curtain))).unwrap();
    sweeper.sync().await.unwrap();
}

#[test]
fn a_later_load_can_read_what_a_formula_has_given() {
    let cluster = Cluster::start(&ALONE);
    let mut copy = cluster.copy("a");
    copy.save_box("Hull", 0);
    let tie = |id, eq| json!({"constraint": id, "eq": eq});
    let check = |id, rule| json!({"check": id, "rule": rule});
    let formulas = [
        tie("len", "B0.len := B0.w * 2"),
        tie("span", "B1.span := Hull.w"),
        tie("near", "B2.half := B1.span / 2"),
    ];
    let readers = [
        tie("far", "B3.y := B2.half + B0.len"),
        check("short", "B0.len <= 6000"),
        check("slim", "B1.span <= 6000"),
    ];
    let file = write_file(&cluster, &formulas, &readers);
    assert!(loft().arg("import").arg(file).arg("--cluster").arg(cluster.path()).status().unwrap().success());
    assert_eq!(copy.sync().get("B3.y"), 150);
}

#[test]
fn verdicts_are_printed_only_for_an_import_that_shows() {
    let cluster = Cluster::start(&ALONE);
    let (mut copy, file) = (cluster.copy("a"), write_file(&cluster, &[], &[]));
    import_in_vain(&cluster, &file);
    assert_eq!(copy.sync().take_verdicts().len(), 0);
    assert!(loft().arg("import").arg(file).arg("--cluster").arg(cluster.path()).status().unwrap().success());
    assert_eq!(copy.sync().take_verdicts().len(), TIES);
}

#[test]
fn up_repeats_its_import_if_that_was_interrupted_and_only_then() {
    let mut cluster = Cluster::start(&ALONE);
    let file = write_file(&cluster, &[], &[]);
    import_in_vain(&cluster, &file);
    std::fs::write(cluster.dir().join("import-unfinished"), "").unwrap();
    for _ in 0..2 {
        cluster.stop(Signal::INT);
        cluster.reopen(&["--import", file.to_str().unwrap()]);
        assert_eq!(cluster.copy("a").sync().get("B7.x"), 700);
        assert!(!cluster.dir().join("import-unfinished").exists());
    }
}

fn cut_off_the_first_site(cluster: &Cluster, others: &[&str]) {
    eventually("all know the level", || {
        others.iter().chain(&["a"]).all(|it| cluster.status_of(&format!("{it}-1"))["level"].is_u64())
    });
    cluster.cut(&Vec::from_iter(others.iter().flat_map(|&it| [("a", it), (it, "a")])));
    let reached = |name: &str| cluster.status_of(name)["server"]["reachable"].as_array().map(Vec::len);
    eventually("the cut holds", || {
        others.iter().all(|it| reached(&format!("{it}-1")) == Some(others.len() - 1))
    });
}

#[test]
fn an_import_whose_site_dies_begins_again_at_another_and_shows_once() {
    let mut cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    cut_off_the_first_site(&cluster, &["b", "c"]);
    let (path, runtime) = (write_file(&cluster, &[], &[]), tokio::runtime::Runtime::new().unwrap());
    let (file, mut is_dead) = (cluster.file.clone(), false);
    let sending = Import::read(&path).unwrap().send(&file, "a", |progress| {
        let has_saved = progress.stage == "saving" && progress.share.is_some_and(|(done, _)| done > 1);
        if has_saved && !std::mem::replace(&mut is_dead, true) {
            cluster.kill("a-1");
        }
    });
    let patience = Duration::from_secs(150);
    runtime.block_on(async { tokio::time::timeout(patience, sending).await }).expect("it waits").unwrap();
    cluster.cut(&[]);
    cluster.restart("a-1");
    let mut client = runtime.block_on(Client::open(&file, "b", Options::default())).unwrap();
    runtime.block_on(client.sync()).unwrap();
    assert_eq!((client.layout().shape_count(), client.layout().constraint_count()), (BOXES, TIES));
}

#[test]
fn an_import_whose_site_dies_after_its_last_edit_ends_at_another() {
    lose_the_site_of_an_ended_import(2);
}

#[test]
fn so_does_one_whose_last_edit_has_had_time_to_be_saved() {
    lose_the_site_of_an_ended_import(50);
}

fn lose_the_site_of_an_ended_import(last_wait: usize) {
    let mut cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    cut_off_the_first_site(&cluster, &["b", "c"]);
    let (path, runtime) = (write_file(&cluster, &[], &[]), tokio::runtime::Runtime::new().unwrap());
    // With no ties, no load waits for a verdict.
    let lines = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, String::from_iter(lines.split_inclusive('\n').take(BOXES))).unwrap();
    let (file, mut waits) = (cluster.file.clone(), 0);
    let sending = Import::read(&path).unwrap().send(&file, "a", |progress| {
        if progress.stage == "waiting for the verdicts" {
            waits += 1;
            // The last edit is made between the first two.
            if waits == last_wait {
                cluster.kill("a-1");
            }
        }
    });
    let patience = Duration::from_secs(150);
    let imported = runtime.block_on(async { tokio::time::timeout(patience, sending).await });
    assert_eq!(imported.expect("it waits for the dead site").unwrap().report.shapes, BOXES);

    // Not even with all its ids free again does the first try show.
    let mut client = runtime.block_on(Client::open(&file, "b", Options::default())).unwrap();
    runtime.block_on(async {
        while client.layout().shape_count() < BOXES {
            _ = tokio::time::timeout(Duration::from_millis(50), client.next()).await;
        }
    });
    let deletions = (0..BOXES).map(|it| Request::Delete { shape: format!("B{it}") });
    client.edit_as_shown(&Request::Batch(deletions.collect())).unwrap();
    runtime.block_on(async { while !matches!(client.next().await.unwrap(), Event::Saved { .. }) {} });
    cluster.cut(&[]);
    cluster.restart("a-1");
    eventually("the first try has its verdict", || {
        runtime.block_on(client.sync()).unwrap();
        client.layout().unjudged_count() == 0
    });
    assert_eq!(client.layout().shape_count(), 0);
}

#[test]
fn the_rest_of_an_import_whose_site_has_died_is_not_saved_unseen() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    cut_off_the_first_site(&cluster, &["b"]);
    let (path, runtime) = (write_file(&cluster, &[], &[]), tokio::runtime::Runtime::new().unwrap());
    let mut client = runtime.block_on(Client::open(&cluster.file, "a", Options::default())).unwrap();
    let mut delivery = rehearse(&client, &path);
    let mut deliver = async |client: &mut Client| {
        let Ok(Next::Make(request)) = delivery.next(client.layout(), client.writer()) else { panic!() };
        client.edit_as_shown(&request).unwrap();
    };
    runtime.block_on(async {
        deliver(&mut client).await;
        while !matches!(client.next().await.unwrap(), Event::Saved { .. }) {}
    });
    cluster.kill("a-1");
    runtime.block_on(async {
        deliver(&mut client).await;
        loop {
            match client.next().await.unwrap() {
                Event::Saved { .. } => panic!("a load was saved without its curtain"),
                Event::NotSaving { .. } => break,
                _ => {}
            }
        }
    });
}

#[test]
fn an_import_ends_though_a_relation_holds_already_and_so_gets_no_verdict() {
    let cluster = Cluster::start(&ALONE);
    let lines = [
        json!({"shape": "A", "kind": "pipe", "x2": 1000, "bore": 50}),
        json!({"shape": "B", "kind": "pipe", "x2": 1000, "bore": 50}),
        json!({"shape": "C", "kind": "pipe", "x2": 1000, "bore": 50}),
        json!({"constraint": "c1", "eq": "B.bore = A.bore"}),
        json!({"constraint": "c2", "eq": "C.bore = B.bore"}),
        json!({"constraint": "c3", "eq": "A.bore = C.bore", "restate": true}),
    ];
    let file = cluster.dir().with_file_name("ring.jsonl");
    std::fs::write(&file, String::from_iter(lines.map(|line| format!("{line}\n")))).unwrap();
    assert!(loft().arg("import").arg(file).arg("--cluster").arg(cluster.path()).status().unwrap().success());
    assert_eq!(cluster.copy("a").sync().get("C.bore"), 50);
}
