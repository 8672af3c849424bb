//! Digests, comparisons, snapshots' files and backups.

use loft_authoring::Authoring;
use loft_layout::{Layout, Writer};
use loft_piping::LayoutPiping;
use loft_release::backup::{self, Backup, Manifest};
use loft_release::{Contents, Digest, Vault, accept, changed_on_return, compare, digest_of_file};
use serde_json::{Value, json};

fn edited(mut layout: Layout, edits: &str) -> Layout {
    for line in edits.lines() {
        layout.author(Writer::from_random(7), 1_000, &loft_formats::parse_edit(line).unwrap()).unwrap();
    }
    layout
}

fn sample() -> Layout {
    edited(
        Layout::new(),
        r#"{"op":"create","shape":"V1","kind":"valve","x":10,"w":120,"h":80,"label":"Sjøkiste"}
        {"op":"create","shape":"P1","kind":"pipe","x2":900,"end_open":"a vent"}
        {"op":"create","shape":"T1","kind":"tank"}
        {"op":"define","constraint":"c1","eq":"P1.x1 = V1.right"}
        {"op":"define","constraint":"c2","eq":"T1.y = V1.y"}"#,
    )
}

#[test]
fn a_file_keeps_its_digest_when_saved_on_windows_and_loses_it_for_a_micrometre() {
    let (layout, mut file) = (sample(), Vec::new());
    loft_formats::write_layout(&layout, &mut file).unwrap();
    let (digest, text) = (Contents::of(&layout).digest, String::from_utf8(file).unwrap());
    let of = |text: String| digest_of_file(text.as_bytes()).unwrap();
    assert_eq!(digest.0, *blake3::hash(text.as_bytes()).as_bytes());
    assert_eq!(of(format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))), digest);
    assert_ne!(of(text.replace("900", "900.001")), digest);
    assert_ne!(of(text.lines().skip(1).map(|line| format!("{line}\n")).collect()), digest);
}

