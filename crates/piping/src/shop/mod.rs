//! What the shop makes of a pipe: pieces, fittings and welds, end to end along its centre line. `docs/fabrication.md` has the rules.
//!
//! - It is a function of the pipe and of what touches it, so the problem list and the papers use the same one.
//! - What two pipes share is in the cutting of both, and belongs to just one, which counts it.
//! - Where it cannot tell, it gives no cutting, and the problem list says why.

mod border;
mod corners;
mod cutter;
mod faces;
mod frozen;
mod likeness;
mod names;
mod older_freezes;
mod placed;
mod problems;
mod spools;
mod works;

use std::borrow::Cow;

use loft_layout::{ShapeView, format_mm};

pub use self::cutter::FIELD_WELDS;
pub(crate) use self::cutter::WIDEST_GASKET;
pub use self::frozen::cuts_to_keep;
pub use self::older_freezes::{cuts_to_adopt, freeze_lacking_cuts};
pub use self::spools::Spool;
pub use self::works::{Component, Port, Weld, Works};
use crate::seats::Seat;
use crate::space::{Run, Spot};
use crate::spec::{Code, Row};

/// A shorter gap beside a fitting is no piece. Symbols that touch on a slope leave one.
const SHORTEST_PIECE: i64 = 1000;

/// All that lies along one pipe.
pub struct Cutting<'a> {
    /// Its centre line.
    pub run: Run,
    /// Its row, if it has a specification. Without one it has only pieces, and fittings as they are drawn.
    pub row: Option<Row<'a>>,
    /// From its start on. The first and the last may reach beyond its ends.
    pub stretches: Vec<Stretch<'a>>,
    /// With a specification, the slots of the other shapes that decide it: rows, fittings, and the pipes that it shares a fitting with.
    pub inputs: Vec<u32>,
    /// Those of the pipes that are welded straight to it.
    pub sequels: Vec<u32>,
    /// Where along it there is a turn or a branch, with each way out of that.
    legs: Vec<(i64, corners::Leg)>,
    /// What is bolted on beyond its ends.
    rows: Vec<faces::Row>,
}

/// One thing along a pipe.
#[derive(Clone)]
pub struct Stretch<'a> {
    /// From where to where, in micrometres from the pipe's start.
    pub span: [i64; 2],
    /// What it is.
    pub item: Item<'a>,
}

impl Stretch<'_> {
    /// In micrometres.
    pub fn length(&self) -> i64 {
        self.span[1] - self.span[0]
    }
}

/// What a stretch is.
#[derive(Clone)]
pub enum Item<'a> {
    /// Bare pipe.
    Piece,
    /// A fitting that is in the drawing, and the row that it is of.
    Placed(Seat<'a>, Option<Row<'a>>),
    /// Something that nobody draws.
    Derived(Derived<'a>),
}

/// A fitting or a weld that follows from the pipes.
#[derive(Clone, Copy)]
pub struct Derived<'a> {
    /// What it is.
    pub form: Form,
    /// The row of its largest bore.
    pub row: Row<'a>,
    /// The slot of the pipe that counts it.
    pub owner: u32,
    /// Its middle, or where its legs meet. Each pipe that shares it has the same.
    pub centre: Spot,
    /// How far the run turns at a weld or a reducer, if it does.
    pub skew: i64,
    /// If it is a weld that the pipe says is to be made on board, the distance that says so.
    pub field_weld: Option<i64>,
}

/// The forms of what is derived. Angles are in thousandths of a degree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Form {
    Elbow90,
    Elbow45,
    Bend { angle: i64, arc: i64 },
    Tee,
    Reducer { to_bore: i64 },
    Weld,
}

