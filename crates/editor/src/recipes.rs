//! One-click constraints. The shape that was picked first stays where it is, and the others follow.

use loft_authoring::{Levers, relating, wanted_by};
use loft_layout::{AttributeView, CheckView, Field, Layout, Reason, Request, ShapeView, format_mm};
use loft_piping::ShapePiping;
use serde::{Deserialize, Serialize};

use crate::figure::{Figure, NEW_TEXT, Symbol, axis_of, end_field, number, term, text};
use crate::geometry::{AXES, Axis, MM, Side};
use crate::gesture::attachment;
use crate::pins::{lacks_a_pin, pins_of, relying_on};
use crate::relations::reason_of;
use crate::ties::{Tie, ride, trial_of};
use crate::{Editor, Host, items};

/// The gap that shapes get if they overlap or are the wrong way round.
const USUAL_GAP: i64 = 200 * MM;
/// The most shapes that one click constrains.
const MOST_SHAPES: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "kebab-case")]
pub enum Recipe {
    RightOf,
    LeftOf,
    Above,
    Below,
    AlignLeft,
    AlignCentre,
    AlignRight,
    AlignTop,
    AlignMiddle,
    AlignBottom,
    SameSize,
    EqualLength,
    AtLeast,
    DistributeAcross,
    DistributeDown,
    AttachPipe,
    AttachLabel,
    LabelMatchesPart,
    Lock,
    Unlock,
}

type Placed<'a> = (ShapeView<'a>, Figure);

/// What a recipe would do.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Preview {
    equations: Vec<String>,
    /// How many shapes would move.
    moving: usize,
    /// The reason for which they would be refused.
    refused: Option<&'static str>,
}

impl Recipe {
    const ALL: [Self; 20] = [
        Self::RightOf,
        Self::LeftOf,
        Self::Above,
        Self::Below,
        Self::AlignLeft,
        Self::AlignCentre,
        Self::AlignRight,
        Self::AlignTop,
        Self::AlignMiddle,
        Self::AlignBottom,
        Self::SameSize,
        Self::EqualLength,
        Self::AtLeast,
        Self::DistributeAcross,
        Self::DistributeDown,
        Self::AttachPipe,
        Self::AttachLabel,
        Self::LabelMatchesPart,
        Self::Lock,
        Self::Unlock,
    ];

    /// The shape that it is to leave where it is, if there is one.
    fn staying<'a>(self, shapes: &[Placed<'a>]) -> Option<Placed<'a>> {
        match self {
            Self::DistributeAcross
            | Self::DistributeDown
            | Self::LabelMatchesPart
            | Self::Lock
            | Self::Unlock => None,
            Self::AttachPipe => pair(shapes, Symbol::Pipe).map(|[_, host]| host),
            Self::AttachLabel => pair(shapes, Symbol::Text).map(|[_, owner]| owner),
            _ => shapes.first().copied(),
        }
    }

    /// The constraints that it would define. None if it does not apply to these shapes.
    fn ties(self, layout: &Layout, shapes: &[Placed], gap: Option<i64>) -> Vec<Tie> {
        match self {
            Self::RightOf => beside(shapes, Axis::X, Side::High, gap),
            Self::LeftOf => beside(shapes, Axis::X, Side::Low, gap),
            Self::Above => beside(shapes, Axis::Y, Side::Low, gap),
            Self::Below => beside(shapes, Axis::Y, Side::High, gap),
            Self::AlignLeft => align(shapes, Axis::X, Side::Low),
            Self::AlignCentre => align(shapes, Axis::X, Side::Middle),
            Self::AlignRight => align(shapes, Axis::X, Side::High),
            Self::AlignTop => align(shapes, Axis::Y, Side::Low),
            Self::AlignMiddle => align(shapes, Axis::Y, Side::Middle),
            Self::AlignBottom => align(shapes, Axis::Y, Side::High),
            Self::SameSize => same_size(shapes),
            Self::EqualLength => equal_length(shapes),
            Self::AtLeast => at_least(shapes, gap),
            Self::DistributeAcross => distribute(shapes, Axis::X),
            Self::DistributeDown => distribute(shapes, Axis::Y),
            Self::AttachPipe => pair(shapes, Symbol::Pipe)
                .map(|[pipe, other]| attachment(layout, pipe.0, other.0))
                .unwrap_or_default(),
            Self::AttachLabel => pair(shapes, Symbol::Text)
                .map(|[(label, figure), owner]| {
                    AXES.map(|axis| ride(&label.name(), &figure, owner.0, &owner.1, axis)).into()
                })
                .unwrap_or_default(),
            Self::LabelMatchesPart => {
                let pair =
                    pair(shapes, Symbol::Text).or(<[Placed; 1]>::try_from(shapes).ok().map(|[it]| [it, it]));
                let tie = |[label, owner]: [Placed; 2]| {
                    // A part that is empty takes the text, which would otherwise be lost.
                    let is_typed = text(label.0, "label") != NEW_TEXT;
                    let follower = usize::from(is_typed && text(owner.0, "part").is_empty());
                    let sides = [term(label.0, "label"), term(owner.0, "part")];
                    Tie::equal(sides[follower].clone(), &sides[1 - follower], 0)
                };
                pair.map(tie).into_iter().collect()
            }
            Self::Lock => lock(layout, shapes),
            Self::Unlock => Vec::new(),
        }
    }
}

