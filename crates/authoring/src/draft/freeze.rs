//! Requests that freeze, thaw and mend, and the refusals that freezes cause.

use loft_layout::raw::{Missing, Original, OriginalTie};
use loft_layout::{Field, FreezeView, MAX_NAME_BYTES, MAX_NOTE_BYTES, Op, Reason, Refusal, Sign, Value};
use loft_solver::{Attr, Con, Hold};

use super::{Draft, check_name};
use crate::free_id;

impl Draft<'_> {
    pub(super) fn freeze(&mut self, sign: &Sign, shapes: &[String]) -> Result<(), Refusal> {
        check_name("a freeze's name", &sign.name)?;
        if sign.note.len() > MAX_NOTE_BYTES || sign.owner.len() > MAX_NAME_BYTES {
            return Err(Refusal::new(
                Reason::Limit,
                format!("a freeze's note holds {MAX_NOTE_BYTES} bytes at most"),
            ));
        }
        if let Some(other) = self.layout.freeze(&sign.name) {
            return Err(Refusal::new(Reason::Duplicate, format!("there is {} already", other.sign())));
        }
        if shapes.is_empty() {
            return Err(Refusal::malformed("there are no shapes to freeze"));
        }
        let shapes: Vec<u32> = shapes.iter().map(|name| self.shape(name)).collect::<Result<_, _>>()?;
        self.pin_shapes(&shapes, sign.clone(), None)
    }

    fn pin_shapes(
        &mut self,
        shapes: &[u32],
        sign: Sign,
        mends: Option<loft_layout::Id>,
    ) -> Result<(), Refusal> {
        self.solve();
        let keeps_cuts = mends.is_none() && self.layout.may_keep_cuts();
        let cuts = keeps_cuts.then(|| loft_piping::cuts_to_keep(self.layout, shapes, &sign.owner)).flatten();
        let (freeze, mut pinned) =
            self.layout.raw().survey(shapes, self.context.edit, sign, mends, cuts.as_ref())?;
        let (raw, all) =
            (self.layout.raw(), shapes.iter().flat_map(|&shape| self.layout.raw().further_attrs(shape)));
        pinned.extend(all.map(|it| it.1).filter(|&attr| raw.solver().written(attr).0 == loft_solver::ABSENT));
        self.expose(&pinned);
        self.push(Op::Freeze(freeze.into()))
    }

    pub(super) fn keep_cuts(&mut self) -> Result<(), Refusal> {
        self.solve();
        let freeze = loft_piping::freeze_lacking_cuts(self.layout).filter(|_| self.layout.may_keep_cuts());
        let freeze =
            freeze.ok_or_else(|| Refusal::new(Reason::Unknown, "no freeze can be given its cuts"))?;
        let part =
            self.layout.raw().keeping_cuts(freeze.id(), &loft_piping::cuts_to_adopt(self.layout, freeze));
        self.push(Op::Freeze(part.into()))
    }

    fn accepted_freeze(&self, name: &str) -> Result<FreezeView<'_>, Refusal> {
        match self.layout.freeze(name) {
            None => Err(Refusal::new(Reason::Unknown, format!("there is no freeze {name:.80}"))),
            Some(it) if it.is_pending() => {
                Err(Refusal::new(Reason::Unknown, format!("{} has no verdict yet", it.sign())))
            }
            Some(freeze) => Ok(freeze),
        }
    }

    pub(super) fn thaw(&mut self, name: &str) -> Result<(), Refusal> {
        self.has_thaw = true;
        self.solve();
        self.push(Op::Thaw(self.accepted_freeze(name)?.thaw().into()))
    }

    pub(super) fn check_thaw_is_alone(&self) -> Result<(), Refusal> {
        match self.has_thaw && !loft_layout::raw::does_one_thing(&self.ops) {
            true => Err(Refusal::malformed(
                "a thaw is an edit by itself, since it takes effect only with its verdict",
            )),
            false => Ok(()),
        }
    }

    /// Brings a freeze's missing shapes back, with those of their ties that still fit and hold, so that nothing else moves.
    /// It says which others it has left out. If the edit has made some of those shapes again, it is only for them.
    pub(super) fn mend(&mut self, name: &str) -> Result<(), Refusal> {
        self.solve();
        let freeze = self.accepted_freeze(name)?;
        let (id, sign) = (freeze.id(), freeze.sign().clone());
        if freeze.breaches().is_empty() {
            return Err(Refusal::new(Reason::Unknown, format!("{sign} has no breach")));
        }
        let Missing { mut shapes, mut ties } =
            freeze.missing().map_err(|it| Refusal::malformed(it.to_string()))?;
        let is_new =
            |origin| freeze.stand_in(origin).is_some_and(|it| it.id().with_part(0) == self.context.edit);
        if shapes.iter().any(|it| is_new(it.0.origin)) {
            shapes.retain(|it| is_new(it.0.origin));
            ties.retain(|tie| tie.shapes.iter().any(|&it| is_new(it)));
        }
        let overruled =
            Vec::from_iter(freeze.shapes().filter(|it| it.overruled().next().is_some()).map(|it| it.slot()));
        if shapes.is_empty() && overruled.is_empty() {
            let message = format!("an older freeze holds other values than {sign}, so thaw one of them");
            return Err(Refusal::new(Reason::Conflict, message));
        }
        overruled.into_iter().try_for_each(|shape| self.free_pins(shape))?;
        if !shapes.is_empty() {
            let slots: Vec<u32> = shapes
                .iter()
                .map(|(shape, values)| self.bring_back(id, shape, values))
                .collect::<Result<_, _>>()?;
            self.solve();
            slots.iter().zip(&shapes).try_for_each(|(&slot, (_, values))| self.check_shows(slot, values))?;
            self.pin_shapes(&slots, sign, Some(id))?;
        }
        self.layout.raw_mut().set_mending_in_hand(Some(self.context.edit));
        let outcome = self.tie_all_again(ties);
        self.layout.raw_mut().set_mending_in_hand(None);
        outcome
    }

    fn tie_all_again(&mut self, mut ties: Vec<OriginalTie>) -> Result<(), Refusal> {
        // With those among frozen shapes first, the freeze bars any other that a colleague's definition would have pull on it.
        let is_frozen = |&origin: &_| self.layout.shape_of_origin(origin).is_some_and(|it| it.is_frozen());
        ties.sort_by_cached_key(|tie| !tie.shapes.iter().all(is_frozen));
        let mut made = Vec::new();
        for tie in ties {
            made.extend(self.tie_again(tie)?);
        }
        for con in self.layout.raw_mut().barred_by_other_freezes(self.context.edit, &made) {
            let name = self.layout.raw().constraint_name(con);
            self.left_out.push(format!("{name} could move what another freeze holds"));
            self.remove(con)?;
        }
        Ok(())
    }

    /// Tells a layout of level 8, so that no mending can move a frozen value, however old it is and whenever its freeze comes.
    /// An edit that leaves the digest alone does not, and nor does a thaw, which must be by itself.
    pub(super) fn end_exemptions(&mut self) -> Result<(), Refusal> {
        let changes_layout = |op: &Op| match op {
            Op::Write { field, .. } => !field.is_hidden(),
            Op::Create { .. } | Op::Delete { .. } | Op::Define { .. } | Op::Remove { .. } => true,
            _ => matches!(op, Op::Check { .. } | Op::Uncheck { .. } | Op::Freeze(_)),
        };
        let raw = self.layout.raw();
        let is_due = raw.one_value_us().is_none() && raw.may_change_types();
        if is_due && self.ops.iter().any(changes_layout) { self.push(Op::OneValue) } else { Ok(()) }
    }

    /// Ends the pins that freezes no longer need, if it was asked to.
    pub(super) fn loosen(&mut self) -> Result<(), Refusal> {
        for id in Vec::from_iter(self.layout.freezes().take_while(|_| self.loosens).map(|it| it.id())) {
            self.catch_up();
            self.solve();
            let pins = self.layout.freeze_with(id).map(|it| it.loose_pins()).unwrap_or_default();
            if pins.is_empty() {
                continue;
            }
            let raw = self.layout.raw();
            let state = |&attr: &Attr| {
                let (shape, field) = raw.place(attr);
                (
                    shape,
                    field.clone(),
                    raw.typed(attr, raw.solver().value(attr)),
                    raw.solver().is_source(attr),
                )
            };
            let values = Vec::from_iter(pins.iter().map(state));
            self.push(Op::Freeze(raw.loosening(id, &pins, self.context.edit).into()))?;
            self.solve();
            // A write could override a colleague's, so there is none unless something that lay beneath a pin would show.
            if values.iter().any(|(shape, field, value, _)| !self.shows(*shape, field, value)) {
                self.push(Op::Incidental)?;
                for (shape, field, value, _) in values.into_iter().filter(|it| it.3) {
                    self.push(Op::Write { shape: self.shape_ref(shape), field, value })?;
                }
            }
        }
        Ok(())
    }

    /// Removes the constraints that overrule a shape's pins.
    fn free_pins(&mut self, shape: u32) -> Result<(), Refusal> {
        loop {
            self.solve();
            let attr = self.layout.shape_at(shape).and_then(|it| it.overruled().next()).map(|it| it.attr());
            let Some(con) = attr.and_then(|it| self.layout.raw().solver().flow().computing(it)) else {
                return Ok(());
            };
            let name = self.layout.raw().constraint_name(con);
            self.left_out.push(format!("{name} was removed, since it moved a frozen value"));
            self.remove(con)?;
        }
    }

    /// Makes a freeze's shape again, unless an undo has, and gives it its values.
    fn bring_back(
        &mut self,
        freeze: loft_layout::Id,
        original: &Original,
        values: &[(Field, Value)],
    ) -> Result<u32, Refusal> {
        let value_of = |field: &Field| values.iter().find(|it| it.0 == *field).map(|it| it.1.clone());
        let Original { origin, name, kind } = original;
        let back = self.layout.freeze_with(freeze).and_then(|it| Some(it.stand_in(*origin)?.slot()));
        let shape = if let Some(shape) = back {
            shape
        } else {
            let is_taken = |name: &str| self.layout.shape(name).is_some();
            let name = if is_taken(name) { free_id(name, is_taken) } else { name.clone() };
            let first =
                Field::standard(kind).iter().map(|it| value_of(it).unwrap_or_else(|| Value::empty(it)));
            self.push(Op::Create { name: (*name).into(), kind: (**kind).into(), values: first.collect() })?;
            let shape = self.shape(&name)?;
            self.write_origin(shape, *origin)?;
            shape
        };
        self.solve();
        let raw = self.layout.raw();
        let strays = raw.shown_attrs(shape).filter(|it| value_of(it.0).is_none());
        let strays = strays.map(|(field, _)| (field.clone(), Value::Absent));
        let mut writes = Vec::from_iter(values.iter().cloned().chain(strays));
        if raw.constraints_on(shape).is_empty() {
            writes.retain(|(field, value)| !self.shows(shape, field, value));
        }
        // What has been written on it since it was made again is not named, and so is lost work.
        let unchanged = writes.iter().filter(|(field, value)| self.shows(shape, field, value));
        self.expose(&Vec::from_iter(unchanged.filter_map(|it| raw.attr(shape, &it.0))));
        for (field, value) in writes {
            self.push(Op::Write { shape: self.shape_ref(shape), field, value })?;
        }
        Ok(shape)
    }

    fn shows(&self, shape: u32, field: &Field, value: &Value) -> bool {
        let raw = self.layout.raw();
        raw.attr(shape, field).is_some_and(|attr| raw.typed(attr, raw.solver().value(attr)) == *value)
    }

    fn check_shows(&self, shape: u32, values: &[(Field, Value)]) -> Result<(), Refusal> {
        let Some((field, _)) = values.iter().find(|(field, value)| !self.shows(shape, field, value)) else {
            return Ok(());
        };
        let (name, field) = (self.layout.raw().shape_name(shape), field.name());
        let message = format!(
            "{name} has been made again, and a constraint holds its {field} at another value. Delete it, and mend again"
        );
        Err(Refusal::new(Reason::Locked, message))
    }

    /// Returns the constraint that it has made, if any.
    fn tie_again(
        &mut self,
        OriginalTie { is_check, name, template, shapes, gap }: OriginalTie,
    ) -> Result<Option<Con>, Refusal> {
        let raw = self.layout.raw();
        let Some(slots) = shapes.iter().map(|&it| raw.shape_of_origin(it)).collect::<Option<Vec<u32>>>()
        else {
            self.left_out.push(format!("{name} names a shape that has been deleted"));
            return Ok(None);
        };
        // A freeze knows shapes by their lines alone.
        if (1..slots.len()).any(|at| slots[..at].contains(&slots[at])) {
            self.left_out.push(format!("{name} names both a shape and its double"));
            return Ok(None);
        }
        let shapes = slots.iter().map(|&it| self.shape_ref(it)).collect();
        if is_check {
            let is_there =
                slots.iter().flat_map(|&it| raw.checks_on(it)).any(|it| raw.check_given_name(it) == name);
            let is_taken = |name: &str| raw.check_named(name).is_some();
            let name = if is_taken(&name) { free_id(&name, is_taken) } else { name }.into();
            if !is_there {
                self.push(Op::Check { name, rule: template.into(), shapes, gap })?;
            }
            return Ok(None);
        }
        let is_taken = |name: &str| raw.constraint_named(name).is_some();
        let id = if is_taken(&name) { free_id(&name, is_taken) } else { name.clone() };
        self.solve();
        let relation = self.layout.raw_mut().acquire_template(&template)?;
        let (raw, form) = (self.layout.raw(), self.layout.raw().form(relation));
        let attrs: Option<Vec<Attr>> =
            form.terms.iter().map(|(at, field)| raw.attr(*slots.get(*at)?, field)).collect();
        let adjustable = form.relation.adjustable();
        let solver = raw.solver();
        let is_there = attrs.as_ref().is_some_and(|attrs| {
            let mut there = attrs.iter().take(1).flat_map(|&attr| solver.constraints_at(attr));
            there.any(|con| {
                // One that an undo has brought back may have another follower.
                let has_its_terms = solver.terms(con).count() == attrs.len()
                    && solver.terms(con).all(|it| attrs.contains(&it));
                has_its_terms && solver.equation(con).1 == gap
            })
        });
        let fits =
            |attrs: &Vec<_>| self.layout.raw_mut().may_tie_again(self.context.edit, relation, attrs, gap);
        let outcome = match attrs.filter(fits) {
            Some(attrs) => {
                self.expose(&attrs[..adjustable]);
                let template = self.state_template(relation, template);
                template
                    .and_then(|template| self.push(Op::Define { name: (*id).into(), template, shapes, gap }))
                    .map(|()| self.layout.raw().constraint_named(&id))
            }
            None if is_there => Ok(None),
            None => {
                let on =
                    Vec::from_iter(slots.iter().map(|&it| self.layout.raw().shape_name(it))).join(" and ");
                self.left_out.push(format!("{name}, on {on}, no longer fits"));
                Ok(None)
            }
        };
        self.layout.raw_mut().release_template(relation);
        outcome
    }

    pub(super) fn refuse_if_frozen(&self, shape: u32) -> Result<(), Refusal> {
        let Some(shape) = self.layout.shape_at(shape) else { return Ok(()) };
        shape.freeze().map_or(Ok(()), |freeze| Err(freeze.refusal(&format!("{} is in", shape.name()))))
    }

    /// The refusal of a write to an attribute that is not free.
    pub(super) fn refusal_of(&self, attr: Attr, hold: Hold, is_one_of_many: bool) -> Refusal {
        let (name, shape) = (self.layout.raw().attr_name(attr), self.layout.raw().solver().owner(attr));
        let rest = if is_one_of_many { ", like all else that this edit sets" } else { "" };
        self.refuse_if_frozen(shape).err().unwrap_or_else(|| match self.layout.freeze_holding(hold) {
            Some(freeze) => freeze.refusal(&format!("{name} is tied to")),
            None => Refusal::new(Reason::Locked, format!("{name} is locked or computed one-way{rest}")),
        })
    }
}
