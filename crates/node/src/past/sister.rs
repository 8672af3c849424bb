//! Making a new layout's data folders from another layout's release.

use std::path::Path;

use anyhow::Result;

use loft_cluster::ClusterFile;
use loft_history::{History, Limits};
use loft_layout::{Edit, Layout, Op, Ruling, Writer};
use loft_record::Record;
use loft_server::{Register, Seed};
use loft_store::{Folder, Store};

use crate::members::identity;

/// Where the register has the time of the last edit that came with the release. A backup takes that along.
pub(super) const KEY: &str = "sister/inherited-until";

/// Edits up to this time were made in another layout, whose users are not named here.
pub(super) fn inherited_us(register: &Register) -> u64 {
    register.get(KEY).and_then(|it| serde_json::from_slice(&it.value).ok()).unwrap_or_default()
}

/// The folder of one server. It has the release's state, and no freezes, comments, branches, history, releases or inboxes.
pub fn create_folder_from(
    snapshot: &[u8],
    is_bare: bool,
    cluster: &ClusterFile,
    name: &str,
    dir: &Path,
) -> Result<()> {
    let (mut layout, mut records) = (thawed(Layout::load(snapshot)?), vec![crate::open_ends::done()]);
    if is_bare {
        layout.forget_unshown();
        records.push((KEY.into(), layout.latest_time().to_string().into()));
    }
    let id = u64::from_le_bytes(*layout.digest().first_chunk().expect("a digest is longer")).max(1);
    let seed =
        Seed::new(id, 1, &layout, Record::default(), records.into_iter()).map_err(anyhow::Error::msg)?;
    Store::create_with(Folder::lock(dir)?, &identity(cluster, name), |store| {
        seed.plant(store)?;
        Ok(History::open(dir, Limits::within(u64::MAX))?.begin_at(&layout, seed.vector())?)
    })
}

/// None of a sister's blocks has gone to fabrication. Every server comes to the same state.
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
