//! Imports and exports, from bytes to a layout and back.

mod attributes;
mod bills;
mod choices;
mod damage;
mod drawings;
mod dxf;
mod exports;
mod fabrication;
mod joints;
mod lists;
mod pcf;
mod recuts;
mod revisions;
mod round_trips;
mod routes;
mod shop_seeds;
mod specifications;
mod spools;
mod symbols;

use loft_authoring::Authoring;
use loft_exchange::{Format, ImportOptions, Incoming, Report};
use loft_layout::{Layout, Request, Value, Writer};

fn import_with(
    layout: &mut Layout,
    name: &str,
    file: &[u8],
    options: ImportOptions,
) -> Result<Report, String> {
    let plan = Incoming::read(name.as_ref(), 0, file, options).and_then(|file| file.plan(layout));
    plan.and_then(|plan| plan.apply(layout)).map_err(|error| error.to_string())
}

fn import(layout: &mut Layout, name: &str, file: impl AsRef<[u8]>) -> Result<Report, String> {
    import_with(layout, name, file.as_ref(), ImportOptions::default())
}

/// A drawing's import moves nothing, and leaves every constraint holding.
#[track_caller]
fn open(name: &str, file: impl AsRef<[u8]>) -> (Layout, Report) {
    let mut layout = Layout::new();
    let report = import(&mut layout, name, file).unwrap();
    assert!(name.ends_with(".jsonl") || (report.moved, layout.violated()) == (0, 0), "{report:?}");
    (layout, report)
}

#[track_caller]
fn refusal(name: &str, file: impl AsRef<[u8]>) -> String {
    import(&mut Layout::new(), name, file).unwrap_err()
}

fn export(layout: &Layout, format: Format, region: Option<&str>) -> String {
    String::from_utf8(export_bytes(layout, format, region)).unwrap()
}

fn export_bytes(layout: &Layout, format: Format, region: Option<&str>) -> Vec<u8> {
    let mut file = Vec::new();
    let query = region.map(|region| loft_query::Query::touching(region.parse().unwrap()));
    loft_exchange::export(layout, format, query.as_ref(), &mut file).unwrap();
    file
}

fn model(cells: &str) -> String {
    format!(r#"<mxGraphModel><root><mxCell id="0"/><mxCell id="1" parent="0"/>{cells}</root></mxGraphModel>"#)
}

#[track_caller]
fn draw(cells: &[String]) -> (Layout, Report) {
    open("test.drawio", model(&cells.concat()))
}

/// `more` may give it a parent, a style or a value.
fn vertex(id: &str, [x, y, w, h]: [i32; 4], more: &str) -> String {
    let geometry = format!(r#"<mxGeometry x="{x}" y="{y}" width="{w}" height="{h}" as="geometry"/>"#);
    format!(r#"<mxCell id="{id}" vertex="1" {more}>{geometry}</mxCell>"#)
}

fn edge(id: &str, more: &str, waypoints: &[[i32; 2]]) -> String {
    let points: String = waypoints.iter().map(|[x, y]| format!(r#"<mxPoint x="{x}" y="{y}"/>"#)).collect();
    let geometry =
        format!(r#"<mxGeometry relative="1" as="geometry"><Array as="points">{points}</Array></mxGeometry>"#);
    format!(r#"<mxCell id="{id}" edge="1" {more}>{geometry}</mxCell>"#)
}

fn loose_edge(id: &str, [x1, y1, x2, y2]: [i32; 4], more: &str) -> String {
    let ends = format!(
        r#"<mxPoint x="{x1}" y="{y1}" as="sourcePoint"/><mxPoint x="{x2}" y="{y2}" as="targetPoint"/>"#
    );
    format!(
        r#"<mxCell id="{id}" edge="1" {more}><mxGeometry relative="1" as="geometry">{ends}</mxGeometry></mxCell>"#
    )
}

#[track_caller]
fn numbers<const N: usize>(layout: &Layout, shape: &str, fields: [&str; N]) -> [f64; N] {
    fields.map(|field| match layout.shape(shape).and_then(|shape| shape.value(field)) {
        Some(Value::Number(number)) => number as f64 / 1000.0,
        other => panic!("{shape}.{field} is {other:?}"),
    })
}

#[track_caller]
fn bounds(layout: &Layout, shape: &str) -> [i32; 4] {
    numbers(layout, shape, ["x", "y", "w", "h"]).map(|number| number.round() as i32)
}

/// The corners of the pipes that an edge became, which must be joined.
#[track_caller]
fn run(layout: &Layout, edge: &str) -> Vec<[i32; 2]> {
    let names = (1..).map(|number| if number == 1 { edge.to_owned() } else { format!("{edge}.{number}") });
    let mut corners = vec![numbers(layout, edge, ["x1", "y1"])];
    for name in names.take_while(|name| layout.shape(name).is_some()) {
        assert_eq!(corners.last(), Some(&numbers(layout, &name, ["x1", "y1"])), "{name} has come apart");
        corners.push(numbers(layout, &name, ["x2", "y2"]));
    }
    corners.into_iter().map(|corner| corner.map(|at| at.round() as i32)).collect()
}

#[track_caller]
fn text(layout: &Layout, attribute: &str) -> String {
    let Some(Value::Text(text)) = layout.get(attribute) else { panic!("{attribute} is not text") };
    text
}

fn shift(layout: &mut Layout, shape: &str, [dx, dy]: [i32; 2]) {
    let request =
        Request::Move { shapes: vec![shape.into()], dx: i64::from(dx) * 1000, dy: i64::from(dy) * 1000 };
    layout.author(Writer::from_random(2), 0, &request).unwrap();
}

/// The note that starts with some words, or nothing.
fn note(report: &Report, start: &str) -> String {
    report.notes.iter().filter(|note| note.text.starts_with(start)).map(ToString::to_string).collect()
}
