//! Further attributes, out and back by CSV.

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
