//! Lays out the fittings along a pipe that has a specification, and fills what is between them with pieces and welds.

use loft_layout::{Field, Value, format_mm, parse_mm};
use loft_solver::in_range;

use super::corners::Leg;
use super::{Cutting, Derived, Form, Item, SHORTEST_PIECE, Stretch};
use crate::geometry::ROUNDING;
use crate::memo::recall;
use crate::nearby::Nearby;
use crate::seats::{Seat, centred};
use crate::space::Run;
use crate::spec::{Row, Size, spec_of};
use crate::{Plant, Problem, ProblemKind};

/// The attribute of a pipe that lists how far its field welds are from its start, or if that is negative from its end.
pub const FIELD_WELDS: &str = "field_welds";
/// Two faces that are no further apart are bolted together.
pub(crate) const WIDEST_GASKET: i64 = 5000;
/// The most pieces between two fittings.
const MOST_PIECES: i64 = 2000;

/// Why a pipe cannot be cut. It has no problem if another shape's says so.
pub(crate) type Fault = Option<Box<Problem>>;

/// How something meets what is next to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    /// By a weld.
    Welded,
    /// A flange or a valve: by a weld, or by bolts if that is another face or nothing.
    Faced,
    /// A pipe's free end or a pump, which need no weld.
    Plain,
    /// It is a weld itself, and needs pipe on both sides.
    Seam,
}

/// Things that have no pipe between them.
pub(super) struct Block<'a> {
    /// From the pipe's start on.
    pub stretches: Vec<Stretch<'a>>,
    pub span: [i64; 2],
    /// The place that blocks are in the order of.
    pub middle: i64,
    pub side: Side,
}

impl<'a> Block<'a> {
    pub fn of(item: Item<'a>, middle: i64, span: [i64; 2], side: Side) -> Self {
        Self { stretches: vec![Stretch { span, item }], span, middle, side }
    }

    /// Adds something so long to its first or its last side.
    fn grow(&mut self, side: usize, length: i64, item: impl FnOnce([i64; 2]) -> Item<'a>) {
        let span = [[self.span[0] - length, self.span[0]], [self.span[1], self.span[1] + length]][side];
        self.span[side] = span[side];
        self.stretches.insert(side * self.stretches.len(), Stretch { span, item: item(span) });
    }

    fn name(&self, side: usize) -> String {
        match [self.stretches.first(), self.stretches.last()][side].map(|it| &it.item) {
            Some(Item::Placed(seat, _)) => seat.name.to_string(),
            Some(Item::Derived(it)) => format!("the {}", it.kind()),
            _ => ["its end", "its start"][side].into(),
        }
    }

    /// The length of its flange, which must go into one spool with the pipe that it is on.
    fn flange_length(&self) -> i64 {
        let is_flange = |it: &&Stretch| matches!(&it.item, Item::Placed(seat, _) if seat.fitting.is_some_and(|it| it.kind() == "flange"));
        self.stretches.iter().filter(is_flange).map(Stretch::length).sum()
    }
}

/// The work on one pipe.
pub(super) struct Cutter<'a, 'i> {
    pub plant: Plant<'a>,
    pub index: &'i dyn Nearby,
    pub pipe: u32,
    pub run: Run,
    pub row: Row<'a>,
    pub inputs: Vec<u32>,
    pub sequels: Vec<u32>,
    pub legs: Vec<(i64, Leg)>,
    pub rows: Vec<super::faces::Row>,
    /// From its start on, each with its distance as that is stated.
    field_welds: Vec<[i64; 2]>,
}

