//! A lane's part in a [rebuild](crate::forks::Rebuild): bringing an understudy up to what is visible.

use std::sync::Arc;

use loft_layout::{Edit, Understudy};

use super::{Failure, decode_ruling};
use crate::item::Item;

pub(super) const NOT_BEGUN: &str = "no rebuild has begun";

#[derive(Debug)]
pub(crate) enum RebuildTask {
    Begin(Box<Understudy>),
    /// The next items that it lacks, in causal order, and whether its trailing copy had their verdicts.
    Replay {
        items: Vec<Arc<Item>>,
        are_judged: bool,
    },
}

impl RebuildTask {
    pub(super) fn size_bytes(&self) -> usize {
        match self {
            RebuildTask::Begin(_) => 0,
            RebuildTask::Replay { items, .. } => items.iter().map(|item| item.size_bytes()).sum(),
        }
    }

    pub(super) fn run(self, understudy: &mut Option<Box<Understudy>>) -> Result<(), Failure> {
        match self {
            RebuildTask::Begin(new) => *understudy = Some(new),
            RebuildTask::Replay { items, are_judged } => {
                let understudy = understudy.as_mut().expect(NOT_BEGUN);
                items.iter().try_for_each(|item| replay(understudy, item, are_judged))?;
            }
        }
        Ok(())
    }
}

fn replay(understudy: &mut Understudy, item: &Item, is_judged: bool) -> Result<(), Failure> {
    match item {
        Item::Batch(batch) => {
            for entry in &batch.edits {
                let edit = Edit::decode(&entry.bytes)?;
                if is_judged { understudy.apply_judged(edit) } else { understudy.apply(edit) }
            }
        }
        Item::Ruling(decision) => _ = understudy.layout_mut().apply_ruling(&decode_ruling(&decision.ruling)?),
    }
    Ok(())
}
