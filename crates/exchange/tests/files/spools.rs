//! Spools, their sheets, and the piping component file.

use loft_exchange::{Bill, Listing, Remake, Shortfall, Stock, spools_to_remake};
use serde_json::json;

use super::fabrication::{MAIN, SPEC, cuts, edit, import_spec, paper, piping, problems, put, set, skid};
use super::*;

fn list(layout: &Layout, query: Option<&str>) -> serde_json::Value {
    let (bill, mut file) =
        (Bill::new(query.map(|it| it.parse().unwrap()), "", Listing::Spools, true).unwrap(), Vec::new());
    bill.write(&Stock { layout, release: None, absence: None, part: None }, None, &mut file).unwrap();
    serde_json::from_slice(&file).unwrap()
}

/// Some words, with the place that each spool starts at for its code.
fn by_places(words: &str) -> String {
    let marks = ["1", "2", "3", "F", "F1", "F3", "@500+1", "@-300+1", "@600+1", "+\"P3\".1"];
    let places =
        ["A", "B", "P1", "P2", "P4"].into_iter().flat_map(|pipe| marks.map(|it| format!("{pipe}/{it}")));
    places.fold(words.into(), |words: String, it| {
        words.replace(&loft_piping::Spool::name_for(None, &it), &it.replace('"', ""))
    })
}

/// Each with its pipes, its shop welds and field welds, and its length.
fn spools(layout: &Layout) -> Vec<String> {
    let line = |it: &serde_json::Value| {
        let [name, pipes, shop, field, length] =
            ["name", "pipes", "welds", "field_welds", "length_mm"].map(|field| &it[field]);
        by_places(&format!("{name} {pipes} {shop}+{field} {length}").replace('"', ""))
    };
    list(layout, None)["spools"].as_array().unwrap().iter().map(line).collect()
}

#[test]
fn the_skid_is_split_at_its_flanges_and_by_the_longest_spool() {
    let layout = skid();
    assert_eq!(
        spools(&layout),
        [
            "P1/F1 [P1] 2+0 1365",
            "P1/F3 [P1,R1] 3+1 4287",
            "P2/1 [P2,P3] 4+2 3140",
            "P2/+P3.1 [P2] 0+2 5897",
            "P4/1 [P4,P5] 3+1 2863.428"
        ]
    );
    assert_eq!(
        Vec::from_iter(paper(&layout, Listing::Cuts, &["id", "spool"]).iter().map(|it| by_places(it)))[..4],
        ["P3 P2/1", "P1 P1/F1", "P1 P1/F3", "R1 P1/F3"]
    );
    assert_eq!(list(&layout, Some("id = R1"))["spools"], json!([list(&layout, None)["spools"][1]]));
}

#[test]
fn a_field_weld_parts_a_piece_or_takes_the_weld_that_is_there() {
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [2000, 1000, 0], 50)]);
    assert_eq!(spools(&layout), ["A/1 [A,B] 2+0 3000"]);
    set(&mut layout, json!({"A.field_welds": "500; -300"}));
    assert_eq!(cuts(&layout), ["A 499 weld", "A weld 1198 weld", "A weld 221 elbow", "B elbow 922"]);
    assert_eq!(spools(&layout), ["A/1 [A] 0+1 499", "A/@500+1 [A] 0+2 1198", "B/1 [A,B] 2+1 1299"]);
    set(&mut layout, json!({"A.field_welds": 2000}));
    assert_eq!(spools(&layout), ["A/1 [A] 0+1 1922", "B/1 [B] 1+1 1076"]);
    for wrong in ["2001", "1,500", "10"] {
        set(&mut layout, json!({"A.field_welds": wrong}));
        assert!(problems(&layout)[0].contains("field weld at"), "{wrong}");
        assert_eq!(list(&layout, None)["uncut"], json!(["A"]));
    }
}

#[test]
fn a_space_in_a_distance_does_not_make_two_field_welds() {
    let mut layout = piping(&[MAIN, ([2000, 0, 0], [2000, 3000, 0], 50)]);
    set(&mut layout, json!({"B.field_welds": "1 500"}));
    assert_eq!(cuts(&layout), ["A 1922 elbow", "B #error"]);
    assert!(problems(&layout)[0].contains("field weld at “1 500”"));
}

