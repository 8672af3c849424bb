//! Part lists as spreadsheets save them.

use super::*;

fn plant() -> Layout {
    let lines = r#"{"shape":"V1","kind":"valve","label":"Old","part":"00123"}
        {"shape":"Rør 1","kind":"pipe","bore":50}
        {"shape":"Lid","kind":"text"}
        {"constraint":"c","eq":"Lid.label := \"PN \" & V1.part"}"#;
    open("plant.jsonl", lines).0
}

#[test]
fn every_dialect_gives_the_same_result() {
    let commas = "id,label,part,bore\nV1,\"Kühler, 2\"\" €\",K-1,\nRør 1,,,60.3\n";
    let semicolons = "ID;Description;Part No.;Bore (mm)\r\nV1;\"Kühler, 2\"\" €\";K-1;\r\nRør 1;;;60,3\r\n";
    let tabs = "Tag\tLabel\tPart number\tBore\r\n V1 \tKühler, 2\" €\t K-1\r\nRør 1\t\t\t60,30 mm\r\n";
    let utf16 =
        |text: &str, bytes: fn(u16) -> [u8; 2]| text.encode_utf16().flat_map(bytes).collect::<Vec<u8>>();
    let files: [Vec<u8>; 9] = [
        commas.into(),
        format!("\u{feff}{commas}").into(),
        commas.replace('\n', "\r").into(),
        commas.replace("60.3", "\"60,3\"").replace('\n', "\n\n,,,\n").into(),
        format!("{commas}{commas}").into(),
        semicolons.into(),
        format!("\u{feff}sep=;\r\nHull 512, parts, rev. B;;;\r\n;;;\r\n\r\n{semicolons}").into(),
        utf16(&format!("\u{feff}{tabs}"), u16::to_le_bytes),
        utf16(&format!("\u{feff}{tabs}"), u16::to_be_bytes),
    ];
    let named = [
        (encoding_rs::WINDOWS_1252.encode(semicolons).0.into(), "windows-1252".parse().unwrap()),
        (utf16(tabs, u16::to_le_bytes), "utf-16le".parse().unwrap()),
    ];
    let files = files.map(|file| (file, ImportOptions::default().encoding));
    for (index, (file, encoding)) in files.into_iter().chain(named).enumerate() {
        let (mut layout, options) = (plant(), ImportOptions { encoding, ..ImportOptions::default() });
        let report = import_with(&mut layout, "parts.txt", &file, options).unwrap();
        assert_eq!((report.updated, report.notes.len()), (Some(3), 0), "file {index}");
        assert_eq!([text(&layout, "V1.label"), text(&layout, "Lid.label")], ["Kühler, 2\" €", "PN K-1"]);
        assert_eq!(numbers(&layout, "Rør 1", ["bore"]), [60.3]);
    }
}

