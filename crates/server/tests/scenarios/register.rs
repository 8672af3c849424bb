//! The register, changed from any server.

use loft_server::{RegisterError, Write};

use crate::cluster::{Cluster, SECOND};

fn create(key: &str, value: &'static str) -> Vec<Write> {
    vec![Write { key: key.into(), expected: None, value: Some(value.into()) }]
}

#[test]
fn of_two_servers_that_create_one_key_exactly_one_does() {
    let mut cluster = Cluster::new(3, 3);
    let asked = [(0, "first"), (8, "second")].map(|(at, value)| cluster.ask(at, create("a/x", value)));
    let outcomes = asked.map(|id| cluster.outcome(id));
    assert!(outcomes.contains(&Ok(1)) && outcomes.contains(&Err(RegisterError::Conflict)), "{outcomes:?}");
    cluster.run(SECOND);
    let winner = if outcomes[0].is_ok() { "first" } else { "second" };
    for at in cluster.servers() {
        assert_eq!(cluster.server(at).register().unwrap().get("a/x").unwrap().value, winner);
    }
}

#[test]
fn a_server_that_hears_of_a_release_is_not_caught_up_until_it_has_the_file() {
    let mut cluster = Cluster::new(1, 3);
    let cabinets = [0, 1, 2].map(|at| cluster.give_cabinet(at));
    cluster.until("all are whole", |it| it.servers().all(|at| it.status(at).unfinished.is_none()));
    cluster.nodes[2].stalled = Some(loft_server::Lane::Files);
    cluster.ask(0, create("a/x", "no release"));
    cluster.until("it has heard", |it| it.server(2).register().unwrap().get("a/x").is_some());
    assert_eq!(cluster.status(2).unfinished, None);

    cabinets.iter().for_each(|it| it.open().wanted.push("r".into()));
    cabinets[..2].iter().for_each(|it| _ = it.open().files.insert("r".into(), vec![1]));
    cluster.ask(0, create("releases/r", "r"));
    cluster.until("it has heard", |it| it.server(2).register().unwrap().get("releases/r").is_some());
    assert_eq!(cluster.status(2).unfinished.as_deref(), Some("check its releases and history"));
    cluster.nodes[2].stalled = None;
    cluster.until("it is whole", |it| it.status(2).unfinished.is_none());
    assert!(cabinets[2].open().files.contains_key("r"));
}

#[test]
fn a_change_outlives_its_arbiter_and_reaches_an_empty_disk() {
    let mut cluster = Cluster::tuned(3, 3, |config| config.merge_after_batches = 0);
    let arbiter = cluster.arbiter().unwrap();
    let id = cluster.ask((arbiter + 3) % 9, create("a/x", "kept"));
    cluster.wipe(arbiter);
    assert_eq!(cluster.outcome(id), Ok(1));
    // While the ruling is still being handed round, it could get that and need no patch.
    cluster.run(SECOND / 10);
    cluster.start(arbiter);
    cluster.until("it has caught up", |it| it.status(arbiter).serving);
    assert!(cluster.noticed(arbiter, |notice| matches!(notice, loft_server::Notice::Merged(_))));
    cluster.crash(arbiter);
    cluster.isolate(&[arbiter / 3 * 3, arbiter / 3 * 3 + 1, arbiter / 3 * 3 + 2]);
    cluster.start(arbiter);
    cluster.until("it has restarted", |it| it.status(arbiter).serving);
    assert_eq!(cluster.server(arbiter).register().unwrap().get("a/x").unwrap().value, "kept");
}

#[test]
fn a_change_outwaits_slow_disks_and_an_election_on_them() {
    for size in [1, 3] {
        let mut cluster = Cluster::new(size, size);
        let arbiter = cluster.arbiter().unwrap();
        cluster.nodes.iter_mut().for_each(|node| node.stalled = Some(loft_server::Lane::Log));
        if size > 1 {
            cluster.crash(arbiter);
        }
        let id = cluster.ask((arbiter + 3) % (size * size), create("a/x", "1"));
        cluster.run(7 * SECOND);
        cluster.nodes.iter_mut().for_each(|node| node.stalled = None);
        assert_eq!(cluster.outcome(id), Ok(1));
    }
}

#[test]
fn a_site_that_is_cut_off_is_told_that_there_is_no_arbiter() {
    let mut cluster = Cluster::new(3, 3);
    cluster.isolate(&[0, 1, 2]);
    let id = cluster.ask(0, create("a/x", "1"));
    assert_eq!(cluster.outcome(id), Err(RegisterError::NoArbiter));
    let id = cluster.ask(0, create(&"x".repeat(257), "1"));
    assert_eq!(cluster.outcome(id), Err(RegisterError::TooLarge));
}

#[test]
fn a_site_that_starts_is_briefed_only_once_it_has_the_rulings_that_it_missed() {
    let mut cluster = Cluster::new(3, 3);
    (6..9).for_each(|at| cluster.crash(at));
    cluster.run(3 * SECOND);
    let id = cluster.ask(0, create("a/x", "1"));
    assert_eq!(cluster.outcome(id), Ok(1));
    (6..9).for_each(|at| cluster.start(at));
    cluster.isolate(&[6, 7, 8]);
    cluster.run(3 * SECOND);
    assert!((6..9).all(|at| cluster.server(at).lapse().is_some()));
    cluster.cut.clear();
    cluster.until("site c is briefed", |it| {
        let briefed = Vec::from_iter((6..9).map(|at| it.server(at)).filter(|it| it.lapse().is_none()));
        assert!(briefed.iter().all(|it| it.register().unwrap().get("a/x").is_some()));
        briefed.len() == 3
    });
}

#[test]
fn a_server_that_has_stood_still_asks_again() {
    let mut cluster = Cluster::new(3, 3);
    cluster.until("it is briefed", |it| it.server(8).lapse().is_none());
    cluster.pause(8, 2 * SECOND, false);
    assert_eq!(cluster.server(8).lapse(), None);
    cluster.pause(8, 3 * SECOND, false);
    assert_eq!(cluster.server(8).lapse(), Some(loft_server::Lapse::Pause));
    cluster.run(SECOND / 2);
    assert_eq!(cluster.server(8).lapse(), None);
}

#[test]
fn a_briefing_ends_though_sites_are_silent() {
    for (silent, wait_us) in [(&[0, 1, 2][..], SECOND), (&[0, 1, 2, 3, 4, 5], loft_server::BRIEFING_US)] {
        let mut cluster = Cluster::new(3, 3);
        cluster.isolate(silent);
        cluster.crash(8);
        cluster.start(8);
        cluster.until("it has caught up", |it| it.server(8).register().is_some());
        cluster.run(wait_us - SECOND / 10);
        assert!(cluster.server(8).lapse().is_some());
        cluster.run(SECOND / 2);
        assert_eq!(cluster.server(8).lapse(), None);
    }
}

#[test]
fn a_release_at_level_9_spares_servers_the_search_and_one_at_level_8_does_not() {
    let counts = [8, 9].map(|level| {
        let writes = loft_server::Point::Settled.writes(loft_wire::Level(level));
        let changes = vec![loft_server::Change { id: 1, writes }];
        loft_server::Point::counts_problems(&loft_server::Decision { changes, ..Default::default() })
    });
    assert_eq!(counts, [true, false]);
}
