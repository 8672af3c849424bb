//! The **context** of a part: the shapes outside it that its papers depend on. Its layout file has them, as not its own.
//!
//! No rule says which they are. The file is read back with more and more of its surroundings, until it gives the same papers.

use std::collections::BTreeSet;
use std::fmt::Write as _;
use std::path::Path;

use loft_formats::{Lack, constraint_line, shape_line};
use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, ShapeView, format_mm};
use loft_piping::spec::spec_of;
use loft_piping::{Fittings, Item};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::export::{pcf, pdf};
use crate::spools::Making;
use crate::{ExportOptions, ImportOptions, Incoming, lacks};

/// A layout that was read from parts' files, with their context.
pub(crate) struct Widened {
    layout: Layout,
    /// What it still lacks.
    lacks: Vec<Lack>,
}

/// The field that names the part's oldest shape which is younger than one of its context.
const BEFORE: &str = "before";

fn by_age<'a>(shapes: impl Iterator<Item = ShapeView<'a>>) -> Vec<ShapeView<'a>> {
    let mut shapes = Vec::from_iter(shapes);
    shapes.sort_by_cached_key(ShapeView::origin);
    shapes
}

/// A shape as it is in a layout, which is its own or that [widened](Widened).
pub(crate) fn same_in<'a>(layout: &'a Layout, shape: ShapeView) -> Option<ShapeView<'a>> {
    if std::ptr::eq(layout, shape.layout()) {
        layout.shape_at(shape.slot())
    } else {
        layout.shape(&shape.name())
    }
}

fn import(layout: &mut Layout, file: &[u8]) -> Option<()> {
    let incoming = Incoming::read(Path::new("part.jsonl"), 0, file, ImportOptions::default()).ok()?;
    incoming.plan(layout).ok()?.apply(layout).ok().map(drop)
}

impl Widened {
    /// `None` if there is no context, or it does not fit the layout. Its pipes then have no length.
    pub fn of(own: &Layout, lacks: &[Lack]) -> Option<Self> {
        let (context, rest): (Vec<_>, Vec<_>) = lacks.iter().partition(|it| !it.context.is_empty());
        context.first()?;
        // Another part's file may have brought the same, or have it as its own.
        let mut known = BTreeSet::new();
        let (mut older, mut rest_lines) = (FxHashMap::<_, Vec<_>>::default(), Vec::new());
        for lack in context {
            let lines =
                lack.context.iter().map(|it| (it.as_str(), serde_json::from_str(it).unwrap_or_default()));
            let lines: Vec<(_, serde_json::Value)> = lines.collect();
            let next = lines.iter().find_map(|it| own.shape(it.1[BEFORE].as_str()?)).map(|it| it.slot());
            for (text, line) in &lines {
                match (line["shape"].as_str(), line["constraint"].as_str()) {
                    (Some(id), _) if own.shape(id).is_none() && known.insert((true, id.to_owned())) => {
                        older.entry(next).or_default().push(*text);
                    }
                    (None, Some(id))
                        if own.constraint(id).is_none() && known.insert((false, id.to_owned())) =>
                    {
                        rest_lines.push(*text);
                    }
                    _ => {}
                }
            }
        }
        // Ties go by age, so all are made again, each in its turn.
        let (mut file, mut layout) = (Vec::new(), Layout::new());
        loft_formats::write_part(own, |_| true, true, &mut file).expect("a vector takes any bytes");
        let (mut own_lines, mut lines) = (str::from_utf8(&file).ok()?.lines(), Vec::new());
        for next in by_age(own.shapes()).iter().map(|it| Some(it.slot())).chain([None]) {
            lines.extend(older.remove(&next).into_iter().flatten().chain(own_lines.next()));
        }
        lines.extend(own_lines.chain(rest_lines));
        import(&mut layout, lines.join("\n").as_bytes())?;
        Some(Self { layout, lacks: rest.into_iter().cloned().collect() })
    }

    /// Its layout and what that lacks, or if there is none, those that it would have been made of.
    pub fn or<'a>(wide: &'a Option<Self>, own: &'a Layout, lacks: &'a [Lack]) -> (&'a Layout, &'a [Lack]) {
        wide.as_ref().map_or((own, lacks), |it| (&it.layout, &it.lacks))
    }
}

/// All that the shop's papers say of some shapes.
struct Papers {
    /// For each, its pieces and what it is billed.
    rows: Vec<String>,
    /// Their spools, with what each of those meets.
    spools: Vec<u8>,
    uncut: BTreeSet<String>,
}

impl Papers {
    fn of<'a>(fittings: &Fittings<'a>, shapes: &[ShapeView<'a>]) -> Self {
        let rows = fittings.for_each(shapes, |fittings, shape| {
            if shape.kind() != PIPE_KIND {
                return fittings.row_of(shape).map(|it| it.shape.given_name().into()).unwrap_or_default();
            }
            let Some(cutting) = fittings.cutting(shape) else { return "#error".into() };
            let mut row = String::new();
            cutting.pieces().for_each(|it| _ = write!(row, "{:?} {} ", it.between, format_mm(it.length)));
            for stretch in &cutting.stretches {
                if let Item::Derived(it) = stretch.item {
                    _ = write!(row, "{} {} {:?} ", it.owner == shape.slot(), it.title(), it.part());
                }
            }
            row
        });
        let making = Making::with(fittings, shapes.iter().copied().filter(|&it| spec_of(it).is_some()));
        let mut spools = Vec::new();
        pcf::write(&making, &ExportOptions::default(), &mut spools).expect("a vector takes any bytes");
        for &at in making.spools().flat_map(|it| &it.components) {
            let ports = 0..making.works.components[at].ports.len();
            spools.extend(ports.flat_map(|port| pdf::spools::beyond(&making, at, port).into_bytes()));
        }
        Self { rows, spools, uncut: making.works.uncut.iter().map(|it| it.name().into()).collect() }
    }
}

