//! Long ripples through every kind of link and formula leave the reference solution, frame after frame, while the
//! structure under them is cut, locked, resized, and dragged from other ends and out of range.
//!
//! Some of the structures are large enough to cross the thresholds that ship.

use loft_solver::{
    Attr, Con, ERROR, Fraction, Keep, MAX_LENGTH, Priority, Rank, Relation, Solver, Step, Tuning,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

struct Web {
    random: ChaCha8Rng,
    solver: Solver,
    clock: u64,
    /// What a drag of the first may move, each linked to earlier ones.
    places: Vec<Attr>,
    /// What many links only read.
    data: Vec<Attr>,
    /// Further terms, each of one link.
    sizes: Vec<Attr>,
    active: Vec<Con>,
    /// Links that have been cut, and may come back.
    cut: Vec<Con>,
}

impl Web {
    fn new(seed: u64, size: usize) -> Self {
        eprintln!("seed {seed}");
        let (solver, places, data, sizes, active, cut) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        let mut web = Self { random, solver, clock: 0, places, data, sizes, active, cut };
        web.data = vec![web.add_attr(), web.add_attr()];
        web.places = vec![web.add_attr()];
        while web.places.len() < size {
            web.grow_stretch(size / 3);
        }
        web
    }

    fn priority(&mut self) -> Priority {
        self.clock += 1;
        Priority::new(self.clock, 1, 0)
    }

    fn add_attr(&mut self) -> Attr {
        let (priority, value) = (self.priority(), self.random.random_range(-5_000..5_000));
        self.solver.add_attributes(0, priority, &[(value, false)])
    }

    fn define(&mut self, relation: Relation, attrs: &[Attr]) {
        let (priority, gap) = (self.priority(), self.random.random_range(-99..99));
        let relation = self.solver.add_relation(relation);
        let con = self.solver.add_constraint(priority, relation, gap, attrs);
        self.activate(con);
    }

    fn activate(&mut self, con: Con) {
        match self.solver.activate(con) {
            Ok(()) => self.active.push(con),
            Err(_) => self.solver.remove_constraint(con),
        }
    }

    /// Adds places with links of one or two kinds, as a chain, a vine or a tree, which may also read earlier places.
    fn grow_stretch(&mut self, most: usize) {
        let (earlier, kinds) = (self.places.len(), [(); 2].map(|()| self.random.random_range(0..9)));
        let (span, mixed) = (*[1, 4, usize::MAX].choose(&mut self.random).unwrap(), self.random.random());
        let reads_earlier = self.random.random_ratio(1, 2);
        for index in 0..self.random.random_range(1..=most) {
            let count = self.places.len();
            let first = if reads_earlier && index > 0 { earlier } else { 0 };
            let parent = self.places[self.random.random_range(count.saturating_sub(span).max(first)..count)];
            let read = if reads_earlier && index > 0 { &self.places[..earlier] } else { &self.data[..] };
            let (read, place) = (*read.choose(&mut self.random).unwrap(), self.add_attr());
            let kind = kinds[usize::from(mixed && self.random.random())];
            self.link(if reads_earlier && index == 0 { 6 } else { kind }, [place, parent, read]);
            self.places.push(place);
        }
    }

    fn link(&mut self, kind: u32, [place, parent, read]: [Attr; 3]) {
        let linear =
            |coefficients: &[i64], adjustable| Relation::linear(coefficients.to_vec(), adjustable, 1, 2);
        let (small, size) = (self.random.random_range(2..9), self.add_attr());
        let large = *[small, 600, 1 << 22, 1 << 40].choose(&mut self.random).unwrap();
        self.sizes.push(size);
        match kind {
            0 => self.define(linear(&[1, -1, -1], 2), &[place, parent, size]),
            1 if self.random.random() => self.define(linear(&[small, -small - 1], 2), &[place, parent]),
            1 => self.define(linear(&[-small - 1, small], 2), &[place, parent]),
            2 => self.define(linear(&[1, -1, -1], 3), &[place, parent, size]),
            3 => self.define(linear(&[large, -large, 1], 2), &[place, parent, read]),
            4 => self.define(linear(&[-4, 3, 2, 1], 3), &[place, parent, size, read]),
            5 => self.define(linear(&[2, -1, -1, 2], 1), &[place, parent, read, size]),
            6 => self.define(linear(&[1, -1, -1], 1), &[place, parent, size]),
            _ => {
                // The parent is added to a bounded formula, so that the ripple goes on.
                let mut steps = vec![Step::Term(1)];
                let depth = self.random.random_range(0..4);
                self.formula(depth, &mut steps);
                if kind == 7 {
                    let [low, high] = [-9, 9].map(|mm| Step::Constant(Fraction::whole(mm)));
                    steps.extend([low, Step::Max, high, Step::Min, Step::Add]);
                } else {
                    steps.push([Step::Max, Step::Min].choose(&mut self.random).unwrap().clone());
                }
                self.define(Relation::formula(steps, false), &[place, parent, read, size]);
            }
        }
    }

    fn formula(&mut self, depth: u32, steps: &mut Vec<Step>) {
        use Step::*;
        if depth == 0 {
            let below = *[1, 1, 2, 3, 1_000, 1 << 33].choose(&mut self.random).unwrap();
            let constant = Constant(Fraction::new(self.random.random_range(-20..20), below).unwrap());
            return steps
                .push([constant, Term(1), Term(2), Term(3)].choose(&mut self.random).unwrap().clone());
        }
        let all = [Add, Add, Multiply, Divide, Min, Max, Negate, Abs, Square, Root];
        let step = all.choose(&mut self.random).unwrap().clone();
        self.formula(depth - 1, steps);
        // A root is mostly of a sum of squares.
        if matches!(step, Root) && self.random.random_ratio(3, 4) {
            steps.push(Square);
            self.formula(0, steps);
            steps.extend([Square, Add]);
        } else if !matches!(step, Negate | Abs | Square | Root) {
            let depth = self.random.random_range(0..depth);
            self.formula(depth, steps);
        }
        steps.push(step);
    }

    fn place(&mut self) -> Attr {
        *self.places.choose(&mut self.random).unwrap()
    }

    fn write(&mut self, attr: Attr, far: bool) {
        let edges = [1 << 36, -(1 << 36), 1 << 35, MAX_LENGTH, (1 << 36) - MAX_LENGTH, 1 << 61, ERROR];
        let around = if far { *edges.choose(&mut self.random).unwrap() } else { 0 };
        let value = if around == ERROR { ERROR } else { around + self.random.random_range(-9_000..9_000) };
        let priority = self.priority();
        self.solver.write(attr, value, priority);
    }

    fn solve(&mut self) {
        self.solver.solve();
        self.solver.self_check().unwrap();
    }

    fn cut_a_link(&mut self) {
        self.solve();
        let con = self.active.swap_remove(self.random.random_range(0..self.active.len()));
        let ((attr, taken_at), lift) = (self.solver.taken_by(con), self.priority());
        let keep =
            Keep { rank: Rank { wish: taken_at.unwrap_or(lift), lift }, value: self.solver.value(attr) };
        self.solver.deactivate(con, self.random.random_ratio(3, 4).then_some((attr, keep)));
        self.cut.push(con);
    }

    fn disturb(&mut self) {
        let (place, other) = (self.place(), self.place());
        match self.random.random_range(0..10) {
            0 | 1 if !self.active.is_empty() => self.cut_a_link(),
            2..5 => self.cut.pop().into_iter().for_each(|con| self.activate(con)),
            5 => {
                self.define(Relation::linear(vec![1], 1, 0, 1), &[place]);
                self.solve();
                self.cut_the_last();
            }
            6 => {
                let (new, kind) = (self.add_attr(), self.random.random_range(0..9));
                self.link(kind, [new, place, self.data[0]]);
                self.places.push(new);
            }
            7 if place != other => {
                let kind = self.random.random_range(0..9);
                self.link(kind, [place, other, self.data[1]]);
            }
            _ => {
                for _ in 0..*[1, 1, 30].choose(&mut self.random).unwrap() {
                    let size = *self.sizes.choose(&mut self.random).unwrap();
                    self.write(size, false);
                }
            }
        }
    }

    /// Goes on in a solver that is built all at once, as an opened layout is.
    fn reopen(&mut self) {
        let old = std::mem::take(&mut self.solver);
        let mut attrs: Vec<Attr> = [&self.places[..], &self.data, &self.sizes].concat();
        attrs.sort();
        for attr in attrs {
            let (value, priority) = old.written(attr);
            assert_eq!(self.solver.add_attributes(0, priority, &[(value, false)]), attr);
            self.solver.set_keep(attr, old.keep(attr));
        }
        self.cut.clear();
        for con in &mut self.active {
            let (stated, attrs) = (old.to_reference(*con), old.terms(*con).collect::<Vec<_>>());
            let relation = self.solver.add_relation(stated.relation);
            *con = self.solver.store_constraint(stated.priority, relation, stated.gap, &attrs);
        }
        assert!(self.solver.activate_together(&[], |_, attr| self.places.contains(&attr)));
    }

    fn cut_the_last(&mut self) {
        if let Some(con) = self.active.pop() {
            self.solver.deactivate(con, None);
            self.solver.remove_constraint(con);
        }
    }
}

#[test]
fn every_frame_of_a_ripple_leaves_the_reference_solution() {
    let seeds = std::env::var("LOFT_SEEDS").map_or(600, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        Tuning::draw(seed);
        let large_every = if Tuning::current() == Tuning::SMALL { 100 } else { 10 };
        let mut web = Web::new(seed, if seed % large_every == 0 { 2_500 } else { 6 + seed as usize % 80 });
        let last = web.places[web.places.len() - 1];
        let grips = [web.places[0], web.places[0], last, web.place(), web.data[0], web.data[1]];
        for _ in 0..25 {
            if web.random.random_ratio(1, 15) {
                web.reopen();
                web.disturb();
            }
            let hands: Vec<Attr> = grips.choose_multiple(&mut web.random, 3).copied().collect();
            let hands = &hands[..*[1, 1, 2, 3].choose(&mut web.random).unwrap()];
            for _ in 0..web.random.random_range(1..4) {
                for &hand in hands {
                    let far = seed % 3 == 0 && web.random.random_ratio(1, 8);
                    web.write(hand, far);
                    if web.random.random() {
                        web.solve();
                    }
                }
                web.solve();
            }
            for _ in 0..web.random.random_range(0..3) {
                web.disturb();
            }
        }
    }
}

/// Nothing reads these formulas, so that an error or a limit in one hides no other.
#[test]
fn any_formula_gives_the_reference_value_while_its_terms_are_dragged() {
    for seed in 0..std::env::var("LOFT_SEEDS").map_or(150, |seeds| seeds.parse().unwrap()) {
        let mut web = Web::new(seed, 1);
        let root = web.places[0];
        let terms = [3, -7, 2].map(|factor| {
            let term = web.add_attr();
            web.define(Relation::linear(vec![2, factor], 2, 0, 1), &[term, root]);
            term
        });
        for _ in 0..300 {
            let (mut steps, depth, place) = (Vec::new(), web.random.random_range(1..5), web.add_attr());
            web.formula(depth, &mut steps);
            let third = if web.random.random() { terms[2] } else { web.data[0] };
            web.define(Relation::formula(steps, false), &[place, terms[0], terms[1], third]);
        }
        for _ in 0..12 {
            let (scale, priority) =
                (1 << web.random.random_range(1..[12, 30, 42][seed as usize % 3]), web.priority());
            let hand = *[root, root, root, web.data[0]].choose(&mut web.random).unwrap();
            web.solver.write(hand, web.random.random_range(-scale..scale), priority);
            web.solve();
        }
    }
}
