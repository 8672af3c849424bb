//! Imports that are too large for one edit.

use std::path::{Path, PathBuf};

use loft_authoring::Next;
use loft_client::{Client, Event, Options};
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

#[test]
fn the_rest_of_an_import_whose_site_has_died_is_not_saved_unseen() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    eventually("both know the level", || {
        ["a-1", "b-1"].iter().all(|it| cluster.status_of(it)["level"].is_u64())
    });
    cluster.cut(&[("a", "b"), ("b", "a")]);
    eventually("the cut holds", || cluster.status_of("b-1")["server"]["reachable"] == json!([]));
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
