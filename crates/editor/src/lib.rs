//! The editor's model, with no browser in it: what is in view, what a gesture means as edits, one-click
//! constraints, explanations, and undo.
//!
//! The layout belongs to a [`Host`], and may change between any two calls. So the editor holds shapes by identity
//! or by id, and treats each as possibly gone. All that it changes goes through [`Host::edit`] as an ordinary
//! request. Floats describe the view, and are rounded before they reach a request.
//!
//! ```
//! use loft_editor::{Editor, Solo};
//! use serde_json::json;
//!
//! let (mut host, mut editor) = (Solo::new(7), Editor::new(7));
//! let mut call = |call| editor.call(&mut host, serde_json::from_value(call).unwrap());
//! call(json!({"op": "place", "kind": "valve", "from": [0, 0], "to": [0, 0]}));
//! assert_eq!(call(json!({"op": "panel"}))["shape"]["kind"], "valve");
//! call(json!({"op": "undo"}));
//! assert_eq!(host.layout.shape_count(), 0);
//! ```

mod bulk;
mod call;
mod camera;
mod clipboard;
mod commands;
mod comments;
mod explain;
mod facing;
mod filter;
mod freezes;
mod gesture;
mod heights;
mod history;
mod host;
mod lift;
mod measure;
mod named;
mod names;
mod order;
mod panel;
mod pins;
mod plans;
mod recipes;
mod relations;
mod repeat;
mod rows;
mod rules;
mod scene;
mod search;
mod seat;
mod selection;
mod slope;
mod specs;
mod standards;
mod survivors;
mod ties;
mod turn;
mod typing;

use std::borrow::Cow;

use loft_drawing::{figure, geometry, length, pose, print, typed};
use loft_layout::{Id, Refusal, Request, Role, Sight, Writer};

use self::history::Step;
use self::relations::spelled_out;

pub use call::Call;
pub use camera::Camera;
pub use host::{Host, Solo};
pub use repeat::{Copies, Repeat, Repeated};
pub use scene::{Palette, Patch, Picture, Surface};

/// One person's view of a layout, and their work in progress.
pub struct Editor {
    camera: Camera,
    scene: scene::Scene,
    selection: selection::Selection,
    filter: filter::Filter,
    hovered: Option<Id>,
    drag: Option<gesture::Drag>,
    history: history::History,
    /// The steps on the live layout, while its user is on a branch.
    live_history: Option<history::History>,
    typing: typing::Typing,
    names: names::Names,
    /// The writers that this editor's edits have had.
    writers: Vec<Writer>,
    focus: explain::Focus,
    listed: panel::Listed,
    trouble: explain::Trouble,
    survey: explain::Survey,
    copied: Option<clipboard::Copied>,
    removals: survivors::Removals,
    comments: comments::Comments,
    turned: Option<turn::Turned>,
}

impl Editor {
    /// An editor with nothing selected. `seed` makes its new ids differ from those of other editors.
    pub fn new(seed: u64) -> Self {
        Self {
            camera: Camera::default(),
            scene: scene::Scene::default(),
            selection: selection::Selection::default(),
            filter: filter::Filter::default(),
            hovered: None,
            drag: None,
            history: history::History::default(),
            live_history: None,
            typing: typing::Typing::default(),
            names: names::Names::new(seed),
            writers: Vec::new(),
            focus: explain::Focus::default(),
            listed: panel::Listed::default(),
            trouble: explain::Trouble::default(),
            survey: explain::Survey::default(),
            copied: None,
            removals: survivors::Removals::default(),
            comments: comments::Comments::new(seed),
            turned: None,
        }
    }

    /// Says what is in view.
    pub fn look(&mut self, camera: Camera) {
        self.camera = camera;
    }

    /// Whether a drag is under way.
    pub fn is_dragging(&self) -> bool {
        self.drag.is_some()
    }

    /// Says that the layout has changed, other than through this editor.
    pub fn layout_changed(&mut self, layout: &loft_layout::Layout) {
        self.scene.follow(layout);
        self.survey.invalidate();
        self.filter.invalidate(layout);
        self.selection.revalidate(layout);
    }

    /// Says that the layout has been replaced, so that no slot means what it did.
    pub fn layout_reloaded(&mut self, layout: &loft_layout::Layout) {
        self.focus = explain::Focus::default();
        self.scene.follow(layout);
        self.survey.reload();
        self.filter.renew_all(layout);
        self.selection.revalidate(layout);
    }

    /// Says that the layout has been replaced by one that differs little, as a branch's view does when it is laid afresh.
    pub fn layout_replaced(&mut self, layout: &loft_layout::Layout) {
        self.scene.outdate();
        self.layout_changed(layout);
    }

    /// Says that its user has left the live layout, whose steps are kept for their return.
    pub fn leave_live(&mut self) {
        self.end_drag();
        self.live_history = Some(self.history.clear());
    }

    /// Says that they are back, after [starting afresh](Self::start_afresh). Unless they chose to be, an undo would be
    /// meant for the branch, so the steps are dropped.
    pub fn return_to_live(&mut self, is_chosen: bool) {
        self.live_history.take().filter(|_| is_chosen).into_iter().for_each(|it| self.history.resume(it));
    }

    /// Says that its user has gone to a branch, or back. Nothing that was selected, begun or done before counts there.
    pub fn start_afresh(&mut self, layout: &loft_layout::Layout) {
        (self.drag, self.trouble, self.removals, self.typing) = Default::default();
        self.history.clear();
        self.selection.pick(selection::Mode::Replace, []);
        self.scene.outdate();
        self.layout_reloaded(layout);
    }