#[test]
fn a_flange_parts_two_spools_and_a_welded_valve_does_not() {
    let mut layout = piping(&[MAIN]);
    put(&mut layout, "V", "valve", [300, 270]);
    put(&mut layout, "F", "flange", [975, 50]);
    assert_eq!(spools(&layout), ["A/1 [A] 3+1 1031.75", "A/F [A] 0+1 966.25"]);
    set(&mut layout, json!({"A.spec": ""}));
    assert_eq!(list(&layout, None), json!({"spools": [], "no_specification": ["A"], "uncut": []}));
}

fn remade(old: &Layout, new: &Layout) -> Vec<String> {
    let word = |(name, how)| match how {
        Remake::Removed => format!("-{name}"),
        Remake::Added => format!("+{name}"),
        Remake::Changed => name,
        Remake::Renamed(was) => format!("{was}={name}"),
    };
    let all = spools_to_remake([(old, &|_| true), (new, &|_| true)]).unwrap();
    all.into_iter().map(|it| by_places(&word(it))).collect()
}

#[test]
fn a_spool_is_made_again_only_if_the_old_one_cannot_serve() {
    let (old, mut new) = (skid(), skid());
    assert_eq!(remade(&old, &new), [""; 0]);
    set(&mut new, json!({"P5.x2": 5100, "P5.y2": 10_100}));
    assert_eq!(remade(&old, &new), ["P4/1"]);
    set(&mut new, json!({"P1.field_welds": 600}));
    assert_eq!(remade(&old, &new), ["P1/F1", "+P1/@600+1", "P4/1"]);
    assert_eq!(remade(&new, &old), ["P1/F1", "P4/1", "-P1/@600+1"]);
    let mut revised = skid();
    import_spec(&mut revised, "CS150", &SPEC.replace("80,88.9,114,51,86,89", "80,88.9,114,51,86,90"))
        .unwrap();
    assert_eq!(remade(&old, &revised), ["P4/1"]);

    let twisted = |place: fn([i64; 3]) -> [i64; 3]| {
        let corners = [[0, 0, 0], [900, 0, 0], [900, 700, 0], [900, 700, 500]].map(place);
        piping(&[0, 1, 2].map(|at| (corners[at], corners[at + 1], 50)))
    };
    let first = twisted(|it| it);
    assert_eq!(remade(&first, &twisted(|[x, y, z]| [50 - y, x + 9, z + 70])), [""; 0], "moved and turned");
    assert_eq!(remade(&first, &twisted(|[x, y, z]| [-x, y, z])), ["A/1"], "mirrored");
}

/// Each record's keyword, and its lines.
pub fn records(file: &str) -> Vec<(&str, Vec<&str>)> {
    let mut records = Vec::<(_, Vec<_>)>::new();
    for line in file.lines() {
        match line.strip_prefix("    ") {
            Some(attribute) => records.last_mut().unwrap().1.push(attribute),
            None => records.push((line, Vec::new())),
        }
    }
    records
}

#[test]
fn the_components_of_a_pcf_meet_end_to_end() {
    let mut layout = skid();
    set(&mut layout, json!({"V1.part": "Ø\nPIPE"}));
    let file = export(&layout, Format::Pcf, None);
    let records = records(&file);
    let count = |keyword| records.iter().filter(|it| it.0 == keyword).count();
    assert_eq!(
        ["PIPE", "ELBOW", "TEE", "REDUCER-CONCENTRIC", "FLANGE", "VALVE", "WELD"].map(count),
        [8, 3, 1, 2, 3, 1, 15]
    );
    let mut points = std::collections::BTreeMap::<_, usize>::new();
    for line in
        records.iter().flat_map(|it| &it.1).filter(|it| it.starts_with("END-") || it.starts_with("BRANCH"))
    {
        *points.entry(Vec::from_iter(line.split(' ').skip(1).take(4)).join(" ")).or_default() += 1;
    }
    points.retain(|_, count| *count != 2);
    assert_eq!(Vec::from_iter(points.keys()), ["0 0 500 50", "4000 -2000 3500 25", "5000 -10000 3500 80"]);
    let elbow = &records.iter().find(|it| it.0 == "ELBOW").unwrap().1;
    assert_eq!(
        elbow[..5],
        [
            "END-POINT 2924 0 500 50 BW",
            "END-POINT 3000 0 576 50 BW",
            "CENTRE-POINT 3000 0 500",
            "SKEY ELBW",
            "ANGLE 9000"
        ]
    );
    assert!(file.is_ascii() && file.contains("    TAG V-101\r\n    ERECTION-ITEM\r\n"), "{file}");
}

