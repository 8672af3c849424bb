//! Further attributes, out and back by CSV.

use super::fabrication::{edit, judge, problems, set};
use super::*;

const PLANT: &str = r#"{"shape":"V1","kind":"valve","material":"steel","weight":12.5,"dx":-20}
    {"shape":"V2","kind":"valve","name":"Anna","part no":"7","=odd, name ":"=1+1","rest":"r","Paint":"red"}"#;

#[test]
fn every_attribute_goes_out_and_comes_back_whatever_its_name() {
    let (mut layout, _) = open("plant.jsonl", PLANT);
    let file = export(&layout, Format::Csv, None);
    let report = import(&mut layout, "parts.csv", &file).unwrap();
    assert_eq!((report.updated, report.notes), (Some(0), vec![]));

    let blank = r#"{"shape":"V1","kind":"valve","weight":0,"dx":0}
        {"shape":"V2","kind":"valve"}"#;
    let (mut blank, _) = open("blank.jsonl", blank);
    let unstamped = Vec::from_iter(file.lines().map(|line| line.rsplit_once(',').unwrap().0)).join("\n");
    import(&mut blank, "parts.csv", unstamped).unwrap();
    assert_eq!(export(&blank, Format::Jsonl, None), export(&layout, Format::Jsonl, None));
}

#[test]
fn only_changed_cells_are_written_and_a_colleagues_value_stays() {
    let (mut layout, _) = open("plant.jsonl", PLANT);
    let file = export(&layout, Format::Csv, None);
    import(&mut layout, "colleague.csv", "id,material,Paint\nV1,bronze,\nV2,,blue\n").unwrap();
    let report =
        import(&mut layout, "parts.csv", file.replace("steel", "CuNi").replace("12.5", "13.5")).unwrap();
    assert_eq!((report.updated, &*report.clashes[0].attribute), (Some(1), "V1.material"));
    assert_eq!([text(&layout, "V1.material"), text(&layout, "V2.Paint")], ["bronze", "blue"]);
    assert_eq!(numbers(&layout, "V1", ["weight"]), [13.5]);
}

#[test]
fn a_column_keeps_its_type_and_another_firms_columns_make_no_attribute() {
    let (mut layout, _) = open("plant.jsonl", PLANT);
    let report = import(
        &mut layout,
        "parts.csv",
        "id;weight;attribute:spool;Price;x\nV1;heavy;007;5;1\nV2;3,5;;6;1\n",
    )
    .unwrap();
    assert_eq!((report.updated, text(&layout, "V1.spool")), (Some(2), "007".into()));
    assert_eq!(numbers(&layout, "V2", ["weight"]), [3.5]);
    assert!(note(&report, "columns that were not read").ends_with("x, Price"), "{report:?}");
    assert!(note(&report, "left as they are, since their attributes hold numbers").contains("V1.weight"));
    assert!(
        import(&mut layout, "parts.csv", "id;weight\nV1;1.200\n").unwrap_err().contains("thousands point")
    );
}

#[test]
fn codes_keep_every_digit_in_a_column_of_numbers() {
    let plant = r#"{"shape":"V1","kind":"valve","material":316,"spool":7.1}
        {"shape":"V2","kind":"valve","material":1.44}
        {"shape":"V3","kind":"valve"}"#;
    let (mut layout, _) = open("plant.jsonl", plant);
    let mended = export(&layout, Format::Csv, None).replace("1.44", "1.4404");
    let report = import(&mut layout, "parts.csv", mended).unwrap();
    assert!(note(&report, "written as text").contains("V2.material"), "{report:?}");
    let list = "id,Material ,spool\nV1,316L,0042\nV2,,7.10\nV3,1.4401,0042\n";
    let report = import(&mut layout, "parts.csv", list).unwrap();
    let texts = ["V3.material", "V2.spool", "V3.spool"].map(|it| text(&layout, it));
    assert_eq!(texts, ["1.4401", "7.10", "0042"]);
    assert!(note(&report, "written as text").contains("V1.material"), "{report:?}");
    assert_eq!(
        ["V1.material", "V1.spool", "V2.material"].map(|it| text(&layout, it)),
        ["316L", "0042", "1.4404"]
    );
    assert!(
        import(&mut layout, "parts.csv", "id,material,MATERIAL\nV1,a,b\n")
            .unwrap_err()
            .contains("two columns")
    );
}

