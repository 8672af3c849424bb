//! Edits, layout files and events, against literal text.

use loft_authoring::Authoring;
use loft_formats::{
    Lines, MAX_BATCH_DEPTH, MAX_LINE_BYTES, edit_json, event, parse_edit, read_layout, write_layout,
};
use loft_layout::{Layout, Refusal, Request, Value, Writer};

const FILE: &str = r#"{"shape":"V1","kind":"valve","x":0.001,"y":-7,"w":120,"h":80,"label":"Sea \"chest\" å","mass":3}
{"shape":"P-1's","kind":"pipe","x1":5,"y1":40,"x2":900,"y2":40,"bore":50}
{"shape":"T","kind":"text","note":"1"}
{"constraint":"c1","eq":"'P-1''s'.x1 = V1.right"}
{"constraint":"c2","eq":"T.x = (V1.x + 'P-1''s'.x2) / 3","adjust":["T.x","'P-1''s'.x2"]}
{"constraint":"c3","eq":"T.label := \"PN \" & V1.label"}
{"constraint":"c4","eq":"T.w := V1.w / T.h"}
"#;

fn author(layout: &mut Layout, request: &Request) -> Result<(), Refusal> {
    layout.author(Writer::from_random(1), 1, request).map(drop)
}

fn import(file: &[u8]) -> Layout {
    let mut layout = Layout::new();
    author(&mut layout, &Request::Batch(read_layout(file).unwrap().edits)).unwrap();
    layout
}

fn export(layout: &Layout) -> String {
    let mut file = Vec::new();
    write_layout(layout, &mut file).unwrap();
    String::from_utf8(file).unwrap()
}

#[test]
fn every_edit_is_written_as_it_was_read() {
    for text in [
        r#"{"op":"create","shape":"V2","kind":"box","x":0,"y":200.5,"label":"a\nb"}"#,
        r#"{"op":"set","values":{"V1.x":-999999999.999,"V1.label":"Inlet"}}"#,
        r#"{"op":"move","shapes":["V1","P7"],"dx":5,"dy":0}"#,
        r#"{"op":"define","constraint":"c9","eq":"V2.x = V1.right + 50","adjust":["V2.x"]}"#,
        r#"{"op":"batch","edits":[{"op":"remove","constraint":"c1"},{"op":"delete","shape":"V2"}]}"#,
    ] {
        assert_eq!(edit_json(&parse_edit(text).unwrap()), text);
    }
}

#[test]
fn numbers_are_exact_and_round_to_the_nearest_micrometre() {
    for (text, um) in
        [("0.30000000000000004", 300), ("1.0006", 1001), ("-1.0004", -1000), ("1.5E3", 1_500_000)]
    {
        let edit = parse_edit(&format!(r#"{{"id":1,"op":"set","values":{{"A.x": {text} }}}}"#));
        assert_eq!(edit, Ok(Request::Set { values: vec![("A.x".into(), Value::Number(um))] }));
    }
}

#[test]
fn a_bad_edit_is_answered_with_the_place_and_the_cause() {
    for (text, cause) in [
        ("[1]", "expected a JSON object"),
        (r#"{"op":"set",}"#, "not valid JSON at column 13: trailing comma"),
        (r#"{"op":"paint"}"#, r#"unknown op "paint""#),
        (r#"{"op":"delete"}"#, r#""shape" is missing"#),
        (r#"{"op":"delete","shape":"A","shape":"B"}"#, r#""shape" appears twice"#),
        (r#"{"op":"move","shapes":["A"],"dx":"5"}"#, r#""dx" must be a number, not "5""#),
        (r#"{"op":"move","shapes":["A"],"xd":5}"#, r#"unknown field "xd""#),
        (
            r#"{"op":"set","values":{"A.dn":{"absent":false}}}"#,
            r#""A.dn" must be a number or valid text, not {"absent":false}"#,
        ),
        (r#"{"op":"set","values":{"A.x":null}}"#, r#""A.x" must be a number or text, not null"#),
        (
            r#"{"op":"batch","edits":[{"op":"remove","constraint":7}]}"#,
            r#"edits[0]: "constraint" must be text, not 7"#,
        ),
    ] {
        assert_eq!(parse_edit(text).unwrap_err().to_string(), cause);
    }
}

#[test]
fn nesting_is_limited_and_costs_no_stack() {
    let nested = |depth| r#"{"op":"batch","edits":["#.repeat(depth) + &"]}".repeat(depth);
    assert!(parse_edit(&nested(MAX_BATCH_DEPTH)).is_ok());
    assert!(parse_edit(&nested(200_000)).unwrap_err().cause.contains("nest more than"));
}

#[test]
fn reading_goes_on_after_a_line_that_is_too_long_or_not_text() {
    let input = [&vec![b'x'; MAX_LINE_BYTES + 5][..], b"\n\xff\n\nlast"].concat();
    let mut lines = Lines::new(&input[..]);
    assert!(matches!(lines.next_line(), Ok(Some((1, Err(error)))) if error.cause.contains("64 MiB")));
    assert!(matches!(lines.next_line(), Ok(Some((2, Err(error)))) if error.cause.contains("UTF-8")));
    assert_eq!(lines.next_line().unwrap(), Some((4, Ok("last"))));
    assert_eq!(lines.next_line().unwrap(), None);
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let windows = format!("\u{feff}{}", FILE.replace('\n', "\r\n \r\n"));
    assert_eq!(read_layout(windows.as_bytes()).unwrap().edits, read_layout(FILE.as_bytes()).unwrap().edits);
    let error = read_layout(format!("{windows}{{}}").as_bytes()).unwrap_err();
    assert_eq!(error.to_string(), r#"line 15: the object has no "shape", "constraint" or "check""#);
}

#[test]
fn an_export_imports_to_the_same_export_whichever_way_constraints_flow() {
    let mut layout = import(FILE.as_bytes());
    assert_eq!(layout.get("'P-1''s'.x1"), Some(Value::Number(120_001)));
    author(&mut layout, &parse_edit(r#"{"op":"set","values":{"T.x":0.001,"'P-1''s'.x1":7}}"#).unwrap())
        .unwrap();
    let exported = export(&layout);
    assert!(exported.contains(r#""w":null"#) && exported.contains(r#""computes":"V1.x""#), "{exported}");
    assert_eq!(export(&import(exported.as_bytes())), exported);
}

#[test]
fn events_have_their_documented_fields() {
    let mut layout = import(FILE.as_bytes());
    let attributes = ["V1.x", "T.w", "Nope.x", "V1.x"].map(String::from);
    assert_eq!(
        event::values(&layout, &attributes, Some("[1]")).finish(),
        r#"{"event":"values","id":[1],"values":{"V1.x":0.001,"T.w":null,"Nope.x":null}}"#
    );
    let cycle = parse_edit(r#"{"op":"define","constraint":"c9","eq":"V1.x = 'P-1''s'.x1"}"#).unwrap();
    let refused = event::refused(&author(&mut layout, &cycle).unwrap_err(), None).finish();
    let start = r#"{"event":"refused","constraint":"c9","accepted":false,"reason":"cycle","with":["c1"],"#;
    assert!(refused.starts_with(start), "{refused}");
}
