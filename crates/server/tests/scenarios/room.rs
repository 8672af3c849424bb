//! A site with large disks does not fill those of a site with small ones, while settlement waits or when it goes on.

use loft_layout::{Request, Value};
use loft_server::{Config, Lane, Notice};

use crate::arbiter::link;
use crate::cluster::{Cluster, SECOND, STEP_US};
use crate::copy::{remove, set};

const KB: u64 = 1_000;
const DISK_BYTES: u64 = 2_400 * KB;

fn scaled(config: &mut Config) {
    (config.segment_bytes, config.checkpoint_bytes, config.index_step_bytes) = (40 * KB, 80 * KB, 10 * KB);
    (config.window_bytes, config.recent_bytes) = (20_000, 20_000);
    (config.disk_budget_bytes, config.disk_margin_bytes) = (1_600 * KB, 150 * KB);
}

/// The same with volumes of the usual size, a small part of the budget.
fn in_short_steps(config: &mut Config) {
    scaled(config);
    config.cut_step_edits = 5;
}

/// Three sites of three, of which the second has small disks. The east has a copy too.
fn unequal(tune: fn(&mut Config)) -> (Cluster, usize, usize) {
    let mut cluster = Cluster::unstarted(3, 3, tune);
    (3..6).for_each(|server| cluster.nodes[server].disk_bytes = Some(DISK_BYTES));
    cluster.servers().for_each(|server| cluster.boot(server, true));
    cluster.until("it is ready", |it| it.servers().all(|at| it.status(at).witness) && it.arbiter().is_some());
    let (west, east) = link(&mut cluster, 0, 6);
    (cluster, west, east)
}

/// Saves more than a small disk holds, over minutes. A trailing copy's checkpoint may have the last 30 s of it.
fn flood(cluster: &mut Cluster, copy: usize) {
    cluster.step_us = SECOND / 10;
    for step in 0..320 {
        let values = vec![("C.label".into(), Value::Text(format!("{step:>8000}")))];
        cluster.save(copy, Request::Set { values });
        cluster.run(SECOND);
    }
    cluster.step_us = STEP_US;
}

/// The east moves A while it is cut off, and the west frees B without having seen that.
fn flooded_during_a_cut(tune: fn(&mut Config)) -> (Cluster, usize) {
    let (mut cluster, west, east) = unequal(tune);
    cluster.isolate(&[6, 7, 8]);
    cluster.save(east, set("A.x", 7));
    cluster.save(west, remove("ab"));
    flood(&mut cluster, west);
    (cluster, west)
}

fn assert_all_settle(cluster: &mut Cluster, west: usize) {
    cluster.sync(west);
    cluster.until("all serve, and have settled", |it| {
        let rulings = it.status(0).visible.rulings;
        it.servers().all(|at| it.status(at).serving && it.status(at).trailing_rulings >= rulings)
    });
    let middle = cluster.open(3);
    cluster.assert_agreed(&[west, middle]);
}

fn heal((mut cluster, west): (Cluster, usize)) {
    cluster.cut.clear();
    assert_all_settle(&mut cluster, west);
    assert_eq!(cluster.copies[west].get("B.x"), Some(7));
}

#[test]
fn a_full_disk_has_room_left_for_the_volumes_of_the_cut_that_ends_the_wait() {
    heal(flooded_during_a_cut(in_short_steps));
}

#[test]
fn a_server_that_only_lacks_room_for_edits_goes_on_serving_those_who_only_read() {
    let (mut cluster, west, _) = unequal(scaled);
    cluster.isolate(&[6, 7, 8]);
    let (writer, mut step) = (cluster.open(3), 0);
    while cluster.status(3).serving {
        step += 1;
        let values = vec![("C.label".into(), Value::Text(format!("{step:>8000}")))];
        cluster.save(west, Request::Set { values });
        cluster.run(SECOND / 10);
    }
    let reader = cluster.open_reader(3);
    cluster.save(west, set("A.x", 9));
    cluster.run(SECOND);
    assert!(cluster.status(3).readable && cluster.copies[writer].error.is_some());
    assert_eq!((cluster.copies[reader].get("A.x"), &cluster.copies[reader].error), (Some(9), &None));
}

