//! Gestures, as edits. A drag makes an edit at every step, so colleagues see it, and is one step of the history.

mod joined;
mod landing;
mod leg;
mod mend;
mod offset;
mod place;
mod ports;
mod resize;
mod riser;
mod route;
mod snap;
mod stack;
mod translate;

use loft_layout::{AttributeView, Field, Id, Layout, Placed, Request, ShapeView, Value};
use serde::Serialize;

pub use self::mend::{clearing_declarations, unwatching};
pub use self::offset::{Room, offset_of};
pub use self::ports::{Port, attachment, is_tied, port_at};
pub use self::resize::Handle;
use self::resize::Resize;
pub use self::route::Route;
use self::snap::{Guide, Snapper};
pub(crate) use self::stack::Originals;
pub use self::translate::Translation;
use crate::explain::Problem;
use crate::geometry::{AXES, Point};
use crate::order::Lineups;
use crate::seat::tied_outside;
use crate::{Editor, Host};

/// A drag in progress.
pub(crate) struct Drag {
    motion: Motion,
    snapper: Snapper,
    /// How far it had gone at its last edit.
    made: Point,
    steps: usize,
    lineups: Lineups,
}

/// An attribute that a drag writes. Its shape may show another id by the next step.
struct Target {
    shape: Id,
    field: Field,
    /// It was locked when the drag began, and writes to it go through.
    passes: bool,
}

impl Target {
    fn new(shape: ShapeView, field: &str) -> Self {
        let passes = shape.attribute(field).is_some_and(|it| it.is_locked());
        Self { shape: shape.id(), field: Field::named(field, false), passes }
    }

    fn of(attribute: AttributeView) -> Self {
        let passes = attribute.shape().layout().raw().solver().is_locked(attribute.attr());
        Self { shape: attribute.shape().id(), field: attribute.field().clone(), passes }
    }

    /// `None` if a colleague has deleted or locked it.
    fn attribute<'a>(&self, layout: &'a Layout) -> Option<AttributeView<'a>> {
        layout
            .shape_with(self.shape)?
            .attribute(self.field.name())
            .filter(|it| self.passes || !it.is_locked())
    }

    fn write(&self, layout: &Layout, number: i64) -> Option<(String, Value)> {
        Some((self.attribute(layout)?.name(), Value::Number(number)))
    }

    fn placed(&self, number: i64) -> Placed {
        (self.shape, self.field.clone(), number)
    }
}

enum Motion {
    Translate(Translation),
    Resize(Resize),
}

impl Motion {
    /// The nearest to `delta` that it can go.
    fn within_room(&self, delta: Point) -> Point {
        let (Self::Translate(Translation { room, .. }) | Self::Resize(Resize { room, .. })) = self;
        Point::from_fn(|axis| delta[axis].clamp(room[axis as usize][0], room[axis as usize][1]))
    }
}

/// What to show of a drag.
#[derive(Default, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Progress {
    guides: Vec<Guide>,
    /// How far it has gone.
    delta: Point,
    /// How many shapes it is moving.
    moving: usize,
    /// Where the pipe end being dragged would attach.
    port: Option<Point>,
}

impl Editor {
    /// Starts to move the selection, or to drag one of its handles.
    pub(crate) fn begin_drag(&mut self, host: &mut impl Host, handle: Option<Handle>) -> bool {
        self.end_drag();
        if !self.can_be("moved") || !self.make_room(2 * self.selection.len(), None) {
            return false;
        }
        self.history.begin(host.layout());
        let sliding = tied_outside(&self.selection.shapes(host.layout()));
        self.renew_seats(host, &sliding);
        let layout = host.layout();
        let planned = match handle {
            None => Translation::plan(layout, &self.selection.shapes(layout), &AXES)
                .map(|(translation, reach)| (Motion::Translate(translation), reach)),
            Some(handle) => (self.selection.only(layout))
                .map(|shape| Resize::plan(layout, shape, handle))
                .map(|(resize, reach)| (Motion::Resize(resize), reach)),
        };
        let Some((mut motion, reach)) = planned else {
            self.history.close("Move");
            return false;
        };
        self.focus.show_moving(reach.slots());
        let lineups = Lineups::around(layout, reach.slots());
        drop(reach);
        if let Motion::Translate(translation) = &mut motion {
            translation.leave_out_carried(host);
        }
        let layout = host.layout();
        let snapper = Snapper::new(self, layout);
        self.drag = Some(Drag { motion, snapper, made: Point::default(), steps: 0, lineups });
        if self.trouble.problem.take().is_some() {
            self.focus.invalidate();
        }
        true
    }

