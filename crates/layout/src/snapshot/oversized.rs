//! Snapshots that are small when compressed, and state more than the solver has handles for.

use loft_solver::{MAX_HANDLES, MAX_STAMPS, Relation};

use super::{Bookkeeping, COLUMNS, Col, MAGIC, REWRITTEN, value_column};
use crate::columns::{Column, Dictionary};
use crate::{DecodeError, Field, Id, Layout, Priority, Template, envelope};

/// The columns for so many shapes and constraints, with only the counts and the ids filled in.
fn named(shapes: usize, constraints: usize) -> [Column; COLUMNS] {
    let mut out: [Column; COLUMNS] = std::array::from_fn(|_| Column::default());
    out[Col::Counts as usize].put(&(shapes, constraints, Layout::new().unjudged));
    (0..shapes + constraints).for_each(|index| out[Col::Names as usize].put_str(&index.to_string()));
    out
}

fn assert_is_refused(columns: [Column; COLUMNS]) {
    let bookkeeping = Bookkeeping { latest_time: 1, writers: Vec::new(), rejections: Vec::new() };
    let columns = columns.into_iter().chain(Layout::new().check_columns(|_| true));
    let error = Layout::load(&envelope::seal(MAGIC, &bookkeeping, columns, &[])).err();
    assert_eq!(error, Some(DecodeError::Invalid(envelope::TOO_LARGE)));
}

#[test]
fn more_further_attributes_than_there_are_stamps_are_refused() {
    const FURTHER: usize = 1_024;
    let shapes = MAX_STAMPS / FURTHER;
    let mut out = named(shapes, 0);
    let (mut writers, mut kinds, mut fields) = (Dictionary::new(), Dictionary::new(), Dictionary::new());
    let further: Vec<_> = (0..FURTHER).map(|index| Field::named(&format!("f{index:04}"), false)).collect();
    for shape in 0..shapes {
        out[Col::Ids as usize].put_priority(Id::new(1, 1, shape as u32 * 8), &mut writers);
        kinds.put(&mut out[Col::Kinds as usize], "box", "box");
        for (index, field) in Field::standard("box").iter().enumerate() {
            out[value_column(index, field.is_text())].put_unsigned(0);
            out[Col::Flags as usize].put_unsigned(0);
        }
        out[Col::Fields as usize].put(&FURTHER);
        for (index, field) in further.iter().enumerate() {
            fields.put(&mut out[Col::Fields as usize], index, field);
            out[value_column(Field::standard("box").len() + index, false)].put_unsigned(0);
            out[Col::Flags as usize].put_unsigned(REWRITTEN.into());
            let written = Priority::new(1, 1, (shape * FURTHER + index) as u32);
            out[Col::Priorities as usize].put_priority(written, &mut writers);
        }
    }
    assert_is_refused(out);
}

#[test]
fn more_terms_than_there_are_handles_are_refused() {
    let constraints = MAX_HANDLES / Relation::MAX_TERMS + 1;
    let (mut out, mut templates) = (named(0, constraints), Dictionary::new());
    let terms: Vec<_> = (1..Relation::MAX_TERMS).map(|index| format!("_0.f{index}")).collect();
    let widest = Template { text: format!("_0.x = {}", terms.join(" + ")), ..Template::default() };
    (0..constraints).for_each(|_| templates.put(&mut out[Col::Templates as usize], (), &widest));
    assert_is_refused(out);
}
