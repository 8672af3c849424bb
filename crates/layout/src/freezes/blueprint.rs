//! A freeze's **blueprint**: what it takes, besides the pins, to make its shapes and their ties again.
//!
//! So any copy can name and mend a breach by itself, however long ago that was. It stays compressed until then.

use loft_solver::Con;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::Cuts;
use crate::columns::{Column, Dictionary, Reader};
use crate::edit::{is_name, require};
use crate::envelope::{Stored, Unpacked, pack};
use crate::{DecodeError, Id, Layout, Template, is_reserved};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Blueprint {
    /// The frozen shapes' origins, ids and kinds. From level 9 the freeze's [`Cuts`] follow the kinds, where 0.6.0 reads no further.
    shapes: [Vec<u8>; 3],
    /// Their ties' ids, templates, shapes and gaps.
    ties: [Vec<u8>; 4],
}

/// A frozen shape as it was, but for its values.
#[derive(Clone, Debug)]
pub struct Original {
    /// Its line.
    pub origin: Id,
    /// The id that it was given.
    pub name: String,
    /// Its kind.
    pub kind: String,
}

/// A constraint or a check that a frozen shape had.
#[derive(Clone, Debug)]
pub struct OriginalTie {
    /// Which it is.
    pub is_check: bool,
    /// The id that it was given.
    pub name: String,
    /// What it says.
    pub template: Template,
    /// The origins of its shapes.
    pub shapes: Vec<Id>,
    /// Its constant.
    pub gap: i64,
}

impl Blueprint {
    pub fn of(layout: &Layout, frozen: &[u32], cuts: Option<&Cuts>) -> Self {
        let origin = |shape| layout.shapes.lines.origin_of(layout.shapes.id(shape));
        let (mut shapes, mut writers, mut kinds) =
            (<[Column; 3]>::default(), Dictionary::new(), Dictionary::new());
        for &shape in frozen {
            shapes[0].put_priority(origin(shape), &mut writers);
            shapes[1].put_str(layout.shapes.given_name(shape));
            kinds.put(&mut shapes[2], layout.shapes.kind(shape), layout.shapes.kind(shape));
        }
        cuts.into_iter().for_each(|it| shapes[2].put(it));

        let (mut ties, mut writers, mut templates) =
            (<[Column; 4]>::default(), Dictionary::new(), Dictionary::new());
        let mut put = |is_check, name: &str, template: &Template, shapes: &[u32], gap| {
            ties[0].put_str(name);
            templates.put(&mut ties[1], std::ptr::from_ref(template), &(is_check, template, shapes.len()));
            shapes.iter().for_each(|&shape| ties[2].put_priority(origin(shape), &mut writers));
            ties[3].put_signed(gap);
        };
        let attrs = frozen.iter().flat_map(|&shape| layout.cells(shape));
        let constraints = FxHashSet::from_iter(attrs.flat_map(|attr| layout.solver.constraints_at(attr)));
        let mut constraints =
            Vec::<(Id, Con)>::from_iter(constraints.into_iter().map(|it| (layout.solver.priority(it), it)));
        constraints.sort_unstable();
        for (_, con) in constraints {
            let ((relation, gap), shapes) =
                (layout.solver.equation(con), Vec::from_iter(layout.shapes_of(con)));
            put(false, layout.constraints.given_name(con.0), layout.forms.template(relation), &shapes, gap);
        }
        let mut seen = FxHashSet::default();
        for slot in frozen.iter().flat_map(|&shape| layout.checks.on(shape)).filter(|&it| seen.insert(it)) {
            let check = layout.checks.get(slot);
            put(true, layout.checks.given_name(slot), &check.compiled.template, &check.shapes, check.gap);
        }
        Self { shapes: shapes.each_ref().map(pack), ties: ties.each_ref().map(pack) }
    }

    pub fn size_bytes(&self) -> usize {
        self.shapes.iter().chain(&self.ties).map(Vec::len).sum()
    }

