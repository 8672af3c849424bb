//! How many nodes structure and planning walk over: a few parts for a change, however large its group.

use crate::tree::WALKED;
use crate::{Attr, Con, Keep, Naming, Priority, Rank, Relation, Solver};

const LENGTH: usize = 5_000;
/// Rigid, mirrored, and with a third adjustable term.
const LINKS: [&[i64]; 3] = [&[1, -1], &[1, 1], &[1, -1, -1]];

type Change<'a> = &'a dyn Fn(&mut Chain);

fn few_parts() -> usize {
    8 * usize::from(crate::Tuning::current().part_edges)
}

fn at(time: u64) -> Priority {
    Priority::new(time, 1, 0)
}

struct Chain {
    solver: Solver,
    clock: u64,
    places: Vec<Attr>,
    links: Vec<Con>,
}

impl Chain {
    /// Third terms are held more firmly than any link, so a drag goes the whole way.
    fn new(coefficients: &[i64]) -> Self {
        let (solver, places, links) = Default::default();
        let mut chain = Self { solver, clock: 0, places, links };
        for index in 0..=LENGTH {
            let place = chain.add(0);
            chain.places.push(place);
            if index > 0 {
                let attrs = [place, chain.places[index - 1], chain.add(1 << 40)];
                let link = chain.define(coefficients, coefficients.len(), &attrs[..coefficients.len()]);
                chain.solver.activate(link).unwrap();
                chain.links.push(link);
            }
        }
        chain.solver.solve();
        chain
    }

    fn tick(&mut self) -> Priority {
        self.clock += 1;
        at(self.clock)
    }

    fn add(&mut self, ahead: u64) -> Attr {
        let time = self.tick().time() + ahead;
        self.solver.add_attributes(0, at(time), &[(0, false)])
    }

    fn define(&mut self, coefficients: &[i64], adjustable: usize, attrs: &[Attr]) -> Con {
        let relation = self.solver.add_relation(Relation::linear(coefficients.into(), adjustable, 0, 1));
        let priority = self.tick();
        self.solver.add_constraint(priority, relation, 1, attrs)
    }

    fn write(&mut self, place: usize) {
        let priority = self.tick();
        self.solver.write(self.places[place], priority.time() as i64, priority);
    }

    fn remove_in_place(&mut self, con: Con) {
        let ((attr, taken_at), lift) = (self.solver.taken_by(con), self.tick());
        let keep =
            Keep { rank: Rank { wish: taken_at.unwrap_or(lift), lift }, value: self.solver.value(attr) };
        self.solver.deactivate(con, Some((attr, keep)));
    }

    /// The nodes walked by some changes and a solve.
    fn walked(&mut self, change: impl FnOnce(&mut Self)) -> usize {
        WALKED.set(0);
        change(self);
        self.solver.solve();
        WALKED.get()
    }

    /// Has every part make its bypass.
    fn fight(&mut self) {
        [0, LENGTH, 0, LENGTH].into_iter().for_each(|end| _ = self.walked(|chain| chain.write(end)));
    }
}

#[test]
fn each_change_in_a_long_group_walks_a_few_parts() {
    for coefficients in LINKS {
        let mut chain = Chain::new(coefficients);
        chain.fight();
        let (middle, link) = (chain.places[LENGTH / 2], chain.links[LENGTH / 3]);
        let lock = chain.define(&[1], 1, &[middle]);
        let changes: [(&str, Change); 7] = [
            ("a takeover", &|chain| chain.write(0)),
            ("an outranked write", &|chain| {
                chain.solver.write(chain.places[LENGTH - 9], 7, at(chain.clock - 1).with_part(1))
            }),
            ("a removal with no keep", &|chain| chain.solver.deactivate(link, None)),
            ("a definition", &|chain| chain.solver.activate(link).unwrap()),
            ("a lock", &|chain| chain.solver.activate(lock).unwrap()),
            ("an unlocking", &|chain| chain.remove_in_place(lock)),
            ("a refusal", &|chain| {
                let naming = Naming { since: chain.tick(), newest: 1 };
                let clash = chain.solver.clash(&[chain.places[0], chain.places[LENGTH]], 2, naming).unwrap();
                assert_eq!(clash.with.len() + clash.more, LENGTH);
            }),
        ];
        for (name, change) in changes {
            let walked = chain.walked(change);
            assert!(walked < few_parts(), "{name} walks {walked} nodes with {coefficients:?}");
            chain.solver.self_check().unwrap();
        }
    }
}

