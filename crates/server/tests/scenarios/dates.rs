//! Dates and ages, which no one site's clocks can push.

use loft_layout::VerdictState;
use loft_server::{Calendar, Notice};
use loft_wire::EARLY_WAIT_US;

use crate::arbiter::linked;
use crate::cluster::{Cluster, SECOND, STEP_US};
use crate::copy::{create, define, set};

const HOUR: u64 = 3600 * SECOND;
const YEAR: u64 = 365 * 24 * HOUR;

fn assert_dates_are_right(cluster: &Cluster, within_us: u64) {
    for server in cluster.servers() {
        let error_us = cluster.status(server).date_us.abs_diff(cluster.time_us());
        assert!(error_us < within_us, "the date at {server} is out by {error_us} µs");
    }
}

#[test]
fn a_site_that_boots_cut_off_and_two_years_ahead_dates_and_retires_nothing() {
    let mut cluster = Cluster::tuned(3, 1, |config| config.retire_after_us = 60 * SECOND);
    let early = cluster.open(0);
    cluster.save(early, create("A", 0));
    cluster.assert_agreed(&[early]);
    cluster.until("all is settled", |it| it.status(2).settled);
    let early_us = cluster.status(0).latest_us;
    cluster.crash(2);
    cluster.isolate(&[2]);
    cluster.nodes[2].clock_error_us = 2 * YEAR;
    cluster.start(2);
    cluster.until("it serves", |it| it.status(2).serving);
    let wrong = cluster.open(2);
    let told_us = cluster.copies[wrong].time_us;
    cluster.copies[wrong].author(told_us, &set("A.x", 1));
    cluster.run(SECOND);
    assert_dates_are_right(&cluster, 10 * SECOND);
    assert!(cluster.server(2).date_doubt_us() > YEAR);

    cluster.nodes[2].clock_error_us = 0;
    cluster.cut.clear();
    cluster.run(20 * SECOND);
    assert_eq!(cluster.server(2).date_doubt_us(), 0);
    let (status, calendar) = (cluster.status(0), Calendar::of(cluster.server(1).register().unwrap()));
    assert!(status.latest_us > cluster.time_us() + YEAR);
    assert_dates_are_right(&cluster, SECOND);
    assert_eq!(calendar.date_us(early_us, u64::MAX / 2), early_us);
    assert!((early_us..status.date_us).contains(&calendar.date_us(status.latest_us, u64::MAX / 2)));
    let is_retiring = |it: &Cluster| it.noticed(0, |it| matches!(it, Notice::Retired(_)));
    assert!(!is_retiring(&cluster));
    cluster.run(60 * SECOND);
    assert!(is_retiring(&cluster));
}

#[test]
fn a_site_with_every_clock_wrong_goes_by_the_others() {
    let mut cluster = Cluster::new(2, 3);
    (0..3).for_each(|server| cluster.nodes[server].clock_error_us = YEAR);
    cluster.nodes[3].clock_error_us = YEAR;
    cluster.run(2 * SECOND);
    assert_dates_are_right(&cluster, SECOND);
}

#[test]
fn a_rejection_whose_author_has_gone_leaves_the_snapshot_when_it_is_really_old() {
    let (mut cluster, west, east) = linked(|config| {
        (config.retire_after_us, config.keep_rejections_us) = (2 * SECOND, 30 * SECOND);
    });
    cluster.edit(west, define("bc", "C.x = B.x"));
    cluster.edit(east, define("ca", "C.x = A.x"));
    cluster.assert_agreed(&[west, east]);
    let id = cluster.copies[west].verdicts.iter().find(|it| it.rejection.is_some()).unwrap().id;
    let mut state_after = |wait_us| {
        cluster.push_time(&[2], cluster.status(1).time_us + YEAR);
        cluster.run(wait_us);
        let newcomer = cluster.open(1);
        cluster.copies[newcomer].layout.verdict_state(id)
    };
    assert!(matches!(state_after(10 * SECOND), VerdictState::Rejected(_)));
    assert_eq!(state_after(30 * SECOND), VerdictState::Gone);
}

