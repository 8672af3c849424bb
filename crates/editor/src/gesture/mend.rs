//! Mending a pipe's end or a fitting that the problem list has: tying it where it is, or declaring it open.

use loft_layout::{Layout, Request, ShapeView, Value};
use loft_piping::{EndView, LayoutPiping, MOUNTS, ROUNDING, ShapePiping};

use super::joined::checks_on_end;
use super::ports::port_at;
use crate::figure::{Figure, Symbol, term, text};
use crate::geometry::Rect;
use crate::rules::Rule;
use crate::ties::Tie;
use crate::{Editor, Host, items, seat};

/// The reason that one click gives. It can be changed in the inspector.
const USUAL_REASON: &str = "meant to be open";

/// The requests that remove the checks which watched an end where it was.
pub fn unwatching(layout: &Layout, end: EndView) -> Vec<Request> {
    let checks = end.is_last().map(|last| checks_on_end(layout, end.shape(), last)).unwrap_or_default();
    checks.iter().map(|check| Request::Uncheck { check: check.name().into() }).collect()
}

/// The same request, which also clears the declarations of the ends that it joins. `None` if there are none.
pub fn clearing_declarations(host: &mut impl Host, request: &Request) -> Option<Request> {
    let layout = host.layout();
    let named = items(request).iter().flat_map(|item| match item {
        Request::Define { eq, .. } => crate::shapes_in(layout, eq),
        _ => Vec::new(),
    });
    let ends = named.flatten().flat_map(|shape| shape.ends());
    let open = ends.filter(|end| end.is_declared() && !end.is_joined());
    let mut values = Vec::from_iter(open.filter_map(|end| end.declaring("")));
    values.sort_by(|one, other| one.0.cmp(&other.0));
    values.dedup();
    if !values.is_empty() {
        let mut keep_joined = |layout: &Layout| {
            values.retain(|(name, _)| layout.end_declared_by(name).is_some_and(|end| end.is_joined()));
        };
        host.foresee(request, &mut keep_joined).ok()?;
    }
    (!values.is_empty()).then(|| Request::Batch([items(request), &[Request::Set { values }]].concat()))
}

impl Editor {
    /// The id of the shape that a free end touches, and the ties that would hold it there.
    pub(crate) fn tying(&self, layout: &Layout, end: EndView, formula: Rule) -> Option<(String, Vec<Tie>)> {
        let (own, figure) = (end.shape(), Figure::of(layout, end.shape()));
        let Some(last) = end.is_last() else {
            if let Some(riser) = self.riser_under(layout, own).filter(|it| end.touches(it.pipe)) {
                return Some((riser.pipe.name().into(), riser.ties(&own.name())));
            }
            let seat =
                self.seat_under(layout, [own; 2], |_| true).ok()?.filter(|seat| end.touches(seat.pipe))?;
            return Some((seat.pipe.name().into(), seat.taking(layout, own, formula)));
        };
        let at = if last { figure.to } else { figure.from };
        let is_host = |&(shape, figure): &(ShapeView, Figure)| {
            let is_room = figure.symbol == Symbol::Box && figure.bounds().cuts(Rect::around(at, 0));
            end.touches(shape) && !is_room && !shape.rides_on(own)
        };
        let mount = text(own, MOUNTS[usize::from(last)]);
        let rank = |(shape, figure): &(ShapeView, Figure)| {
            let is_passing = figure.symbol == Symbol::Pipe && ![figure.from, figure.to].contains(&at);
            (shape.name() != mount, figure.symbol == Symbol::Pipe, is_passing, shape.id())
        };
        let (shape, _) = self.all_near(layout, at, ROUNDING).into_iter().filter(is_host).min_by_key(rank)?;
        let ties = port_at(layout, shape, at)?.hold(layout, own, last);
        ties.iter().any(|tie| !tie.is_check).then(|| (shape.name().into(), ties))
    }

    /// Ties the end that a declaration belongs to, to what it touches.
    pub(crate) fn tie_end(&mut self, host: &mut impl Host, attribute: &str) -> bool {
        self.end_drag();
        let layout = host.layout();
        let end = layout.end_declared_by(attribute).filter(|end| !end.is_joined());
        let Some((_, ties)) = end.and_then(|end| self.tying(layout, end, seat::formula(host))) else {
            return false;
        };
        let is_tied = self.tie_up(host, &[], ties);
        self.history.close("Tie");
        is_tied
    }

    /// Gives a reason to those of some declarations whose ends are free.
    pub(crate) fn declare_open(&mut self, host: &mut impl Host, attributes: &[String]) -> bool {
        let layout = host.layout();
        let ends = attributes.iter().filter_map(|name| layout.end_declared_by(name)).filter(EndView::is_free);
        let (mut values, mut requests) = (Vec::new(), Vec::new());
        for end in ends {
            let name = term(end.shape(), end.declaration());
            values.push((name, Value::Text(USUAL_REASON.into())));
            for request in unwatching(layout, end) {
                requests.extend((!requests.contains(&request)).then_some(request));
            }
        }
        !values.is_empty() && {
            requests.push(Request::Set { values });
            self.commit(host, "Declare open", &Request::Batch(requests))
        }
    }

    /// Empties a declaration.
    pub(crate) fn undeclare(&mut self, host: &mut impl Host, attribute: String) -> bool {
        let values = vec![(attribute, Value::Text(String::new()))];
        self.commit(host, "Clear declaration", &Request::Set { values })
    }
}
