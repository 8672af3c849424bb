//! Writing a snapshot.

use loft_solver::Con;

use super::further::TextWriter;
use super::{
    Bookkeeping, CONSTRAINT_COLUMNS, COUNTS, Counts, FIRST_COLUMNS, MAGIC, OfConstraints, OfShapes,
    SECTION_CONSTRAINTS, SECTION_SHAPES, SHAPE_COLUMNS, SLOTS, created_at,
};
use crate::columns::{Column, Dictionary};
use crate::envelope::{pack, seal};
use crate::writers::Progress;
use crate::{Field, Id, Layout};

impl Layout {
    pub(super) fn bookkeeping(&self, listed: impl Fn(&Progress) -> bool) -> Bookkeeping {
        let writers = self.writers.iter().filter(|entry| listed(&entry.1)).collect();
        let rejections = self.rejections.values().cloned().collect();
        Bookkeeping { latest_time: self.latest_time, writers, rejections }
    }

    /// By slot, the places of the shapes in a list of them all.
    pub(crate) fn positions(&self, shapes: &[u32]) -> Vec<u32> {
        let mut positions = vec![0; self.shape_slots() as usize];
        shapes.iter().zip(0..).for_each(|(&shape, place)| positions[shape as usize] = place);
        positions
    }

    pub(super) fn pack(&self, listed: impl Fn(&Progress) -> bool, removed: &[Id]) -> Vec<u8> {
        let (crew, shapes, mut sections) = (self.crew(), self.shapes.in_order(), Vec::new());
        let ((constraints, positions), ()) = crew.both(
            || (self.constraints_in_order(), self.positions(&shapes)),
            || {
                crew.in_order(
                    shapes.chunks(SECTION_SHAPES),
                    |it| self.shape_section(it),
                    |it| sections.extend(it),
                )
            },
        );
        let mut counts = Counts {
            shapes: shapes.len(),
            further: self.further_count(),
            constraints: constraints.len(),
            ..Counts::default()
        };
        let section = |constraints| self.constraint_section(constraints, &positions);
        crew.in_order(constraints.chunks(SECTION_CONSTRAINTS), section, |(columns, own)| {
            sections.extend(columns);
            counts.terms += own.terms;
            counts.further_terms += own.further_terms;
        });

        let mut first: [Column; FIRST_COLUMNS] = Default::default();
        first[COUNTS].put(&(counts, &self.unjudged));
        self.put_freezes(&mut first[COUNTS], |_| true);
        self.put_posts(&mut first[COUNTS], |_| true);
        self.put_reserve(&mut first[COUNTS]);
        self.put_one_value(&mut first[COUNTS]);
        let places = self.slot_versions.cells().map(|attr| (self.place(attr), attr));
        let mut slots =
            Vec::from_iter(places.map(|((shape, field), attr)| (positions[shape as usize], field, attr)));
        slots.sort_unstable();
        for (position, field, attr) in slots {
            first[SLOTS].put(&(position, field, self.slot(attr).expect("it has a version")));
        }
        let columns = first.iter().chain(&self.check_columns(|_| true)).map(pack).chain(sections).collect();
        seal(MAGIC, &self.bookkeeping(listed), columns, removed)
    }

    pub(super) fn shape_section(&self, shapes: &[u32]) -> [Vec<u8>; SHAPE_COLUMNS] {
        let mut out: [Column; SHAPE_COLUMNS] = Default::default();
        let (mut writers, mut kinds, mut texts) =
            (Dictionary::new(), Dictionary::new(), TextWriter::default());
        // The identities are also read by themselves, so they state their own writers.
        let mut rewriters = Dictionary::new();
        for &shape in shapes {
            let (id, kind, mut rewritten) = (self.shapes.id(shape), self.shapes.kind(shape), 0);
            out[OfShapes::Ids as usize].put_priority(id, &mut writers);
            out[OfShapes::Names as usize].put_str(self.shapes.given_name(shape));
            kinds.put(&mut out[OfShapes::Kinds as usize], kind, kind);
            for (index, (field, attr)) in self.shapes.standard_attrs(shape).enumerate() {
                let (raw, priority) = self.solver.written(attr);
                match field {
                    Field::Label => texts.put(&mut out[OfShapes::Labels as usize], raw),
                    Field::Part => texts.put(&mut out[OfShapes::Parts as usize], raw),
                    _ => out[OfShapes::Numbers as usize + index].put_near(raw),
                }
                if priority != created_at(id, index) {
                    rewritten |= 1 << index;
                    out[OfShapes::Priorities as usize].put_priority(priority, &mut rewriters);
                }
            }
            out[OfShapes::Rewritten as usize].put_unsigned(rewritten);
        }
        texts.finish(&mut out[OfShapes::Texts as usize], &self.solver.texts);
        let mut further = self.further_columns(shapes, |_, _| true);
        out[OfShapes::Further as usize..OfShapes::Names as usize].swap_with_slice(&mut further);
        out.each_ref().map(pack)
    }

    fn constraint_section(
        &self,
        constraints: &[Con],
        positions: &[u32],
    ) -> ([Vec<u8>; CONSTRAINT_COLUMNS], Counts) {
        let (mut out, mut counts): ([Column; CONSTRAINT_COLUMNS], Counts) = Default::default();
        let (mut writers, mut templates) = (Dictionary::new(), Dictionary::new());
        for &con in constraints {
            let (relation, gap) = self.solver.equation(con);
            out[OfConstraints::Ids as usize].put_priority(self.solver.priority(con), &mut writers);
            out[OfConstraints::Names as usize].put_str(self.constraints.given_name(con.0));
            templates.put(
                &mut out[OfConstraints::Templates as usize],
                relation,
                &**self.forms.template(relation),
            );
            for shape in self.shapes_of(con) {
                out[OfConstraints::Shapes as usize].put_near(positions[shape as usize].into());
            }
            out[OfConstraints::Gaps as usize].put_signed(gap);
            let terms = &self.forms.form(relation).terms;
            counts.terms += terms.len();
            counts.further_terms +=
                terms.iter().filter(|it| matches!(it.1, Field::Number(_) | Field::Text(_))).count();
        }
        (out.each_ref().map(pack), counts)
    }
}