#[test]
fn a_server_tells_no_time_that_only_a_minority_of_clocks_have() {
    for wrong in [&[0, 1, 2][..], &[1, 2]] {
        let mut cluster = Cluster::new(3, 3);
        cluster.isolate(&[0, 1, 2]);
        for server in 0..3 {
            cluster.crash(server);
            cluster.nodes[server].clock_error_us = if wrong.contains(&server) { YEAR } else { 0 };
        }
        (0..3).for_each(|server| cluster.start(server));
        // Reading the folders takes a while.
        cluster.now_us += 20 * SECOND;
        cluster.run(SECOND);
        assert!(!cluster.status(0).serving, "it has heard only its own site's clocks");
        cluster.cut.clear();
        cluster.until("it serves", |it| it.status(0).serving);
        assert!(cluster.status(0).time_us.abs_diff(cluster.time_us()) < SECOND);
    }
}

#[test]
fn nor_when_the_wrong_ones_are_most_of_those_that_have_come_back() {
    let mut cluster = Cluster::new(3, 3);
    cluster.servers().for_each(|server| cluster.crash(server));
    [1, 2].into_iter().for_each(|server| cluster.start(server));
    cluster.until("the site serves", |it| it.status(1).serving);
    for server in [0, 3, 6] {
        cluster.nodes[server].clock_error_us = YEAR;
        cluster.start(server);
    }
    cluster.until("a wrong one serves", |it| it.status(0).serving);
    for server in 0..3 {
        assert!(cluster.status(server).time_us.abs_diff(cluster.time_us()) < SECOND, "at {server}");
    }
}

#[test]
fn reports_that_arrive_late_before_a_cut_set_no_site_back() {
    let mut cluster = Cluster::new(3, 3);
    cluster.wan_us = 15 * SECOND;
    cluster.run(20 * SECOND);
    cluster.isolate(&[0, 1, 2]);
    cluster.run(20 * SECOND);
    assert!(cluster.status(0).time_us.abs_diff(cluster.time_us()) < SECOND / 10);
    assert_dates_are_right(&cluster, SECOND / 10);
}

#[test]
fn a_server_whose_two_clocks_jump_keeps_to_the_time() {
    let mut cluster = Cluster::new(3, 3);
    cluster.wan_us = SECOND / 25;
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.run(SECOND);
    (cluster.nodes[0].jumped_us, cluster.nodes[0].clock_error_us) = (YEAR as i64, YEAR);
    for _ in 0..SECOND / STEP_US {
        cluster.run(STEP_US);
        assert!(cluster.status(0).time_us.abs_diff(cluster.time_us()) < SECOND);
    }
}

/// Three sites with one edit, of which the first is cut off.
fn cut_off_site() -> Cluster {
    let mut cluster = Cluster::new(3, 3);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.run(SECOND);
    cluster.isolate(&[0, 1, 2]);
    cluster.run(SECOND);
    cluster
}

/// Runs for 20 s, in which a server's monotonic clock gains `gain_us` at every step.
fn run_gaining(cluster: &mut Cluster, server: usize, gain_us: i64) {
    for _ in 0..20 * SECOND / STEP_US {
        cluster.nodes[server].jumped_us += gain_us;
        cluster.run(STEP_US);
    }
}

fn assert_times_are_right(cluster: &mut Cluster) {
    cluster.run(SECOND);
    for server in cluster.servers() {
        let error_us = cluster.status(server).time_us.abs_diff(cluster.time_us());
        assert!(error_us < SECOND / 5, "the time at {server} is out by {error_us} µs");
    }
}

#[test]
fn a_server_whose_monotonic_clock_stops_or_races_during_a_cut_keeps_to_its_sites_time() {
    for gain_us in [-(STEP_US as i64), STEP_US as i64] {
        let mut cluster = cut_off_site();
        run_gaining(&mut cluster, 1, gain_us);
        assert_times_are_right(&mut cluster);
    }
}

#[test]
fn so_does_one_whose_neighbour_has_restarted_during_the_cut() {
    let mut cluster = cut_off_site();
    cluster.crash(2);
    cluster.start(2);
    cluster.run(5 * SECOND);
    run_gaining(&mut cluster, 1, -(STEP_US as i64));
    assert_times_are_right(&mut cluster);
}