fn side_term((shape, figure): &Placed, axis: Axis, side: Side) -> String {
    term(*shape, figure.field(axis, side))
}

/// Puts each shape beyond the one before it, on its `side`.
fn beside(shapes: &[Placed], axis: Axis, side: Side, gap: Option<i64>) -> Vec<Tie> {
    let (facing, sign) = if side == Side::High { (Side::Low, 1) } else { (Side::High, -1) };
    let tie = |pair: &[Placed]| {
        let now = sign * (pair[1].1.bounds().at(axis, facing) - pair[0].1.bounds().at(axis, side));
        let gap = gap.unwrap_or(if now >= 0 { now } else { USUAL_GAP });
        Tie::equal(side_term(&pair[1], axis, facing), &side_term(&pair[0], axis, side), sign * gap)
    };
    shapes.windows(2).map(tie).collect()
}

/// The ends of a pipe that runs along an axis, whose centre is no attribute.
fn ends((shape, figure): &Placed, axis: Axis) -> Option<[String; 2]> {
    (figure.symbol == Symbol::Pipe && figure.from[axis] != figure.to[axis])
        .then(|| [false, true].map(|last| term(*shape, end_field(axis, last))))
}

fn place(placed: &Placed, axis: Axis, side: Side) -> String {
    match ends(placed, axis).filter(|_| side == Side::Middle) {
        Some([start, end]) => format!("({start} + {end}) / 2"),
        None => side_term(placed, axis, side),
    }
}

fn align(shapes: &[Placed], axis: Axis, side: Side) -> Vec<Tie> {
    let tie = |shape| Tie::equal(place(shape, axis, side), &place(&shapes[0], axis, side), 0);
    shapes.iter().skip(1).map(tie).collect()
}

fn same_size(shapes: &[Placed]) -> Vec<Tie> {
    let fields: &[&str] = match shapes.iter().filter(|shape| shape.1.symbol == Symbol::Pipe).count() {
        0 => &["w", "h"],
        pipes if pipes == shapes.len() => &["bore"],
        _ => &[],
    };
    let ties = |shape: ShapeView<'_>| -> Vec<Tie> {
        // A fitting's length goes with the other's length, whichever way each faces.
        let is_across =
            shape.facing().zip(shapes[0].0.facing()).is_some_and(|(own, first)| own % 2 != first % 2);
        let leader = |at: usize| term(shapes[0].0, fields[at ^ usize::from(is_across)]);
        fields.iter().enumerate().map(|(at, field)| Tie::equal(term(shape, field), &leader(at), 0)).collect()
    };
    shapes.iter().skip(1).flat_map(|shape| ties(shape.0)).collect()
}

