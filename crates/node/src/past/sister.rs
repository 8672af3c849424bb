//! Making a new layout's seed from another layout's release, and ridding an older sister of its hidden values.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use loft_api::Problem;
use loft_directory::Seeding;
use loft_layout::{Edit, Layout, Op, Ruling, Writer};
use loft_record::Record;
use loft_server::{Register, RegisterError, Seed};
use loft_wire::{StreamId, Vector};

use super::inspect;
use crate::process::Node;

/// Where the register has the time of the last edit that came with the release. A backup takes that along.
pub(super) const KEY: &str = "sister/inherited-until";
/// Where the register says that the layout holds none of another's hidden values. A backup takes that along too.
const FORGOTTEN_KEY: &str = "upgrade/hidden-values";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Edits up to this time were made in another layout, whose users are not named here.
pub(super) fn inherited_us(register: &Register) -> u64 {
    register.get(KEY).and_then(|it| serde_json::from_slice(&it.value).ok()).unwrap_or_default()
}

/// It has the release's state, and no freezes, comments, branches, history, releases or inboxes.
pub fn seed_of_release(snapshot: &[u8], is_bare: bool, seeding: &Seeding) -> Result<Seed> {
    let (mut layout, mut records) = (thawed(Layout::load(snapshot)?), vec![crate::open_ends::done()]);
    if is_bare {
        layout.forget_unshown();
        records.push((KEY.into(), layout.latest_time().to_string().into()));
    }
    let id = seeding.is_by_each().then(|| Seed::short_hash(&layout.digest()));
    Seed::new(id, 1, &layout, Record::default(), records.into_iter()).map_err(anyhow::Error::msg)
}

/// None of a sister's blocks has gone to fabrication.
fn thawed(mut layout: Layout) -> Layout {
    layout.clear_posts();
    let writer = Writer::from_random(1);
    for thaw in Vec::from_iter(layout.freezes().map(|it| it.thaw())) {
        let (seq, time) = (layout.last_seq(writer) + 1, layout.latest_time() + 1);
        layout.apply(&Edit { writer, seq, time, ops: vec![Op::Thaw(thaw.into())] });
    }
    let verdicts = layout.judge_after(&[]);
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    layout.solve();
    layout
}

/// The record which says so.
pub(super) fn forgotten() -> (String, Bytes) {
    (FORGOTTEN_KEY.into(), "true".into())
}

/// The id of the layout's seed, unless it is known to hold no inherited hidden values. One that began with nothing has no seed.
/// A restore gives a new one, so only its history tells a restored sister.
pub(super) fn doubtful_seed(register: &Register) -> Option<u64> {
    Seed::id_in(register).filter(|_| [KEY, FORGOTTEN_KEY].iter().all(|key| register.get(key).is_none()))
}

/// In a layout that may have begun with hidden values, runs until the arbiter has seen to that.
pub(super) async fn forget_once(node: Arc<Node>) {
    loop {
        let look = inspect(&node, |server| {
            let stream = |run| StreamId { server: 0, run };
            let seed = doubtful_seed(server.register()?).map(stream).map(|stream| {
                let mut seed = Vector::default();
                seed.advance(stream, server.extent().0.get(stream));
                seed
            });
            Some((seed, server.is_arbiter()))
        });
        match look.await {
            Ok(Some((None, _))) => return,
            Ok(Some((Some(seed), true))) if !node.gate.guarded().is_archived => {
                _ = forget_inherited(&node, &seed).await
            }
            _ => {}
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// What a sister has inherited is from before its history. This needs level 8, and the history's beginning.
async fn forget_inherited(node: &Arc<Node>, seed: &Vector) -> Result<(), Problem> {
    let (live, stores) = (crate::live::of(node), node.past.stores()?);
    if !live.read(|layout| layout.raw().may_record_ranks()).await? {
        return Ok(());
    }
    let has_beginning = stores.history.missing(seed).is_empty();
    match stores.history.forgotten_us() {
        Some(until_us) => {
            let count = live.forget_hidden(until_us).await?;
            tracing::info!("rewrote {count} hidden values from before the layout's history");
        }
        None if has_beginning => {}
        None => return Ok(()),
    }
    let (key, value) = forgotten();
    let done = |it: &Register| Ok::<_, RegisterError>(vec![it.replacing(&key, Some(value.clone()))]);
    _ = node.register.update(done).await;
    Ok(())
}