impl<'a> Plant<'a> {
    pub(crate) fn cut(
        self,
        index: &dyn Nearby,
        pipe: u32,
        seats: Vec<Seat<'a>>,
    ) -> Result<Cutting<'a>, Fault> {
        let run = self.run(pipe).ok_or(None)?;
        let Some(row) = self.row_of(pipe, pipe)? else { return Cutting::as_drawn(run, seats).ok_or(None) };
        let field_welds = self.field_welds(pipe, run.length())?;
        let mut cutter = Cutter {
            plant: self,
            index,
            pipe,
            run,
            row,
            inputs: vec![row.shape.slot()],
            sequels: Vec::new(),
            legs: Vec::new(),
            rows: Vec::new(),
            field_welds,
        };
        let stretches = if run.length() == 0 { Vec::new() } else { cutter.stretches(&seats)? };
        let Cutter { mut inputs, sequels, legs, rows, .. } = cutter;
        inputs.sort_unstable_by_key(|&it| self.raw().shape_id(it));
        inputs.dedup();
        inputs.retain(|&it| it != pipe);
        Ok(Cutting { run, row: Some(row), stretches, inputs, sequels, legs, rows })
    }

    fn field_welds(self, pipe: u32, length: i64) -> Result<Vec<[i64; 2]>, Fault> {
        let listed = match self.raw().attr_named(pipe, FIELD_WELDS).map(|it| self.raw().shown(it.1)) {
            None => return Ok(Vec::new()),
            Some(Value::Number(distance)) => format_mm(distance),
            Some(Value::Text(text)) => text,
            Some(_) => return Err(None),
        };
        let place = |word: &str| {
            let is_from_end = |distance| distance < 0 || word.starts_with('-') && !self.is_as_in_0_6_0;
            let along = parse_mm(word).ok().map(|it| [if is_from_end(it) { length + it } else { it }, it]);
            along.filter(|it| (0..=length).contains(&it[0])).ok_or_else(|| {
                let (name, length) = (self.raw().shape_name(pipe), format_mm(length));
                let message = format!(
                    "{name} has a field weld at “{word:.40}”, which is no distance along its {length} mm"
                );
                self.fault(ProblemKind::Joint, pipe, &[], message)
            })
        };
        let mut places = listed
            .split(';')
            .map(str::trim)
            .filter(|it| !it.is_empty())
            .map(place)
            .collect::<Result<Vec<_>, _>>()?;
        places.sort_unstable();
        Ok(places)
    }

    pub(super) fn bore(self, pipe: u32) -> Option<i64> {
        Some(self.solver().value(self.raw().attr(pipe, &Field::Bore)?)).filter(|&bore| in_range(bore))
    }

    /// The row of a pipe, if it has a specification. A fault is that of the pipe which `asks`.
    pub(crate) fn row_of(self, pipe: u32, asks: u32) -> Result<Option<Row<'a>>, Fault> {
        let spec = || self.layout.shape_at(pipe).and_then(spec_of);
        let found = recall!(self, pipe, Option<Result<(u32, i64), Option<&'static str>>>, || {
            let spec = spec()?;
            let Some(bore) = self.bore(pipe) else { return Some(Err(None)) };
            Some(match Row::all_for(self.layout, &spec, bore)[..] {
                [] => Err(Some("no specification of that name has a row for that bore")),
                [row, ref twins @ ..] if twins.iter().all(|it| it.cells() == row.cells()) => {
                    Ok((row.shape.slot(), bore))
                }
                _ => Err(Some("that has been imported twice, with different figures: import it again")),
            })
        });
        let cause = match found {
            None => return Ok(None),
            Some(Ok((row, bore))) => {
                return Ok(self.layout.shape_at(row).and_then(|it| Row::known(it, bore)));
            }
            Some(Err(cause)) => cause.ok_or(None)?,
        };
        let (spec, bore) = spec().zip(self.bore(pipe)).ok_or(None)?;
        let name = self.raw().shape_name(pipe);
        let message = format!("{name} is of “{spec:.80}” at bore {}, and {cause}", format_mm(bore));
        Err(self.fault(ProblemKind::Spec, asks, &[pipe], message))
    }

    pub(super) fn fault(self, kind: ProblemKind, pipe: u32, others: &[u32], message: String) -> Fault {
        let shapes =
            Vec::from_iter([pipe].into_iter().chain(others.iter().copied().filter(|&it| it != pipe)));
        Some(self.between(kind, &shapes, None, message).into())
    }
}

