//! Putting edits that cannot be sent on a branch, for a person to look at, and to publish or discard.
//!
//! A shape's origin is the identity that its edit gives it. So one that is in the live layout after all is not made twice,
//! and a later edit finds what an earlier one has made on the branch.

use loft_difference::{attribute_of, pieces_of, value_of};
use loft_layout::raw::{CURTAIN, RAISED};
use loft_layout::{
    Edit, Field, Handle, Id, Intent, Layout, Op, Piece, Ref, Refusal, Request, ShapeView, Value, is_reserved,
    parse_identity,
};
use rustc_hash::FxHashMap;

use crate::Branch;
use crate::outset::Outset;
use crate::posts::stamp_in;
use crate::seen::Stamp;
use crate::step::{Part, Shape, Step, Write, find, print_as_seen};

/// How the names begin of the branches on which a backup keeps the edits that were saved `unseen`.
pub const UNSEEN_PREFIX: &str = "unseen-";

const WIDE_OPS: usize = 1_000;

struct Shelf<'a> {
    live: &'a Layout,
    now_us: u64,
    outset: Outset,
    step: Step,
    /// The ids of the shapes that the edits have made, and their constraints and checks.
    names: FxHashMap<Id, String>,
    ties: FxHashMap<Id, Piece>,
    /// The origins of the shapes that they have brought back.
    origins: FxHashMap<Id, Id>,
}

impl Branch<'_> {
    /// The request that adds some edits to it as one step, and opens it with a note if need be, unless they change nothing.
    pub fn shelve(&self, now_us: u64, edits: &[Edit], note: &str) -> Option<Result<Request, Refusal>> {
        self.shelve_since(u64::MAX, now_us, edits, &[], note)
    }

    /// The same, where their author may have missed colleagues' work since an earlier time than theirs. They may name what
    /// `others` have made, which are colleagues' edits that go on other branches.
    pub fn shelve_since(
        &self,
        apart_us: u64,
        now_us: u64,
        edits: &[Edit],
        others: &[&Edit],
        note: &str,
    ) -> Option<Result<Request, Refusal>> {
        let (last, (names, origins, ties)) = (edits.last()?, Default::default());
        let outset = Outset::behind(edits, apart_us.min(now_us));
        let step = Step { time_us: last.time.min(now_us), outset: Some(outset.clone()), ..Step::default() };
        let mut shelf =
            Shelf { live: self.layout, now_us, outset, step: Step::default(), names, origins, ties };
        others.iter().for_each(|edit| shelf.add(edit));
        shelf.step = step;
        without_unfinished_imports(edits).for_each(|edit| shelf.add(edit));
        shelf.step.parts.first()?;
        // Doing this again replaces the step. A head has no mark until it is posted.
        let name = self.step_name(Stamp { time_us: last.time, writer: last.writer.get() }, None);
        let step = shelf.step.encode().map(|body| Request::Post { name, body: body.into() });
        Some(step.map(|step| Request::Batch(self.begin(note).into_iter().chain([step]).collect())))
    }

    /// Whether it shows edits that were set aside, and are in the live layout by now.
    pub fn is_delivered(&self) -> bool {
        let is_live = |Stamp { time_us, writer }| self.layout.has_seen(Id::new(time_us, writer, 0));
        self.check_changeable().is_err() && self.steps().all(|it| is_live(stamp_in(it.name)))
    }
}

fn without_unfinished_imports(edits: &[Edit]) -> impl Iterator<Item = &Edit> {
    let mut lowered = FxHashMap::default();
    for (edit, op) in edits.iter().flat_map(|edit| edit.ops.iter().map(move |op| (edit, op))) {
        match op {
            Op::Create { name, .. } if **name == *CURTAIN => lowered.insert(edit.writer, edit.seq),
            Op::Define { name, .. } if **name == *RAISED => lowered.remove(&edit.writer),
            _ => None,
        };
    }
    edits.iter().filter(move |edit| lowered.get(&edit.writer).is_none_or(|&first| edit.seq < first))
}

/// The shapes that an edit brings back, each with its origin.
fn origins_in(edit: &Edit) -> impl Iterator<Item = (Id, Id)> {
    edit.ops.iter().filter_map(|op| match op {
        Op::Write { shape, field, value: Value::Text(origin) } if field.is_origin() => {
            Some((shape.resolve(edit.priority()), parse_identity(origin)?))
        }
        _ => None,
    })
}

