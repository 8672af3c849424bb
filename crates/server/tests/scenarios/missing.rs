//! Servers that were given up, and come back with saved edits that no other has.

use loft_roster::{Node, Request, Roster, Stage};
use loft_server::{Lane, Register};
use loft_wire::{Level, ToServer};
use tempfile::TempDir;

use crate::cluster::{Cluster, SECOND, STEP_US, is_a};
use crate::copy::{create, define, set};
use crate::restart::copy_of;

const LOST: [usize; 2] = [7, 8];

fn change(cluster: &mut Cluster, request: &Request) {
    step(cluster, |roster| roster.begin(request).unwrap());
}

fn step(cluster: &mut Cluster, next_after: impl Fn(&Roster) -> Roster) {
    cluster.until("there is an arbiter", |it| it.status(0).arbiter.is_some_and(|it| !LOST.contains(&it)));
    let next = next_after(cluster.server(0).roster());
    let write = cluster.server(0).register().unwrap().replacing_roster(&next);
    let id = cluster.ask(0, vec![write]);
    cluster.outcome(id).unwrap();
    (cluster.nodes.len()..next.seats.len()).for_each(|_| cluster.add(&next));
    cluster.until("the change is over", |it| {
        let roster = it.server(0).register().unwrap().roster().unwrap();
        roster.version > next.version && !roster.is_changing()
    });
}

/// Two servers of the last site have saved `A` by themselves, are still cut off, and have been replaced.
fn rebuilt() -> Cluster {
    rebuild(Cluster::new(3, 3))
}

fn rebuild(mut cluster: Cluster) -> Cluster {
    let author = cluster.open(8);
    cluster.isolate(&LOST);
    cluster.part(&LOST, &[9, 10]);
    cluster.save(author, create("A", 1));
    give_up(&mut cluster);
    cluster
}

fn give_up(cluster: &mut Cluster) {
    let node = |server| Node { name: format!("s{server}"), site: "2".into(), address: format!("s{server}") };
    let (give_up, add_servers) = (LOST.map(|it| node(it).name).into(), [9, 10].map(node).into());
    change(cluster, &Request { give_up, add_servers, ..Request::default() });
}

fn give_up_the_last_of_three(cluster: &mut Cluster) {
    let add_servers = vec![Node { name: "s3".into(), site: "2".into(), address: "s3".into() }];
    change(cluster, &Request { give_up: vec!["s2".into()], add_servers, ..Request::default() });
}

fn write_off(cluster: &mut Cluster, servers: &[usize]) {
    let names = Vec::from_iter(servers.iter().map(|it| format!("s{it}")));
    step(cluster, |roster| roster.let_go(&names).unwrap());
}

fn assert_a_sync_has_the_edit(cluster: &mut Cluster, server: usize) {
    let reader = cluster.open(server);
    cluster.sync(reader);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1), "a sync at s{server} lacks a saved edit");
}

#[test]
fn a_sync_has_an_edit_that_reached_any_one_other_server_before_the_two_died() {
    for heir in [6, 4] {
        let mut cluster = Cluster::new(3, 3);
        let author = cluster.open(8);
        cluster.part(&LOST, &Vec::from_iter((0..7).filter(|&server| server != heir)));
        cluster.save(author, create("A", 1));
        cluster.run(STEP_US);
        LOST.into_iter().for_each(|server| cluster.crash(server));
        give_up(&mut cluster);
        write_off(&mut cluster, &LOST);
        [0, 3].into_iter().for_each(|server| assert_a_sync_has_the_edit(&mut cluster, server));
    }
}

#[test]
fn a_site_with_missing_servers_does_not_claim_to_show_all_that_it_has_saved() {
    let mut cluster = rebuilt();
    let inquiries = [0, 6].map(|it| (it, cluster.server(it).inquire(loft_server::Panel::OwnSite)));
    cluster.run(5 * SECOND);
    assert_eq!(
        inquiries.map(|(it, mut inquiry)| cluster.server(it).shows_all_of(&mut inquiry)),
        [true, false]
    );
}

