//! Of the terms of a sum, the one that was written longest ago gives way. So a change may decide what a later edit moves.

use loft_layout::{Attr, Layout, Priority};

/// Far enough to show through a shallow slope.
const PROBE_UM: i64 = 1_000_000;
/// What rounding may make of one distance.
const SLACK_UM: u64 = 10;

/// Whether moving some sources would move their `reach` otherwise, if some writes had their old priorities.
/// The layout begins and ends solved, and is as it was.
pub(super) fn would_go_otherwise(
    layout: &mut Layout,
    moved: &[Attr],
    reach: &[Attr],
    ranks: &[(Attr, Priority)],
) -> bool {
    let without = demoted(layout, ranks, |layout| distances(layout, moved, reach));
    distances(layout, moved, reach)
        .into_iter()
        .zip(without)
        .any(|(with, without)| with.abs_diff(without) > SLACK_UM)
}

/// Whether some sources would still be that with their old priorities. Then nothing goes otherwise.
pub(super) fn would_lead(layout: &mut Layout, ranks: &[(Attr, Priority)]) -> bool {
    demoted(layout, ranks, |layout| ranks.iter().all(|it| layout.raw().solver().is_source(it.0)))
}

fn demoted<T>(layout: &mut Layout, ranks: &[(Attr, Priority)], look: impl FnOnce(&mut Layout) -> T) -> T {
    let writes =
        ranks.iter().map(|&(attr, old)| (attr, (layout.raw().solver().written(attr).0, old))).collect();
    with_writes(layout, writes, look)
}

fn distances(layout: &mut Layout, moved: &[Attr], reach: &[Attr]) -> Vec<i64> {
    let read = |layout: &mut Layout| Vec::from_iter(reach.iter().map(|&it| layout.raw().solver().value(it)));
    let further = |&attr| {
        let (value, priority) = layout.raw().solver().written(attr);
        (attr, (value - PROBE_UM, priority))
    };
    let writes = moved.iter().map(further).collect();
    let after = with_writes(layout, writes, read);
    after.into_iter().zip(read(layout)).map(|(after, before)| after.saturating_sub(before)).collect()
}

fn with_writes<T>(
    layout: &mut Layout,
    mut writes: Vec<(Attr, (i64, Priority))>,
    look: impl FnOnce(&mut Layout) -> T,
) -> T {
    let mut swap = |layout: &mut Layout| {
        for (attr, write) in &mut writes {
            let (value, priority) = std::mem::replace(write, layout.raw().solver().written(*attr));
            layout.raw_mut().set_write(*attr, value, priority);
        }
        // An attribute may be there twice.
        writes.reverse();
        layout.solve();
    };
    swap(layout);
    let seen = look(layout);
    swap(layout);
    seen
}