#[test]
fn a_return_counts_what_comes_into_a_part_and_what_is_tied_otherwise() {
    let far = r#"{"op":"create","shape":"T2","kind":"tank","block":2}
        {"op":"set","values":{"V1.block":1,"P1.block":1,"T1.block":1}}"#;
    let (release, part) = (edited(sample(), far), "block = 1".parse().unwrap());
    let told = |returning: &str, later: &str| {
        let merged = edited(release.clone(), returning);
        let (ids, added) =
            changed_on_return(&release, Some(&part), Some(merged.clone()), &edited(merged, later));
        (ids.join(" "), added)
    };
    let (into, untie) = (r#"{"op":"set","values":{"T2.block":1}}"#, r#"{"op":"remove","constraint":"c1"}"#);
    assert_eq!([told(into, ""), told(untie, "")], [(String::new(), 1), ("P1 V1".into(), 0)]);
    assert_eq!([told("", into), told("", untie)], [(String::new(), 0), (String::new(), 0)]);
}

#[test]
fn a_layout_with_an_error_value_is_refused_by_name() {
    let layout = edited(sample(), r#"{"op":"define","constraint":"c3","eq":"T1.w := V1.w / T1.h"}"#);
    let unaccepted =
        accept(layout.problems(), &["T1.w", "error:T1.h", "flat:T1.h"].map(Into::into).into()).unwrap_err();
    assert_eq!(Vec::from_iter(unaccepted.iter().map(|it| &it.message)), ["the value of T1.w is an error"]);
    let names = ["error:T1.w", "check:gone", "flat:T1.h"].map(Into::into).into();
    let accepted = accept(layout.problems(), &names).unwrap();
    assert_eq!((accepted.len(), &*accepted[0].name, Contents::of(&layout).problems), (2, "error:T1.w", 2));
}

#[test]
fn any_number_of_problems_can_be_accepted_and_their_record_stays_small() {
    let check = |index| format!(r#"{{"op":"check","check":"k{index}","rule":"V1.x >= 11"}}"#);
    let layout = edited(sample(), &Vec::from_iter((0..5_000).map(check)).join("\n"));
    let names = |count| (0..count).map(|index| format!("k{index}")).collect();
    assert_eq!(accept(layout.problems(), &names(4_999)).unwrap_err()[0].name(), "check:k4999");
    let accepted = accept(layout.problems(), &names(5_000)).unwrap();
    assert_eq!(accepted[0].message, "V1.x >= 11 is out by 1 mm");
    assert!(serde_json::to_vec(&accepted).unwrap().len() < 8 << 10);
}

#[test]
fn a_comparison_lists_the_checks_that_differ() {
    let check = |name, rule| format!("{}\n", json!({"op": "check", "check": name, "rule": rule}));
    let remove = |name| format!("{}\n", json!({"op": "remove", "check": name}));
    let before =
        edited(sample(), &["same", "again", "eased", "gone"].map(|name| check(name, "V1.w >= 100")).concat());
    let edits = [check("new", "T1.h = 0"), check("eased", "V1.w >= 90"), check("again", "V1.w >= 100")];
    let after = edited(before.clone(), &(["again", "eased", "gone"].map(remove).concat() + &edits.concat()));
    let found: Value = serde_json::from_str(&compare(&before, &after, 10)).unwrap();
    let expected = json!([
        {"check": "gone", "how": "removed", "from": "V1.w >= 100"},
        {"check": "new", "how": "added", "to": "T1.h = 0"},
        {"check": "eased", "how": "changed", "from": "V1.w >= 100", "to": "V1.w >= 90"},
    ]);
    assert_eq!(found["checks"], expected);
}

#[test]
fn a_comparison_says_what_moved_and_by_how_much() {
    let after = edited(
        sample(),
        r#"{"op":"delete","shape":"T1"}
        {"op":"move","shapes":["V1"],"dx":3,"dy":-4}
        {"op":"create","shape":"N","kind":"box"}
        {"op":"set","values":{"P1.part":"KW-1"}}"#,
    );
    let found: Value = serde_json::from_str(&compare(&sample(), &after, 10)).unwrap();
    let pipe = json!({"x1": {"from": 130, "to": 133, "by": 3}, "part": {"from": "", "to": "KW-1"}});
    let valve = json!({"x": {"from": 10, "to": 13, "by": 3}, "y": {"from": 0, "to": -4, "by": -4}});
    let expected = json!({
        "shape_counts": {"removed": 1, "added": 1, "changed": 1, "moved": 1},
        "constraint_counts": {"removed": 1, "added": 0, "changed": 0},
        "check_counts": {"removed": 0, "added": 0, "changed": 0},
        "checks": [],
        "furthest": 5,
        "shapes": [
            {"shape": "T1", "kind": "tank", "how": "removed"},
            {"shape": "N", "kind": "box", "how": "added"},
            {"shape": "P1", "kind": "pipe", "how": "changed", "distance": 3, "values": pipe},
            {"shape": "V1", "kind": "valve", "how": "moved", "dx": 3, "dy": -4, "distance": 5, "values": valve},
        ],
        "constraints": [{"constraint": "c2", "how": "removed", "from": "T1.y = V1.y"}],
    });
    assert_eq!(found, expected);
    let same: Value = serde_json::from_str(&compare(&after, &after, 10)).unwrap();
    assert_eq!((&same["shapes"], &same["constraints"]), (&json!([]), &json!([])));
}

#[test]
fn a_shape_that_takes_the_id_of_a_deleted_one_is_another_shape_unless_it_has_its_kind_and_texts() {
    let cases = [
        (r#""tank","x":500,"part":"new""#, 1, 0),
        (r#""pump""#, 1, 0),
        (r#""tank""#, 0, 0),
        (r#""tank","x":500"#, 0, 1),
    ];
    for (again, expected, moved) in cases {
        let edits = format!(
            "{{\"op\":\"delete\",\"shape\":\"T1\"}}\n{{\"op\":\"create\",\"shape\":\"T1\",\"kind\":{again}}}"
        );
        let found: Value = serde_json::from_str(&compare(&sample(), &edited(sample(), &edits), 10)).unwrap();
        assert_eq!(
            found["shape_counts"],
            json!({"removed": expected, "added": expected, "changed": 0, "moved": moved})
        );
        assert_eq!(
            (&found["furthest"], found["shapes"][0]["remade"] == true),
            (&json!(500 * moved), moved > 0)
        );
    }
}

#[test]
fn a_constraint_that_is_defined_again_differs_only_if_its_equation_does() {
    let after = edited(
        sample(),
        r#"{"op":"remove","constraint":"c1"}
        {"op":"remove","constraint":"c2"}
        {"op":"define","constraint":"c2","eq":"T1.y = V1.y"}
        {"op":"define","constraint":"c1","eq":"P1.x1 = V1.right + 5"}"#,
    );
    let found: Value = serde_json::from_str(&compare(&sample(), &after, 10)).unwrap();
    let changed = json!({"constraint": "c1", "how": "changed", "from": "P1.x1 = V1.right", "to": "P1.x1 = V1.right + 5"});
    assert_eq!(found["constraints"], json!([changed]));
}

#[test]
fn a_vault_takes_and_gives_only_the_file_of_the_state_named() {
    let (folder, layout) = (tempfile::tempdir().unwrap(), sample());
    let (vault, state) = (Vault::open(folder.path()).unwrap(), Digest(layout.digest()));
    vault.keep(state, &layout).unwrap();
    let mut file = vault.read(state).unwrap();
    assert_eq!(Layout::load(Vault::snapshot_in(state, &file).unwrap()).unwrap().digest(), state.0);
    assert!(vault.write(Digest([1; 32]), &file).is_err());
    file[9] ^= 1;
    std::fs::write(folder.path().join(format!("release.{state}")), file).unwrap();
    assert!(vault.read(state).unwrap_err().to_string().contains("checksum"));
}

fn backup_of(layout: &Layout) -> Vec<u8> {
    let (checkpoint, mut file) = (layout.checkpoint(), Vec::new());
    let manifest = Manifest {
        cluster: "c0ffee".into(),
        layout: "main".into(),
        server: "north-1".into(),
        time: loft_release::utc(0),
        state: Digest(layout.digest()),
        shapes: 3,
        constraints: 2,
        has_every_site: true,
        register: vec![("access/x".into(), "y".into())],
        layout_bytes: checkpoint.len() as u64,
        files: vec![(Digest([1; 32]), 3), (Digest([2; 32]), 2)],
        history: vec![4],
        history_missing: 0,
        record: vec![1, 2],
    };
    let mut writer = backup::Writer::begin(&mut file, &manifest).unwrap();
    [&checkpoint[..], b"one", b"to", b"past", b"r", b"vo"].iter().for_each(|part| writer.put(part).unwrap());
    writer.finish().unwrap();
    file
}

fn opened(bytes: &[u8]) -> Result<Backup, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    Backup::open(file.path()).map_err(|error| error.root_cause().to_string())
}

#[test]
fn a_backup_reads_back() {
    let backup = opened(&backup_of(&sample())).unwrap();
    assert_eq!(backup.layout().unwrap().digest(), sample().digest());
    let files: Vec<_> = backup.files().map(|file| file.unwrap().1).collect();
    assert_eq!(files, [&b"one"[..], b"to"]);
    assert_eq!(backup.history().map(Result::unwrap).collect::<Vec<_>>(), [b"past"]);
}

#[test]
fn every_flipped_byte_and_every_early_end_of_a_backup_is_refused_with_the_cause() {
    let whole = backup_of(&sample());
    for at in 1..whole.len() {
        let problem = opened(&whole[..at]).err().unwrap();
        assert!(problem.contains("cut short"), "{at}: {problem}");
        let mut flipped = whole.clone();
        flipped[at] ^= 0x10;
        let problem = opened(&flipped).err().unwrap();
        assert!(problem.contains(if at < 12 { "not a Loft backup" } else { "damaged" }), "{at}: {problem}");
    }
    assert_eq!(opened(&[&whole[..], b"x"].concat()).err().unwrap(), "it is damaged: 1 bytes follow its end");
    assert_eq!(opened(b"").err().unwrap(), "it is empty");
}

#[test]
fn a_backup_in_a_later_format_says_so() {
    let head = [&b"LOFT BACKUP\n"[..], &5u32.to_le_bytes(), &0u32.to_le_bytes()].concat();
    let problem = opened(&[&head[..], blake3::hash(&head).as_bytes()].concat()).err().unwrap();
    assert_eq!(problem, "it has backup format 5, and this program reads formats up to 4");
}

#[test]
fn a_digest_from_before_numbers_out_of_range_were_exported_is_known_for_that() {
    let layout = edited(
        sample(),
        r#"{"op":"define","constraint":"up","eq":"T1.w = 1000000000 * V1.x"}
        {"op":"define","constraint":"down","eq":"T1.h = T1.w / 1000"}
        {"op":"remove","constraint":"up"}"#,
    );
    let mut file = Vec::new();
    loft_formats::write_shown(&layout, &mut file).unwrap();
    assert!(digest_of_file(&file[..]).unwrap().is_of_shown_only(&layout));
    assert!(!Digest::of_export(&layout).is_of_shown_only(&layout));
}

#[test]
fn a_parts_file_gives_its_drawings_though_only_pipes_outside_it_turn_its_fittings() {
    use loft_exchange::{FacingRule, Format, export, state_facings};
    for (kind, w, h) in [("valve", 120, 80), ("flange", 80, 120)] {
        let edits = [
            json!({"op": "create", "shape": "V", "kind": kind, "w": w, "h": h}),
            json!({"op": "create", "shape": "P", "kind": "pipe", "y1": -500, "y2": 500}),
            json!({"op": "define", "constraint": "c1", "eq": "V.cx = P.x1"}),
            json!({"op": "define", "constraint": "c2", "eq": "V.cy = P.y1 + 500"}),
        ];
        let mut whole = edited(Layout::new(), &edits.map(|it| it.to_string()).join("\n"));
        let part = "id = V".parse().unwrap();
        let written = |layout: &Layout, format| {
            let mut file = Vec::new();
            export(layout, format, Some(&part), &mut file).unwrap();
            String::from_utf8(file).unwrap()
        };
        let alone = |layout: &Layout| {
            edited(Layout::new(), &written(layout, Format::Jsonl).replace('{', r#"{"op":"create","#))
        };
        let drawn = written(&whole, Format::Svg);
        assert_ne!(written(&alone(&whole), Format::Svg), drawn);
        state_facings(&mut whole, &part, FacingRule::SeatsFirst);
        assert_eq!(written(&whole, Format::Svg), drawn);
        for format in [Format::Svg, Format::Dxf, Format::Drawio] {
            assert_eq!(written(&alone(&whole), format), written(&whole, format));
        }
    }
}

#[test]
fn an_older_release_keeps_the_shapes_that_its_query_picked_then() {
    let layout = edited(sample(), r#"{"op":"set","values":{"V1.material":"1.4404","T1.material":"1.4401"}}"#);
    let mut record = json!(Contents::of(&layout));
    for (name, text) in
        [("name", "A"), ("note", ""), ("user", "ann"), ("time", ""), ("where", "material = 1.4404")]
    {
        record[name] = text.into();
    }
    record["sites"] = json!(["a"]);
    let shapes = |record: &Value| {
        let read = |record| serde_json::from_value::<loft_release::Release>(record).unwrap();
        read(json!(read(record.clone()))).part.unwrap().shapes(&layout).count()
    };
    assert_eq!(shapes(&record), 2);
    record["exact"] = true.into();
    assert_eq!(shapes(&record), 1);
}

#[test]
fn what_only_one_of_two_parts_has_is_a_difference() {
    let (layout, [valve, run]) = (sample(), ["id = V1", "id in (V1, P1)"].map(|it| it.parse().unwrap()));
    let counts = |to: &Layout, parts, how: &str| {
        let found: Value = serde_json::from_str(&loft_release::compare_parts(&layout, to, parts, 9)).unwrap();
        ["shape_counts", "constraint_counts"].map(|it| found[it][how].as_u64().unwrap())
    };
    assert_eq!(counts(&layout, [Some(&valve), Some(&run)], "added"), [1, 1]);
    assert_eq!(counts(&layout, [None, Some(&valve)], "removed"), [2, 2]);
    let (near, grown) =
        ("touches(T1)".parse().unwrap(), edited(sample(), r#"{"op":"set","values":{"T1.w":20}}"#));
    assert_eq!(counts(&grown, [Some(&near); 2], "added"), [1, 1]);
    assert_eq!(counts(&grown, [Some(&"w > 0".parse().unwrap()); 2], "changed"), [1, 0]);
}

#[test]
fn a_shape_that_only_left_the_part_is_not_removed_from_the_present() {
    let (old, new) = (edited(sample(), r#"{"op":"set","values":{"T1.w":20}}"#), sample());
    let near = "touches(T1)".parse().unwrap();
    let removed = |found: String| {
        let found: Value = serde_json::from_str(&found).unwrap();
        ["shape_counts", "constraint_counts"].map(|it| found[it]["removed"].as_u64().unwrap())
    };
    assert_eq!(removed(loft_release::compare_parts(&old, &new, [Some(&near); 2], 9)), [1, 1]);
    assert_eq!(removed(loft_release::compare_with_present(&old, &new, Some(&near), 9)), [0, 0]);
    let new = edited(new, r#"{"op":"delete","shape":"T1"}"#);
    assert_eq!(removed(loft_release::compare_with_present(&old, &new, Some(&near), 9))[0], 1);
}

#[test]
fn two_parts_whose_cut_lists_differ_compare_as_different() {
    let old = edited(
        Layout::new(),
        r#"{"op":"create","shape":"P","kind":"pipe","x2":4000,"bore":50}
        {"op":"create","shape":"V","kind":"valve","x":100,"y":-90,"w":270,"h":180}"#,
    );
    for (part, attribute) in [("id = P", "V.x"), ("not touches(0, -9, 500, 9)", "P.x2")] {
        let new = edited(old.clone(), &json!({"op": "set", "values": {attribute: 3000}}).to_string());
        let found = loft_release::compare_parts(&old, &new, [Some(&part.parse().unwrap()); 2], 9);
        assert_eq!(serde_json::from_str::<Value>(&found).unwrap()["shapes"][0]["shape"], attribute[..1]);
    }
}

/// One valve has a drain and a vent, and the other's pipe was drawn again. Each rule turns them another way.
#[test]
fn a_released_part_keeps_its_bytes_whichever_rule_turned_its_fittings() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../loft/tests/stored/0.4.0/parts");
    let snapshot = std::fs::read(format!("{folder}/snapshot")).unwrap();
    for (name, part) in [("drains", "system = ballast"), ("redrawn", "part = KW-7")] {
        let reopened = |file: &str| {
            let (mut layout, part) = (
                Layout::load(&snapshot).unwrap(),
                part.parse::<loft_query::Query>().unwrap().rounding_texts(),
            );
            digest_of_file(file.as_bytes()).unwrap().open_part(&mut layout, &part).ok()?;
            let mut again = Vec::new();
            loft_exchange::export(&layout, loft_exchange::Format::Jsonl, Some(&part), &mut again).unwrap();
            String::from_utf8(again).ok()
        };
        let older = std::fs::read_to_string(format!("{folder}/{name}.jsonl")).unwrap();
        let [newer, false_one] = ["right", "up"].map(|it| older.replace("down", it));
        assert_eq!([&older, &newer, &false_one].map(|it| reopened(it)), [Some(older), Some(newer), None]);
    }
}

#[test]
fn a_parts_digest_covers_the_fittings_of_its_pipes() {
    let bare = edited(Layout::new(), r#"{"op":"create","shape":"P","kind":"pipe","x2":900,"bore":50}"#);
    let cut = edited(bare.clone(), r#"{"op":"create","shape":"V","kind":"valve","y":-9,"w":27,"h":18}"#);
    let [one, other] = [bare, cut].map(|it| Digest::of_part(&it, &"id = P".parse().unwrap()));
    assert_ne!(one, other, "one digest for two cut lists");
}

#[test]
fn what_only_one_part_orders_is_added_though_it_is_on_the_papers_of_both() {
    let layout = edited(
        Layout::new(),
        r#"{"op":"create","shape":"P","kind":"pipe","x2":4000,"bore":50}
        {"op":"create","shape":"V","kind":"valve","x":3365,"y":-90,"w":270,"h":180}"#,
    );
    for (less, more, shape) in [
        ("kind = pipe", "has id", "V"),
        ("touches(0, -9, 3000, 9)", "touches(0, -9, 4000, 9)", "V"),
        ("touches(0, -9, 1000, 9)", "touches(0, -9, 3000, 9)", "P"),
    ] {
        for (parts, how) in [([less, more], "added"), ([more, less], "removed")] {
            let parts = parts.map(|it| it.parse().unwrap());
            let found = loft_release::compare_parts(&layout, &layout, parts.each_ref().map(Some), 9);
            let found = &serde_json::from_str::<Value>(&found).unwrap()["shapes"];
            assert_eq!(json!([found[0]["shape"], found[0]["how"], found[1]]), json!([shape, how, null]));
        }
    }
}

#[test]
fn a_new_valve_on_a_released_pipe_is_listed_though_the_pipe_has_left_the_part() {
    let old = edited(
        Layout::new(),
        r#"{"op":"create","shape":"P","kind":"pipe","x2":900,"bore":50}
        {"op":"create","shape":"O","kind":"frame","x":-9,"y":-99,"w":999,"h":199}"#,
    );
    let new = edited(
        old.clone(),
        r#"{"op":"delete","shape":"O"}
        {"op":"create","shape":"W","kind":"valve","x":400,"y":-9,"w":27,"h":18}"#,
    );
    let found = loft_release::compare_with_present(&old, &new, Some(&"inside(O)".parse().unwrap()), 9);
    let found = &serde_json::from_str::<Value>(&found).unwrap()["shapes"];
    assert_eq!(json!([found[1]["shape"], found[1]["how"], found[2]]), json!(["W", "added", null]));
}

/// A line of pipes that turn at each end, with one block for the first and another for the rest.
fn blocks(first: [i64; 2]) -> loft_layout::Layout {
    let corners = [first, [5000, 0], [5000, 20_000], [9000, 20_000]];
    let mut edits = vec![
        json!({"op": "create", "shape": "spec/S/50", "kind": "spec_row", "spec_gap": 2, "spec_elbow90": 76, "spec_spool": 6000}),
    ];
    for (number, &[[x1, y1], [x2, y2]]) in corners.array_windows().enumerate() {
        edits.push(
            json!({"op": "create", "shape": format!("P{number}"), "kind": "pipe", "spec": "S", "bore": 50,
            "x1": x1, "y1": y1, "x2": x2, "y2": y2, "block": number.min(1), "field_welds": 0}),
        );
        let tie = |axis| json!({"op": "define", "constraint": format!("{axis}{number}"), "eq": format!("P{number}.{axis}1 = P{}.{axis}2", number - 1)});
        edits.extend(["x", "y"].into_iter().filter(|_| number > 0).map(tie));
    }
    edits[1]["field_welds"] = json!("");
    let (mut layout, batch) = (loft_layout::Layout::new(), json!({"op": "batch", "edits": edits}));
    let request = loft_formats::parse_edit(&batch.to_string()).unwrap();
    loft_authoring::Authoring::author(&mut layout, loft_layout::Writer::from_random(1), 0, &request).unwrap();
    layout
}

#[test]
fn a_blocks_comparison_has_none_of_its_neighbours_shapes_or_spools() {
    let (old, new, part) = (blocks([0, 0]), blocks([5000, -3000]), "block = 0".parse().unwrap());
    let listed = |text: String| {
        let found: serde_json::Value = serde_json::from_str(&text).unwrap();
        ["shapes", "spools"].map(|list| {
            Vec::from_iter(found[list].as_array().unwrap().iter().map(|it| it["how"].to_string()))
        })
    };
    assert_eq!(listed(loft_release::compare_with_present(&old, &old, Some(&part), 9)), [[""; 0]; 2]);
    for [from, to] in [[&old, &new], [&new, &old]] {
        let changed = [[r#""changed""#]; 2];
        assert_eq!(listed(loft_release::compare_parts(from, to, [Some(&part); 2], 9)), changed);
        assert_eq!(listed(loft_release::compare_with_present(from, to, Some(&part), 9)), changed);
    }
}

#[test]
fn a_blocks_digest_covers_its_cuts_unless_it_is_from_before_level_9() {
    let (mut square, part) = (blocks([0, 0]), "block = 1".parse().unwrap());
    let mut in_line = blocks([5000, -3000]);
    assert_ne!(Digest::of_part(&square, &part), Digest::of_part(&in_line, &part));
    [&mut square, &mut in_line].into_iter().for_each(|it| it.read_as_in_0_6_0());
    assert_eq!(Digest::of_part(&square, &part), Digest::of_part(&in_line, &part));
}

#[test]
fn a_name_that_looks_like_one_in_a_parts_query_is_a_problem_of_that_part() {
    let mut layout = blocks([0, 0]);
    let request =
        loft_formats::parse_edit(r#"{"op":"create","shape":"T","kind":"tank","x":-9000,"Block":0}"#).unwrap();
    loft_authoring::Authoring::author(&mut layout, loft_layout::Writer::from_random(2), 0, &request).unwrap();
    let has_twin = |query: &str| {
        loft_release::problems_of(&layout, Some(&query.parse().unwrap()))
            .iter()
            .any(|it| it.name() == "twin:Block")
    };
    assert_eq!(["block = 0", "id = P0"].map(has_twin), [true, false]);
}
