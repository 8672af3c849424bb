//! Writes that go through to [levers](crate::relations::levers).

use loft_layout::{Reason, Refusal, Request, Value, attribute_name};
use loft_solver::{Attr, in_range};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Draft;
use super::standing::witness_of;
use super::writes::Write;
use crate::relations::levers::{Lever, Levers};

/// Where a bound stops a lever, so many others are tried in turn.
const MOST_ROUNDS: usize = 4;
/// An aim that is missed by more micrometres than this has not just been rounded.
const ROUNDING: u64 = 500;

fn too_far() -> Refusal {
    Refusal::new(Reason::Limit, "that would take something past ±1,000,000,000 mm")
}

impl Write {
    fn number(&self) -> Option<(Attr, i64)> {
        let Value::Number(number) = self.value else { return None };
        self.attr.filter(|_| !self.field.is_text()).map(|attr| (attr, number))
    }
}

impl Draft<'_> {
    /// Adds the writes to the levers of those among some writes that go through, and returns the attributes of the latter.
    ///
    /// Those stay, with the values that they come to. So they show even if a colleague has removed their constraints unheard.
    /// One that stops short of its aim is noted as held.
    pub(super) fn go_through(&mut self, writes: &mut Vec<Write>) -> Result<FxHashSet<Attr>, Refusal> {
        let (mut aims, mut passing) = (Vec::new(), FxHashSet::default());
        let is_locked = |draft: &Self, attr| draft.layout.raw().solver().is_locked(attr);
        if !self.minds_relations() || !writes.iter().filter_map(|it| it.attr).any(|it| is_locked(self, it)) {
            return Ok(passing);
        }
        self.solve();
        let mut levers = Levers::new(self.layout);
        for (attr, aim) in writes.iter().filter_map(Write::number) {
            let is_sound = in_range(self.layout.raw().solver().value(attr));
            if let Some(leader) = levers.leader_of(attr).filter(|_| is_sound)
                && passing.insert(attr)
            {
                aims.extend((leader == attr).then_some((attr, aim)));
            }
        }
        if aims.is_empty() {
            return Ok(passing);
        }

        // Only a trial shows where the other writes leave them, and where a bound stops them.
        let (mark, outset, changed) = (self.mark(), self.outset, self.changed);
        let is_free = |it: &&Write| it.number().is_some_and(|(attr, _)| !is_locked(self, attr));
        let free = Vec::from_iter(writes.iter().filter(is_free).cloned());
        let fixed = FxHashSet::from_iter(free.iter().filter_map(|it| it.attr));
        let before =
            FxHashMap::from_iter(passing.iter().map(|&it| (it, self.layout.raw().solver().value(it))));
        self.write_together(free)?;
        let levers = self.pull(&aims, fixed)?;
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        for (attr, aim) in writes.iter().filter_map(Write::number).filter(|it| passing.contains(&it.0)) {
            let reached = solver.value(attr);
            if reached.abs_diff(aim) > ROUNDING || reached != aim && reached == before[&attr] {
                self.held.push((raw.attr_name(attr), Value::Number(aim)));
            }
        }
        let witnesses = Vec::from_iter(aims.iter().filter_map(|it| witness_of(self.layout, it.0)));
        for attr in witnesses.into_iter().filter(|&it| passing.insert(it)).collect::<Vec<_>>() {
            let (shape, field) = raw.place(attr);
            writes.push(Write { shape, attr: Some(attr), field: field.clone(), value: Value::Error });
        }
        for write in writes.iter_mut().filter(|it| it.attr.is_some_and(|attr| passing.contains(&attr))) {
            let reached = write.attr.map(|attr| solver.value(attr)).filter(|&it| in_range(it));
            write.value = Value::Number(reached.ok_or_else(too_far)?);
        }
        writes.extend(levers);
        self.take_back_writes(mark);
        self.solve();
        (self.outset, self.changed) = (outset, changed);
        Ok(passing)
    }

    /// Writes levers other than some until the aims are met, or none is left. Returns the writes that leave them as they are then.
    fn pull(&mut self, aims: &[(Attr, i64)], mut fixed: FxHashSet<Attr>) -> Result<Vec<Write>, Refusal> {
        let write = |draft: &Self, lever: Lever, value| {
            let (shape, field) = draft.layout.raw().place(lever.written);
            Write { shape, attr: Some(lever.written), field: field.clone(), value: Value::Number(value) }
        };
        let miss = |draft: &Self| {
            let misses =
                aims.iter().map(|&(attr, aim)| draft.layout.raw().solver().value(attr).abs_diff(aim));
            misses.fold(0, u64::saturating_add)
        };
        let (mut pulled, mut idle, is_alone) = (Vec::new(), None, fixed.is_empty());
        self.solve();
        for _ in 0..MOST_ROUNDS {
            let mut moves = Levers::new(self.layout).solve(aims, &fixed).ok_or_else(too_far)?;
            moves.iter().all(|it| in_range(it.1)).then_some(()).ok_or_else(too_far)?;
            let solver = self.layout.raw().solver();
            idle = idle.or(moves.first().map(|it| it.0));
            // What is put where it has been pushed to is wanted there.
            moves.retain(|(lever, value)| {
                solver.value(if lever.is_own { lever.written } else { lever.moved }) != *value
                    || solver.value(lever.moved) != *value
            });
            let (mark, before) = (self.mark(), miss(self));
            self.write_together(moves.iter().map(|&(lever, value)| write(self, lever, value)).collect())?;
            self.solve();
            fixed.extend(moves.iter().map(|it| it.0.written));
            if miss(self) < before || moves.iter().all(|it| it.0.is_own) {
                pulled.extend(moves.iter().map(|it| it.0));
            } else {
                self.take_back_writes(mark);
                self.solve();
            }
            if moves.is_empty() || miss(self) <= ROUNDING * aims.len() as u64 {
                break;
            }
        }
        let solver = self.layout.raw().solver();
        // An edit of nothing but locked attributes would be refused.
        let idle = idle
            .filter(|_| is_alone && pulled.is_empty())
            .map(|it| write(self, it, solver.value(it.written)));
        Ok(pulled.into_iter().map(|it| write(self, it, solver.value(it.moved))).chain(idle).collect())
    }

    /// Notes that the request in hand has come to these writes.
    pub(super) fn spell_writes(&mut self, writes: &[Write]) {
        let raw = self.layout.raw();
        let named =
            |it: &Write| (attribute_name(&raw.shape_name(it.shape), it.field.name()), it.value.clone());
        if let Some(last) = self.spelled.as_mut().and_then(|all| all.last_mut()) {
            *last = Request::Set { values: writes.iter().map(named).collect() };
        }
    }
}
