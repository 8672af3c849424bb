//! Bills of a layout that is worked out by hand.
//!
//! | pipe | drawn | taken off | left |
//! |---|---|---|---|
//! | P1 | 800 | a valve from 265 to 535, and a flange on to 585 | 265 + 215 = 480 |
//! | P2 | 2,200 | a tee from 1,135 to 1,265, and a flange from 1,250 to 1,300 | 1,135 + 900 = 2,035 |
//! | P3 | 1,000 | half of the tee, to which only P2 is tied | 935 |
//! | P4 | 600 by 800, so 1,000 | the radius of a round pump, 200 | 800 |
//! | X | 1,000 | nothing: it only crosses the valve | 1,000 |

use loft_exchange::{Bill, Imprint, Listing, Shortfall, Stock};

use super::*;

const SPOOL: &str = include_str!("spool.jsonl");

fn live(layout: &Layout) -> Stock<'_> {
    Stock { layout, release: None, absence: None, part: None }
}

fn rows(
    stock: &Stock,
    since: Option<&Stock>,
    query: Option<&str>,
    by: &str,
    listing: Listing,
) -> Vec<String> {
    let mut file = Vec::new();
    let bill = Bill::new(query.map(|it| it.parse().unwrap()), by, listing, false).unwrap();
    bill.write(stock, since, &mut file).unwrap();
    String::from_utf8(file).unwrap().lines().map(Into::into).collect()
}

#[test]
fn totals_and_pieces_are_as_worked_out_by_hand() {
    let (layout, _) = open("spool.jsonl", SPOOL);
    assert_eq!(
        rows(&live(&layout), None, None, "", Listing::Totals),
        [
            "kind,part,bore,quantity,length_mm,allowances",
            "flange,FL,,2,,",
            "pipe,ST-25,25,2,1735,none: no specification",
            "pipe,ST-50,50,3,3515,none: no specification",
            "pump,PU,,1,,",
            "tee,TE,,1,,",
            "valve,'=V,,1,,"
        ]
    );
    assert_eq!(
        rows(&live(&layout), None, None, "system", Listing::Cuts),
        [
            "system,part,bore,id,piece,length_mm,from_fitting,to_fitting,allowances",
            "ballast,ST-50,50,P1,1,265,,V1,none: no specification",
            "ballast,ST-50,50,P1,2,215,F1,,none: no specification",
            "ballast,ST-50,50,P2,1,1135,,T1,none: no specification",
            "ballast,ST-50,50,P2,2,900,F2,,none: no specification",
            "bilge,ST-25,25,P3,1,935,T1,,none: no specification",
            "bilge,ST-25,25,P4,1,800,,PU,none: no specification",
            "fuel,ST-50,50,X,1,1000,,,none: no specification"
        ]
    );
}

#[test]
fn two_regions_or_released_parts_count_everything_once_wherever_they_meet() {
    let (layout, _) = open("spool.jsonl", SPOOL);
    let whole = rows(&live(&layout), None, None, "id", Listing::Totals).split_off(1);
    for border in (0..=3000).step_by(50) {
        let halves = [-9000, 9000].map(|far| format!("touches({far},-9000,{border},9000)"));
        let asked = |half: &String| rows(&live(&layout), None, Some(half), "id", Listing::Totals);
        let released = |half: &String| {
            rows(
                &Stock { part: Some(&half.parse().unwrap()), ..live(&layout) },
                None,
                None,
                "id",
                Listing::Totals,
            )
        };
        for bills in [halves.each_ref().map(asked), halves.each_ref().map(released)] {
            let mut both = bills.map(|mut rows| rows.split_off(1)).concat();
            both.iter_mut().for_each(|row| row.truncate(row.find(",\"touches(").unwrap()));
            both.sort();
            assert_eq!(both, whole, "{border}");
        }
    }
}

