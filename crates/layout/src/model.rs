//! The promise of settlement in its plainest form, for tests to compare layouts with.
//!
//! [`replay`] applies edits one at a time in priority order, solves everything from scratch with the reference
//! solver at each removal, and ignores the keeps that authors sent. It shares only the equation compiler with
//! [`Layout`].

mod lost;
mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loft_solver::{Pin, Rank, Texts, Tier, reference};

pub use self::lost::{Losses, losses};
pub use self::names::{Names, Oustings};
use crate::curtains::{CURTAIN, RAISED};
use crate::equation::{Form, Rule, compile};
use crate::twins::{MOST_MOVES, overlap};
use crate::unwritten::{FIRST_WRITTEN, unwritten_priority};
use crate::{Belated, Edit, Field, Freeze, Id, Layout, Op, Post, Priority, Ruling, Value, WrittenBy};

/// More keeps than one edit of a test makes.
const PARTS_PER_EDIT: u32 = 1 << 10;

/// An attribute: its shape's identity and its field.
pub type Place = (Id, Field);

/// What a layout shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Picture {
    /// Every attribute's solved value.
    pub values: BTreeMap<Place, Value>,
    /// What each active constraint computes.
    pub computes: BTreeMap<Id, Place>,
    /// The shapes that each check names.
    pub checks: BTreeMap<Id, Vec<Id>>,
    /// Those checks that are behind curtains.
    pub hidden: BTreeSet<Id>,
    /// Every post.
    pub posts: BTreeMap<Id, Post>,
}

/// What a solved layout shows.
pub fn observe(layout: &Layout) -> Picture {
    let place = |attr| {
        let (shape, field) = layout.place(attr);
        (layout.shapes.id(shape), field.clone())
    };
    let attrs = layout.shapes.in_order().into_iter().flat_map(|shape| layout.attrs(shape));
    let active = layout.constraints_in_order().into_iter().filter(|&con| layout.solver.is_active(con));
    // The model lacks an attribute that only a check or an empty keep slot holds. Nothing depends on one.
    let is_held = |attr| {
        let mut naming = layout.solver.constraints_at(attr).chain(layout.waiting.at(attr));
        naming.next().is_some()
            || layout.solver.keep(attr).is_some()
            || layout.solver.pin(attr).is_some_and(|pin| pin.value != loft_solver::ABSENT)
    };
    let attrs = attrs.filter(|&(_, attr)| !layout.is_unwritten(attr) || is_held(attr));
    Picture {
        values: attrs.map(|(_, attr)| (place(attr), layout.shown(attr))).collect(),
        computes: active.map(|con| (layout.solver.priority(con), place(layout.solver.output(con)))).collect(),
        posts: layout
            .all_posts_under("")
            .map(|it| (it.id, Post { name: it.name.into(), body: it.body.into() }))
            .collect(),
        checks: layout
            .checks()
            .chain(layout.hidden_checks().map(|check| layout.check_at(check)))
            .map(|check| (check.id(), check.shapes().map(|it| it.id()).collect()))
            .collect(),
        hidden: layout.hidden_checks().map(|check| layout.check_at(check).id()).collect(),
    }
}

/// Checks that each shape of an accepted freeze shows just its pins, unless the layout reports a breach of it.
pub fn check_freezes(layout: &Layout) -> Result<(), String> {
    for (id, freeze) in layout.freezes.iter().filter(|it| !layout.is_unjudged(it.0) && it.1.mends().is_none())
    {
        let view = layout.freeze_with(id).expect("it is no part");
        let pins = freeze.values();
        for (index, &shape) in freeze.frozen().iter().enumerate() {
            let is_said = |(field, value): &(Field, Value)| *value != Value::empty(field);
            let pinned = pins
                .iter()
                .filter(|it| it.0 == shape)
                .map(|(_, field, value)| (field.clone(), value.clone().shown()));
            let pinned = BTreeSet::from_iter(pinned.filter(is_said));
            let shows = |it: crate::ShapeView| {
                pinned == it.attributes().map(|it| (it.field().clone(), it.value())).filter(is_said).collect()
            };
            // One that was mended has another identity, which may be older than the freeze.
            let is_mended = |it: &crate::ShapeView| {
                freeze.frozen().iter().all(|own| own.resolve(id.with_part(0)) != it.id())
            };
            let present = layout.shape_with(shape.resolve(id.with_part(0)));
            if present.map_or_else(|| view.shapes().filter(is_mended).any(shows), shows) {
                continue;
            }
            let recorded = || Some(freeze.blueprint.originals(&[index]).ok()?.pop()?.origin);
            let origin =
                present.map(|it| it.origin()).or_else(recorded).unwrap_or(shape.resolve(id.with_part(0)));
            let breaches = view.breaches();
            if breaches.iter().all(|it| it.origin != origin) {
                return Err(format!(
                    "{origin:?} of {} has changed, with the breaches {breaches:?}",
                    freeze.sign
                ));
            }
        }
    }
    Ok(())
}

