//! Which shape a list's row is for, and the cells that its user decides on.

use loft_authoring::Authoring;
use loft_exchange::{Choices, Format, ImportOptions, Incoming, Report};
use loft_layout::{Layout, Writer};

use crate::{export, import, note, numbers, open, text};

fn edit(layout: &mut Layout, writer: u64, json: &str) -> loft_layout::Edit {
    layout.author(Writer::from_random(writer), 5, &loft_formats::parse_edit(json).unwrap()).unwrap().edit
}

fn choose(layout: &mut Layout, list: &str, take: &str, leave: &str) -> Result<Report, String> {
    let choices = Choices { take: take.parse()?, leave: leave.parse()? };
    let file = Incoming::read("parts.csv".as_ref(), 0, list.as_bytes(), ImportOptions::default()).unwrap();
    file.choosing(choices).plan(layout).and_then(|plan| plan.apply(layout)).map_err(|error| error.to_string())
}

fn offered(report: &Report) -> Vec<String> {
    report.offers.iter().map(|it| format!("{} {}", it.change.cell, it.change.to)).collect()
}

#[test]
fn a_row_follows_its_shape_to_a_new_id_and_never_goes_to_a_namesake() {
    let create = |part: &str| format!(r#"{{"op":"create","shape":"V9","kind":"valve","part":"{part}"}}"#);
    let mut layout = Layout::new();
    edit(&mut layout, 7, &create("first"));
    layout.apply(&edit(&mut Layout::new(), 8, &create("second")));
    layout.solve();
    let list = export(&layout, Format::Csv, None).replace("first", "KW-1").replace("second", "KW-2");
    edit(&mut layout, 7, r#"{"op":"delete","shape":"V9"}"#);
    let report = import(&mut layout, "parts.csv", &list).unwrap();
    assert_eq!(text(&layout, "V9.part"), "KW-2");
    assert!(note(&report, "rows left out, since the shape that was exported").contains("V9 on line"));

    edit(&mut layout, 7, r#"{"op":"delete","shape":"V9"}"#);
    edit(&mut layout, 7, &create("first"));
    assert_eq!(import(&mut layout, "parts.csv", &list).unwrap().updated, Some(0));
}

#[test]
fn in_a_layout_that_never_had_its_shape_a_row_goes_by_id_and_kind() {
    let mut layout = Layout::new();
    edit(&mut layout, 7, r#"{"op":"create","shape":"V9","kind":"valve","part":"old"}"#);
    let list = export(&layout, Format::Csv, None).replace("old", "new");
    for (kind, after) in [("valve", "new"), ("pump", "old")] {
        let (mut other, _) = open("a.jsonl", format!(r#"{{"shape":"V9","kind":"{kind}","part":"old"}}"#));
        import(&mut other, "parts.csv", &list).unwrap();
        assert_eq!(text(&other, "V9.part"), after);
    }
}

#[test]
fn what_a_spreadsheet_may_have_done_is_offered_and_written_only_if_taken() {
    let cases =
        [(".5", "0.5"), (",5", "0.5"), ("-.5", "-0.5"), ("100-", "-100"), ("-$5", "-5"), ("a", "#N/A")];
    for (old, cell) in cases {
        let (mut layout, _) = open("a.jsonl", format!(r#"{{"shape":"V","kind":"valve","part":"{old}"}}"#));
        let list = format!("id;part\nV;{cell}\n");
        let report = choose(&mut layout, &list, "", "").unwrap();
        assert_eq!((offered(&report), text(&layout, "V.part")), (vec![format!("2.part {cell}")], old.into()));
        choose(&mut layout, &list, "2.part", "").unwrap();
        assert_eq!(text(&layout, "V.part"), cell);
    }
    let (mut layout, _) = open("a.jsonl", r#"{"shape":"P","kind":"pipe","x2":9,"bore":2.5}"#);
    let list = "id,bore,label\nP,25,Main\n";
    assert_eq!(offered(&choose(&mut layout.clone(), list, "", "").unwrap()), ["2.bore 25"]);
    choose(&mut layout, list, "2.bore", "2.label").unwrap();
    assert_eq!((numbers(&layout, "P", ["bore"]), text(&layout, "P.label")), ([25.0], String::new()));
    assert!(choose(&mut layout, list, "3.bore", "").unwrap_err().contains("no bore here"));
    assert!(choose(&mut layout, list, "P.bore", "").unwrap_err().contains("such as 12.part"));
}

#[test]
fn a_cell_that_is_put_back_after_an_import_is_offered() {
    let (mut layout, _) = open("a.jsonl", r#"{"shape":"P","kind":"pipe","x2":9,"bore":50,"part":"right"}"#);
    let list = export(&layout, Format::Csv, None);
    import(&mut layout, "parts.csv", list.replace(",,,right,50,", ",,slip,wrong,80,")).unwrap();
    let report = choose(&mut layout, &list, "", "").unwrap();
    assert_eq!(offered(&report), ["2.label ", "2.part right", "2.bore 50"]);
    choose(&mut layout, &list, "2.label,2.part,2.bore", "").unwrap();
    assert_eq!(export(&layout, Format::Csv, None), list);
}
