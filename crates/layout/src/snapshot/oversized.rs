//! Snapshots that are small when compressed, and hold more than the solver has handles for.

use loft_solver::{MAX_HANDLES, MAX_STAMPS, Relation};

use super::loader::Loader;
use super::{
    CONSTRAINT_COLUMNS, COUNTS, Counts, FIRST_COLUMNS, MAGIC, OfConstraints, SECTION_CONSTRAINTS,
    SECTION_SHAPES,
};
use crate::columns::{Column, Dictionary};
use crate::envelope::{self, TOO_LARGE, pack};
use crate::{DecodeError, Id, Layout, Template};

const REFUSED: Option<DecodeError> = Some(DecodeError::Invalid(TOO_LARGE));

fn shape_sections(count: usize) -> Vec<Vec<u8>> {
    let mut layout = Layout::new();
    let create = |index| layout.create_shape(Id::new(1, 1, index * 8), "s", "box", [].iter());
    let shapes = Vec::from_iter((0..count as u32).map(create));
    shapes.chunks(SECTION_SHAPES).flat_map(|it| layout.shape_section(it)).collect()
}

/// One of the widest constraints on each of the first shapes.
fn constraint_sections(count: usize) -> Vec<Vec<u8>> {
    let terms = Vec::from_iter((1..Relation::MAX_TERMS).map(|index| format!("_0.f{index}")));
    let widest = Template { text: format!("_0.x = {}", terms.join(" + ")), ..Template::default() };
    let section = |shapes: &[u32]| {
        let mut out: [Column; CONSTRAINT_COLUMNS] = Default::default();
        let (mut writers, mut templates) = (Dictionary::new(), Dictionary::new());
        for &shape in shapes {
            out[OfConstraints::Ids as usize].put_priority(Id::new(2, 1, shape * 8), &mut writers);
            out[OfConstraints::Names as usize].put_str("c");
            templates.put(&mut out[OfConstraints::Templates as usize], (), &widest);
            out[OfConstraints::Shapes as usize].put_near(shape.into());
            out[OfConstraints::Gaps as usize].put_signed(0);
        }
        out.each_ref().map(pack)
    };
    Vec::from_iter(0..count as u32).chunks(SECTION_CONSTRAINTS).flat_map(section).collect()
}

fn snapshot(counts: Counts, sections: &[Vec<Vec<u8>>]) -> Vec<u8> {
    let (mut layout, mut first) = (Layout::new(), <[Column; FIRST_COLUMNS]>::default());
    layout.latest_time = 2;
    first[COUNTS].put(&(counts, &layout.unjudged));
    let columns =
        first.iter().chain(&layout.check_columns(|_| true)).map(pack).chain(sections.concat()).collect();
    envelope::seal(MAGIC, &layout.bookkeeping(|_| true), columns, &[])
}

/// Loads three of the widest constraints, from a snapshot whose counts admit to no terms. Enough of them would take
/// gigabytes, so `fill` makes the loader as if it had read the others.
fn load_understated(fill: impl FnOnce(&mut Loader)) -> Option<DecodeError> {
    let counts = Counts { shapes: 3, constraints: 3, ..Counts::default() };
    let bytes = snapshot(counts, &[shape_sections(3), constraint_sections(3)]);
    let (plain, version) = envelope::inflate(MAGIC, &bytes).unwrap();
    let (bookkeeping, columns, removed) = envelope::split(&plain, version, FIRST_COLUMNS).unwrap();
    let mut loader = Loader::new(bookkeeping, removed).unwrap();
    fill(&mut loader);
    loader.load(&columns).err()
}

#[test]
fn counts_that_are_too_high_are_refused_before_a_section_is_read() {
    let none = Counts::default();
    let shapes = vec![shape_sections(SECTION_SHAPES); MAX_STAMPS / SECTION_SHAPES];
    let constraints = vec![constraint_sections(SECTION_CONSTRAINTS); MAX_STAMPS / SECTION_CONSTRAINTS];
    for bytes in [
        snapshot(Counts { shapes: MAX_STAMPS, ..none }, &shapes),
        snapshot(Counts { constraints: MAX_STAMPS, ..none }, &constraints),
        snapshot(Counts { terms: MAX_HANDLES, ..none }, &[]),
    ] {
        assert_eq!(Layout::load(&bytes).err(), REFUSED);
    }
}

#[test]
fn more_further_attributes_in_constraints_than_there_are_stamps_are_refused() {
    let take_most_stamps = |loader: &mut Loader| {
        for _ in 0..MAX_STAMPS - 2 * Relation::MAX_TERMS {
            loader.layout.solver.store_attributes(0, Id::new(1, 1, 0), &[(0, false)]);
        }
    };
    assert_eq!(load_understated(take_most_stamps), REFUSED);
}

#[test]
fn more_terms_than_there_are_handles_are_refused() {
    let too_many = MAX_HANDLES - 3 * Relation::MAX_TERMS;
    assert_eq!(load_understated(|loader| loader.terms = too_many - 1), None);
    assert_eq!(load_understated(|loader| loader.terms = too_many), REFUSED);
}