impl Shelf<'_> {
    fn add(&mut self, edit: &Edit) {
        // A batch may have set one value after another. A wide move's writes agree, and are too many for that.
        let is_move =
            edit.ops.len() > WIDE_OPS && edit.ops.iter().any(|op| matches!(op, Op::Intent(Intent::Shift(_))));
        self.origins.extend(origins_in(edit));
        let (mut templates, mut parts) = (Vec::new(), Vec::new());
        for (id, op, _) in edit.parts_asked_for().filter(|it| it.2) {
            let shape_of = |it: &Ref| self.shape(it.resolve(edit.priority()));
            let part = match op {
                Op::Create { name, .. } | Op::Define { name, .. } if is_reserved(name) => continue,
                Op::Create { name, kind, values } => {
                    let fields = Field::standard(kind).iter().map(|it| it.name().into());
                    let values = fields.zip(values.iter().cloned()).collect();
                    let request = Request::Create { shape: name.to_string(), kind: kind.to_string(), values };
                    self.names.insert(id, name.to_string());
                    Part::Create(Vec::from_iter(Piece::new(request, |_| {
                        Some(Handle::first(self.shape(id).1))
                    })))
                }
                Op::Write { shape, field, value } if !field.is_hidden() => {
                    let shape = shape_of(shape);
                    let was_seen = |it: &ShapeView| {
                        attribute_of(*it, field).is_none_or(|it| self.outset.had(it.written()))
                    };
                    let replaced = find(self.live, shape.1).filter(was_seen).map(|it| value_of(it, field));
                    let write = Write { shape, field: field.clone(), value: value.clone(), replaced };
                    if is_move && let Some(Part::Write(together)) = parts.last_mut() {
                        together.push(write);
                        continue;
                    }
                    Part::Write(vec![write])
                }
                Op::Template(template) => {
                    templates.push(&**template);
                    continue;
                }
                Op::Define { shapes, .. } | Op::Check { shapes, .. } => {
                    let shapes = Vec::from_iter(shapes.iter().map(shape_of));
                    let names = Vec::from_iter(shapes.iter().map(|it| Some(it.0.clone())));
                    let meant =
                        |name: &str| shapes.iter().find(|it| it.0 == name).map(|it| Handle::first(it.1));
                    let piece = op.tie_request(&templates, &names).and_then(|it| Piece::new(it.ok()?, meant));
                    self.ties.extend(piece.clone().map(|it| (id, it)));
                    Part::Tie(Vec::from_iter(piece))
                }
                Op::Remove { constraint: tie, .. } | Op::Uncheck { check: tie } => {
                    let tie = tie.resolve(edit.priority());
                    Part::Untie(Vec::from_iter(
                        self.ties.get(&tie).cloned().or_else(|| pieces_of(self.live, [tie]).remove(&tie)),
                    ))
                }
                Op::Delete { shape } => {
                    let shape = shape_of(shape);
                    let print =
                        find(self.live, shape.1).map(|it| print_as_seen(it, |id| self.outset.had(id)));
                    Part::Delete(vec![(shape, print)])
                }
                Op::Freeze(freeze) if freeze.mends().is_none() && !freeze.frozen().is_empty() => {
                    let shapes = freeze.frozen().iter().map(shape_of).collect();
                    self.step.freezes.push((freeze.sign.clone(), shapes));
                    Part::Caution(format!("{} is made again, in the name of whoever publishes", freeze.sign))
                }
                Op::Freeze(freeze) if !freeze.loosens() => {
                    Part::Caution(format!("left out: the freeze {}", freeze.sign.name))
                }
                Op::Thaw(thaw) => Part::Caution(format!("left out: the thaw of {}", thaw.name)),
                _ => continue,
            };
            parts.push(part);
        }
        for mut part in parts {
            // The last op is the strongest, and so is the first value of a `set`.
            if let Part::Write(together) = &mut part {
                together.reverse();
            }
            self.step.push(part);
        }
    }

    fn shape(&self, id: Id) -> Shape {
        let name = || self.names.get(&id).cloned().unwrap_or_else(|| Handle::first(id).lasting_id("shape"));
        // A wrong clock may have dated it ahead, and an origin must be past.
        let first = self.origins.get(&id).unwrap_or(&id);
        let origin = Id::new(first.time() % (self.now_us + 1), first.writer_number(), first.part());
        find(self.live, id).map_or_else(|| Shape(name(), origin), Shape::of)
    }
}