#[test]
fn a_volume_that_is_larger_than_all_that_is_kept_is_never_written() {
    heal(flooded_during_a_cut(scaled));
}

#[test]
fn full_servers_may_restart_during_the_cut_in_turn_or_together() {
    for groups in [&[&[3][..], &[4], &[5]][..], &[&[3, 4, 5]]] {
        let (mut cluster, west) = flooded_during_a_cut(in_short_steps);
        for group in groups {
            group.iter().for_each(|&server| cluster.crash(server));
            group.iter().for_each(|&server| cluster.start(server));
            cluster.until("they are witnesses", |it| group.iter().all(|&at| it.status(at).witness));
        }
        flood(&mut cluster, west);
        heal((cluster, west));
    }
}

/// A site has no majority of witnesses while one of its servers is down and another has restarted.
#[test]
fn full_disks_wait_for_one_server_and_then_end_the_wait_even_if_it_is_one_of_their_own() {
    for (restarted, down) in [(7, 8), (4, 5)] {
        let (mut cluster, west, _) = unequal(in_short_steps);
        [restarted, down].into_iter().for_each(|server| cluster.crash(server));
        cluster.start(restarted);
        flood(&mut cluster, west);
        cluster.start(down);
        assert_all_settle(&mut cluster, west);
    }
}

fn past_the_small_disks(config: &mut Config) {
    in_short_steps(config);
    config.disk_budget_bytes = 10 * DISK_BYTES;
}

#[test]
fn a_disk_that_is_smaller_than_its_budget_is_not_filled_at_the_heal() {
    heal(flooded_during_a_cut(past_the_small_disks));
}

/// The size of a server's volumes.
fn volume_bytes(cluster: &Cluster, server: usize) -> u64 {
    let files = std::fs::read_dir(cluster.nodes[server].dir.path()).unwrap().map(Result::unwrap);
    let volumes = files.filter(|file| file.file_name().to_string_lossy().contains("past-"));
    volumes.map(|file| file.metadata().unwrap().len()).sum()
}

/// Runs for some seconds, in which no server may have more than one set of volumes, which is under half the budget.
fn run_with_one_set(cluster: &mut Cluster, seconds: u64) {
    for _ in 0..seconds * SECOND / (4 * STEP_US) {
        cluster.run(4 * STEP_US);
        for (server, size_bytes) in cluster.servers().map(|at| (at, volume_bytes(cluster, at))) {
            assert!(size_bytes < 800 * KB, "s{server} has {size_bytes} bytes of volumes");
        }
    }
}

/// Both sides of a cut have saved several sets of volumes' worth.
fn at_the_end_of_a_long_cut(has_full_past: bool) -> (Cluster, usize) {
    let mut cluster = Cluster::tuned(3, 3, in_short_steps);
    let (west, east) = link(&mut cluster, 0, 6);
    if has_full_past {
        flood(&mut cluster, west);
        assert!(volume_bytes(&cluster, 7) > 500 * KB);
    }
    cluster.isolate(&[6, 7, 8]);
    cluster.step_us = SECOND / 10;
    for (step, copy) in (0..360).zip([west, west, east].into_iter().cycle()) {
        let values = vec![("C.label".into(), Value::Text(format!("{step:>8000}")))];
        cluster.save(copy, Request::Set { values });
    }
    cluster.step_us = STEP_US;
    cluster.cut.clear();
    (cluster, west)
}

