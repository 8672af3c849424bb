//! A list is exported, edited, and imported again, while colleagues go on working.

use loft_authoring::Authoring;

use super::*;

fn plant() -> (Layout, String) {
    let lines = r#"{"shape":"V1","kind":"valve","label":"Inlet","part":"K-1"}
        {"shape":"V2","kind":"valve","label":"Outlet\nV1,see","part":"00420"}
        {"shape":"P1","kind":"pipe","x2":900.5,"bore":60.325}
        {"shape":"P2","kind":"pipe"}
        {"shape":"Lid","kind":"text"}
        {"constraint":"tag","eq":"Lid.label = V1.part"}
        {"constraint":"bore","eq":"P2.bore = P1.bore"}"#;
    let (layout, _) = open("plant.jsonl", lines);
    let list = export(&layout, Format::Csv, None);
    (layout, list)
}

fn colleague(layout: &mut Layout, attribute: &str, text: &str) {
    let values = vec![(attribute.into(), Value::Text(text.into()))];
    layout.author(Writer::from_random(2), 0, &Request::Set { values }).unwrap();
}

fn listed(changes: &[loft_exchange::Change]) -> Vec<String> {
    changes.iter().map(|it| format!("{} {}: {} > {}", it.line, it.attribute, it.from, it.to)).collect()
}

#[test]
fn only_the_cells_that_its_user_changed_are_written() {
    let (mut layout, list) = plant();
    colleague(&mut layout, "V1.part", "K-2");
    colleague(&mut layout, "P1.label", "Suction");
    let report = import(&mut layout, "parts.csv", list.replace("Inlet", "Sea chest")).unwrap();
    assert_eq!((listed(&report.changes), report.clashed), (vec!["2 V1.label: Inlet > Sea chest".into()], 0));
    assert_eq!(["V1.part", "Lid.label", "P1.label"].map(|it| text(&layout, it)), ["K-2", "K-2", "Suction"]);
    assert!(note(&report, "newer values kept").contains("(3): V1.part on line 2"));
}

