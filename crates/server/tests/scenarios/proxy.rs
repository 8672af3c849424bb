//! A server whose site cannot save shows its copies nothing more, and has another site save their deposits.

use crate::cluster::{Cluster, SECOND, is_a};
use crate::copy::{create, set};

/// A copy that deposits at the last server of the first site.
fn at_a_survivor(cluster: &mut Cluster) -> usize {
    let copy = cluster.open(0);
    [1, 2].into_iter().for_each(|server| cluster.crash(server));
    cluster.edit(copy, create("A", 5));
    cluster.run(SECOND / 10);
    cluster.deposit_at(copy, 0);
    cluster.until("it is saved", |it| it.copies[copy].unsaved.is_empty());
    copy
}

#[test]
fn edits_are_saved_in_order_through_lost_messages_a_dead_proxy_and_the_return_of_the_site() {
    for dead in 3..9 {
        let mut cluster = Cluster::new(3, 3);
        let copy = at_a_survivor(&mut cluster);
        cluster.run(5 * SECOND);
        assert!(!cluster.server(0).is_serving());

        cluster.crash(dead);
        cluster.is_lost = |message| is_a("Deposited", message);
        cluster.edit(copy, create("B", 0));
        cluster.run(SECOND / 10);
        cluster.is_lost = |_| false;
        cluster.save(copy, set("B.x", 2));

        cluster.is_lost = |message| is_a("Deposit", message);
        cluster.edit(copy, set("A.x", 3));
        cluster.run(SECOND);
        assert_eq!(cluster.copies[copy].unsaved.len(), 1);
        [1, 2, dead].into_iter().for_each(|server| cluster.start(server));
        cluster.until("it is sent back", |it| it.status(0).serving && it.copies[copy].connection.is_none());
        cluster.connect(copy, 0);
        cluster.save(copy, create("C", 4));
        let other = cluster.open(if dead == 3 { 4 } else { 3 });
        cluster.assert_agreed(&[copy, other]);
        assert_eq!(["A.x", "B.x", "C.x"].map(|it| cluster.copies[other].get(it)), [3, 2, 4].map(Some));
    }
}

#[test]
fn an_edit_that_the_proxy_saved_is_not_made_again_when_its_own_site_saves_its_batch() {
    let mut cluster = Cluster::new(3, 3);
    let other = cluster.open(3);
    at_a_survivor(&mut cluster);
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
fn a_cut_off_site_serves_the_copies_of_a_server_that_lost_its_neighbours_and_died() {
    let mut cluster = Cluster::new(2, 3);
    let (copy, colleague) = (cluster.open(0), cluster.open(3));
    cluster.save(colleague, create("A", 1));
    cluster.sync(copy);
    cluster.isolate(&[1, 2]);
    cluster.save(colleague, set("A.x", 2));
    cluster.run(SECOND / 4);
    assert_eq!(cluster.copies[copy].get("A.x"), Some(1));
    cluster.crash(0);
    cluster.connect(copy, 1);
    cluster.save(copy, set("A.y", 4));
}

#[test]
fn what_a_server_took_in_alone_is_shown_to_no_copy_until_its_site_holds_it() {
    let mut cluster = Cluster::new(2, 3);
    let (copy, colleague) = (cluster.open(0), cluster.open(3));
    cluster.isolate(&[1, 2]);
    cluster.until("the copy is sent away", |it| it.copies[copy].connection.is_none());
    cluster.save(colleague, create("A", 1));
    cluster.run(SECOND);
    [1, 2].into_iter().for_each(|it| cluster.nodes[it].stalled = Some(loft_server::Lane::Log));
    cluster.cut.clear();
    cluster.until("it serves", |it| it.status(0).serving);
    cluster.connect(copy, 0);
    cluster.run(SECOND / 2);
    assert_eq!(cluster.copies[copy].get("A.x"), None);
    cluster.nodes[1].stalled = None;
    cluster.until("it shows", |it| it.copies[copy].get("A.x").is_some());
}

#[test]
fn an_edit_is_not_said_to_be_nowhere_while_it_is_on_its_way_to_a_proxy_or_waits_there() {
    let mut cluster = Cluster::new(3, 3);
    let copy = cluster.open(0);
    at_a_survivor(&mut cluster);
    cluster.is_lost = |message| is_a("Deposit", message);
    cluster.deposit_at(copy, 0);
    cluster.edit(copy, create("B", 0));
    cluster.run(SECOND / 20);
    let writer = cluster.copies[copy].writer.get();
    assert!(cluster.server(0).has_edit_by(writer));
    (3..9).for_each(|it| cluster.nodes[it].stalled = Some(loft_server::Lane::Log));
    cluster.is_lost = |_| false;
    cluster.until("a proxy says that it has it", |it| (3..9).any(|at| it.server(at).has_edit_by(writer)));
    let holders = Vec::from_iter((3..9).chain([0]).filter(|&it| cluster.server(it).has_edit_by(writer)));
    assert!(matches!(holders[..], [_, 0]), "{holders:?}");
    assert_eq!(cluster.copies[copy].unsaved.len(), 1);
}

#[test]
fn an_edit_is_called_unseen_if_its_proxy_lacks_what_it_rests_on() {
    for has_seen_more in [false, true] {
        let mut cluster = Cluster::new(2, 3);
        let copy = cluster.open(1);
        cluster.isolate(&[1, 2]);
        if has_seen_more {
            cluster.save(copy, create("A", 0));
        }
        cluster.run(2 * SECOND);
        [1, 2].into_iter().for_each(|server| cluster.crash(server));
        cluster.deposit_at(copy, 0);
        cluster.save(copy, create("B", 0));
        assert_eq!(cluster.copies[copy].is_unseen, has_seen_more);
    }
}

#[test]
fn a_server_that_has_just_lost_its_neighbours_does_not_claim_to_show_all_that_its_site_has_saved() {
    let mut cluster = Cluster::new(2, 3);
    let copy = cluster.open(1);
    (3..6).for_each(|server| cluster.crash(server));
    cluster.isolate(&[0]);
    cluster.save(copy, create("A", 0));
    let inquiry = std::cell::RefCell::new(cluster.server(0).inquire(loft_server::Panel::OwnSite));
    let shows_all = |it: &Cluster| it.server(0).shows_all_of(&mut inquiry.borrow_mut());
    cluster.run(SECOND / 4);
    assert!(cluster.status(0).serving && !shows_all(&cluster));
    cluster.crash(2);
    cluster.cut.clear();
    cluster.until("it does", shows_all);
    assert!(cluster.server(0).has_edit_by(cluster.copies[copy].writer.get()));
}