/// Makes level and upright pipes as long as the first. Each gives way at the end that is further from that.
fn equal_length(shapes: &[Placed]) -> Vec<Tie> {
    let length = |placed @ (_, figure): &Placed| {
        let axis = figure.heading().filter(|_| figure.symbol == Symbol::Pipe)?;
        let [start, end] = ends(placed, axis)?;
        let middle = shapes[0].1.bounds().centre();
        let is_end_free = figure.to.distance(middle) >= figure.from.distance(middle);
        let (free, other) = if is_end_free { (end, start) } else { (start, end) };
        let on_the_plan = match (figure.to[axis] > figure.from[axis]) == is_end_free {
            true => format!("{free} - {other}"),
            false => format!("-{free} + {other}"),
        };
        // An attribute of its own may have the name.
        let length = placed.0.measured_between().map_or(on_the_plan, |_| term(placed.0, loft_layout::LENGTH));
        Some((length, [free, other]))
    };
    let lengths: Vec<_> = shapes.iter().map(length).collect::<Option<_>>().unwrap_or_default();
    let tie = |(own, ends): &(String, [String; 2])| Tie {
        adjust: Some([&ends[..], &lengths[0].1].concat()),
        ..Tie::relating(format!("{own} = {}", lengths[0].0))
    };
    lengths.iter().skip(1).map(tie).collect()
}

/// Keeps each shape clear of the first, on the side where it is now.
fn at_least(shapes: &[Placed], gap: Option<i64>) -> Vec<Tie> {
    let tie = |shape: &Placed| {
        let clearance = |(axis, side): (Axis, Side)| {
            let (facing, sign) = if side == Side::High { (Side::Low, 1) } else { (Side::High, -1) };
            (
                sign * (shape.1.bounds().at(axis, facing) - shapes[0].1.bounds().at(axis, side)),
                axis,
                side,
                facing,
            )
        };
        let ways = AXES.into_iter().flat_map(|axis| [(axis, Side::Low), (axis, Side::High)]);
        let (now, axis, side, facing) = ways.map(clearance).max_by_key(|it| it.0)?;
        let gap = format_mm(gap.unwrap_or(if now >= 0 { now } else { USUAL_GAP }));
        let (own, other) = (side_term(shape, axis, facing), side_term(&shapes[0], axis, side));
        Some(Tie::relating(match side {
            Side::High => format!("{own} >= {other} + {gap}"),
            _ => format!("{own} <= {other} - {gap}"),
        }))
    };
    shapes.iter().skip(1).filter_map(tie).collect()
}

/// Spaces centres evenly between the outermost two. Each only reads those, and a drag of it goes through to one of them.
fn distribute(shapes: &[Placed], axis: Axis) -> Vec<Tie> {
    let mut shapes = shapes.to_vec();
    shapes.sort_by_key(|shape| shape.1.bounds().centre()[axis]);
    let [first, inner @ .., last] = &shapes[..] else { return Vec::new() };
    let [first, last] = [first, last].map(|shape| place(shape, axis, Side::Middle));
    let ties = |(placed @ (shape, figure), rank): (&Placed, usize)| {
        let centre = format!("{first} + ({last} - {first}) * {rank} / {}", inner.len() + 1);
        let Some([start, end]) = ends(placed, axis) else {
            let adjust = shape.attribute(figure.field(axis, Side::Middle)).map(|it| vec![it.name()]);
            return vec![Tie {
                adjust,
                restate: true,
                ..Tie::equal(side_term(placed, axis, Side::Middle), &centre, 0)
            }];
        };
        let length = figure.to[axis] - figure.from[axis];
        let tie = |(own, gap): (String, i64)| Tie {
            adjust: Some(vec![own.clone()]),
            restate: true,
            ..Tie::equal(own, &centre, gap)
        };
        [(start, -length / 2), (end, length - length / 2)].map(tie).into()
    };
    inner.iter().zip(1..).flat_map(ties).collect()
}

/// Of two shapes, the last that has a symbol, and the other.
fn pair<'a>(shapes: &[Placed<'a>], symbol: Symbol) -> Option<[Placed<'a>; 2]> {
    let &[first, second] = shapes else { return None };
    [[second, first], [first, second]].into_iter().find(|pair| pair[0].1.symbol == symbol)
}

fn positions<'a>(shapes: &[Placed<'a>]) -> impl Iterator<Item = AttributeView<'a>> {
    shapes.iter().flat_map(|shape| shape.0.attributes()).filter(|it| axis_of(it.field().name()).is_some())
}

