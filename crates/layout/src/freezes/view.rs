//! Reading freezes.

use std::sync::LazyLock;

use loft_solver::{Hold, Holds, Tier};

use super::{Freeze, Sign, Thaw, is_thawed};
use crate::{AttributeView, Field, Id, Layout, Reason, Refusal, ShapeView, Subject, Value};

/// A thaw's writes replace those that told whether a shape ever had a size. So it takes this attribute, which no shape has,
/// from each that had none. All that remains of that is the write, and nobody is shown it.
static SIZED: LazyLock<Field> = LazyLock::new(|| Field::Number("\0sized".into()));

/// One freeze, with the parts that have mended it.
#[derive(Clone, Copy)]
pub struct FreezeView<'a> {
    pub(super) layout: &'a Layout,
    id: Id,
    pub(super) freeze: &'a Freeze,
}

impl Freeze {
    /// Whether a shape is among those that it freezes, given its own identity.
    pub(super) fn freezes(&self, id: Id, shape: Id) -> bool {
        self.frozen().binary_search_by_key(&shape, |it| it.resolve(id.with_part(0))).is_ok()
    }

    /// What a verdict on it is about.
    pub fn subject(&self) -> Subject {
        match self.mends() {
            Some(_) if self.loosens() => Subject::Loosening,
            Some(_) => Subject::Mending,
            None => Subject::Freeze,
        }
    }

    /// Adds its pins to a list, or takes them out if it is a loosening. `id` is its identity.
    pub fn amend(&self, id: Id, pins: &mut Vec<(Id, Field, Value)>) {
        let own = self.values().into_iter().map(|it| (it.0.resolve(id.with_part(0)), it.1, it.2));
        if self.loosens() {
            let ended = rustc_hash::FxHashSet::from_iter(own.map(|it| (it.0, it.1)));
            pins.retain(|it| !ended.contains(&(it.0, it.1.clone())));
        } else {
            pins.extend(own);
        }
    }
}

impl<'a> FreezeView<'a> {
    /// Its identity, whose writer is its owner's.
    pub fn id(&self) -> Id {
        self.id
    }

    /// Its name, owner and note.
    pub fn sign(&self) -> &'a Sign {
        &self.freeze.sign
    }

    /// Whether it has no verdict yet.
    pub fn is_pending(&self) -> bool {
        self.layout.is_unjudged(self.id)
    }

    /// Whether a thaw of it has no verdict yet.
    pub fn is_thawing(&self) -> bool {
        self.layout.freezes.thaws.values().any(|thaw| thaw.freeze() == self.id)
    }

    /// Whether a mending or a loosening of it has no verdict yet.
    pub fn is_mending(&self) -> bool {
        self.layout.freezes.parts_of(self.id).any(|part| self.layout.is_unjudged(part))
    }

    /// How many shapes it was made of.
    pub fn shape_count(&self) -> usize {
        self.freeze.frozen
    }

    /// Whether a shape is one of those.
    pub fn was_made_of(&self, shape: Id) -> bool {
        self.freeze.freezes(self.id, shape)
    }

    /// The same, or a mending has brought it back.
    pub fn has(&self, shape: ShapeView) -> bool {
        let freezes = &self.layout.freezes;
        let mut parts = freezes.parts_of(self.id);
        self.was_made_of(shape.id())
            || shape.id() != shape.origin() && parts.any(|it| freezes.all[&it].freeze.freezes(it, shape.id()))
    }

    /// Whether its author saw a constraint between one of those and a shape that is none of them.
    pub fn saw_tie_between(&self, own: ShapeView, other: ShapeView) -> bool {
        // A modified client's blueprint may be unreadable, and then vouches for nothing.
        let read = || self.freeze.blueprint.border(self.freeze.frozen).unwrap_or_default();
        self.layout.freezes.all[&self.id].border.get_or_init(read).contains(&[own.origin(), other.origin()])
    }

    /// Those of its shapes that are here.
    pub fn shapes(&self) -> impl Iterator<Item = ShapeView<'a>> + use<'a> {
        let layout = self.layout;
        let ids = [self.id].into_iter().chain(layout.freezes.parts_of(self.id)).flat_map(|part| {
            layout.freezes.all[&part].freeze.frozen().iter().map(move |it| it.resolve(part.with_part(0)))
        });
        ids.filter_map(|id| layout.shape_with(id))
    }

    /// Those of them whose [first freeze](ShapeView::freeze) is another.
    pub fn shared_shapes(&self) -> impl Iterator<Item = ShapeView<'a>> + use<'a> {
        let layout = self.layout;
        let parts = [self.id].into_iter().chain(layout.freezes.parts_of(self.id));
        parts.flat_map(|part| &layout.freezes.all[&part].shared).filter_map(|&id| layout.shape_with(id))
    }

    /// Each pin's shape, field and value, the strongest first.
    pub fn pins(&self) -> Vec<(Id, Field, Value)> {
        let mut pins = Vec::new();
        for part in [self.id].into_iter().chain(self.layout.freezes.parts_of(self.id)) {
            self.layout.freezes.all[&part].freeze.amend(part, &mut pins);
        }
        pins
    }

    /// The op that would end it. Solve first.
    pub fn thaw(&self) -> Thaw {
        let layout @ Layout { solver, .. } = self.layout;
        let strays = self.shapes().flat_map(|shape| {
            let is_hidden = |attr| solver.pin(attr).is_some_and(|pin| pin.value == loft_solver::ABSENT);
            let hidden = layout.further_attrs(shape.slot()).filter(move |&(_, attr)| is_hidden(attr));
            let sized = (shape.never_had_a_size() && layout.raw().may_change_types()).then_some(&*SIZED);
            let fields = hidden.map(|(field, _)| field).filter(|&field| *field != *SIZED).chain(sized);
            fields.map(move |field| (shape.id(), field.clone()))
        });
        let ended = [self.id].into_iter().chain(layout.freezes.parts_of(self.id)).map(crate::Ref).collect();
        Thaw { name: self.sign().name.clone(), ended, strays: strays.collect() }
    }

    /// The refusal of an edit that would change something, which is named with how it is held.
    pub fn refusal(&self, what: &str) -> Refusal {
        let refusal = Refusal::new(Reason::Frozen, format!("{what} {}", self.sign()));
        Refusal { freeze: Some(self.sign().clone().into()), ..refusal }
    }
}