/// Runs for 20 s at a cut-off site of which two servers are up, while the second's clocks gain at every step.
/// Returns by how much either's time is then out.
fn error_of_two_us(site_size: usize, pushed_us: u64, monotonic_gain_us: i64, wall_gain_us: i64) -> u64 {
    let mut cluster = Cluster::new(3, site_size);
    cluster.nodes.iter_mut().for_each(|node| node.clock_error_us = 60 * SECOND);
    cluster.run(SECOND);
    let last_site = Vec::from_iter(2 * site_size..3 * site_size);
    cluster.push_time(&last_site, cluster.status(0).time_us + pushed_us);
    cluster.isolate(&Vec::from_iter(0..site_size));
    (2..site_size).for_each(|server| cluster.crash(server));
    for _ in 0..20 * SECOND / STEP_US {
        let node = &mut cluster.nodes[1];
        node.jumped_us += monotonic_gain_us;
        node.clock_error_us = node.clock_error_us.strict_add_signed(wall_gain_us);
        cluster.run(STEP_US);
    }
    cluster.run(3 * SECOND);
    assert!(cluster.status(0).serving && cluster.status(1).serving);
    let right_us = cluster.status(site_size).time_us;
    cluster.status(0).time_us.abs_diff(right_us).max(cluster.status(1).time_us.abs_diff(right_us))
}

#[test]
fn so_do_both_of_two_whether_one_is_suspended_or_one_clock_races() {
    let step_us = STEP_US as i64;
    for (site_size, pushed_us) in [(2, 0), (3, 0), (2, YEAR), (3, YEAR)] {
        for gains_us in [(-step_us, 0), (-step_us, -step_us), (step_us, 0), (0, step_us), (0, -step_us)] {
            let error_us = error_of_two_us(site_size, pushed_us, gains_us.0, gains_us.1);
            assert!(
                error_us < SECOND / 5,
                "out by {error_us} µs with {site_size}, {pushed_us}, {gains_us:?}"
            );
        }
    }
}

/// The limit: this looks just like the other's being suspended.
#[test]
fn if_both_clocks_of_one_race_they_are_out_by_no_more_than_it_has_gained() {
    assert!(error_of_two_us(3, 0, STEP_US as i64, STEP_US as i64) < 20 * SECOND + SECOND / 5);
}

#[test]
fn a_cut_off_site_keeps_the_time_though_two_of_three_are_suspended_in_turn() {
    let mut cluster = cut_off_site();
    for server in [1, 2] {
        run_gaining(&mut cluster, server, -(STEP_US as i64));
        cluster.run(SECOND);
    }
    assert_times_are_right(&mut cluster);
    (1..3).for_each(|server| cluster.pause(server, 10 * SECOND, false));
    assert_times_are_right(&mut cluster);
}

/// The limit: the two agree, and are most of the site.
#[test]
fn if_they_are_suspended_together_the_time_is_right_after_the_heal() {
    let mut cluster = cut_off_site();
    for _ in 0..20 * SECOND / STEP_US {
        (1..3).for_each(|server| cluster.nodes[server].jumped_us -= STEP_US as i64);
        cluster.run(STEP_US);
    }
    let allowed_us = cluster.time_us() - 20 * SECOND - SECOND / 5..cluster.time_us() + SECOND / 5;
    assert!((0..3).all(|server| allowed_us.contains(&cluster.status(server).time_us)));
    cluster.cut.clear();
    cluster.run(SECOND);
    assert_times_are_right(&mut cluster);
}

/// Three sites of which the last is cut off, and whose dates can be set back.
fn beside_a_cut_off_site() -> Cluster {
    let mut cluster = Cluster::new(3, 3);
    cluster.wan_us = SECOND / 50;
    cluster.nodes.iter_mut().for_each(|node| node.clock_error_us = 60 * SECOND);
    cluster.run(SECOND);
    cluster.isolate(&[6, 7, 8]);
    cluster.run(2 * SECOND);
    cluster
}

fn assert_it_keeps_to_the_cut_off_site(cluster: &mut Cluster, servers: &[usize]) {
    cluster.run(2 * SECOND);
    let right = cluster.status(8);
    for &server in servers {
        let status = cluster.status(server);
        let error_us = status.time_us.abs_diff(right.time_us);
        assert!(error_us < SECOND / 5, "the time at {server} is out by {error_us} µs");
    }
}

#[test]
fn a_site_in_touch_with_one_other_keeps_the_time_though_two_are_suspended_with_their_dates() {
    for down in [None, Some(5)] {
        let mut cluster = beside_a_cut_off_site();
        down.into_iter().for_each(|server| cluster.crash(server));
        for server in [1, 2] {
            cluster.pause(server, 12 * SECOND, true);
            cluster.nodes[server].clock_error_us -= 12 * SECOND;
            assert_it_keeps_to_the_cut_off_site(&mut cluster, &[0, 1, 2, 3, 4]);
        }
    }
}

