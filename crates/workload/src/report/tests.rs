//! Reports of made-up runs, whose true latencies and clocks are known.

use super::part::Saved;
use super::samples::{Class, Origin, Sample, Samples, is_kept};
use super::*;

/// How long an edit takes to the first and the last copy of another part.
fn travel_us(from: u64, to: u64, seq: u64) -> (u64, u64) {
    let is_slow = from == 0 && to == 2 && seq % 50 == 7;
    (40_000 + seq % 13 * 200, if is_slow { 200_000 } else { 45_000 })
}

/// Three parts of one writer each, making an edit every 10 ms. `clock` reads a true time on a part's clock.
fn parts(edits: u64, budgets: [usize; 3], clock: impl Fn(u64, u64) -> u64) -> Vec<Part> {
    let part = |index: u64| {
        let mut part = Part::new(Share { index: index as u32, count: 3 });
        part.samples = Samples::new(budgets[index as usize]);
        part.counts = Counts { clients: 1, edits, ..Counts::default() };
        part.digests.insert([7; 32]);
        part.saved_seqs.insert(index, Saved { seq: edits, may_be_retired: false });
        part.held_seqs = (0..3).map(|writer| (writer, edits)).collect();
        for (seq, writer) in (1..=edits).flat_map(|seq| (0..3).map(move |writer| (seq, writer))) {
            let after = |delay_us: u64| clock(index, seq * 10_000 + delay_us);
            let (first_us, last_us) = travel_us(writer, index, seq);
            let origin = Origin { due_us: after(0), issued_us: after(0), class: Class::Ordinary };
            let mut sample = Sample { first_us: after(first_us), last_us: after(last_us), origin: None };
            if writer == index {
                sample = Sample { first_us: 0, last_us: after(1000), origin: Some(origin) };
                part.record_visible(origin, sample.last_us);
            }
            part.samples.offer(writer, seq, sample);
        }
        Part::decode(&part.encode()).unwrap()
    };
    (0..3).map(part).collect()
}

fn simple_parts() -> Vec<Part> {
    parts(100, [1000; 3], |_, time_us| time_us)
}

fn assert_near(value: f64, expected: f64, within: f64) {
    assert!((value - expected).abs() <= within, "{value} is not within {within} of {expected}");
}

#[test]
fn percentiles_are_those_of_the_values() {
    let mut part = Part::new(Share::WHOLE);
    (1..=10_000).for_each(|step| part.saved.record(step * 100));
    let Summary { n, p50, p99, p999, max } = Report::of(&Part::decode(&part.encode()).unwrap()).saved_ms;
    assert_eq!(n, 10_000);
    for (value, truth) in [(p50, 500.0), (p99, 990.0), (p999, 999.0), (max, 1000.0)] {
        assert!((truth..=truth * 1.001).contains(&value), "{value} for {truth}");
    }
}

#[test]
fn the_result_of_a_run_in_one_part_keeps_its_last_copy_times() {
    let mut part = Part::new(Share::WHOLE);
    part.record_visible(Origin { due_us: 1_000, issued_us: 1_000, class: Class::Ripple }, 46_000);
    let report = Report::merge(vec![Part::decode(&part.encode()).unwrap()]).unwrap();
    assert_eq!((report.visible_ms.n, report.ripple_ms.n), (1, 1));
    assert_near(report.visible_ms.p50, 45.0, 0.1);
}

#[test]
fn small_and_large_edits_are_timed_apart() {
    let mut part = Part::new(Share::WHOLE);
    let classes = [Class::Ordinary, Class::Large, Class::Ripple, Class::Late];
    for (class, last_us) in classes.into_iter().zip([45_000, 300_000, 80_000, 900_000]) {
        part.record_visible(Origin { due_us: 0, issued_us: 0, class }, last_us);
    }
    let report = Report::merge(vec![Part::decode(&part.encode()).unwrap()]).unwrap();
    assert_eq!((report.visible_ms.n, report.small_ms.n, report.large_ms.n), (3, 1, 2));
    assert_near(report.small_ms.max, 45.0, 0.1);
    assert_near(report.large_ms.max, 300.0, 0.5);
}

