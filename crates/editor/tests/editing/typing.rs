//! What people type is kept as they meant it, or refused with the reason.

use loft_editor::Host;
use loft_layout::{Request, Value};
use serde_json::json;

use crate::desk::{Desk, RUN};

fn add(desk: &mut Desk, shape: &str, field: &str, typed: &str) -> bool {
    desk.call("addAttribute", json!({"shape": shape, "field": field, "typed": typed})) == true
}

fn message(desk: &mut Desk) -> String {
    desk.problem()["message"].as_str().unwrap().into()
}

#[test]
fn a_new_attribute_is_a_length_only_if_nothing_typed_is_lost() {
    let codes =
        ["0042", "1.10", "1,10", "12E3", "+47", "-0", "5.", ".5", "0.0004", "1,200", "12345678901", ""];
    let lengths = [("42", 42_000), ("0", 0), ("−1.1", -1_100), ("114,3", 114_300), ("1.10 mm", 1_100)];
    let codes = codes.map(|typed| (typed, Value::Text(typed.into())));
    for (typed, value) in codes.into_iter().chain(lengths.map(|(typed, it)| (typed, Value::Number(it)))) {
        let mut desk = Desk::boxes(&[(0, 0)], &[]);
        assert!(add(&mut desk, "A", "code", typed));
        assert_eq!(desk.host.layout.get("A.code"), Some(value), "{typed}");
    }
}

#[test]
fn adding_an_attribute_never_changes_one_that_is_there() {
    let mut desk = Desk::new(&RUN);
    let before = desk.host.layout.digest();
    for (shape, fields, reason) in [
        ("T", "x y w h X Label part left right cx bottom", "Choose another name"),
        ("P", "x1 Y2 bore", "Choose another name"),
        ("L", "dx dy", "already"),
        ("P", "x right kind", "cannot have an attribute"),
    ] {
        for field in fields.split(' ') {
            assert!(!add(&mut desk, shape, field, "7"), "{field}");
            assert!(message(&mut desk).contains(reason), "{field}: {}", message(&mut desk));
        }
    }
    assert_eq!(desk.host.layout.digest(), before);
    assert!(add(&mut desk, "T", "system", "7") && add(&mut desk, "V", "bore", "50.0"));
    assert_eq!((desk.text("T.system"), desk.mm(["V.bore"])), ("7".into(), [50.0]));
}

#[test]
fn an_equation_takes_decimal_commas_and_millimetres() {
    for (typed, eq) in [
        ("B.x = A.right + 50,5", "B.x = A.right + 50.5"),
        ("B.x = A.right + 50 mm", "B.x = A.right + 50"),
        ("B.x = (1.200,5mm + A.x) * 0,33333", "B.x = (1200.5 + A.x) * 0.33333"),
        ("B.x := min(50,5)", "B.x := min(50,5)"),
        ("B.x := max(A.x + 50 mm,5 MM) + abs(2,5)", "B.x := max(A.x + 50,5) + abs(2.5)"),
        ("B.x := max(A.x, (50,5), 7)", "B.x := max(A.x, (50.5), 7)"),
        ("B.label := \"50,5 mm \" & 2,5", "B.label := \"50,5 mm \" & 2.5"),
    ] {
        let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
        assert_eq!(desk.call("previewEquation", json!({"eq": typed}))["refused"], json!(null), "{typed}");
        assert!(desk.define(typed), "{typed}");
        assert_eq!(desk.equations(), [eq]);
    }
}

#[test]
fn a_number_that_could_mean_two_things_is_refused_with_the_fix() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    for (typed, fix) in [
        ("B.x = A.x + 1,200", "Type 1.200 or 1200"),
        ("B.x := max(A.x + 50,5, A.w)", "Type 50.5 for one, or put a space"),
        ("B.x := min(A.x,50,5)", "Type 50.5 for one, or put a space"),
        ("B.x = A.x + 5 cm", "in millimetres, with no unit"),
        ("B.x := abs(2m)", "in millimetres, with no unit"),
    ] {
        assert!(!desk.define(typed), "{typed}");
        assert!(message(&mut desk).contains(fix), "{typed}: {}", message(&mut desk));
    }
    // Programs and files write numbers in one way, and are told it.
    for (eq, fix) in [("B.x = A.x + 50,5", "decimal point"), ("B.x = (A.x + 50 mm)", "no unit")] {
        let request = Request::Define { constraint: "c".into(), eq: eq.into(), adjust: None, computes: None };
        assert!(desk.host.edit(&request).unwrap_err().message.contains(fix), "{eq}");
    }
}

