//! How long verdicts and syncs wait when the arbiter is lost, in virtual time.

use loft_layout::Request;
use loft_server::Lane;
use loft_wire::ToServer;

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define};

const GAP_US: u64 = 10_000;

/// The longest pause between verdicts and the longest sync, in ms, while one copy defines and others sync in turn.
fn waits_ms(is_arbiter_lost: bool) -> [u64; 2] {
    let mut cluster = Cluster::new(3, 3);
    cluster.raise();
    let arbiter = cluster.arbiter().unwrap();
    let author = cluster.open((arbiter + 3) % 9);
    let syncers = Vec::from_iter((0..16).map(|nth| cluster.open((arbiter + 1 + nth % 8) % 9)));
    (cluster.step_us, cluster.wan_us) = (1_000, 40_000);
    let (mut verdicts, mut judged_turn, mut waits) = (0, 0, [0, 0]);
    for turn in 0..450 {
        let name = format!("S{turn}");
        let definition = define(&name, &format!("{name}.y = {name}.x"));
        cluster.edit(author, Request::Batch(vec![create(&name, 0), definition]));
        if is_arbiter_lost && turn == 250 {
            cluster.crash(arbiter);
        }
        for (asked_turn, &copy) in (120..=turn).step_by(10).zip(&syncers) {
            if turn == asked_turn {
                cluster.send(copy, ToServer::Sync { id: 1 });
            } else if cluster.copies[copy].synced == 0 {
                waits[1] = waits[1].max(turn + 1 - asked_turn);
            }
        }
        cluster.run(GAP_US);
        waits[0] = waits[0].max(turn - judged_turn);
        if std::mem::replace(&mut verdicts, cluster.copies[author].verdicts.len()) < verdicts {
            judged_turn = turn;
        }
    }
    cluster.assert_agreed(&[author, syncers[0]]);
    assert_eq!(cluster.status((arbiter + 1) % 9).overdue, 0);
    let waits_ms = waits.map(|turns| turns * GAP_US / 1_000);
    println!("arbiter lost: {is_arbiter_lost}; {waits_ms:?} ms");
    waits_ms
}

#[test]
fn verdicts_resume_in_half_a_second_and_syncs_end_in_one_and_a_half() {
    assert!(waits_ms(false)[1] <= 1_100);
    let [verdict_ms, sync_ms] = waits_ms(true);
    assert!(verdict_ms <= 500 && sync_ms <= 1_500);
}

#[test]
fn a_server_whose_trailing_copy_is_behind_does_not_become_the_arbiter() {
    let mut cluster = Cluster::new(3, 3);
    let arbiter = cluster.arbiter().unwrap();
    let fit = (arbiter + 4) % 9;
    for server in cluster.servers().filter(|it| ![arbiter, fit].contains(it)) {
        cluster.nodes[server].stalled = Some(Lane::Trailing);
    }
    let copy = cluster.open(fit);
    cluster.save(copy, Request::Batch(vec![create("A", 0), define("a", "A.y = A.x")]));
    cluster.run(2 * SECOND);
    cluster.crash(arbiter);
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    assert_eq!(cluster.arbiter(), Some(fit));
}
