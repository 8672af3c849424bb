//! Keeping a fitting's `facing` with its sizes.
//!
//! The facing says which size is the length. So an edit that writes it or a size writes all three, and whichever of two concurrent
//! edits wins, the fitting has the length that somebody gave it, or lies across its pipe. One that has no facing is given
//! the one that it shows, by the first edit that could change the guess.

use std::collections::BTreeMap;

use loft_layout::raw::MAX_ATTRIBUTES;
use loft_layout::{Layout, Request, ShapeView, Value, attributes_in, split_attribute};
use loft_piping::{FACING, FACINGS, ShapePiping};
use rustc_hash::FxHashSet;

use crate::figure::{Figure, Symbol, term};
use crate::geometry::{AXES, Axis, Point};
use crate::items;

const TOGETHER: [&str; 3] = [FACING, "w", "h"];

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

/// The same request, which also writes the facings and sizes that are due. `None` if none is.
pub fn stating_facings(layout: &Layout, request: &Request) -> Option<Request> {
    let (mut due, mut written, mut deleted) = (BTreeMap::new(), FxHashSet::default(), FxHashSet::default());
    let is_pipe = |shape: &ShapeView| Symbol::of(shape.kind()) == Symbol::Pipe;
    for item in items(request) {
        let mut tied = Vec::new();
        match item {
            Request::Set { values } => {
                let named = values.iter().filter(|it| TOGETHER.iter().any(|field| it.0.ends_with(field)));
                for (shape, field) in named.filter_map(|it| split_attribute(&it.0).ok()) {
                    if let Some(shape) = layout.shape(&shape).filter(|_| TOGETHER.contains(&&*field)) {
                        due.insert(shape.id(), shape);
                        written.insert(term(shape, &field));
                    }
                }
            }
            Request::Define { eq, .. } => {
                tied.extend(attributes_in(eq).iter().flatten().filter_map(|it| layout.shape(&it.0)));
            }
            Request::Remove { constraint } => {
                tied.extend(layout.constraint(constraint).iter().flat_map(|it| it.shapes()));
            }
            Request::Delete { shape } => {
                let shape = layout.shape(shape);
                deleted.extend(shape.map(|it| it.id()));
                tied.extend(
                    shape.filter(is_pipe).iter().flat_map(|it| it.constraints()).flat_map(|it| it.shapes()),
                );
            }
            _ => {}
        }
        if tied.iter().any(is_pipe) {
            due.extend(tied.into_iter().filter(|it| it.stated_facing().is_none()).map(|it| (it.id(), it)));
        }
    }
    let restating = |fitting: ShapeView| {
        let size = |field: &&str| {
            Some((term(fitting, field), fitting.value(field)?)).filter(|it| it.1 != Value::Error)
        };
        let sizes = TOGETHER[1..].iter().filter(|it| is_own(fitting, it)).filter_map(size);
        Some(Vec::from_iter([writing(fitting, fitting.facing()?)?].into_iter().chain(sizes)))
    };
    let all = due.into_values().filter(|it| !deleted.contains(&it.id())).filter_map(restating);
    let values = Vec::from_iter(all.flatten().filter(|it| !written.contains(&it.0)));
    (!values.is_empty()).then(|| match request {
        Request::Set { values: own } => Request::Set { values: [own.clone(), values].concat() },
        _ => Request::Batch([items(request), &[Request::Set { values }]].concat()),
    })
}
