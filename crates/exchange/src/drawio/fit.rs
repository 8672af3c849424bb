//! Fitting pages into a layout: which are new, where they go, and the ids that their shapes and constraints get.
//!
//! Nothing that the layout has is changed or named, so an import cannot clash with anyone's edit.

use std::cell::RefCell;

use loft_authoring::Authoring;
use loft_drawing::print::prints;
use loft_formats::{FormatError, Meanings, read_layout};
use loft_layout::{
    Layout, MAX_LENGTH, MAX_NAME_BYTES, Request, Value, Writer, attribute_name, format_mm, rename_shapes,
};
use loft_piping::MOUNTS;
use rustc_hash::{FxHashMap, FxHashSet};

use super::piece::{Piece, resolve_data, spread_data};
use super::rows::{drop_known_rows, rows_of};
use super::sketch::Sketch;
use super::ties::{ENDS, OFFSETS, SIDES, Tie};
use crate::export::drawio::holders;
use crate::export::sheet::Sheet;
use crate::text::cut;
use crate::{Area, ImportOptions, Report};

/// The attribute that names the page that a shape came from, with a hash of the page's content.
const ORIGIN: &str = "imported_from";
const DIFFERS: &str = "shapes that differ from the layout's, on a page that is left out since all its ids are there (add it again to get them)";
/// Bounds on the work of checking the constraints that a page carries.
const MOST_TRIALS: usize = 100;
const MOST_TRIED_EDITS: usize = 2_000_000;

/// Hands out ids that differ from each other, and from those that are in use.
#[derive(Default)]
struct Names {
    given: FxHashSet<String>,
    last_suffix: FxHashMap<String, usize>,
}

impl Names {
    fn fresh(&mut self, wanted: &str, in_use: impl Fn(&str) -> bool) -> String {
        let mut name = if wanted.is_empty() { "cell" } else { wanted }.to_owned();
        while in_use(&name) || !self.given.insert(name.clone()) {
            let stem = cut(wanted, MAX_NAME_BYTES - 12);
            let suffix = self.last_suffix.entry(stem.into()).or_insert(1);
            *suffix += 1;
            name = format!("{stem}_{suffix}");
        }
        name
    }
}

pub fn fit(
    pages: Vec<Sketch>,
    options: ImportOptions,
    layout: &Layout,
    report: &mut Report,
) -> Result<(Vec<Request>, Meanings), FormatError> {
    let origins: FxHashSet<&str> =
        layout.shapes().filter_map(|shape| shape.attribute(ORIGIN)?.text()).collect();
    let shapes: Vec<Area> =
        prints(layout).filter(|it| !it.is_broken()).map(|it| Area::between(it.ends())).collect();
    let (mut extent, mut added) = (shapes.iter().copied().reduce(Area::union), Vec::new());
    let (mut edits, mut names, mut attributes) = (Vec::new(), Default::default(), FxHashMap::default());
    let mut meanings = Meanings::default();
    for mut page in pages {
        let Some(bounds) = page.pieces.iter().map(Piece::area).reduce(Area::union) else {
            edits.extend(rows_of(&page)?);
            continue;
        };
        // A page of Loft's own comes back exactly as it left, so it is known by its ids, and keeps its place.
        // A renamed piece that is not like the holder of its id could not be known so, and is given an origin.
        let origin = origin(&page);
        let is_there = |piece: &Piece| has_kind(layout, piece) == Some(true);
        if !options.again
            && (origins.contains(&*origin) || page.is_export && page.pieces.iter().all(is_there))
        {
            let mut revised = page.is_export.then(|| revised(&page, layout)).into_iter().flatten().peekable();
            if revised.peek().is_none() {
                report.note("pages left out, since the layout has them already", &page.name);
            }
            revised.for_each(|piece| report.note(DIFFERS, &piece.id));
            continue;
        }
        let mut shift = options.at.map_or([0; 2], |at| at.0);
        let may_move = options.at.is_none() && (!page.is_export || page.pieces.iter().any(is_there));
        let wanted = shifted(bounds, shift);
        let covered =
            added.iter().chain(if may_move { &shapes[..] } else { &[] }).any(|area| wanted.meets(*area));
        let others = if may_move { extent } else { added.iter().copied().reduce(Area::union) };
        if let Some(others) = others.filter(|_| covered) {
            let step = (100_000.0 * options.scale.0) as i64;
            shift[0] += (others.max[0] - wanted.min[0]).div_euclid(step) * step + 2 * step;
            let moved = format_args!("{} by {} mm", page.name, format_mm(shift[0]));
            report.note("pages put further right, so as not to cover other shapes", moved);
        }
        let bounds = shifted(bounds, shift);
        if page.pieces.iter().flat_map(|it| it.numbers(shift)).any(|(_, it)| it.abs() > MAX_LENGTH) {
            return Err(FormatError::new(format!("page {} would lie beyond ±1,000,000,000 mm", page.name)));
        }
        if !may_move && options.at.is_none() && shapes.iter().any(|area| bounds.meets(*area)) {
            report.note("pages of Loft's own that keep their place, over shapes of the layout", &page.name);
        }
        added.push(bounds);
        extent = Some(extent.map_or(bounds, |extent| extent.union(bounds)));

        // This comes after the origin, which is the same in every layout and every version.
        for piece in page.pieces.iter_mut().filter(|piece| !piece.is_own) {
            resolve_data(piece, layout, &mut attributes, report);
        }
        page.ranges.iter().for_each(|run| spread_data(&mut page.pieces[run.clone()]));
        page.pieces.iter().for_each(|piece| meanings.add(piece.meanings));
        let rows = rows_of(&page)?;
        edits.append(&mut requests(
            (page, rows),
            &origin,
            shift,
            meanings.leaving_off()?,
            layout,
            &mut names,
            report,
        ));
    }
    drop_known_rows(&mut edits, layout)?;
    edits.splice(..0, meanings.leaving_off()?);
    Ok((edits, meanings))
}