#[test]
fn and_though_that_was_in_its_own_cut_long_before_it_met_the_other() {
    let mut cluster = beside_a_cut_off_site();
    let far_cut = cluster.cut.clone();
    cluster.isolate(&[0, 1, 2]);
    for server in [1, 2] {
        cluster.pause(server, 12 * SECOND, true);
        cluster.nodes[server].clock_error_us -= 12 * SECOND;
        cluster.run(2 * SECOND);
    }
    cluster.run(40 * SECOND);
    cluster.cut = far_cut;
    assert_it_keeps_to_the_cut_off_site(&mut cluster, &[0, 1, 2]);
}

#[test]
fn and_though_their_clocks_count_a_part_of_it() {
    let mut cluster = beside_a_cut_off_site();
    cluster.wan_us = 0;
    for server in [1, 2] {
        let running = cluster.nodes[server].running.take();
        cluster.run(22 * SECOND);
        let node = &mut cluster.nodes[server];
        (node.running, node.jumped_us) = (running, -(12 * SECOND as i64));
        node.clock_error_us -= 12 * SECOND;
        // A neighbour that is silent keeps it waking while the others' reports come in.
        let was_cut = cluster.cut.clone();
        cluster.cut.extend([(server, 3 - server), (3 - server, server)]);
        cluster.run(2 * SECOND);
        cluster.cut = was_cut;
        assert_it_keeps_to_the_cut_off_site(&mut cluster, &[0, 1, 2]);
    }
}

#[test]
fn and_though_those_two_stop_together() {
    let mut cluster = beside_a_cut_off_site();
    for _ in 0..20 * SECOND / STEP_US {
        for node in &mut cluster.nodes[1..3] {
            node.jumped_us -= STEP_US as i64;
            node.clock_error_us -= STEP_US;
        }
        cluster.run(STEP_US);
    }
    assert_it_keeps_to_the_cut_off_site(&mut cluster, &[0, 1, 2, 3, 4, 5]);
}

/// Both clocks of each group of servers gain in turn, at once or by racing. The first server must keep its date.
fn assert_no_suspension_is_seen_in(groups: &[&[usize]], steps: u64) {
    let mut cluster = beside_a_cut_off_site();
    cluster.crash(1);
    for group in groups {
        for _ in 0..steps {
            for &server in *group {
                let node = &mut cluster.nodes[server];
                node.jumped_us += (20 * SECOND / steps) as i64;
                node.clock_error_us += 20 * SECOND / steps;
            }
            cluster.run(STEP_US);
        }
        cluster.run(40 * SECOND);
    }
    assert!(cluster.status(0).date_us.abs_diff(cluster.status(8).date_us) < SECOND);
    if !groups.concat().contains(&2) {
        assert_it_keeps_to_the_cut_off_site(&mut cluster, &[0, 2]);
    }
}

#[test]
fn one_sites_clocks_that_gain_are_not_taken_for_a_suspension() {
    [1, 2_000].into_iter().for_each(|steps| assert_no_suspension_is_seen_in(&[&[3, 4, 5]], steps));
}

#[test]
fn nor_are_clocks_at_two_that_jump_together_or_race_long_apart() {
    assert_no_suspension_is_seen_in(&[&[2, 3, 4]], 1);
    assert_no_suspension_is_seen_in(&[&[2], &[3], &[4]], 2_000);
}

#[test]
fn one_that_two_wrong_neighbours_outvote_in_a_cut_keeps_its_date_and_is_right_at_the_heal() {
    let mut cluster = cut_off_site();
    for server in [1, 2] {
        cluster.crash(server);
        cluster.nodes[server].clock_error_us = YEAR;
        cluster.start(server);
    }
    cluster.until("it is outvoted", |it| it.status(0).time_us > it.time_us() + YEAR / 2);
    cluster.run(SECOND);
    assert!(cluster.status(0).date_us.abs_diff(cluster.time_us()) < SECOND);
    cluster.cut.clear();
    cluster.run(2 * SECOND);
    // A vote of its own that stayed ahead would now decide, beside a date that is.
    cluster.crash(2);
    cluster.run(2 * SECOND);
    assert!(cluster.status(0).time_us.abs_diff(cluster.time_us()) < SECOND);
}

