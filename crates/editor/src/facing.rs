//! Keeping a fitting's `facing` with its sizes.
//!
//! The facing says which size is the length. So an edit that writes it or a size writes all three, and whichever of two concurrent
//! edits wins, the fitting has the length that somebody gave it, or lies across its pipe. One that has no facing is given
//! the one that it shows, just before the first edit that could change the guess.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::raw::MAX_ATTRIBUTES;
use loft_layout::{Layout, Request, ShapeView, Value, attribute_name, attributes_in, split_attribute};
use loft_piping::{FACING, FACINGS, ShapePiping, TURNED_ROUND};

use crate::figure::{Figure, Symbol, term};
use crate::geometry::{AXES, Axis, MM, Point};
use crate::items;

const TOGETHER: [&str; 4] = [FACING, "w", "h", TURNED_ROUND];

pub type Writes = Vec<(String, Value)>;

/// Whether a write of one of a shape's attributes would show, and change no other shape.
pub fn is_own(shape: ShapeView, field: &str) -> bool {
    let Some(attribute) = shape.attribute(field) else {
        return !shape.is_frozen() && shape.attributes().count() < MAX_ATTRIBUTES;
    };
    !attribute.is_locked()
        && !shape.constraints().any(|tie| tie.terms().take(tie.adjustable()).any(|it| it == attribute))
}

/// The write of a facing, by its place in [`FACINGS`], if the fitting can take it.
pub fn writing(fitting: ShapeView, facing: usize) -> Option<(String, Value)> {
    let is_text = fitting.attribute(FACING).is_none_or(|it| it.field().is_text());
    (is_text && is_own(fitting, FACING)).then(|| (term(fitting, FACING), Value::Text(FACINGS[facing].into())))
}

/// The write that says whether a shape is [turned round](TURNED_ROUND), if it can take that.
pub fn turning_round(shape: ShapeView, is_round: bool) -> Option<(String, Value)> {
    let is_number = shape.attribute(TURNED_ROUND).is_none_or(|it| !it.field().is_text());
    let value = if is_round { Value::Number(MM) } else { Value::Absent };
    (is_number && is_own(shape, TURNED_ROUND)).then(|| (term(shape, TURNED_ROUND), value))
}

/// The write that says that a fitting is meant to be as it is on a pipe, if it has missed a turn of that.
pub fn catching_up(fitting: ShapeView, pipe: ShapeView) -> Option<(String, Value)> {
    let is_round = pipe.is_turned_round();
    turning_round(fitting, is_round).filter(|_| fitting.is_turned_round() != is_round)
}

/// The size with which a fitting is in line with an axis, and the writes that make it so. One whose sizes are tied stays as it is.
pub fn in_line(fitting: ShapeView, along: Axis) -> (Point, Writes) {
    let size = Figure::of(fitting.layout(), fitting).bounds().size();
    let facing = fitting.facing().unwrap_or(along as usize);
    let turns = facing % 2 != along as usize && ["w", "h"].into_iter().all(|it| is_own(fitting, it));
    match writing(fitting, facing ^ usize::from(turns)) {
        Some(write) if turns => {
            let size = Point::from_fn(|axis| size[axis.other()]);
            let sizes = AXES.map(|axis| (term(fitting, axis.pick("w", "h")), Value::Number(size[axis])));
            (size, [write].into_iter().chain(sizes).collect())
        }
        write => (size, Vec::from_iter(write.filter(|_| fitting.stated_facing().is_none()))),
    }
}

/// The pipes that a fitting is joined to. One may come more than once.
pub fn pipes_of(fitting: ShapeView) -> impl Iterator<Item = ShapeView> {
    fitting.ends().flat_map(|it| it.hosts()).filter(|it| Symbol::of(it.kind()) == Symbol::Pipe)
}

/// Whether it is a straight fitting that no pipe is joined to.
pub fn awaits_a_pipe(shape: ShapeView) -> bool {
    shape.is_straight() && pipes_of(shape).next().is_none()
}

/// The writes that turn a fitting about its centre, if its first pipes have all come from the side.
pub fn turning_to_its_pipes(fitting: ShapeView) -> Option<Writes> {
    let mut courses = pipes_of(fitting).map(|pipe| Figure::of(fitting.layout(), pipe).course());
    let along = courses.next().filter(|&first| courses.all(|it| it == first))?;
    let (bounds, (size, mut values)) =
        (Figure::of(fitting.layout(), fitting).bounds(), in_line(fitting, along));
    for axis in AXES.into_iter().filter(|&axis| size[axis] != bounds.size()[axis]) {
        let corner = bounds.min[axis] + (bounds.size()[axis] - size[axis]) / 2;
        let position = fitting.attribute(axis.pick("x", "y")).filter(|it| !it.is_locked());
        values.extend(position.map(|it| (it.name(), Value::Number(corner))));
    }
    (fitting.facing()? % 2 != along as usize).then_some(values)
}

