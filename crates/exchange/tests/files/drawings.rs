//! What draw.io files hold, and the ways that they are wrapped.

use std::io::Read;

use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::Compression;
use flate2::read::{DeflateEncoder, ZlibEncoder};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::*;

fn quoted(xml: &str) -> String {
    utf8_percent_encode(xml, NON_ALPHANUMERIC).to_string()
}

fn all(mut input: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    input.read_to_end(&mut bytes).unwrap();
    bytes
}

pub fn packed(input: impl Read) -> String {
    BASE64_STANDARD.encode(all(DeflateEncoder::new(input, Compression::fast())))
}

pub fn png(kind: &str, data: &[u8]) -> Vec<u8> {
    [b"\x89PNG\r\n\x1a\n", &(data.len() as u32).to_be_bytes()[..], kind.as_bytes(), data, &[0; 4]].concat()
}

#[test]
fn every_wrapping_gives_the_same_layout() {
    let page = model(&vertex("A", [10, 20, 30, 40], r#"value="Kühler + 5%""#));
    let file = |content: &str| format!(r#"<mxfile><diagram name="Page-1">{content}</diagram></mxfile>"#);
    let (plain, compressed) = (file(&page), file(&format!("\r\n  {}\r\n", packed(quoted(&page).as_bytes()))));
    let svg = |content: &str| {
        format!(r#"<?xml version="1.0"?><!DOCTYPE svg PUBLIC "a" "b"><svg content="{content}"/>"#)
    };
    let zipped = |data: Vec<u8>| png("zTXt", &[b"mxGraphModel\0\0", &data[..]].concat());
    let form = quoted(&plain).replace("%20", "+");
    let files: [Vec<u8>; 11] = [
        plain.clone().into(),
        compressed.clone().into(),
        file(&packed(page.as_bytes())).into(),
        format!("\u{feff}\n{plain}").into(),
        format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        svg(&quick_xml::escape::escape(&*compressed)).into(),
        svg(&quoted(&plain)).into(),
        svg(&BASE64_STANDARD.encode(&plain)).into(),
        png("tEXt", format!("mxfile\0{}", quoted(&compressed)).as_bytes()),
        zipped(all(DeflateEncoder::new(form.as_bytes(), Compression::fast()))),
        zipped(all(ZlibEncoder::new(form.as_bytes(), Compression::fast()))),
    ];
    let (expected, _) = open("bare.xml", &page);
    assert_eq!((bounds(&expected, "A"), &*text(&expected, "A.label")), ([10, 20, 30, 40], "Kühler + 5%"));
    for (index, file) in files.iter().enumerate() {
        assert_eq!(open("no-extension", file).0.digest(), expected.digest(), "file {index}");
    }
}

#[test]
fn labels_are_text_and_data_becomes_attributes() {
    let html = "&lt;b&gt;Sea&amp;nbsp;chest&lt;/b&gt;&lt;br&gt;a &amp;lt; b&lt;style&gt;p{}&lt;/style&gt;&lt;div&gt;&amp;eacute;&lt;/div&gt;";
    let inner = vertex("", [0, 0, 9, 9], r#"parent="L" style="html=1""#);
    let (layout, report) = draw(&[
        r#"<mxCell id="L" value="bilge" parent="0"/>"#.into(),
        vertex(
            "A",
            [0, 0, 9, 9],
            &format!(r#"value="{html}" style="html=1;fontSize=9;verticalLabelPosition=bottom""#),
        ),
        vertex("B", [0, 0, 9, 9], r#"value="&lt;b&gt;&#10;x""#),
        format!(
            r#"<UserObject id="C" label="%tag% 5% %no%" placeholders="1" tag="T1" part="K-1" x="bad">{inner}</UserObject>"#
        ),
    ]);
    assert_eq!(text(&layout, "A.label"), "Sea chest\na < b\né");
    assert_eq!((numbers(&layout, "A", ["font"]), &*text(&layout, "A.label_at")), ([9.0], "below"));
    assert_eq!(text(&layout, "B.label"), "<b>\nx");
    assert_eq!(
        ["label", "tag", "part", "system"].map(|it| text(&layout, &format!("C.{it}"))),
        ["T1 5% %no%", "T1", "K-1", "bilge"]
    );
    assert!(note(&report, "data that").ends_with("x of C"), "{report:?}");
}

#[test]
fn what_is_hidden_is_left_out_and_named() {
    let (layout, report) = draw(&[
        r#"<mxCell id="L" value="prices" parent="0" visible="0"/>"#.into(),
        vertex("Group", [100, 0, 50, 50], r#"parent="L" style="group""#),
        vertex("Price", [0, 0, 10, 10], r#"parent="Group""#),
        vertex("Alone", [0, 100, 10, 10], r#"visible="0""#),
        vertex("Pump", [0, 0, 10, 10], ""),
        r#"<mxCell id="P" edge="1" source="Pump" target="Price"><mxGeometry as="geometry"/></mxCell>"#.into(),
    ]);
    assert_eq!(layout.shapes().count(), 2);
    assert_eq!(numbers(&layout, "P", ["x1", "x2"]), [10.0, 100.0]);
    assert!(["L in", "Alone in"].iter().all(|it| note(&report, "hidden").contains(it)), "{report:?}");
}

#[test]
fn a_label_is_drawn_in_lines_that_fit_its_shape() {
    let value = "one two three four&#10;unbreakable_long_word x&#10;海水冷却系统主管道";
    let (layout, _) = draw(&[vertex("A", [0, 0, 80, 60], &format!(r#"value="{value}""#))]);
    let picture = export(&layout, Format::Svg, None);
    let lines: Vec<&str> =
        picture.lines().filter_map(|line| line.strip_suffix("</text>")?.rsplit('>').next()).collect();
    assert_eq!(lines, ["one two", "three four", "unbreakable_long_word", "x", "海水冷却系统", "主管道"]);
}

#[test]
fn stencils_become_kinds_and_quarter_turns_swap_sides() {
    let kinds = [
        ("shape=mxgraph.pid2valves.valve;valveType=gate", "valve"),
        ("shape=mxgraph.pid.valves.ball_valve", "valve"),
        ("shape=mxgraph.pid.pumps.sump_pump", "pump"),
        ("shape=mxgraph.pid.vessels.furnace", "tank"),
        ("shape=mxgraph.pid.heat_exchangers.condenser", "exchanger"),
        ("shape=mxgraph.pid.piping.flange", "flange"),
        ("shape=mxgraph.pid2inst.discInst", "ellipse"),
        ("text;html=1", "text"),
        ("rhombus", "box"),
    ];
    for (style, kind) in kinds {
        let (layout, report) =
            draw(&[vertex("A", [0, 0, 100, 60], &format!(r#"style="{style};rotation=-90""#))]);
        assert_eq!((layout.shape("A").unwrap().kind(), bounds(&layout, "A")), (kind, [20, -20, 60, 100]));
        assert_eq!(note(&report, "shapes with no symbol").ends_with("rhombus"), kind == "box");
    }
    let (layout, report) = draw(&[vertex("A", [0, 0, 100, 60], r#"style="rotation=30""#)]);
    assert_eq!(
        (bounds(&layout, "A"), report.notes[0].text),
        ([0, 0, 100, 60], "rotations rounded to a quarter turn")
    );
}

#[test]
fn a_group_moves_as_one_and_a_containers_shapes_do_not() {
    let port = r#"<mxCell id="port" vertex="1" parent="A"><mxGeometry x="1" y="0.5" width="4" height="4" relative="1"
        as="geometry"><mxPoint x="-2" y="-2" as="offset"/></mxGeometry></mxCell>"#;
    let (mut layout, _) = draw(&[
        port.into(),
        vertex("A", [1, 2, 20, 20], r#"parent="inner""#),
        vertex("inner", [10, 20, 50, 50], r#"parent="outer" style="group""#),
        vertex("outer", [100, 200, 90, 90], r#"style="group""#),
        loose_edge("e", [70, 80, 90, 80], r#"parent="outer""#),
        vertex("lane", [500, 0, 200, 200], r#"style="swimlane""#),
        vertex("B", [10, 30, 20, 20], r#"parent="lane""#),
    ]);
    assert_eq!((bounds(&layout, "A"), bounds(&layout, "port")), ([111, 222, 20, 20], [129, 230, 4, 4]));
    shift(&mut layout, "outer", [5, 7]);
    shift(&mut layout, "B", [5, 7]);
    assert_eq!(
        (bounds(&layout, "port"), run(&layout, "e")),
        ([134, 237, 4, 4], vec![[175, 287], [195, 287]])
    );
    assert_eq!((bounds(&layout, "B"), bounds(&layout, "lane")), ([515, 37, 20, 20], [500, 0, 200, 200]));
}

#[test]
fn a_page_is_added_once_and_never_over_other_shapes() {
    let page =
        |x| model(&[vertex("A", [x, 0, 50, 50], ""), loose_edge("e", [x + 50, 25, x + 90, 25], "")].concat());
    let file = format!("<mxfile><diagram>{}</diagram><diagram>{}</diagram></mxfile>", page(0), page(10));
    let (mut layout, report) = open("two.drawio", &file);
    assert_eq!(
        (bounds(&layout, "A")[0], bounds(&layout, "A_2")[0], run(&layout, "e_2")[0]),
        (0, 210, [260, 25])
    );
    assert!(note(&report, "pages put further right").ends_with("Page-2 by 200 mm"));

    shift(&mut layout, "A", [1, 1]);
    let digest = layout.digest();
    assert!(
        note(&import(&mut layout, "renamed.xml", &file).unwrap(), "pages left out")
            .ends_with("Page-1, Page-2")
    );
    assert_eq!(layout.digest(), digest);

    import(&mut layout, "far.drawio", page(5000)).unwrap();
    assert_eq!(bounds(&layout, "A_3")[0], 5000);
    let options = ImportOptions {
        scale: "10".parse().unwrap(),
        at: Some("-7,1.5".parse().unwrap()),
        again: true,
        ..ImportOptions::default()
    };
    assert_eq!(import_with(&mut layout, "far.drawio", page(10).as_bytes(), options).unwrap().moved, 0);
    assert_eq!(numbers(&layout, "A_4", ["x", "y", "w"]), [93.0, 1.5, 500.0]);
}

#[test]
fn a_wrapped_label_that_is_not_html_keeps_its_tags() {
    let (layout, _) =
        draw(&[vertex("A", [0, 0, 9, 9], r#"value="&lt;max&gt;5&lt;/max&gt;" style="whiteSpace=wrap""#)]);
    assert_eq!(text(&layout, "A.label"), "<max>5</max>");
}

#[test]
fn a_placeholder_takes_the_data_of_the_nearest_cell_that_has_it() {
    let geometry = r#"<mxGeometry width="80" height="40" as="geometry"/>"#;
    let file = format!(
        r#"<mxGraphModel><root>
        <object id="0" ship="Aurora" deck="any"><mxCell/></object>
        <object id="1" deck="3" tag="none"><mxCell parent="0"/></object>
        <object id="A" label="%ship% %deck% %tag% %id%" placeholders="1" tag="T1">
        <mxCell vertex="1" parent="1">{geometry}</mxCell></object></root></mxGraphModel>"#
    );
    assert_eq!(text(&open("test.drawio", file).0, "A.label"), "Aurora 3 T1 A");
}
