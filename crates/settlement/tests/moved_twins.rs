//! Of two twins' writes of one attribute, only the later can be lost, in whichever order their edits have had to move.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Value, Writer};
use loft_settlement::lost::{Row, Work};
use loft_settlement::{Retention, Trailing};

fn create(shape: &str) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() }
}

fn set(attribute: &str, value: i64) -> Request {
    Request::Set { values: vec![(attribute.into(), Value::Number(value))] }
}

#[test]
fn a_twins_write_is_lost_only_if_it_is_its_writers_last() {
    let ([twin, colleague], mut orders) = ([1, 2].map(Writer::from_random), BTreeSet::new());
    let tie =
        Request::Define { constraint: "c".into(), eq: "B.x = A.x".into(), adjust: None, computes: None };
    for (value, is_reversed) in (10..30).flat_map(|value| [(value, false), (value, true)]) {
        let (mut layout, mut trailing) = (Layout::new(), Trailing::new());
        let outset = Request::Batch(vec![create("A"), create("B"), tie.clone()]);
        trailing.add(layout.author(colleague, 1, &outset).unwrap().edit);
        // The second names its own write of A, which is no source.
        let mut sides =
            [vec![create("P"), set("A.x", 1)], vec![create("Q"), set("A.x", 2), set("B.x", value)]];
        sides.rotate_left(is_reversed.into());
        for side in sides {
            trailing.add(layout.clone().author(twin, 5, &Request::Batch(side)).unwrap().edit);
        }
        trailing.add(layout.author(colleague, 7, &set("A.x", 3)).unwrap().edit);

        let rows = trailing.cut(9, Some(Retention::ALL), &mut BTreeMap::new()).unwrap().rows;
        let is_first_sides = |work: &Work| matches!(work, Work::Write { value: Value::Number(1), .. });
        let is_told = rows.iter().any(|row| matches!(row, Row::Lost(entry) if is_first_sides(&entry.work)));
        let [first, second] = ["P", "Q"].map(|name| trailing.layout().shape(name).unwrap().id());
        assert_eq!(is_told, first > second);
        orders.insert(is_told);
    }
    assert_eq!(orders.len(), 2);
}