/// Runs until the first server serves again. Whenever it does, it must tell the time.
fn assert_it_wakes_to_the_present(cluster: &mut Cluster) {
    for _ in 0..2 * SECOND / STEP_US {
        let status = cluster.status(0);
        let error_us = status.time_us.abs_diff(cluster.status(cluster.nodes.len() - 1).time_us);
        assert!(
            !status.serving || error_us < SECOND / 5,
            "it serves with a time that is out by {error_us} µs"
        );
        cluster.run(STEP_US);
    }
    assert!(cluster.status(0).serving);
}

#[test]
fn a_server_that_wakes_serves_only_with_the_present_time() {
    for (site_size, down, slow) in [
        (1, None, None),
        (1, None, Some(0)),
        (2, None, None),
        (3, None, None),
        (3, Some(2), None),
        (3, Some(2), Some(1)),
        (5, None, Some(1)),
    ] {
        let mut cluster = Cluster::new(3, site_size);
        cluster.wan_us = SECOND / 25;
        down.into_iter().for_each(|server| cluster.crash(server));
        for server in cluster.servers().filter(|&server| Some(server) != slow) {
            cluster.nodes[server].clock_error_us = 60 * SECOND;
        }
        cluster.run(2 * SECOND);
        cluster.pause(0, 13 * SECOND, false);
        assert_it_wakes_to_the_present(&mut cluster);
    }
}

#[test]
fn so_do_two_that_are_cut_off_and_paused_in_turn_though_one_has_a_slow_date() {
    let mut cluster = Cluster::new(3, 3);
    for server in cluster.servers().filter(|&server| server != 1) {
        cluster.nodes[server].clock_error_us = 3_600 * SECOND;
    }
    cluster.run(SECOND);
    cluster.isolate(&[0, 1, 2]);
    cluster.crash(2);
    cluster.pause(1, 15 * SECOND, false);
    cluster.run(3 * SECOND);
    cluster.pause(0, 15 * SECOND, false);
    assert_it_wakes_to_the_present(&mut cluster);
}

#[test]
fn so_does_one_that_was_set_right_by_a_neighbour_which_then_stalls() {
    let mut cluster = cut_off_site();
    cluster.crash(2);
    run_gaining(&mut cluster, 0, -(STEP_US as i64));
    cluster.run(SECOND);
    cluster.pause(1, 2 * SECOND, false);
    assert_it_wakes_to_the_present(&mut cluster);
}

#[test]
fn so_does_the_only_server_of_a_site_when_its_two_clocks_jump() {
    let mut cluster = Cluster::new(3, 1);
    cluster.wan_us = SECOND / 25;
    cluster.run(SECOND);
    (cluster.nodes[0].jumped_us, cluster.nodes[0].clock_error_us) = (YEAR as i64, YEAR);
    cluster.run(STEP_US);
    assert_it_wakes_to_the_present(&mut cluster);
}

/// The limit: until a neighbour's next report, it has no sign that time has passed.
#[test]
fn so_does_one_whose_machine_was_suspended_once_it_has_heard_its_site() {
    let mut cluster = Cluster::new(3, 3);
    cluster.run(SECOND);
    cluster.pause(0, 13 * SECOND, true);
    cluster.run(SECOND / 20);
    assert_it_wakes_to_the_present(&mut cluster);
}

#[test]
fn its_date_takes_no_step_until_peers_bear_that_out_and_is_in_doubt_meanwhile() {
    let mut cluster = Cluster::new(3, 3);
    cluster.wan_us = SECOND / 25;
    cluster.run(SECOND);
    (cluster.nodes[0].jumped_us, cluster.nodes[0].clock_error_us) = (YEAR as i64, YEAR);
    cluster.run(STEP_US);
    assert_dates_are_right(&cluster, SECOND);
    assert!(cluster.server(0).date_doubt_us() >= YEAR);
    for _ in 0..SECOND / STEP_US {
        cluster.run(STEP_US);
        assert_dates_are_right(&cluster, SECOND);
    }
    assert_eq!(cluster.server(0).date_doubt_us(), 0);
    cluster.pause(1, 13 * SECOND, false);
    cluster.run(SECOND);
    assert_dates_are_right(&cluster, SECOND / 10);
}

