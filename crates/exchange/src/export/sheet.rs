//! The shapes that an export holds, sorted into a layer for each system, and the editor's colours for them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use loft_drawing::print::{Print, prints};
use loft_formats::{check_line, constraint_line};
use loft_layout::{ConstraintView, Crew, Layout, ShapeView};
use loft_piping::spec::{Row, spec_of};
use loft_query::{Matcher, Query};

use crate::{Area, ExportOptions};

/// The system whose boxes are outlines, and whose layer is lowest.
pub const HULL: &str = "hull";
/// The layer of the shapes that have no system.
pub const NO_SYSTEM: &str = "no system";
/// The part of its bore that a pipe is drawn with, so that what sits on it shows.
pub const PIPE_WIDTH: f64 = 0.6;
/// A frame's dashes and gaps, in line weights.
pub const CHAIN: [f64; 4] = [14.0, 4.0, 2.0, 4.0];
pub const CHAIN_OPACITY: f64 = 0.55;
const HEAVIEST_LINE_MM: f64 = 13.0;
const JOB_LENGTH: usize = 512;
/// Drawing a shape is that much more work than reading one.
const JOB_ITEMS_PER_SHAPE: usize = 10;

pub struct Sheet<'a> {
    layout: &'a Layout,
    pub query: Option<&'a Query>,
    pub options: &'a ExportOptions,
    /// Oldest first.
    pub prints: Vec<Print<'a>>,
}

pub struct Layer<'a> {
    pub system: &'a str,
    pub ink: Colour,
    /// In the order of drawing.
    pub prints: Vec<&'a Print<'a>>,
}

impl Layer<'_> {
    pub fn name(&self) -> &str {
        if self.system.is_empty() { NO_SYSTEM } else { self.system }
    }
}

impl<'a> Sheet<'a> {
    pub fn new(layout: &'a Layout, query: Option<&'a Query>, options: &'a ExportOptions) -> Self {
        let mut matcher = query.map(|query| Matcher::new(query, layout));
        let wanted = |print: &Print| matcher.as_mut().is_none_or(|it| it.matches(print.shape.slot()));
        Sheet { layout, options, query, prints: prints(layout).filter(wanted).collect() }
    }

    /// Adds what its bill counts, and the fittings that come off its pipes, so that no pipe looks bare where it is not.
    pub fn add_fittings(&mut self) {
        let Some(shapes) = self.query.map(|query| query.on_papers(self.layout)) else { return };
        let slots = BTreeSet::from_iter(shapes.iter().map(ShapeView::slot));
        self.prints = prints(self.layout).filter(|print| slots.contains(&print.shape.slot())).collect();
    }

    /// Takes out the shapes that cannot be drawn, and returns their ids.
    pub fn drop_broken(&mut self) -> Vec<String> {
        self.prints.extract_if(.., |print| print.is_broken()).map(|print| print.shape.name().into()).collect()
    }

