//! Feeds that are paced by their copies' answers, and second connections that doze.

use loft_wire::{ErrorKind, Nap, ToServer};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{Copy, create, set};

const AUTHOR: usize = 0;
const READER: usize = 1;
const STEP_US: u64 = SECOND / 200;

fn with_reader(reader: Copy) -> Cluster {
    let mut cluster = Cluster::new(1, 1);
    cluster.open(0);
    cluster.save(AUTHOR, create("A", 0));
    cluster.copies.push(reader);
    cluster.connect(READER, 0);
    cluster.until("it has caught up", |it| it.copies[READER].is_caught_up);
    cluster.copies[READER].edits_fed = 0;
    cluster
}

/// Makes an edit in each step, and returns in how many of them the reader got some.
fn work(cluster: &mut Cluster, edits: i64) -> usize {
    let is_fed = |x: &i64| {
        let before = cluster.copies[READER].edits_fed;
        cluster.edit(AUTHOR, set("A.x", *x));
        cluster.run(STEP_US);
        cluster.copies[READER].edits_fed > before
    };
    (1..=edits).filter(is_fed).count()
}

fn dozing() -> Cluster {
    let mut cluster = with_reader(Copy::new(2));
    cluster.send(READER, ToServer::Become { second: true });
    cluster.send(READER, ToServer::Doze(Nap { number: 1, grace_us: STEP_US }));
    cluster
}

#[test]
fn only_a_copy_that_owes_an_answer_is_sent_fewer_packets_and_it_gets_every_edit() {
    for (answer, expected) in
        [(Some(ToServer::Echo), 95..=100), (Some(ToServer::Unpaced), 95..=100), (None, 10..=30)]
    {
        let mut reader = Copy::new(2);
        reader.answer = answer.clone();
        let mut cluster = with_reader(reader);
        let count = work(&mut cluster, 100);
        assert!(expected.contains(&count), "{count} with {answer:?}");
        cluster.run(SECOND / 10);
        assert_eq!(cluster.copies[READER].edits_fed, 100);
    }
}

#[test]
fn a_dozing_connection_is_told_what_it_lacks_and_goes_on_from_any_such_word() {
    for has_first in [false, true] {
        let mut cluster = dozing();
        assert_eq!(work(&mut cluster, 20), 0);
        cluster.run(SECOND / 10);
        let (vector, sendings) = cluster.copies[READER].withheld.clone();
        assert!(
            vector.iter().len() == 1
                && vector.iter().all(|at| at.seq == cluster.status(0).visible.get(at.stream))
        );
        assert_eq!(work(&mut cluster, 5), 0);
        cluster.send(READER, ToServer::Wake { passed: if has_first { sendings } else { 0 } });
        work(&mut cluster, 10);
        cluster.send(READER, ToServer::Become { second: false });
        work(&mut cluster, 10);
        cluster.run(SECOND / 10);
        assert_eq!(cluster.copies[READER].edits_fed, if has_first { 25 } else { 45 });
    }
}

#[test]
fn a_dozing_connection_ends_rather_than_go_on_with_a_gap() {
    let late_wake = ToServer::Wake { passed: 0 };
    let unfounded_wake = ToServer::Wake { passed: u64::MAX };
    for message in [late_wake, unfounded_wake, ToServer::Sync { id: 1 }, ToServer::Become { second: false }] {
        let mut cluster = dozing();
        work(&mut cluster, 200);
        assert_eq!(cluster.copies[READER].error, None);
        cluster.send(READER, message.clone());
        cluster.until("it has ended", |it| it.copies[READER].connection.is_none());
        let reader = &cluster.copies[READER];
        assert_eq!(
            (reader.error, reader.edits_fed, reader.synced),
            (Some(ErrorKind::Unavailable), 0, 0),
            "{message:?}"
        );
    }
}