    /// Goes on with the drag, which is now `delta` from where it began.
    pub(crate) fn drag_to(&mut self, host: &mut impl Host, delta: Point, snap: bool) -> Progress {
        let Some(drag) = &self.drag else { return Progress::default() };
        let (free, held) = match &drag.motion {
            Motion::Translate(translation) => (translation.free(), translation.snapping()),
            Motion::Resize(resize) => (resize.free(), resize.snapping()),
        };
        let wanted = delta;
        let (mut delta, mut guides) = drag.snapper.snap(&self.camera, held, delta, free, snap);
        let port = match &drag.motion {
            Motion::Resize(resize) if snap => self.port_for_end(host.layout(), resize, wanted),
            _ => None,
        };
        if let Some(port) = &port {
            (delta, guides) = (port.at - held.0.min, Vec::new());
        }
        let delta = drag.motion.within_room(delta);
        let (step, made) = (drag.steps, drag.made);
        let watched = |drag: &Option<Drag>, layout: &Layout| match drag {
            Some(Drag { motion: Motion::Translate(it), .. }) => it.watched(layout, step, made, delta),
            _ => Vec::new(),
        };
        let before = watched(&self.drag, host.layout());
        self.step_drag(host, delta, wanted);
        if watched(&self.drag, host.layout()).iter().zip(&before).any(|(after, before)| after == before) {
            self.with_move(host, Self::pick_up);
        }
        Progress { guides, delta, moving: self.focus.moving(), port: port.map(|port| port.at) }
    }

    /// Makes the edit that takes the drag to `delta`. If it is stuck, says what holds it back from `wanted`.
    fn step_drag(&mut self, host: &mut impl Host, delta: Point, wanted: Point) {
        let Some(drag) = &mut self.drag else { return };
        let delta = drag.motion.within_room(delta);
        if let Motion::Translate(translation) = &drag.motion {
            self.trouble.remark = translation.left_behind(delta);
        }
        drag.steps += 1;
        let made = std::mem::replace(&mut drag.made, delta);
        if let Motion::Translate(translation) = &drag.motion
            && self.trouble.problem.is_none()
            && let Some(values) = translation.writes_again(host.layout(), made, delta)
            && self.history.is_undisturbed(host.layout())
            && self.place_again(host, values)
        {
            return;
        }
        let (layout, Some(drag)) = (host.layout(), &self.drag) else { return };
        let (values, stuck) = match &drag.motion {
            Motion::Translate(translation) => {
                (translation.writes(layout, made, delta), translation.stuck(wanted))
            }
            Motion::Resize(resize) => (resize.writes(layout, made, delta), resize.stuck(wanted)),
        };
        if values.is_empty() {
            if let Some(name) = stuck.filter(|_| made == Point::default() && self.trouble.problem.is_none()) {
                self.trouble.problem = Problem::locked(layout, name);
                self.focus.invalidate();
            }
            return;
        }
        let request = Request::Set { values };
        if self.attempt(host, &request)
            && let Some(Drag { motion: Motion::Translate(translation), .. }) = &mut self.drag
        {
            translation.note_written(host.layout(), made, delta);
        }
    }

    /// Does something to the drag, if that is a move.
    fn with_move<H: Host>(&mut self, host: &mut H, act: fn(&mut Self, &mut H, &mut Translation, Point)) {
        let mut drag = self.drag.take();
        if let Some(Drag { motion: Motion::Translate(translation), made, .. }) = &mut drag {
            act(self, host, translation, *made);
        }
        self.drag = drag;
    }

    /// Writes what the steps of a drag have left out.
    fn come_to_rest(&mut self, host: &mut impl Host) {
        self.with_move(host, Self::land);
        // Ranks are no frame of the drag.
        let drag = self.drag.take();
        if let Some(Drag { lineups, made, .. }) = &drag {
            let handled =
                self.selection.only(host.layout()).filter(|_| *made != Point::default()).map(|it| it.id());
            self.keep_order(host, lineups, handled);
        }
        self.drag = drag;
    }

    /// Lets go. A loose pipe end that is on a port is attached there, and a fitting that is on a pipe is seated.
    pub(crate) fn drop_drag(&mut self, host: &mut impl Host) {
        self.come_to_rest(host);
        if let Some(Drag { motion: Motion::Resize(resize), made, .. }) = &self.drag
            && let Some(port) = self.port_for_end(host.layout(), resize, *made)
            && port.at == resize.snapping().0.min + *made
        {
            self.tie_up(host, &[], resize.ties_to(host.layout(), &port));
        } else if let Some(Drag { motion: Motion::Translate(_), made, .. }) = &self.drag
            && *made != Point::default()
        {
            let remark = self.seat_selection(host, &Originals { are_aimed: true, ..Originals::default() });
            self.trouble.remark = remark.or(self.trouble.remark.take());
        }
        self.end_drag();
    }

    /// Takes the drag back.
    pub(crate) fn cancel_drag(&mut self, host: &mut impl Host) {
        if self.drag.is_some() {
            self.with_move(host, Self::pick_up);
            self.abandon_step(host);
        }
        self.end_drag();
    }

    pub(crate) fn end_drag(&mut self) {
        if let Some(drag) = self.drag.take() {
            self.history.close(if matches!(drag.motion, Motion::Resize(_)) { "Resize" } else { "Move" });
            self.focus.show_moving(&[]);
        }
    }

    /// Moves the selection by an exact distance. With `repeat`, that is part of the nudge before it.
    pub(crate) fn nudge(&mut self, host: &mut impl Host, delta: Point, repeat: bool) {
        if self.begin_drag(host, None) {
            if repeat {
                self.history.reopen("Move");
            }
            self.step_drag(host, delta, delta);
            self.come_to_rest(host);
            self.end_drag();
        }
    }
}