/// Whether the shape that has a piece's id, if any, is of its kind.
fn has_kind(layout: &Layout, piece: &Piece) -> Option<bool> {
    layout.shape(&piece.id).map(|shape| shape.kind() == piece.kind)
}

fn requests(
    (page, rows): (Sketch, Vec<Request>),
    origin: &str,
    shift: [i64; 2],
    leaving_off: Vec<Request>,
    layout: &Layout,
    [shape_names, constraint_names, check_names]: &mut [Names; 3],
    report: &mut Report,
) -> Vec<Request> {
    let is_own: Vec<bool> = page.pieces.iter().map(|piece| piece.is_own).collect();
    let (mut edits, mut names, mut renamed) = (Vec::new(), Vec::new(), FxHashMap::default());
    for mut piece in page.pieces {
        let name = shape_names.fresh(&piece.id, |name| layout.shape(name).is_some());
        if !page.is_export || name != piece.id && has_kind(layout, &piece) != Some(true) {
            piece.set(ORIGIN, Value::Text(origin.into()));
        }
        if name != piece.id {
            report.note("ids that were in use, and now end in a number", &name);
            renamed.insert(std::mem::take(&mut piece.id), name.clone());
        }
        edits.push(create(&piece, &name, shift));
        names.push(name);
    }
    edits.iter_mut().for_each(|shape| rename_mounts(shape, &renamed));
    edits.extend(rows);
    let (shapes, mut checks) = (edits.len(), Vec::new());
    let mut named = |mut edit: Request| {
        if let Request::Define { constraint, .. } = &mut edit {
            *constraint = constraint_names.fresh(constraint, |name| layout.constraint(name).is_some());
        }
        edit
    };
    let file = page.constraints.map(|lines| read_layout(lines.as_bytes()).ok().filter(|it| it.shapes == 0));
    let old_ids = FxHashMap::from_iter(renamed.iter().map(|(old, new)| (new, &**old)));
    let ids = names.iter().map(|it| old_ids.get(it).copied()).chain(std::iter::repeat(None));
    let emptying = |(shape, id)| file.as_ref()?.as_ref()?.unset.emptying(shape, id);
    let emptyings = Vec::from_iter(edits.iter().zip(ids).filter_map(emptying));
    if let Some(mut carried) = file.map(|file| carried(file?.edits, &renamed)) {
        let is_check = |edit: &mut Request| matches!(edit, Request::Check { .. });
        checks = carried.iter_mut().flat_map(|all| all.extract_if(.., is_check)).collect();
        keep_sound(&mut checks, &edits, report);
        for check in &mut checks {
            if let Request::Check { check, .. } = check {
                *check = check_names.fresh(check, |name| layout.check(name).is_some());
            }
        }
        let connected = untied(&page.connections, &names, carried.as_deref().unwrap_or_default());
        let is_new = |tie: &&Tie| {
            matches!(tie, Tie::Equal((pipe, _), (shape, _), _) if connected.contains(&[*pipe, *shape]))
                || !is_own[tie.follower()]
        };
        let added = page.ties.iter().filter(is_new).map(|tie| define(tie, &names));
        // The trial must take a pipe's length as the layout will.
        let carried = carried.map(|carried| [leaving_off, carried].concat());
        let essential = carried.as_ref().map(|carried| shapes + carried.len());
        edits.extend(carried.into_iter().flatten().chain(added).map(&mut named));
        if let Some(tried) = essential.and_then(|essential| all_hold(&mut edits, essential)) {
            for pipe in disconnected(&page.connections, &names, &tried) {
                report.note("pipes that were disconnected in draw.io, and stay tied", &names[pipe]);
            }
            edits.extend(checks.into_iter().chain(emptyings));
            return edits;
        }
        report.note("Loft's constraints no longer hold, so new ones were made from the drawing", &page.name);
        edits.truncate(shapes);
    }
    edits.extend(page.ties.iter().map(|tie| named(define(tie, &names))));
    edits.extend(checks.into_iter().chain(emptyings));
    edits
}