/// Locks the positions that can be moved. One lock holds all that is tied to it, and a second would be a conflict.
fn lock(layout: &Layout, shapes: &[Placed]) -> Vec<Tie> {
    let (mut reach, mut holds, mut levers) = (layout.reach(), layout.holds(), Levers::new(layout));
    let (held, free): (Vec<_>, Vec<_>) = positions(shapes).partition(|it| it.is_locked_by(&mut holds));
    let steered = held.into_iter().filter(|&it| lacks_a_pin(&mut levers, it));
    let all = free.into_iter().map(|it| (it, false)).chain(steered.map(|it| (it, true)));
    let tie = |(it, restate): (AttributeView, bool)| {
        let (sign, place) = (if restate { "=" } else { ":=" }, number(it.shape(), it.field().name()));
        Tie { eq: format!("{} {sign} {}", it.name(), format_mm(place)), restate, ..Tie::default() }
    };
    all.filter(|it| reach.add_tied(it.0)).map(tie).collect()
}

/// Leaves out the locks on positions that the earlier ones settle between them, such as the last of a sloped pipe's.
/// One that a bound keeps out settles nothing, and stays to be refused.
fn leave_out_settled(host: &mut impl Host, locks: &mut Vec<Tie>) {
    while let Err(refusal) = host.foresee(&trial_of(locks), &mut |_| {})
        && let (Reason::Conflict, Some(item)) = (refusal.reason, refusal.item)
        && !host.layout().constraints_named(refusal.with.iter()).any(|it| wanted_by(&it).is_some())
    {
        locks.remove(item);
    }
}

/// Removes the constraints that hold one attribute of these shapes and name no other, and the relations that stand for such.
fn unlock(shapes: &[Placed]) -> Vec<Request> {
    let pins = Vec::from_iter(pins_of(shapes.iter().map(|it| it.0)).iter().map(|it| it.name().into_owned()));
    let locks = shapes.iter().flat_map(|shape| shape.0.constraints()).filter(|it| it.terms().count() == 1);
    let mut locks = Vec::from_iter(locks.filter(|lock| pins.iter().all(|it| *it != lock.name())));
    // The newest go first, since an id passes to a newer constraint that was given it too.
    locks.sort_unstable_by_key(|lock| std::cmp::Reverse(lock.id()));
    let locks = locks.iter().map(|lock| Request::Remove { constraint: lock.name().into() });
    locks.chain(pins.into_iter().map(|check| Request::Uncheck { check })).collect()
}

/// States afresh the relations that rely on the pins of some shapes.
fn restating_around_pins(shapes: &[Placed]) -> Vec<Request> {
    let restating = |check: &CheckView| {
        Some([Request::Uncheck { check: check.name().into() }, relating(&check.kept()?, &check.name())])
    };
    relying_on(&pins_of(shapes.iter().map(|it| it.0))).iter().filter_map(restating).flatten().collect()
}