#[test]
fn a_merge_finds_the_last_copy_across_unequal_clocks() {
    let leads_us = [0, 37_000, 9_000];
    let report =
        Report::merge(parts(3000, [10_000; 3], |part, time_us| time_us + leads_us[part as usize])).unwrap();
    let merged = report.merged.as_ref().unwrap();
    assert_eq!((report.visible_ms.n, merged.one_in, merged.unmatched), (9000, 1, 0));
    // One edit in 150 is slow.
    assert_near(report.visible_ms.p99, 45.0, 0.1);
    assert_near(report.visible_ms.p999, 200.0, 0.3);
    assert_near(merged.clock_ms.offset, 37.0, 0.05);
    assert_near(merged.clock_ms.bound, 40.0, 1.1);
    assert_near(merged.clock_ms.residual, 0.0, 0.05);
    assert_eq!(report.failures(), [""; 0]);
}

#[test]
fn a_merge_says_how_edits_spread_and_which_part_came_last() {
    let mut parts = parts(3000, [10_000; 3], |part, time_us| time_us + 9_000 * part);
    parts.iter_mut().for_each(|part| part.sites = 3);
    let Spread { near_ms, far_ms, parts } = Report::merge(parts).unwrap().spread.unwrap();
    assert_eq!((near_ms.first.n, near_ms.last.n, far_ms.first.n), (0, 9000, 9000));
    assert_near(near_ms.last.max, 1.0, 0.05);
    assert_near(far_ms.first.p50, 41.2, 0.1);
    // The slow edits are slow on one of the two far parts.
    assert_near(far_ms.half.max, 45.0, 0.1);
    assert_near(far_ms.most.max, 200.0, 0.3);
    assert_eq!(parts.iter().map(|it| it.was_last).sum::<u64>(), 9000);
    assert_eq!(Vec::from_iter(parts.iter().map(|it| it.within_ms.max > 150.0)), [false, false, true]);
}

#[test]
fn an_hour_is_sampled_within_its_budget_and_drift_is_followed() {
    // 30 parts in a million make 108 ms in the hour.
    let parts =
        parts(360_000, [20_000, 9000, 40_000], |part, time_us| time_us + part * time_us * 15 / 1_000_000);
    assert!(parts[1].encode().len() < 9000 * 8);
    let report = Report::merge(parts).unwrap();
    assert_eq!(report.merged.unwrap().one_in, 128);
    assert_near(report.visible_ms.n as f64, 3.0 * 360_000.0 / 128.0, 1.5);
    assert_near(report.visible_ms.p50, 45.0, 1.0);
    assert_near(report.visible_ms.p99, 45.0, 1.0);
}

#[test]
fn a_saved_edit_that_another_part_lacks_fails_the_run() {
    let mut parts = simple_parts();
    parts[2].held_seqs.insert(0, 97);
    parts[1].held_seqs.remove(&2);
    assert!(parts.iter().all(|part| Report::of(part).lost == 0));
    assert_eq!(Report::merge(parts).unwrap().failures(), ["103 saved edits are missing from a final copy"]);
}

#[test]
fn each_broken_promise_fails_the_run() {
    let plants: [fn(&mut Part); 7] = [
        |part| part.counts.unsaved = 1,
        |part| part.counts.refused = 15,
        |part| part.counts.unsynced = 1,
        |part| part.counts.gaps = 1,
        |part| part.counts.mismatches = 1,
        |part| part.violated = 1,
        |part| part.digests = [[8; 32]].into(),
    ];
    for plant in plants {
        let mut parts = simple_parts();
        plant(&mut parts[1]);
        assert_eq!(Report::merge(parts).unwrap().failures().len(), 1);
    }
}

#[test]
fn parts_that_are_not_one_whole_run_are_refused() {
    let error = |change: fn(&mut Vec<Part>)| {
        let mut parts = simple_parts();
        change(&mut parts);
        Report::merge(parts).unwrap_err().to_string()
    };
    assert_eq!(error(|parts| parts.truncate(2)), "part 2/3 is missing");
    assert_eq!(error(|parts| parts.push(parts[1].clone())), "part 1/3 is given 2 times");
    assert_eq!(error(|parts| parts[1].run = 5), "parts 0/3 and 1/3 are from different runs");
    assert_eq!(error(|parts| parts[2].script_hash[0] = 1), "parts 0/3 and 2/3 played different scripts");
    let bytes = simple_parts()[0].encode();
    assert!(Part::decode(&bytes[..bytes.len() - 1]).is_err());
}