#[test]
fn a_difference_has_only_what_changed_and_names_both_releases() {
    let (old, _) = open("spool.jsonl", SPOOL);
    let (new, _) = open("spool.jsonl", SPOOL.replace("3000", "2900").replace(r#""TE""#, r#""TF""#));
    let named = |layout, name: &str| Stock {
        release: Some(Imprint { name: name.into(), digest: name.repeat(2) }),
        ..live(layout)
    };
    assert_eq!(
        rows(&named(&new, "b"), Some(&named(&old, "a")), None, "", Listing::Totals)[1..],
        [
            "pipe,ST-50,50,0,-100,3,3515,3,3415,none: no specification,b,bb,a,aa",
            "tee,TE,,-1,,1,,0,,,b,bb,a,aa",
            "tee,TF,,1,,0,,1,,,b,bb,a,aa"
        ]
    );
}

#[test]
fn a_shape_whose_place_is_an_error_is_in_the_bill_of_every_region_and_that_is_said() {
    let file = r#"
{"shape":"Block","kind":"frame","x":10000,"y":0,"w":10000,"h":5000}
{"shape":"P","kind":"pipe","x1":11000,"y1":1000,"x2":15000,"y2":1000,"bore":50}
{"shape":"V","kind":"valve","x":12000,"y":3000,"w":100,"h":100}"#;
    let outcome = |file: &str, query: &str| {
        let (layout, _) = open("block.jsonl", file);
        let bill = Bill::new(query.parse().ok(), "id", Listing::Totals, false).unwrap();
        let exported = bill.write(&live(&layout), None, Vec::new()).unwrap();
        (exported.shapes, exported.shortfall.is_some())
    };
    let regions = ["touches(10000, 0, 20000, 5000)", "inside(10000, 0, 20000, 5000)", "touches(\"Block\")"];
    for region in regions {
        let opposite = &format!("not {region}");
        assert_eq!([region, opposite].map(|it| outcome(file, it)), [(2, false), (0, false)]);
        for broken in ["15000", "12000"].map(|number| file.replace(number, "null")) {
            assert_eq!([region, opposite].map(|it| outcome(&broken, it)), [(2, true), (1, true)], "{region}");
            assert_eq!(outcome(&broken, &format!("{region} and kind = pump")), (0, false));
        }
    }
    assert_eq!(
        outcome(&file.replace("12000", "null"), &format!("{} or kind = valve", regions[0])),
        (2, false)
    );
    assert_eq!(outcome(&file.replace(r#""x":10000"#, r#""x":null"#), regions[2]), (2, true));
}

#[test]
fn names_and_codes_that_look_alike_share_a_column_and_a_row() {
    let file = r#"
{"shape":"A","kind":"valve","part":"Kü 1","material":"CuNi"}
{"shape":"B","kind":"valve","part":"Ku\u0308\u00a01","Material":"Cu\u200bNi"}
{"shape":"C","kind":"valve","part":"\ufeffKü 1","material ":"CuNi"}
{"shape":"D","kind":"valve","part":"kü 1","material":"steel"}"#;
    let (layout, _) = open("alike.jsonl", file);
    for by in ["material", "Material", "MATERIAL"] {
        assert_eq!(
            rows(&live(&layout), None, None, &format!("{by},Part"), Listing::Totals),
            [
                &format!("\u{feff}{by},part,kind,bore,quantity,length_mm,allowances"),
                "CuNi,Kü 1,valve,,3,,",
                "steel,kü 1,valve,,1,,"
            ]
        );
    }
}

#[test]
fn a_length_that_cannot_be_known_is_no_number() {
    let (layout, _) = open("spool.jsonl", SPOOL.replace("-500", "null"));
    let (bill, mut file) = (Bill::new(None, "", Listing::Totals, true).unwrap(), Vec::new());
    assert_eq!(
        bill.write(&live(&layout), None, &mut file).unwrap().shortfall,
        Some(Shortfall::Unmeasured(1))
    );
    assert_eq!(
        serde_json::from_slice::<serde_json::Value>(&file).unwrap()["rows"][2],
        serde_json::json!({"kind": "pipe", "part": "ST-50", "bore": 50, "quantity": 3, "length_mm": "#error", "allowances": "none: no specification"})
    );
}

#[test]
fn a_sheet_has_the_fittings_of_its_pipes() {
    let (layout, _) = open("spool.jsonl", SPOOL);
    let drawn = |query: &str| {
        loft_exchange::export(&layout, Format::Pdf, Some(&query.parse().unwrap()), std::io::sink())
            .unwrap()
            .shapes
    };
    assert_eq!(["id = P1", "touches(0, -9, 100, 9)", "id = X"].map(drawn), [3, 3, 1]);
}

#[test]
fn a_text_and_a_number_that_read_the_same_share_a_row_and_a_misspelt_name_is_noted() {
    let valves = r#"{"shape":"A","kind":"valve","deck":3}
        {"shape":"B","kind":"valve","deck":"3"}
        {"shape":"C","kind":"valve","deck":"03"}"#;
    let (layout, _) = open("valves.jsonl", valves);
    assert_eq!(
        rows(&live(&layout), None, None, "deck", Listing::Totals)[1..],
        ["3,valve,,,2,,", "03,valve,,,1,,"]
    );
    let bill = Bill::new("Deck != 3".parse().ok(), "", Listing::Totals, false).unwrap();
    assert!(bill.write(&live(&layout), None, Vec::new()).unwrap().note.unwrap().contains("Deck"));
}

#[test]
fn a_released_region_and_the_rest_count_everything_once_and_say_what_they_cover() {
    let (layout, _) = open("spool.jsonl", SPOOL);
    let pieces = |part: &str| {
        let stock = Stock { part: Some(&part.parse().unwrap()), ..live(&layout) };
        let rows = rows(&stock, None, None, "", Listing::Cuts);
        assert!(rows[0].ends_with(",only_where") && rows[1].ends_with(&format!(",\"{part}\"")));
        rows.len() - 1
    };
    assert_eq!(["touches(0, -9, 900, 9)", "not touches(0, -9, 900, 9)"].map(pieces), [3, 4]);
}

#[test]
fn a_difference_is_refused_once_the_released_query_means_another_part() {
    let outlined = |width: i64| {
        open(
            "spool.jsonl",
            format!(r#"{SPOOL}{{"shape":"O","kind":"box","x":-9,"y":-900,"w":{width},"h":1800}}"#),
        )
        .0
    };
    let (old, part) = (outlined(900), r#"inside("O")"#.parse().unwrap());
    let since = |new: &Layout| {
        let (bill, old) =
            (Bill::new(None, "", Listing::Totals, false).unwrap(), Stock { part: Some(&part), ..live(&old) });
        bill.write(&live(new), Some(&old), std::io::sink()).err().map(|it| it.to_string())
    };
    assert_eq!(since(&old), None);
    assert!(since(&open("spool.jsonl", SPOOL).0).unwrap().contains("there is no shape"));
    assert!(since(&outlined(700)).unwrap().contains("P1 is the same"));
}

#[test]
fn the_export_of_a_part_has_the_cut_list_of_that_part() {
    let astray = r#"{"shape":"Q","kind":"pipe","y1":9000,"x2":900,"y2":9000}
        {"shape":"W","kind":"valve","x":300,"y":8990,"w":270,"h":180}"#;
    let (layout, _) = open("spool.jsonl", format!("{SPOOL}{astray}"));
    assert!(rows(&live(&layout), None, Some("id = Q"), "", Listing::Cuts)[1].contains("#error"));
    for part in ["id = P1", "id = Q", "kind = pipe", "not kind = flange"] {
        let (query, mut file) = (part.parse().unwrap(), Vec::new());
        loft_exchange::export(&layout, Format::Jsonl, Some(&query), &mut file).unwrap();
        let (alone, report) = open("part.jsonl", &file);
        assert!(report.notes.iter().any(|it| it.text.ends_with("that the file lacks")), "{part}");
        for listing in [Listing::Cuts, Listing::Totals] {
            let (mut bill, mut list) =
                (Bill::new(Some(query.clone()), "", listing, false).unwrap(), Vec::new());
            bill.lacks = report.lacks.clone();
            bill.write(&live(&alone), None, &mut list).unwrap();
            let whole = rows(&live(&layout), None, Some(part), "", listing);
            assert_eq!(Vec::from_iter(str::from_utf8(&list).unwrap().lines()), whole, "{part}");
        }
        let options = loft_exchange::ExportOptions { lacks: report.lacks, ..Default::default() };
        let mut again = Vec::new();
        loft_exchange::export_with(&alone, Format::Jsonl, None, &options, &mut again).unwrap();
        assert_eq!(again, file, "{part}");
    }
}

#[test]
#[should_panic(expected = "the file lacks its fittings")]
fn so_has_that_of_an_old_release() {
    let (part, mut file) = ("id = P1".parse::<loft_query::Query>().unwrap().rounding_texts(), Vec::new());
    loft_exchange::export(&open("spool.jsonl", SPOOL).0, Format::Jsonl, Some(&part), &mut file).unwrap();
    assert_eq!(open("part.jsonl", file).1.lacks.len(), 2, "the file lacks its fittings");
}

#[test]
fn a_difference_is_not_refused_for_which_attributes_other_shapes_have() {
    let layout = |lines: &[&str]| open("block.jsonl", lines.join("\n")).0;
    let own = r#"{"shape":"A","kind":"box","block":12}"#;
    let stranger = r#"{"shape":"B","kind":"box","Block":7}"#;
    let (old, part) = (layout(&[own]), "block = 12".parse().unwrap());
    let old = Stock { part: Some(&part), ..live(&old) };
    let since = |lines: &[&str]| rows(&live(&layout(lines)), Some(&old), None, "", Listing::Totals);
    assert_eq!(since(&[own, stranger]).len(), 1);
    assert!(since(&[stranger])[1].starts_with("box,,,-1,"));
}

#[test]
fn a_difference_is_refused_if_its_own_query_picks_unchanged_shapes_on_one_side_only() {
    let outline = r#"{"shape":"O","kind":"frame","x":-9,"y":-900,"w":900,"h":1800}"#;
    let (bare, outlined) = (open("a.jsonl", SPOOL).0, open("b.jsonl", format!("{SPOOL}{outline}")).0);
    let bill = Bill::new(r#"inside("O")"#.parse().ok(), "", Listing::Totals, false).unwrap();
    let is_refused = |old, new| bill.write(&live(new), Some(&live(old)), std::io::sink()).is_err();
    assert!(is_refused(&bare, &outlined) && is_refused(&outlined, &bare));
    let empty = Layout::new();
    assert!(!is_refused(&empty, &outlined), "a block that is new is ordered");
}

#[test]
fn the_sheets_of_the_rest_have_each_pipe_that_is_cut_with_it() {
    let (layout, _) = open("a.jsonl", r#"{"shape":"X","kind":"pipe","x1":4500,"x2":9000}"#);
    let rest = "not touches(0, -9, 5000, 9)".parse().unwrap();
    assert_eq!(loft_exchange::export(&layout, Format::Pdf, Some(&rest), std::io::sink()).unwrap().shapes, 1);
}

/// A pipe and the outline round it, unless that has no width, beside a text and the next block's pipe.
fn block(length: i64, width: i64) -> Layout {
    let shapes = format!(
        r#"{{"shape":"P","kind":"pipe","x2":{length}}}
        {{"shape":"Note","kind":"text","x":5100,"y":500,"w":300,"h":100}}
        {{"shape":"Q","kind":"pipe","x1":5100,"y1":500,"x2":12000,"y2":500}}
        "#
    );
    let outline = format!(r#"{{"shape":"O","kind":"frame","x":-1000,"y":-1000,"w":{width},"h":2000}}"#);
    open("block.jsonl", if width > 0 { shapes + &outline } else { shapes }).0
}

#[test]
fn a_difference_is_refused_just_if_an_unchanged_shape_is_counted_on_one_side_only() {
    let old = block(4000, 6000);
    for (query, new, is_refused) in [
        (r#"not touches("O")"#, block(4000, 0), true),
        (r#"not touches("O")"#, block(4500, 0), true),
        (r#"inside("O")"#, block(4000, 14000), true),
        (r#"touches("O")"#, block(4000, 2500), true),
        (r#"touches("O")"#, block(4500, 6500), false),
        (r#"inside("O")"#, block(4500, 6500), false),
        (r#"inside("O")"#, block(5500, 6000), false),
    ] {
        let parsed = query.parse().ok();
        for (part, asked) in [(parsed.as_ref(), None), (None, parsed.clone())] {
            let bill = Bill::new(asked, "", Listing::Totals, false).unwrap();
            let (old, new) = (Stock { part, ..live(&old) }, live(&new));
            for (one, other) in [(&old, &new), (&new, &old)] {
                assert_eq!(bill.write(one, Some(other), std::io::sink()).is_err(), is_refused, "{query}");
            }
        }
    }
}

#[test]
fn a_difference_is_refused_unless_a_shapes_own_change_takes_it_across_the_outline() {
    let block = |left: i64, width: i64, tank: i64| {
        let lines = format!(
            r#"{{"shape":"O","kind":"frame","x":{left},"w":{width},"h":1000}}
            {{"shape":"T","kind":"tank","x":{tank},"y":100,"w":100,"h":100}}"#
        );
        open("block.jsonl", lines).0
    };
    for (old, new, is_refused) in [
        (block(0, 1000, 2000), block(0, 3000, 2001), true),
        (block(0, 1000, 500), block(600, 1000, 501), true),
        (block(0, 1000, 500), block(0, 1100, 2000), false),
        (block(0, 1000, 500), block(5000, 1000, 5500), false),
    ] {
        for query in [r#"inside("O")"#, r#"not touches("O")"#] {
            let bill = Bill::new(query.parse().ok(), "", Listing::Totals, false).unwrap();
            for (one, other) in [(&old, &new), (&new, &old)] {
                let written = bill.write(&live(one), Some(&live(other)), std::io::sink());
                assert_eq!(written.is_err(), is_refused, "{query}");
            }
        }
    }
}

#[test]
fn a_valve_that_was_replaced_after_its_outline_went_is_not_cancelled() {
    let outlined = r#"{"shape":"O","kind":"frame","w":900,"h":900}
        {"shape":"V","kind":"valve","x":9,"y":9,"w":27,"h":18}"#;
    let old = open("a.jsonl", outlined).0;
    let bill = Bill::new(r#"inside("O")"#.parse().ok(), "", Listing::Totals, false).unwrap();
    for outline in ["", r#"{"shape":"O","kind":"frame","x":500,"w":400,"h":900}"#] {
        let new = open(
            "b.jsonl",
            [outline, r#"{"shape":"W","kind":"valve","x":9,"y":9,"w":27,"h":18}"#].join("\n"),
        )
        .0;
        assert!(bill.write(&live(&new), Some(&live(&old)), std::io::sink()).is_err());
    }
}