/// The two were replaced while they were cut off with two of the second site, and their successors have saved an edit.
fn replaced_unheard() -> Cluster {
    let (mut cluster, side) = (Cluster::new(3, 3), [4, 5, 7, 8]);
    cluster.raise();
    cluster.run(5 * SECOND);
    cluster.isolate(&side);
    cluster.part(&side, &[9, 10]);
    cluster.run(10 * SECOND);
    give_up(&mut cluster);
    let author = cluster.open(6);
    cluster.save(author, create("A", 1));
    cluster
}

fn assert_no_answer_without_the_first_site(cluster: &mut Cluster) {
    let mut quest = cluster.parts(7).0.seek_without(&["0".into()]).unwrap();
    for _ in 0..100 {
        cluster.run(SECOND / 10);
        assert!(cluster.parts(7).0.pursue(&mut quest).is_none(), "an answer lacks a saved edit");
    }
}

#[test]
fn an_answer_without_a_site_lacks_it_since_its_missing_servers_were_last_heard() {
    let mut cluster = Cluster::new(3, 3);
    cluster.raise();
    cluster.run(SECOND);
    let before_us = cluster.time_us();
    let mut cluster = rebuild(cluster);
    cluster.run(20 * SECOND);
    cluster.crash(1);
    cluster.start(1);
    cluster.until("it serves", |it| it.status(1).serving);
    let [heard_us, unheard_us] = [0, 1].map(|server| {
        let mut quest = cluster.parts(server).0.seek_without(&["2".into()]).unwrap();
        let mut pursue = || {
            cluster.run(SECOND / 10);
            cluster.parts(server).0.pursue(&mut quest)
        };
        (0..300).find_map(|_| pursue()).unwrap().since_us[0].1
    });
    assert!((before_us - SECOND..=before_us + SECOND / 10).contains(&heard_us));
    assert_eq!(unheard_us, 0);
}

#[test]
fn servers_that_were_replaced_while_cut_off_give_no_answer_without_the_site_that_knows() {
    assert_no_answer_without_the_first_site(&mut replaced_unheard());
}

#[test]
fn replaced_servers_give_no_answer_without_a_site_though_most_voters_know_no_better() {
    let mut cluster = replaced_unheard();
    cluster.crash(3);
    cluster.wipe(3);
    cluster.cut.clear();
    cluster.isolate(&[3, 4, 5, 7, 8]);
    cluster.start(3);
    cluster.until("it has caught up with its site", |it| it.status(3).serving);
    assert_no_answer_without_the_first_site(&mut cluster);
}

#[test]
fn a_sync_waits_for_an_edit_that_never_left_the_two() {
    let mut cluster = rebuilt();
    let readers = [0, 6, 9].map(|server| cluster.open(server));
    readers.into_iter().for_each(|reader| cluster.send(reader, ToServer::Sync { id: 1 }));
    cluster.run(10 * SECOND);
    assert_eq!(readers.map(|it| cluster.copies[it].synced), [0; 3]);
    assert!(cluster.status(0).awaits.unwrap().contains("loft machine write-off"));
    cluster.cut.clear();
    cluster.until("all are answered", |it| {
        let answered = Vec::from_iter(readers.iter().map(|&at| &it.copies[at]).filter(|it| it.synced == 1));
        assert!(answered.iter().all(|it| it.get("A.x") == Some(1)), "a sync lacks a saved edit");
        answered.len() == readers.len()
    });
}

#[test]
fn either_one_brings_back_a_saved_edit_even_if_its_site_has_been_closed_meanwhile() {
    let cases = [(7, false), (8, false), (7, true), (8, true)];
    for ((back, is_closed), is_raised) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new(3, 3);
        is_raised.then(|| cluster.raise());
        let mut cluster = rebuild(cluster);
        LOST.into_iter().for_each(|server| cluster.crash(server));
        if is_closed {
            change(&mut cluster, &Request { close: Some("2".into()), ..Request::default() });
        }
        cluster.cut.clear();
        cluster.start(back);
        cluster.until("it is retired", |it| it.server(0).roster().is_retired(back));
        write_off(&mut cluster, &Vec::from_iter(LOST.into_iter().filter(|&it| it != back)));
        let reader = cluster.open(0);
        cluster.sync(reader);
        assert_eq!(cluster.copies[reader].get("A.x"), Some(1), "s{back}, closed: {is_closed}");
    }
}

