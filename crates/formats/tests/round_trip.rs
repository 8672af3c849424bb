//! States that are awkward to write down still come back from an export with the same values.

use loft_authoring::Authoring;
use loft_formats::{edit_json, parse_edit, read_layout, write_layout};
use loft_layout::{Edit, Layout, Request, Writer};

fn author(layout: &mut Layout, writer: u64, edits: &[&str]) -> Edit {
    let batch = Request::Batch(edits.iter().map(|edit| parse_edit(edit).unwrap()).collect());
    layout.author(Writer::from_random(writer), 1, &batch).unwrap().edit
}

fn add_two_boxes(layout: &mut Layout) {
    let [a, b] = ["A", "B"].map(|id| format!(r#"{{"op":"create","shape":"{id}","kind":"box"}}"#));
    author(layout, 1, &[&a, &b]);
}

fn two_boxes() -> Layout {
    let mut layout = Layout::new();
    add_two_boxes(&mut layout);
    layout
}

/// The layout's export, once it is seen to import to the same export.
fn round_trip(layout: &Layout) -> String {
    let export = |layout: &Layout| {
        let mut file = Vec::new();
        write_layout(layout, &mut file).unwrap();
        String::from_utf8(file).unwrap()
    };
    let (first, mut imported) = (export(layout), Layout::new());
    let batch = Request::Batch(read_layout(first.as_bytes()).unwrap().edits);
    let edit = imported.author(Writer::from_random(9), 1, &batch).unwrap().edit;
    assert_eq!(Edit::decode(&edit.encode()), Ok(edit));
    assert_eq!(export(&imported), first);
    // The editor gets an import as an edit in JSON.
    let mut edited = Layout::new();
    author(&mut edited, 9, &[&edit_json(&batch)]);
    assert_eq!(export(&edited), first);
    first
}

#[test]
fn a_number_and_a_text_of_one_name_from_level_7_both_show() {
    let author = |it: &mut Layout, writer, edits: &[&str]| {
        it.authoring_at_level_7(true, |it| author(it, writer, edits))
    };
    let mut mine = Layout::new();
    mine.authoring_at_level_7(true, add_two_boxes);
    let mut theirs = mine.clone();
    let number =
        [r#"{"op":"set","values":{"A.foo":7}}"#, r#"{"op":"define","constraint":"n","eq":"B.w = A.foo"}"#];
    let text = [
        r#"{"op":"set","values":{"A.foo":"t"}}"#,
        r#"{"op":"define","constraint":"t","eq":"B.label = A.foo"}"#,
    ];
    author(&mut mine, 2, &number);
    mine.apply(&author(&mut theirs, 3, &text));
    author(&mut mine, 2, &[r#"{"op":"set","values":{"A.'foo~text'":"u"}}"#]);
    let export = round_trip(&mine);
    assert!(
        export.contains(r#""foo":7,"foo~text":"u""#) && export.contains("B.label = A.'foo~text'"),
        "{export}"
    );
}

#[test]
fn an_equation_that_reads_the_other_type_comes_back_with_its_error() {
    let mut layout = two_boxes();
    let number =
        [r#"{"op":"set","values":{"A.foo":7}}"#, r#"{"op":"define","constraint":"n","eq":"B.w := A.foo"}"#];
    author(&mut layout, 2, &number);
    author(&mut layout, 2, &[r#"{"op":"set","values":{"A.foo":"7L"}}"#]);
    let export = round_trip(&layout);
    assert!(export.contains(r#""foo~number":null,"foo":"7L""#) && export.contains(r#""w":null"#), "{export}");
    author(&mut layout, 2, &[r#"{"op":"remove","constraint":"n"}"#]);
    assert!(!round_trip(&layout).contains('~'));
}

#[test]
fn a_text_in_error_stays_a_text() {
    let mut layout = two_boxes();
    author(&mut layout, 1, &[r#"{"op":"define","constraint":"c","eq":"B.u := \"\" & 1 / A.x"}"#]);
    assert!(round_trip(&layout).contains(r#""u":null,"null_texts":["u"]"#));
}

#[test]
fn a_value_that_is_computed_through_one_out_of_range_comes_back() {
    for far in ["B.x", "B.depth"] {
        let mut layout = two_boxes();
        let edits = [
            r#"{"op":"set","values":{"B.depth":0}}"#,
            r#"{"op":"define","constraint":"up","eq":"FAR = 1000 * A.x"}"#,
            r#"{"op":"define","constraint":"down","eq":"B.y = FAR / 1000","adjust":["B.y"]}"#,
            r#"{"op":"set","values":{"A.x":-5000000.001}}"#,
        ];
        edits.iter().for_each(|edit| drop(author(&mut layout, 2, &[&edit.replace("FAR", far)])));
        assert!(!round_trip(&layout).contains("out_of_range"));
        author(&mut layout, 2, &[r#"{"op":"remove","constraint":"up"}"#]);
        let export = round_trip(&layout);
        assert!(export.contains(r#""y":-5000000.001"#), "{export}");
        assert!(export.ends_with(&format!("{{\"out_of_range\":\"{far}\",\"value\":-5000000001}}\n")));
    }
}

#[test]
fn a_number_out_of_range_counts_only_behind_a_null() {
    let file = r#"{"shape":"A","kind":"box","x":7}
        {"out_of_range":"A.x","value":5e9}"#;
    let mut layout = Layout::new();
    let batch = Request::Batch(read_layout(file.as_bytes()).unwrap().edits);
    layout.author(Writer::from_random(9), 1, &batch).unwrap();
    assert!(round_trip(&layout).contains(r#""x":7,"#));
    assert!(read_layout(file.replace("5e9", "5e15").as_bytes()).is_err());
}

/// Each of so many writers gives one shape 205 attributes, unseen by the others.
fn crowded(writers: u64) -> Layout {
    let (start, mut layout) = (two_boxes(), two_boxes());
    for writer in 2..2 + writers {
        let values: Vec<_> = (0..205).map(|index| format!(r#""A.f{writer}_{index}":1"#)).collect();
        let set = format!(r#"{{"op":"set","values":{{{}}}}}"#, values.join(","));
        layout.apply(&author(&mut start.clone(), writer, &[&set]));
    }
    layout.solve();
    layout
}

#[test]
fn a_shape_that_concurrent_edits_gave_more_attributes_than_one_author_may_comes_back() {
    round_trip(&crowded(4));
}

#[test]
fn so_does_one_with_over_a_thousand() {
    round_trip(&crowded(5));
    round_trip(&crowded(12));
}

#[test]
fn and_one_that_eighty_authors_have_crowded() {
    round_trip(&crowded(80));
}
