//! Whether an old spool can be fitted where a new one goes.
//!
//! Each is a cloud of marked points. One serves as the other if a rigid motion lays each point on one with the same mark.
//! Nothing goes by the order of the points, so the age of a pipe and the way that it is drawn do not count.

use std::borrow::Cow;

use loft_layout::name_key;

use super::works::{Component, Port, Works};
use super::{Form, Item, Spool};
use crate::space::{Frame, Run, Spot, apart};
use crate::spec::Size;
use crate::{ROUNDING, ShapePiping};

/// How far a point of a spool may be from where it was, once that has been moved and turned.
pub(super) const SLACK: i64 = 5 * ROUNDING;
/// An end that is cut askew has a point this far along what it is welded to.
const SKEW_ARM: i64 = 50_000;

/// What a sheet says of a component, but for its place.
#[derive(Clone, PartialEq)]
struct Description<'a> {
    kind: &'a str,
    part: &'a str,
    row: Option<(&'a str, i64)>,
    outside: Outside,
    form: Option<Form>,
    valve_type: Option<String>,
    tag: Option<Cow<'a, str>>,
    system: Option<String>,
}

/// An outside diameter. One that a specification leaves out is like any.
#[derive(Clone)]
struct Outside(Option<i64>);

impl PartialEq for Outside {
    fn eq(&self, other: &Self) -> bool {
        self.0.zip(other.0).is_none_or(|(own, other)| own == other)
    }
}

/// Which point of a component something is.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Centre,
    Port {
        bore: i64,
        is_field_weld: Option<bool>,
        is_inlet: bool,
    },
    /// The way in which the run goes on from an end, if it turns in that weld.
    Onward,
}

struct Cloud<'a> {
    descriptions: Vec<Description<'a>>,
    /// Each with the place of its description.
    points: Vec<(Spot, usize, Role)>,
    centroid: Spot,
}

impl Component<'_> {
    fn description(&self) -> Description<'_> {
        let system = || Some(name_key(self.pipe.attribute("system")?.text()?)).filter(|it| !it.is_empty());
        Description {
            kind: self.kind(),
            part: self.part(),
            row: self.own_row().map(|it| (it.spec, it.bore)),
            outside: Outside(self.own_row().and_then(|it| it.size(Size::Outside))),
            form: match &self.item {
                // Its angle shows in its place, to within the slack.
                Item::Derived(it) if !matches!(it.form, Form::Bend { .. }) => Some(it.form),
                _ => None,
            },
            valve_type: self.shape().and_then(|it| it.valve_type()),
            tag: self.shape().and_then(ShapePiping::tag),
            system: matches!(self.item, Item::Piece).then(system).flatten(),
        }
    }
}

impl<'a> Cloud<'a> {
    fn of(works: &'a Works, spool: &'a Spool) -> Self {
        let onward = |port: &Port| {
            port.weld.filter(|&it| works.welds[it].is_field && works.welds[it].skew != 0)?;
            let next = &works.components[port.next?];
            let start = next.ports.iter().find(|it| it.weld == port.weld)?.at;
            Some(Run([start, next.centre]).at(SKEW_ARM))
        };
        let mut points = Vec::new();
        for (at, component) in works.parts_of(spool).enumerate() {
            points.push((component.centre, at, Role::Centre));
            let inlet = component.inlet();
            for (index, port) in component.ports.iter().enumerate() {
                let (is_field_weld, is_inlet) =
                    (port.weld.map(|it| works.welds[it].is_field), inlet == Some(index));
                points.push((port.at, at, Role::Port { bore: port.bore, is_field_weld, is_inlet }));
                points.extend(onward(port).map(|it| (it, at, Role::Onward)));
            }
        }
        let mean =
            |axis: usize| points.iter().map(|it| i128::from(it.0[axis])).sum::<i128>() / points.len() as i128;
        let centroid = [0, 1, 2].map(|axis| mean(axis) as i64);
        Self { descriptions: works.parts_of(spool).map(Component::description).collect(), points, centroid }
    }

    fn spots(&self) -> impl Iterator<Item = Spot> {
        self.points.iter().map(|it| it.0)
    }

    /// Three of its points that are well spread, so that a frame through them magnifies no rounding.
    fn anchors(&self) -> [Spot; 3] {
        let furthest =
            |from: &dyn Fn(Spot) -> i64| self.spots().max_by_key(|&it| from(it)).expect("it has a point");
        let first = furthest(&|it| apart(it, self.centroid));
        let second = furthest(&|it| apart(it, first));
        [first, second, furthest(&|it| Run([first, second]).offset_of(it))]
    }

    /// Whether each of its points is on a like one of another, with each cloud seen from a frame of its own.
    fn lies_on(&self, own: Frame, other: &Self, theirs: Frame) -> bool {
        let mut free = Vec::from_iter(other.points.iter().map(|it| (theirs.local(it.0), Some((it.1, it.2)))));
        free.sort_unstable_by_key(|it| it.0);
        self.points.iter().all(|&(spot, component, role)| {
            let spot = own.local(spot);
            let first = free.partition_point(|it| it.0[0] < spot[0] - SLACK);
            let mut near = free[first..].iter_mut().take_while(|it| it.0[0] <= spot[0] + SLACK);
            let is_like = |(at, its): (usize, Role)| {
                its == role && other.descriptions[at] == self.descriptions[component]
            };
            near.find(|it| apart(it.0, spot) <= SLACK && it.1.is_some_and(is_like))
                .and_then(|it| it.1.take())
                .is_some()
        })
    }

    fn fits(&self, other: &Self) -> bool {
        let anchors @ [a, b, c] = self.anchors();
        let frame = Frame::through(anchors);
        // The other's points that are as far as one anchor is from its centroid, and from the anchors that are placed.
        let places_for = |anchor: Spot, placed: &[[Spot; 2]]| {
            let pairs = [&[[self.centroid, other.centroid]], placed].concat();
            other.spots().filter(move |&it| {
                pairs.iter().all(|&[own, theirs]| (apart(anchor, own) - apart(it, theirs)).abs() <= 2 * SLACK)
            })
        };
        self.points.len() == other.points.len()
            && places_for(a, &[]).any(|x| {
                places_for(b, &[[a, x]]).any(|y| {
                    places_for(c, &[[a, x], [b, y]])
                        .any(|z| self.lies_on(frame, other, Frame::through([x, y, z])))
                })
            })
    }
}

impl Works<'_> {
    /// Whether a spool can serve as one of another layout: moved and turned, it has the same parts, welds and ends in the same places.
    pub fn serves_as(&self, own: &Spool, others: &Works, other: &Spool) -> bool {
        Cloud::of(self, own).fits(&Cloud::of(others, other))
    }
}
