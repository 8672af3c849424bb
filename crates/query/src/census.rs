//! The values that an attribute has, for people who choose from a list.

use loft_layout::{BLOCK_SLOTS, Cell, Layout, format_mm, places};
use rustc_hash::FxHashMap;

use crate::condition::number_in;

/// One value of an attribute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Share {
    /// As it is typed. It is empty for the shapes that have none.
    pub value: String,
    /// How many shapes have it: those that match `attribute = "value"`.
    pub shapes: usize,
}

/// The values of `kind` or of an attribute: numbers in order, then texts, then the empty one. Errors are left out.
pub fn census(layout: &Layout, attribute: &str) -> Vec<Share> {
    let mut scan = layout.scan();
    let column = (attribute != "kind").then(|| scan.column(attribute));
    let mut counts = FxHashMap::<Cell, (String, usize)>::default();
    let mut cells = [Cell::Missing; BLOCK_SLOTS];
    for block in 0..layout.shape_blocks() {
        let occupied = scan.go_to(block, u64::MAX);
        match column {
            Some(column) => scan.read(column, occupied, &mut cells),
            None => places(occupied).for_each(|place| cells[place] = Cell::Text(scan.kind_key(place))),
        }
        for place in places(occupied) {
            let value = || match cells[place] {
                Cell::Text(_) if column.is_none() => scan.kind(place).into(),
                Cell::Text(key) => scan.text(key).into(),
                Cell::Number(number) => format_mm(number),
                Cell::Missing | Cell::Error => String::new(),
            };
            counts.entry(cells[place]).or_insert_with(|| (value(), 0)).1 += 1;
        }
    }
    counts.remove(&Cell::Error);
    let mut merged = FxHashMap::<String, usize>::default();
    counts.into_values().for_each(|(value, shapes)| *merged.entry(value).or_default() += shapes);
    let mut shares: Vec<_> = merged.into_iter().map(|(value, shapes)| Share { value, shapes }).collect();
    // The length of a last number puts Deck 9 before Deck 10.
    shares.sort_by_cached_key(|Share { value, .. }| {
        let (number, stem) = (number_in(value), value.trim_end_matches(|it: char| it.is_ascii_digit()));
        (value.is_empty(), number.is_none(), number, stem.to_owned(), value.len(), value.clone())
    });
    shares
}