#[test]
fn search_ignores_case_in_any_script_and_line_breaks() {
    for (label, query) in [
        ("KØLEVAND", "kø"),
        ("sjøkiste", "SJØK"),
        ("НАСОС", "насос"),
        ("ΚΡΟΥΝΟΣ", "κρουνος"),
        ("Außenhaut", "AUSSEN"),
        ("İSKELE", "iskele"),
        ("Sea\nchest", "sea chest"),
        ("Sea \r\n chest\u{a0}2", " a chest  2"),
    ] {
        let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
        assert!(desk.set("B", "label", label));
        let matches = desk.call("search", json!({"query": query}));
        assert_eq!((&matches["total"], &matches["found"][0]["name"]), (&json!(1), &json!("B")), "{label}");
    }
    let mut desk = Desk::new(&[r#"{"shape":"KØ","kind":"box"}"#]);
    assert_eq!(desk.call("search", json!({"query": "ko"}))["total"], 0);
    assert_eq!(desk.call("complete", json!({"typed": "kø"}))[0]["text"], "'KØ'.");
}

fn set_all(desk: &mut Desk, field: &str, typed: &str) -> String {
    desk.call("selectMatches", json!({"query": "has id"}));
    assert_eq!(desk.call("setAll", json!({"field": field, "typed": typed})), true, "{}", desk.problem());
    desk.run("takeRemark").as_str().unwrap().into()
}

#[test]
fn a_name_in_another_case_is_the_attribute_that_exists_and_values_are_trimmed() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    assert!(add(&mut desk, "A", "material", "CuNi") && !add(&mut desk, "A", "Material", "steel"));
    assert!(add(&mut desk, "B", "Material ", " steel") && add(&mut desk, "B", "System", "bilge "));
    assert_eq!([desk.text("B.material"), desk.text("B.system")], ["steel", "bilge"]);
    set_all(&mut desk, "MATERIAL", "bronze ");
    desk.call("setSystem", json!({"system": "ballast "}));
    assert_eq!([desk.text("A.material"), desk.text("A.system")], ["bronze", "ballast"]);
    assert_eq!(desk.host.layout.further_names().count(), 2);
}

#[test]
fn a_pasted_name_or_code_loses_its_hidden_marks_and_a_label_does_not() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    assert!(
        add(&mut desk, "A", "Ro\u{308}hre", "Cu\u{200b}Ni") && add(&mut desk, "B", "röh\u{ad}re", "CuNi")
    );
    assert!(desk.set("A", "part", "KW\u{a0}1") && desk.set("A", "label", "50\u{a0}mm"));
    let texts = ["A.'Röhre'", "B.'Röhre'", "A.part", "A.label"].map(|it| desk.text(it));
    assert_eq!(texts, ["CuNi", "CuNi", "KW 1", "50\u{a0}mm"]);
}

#[test]
fn a_number_can_become_a_code() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    assert!(add(&mut desk, "A", "material", "316"));
    assert!(desk.set("A", "material", "316L"), "316 cannot become 316L");
    assert_eq!(desk.text("A.material"), "316L");
    assert!(desk.set("A", "material", ""));
    let [number, code] = [Value::Number(316_000), Value::Text("316L".into())].map(Some);
    let steps = [("undo", &code), ("undo", &number), ("undo", &None), ("redo", &number), ("redo", &code)];
    for (step, value) in steps.into_iter().chain([("redo", &None)]) {
        desk.run(step);
        assert_eq!(&desk.host.layout.get("A.material"), value, "{step}");
        assert_eq!(desk.host.layout.shape("A").unwrap().values().len(), 6 + value.iter().len(), "{step}");
    }
}

#[test]
fn a_code_over_a_number_keeps_its_digits_and_either_can_be_emptied_and_that_is_undone() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    assert!(add(&mut desk, "A", "material", "316"));
    for (typed, number) in [("4,50", 4.5), ("13.50", 13.5), (".5", 0.5), ("0", 0.0), ("316", 316.0)] {
        assert!(desk.set("A", "material", typed), "{typed}");
        assert_eq!(desk.mm(["A.material"]), [number]);
    }
    for typed in ["316L", "1.4404", "1.4410", "1.4000", "0316", "12E3"] {
        assert!(desk.set("A", "material", typed) && desk.text("A.material") == typed, "{typed}");
        desk.run("undo");
        assert_eq!(desk.mm(["A.material"]), [316.0]);
    }
    assert!(desk.set("A", "material", ""));
    assert_eq!(desk.host.layout.get("A.material"), None);
    for (step, number) in [("undo", Some(316_000)), ("redo", None), ("undo", Some(316_000))] {
        desk.run(step);
        assert_eq!(desk.host.layout.get("A.material"), number.map(Value::Number), "{step}");
    }
    assert!(desk.define("A.w := A.material") && !desk.set("A", "material", "316L"));
    assert!(desk.problem().to_string().contains("material holds a number, which a constraint"));
    assert!(!desk.set("A", "material", "") && desk.set("A", "material", "317.0"));
    assert_eq!(desk.mm(["A.w"]), [317.0]);
    let mut other = Desk::boxes(&[(0, 0)], &[]);
    other.receive(&desk.host.edits);
    assert_eq!(other.host.layout.digest(), desk.host.layout.digest());
}

