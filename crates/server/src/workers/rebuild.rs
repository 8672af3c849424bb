//! A lane's part in a [rebuild](crate::forks::Rebuild): bringing an understudy up to what is visible.

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Edit, Ruling};
use loft_settlement::Understudy;

use super::Failure;
use crate::item::{ENTRY_BYTES, Item};

pub(super) const NOT_BEGUN: &str = "no rebuild has begun";

#[derive(Debug)]
pub(crate) enum RebuildTask {
    Begin(Box<Understudy>),
    /// The next edits, which depend on none that come later, and whether its trailing copy had their verdicts.
    Edits {
        edits: Vec<Bytes>,
        are_judged: bool,
    },
    Ruling(Arc<Item>),
}

impl RebuildTask {
    pub(super) fn size_bytes(&self) -> usize {
        match self {
            RebuildTask::Begin(_) => 0,
            RebuildTask::Edits { edits, .. } => edits.iter().map(|edit| ENTRY_BYTES + edit.len()).sum(),
            RebuildTask::Ruling(item) => item.size_bytes(),
        }
    }

    pub(super) fn run(self, understudy: &mut Option<Box<Understudy>>) -> Result<(), Failure> {
        match self {
            RebuildTask::Begin(new) => *understudy = Some(new),
            RebuildTask::Edits { edits, are_judged } => {
                let understudy = understudy.as_mut().expect(NOT_BEGUN);
                let mut edits =
                    edits.iter().map(|bytes| Edit::decode(bytes)).collect::<Result<Vec<_>, _>>()?;
                edits.sort_by_key(Edit::priority);
                for edit in edits {
                    if are_judged { understudy.apply_judged(edit) } else { understudy.apply(edit) }
                }
            }
            RebuildTask::Ruling(item) => {
                if let Item::Ruling(decision) = &*item {
                    let layout = understudy.as_mut().expect(NOT_BEGUN).layout_mut();
                    layout.apply_ruling(&Ruling::decode(&decision.ruling)?);
                }
            }
        }
        Ok(())
    }
}