/// A minute of 4,000 writers at 8 sites, as one of 1,000 parts saw it. Site `s` has its clock `3 * s` ms ahead. The
/// edits of the run's fifth and sixth second reach part 700 late.
fn one_of_a_thousand(index: u32) -> Part {
    const EDITS: u64 = 450;
    let mut part = Part { sites: 8, ..Part::new(Share { index, count: 1_000 }) };
    part.counts = Counts { clients: 4, edits: 4 * EDITS, ..Counts::default() };
    part.digests.insert([7; 32]);
    part.samples.start_at_stride(128);
    for client in 0..4_000u64 {
        let writer = blake3::hash(&client.to_le_bytes()).as_bytes()[..6]
            .iter()
            .fold(0, |sum, &it| sum << 8 | u64::from(it));
        let is_own = client % 1_000 == u64::from(index);
        part.held_seqs.insert(writer, EDITS);
        part.saved_seqs.extend(is_own.then_some((writer, Saved { seq: EDITS, may_be_retired: false })));
        // An edit that is not kept at a stride of 128 will not be at the final one.
        for seq in (1..=EDITS).filter(|&seq| is_own || is_kept(writer, seq, 128)) {
            let due_us = seq * 133_000 + client * 30;
            let after = |delay_us: u64| due_us + delay_us + u64::from(index % 8) * 3_000;
            let travel_us =
                if client % 8 == u64::from(index % 8) { 2_000 } else { 45_000 } + (seq + client) % 9 * 100;
            let late_us = if index == 700 && due_us / 2_000_000 == 2 { 100_000 } else { 0 };
            let origin =
                is_own.then_some(Origin { due_us: after(0), issued_us: after(0), class: Class::Ordinary });
            if is_own {
                for latencies in [&mut part.local, &mut part.saved, &mut part.visible] {
                    latencies.record(1_000 + due_us % 40_009);
                }
            }
            part.samples.offer(
                writer,
                seq,
                Sample { first_us: after(travel_us), last_us: after(travel_us + late_us), origin },
            );
        }
    }
    part
}

#[test]
fn a_thousand_parts_fit_in_64_mib_and_show_one_slow_moment_at_one_machine() {
    let files: Vec<_> = (0..1_000).map(|index| one_of_a_thousand(index).encode()).collect();
    let size_bytes: usize = files.iter().map(Vec::len).sum();
    assert!(size_bytes < 56 << 20, "{size_bytes}");
    let mut parts: Vec<_> = files.iter().map(|file| Part::decode(file).unwrap()).collect();
    let lacking = parts[321]
        .held_seqs
        .iter_mut()
        .find(|(writer, _)| Share { index: 321, count: 1_000 }.vouches_for(**writer));
    *lacking.unwrap().1 -= 2;
    let report = Report::merge(parts).unwrap();
    let merged = report.merged.as_ref().unwrap();
    assert!(report.visible_ms.n >= 1_500 && merged.unmatched == 0, "{:?} {merged:?}", report.visible_ms);
    assert_near(report.visible_ms.p50, 45.4, 0.5);
    assert_near(report.visible_ms.p99, 145.4, 1.0);
    assert_near(merged.clock_ms.offset, 21.0, 0.5);
    assert_eq!(report.failures(), ["2 saved edits are missing from a final copy"]);
}

#[test]
fn the_results_of_64_parts_with_4000_writers_stay_small_even_when_every_edit_is_seconds_late() {
    let mut part = Part::new(Share { index: 5, count: 64 });
    let writers = || (1..=4_000u64).map(|index| (index, (1 << 47) + index * 0x1234_5677));
    let mut largest_bytes = 0;
    for seq in 1..=110 {
        for (index, writer) in writers() {
            let due_us = seq * 1_300_000 + index * 300;
            let origin = Origin { due_us, issued_us: due_us + 200_000, class: Class::Ordinary };
            let (first_us, last_us) = (due_us + 500_000, due_us + 3_000_000);
            part.samples.offer(
                writer,
                seq,
                Sample { first_us, last_us, origin: (index % 64 == 5).then_some(origin) },
            );
            part.held_seqs.insert(writer, seq);
        }
        largest_bytes = part.encode().len().max(largest_bytes);
    }
    assert!(part.samples.stride() > 2, "the budget was filled more than once");
    assert!(64 * largest_bytes < 60_000_000, "{largest_bytes}");
}
