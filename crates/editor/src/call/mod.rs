//! The editor's interface as JSON calls and answers. Points are `[x, y]` in millimetres.
//!
//! `cargo test -p loft-editor --lib typescript` writes their types to `web/src/model/calls.ts`. So a type that a call takes
//! or answers has `#[cfg_attr(test, derive(ts_rs::TS))]`.

#[cfg(test)]
mod typescript;

use loft_comments::{Act, Mention, Sought, Thread, User};
use loft_layout::{Request, Sign};
use serde::{Deserialize, Serialize};

use crate::comments::{Acted, Discussion, FoundThreads, Pin, Topic};
use crate::explain::{Deed, Overlay, Tally, Traced, Why, Wrong, why};
use crate::figure::{Figure, Symbol};
use crate::filter::{self, Facet, Rest};
use crate::geometry::{Axis, Point, Rect};
use crate::gesture::{Handle, Progress, Route};
use crate::history::Way;
use crate::length::{parse_equation, parse_length, parse_number};
use crate::panel::Panel;
use crate::recipes::{Preview, Recipe};
use crate::search::{Completion, Found, Matches, matching, search};
use crate::selection::{Marked, Mode};
use crate::slope::typed_ties;
use crate::turn::Turn;
use crate::typing::Typing;
use crate::{Editor, Host, freezes, plans};

/// One thing to do or to find out.
#[derive(Debug, Deserialize)]
#[serde(transparent)]
pub struct Call(Op);

#[derive(Debug, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS), ts(type = "string"))]
struct Query(loft_query::Query);

/// The shape under the pointer.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
struct Hovered {
    name: String,
    selected: bool,
}

/// Where a new shape would go, and the colour of the pipe that it would sit on.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
struct Placement {
    from: Point,
    to: Point,
    colour: Option<u8>,
}

