//! Crashes, and disks that come back empty or old.

use std::fs;
use std::path::Path;

use loft_roster::{Node, Request};
use loft_server::{Lane, Notice, Role};
use loft_wire::{ErrorKind, ToServer};
use tempfile::TempDir;

use crate::cluster::{Cluster, SECOND, STEP_US};
use crate::copy::{create, define, set};

pub fn copy_of(folder: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

/// Puts a folder back without a trace.
pub fn roll_back(cluster: &Cluster, server: usize, snapshot: &TempDir) {
    for file in
        fs::read_dir(snapshot.path()).unwrap().map(Result::unwrap).filter(|it| it.file_name() != "identity")
    {
        fs::write(cluster.nodes[server].dir.path().join(file.file_name()), fs::read(file.path()).unwrap())
            .unwrap();
    }
}

/// A site of three at which only servers 0 and 1 have an edit, and a backup of 1 from before it.
fn saved_without_server_2() -> (Cluster, TempDir) {
    let mut cluster = Cluster::new(1, 3);
    let copy = cluster.open(0);
    let backup = copy_of(cluster.nodes[1].dir.path());
    cluster.isolate(&[2]);
    cluster.save(copy, create("A", 1));
    cluster.crash(0);
    cluster.crash(1);
    cluster.cut.clear();
    (cluster, backup)
}

fn assert_waits_for_server_0(mut cluster: Cluster) {
    cluster.start(1);
    cluster.run(10 * SECOND);
    assert_eq!(cluster.status(1).role, Role::CatchingUp);
    assert!(!cluster.status(2).serving);
    cluster.start(0);
    cluster.until("it serves", |it| it.status(1).serving);
    let copy = cluster.open(1);
    cluster.sync(copy);
    assert_eq!(cluster.copies[copy].get("A.x"), Some(1));
}

#[test]
fn an_empty_disk_waits_for_whoever_may_have_what_it_had() {
    let (mut cluster, _) = saved_without_server_2();
    cluster.wipe(1);
    assert_waits_for_server_0(cluster);
}

#[test]
fn a_restored_disk_waits_for_whoever_may_have_what_it_had() {
    let (mut cluster, backup) = saved_without_server_2();
    cluster.nodes[1].dir = backup;
    assert_waits_for_server_0(cluster);
}

#[test]
fn an_intact_disk_goes_on_with_a_majority() {
    let (mut cluster, _) = saved_without_server_2();
    cluster.start(1);
    cluster.until("they serve", |it| it.status(1).serving && it.status(2).serving);
    let copy = cluster.open(2);
    cluster.save(copy, set("A.y", 2));
    assert_eq!(cluster.copies[copy].get("A.x"), Some(1));
}

/// A site at which only servers 0 and 1 had an edit. 0 is down, and 1 has lost it without a trace. A copy at another
/// site has asked for a sync, and has waited long.
fn rolled_back_unseen() -> (Cluster, usize) {
    let mut cluster = Cluster::new(3, 3);
    let (author, reader) = (cluster.open(0), cluster.open(3));
    cluster.isolate(&[0, 1]);
    let snapshot = copy_of(cluster.nodes[1].dir.path());
    cluster.save(author, create("A", 1));
    [0, 1].into_iter().for_each(|server| cluster.crash(server));
    roll_back(&cluster, 1, &snapshot);
    cluster.cut.clear();
    cluster.start(1);
    cluster.until("it serves", |it| it.status(1).serving);
    cluster.send(reader, ToServer::Sync { id: 100 });
    cluster.run(20 * SECOND);
    assert_ne!(cluster.copies[reader].synced, 100);
    assert!(cluster.status(1).awaits.unwrap().starts_with("sync and settlement wait for s0,"));
    (cluster, reader)
}

#[test]
#[should_panic(expected = "its site saved this")]
fn a_server_that_was_rolled_back_unseen_serves_what_it_had_saved() {
    let (mut cluster, _) = rolled_back_unseen();
    let reader = cluster.open(1);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1), "its site saved this");
}

#[test]
fn such_a_server_tells_its_copies_that_it_may_lack_edits_until_it_has_them() {
    let (mut cluster, far) = rolled_back_unseen();
    let near = cluster.open(1);
    assert_eq!([near, far].map(|it| cluster.copies[it].is_unvouched), [true, false]);
    cluster.start(0);
    cluster.until("the doubt is over", |it| !it.copies[near].is_unvouched);
    assert_eq!(cluster.copies[near].get("A.x"), Some(1));
}