impl Layout {
    /// Every freeze, oldest first.
    pub fn freezes(&self) -> impl Iterator<Item = FreezeView<'_>> {
        self.freezes.all.keys().filter_map(|&id| self.freeze_with(id))
    }

    /// Whether anything is frozen.
    #[inline]
    pub fn has_freezes(&self) -> bool {
        !self.freezes.all.is_empty()
    }

    /// The freeze with a name. An accepted one comes before any that is pending.
    pub fn freeze(&self, name: &str) -> Option<FreezeView<'_>> {
        self.freezes().filter(|it| it.sign().name == name).min_by_key(FreezeView::is_pending)
    }

    /// The freeze with an identity.
    pub fn freeze_with(&self, id: Id) -> Option<FreezeView<'_>> {
        let freeze = self.freezes.get(id).filter(|it| it.mends().is_none())?;
        Some(FreezeView { layout: self, id, freeze })
    }

    /// A part stands by itself if its freeze was thawed first, until it is rejected for that.
    fn freeze_of_tier(&self, tier: Tier) -> FreezeView<'_> {
        let id = self.freezes.tiers[&tier];
        let freeze = &self.freezes.all[&id].freeze;
        freeze.mends().and_then(|id| self.freeze_with(id)).unwrap_or(FreezeView { layout: self, id, freeze })
    }

    /// A reader that says what holds each of many attributes, for less than asking each. Solve first.
    pub fn holds(&self) -> Holds<'_> {
        self.solver.hold_reader()
    }

    /// The freeze behind a hold.
    pub fn freeze_holding(&self, hold: Hold) -> Option<FreezeView<'_>> {
        if let Hold::Pinned(tier) = hold { Some(self.freeze_of_tier(tier)) } else { None }
    }

    /// The write, definition or freeze that decides an attribute, unless it is locked.
    pub(crate) fn taken_at(&mut self, attr: crate::Attr) -> Option<Id> {
        self.solver.taken_at(attr).or_else(|| {
            let hold = self.solver.hold_on(attr);
            self.freeze_holding(hold).map(|it| it.id)
        })
    }
}

impl<'a> ShapeView<'a> {
    /// The first freeze that it is in.
    #[inline]
    pub fn freeze(&self) -> Option<FreezeView<'a>> {
        self.layout().freezes.of_shape(self.slot()).map(|tier| self.layout().freeze_of_tier(tier))
    }

    /// Whether it was made with no width and no height, and has been given neither since. A thaw gives none.
    pub fn never_had_a_size(&self) -> bool {
        let (layout @ Layout { solver, .. }, shape) = (self.layout(), self.slot());
        let edit_of = |attr| solver.written(attr).1.with_part(0);
        let is_as_made = |size| {
            let is_noted = || layout.attr(shape, &SIZED).map(edit_of) == Some(edit_of(size));
            solver.value(size) == 0
                && solver.is_source(size)
                && (edit_of(size) == self.id().with_part(0)
                    || is_thawed(solver.written(size).1) && is_noted())
        };
        [Field::W, Field::H].iter().all(|field| layout.attr(shape, field).is_some_and(is_as_made))
    }

    /// Whether it is in any.
    #[inline]
    pub fn is_frozen(&self) -> bool {
        self.layout().freezes.of_shape(self.slot()).is_some()
    }
}

impl<'a> AttributeView<'a> {
    /// The freeze that pins it, or holds it through constraints.
    pub fn held_by(&self) -> Option<FreezeView<'a>> {
        let layout = self.shape().layout();
        layout.freeze_holding(layout.holds().on(self.attr()))
    }
}
