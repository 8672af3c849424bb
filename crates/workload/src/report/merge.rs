//! Merges the parts of one run. An edit's last copy is the last over all parts, so its time is worked out again
//! from the samples; every other figure belongs to one part, and adds up exactly.

use anyhow::{Context, Result, ensure};

use super::clocks::Clocks;
use super::part::{Counts, Part, Share, WINDOW_US};
use super::samples::{Class, is_kept};
use super::spread::{Reach, Tally};
use super::{Merged, Report};

impl Report {
    /// The report of a whole run, from all its parts in any order.
    pub fn merge(mut parts: Vec<Part>) -> Result<Report> {
        parts.sort_by_key(|part| part.share.index);
        check(&parts)?;
        let mut whole = Part::new(Share::WHOLE);
        whole.held_seqs =
            parts.iter().flat_map(|part| &part.saved_seqs).map(|(&writer, it)| (writer, it.seq)).collect();
        parts.iter().for_each(|part| add(&mut whole, part));

        let clocks = Clocks::estimate(&parts);
        let playing = || parts.iter().enumerate().filter(|(_, part)| part.counts.clients > 0);
        let stride = playing().map(|(_, part)| part.samples.stride()).max().unwrap_or(1);
        let (mut unmatched, mut spread) = (0, Tally::new(parts.len()));
        let sites = parts[0].sites.max(1) as usize;
        for (from, part) in playing() {
            for (writer, seq, _, origin) in part.samples.own().filter(|it| is_kept(it.0, it.1, stride)) {
                let mut reaches = Vec::new();
                for (to, other) in playing() {
                    let taken = |time_us| clocks.convert(from, to, time_us).saturating_sub(origin.due_us);
                    match other.samples.get(writer, seq) {
                        Some(seen) if seen.last_us == 0 => {}
                        Some(seen) => reaches.push(Reach {
                            part: to,
                            is_near: from % sites == to % sites,
                            first_us: (seen.first_us > 0).then(|| taken(seen.first_us)),
                            last_us: taken(seen.last_us),
                        }),
                        None => unmatched += 1,
                    }
                }
                let last_us = reaches.iter().map(|it| it.last_us).max().unwrap_or(0);
                whole.record_visible(origin, origin.due_us + last_us);
                if origin.class != Class::Late {
                    spread.add(&mut reaches);
                }
            }
        }

        if let [only] = &parts[..] {
            // It kept no samples, since it saw every last copy itself.
            (whole.visible, whole.ripple, whole.late) =
                (only.visible.clone(), only.ripple.clone(), only.late.clone());
            (whole.small, whole.large) = (only.small.clone(), only.large.clone());
        }
        let mut report = Report::of(&whole);
        // The sample may have missed the slowest edit, which is at least as slow as its own part saw it.
        for own in parts.iter().map(Report::of) {
            report.visible_ms.max = own.visible_ms.max.max(report.visible_ms.max);
            report.small_ms.max = own.small_ms.max.max(report.small_ms.max);
            report.large_ms.max = own.large_ms.max.max(report.large_ms.max);
            report.ripple_ms.max = own.ripple_ms.max.max(report.ripple_ms.max);
            report.late_ms.max = own.late_ms.max.max(report.late_ms.max);
        }
        report.merged =
            Some(Merged { parts: parts.len(), one_in: stride, unmatched, clock_ms: clocks.error() });
        report.spread = (sites > 1 && parts.len().is_multiple_of(sites)).then(|| spread.summary());
        Ok(report)
    }
}

fn check(parts: &[Part]) -> Result<()> {
    let first = parts.first().context("there are no parts to merge")?;
    for part in parts {
        let (a, b) = (first.share, part.share);
        ensure!(part.run == first.run && a.count == b.count, "parts {a} and {b} are from different runs");
        ensure!(part.script_hash == first.script_hash, "parts {a} and {b} played different scripts");
    }
    for index in 0..first.share.count {
        let (share, given) =
            (Share { index, ..first.share }, parts.iter().filter(|it| it.share.index == index));
        match given.count() {
            0 => anyhow::bail!("part {share} is missing"),
            given => ensure!(given == 1, "part {share} is given {given} times"),
        }
    }
    Ok(())
}

fn add(whole: &mut Part, part: &Part) {
    if part.counts.clients > 0 {
        whole.intersect_held(&part.held_seqs, |writer| part.share.vouches_for(writer));
    }
    add_counts(&mut whole.counts, &part.counts);
    for (sums, tally) in [(&mut whole.refusals, &part.refusals), (&mut whole.causes, &part.causes)] {
        tally.iter().for_each(|(name, count)| *sums.entry(name.clone()).or_default() += count);
    }
    whole.digests.extend(&part.digests);
    whole.violated = whole.violated.max(part.violated);
    whole.saved_seqs.extend(&part.saved_seqs);
    whole.local.add(&part.local);
    whole.saved.add(&part.saved);
    whole.verdict.add(&part.verdict);
    whole.join.add(&part.join);
    whole.open.add(&part.open);
    whole.memory.per_copy = whole.memory.per_copy.max(part.memory.per_copy);
    whole.memory.start += part.memory.start;
    whole.memory.end += part.memory.end;
    whole.memory.peak += part.memory.peak;
    for (index, window) in (0..).zip(&part.windows) {
        let sum = whole.window(index * WINDOW_US);
        sum.saved_max_us = sum.saved_max_us.max(window.saved_max_us);
        sum.verdict_max_us = sum.verdict_max_us.max(window.verdict_max_us);
        sum.disconnects += window.disconnects;
        sum.reloads += window.reloads;
        sum.memory_mb += window.memory_mb;
        sum.cpu_us += window.cpu_us;
    }
}

fn add_counts(sum: &mut Counts, counts: &Counts) {
    sum.clients += counts.clients;
    sum.edits += counts.edits;
    sum.refused += counts.refused;
    sum.unsaved += counts.unsaved;
    sum.rejected += counts.rejected;
    sum.dropped += counts.dropped;
    sum.reloads += counts.reloads;
    sum.disconnects += counts.disconnects;
    sum.unsynced += counts.unsynced;
    sum.gaps += counts.gaps;
    sum.mismatches += counts.mismatches;
}