#[test]
fn a_server_that_is_alone_at_its_site_makes_its_mark_durable_before_it_acknowledges() {
    for (servers, is_due) in [(1, true), (3, false)] {
        let mut cluster = Cluster::unstarted(1, servers, |_| {});
        cluster.nodes[0].disk_bytes = Some(1 << 40);
        cluster.servers().for_each(|server| cluster.boot(server, true));
        cluster.until("it serves", |it| it.status(0).serving);
        let copy = cluster.open(0);
        cluster.save(copy, create("A", 1));
        assert_eq!(crate::disk::is_mark_synced(), is_due);
    }
}

#[test]
fn a_restarted_server_advises_a_replacement_only_while_there_is_an_arbiter_to_make_it() {
    let (mut cluster, _) = rolled_back_unseen();
    assert!(cluster.status(1).awaits.unwrap().ends_with("or replace it and write it off"));
    (6..9).chain([4, 5]).for_each(|server| cluster.crash(server));
    cluster.run(10 * SECOND);
    assert!(cluster.status(1).awaits.unwrap().ends_with("start it, if need be on an empty folder"));
}

#[test]
fn after_a_restart_sync_waits_for_the_server_that_may_have_what_this_one_lost() {
    let (mut cluster, reader) = rolled_back_unseen();
    cluster.start(0);
    cluster.until("it has synced", |it| it.copies[reader].synced == 100);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1));
}

/// The same, after a server of that site has been replaced.
fn replaced_beside_a_rollback(server: usize) -> (Cluster, usize) {
    let (mut cluster, reader) = rolled_back_unseen();
    crate::members::begin(&mut cluster, &[0], &[server]);
    cluster.until("the change is over", |it| !it.server(2).roster().seats[server].stage.is_old());
    cluster.run(20 * SECOND);
    assert_ne!(cluster.copies[reader].synced, 100, "a sync has ended without a saved edit");
    (cluster, reader)
}

#[test]
fn replacing_any_server_of_that_site_gives_up_no_saved_edit() {
    for server in 0..3 {
        let (mut cluster, reader) = replaced_beside_a_rollback(server);
        cluster.start(0);
        cluster.until("it has synced", |it| it.copies[reader].synced == 100);
        assert_eq!(cluster.copies[reader].get("A.x"), Some(1));
        cluster.until("it is retired", |it| it.server(3).roster().is_retired(server));
    }
}

#[test]
fn writing_off_the_replaced_server_ends_the_wait() {
    let (mut cluster, reader) = replaced_beside_a_rollback(0);
    let next = cluster.server(3).roster().let_go(&["s0".into()]).unwrap();
    let write = cluster.server(3).register().unwrap().replacing_roster(&next);
    cluster.ask(3, vec![write]);
    cluster.until("it has synced", |it| it.copies[reader].synced == 100);
}

#[test]
fn a_site_does_not_shrink_to_witnesses_that_never_had_a_saved_edit() {
    let mut cluster = Cluster::new(3, 5);
    let (author, reader) = (cluster.open(0), cluster.open(5));
    cluster.isolate(&[0, 1, 2]);
    let snapshots = [1, 2].map(|server| (server, copy_of(cluster.nodes[server].dir.path())));
    cluster.save(author, create("A", 1));
    (0..3).for_each(|server| cluster.crash(server));
    cluster.cut.clear();
    for (server, snapshot) in &snapshots {
        roll_back(&cluster, *server, snapshot);
        cluster.start(*server);
    }
    cluster.run(10 * SECOND);
    crate::members::begin(&mut cluster, &[], &[1, 2]);
    cluster.send(reader, ToServer::Sync { id: 100 });
    cluster.run(20 * SECOND);
    assert_ne!(cluster.copies[reader].synced, 100, "a sync has ended without a saved edit");
    cluster.start(0);
    cluster.until("it has synced", |it| it.copies[reader].synced == 100);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1));
    cluster.until("they are retired", |it| it.server(5).roster().present().count() == 13);
}

#[test]
fn when_a_power_cut_kills_a_server_at_each_site_empty_ones_in_their_place_end_the_wait() {
    let mut cluster = Cluster::new(3, 3);
    let (dead, _) = ([2, 5, 8], cluster.open(0));
    cluster.save(0, create("A", 1));
    cluster.servers().for_each(|server| cluster.crash(server));
    cluster.servers().filter(|server| !dead.contains(server)).for_each(|server| cluster.start(server));
    cluster.run(10 * SECOND);
    assert!(cluster.status(3).awaits.unwrap().contains("s5"));
    let copy = cluster.open(0);
    cluster.save(copy, define("c", "A.y = A.x"));
    for server in dead {
        cluster.wipe(server);
        cluster.start(server);
    }
    cluster.assert_agreed(&[copy]);
    assert_eq!(cluster.copies[copy].verdicts.len(), 1);
}