#[derive(Default)]
struct Model {
    freezes: BTreeMap<Id, Arc<Freeze>>,
    shapes: BTreeSet<Id>,
    writes: BTreeMap<Place, (Rank, Value)>,
    keeps: BTreeMap<Place, (Rank, Value)>,
    constraints: BTreeMap<Id, (Form, Vec<Id>, i64)>,
    checks: BTreeMap<Id, Vec<Id>>,
    posts: BTreeMap<Id, Post>,
    /// The shapes that were made as curtains, and the constraints that were made to raise one.
    curtains: BTreeSet<Id>,
    raisings: BTreeSet<Id>,
}

struct Solved {
    values: BTreeMap<Place, Value>,
    outputs: BTreeMap<Id, (Place, Rank)>,
    /// The adjustable attributes of each active constraint.
    links: Vec<Vec<Place>>,
}

impl Model {
    /// Takes a layout with no pending definition as settled.
    fn of(layout: &Layout) -> Self {
        let Picture { checks, posts, .. } = observe(layout);
        let mut model = Self { checks, posts, ..Self::default() };
        model.freezes.extend(layout.freezes.iter().map(|(id, freeze)| (id, freeze.clone())));
        for shape in layout.shapes.slots() {
            let id = layout.shapes.id(shape);
            model.shapes.insert(id);
            model.curtains.extend((layout.shapes.given_name(shape) == CURTAIN).then_some(id));
            for (field, attr) in layout.attrs(shape) {
                let held = layout.attr_record(field, attr);
                if !layout.is_unwritten(attr) {
                    model.writes.insert((id, field.clone()), (held.priority.into(), held.written));
                }
                model.keeps.extend(held.slot.and_then(|slot| Some(((id, field.clone()), slot.keep?))));
            }
        }
        for con in layout.constraints_in_order() {
            let (relation, gap) = layout.solver.equation(con);
            let form = compile(layout.forms.template(relation)).expect("it has compiled before");
            let shapes = layout.shapes_of(con).map(|shape| layout.shapes.id(shape)).collect();
            let id = layout.solver.priority(con);
            model.constraints.insert(id, (form, shapes, gap));
            model.raisings.extend((layout.constraints.given_name(con.0) == RAISED).then_some(id));
        }
        model
    }

    /// Those of a freeze that no loosening has ended, the strongest first.
    fn pins_of(&self, id: Id) -> Vec<(Place, Value)> {
        let listed = |(id, freeze): (&Id, &Arc<Freeze>)| {
            let edit = id.with_part(0);
            freeze
                .values()
                .into_iter()
                .map(move |(shape, field, value)| ((shape.resolve(edit), field), value))
        };
        let loosenings = self.freezes.iter().filter(|(_, it)| it.loosens() && it.mends() == Some(id));
        let ended = BTreeMap::from_iter(loosenings.flat_map(listed));
        let all =
            self.freezes.get_key_value(&id).into_iter().filter(|(_, it)| !it.loosens()).flat_map(listed);
        all.filter(|(place, _)| !ended.contains_key(place)).collect()
    }

