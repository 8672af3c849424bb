//! ISOGEN's piping component file. East is `x`, north is against `y`, and up is the height.
//!
//! A weld spans its gap, so components meet end to end, and a pipe's ends are those of the piece to cut.

use std::collections::BTreeMap;
use std::io::{self, Write};

use loft_layout::format_mm;
use loft_piping::{Component, Form, Item, Port, Run, ShapePiping, Spot};

use super::ExportOptions;
use crate::allowances::allowances_of;
use crate::spools::Making;

const HEAD: &str = "ISOGEN-FILES ISOGEN.FLS\r\nUNITS-BORE MM\r\nUNITS-CO-ORDS MM\r\nUNITS-WEIGHT KGS\r\nUNITS-BOLT-DIA MM\r\nUNITS-BOLT-LENGTH MM\r\n";
/// The symbols of the types of valve, before the two letters for its ends. Any other has the plain one.
const VALVES: [(&str, &str); 4] = [("gate", "VT"), ("globe", "VG"), ("ball", "VB"), ("check", "VC")];

/// Users' text, as one line of ASCII, which readers take in any encoding.
fn plain(text: &str) -> String {
    let escaped = |it: char| {
        if it == ' ' || it.is_ascii_graphic() { it.into() } else { format!("<U+{:04X}>", u32::from(it)) }
    };
    text.trim().chars().map(escaped).collect()
}

fn place([x, y, z]: Spot) -> String {
    [x, -y, z].map(format_mm).join(" ")
}

/// A record's lines, but for the first's indent.
#[derive(Default)]
struct Record(String);

impl Record {
    fn of(keyword: &str) -> Self {
        Self(format!("{keyword}\r\n"))
    }

    fn with(mut self, name: &str, value: &str) -> Self {
        self.0 += format!("    {name} {value}").trim_end();
        self.0 += "\r\n";
        self
    }

    fn maybe(self, name: &str, value: Option<String>) -> Self {
        value.iter().fold(self, |record, value| record.with(name, value))
    }

    fn end(self, name: &str, port: &Port, kind: &str) -> Self {
        self.with(name, &format!("{} {} {kind}", place(port.at), format_mm(port.bore)))
    }
}

/// A tee's ports with the two of its run first.
fn in_order(component: &Component) -> Vec<Port> {
    let mut ports = component.ports.clone();
    if let [a, b, c] = ports[..] {
        let runs = [[a, b, c], [b, c, a], [c, a, b]].into_iter();
        ports = runs.max_by_key(|[one, other, _]| Run([one.at, other.at]).length()).map_or(ports, Vec::from);
    }
    ports
}

fn record(making: &Making, component: &Component, materials: &mut BTreeMap<String, String>) -> Record {
    let is_faced = matches!(component.kind(), "flange" | "pump") || component.kind().ends_with("valve");
    let ends = |port: &Port| match port.weld {
        Some(_) => "BW",
        None if is_faced => "FL",
        None => "",
    };
    let valve = || {
        let kind = component.shape().and_then(|it| it.valve_type());
        let symbol = VALVES.iter().find(|it| Some(it.0) == kind.as_deref()).map_or("VV", |it| it.1);
        symbol.to_owned() + component.ports.first().map_or("FL", ends)
    };
    let derived = if let Item::Derived(it) = &component.item { Some(it) } else { None };
    let (keyword, symbol) = match (component.kind(), derived.map(|it| it.form)) {
        ("pipe", _) => ("PIPE", None),
        (_, Some(Form::Bend { .. })) => ("BEND", Some("BEBW".into())),
        ("elbow", _) => ("ELBOW", Some("ELBW".into())),
        ("tee", _) => ("TEE", Some("TEBW".into())),
        ("reducer", _) => ("REDUCER-CONCENTRIC", Some("RCBW".into())),
        ("flange", _) => ("FLANGE", Some("FLWN".into())),
        (kind, _) if kind.ends_with("valve") => ("VALVE", Some(valve())),
        _ => ("MISC-COMPONENT", None),
    };
    let names = ["END-POINT", "END-POINT", "BRANCH1-POINT", "BRANCH2-POINT"];
    let ports = in_order(component);
    // 1 is from the first end to the second, and 2 the other way.
    let flow = component
        .inlet()
        .and_then(|inlet| ports.iter().take(2).position(|it| it.at == component.ports[inlet].at));
    let ports = names.into_iter().zip(ports);
    let record = ports.fold(Record::of(keyword), |record, (name, port)| record.end(name, &port, ends(&port)));

    let (row, title) =
        (component.own_row(), making.title_of(component).replace('°', " deg").replace('×', "x"));
    let bore = format_mm(row.map(|it| it.bore).or(component.ports.first().map(|it| it.bore)).unwrap_or(0));
    let description = plain(&format!("{} {title} DN{bore}", row.map_or("", |it| it.spec)));
    let code =
        Some(plain(component.part())).filter(|it| !it.is_empty()).unwrap_or(description.replace(' ', "-"));
    materials.entry(code.clone()).or_insert(description);
    let radius =
        derived.filter(|_| keyword == "BEND").and_then(|it| it.row.size(loft_piping::spec::Size::BendRadius));
    let spool = component.spool.map(|it| plain(&making.works.spools[it].name));
    record
        .maybe(
            "CENTRE-POINT",
            matches!(keyword, "ELBOW" | "BEND" | "TEE" | "VALVE").then(|| place(component.centre)),
        )
        .maybe("SKEY", symbol)
        .maybe("FLOW", flow.map(|it| (it + 1).to_string()))
        .maybe("ANGLE", derived.and_then(|it| it.angle()).map(|angle| ((angle + 5) / 10).to_string()))
        .maybe("BEND-RADIUS", radius.map(format_mm))
        .with("ITEM-CODE", &code)
        .maybe("TAG", component.shape().and_then(ShapePiping::tag).map(|it| plain(&it)))
        .with(if spool.is_some() { "FABRICATION-ITEM" } else { "ERECTION-ITEM" }, "")
        .maybe("SPOOL-IDENTIFIER", spool)
}

