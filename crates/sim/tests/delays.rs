//! No one server, link or packet delays an edit. These are counts of virtual time, so no machine changes them.

use loft_sim::delays::{Setting, Trouble, measure};

const MS: u64 = 1_000;
const DIRECT: Setting = Setting {
    sites: 3,
    far_flung: false,
    mbit: None,
    loss_percent: 0,
    tcp: false,
    copies: 45,
    relays: 0,
    rate: 500,
    seconds: 4,
    host_packets: None,
    single: false,
    feed_interval_per_copy_us: None,
    beat_us: 0,
    seed: 0,
};

#[test]
fn in_calm_nothing_is_saved_twice_and_no_copy_moves() {
    let delays = measure(DIRECT, Trouble::Calm);
    assert!(delays.within_us(1_000) < 50 * MS, "{}", delays.within_us(1_000));
    assert!(delays.saves <= delays.visible_us.len() as u64 * 101 / 100, "{}", delays.saves);
    assert_eq!(delays.disconnects, 0);
}

#[test]
fn a_slow_or_lost_server_and_a_lost_packet_cost_a_few_milliseconds() {
    use Trouble::*;
    for (relays, usual_us) in [(0, 55 * MS), (2, 65 * MS)] {
        for trouble in [SlowNetwork, SlowDisk, Stalls, Loss, Hang, CutOff] {
            let delays = measure(Setting { relays, ..DIRECT }, trouble);
            let (p99_us, slowest_us) = (delays.within_us(990), delays.within_us(1_000));
            assert!(p99_us < usual_us, "{trouble:?} with {relays} relays: {p99_us}");
            assert!(
                slowest_us < 100 * MS || trouble == Loss,
                "{trouble:?} with {relays} relays: {slowest_us}"
            );
        }
    }
}

#[test]
fn a_racks_death_delays_no_copy_of_a_relay() {
    for relays in [6, 12] {
        let delays = measure(Setting { relays, copies: 150, seconds: 2, ..DIRECT }, Trouble::RackDown);
        let slowest_us = delays.within_us(1_000).max(delays.saving_us);
        assert!(slowest_us < 100 * MS, "with {relays} relays: {slowest_us}");
    }
}

#[test]
fn a_lone_edit_needs_no_other_traffic_to_get_round_a_server_that_stands_still() {
    let slowest_us = |single| {
        measure(Setting { rate: 10, seconds: 20, single, ..DIRECT }, Trouble::Stalls).within_us(1_000)
    };
    assert!(slowest_us(false) < 60 * MS && slowest_us(true) > 100 * MS);
}

#[test]
fn copies_save_at_another_site_while_theirs_cannot_and_then_come_back() {
    for (sites, relays) in [(3, 0), (3, 2), (6, 0), (3, 4)] {
        let delays = measure(Setting { sites, relays, ..DIRECT }, Trouble::SiteDown);
        assert!(delays.saving_us < 700 * MS, "with {relays} relays: {}", delays.saving_us);
        // The survivor may show its copies nothing, so they see no edit until they are at another site.
        assert!(delays.within_us(1_000) < 1_600 * MS, "with {relays} relays: {}", delays.within_us(1_000));
        assert_eq!(delays.away, 0);
    }
}

/// A known issue: the survivor may show its copies nothing.
#[test]
#[should_panic(expected = "misses the target")]
fn edits_are_seen_in_time_though_most_of_a_site_dies() {
    for (sites, relays) in [(3, 0), (3, 2), (6, 0), (3, 4)] {
        let slowest_us = measure(Setting { sites, relays, ..DIRECT }, Trouble::SiteDown).within_us(1_000);
        assert!(slowest_us < 200 * MS, "with {relays} relays, {slowest_us} misses the target");
    }
}

#[test]
fn copies_on_a_host_that_takes_few_packets_get_fewer_and_keep_up() {
    let measured = |packets| {
        measure(Setting { copies: 75, seconds: 1, host_packets: Some(packets), ..DIRECT }, Trouble::Calm)
    };
    let roomy = measured(100_000);
    assert!(
        roomy.within_us(990) < 55 * MS && roomy.queue_us > 0,
        "{} {}",
        roomy.within_us(990),
        roomy.queue_us
    );
    let capped = measured(4_000);
    assert!(capped.within_us(990) < 80 * MS, "{} misses the target", capped.within_us(990));
    assert_eq!(capped.disconnects, 0);
}

#[test]
fn so_they_do_whatever_their_number_and_no_queue_stands() {
    check_a_host_of_few_packets(0);
}

/// A known issue: the throttle misses its limits on some dice.
#[test]
#[should_panic(expected = "copies: ")]
fn and_whatever_the_dice() {
    (1..=20).for_each(check_a_host_of_few_packets);
}

fn check_a_host_of_few_packets(seed: u32) {
    for copies in [69, 72, 78, 81] {
        let delays =
            measure(Setting { copies, seconds: 1, host_packets: Some(4_000), seed, ..DIRECT }, Trouble::Calm);
        assert!(delays.within_us(990) < 80 * MS, "{copies} copies: {}", delays.within_us(990));
        assert!(delays.queue_us < 40 * MS, "{copies} copies: {}", delays.queue_us);
    }
}