/// A cluster has grown from one server to three. The first is cut off, and starts on its folder and roster from before.
fn with_a_lone_servers_old_folder() -> Cluster {
    let mut cluster = Cluster::new(1, 1);
    let backup = copy_of(cluster.nodes[0].dir.path());
    let node = |name: &str| Node { name: name.into(), site: "0".into(), address: name.into() };
    let request = Request { add_servers: vec![node("s1"), node("s2")], ..Request::default() };
    let next = cluster.server(0).roster().begin(&request).unwrap();
    let write = cluster.server(0).register().unwrap().replacing_roster(&next);
    cluster.ask(0, vec![write]);
    (0..2).for_each(|_| cluster.add(&next));
    cluster.until("it has grown", |it| it.servers().all(|at| it.status(at).roster == next.version + 2));
    cluster.crash(0);
    cluster.nodes[0].dir = backup;
    cluster.isolate(&[0]);
    cluster.start(0);
    cluster
}

#[test]
fn a_lone_servers_old_folder_does_not_rule_beside_the_cluster_that_it_has_grown_into() {
    let mut cluster = with_a_lone_servers_old_folder();
    let grown = cluster.status(1).roster;
    cluster.run(4 * SECOND);
    assert_eq!(cluster.status(0).role, Role::CatchingUp);
    cluster.cut.clear();
    cluster.until("it serves", |it| it.status(0).serving);
    assert_eq!(cluster.status(0).roster, grown);
}

#[test]
fn what_a_peer_held_before_it_was_wiped_does_not_count_at_a_server_that_has_not_heard_of_that() {
    for does_voucher_restart in [false, true] {
        let mut cluster = Cluster::new(1, 5);
        let copy = cluster.open(1);
        cluster.save(copy, create("A", 1));
        cluster.sync(copy);
        cluster.isolate(&[0, 1]);
        cluster.edit(copy, set("A.x", 7));
        cluster.run(SECOND / 2);
        cluster.wipe(0);
        cluster.cut.clear();
        cluster.isolate(&[1]);
        cluster.start(0);
        cluster.until("it has caught up", |it| it.status(0).witness && it.status(0).unfinished.is_none());
        if does_voucher_restart {
            cluster.crash(2);
            cluster.cut.extend([(0, 2), (2, 0)]);
            cluster.start(2);
            cluster.until("it serves", |it| it.status(2).serving);
        }
        [0, 3, 4].into_iter().for_each(|server| cluster.nodes[server].stalled = Some(Lane::Log));
        cluster.cut.retain(|&(from, to)| from == 0 || to == 0);
        cluster.until("it serves again", |it| it.status(1).serving);
        cluster.connect(copy, 1);
        cluster.run(3 * SECOND);
        assert!(!cluster.copies[copy].unsaved.is_empty(), "two disks of five have saved it");
        cluster.nodes[3].stalled = None;
        cluster.until("it is saved", |it| it.copies[copy].unsaved.is_empty());
    }
}

#[test]
fn after_a_power_cut_a_server_shows_the_last_saved_edit_from_the_moment_that_it_serves() {
    for lead_steps in 0..12 {
        let mut cluster = Cluster::new(1, 3);
        let copy = cluster.open(0);
        cluster.save(copy, create("A", 1));
        let saved = cluster.status(0).visible;
        cluster.servers().for_each(|server| cluster.crash(server));
        for server in cluster.servers() {
            cluster.start(server);
            cluster.run(lead_steps * STEP_US * u64::from(server < 2));
        }
        cluster.until("all serve", |it| {
            let serving = it.servers().filter(|&server| it.status(server).serving);
            serving.inspect(|&server| assert!(it.server(server).extent().0.covers(&saved))).count() == 3
        });
    }
}

/// Only server 3 of its site has an edit, which the other site has seen. It then loses its disk during a cut, with or without
/// a power cut at its site, and catches up.
fn with_a_disk_replaced_during_a_cut(loses_power: bool) -> Cluster {
    let mut cluster = Cluster::new(2, 3);
    let author = cluster.open(0);
    cluster.isolate(&[4, 5]);
    cluster.save(author, create("A", 1));
    cluster.run(SECOND);
    cluster.cut.clear();
    cluster.isolate(&[3, 4, 5]);
    cluster.wipe(3);
    if loses_power {
        [4, 5].into_iter().for_each(|server| cluster.crash(server));
        [4, 5].into_iter().for_each(|server| cluster.start(server));
    }
    cluster.start(3);
    cluster.until("it has made up for it", |it| it.status(3).witness && it.status(3).unfinished.is_none());
    // Its folder has yet to say so.
    cluster.run(SECOND);
    cluster
}