#[test]
fn a_slight_bend_has_two_ends() {
    let file = export(&piping(&[MAIN, ([2000, 0, 0], [3000, 0, -60], 50)]), Format::Pcf, None);
    let bend = &records(&file).into_iter().find(|it| it.0 == "BEND").unwrap().1;
    assert_eq!(bend[..2], ["END-POINT 1997.722 0 0 50 BW", "END-POINT 2002.274 0 -0.136 50 BW"]);
}

#[test]
fn each_spool_has_a_sheet_and_a_pipe_that_cannot_be_cut_is_named() {
    let mut layout = skid();
    assert!(String::from_utf8_lossy(&export_bytes(&layout, Format::Spools, None)).contains("/Count 5"));
    set(&mut layout, json!({"P5.bore": 81}));
    for format in [Format::Spools, Format::Pcf] {
        let exported = loft_exchange::export(&layout, format, None, std::io::sink()).unwrap();
        assert_eq!(exported.shortfall, Some(Shortfall::Uncut(2, "P4".into())));
    }
}

#[test]
fn the_spools_of_a_line_go_by_its_tag_and_keep_their_names() {
    let names = |layout: &Layout| {
        Vec::from_iter(spools(layout).iter().map(|it| it.split(' ').next().unwrap().to_owned()))
    };
    let mut old = skid();
    assert_eq!(list(&old, None)["spools"][0]["name"], "V64P52/GNTRJQ");
    set(&mut old, json!({"P1.tag": "50-BA-101", "P2.label": "50-BA-101", "P4.label": "to the deck"}));
    let mut released = old.clone();
    released.read_as_in_0_6_0();
    // A later version must give the same codes.
    assert_eq!(remade(&released, &old), ["50-BA-101/AQMMVM=50-BA-101/W9XVZ3"]);
    assert_eq!(
        names(&released),
        ["50-BA-101/GNTRJQ", "50-BA-101/GQABDB", "50-BA-101/VHQ68S", "50-BA-101/AQMMVM", "P4/1"]
    );
    let mut new = old.clone();
    set(&mut new, json!({"P1.field_welds": 600}));
    assert_eq!(remade(&old, &new).len(), 2);
    assert!(names(&old).iter().all(|it| names(&new).contains(it)));
}

#[test]
fn a_spool_whose_elbow_or_tee_is_rolled_is_made_again() {
    // Each leg is 5,900 long, to the micrometre.
    let fall = |layout: &Layout, leg: &str, degrees: f64| {
        let (mut layout, (sine, cosine)) = (layout.clone(), degrees.to_radians().sin_cos());
        let [y, z] = [cosine, -sine].map(|it| (5_900_000.0 * it).round() / 1000.0);
        set(&mut layout, json!({format!("{leg}.y2"): y, format!("{leg}.z2"): z}));
        layout
    };
    let main = ([0, 0, 0], [5700, 0, 0], 50);
    for x in [5700, 2000] {
        let mut old = piping(&[main, ([0, 0, 0], [0, 5900, 0], 50), ([x, 0, 0], [x, 5900, 0], 50)]);
        set(&mut old, json!({"B.field_welds": 0, "C.field_welds": 0}));
        for degrees in [0.1, 5.0, 45.0] {
            let new = fall(&old, "C", degrees);
            assert_eq!([remade(&old, &new), remade(&new, &old)], [["A/1"]; 2], "{x} {degrees}");
            assert_eq!(remade(&old, &fall(&new, "B", degrees)), [""; 0], "all is rolled by {degrees}");
        }
    }
}

#[test]
fn a_spool_serves_whichever_way_its_pipes_are_drawn() {
    let [old, new] = [[0, 2000], [2000, 0]]
        .map(|[from, to]| piping(&[([from, 0, 0], [to, 0, 0], 50), ([2000, 0, 0], [2000, 700, 0], 50)]));
    assert_eq!(remade(&old, &new), [""; 0]);
}