fn rename_mounts(shape: &mut Request, renamed: &FxHashMap<String, String>) {
    let Request::Create { values, .. } = shape else { return };
    for (_, value) in values.iter_mut().filter(|(field, _)| MOUNTS.contains(&&**field)) {
        if let Value::Text(host) = value
            && let Some(name) = renamed.get(host)
        {
            host.clone_from(name);
        }
    }
}

/// Those of a page's pipes that have fewer connections than an export of its shapes from `layout` would give them.
fn disconnected(connections: &[[usize; 2]], names: &[String], layout: &Layout) -> Vec<usize> {
    let pieces: FxHashMap<&str, usize> = names.iter().map(|name| &**name).zip(0..).collect();
    let options = crate::ExportOptions::default();
    let (mut sheet, mut counts) = (Sheet::new(layout, None, &options), vec![0; names.len()]);
    sheet.prints.retain(|print| pieces.contains_key(&*print.shape.name()));
    connections.iter().for_each(|&[pipe, _]| counts[pipe] += 1);
    let slots = sheet.by_slot();
    let held = sheet
        .prints
        .iter()
        .filter(|print| print.symbol() == "pipe")
        .map(|pipe| (pieces[&*pipe.shape.name()], holders(pipe, &slots).into_iter().flatten().count()));
    held.filter(|&(pipe, ends)| ends > counts[pipe]).map(|(pipe, _)| pipe).collect()
}

/// Leaves out the checks that name something which a page's shapes no longer have.
fn keep_sound(checks: &mut Vec<Request>, shapes: &[Request], report: &mut Report) {
    if checks.is_empty() {
        return;
    }
    let (mut trial, writer) = (Layout::new(), Writer::from_random(1));
    _ = trial.author(writer, 0, &Request::Batch(shapes.to_vec()));
    checks.retain(|check| {
        let refusal = trial.rehearse(writer, 0, check).err();
        refusal
            .inspect(|it| report.note("checks left out, since the drawing lacks what they name", it))
            .is_none()
    });
}

fn shifted(area: Area, by: [i64; 2]) -> Area {
    Area::between([area.min, area.max].map(|corner| [corner[0] + by[0], corner[1] + by[1]]))
}

fn origin(page: &Sketch) -> String {
    let mut hasher = blake3::Hasher::new();
    for Piece { id, kind, ends, values, .. } in &page.pieces {
        hasher.update(&serde_json::to_vec(&(id, kind, ends, values)).expect("they are plain data"));
    }
    format!("{} #{}", page.name, &hasher.finalize().to_hex()[..12])
}

fn create(piece: &Piece, shape: &str, shift: [i64; 2]) -> Request {
    let numbers = piece.numbers(shift).map(|(name, number)| (name.to_owned(), Value::Number(number)));
    let values = numbers.into_iter().chain(piece.values.iter().cloned()).collect();
    Request::Create { shape: shape.into(), kind: piece.kind.clone(), values }
}

/// Whether a layout has every value that a request would give a shape.
fn is_made(layout: &Layout, request: &Request) -> bool {
    let Request::Create { shape, values, .. } = request else { return true };
    let (shape, last) =
        (layout.shape(shape), FxHashMap::from_iter(values.iter().map(|(name, it)| (name, it))));
    last.into_iter().all(|(name, value)| shape.and_then(|shape| shape.value(name)).as_ref() == Some(value))
}

/// Those connections of a pipe to a shape for which none of these constraints names both.
fn untied(connections: &[[usize; 2]], names: &[String], constraints: &[Request]) -> FxHashSet<[usize; 2]> {
    let mut naming = FxHashMap::<String, FxHashSet<usize>>::default();
    for (index, request) in constraints.iter().enumerate() {
        let Request::Define { eq, .. } = request else { continue };
        let naming = RefCell::new(&mut naming);
        rename_shapes(eq, |shape| {
            naming.borrow_mut().entry(shape.into()).or_default().insert(index);
            Some(shape.into())
        });
    }
    let is_untied = |pair: &[usize; 2]| match pair.map(|piece| naming.get(&names[piece])) {
        [Some(one), Some(other)] => one.is_disjoint(other),
        _ => true,
    };
    connections.iter().copied().filter(is_untied).collect()
}