/// Another site remembers what a server held before it lost its disk, and tells it so a restart later.
#[test]
fn a_folder_that_has_made_up_for_a_loss_is_not_taken_for_old_again() {
    for loses_power in [false, true] {
        let mut cluster = with_a_disk_replaced_during_a_cut(loses_power);
        [3, 4, 5].into_iter().for_each(|server| cluster.crash(server));
        cluster.cut.clear();
        cluster.start(3);
        cluster.run(SECOND);
        cluster.crash(3);
        cluster.isolate(&[3, 4, 5]);
        cluster.wipe(4);
        [3, 4, 5].into_iter().for_each(|server| cluster.start(server));
        cluster.until("the site serves", |it| it.status(3).serving);
    }
}

#[test]
fn but_another_site_still_shows_that_it_has_been_rolled_back_since() {
    for restarts in [false, true] {
        let mut cluster = with_a_disk_replaced_during_a_cut(false);
        let snapshot = copy_of(cluster.nodes[3].dir.path());
        cluster.cut.clear();
        if restarts {
            cluster.crash(3);
            cluster.start(3);
        }
        cluster.run(10 * SECOND);
        [3, 4, 5].into_iter().for_each(|server| cluster.crash(server));
        roll_back(&cluster, 3, &snapshot);
        cluster.start(3);
        cluster.run(SECOND);
        assert!(cluster.status(3).problem.unwrap().contains("may be old"));
    }
}

/// The limit: these six cannot tell that they have forgotten a verdict.
#[test]
fn two_servers_at_each_site_do_not_rule_after_a_power_cut_until_others_are_back() {
    let mut cluster = Cluster::new(3, 3);
    let [first, second, third] = [0, 1, 2].map(|place| [place, place + 3, place + 6]);
    third.into_iter().for_each(|server| cluster.crash(server));
    cluster.run(5 * SECOND);
    let snapshots = second.map(|server| copy_of(cluster.nodes[server].dir.path()));
    let author = cluster.open(0);
    cluster.save(author, create("A", 1));
    cluster.save(author, define("c", "A.y = A.x"));
    cluster.sync(author);
    first.into_iter().chain(second).for_each(|server| cluster.crash(server));
    second.into_iter().zip(&snapshots).for_each(|(server, snapshot)| roll_back(&cluster, server, snapshot));
    second.into_iter().chain(third).for_each(|server| cluster.start(server));
    for _ in 0..30 {
        cluster.run(SECOND);
        assert_eq!(cluster.arbiter(), None);
    }
    first.into_iter().for_each(|server| cluster.start(server));
    cluster.until("all serve", |it| it.arbiter().is_some() && it.servers().all(|at| it.status(at).serving));
    let reader = cluster.open(8);
    cluster.assert_agreed(&[reader]);
    assert_eq!(cluster.copies[reader].get("A.y"), Some(1));
}

#[test]
fn eight_servers_rule_though_the_best_log_is_beside_an_empty_folder() {
    let mut cluster = Cluster::new(3, 3);
    let arbiter = cluster.arbiter().unwrap();
    let (home, dead) = (arbiter / 3 * 3, (arbiter + 3) % 9);
    let copy = cluster.open(arbiter);
    cluster.save(copy, create("A", 1));
    cluster.sync(copy);
    cluster.isolate(&[home, home + 1, home + 2]);
    cluster.save(copy, define("c", "A.y = A.x"));
    cluster.run(SECOND / 10);
    cluster.servers().for_each(|server| cluster.crash(server));
    cluster.cut.clear();
    cluster.wipe(home + (arbiter + 1) % 3);
    cluster.servers().filter(|&server| server != dead).for_each(|server| cluster.start(server));
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
}

#[test]
fn losing_power_everywhere_loses_nothing_saved() {
    let mut cluster = Cluster::new(3, 3);
    let author = cluster.open(0);
    cluster.save(author, create("A", 1));
    cluster.servers().for_each(|server| cluster.crash(server));
    cluster.servers().for_each(|server| cluster.start(server));
    cluster.until("it serves", |it| it.status(8).serving);
    let reader = cluster.open(8);
    cluster.assert_agreed(&[reader]);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1));
}

