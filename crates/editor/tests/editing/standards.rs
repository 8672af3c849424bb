//! Copies of a skid that reads a standard, Repeat, and tags.

use loft_piping::{LayoutPiping, ProblemKind, ShapePiping};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::Desk;

const SKID: [&str; 4] = ["U", "V", "P", "L"];

fn yard() -> Desk {
    Desk::new(&[
        r#"{"shape":"Std","kind":"box","x":0,"y":-900,"w":100,"h":60,"size":50,"most":100}"#,
        r#"{"shape":"Wall","kind":"box","x":-700,"y":-500,"w":20,"h":9000}"#,
        r#"{"shape":"U","kind":"pump","x":0,"y":0,"w":400,"h":400,"label":"P-101","sits_open":"test"}"#,
        r#"{"shape":"V","kind":"tank","x":900,"y":0,"w":400,"h":400,"label":"Day tank","tag":"T-09A"}"#,
        r#"{"shape":"P","kind":"pipe","x1":400,"y1":200,"x2":900,"y2":200}"#,
        r#"{"shape":"L","kind":"text","x":0,"y":420,"w":400,"h":60,"label":"P-101"}"#,
        r#"{"constraint":"bore","eq":"P.bore := Std.size"}"#,
        r#"{"constraint":"place","eq":"L.x := Wall.right + 680"}"#,
        r#"{"constraint":"joint","eq":"P.x2 = V.x","adjust":["P.x2"]}"#,
        r#"{"check":"large","rule":"P.bore <= Std.most"}"#,
        r#"{"check":"clear","rule":"U.x >= Wall.right + 600"}"#,
    ])
}

fn repeat(desk: &mut Desk, copies: &str, across: &str, down: &str) -> bool {
    desk.call("repeat", json!({"copies": copies, "across": across, "down": down})) == true
}

/// One attribute of every shape of a kind, in order.
fn all(desk: &Desk, kind: &str, field: &str) -> Vec<String> {
    let shapes = desk.host.layout.shapes().filter(|it| it.kind() == kind);
    let shown = |value| match value {
        loft_layout::Value::Number(raw) => loft_layout::format_mm(raw),
        loft_layout::Value::Text(text) => text,
        other => panic!("{other:?}"),
    };
    let mut values = Vec::from_iter(shapes.map(|it| shown(it.value(field).unwrap())));
    values.sort_by_key(|it| (it.len(), it.clone()));
    values
}

fn count(desk: &Desk, kind: ProblemKind) -> usize {
    desk.host.layout.problems().iter().filter(|it| it.kind == kind).count()
}

#[test]
fn every_repeat_follows_the_standard_and_has_the_next_tags() {
    let mut desk = yard();
    desk.edit(json!({"op": "create", "shape": "Far", "kind": "pump", "x": 90_000, "label": "P-103"}));
    desk.select(&SKID);
    assert!(repeat(&mut desk, "3", "2000", "1000 mm"));
    assert_eq!((desk.selected().len(), desk.run("takeRemark")), (12, Json::Null));
    assert_eq!(all(&desk, "tank", "y"), ["0", "1000", "2000", "3000"]);
    assert_eq!(all(&desk, "text", "label"), ["P-101", "P-102", "P-104", "P-105"]);
    assert_eq!(all(&desk, "tank", "tag"), ["T-09A", "T-10A", "T-11A", "T-12A"]);
    assert_eq!([ProblemKind::Tag, ProblemKind::Check].map(|it| count(&desk, it)), [0, 0]);

    desk.edit(json!({"op": "set", "values": {"Std.size": 125, "Wall.x": 1500}}));
    assert_eq!(all(&desk, "pipe", "bore"), ["125"; 4]);
    assert_eq!(all(&desk, "text", "x"), ["2200", "4200", "6200", "8200"]);
    assert_eq!(count(&desk, ProblemKind::Check), 4 + 2, "all are too large, and two too near the wall");
    desk.run("undo");
    assert_eq!(all(&desk, "pipe", "bore").len(), 1);
    desk.run("redo");
    assert_eq!(all(&desk, "pipe", "bore"), ["125"; 4]);
}

