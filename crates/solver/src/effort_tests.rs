//! A solve's work is in proportion to what it changes, by a count that no clock disturbs.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::{Attr, Con, Priority, Relation, Solver, Step, Tuning};

struct Bench {
    solver: Solver,
    clock: u64,
}

impl Bench {
    fn new() -> Self {
        let mut solver = Solver::default();
        solver.graph.tuning = Tuning::SHIPPED;
        Self { solver, clock: 0 }
    }

    fn priority(&mut self) -> Priority {
        self.clock += 1;
        Priority::new(self.clock, 1, 0)
    }

    fn number(&mut self) -> Attr {
        let priority = self.priority();
        self.solver.add_attributes(0, priority, &[(0, false)])
    }

    fn define(&mut self, relation: Relation, attrs: &[Attr]) -> Con {
        let (priority, relation) = (self.priority(), self.solver.add_relation(relation));
        let con = self.solver.add_constraint(priority, relation, 0, attrs);
        self.solver.activate(con).unwrap();
        con
    }

    fn follower(&mut self, relation: Relation, inputs: &[Attr]) -> Attr {
        let follower = self.number();
        self.define(relation, &[&[follower], inputs].concat());
        follower
    }

    fn text(&mut self) -> Attr {
        let priority = self.priority();
        self.solver.add_attributes(0, priority, &[(0, true)])
    }

    /// As in a layout that is being opened.
    fn store(&mut self, relation: Relation, attrs: &[Attr]) {
        let (priority, relation) = (self.priority(), self.solver.add_relation(relation));
        self.solver.store_constraint(priority, relation, 0, attrs);
    }

    fn stored_follower(&mut self, relation: Relation, inputs: &[Attr]) -> Attr {
        let follower = self.number();
        self.store(relation, &[&[follower], inputs].concat());
        follower
    }

    /// The effort of one step of a drag.
    fn drag(&mut self, attr: Attr) -> u64 {
        self.solver.solve();
        let (before, priority) = (self.solver.effort(), self.priority());
        self.solver.write(attr, self.clock as i64, priority);
        self.solver.solve();
        self.solver.effort() - before
    }
}

fn linear(coefficients: &[i64], adjustable: usize) -> Relation {
    Relation::linear(coefficients.to_vec(), adjustable, 0, 1)
}

#[test]
fn a_small_edit_under_a_tree_of_formulas_costs_its_depth_even_after_a_wide_ripple() {
    let mut bench = Bench::new();
    let sum = || Relation::formula(vec![Step::Term(1), Step::Term(2), Step::Add], false);
    let (datum, leaves) = (bench.number(), Vec::from_iter((0..1_024).map(|_| bench.number())));
    let mut level = Vec::from_iter(leaves.iter().map(|&leaf| bench.follower(sum(), &[leaf, datum])));
    while level.len() > 1 {
        level = level.chunks(2).map(|pair| bench.follower(sum(), pair)).collect();
    }
    for &leaf in leaves.iter().step_by(100) {
        assert!(bench.drag(datum) > 2_047);
        assert!(bench.drag(leaf) <= 12);
    }
    bench.solver.self_check().unwrap();
}

#[test]
fn labels_cost_a_drag_nothing_even_after_their_run_is_cut_and_joined() {
    let mut bench = Bench::new();
    let (first, mut links) = (bench.number(), Vec::new());
    (0..300).fold(first, |before, _| {
        let pipe = bench.number();
        links.push(bench.define(linear(&[1, -1], 2), &[pipe, before]));
        let valve = bench.follower(linear(&[2, -1, -1], 1), &[before, pipe]);
        bench.follower(linear(&[1, -1], 1), &[valve]);
        let (priority, length) = (
            bench.priority(),
            [Step::Term(1), Step::Term(2), Step::Negate, Step::Add, Step::Abs, Step::AppendNumber],
        );
        let dimension = bench.solver.add_attributes(0, priority, &[(0, true)]);
        bench.define(Relation::formula(length.into(), true), &[dimension, pipe, before]);
        pipe
    });
    bench.drag(first);
    assert_eq!(bench.drag(first), 2);
    bench.solver.deactivate(links[100], None);
    bench.drag(first);
    bench.solver.activate(links[100]).unwrap();
    assert!(bench.drag(first) <= 3);
    bench.solver.self_check().unwrap();
}

#[test]
fn a_chain_that_turns_to_and_fro_comes_to_run_each_line_about_once() {
    const LINKS: u64 = 2_000;
    let (mut bench, mut random) = (Bench::new(), ChaCha8Rng::seed_from_u64(1));
    let (datum, mut chain) = (bench.number(), vec![bench.number()]);
    (0..LINKS as usize)
        .for_each(|at| chain.push(bench.follower(linear(&[1, -1, -1], 2), &[chain[at], datum])));
    let mut round = || bench.drag(*chain.choose(&mut random).unwrap()) + bench.drag(datum);
    let efforts = Vec::from_iter((0..300).map(|_| round()));
    assert!(efforts.iter().all(|&effort| effort < 50 * LINKS), "{efforts:?}");
    assert!(efforts[200..].iter().sum::<u64>() < 100 * 3 * LINKS, "{efforts:?}");
    bench.solver.self_check().unwrap();
}

