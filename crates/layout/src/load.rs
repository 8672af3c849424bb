//! The steps of an import that arrives behind a [curtain](crate::curtains).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{DecodeError, Edit, Id, Op, Priority, Ref, Run, Writer, WrittenBy};

/// One step. Each is an edit, but for `Raise`, which starts one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ImportStep {
    /// Makes a curtain for its writer.
    Lower,
    /// Adds to what is behind an own curtain.
    Load(Id, Box<Load>),
    /// Raises it. The rest of its batch stands or falls with that. With the flag, which needs level 7, its ties are dormant until then.
    Raise(Id, bool),
    /// Abandons a curtain.
    Abandon(Id),
    /// Takes away a curtain that is raised, or so many of the shapes behind one that is abandoned.
    Sweep(Id, usize),
    /// Keeps another writer's import from being accepted from now on, though it may not have arrived. It needs level 7, and is
    /// its own writer's last edit.
    Withdraw(Writer),
}

/// An edit that was rehearsed on a clone of the layout, where each load was made one microsecond after the last.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Load {
    /// That edit, which has no [start](Op::Start).
    pub rehearsed: Arc<[u8]>,
    /// The places of those of its ops that cannot be hidden, and are left to the import's last edit.
    pub withheld: Vec<usize>,
    /// The times that the loads before it have really been given.
    pub times: Vec<u64>,
    /// What its import [leaves off](crate::Request::LeaveOff).
    pub left_off: Vec<crate::Reading>,
}

impl std::fmt::Debug for Load {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "number {}", self.times.len() + 1)
    }
}

impl Load {
    /// Its ops, as those of the edit with this priority. They keep their places, and name only what the import has made.
    pub fn ops(&self, here: Priority) -> Result<Vec<Op>, DecodeError> {
        let mut edit = Edit::decode(&self.rehearsed)?;
        let (then, first_us) = (edit.priority(), edit.time - self.times.len() as u64);
        let moved = |target: &mut Ref| {
            let id = target.resolve(then);
            let index = id.time().checked_sub(first_us).filter(|_| id.writer() == then.writer());
            let Some(index) = index else { return false };
            let time = self.times.get(index as usize).copied().unwrap_or(here.time());
            *target = Ref::new(Priority::new(time, here.writer_number(), id.part()), here);
            true
        };
        for (place, op) in edit.ops.iter_mut().enumerate() {
            let is_inward = match op {
                Op::Write { shape, .. } => moved(shape),
                Op::Define { shapes, .. } | Op::Check { shapes, .. } => shapes.iter_mut().all(moved),
                Op::Given { shape, by, .. } => moved(shape) && moved(by),
                Op::Names(runs) => {
                    let own = |mut run: Run| moved(&mut run.first).then_some(run);
                    *runs = runs.iter().copied().filter_map(own).collect();
                    true
                }
                _ => true,
            };
            if !is_inward || self.withheld.binary_search(&place).is_ok() {
                *op = Op::Names(Box::default());
            }
        }
        Ok(edit.ops)
    }
}