    /// Puts pins in the place of writes. Each attribute has that of the oldest freeze which lists it or freezes its shape.
    fn pin(&self, writes: &mut BTreeMap<Place, (Rank, Value)>) {
        let (mut pinned, mut frozen) = (BTreeSet::new(), BTreeSet::new());
        for ((id, freeze), tier) in self.freezes.iter().zip(0..) {
            let (edit, rank) = (id.with_part(0), |place| Pin { tier: Tier(tier), place, value: 0 }.rank());
            for ((place, value), turn) in self.pins_of(*id).into_iter().zip(0..) {
                if self.shapes.contains(&place.0)
                    && !frozen.contains(&place.0)
                    && pinned.insert(place.clone())
                {
                    writes.insert(place, (rank(turn), value));
                }
            }
            frozen.extend(freeze.frozen().iter().map(|it| it.resolve(edit)));
            for (place @ (shape, field), wish) in writes.iter_mut() {
                if frozen.contains(shape) && !field.is_hidden() && pinned.insert(place.clone()) {
                    *wish = (rank(crate::freezes::unlisted_place(*shape, field)), Value::Absent);
                }
            }
        }
    }

    fn solve(&self) -> Solved {
        let mut texts = Texts::default();
        let mut writes = self.writes.clone();
        let named = self.constraints.values().flat_map(|(form, shapes, _)| {
            form.terms.iter().map(|(slot, field)| (shapes[*slot], field.clone()))
        });
        for place in named.chain(self.keeps.keys().cloned()).filter(|place| place.1.can_be_added()) {
            let unwritten =
                |(shape, field): &Place| (unwritten_priority(*shape, field).into(), Value::empty(field));
            writes.entry(place).or_insert_with_key(unwritten);
        }
        self.pin(&mut writes);
        let places: Vec<&Place> = writes.keys().collect();
        let wish = |(place, write): (&Place, &(Rank, Value))| {
            let (rank, value) = self.keeps.get(place).filter(|keep| keep.0 > write.0).unwrap_or(write);
            (*rank, value.or_empty(&place.1).to_raw(place.1.is_text(), &mut texts))
        };
        let wishes: Vec<_> = writes.iter().map(wish).collect();
        let mut active = Vec::new();
        for (&priority, (form, shapes, gap)) in &self.constraints {
            let index = |(slot, field): &(usize, Field)| {
                places.binary_search(&&(shapes[*slot], field.clone())).expect("its shapes can have them")
            };
            let attributes = form.terms.iter().map(index).collect();
            active.push(reference::Constraint {
                priority,
                relation: form.relation.clone(),
                gap: *gap,
                attributes,
            });
            if reference::check(places.len(), &active).is_err() {
                active.pop();
            }
        }
        let solution = reference::solve(&wishes, &active, &mut texts);
        let value = |(&place, &raw): (&&Place, &i64)| {
            (place.clone(), Value::from_raw(raw, place.1.is_text(), &texts))
        };
        let output = |&index: &usize| (places[index].clone(), solution.ranks[index]);
        let link = |it: &reference::Constraint| {
            it.attributes[..it.relation.adjustable()].iter().map(|&index| places[index].clone()).collect()
        };
        Solved {
            links: active.iter().map(link).collect(),
            values: places.iter().zip(&solution.values).map(value).collect(),
            outputs: active
                .iter()
                .map(|constraint| constraint.priority)
                .zip(solution.outputs.iter().map(output))
                .collect(),
        }
    }

    fn remove(&mut self, id: Id, priority: Priority, lift: Priority, is_belated: bool) {
        let solved = self.solve();
        if let Some((place, rank)) = solved.outputs.get(&id) {
            let wish = if *rank == Rank::LOCKED || rank.tier().is_some() || is_belated && rank.wish > priority
            {
                priority
            } else {
                rank.wish.max(FIRST_WRITTEN)
            };
            self.keeps.insert(place.clone(), (Rank { wish, lift }, solved.values[place].clone()));
        }
        self.constraints.remove(&id);
    }

    /// Puts a write above the keeps of its group, if it would show without them.
    fn lift(&mut self, place: &Place, lift: Priority) {
        let (rank, value) = self.writes[place].clone();
        let (links, mut group) = (self.solve().links, BTreeSet::from([place.clone()]));
        for _ in &links {
            let joined = links.iter().filter(|link| link.iter().any(|it| group.contains(it)));
            group.extend(joined.flatten().cloned().collect::<Vec<_>>());
        }
        let shows = |model: &Self| {
            model.keeps.get(place).is_none_or(|keep| keep.0 < rank)
                && model.solve().outputs.values().all(|(output, _)| output != place)
        };
        let showed = shows(self);
        let above: Vec<_> =
            self.keeps.extract_if(.., |it, keep| group.contains(it) && keep.0 > rank).collect();
        let wish = above.iter().map(|(_, keep)| keep.0.wish).max().filter(|_| !showed && shows(self));
        self.keeps.extend(above);
        self.keeps.extend(wish.map(|wish| (place.clone(), (Rank { wish, lift }, value))));
    }

