//! Part lists as spreadsheets save them.

use super::*;

fn plant() -> Layout {
    let lines = r#"{"shape":"V1","kind":"valve","label":"Old","part":"00123"}
        {"shape":"Rør 1","kind":"pipe","bore":50}
        {"shape":"Tag","kind":"text"}
        {"constraint":"c","eq":"Tag.label := \"PN \" & V1.part"}"#;
    open("plant.jsonl", lines).0
}

#[test]
fn every_dialect_gives_the_same_result() {
    let commas = "id,label,part,bore\nV1,\"Kühler, 2\"\" €\",K-1,\nRør 1,,,60.3\n";
    let semicolons = "ID;Description;Part No.;Bore (mm)\r\nV1;\"Kühler, 2\"\" €\";K-1;\r\nRør 1;;;60,3\r\n";
    let tabs = "Tag\tLabel\tPart number\tBore\r\n V1 \tKühler, 2\" €\t K-1\r\nRør 1\t\t\t60,30 mm\r\n";
    let utf16 =
        |text: &str, bytes: fn(u16) -> [u8; 2]| text.encode_utf16().flat_map(bytes).collect::<Vec<u8>>();
    let files: [Vec<u8>; 11] = [
        commas.into(),
        format!("\u{feff}{commas}").into(),
        commas.replace('\n', "\r").into(),
        commas.replace("60.3", "\"60,3\"").replace('\n', "\n\n,,,\n").into(),
        format!("{commas}{commas}").into(),
        semicolons.into(),
        format!("\u{feff}sep=;\r\nHull 512, parts, rev. B;;;\r\n;;;\r\n\r\n{semicolons}").into(),
        encoding_rs::WINDOWS_1252.encode(semicolons).0.into(),
        utf16(&format!("\u{feff}{tabs}"), u16::to_le_bytes),
        utf16(&format!("\u{feff}{tabs}"), u16::to_be_bytes),
        utf16(tabs, u16::to_le_bytes),
    ];
    for (index, file) in files.into_iter().enumerate() {
        let mut layout = plant();
        let report = import(&mut layout, "parts.txt", file).unwrap();
        assert_eq!((report.updated, report.notes.len()), (Some(3), usize::from(index == 7)), "file {index}");
        assert_eq!([text(&layout, "V1.label"), text(&layout, "Tag.label")], ["Kühler, 2\" €", "PN K-1"]);
        assert_eq!(numbers(&layout, "Rør 1", ["bore"]), [60.3]);
    }
}

#[test]
fn a_list_that_cannot_be_trusted_changes_nothing_and_says_why() {
    let files = [
        ("id,part\r\nV1,A\r\n\r\nV1,B\r\n", "line 4: V1 has a different part on line 2"),
        ("id,label\nV1,\"2 inch\nTag,x\n", "line 2: a cell opens a quote"),
        ("id,label\nV1,\"2 inch\nTag,\"x\"\n", "line 2: a cell opens a quote"),
        ("id,bore\nRør 1,60,3\n", "line 2: the row has 3 cells under 2 headings"),
        ("id,bore\nRør 1,\"1,2.5\"\n", "line 2: the bore 1,2.5 is not a length"),
        ("id;bore\nRør 1;1.200\n", "line 2: the bore 1.200 could have a decimal point"),
        ("id,bore\nRør 1,\"1,200\"\n", "line 2: the bore 1,200 could have"),
        ("id,bore\nRør 1,DN50\n", "line 2: the bore DN50 is not a length"),
        ("Title\nPos;Benennung\n1;x\n", "likeliest row here is: Pos | Benennung"),
        ("id,part,Part\nV1,A,B\n", "line 1: two columns are headed Part"),
        ("id,part\nv9,A\n", "line 2: the layout has no shape v9"),
        (&format!("id,part\nV1,{}\n", "x".repeat(20_000)), "line 2: the part is longer"),
        (&format!("id,part\r\nV1{}\r\n", ",".repeat(2 << 20)), "line 2: the row is longer"),
        (&format!("id,part\nV1,A\n{}", "é".repeat(2 << 20)), "line 3: the row is longer"),
        (&format!("id,part\nV1,{}", "\"\n\",".repeat(1 << 20)), "line 2: the row is longer"),
    ];
    for (file, cause) in files {
        let mut layout = plant();
        let message = import(&mut layout, "parts.csv", file).unwrap_err();
        assert!(message.contains(cause), "{message}");
        assert_eq!(layout.digest(), plant().digest());
    }
}

#[test]
fn what_is_passed_over_is_reported() {
    let mut layout = plant();
    let file = "id,label,part,price\nV1,\"two\r\nlines\",123,5\nV2,x,,\nTag,Mine,1.23457E+14,\n,Total,,5\n";
    let report = import(&mut layout, "parts.csv", file).unwrap();
    assert_eq!(
        [text(&layout, "V1.label"), text(&layout, "V1.part"), text(&layout, "Tag.label")],
        ["two\nlines", "00123", "PN 00123"]
    );
    let examples: Vec<String> = report.notes.iter().map(|note| note.examples.join(", ")).collect();
    assert_eq!(
        examples,
        ["price", "line 6", "V1.part on line 2, Tag.part on line 5", "V2 on line 4", "Tag.label on line 5"]
    );
}

#[test]
fn a_failed_lookup_does_not_replace_a_value() {
    let mut layout = plant();
    let report =
        import(&mut layout, "parts.csv", "id;label;part;bore\nV1;#2;#N/A;\nRør 1;#NV;;#REF!\n").unwrap();
    assert_eq!(["V1.label", "V1.part", "'Rør 1'.label"].map(|it| text(&layout, it)), ["#2", "00123", ""]);
    assert!(note(&report, "left as they are, since their cells").contains("(3): V1.part on line 2"));
    assert_eq!(report.summary(), "updated 1 value");
}