    /// The frozen shapes at some indices, which rise.
    pub fn originals(&self, indices: &[usize]) -> Result<Vec<Original>, DecodeError> {
        unpack(&self.shapes)?.read(|columns| {
            let (mut found, mut writers, mut kinds) = (Vec::new(), Vec::new(), Vec::<&str>::new());
            for index in 0..indices.last().map_or(0, |last| last + 1) {
                let (origin, name) = (columns[0].take_priority(&mut writers)?, take_name(&mut columns[1])?);
                let kind = *columns[2].take_listed(&mut kinds, checked_name)?;
                if indices[found.len()] == index {
                    found.push(Original { origin, name: name.into(), kind: kind.into() });
                }
            }
            columns.iter_mut().for_each(|column| column.rest = &[]);
            Ok(found)
        })
    }

    /// Whether any of so many frozen shapes is a pipe, and the cuts, if it has them.
    pub fn cuts(&self, frozen: usize) -> Result<(bool, Option<Cuts>), DecodeError> {
        unpack(&self.shapes[2..])?.read(|columns| {
            let mut kinds = Vec::<&str>::new();
            (0..frozen).try_for_each(|_| columns[0].take_listed(&mut kinds, checked_name).map(drop))?;
            let cuts = if columns[0].rest.is_empty() { None } else { Some(columns[0].take()?) };
            Ok((kinds.contains(&crate::raw::PIPE_KIND), cuts))
        })
    }

    /// The ties that name a shape of some lines, oldest first.
    pub fn ties(&self, origins: &FxHashSet<Id>) -> Result<Vec<OriginalTie>, DecodeError> {
        self.ties_if(|shapes| shapes.iter().any(|it| origins.contains(it)))
    }

    /// The lines of each of so many frozen shapes, and of each other shape that a constraint tied it to.
    pub fn border(&self, frozen: usize) -> Result<FxHashSet<[Id; 2]>, DecodeError> {
        let own =
            FxHashSet::from_iter(self.originals(&Vec::from_iter(0..frozen))?.iter().map(|it| it.origin));
        let mut pairs = FxHashSet::default();
        for tie in self.ties_if(|shapes| !shapes.iter().all(|it| own.contains(it)))? {
            let (inside, outside): (Vec<Id>, Vec<Id>) = tie.shapes.iter().partition(|it| own.contains(it));
            for shape in inside.into_iter().filter(|_| !tie.is_check) {
                pairs.extend(outside.iter().map(|&other| [shape, other]));
            }
        }
        Ok(pairs)
    }

    fn ties_if(&self, is_wanted: impl Fn(&[Id]) -> bool) -> Result<Vec<OriginalTie>, DecodeError> {
        unpack(&self.ties)?.read(|columns| {
            let (mut found, mut writers, mut templates) =
                (Vec::new(), Vec::new(), Vec::<(bool, Template, usize)>::new());
            while !columns[0].rest.is_empty() {
                let name = take_name(&mut columns[0])?;
                let (is_check, template, count) = columns[1].take_listed(&mut templates, Ok)?;
                let shapes: Vec<Id> =
                    (0..*count).map(|_| columns[2].take_priority(&mut writers)).collect::<Result<_, _>>()?;
                let gap = columns[3].take_signed()?;
                require(loft_solver::in_range(gap), "a constant is out of range")?;
                if is_wanted(&shapes) {
                    found.push(OriginalTie {
                        is_check: *is_check,
                        name: name.into(),
                        template: template.clone(),
                        shapes,
                        gap,
                    });
                }
            }
            Ok(found)
        })
    }
}

fn unpack(columns: &[Vec<u8>]) -> Result<Unpacked<'_>, DecodeError> {
    Ok(Unpacked::new(&columns.iter().map(|it| Stored::of_packed(it)).collect::<Result<Vec<_>, _>>()?))
}

fn take_name<'a>(column: &mut Reader<'a>) -> Result<&'a str, DecodeError> {
    checked_name(column.take_str()?)
}

fn checked_name(name: &str) -> Result<&str, DecodeError> {
    require(is_name(name) && !is_reserved(name), "an id is empty or too long").map(|()| name)
}