    /// Its shapes, by slot.
    pub fn by_slot(&self) -> Vec<Option<&Print<'a>>> {
        let mut slots = vec![None; self.layout.shape_slots() as usize];
        self.prints.iter().for_each(|print| slots[print.shape.slot() as usize] = Some(print));
        slots
    }

    /// The rows of specifications, which are not drawn. A part has those of the specifications that its pipes name.
    /// A release from before level 9 keeps its bytes, and has none.
    pub fn rows(&self) -> Vec<ShapeView<'a>> {
        if self.layout.is_as_in_0_6_0() {
            return Vec::new();
        }
        let named =
            LazyCell::new(|| BTreeSet::from_iter(self.prints.iter().filter_map(|it| spec_of(it.shape))));
        let rows = self.layout.shapes().filter_map(Row::of);
        rows.filter(|it| self.query.is_none() || named.contains(it.spec)).map(|it| it.shape).collect()
    }

    /// For each constraint and check that names only its shapes and some rows: the slot of the newest of them, and its line in a layout
    /// file. The order of its terms must not count, since a layout file does not keep that.
    pub fn constraint_lines(&self, rows: &[ShapeView]) -> impl Iterator<Item = (usize, String)> {
        let mut slots = Vec::from_iter(self.by_slot().iter().map(Option::is_some));
        rows.iter().for_each(|it| slots[it.slot() as usize] = true);
        let newest = move |shapes: &mut dyn Iterator<Item = ShapeView<'a>>| {
            let held = shapes.map(|shape| slots[shape.slot() as usize].then(|| (shape.id(), shape.slot())));
            Some(held.reduce(|one, other| Some(one?.max(other?)))??.1 as usize)
        };
        let checks: Vec<_> =
            self.layout.checks().filter_map(|it| Some((newest(&mut it.shapes())?, check_line(it)))).collect();
        let line = move |it: ConstraintView<'a>| {
            Some((newest(&mut it.terms().map(|term| term.shape()))?, constraint_line(it)?))
        };
        let all = Vec::from_iter(self.layout.constraints());
        let lines = |job: &[ConstraintView<'a>]| Vec::from_iter(job.iter().copied().filter_map(&line));
        Crew::for_items(all.len()).map(all.chunks(JOB_LENGTH), lines).into_iter().flatten().chain(checks)
    }

    /// One for each system.
    pub fn layers(&self) -> Vec<Layer<'_>> {
        self.layers_by(|_| ())
    }

    /// One for each system in each band, the lowest first.
    pub fn layers_by<Band: Ord>(&self, band: impl Fn(&Print<'a>) -> Band) -> Vec<Layer<'_>> {
        let mut systems = BTreeMap::<_, Vec<&Print>>::new();
        for print in &self.prints {
            let system = print.system();
            systems.entry((band(print), system != HULL, system)).or_default().push(print);
        }
        let layers = systems.into_iter().map(|((.., system), mut prints)| {
            prints.sort_by_key(|print| print.depth());
            Layer { system, ink: Colour::named(&format!("system-{}", prints[0].colour())), prints }
        });
        layers.collect()
    }

    /// The region, or else all that is drawn, with a margin.
    pub fn extent(&self) -> Area {
        self.query.and_then(Query::region).unwrap_or_else(|| {
            let all = self.prints.iter().map(reach).reduce(Area::union).unwrap_or_default();
            all.grown((all.size()[0].max(all.size()[1]) / 100).max(10_000))
        })
    }

    /// The width of outlines, which suits a shape of middling size.
    pub fn line_weight_mm(&self) -> f64 {
        let thickness =
            |print: &Print| Area::between(print.ends()).size().into_iter().min().filter(|&side| side > 0);
        let mut sides: Vec<i64> = self.prints.iter().filter_map(thickness).collect();
        let middle = sides.len() / 2;
        let median = if sides.is_empty() { 25_000 } else { *sides.select_nth_unstable(middle).1 };
        (mm(median) / 18.0).clamp(0.01, HEAVIEST_LINE_MM)
    }
}

/// The bounds of a shape with its label.
pub fn reach(print: &Print) -> Area {
    print.label().iter().fold(Area::between(print.ends()).grown(print.bore() / 2), |area, line| {
        let half = [(line.text.chars().count() as f64 * line.font * 0.3).min(line.room / 2.0), line.font];
        let corner = |sign: f64| [0, 1].map(|axis| ((line.centre[axis] + sign * half[axis]) * 1e3) as i64);
        area.union(Area::between([corner(-1.0), corner(1.0)]))
    })
}

/// Writes what `write` makes of each of some shapes, in order. Many are shared among threads.
pub fn write_each<P: Sync>(
    prints: &[P],
    output: &mut impl Write,
    write: impl Fn(&P, &mut Vec<u8>) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let written = |job: &[P]| {
        job.iter().try_fold(Vec::new(), |mut bytes, print| write(print, &mut bytes).map(|()| bytes))
    };
    Crew::for_items(JOB_ITEMS_PER_SHAPE * prints.len()).try_in_order(
        prints.chunks(JOB_LENGTH),
        written,
        |bytes| output.write_all(&bytes?),
    )
}

pub fn mm(micrometres: i64) -> f64 {
    micrometres as f64 / 1000.0
}

/// Red, green and blue. It prints as `#rrggbb`.
#[derive(Clone, Copy, PartialEq)]
pub struct Colour(pub [u8; 3]);

impl Colour {
    pub const BLACK: Colour = Colour([0; 3]);
    pub const WHITE: Colour = Colour([255; 3]);

    /// One of the editor's colours, in its light theme.
    pub fn named(name: &str) -> Colour {
        Colour(loft_drawing::look::light_colour(name).expect("exports name only colours of the table"))
    }

    /// A little of it on white.
    pub fn tint(self) -> Colour {
        Colour(self.0.map(|part| (f64::from(part) * 0.11 + 255.0 * 0.89) as u8))
    }
}

impl std::fmt::Display for Colour {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "#{:02x}{:02x}{:02x}", self.0[0], self.0[1], self.0[2])
    }
}