#[test]
fn a_change_that_alters_few_claims_does_not_make_the_next_drag_walk_the_group() {
    let mut chain = Chain::new(LINKS[0]);
    for turn in 0..3 {
        if turn > 0 {
            chain.walked(|chain| chain.write(chain.links.len()));
            chain.walked(|chain| chain.write(0));
        }
        let link = chain.links.pop().unwrap();
        chain.walked(|chain| chain.solver.deactivate(link, None));
        let walked = chain.walked(|chain| chain.write(0));
        assert!(walked < few_parts() || turn == 0, "{walked} nodes");
        chain.solver.self_check().unwrap();
    }
}

#[test]
fn a_batch_walks_a_group_a_bounded_number_of_times() {
    for coefficients in LINKS {
        let mut chain = Chain::new(coefficients);
        chain.fight();
        let fought = chain.walked(|chain| (0..10_000).for_each(|turn| chain.write(turn % 2 * LENGTH)));
        assert!(fought < few_parts(), "{fought} nodes");
        let scattered = chain.walked(|chain| (0..50_000).for_each(|turn| chain.write(turn * 7_919 % LENGTH)));
        assert!(scattered < 6 * LENGTH * coefficients.len(), "{scattered} nodes");
        chain.solver.self_check().unwrap();
    }
}

#[test]
fn removing_a_run_from_its_far_end_walks_a_few_parts_for_each_link() {
    for coefficients in LINKS {
        let mut chain = Chain::new(coefficients);
        chain.fight();
        chain.write(0);
        chain.solver.solve();
        while let Some(link) = chain.links.pop() {
            let walked = chain.walked(|chain| chain.remove_in_place(link));
            assert!(walked < few_parts(), "{walked} nodes");
        }
        chain.solver.self_check().unwrap();
    }
}

#[test]
fn a_late_keep_on_a_wish_gives_way_to_a_later_one() {
    let keep = |lift, value| Keep { rank: Rank { wish: at(10), lift: at(lift) }, value };
    let mut solver = Solver::default();
    let [a, b, c] = [1, 2, 3].map(|time| solver.add_attributes(0, at(time), &[(0, false)]));
    let equal = solver.add_relation(Relation::linear(vec![1, -1], 2, 0, 1));
    let cons =
        [(4, [b, a]), (5, [c, b])].map(|(time, ends)| solver.add_constraint(at(time), equal, 0, &ends));
    cons.iter().for_each(|&con| solver.activate(con).unwrap());
    solver.set_keep(a, Some(keep(13, 100)));
    solver.set_keep(c, Some(keep(12, 200)));
    solver.solve();
    assert_eq!(solver.taken_by(cons[0]), (b, Some(at(10))));
    solver.deactivate(cons[0], Some((b, keep(11, 100))));
    solver.solve();
    assert_eq!([a, b, c].map(|attr| solver.value(attr)), [100, 200, 200]);
}

#[test]
fn writes_all_over_a_small_rigid_group_walk_nothing() {
    let mut chain = Chain { solver: Solver::default(), clock: 0, places: Vec::new(), links: Vec::new() };
    let places = [(); 4].map(|()| chain.add(0));
    for pair in places.windows(2) {
        let link = chain.define(LINKS[0], 2, pair);
        chain.solver.activate(link).unwrap();
    }
    chain.solver.solve();
    let walked = WALKED.get();
    for place in [places[0], places[2], places[1]] {
        let priority = chain.tick();
        chain.solver.write(place, 10, priority);
    }
    chain.solver.solve();
    assert_eq!((places.map(|it| chain.solver.value(it)), WALKED.get()), ([11, 10, 9, 8], walked));
}

#[test]
fn writes_all_over_a_long_group_with_no_choices_walk_nothing() {
    for coefficients in &LINKS[..2] {
        let mut chain = Chain::new(coefficients);
        for round in 0..3 {
            let walked =
                chain.walked(|chain| (0..500).for_each(|turn| chain.write((round + turn) * 7_919 % LENGTH)));
            assert!(walked == 0 || round == 0, "{walked} nodes");
            chain.solver.self_check().unwrap();
        }
    }
}

#[test]
fn a_write_to_a_midpoint_walks_nothing() {
    let mut chain = Chain { solver: Solver::default(), clock: 0, places: Vec::new(), links: Vec::new() };
    chain.places = Vec::from_iter((0..3).map(|_| chain.add(0)));
    let link = chain.define(&[2, -1, -1], 3, &chain.places.clone());
    chain.solver.activate(link).unwrap();
    chain.solver.solve();
    for place in [0, 1, 2, 0, 2, 1] {
        assert_eq!(chain.walked(|chain| chain.write(place)), 0);
        chain.solver.self_check().unwrap();
    }
}