#[test]
fn a_grid_that_is_linked_in_any_order_while_it_moves_comes_to_run_each_line_about_once() {
    const SIDE: usize = 40;
    let mut bench = Bench::new();
    let cells = Vec::from_iter((0..SIDE * SIDE).map(|_| bench.number()));
    let mut order = Vec::from_iter(1..cells.len());
    order.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    for at in order {
        match at.checked_sub(SIDE) {
            Some(above) => bench.define(linear(&[2, -1, -1], 1), &[cells[at], cells[at - 1], cells[above]]),
            None => bench.define(linear(&[1, -1], 1), &[cells[at], cells[at - 1]]),
        };
        bench.drag(cells[at - 1]);
    }
    let last = (0..100).map(|_| bench.drag(cells[0])).fold(0, |_, effort| effort);
    assert!(last <= cells.len() as u64 * 11 / 10, "{last}");
    bench.solver.self_check().unwrap();
}

#[test]
fn a_key_costs_the_same_however_many_texts_follow_and_leaves_nothing_behind() {
    let mut bench = Bench::new();
    let mut texts = (0..3_002).map(|_| {
        let priority = bench.priority();
        bench.solver.add_attributes(0, priority, &[(0, true)])
    });
    let (title, revision, rest) = (texts.next().unwrap(), texts.next().unwrap(), Vec::from_iter(texts));
    let joined = || {
        Relation::formula(vec![Step::AppendTerm(1), Step::AppendText(": ".into()), Step::AppendTerm(2)], true)
    };
    for three in rest.chunks(3) {
        bench.define(linear(&[1, -1], 2), &[three[0], title]);
        bench.define(joined(), &[three[1], three[0], revision]);
        bench.define(joined(), &[three[2], three[1], title]);
    }
    for key in 0..100 {
        let (priority, solver) = (bench.priority(), &mut bench.solver);
        let (before, raw) = (solver.effort(), solver.texts.intern(&key.to_string()));
        solver.write([title, revision][key % 2], raw, priority);
        assert!(solver.solve() > 2_000);
        assert!(key < 4 || solver.effort() - before == 2, "key {key}");
    }
    assert_eq!(bench.solver.texts.get(bench.solver.value(rest[2])), Some("98: 99: 98"));
    assert_eq!(bench.solver.texts.stored_bytes(), 4);
    bench.solver.self_check().unwrap();
}

#[test]
fn a_resize_between_two_nodes_that_thousands_follow_moves_a_slot() {
    let mut bench = Bench::new();
    let (left, width) = (bench.number(), bench.number());
    let right = bench.follower(linear(&[1, -1, -1], 2), &[left, width]);
    (0..10_000).for_each(|index| _ = bench.follower(linear(&[1, -1], 1), &[[left, right][index % 2]]));
    bench.drag(width);
    assert!(bench.drag(width) <= 3);
    bench.solver.self_check().unwrap();
}

#[test]
fn the_first_move_after_opening_settles_only_what_is_written() {
    let mut bench = Bench::new();
    let (first, bore) = (bench.number(), bench.number());
    let other_bore = bench.stored_follower(linear(&[1, -1], 2), &[bore]);
    (0..100).fold(first, |before, _| {
        let height = bench.stored_follower(linear(&[1, -1], 1), &[other_bore]);
        let valve = bench.stored_follower(linear(&[2, -2, 1], 1), &[before, height]);
        bench.stored_follower(linear(&[1, -1], 1), &[valve]);
        bench.stored_follower(linear(&[1, -1], 2), &[before])
    });
    assert!(bench.solver.activate_together(&[], |_, attr| ![bore, other_bore].contains(&attr)));
    assert_eq!(bench.drag(first), 2);
    bench.drag(bore);
    bench.solver.self_check().unwrap();
}

#[test]
fn one_of_thousands_of_captions_follows_a_position_that_got_its_slot_at_opening() {
    let mut bench = Bench::new();
    let start = bench.number();
    let end = bench.stored_follower(linear(&[1, -1], 2), &[start]);
    let [title, copy, dimension] = [(); 3].map(|()| bench.text());
    bench.store(linear(&[1, -1], 2), &[copy, title]);
    for _ in 0..Tuning::SHIPPED.large_group() {
        let caption = bench.text();
        bench.store(Relation::formula(vec![Step::AppendTerm(1)], true), &[caption, copy]);
    }
    let steps = vec![Step::AppendTerm(1), Step::Term(2), Step::AppendNumber];
    bench.store(Relation::formula(steps, true), &[dimension, copy, end]);
    assert!(bench.solver.activate_together(&[], |_, _| true));
    bench.drag(start);
    bench.solver.self_check().unwrap();
}