#[test]
fn a_list_that_cannot_be_trusted_changes_nothing_and_says_why() {
    let files = [
        ("id,part\r\nV1,A\r\n\r\nV1,B\r\n", "line 4: V1 has a different part on line 2"),
        ("id,label\nV1,\"2 inch\nLid,x\n", "line 2: a cell opens a quote"),
        ("id,label\nV1,\"2 inch\nLid,\"x\"\n", "line 2: a cell opens a quote"),
        ("id,bore\nRør 1,60,3\n", "line 2: the row has 3 cells under 2 headings"),
        ("id,label,part\nV1,Valve, gate,\n", "line 2: the row has 4 cells under 3 headings"),
        ("id,label,part,\nV1,Valve, gate,KW-7\n", "line 2: the row has 4 cells under 3 headings"),
        ("id,label,part\nV1,A,B\n\nid,part,label\nLid,C,D\n", "line 4: a second table starts here"),
        ("id,part\nA,K-9\n,\nSteels,\nItem,Material\nV1,316L\n", "line 5: a second table starts here"),
        ("id,part\nA,K-9\nTag No.,Material\nV1,316L\n", "line 3: a second table starts here"),
        ("Tag,Part No\nV1,K-9\n\nLine,System\nRør 1,ballast\n", "line 4: a second table starts here"),
        ("Tag;Part No\nV1;K-9\nLid,K-3\n", "line 3: the row has ',' between its cells"),
        ("id,part\nA,K-9\n\nTag,Material\nV1,316L\n", "line 4: a second table starts here"),
        ("\u{feff}id,part\nA,K-9\n\u{feff}id,material\nV1,316L\n", "line 3: a second table starts here"),
        ("id, label, part\nV1, \"Sea chest\", \"K-2\"\n", "line 2: the quotes of"),
        ("id, label, part\nV1, \"Valve, gate\"\n", "line 2: the quotes of"),
        ("id,label\nV1,\"A\" deck valve\n", "line 2: the quotes of"),
        ("id,label\nV1,A\nid,weight\nLid,12\n", "line 3: a second table starts here"),
        ("id\tbore\nRør 1\t1.200\n", "line 2: the bore 1.200 could have"),
        ("id;bore\nRør 1;1,200\nP2;60.3\n", "line 2: the bore 1,200 could have"),
        ("id,bore\nRør 1,\"1,2.5\"\n", "line 2: the bore 1,2.5 is not a length"),
        ("id;bore\nRør 1;1.200\n", "line 2: the bore 1.200 could have a decimal point"),
        ("id,bore\nRør 1,\"1,200\"\n", "line 2: the bore 1,200 could have"),
        ("id,bore\nRør 1,2'\n", "line 2: the bore 2' is not a length"),
        ("id,bore\nRør 1,2''\n", "line 2: the bore 2'' is not a length"),
        ("id,bore\nRør 1,2 5\n", "line 2: the bore 2 5 is not a length"),
        ("id,label,part\nV1,Gate,A\nV2,\",B\nV3,\",C\n", "line 3: a ditto mark"),
        ("id;part;label\r\nV2;B;\"\r\nV3;C;\"\r\n", "line 2: a ditto mark"),
        (
            "id,label,part\nV1,\"2 inch,A\nLid,3\",B\n",
            "line 2: a cell opens a quote (\") that takes in the row of Lid",
        ),
        ("Sizes in inches\nid,bore\nRør 1,2\n", "line 1: lengths must be in millimetres"),
        ("id,bore\n,in\nRør 1,2\n", "line 2: lengths must be in millimetres"),
        ("id,bore\nRør 1,2\n1) All sizes in inches\n", "line 3: lengths must be in millimetres"),
        ("id,attribute:field_welds\nRør 1,\"1200, 2400\"\n", "line 2: the field weld “1200, 2400” is not"),
        ("id;attribute:field_welds\nRør 1;1200,2400\n", "line 2: the field weld “1200,2400” is not"),
        ("id;attribute:field_welds\nRør 1;1.200\n", "line 2: the field_welds 1.200 could have"),
        ("id,part,as_exported\nV1,A,L12\n", "line 2: the as_exported cell has been changed"),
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
    let file = "id,label,part,price\nV1,\"two\r\nlines\",123,5\nV2,x,,\nLid,Mine,1.23457E+14,\n,Total,,5\n";
    let report = import(&mut layout, "parts.csv", file).unwrap();
    assert_eq!(
        [text(&layout, "V1.label"), text(&layout, "V1.part"), text(&layout, "Lid.label")],
        ["two\nlines", "00123", "PN 00123"]
    );
    let examples: Vec<String> = report.notes.iter().map(|note| note.examples.join(", ")).collect();
    assert_eq!(
        examples,
        ["line 6", "price", "V1.part on line 2, Lid.part on line 5", "V2 on line 4", "Lid.label on line 5"]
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

#[test]
fn a_list_that_is_not_unicode_needs_its_encoding_named() {
    for (name, label) in
        [("windows-1252", "Kühler"), ("cp1250", "Zawór główny"), ("shift_jis", "海水"), ("utf-16le", "Ø")]
    {
        let list = format!("id;label\r\nV1;{label}\r\n");
        let file: Vec<u8> = match name {
            "utf-16le" => list.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            _ => encoding_rs::Encoding::for_label(name.as_bytes()).unwrap().encode(&list).0.into(),
        };
        let mut layout = plant();
        assert!(import(&mut layout, "parts.csv", &file).unwrap_err().contains("name its encoding"), "{name}");
        let options = ImportOptions { encoding: name.parse().unwrap(), ..ImportOptions::default() };
        import_with(&mut layout, "parts.csv", &file, options).unwrap();
        assert_eq!(text(&layout, "V1.label"), label);
    }
}

#[test]
fn a_bore_is_read_only_in_millimetres_and_above_zero() {
    for unit in ["(\")", "\"", "''", "[in]", "(inch)", "″", "(”)", "(')", "(cm)", "m", "(%)"] {
        let report = import(&mut plant(), "parts.csv", format!("id,Bore {unit}\nRør 1,2\n")).unwrap();
        assert!(
            report.updated == Some(0) && note(&report, "columns that were not").ends_with(unit),
            "{unit}"
        );
    }
    for bore in ["-50", "0", "−0.5"] {
        let report = import(&mut plant(), "parts.csv", format!("id,bore\nRør 1,{bore}\n")).unwrap();
        assert!(report.updated == Some(0) && report.notes[0].text.ends_with("more than 0"), "{bore}");
    }
    for bore in ["1 200", "1'200", "1\u{a0}200,0 mm"] {
        let mut layout = plant();
        import(&mut layout, "parts.csv", format!("id;Bore [mm]:\nRør 1;{bore}\n")).unwrap();
        assert_eq!(numbers(&layout, "Rør 1", ["bore"]), [1200.0]);
    }
}

#[test]
fn beside_a_column_of_part_numbers_part_is_not_one() {
    for heading in ["Part No", "PART NUMBER", "Part #", "Part-Nr.", "Part №", "Part N°", "Part code"] {
        let mut layout = plant();
        let report =
            import(&mut layout, "parts.csv", format!("id,part,{heading}\nV1,Gate valve,KW-1\n")).unwrap();
        assert_eq!((&*text(&layout, "V1.part"), &*report.notes[0].examples[0]), ("KW-1", "part"));
    }
}

/// The part number after a list gives another, and whether that was reported.
fn after(old: &str, cell: &str) -> (String, bool) {
    let (mut layout, _) = open("a.jsonl", format!(r#"{{"shape":"V","kind":"valve","part":{old:?}}}"#));
    let report =
        import(&mut layout, "parts.csv", format!("id\tpart\nV\t\"{}\"\n", cell.replace('"', "\"\"")))
            .unwrap();
    (text(&layout, "V.part"), !report.notes.is_empty())
}

#[test]
fn what_a_spreadsheet_makes_of_a_value_does_not_replace_it() {
    let pairs = "10-12>12-Oct|3/4>04-Mar|3/4>03. Apr|10-12>10.des|10-12>10/12/2027|10-12>2027-10-12|10-12>12.10.27|\
        10-12>46672|3/4>46450|1-2-3>01/02/2003|2024-01-05>1/5/2024|12-2040>Dec-40|MAR1>01-Mar|SEPT2>2-Sep|1.5>01. Mai|\
        10-12>10月12日|>12-Oct|1:50>01:50:00|1:50>1:50 AM|4711.10>4711.1|4711.10>4711,1|5.0>5|00420>420|420>420.0|+49>49|\
        1234567890123456789>1234567890123450000|1234567890123456>1234567890123450|>1234567890123450000|\
        1234567890123456789>1234567890123456800|0.123456789012>0.123456789|12E3>12000|12E3>1.20E+04|1234567>1,234,567|\
        1.250>1250|(123)>-123|10%>0.1|10%>10.00%|1 1/2>1.5|true>TRUE|A>#####|A>#NAVN?|A>#HIÁNYZIK|A>#Н/Д|A>#¡REF!|10 A>10:00 AM|5P>17:00|A>Err:502|A>\"|A>〃|główny>g?ówny|Kühler>KÃ¼hler";
    for (old, cell) in pairs.split('|').filter_map(|pair| pair.split_once('>')) {
        assert_eq!(after(old, cell), (old.into(), true), "{cell}");
    }
}

#[test]
fn nor_does_garbled_text_whatever_else_its_user_has_changed() {
    let garbled = [
        ("", "KÃ¸l"),
        ("Køl", "KÃ¸l 2 på dæk"),
        ("A", "5 â€“ 6 bar"),
        ("główny", "gÅ‚owny 2"),
        ("główny", "g?ówny 2"),
        ("A", "K\u{fffd}l"),
    ];
    for (old, cell) in garbled {
        assert_eq!(after(old, cell), (old.into(), true), "{cell}");
    }
    for (old, cell) in [("A", "Ø½"), ("A", "”PÅ”"), ("A", "SÃO"), ("Køl", "Køl?"), ("KÃ¸l", "KÃ¸l 2")]
    {
        assert_eq!(after(old, cell), (cell.into(), false));
    }
}

#[test]
fn nor_does_a_truth_in_another_language_or_any_ditto_mark() {
    let truths =
        [("true", "WAHR"), ("False", "FALSCH"), ("TRUE", "VRAI"), ("wahr", "WAHR"), ("fałsz", "FALSE")];
    let dittos =
        ["-||-", "- || -", "–„–", "--\"--", "— ” —", "-''-", "-,,-", "-//-", "-II-", "||", "»", "Idem"];
    for (old, cell) in truths.into_iter().chain(dittos.map(|cell| ("A", cell))) {
        assert_eq!(after(old, cell), (old.into(), true), "{cell}");
    }
    for (old, cell) in
        [("true", "FALSCH"), ("A", "WAHR"), ("true", "wahr"), ("I", "II"), ("A", "-"), ("A", "2\"")]
    {
        assert_eq!(after(old, cell), (cell.into(), false), "{cell}");
    }
}

#[test]
fn what_a_person_makes_of_a_value_does() {
    let pairs = "10-12>10-13|10-12>12-10|10-12>10-12-3|10-12-5>10-12-6|3/4>1/2|420>00420|4711.1>4711.10|4711.10>4711.11|\
        1234567890123456789>1234567890123456788|123456789012345>123456789012346|123456789>123456780|A>DEC-10|A>46672|\
        4711.10>46672|1:50>1:100|A>2027-01-05|A>1234567890123450|1.2.3>1.2.4|1-2-3>3-2-1|Kühler>Kuehler|A>Why?|A>#2?|A>#KW-12|4711-10>4711-10-20|10>100";
    for (old, cell) in pairs.split('|').filter_map(|pair| pair.split_once('>')) {
        assert_eq!(after(old, cell), (cell.into(), false), "{old}");
    }
    assert_eq!(after("A", "=\"00420\""), ("00420".into(), false));
}

fn pipes(eq: &str, bores: &[f64]) -> Layout {
    let pipe = |(index, bore)| format!("{{\"shape\":\"P{index}\",\"kind\":\"pipe\",\"bore\":{bore}}}\n");
    let pipes: String = bores.iter().enumerate().map(pipe).collect();
    open("pipes.jsonl", format!(r#"{pipes}{{"constraint":"tie","eq":"{eq}"}}"#)).0
}

#[test]
fn tied_bores_are_written_only_if_the_solved_layout_has_them_all() {
    let (half, sum) = ("P1.bore = P0.bore / 2", "P2.bore = P0.bore + P1.bore");
    let cases: [(&str, &str, [f64; 3], &str); 7] = [
        (half, "100 60", [80.0, 40.0, 120.0], "left as they are, since they are tied"),
        (half, "100 50", [100.0, 50.0, 120.0], ""),
        (half, "100", [100.0, 50.0, 120.0], "other bores that follow"),
        (sum, "90 50 130", [80.0, 40.0, 120.0], "left as they are, since they are tied"),
        (sum, "90 50 140", [90.0, 50.0, 140.0], ""),
        ("P1.bore = P0.bore - 40", "25", [80.0, 40.0, 120.0], "left as they are, since a bore that follows"),
        (
            "P1.bore := P0.bore - 40",
            "25 40 7",
            [80.0, 40.0, 7.0],
            "left as they are, since a bore that follows",
        ),
    ];
    for (eq, cells, bores, said) in cases {
        let mut layout = pipes(eq, &[80.0, 40.0, 120.0]);
        let rows: String =
            cells.split(' ').enumerate().map(|(row, cell)| format!("P{row},{cell}\n")).collect();
        let report = import(&mut layout, "parts.csv", format!("id,bore\n{rows}")).unwrap();
        assert_eq!(["P0", "P1", "P2"].map(|it| numbers(&layout, it, ["bore"])[0]), bores, "{eq}: {cells}");
        assert_eq!(note(&report, said).is_empty(), said.is_empty(), "{eq}: {cells}: {report:?}");
    }
}

#[test]
fn what_a_spreadsheet_makes_of_a_bore_does_not_replace_it() {
    for (old, cell) in
        [(21.3, "46467"), (21.3, "21. Mrz"), (21.3, "21.03.2027"), (114.3, "1143"), (60.325, "60325")]
    {
        let mut layout = pipes("P0.x1 = P0.x2", &[old]);
        let report = import(&mut layout, "parts.csv", format!("id;bore\nP0;{cell}\n")).unwrap();
        assert!(numbers(&layout, "P0", ["bore"]) == [old] && report.notes.len() == 1, "{cell}");
    }
}

#[test]
fn overwriting_writes_no_cell_that_only_a_spreadsheet_has_changed() {
    let valves = |part: &str| {
        let valve = |id, part| format!("{{\"shape\":\"{id}\",\"kind\":\"valve\",\"part\":\"{part}\"}}\n");
        open("valves.jsonl", valve("1.1", part) + &valve("1.10", "KW-10")).0
    };
    let cases = [
        ("00420", "420", "new"),
        ("4711.10", "4711.1", "new"),
        ("1.4404", "14.404", "new"),
        ("100.2000", "1.002.000", "new"),
        ("10-12", "46672", "new"),
        ("420", "421", "421"),
    ];
    for (old, cell, after) in cases {
        let saved =
            export(&valves(old), Format::Csv, None).replace(&format!(",{old},"), &format!(",{cell},"));
        let (mut layout, options) =
            (valves("new"), ImportOptions { overwrite: true, ..ImportOptions::default() });
        let saved = saved.replace("\n1.10,", "\n1.1,");
        let report = import_with(&mut layout, "parts.csv", saved.as_bytes(), options).unwrap();
        assert_eq!(text(&layout, "'1.1'.part"), after, "{old}");
        assert!(note(&report, "rows left out").ends_with("1.1 on line 3"));
    }
}

#[test]
fn pn_may_be_a_pressure_rating() {
    let mut layout = plant();
    let report = import(&mut layout, "parts.csv", "Tag;DN;PN\nV1;50;16\n").unwrap();
    assert!(
        report.updated == Some(0) && note(&report, "columns that were not read, since PN").ends_with("PN")
    );
    assert_eq!(import(&mut layout, "parts.csv", "Tag;P/N\nV1;16\n").unwrap().updated, Some(1));
}

#[test]
fn any_label_comes_back_from_an_export_and_is_no_formula_however_that_is_split() {
    let pieces = ["", "=1", "-", "'", "\"", ";", ",", "\t", "\n", "\r\n", " ", "\0", "V2"];
    let triples =
        pieces.iter().flat_map(|a| pieces.iter().flat_map(move |b| pieces.map(|c| [a, b, c].concat())));
    for label in triples {
        let first = serde_json::json!({"shape": "V1", "kind": "valve", "label": label});
        let (mut layout, _) = open("a.jsonl", format!("{first}\n{}", r#"{"shape":"V2","kind":"valve"}"#));
        let file = export(&layout, Format::Csv, None);
        let report =
            import(&mut layout, "parts.csv", &file).unwrap_or_else(|error| panic!("{label:?}: {error}"));
        assert!(report.updated == Some(0) && report.notes.is_empty(), "{label:?}: {report:?}");
        for separator in *b",;\t" {
            let mut reader =
                csv::ReaderBuilder::new().flexible(true).delimiter(separator).from_reader(file.as_bytes());
            let is_formula = |cell: &str| cell.trim_start().starts_with(['=', '-']);
            assert!(!reader.records().any(|row| row.unwrap().iter().any(is_formula)), "{label:?}");
        }
    }
}

#[test]
fn a_new_label_may_have_a_line_that_starts_with_an_id() {
    let mut layout = plant();
    let file = export(&layout, Format::Csv, None).replace(",Old,", ",\"Open after\nLid, V2\",");
    assert_eq!(import(&mut layout, "parts.csv", file).unwrap().updated, Some(1));
}

#[test]
fn a_shape_that_is_named_like_a_heading_hides_no_second_table() {
    let mut layout = plant();
    import(&mut layout, "more.jsonl", r#"{"shape":"Tag","kind":"box"}"#).unwrap();
    let refusal = import(&mut layout, "parts.csv", "id,part\nTag,Material\nV1,316L\n").unwrap_err();
    assert!(refusal.to_string().contains("line 2: a second table"), "{refusal}");
    import(&mut layout, "parts.csv", "id,part\n=\"Tag\",K-7\n").unwrap();
    let exported = export(&layout, Format::Csv, None).replace("K-7", "K-8");
    import(&mut layout, "parts.csv", exported).unwrap();
    assert_eq!(["Tag.part", "V1.part"].map(|it| text(&layout, it)), ["K-8", "00123"]);
}

#[test]
fn an_attributes_name_in_an_unknown_row_starts_a_table_only_after_a_gap() {
    let mut layout = open("plant.jsonl", r#"{"shape":"V1","kind":"valve","insulation":"wool"}"#).0;
    let report = import(&mut layout, "parts.csv", "id,label\nV1,Inlet\nX9,Insulation\n").unwrap();
    assert_eq!(report.updated, Some(1));
    assert!(import(&mut layout, "parts.csv", "id,label\nA,Inlet\n\nLine,Insulation\nV1,foam\n").is_err());
}

#[test]
fn a_cell_that_says_there_is_no_bore_and_a_row_of_units_stop_nothing() {
    for (units, none) in
        [("", "-"), ("", "\u{2013}"), ("", "n/a"), ("", "N.A."), (",,mm\n", ""), ("-,-,[mm]\n", "")]
    {
        let mut layout = plant();
        let file = format!("Tag,Part No,Bore\n{units}V1,BP-20,{none}\nRør 1,PP-76,76.1\n");
        let report = import(&mut layout, "parts.csv", &file).unwrap();
        assert_eq!((report.updated, report.notes.len()), (Some(3), 1), "{file}");
        import(&mut layout, "parts.csv", format!("id,bore,label\nRør 1,{none},Main\n")).unwrap();
        assert_eq!(numbers(&layout, "Rør 1", ["bore"]), [76.1]);
        assert_eq!(["V1.part", "'Rør 1'.label"].map(|it| text(&layout, it)), ["BP-20", "Main"]);
    }
}

#[test]
fn a_list_of_ids_and_one_further_attribute_is_read_under_any_heading_of_ids() {
    let ship = || open("plant.jsonl", r#"{"shape":"V1","kind":"valve","material":"bronze"}"#).0;
    for headings in ["Tag,Material", "ID,MATERIAL", "Hull 12\nItem,material"] {
        let mut layout = ship();
        import(&mut layout, "parts.csv", format!("{headings}\nV1,316L\n")).unwrap();
        assert_eq!(text(&layout, "V1.material"), "316L");
    }
    let refusal = import(&mut ship(), "parts.csv", "Tag,price\nV1,12\n").unwrap_err();
    assert!(refusal.contains("head it `attribute:price`"), "{refusal}");
}

#[test]
fn rows_under_headings_that_mean_nothing_to_loft_are_offered_and_not_written() {
    for between in [
        "Deck 2,Coating\n",
        "B12,Coat 1\n",
        "\nLine,Coating\n",
        "Line,Coating\n",
        ",\nCoats\nLine 2,Coat 1\n",
        "\n\nP/2,Coat\n",
        ",Coating\n",
    ] {
        for end in ["\n", "\r\n", "\r"] {
            let (mut layout, file) =
                (plant(), format!("id,part\nRør 1,K-9\n{between}V1,epoxy\nRør 1,zinc\n"));
            let report = import(&mut layout, "parts.csv", file.replace('\n', end)).unwrap();
            assert_eq!((report.updated, report.offers.len()), (Some(1), 2), "{file}");
            assert_eq!(["'Rør 1'.part", "V1.part"].map(|it| text(&layout, it)), ["K-9", "00123"]);
        }
    }
    for end in ["\n", "\r\n", "\r"] {
        let file = "id,part\nRør 1,\"K\n9\"\nV7,K-2\nV1,K-3\n".replace('\n', end);
        assert_eq!(import(&mut plant(), "parts.csv", file).unwrap().updated, Some(2), "a missing shape");
    }
}

#[test]
fn field_welds_are_cut_where_a_list_means_them() {
    use super::fabrication::{cuts, piping, problems, set};
    let cut = |old: Option<i64>, heading: &str, cell: &str| {
        let mut layout = piping(&[([0; 3], [3000, 0, 0], 50)]);
        old.into_iter().for_each(|it| _ = set(&mut layout, serde_json::json!({"A.field_welds": it})));
        import(&mut layout, "parts.csv", format!("id;{heading}\nA;{cell}\n")).unwrap();
        assert_eq!(problems(&layout), [""; 0], "{heading}: {cell}");
        cuts(&layout).join(", ")
    };
    for heading in [": field_welds", ":field_welds ", " : Field_Welds", ":field welds"] {
        assert_eq!(cut(None, &format!("Attribute{heading}"), "1200"), "A 1199 weld, A weld 1799");
    }
    for old in [None, Some(700)] {
        for (cell, pieces) in [
            ("1 200", "A 1199 weld, A weld 1799"),
            ("1200 mm", "A 1199 weld, A weld 1799"),
            ("500,5", "A 499.5 weld, A weld 2498.5"),
            ("\"500,5; −1 000\"", "A 499.5 weld, A weld 1497.5 weld, A weld 999"),
        ] {
            assert_eq!(cut(old, "attribute:field_welds", cell), pieces);
        }
    }
    assert_eq!(cut(None, "attribute:field_welds", "n/a"), "A 3000");
}

#[test]
fn a_unit_of_lengths_or_quantities_says_nothing_of_bores() {
    let updated = |title: &str| {
        import(&mut plant(), "parts.csv", format!("{title}\nid,bore,Length\nRør 1,65,3\n"))
            .map(|it| it.updated)
    };
    for title in ["Pipe list. Lengths in m", "Pipe lengths (m)", "Quantities in metres", "Weight per metre"] {
        assert_eq!(updated(title), Ok(Some(1)), "{title}");
    }
    for title in ["NPS in inches", "Bores and lengths in inches", "Lengths in feet; bores in inches"] {
        assert!(updated(title).is_err(), "{title}");
    }
}

#[test]
fn a_missing_shape_with_a_part_number_like_the_others_starts_no_table() {
    let list = "id,part\nRør 1,KW-100\nF7,KW-23\nV1,KW-417\n";
    assert_eq!(import(&mut plant(), "parts.csv", list).unwrap().updated, Some(2));
}