/// The writes that say again which way a fitting faces, and how large it is.
fn restating(fitting: ShapeView) -> Option<Writes> {
    let size =
        |field: &&str| Some((term(fitting, field), fitting.value(field)?)).filter(|it| it.1 != Value::Error);
    let sizes = TOGETHER[1..3].iter().filter(|it| is_own(fitting, it)).filter_map(size);
    let is_watched = fitting.is_one_way() && fitting.pipe_ridden().is_some();
    let turn = is_watched.then(|| turning_round(fitting, fitting.is_turned_round())).flatten();
    Some(Vec::from_iter([writing(fitting, fitting.facing()?)?].into_iter().chain(sizes).chain(turn)))
}

/// The shapes whose facings or sizes a request writes, by the names of those attributes.
fn resized<'a>(layout: &'a Layout, request: &Request) -> BTreeMap<String, ShapeView<'a>> {
    let values =
        items(request).iter().flat_map(|it| if let Request::Set { values } = it { &values[..] } else { &[] });
    let named = values.filter(|it| TOGETHER.iter().any(|field| it.0.ends_with(field)));
    let resized = |(name, _): &(String, Value)| {
        let (shape, field) = split_attribute(name).ok().filter(|it| TOGETHER.contains(&&*it.1))?;
        layout.shape(&shape).map(|shape| (term(shape, &field), shape))
    };
    named.filter_map(resized).collect()
}

/// The edit that writes down the guesses which a request could change, if there are any.
pub fn writing_down_guesses(layout: &Layout, request: &Request) -> Option<Request> {
    let mut due = BTreeMap::from_iter(resized(layout, request).into_values().map(|it| (it.id(), it)));
    let (is_pipe, mut deleted) = (|shape: &ShapeView| Symbol::of(shape.kind()) == Symbol::Pipe, Vec::new());
    for item in items(request) {
        let tied: Vec<_> = match item {
            Request::Define { eq, .. } => crate::shapes_in(layout, eq).into_iter().flatten().collect(),
            Request::Remove { constraint } => {
                layout.constraint(constraint).iter().flat_map(|it| it.shapes()).collect()
            }
            Request::Delete { shape } => {
                let shape = layout.shape(shape);
                deleted.extend(shape.map(|it| it.id()));
                shape
                    .filter(is_pipe)
                    .iter()
                    .flat_map(|it| it.constraints())
                    .flat_map(|it| it.shapes())
                    .collect()
            }
            _ => continue,
        };
        if tied.iter().any(is_pipe) {
            due.extend(tied.into_iter().map(|it| (it.id(), it)));
        }
    }
    deleted.iter().for_each(|id| _ = due.remove(id));
    let guesses = due.into_values().filter(|it| it.stated_facing().is_none()).filter_map(restating);
    let values = Vec::from_iter(guesses.flatten());
    (!values.is_empty()).then_some(Request::Set { values })
}

/// The same request, which also writes the rest of those, for each fitting whose facing or size it writes. `None` if
/// nothing is lacking. A size that it ties is left to that constraint.
pub fn with_facings(layout: &Layout, request: &Request) -> Option<Request> {
    let written = resized(layout, request);
    let stated = written.values().filter(|it| it.stated_facing().is_some());
    let mut fittings = BTreeMap::from_iter(stated.map(|&it| (it.id(), it)));
    let mut decided = BTreeSet::from_iter(written.into_keys());
    fittings.first_key_value()?;
    for item in items(request) {
        match item {
            Request::Delete { shape } => _ = layout.shape(shape).and_then(|it| fittings.remove(&it.id())),
            Request::Define { eq, adjust, computes, .. } => {
                let named = attributes_in(eq).into_iter().flatten().map(|it| attribute_name(&it.0, &it.1));
                decided.extend(named.chain(adjust.iter().flatten().chain(computes).cloned()));
            }
            _ => {}
        }
    }
    let all = fittings.into_values().filter_map(restating).flatten();
    let values = Vec::from_iter(all.filter(|it| !decided.contains(&it.0)));
    (!values.is_empty()).then(|| match request {
        Request::Set { values: own } => Request::Set { values: [own.clone(), values].concat() },
        _ => Request::Batch([items(request), &[Request::Set { values }]].concat()),
    })
}