#[test]
fn nor_does_that_of_one_which_has_restarted_at_a_cut_off_site() {
    let mut cluster = Cluster::new(3, 3);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.run(3 * SECOND);
    cluster.isolate(&[0, 1, 2]);
    cluster.crash(1);
    cluster.start(1);
    cluster.until("it serves", |it| it.status(1).serving);
    let before_us = cluster.status(1).date_us;
    (cluster.nodes[1].jumped_us, cluster.nodes[1].clock_error_us) = (2 * YEAR as i64, 2 * YEAR);
    cluster.run(3 * SECOND);
    assert!(cluster.status(1).date_us < before_us + 4 * SECOND);
}

/// A site's only server, cut off, whose two clocks have then jumped.
fn alone_and_jumped() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.run(3 * SECOND);
    cluster.isolate(&[0]);
    cluster.run(2 * SECOND);
    (cluster.nodes[0].jumped_us, cluster.nodes[0].clock_error_us) = (2 * YEAR as i64, 2 * YEAR);
    cluster.run(3 * SECOND);
    cluster
}

#[test]
fn a_server_that_is_alone_when_its_two_clocks_jump_deletes_nothing_by_them() {
    let cluster = alone_and_jumped();
    assert!((1..cluster.time_us()).contains(&cluster.server(0).settled_date_us()));
}

/// The limit: this looks just like a pause, after which it must tell the later time.
#[test]
fn and_has_the_right_time_once_it_hears_the_others() {
    let mut cluster = alone_and_jumped();
    cluster.cut.clear();
    cluster.run(3 * SECOND);
    assert!(cluster.status(0).time_us.abs_diff(cluster.time_us()) < SECOND);
}

#[test]
fn or_if_it_has_saved_an_edit_all_follow_its_time_and_keep_the_date() {
    let mut cluster = alone_and_jumped();
    let [wrong, right] = [0, 1].map(|server| cluster.open(server));
    let told_us = cluster.copies[wrong].time_us;
    cluster.copies[wrong].author(told_us, &set("A.x", 2));
    cluster.until("it is saved", |it| it.copies[wrong].unsaved.is_empty());
    cluster.cut.clear();
    cluster.run(10 * SECOND);
    for status in cluster.servers().map(|server| cluster.status(server)) {
        assert!(status.time_us > told_us && status.time_us.abs_diff(cluster.status(0).time_us) < SECOND);
        assert!(status.date_us.abs_diff(cluster.time_us()) < SECOND);
    }
    cluster.save(right, set("A.x", 3));
    cluster.assert_agreed(&[wrong, right]);
    assert_eq!(cluster.copies[wrong].get("A.x"), Some(3));
}

#[test]
fn a_server_whose_two_clocks_jump_to_where_a_neighbours_date_has_keeps_to_the_time() {
    let mut cluster = cut_off_site();
    cluster.nodes[0].clock_error_us = YEAR;
    cluster.run(SECOND);
    (cluster.nodes[1].jumped_us, cluster.nodes[1].clock_error_us) = (YEAR as i64, YEAR);
    assert_times_are_right(&mut cluster);
}

#[test]
fn a_lone_server_whose_monotonic_clock_races_gains_nothing_on_the_newest_edit() {
    let mut cluster = Cluster::new(3, 1);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    run_gaining(&mut cluster, 1, STEP_US as i64);
    assert_times_are_right(&mut cluster);
}

#[test]
fn a_site_that_is_paused_as_it_is_cut_off_counts_the_pause_even_in_a_time_that_was_pushed() {
    for pushed_us in [0, YEAR] {
        let mut cluster = Cluster::new(3, 3);
        cluster.push_time(&[6, 7, 8], cluster.time_us() + pushed_us);
        cluster.isolate(&[0, 1, 2]);
        let before_us = cluster.status(0).time_us;
        cluster.now_us += 60 * SECOND;
        cluster.run(SECOND);
        assert!(cluster.status(0).time_us.abs_diff(before_us + 61 * SECOND) < SECOND / 10);
    }
}

#[test]
fn a_time_that_was_pushed_runs_on_through_an_outage_so_that_offline_edits_are_not_early() {
    let mut cluster = Cluster::new(3, 3);
    cluster.push_time(&[6, 7, 8], cluster.time_us() + YEAR);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.sync(copy);
    let lead_us = cluster.status(0).time_us - cluster.time_us();
    for _ in 0..2 {
        cluster.servers().for_each(|server| cluster.crash(server));
        cluster.now_us += 8 * 3600 * SECOND;
        cluster.servers().for_each(|server| cluster.start(server));
        cluster.until("all serve", |it| it.servers().all(|server| it.status(server).serving));
        for server in cluster.servers() {
            let lost_us = (cluster.time_us() + lead_us).checked_sub(cluster.status(server).time_us);
            assert!(lost_us.is_some_and(|us| us < EARLY_WAIT_US / 2), "{server}: {lost_us:?}");
        }
    }
}

