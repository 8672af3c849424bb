//! The PCF's items, pipelines and kinds of record.

use serde_json::json;

use super::fabrication::{MAIN, SPEC, edit, import_spec, piping, problems, put, set};
use super::spools::records;
use super::*;

/// The rest of each line that starts with a word, after so much indent.
fn values(layout: &Layout, start: &str) -> Vec<String> {
    export(layout, Format::Pcf, None)
        .lines()
        .filter_map(|it| it.strip_prefix(start))
        .map(Into::into)
        .collect()
}

#[test]
fn unlike_parts_are_different_items_and_like_ones_keep_their_number() {
    let along = |from, bore| ([from, 0, 0], [from + 2000, 0, 0], bore);
    let mut layout = piping(&[along(0, 80), along(2000, 100), along(4000, 50)]);
    let numbered =
        SPEC.replace("spool\n", "spool,reducer_part,pipe_part\n").replace("6000\n", "6000,RED,A106\n");
    import_spec(&mut layout, "CS150", &numbered).unwrap();
    for (name, x, kind) in [("U", 200, "gate"), ("V", 700, "check"), ("W", 1200, "ball"), ("X", 2800, "ball")]
    {
        put(&mut layout, name, "valve", [x, 270]);
        set(&mut layout, json!({format!("{name}.valve_type"): kind}));
    }
    set(&mut layout, json!({"W.part": "KW-1", "X.part": "KW-2"}));
    assert_eq!(
        values(&layout, "ITEM-CODE "),
        [
            "A106-pipe-DN100",
            "A106-pipe-DN50",
            "A106-pipe-DN80",
            "CS150-check-valve-DN80",
            "CS150-gate-valve-DN80",
            "KW-1",
            "KW-2",
            "RED-reducer-100-x-50-DN100",
            "RED-reducer-100-x-80-DN100"
        ]
    );
    layout.read_as_in_0_6_0();
    assert_eq!(values(&layout, "ITEM-CODE "), ["A106", "CS150-valve-DN80", "KW-1", "KW-2", "RED"]);
}

#[test]
#[should_panic(expected = "unlike parts are one item")]
fn a_release_from_before_level_9_gives_unlike_parts_different_items() {
    let mut layout = piping(&[MAIN]);
    for (name, x, kind) in [("V", 500, "gate"), ("W", 1200, "check")] {
        put(&mut layout, name, "valve", [x, 130]);
        set(&mut layout, json!({format!("{name}.valve_type"): kind}));
    }
    let valves =
        |layout: &Layout| values(layout, "ITEM-CODE ").iter().filter(|it| it.contains("valve")).count();
    assert_eq!(valves(&layout), 2);
    layout.read_as_in_0_6_0();
    assert_eq!(valves(&layout), 2, "unlike parts are one item");
}

#[test]
fn each_system_is_one_pipeline_of_its_own() {
    let mut layout = piping(&[1, 2, 3, 4, 5].map(|it| ([0, it * 500, 0], [900, it * 500, 0], 50)));
    let systems = ["sea water", "sea-water", "sea_water", "fuel oil", "Fuel Oil"];
    systems
        .iter()
        .zip('A'..)
        .for_each(|(it, pipe)| _ = set(&mut layout, json!({format!("{pipe}.system"): it})));
    assert_eq!(
        values(&layout, "PIPELINE-REFERENCE "),
        ["fuel-oil-CS150", "sea_water-CS150-2", "sea-water-CS150", "sea_water-CS150"]
    );
}

#[test]
fn a_valve_or_a_pump_has_the_record_for_its_ports() {
    let (corner, branch) = (([2000, 0, 0], [2000, 1000, 0], 50), ([1000, 0, 0], [1000, 1000, 0], 50));
    for (other, x, kind, valve, record) in [
        (None, 935, "valve", "butterfly", "VALVE VYBW"),
        (None, 935, "valve", "needle", "VALVE VNBW"),
        (None, 935, "valve", "plug", "VALVE VPBW"),
        (None, 935, "pump", "", "MISC-COMPONENT NCFL"),
        (Some(corner), 1935, "valve", "angle", "VALVE-ANGLE AVBW"),
        (Some(corner), 1935, "pump", "", "MISC-COMPONENT-ANGLE BAFL"),
        (Some(branch), 935, "valve", "three-way", "VALVE-3WAY V3BW"),
    ] {
        let mut layout = piping(&Vec::from_iter([MAIN].into_iter().chain(other)));
        put(&mut layout, "V", kind, [x, 130]);
        set(&mut layout, json!({"V.valve_type": valve}));
        if other.is_some() {
            edit(&mut layout, json!({"op": "define", "constraint": "on", "eq": "V.cx = B.x1"}));
        }
        assert_eq!(problems(&layout), [""; 0]);
        let file = export(&layout, Format::Pcf, None);
        let (keyword, lines) =
            records(&file).into_iter().find(|it| it.0.starts_with(['V', 'M'])).expect("a record");
        let symbol = lines.iter().find_map(|it| it.strip_prefix("SKEY ")).unwrap_or("none");
        assert_eq!(format!("{keyword} {symbol}"), record);
        assert_eq!(lines.iter().any(|it| it.starts_with("CENTRE")), keyword != "MISC-COMPONENT");
    }
}
