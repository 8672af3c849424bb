//! Keeping writes and definitions from moving things by way of a gear's fine terms.
//!
//! The solver has the oldest wish give way, and that stays so. An edit that would have a fine term give way leaves out
//! the writes that follow from its others, if that is enough. If not, it also writes the fine terms as they were.

use loft_layout::{Layout, Op, Refusal, Value};
use loft_solver::{Attr, Con, in_range};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Draft;

/// A gear, and the values of its adjustable terms before a request.
pub(super) struct Gear {
    con: Con,
    before: Vec<i64>,
}

/// About how many gears can be looked at in the time of one step through a group.
const GEARS_A_STEP: usize = 16;

/// An attribute, and the number that is written to it.
type Wish = (Attr, i64);

/// Some groups that may have gears.
#[derive(Default)]
pub(super) struct Groups {
    numbers: FxHashSet<u32>,
    /// One attribute of each.
    starts: Vec<Attr>,
}

impl Groups {
    #[inline]
    pub fn add(&mut self, layout: &Layout, attr: Attr) {
        let raw = layout.raw();
        if !raw.gears().is_empty() && raw.solver().group_of(attr).is_some_and(|it| self.numbers.insert(it)) {
            self.starts.push(attr);
        }
    }
}

impl Draft<'_> {
    /// The gears that are in a group with one of some attributes, oldest first.
    pub(super) fn gears_near(&self, attrs: impl Iterator<Item = Attr>) -> Vec<Gear> {
        let mut groups = Groups::default();
        attrs.for_each(|attr| groups.add(self.layout, attr));
        self.gears_in(groups)
    }

    /// The gears of some groups, oldest first.
    pub(super) fn gears_in(&self, Groups { numbers: groups, starts }: Groups) -> Vec<Gear> {
        let (solver, gears) = (self.layout.raw().solver(), self.layout.raw().gears());
        let near = self.gears_within(starts, gears.len() / GEARS_A_STEP);
        let is_near = |con: &Con| {
            solver.is_active(*con)
                && solver.group_of(solver.term(*con, 0)).is_some_and(|it| groups.contains(&it))
        };
        let gear = |con| {
            let before = solver.terms(con).take(solver.adjustable(con)).map(|term| solver.value(term));
            Gear { con, before: before.collect() }
        };
        let near = near.unwrap_or_else(|| gears.values().copied().filter(is_near).collect());
        near.into_iter().map(gear).collect()
    }

    /// The same by a walk from one attribute of each group, unless that takes more than so many steps.
    fn gears_within(&self, starts: Vec<Attr>, mut steps: usize) -> Option<Vec<Con>> {
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        let (mut stack, mut found) =
            (Vec::from_iter(starts.into_iter().map(|attr| (attr, None))), Vec::new());
        while let Some((attr, via)) = stack.pop() {
            for con in solver.constraints_at(attr).filter(|&con| Some(con) != via) {
                steps = steps.checked_sub(1)?;
                let adjustable = || solver.terms(con).take(solver.adjustable(con));
                if adjustable().any(|it| it == attr) {
                    stack.extend(adjustable().filter(|&it| it != attr).map(|it| (it, Some(con))));
                    found.extend(raw.form(solver.equation(con).0).is_gear().then_some(con));
                }
            }
        }
        found.sort_unstable_by_key(|&con| solver.priority(con));
        Some(found)
    }

    /// Steadies some gears after a definition.
    pub(super) fn steady_definition(&mut self, gears: &[Gear]) -> Result<(), Refusal> {
        gears.iter().try_for_each(|gear| self.pin(gear, &[]).map(drop))
    }

    /// Steadies some gears after the writes that follow a mark.
    pub(super) fn steady_writes(&mut self, gears: &[Gear], mark: (usize, usize)) -> Result<(), Refusal> {
        if gears.is_empty() {
            return Ok(());
        }
        let (solver, end) = (self.layout.raw().solver(), self.ops.len());
        let geared = FxHashSet::from_iter(gears.iter().map(|it| solver.group_of(solver.term(it.con, 0))));
        let (mut wishes, mut by_group) = (Vec::new(), FxHashMap::<_, Vec<_>>::default());
        let mut known = self.exposed.own.iter().skip_while(|it| (it.0 as usize) < mark.0).peekable();
        for (index, op) in self.ops.iter().enumerate().skip(mark.0) {
            let wish = match (op, known.next_if(|it| it.0 as usize == index)) {
                (&Op::Write { value: Value::Number(number), .. }, Some(it)) => Some((it.1, number)),
                _ => self.wish_of(op),
            };
            wishes.extend(wish);
            if let Some(wish) = wish.filter(|it| geared.contains(&solver.group_of(it.0))) {
                by_group.entry(solver.group_of(wish.0)).or_default().push(wish);
            }
        }
        let mut pinned = FxHashSet::default();
        for gear in gears {
            let group = self.layout.raw().solver().group_of(self.layout.raw().solver().term(gear.con, 0));
            if self.pin(gear, by_group.get(&group).map_or(&[], Vec::as_slice))? {
                pinned.insert(group);
            }
        }
        if pinned.is_empty() {
            return Ok(());
        }

        // A pin would replace what a colleague is doing along the other axis, so see whether fewer writes need none.
        self.solve();
        let (solver, with_pins) = (self.layout.raw().solver(), self.ops[mark.0..].to_vec());
        let follows = |op: &Op| {
            self.wish_of(op)
                .is_some_and(|(attr, _)| pinned.contains(&solver.group_of(attr)) && !solver.is_source(attr))
        };
        let fewer = Vec::from_iter(self.ops[mark.0..end].iter().filter(|op| !follows(op)).cloned());
        let terms = gears.iter().flat_map(|gear| solver.terms(gear.con));
        let attrs = terms.chain(wishes.iter().map(|wish| wish.0));
        let wanted = Vec::from_iter(attrs.map(|attr| (attr, solver.value(attr))));
        self.take_back_writes(mark);
        fewer.into_iter().try_for_each(|op| self.push(op))?;
        if !self.all_show(&wanted) {
            self.take_back_writes(mark);
            with_pins.into_iter().try_for_each(|op| self.push(op))?;
        }
        Ok(())
    }

    /// If a gear has moved a fine term, writes those back. That is kept if it undoes nothing that the request meant.
    fn pin(&mut self, gear: &Gear, wishes: &[Wish]) -> Result<bool, Refusal> {
        self.solve();
        let (solver, con) = (self.layout.raw().solver(), gear.con);
        let (form, output) = (self.layout.raw().form(solver.equation(con).0), solver.flow().output(con));
        let terms =
            || solver.terms(con).zip(&gear.before).enumerate().map(|(at, (attr, &was))| (at, attr, was));
        let has_slipped = |(at, attr, was)| {
            attr == output && form.is_fine(at) && solver.value(attr) != was && in_range(was)
        };
        if solver.is_locked(output) || !terms().any(has_slipped) {
            return Ok(false);
        }
        let (shown, outranked): (Vec<Wish>, Vec<Wish>) =
            wishes.iter().partition(|&&(attr, number)| solver.value(attr) == number);
        let (mut pins, mut kept, is_slope) = (Vec::new(), shown, form.is_slope());
        for (at, attr, was) in terms().filter(|&(_, attr, _)| !solver.is_locked(attr)) {
            let now = solver.value(attr);
            if form.is_fine(at) {
                pins.extend(Some((attr, if attr == output { was } else { now })).filter(|it| in_range(it.1)));
            } else if now != was || !is_slope {
                kept.push((attr, now));
            }
        }
        let mark = self.mark();
        for (attr, number) in pins.into_iter().chain(outranked) {
            let (shape, field) = self.layout.raw().place(attr);
            self.push(Op::Write {
                shape: self.shape_ref(shape),
                field: field.clone(),
                value: Value::Number(number),
            })?;
        }
        let is_sound = self.all_show(&kept) && {
            let (solver, count) = (self.layout.raw().solver(), gear.before.len());
            let (form, output) = (self.layout.raw().form(solver.equation(con).0), solver.flow().output(con));
            (0..count).any(|at| solver.term(con, at) == output && !form.is_fine(at))
        };
        if !is_sound {
            self.take_back_writes(mark);
        }
        Ok(is_sound)
    }

    fn wish_of(&self, op: &Op) -> Option<Wish> {
        let Op::Write { shape, field, value: Value::Number(number) } = op else { return None };
        Some((self.layout.raw().attr_of(shape.resolve(self.context.edit), field)?, *number))
    }

    fn all_show(&mut self, wishes: &[Wish]) -> bool {
        self.solve();
        wishes.iter().all(|&(attr, number)| self.layout.raw().solver().value(attr) == number)
    }
}