#[test]
fn a_welded_valve_has_its_type_and_its_way_of_flow_on_every_paper() {
    let riser = ([0, 0, 0], [0, 0, 2000], 50);
    for (pipe, x, more) in [(MAIN, 300, json!({})), (riser, -135, json!({"V.z": 435}))] {
        let with = |kind: &str, facing: &str| {
            let mut layout = piping(&[pipe]);
            put(&mut layout, "V", "valve", [x, 270]);
            set(&mut layout, json!({"V.valve_type": kind, "V.facing": facing}));
            set(&mut layout, more.clone());
            layout
        };
        let [check, reversed, gate] = [with("check", "right"), with("check", "left"), with("gate", "right")];
        for other in [&reversed, &gate] {
            assert_eq!(remade(&check, other), ["A/1"]);
            let [old, new] = [&check, other].map(|it| export_bytes(it, Format::Spools, None));
            assert!(old != new);
        }
        assert_eq!(remade(&gate, &with(" Gate", "left")), [""; 0]);
        let flow = |layout: &Layout| {
            let file = export(layout, Format::Pcf, None);
            let (_, valve) = records(&file).into_iter().find(|it| it.0 == "VALVE").unwrap();
            assert!(valve[0].contains(" 300 "), "{valve:?}");
            valve.iter().find_map(|it| it.strip_prefix("FLOW ")).map(String::from)
        };
        assert_eq!([&check, &reversed, &gate].map(flow), [Some("1".into()), Some("2".into()), None]);
    }
}

#[test]
fn a_spool_that_is_the_same_from_both_ends_serves_with_its_valve_reversed() {
    let [old, new] = ["right", "left"].map(|facing| {
        let mut layout = piping(&[MAIN]);
        put(&mut layout, "V", "valve", [865, 270]);
        set(&mut layout, json!({"V.valve_type": "check", "V.facing": facing}));
        layout
    });
    assert_eq!(remade(&old, &new), [""; 0]);
}

#[test]
fn a_spool_whose_end_is_cut_askew_another_way_is_made_again() {
    let [left, right] = [40, -40].map(|y| {
        let mut layout = piping(&[MAIN, ([0, 0, 0], [0, 500, 0], 50), ([2000, 0, 0], [3000, y, 0], 50)]);
        set(&mut layout, json!({"A.field_welds": 2000}));
        layout
    });
    assert_eq!(remade(&left, &right), ["A/1"]);
}

fn names(layout: &Layout) -> Vec<String> {
    list(layout, None)["spools"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["name"].as_str().unwrap().into())
        .collect()
}

#[test]
fn a_new_branch_or_field_weld_renames_no_spool_after_it() {
    let header = ([0, 0, 0], [20_000, 0, 0], 50);
    let branch = |x| ([x, 0, 0], [x, 500, 0], 50);
    for pipes in [vec![header], vec![header, branch(6000), branch(12_000)]] {
        let with = |pipes: &[_], welds: &str| {
            let mut layout = piping(pipes);
            set(&mut layout, json!({"A.field_welds": welds}));
            layout
        };
        let old = with(&pipes, "5000; 10000; 15000");
        assert_eq!(
            remade(&old, &with(&[&pipes[..], &[branch(1000)]].concat(), "5000; 10000; 15000")),
            ["A/1"]
        );
        assert_eq!(remade(&old, &with(&pipes, "600; 5000; 10000; 15000")), ["A/1", "+A/@600+1"]);
    }
}

#[test]
fn no_id_gives_two_spools_one_name() {
    for [one, other] in [["2", "1"], ["V", "V.2"], ["0.1", "1.1"]] {
        let mut layout = piping(&[([0, 0, 0], [30_000, 0, 0], 50)]);
        for (id, x) in [(one, 8000), (other, 20_000)] {
            edit(
                &mut layout,
                json!({"op": "create", "shape": id, "kind": "flange", "x": x, "y": -65, "w": 50, "h": 130}),
            );
        }
        let names = names(&layout);
        assert!(
            names.len() > 5 && std::collections::BTreeSet::from_iter(&names).len() == names.len(),
            "{one} {other}"
        );
    }
}

#[test]
#[should_panic(expected = "two spools have one name")]
fn no_two_pipes_of_a_line_give_one_name() {
    let mut seen = std::collections::BTreeSet::new();
    let is_new =
        |pipe: u32| seen.insert(loft_piping::Spool::name_for(Some("50-BA-101"), &format!("P{pipe}/1")));
    assert!((0..200_000).all(is_new), "two spools have one name");
}

#[test]
fn a_spool_of_another_outside_diameter_is_made_again() {
    let with = |outside: &str| {
        let mut layout = piping(&[MAIN]);
        super::fabrication::import_spec(&mut layout, "CS150", &format!("bore,outside\n50,{outside}"))
            .unwrap();
        layout
    };
    assert_eq!(remade(&with("60.3"), &with("57")), ["A/1"]);
    assert_eq!(remade(&with(""), &with("57")), [""; 0]);
}
