//! Putting edits that cannot be sent on a branch, for a person to look at, and to publish or discard.
//!
//! A shape's origin is the identity that its edit gives it. So one that is in the live layout after all is not made twice,
//! and a later edit finds what an earlier one has made on the branch.

use loft_difference::{attribute_of, pieces_of, value_of};
use loft_layout::raw::{CURTAIN, RAISED};
use loft_layout::{
    Edit, Field, Freeze, Handle, Id, Intent, Layout, Op, Piece, Ref, Refusal, Request, ShapeView, Value,
    is_reserved, parse_identity,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Branch;
use crate::lay::MAX_TIME_US;
use crate::outset::Outset;
use crate::pins::Pins;
use crate::posts::stamp_in;
use crate::ranks::{Ranking, ranks_in};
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
    pins: Option<Pins>,
}

impl Branch<'_> {
    /// The request that adds some edits to it, and opens it with a note if need be, unless they change nothing.
    pub fn shelve(&self, now_us: u64, edits: &[Edit], note: &str) -> Option<Result<Request, Refusal>> {
        let posts = self.shelve_since(u64::MAX, now_us, edits, &[], note);
        posts.map(|posts| (!posts.is_empty()).then_some(Request::Batch(posts))).transpose()
    }

    /// The same as single posts, where their author may have missed colleagues' work since an earlier time than theirs. They
    /// may name what `others` have made, which are colleagues' edits that go on other branches. A freeze that any of
    /// them thaws is taken to end if the layout has it as thawing.
    pub fn shelve_since(
        &self,
        apart_us: u64,
        now_us: u64,
        edits: &[Edit],
        others: &[&Edit],
        note: &str,
    ) -> Result<Vec<Request>, Refusal> {
        let Some(last) = edits.last() else { return Ok(Vec::new()) };
        let (outset, (step, names, origins, ties, pins)) =
            (Outset::behind(edits, apart_us.min(now_us)), Default::default());
        let mut shelf = Shelf { live: self.layout, now_us, outset, step, names, origins, ties, pins };
        others.iter().for_each(|edit| shelf.add(edit));
        let theirs = std::mem::take(&mut shelf.step);
        shelf.watch_pins(edits, others, &theirs);
        let mut thaws = Vec::from_iter(others.iter().flat_map(|it| thaws_in(it)));
        thaws.sort();
        for edit in without_unfinished_imports(edits) {
            thaws.extract_if(.., |it| it.0 < edit.priority()).for_each(|(_, freeze)| shelf.thaw(freeze));
            shelf.add(edit);
        }
        shelf.write_pins_back();
        let caution = |(sign, _): &(_, _)| format!("{sign} is made again, in the name of whoever publishes");
        shelf.step.parts.extend(shelf.step.freezes.iter().map(caution).map(Part::Caution));
        if shelf.step.parts.is_empty() {
            return Ok(Vec::new());
        }
        let time_us = last.time.min(now_us).min(MAX_TIME_US - 1);
        let bodies = Step { time_us, outset: Some(shelf.outset), ..shelf.step }.encode_in_pieces()?;
        // Doing this again replaces the steps. A head has no mark until it is posted.
        let steps = bodies.into_iter().rev().zip(0..).map(|(body, earlier_us)| {
            let stamp = Stamp { time_us: last.time.saturating_sub(earlier_us), writer: last.writer.get() };
            Request::Post { name: self.step_name(stamp, None), body: body.into() }
        });
        Ok(self.begin(note).into_iter().chain(steps).collect())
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

/// An edit's thaws, each with its freeze.
fn thaws_in(edit: &Edit) -> impl Iterator<Item = (Id, Id)> {
    edit.parts().filter_map(|(id, op)| if let Op::Thaw(thaw) = op { Some((id, thaw.freeze())) } else { None })
}

impl Shelf<'_> {
    /// `theirs` is what the `others` come to.
    fn watch_pins(&mut self, edits: &[Edit], others: &[&Edit], theirs: &Step) {
        let all = || edits.iter().chain(others.iter().copied());
        self.pins = Pins::for_edits(self.live, all());
        if let Some(pins) = &mut self.pins {
            let ended = all().flat_map(thaws_in).filter_map(|(_, freeze)| self.live.freeze_with(freeze));
            for freeze in ended.filter(|it| it.is_thawing()) {
                pins.held.insert(freeze.id(), freeze.pins());
                pins.frozen.insert(freeze.id(), freeze.shapes().map(|it| it.id()).collect());
            }
            pins.due.extend(theirs.writes().map(|it| (it.shape.1, it.field.clone())));
        }
    }

    /// Where a tie rounds, only the finer of its two pins gives both. So those that still stray are written again, while
    /// they get fewer.
    fn write_pins_back(&mut self) {
        let mut most = usize::MAX;
        while let left @ 1.. = self.write_each_pin_back(false)
            && left < most
        {
            most = left;
            self.pins.iter_mut().for_each(|pins| pins.is_stirred = true);
        }
    }

    /// Writing one back may displace another, so this takes rounds. Returns how many stray though they were written.
    fn write_each_pin_back(&mut self, in_order: bool) -> usize {
        let (mut written, mut left) = (FxHashSet::default(), 0);
        while let Some(pins) = self.pins.as_ref().filter(|it| it.is_stirred) {
            let mut strayed = pins.strayed(|id| self.shape(id).1);
            left = strayed.len();
            strayed.retain(|(shape, field, _)| written.insert((*shape, field.clone())));
            let writes = Vec::from_iter(strayed.into_iter().map(|it| self.write(it.0, it.1, it.2)));
            if let Some(pins) = &mut self.pins {
                pins.is_stirred = false;
                writes.iter().for_each(|it| _ = pins.due.remove(&(it.shape.1, it.field.clone())));
            }
            // In one `set`, those that were sources would outrank the others.
            if in_order {
                writes.into_iter().rev().for_each(|it| self.push(Part::Write(vec![it])));
            } else if !writes.is_empty() {
                self.push(Part::Write(writes));
            }
        }
        left
    }

    fn thaw(&mut self, freeze: Id) {
        let mut pins = self.pins.take();
        pins.iter_mut().for_each(|pins| pins.make_all_due(freeze, |id| self.shape(id).1));
        self.pins = pins;
        // A thaw writes each once, and their order decides what gives way afterwards.
        self.write_each_pin_back(true);
        self.pins.iter_mut().for_each(|pins| pins.end(freeze));
    }

    fn push(&mut self, part: Part) {
        if matches!(part, Part::Untie(_) | Part::Delete(_)) {
            self.write_pins_back();
        }
        self.pins.iter_mut().for_each(|pins| pins.lay(&part));
        self.step.push(part, false);
    }

    fn write(&self, shape: Id, field: Field, value: Value) -> Write {
        let shape = self.shape(shape);
        let was_seen =
            |it: &ShapeView| attribute_of(*it, &field).is_none_or(|it| self.outset.had(it.written()));
        let replaced = find(self.live, shape.1).filter(was_seen).map(|it| value_of(it, &field));
        Write::new(shape, field, value, replaced)
    }

    fn push_all(&mut self, parts: Vec<Part>) {
        for mut part in parts {
            // The last op is the strongest, and so is the first value of a `set`.
            if let Part::Write(together) = &mut part {
                together.reverse();
            }
            self.push(part);
        }
    }

    /// Takes a freeze, or a part of one that mends or loosens it.
    fn freeze(&mut self, id: Id, freeze: &Freeze) {
        self.write_pins_back();
        let shapes = Vec::from_iter(freeze.frozen().iter().map(|it| it.resolve(id.with_part(0))));
        if let Some(pins) = &mut self.pins {
            let held = match freeze.mends() {
                None => Some(pins.held.entry(id).or_default()),
                Some(whole) => pins.held.get_mut(&whole),
            };
            if let Some(held) = held {
                freeze.amend(id, held);
                pins.frozen.entry(freeze.mends().unwrap_or(id)).or_default().extend(&shapes);
            }
            pins.is_stirred = true;
        }
        if freeze.mends().is_none() && !freeze.frozen().is_empty() {
            let shapes = shapes.into_iter().map(|it| self.shape(it)).collect();
            self.step.freezes.push((freeze.sign.clone(), shapes));
        } else if !freeze.loosens() {
            self.push(Part::Caution(format!("left out: the freeze {}", freeze.sign.name)));
        }
    }

    fn add(&mut self, edit: &Edit) {
        // A batch may have set one value after another. A wide move's writes agree, and are too many for that.
        let is_move =
            edit.ops.len() > WIDE_OPS && edit.ops.iter().any(|op| matches!(op, Op::Intent(Intent::Shift(_))));
        self.origins.extend(origins_in(edit));
        let deleted = edit.ops.iter().filter_map(|op| {
            if let Op::Delete { shape } = op { Some(shape.resolve(edit.priority())) } else { None }
        });
        let deleted = FxHashSet::from_iter(deleted);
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
                Op::Write { shape, field, value } if let Some(ranks) = ranks_in(field, value) => {
                    let shape = shape_of(shape);
                    self.step.rankings.push(Ranking { after: usize::MAX, shape, ranks });
                    continue;
                }
                Op::Write { shape, .. }
                    if self.pins.as_ref().is_some_and(|it| it.is_frozen(shape.resolve(edit.priority()))) =>
                {
                    continue;
                }
                Op::Write { shape, field, value } if !field.is_hidden() => {
                    let write = self.write(shape.resolve(edit.priority()), field.clone(), value.clone());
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
                Op::Freeze(freeze) => {
                    self.push_all(std::mem::take(&mut parts));
                    self.freeze(id, freeze);
                    continue;
                }
                Op::Thaw(thaw) if self.live.freeze_with(thaw.freeze()).is_some_and(|it| !it.is_thawing()) => {
                    Part::Caution(format!("left out: the thaw of {}", thaw.name))
                }
                Op::Thaw(thaw) => {
                    self.push_all(std::mem::take(&mut parts));
                    self.thaw(thaw.freeze());
                    self.step.freezes.retain(|(sign, _)| sign.name != thaw.name);
                    continue;
                }
                // Whoever shelves an edit gives these to the live layout.
                Op::Post(_) | Op::Unpost { .. } | Op::TurnOn(_) => continue,
                // A hidden write is made again by the request that called for it.
                Op::Write { .. } | loft_layout::attendant_op!() => continue,
            };
            parts.push(part);
            // The keep of a held attribute ranks at its removal.
            if let Op::Remove { keep: Some(keep), .. } = op
                && self.pins.as_ref().is_some_and(|it| !it.held.is_empty())
                && keep.above.resolve(edit.priority()) >= id.with_part(0)
                && !deleted.contains(&keep.shape.resolve(edit.priority()))
            {
                let write =
                    self.write(keep.shape.resolve(edit.priority()), keep.field.clone(), keep.value.clone());
                parts.extend((write.value != Value::Error).then(|| Part::Write(vec![write])));
            }
        }
        self.push_all(parts);
    }

    fn shape(&self, id: Id) -> Shape {
        let name = || self.names.get(&id).cloned().unwrap_or_else(|| Handle::first(id).lasting_id("shape"));
        // A wrong clock may have dated it ahead, and an origin must be past.
        let first = self.origins.get(&id).unwrap_or(&id);
        let origin = Id::new(first.time() % (self.now_us + 1), first.writer_number(), first.part());
        find(self.live, id).map_or_else(|| Shape(name(), origin), Shape::of)
    }
}