    /// Makes an edit as part of the open step of the history.
    fn edit(&mut self, host: &mut impl Host, request: &Request) -> Result<(), Refusal> {
        self.edit_noted(host, request, None)
    }

    /// The same, given the notes on what it will change, if those have been made.
    fn edit_noted(
        &mut self,
        host: &mut impl Host,
        request: &Request,
        notes: Option<Step>,
    ) -> Result<(), Refusal> {
        let spelled = if notes.is_some() { Cow::Borrowed(request) } else { spelled_out(host, request)? };
        let request = &*spelled;
        let guesses = facing::writing_down_guesses(host.layout(), request);
        let guesses = guesses.filter(|_| host.rehearse(request).is_ok());
        guesses.iter().for_each(|guesses| self.edit_for_good(host, guesses));
        let stated = facing::with_facings(host.layout(), request);
        let cleared = gesture::clearing_declarations(host, stated.as_ref().unwrap_or(request)).or(stated);
        let request = cleared.as_ref().unwrap_or(request);
        self.edit_as(
            host,
            request,
            Role::Do,
            self.history.sight().cloned(),
            notes.filter(|_| cleared.is_none() && guesses.is_none()),
        )
    }

    fn edit_as(
        &mut self,
        host: &mut impl Host,
        request: &Request,
        role: Role,
        sight: Option<Sight>,
        notes: Option<Step>,
    ) -> Result<(), Refusal> {
        self.removals.note(host.layout(), request);
        let notes = notes.unwrap_or_else(|| Step::before(host.layout(), request));
        let before = self.history.before(host.layout(), request, notes, &self.writers);
        let is_frame = self.drag.is_some()
            && (matches!(request, Request::Set { .. })
                || matches!(items(request), [Request::Verbatim, Request::Set { .. }]));
        let meant = if is_frame { request.clone().into_shift() } else { request.clone() };
        let sight = sight.unwrap_or_else(|| host.layout().sight());
        let writer = host.edit_from(&meant.in_gesture(self.history.gesture(role)), Some(&sight))?;
        self.note_writer(writer);
        self.history.record(before, request, host.layout());
        self.layout_changed(host.layout());
        Ok(())
    }

    /// Makes an edit that moves nothing and only brings old piping up to date. No undo takes it back, since colleagues may
    /// be relying on it by then.
    fn edit_for_good(&mut self, host: &mut impl Host, request: &Request) {
        if let Ok(writer) = host.edit(request) {
            self.note_writer(writer);
            self.layout_changed(host.layout());
        }
    }

    fn note_writer(&mut self, writer: Writer) {
        if !self.writers.contains(&writer) {
            self.writers.push(writer);
        }
    }

    /// As [`edit`](Self::edit), but a refusal becomes the problem on show.
    fn attempt(&mut self, host: &mut impl Host, request: &Request) -> bool {
        self.attempt_noted(host, request, None)
    }

    fn attempt_noted(&mut self, host: &mut impl Host, request: &Request, notes: Option<Step>) -> bool {
        let (refusal, had_problem) =
            (self.edit_noted(host, request, notes).err(), self.trouble.problem.is_some());
        self.trouble.problem =
            refusal.map(|refusal| explain::Problem::refused(host.layout(), request, &refusal));
        if had_problem || self.trouble.problem.is_some() {
            self.focus.invalidate();
        }
        self.trouble.problem.is_none()
    }

    /// Attempts an edit as one step of the history.
    fn commit(&mut self, host: &mut impl Host, label: &str, request: &Request) -> bool {
        self.commit_on(host, label, request, None)
    }

    /// The same, for an edit that may be meant to take one shape past its neighbours on a pipe.
    fn commit_on(
        &mut self,
        host: &mut impl Host,
        label: &str,
        request: &Request,
        handled: Option<Id>,
    ) -> bool {
        self.end_drag();
        let done = self.attempt_in_order(host, request, handled);
        self.history.close(label);
        done
    }

    /// The same, as part of the open step.
    fn attempt_in_order(&mut self, host: &mut impl Host, request: &Request, handled: Option<Id>) -> bool {
        let spelled = spelled_out(host, request);
        let Ok(request) = spelled.as_deref() else {
            self.attempt(host, request);
            return false;
        };
        let (notes, lineups) =
            (Step::before(host.layout(), request), order::Lineups::before(host.layout(), request));
        let done = self.has_room_for(host, request, &notes) && self.attempt_noted(host, request, Some(notes));
        if done {
            self.keep_order(host, &lineups, handled);
        }
        self.focus.invalidate();
        done
    }
}

/// The requests in a batch, or a single one.
fn items(request: &Request) -> &[Request] {
    match request {
        Request::Batch(items) => items,
        single => std::slice::from_ref(single),
    }
}

/// For each attribute that an equation names, its shape, if that is there.
fn shapes_in<'a>(layout: &'a loft_layout::Layout, eq: &str) -> Vec<Option<loft_layout::ShapeView<'a>>> {
    let statement = loft_layout::raw::Statement::new(eq);
    statement.iter().flat_map(|it| it.attributes()).map(|(shape, _)| layout.shape(shape)).collect()
}

/// Such as "1 shape" or "12,000 shapes".
fn count(number: usize, noun: &str) -> String {
    let mut digits = number.to_string();
    for place in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(place, ',');
    }
    format!("{digits} {noun}{}", if number == 1 { "" } else { "s" })
}
