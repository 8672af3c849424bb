//! The same runs with numbers and texts under the same names.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::model::{observe, replay};
use loft_layout::{Edit, Id, Layout, Op, Priority, Value, Writer, WrittenBy};
use loft_settlement::lost::Work;

use crate::lost::{named, open_entries};
use crate::support::seeds;
use crate::{Mix, converge, play};

/// What users see, by shape and name.
pub fn shown(layout: &Layout) -> BTreeMap<(Id, String), Value> {
    let of = |shape: loft_layout::ShapeView| {
        Vec::from_iter(shape.values().into_iter().map(|(name, value)| ((shape.id(), name.into()), value)))
    };
    layout.shapes().flat_map(of).collect()
}

/// Every write of `steel` that somebody asked for, in order, with its shape.
fn writes_of_steel(edits: &[Edit]) -> BTreeMap<Priority, (Id, &Value)> {
    let parts = edits.iter().flat_map(Edit::parts_asked_for).filter(|it| it.2);
    BTreeMap::from_iter(parts.filter_map(|(at, op, _)| match op {
        Op::Write { shape, field, value } if field.name() == "steel" => {
            Some((at, (shape.resolve(at.with_part(0)), value)))
        }
        _ => None,
    }))
}

fn steel_of(layout: &Layout, shape: Id) -> Option<Value> {
    layout.shape_with(shape).map(|it| it.value("steel").unwrap_or(Value::Absent))
}

#[test]
fn a_name_shows_its_last_write_of_either_type_in_every_order_and_the_loser_is_told() {
    let (mut lost_to_other_type, mut derived) = (0, 0);
    for seed in seeds(400).chain([895]) {
        let (run, _) = converge(seed, Mix::Types);
        let ((edits, rulings), layout) = (run.edits_and_rulings(), run.trailing.layout());
        assert_eq!(observe(layout), replay(&edits, &rulings));
        assert!(run.copies.iter().all(|it| shown(&it.layout) == shown(layout)));
        assert!(run.rows == play(seed, Mix::Types, false).0.rows, "a checkpoint changes the rows");
        assert!(shown(layout).keys().all(|(_, name)| !name.starts_with("steel~")));
        derived += shown(layout).keys().filter(|(_, name)| name.starts_with("grade~")).count();

        let mut writes = writes_of_steel(&edits);
        writes.retain(|_, (shape, _)| layout.shape_with(*shape).is_some());
        let last = BTreeMap::from_iter(writes.iter().map(|(&at, &(shape, value))| (shape, (at, value))));
        for (&shape, &(_, value)) in &last {
            assert_eq!(steel_of(layout, shape).as_ref(), Some(value));
        }

        let own_last = BTreeMap::from_iter(writes.iter().map(|(&at, it)| ((it.0, at.writer()), at)));
        let given_up = BTreeSet::from_iter(edits.iter().flat_map(named));
        let is_lost = |at: &Priority| !given_up.contains(at) && writes[at].1 != last[&writes[at].0].1;
        let open = open_entries(&run.rows, layout, Writer::get);
        let told = open.values().filter(|it| writes.contains_key(&it.id) && !given_up.contains(&it.id));
        assert_eq!(
            BTreeSet::from_iter(told.clone().map(|it| it.id)),
            own_last.into_values().filter(is_lost).collect()
        );
        for entry in told {
            let Work::Write { shape, field, .. } = &entry.work else { panic!("{entry:?}") };
            assert!(entry.winner.is_some(), "{entry:?}");
            lost_to_other_type += usize::from(field.is_ousted_by(last[&shape.identity()].1));
        }
    }
    println!("{lost_to_other_type} were lost to the other type, and {derived} are read as the other");
    assert!(lost_to_other_type > 0 && derived > 0);
}

#[test]
fn freezes_hold_names_of_either_type() {
    let mut frozen = 0;
    for seed in seeds(300).chain([434]) {
        let (run, _) = converge(seed, Mix::TypesAndFreezes);
        let ((edits, rulings), layout) = (run.edits_and_rulings(), run.trailing.layout());
        assert_eq!(observe(layout), replay(&edits, &rulings));
        assert!(run.copies.iter().all(|it| shown(&it.layout) == shown(layout)));
        assert!(shown(layout).keys().all(|(_, name)| !name.starts_with("steel~")));
        frozen += layout.shapes().filter(|it| it.is_frozen() && it.value("steel").is_some()).count();
    }
    assert!(frozen > 0);
}
