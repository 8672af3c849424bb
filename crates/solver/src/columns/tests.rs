use std::collections::BTreeMap;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{ERROR, Relation, Solver};

fn add(columns: &mut Columns, owner: u32, column: Column, write: (i64, Priority)) {
    columns.add((owner / 64, 1 << (owner % 64)), column, &[write], |it| it);
}

#[test]
fn columns_agree_with_a_map_whether_they_are_dense_or_sparse() {
    for (seed, (owners, names)) in (0..).zip([(100, 5), (130, 60), (3, 2_000), (70, 500)]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut columns, mut map) = (Columns::default(), BTreeMap::new());
        for step in 0..20_000 {
            let (owner, column) = (random.random_range(0..owners), Column(random.random_range(0..names)));
            let value =
                *[0, 7, random.random_range(-900..900), random.random(), ERROR].choose(&mut random).unwrap();
            let write = (value, Priority::new(step / 9, 5, random.random_range(0..4_000)));
            match map.insert((owner, column), write) {
                None => add(&mut columns, owner, column, write),
                Some(before) if random.random() => assert_eq!(columns.write(owner, column, write), before.0),
                Some(_) => _ = (columns.remove(owner, column), map.remove(&(owner, column))),
            }
            let found = columns.find(owner, column).map(|_| columns.written(owner, column));
            assert_eq!(found.as_ref(), map.get(&(owner, column)));
            let own = map.range((owner, Column(0))..(owner + 1, Column(0))).map(|(key, _)| key.1);
            assert!(step % 50 != 0 || own.eq(columns.of(owner, |it| it)));
        }
        let mut visited = BTreeMap::new();
        for (block, among) in (0..3).flat_map(|block| [(block, 0xff00_f0f1), (block, !0xff00_f0f1)]) {
            let key = |it: Entry| (block * 64 + it.place as u32, it.column);
            let note = |it: Entry| assert_eq!(visited.insert(key(it), (it.value(), it.priority())), None);
            columns.visit(block, among, |_| true, note);
        }
        assert!(visited == map && columns.count() == map.len());
    }
}

/// The bytes for each attribute, when each owner has 15 columns that `pick` chooses, and then after many updates.
fn bytes_each(mut pick: impl FnMut(u32, &mut ChaCha8Rng) -> u32) -> [usize; 2] {
    let (mut columns, mut random) = (Columns::default(), ChaCha8Rng::seed_from_u64(1));
    let keys =
        Vec::from_iter((0..150_000).map(|op| (op / 15, Column::new(pick(op % 15, &mut random), false))));
    for (op, &(owner, column)) in (0..).zip(&keys) {
        add(&mut columns, owner, column, (random.random_range(0..50_000), Priority::new(1, 1, op * 8)));
    }
    let imported = columns.memory_bytes().div_ceil(keys.len());
    for time in 2..100 {
        for (op, &(owner, column)) in (0..).zip(keys.choose_multiple(&mut random, 3_000)) {
            columns.write(owner, column, (time as i64, Priority::new(time, 2, op * 8)));
        }
    }
    [imported, columns.memory_bytes().div_ceil(keys.len())]
}

#[test]
fn an_attribute_takes_a_few_bytes_even_after_updates_or_among_thousands_of_columns() {
    let dense = bytes_each(|index, _| index);
    let sparse = bytes_each(|index, random| index * 400 + random.random_range(0..400));
    assert!(
        dense[0] <= 4 && dense.iter().all(|&it| it <= 8) && sparse.iter().all(|&it| it <= 16),
        "{dense:?} {sparse:?}"
    );
}

#[test]
fn an_attribute_has_no_cell_until_a_constraint_names_it_and_then_its_old_handle_leads_there() {
    let (mut solver, at) = (Solver::default(), |time| Priority::new(time, 1, 0));
    let column = Column::new(3, false);
    let [a, b] = [1, 2].map(|owner| solver.add_in_column(owner, column, (5, at(owner.into())), |it| it));
    solver.write(a, 100, at(3));
    assert_eq!((solver.attribute_slots(), solver.value(a), solver.constraints_at(a).count()), (0, 100, 0));

    let offset = solver.add_relation(Relation::linear(vec![1, -1], 2, 0, 1));
    let link = solver.add_constraint(at(4), offset, 50, &[b, a]);
    solver.activate(link).unwrap();
    solver.write(a, 200, at(5));
    solver.solve();
    assert_eq!((solver.attribute_slots(), solver.value(b), solver.constraints_at(a).count()), (2, 250, 1));
    assert_eq!(solver.columns().find(2, column), Some(solver.term(link, 0)));
    assert_eq!(solver.column(solver.term(link, 0)), Some(column));
    solver.self_check().unwrap();
}