/// The last site has saved `A`, and is closed once some of its servers have died.
fn closed_without(dead: &[usize], dying: &[usize]) -> Cluster {
    let mut cluster = Cluster::new(3, 3);
    cluster.raise();
    let author = cluster.open(8);
    cluster.save(author, create("A", 1));
    dead.iter().for_each(|&server| cluster.crash(server));
    change(&mut cluster, &Request { close: Some("2".into()), ..Request::default() });
    assert_eq!(cluster.server(0).roster().missing().count(), 3);
    dying.iter().for_each(|&server| cluster.crash(server));
    cluster
}

#[test]
fn most_of_a_closed_site_vouch_for_a_server_that_dies_before_or_after() {
    for (dead, dying) in [(&[8][..], &[][..]), (&[], &[8])] {
        let mut cluster = closed_without(dead, dying);
        assert_a_sync_has_the_edit(&mut cluster, 0);
        cluster.until("all are retired", |it| (6..9).all(|server| it.server(0).roster().is_retired(server)));
        assert_eq!(cluster.server(0).register().unwrap().under("members/closed/").count(), 0);
    }
}

#[test]
fn they_may_do_so_one_after_another_but_not_from_an_empty_folder() {
    for is_wiped in [false, true] {
        let mut cluster = closed_without(&[8], &[7]);
        cluster.until("the last is retired", |it| it.server(0).roster().is_retired(6));
        cluster.run(10 * SECOND);
        assert_eq!(Vec::from_iter(cluster.server(0).roster().missing()), LOST);
        is_wiped.then(|| cluster.wipe(7));
        cluster.start(7);
        cluster.run(20 * SECOND);
        assert_eq!(cluster.server(0).roster().missing().count(), if is_wiped { 2 } else { 0 });
    }
}

#[test]
fn those_that_go_on_unaware_get_no_sync_or_verdict_and_lose_nothing() {
    let mut cluster = rebuilt();
    let [unaware, aware] = [7, 9].map(|server| cluster.open(server));
    cluster.save(aware, create("B", 2));
    cluster.save(unaware, define("c", "A.y = A.x"));
    cluster.send(unaware, ToServer::Sync { id: 1 });
    cluster.run(10 * SECOND);
    assert_eq!((cluster.copies[unaware].synced, cluster.copies[unaware].verdicts.len()), (0, 0));
    cluster.cut.clear();
    cluster.until("both are retired", |it| {
        LOST.iter().all(|&server| it.server(0).roster().seats[server].stage == Stage::Retired)
    });
    cluster.sync(aware);
    assert_eq!(cluster.copies[aware].get("A.y"), Some(1));
}

#[test]
fn nothing_is_called_lost_until_they_are_back_or_written_off() {
    for is_back in [true, false] {
        let mut cluster = rebuilt();
        let asker = cluster.open(9);
        cluster.save(asker, create("B", 2));
        cluster.send(asker, ToServer::Has(cluster.status(8).visible));
        cluster.run(5 * SECOND);
        assert_eq!(cluster.copies[asker].has, None);
        if is_back {
            cluster.cut.clear();
        } else {
            write_off(&mut cluster, &LOST);
        }
        cluster.until("it is answered", |it| it.copies[asker].has.is_some());
        assert_eq!(cluster.copies[asker].has, Some(is_back));
    }
}

#[test]
fn a_site_is_rebuilt_though_the_others_have_its_last_edits_only_as_a_patch() {
    let (mut cluster, west, east) = crate::arbiter::linked(crate::waiting::by_patches);
    crate::arbiter::race_a_removal(&mut cluster, west, east);
    cluster.until("the west has the move", |it| it.copies[west].get("A.x") == Some(7));
    cluster.crash(2);
    cluster.run(5 * SECOND);
    give_up_the_last_of_three(&mut cluster);
    cluster.until("it serves", |it| it.status(3).serving);
    let newcomer = cluster.open(3);
    cluster.save(newcomer, create("D", 1));

    cluster.start(2);
    cluster.until("it is retired", |it| it.server(0).roster().is_retired(2));
    cluster.assert_agreed(&[west, newcomer]);
    assert_eq!((cluster.copies[west].get("B.x"), cluster.status(0).rebases), (Some(7), 0));
}