#[test]
fn setting_all_reads_as_the_inspector_does_and_counts_those_that_got_the_value() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    assert!(add(&mut desk, "A", "material", "316") && desk.define("A.h := A.material"));
    desk.call("selectMatches", json!({"query": "has id"}));
    assert_eq!(desk.call("setAll", json!({"field": "material", "typed": "1.4404"})), false);
    assert!(desk.problem().to_string().contains("A, “1.4404”"));
    desk.run("undo");
    assert_eq!(set_all(&mut desk, "material", "1.4404"), "Set material on 2 shapes.");
    assert_eq!([desk.text("A.material"), desk.text("B.material")], ["1.4404"; 2]);
    set_all(&mut desk, "deck", "3");
    assert_eq!(desk.mm(["A.deck", "B.deck"]), [3.0; 2]);
    assert!(desk.define("B.x = A.x + 300"));
    assert!(set_all(&mut desk, "x", "50").starts_with("Set x on 1 shape, and left out 1 shape"));
}

#[test]
fn a_text_that_nobody_has_typed_into_is_no_part_number() {
    let text = r#"{"shape":"L","kind":"text","w":100,"h":20,"label":"Text"}"#;
    let mut desk = Desk::new(&[r#"{"shape":"A","kind":"tank","w":100,"h":100}"#, text]);
    assert!(desk.constrain(&["L", "A"], "label-matches-part"));
    assert_eq!(desk.text("A.part"), "");
    assert!(desk.set("A", "part", "TK-1"));
    assert_eq!(desk.text("L.label"), "TK-1");
}

#[test]
fn setting_all_gives_every_shape_one_value_which_a_query_finds() {
    for (first, value) in [("5", Value::Number(4_000)), ("thin", Value::Text("4,0".into()))] {
        let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
        assert!(add(&mut desk, "B", "wall", first));
        set_all(&mut desk, "wall", "4,0");
        assert_eq!(["A.wall", "B.wall"].map(|it| desk.host.layout.get(it).unwrap()), [value.clone(), value]);
        assert_eq!(desk.call("search", json!({"query": "wall > 3"}))["total"], 2, "{first}");
    }
}

#[test]
fn a_number_can_be_typed_over_the_text_that_replaced_it_and_is_found() {
    let mut desk = Desk::boxes(&[(0, 0), (316, 0)], &[]);
    assert!(add(&mut desk, "A", "material", "316") && desk.set("A", "material", "316L"));
    assert!(desk.set("A", "material", "0316") && desk.text("A.material") == "0316");
    assert!(desk.set("A", "material", "316"));
    assert_eq!(desk.mm(["A.material"]), [316.0]);
    let found = desk.call("search", json!({"query": "316"}));
    assert_eq!((&found["total"], &found["found"][0]["name"]), (&json!(1), &json!("A")));

    assert!(add(&mut desk, "A", "code", "x") && desk.set("A", "code", "4711"));
    assert_eq!(desk.text("A.code"), "4711");
    assert!(add(&mut desk, "A", "wall", "thin"));
    set_all(&mut desk, "wall", "50 mm");
    assert_eq!(desk.mm(["A.wall", "B.wall"]), [50.0; 2]);
}

#[test]
fn typeset_signs_and_quoted_words_are_read() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &[]);
    assert!(desk.define("B.x = A.w × 6 ÷ 2 − 50") && desk.define(r#"B.label := "2 × \"3 − 1\"""#));
    assert_eq!((desk.mm(["B.x"]), desk.text("B.label")), ([250.0], "2 × \"3 − 1\"".into()));
    for query in ["\"3 − 1\"", "“2 ×”"] {
        assert_eq!(desk.call("search", json!({"query": query}))["total"], 1, "{query}");
    }
}
