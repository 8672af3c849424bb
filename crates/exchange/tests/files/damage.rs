//! Damaged files, wrong files, and files past a limit.

use std::io::{Read, repeat};

use loft_authoring::Authoring;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::drawings::{packed, png};
use super::*;

#[test]
fn a_damaged_element_is_reported_and_the_rest_is_imported() {
    let (mut layout, report) = draw(&[
        vertex("A", [0, 0, 80, 60], ""),
        vertex("nan", [7, 0, 80, 60], "").replace("\"7\"", "\"NaN\""),
        vertex("far", [2_000_000_000, 0, 80, 60], ""),
        vertex("child", [0, 0, 9, 9], r#"parent="nan""#),
        vertex("own", [0, 0, 9, 9], r#"parent="own""#),
        vertex("amp", [0, 0, 9, 9], r#"value="a &nbsp; b""#),
        r#"<mxCell id="bare" vertex="1"/>"#.into(),
        edge("nowhere", r#"source="A" target="gone""#, &[]),
        loose_edge("half", [0, 0, 200, 30], r#"source="A" target="nan""#),
    ]);
    let damaged = &report.notes[0];
    assert_eq!((damaged.text, damaged.count, report.shapes), ("damaged elements left out", 7, 2));
    assert_eq!(damaged.examples[0], "nan in Page-1 (its x is NaN)");
    shift(&mut layout, "A", [5, 5]);
    assert_eq!(run(&layout, "half"), [[85, 35], [200, 35]]);

    let file = format!(
        r#"<mxfile><diagram name="bad">???</diagram><diagram>{}</diagram></mxfile>"#,
        model(&vertex("A", [0; 4], ""))
    );
    assert!(note(&open("two.drawio", file).1, "pages left out").ends_with("bad"));
}

#[test]
fn a_refusal_names_its_cause() {
    let page = |text: &str| format!("<mxfile><diagram>{text}</diagram></mxfile>").into_bytes();
    let nested =
        (0..4).fold(model(""), |inner, _| String::from_utf8(page(&packed(inner.as_bytes()))).unwrap());
    let long_layer = format!(r#"<mxCell id="L" parent="0" value="{}"/>"#, "x".repeat(16_000));
    let files: [(Vec<u8>, &str); 14] = [
        (page(&packed(repeat(b' ').take(200 << 20))), "limit of 64 MiB"),
        (
            br#"<!DOCTYPE a [<!ENTITY a "aa"><!ENTITY b "&a;&a;">]><mxfile>&b;</mxfile>"#.into(),
            "XML entities",
        ),
        (format!("<mxfile>{}", "<a>".repeat(100_000)).into(), "64 levels"),
        (nested.into(), "inside one another"),
        (model(&"<mxCell/>".repeat(300_000)).into(), "300000 cells"),
        (format!("<mxfile>{}", "<diagram/>".repeat(1001)).into(), "1000 pages"),
        (model(&(long_layer + &vertex("A", [0; 4], r#"parent="L""#).repeat(9000))).into(), "128 MiB of text"),
        (
            b"<mxfile>\n<diagram>\n<mxGraphModel>".into(),
            "line 3: the XML is damaged: it ends inside <mxGraphModel>",
        ),
        (page("???"), "compressed data is damaged"),
        (b"<svg><g/></svg>".into(), "Include a copy of my diagram"),
        (png("IDAT", b"pixels"), "Include a copy of my diagram"),
        (b"<html/>".into(), "not a draw.io file"),
        (b"PK\x03\x04".into(), "save it as CSV or .drawio"),
        (Vec::new(), "empty"),
    ];
    for (file, cause) in files {
        let message = refusal("file.drawio", file);
        assert!(message.contains(cause), "{message}");
    }
    for (name, limit) in [("big.drawio", "256 MiB"), ("big.csv", "128 MiB")] {
        let error =
            Incoming::read(name.as_ref(), 1 << 30, &b"x"[..], ImportOptions::default()).err().unwrap();
        assert!(error.cause.contains(limit), "{error}");
    }
}

/// Whatever a drawing's attributes say, its edit is accepted, moves nothing, and leaves a layout that can be used.
#[test]
fn a_drawing_with_any_values_is_imported_whole() {
    let numbers = [
        "0",
        "0",
        "10",
        "20",
        "40",
        "100",
        "0.0005",
        "-30",
        "0.5",
        "1",
        "999999990",
        "-1e9",
        "1e300",
        "NaN",
        "",
    ];
    let names = [
        "shape=mxgraph.pid2valves.valve",
        "group",
        "ellipse",
        "swimlane",
        "edgeLabel",
        "direction=north",
        "flipH=1",
    ];
    let routers = ["orthogonal", "elbow", "segment", "entityRelation", "no"];
    let keys =
        ["rotation", "exitX", "exitY", "entryX", "entryY", "exitDx", "fontSize", "strokeWidth", "jettySize"];
    let data = ["dx", "w", "bore", "font", "right", "part", "kind", "loft"];
    for seed in 0..3000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cells = String::new();
        for _ in 0..12 {
            let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
            let numbers = if seed % 2 == 0 { &numbers[..10] } else { &numbers[..] };
            let [id, parent, source, target] =
                [(); 4].map(|()| pick(&["a", "b", "c", "d", "e", "f", "a.2", "it's", "", "1", "1", "1"]));
            let [x, y, w, h, x1, y1, x2, y2, x3, datum] = [(); 10].map(|()| pick(numbers));
            let style = [(); 4].map(|()| format!("{}={};", pick(&keys), pick(numbers))).concat();
            cells += &format!(
                r#"<object id="{id}" label="{}" {}="{datum}"><mxCell parent="{parent}" source="{source}" target="{target}" {}="1"
                style="{};edgeStyle={}EdgeStyle;{style}"><mxGeometry x="{x}" y="{y}" width="{w}" height="{h}" relative="{}">
                <mxPoint x="{x1}" y="{y1}" as="sourcePoint"/><mxPoint x="{x2}" y="{y2}" as="targetPoint"/>
                <Array>{}</Array></mxGeometry></mxCell></object>"#,
                pick(&["", "text"]),
                pick(&data),
                pick(&["vertex", "edge"]),
                pick(&names),
                pick(&routers),
                pick(&["0", "1"]),
                format!(r#"<mxPoint x="{x3}" y="{y}"/>"#).repeat(usize::from(pick(&["", "one"]) == "one")),
            );
        }
        let mut layout = Layout::new();
        match import(&mut layout, "random.drawio", model(&cells)) {
            Ok(report) => assert_eq!((report.moved, layout.violated()), (0, 0), "seed {seed}"),
            Err(cause) => assert!(
                cause.starts_with("nothing in it") || cause.contains("beyond"),
                "seed {seed}: {cause}"
            ),
        }
        Format::ALL
            .into_iter()
            .filter(|&format| if format == Format::Pdf { seed < 20 } else { seed % 10 < 2 })
            .for_each(|format| _ = export_bytes(&layout, format, None));
        for shape in layout.shapes().map(|shape| shape.name().into_owned()).collect::<Vec<_>>() {
            if random.random() {
                layout.author(Writer::from_random(2), 0, &Request::Delete { shape }).unwrap();
            }
        }
        layout.self_check().unwrap();
    }
}
