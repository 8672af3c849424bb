//! The live lane's part in an audit: bringing an understudy up to the live layout, and comparing the two.

use std::sync::Arc;

use loft_layout::{Edit, Layout, Understudy};

use super::{Failure, Finished, decode_ruling};
use crate::item::Item;

#[derive(Debug)]
pub(crate) enum AuditTask {
    Begin(Box<Understudy>),
    /// The next items that it lacks, in causal order, and whether its trailing copy had their verdicts.
    Replay {
        items: Vec<Arc<Item>>,
        are_judged: bool,
    },
    /// It has been given all that is visible.
    Compare {
        may_mend: bool,
    },
    Abandon,
}

impl AuditTask {
    pub(super) fn size_bytes(&self) -> usize {
        match self {
            AuditTask::Replay { items, .. } => items.iter().map(|item| item.size_bytes()).sum(),
            _ => 0,
        }
    }

    pub(super) fn run(
        self,
        understudy: &mut Option<Box<Understudy>>,
        live: &mut Layout,
    ) -> Result<Option<Finished>, Failure> {
        const NOT_BEGUN: &str = "no audit has begun";
        match self {
            AuditTask::Begin(new) => *understudy = Some(new),
            AuditTask::Replay { items, are_judged } => {
                let understudy = understudy.as_mut().expect(NOT_BEGUN);
                items.iter().try_for_each(|item| replay(understudy, item, are_judged))?;
            }
            AuditTask::Compare { may_mend } => {
                let differed = understudy.take().expect(NOT_BEGUN).mend(live, may_mend);
                return Ok(Some(Finished::Compared { differed }));
            }
            AuditTask::Abandon => *understudy = None,
        }
        Ok(None)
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
        Item::Ruling(decision) => understudy.apply_ruling(&decode_ruling(&decision.ruling)?),
    }
    Ok(())
}