#[test]
fn clocks_that_were_reset_and_are_put_right_during_an_outage_push_no_time() {
    let mut cluster = Cluster::new(1, 3);
    let mut restart_and_edit = |clock_error_us, shape| {
        cluster.servers().for_each(|server| cluster.crash(server));
        cluster.nodes.iter_mut().for_each(|node| node.clock_error_us = clock_error_us);
        cluster.servers().for_each(|server| cluster.start(server));
        cluster.until("it serves", |it| it.status(0).serving);
        let copy = cluster.open(0);
        let told_us = cluster.copies[copy].time_us;
        cluster.copies[copy].author(told_us, &create(shape, 0));
        cluster.sync(copy);
        cluster.run(SECOND);
        cluster.status(0).time_us - cluster.time_us()
    };
    restart_and_edit(YEAR, "A");
    restart_and_edit(0, "B");
    assert!(restart_and_edit(YEAR + 60 * SECOND, "C").abs_diff(YEAR + 60 * SECOND) < SECOND);
}

#[test]
fn clocks_that_are_set_back_are_followed() {
    let mut cluster = Cluster::new(3, 3);
    for error_us in [YEAR, 0] {
        cluster.nodes.iter_mut().for_each(|node| node.clock_error_us = error_us);
        cluster.run(SECOND);
        assert!(cluster.status(0).date_us.abs_diff(cluster.time_us() + error_us) < SECOND / 10);
    }
}

#[test]
fn a_clock_that_a_power_cut_has_reset_sets_no_site_back() {
    let mut cluster = Cluster::new(3, 3);
    cluster.nodes.iter_mut().for_each(|node| node.clock_error_us = YEAR);
    cluster.until("the time has moved", |it| it.status(0).time_us > it.time_us() + YEAR / 2);
    let copy = cluster.open(0);
    let told_us = cluster.status(0).time_us;
    cluster.copies[copy].author(told_us, &create("A", 0));
    cluster.until("it is settled", |it| {
        it.servers().map(|server| it.status(server)).all(|it| it.latest_us >= told_us && it.settled)
    });
    cluster.run(SECOND);
    cluster.servers().for_each(|server| cluster.crash(server));
    cluster.nodes.iter_mut().for_each(|node| node.clock_error_us = 2 * YEAR);
    cluster.nodes[0].clock_error_us = 0;
    [0, 1, 3, 4, 5].into_iter().for_each(|server| cluster.start(server));
    cluster.until("the site serves", |it| it.status(0).serving && it.status(1).serving);
    for server in [0, 1] {
        assert!(cluster.status(server).time_us.abs_diff(cluster.time_us() + 2 * YEAR) < SECOND);
    }
}

fn back_with_one_slow_clock(servers: &[usize]) -> Cluster {
    let mut cluster = Cluster::new(3, 3);
    cluster.servers().for_each(|server| cluster.crash(server));
    // A year passes, and the first server's clock stands still.
    cluster.nodes[1..].iter_mut().for_each(|node| node.clock_error_us = YEAR);
    servers.iter().for_each(|&server| cluster.start(server));
    cluster.until("the site serves", |it| it.status(0).serving && it.status(1).serving);
    cluster
}

#[test]
fn one_slow_clock_of_five_sets_no_site_back() {
    for servers in [[0, 1, 3, 4, 5], [0, 1, 3, 4, 6], [0, 1, 2, 3, 6]] {
        let cluster = back_with_one_slow_clock(&servers);
        for server in servers.into_iter().filter(|&it| cluster.status(it).serving) {
            let error_us = cluster.status(server).time_us.abs_diff(cluster.time_us() + YEAR);
            assert!(error_us < SECOND, "of {servers:?}, {server} follows the slow clock");
        }
    }
}

/// The limit: until then, this looks just like one clock at each site that is ahead.
#[test]
fn beside_no_other_sites_majority_it_sets_its_site_back_only_until_one_is_heard() {
    let mut cluster = back_with_one_slow_clock(&[0, 1, 3, 6]);
    assert!(cluster.status(1).time_us < cluster.time_us() + HOUR);
    cluster.start(4);
    cluster.run(SECOND);
    assert!(cluster.status(1).time_us.abs_diff(cluster.time_us() + YEAR) < SECOND);
}

