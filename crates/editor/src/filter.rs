//! The filter: a query whose shapes stand out, while the rest are dimmed or hidden.
//!
//! Any edit may change what matches, by a ripple too. So after one the answer is renewed a slice at a time, in a round
//! that goes on from wherever the last one was. What is drawn and what can be picked both go by that one answer.

use loft_layout::{Layout, Reading};
use loft_piping::spec::ROW_KIND;
use loft_query::{Matcher, Query, QueryError, census, choosing, chosen};
use serde::{Deserialize, Serialize};

use crate::Editor;
use crate::figure::{SYSTEM, figures};
use crate::geometry::Rect;

/// A slice renews this many blocks of slots, in about a fifth of a millisecond.
const SLICE_BLOCKS: usize = 64;
/// What people can choose from without typing, and how many values of each.
pub const FACETS: [&str; 3] = [SYSTEM, DECK, "kind"];
const DECK: &str = "deck";
const MOST_VALUES: usize = 200;

/// What becomes of the shapes that do not match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Rest {
    #[default]
    Dim,
    Hide,
}

#[derive(Default)]
pub struct Filter {
    pub query: Option<Query>,
    pub rest: Rest,
    /// By block of slots, those that match.
    blocks: Vec<u64>,
    /// The block at which the round goes on, and how many it has still to renew.
    next: usize,
    stale: usize,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS), ts(rename = "Filter"))]
pub struct Shown {
    query: String,
    rest: Rest,
    matches: u32,
    note: Option<String>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Facet {
    attribute: &'static str,
    /// Each value, how many shapes have it, and whether the filter picks it.
    values: Vec<(String, usize, bool)>,
    more: usize,
}

/// How the layout spells a facet's attribute. Piping reads a deck in any case, as a list's heading gives it.
fn spelling(layout: &Layout, facet: &str) -> String {
    if facet == DECK { loft_drawing::typed::Typed::named(layout, facet).name } else { facet.into() }
}

impl Filter {
    /// The slots of a block that match. With no filter, all do.
    #[inline]
    pub fn block(&self, index: usize) -> u64 {
        if self.query.is_none() { u64::MAX } else { self.blocks.get(index).copied().unwrap_or(0) }
    }

    /// The slots of a block that are not hidden.
    #[inline]
    pub fn visible(&self, index: usize) -> u64 {
        if self.rest == Rest::Hide { self.block(index) } else { u64::MAX }
    }

    pub fn matches(&self, slot: u32) -> bool {
        self.block((slot / u64::BITS) as usize) >> (slot % u64::BITS) & 1 != 0
    }

    /// Says that anything may have changed.
    pub fn invalidate(&mut self, layout: &Layout) {
        if self.query.is_some() {
            self.blocks.resize(layout.shape_blocks() as usize, 0);
            self.stale = self.blocks.len();
        }
    }

    pub fn is_stale(&self) -> bool {
        self.stale > 0
    }

    /// Renews one slice, and says whether that changed anything.
    pub fn renew_slice(&mut self, layout: &Layout) -> bool {
        self.renew(layout, SLICE_BLOCKS)
    }

    pub fn renew_all(&mut self, layout: &Layout) {
        self.invalidate(layout);
        self.renew(layout, usize::MAX);
    }

    fn renew(&mut self, layout: &Layout, most: usize) -> bool {
        let Some(query) = self.query.as_ref().filter(|_| self.stale > 0) else { return false };
        let (mut matcher, mut has_changed) = (Matcher::new(query, layout), false);
        // The rows of a specification are not drawn, and cannot be selected.
        let is_row =
            layout.reads(Reading::Specs).then(|| format!("kind = {ROW_KIND}").parse().expect("a query"));
        let mut rows = is_row.as_ref().map(|it| Matcher::new(it, layout));
        for _ in 0..most.min(self.stale) {
            let index = self.next % self.blocks.len();
            let block = matcher.block(index as u32) & !rows.as_mut().map_or(0, |it| it.block(index as u32));
            has_changed |= std::mem::replace(&mut self.blocks[index], block) != block;
            (self.next, self.stale) = (index + 1, self.stale - 1);
        }
        has_changed
    }

    pub fn shown(&self, layout: &Layout) -> Shown {
        Shown {
            query: self.text(),
            rest: self.rest,
            matches: self.blocks.iter().map(|block| block.count_ones()).sum(),
            note: self.query.as_ref().and_then(|query| query.doubt(layout)),
        }
    }

    fn text(&self) -> String {
        self.query.as_ref().map(Query::to_string).unwrap_or_default()
    }

    /// What encloses the shapes that match, if there is a query.
    pub fn bounds(&self, layout: &Layout) -> Option<Rect> {
        let slots =
            self.query.iter().flat_map(|_| 0..layout.shape_slots()).filter(|&slot| self.matches(slot));
        slots.filter_map(figures(layout)).map(|figure| figure.bounds()).reduce(Rect::union)
    }

    pub fn facets(&self, layout: &Layout) -> [Facet; 3] {
        FACETS.map(|attribute| {
            let name = &spelling(layout, attribute);
            let (shares, mut picked) = (census(layout, name), chosen(&self.text(), name));
            let more = shares.len().saturating_sub(MOST_VALUES);
            let mut values = Vec::new();
            for (place, share) in shares.into_iter().enumerate() {
                let is_picked = picked.extract_if(.., |it| *it == share.value).count() > 0;
                values.extend((is_picked || place < MOST_VALUES).then_some((
                    share.value,
                    share.shapes,
                    is_picked,
                )));
            }
            // One that no shape has any more can still be unticked.
            values.extend(picked.into_iter().map(|value| (value, 0, true)));
            Facet { attribute, values, more }
        })
    }
}

impl Editor {
    /// Filters by a query, or by none if the text is empty. One that cannot be read changes nothing.
    pub(crate) fn set_filter(&mut self, layout: &Layout, typed: &str, rest: Rest) -> Result<(), QueryError> {
        let query = Some(typed).filter(|it| !it.trim().is_empty()).map(str::parse).transpose()?;
        if query != self.filter.query {
            self.survey.reload();
        }
        self.filter = Filter { query, rest, ..Filter::default() };
        self.filter.renew_all(layout);
        self.scene.restyle();
        Ok(())
    }

    /// Ticks or unticks one value of a facet.
    pub(crate) fn tick(
        &mut self,
        layout: &Layout,
        attribute: &str,
        value: String,
        on: bool,
    ) -> Result<(), QueryError> {
        let attribute = &spelling(layout, attribute);
        let mut values = chosen(&self.filter.text(), attribute);
        values.retain(|it| *it != value);
        values.extend(on.then_some(value));
        values.sort();
        self.set_filter(layout, &choosing(&self.filter.text(), attribute, &values), self.filter.rest)
    }

    /// Whether the filter hides a shape. It hides none that is selected, so that a new one shows.
    pub(crate) fn is_hidden(&self, slot: u32) -> bool {
        self.filter.rest == Rest::Hide && !self.filter.matches(slot) && !self.selection.contains(slot)
    }
}