#[test]
fn a_word_in_place_of_a_number_is_offered_and_a_number_that_an_equation_reads_stays() {
    let plant = r#"{"shape":"V1","kind":"valve","weight":7,"gap":20}
        {"constraint":"c","eq":"V1.x := V1.gap"}"#;
    let (mut layout, _) = open("plant.jsonl", plant);
    let report = import(&mut layout, "parts.csv", "id,weight,gap\nV1,heavy,20L\n").unwrap();
    assert_eq!(Vec::from_iter(report.offers.iter().map(|it| &it.change.attribute)), ["V1.weight"]);
    assert_eq!(numbers(&layout, "V1", ["weight", "gap"]), [7.0, 20.0]);
}

#[test]
fn a_heading_or_a_code_with_hidden_marks_is_read_as_it_looks() {
    let (mut layout, _) = open("plant.jsonl", r#"{"shape":"V1","kind":"valve","Größe a":"1"}"#);
    let list = "id,part,gro\u{308}ße\u{a0}a\nV1,KW\u{a0}\u{200b}1,Gro\u{308}ß\n";
    for updated in [2, 0] {
        assert_eq!(import(&mut layout, "parts.csv", list).unwrap().updated, Some(updated));
    }
    assert_eq!(["V1.part", "V1.'Größe a'"].map(|it| text(&layout, it)), ["KW 1", "Größ"]);
}

#[test]
fn thousands_marks_in_a_column_of_numbers_make_no_text() {
    for list in ["id,weight\nV1,\"1,200.5\"\n", "id;weight\nV1;1 200,5\n"] {
        let (mut layout, _) = open("plant.jsonl", r#"{"shape":"V1","kind":"valve","weight":7}"#);
        import(&mut layout, "parts.csv", list).unwrap();
        assert_eq!(layout.get("V1.weight"), Some(loft_layout::Value::Number(1_200_500)), "{list}");
    }
}

#[test]
fn a_number_with_trailing_zeros_replaces_a_number() {
    let (mut layout, _) = open("plant.jsonl", PLANT);
    for (list, weight) in [("id;weight\nV1;4,50\n", 4.5), ("id,weight\nV1,13.50\n", 13.5)] {
        assert_eq!(import(&mut layout, "parts.csv", list).unwrap().notes, vec![]);
        assert_eq!(numbers(&layout, "V1", ["weight"]), [weight]);
    }
}

fn bent_line(data: &str) -> String {
    let line =
        edge("m", r#"parent="1" source="a" target="b""#, &[[300, 50], [300, 350]]).replace(r#"id="m""#, "");
    let ends = [vertex("a", [0, 0, 100, 100], ""), vertex("b", [500, 300, 100, 100], "")].concat();
    model(&format!(r#"{ends}<object id="m" label="main" {data}>{line}</object>"#))
}

#[test]
fn a_bent_line_gives_its_data_to_every_leg() {
    let (mut layout, _) = open("plant.jsonl", PLANT);
    let drawing =
        bent_line(r#"block="12" Material="1.4404 " System="bilge" Bore="114.3" weight="3" end_open="vent""#);
    import(&mut layout, "plant.drawio", &drawing).unwrap();
    for leg in ["m", "m.2", "m.3"] {
        let texts = ["block", "material", "system"].map(|name| text(&layout, &format!("'{leg}'.{name}")));
        assert_eq!(texts, ["12", "1.4404", "bilge"], "{leg}");
        assert_eq!(numbers(&layout, leg, ["bore", "weight"]), [114.3, 3.0]);
        assert_eq!(layout.get(&format!("'{leg}'.end_open")).is_some(), leg == "m.3");
        assert_eq!(text(&layout, &format!("'{leg}'.label")) == "main", leg == "m.2");
    }
    import(&mut layout, "plant.drawio", &drawing).unwrap();
    assert_eq!(layout.shape_count(), 7);
}

#[test]
fn a_drawings_bore_that_cannot_be_read_is_reported_in_any_case() {
    let report = import(&mut Layout::new(), "plant.drawio", bent_line(r#"Bore="DN80""#)).unwrap();
    assert!(note(&report, "bores that are no length").ends_with('m'), "{report:?}");
}

/// Two attributes of A were emptied while a colleague tied them.
fn emptied() -> Layout {
    let lines = r#"{"shape":"A","kind":"box","reach":500,"code":"x"}
        {"shape":"B","kind":"box","y":100}
        {"constraint":"c","eq":"B.x := A.reach + 100"}
        {"constraint":"d","eq":"B.label := A.code"}"#;
    let (mut layout, mut apart) = (open("a.jsonl", lines).0, Layout::new());
    apart.clone_from(&layout);
    for tie in ["c", "d"] {
        apart.author(Writer::from_random(3), 0, &Request::Remove { constraint: tie.into() }).unwrap();
    }
    let emptying = loft_formats::parse_edit(
        r#"{"op":"set","values":{"A.reach":{"absent":true},"A.code":{"absent":true}}}"#,
    );
    layout.apply(&apart.author(Writer::from_random(4), 0, &emptying.unwrap()).unwrap().edit);
    layout.solve();
    assert_eq!(problems(&layout).len(), 2);
    layout
}

#[test]
#[should_panic(expected = "the file has given them values")]
fn a_frozen_attribute_that_was_emptied_has_no_value_in_a_file() {
    let mut layout = emptied();
    edit(&mut layout, serde_json::json!({"op": "freeze", "freeze": "F", "shapes": ["A"]}));
    let (again, _) = open("a.jsonl", export(&layout, Format::Jsonl, None));
    assert_eq!(problems(&again), problems(&layout), "the file has given them values");
}

#[test]
#[should_panic(expected = "the freeze has not kept the emptying out")]
fn a_frozen_zero_that_is_emptied_unheard_still_has_its_value() {
    let (mut layout, _) = open("a.jsonl", "{\"shape\":\"A\",\"kind\":\"box\",\"reach\":0}");
    let mut apart = layout.clone();
    edit(&mut layout, serde_json::json!({"op": "check", "check": "k", "rule": "A.reach <= 100"}));
    edit(&mut layout, serde_json::json!({"op": "freeze", "freeze": "F", "shapes": ["A"]}));
    judge(&mut layout);
    assert_eq!(problems(&layout), [""; 0]);
    let emptying = loft_formats::parse_edit(r#"{"op":"set","values":{"A.reach":{"absent":true}}}"#);
    layout.apply(&apart.author(Writer::from_random(77), 1000, &emptying.unwrap()).unwrap().edit);
    layout.solve();
    assert_eq!(problems(&layout), [""; 0], "the freeze has not kept the emptying out");
}

#[test]
fn no_file_gives_a_value_to_an_attribute_that_has_none() {
    let mut layout = emptied();
    let file = export(&layout, Format::Jsonl, None);
    for (name, format) in [("a.jsonl", Format::Jsonl), ("a.drawio", Format::Drawio)] {
        let (again, _) = open(name, export(&layout, format, None));
        assert_eq!(
            (problems(&again), export(&again, Format::Jsonl, None)),
            (problems(&layout), file.clone())
        );
    }
    assert_eq!(problems(&open("a.jsonl", file.replace(r#""reach":0"#, r#""reach":5"#)).0).len(), 1);

    let list = export(&layout, Format::Csv, None);
    assert!(list.contains(",0,0,0,0,,,L"), "{list}");
    assert_eq!(import(&mut layout, "a.csv", &list).unwrap().updated, Some(0));
    assert_eq!(
        import(&mut layout, "a.csv", list.replace(",0,0,0,0,,,L", ",0,0,0,0,,0,L")).unwrap().updated,
        Some(1)
    );
    set(&mut layout, serde_json::json!({"A.code": "x"}));
    assert_eq!(problems(&layout), [""; 0]);
}

#[test]
#[should_panic(expected = "the copy has values")]
fn a_shape_that_is_made_again_gains_no_value() {
    let Request::Create { values, .. } = emptied().shape("A").unwrap().request() else { unreachable!() };
    assert!(!values.contains(&("reach".into(), Value::Number(0))), "the copy has values");
}