/// The welds and gaskets at a component's ports, but for those that an earlier one has written.
fn joints(making: &Making, at: usize) -> impl Iterator<Item = Record> {
    let (works, component) = (&making.works, &making.works.components[at]);
    component.ports.iter().filter_map(move |port| {
        let next = port.next.filter(|&next| next > at || !making.is_wanted(next))?;
        let ports = &works.components[next].ports;
        let other = ports.iter().find(|it| it.next == Some(at) && it.weld == port.weld)?;
        let record = |keyword| Record::of(keyword).end("END-POINT", port, "").end("END-POINT", other, "");
        Some(match port.weld.map(|it| works.welds[it].is_field) {
            Some(true) => record("WELD").with("SKEY", "WS").with("ERECTION-ITEM", ""),
            Some(false) => record("WELD")
                .with("SKEY", "WW")
                .with("FABRICATION-ITEM", "")
                .maybe("SPOOL-IDENTIFIER", component.spool.map(|it| plain(&works.spools[it].name))),
            None if component.row.is_some() && other.at != port.at => {
                record("GASKET").with("ERECTION-ITEM", "")
            }
            None => return None,
        })
    })
}

/// Each system and specification is a pipeline.
pub fn write(making: &Making, options: &ExportOptions, output: &mut impl Write) -> io::Result<()> {
    let (mut lines, mut materials) = (BTreeMap::<_, String>::new(), BTreeMap::new());
    for (at, component) in making.works.components.iter().enumerate().filter(|it| making.is_wanted(it.0)) {
        let system = component.pipe.attribute("system").and_then(|it| it.text()).unwrap_or("");
        let line = lines
            .entry((plain(system), component.row.map(|it| it.spec), allowances_of(component.pipe)))
            .or_default();
        line.extend(
            [record(making, component, &mut materials)].into_iter().chain(joints(making, at)).map(|it| it.0),
        );
    }
    output.write_all(HEAD.as_bytes())?;
    for ((system, spec, allowances), records) in lines {
        let name = [if system.is_empty() { "no-system" } else { &system }, &plain(spec.unwrap_or("no-spec"))]
            .join("-");
        let head = Record::of(&format!("PIPELINE-REFERENCE {}", name.replace(' ', "-")))
            .maybe("PIPING-SPEC", spec.map(plain))
            .with("ATTRIBUTE1", &format!("allowances {}", plain(&allowances)))
            .maybe("ATTRIBUTE2", options.provenance().map(|it| plain(&it)));
        write!(output, "{}{records}", head.0)?;
    }
    output.write_all(b"MATERIALS\r\n")?;
    materials.iter().try_for_each(|(code, it)| write!(output, "ITEM-CODE {code}\r\n    DESCRIPTION {it}\r\n"))
}