/// The pieces of a page of Loft's own that are not as the layout has them.
fn revised<'a>(page: &'a Sketch, layout: &Layout) -> impl Iterator<Item = &'a Piece> {
    let is_untied = |&&[pipe, shape]: &&[usize; 2]| {
        let mut terms = layout
            .shape(&page.pieces[pipe].id)
            .into_iter()
            .flat_map(|it| it.constraints())
            .flat_map(|it| it.terms());
        has_kind(layout, &page.pieces[shape]) == Some(true)
            && !terms.any(|term| term.shape().name() == page.pieces[shape].id)
    };
    let names: Vec<String> = page.pieces.iter().map(|piece| piece.id.clone()).collect();
    let connected = page.connections.iter().filter(is_untied).map(|it| it[0]);
    let reconnected: FxHashSet<usize> =
        connected.chain(disconnected(&page.connections, &names, layout)).collect();
    let is_revised = move |(index, piece): &(usize, &Piece)| {
        let has =
            |name| layout.shape(&piece.id).and_then(|it| it.value(name)) != Some(Value::Text(String::new()));
        reconnected.contains(index)
            || ["label", "part"].into_iter().any(|name| piece.value(name).is_none() && has(name))
            || !is_made(layout, &create(piece, &piece.id, [0; 2]))
    };
    page.pieces
        .iter()
        .enumerate()
        .filter(is_revised)
        .map(|(_, piece)| piece)
        .filter(|it| has_kind(layout, it) == Some(true))
}

fn define(tie: &Tie, names: &[String]) -> Request {
    let term = |piece: usize, field: &str| attribute_name(&names[piece], field);
    let ((piece, field), rest, is_one_way) = match *tie {
        Tie::Equal(follower, (leader, field), 0) => (follower, term(leader, field), false),
        Tie::Equal(follower, (leader, field), gap) => {
            let sign = if gap < 0 { '-' } else { '+' };
            (follower, format!("{} {sign} {}", term(leader, field), format_mm(gap.abs())), false)
        }
        Tie::Ride { rider, pipe, axis } => {
            let [start, finish] = ENDS.map(|end| term(pipe, end[axis]));
            (
                (rider, SIDES[axis][0]),
                format!("({start} + {finish}) / 2 + {}", term(rider, OFFSETS[axis])),
                true,
            )
        }
    };
    Request::Define {
        constraint: format!("{}:{field}", cut(&names[piece], MAX_NAME_BYTES - 8)),
        eq: format!("{} = {rest}", term(piece, field)),
        adjust: is_one_way.then(|| vec![term(piece, field)]),
        computes: None,
    }
}

/// The constraints and checks that a page of Loft's own carries, unless they are damaged.
fn carried(mut edits: Vec<Request>, renamed: &FxHashMap<String, String>) -> Option<Vec<Request>> {
    for edit in edits.iter_mut().filter(|_| !renamed.is_empty()) {
        let texts = match edit {
            Request::Define { eq, adjust, computes, .. } => {
                adjust.iter_mut().flatten().chain(computes).chain([eq]).collect()
            }
            Request::Check { rule, .. } => vec![rule],
            _ => Vec::new(),
        };
        for text in texts {
            *text =
                rename_shapes(text, |shape| Some(renamed.get(shape).map_or(shape, |name| name).to_owned()))?;
        }
    }
    Some(edits)
}

/// The layout that some edits give, if they are accepted on their own and move nothing. A few after the essential ones may be dropped:
/// the ties of a newly drawn pipe can say what the carried constraints say already.
fn all_hold(edits: &mut Vec<Request>, essential: usize) -> Option<Layout> {
    for _ in 0..(MOST_TRIED_EDITS / edits.len()).clamp(1, MOST_TRIALS) {
        let trial = Request::Batch(std::mem::take(edits));
        let mut layout = Layout::new();
        let outcome = layout.author(Writer::from_random(1), 0, &trial);
        if let Request::Batch(tried) = trial {
            *edits = tried;
        }
        match outcome.map_err(|refusal| refusal.item) {
            // A constraint on an error value counts as not holding, though it may move nothing.
            Ok(authored) => {
                return (authored.moved == 0 || edits.iter().all(|edit| is_made(&layout, edit)))
                    .then_some(layout);
            }
            Err(Some(item)) if item >= essential => _ = edits.remove(item),
            Err(_) => return None,
        }
    }
    None
}