#[test]
fn a_server_that_falls_behind_in_the_cut_of_a_heal_keeps_to_its_budget() {
    let (mut cluster, west) = at_the_end_of_a_long_cut(false);
    let size = |cluster: &Cluster| -> u64 {
        let files = std::fs::read_dir(cluster.nodes[7].dir.path()).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    let before = size(&cluster);
    cluster.until("it has volumes of its own", |it| size(it) > before + 500 * KB);
    cluster.nodes[7].stalled = Some(Lane::Trailing);
    cluster.run(20 * SECOND);
    cluster.nodes[7].stalled = None;
    let mut largest = 0;
    for _ in 0..10 * SECOND / STEP_US {
        cluster.run(STEP_US);
        largest = largest.max(size(&cluster));
    }
    assert_all_settle(&mut cluster, west);
    assert!(cluster.noticed(7, |it| matches!(it, Notice::FetchedTrailing(_))));
    // Its log, and one set of volumes, which is half the budget.
    assert!(largest < before + 950 * KB, "its folder grew from {before} to {largest}");
}

#[test]
fn a_full_past_gives_way_to_the_next_in_the_cut_of_a_heal_and_in_a_take_over() {
    let (mut cluster, west) = at_the_end_of_a_long_cut(true);
    cluster.nodes[7].stalled = Some(Lane::Trailing);
    run_with_one_set(&mut cluster, 20);
    // Whoever lends it a copy has only its checkpoint to tell what the cut looked up.
    for lender in [6, 8] {
        cluster.crash(lender);
        cluster.start(lender);
        run_with_one_set(&mut cluster, 3);
    }
    cluster.nodes[7].stalled = None;
    run_with_one_set(&mut cluster, 10);
    assert!(cluster.noticed(7, |it| matches!(it, Notice::FetchedTrailing(_))));
    assert_all_settle(&mut cluster, west);
}

#[test]
fn status_names_the_server_that_shortens_the_reach_even_while_it_is_away() {
    let mut cluster = Cluster::tuned(1, 3, past_the_small_disks);
    cluster.run(SECOND);
    assert_eq!(cluster.status(0).reach_shortened_by, None);
    cluster.crash(2);
    cluster.nodes[2].disk_bytes = Some(DISK_BYTES);
    cluster.start(2);
    cluster.until("it is named", |it| it.status(0).reach_shortened_by.as_deref() == Some("s2"));
    cluster.crash(2);
    let (west, _) = link(&mut cluster, 0, 1);
    flood(&mut cluster, west);
    assert_eq!(cluster.status(0).reach_shortened_by.as_deref(), Some("s2"));
    assert!(cluster.status(0).reach_us.is_some_and(|it| it > 20 * SECOND), "{:?}", cluster.status(0));
    cluster.start(2);
    cluster.until("it has the past", |it| it.status(2).unfinished.is_none());
}

#[test]
fn a_small_disk_that_nobody_knew_of_takes_the_past_once_a_cut_has_made_that_fit() {
    let mut cluster = Cluster::tuned(1, 3, past_the_small_disks);
    cluster.wipe(2);
    let (west, _) = link(&mut cluster, 0, 1);
    flood(&mut cluster, west);
    cluster.run(5 * SECOND);
    assert!(volume_bytes(&cluster, 0) > DISK_BYTES, "the past fits already");
    cluster.nodes[2].disk_bytes = Some(DISK_BYTES);
    cluster.start(2);
    cluster.run(30 * SECOND);
    assert_eq!(cluster.status(2).unfinished, None, "nobody has edited, so the arbiter must cut unasked");
    assert!(volume_bytes(&cluster, 2) > 0 && volume_bytes(&cluster, 2) == volume_bytes(&cluster, 0));
}

#[test]
fn a_disk_that_something_else_fills_for_a_while_drops_nobodys_past() {
    for (servers, restarts) in [(3, false), (3, true), (1, false)] {
        let mut cluster = Cluster::unstarted(1, servers, |config| {
            in_short_steps(config);
            config.disk_margin_bytes = 300 * KB;
        });
        cluster.nodes[0].disk_bytes = Some(10 * DISK_BYTES);
        cluster.servers().for_each(|server| cluster.boot(server, true));
        cluster.until("it is ready", |it| {
            it.servers().all(|at| it.status(at).serving) && it.arbiter().is_some()
        });
        let (west, laptop) = link(&mut cluster, servers - 1, servers - 1);
        cluster.copies[laptop].connection = None;
        cluster.edit(laptop, set("A.x", 7));
        cluster.run(SECOND);
        cluster.save(west, remove("ab"));
        for step in 0..20 {
            cluster.save(
                west,
                Request::Set { values: vec![("C.label".into(), Value::Text(format!("{step:>8000}")))] },
            );
            cluster.run(SECOND);
        }
        cluster.until("all is settled", |it| it.status(0).settled);
        assert!(volume_bytes(&cluster, 0) > 100 * KB);

        let (dir, filler) = (cluster.nodes[0].dir.path(), cluster.nodes[0].dir.path().join("not-lofts"));
        let used_bytes: u64 =
            std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum();
        std::fs::File::create(&filler).unwrap().set_len(10 * DISK_BYTES - used_bytes - 200 * KB).unwrap();
        if restarts {
            cluster.crash(0);
            cluster.start(0);
        }
        for step in 0..8 {
            cluster.save(west, set("C.x", step));
            cluster.run(SECOND);
        }
        std::fs::remove_file(filler).unwrap();
        cluster.connect(laptop, servers - 1);
        cluster.assert_agreed(&[laptop, west]);
        assert_eq!((cluster.copies[west].get("B.x"), cluster.status(0).reach_us), (Some(7), None));
    }
}

/// The flood is larger than the small disks, and so are the volumes that the overdue edit makes the heal's cut keep.
#[test]
fn a_log_that_is_packed_outlasts_a_cut_and_a_restart_and_its_heal_fills_no_disk() {
    let (mut cluster, west, east) = unequal(in_short_steps);
    cluster.raise();
    cluster.copies[east].connection = None;
    cluster.edit(east, set("A.x", 7));
    cluster.run(SECOND);
    cluster.save(west, remove("ab"));
    cluster.until("that is settled", |it| it.servers().all(|at| it.status(at).settled));
    assert_eq!(cluster.status(3).room_left_us, None);
    cluster.isolate(&[6, 7, 8]);
    cluster.connect(east, 6);
    flood(&mut cluster, west);
    let status = cluster.status(3);
    assert!(status.serving && status.disk_bytes < DISK_BYTES / 8, "{status:?}");
    assert!(status.room_left_us.is_some_and(|it| it > 320 * SECOND), "{status:?}");
    cluster.crash(3);
    cluster.start(3);
    cluster.until("it is a witness", |it| it.status(3).witness);
    assert!(cluster.status(3).disk_bytes < DISK_BYTES / 8);
    heal((cluster, west));
}

/// It has the log for the heal's cut, whose volumes are larger than its disk.
#[test]
fn a_small_disk_that_no_arbiter_has_heard_of_is_not_filled_by_a_cut_that_was_made_without_it() {
    let mut cluster = Cluster::tuned(3, 3, past_the_small_disks);
    cluster.raise();
    let (west, east) = link(&mut cluster, 0, 6);
    cluster.isolate(&[6, 7, 8]);
    cluster.save(west, remove("ab"));
    cluster.save(east, set("A.x", 7));
    cluster.step_us = SECOND / 10;
    for step in 0..330 {
        let values = vec![("C.label".into(), Value::Text(format!("{step:>8000}")))];
        cluster.save(east, Request::Set { values });
    }
    cluster.step_us = STEP_US;
    cluster.crash(7);
    cluster.cut.clear();
    cluster.sync(west);
    cluster.until("the others have settled", |it| it.status(6).settled);
    assert!(volume_bytes(&cluster, 6) > DISK_BYTES);

    cluster.nodes[7].disk_bytes = Some(DISK_BYTES);
    cluster.start(7);
    cluster.until("it serves", |it| it.status(7).serving);
    cluster.until("it is whole, with no further edit", |it| {
        it.status(7).trailing_rulings >= it.status(0).trailing_rulings && it.status(7).unfinished.is_none()
    });
    let there = cluster.open(7);
    cluster.assert_agreed(&[west, there]);
    assert_eq!(cluster.copies[there].get("B.x"), Some(0));
}
