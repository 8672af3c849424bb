//! What one gesture changed.

use std::collections::BTreeMap;

use loft_layout::{
    AttributeView, CheckView, ConstraintView, Handle, Id, Layout, Piece, Request, ShapeView, Sight, Value,
    Writer, WrittenBy, attributes_in, split_attribute,
};

use crate::figure::axis_of;
use crate::items;

/// An attribute, which its shape may lack.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Place {
    pub shape: Handle,
    pub field: Box<str>,
}

impl Place {
    pub fn of(attribute: AttributeView) -> Self {
        Self { shape: attribute.shape().handle(), field: attribute.field_name().into() }
    }

    pub fn attribute<'a>(&self, layout: &'a Layout) -> Option<AttributeView<'a>> {
        layout.shape_by(self.shape)?.attribute(&self.field)
    }
}

/// An attribute that a step wrote, or that one of its constraints names.
#[derive(Clone)]
pub(super) struct Change {
    /// The id that its shape showed.
    pub shape: Box<str>,
    /// `None` if the step added the attribute.
    pub before: Option<Value>,
    pub after: Option<Value>,
    /// Whether it was a source before the step, and after it.
    pub was_source: bool,
    pub is_source: bool,
    /// Whether the step wrote it as a change of its shape, and not [incidentally](Request::Incidental).
    pub is_meant: bool,
    /// The step's last write of it.
    pub write: Option<Id>,
    /// The colleagues' work that came in the middle of the step, and that `before` is from.
    pub interrupters: Vec<Id>,
}

impl Change {
    /// The notes on an attribute before anything has changed it.
    pub fn of(shape: ShapeView, attribute: Option<AttributeView>) -> Self {
        Self {
            shape: shape.name().into(),
            before: attribute.map(|it| it.value()),
            after: None,
            was_source: attribute.is_none_or(|it| it.is_source()),
            is_source: false,
            is_meant: false,
            write: None,
            interrupters: Vec::new(),
        }
    }
}

pub(super) struct Removed {
    pub definition: Piece,
    /// The same, with the attribute that it computed as its follower, if that was another.
    pub as_it_flowed: Option<Box<Piece>>,
    pub print: u64,
    /// Its attributes, with the adjustable ones first.
    pub terms: Vec<Place>,
    pub adjustable: usize,
}

#[derive(Default)]
pub struct Step {
    /// In the notes on one edit, the layout's latest time before it.
    pub(super) latest_us: u64,
    pub(super) label: String,
    /// Its place among the editor's steps, once it has made an edit.
    pub(super) serial: Option<u64>,
    /// The constraints around it are [known](super::known).
    pub(super) is_surveyed: bool,
    /// What its author had seen when it began.
    pub(super) sight: Sight,
    /// One of its definitions was rejected.
    pub(super) rejected: bool,
    /// It placed shapes as a group, which a part of it would bend.
    pub(super) is_rigid: bool,
    /// Its author has been told that a colleague's work is in its way.
    pub(super) blocked: bool,
    pub(super) values: BTreeMap<Place, Change>,
    /// The other sources that gave way to it, with their values before and after. In the notes on one edit, all that may.
    pub(super) fallen: BTreeMap<Place, [Value; 2]>,
    /// The shapes that it made, as it left them, and those that it deleted.
    pub(super) created: BTreeMap<Handle, Piece>,
    pub(super) deleted: BTreeMap<Handle, Piece>,
    /// The constraints that it defined and removed, by their identities.
    pub(super) defined: BTreeMap<Id, Piece>,
    pub(super) removed: BTreeMap<Id, Removed>,
    /// The checks that it added and removed.
    pub(super) checked: BTreeMap<Id, Piece>,
    pub(super) unchecked: BTreeMap<Id, Piece>,
    /// The [seats](super::renewals) that it gave to old fittings before it moved them.
    pub(super) renewals: super::renewals::Renewals,
}

/// The request that would make a shape as it is now.
pub fn shape_request(shape: ShapeView) -> Request {
    shape.request()
}

/// The request that would define a constraint as it is, with the same follower.
pub fn definition_of(constraint: &ConstraintView) -> Request {
    constraint.request_for(None)
}