#[test]
fn a_value_that_follows_a_change_is_reported_as_that_and_not_as_kept() {
    let (mut layout, list) = plant();
    let tie = loft_formats::parse_edit(r#"{"op":"define","constraint":"same","eq":"P1.part = V1.part"}"#);
    layout.author(Writer::from_random(2), 0, &tie.unwrap()).unwrap();
    let report = import(&mut layout, "parts.csv", list.replace("Inlet,K-1", "Inlet,K-2")).unwrap();
    assert_eq!(text(&layout, "P1.part"), "K-2");
    assert_eq!(note(&report, "newer values kept"), "");
    assert!(
        note(&report, "other texts that follow").ends_with("P1.part K-1 -> K-2, Lid.label K-1 -> K-2"),
        "{report:?}"
    );
}

/// Previews a list, lets a colleague set a text, and imports it.
fn after_preview(layout: &mut Layout, list: &str, (attribute, text): (&str, &str)) -> Report {
    let preview = import(&mut layout.clone(), "parts.csv", list).unwrap();
    colleague(layout, attribute, text);
    import_within(layout, list, Some(&preview))
}

fn import_within(layout: &mut Layout, list: &str, preview: Option<&Report>) -> Report {
    let file = Incoming::read("parts.csv".as_ref(), 0, list.as_bytes(), ImportOptions::default()).unwrap();
    file.within(preview.map(Report::shown)).plan(layout).unwrap().apply(layout).unwrap()
}

/// Three pipes, and a list that gives each a new bore and the first a label, both with and without stamps.
fn three_bores(ties: &str) -> (Layout, [String; 2]) {
    let pipes = r#"{"shape":"P","kind":"pipe","bore":51,"label":"Old"}
        {"shape":"Q","kind":"pipe","bore":61}
        {"shape":"R","kind":"pipe","bore":112}"#;
    let (layout, _) = open("plant.jsonl", format!("{pipes}\n{ties}"));
    let changes = [(",51,", ",80,"), (",61,", ",90,"), (",112,", ",170,"), (",Old,", ",New,")];
    let stamped = changes.iter().fold(export(&layout, Format::Csv, None), |it, (a, b)| it.replace(a, b));
    (layout, [stamped, "id,bore,label\nP,80,New\nQ,90,\nR,170,".into()])
}

fn colleague_edits(layout: &mut Layout, edit: &str) {
    layout.author(Writer::from_random(2), 0, &loft_formats::parse_edit(edit).unwrap()).unwrap();
}

fn bores(layout: &Layout) -> [Option<Value>; 3] {
    ["P", "Q", "R"].map(|it| layout.shape(it).unwrap().value("bore"))
}

#[test]
fn a_clash_is_not_moved_by_a_cell_that_is_tied_to_it() {
    let (layout, [stamped, plain]) = three_bores(r#"{"constraint":"sum","eq":"R.bore = P.bore + Q.bore"}"#);
    for (list, is_previewed) in [(&plain, true), (&stamped, true), (&stamped, false)] {
        let preview = import(&mut layout.clone(), "parts.csv", list).unwrap();
        let mut layout = layout.clone();
        colleague_edits(&mut layout, r#"{"op":"set","values":{"P.bore":55}}"#);
        colleague_edits(&mut layout, r#"{"op":"set","values":{"R.bore":116}}"#);
        let theirs = bores(&layout);
        let report = import_within(&mut layout, list, is_previewed.then_some(&preview));
        assert_eq!(bores(&layout), theirs, "{report:?}");
        assert_eq!((listed(&report.changes), report.clashed), (vec!["2 P.label: Old > New".into()], 2));
        assert!(note(&report, "left as they are, since they are tied").contains("Q.bore on line 3"));
    }
}

#[test]
fn nor_by_a_tie_that_is_newer_than_the_preview() {
    let (mut layout, list) = (three_bores("").0, "id,bore\nP,80\nQ,80\nR,80");
    let preview = import(&mut layout.clone(), "parts.csv", list).unwrap();
    colleague_edits(&mut layout, r#"{"op":"define","constraint":"same","eq":"Q.bore = P.bore"}"#);
    let theirs = bores(&layout);
    let report = import_within(&mut layout, list, Some(&preview));
    assert_eq!(bores(&layout)[..2], theirs[..2], "{report:?}");
    assert_eq!((listed(&report.changes), report.clashed), (vec!["4 R.bore: 112 > 80".into()], 1));
}

#[test]
fn a_clash_that_arises_after_the_preview_stops_only_its_own_cell() {
    let stamped = plant().1.replace("Inlet,K-1", "Sea chest,K-3");
    for list in [&*stamped, "id,label,part\nV1,Sea chest,K-3"] {
        let report = after_preview(&mut plant().0, list, ("V1.part", "K-2"));
        assert_eq!(listed(&report.changes), ["2 V1.label: Inlet > Sea chest"]);
        assert_eq!((listed(&report.clashes), report.clashed), (vec!["2 V1.part: K-2 > K-3".into()], 1));
        assert!(report.notes.iter().all(|note| !note.text.contains("follow")), "{report:?}");
    }
}

#[test]
fn a_cell_that_the_preview_did_not_show_is_not_written() {
    let report = after_preview(&mut plant().0, "id,label,part\nV2,Drain,00420", ("V2.part", "K-2"));
    assert_eq!((report.updated, listed(&report.clashes)), (Some(1), vec!["2 V2.part: K-2 > 00420".into()]));
    // Cells that the preview had left out are not blamed on the colleague.
    let report = after_preview(&mut plant().0, "id,label,part\nV1,New,K-3\nLid,K-4,", ("V2.part", "K-2"));
    assert_eq!((report.updated, report.clashed), (Some(1), 0));
}

#[test]
fn a_value_that_both_changed_is_a_clash_until_it_is_overwritten() {
    let (mut layout, list) = plant();
    let list = list.replace("Inlet,K-1", "Sea chest,K-3");
    colleague(&mut layout, "Lid.label", "K-2");
    colleague(&mut layout, "V1.label", "Sea chest");
    let report = import(&mut layout, "parts.csv", &list).unwrap();
    assert_eq!((listed(&report.clashes), report.updated), (vec!["2 V1.part: K-2 > K-3".into()], Some(0)));

    let options = ImportOptions { overwrite: true, ..ImportOptions::default() };
    let report = import_with(&mut layout, "parts.csv", list.as_bytes(), options).unwrap();
    assert_eq!((report.clashed, report.updated, &*text(&layout, "Lid.label")), (0, Some(1), "K-3"));
}

#[test]
fn a_second_import_changes_nothing() {
    let (mut layout, list) = plant();
    let list = list.replacen("K-1", "K-2", 1).replacen("60.325", "76.1", 1);
    for updated in [2, 0, 0] {
        let report = import(&mut layout, "parts.csv", &list).unwrap();
        assert_eq!((report.updated, report.clashed), (Some(updated), 0));
        assert_eq!((&*text(&layout, "Lid.label"), numbers(&layout, "P2", ["bore"])), ("K-2", [76.1]));
    }
}

#[test]
fn tied_cells_that_disagree_are_not_written() {
    let (mut layout, list) = plant();
    let both = list.replacen("K-1", "K-2", 1).replacen("K-1", "K-3", 1);
    for list in [&*both, "id,label,part\nV1,,K-2\nLid,K-1,\n", "id,bore\nP1,80\nP2,90\n"] {
        let report = import(&mut layout, "parts.csv", list).unwrap();
        assert!(report.updated == Some(0) && report.notes[0].text.contains("tied"), "{report:?}");
    }
    let report = import(&mut layout, "parts.csv", "id,label,part,bore\nV1,,K-2\nLid,K-2\nP1,,,80\nP2,,,80\n");
    assert_eq!(report.unwrap().updated, Some(4));
}

#[test]
fn a_spreadsheet_may_save_the_list_in_its_own_way() {
    let (mut layout, list) = plant();
    colleague(&mut layout, "V1.label", "Newer");
    for decimal in [".", ","] {
        let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(list.as_bytes());
        let mut rows = Vec::from_iter(reader.records().map(Result::unwrap));
        rows[1..].reverse();
        let cell = |cell: &str| format!("\"{}\"", cell.replace('.', decimal).replace('\n', "\r\n"));
        let lines = rows.iter().map(|row| Vec::from_iter(row.iter().rev().map(cell)).join(";"));
        let report = import(&mut layout, "parts.csv", Vec::from_iter(lines).join("\n")).unwrap();
        assert_eq!((report.updated, report.notes.len()), (Some(0), 1), "{report:?}");
    }
}

#[test]
fn an_edit_that_is_not_made_is_reported() {
    let (mut layout, list) = plant();
    for (from, to, cause) in [
        ("Inlet", "", "an emptied cell"),
        ("900.5", "950", "which a list cannot change"),
        ("00420", "420", "turned them into numbers"),
        ("60.325", "60325", "turned them into numbers"),
        ("\nP2,", "\nP1,", "which a list cannot change"),
    ] {
        let report = import(&mut layout, "parts.csv", list.replace(from, to)).unwrap();
        assert!(report.updated == Some(0) && report.notes[0].text.contains(cause), "{report:?}");
    }
}

#[test]
fn a_row_of_a_shape_that_came_from_another_layout_is_not_written_to_a_stranger() {
    let (mut layout, writer) = (plant().0, Writer::from_random(2));
    let tank = || Request::Create { shape: "T".into(), kind: "tank".into(), values: Vec::new() };
    let origin = loft_layout::Id::new(1, Writer::from_random(9).get(), 0);
    layout
        .author(writer, 9, &Request::Batch(vec![tank(), Request::Origin { shape: "T".into(), origin }]))
        .unwrap();
    colleague(&mut layout, "T.part", "TK-1");
    let list = export(&layout, Format::Csv, None).replace("TK-1", "TK-9");
    assert_eq!(import(&mut layout.clone(), "parts.csv", &list).unwrap().updated, Some(1));
    layout.author(writer, 9, &Request::Batch(vec![Request::Delete { shape: "T".into() }, tank()])).unwrap();
    colleague(&mut layout, "T.part", "TK-1");
    assert_eq!(import(&mut layout, "parts.csv", &list).unwrap().updated, Some(0));
}

#[test]
fn an_import_of_any_size_records_the_order_along_its_pipes_and_no_file_shows_that() {
    for count in [1, 5_000] {
        let run = |it: usize| {
            let y = 1000 * it;
            format!(
                r#"{{"shape":"P{it}","kind":"pipe","y1":{y},"x2":1000,"y2":{y}}}
                {{"shape":"R{it}","kind":"pipe","x1":600,"y1":{y},"x2":600,"y2":{}}}
                {{"shape":"V{it}","kind":"valve","w":60,"h":40}}
                {{"constraint":"a{it}","eq":"R{it}.y1 = P{it}.y1"}}
                {{"constraint":"b{it}","eq":"V{it}.cx := (P{it}.x1 + P{it}.x2) / 2"}}
                {{"constraint":"c{it}","eq":"V{it}.cy := P{it}.y1"}}
                "#,
                y + 500
            )
        };
        let (mut layout, _) = open("runs.jsonl", String::from_iter((0..count).map(run)));
        let file = export(&layout, Format::Jsonl, None);
        assert!(!file.contains("rank") && export(&open("again.jsonl", &file).0, Format::Jsonl, None) == file);
        let values = (0..count).map(|it| (format!("P{it}.x2"), Value::Number(2_000_000))).collect();
        layout.author(Writer::from_random(5), 0, &Request::Set { values }).unwrap();
        let problems = loft_piping::LayoutPiping::problems(&layout);
        assert_eq!(problems.iter().filter(|it| it.kind == loft_piping::ProblemKind::Order).count(), count);
    }
}
