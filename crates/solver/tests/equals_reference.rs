//! Seeded random changes, in any order of priority, leave the incremental solver equal to the reference solver.

mod reader;

use std::collections::BTreeMap;

use loft_solver::{
    Attr, Con, ERROR, Fraction, Keep, Naming, Pin, Priority, Rank, Relation, Solver, Step, Tier, reference,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

struct Run {
    random: ChaCha8Rng,
    solver: Solver,
    attrs: Vec<Attr>,
    active: Vec<Con>,
    clock: u64,
    /// How often a relation is something other than a two-way offset, in percent.
    variety: u32,
    has_pins: bool,
    extremes: bool,
    clashes: usize,
    reader: reader::Reader,
}

impl Run {
    fn new(seed: u64, variety: u32, extremes: bool) -> Self {
        eprintln!("seed {seed}");
        loft_solver::Tuning::draw(seed);
        let (solver, attrs, active) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            random,
            solver,
            attrs,
            active,
            clock: 0,
            variety,
            has_pins: false,
            extremes,
            clashes: 0,
            reader: Default::default(),
        }
    }

    fn add_attr(&mut self) -> Attr {
        let (priority, value) = (self.priority(), self.value());
        self.attrs.push(self.solver.add_attributes(self.attrs.len() as u32, priority, &[(value, false)]));
        self.attrs[self.attrs.len() - 1]
    }

    fn priority(&mut self) -> Priority {
        self.clock += 1;
        let late =
            if self.random.random_ratio(1, 3) { self.random.random_range(0..self.clock.min(40)) } else { 0 };
        Priority::new(self.clock - late, self.clock, 0)
    }

    fn value(&mut self) -> i64 {
        if self.extremes && self.random.random_ratio(1, 6) {
            return *[ERROR, 1 << 62, -(1 << 61), (1 << 60) - 3, 1 << 59, 1 << 41]
                .choose(&mut self.random)
                .unwrap();
        }
        self.random.random_range(-50..50)
    }

    fn gap(&mut self) -> i64 {
        if self.extremes && self.random.random_ratio(1, 6) {
            return *[i32::MIN.into(), i32::MAX.into(), 1 << 31, -(1 << 39)]
                .choose(&mut self.random)
                .unwrap();
        }
        self.random.random_range(-9..9)
    }

    fn attr(&mut self) -> Attr {
        *self.attrs.choose(&mut self.random).unwrap()
    }

    fn keep(&mut self) -> Keep {
        Keep { rank: Rank { wish: self.priority(), lift: self.priority() }, value: self.value() }
    }

    fn relation(&mut self) -> (Relation, usize) {
        let linear = |coefficients: &[i64], adjustable| {
            (Relation::linear(coefficients.to_vec(), adjustable, 1, 2), coefficients.len())
        };
        if !self.random.random_ratio(self.variety, 100) {
            return linear(&[1, -1], 2);
        }
        match self.random.random_range(0..14) {
            13 => {
                let choice = Step::SkipUnless { allowed: [true, true, false], steps: 4 };
                let (first, second) = (Step::Term(1), Step::Term(2));
                let (zero, step) = (Step::Constant(Fraction::whole(0)), Step::Constant(Fraction::whole(3)));
                let steps = vec![
                    first.clone(),
                    zero,
                    choice,
                    first,
                    step,
                    Step::Round,
                    Step::Skip(2),
                    second,
                    Step::Root,
                ];
                (Relation::formula(steps, false), 3)
            }
            0 => linear(&[1], 1),
            1 | 10 => linear(&[1, -1, -1], 1),
            11 => linear(&[2, -1, -1, 3], 1),
            12 => linear(&[1, -1], 1),
            2 | 3 => linear(&[1, -1, -1], 2),
            4 => linear(&[-2, 2, 1, -1], 2),
            5 => linear(&[3, 1000], 2),
            6 | 7 => linear(&[2, -1, -1], 3),
            8 => linear(&[1, 1, -1, 3, 1], 4),
            _ => {
                let steps = vec![
                    Step::Term(1),
                    Step::Term(2),
                    Step::Divide,
                    Step::Constant(Fraction::whole(0)),
                    Step::Max,
                ];
                (Relation::formula(steps, false), 3)
            }
        }
    }

    fn check(&self, cons: &[Con], new: Con) -> Result<(), loft_solver::ClashKind> {
        let all: Vec<_> = cons.iter().chain([&new]).map(|&con| self.solver.to_reference(con)).collect();
        reference::check(self.solver.attribute_slots(), &all)
    }

    fn define(&mut self) {
        let (relation, terms) = self.relation();
        let attrs: Vec<Attr> = self.attrs.choose_multiple(&mut self.random, terms).copied().collect();
        let (priority, gap) = (self.priority(), self.gap());
        let adjustable = relation.adjustable();
        let foretold = self.solver.clash(&attrs, adjustable, Naming::ALL).map(|clash| clash.kind);
        let relation = self.solver.add_relation(relation);
        let con = self.solver.add_constraint(priority, relation, gap, &attrs);
        assert_eq!(
            foretold,
            self.check(&self.active, con).err(),
            "it is known before the constraint is there"
        );
        let result = self.solver.activate(con);
        let result = result.map_err(|_| self.solver.clash(&attrs, adjustable, Naming::ALL).unwrap());
        assert_eq!(result.clone().map_err(|clash| clash.kind), self.check(&self.active, con));
        match result {
            Ok(()) => self.active.push(con),
            Err(clash) => {
                assert!(clash.with.iter().all(|other| self.active.contains(other)));
                assert_eq!(self.check(&clash.with, con), Err(clash.kind), "those named are enough");
                for spared in 0..clash.with.len() {
                    let fewer = [&clash.with[..spared], &clash.with[spared + 1..]].concat();
                    assert_eq!(self.check(&fewer, con), Ok(()), "none of those named is a bystander");
                }
                self.check_naming(&attrs, adjustable, clash.with);
                self.solver.remove_constraint(con);
                self.clashes += 1;
            }
        }
    }

    /// A clash that names only some of `all` counts the others, and leaves out none that were asked for.
    fn check_naming(&self, attrs: &[Attr], adjustable: usize, mut all: Vec<Con>) {
        let naming =
            Naming { since: Priority::new(self.clock.saturating_sub(9), 0, 0), newest: self.clashes % 3 };
        let some = self.solver.clash(attrs, adjustable, naming).unwrap();
        assert_eq!(some.with.len() + some.more, all.len());
        assert!(some.with.iter().all(|con| all.contains(con)));
        all.sort_by_key(|&con| std::cmp::Reverse(self.solver.priority(con)));
        for (place, con) in all.into_iter().enumerate() {
            assert!(
                some.with.contains(&con)
                    || place >= naming.newest && self.solver.priority(con) < naming.since
            );
        }
    }

    fn remove(&mut self, con: Con, keep: Option<(Attr, Keep)>) {
        self.active.retain(|&other| other != con);
        self.solver.deactivate(con, keep);
        self.solver.remove_constraint(con);
    }

    fn values(&self) -> Vec<i64> {
        self.attrs.iter().map(|&attr| self.solver.value(attr)).collect()
    }

    /// A removal with the keep that its author would work out, above every priority so far.
    fn remove_in_place(&mut self, con: Con) {
        self.solve_and_compare();
        let before = self.values();
        let output = self.solver.output(con);
        let (attr, taken_at) = self.solver.taken_by(con);
        assert_eq!(attr, output);
        self.clock += 1;
        let lift = Priority::new(self.clock, self.clock, 0);
        let rank = Rank { wish: taken_at.unwrap_or(lift), lift };
        self.remove(con, Some((attr, Keep { rank, value: self.solver.value(attr) })));
        // These pins are drawn at random, so one may have been overruled.
        if self.has_pins && taken_at.is_none() {
            return;
        }
        assert_eq!(self.solver.solve(), 0);
        assert_eq!(self.values(), before, "a removal moves nothing");
    }

    /// Removals one after another, as when a selection is deleted. Some carry a keep from an author who saw less.
    fn remove_several(&mut self) {
        for _ in 0..self.active.len().min(4) {
            let con = *self.active.choose(&mut self.random).unwrap();
            if self.random.random_ratio(3, 4) {
                self.remove_in_place(con);
                continue;
            }
            self.solve_and_compare();
            let ((attr, taken_at), mut keep) = (self.solver.taken_by(con), self.keep());
            let first = Priority::new(0, self.clock, 0);
            let lift = if self.random.random() { first } else { keep.rank.lift };
            keep.rank = Rank { wish: taken_at.unwrap_or(keep.rank.wish), lift };
            self.remove(con, Some((attr, keep)));
        }
    }

    /// Those are the sources that the attribute follows, by way of terms that are adjustable and not locked.
    fn check_sources_behind(&mut self, start: Attr) {
        self.solve_and_compare();
        let (solver, mut stack, mut sources) = (&self.solver, vec![start], Vec::new());
        while let Some(attr) = stack.pop() {
            match solver.constraints_at(attr).find(|&con| solver.output(con) == attr) {
                _ if solver.is_locked(attr) => {}
                Some(con) => {
                    stack.extend(solver.terms(con).take(solver.adjustable(con)).filter(|&it| it != attr))
                }
                None => sources.push(attr),
            }
        }
        let mut found = solver.sources_behind(start, &mut Default::default());
        [&mut found, &mut sources].into_iter().for_each(|list| list.sort());
        assert_eq!(found, sources);
    }

    /// Following the plan finds the holds that the ranks give, which the self-check compares with the reference.
    fn check_holds(&mut self) {
        self.solve_and_compare();
        let unpinned =
            Vec::from_iter(self.attrs.iter().copied().filter(|&attr| self.solver.pin(attr).is_none()));
        let by_rank = Vec::from_iter(unpinned.iter().map(|&attr| self.solver.hold_on(attr)));
        let mut holds = self.solver.hold_reader();
        assert_eq!(Vec::from_iter(unpinned.iter().map(|&attr| holds.on(attr))), by_rank);
    }

    fn replace_attribute(&mut self) {
        let index = self.random.random_range(0..self.attrs.len());
        for con in self.solver.constraints_at(self.attrs[index]).collect::<Vec<_>>() {
            self.remove(con, None);
        }
        self.solver.remove_attributes(self.attrs[index], 1);
        let (priority, value) = (self.priority(), self.value());
        self.attrs[index] = self.solver.add_attributes(index as u32, priority, &[(value, false)]);
    }

    fn solve_and_compare(&mut self) {
        self.solver.solve();
        self.solver.self_check().unwrap();
        self.reader.follow_and_compare(&self.solver, &self.attrs);
    }

    fn drag(&mut self, attr: Attr, frames: usize) {
        for _ in 0..frames {
            self.clock += 1;
            let value = self.value();
            self.solver.write(attr, value, Priority::new(self.clock, self.clock, 0));
            self.solve_and_compare();
        }
    }

    /// Adds a linear constraint from a new attribute, which follows, to `inputs` and more new attributes.
    fn grow(&mut self, coefficients: &[i64], adjustable: usize, inputs: &[Attr]) -> Attr {
        let mut attrs = vec![self.add_attr()];
        attrs.extend(inputs);
        attrs.resize_with(coefficients.len(), || self.add_attr());
        let relation = self.solver.add_relation(Relation::linear(coefficients.to_vec(), adjustable, 1, 2));
        let (priority, gap) = (self.priority(), self.random.random_range(-9..9));
        let con = self.solver.add_constraint(priority, relation, gap, &attrs);
        self.solver.activate(con).expect("a new leaf fits");
        self.active.push(con);
        attrs[0]
    }

    /// Grows a group from `root`, with followers hanging on it, and returns its attributes.
    fn grow_group(&mut self, root: Attr, size: usize, rigid_percent: u32) -> Vec<Attr> {
        let (mut group, mut hooks) = (vec![root], vec![root]);
        for _ in 0..size {
            let near = *group.choose(&mut self.random).unwrap();
            let links: &[(&[i64], usize)] = if self.random.random_ratio(rigid_percent, 100) {
                &[(&[1, -1], 2), (&[1, -1, -1], 2)]
            } else {
                &[(&[1, 1], 2), (&[1, 1, -1], 2), (&[1, -1, -1], 3), (&[-3, 4], 2)]
            };
            let &(coefficients, adjustable) = links.choose(&mut self.random).unwrap();
            group.push(self.grow(coefficients, adjustable, &[near]));
            hooks.extend(group.last());
            let hung: Vec<Attr> = hooks.choose_multiple(&mut self.random, 2).copied().collect();
            match self.random.random_range(0..8) {
                0 | 1 => hooks.push(self.grow(&[1, -1, -1], 1, &hung[..1])),
                2 => hooks.push(self.grow(&[2, -1, -1], 1, &hung)),
                3 => drop(self.grow(&[1, -1, 1], 1, &hung)),
                _ => {}
            }
        }
        group
    }

    /// Goes on in a solver that is built all at once. With one more constraint, that succeeds just if it fits.
    fn rebuild(&mut self) {
        let (relation, terms) = self.relation();
        let extra: Vec<Attr> = self.attrs.choose_multiple(&mut self.random, terms).copied().collect();
        let (priority, relation) = (self.priority(), self.solver.add_relation(relation));
        let extra = self.solver.add_constraint(priority, relation, 0, &extra);
        let fits = self.check(&self.active, extra).is_ok();
        self.active.push(extra);
        self.active.shuffle(&mut self.random);

        let (old, mut renamed) = (std::mem::take(&mut self.solver), BTreeMap::new());
        for attr in &mut self.attrs {
            let (value, priority) = old.written(*attr);
            let new = self.solver.add_attributes(renamed.len() as u32, priority, &[(value, false)]);
            self.solver.set_keep(new, old.keep(*attr));
            renamed.insert(std::mem::replace(attr, new), new);
        }
        let place = self.active.iter().position(|&con| con == extra).unwrap();
        for con in &mut self.active {
            let stated = old.to_reference(*con);
            let attrs: Vec<Attr> = old.terms(*con).map(|attr| renamed[&attr]).collect();
            let relation = self.solver.add_relation(stated.relation);
            *con = self.solver.store_constraint(stated.priority, relation, stated.gap, &attrs);
        }
        let share = self.clock as u32 % 4;
        let is_position = |owner: u32, _| owner % 3 < share;
        assert_eq!(self.solver.activate_together(&[], is_position), fits);
        if !fits {
            let extra = self.active.remove(place);
            assert!(self.solver.activate_together(&[extra], is_position));
            assert!(self.solver.activate(extra).is_err());
            self.solver.remove_constraint(extra);
        }
        self.solve_and_compare();
    }

    fn step(&mut self) {
        let (attr, con) = (self.attr(), self.active.choose(&mut self.random).copied());
        match (self.random.random_range(0..100), con) {
            (0..35, _) => self.define(),
            (35..39, Some(con)) => self.remove_in_place(con),
            (39..43, Some(con)) => {
                let keep = self.random.random_bool(0.7).then(|| (self.solver.term(con, 0), self.keep()));
                self.remove(con, keep);
            }
            (43..47, _) => {
                let keep = self.random.random_bool(0.7).then(|| self.keep());
                self.solver.set_keep(attr, keep);
            }
            (47, _) => self.replace_attribute(),
            (49..55, _) => self.drag(attr, 4),
            (55, _) => self.remove_several(),
            (56..60, _) => {
                self.check_sources_behind(attr);
                self.attrs.iter().for_each(|&attr| _ = self.solver.taken_at(attr));
                self.solve_and_compare();
            }
            (60, _) => self.rebuild(),
            (61..66, _) if self.has_pins => {
                self.clock += 1;
                let pin = Pin {
                    tier: Tier(self.random.random_range(0..3)),
                    place: self.clock as u32,
                    value: self.value(),
                };
                self.solver.set_pin(attr, self.random.random_ratio(1, 3).then_some(pin));
            }
            (48 | 67..71, Some(con)) => {
                if self.random.random() {
                    self.solve_and_compare();
                }
                let kept = if self.random.random() { self.solver.term(con, 0) } else { attr };
                let keep = self.random.random_bool(0.7).then(|| (kept, self.keep()));
                let (priority, gap) = (self.priority(), self.gap());
                self.solver.redefine(con, priority, gap, keep);
            }
            (66, _) if self.has_pins => self.check_holds(),
            _ => {
                let (value, priority) = (self.value(), self.priority());
                self.solver.write(attr, value, priority);
            }
        }
    }
}