    /// After a modified client's fork, a shape may be of another kind than its author saw.
    fn can_have(&self, shapes: &[Id], terms: &[(usize, Field)]) -> bool {
        let may_have = |(slot, field): &(usize, Field)| {
            field.can_be_added() || self.writes.contains_key(&(shapes[*slot], field.clone()))
        };
        shapes.iter().all(|shape| self.shapes.contains(shape)) && terms.iter().all(may_have)
    }

    fn thaw(&mut self, priority: Priority, thaw: &crate::Thaw) {
        let mut values = Vec::from_iter(thaw.ended().flat_map(|id| self.pins_of(id)));
        thaw.ended().for_each(|id| drop(self.freezes.remove(&id)));
        values.extend(thaw.strays.iter().map(|place| (place.clone(), Value::Absent)));
        for ((place, value), turn) in values.into_iter().rev().zip(1..) {
            let rank = priority.with_part(priority.part() + turn * Priority::PARTS_PER_OP - 1).into();
            if self.shapes.contains(&place.0) && self.writes.get(&place).is_none_or(|held| held.0 < rank) {
                self.writes.insert(place, (rank, value));
            }
        }
    }

    /// `placed` orders the keeps of a belated edit.
    fn apply(&mut self, edit: &Edit, rejected: &BTreeSet<Id>, placed: Option<Priority>) {
        let (base, is_belated) = (edit.priority(), placed.is_some());
        let start = placed.unwrap_or(edit.span().start);
        let (mut forms, mut lifts) =
            (Vec::<Form>::new(), (1..).map(|count| start.with_part(start.part() + count)));
        for (priority, op) in edit.parts() {
            match op {
                Op::Create { name, kind, values } => {
                    self.shapes.insert(priority);
                    self.curtains.extend((**name == *CURTAIN).then_some(priority));
                    for ((field, value), index) in Field::standard(kind).iter().zip(values).zip(0..) {
                        let rank = priority.with_part(priority.part() + index).into();
                        self.writes.insert((priority, field.clone()), (rank, value.clone()));
                    }
                }
                Op::Write { shape, field, value } if self.shapes.contains(&shape.resolve(base)) => {
                    let place = (shape.resolve(base), field.clone());
                    if self.writes.get(&place).map_or(field.can_be_added(), |held| held.0 < priority.into()) {
                        self.writes.insert(place.clone(), (priority.into(), value.clone()));
                        if is_belated {
                            self.lift(&place, lifts.next().expect("endless"));
                        }
                    }
                }
                Op::Template(template) => {
                    forms.push(compile(template).expect("an author's template compiles"))
                }
                Op::Define { name, template, shapes, gap } if !rejected.contains(&priority) => {
                    self.raisings.extend((**name == *RAISED).then_some(priority));
                    let shapes: Vec<Id> = shapes.iter().map(|shape| shape.resolve(base)).collect();
                    let form = &forms[*template as usize];
                    if self.can_have(&shapes, &form.terms) && self.can_have(&shapes, &form.cancelled) {
                        self.constraints.insert(priority, (form.clone(), shapes, *gap));
                    }
                }
                Op::Remove { .. } if rejected.contains(&priority) => _ = lifts.next(),
                Op::Remove { constraint, .. } => {
                    self.remove(
                        constraint.resolve(base),
                        priority,
                        lifts.next().expect("endless"),
                        is_belated,
                    );
                }
                Op::Check { .. } | Op::Uncheck { .. } if rejected.contains(&priority) => {}
                Op::Check { rule, shapes, .. } => {
                    let shapes: Vec<Id> = shapes.iter().map(|shape| shape.resolve(base)).collect();
                    if Rule::compile(rule).is_ok_and(|rule| self.can_have(&shapes, &rule.terms)) {
                        self.checks.insert(priority, shapes);
                    }
                }
                Op::Post(post) => drop(self.posts.insert(priority, post.clone())),
                Op::Unpost { post, name } => {
                    self.posts.retain(|&id, it| id != post.resolve(base) || it.name != *name)
                }
                Op::Uncheck { check } => drop(self.checks.remove(&check.resolve(base))),
                Op::Delete { shape } => {
                    let shape = shape.resolve(base);
                    let named =
                        self.constraints.iter().filter(|(_, constraint)| constraint.1.contains(&shape));
                    let mut named: Vec<Id> = named.map(|(&id, _)| id).collect();
                    if named.len() > 1 {
                        // Those that are waiting go first, so that none is let in.
                        let active = self.solve().outputs;
                        named.sort_by_key(|id| active.contains_key(id));
                    }
                    for (id, lift) in named.into_iter().zip(&mut lifts) {
                        self.remove(id, priority, lift, is_belated);
                    }
                    self.shapes.remove(&shape);
                    self.checks.retain(|_, shapes| !shapes.contains(&shape));
                    self.writes.retain(|place, _| place.0 != shape);
                    self.keeps.retain(|place, _| place.0 != shape);
                }
                Op::Freeze(freeze) if !rejected.contains(&priority) => {
                    self.freezes.insert(priority, freeze.clone());
                }
                Op::Thaw(thaw) if !rejected.contains(&priority) => self.thaw(priority, thaw),
                Op::Freeze(_)
                | Op::Thaw(_)
                | Op::Write { .. }
                | Op::Define { .. }
                | Op::Heard { .. }
                | Op::Start { .. }
                | crate::note_op!()
                | Op::Incidental
                | Op::OneValue
                | Op::TurnOn(_)
                | Op::Given { .. } => {}
            }
        }
    }
}

