//! Checks as columns, which follow the others in a snapshot or a patch. With no checks they are all empty.

use std::sync::Arc;

use super::{CheckRecord, Compiled};
use crate::columns::{Column, Dictionary, Reader};
use crate::edit::{is_name, require};
use crate::{DecodeError, Id, Layout, Template};

/// The columns, in stored order.
#[derive(Clone, Copy)]
enum Col {
    /// The checks that the layout has, but that are not described.
    Known,
    Ids,
    Names,
    Templates,
    Shapes,
    Gaps,
}

pub(crate) const CHECK_COLUMNS: usize = Col::Gaps as usize + 1;

/// The checks of a snapshot or a patch.
pub(crate) struct StoredChecks {
    pub known: Vec<Id>,
    pub described: Vec<CheckRecord>,
}

impl Layout {
    /// Describes the checks that `is_new` picks, and lists the identities of the rest.
    pub(crate) fn check_columns(&self, is_new: impl Fn(Id) -> bool) -> [Column; CHECK_COLUMNS] {
        let mut out: [Column; CHECK_COLUMNS] = Default::default();
        let (mut writers, mut templates) = (Dictionary::new(), Dictionary::new());
        let (new, known): (Vec<_>, Vec<_>) =
            self.checks.in_order().into_iter().partition(|&check| is_new(self.checks.get(check).id));
        for check in known {
            out[Col::Known as usize].put_priority(self.checks.get(check).id, &mut writers);
        }
        for slot in new {
            let check = self.checks.get(slot);
            let template = &check.compiled.template;
            out[Col::Ids as usize].put_priority(check.id, &mut writers);
            out[Col::Names as usize].put_str(self.checks.given_name(slot));
            templates.put(&mut out[Col::Templates as usize], template, template);
            for &shape in &check.shapes {
                out[Col::Shapes as usize].put_priority(self.shapes.id(shape), &mut writers);
            }
            out[Col::Gaps as usize].put_signed(check.gap);
        }
        out
    }

    /// Reads what [`check_columns`](Self::check_columns) wrote of a layout with this latest time.
    pub(crate) fn read_checks(
        &self,
        columns: &mut [Reader],
        latest_time: u64,
    ) -> Result<StoredChecks, DecodeError> {
        let (mut writers, mut rules) = (Vec::new(), Vec::<Arc<Compiled>>::new());
        let mut stored = StoredChecks { known: Vec::new(), described: Vec::new() };
        while !columns[Col::Known as usize].rest.is_empty() {
            let id = columns[Col::Known as usize].take_priority(&mut writers)?;
            require(stored.known.last() < Some(&id), "an identity is out of order")?;
            stored.known.push(id);
        }
        while !columns[Col::Ids as usize].rest.is_empty() {
            let id = columns[Col::Ids as usize].take_priority(&mut writers)?;
            require(id.time() <= latest_time, "a priority is in the future")?;
            require(stored.described.last().is_none_or(|last| last.id < id), "an identity is out of order")?;
            let name: String = columns[Col::Names as usize].take()?;
            require(is_name(&name), "an id is empty or too long")?;
            let adopt = |template: Template| {
                self.checks.compile(&template).map_err(|_| DecodeError::Invalid("a rule does not compile"))
            };
            let compiled = columns[Col::Templates as usize].take_listed(&mut rules, adopt)?.clone();
            let shapes =
                (0..compiled.rule.shapes).map(|_| columns[Col::Shapes as usize].take_priority(&mut writers));
            let shapes = shapes.collect::<Result<_, _>>()?;
            let gap = columns[Col::Gaps as usize].take_signed()?;
            require(loft_solver::in_range(gap), "a constant is out of range")?;
            stored.described.push(CheckRecord { id, name, compiled, shapes, gap });
        }
        Ok(stored)
    }
}