#[test]
fn a_repeat_that_cannot_be_made_says_why() {
    let mut desk = yard();
    desk.select(&SKID);
    for (copies, across, cause) in [
        ("0", "100", "how many"),
        ("1001", "100", "how many"),
        ("2.5", "100", "how many"),
        ("2", "", "give a pitch"),
        ("2", "far", "not a length"),
        ("1000", "2000000", "kilometres"),
    ] {
        assert!(!repeat(&mut desk, copies, across, ""));
        assert!(desk.problem().to_string().to_lowercase().contains(cause), "{copies} {across}");
    }
    assert_eq!(desk.host.layout.shape_count(), 6);
}

#[test]
fn a_paste_takes_no_stranger_for_the_standard_and_leaves_joints_behind() {
    let mut desk = yard();
    desk.select(&["P"]);
    let text = desk.run("copy");
    assert_eq!(desk.run("takeRemark"), "The copy has plain values in place of “P.x2 = V.x”.");
    desk.edit(json!({"op": "delete", "shape": "Std"}));
    desk.edit(json!({"op": "create", "shape": "Std", "kind": "box", "size": 20, "most": 20}));
    assert_eq!(desk.call("paste", json!({"text": text, "at": [0, 5000]})), true);
    assert!(
        desk.run("takeRemark")
            .as_str()
            .unwrap()
            .ends_with("lacks 2 rules on what this layout does not have.")
    );
    assert_eq!(all(&desk, "pipe", "bore"), ["50"; 2]);
}