impl Step {
    /// Notes all that a request is about to change.
    pub fn before(layout: &Layout, request: &Request) -> Self {
        let (mut step, mut is_meant) = (Self::default(), true);
        for item in items(request) {
            match item {
                Request::Incidental => is_meant = false,
                Request::Set { values } => {
                    for (shape, field) in values.iter().filter_map(|(name, _)| split_attribute(name).ok()) {
                        let Some(place) = layout.shape(&shape).map(|it| step.watch(it, &field)) else {
                            continue;
                        };
                        step.values.entry(place).and_modify(|it| it.is_meant |= is_meant);
                    }
                }
                Request::Define { eq, .. } => {
                    for (shape, field) in attributes_in(eq).unwrap_or_default() {
                        let Some(shape) = layout.shape(&shape) else { continue };
                        let named = shape.attribute(&field).map_or((&*field).into(), |it| it.field_name());
                        step.watch(shape, &named);
                        // A shorthand such as `right` names a size too.
                        if let Some(axis) = axis_of(&named).filter(|_| named != field) {
                            step.watch(shape, axis.pick("w", "h"));
                        }
                    }
                }
                Request::Remove { constraint } => {
                    layout.constraint(constraint).into_iter().for_each(|it| step.note_removal(layout, it));
                }
                Request::Delete { shape } => {
                    let Some(shape) = layout.shape(shape) else { continue };
                    step.deleted.insert(shape.handle(), shape.piece());
                    shape.checks().for_each(|check| step.note_unchecking(check));
                    shape.constraints().for_each(|constraint| step.note_removal(layout, constraint));
                }
                Request::Uncheck { check } => {
                    layout.check(check).into_iter().for_each(|it| step.note_unchecking(it))
                }
                Request::Create { .. }
                | Request::Check { .. }
                | Request::Origin { .. }
                | Request::Gesture(_)
                | Request::Shift
                | Request::Loosen
                | Request::KeepCuts
                | Request::RecordOrder { .. }
                | Request::Rank { .. }
                | Request::TurnOn(_)
                | Request::LeaveOff(_)
                | Request::Verbatim
                | Request::TakeBack { .. }
                | Request::Freeze { .. }
                | Request::Thaw { .. }
                | Request::Mend { .. }
                | Request::Post { .. }
                | Request::Unpost { .. }
                | Request::Close { .. } => {}
                Request::Move { .. }
                | Request::Restate { .. }
                | Request::Place { .. }
                | Request::Batch(_)
                | Request::Repair { .. }
                | Request::Import(_) => {
                    unreachable!("the editor makes flat batches of sets")
                }
            }
        }
        if items(request).iter().any(|item| matches!(item, Request::Set { .. } | Request::Define { .. })) {
            let followers = step.values.iter().filter(|(_, change)| !change.was_source);
            let sources = layout.sources_behind(followers.filter_map(|(place, _)| place.attribute(layout)));
            let sources = sources.into_iter().map(|it| (Place::of(it), [it.value(), it.value()]));
            step.fallen = sources.filter(|(place, _)| !step.values.contains_key(place)).collect();
        }
        step
    }

    /// A step that begins now.
    pub(super) fn at(layout: &Layout) -> Self {
        Self { sight: layout.sight(), ..Self::default() }
    }

    fn watch(&mut self, shape: ShapeView, field: &str) -> Place {
        let (place, attribute) =
            (Place { shape: shape.handle(), field: field.into() }, shape.attribute(field));
        self.values.entry(place.clone()).or_insert_with(|| Change::of(shape, attribute));
        place
    }

    fn note_removal(&mut self, layout: &Layout, constraint: ConstraintView) {
        if !self.removed.contains_key(&constraint.id()) {
            let turned = constraint.output().filter(|&it| constraint.terms().next() != Some(it));
            let removed = Removed {
                definition: constraint.piece(None),
                as_it_flowed: turned.map(|it| constraint.piece(Some(it)).into()),
                print: layout.constraint_print(constraint.id()).unwrap_or_default(),
                terms: constraint.terms().map(|term| self.watch(term.shape(), &term.field_name())).collect(),
                adjustable: constraint.adjustable(),
            };
            self.removed.insert(constraint.id(), removed);
        }
    }

    fn note_unchecking(&mut self, check: CheckView) {
        self.unchecked.insert(check.id(), check.piece());
    }

    /// Whether a write or a constraint is a colleague's that its author had not seen when it began.
    pub(super) fn is_news(&self, layout: &Layout, own: &[Writer], priority: Id) -> bool {
        !own.contains(&priority.writer()) && !self.sight.includes(layout, priority)
    }

    /// Marks what colleagues have changed since this step's last edit, in the notes on its next. Taking the step back
    /// then returns to what they left.
    pub(super) fn mark_interruptions(&self, edit: &mut Self, layout: &Layout, own: &[Writer]) {
        for (place, change) in &mut edit.values {
            if self.values.get(place).is_some_and(|last| last.after != change.before)
                && let Some(attribute) = place.attribute(layout)
            {
                let path = attribute
                    .derivation()
                    .flat_map(|(tie, input)| [Some(tie.id()), input.map(|it| it.written())]);
                let path = path.flatten().chain([attribute.written()]);
                change.interrupters = path.filter(|&it| self.is_news(layout, own, it)).collect();
            }
        }
    }

