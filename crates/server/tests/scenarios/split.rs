//! Registers that began as different seeds under one id, as those of 0.5.0 and 0.6.0 could.

use std::collections::BTreeMap;

use loft_layout::Layout;
use loft_roster::{Node, Request};
use loft_server::{Register, Seed};

use crate::cluster::{Cluster, SECOND};

const SIDES: [usize; 2] = [0, 8];

/// Only the last site's seed has a key, so making that sets the versions apart.
fn split() -> Cluster {
    let mut cluster = Cluster::unstarted(3, 3, |_| {});
    for at in cluster.servers() {
        let records = (at >= 6).then(|| ("a/extra".into(), "1".into()));
        let seed = Seed::new(Some(7), 1, &Layout::new(), Default::default(), records.into_iter());
        cluster.restore(at, &seed.unwrap());
    }
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    set(&mut cluster, 0, "a/extra", "1");
    cluster
}

fn set(cluster: &mut Cluster, at: usize, key: &str, value: &'static str) {
    let write = cluster.server(at).register().unwrap().replacing(key, Some(value.into()));
    let id = cluster.ask(at, vec![write]);
    cluster.outcome(id).unwrap();
    cluster.run(SECOND);
}

#[test]
fn a_repair_outlasts_restarts_and_reaches_a_server_that_was_down() {
    let mut cluster = split();
    ["first", "second"].into_iter().for_each(|value| set(&mut cluster, 0, "a/x", value));
    let sides = SIDES.map(|at| cluster.server(at).register().unwrap().clone());
    assert_eq!(sides.each_ref().map(|it| &it.get("a/x").unwrap().value), ["second", "first"]);
    let [one, other] = SIDES.map(|at| cluster.server(at).register_spell());
    assert!(one.meets(other) && sides[0].digest() != sides[1].digest());

    cluster.crash(7);
    let values = BTreeMap::from_iter(sides[0].under("").map(|(key, it)| (key.into(), it.value.clone())));
    let id = cluster.ask(8, Register::repairing(&sides, &values));
    cluster.outcome(id).unwrap();
    assert!(!cluster.server(8).register_spell().meets(other));
    set(&mut cluster, 8, "a/x", "third");
    cluster.crash(6);
    [6, 7].into_iter().for_each(|at| cluster.start(at));
    cluster.until("all are the same", |it| {
        let digest = |at| it.server(at).register().map(|it| it.digest());
        it.servers().all(|at| digest(at) == digest(0))
    });
    assert_eq!(cluster.server(0).register().unwrap().get("a/x").unwrap().value, "third");
}

/// This is why `loft status` compares rosters too.
#[test]
fn rosters_differ_only_if_both_sides_begin_a_change_at_once() {
    for is_at_once in [false, true] {
        let mut cluster = split();
        let relay = Node { name: "r".into(), site: "0".into(), address: "r".into() };
        let first = cluster
            .server(0)
            .roster()
            .begin(&Request { add_relays: vec![relay], ..Request::default() })
            .unwrap();
        let write = cluster.server(0).register().unwrap().replacing_roster(&first);
        cluster.ask(0, vec![write]);
        cluster.run(SECOND);
        for (at, name) in SIDES.into_iter().zip(["x", "y"]) {
            let add_servers = vec![Node { name: name.into(), site: "0".into(), address: name.into() }];
            let next = first.begin(&Request { add_servers, ..Request::default() }).unwrap();
            let write = cluster.server(at).register().unwrap().replacing_roster(&next);
            cluster.ask(at, vec![write]);
            cluster.run(if is_at_once { 0 } else { SECOND });
        }
        cluster.run(5 * SECOND);
        let newcomers = SIDES.map(|at| cluster.server(at).roster().seats[9].name.clone());
        assert_eq!(newcomers[0] != newcomers[1], is_at_once, "{newcomers:?}");
    }
}