/// States each call once, as `Name(arguments) -> Answer = how to get that;`.
macro_rules! calls {
    (|$editor:ident, $host:ident, $layout:ident| $(
        $(#[doc = $doc:literal])*
        $op:ident($($(#[$attribute:meta])* $name:ident: $type:ty),*) -> $answer:ty = $body:expr;
    )*) => {
        #[derive(Debug, Deserialize)]
        #[serde(tag = "op", rename_all = "camelCase")]
        enum Op {
            $($(#[doc = $doc])* $op { $($(#[$attribute])* $name: $type),* },)*
        }

        impl Editor {
            /// Carries out a call. A command answers whether it was done: if not, the panel's problem says why.
            pub fn call(&mut self, $host: &mut impl Host, Call(op): Call) -> serde_json::Value {
                let ($editor, $layout) = (self, $host.layout());
                match op {
                    $(Op::$op { $($name),* } => {
                        let answer: $answer = $body;
                        serde_json::json!(answer)
                    })*
                }
            }
        }

        #[cfg(test)]
        fn declare_calls(file: &mut typescript::File) {
            $({
                #[derive(ts_rs::TS)]
                #[allow(dead_code)]
                struct Arguments { $($name: $type),* }
                file.call::<Arguments, $answer>(stringify!($op), concat!($($doc),*));
            })*
        }
    };
}

calls! { |editor, host, layout|
    // Looking.
    Overlay() -> Overlay = editor.overlay(layout);
    Panel() -> Panel = editor.panel(layout);
    Extent() -> Option<Rect> = editor.scene.extent();
    Shapes(names: Vec<String>) -> Vec<Found> =
        names.iter().filter_map(|name| layout.shape(name)).map(|shape| Found::of(layout, shape)).collect();
    Search(query: String, #[serde(default)] skip: usize) -> Matches = search(layout, &query, skip);
    Filter() -> filter::Shown = editor.filter.shown(layout);
    FilterBounds() -> Option<Rect> = editor.filter.bounds(layout);
    Facets() -> Vec<Facet> = editor.filter.facets(layout).into();
    Complete(typed: String) -> Vec<Completion> = editor.complete(layout, &typed);
    ReadNumber(typed: String) -> Result<String, String> = parse_number(&typed);
    Why(attribute: String) -> Option<Why> = why(layout, &attribute, &editor.writers);
    DragReach() -> [usize; 2] = editor.drag_reach(layout).map(|slots| slots.len());
    Freezes() -> Vec<freezes::Listed> = freezes::Listed::all(layout);
    Tally() -> Tally = editor.survey.tally();
    Problems() -> Vec<Wrong> = editor.survey.listed(editor, layout);
    TakeRemark() -> Option<String> = editor.trouble.remark.take();
    SelectedNames() -> Vec<String> = editor.selection.shapes(layout).iter().map(|it| it.name().into()).collect();

    // Comments.
    Discussion() -> Discussion = editor.discussion(layout);
    Pins() -> Vec<Pin> = editor.comments.pins(layout);
    Threads(sought: Sought) -> FoundThreads = editor.comments.find(layout, &sought);
    Thread(thread: String) -> Option<Thread> = editor.comments.threads(layout).get(layout, &thread);
    Mentions(user: String) -> Vec<Mention> = editor.comments.threads(layout).mentions(layout, &user);
    TopicAt(at: Point) -> Topic = editor.topic_at(layout, at);
    Comment(user: User, act: Act, people: Option<Vec<String>>) -> Acted = editor.comment(host, &user, &act, people.as_deref());

    // Pointing things out.
    Hover(at: Option<Point>) -> Option<Hovered> = {
        let shape = at.and_then(|at| editor.hit(layout, at));
        editor.hovered = shape.map(|shape| shape.id());
        shape.map(|it| Hovered { name: it.name().into(), selected: editor.selection.contains(it.slot()) })
    };
    PointAt(constraints: Vec<String>) -> () = {
        editor.focus.pointed = constraints;
        editor.focus.invalidate()
    };
    PreviewDrag(axis: Option<Axis>) -> () = {
        let slots = axis.map(|axis| std::mem::take(&mut editor.drag_reach(layout)[axis as usize]));
        if editor.drag.is_none() {
            editor.focus.show_moving(&slots.unwrap_or_default());
        }
    };
    PreviewRecipe(recipe: Recipe, gap: String) -> Preview =
        editor.preview_recipe(host, recipe, parse_length(&gap).ok());
    PreviewEquation(eq: String) -> Preview = {
        let ties = typed_ties(host, parse_equation(&eq).unwrap_or_default());
        editor.preview(host, ties)
    };
    Trace(deeds: Vec<Deed>) -> Traced = editor.trace(layout, &deeds);
    /// Puts only a refusal away.
    Dismiss() -> bool = {
        editor.focus.invalidate();
        editor.trouble.problem.take().is_some()
    };
    /// Dismisses a rejection too, if that is what shows.
    CloseProblem() -> bool = editor.close_problem(host);
    /// These two answer why the query cannot be read, if it cannot.
    SetFilter(query: String, rest: Rest) -> Option<String> =
        editor.set_filter(layout, &query, rest).err().map(|it| it.to_string());
    Tick(attribute: String, value: String, on: bool) -> Option<String> =
        editor.tick(layout, &attribute, value, on).err().map(|it| it.to_string());

    // Selecting.
    Select(names: Vec<String>, mode: Mode) -> () =
        editor.selection.pick(mode, names.iter().filter_map(|name| layout.shape(name)));
    SelectArea(from: Point, to: Point, mode: Mode) -> () = {
        let shapes = Editor::enclosed(&editor.scene, layout, Rect::between(from, to));
        editor.selection.pick(mode, shapes.filter(|shape| editor.filter.matches(shape.slot())))
    };
    SelectMatches(query: String) -> () = {
        let slots = query.parse().map(|query| matching(layout, &query)).unwrap_or_default();
        editor.selection.pick(Mode::Replace, slots.into_iter().filter_map(|it| layout.shape_at(it)))
    };

    // Gestures.
    BeginDrag(handle: Option<Handle>) -> bool = editor.begin_drag(host, handle);
    DragTo(delta: Point, snap: bool) -> Progress = editor.drag_to(host, delta, snap);
    Drop() -> () = editor.drop_drag(host);
    CancelDrag() -> () = editor.cancel_drag(host);
    Nudge(delta: Point, repeat: bool) -> () = editor.nudge(host, delta, repeat);
    Placement(kind: Symbol, from: Point, to: Point) -> Placement = {
        let (Figure { from, to, .. }, seat) = editor.placement(layout, kind, [from, to]);
        Placement { from, to, colour: seat.ok().flatten().map(|seat| Figure::of(layout, seat.pipe).colour) }
    };
    Place(kind: Symbol, from: Point, to: Point, #[serde(default)] system: String) -> bool =
        editor.place(host, kind, [from, to], &system);
    Route(points: Vec<Point>) -> Route = editor.route(layout, &points);
    DrawPipe(points: Vec<Point>, #[serde(default)] system: String) -> bool =
        editor.draw_pipe(host, &points, &system);

    // Commands.
    /// What is entered next has seen only what the layout holds now.
    BeginTyping(shape: Option<String>) -> () = editor.typing = Typing::begun(layout, shape);
    /// The same for the next `import`.
    BeginImport() -> () = editor.history.importing = Some(layout.sight());
    SetValue(shape: String, field: String, typed: String) -> bool =
        editor.entering_on(host, (&shape, &typed), |it, host, shape| it.type_value(host, shape, &field, &typed));
    AddAttribute(shape: String, field: String, typed: String) -> bool =
        editor.entering_new(host, (&shape, &typed), |it, host, shape| it.add_attribute(host, shape, &field, &typed));
    SetAll(field: String, typed: String) -> bool =
        editor.entering(host, &typed, |it, host| it.set_all(host, &field, &typed));
    /// Of the selected pipes' starts or ends, or of both.
    SetHeight(last: Option<bool>, typed: String) -> bool =
        editor.entering(host, &typed, |it, host| it.set_height(host, last, &typed));
    SetSpec(typed: String) -> bool = editor.entering(host, &typed, |it, host| it.set_spec(host, &typed));
    AddRiser(typed: String) -> bool = editor.add_riser(host, &typed);
    Specs() -> crate::specs::Specs = crate::specs::Specs::of(layout);
    SetSystem(system: String) -> bool = editor.set_system(host, &system);
    Delete() -> bool = editor.delete(host);
    /// A deletion that waits for the clipboard, or for an answer, takes what was selected when it began.
    MarkSelection() -> Marked = editor.selection.mark(host.layout());
    DeleteMarked(mark: u32) -> bool = editor.delete_marked(host, mark);
    Copy() -> Option<String> = editor.copy(layout);
    Paste(text: String, at: Point) -> bool = editor.paste(host, &text, at);
    Turn(turn: Turn) -> bool = editor.turn(host, turn);
    Duplicate() -> bool = editor.duplicate(host);
    Repeat(copies: String, across: String, down: String) -> bool = editor.repeat(host, &copies, [&across, &down]);
    Import(text: String) -> bool = editor.import(host, &text);
    Constrain(recipe: Recipe, #[serde(default)] gap: String) -> bool = editor.constrain(host, recipe, &gap);
    Define(eq: String) -> bool = editor.define(host, &eq);
    AddCheck(rule: String) -> bool = editor.add_check(host, &rule);
    /// States a relation afresh, with the length that was typed if one was.
    Restate(check: String, typed: Option<String>) -> bool = match typed {
        Some(typed) => editor.entering(host, &typed, |it, host| it.restate(host, &check, Some(&typed))),
        None => editor.restate(host, &check, None),
    };
    SetGap(constraint: String, typed: String) -> bool =
        editor.entering(host, &typed, |it, host| it.set_gap(host, &constraint, &typed));
    Remove(constraint: String) -> bool = editor.remove(host, constraint);
    DeclareOpen(attributes: Vec<String>) -> bool = editor.declare_open(host, &attributes);
    Undeclare(attribute: String) -> bool = editor.undeclare(host, attribute);
    TieEnd(attribute: String) -> bool = editor.tie_end(host, &attribute);
    AcceptOrder(pipe: String) -> bool = editor.accept_order(host, &pipe);
    RemoveCheck(check: String) -> bool = editor.commit(host, "Remove check", &Request::Uncheck { check });
    Watch() -> bool = editor.watch(host);
    Fix(index: usize) -> bool = editor.fix(host, index);
    /// Merges a double, and those that came back with it, into the shapes that stand for them.
    MergeDouble(shape: String) -> bool = editor.merge_doubles(host, &shape);
    RestateSlopes() -> bool = editor.restate_slopes(host);
    /// These three answer why they were refused, if they were. With no query, the selection is frozen.
    Freeze(name: String, note: String, query: Option<Query>) -> Option<String> =
        editor.freeze(host, Sign { name, note, ..Default::default() }, query.map(|it| it.0));
    Thaw(identity: String) -> Option<String> = editor.thaw(host, &identity);
    Mend(freeze: String) -> Option<String> = editor.change_freeze(host, &Request::Mend { freeze });
    SelectionQuery() -> Option<String> = editor.selection.query(layout);
    CarryOut(label: String, request: String, deeds: Vec<Deed>) -> plans::Outcome =
        editor.carry_out(host, &label, &request, &deeds);
    /// These two answer what there is to say, if anything.
    Undo() -> Option<String> = editor.travel(host, Way::Undo);
    Redo() -> Option<String> = editor.travel(host, Way::Redo);
}