fn seeds(count: u64) -> u64 {
    std::env::var("LOFT_SEEDS").map_or(count, |seeds| seeds.parse().unwrap())
}

#[test]
fn every_change_leaves_the_reference_solution() {
    let (seeds, mut clashes) = (seeds(1_500), 0);
    for seed in 0..seeds {
        let mut run = Run::new(seed, [10, 50, 100][seed as usize % 3], seed % 5 == 0);
        for _ in 0..run.random.random_range(5..60) {
            run.add_attr();
        }
        for _ in 0..300 {
            run.step();
            if seed % 2 == 0 || run.random.random_ratio(1, 8) {
                run.solve_and_compare();
            }
        }
        clashes += run.clashes;
    }
    assert!(clashes > seeds as usize, "the runs reach cycles and conflicts");
}

#[test]
fn pins_leave_the_reference_solution() {
    for seed in 0..seeds(400) {
        let mut run = Run { has_pins: true, ..Run::new(seed, 60, false) };
        let root = run.add_attr();
        run.grow_group(root, 30, [0, 30, 100][seed as usize % 3]);
        for _ in 0..200 {
            run.step();
            run.solve_and_compare();
        }
    }
}

/// Riders and lines form when a place is dragged, and go wrong only if it is dragged once more
/// after a change. Every hundredth layout is large enough to have them in a release build too.
#[test]
fn a_drag_that_goes_on_through_other_changes_leaves_the_reference_solution() {
    for seed in 0..seeds(1_500) {
        let mut run = Run::new(seed, 60, false);
        let size = if seed % 100 == 0 { 600 } else { run.random.random_range(3..25) };
        let root = run.add_attr();
        let group = run.grow_group(root, size, [0, 30, 100][seed as usize % 3]);
        // A second group hangs on the first, so that a body can both ride and lead a ripple.
        let follower = run.grow(&[1, -1, -1], 1, &group[size..]);
        let rigid_percent = *[0, 30, 100].choose(&mut run.random).unwrap();
        run.grow_group(follower, size, rigid_percent);
        let mut handles = [root, run.solver.term(run.active[run.active.len() / 2], 0)];
        for _ in 0..40 {
            if run.random.random_ratio(1, 6) {
                handles = [handles[1], if run.random.random() { handles[0] } else { run.attr() }];
            }
            if run.attrs.contains(&handles[0]) {
                let frames = run.random.random_range(1..4);
                run.drag(handles[0], frames);
            }
            run.extremes = seed % 7 == 0 && run.random.random();
            for _ in 0..run.random.random_range(0..4) {
                run.step();
            }
        }
    }
}

