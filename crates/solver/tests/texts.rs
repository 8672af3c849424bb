//! Texts that follow each other in any way leave the reference solution and its size, and the log tells each change.

use loft_solver::{Attr, Con, ERROR, Keep, MAX_TEXT_BYTES, Priority, Rank, Relation, Solver, Step, Tuning};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

fn text(random: &mut ChaCha8Rng, solver: &mut Solver) -> i64 {
    let length = match random.random_range(0..30) {
        0 => return ERROR,
        1 => MAX_TEXT_BYTES / random.random_range(1..4) - random.random_range(0..3),
        _ => random.random_range(0..4),
    };
    solver.texts.intern(&["a", "b"].choose(random).unwrap().repeat(length))
}

fn relation(random: &mut ChaCha8Rng) -> (Relation, usize) {
    use Step::*;
    match random.random_range(0..6) {
        0 | 1 => (Relation::linear(vec![1, -1], 2, 0, 1), 2),
        2 => (Relation::linear(vec![1, -1], 1, 0, 1), 2),
        3 => (Relation::formula(vec![AppendTerm(1); random.random_range(1..4)], true), 2),
        4 => (Relation::formula(vec![AppendTerm(1), AppendText("é".into()), AppendTerm(2)], true), 3),
        _ => (
            Relation::formula(
                vec![
                    AppendTerm(2),
                    Term(3),
                    Term(4),
                    if random.random() { Negate } else { Abs },
                    Add,
                    AppendNumber,
                    AppendTerm(1),
                ],
                true,
            ),
            5,
        ),
    }
}

#[test]
fn every_change_to_texts_leaves_the_reference_solution() {
    for seed in 0..std::env::var("LOFT_SEEDS").map_or(600, |seeds| seeds.parse().unwrap()) {
        eprintln!("seed {seed}");
        Tuning::draw(seed);
        let (random, solver) = (&mut ChaCha8Rng::seed_from_u64(seed), &mut Solver::default());
        let at = |time: u32| Priority::new(time.into(), 1, 0);
        let attrs = Vec::from_iter(
            (0..random.random_range(3..30)).map(|it| solver.add_attributes(it, at(it + 1), &[(0, true)])),
        );
        let number = solver.add_attributes(99, at(98), &[(0, false); 2]);
        let offset = solver.add_relation(Relation::linear(vec![1, -1], 2, 0, 1));
        let tie = solver.add_constraint(at(99), offset, 7, &[number, number.nth(1)]);
        solver.activate(tie).unwrap();
        let (mut active, mut hand, mut known) = (Vec::<Con>::new(), attrs[0], Vec::new());
        for now in (100..400).map(at) {
            let raw = text(random, solver);
            match random.random_range(0..20) {
                0..4 => {
                    let (relation, count) = relation(random);
                    let terms = Vec::from_iter(
                        attrs.choose_multiple(random, 3).copied().chain([number, number.nth(1)]),
                    );
                    let relation = solver.add_relation(relation);
                    let con = solver.add_constraint(now, relation, 0, &terms[..count]);
                    solver
                        .activate(con)
                        .map_or_else(|_| solver.remove_constraint(con), |()| active.push(con));
                }
                4 if !active.is_empty() => {
                    let con = active.swap_remove(random.random_range(0..active.len()));
                    let keep =
                        (solver.term(con, 0), Keep { rank: Rank { wish: now, lift: now }, value: raw });
                    solver.deactivate(con, random.random_bool(0.5).then_some(keep));
                    solver.remove_constraint(con);
                }
                5 => solver.write(
                    number,
                    *[0, 1_500, -20, 1 << 38, 1 << 40, ERROR].choose(random).unwrap(),
                    now,
                ),
                6..9 => hand = *attrs.choose(random).unwrap(),
                _ => solver.write(hand, raw, now),
            }
            match random.random_range(0..10) {
                0 | 1 => continue,
                2 => drop(solver.solve_within(random.random_range(0..20))),
                _ => {}
            }
            solver.solve();
            solver.self_check().unwrap();
            let read =
                |&attr: &Attr| (solver.texts.get(solver.value(attr)).map(str::to_owned), solver.mover(attr));
            let before = std::mem::replace(&mut known, attrs.iter().map(read).collect());
            let Some(changes) = solver.take_changes() else { continue };
            for (owner, (before, after)) in (0..).zip(before.iter().zip(&known)) {
                let has_moved =
                    before.1 == after.1 && before.1.is_some_and(|it| changes.movers.contains(&it));
                assert!(before == after || has_moved || changes.owners.contains(&owner));
            }
        }
    }
}
