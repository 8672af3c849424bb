//! What is drawn over the shapes: the selection's handles, and constraints as links between places.

use loft_layout::{ConstraintView, Id, Layout};
use rustc_hash::FxHashSet;
use serde::Serialize;

use super::describe::{Described, Family, describe};
use super::survey::Mark;
use crate::Editor;
use crate::figure::{Figure, Symbol, axis_of};
use crate::geometry::{Axis, Point, Rect};
use crate::gesture::Handle;

/// A shape with more constraints than this shows none until they are pointed at, as they would only be a tangle.
const MOST_LINKS: usize = 24;
/// The most constraints that are drawn for a problem or a path.
const MOST_HIGHLIGHTED: usize = 300;
/// A larger selection does not show its constraints.
const MOST_SHAPES: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Tone {
    Plain,
    Pending,
    /// Pending, and not enforced while another constraint is in its way.
    Waiting,
    Pointed,
    Problem,
    /// The constraint that was turned down.
    Refused,
}

/// A constraint between two places. It is worked out rarely, and its places are read at every frame.
#[derive(Clone, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS), ts(rename = "BareLink"))]
pub struct Link {
    name: String,
    family: Family,
    tone: Tone,
    axis: Option<Axis>,
    gap: Option<String>,
    /// The place that it computes from, and the place that it computes.
    #[serde(skip)]
    ends: [(Id, String); 2],
    /// The attribute that it computed when this was worked out.
    #[serde(skip)]
    computes: Option<String>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS), ts(rename = "Link"))]
struct Placed {
    #[serde(flatten)]
    link: Link,
    from: Point,
    to: Point,
    /// The symbol at `to`.
    symbol: Symbol,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
struct PlacedHandle {
    handle: Handle,
    at: Point,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Overlay {
    /// The selection's bounds, and how many shapes it has.
    bounds: Option<Rect>,
    selected: usize,
    handles: Vec<PlacedHandle>,
    links: Vec<Placed>,
    marks: Vec<Mark>,
}

impl Link {
    /// Of several inputs, it starts at one whose shape is selected.
    fn of(editor: &Editor, layout: &Layout, constraint: &ConstraintView, tone: Tone) -> Option<Self> {
        let mut described = describe(constraint);
        let is_selected =
            |name: &str| layout.shape(name).is_some_and(|it| editor.selection.contains(it.slot()));
        described.named.sort_by_key(|(shape, _)| !is_selected(shape));
        let tone = match tone {
            Tone::Plain | Tone::Pending | Tone::Waiting if described.pending => {
                if described.computes.is_some() { Tone::Pending } else { Tone::Waiting }
            }
            Tone::Pending | Tone::Waiting => Tone::Plain,
            tone => tone,
        };
        let is_output = |(shape, field): &(String, String)| {
            layout.shape(shape).and_then(|shape| shape.attribute(field)) == constraint.output()
        };
        let output = described.named.iter().position(is_output).unwrap_or(0);
        let link = Self::between(layout, &described.named, output, tone)?;
        let Described { name, family, gap, computes, .. } = described;
        Some(Self { name, family, gap, computes, ..link })
    }

    /// A link to one of the attributes that an equation names, from the first on another shape.
    pub(super) fn between(
        layout: &Layout,
        named: &[(String, String)],
        output: usize,
        tone: Tone,
    ) -> Option<Self> {
        let to = named.get(output)?;
        let from = named.iter().find(|it| it.0 != to.0).or(named.iter().find(|it| *it != to)).unwrap_or(to);
        let end = |(shape, field): &(String, String)| Some((layout.shape(shape)?.id(), field.clone()));
        let family = if named.len() == 1 { Family::Lock } else { Family::Formula };
        Some(Self {
            name: String::new(),
            family,
            tone,
            axis: axis_of(&to.1),
            gap: None,
            ends: [end(from)?, end(to)?],
            computes: None,
        })
    }

    fn place(&self, layout: &Layout) -> Option<Placed> {
        let figure = |(id, _): &(Id, String)| Some(Figure::of(layout, layout.shape_with(*id)?));
        let (source, target) = (figure(&self.ends[0])?, figure(&self.ends[1])?);
        let (mut from, mut to) = (source.spot(&self.ends[0].1), target.spot(&self.ends[1].1));
        match self.family {
            // A joint is at the pipe's end, and the other shape only lends it a coordinate.
            Family::Joint if target.symbol == Symbol::Pipe => from = source.bounds().nearest(to),
            Family::Joint => to = target.bounds().nearest(from),
            Family::Lock | Family::Gap | Family::Square => {}
            _ if source.bounds().meets(target.bounds()) => {}
            _ => (from, to) = (source.bounds().nearest(to), target.bounds().nearest(from)),
        }
        Some(Placed { link: self.clone(), from, to, symbol: target.symbol })
    }
}

impl Editor {
    fn links(&self, layout: &Layout) -> Vec<Link> {
        let named = |names: &[String], tone| -> Vec<Link> {
            let constraints = layout.constraints_named(names.iter().take(MOST_HIGHLIGHTED));
            constraints.filter_map(|constraint| Link::of(self, layout, &constraint, tone)).collect()
        };
        let mut links = named(&self.focus.pointed, Tone::Pointed);
        if let Some(problem) = self.trouble.shown() {
            links.extend(named(&problem.with, Tone::Problem));
            links.extend(Link::between(layout, &problem.named, 0, Tone::Refused));
        }
        if self.trouble.problem.is_none() && self.selection.len() <= MOST_SHAPES {
            let lists = self.selection.shapes(layout).into_iter().map(|shape| shape.constraints());
            let constraints = lists.filter(|list| list.len() <= MOST_LINKS).flatten();
            links.extend(constraints.filter_map(|it| Link::of(self, layout, &it, Tone::Plain)));
        }
        let mut seen = FxHashSet::default();
        links.retain(|link| seen.insert(link.name.clone()));
        links
    }

    /// Works out again only those links whose constraints have turned round.
    pub(crate) fn turn_links(&mut self, layout: &Layout) {
        let Some(mut links) = self.focus.links.take() else { return };
        let now: Vec<_> = layout.constraints_named(links.iter().map(|link| link.name.clone())).collect();
        for constraint in now {
            let name = constraint.name();
            if let Some(link) = links.iter_mut().find(|link| link.name == name)
                && link.computes != constraint.computes()
                && let Some(turned) = Link::of(self, layout, &constraint, link.tone)
            {
                *link = turned;
            }
        }
        self.focus.links = Some(links);
    }

    pub(crate) fn overlay(&mut self, layout: &Layout) -> Overlay {
        if std::mem::replace(&mut self.focus.version, self.selection.version) != self.selection.version {
            // The panel that the pointer was on may be gone, and would never say that it has been left.
            self.focus.pointed.clear();
            self.focus.invalidate();
            if self.drag.is_none() {
                self.focus.show_moving(&[]);
            }
        }
        if self.focus.links.is_none() {
            self.focus.links = Some(self.links(layout));
        }
        let figure = self.selection.only(layout).map(|shape| Figure::of(layout, shape));
        let handles = figure.iter().flat_map(|figure| {
            Handle::all(figure).into_iter().map(|handle| PlacedHandle { handle, at: handle.on(figure) })
        });
        Overlay {
            bounds: self.scene.bounds_of(self.selection.slots()),
            selected: self.selection.len(),
            handles: handles.collect(),
            links: self.focus.links.iter().flatten().filter_map(|link| link.place(layout)).collect(),
            marks: self.survey.marks(layout, self.camera.view()),
        }
    }
}