/// A part is passed over only while nothing but its two ends has changed, which takes long branched groups, and
/// wishes that rise and fall at several places between two solves.
#[test]
fn several_wishes_at_once_in_a_deep_group_leave_the_reference_solution() {
    for seed in 0..seeds(600) {
        let mut run = Run::new(seed, 0, false);
        let mut group = vec![run.add_attr()];
        for _ in 0..run.random.random_range(10..50) {
            let span = if run.random.random_ratio(1, 5) { group.len() } else { 1 };
            let near = group[group.len() - run.random.random_range(1..=span)];
            let links: &[&[i64]] = &[&[1, -1], &[1, 1], &[1, -1, -1]];
            let coefficients = *links[..2 + seed as usize % 2].choose(&mut run.random).unwrap();
            group.push(run.grow(coefficients, coefficients.len(), &[near]));
        }
        let handles: Vec<Attr> = run.attrs.choose_multiple(&mut run.random, 6).copied().collect();
        for _ in 0..150 {
            for _ in 0..run.random.random_range(1..5) {
                let (attr, value) = (*handles.choose(&mut run.random).unwrap(), run.value());
                let (priority, falls) = (run.priority(), run.random.random_ratio(1, 3));
                run.solver.write(attr, value, if falls { Priority::new(0, run.clock, 0) } else { priority });
            }
            run.solve_and_compare();
        }
    }
}

/// One constraint can have more terms than a part has room for.
#[test]
fn the_widest_constraints_leave_the_reference_solution() {
    for seed in 0..seeds(1_500).div_ceil(150) {
        let mut run = Run::new(seed, 60, false);
        let mut near = run.add_attr();
        for terms in [Relation::MAX_TERMS, 140, 9] {
            run.grow(&vec![1; terms], terms, &[near]);
            near = run.attr();
            run.grow_group(near, 20, 30);
        }
        for _ in 0..150 {
            run.step();
            run.solve_and_compare();
        }
    }
}