    /// Has the notes on its next edit watch the values that are as it left them, since a definition may move those.
    pub(super) fn carry_values(&self, edit: &mut Self, layout: &Layout) {
        for (place, change) in &self.values {
            if let Some(attribute) = place.attribute(layout).filter(|it| Some(it.value()) == change.after) {
                edit.watch(attribute.shape(), &place.field);
            }
        }
    }

    /// Takes in the notes on a request that has now been made.
    pub(super) fn absorb(&mut self, edit: Self, request: &Request, layout: &Layout) {
        let is_made_now = |id: Id| id.time() > edit.latest_us;
        let may_have_moved_followers = !self.values.is_empty() && edit.removed.is_empty();
        if edit.values.values().any(|change| !change.interrupters.is_empty()) {
            self.fallen.clear();
        }
        // What the step both made and took away is no part of it.
        self.deleted.extend(edit.deleted.into_iter().filter(|(it, _)| self.created.remove(it).is_none()));
        self.removed.extend(edit.removed.into_iter().filter(|(it, _)| self.defined.remove(it).is_none()));
        self.unchecked.extend(edit.unchecked.into_iter().filter(|(it, _)| self.checked.remove(it).is_none()));
        for (place, mut change) in edit.values {
            let shape = layout.shape_with(place.shape.shape);
            let attribute = shape.and_then(|it| it.attribute(&place.field));
            if !change.interrupters.is_empty() {
                self.values.remove(&place);
            }
            if let Some((made, shape)) = self.created.get_mut(&place.shape).zip(shape) {
                *made = shape.piece();
            }
            if let Some([before, _]) = self.fallen.remove(&place) {
                (change.before, change.was_source) = (Some(before), true);
            }
            // Nothing says what a follower was before the step's earlier edits, if this one is the first to name it.
            let is_only_named = !change.was_source && attribute.is_some_and(|it| !is_made_now(it.written()));
            if may_have_moved_followers && is_only_named && !self.values.contains_key(&place) {
                continue;
            }
            let is_meant = change.is_meant;
            let change = self.values.entry(place).or_insert(change);
            change.is_meant |= is_meant;
            change.after = attribute.map(|it| it.value());
            change.write = attribute.map(|it| it.written()).filter(|&it| is_made_now(it)).or(change.write);
            change.is_source = attribute.is_some_and(|it| it.is_source());
        }
        for (place, values) in edit.fallen {
            if !self.values.contains_key(&place) && place.attribute(layout).is_some_and(|it| !it.is_source())
            {
                self.fallen.entry(place).or_insert(values);
            }
        }
        self.read_fallen(layout);
        for item in items(request) {
            match item {
                Request::Create { shape, .. } => {
                    let made = layout.shape(shape).filter(|it| is_made_now(it.id()));
                    self.created.extend(made.map(|it| (it.handle(), it.piece())));
                }
                Request::Define { constraint, .. } => {
                    let made = layout.constraint(constraint).filter(|it| is_made_now(it.id()));
                    self.defined.extend(made.map(|it| (it.id(), it.piece(None))));
                }
                Request::Check { check, .. } => {
                    let made = layout.check(check).filter(|it| is_made_now(it.id()));
                    self.checked.extend(made.map(|it| (it.id(), it.piece())));
                }
                _ => {}
            }
        }
    }

    pub(super) fn read_fallen(&mut self, layout: &Layout) {
        self.fallen
            .retain(|place, [_, after]| place.attribute(layout).map(|it| *after = it.value()).is_some());
    }

    /// Takes out a definition or a check that was rejected. If an earlier one has come back in its place, the step has
    /// not removed its namesake either.
    pub(super) fn take_out(&mut self, rejection: &loft_layout::Rejection) {
        let stays = |old: &Piece| {
            rejection.void.is_empty() || old.request().stated().is_none_or(|it| it.0 != rejection.constraint)
        };
        if self.defined.remove(&rejection.id).is_some() {
            self.removed.retain(|_, old| stays(&old.definition));
            self.rejected = true;
        } else if self.checked.remove(&rejection.id).is_some() {
            self.unchecked.retain(|_, old| stays(old));
            self.rejected = true;
        }
    }

    /// Whether it put some constraints in the place of others.
    pub(super) fn is_replacement(&self) -> bool {
        !self.defined.is_empty() && !self.removed.is_empty()
    }

    pub(super) fn is_empty(&self) -> bool {
        let is_same = |it: &&Change| it.before == it.after && it.was_source == it.is_source;
        self.records() == self.values.values().filter(is_same).count()
    }

    pub(super) fn records(&self) -> usize {
        let (shapes, constraints) =
            (self.created.len() + self.deleted.len(), self.defined.len() + self.removed.len());
        self.values.len()
            + self.fallen.len()
            + shapes
            + constraints
            + self.checked.len()
            + self.unchecked.len()
    }
}