/// The lost answers stand for a peer that has trimmed those rulings, and whose trailing copy waits in a cut for the dead.
#[test]
fn a_site_is_rebuilt_though_only_one_other_can_get_the_past_rulings() {
    let (mut cluster, west, _) = crate::arbiter::linked(crate::waiting::by_patches);
    cluster.isolate(&[1]);
    for step in 0..30 {
        cluster.save(west, create(&format!("S{step}"), 0));
        cluster.save(west, define(&format!("c{step}"), &format!("S{step}.y = S{step}.x")));
        cluster.run(SECOND / 2);
    }
    cluster.is_lost = |message| is_a("Ask(Spool", message) || is_a("Ask(Trailing", message);
    cluster.crash(2);
    cluster.cut.clear();
    cluster.run(5 * SECOND);
    give_up_the_last_of_three(&mut cluster);
}

#[test]
fn empty_folders_under_their_names_hand_nothing_over_however_often_they_start() {
    assert_they_stay_missing(rebuilt(), LOST.map(|_| TempDir::new().unwrap()));
}

#[test]
fn nor_do_older_copies_of_their_folders() {
    let cluster = Cluster::new(3, 3);
    let copies = LOST.map(|it| copy_of(cluster.nodes[it].dir.path()));
    assert_they_stay_missing(rebuild(cluster), copies);
}

fn assert_they_stay_missing(mut cluster: Cluster, mut folders: [TempDir; 2]) {
    let mut swap_disks = |cluster: &mut Cluster| {
        for (server, folder) in LOST.into_iter().zip(&mut folders) {
            cluster.crash(server);
            std::mem::swap(&mut cluster.nodes[server].dir, folder);
        }
    };
    swap_disks(&mut cluster);
    cluster.cut.clear();
    for _ in 0..2 {
        LOST.into_iter().for_each(|server| cluster.start(server));
        cluster.run(20 * SECOND);
        assert_eq!(Vec::from_iter(cluster.server(0).roster().missing()), LOST);
        assert!(cluster.status(7).problem.unwrap().contains("loft machine write-off"));
        LOST.into_iter().for_each(|server| cluster.crash(server));
    }
    swap_disks(&mut cluster);
    LOST.into_iter().for_each(|server| cluster.start(server));
    assert_a_sync_has_the_edit(&mut cluster, 0);
}

#[test]
fn what_a_copy_of_their_folders_has_is_taken_when_they_are_written_off() {
    let mut cluster = rebuilt();
    cluster.cut.clear();
    LOST.into_iter().for_each(|server| cluster.crash(server));
    cluster.nodes[7].dir = copy_of(cluster.nodes[7].dir.path());
    cluster.start(7);
    let write = cluster.server(0).register().unwrap().writing_off("s7");
    cluster.ask(0, vec![write]);
    cluster.until("it is retired", |it| it.server(0).roster().is_retired(7));
    write_off(&mut cluster, &[8]);
    assert_a_sync_has_the_edit(&mut cluster, 0);
}

/// All are overdue, so each step of their cut settles all that it has been given.
#[test]
fn a_late_deposit_is_not_settled_before_its_writers_edits_that_come_back() {
    let mut cluster = Cluster::tuned(3, 3, |config| config.cut_step_edits = 2);
    let level = cluster.ask(0, vec![Register::default().setting_level(Level::STRAGGLERS)]);
    cluster.outcome(level).unwrap();
    let [author, colleague] = [8, 0].map(|server| cluster.open(server));
    cluster.isolate(&LOST);
    cluster.part(&LOST, &[9, 10]);
    (0..10).for_each(|shape| cluster.save(author, create(&format!("S{shape}"), 0)));
    cluster.copies[author].connection = None;
    cluster.edit(author, set("S9.x", 1));
    give_up(&mut cluster);
    cluster.run(5 * SECOND);
    cluster.save(colleague, create("B", 0));
    cluster.run(5 * SECOND);
    cluster.deposit_at(author, 0);
    cluster.until("it is saved", |it| it.copies[author].unsaved.is_empty());
    cluster.cut.clear();
    cluster.sync(colleague);
    cluster.run(10 * SECOND);
    assert_eq!((cluster.copies[colleague].get("S9.x"), cluster.status(0).overdue), (Some(1), 11));
    let settled = cluster.parts(0).1[Lane::Trailing as usize].layout().unwrap();
    assert_eq!(settled.get("S9.x"), Some(loft_layout::Value::Number(1)));
}
