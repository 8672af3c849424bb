//! A server whose site cannot save keeps its copies.

use crate::cluster::{Cluster, SECOND, is_a};
use crate::copy::{create, set};

#[test]
fn edits_are_saved_in_order_through_lost_consignments_a_dead_proxy_and_the_return_of_the_site() {
    for dead in 3..9 {
        let mut cluster = Cluster::new(3, 3);
        let copy = cluster.open(0);
        cluster.save(copy, create("A", 0));
        [1, 2].into_iter().for_each(|server| cluster.crash(server));
        cluster.save(copy, set("A.x", 1));
        cluster.run(5 * SECOND);
        assert!(!cluster.server(0).is_serving());

        cluster.crash(dead);
        cluster.is_lost = |message| is_a("Entrust", message);
        cluster.edit(copy, create("B", 0));
        cluster.run(SECOND / 10);
        cluster.is_lost = |_| false;
        cluster.save(copy, set("B.x", 2));

        cluster.is_lost = |message| is_a("Entrust", message);
        cluster.edit(copy, set("A.x", 3));
        cluster.run(SECOND);
        assert_eq!(cluster.copies[copy].unsaved.len(), 1);
        [1, 2, dead].into_iter().for_each(|server| cluster.start(server));
        cluster.save(copy, create("C", 4));
        let other = cluster.open(if dead == 3 { 4 } else { 3 });
        cluster.assert_agreed(&[copy, other]);
        assert_eq!(["A.x", "B.x", "C.x"].map(|it| cluster.copies[other].get(it)), [3, 2, 4].map(Some));
    }
}

#[test]
fn an_edit_that_the_proxy_saved_is_not_made_again_when_its_own_site_saves_its_batch() {
    let mut cluster = Cluster::new(3, 3);
    let (copy, other) = (cluster.open(0), cluster.open(3));
    [1, 2].into_iter().for_each(|server| cluster.crash(server));
    cluster.save(copy, create("A", 5));
    cluster.crash(0);
    cluster.until("it shows", |it| it.copies[other].get("A.x").is_some());
    cluster.save(other, set("A.x", 6));
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("the site is back", |it| it.status(1).serving);
    let reader = cluster.open(1);
    cluster.assert_agreed(&[reader, other]);
    assert_eq!(
        (cluster.copies[reader].layout.shapes().count(), cluster.copies[reader].get("A.x")),
        (1, Some(6))
    );
}

#[test]
fn a_copy_that_saw_more_than_its_site_goes_on_there_once_the_site_is_whole_but_cut_off() {
    let mut cluster = Cluster::new(2, 3);
    let (copy, colleague) = (cluster.open(0), cluster.open(3));
    cluster.save(colleague, create("A", 1));
    cluster.sync(copy);
    cluster.isolate(&[1, 2]);
    cluster.save(colleague, set("A.x", 2));
    cluster.save(copy, set("A.y", 3));
    assert_eq!(cluster.copies[copy].get("A.x"), Some(2));
    cluster.cut.clear();
    cluster.isolate(&[0, 1, 2]);
    cluster.connect(copy, 1);
    cluster.save(copy, set("A.y", 4));
}

#[test]
fn an_edit_is_not_said_to_be_nowhere_while_it_is_entrusted_or_waits_at_the_proxy() {
    let mut cluster = Cluster::new(3, 3);
    let [first, second] = [0, 0].map(|server| cluster.open(server));
    [1, 2].into_iter().for_each(|server| cluster.crash(server));
    cluster.save(first, create("A", 0));
    cluster.is_lost = |message| is_a("Entrust", message);
    cluster.edit(first, set("A.x", 1));
    cluster.run(SECOND / 20);
    cluster.is_lost = |_| false;
    cluster.edit(second, create("B", 0));
    cluster.run(SECOND / 20);
    let writer = cluster.copies[second].layout.shape("B").unwrap().id().writer_number();
    let holders = Vec::from_iter((3..9).chain([0]).filter(|&it| cluster.server(it).has_edit_by(writer)));
    assert!(matches!(holders[..], [_, 0]), "{holders:?}");
}