/// Where different edits that make something end up, in the order given: each at the first of its successive places that
/// meets no other place which any of them has come to.
pub fn places(makers: &[Edit]) -> Vec<Edit> {
    let mut paths = Vec::from_iter(makers.iter().map(|edit| vec![edit.clone()]));
    let is_contested = |paths: &[Vec<Edit>], path: &[Edit]| {
        let last = &path[path.len() - 1];
        paths.iter().flatten().any(|other| other != last && overlap(&other.claim(), &last.claim()))
    };
    while let Some(index) =
        paths.iter().position(|path| path.len() <= MOST_MOVES && is_contested(&paths, path))
    {
        let next = paths[index][paths[index].len() - 1].clone().set_aside();
        paths[index].push(next);
    }
    paths.into_iter().filter_map(|mut path| path.pop()).collect()
}

/// What every copy must show once these edits are settled. Duplicates are ignored.
pub fn replay(edits: &[Edit], rulings: &[Ruling]) -> Picture {
    replay_from(&Layout::new(), edits, rulings)
}

/// The same, for the edits since a layout that was taken as settled.
///
/// Those that a ruling calls belated come where it says, and under the last resort.
pub fn replay_from(start: &Layout, edits: &[Edit], rulings: &[Ruling]) -> Picture {
    replay_placing(start, edits, rulings, &Twins::default(), |edit| word_on(edit, rulings))
}

fn word_on<'a>(edit: &Edit, rulings: &'a [Ruling]) -> Option<&'a Belated> {
    let is_among =
        |it: &&Belated| it.writer == edit.writer && (it.first_us..=it.last_us).contains(&edit.time);
    rulings.iter().flat_map(|ruling| &ruling.belated).find(is_among)
}

/// How settlement has placed edits that claim one identity, where that does not follow from the edits.
#[derive(Clone, Default)]
pub struct Twins {
    /// The priorities at which the first had left the past, and so could not move.
    pub fixed: BTreeSet<Priority>,
    /// What such an edit had made, and others had ended by the time that the second came. It is not ousted.
    pub ended: BTreeSet<Id>,
    /// Whether it kept the identities that a later one claimed, as it did before level 8.
    pub first_keeps: bool,
    /// Whether all of a later one was applied before it moved, as it was before level 8.
    pub buries_whole: bool,
}

/// The same, with word of which edits were belated: a ruling names times, which twins' edits can share.
///
/// Twins' edits of one turn come in the order given. Those that make something go to their [`places`], but for the first at
/// a fixed priority, which loses what stands in another's claim. Of the rest, one with no start of its own is set aside, unless it is the first of its priority, or the first to make something.
pub fn replay_placing<'a>(
    start: &Layout,
    edits: &[Edit],
    rulings: &[Ruling],
    twins: &Twins,
    belated: impl Fn(&Edit) -> Option<&'a Belated>,
) -> Picture {
    play(start, edits, rulings, twins, belated, |_, _| {})
}