/// The shapes round a part, ring by ring, each with the pipe of the part that it was reached from.
struct Surroundings<'a> {
    fittings: &'a Fittings<'a>,
    is_held: &'a [bool],
    /// The part's shapes, oldest first.
    own: Vec<ShapeView<'a>>,
    found: Vec<(ShapeView<'a>, ShapeView<'a>)>,
    /// Each one's place among those.
    places: FxHashMap<u32, usize>,
    /// Where the outermost ring starts.
    edge: usize,
}

impl<'a> Surroundings<'a> {
    fn add(&mut self, from: Vec<(ShapeView<'a>, ShapeView<'a>)>) {
        self.edge = self.found.len();
        let shapes = Vec::from_iter(from.iter().map(|it| it.0));
        for (&(_, pipe), next) in from.iter().zip(self.fittings.for_each(&shapes, Fittings::neighbours_of)) {
            for shape in next.into_iter().filter(|it| !self.is_held[it.slot() as usize]) {
                self.places.entry(shape.slot()).or_insert_with(|| {
                    self.found.push((shape, pipe));
                    self.found.len() - 1
                });
            }
        }
    }

    /// Oldest first. Each shape has its own line, those of the constraints that name no shape found after it, and its age.
    fn lacks(&self) -> Vec<Lack> {
        let lack = |&(shape, pipe): &(ShapeView, ShapeView)| {
            let (mut seen, own) = (FxHashSet::default(), self.places[&shape.slot()]);
            let is_in = |it: ShapeView| {
                self.is_held[it.slot() as usize] || self.places.get(&it.slot()).is_some_and(|&it| it <= own)
            };
            let ties = shape.attributes().flat_map(|it| it.ties()).filter(|&it| seen.insert(it));
            let ties =
                ties.filter_map(|it| shape.layout().constraint_with(it)).filter(|it| it.shapes().all(is_in));
            let ties = BTreeSet::from_iter(ties.filter_map(constraint_line));
            let next = self.own.get(self.own.partition_point(|it| it.origin() <= shape.origin()));
            let age = next.map(|it| serde_json::json!({BEFORE: it.name()}).to_string());
            let context = [shape_line(shape)].into_iter().chain(ties).chain(age).collect();
            Lack { fitting: shape.name().into(), pipe: pipe.name().into(), span: None, context }
        };
        by_age(self.found.iter().map(|it| it.0))
            .iter()
            .map(|it| lack(&self.found[self.places[&it.slot()]]))
            .collect()
    }
}

/// What the file of a part lacks, with the context that gives it the layout's papers. `named` are the shapes that cut its pipes.
pub(crate) fn of_part<'a>(
    layout: &'a Layout,
    fittings: &'a Fittings<'a>,
    is_held: &'a [bool],
    named: Vec<Lack>,
) -> Vec<Lack> {
    let own = Vec::from_iter(layout.shapes().filter(|it| is_held[it.slot() as usize]));
    let Some(&first) = own.iter().find(|it| it.kind() == PIPE_KIND) else { return named };
    let mut around = Surroundings {
        fittings,
        is_held,
        own: by_age(own.iter().copied()),
        found: Vec::new(),
        places: FxHashMap::default(),
        edge: 0,
    };
    around.add(Vec::from_iter(own.iter().map(|&it| (it, if it.kind() == PIPE_KIND { it } else { first }))));
    if around.found.is_empty() {
        return named;
    }
    let (mut file, mut bare) = (Vec::new(), Layout::new());
    let holds = |shape: ShapeView| is_held[shape.slot() as usize];
    loft_formats::write_part(layout, holds, true, &mut file).expect("a vector takes any bytes");
    if import(&mut bare, &file).is_none() {
        return named;
    }
    let truth = Papers::of(fittings, &own);
    let read_back = |lacks: &[Lack]| {
        let wide = Widened::of(&bare, lacks);
        let (layout, lacks) = Widened::or(&wide, &bare, lacks);
        Papers::of(
            &lacks::fittings(layout, lacks),
            &Vec::from_iter(own.iter().filter_map(|it| layout.shape(&it.name()))),
        )
    };
    let is_true =
        |it: Papers| it.rows == truth.rows && it.spools == truth.spools && it.uncut.is_subset(&truth.uncut);
    // A stretch says all that a pipe with no specification needs.
    let is_enough = |it: &&Lack| {
        layout.shape(&it.pipe).is_some_and(|it| spec_of(it).is_none()) || layout.shape(&it.fitting).is_none()
    };
    let stretches = Vec::from_iter(named.iter().filter(is_enough).cloned());
    if is_true(read_back(&stretches)) {
        return stretches;
    }
    for rings in (0..).map(|it| 1 << it) {
        let (lacks, count) = ([stretches.clone(), around.lacks()].concat(), around.found.len());
        if is_true(read_back(&lacks)) {
            return lacks;
        }
        (0..rings).for_each(|_| around.add(around.found[around.edge..].into()));
        if around.found.len() == count {
            break;
        }
    }
    // No file gives them, as when one cannot hold a number. A pipe that it would cut otherwise is then left with no length.
    let (rows, fitting) = (read_back(&named).rows, around.found[0].0.name());
    let wrong = own
        .iter()
        .zip(&truth.rows)
        .zip(rows)
        .filter(|((it, truth), row)| it.kind() == PIPE_KIND && *truth != row && row != "#error");
    let lack = |pipe: &ShapeView| Lack {
        fitting: fitting.to_string(),
        pipe: pipe.name().into(),
        span: None,
        context: Vec::new(),
    };
    [named, wrong.map(|it| lack(it.0.0)).collect()].concat()
}
