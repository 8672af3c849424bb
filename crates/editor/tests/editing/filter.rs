//! Searching by a query, filtering the view, and changing many shapes at once.

use loft_editor::{Camera, Picture, Surface};
use serde_json::{Value as Json, json};

use crate::desk::Desk;

fn yard() -> Desk {
    let mut desk = Desk::new(&[
        r#"{"shape":"A","kind":"box","x":0,"y":0,"w":90,"h":50,"system":"ballast","label":"valve in tank"}"#,
        r#"{"shape":"B","kind":"box","x":200,"y":0,"w":90,"h":50,"system":"fuel","deck":2}"#,
        r#"{"shape":"C","kind":"box","x":400,"y":0,"w":-9,"h":50,"system":"fuel"}"#,
        r#"{"shape":"P","kind":"pipe","x1":0,"y1":200,"x2":500,"y2":200,"bore":100,"system":"ballast"}"#,
        r#"{"constraint":"c","eq":"B.h := 50"}"#,
    ]);
    desk.editor.look(Camera { x: -50.0, y: -50.0, scale: 1.0, width: 800.0, height: 600.0 });
    desk
}

/// So many small valves, in rows of 200. Those of every hundredth column are ballast.
fn crowd(shapes: usize) -> Desk {
    let valve = |index| {
        let (x, y, system) =
            (index % 200 * 1000, index / 200 * 1000, if index % 100 == 0 { "ballast" } else { "fuel" });
        json!({"shape": format!("V{index}"), "kind": "valve", "x": x, "y": y, "w": 9, "h": 9, "system": system}).to_string()
    };
    let lines = Vec::from_iter((0..shapes).map(valve));
    Desk::new(&Vec::from_iter(lines.iter().map(String::as_str)))
}

fn filter(desk: &mut Desk, query: &str, rest: &str) -> Json {
    desk.call("setFilter", json!({"query": query, "rest": rest}))
}

fn settle(desk: &mut Desk) {
    while desk.editor.survey(&desk.host.layout) {}
}

/// The left edge of each shape that is drawn, and whether it is dimmed.
fn drawn(desk: &mut Desk) -> Vec<(f64, bool)> {
    let picture = desk.editor.picture(&desk.host.layout);
    picture.shapes.chunks(8).map(|it| (it[3] - 50.0, it[2] as u8 & Picture::DIMMED != 0)).collect()
}