#[test]
fn a_site_restarts_and_saves_without_the_others() {
    let mut cluster = Cluster::new(3, 3);
    cluster.servers().for_each(|server| cluster.crash(server));
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("it serves", |it| it.status(0).serving);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.until("the copy is told", |it| it.copies[copy].is_cut_off);
}

#[test]
fn a_cluster_of_empty_folders_never_serves() {
    let mut cluster = Cluster::new(1, 3);
    cluster.servers().for_each(|server| cluster.wipe(server));
    // The second time, the folders hold whatever the first start wrote.
    for _ in 0..2 {
        cluster.servers().for_each(|server| cluster.start(server));
        cluster.run(10 * SECOND);
        for server in cluster.servers() {
            let status = cluster.status(server);
            assert!(!status.serving && !status.voting);
            assert!(status.problem.unwrap().contains("no other server has the layout"));
        }
        cluster.servers().for_each(|server| cluster.crash(server));
    }
}

#[test]
fn a_cluster_whose_folders_were_all_moved_serves() {
    let mut cluster = Cluster::new(2, 3);
    let author = cluster.open(0);
    cluster.save(author, create("A", 1));
    for server in cluster.servers() {
        cluster.crash(server);
        cluster.nodes[server].dir = copy_of(cluster.nodes[server].dir.path());
    }
    cluster.servers().for_each(|server| cluster.start(server));
    cluster.until("it serves", |it| it.status(5).serving && it.arbiter().is_some());
    let reader = cluster.open(5);
    cluster.assert_agreed(&[reader]);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1));
}

#[test]
fn a_disk_error_stops_the_server_and_not_its_site() {
    let mut cluster = Cluster::tuned(1, 3, |config| config.segment_bytes = 1);
    let copy = cluster.open(0);
    fs::remove_dir_all(cluster.nodes[0].dir.path()).unwrap();
    cluster.edit(copy, create("A", 1));
    cluster.until("it stops", |it| it.status(0).role == Role::Failed);
    assert!(cluster.noticed(0, |it| matches!(it, Notice::Failed(_))));
    assert_eq!(cluster.copies[copy].error, Some(ErrorKind::Unavailable));
    cluster.connect(copy, 1);
    cluster.save(copy, set("A.x", 2));
}

#[test]
fn a_growing_layout_is_checkpointed_less_and_less_often() {
    let checkpoints = |tune: fn(&mut loft_server::Config)| {
        let mut cluster = Cluster::tuned(1, 1, tune);
        let copy = cluster.open(0);
        for shape in 1..=400_u64 {
            cluster
                .save(copy, create(&format!("S{:x}", shape.pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15)), 0));
        }
        cluster.nodes[0].notices.iter().filter(|it| matches!(it, Notice::Checkpointed)).count()
    };
    let stepped = checkpoints(|it| (it.checkpoint_bytes, it.checkpoint_step_bytes) = (1_000, 1_000));
    let fixed = checkpoints(|it| it.checkpoint_bytes = 1_000);
    assert!(stepped >= 2 && 2 * stepped < fixed, "{stepped} checkpoints against {fixed}");
}

#[test]
fn a_lost_disk_that_is_started_as_new_while_cut_off_serves_nothing_until_it_has_caught_up() {
    let mut cluster = Cluster::new(2, 1);
    let author = cluster.open(0);
    cluster.save(author, create("A", 1));
    cluster.sync(author);
    cluster.wipe(0);
    cluster.isolate(&[0]);
    for is_new in [true, false] {
        cluster.crash(0);
        cluster.boot(0, is_new);
        cluster.run(20 * SECOND);
        assert!(!cluster.status(0).serving, "it serves an empty layout");
    }
    cluster.cut.clear();
    cluster.until("it serves", |it| it.status(0).serving);
    let reader = cluster.open(0);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1));
}

#[test]
fn a_folder_that_goes_back_to_before_its_first_start_does_not_create_the_cluster_again() {
    let mut cluster = Cluster::unstarted(1, 3, |config| config.is_first_start = config.seed <= 3);
    cluster.isolate(&[0]);
    cluster.servers().for_each(|server| cluster.boot(server, true));
    cluster.until("two that are known to be new have an arbiter", |it| it.arbiter().is_some());
    [1, 2].into_iter().for_each(|server| cluster.crash(server));
    cluster.wipe(1);
    cluster.boot(1, true);
    cluster.cut.clear();
    cluster.run(20 * SECOND);
    assert_eq!(cluster.arbiter(), None);
    assert!(
        cluster.status(1).awaits.is_some_and(|it| it.contains("verdicts, sync and settlement wait for s2"))
    );
    cluster.start(2);
    cluster.until("there is an arbiter again", |it| it.arbiter().is_some());
}