/// The same, with a look at the model after each edit.
fn play<'a>(
    start: &Layout,
    edits: &[Edit],
    rulings: &[Ruling],
    twins: &Twins,
    belated: impl Fn(&Edit) -> Option<&'a Belated>,
    mut look: impl FnMut(&Model, &Edit),
) -> Picture {
    let mut rejected: BTreeSet<Id> = rulings.iter().flat_map(|ruling| ruling.verdicts.skipped()).collect();
    let mut turns: BTreeMap<_, Vec<&Edit>> = BTreeMap::new();
    for edit in edits {
        let turn = belated(edit).map_or((edit.time, None), |it| (it.at_us, Some(it.cut_us)));
        let tied = turns.entry((turn, edit.priority())).or_default();
        tied.extend((!tied.contains(&edit)).then_some(edit));
    }
    let (mut seen, mut makers, mut steps) = (BTreeSet::new(), BTreeMap::<_, Vec<Edit>>::new(), Vec::new());
    for (&(turn, priority), tied) in &turns {
        for &edit in tied {
            let (is_first, makers) = (seen.insert(priority), makers.entry(priority).or_default());
            let (before, is_first_maker) = (places(makers), makers.is_empty() && edit.makes_something());
            makers.extend(edit.makes_something().then(|| edit.clone()));
            if edit.makes_something() && !twins.fixed.contains(&priority) {
                let after = places(makers);
                for gone in before.iter().filter(|it| !after.contains(it)) {
                    rejected.extend(gone.judged());
                    steps.push((turn, gone.clone(), true));
                }
                if !after.contains(edit) {
                    rejected.extend(edit.judged());
                    let buried = if twins.buries_whole { edit.clone() } else { edit.clone().only_shapes() };
                    steps.extend([false, true].map(|is_taken_back| (turn, buried.clone(), is_taken_back)));
                }
                steps.extend(after.into_iter().filter(|it| !before.contains(it)).map(|it| (turn, it, false)));
            } else if edit.makes_something() && !twins.first_keeps && !is_first_maker {
                let place = places(makers).pop().expect("it is the last of them");
                if place != *edit {
                    let (mut ousted, claim) = (makers[0].clone(), edit.claim());
                    let is_spared = |id: &Id| !claim.contains(id) || twins.ended.contains(id);
                    let spared = makers[0].parts().zip(&mut ousted.ops).filter(|it| is_spared(&it.0.0));
                    spared.filter(|it| it.1.makes_something()).for_each(|it| *it.1 = Op::Incidental);
                    rejected.extend(ousted.parts().filter(|it| matches!(it.1, Op::Freeze(_))).map(|it| it.0));
                    steps.push((turn, ousted, true));
                    steps.extend([false, true].map(|it| (turn, edit.clone().only_shapes(), it)));
                }
                steps.push((turn, place, false));
            } else {
                let stays = is_first || is_first_maker || edit.span().start > priority;
                steps.push((turn, if stays { edit.clone() } else { edit.clone().set_aside() }, false));
            }
        }
    }
    let mut model = Model::of(start);
    for (index, ((at_us, cut_us), edit, is_taken_back)) in (0..).zip(steps) {
        let placed = cut_us.map(|_| Priority::new(at_us, Priority::MAX_WRITER, index * PARTS_PER_EDIT));
        let edit = if is_taken_back { edit.vacating() } else { edit };
        model.apply(&edit, &rejected, placed);
        look(&model, &edit);
    }
    let Solved { values, outputs, .. } = model.solve();
    let raised = BTreeSet::from_iter(model.raisings.iter().filter_map(|it| Some(outputs.get(it)?.0.0)));
    let down = Vec::from_iter(model.curtains.intersection(&model.shapes).filter(|it| !raised.contains(it)));
    let is_hidden = |check: &Id| down.iter().any(|it| it.writer() == check.writer() && *it < check);
    Picture {
        hidden: model.checks.keys().copied().filter(is_hidden).collect(),
        values: values.into_iter().map(|(place, value)| (place, value.shown())).collect(),
        computes: outputs.into_iter().map(|(id, (place, _))| (id, place)).collect(),
        checks: model.checks,
        posts: model.posts,
    }
}
