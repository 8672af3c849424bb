//! Relays that come and go with the copies.

use std::path::Path;

use loft_client::{Client, ClusterFile};
use loft_cluster::{Located, machine_of};
use loft_status::NodeStatus;

use super::{api, copy, run};
use crate::harness::{Cluster, assert_converged, eventually};

fn located(cluster: &Cluster) -> Located {
    serde_json::from_value(api(cluster, "a-1", &cluster.path(), "hull").get("placement")).unwrap()
}

/// The machine of each relay, and its copies.
fn relays(cluster: &Cluster) -> Vec<(String, usize)> {
    let count = |machine: &str| {
        let (_, text) = api(cluster, machine, &cluster.path(), "hull").text("status", None);
        (machine.into(), serde_json::from_str::<NodeStatus>(&text).map_or(0, |it| it.relay.unwrap().copies))
    };
    located(cluster).roster.relays.iter().map(|relay| count(machine_of(&relay.name))).collect()
}

/// They stay open until the result is dropped.
fn open_copies(file: &Path, count: usize) -> tokio::runtime::Runtime {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let file =
        runtime.block_on(loft_client::find_layout(ClusterFile::read(file).unwrap(), "hull".into())).unwrap();
    for _ in 0..count {
        let mut client = runtime.block_on(Client::open(&file, "a", Default::default())).unwrap();
        runtime.spawn(async move {
            loop {
                client.next().await.unwrap();
            }
        });
    }
    runtime
}

#[test]
fn open_copies_spread_over_new_relays_a_dead_one_is_replaced_and_all_go_with_the_copies() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "5", "--racks", "5"]);
    let (file, ann) = (&cluster.path(), &cluster.dir().join("ann.json"));
    run(file, "layout create hull");
    run(file, "user add ann --role editor --layout hull --out ann.json");
    run(file, "machine replace-after 6s");
    let mut editor = copy(ann, "hull", "a");
    let (crowd, mut count) = (open_copies(file, 254), 0);
    let mut edit_until = |what: &str, is_done: &dyn Fn() -> bool| {
        eventually(what, || {
            count += 1;
            editor.save_box(&format!("S{count}"), count);
            is_done()
        })
    };
    let is_spread = |cluster: &Cluster| {
        let counts = relays(cluster).into_iter().map(|(_, copies)| copies);
        counts.clone().sum::<usize>() == 255 && counts.min() >= Some(61)
    };
    edit_until("all copies are on relays", &|| is_spread(&cluster));
    assert!(located(&cluster).roster.relays.iter().all(|it| loft_roster::rack_of(&it.name).is_some()));

    let (dead, _) = relays(&cluster).into_iter().max().unwrap();
    cluster.kill(&dead);
    edit_until("the dead relay has gone", &|| located(&cluster).roster.relay_on(&dead).is_none());
    edit_until("another has its share", &|| is_spread(&cluster));

    drop(crowd);
    edit_until("the relays have gone", &|| located(&cluster).roster.relays.is_empty());
    assert_converged(&mut [editor, copy(file, "hull", "a")]);
    assert_eq!(run(file, "export --layout hull").lines().count() as u64, count);
}