impl<'a> Derived<'a> {
    /// Its kind in a bill.
    pub fn kind(&self) -> &'static str {
        match self.form {
            Form::Elbow90 | Form::Elbow45 | Form::Bend { .. } => "elbow",
            Form::Tee => "tee",
            Form::Reducer { .. } => "reducer",
            Form::Weld => "weld",
        }
    }

    /// Its part number, or nothing.
    pub fn part(&self) -> &'a str {
        self.row.code(match self.form {
            Form::Elbow90 => Code::Elbow90,
            Form::Elbow45 => Code::Elbow45,
            Form::Bend { .. } => Code::Bend,
            Form::Tee => Code::Tee,
            Form::Reducer { .. } => Code::Reducer,
            Form::Weld => return "",
        })
    }

    /// What people call it, such as `90° elbow` or `reducer 80 × 50`.
    pub fn title(&self) -> String {
        match (self.form, self.angle().map(format_mm)) {
            (Form::Reducer { to_bore }, _) => {
                format!("reducer {} × {}", format_mm(self.row.bore), format_mm(to_bore))
            }
            (Form::Bend { .. }, Some(angle)) => format!("{angle}° bend"),
            (_, Some(angle)) => format!("{angle}° elbow"),
            (_, None) => self.kind().into(),
        }
    }

    /// How far it turns, if it does.
    pub fn angle(&self) -> Option<i64> {
        match self.form {
            Form::Elbow90 => Some(90 * crate::DEGREE),
            Form::Elbow45 => Some(45 * crate::DEGREE),
            Form::Bend { angle, .. } => Some(angle),
            _ => None,
        }
    }
}

impl<'a> Item<'a> {
    /// Whether it is a weld.
    pub fn is_weld(&self) -> bool {
        matches!(self, Self::Derived(Derived { form: Form::Weld, .. }))
    }

    /// What a cut list calls it, unless it is a piece.
    pub fn name(&self) -> Option<Cow<'a, str>> {
        match self {
            Self::Piece => None,
            Self::Placed(seat, _) => Some(seat.name.clone()),
            Self::Derived(it) => Some(it.kind().into()),
        }
    }
}

/// The part number of a pipe or of a drawn fitting: its own, or else its row's, or nothing.
fn part_of<'a>(shape: Option<ShapeView<'a>>, row: Option<Row<'a>>) -> &'a str {
    let own = shape.and_then(|it| it.attribute("part")?.text()).filter(|it| !it.trim().is_empty());
    own.or_else(|| Some(row?.code(Code::of(shape?.kind())?))).unwrap_or("")
}

/// A stretch of bare pipe.
pub struct Piece<'a> {
    /// In micrometres.
    pub length: i64,
    /// What is before and after it, from the pipe's start: a fitting's id, or the kind of what is derived.
    pub between: [Option<Cow<'a, str>>; 2],
    /// Its place among its pipe's stretches.
    pub stretch: usize,
}

impl<'a> Cutting<'a> {
    /// Its pieces, from its start on.
    pub fn pieces(&self) -> impl Iterator<Item = Piece<'a>> {
        let item = |at: usize| self.stretches.get(at).map(|it| &it.item);
        let beyond = move |at: usize, step: isize| {
            let [next, further] = [step, 2 * step].map(|by| at.checked_add_signed(by).and_then(item));
            further.filter(|_| next.is_some_and(Item::is_weld)).and_then(Item::name).or_else(|| next?.name())
        };
        let pieces = self.stretches.iter().enumerate().filter(|(_, it)| matches!(it.item, Item::Piece));
        pieces.map(move |(at, it)| Piece {
            length: it.length(),
            between: [-1, 1].map(|step| beyond(at, step)),
            stretch: at,
        })
    }

    /// The stretches of a centre line that no fitting takes up as it is drawn.
    fn as_drawn(run: Run, seats: Vec<Seat<'a>>) -> Option<Self> {
        let (length, mut stretches, mut reached) = (run.length(), Vec::new(), 0);
        let shortest = if seats.is_empty() { 1 } else { SHORTEST_PIECE };
        let piece =
            |span: [i64; 2]| (span[1] - span[0] >= shortest).then_some(Stretch { span, item: Item::Piece });
        for seat in seats {
            let span @ [start, end] = seat.span?.map(|at| at.clamp(0, length));
            stretches.extend(piece([reached, start]));
            if end >= reached {
                stretches.push(Stretch { span, item: Item::Placed(seat, None) });
                reached = end;
            }
        }
        stretches.extend(piece([reached, length]));
        Some(Self {
            run,
            row: None,
            stretches,
            inputs: Vec::new(),
            sequels: Vec::new(),
            legs: Vec::new(),
            rows: Vec::new(),
        })
    }
}