#[test]
fn a_site_that_may_be_behind_holds_an_early_edit_until_most_clocks_are_heard() {
    let mut cluster = back_with_one_slow_clock(&[0, 1, 3, 6]);
    let [right, fast] = [1, 1].map(|server| cluster.open(server));
    let time_us = cluster.time_us() + YEAR;
    cluster.copies[right].author(time_us, &create("A", 0));
    cluster.copies[fast].author(time_us + HOUR, &create("B", 0));
    cluster.run(EARLY_WAIT_US + 5 * SECOND);
    for copy in [right, fast].map(|copy| &cluster.copies[copy]) {
        assert!(copy.early_us.is_some() && copy.waited_us < EARLY_WAIT_US, "it would be handed back");
    }
    [4, 5].into_iter().for_each(|server| cluster.start(server));
    cluster.until("the right clock's edit is saved", |it| it.copies[right].unsaved.is_empty());
    cluster.run(EARLY_WAIT_US + 5 * SECOND);
    assert!(cluster.copies[fast].waited_us >= EARLY_WAIT_US);
}

/// From seeds 2200200654 and 2200310455.
#[test]
fn it_does_not_wait_for_ever_for_the_clock_of_a_minority() {
    let mut cluster = Cluster::new(1, 3);
    cluster.servers().for_each(|server| cluster.crash(server));
    cluster.nodes[0].clock_error_us = YEAR;
    [0, 1].into_iter().for_each(|server| cluster.start(server));
    cluster.until("the site serves", |it| it.status(1).serving);
    let (copy, time_us) = (cluster.open(1), cluster.time_us() + YEAR);
    cluster.copies[copy].author(time_us, &create("A", 0));
    cluster.run(9 * 60 * SECOND);
    assert!(cluster.copies[copy].waited_us < EARLY_WAIT_US, "the third may only be slow to start");
    cluster.run(3 * 60 * SECOND);
    assert!(cluster.copies[copy].waited_us >= EARLY_WAIT_US, "it is still held");
    assert_eq!(cluster.copies[copy].unsaved.len(), 1);
}

/// From seed 207328267.
#[test]
fn one_slow_clock_beside_a_server_that_is_down_pushes_no_time() {
    let mut cluster = Cluster::new(2, 3);
    cluster.nodes.iter_mut().for_each(|node| node.clock_error_us = HOUR);
    cluster.nodes[2].clock_error_us = 0;
    cluster.crash(0);
    // No server that is left has heard the first one's clock.
    for server in 1..6 {
        cluster.crash(server);
        cluster.start(server);
        cluster.until("it votes", |it| it.status(server).voting && it.arbiter().is_some());
    }
    let copy = cluster.open(3);
    let told_us = cluster.copies[copy].time_us;
    cluster.copies[copy].author(told_us, &create("A", 0));
    cluster.run(10 * SECOND);
    cluster.start(0);
    cluster.run(SECOND);
    cluster.crash(1);
    cluster.start(1);
    cluster.run(5 * SECOND);
    for server in cluster.servers() {
        let error_us = cluster.status(server).time_us.abs_diff(cluster.time_us() + HOUR);
        assert!(error_us < SECOND, "the time at {server} is out by {error_us} µs");
    }
    let calendar = Calendar::of(cluster.server(3).register().unwrap());
    assert_eq!(calendar.date_us(told_us, cluster.status(3).date_us), told_us);
}

/// At a site of two, or of one survivor, that clock does set the date back.
#[test]
fn nor_does_one_that_sets_the_date_back() {
    let mut cluster = Cluster::new(2, 2);
    cluster.nodes[1..].iter_mut().for_each(|node| node.clock_error_us = HOUR);
    cluster.run(2 * SECOND);
    let copy = cluster.open(3);
    let told_us = cluster.copies[copy].time_us;
    cluster.copies[copy].author(told_us, &create("A", 0));
    cluster.run(10 * SECOND);
    cluster.nodes[0].clock_error_us = HOUR;
    cluster.servers().for_each(|server| cluster.crash(server));
    cluster.servers().for_each(|server| cluster.start(server));
    cluster.run(5 * SECOND);
    for server in cluster.servers() {
        let error_us = cluster.status(server).time_us.abs_diff(cluster.time_us() + HOUR);
        assert!(error_us < SECOND, "the time at {server} is out by {error_us} µs");
    }
}