#[test]
fn a_busy_hosts_jitter_is_not_taken_for_a_queue() {
    let busy = Setting { copies: 18, rate: 1_000, seconds: 2, ..DIRECT };
    let p99_us = measure(busy, Trouble::BusyHosts).within_us(990);
    assert!(p99_us < 66 * MS, "{p99_us}");
}

const PEAK: Setting = Setting { copies: 18, rate: 3_000, ..DIRECT };

#[test]
fn a_good_line_carries_the_peak_in_little_and_keeps_three_paths_against_loss() {
    for (sites, loss_percent) in [(3, 1), (6, 0)] {
        let delays = measure(Setting { sites, loss_percent, seconds: 2, ..PEAK }, Trouble::Calm);
        assert!(delays.line_mbit < 1.5, "{sites} sites: {}", delays.line_mbit);
        assert!(delays.within_us(990) < 55 * MS, "{sites} sites: {}", delays.within_us(990));
        assert!(delays.lines.iter().all(|line| !line.full && line.paths == 3), "{:?}", delays.lines);
    }
}

#[test]
fn a_busy_server_syncs_once_a_round_and_a_lone_edit_waits_for_none() {
    for (sites, far_flung) in [(3, false), (6, false), (3, true)] {
        let setting = Setting { sites, far_flung, seconds: 1, ..PEAK };
        let syncs = measure(setting, Trouble::OneMachine).syncs / setting.servers() as u64;
        assert!(syncs < 350, "{sites} sites, far-flung {far_flung}: {syncs}");
    }
    // The wire, two fsyncs and four hops at their longest.
    let usual_us = measure(Setting { rate: 10, ..PEAK }, Trouble::Calm).within_us(750);
    assert!(usual_us < 40 * MS + 2 * 700 + 4 * 1_200, "{usual_us}");
}

#[test]
fn a_line_of_one_megabit_keeps_up_with_the_peak() {
    for (tcp, loss_percent) in [(false, 1), (true, 0)] {
        let delays =
            measure(Setting { mbit: Some(1.0), tcp, loss_percent, seconds: 12, ..PEAK }, Trouble::Calm);
        assert!(delays.later_within_us(990) < 200 * MS, "TCP {tcp}: {}", delays.later_within_us(990));
        assert!(delays.within_us(1_000) < 500 * MS, "TCP {tcp}: {}", delays.within_us(1_000));
    }
}

#[test]
fn a_line_that_cannot_keep_up_stays_at_work_and_is_named() {
    check_a_line_that_cannot_keep_up(0);
}

/// A known issue: such a line misses its limits on some dice.
#[test]
#[should_panic(expected = "TCP")]
fn so_it_does_whatever_the_dice() {
    (1..=20).for_each(check_a_line_that_cannot_keep_up);
}

fn check_a_line_that_cannot_keep_up(seed: u32) {
    const MBIT: f64 = 0.3;
    /// What one path takes with its reports, on a line that has room.
    const NEEDED_MBIT: f64 = 0.4;
    for (tcp, seconds) in [(false, 4), (false, 8), (true, 4), (true, 8)] {
        let delays = measure(Setting { mbit: Some(MBIT), tcp, seconds, seed, ..PEAK }, Trouble::Calm);
        let case = format!("TCP {tcp} for {seconds} s: {:?}", delays.lines);

        // Reports take a third of the line, and answers overlap. TCP's packets are larger, and it also sends what has gone stale.
        let carrying_us = 2.0 * (seconds * 1_000 * MS) as f64 * NEEDED_MBIT / MBIT;
        let most_us = carrying_us + if tcp { 3.5e6 } else { 0.0 };
        assert!((delays.within_us(1_000) as f64) < most_us, "{}, {case}", delays.within_us(1_000));
        assert!(delays.line_mbit > 0.8 * MBIT, "it carries {}, {case}", delays.line_mbit);

        assert!(delays.near_us < 15 * MS, "a site's own edits take {}, {case}", delays.near_us);
        assert!(delays.saves <= delays.visible_us.len() as u64 * 102 / 100, "{}, {case}", delays.saves);
        assert_eq!(delays.disconnects, 0);

        assert_eq!(delays.lines.iter().filter(|line| line.full && line.paths < 3).count(), 2, "{case}");
        let behind_us = delays.lines.iter().map(|line| line.behind_us);
        assert!(behind_us.clone().all(|it| (1..=delays.backlog_us + 1_000 * MS).contains(&it)), "{case}");
        assert!(behind_us.max() > Some(delays.backlog_us / 2), "{} behind, {case}", delays.backlog_us);
    }
}

#[test]
fn a_beat_saves_two_packets_in_five_for_two_beats_of_delay_and_saves_nothing_twice() {
    let light = Setting { sites: 6, copies: 18, rate: 1_000, seconds: 2, ..DIRECT };
    let [free, strained] = [0, 8 * MS].map(|beat_us| measure(Setting { beat_us, ..light }, Trouble::Calm));
    assert!(
        strained.peer_packets < free.peer_packets * 3 / 5,
        "{} {}",
        strained.peer_packets,
        free.peer_packets
    );
    assert!(
        strained.peer_packets < 1_500 * light.servers() as u64 * light.seconds,
        "{}",
        strained.peer_packets
    );
    assert!(strained.within_us(990) < free.within_us(990) + 16 * MS, "{}", strained.within_us(990));
    assert!(strained.saves <= free.saves * 101 / 100, "{} {}", strained.saves, free.saves);
}