#[test]
fn the_search_takes_words_or_a_query() {
    let mut desk = yard();
    let mut search = |query| desk.call("search", json!({"query": query}));
    assert_eq!(search("ballast")["total"], 2);
    assert_eq!(search("system = ballast and bore >= 100")["found"][0]["name"], "P");
    assert_eq!(search("valve in tank")["query"], r#"mentions "valve in tank""#);
    assert_eq!(search("bore >")["note"], "at character 7: expected a number or a text");
    assert_eq!(search("sytem = fuel")["note"], r#"no shape has an attribute "sytem""#);
    assert_eq!(search("nothing")["note"], Json::Null);
}

#[test]
fn a_filter_dims_or_hides_the_rest_and_follows_a_colleague() {
    let mut desk = yard();
    filter(&mut desk, "system = fuel", "dim");
    assert_eq!(drawn(&mut desk), [(0.0, true), (0.0, true), (200.0, false), (400.0, false)]);
    assert_eq!(desk.call("hover", json!({"at": [10, 10]}))["name"], "A");
    desk.call("selectArea", json!({"from": [-99, -99], "to": [999, 999], "mode": "replace"}));
    assert_eq!(desk.selected(), ["B", "C"]);

    desk.select(&[]);
    filter(&mut desk, "x between 100 and 300", "hide");
    assert_eq!(filter(&mut desk, "x between", "dim"), "at character 10: expected a number or a text");
    assert_eq!(
        (drawn(&mut desk), desk.call("hover", json!({"at": [10, 10]}))),
        (vec![(200.0, false)], Json::Null)
    );
    let mut colleague = desk.colleague();
    assert!(colleague.set("A", "x", "100") && colleague.set("B", "x", "301"));
    desk.exchange(&mut colleague);
    settle(&mut desk);
    assert_eq!((drawn(&mut desk), &desk.run("filter")["matches"]), (vec![(100.0, false)], &json!(1)));
    desk.select(&["C"]);
    assert_eq!(drawn(&mut desk).len(), 2, "a selected shape is never hidden");
}

#[test]
fn a_filter_narrows_the_problems() {
    let mut desk = yard();
    let mut count = |query| {
        filter(&mut desk, query, "dim");
        settle(&mut desk);
        desk.run("tally")["count"].clone()
    };
    assert_eq!([count("system = fuel"), count("id = A"), count("")], [1, 0, 3]);
}

#[test]
fn ticks_write_the_query() {
    let mut desk = yard();
    filter(&mut desk, "h > 0", "hide");
    for (attribute, value) in [("system", "fuel"), ("deck", "2"), ("deck", "")] {
        desk.call("tick", json!({"attribute": attribute, "value": value, "on": true}));
    }
    assert_eq!(desk.run("facets")[0]["values"], json!([["ballast", 2, false], ["fuel", 2, true]]));
    desk.call("tick", json!({"attribute": "system", "value": "fuel", "on": false}));
    assert_eq!(
        desk.run("filter"),
        json!({"query": r#"h > 0 and deck in ("", "2")"#, "rest": "hide", "matches": 3, "note": null})
    );
}

#[test]
fn an_attribute_is_set_on_all_that_can_take_it_as_one_step() {
    let mut desk = yard();
    desk.call("selectMatches", json!({"query": "has system"}));
    let mut set = |field, typed| desk.call("setAll", json!({"field": field, "typed": typed})) == true;
    assert_eq!([set("kind", "tee"), set("h", "-1"), set("h", "tall"), set("", "a")], [false; 4]);
    assert!(set("deck", "7") && set("material", "CuNi") && set("H", "70"));
    assert!(desk.run("takeRemark").as_str().unwrap().starts_with("Set H on 2 shapes, and left out 2 shapes"));
    assert_eq!(
        (desk.mm(["A.h", "B.h", "C.h", "P.deck"]), desk.text("P.material")),
        ([70.0, 50.0, 70.0, 7.0], "CuNi".into())
    );
    assert_eq!(desk.host.layout.get("P.h"), None);
    desk.run("undo");
    assert_eq!(desk.mm(["A.h", "C.h"]), [50.0, 50.0]);
    desk.call("setAll", json!({"field": "System", "typed": "bilge"}));
    assert_eq!((desk.text("A.system"), desk.host.layout.get("A.System")), ("bilge".into(), None));
}

#[test]
fn any_number_is_listed_selected_and_set_but_not_dragged_or_deleted_by_a_slip() {
    let mut desk = crowd(20_400);
    let last = desk.call("search", json!({"query": "fuel", "skip": 20_190}));
    assert_eq!((&last["total"], &last["found"][5]["name"]), (&json!(20_196), &json!("V20399")));
    desk.call("selectMatches", json!({"query": last["query"]}));
    assert_eq!(desk.run("panel")["selected"], 20_196);
    assert_eq!(desk.call("setAll", json!({"field": "part", "typed": "K"})), true);
    assert_eq!(desk.text("V20399.part"), "K");
    assert_eq!(
        [desk.run("beginDrag"), desk.run("copy"), desk.run("delete")],
        [json!(false), json!(null), json!(false)]
    );
    assert_eq!((desk.run("delete"), desk.host.layout.shape_count()), (json!(true), 204));
}

#[test]
fn in_a_crowded_view_every_match_shows_however_small() {
    let mut desk = crowd(3_000);
    desk.editor.look(Camera { x: 0.0, y: 0.0, scale: 0.002, width: 400.0, height: 64.0 });
    desk.editor.set_palette(
        &serde_json::from_value(json!({"paper": 0, "follow": 1, "inks": vec![u32::MAX; 13]})).unwrap(),
    );
    let mut inked = |query| {
        filter(&mut desk, query, "dim");
        assert!(desk.editor.picture(&desk.host.layout).crowded);
        desk.editor.paint_backdrop();
        let mut pixels = Vec::new();
        while let Some(patch) = desk.editor.take_patch(Surface::Backdrop) {
            pixels.extend_from_slice(patch.pixels);
        }
        pixels.iter().filter(|&pixel| Some(pixel) != pixels.last()).count()
    };
    assert_eq!([inked("system = ballast"), inked("")], [30, 0]);
}

#[test]
fn undoing_a_number_that_shapes_lacked_leaves_them_without_it() {
    let mut desk = yard();
    desk.call("selectMatches", json!({"query": "has system"}));
    assert_eq!(desk.host.layout.get("P.weight"), None);
    assert_eq!(desk.call("setAll", json!({"field": "weight", "typed": "7"})), true);
    desk.run("undo");
    assert_eq!(desk.host.layout.get("P.weight"), None, "a number is left");
    let mut other = yard();
    other.receive(&desk.host.edits);
    let loaded = loft_layout::Layout::load(&desk.host.layout.snapshot()).unwrap();
    for layout in [&other.host.layout, &loaded] {
        assert_eq!((layout.get("P.weight"), layout.digest()), (None, desk.host.layout.digest()));
        assert_eq!("has weight".parse::<loft_query::Query>().unwrap().shapes(layout).count(), 0);
        assert_eq!(layout.shape("P").unwrap().request(), yard().host.layout.shape("P").unwrap().request());
    }
    assert_eq!((desk.run("redo"), desk.mm(["P.weight"])), (json!(null), [7.0]));
    desk.run("undo");
    assert!(desk.set("P", "weight", "heavy"));
    assert_eq!(desk.text("P.weight"), "heavy");
    assert_eq!((desk.run("undo"), desk.host.layout.get("P.weight")), (json!(null), None));
    assert!(!desk.define("P.bore = P.weight") && desk.define("P.weight := 5"));
    assert_eq!((desk.run("undo"), desk.host.layout.get("P.weight")), (json!(null), None));
    assert_eq!((desk.run("redo"), desk.mm(["P.weight"])), (json!(null), [5.0]));
}

#[test]
fn a_number_that_is_undone_reads_as_zero_for_as_long_as_a_colleagues_unseen_constraint_names_it() {
    let mut ana = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    ana.set("A", "weight", "7");
    let mut ben = ana.colleague();
    ben.edit(json!({"op": "define", "constraint": "c", "eq": "B.w := A.weight + 1"}));
    ana.run("undo");
    ana.exchange(&mut ben);
    assert_eq!(ana.mm(["A.weight", "B.w"]), [0.0, 1.0]);
    ben.edit(json!({"op": "remove", "constraint": "c"}));
    ana.exchange(&mut ben);
    assert_eq!([&ana, &ben].map(|it| it.host.layout.get("A.weight")), [None, None]);
}