impl<'a> Cutter<'a, '_> {
    /// A fault that is so far along the pipe.
    pub fn fault(&self, kind: ProblemKind, along: i64, others: &[u32], message: String) -> Fault {
        let [x, y, _] = self.run.at(along.clamp(0, self.run.length()));
        let fault = self.plant.fault(kind, self.pipe, others, message);
        fault.map(|it| Problem { gap: Some([[x, y]; 2]), ..*it }.into())
    }

    pub fn name(&self) -> std::borrow::Cow<'a, str> {
        self.plant.raw().shape_name(self.pipe)
    }

    pub fn size(&mut self, row: Row, size: Size) -> Result<i64, Fault> {
        self.inputs.push(row.shape.slot());
        row.size(size).ok_or_else(|| {
            let (name, heading, bore) = (self.name(), size.heading(), format_mm(row.bore));
            let message =
                format!("{name} needs the {heading} of “{}” at bore {bore}, which that lacks", row.spec);
            self.plant.fault(ProblemKind::Spec, self.pipe, &[], message)
        })
    }

    /// Something that this pipe alone has.
    fn own(&self, form: Form, row: Row<'a>, span: [i64; 2]) -> Item<'a> {
        let centre = self.run.at(span[0].midpoint(span[1]));
        Item::Derived(Derived { form, row, owner: self.pipe, centre, skew: 0, field_weld: None })
    }

    fn weld(&self, span: [i64; 2]) -> Stretch<'a> {
        Stretch { span, item: self.own(Form::Weld, self.row, span) }
    }

    /// If a fitting is of a larger bore, welds a reducer to each side of it on which the pipe comes out.
    pub fn reduce(&mut self, block: &mut Block<'a>, row: Row<'a>, sides: [bool; 2]) -> Result<(), Fault> {
        for side in (0..2).filter(|&side| sides[side] && row.bore > self.row.bore).collect::<Vec<_>>() {
            let (gap, length) = (self.size(row, Size::Gap)?, self.size(row, Size::Reducer)?);
            block.grow(side, gap, |span| self.own(Form::Weld, row, span));
            block.grow(side, length, |span| self.own(Form::Reducer { to_bore: self.row.bore }, row, span));
        }
        Ok(())
    }

    fn stretches(&mut self, seats: &[Seat<'a>]) -> Result<Vec<Stretch<'a>>, Fault> {
        let mut blocks = seats.iter().map(|seat| self.placed(seat, seats)).collect::<Result<Vec<_>, _>>()?;
        blocks.extend(self.corners(seats)?);
        blocks.sort_by_key(|block| block.middle);
        let mut stretches = blocks.first().map(|it| it.stretches.clone()).unwrap_or_default();
        for [before, after] in blocks.array_windows() {
            stretches.extend(self.between(before, after)?);
            stretches.extend(after.stretches.iter().cloned());
        }
        for &[along, stated] in &self.field_welds {
            let is_bare = stretches
                .iter()
                .any(|it| matches!(it.item, Item::Piece) && (it.span[0]..=it.span[1]).contains(&along));
            let welds = stretches.iter_mut().filter(|it| it.item.is_weld());
            let nearest = welds.min_by_key(|it| (along - it.span[0].midpoint(it.span[1])).abs());
            let reach = self.row.bore.max(SHORTEST_PIECE) + 2 * self.row.size(Size::Gap).unwrap_or(0);
            let is_meant = |it: &&mut Stretch| !is_bare || (along - it.span[0]).abs() <= reach;
            match nearest.filter(is_meant).map(|it| &mut it.item) {
                Some(Item::Derived(weld)) => weld.field_weld = Some(stated),
                _ => {
                    let message =
                        format!("{} has no room for its field weld at {}", self.name(), format_mm(along));
                    return Err(self.fault(ProblemKind::Joint, along, &[], message));
                }
            }
        }
        Ok(stretches)
    }

    /// Whether the symbols of two fittings touch in the drawing.
    fn are_drawn_together(&self, before: &Block, after: &Block) -> bool {
        let reach = |stretch: Option<&Stretch>| match &stretch?.item {
            Item::Placed(seat, _) => Some(seat.berth_in(self.pipe)?.reach),
            _ => None,
        };
        let reaches = reach(before.stretches.last()).zip(reach(after.stretches.first()));
        reaches.is_some_and(|(before, after)| after[0] - before[1] <= 2 * ROUNDING)
    }

    fn between(&mut self, before: &Block<'a>, after: &Block<'a>) -> Result<Vec<Stretch<'a>>, Fault> {
        let (span @ [from, to], sides) = ([before.span[1], after.span[0]], [before.side, after.side]);
        let is_bolted =
            sides.contains(&Side::Faced) && sides.iter().all(|it| matches!(it, Side::Faced | Side::Plain));
        if is_bolted && (-ROUNDING..=WIDEST_GASKET).contains(&(to - from)) {
            return Ok(Vec::new());
        }
        if is_bolted && self.run.rise() != 0 && to > from && self.are_drawn_together(before, after) {
            let (name, first, second, by) =
                (self.name(), before.name(1), after.name(0), format_mm(to - from));
            let message = format!(
                "{first} is drawn against {second}, and {name} falls so steeply that they are {by} mm apart: put them on a level pipe or a riser"
            );
            return Err(self.fault(ProblemKind::Joint, from.midpoint(to), &[], message));
        }
        let welded = sides.map(|it| matches!(it, Side::Welded | Side::Faced));
        let gap = if welded.contains(&true) { self.size(self.row, Size::Gap)? } else { 0 };
        // Beyond its ends, the next pipe might count that weld too.
        let is_within = from >= 0 && to <= self.run.length();
        if welded == [true; 2] && is_within && to >= from && (to - from - gap).abs() < SHORTEST_PIECE {
            return Ok(vec![self.weld(span)]);
        }
        let [start, end] = [from + gap * i64::from(welded[0]), to - gap * i64::from(welded[1])];
        if end - start < SHORTEST_PIECE {
            let by = if end < start { start - end } else { start + SHORTEST_PIECE - end };
            let (name, first, second) = (self.name(), before.name(1), after.name(0));
            let message = format!("{name} is {} mm too short between {first} and {second}", format_mm(by));
            let placed = |it: &Stretch| {
                if let Item::Placed(seat, _) = &it.item { Some(seat.fitting?.slot()) } else { None }
            };
            let others = Vec::from_iter(before.stretches.iter().chain(&after.stretches).filter_map(placed));
            let fault = self.fault(ProblemKind::Short, from.midpoint(to), &others, message);
            return Err(fault.map(|it| Problem { by: Some(by), ..*it }.into()));
        }
        let with_weld =
            |block: &Block| Some(block.flange_length()).filter(|&it| it > 0).map_or(0, |it| it + gap);
        let (mut pieces, mut next, mut flanges) = (Vec::new(), start, with_weld(before));
        for [along, _] in self.field_welds.clone() {
            // One that would leave a stub means the weld that is there already.
            let seam = centred(along, self.size(self.row, Size::Gap)?);
            if (seam[0] - next).min(end - seam[1]) >= self.row.bore.max(SHORTEST_PIECE) {
                pieces.extend(self.in_stock_lengths([next, seam[0]], std::mem::take(&mut flanges))?);
                pieces.push(self.weld(seam));
                next = seam[1];
            }
        }
        pieces.extend(self.in_stock_lengths([next, end], flanges + with_weld(after))?);
        let [first, last] =
            [(0, [from, start]), (1, [end, to])].map(|(side, span)| welded[side].then(|| self.weld(span)));
        Ok(first.into_iter().chain(pieces).chain(last).collect())
    }

    /// Whole lengths from the start on, and the rest. If that would be shorter than the bore, the last two are alike.
    fn in_stock_lengths(
        &mut self,
        [mut from, to]: [i64; 2],
        flanges: i64,
    ) -> Result<Vec<Stretch<'a>>, Fault> {
        let (row, mut longest) = (self.row, i64::MAX);
        for (size, less) in
            [(Size::Stock, 0), (Size::Spool, flanges)].into_iter().filter(|it| row.states(it.0))
        {
            longest = longest.min(self.size(row, size)? - less);
        }
        let mut stretches = Vec::new();
        while to - from > longest {
            let gap = self.size(row, Size::Gap)?;
            if longest < 2 * (gap + SHORTEST_PIECE) || (to - from) / longest >= MOST_PIECES {
                let (name, bore) = (self.name(), format_mm(row.bore));
                let message = format!(
                    "the stock or the spool of “{}” at bore {bore} is too short to make {name} from",
                    row.spec
                );
                return Err(self.plant.fault(ProblemKind::Spec, self.pipe, &[], message));
            }
            let is_stub = to - from - longest - gap < row.bore.clamp(SHORTEST_PIECE, longest / 2);
            let seam = if is_stub {
                centred(from.midpoint(to), gap)
            } else {
                [from + longest, from + longest + gap]
            };
            stretches.extend([Stretch { span: [from, seam[0]], item: Item::Piece }, self.weld(seam)]);
            from = seam[1];
        }
        stretches.push(Stretch { span: [from, to], item: Item::Piece });
        Ok(stretches)
    }
}