impl Editor {
    fn placed<'a>(&self, layout: &'a Layout) -> Vec<Placed<'a>> {
        let shapes =
            if self.selection.len() <= MOST_SHAPES { self.selection.shapes(layout) } else { Vec::new() };
        shapes.into_iter().map(|shape| (shape, Figure::of(layout, shape))).collect()
    }

    fn ties_for(&self, layout: &Layout, recipe: Recipe, gap: Option<i64>) -> Vec<Tie> {
        recipe.ties(layout, &self.placed(layout), gap)
    }

    /// The id of the shape that a recipe is to leave where it is, if its ties would move that since nothing else can give way.
    fn displaced_by(&self, host: &mut impl Host, recipe: Recipe, ties: &[Tie]) -> Option<String> {
        let (shape, figure) = recipe.staying(&self.placed(host.layout()))?;
        let (id, name, mut moves) = (shape.id(), shape.name().into_owned(), false);
        _ = host.foresee(&trial_of(ties), &mut |layout| {
            moves = layout.shape_with(id).is_some_and(|it| Figure::of(layout, it) != figure);
        });
        moves.then_some(name)
    }

    /// The recipes that apply to the selection.
    pub(crate) fn recipes(&self, layout: &Layout) -> Vec<Recipe> {
        // Three shapes are enough to tell, except for locks.
        let shapes = self.placed(layout);
        let applies = |recipe: &Recipe| match recipe {
            Recipe::Lock => {
                let mut levers = Levers::new(layout);
                positions(&shapes).any(|it| !it.is_locked() || lacks_a_pin(&mut levers, it))
            }
            Recipe::Unlock => {
                shapes.iter().any(|shape| shape.0.attributes().any(|it| it.has_lock()))
                    || !pins_of(shapes.iter().map(|it| it.0)).is_empty()
            }
            Recipe::SameSize => !same_size(&shapes).is_empty(),
            _ => !recipe.ties(layout, &shapes[..shapes.len().min(3)], None).is_empty(),
        };
        Recipe::ALL.into_iter().filter(applies).collect()
    }

    /// Says what a recipe would define, and marks what it would move.
    pub(crate) fn preview_recipe(
        &mut self,
        host: &mut impl Host,
        recipe: Recipe,
        gap: Option<i64>,
    ) -> Preview {
        let mut ties = self.ties_for(host.layout(), recipe, gap);
        if recipe == Recipe::Lock {
            leave_out_settled(host, &mut ties);
        }
        let displaces = self.displaced_by(host, recipe, &ties).map(|_| "displaces");
        let preview = self.preview(host, ties);
        Preview { refused: preview.refused.or(displaces), ..preview }
    }

    /// Says what some constraints would move, and marks it, or else why they would be refused.
    pub(crate) fn preview(&mut self, host: &mut impl Host, ties: Vec<Tie>) -> Preview {
        let request = trial_of(&ties);
        let layout = host.layout();
        let named = ties.iter().flat_map(|tie| loft_layout::attributes_in(&tie.eq).unwrap_or_default());
        let shapes = named.filter_map(|(shape, _)| layout.shape(&shape));
        let near = layout.all_after(shapes.flat_map(|shape| shape.attributes()));
        let near = Vec::from_iter(near.iter().map(|it| (it.shape().slot(), it.field().clone(), it.value())));
        let mut moving = Vec::new();
        let outcome = host.foresee(&request, &mut |layout| {
            let now = |slot, field: &Field| layout.shape_at(slot)?.value(field.name());
            moving.extend(
                near.iter()
                    .filter(|(slot, field, then)| now(*slot, field).as_ref() != Some(then))
                    .map(|it| it.0),
            );
        });
        let refused =
            outcome.err().filter(|_| !ties.is_empty()).map(|it| match reason_of(host.layout(), &it) {
                Reason::Malformed if it.rule.is_some() => "inequality",
                reason => reason.as_str(),
            });
        moving.sort_unstable();
        moving.dedup();
        self.focus.show_moving(&moving);
        Preview {
            equations: ties.into_iter().filter(|tie| !tie.is_check).map(|tie| tie.eq).collect(),
            moving: self.focus.moving(),
            refused,
        }
    }

    pub(crate) fn apply_recipe(&mut self, host: &mut impl Host, recipe: Recipe, gap: Option<i64>) -> bool {
        let mut ties = self.ties_for(host.layout(), recipe, gap);
        if recipe == Recipe::Lock {
            leave_out_settled(host, &mut ties);
        }
        if let Some(name) = self.displaced_by(host, recipe, &ties) {
            self.focus.show_moving(&[]);
            let cause = format!(
                "{name} is to stay still, and would have to move, since what should follow it is held in place. \
                 To move {name}, pick it last or type the constraint"
            );
            return self.commit_parsed(host, "", Err(cause));
        }
        let layout = host.layout();
        let (label, request) = match recipe {
            Recipe::Unlock => {
                let shapes = self.placed(layout);
                let (removals, restated) = (unlock(&shapes), restating_around_pins(&shapes));
                let whole = Request::Batch([&removals[..], &restated].concat());
                let fits = restated.is_empty() || host.rehearse(&whole).is_ok();
                ("Unlock", if fits { whole } else { Request::Batch(removals) })
            }
            Recipe::Lock => ("Lock", self.define_all(layout, ties)),
            _ => ("Add constraint", self.define_all(layout, ties)),
        };
        self.focus.show_moving(&[]);
        !items(&request).is_empty() && self.commit(host, label, &request)
    }
}