#[test]
fn a_tag_is_an_equipments_own_name_and_no_description_size_or_part() {
    let tag = |kind: &str, values: &str| {
        let desk = Desk::new(&[&format!(r#"{{"shape":"A","kind":"{kind}",{values}}}"#)]);
        desk.host.layout.shape("A").unwrap().tag().map(String::from)
    };
    assert_eq!(tag("valve", r#""label":" 10-V-203B""#).unwrap(), "10-V-203B");
    assert_eq!(tag("pump", r#""label":"P1","tag":"aft fire pump""#).unwrap(), "aft fire pump");
    for values in
        [r#""label":"Sea chest""#, r#""label":"DN50""#, r#""label":"KW-1","part":"KW-1""#, r#""tag":"""#]
    {
        assert_eq!(tag("valve", values), None, "{values}");
    }
    assert_eq!(tag("text", r#""label":"P-101""#), None);
}

#[test]
fn two_people_who_copy_at_once_keep_the_standard_and_are_told_of_shared_tags() {
    for seed in 0..60 {
        let (mut ana, mut dice) = (yard(), ChaCha8Rng::seed_from_u64(seed));
        let mut ben = ana.colleague();
        for step in 0..12 {
            let desk = if dice.random() { &mut ana } else { &mut ben };
            desk.select(&SKID);
            match dice.random_range(0..6) {
                0 => assert!(repeat(desk, "2", "", &(700 * (step + 1)).to_string())),
                1 => assert_eq!(desk.run("duplicate"), true),
                2 => _ = desk.run("undo"),
                3 => _ = desk.run("redo"),
                4 => desk.edit(json!({"op": "set", "values": {"Std.size": 20 + step}})),
                _ => {
                    ana.exchange(&mut ben);
                    ana.judge_for(&mut ben);
                }
            }
        }
        ana.exchange(&mut ben);
        ana.judge_for(&mut ben);
        let standard = ana.of("Std", ["size"])[0].to_string();
        assert!(all(&ana, "pipe", "bore").iter().all(|it| *it == standard), "seed {seed}");
        let shared = |tags: Vec<String>| tags.windows(2).filter(|it| it[0] == it[1]).count();
        let wanted = shared(all(&ana, "pump", "label")) + shared(all(&ana, "tank", "tag"));
        assert_eq!(count(&ana, ProblemKind::Tag), wanted, "seed {seed}");
        assert_eq!(ana.host.layout.problems(), ben.host.layout.problems());
    }
}

#[test]
fn a_paste_keeps_the_meaning_of_heights() {
    let pipe = r#"{"shape":"P","kind":"pipe","x2":400,"bore":50,"z2":300}"#;
    let old = || {
        let mut desk = Desk::new(&[]);
        let create = json!({"op": "create", "shape": "P", "kind": "pipe", "x2": 400, "bore": 50, "z2": 300});
        desk.edit(json!({"op": "batch", "edits": [{"op": "leave_off", "what": "heights"}, create]}));
        desk
    };
    let mut source = old();
    source.select(&["P"]);
    let paste = json!({"text": source.run("copy"), "at": [0, 2000]});
    for mut desk in [old(), Desk::new(&[])] {
        assert_eq!(desk.call("paste", paste.clone()), true);
        let copy = desk.selected().remove(0);
        assert_eq!(desk.cuts(&copy), [400.0]);
    }
    let mut desk = Desk::new(&[pipe]);
    assert_eq!((desk.cuts("P"), desk.call("paste", paste)), (vec![500.0], json!(false)));
    assert!(desk.problem()["message"].as_str().unwrap().contains("did not where this comes from"));
}

#[test]
fn a_script_gets_what_the_editor_makes_as_one_edit() {
    let with_a_row = || {
        let mut desk = crate::facings::two_pipes(&crate::facings::OLD_VALVE);
        desk.call("place", json!({"kind": "flange", "from": [330, -20], "to": [370, 20]}));
        let flange = desk.selected().remove(0);
        (desk, flange)
    };
    let mut bounded = yard();
    assert!(bounded.define("V.x >= Wall.right + 100"));
    let (old, (row, flange)) = (crate::facings::two_pipes(&crate::facings::OLD_VALVE), with_a_row());
    let cases: [(&Desk, &[&str], [i64; 2]); 5] = [
        (&yard(), &SKID, [2000, 1000]),
        (&bounded, &SKID, [0, 1000]),
        (&old, &["P", "V"], [0, -1000]),
        (&old, &["V"], [200, 0]),
        (&row, &["V", &flange], [200, 0]),
    ];
    for (start, shapes, [dx, dy]) in cases {
        let [mut by_hand, mut scripted] = [7, 8].map(|seed| Desk::opening(&start.host.layout, seed));
        by_hand.select(shapes);
        assert!(repeat(&mut by_hand, "2", &dx.to_string(), &dy.to_string()));
        let asked = json!({"shapes": shapes, "copies": 2, "dx": dx, "dy": dy}).to_string();
        let asked = loft_editor::Repeat::read(&mut loft_formats::Object::parse(&asked).unwrap()).unwrap();
        let made = asked.work_out(&scripted.host.layout, 7).unwrap();
        scripted.edit(loft_formats::edit_json(&made.request).parse().unwrap());
        scripted.assert_exports(&by_hand.exported(), "repeated");
        assert_eq!(scripted.wrongs(), by_hand.wrongs());
        let kind = |name: &str| scripted.host.layout.shape(name).unwrap().kind();
        assert!(made.copies.len() == 2 && shapes.iter().all(|&it| kind(it) == kind(&made.copies[1][it])));
    }
}

#[test]
fn a_script_cannot_repeat_a_row_of_a_specification() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    desk.edit(json!({"op": "create", "shape": "Row", "kind": loft_piping::spec::ROW_KIND}));
    let asked = json!({"shapes": ["A", "Row"], "copies": 1, "dx": 500}).to_string();
    let asked = loft_editor::Repeat::read(&mut loft_formats::Object::parse(&asked).unwrap()).unwrap();
    let refusal = asked.work_out(&desk.host.layout, 7).err().expect("it is refused");
    assert_eq!(refusal.message, "Row is a row of a specification, and cannot be repeated");
}

#[test]
fn a_repeat_that_would_take_too_much_memory_is_refused() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    let values = serde_json::Map::from_iter((0..10).map(|n| (format!("A.f{n}"), json!("x".repeat(16_000)))));
    desk.edit(json!({"op": "set", "values": values}));
    let refusal = |copies: usize| {
        let asked = json!({"shapes": ["A"], "copies": copies, "dx": 500}).to_string();
        let asked = loft_editor::Repeat::read(&mut loft_formats::Object::parse(&asked).unwrap()).unwrap();
        asked.work_out(&desk.host.layout, 7).err().map(|it| it.reason)
    };
    assert_eq!([10, 1_000].map(refusal), [None, Some(loft_layout::Reason::Limit)]);
    desk.select(&["A"]);
    assert!(!repeat(&mut desk, "1000", "500", "0"));
    assert_eq!(desk.host.layout.shapes().count(), 1);
}
