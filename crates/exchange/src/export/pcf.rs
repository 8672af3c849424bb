//! ISOGEN's piping component file. East is `x`, north is against `y`, and up is the height.
//!
//! A weld spans its gap, so components meet end to end, and a pipe's ends are those of the piece to cut.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use loft_layout::{format_mm, name_key};
use loft_piping::{Component, Form, Item, Port, Run, ShapePiping, Spot};

use super::ExportOptions;
use crate::allowances::allowances_of;
use crate::spools::Making;

const HEAD: &str = "ISOGEN-FILES ISOGEN.FLS\r\nUNITS-BORE MM\r\nUNITS-CO-ORDS MM\r\nUNITS-WEIGHT KGS\r\nUNITS-BOLT-DIA MM\r\nUNITS-BOLT-LENGTH MM\r\n";
/// The symbols of the types of valve, before the two letters for its ends. Any other has the plain one.
const VALVES: [(&str, &str); 7] = [
    ("gate", "VT"),
    ("globe", "VG"),
    ("ball", "VB"),
    ("check", "VC"),
    ("butterfly", "VY"),
    ("needle", "VN"),
    ("plug", "VP"),
];
/// A release from before level 9 keeps its file, which had only so many of them.
const VALVES_IN_0_6_0: usize = 4;
/// A fitting whose middle is further off the line between its ends turns a corner.
const OFF_THE_LINE: i64 = 2500;

/// Users' text, as one line of ASCII, which readers take in any encoding.
fn plain(text: &str) -> String {
    let escaped = |it: char| {
        if it == ' ' || it.is_ascii_graphic() { it.into() } else { format!("<U+{:04X}>", u32::from(it)) }
    };
    text.trim().chars().map(escaped).collect()
}

/// A name in one word that still shows its spaces.
fn spaced(name: &str) -> String {
    name.replace(' ', "_")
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

fn is_as_in_0_6_0(component: &Component) -> bool {
    component.pipe.layout().is_as_in_0_6_0()
}

fn end_type(component: &Component, port: &Port) -> &'static str {
    let is_faced = matches!(component.kind(), "flange" | "pump") || component.kind().ends_with("valve");
    match port.weld {
        Some(_) => "BW",
        None if is_faced => "FL",
        None => "",
    }
}

/// The keyword and the symbol of a valve or of equipment. A reader draws by those, so they go by where its ports are.
fn valve_or_equipment(component: &Component) -> (&'static str, Option<String>) {
    let (is_old, kind) = (is_as_in_0_6_0(component), component.shape().and_then(|it| it.valve_type()));
    let valves = if is_old { &VALVES[..VALVES_IN_0_6_0] } else { &VALVES };
    let turns = |one: Port, other: Port| Run([one.at, other.at]).offset_of(component.centre) > OFF_THE_LINE;
    let straight = ("VALVE", valves.iter().find(|it| Some(it.0) == kind.as_deref()).map_or("VV", |it| it.1));
    let (keyword, symbol) = match (component.kind().ends_with("valve"), &component.ports[..]) {
        (false, _) if is_old => return ("MISC-COMPONENT", None),
        (true, _) if is_old => straight,
        (true, [_, _, _]) => ("VALVE-3WAY", "V3"),
        (true, [_, _, _, _]) => ("VALVE-4WAY", "V4"),
        (true, &[one, other]) if turns(one, other) => ("VALVE-ANGLE", "AV"),
        (true, _) => straight,
        (false, &[one, other]) if turns(one, other) => ("MISC-COMPONENT-ANGLE", "BA"),
        (false, _) => ("MISC-COMPONENT", "NC"),
    };
    let ends = component.ports.first().map(|it| end_type(component, it)).filter(|it| !it.is_empty());
    (keyword, Some([symbol, ends.unwrap_or("FL")].concat()))
}

/// What readers count and order by.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Material {
    part: String,
    /// What it is, with its size. Without a part number, the specification tells two apart as well.
    sort: String,
}

/// A component's material and its description.
fn material(making: &Making, component: &Component) -> (Material, String) {
    let (row, title) =
        (component.own_row(), making.title_of(component).replace('°', " deg").replace('×', "x"));
    let bore = format_mm(row.map(|it| it.bore).or(component.ports.first().map(|it| it.bore)).unwrap_or(0));
    let valve = component.shape().and_then(|it| it.valve_type()).filter(|_| !is_as_in_0_6_0(component));
    let sort = format!("{}{title} DN{bore}", valve.map_or(String::new(), |it| it + " "));
    let (part, description) =
        (plain(component.part()), plain(&format!("{} {sort}", row.map_or("", |it| it.spec))));
    let sort = if part.is_empty() { description.clone() } else { plain(&sort) };
    (Material { part, sort }, description)
}

/// A name for each of some things: the first of its two, or if another has that too the second, and if need be a number.
fn names_for<'a, T: Ord>(
    things: impl Iterator<Item = &'a T>,
    names_of: impl Fn(&T) -> [String; 2],
    is_old: bool,
) -> BTreeMap<&'a T, String> {
    let (things, mut counts) = (BTreeMap::from_iter(things.map(|it| (it, names_of(it)))), BTreeMap::new());
    things.values().for_each(|[short, _]| *counts.entry(short.clone()).or_insert(0) += 1);
    let mut taken = BTreeSet::from_iter(counts.iter().filter(|it| *it.1 == 1).map(|it| it.0.clone()));
    let name = |(thing, [short, long]): (_, [String; 2])| {
        let mut longer = (1..).map(|n| if n == 1 { long.clone() } else { format!("{long}-{n}") });
        let is_shared = counts[&short] > 1 && !is_old;
        (thing, is_shared.then(|| longer.find(|it| taken.insert(it.clone()))).flatten().unwrap_or(short))
    };
    things.into_iter().map(name).collect()
}

fn record(making: &Making, component: &Component, code: &str) -> Record {
    let derived = if let Item::Derived(it) = &component.item { Some(it) } else { None };
    let (keyword, symbol) = match (component.kind(), derived.map(|it| it.form)) {
        ("pipe", _) => ("PIPE", None),
        (_, Some(Form::Bend { .. })) => ("BEND", Some("BEBW".into())),
        ("elbow", _) => ("ELBOW", Some("ELBW".into())),
        ("tee", _) => ("TEE", Some("TEBW".into())),
        ("reducer", _) => ("REDUCER-CONCENTRIC", Some("RCBW".into())),
        ("flange", _) => ("FLANGE", Some("FLWN".into())),
        _ => valve_or_equipment(component),
    };
    let names = ["END-POINT", "END-POINT", "BRANCH1-POINT", "BRANCH2-POINT"];
    let ports = in_order(component);
    // 1 is from the first end to the second, and 2 the other way.
    let flow = component
        .inlet()
        .and_then(|inlet| ports.iter().take(2).position(|it| it.at == component.ports[inlet].at));
    let ports = names.into_iter().zip(ports);
    let record = ports.fold(Record::of(keyword), |record, (name, port)| {
        record.end(name, &port, end_type(component, &port))
    });
    let radius =
        derived.filter(|_| keyword == "BEND").and_then(|it| it.row.size(loft_piping::spec::Size::BendRadius));
    let spool = component.spool.map(|it| plain(&making.works.spools[it].name));
    let has_centre = !matches!(keyword, "PIPE" | "REDUCER-CONCENTRIC" | "FLANGE" | "MISC-COMPONENT");
    record
        .maybe("CENTRE-POINT", has_centre.then(|| place(component.centre)))
        .maybe("SKEY", symbol)
        .maybe("FLOW", flow.map(|it| (it + 1).to_string()))
        .maybe("ANGLE", derived.and_then(|it| it.angle()).map(|angle| ((angle + 5) / 10).to_string()))
        .maybe("BEND-RADIUS", radius.map(format_mm))
        .with("ITEM-CODE", code)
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
    let wanted = making.works.components.iter().enumerate().filter(|it| making.is_wanted(it.0));
    let wanted = Vec::from_iter(wanted.map(|(at, it)| (at, it, material(making, it))));
    let is_old = wanted.first().is_some_and(|it| is_as_in_0_6_0(it.1));
    let codes_of = |Material { part, sort }: &Material| match (&**part, sort.replace(' ', "-")) {
        ("", code) => [code, spaced(sort)],
        (_, code) => [part.clone(), format!("{part}-{code}")],
    };
    let codes = names_for(wanted.iter().map(|it| &it.2.0), codes_of, is_old);
    let (mut lines, mut materials, mut spellings) =
        (BTreeMap::<_, String>::new(), BTreeMap::new(), BTreeMap::new());
    for (at, component, (material, description)) in &wanted {
        materials.entry(&codes[material]).or_insert(description);
        let system = component.pipe.attribute("system").and_then(|it| it.text()).unwrap_or("");
        let system = if is_old { system } else { spellings.entry(name_key(system)).or_insert(system) };
        let line = lines
            .entry((plain(system), component.row.map(|it| it.spec), allowances_of(component.pipe)))
            .or_default();
        let own = record(making, component, &codes[material]);
        line.extend([own].into_iter().chain(joints(making, *at)).map(|it| it.0));
    }
    output.write_all(HEAD.as_bytes())?;
    let references = |(system, spec, _): &(String, Option<&str>, _)| {
        let name = [if system.is_empty() { "no-system" } else { system }, &plain(spec.unwrap_or("no-spec"))]
            .join("-");
        [name.replace(' ', "-"), spaced(&name)]
    };
    let references = names_for(lines.keys(), references, is_old);
    for (line @ (_, spec, allowances), records) in &lines {
        let head = Record::of(&format!("PIPELINE-REFERENCE {}", references[line]))
            .maybe("PIPING-SPEC", spec.map(plain))
            .with("ATTRIBUTE1", &format!("allowances {}", plain(allowances)))
            .maybe("ATTRIBUTE2", options.provenance().map(|it| plain(&it)));
        write!(output, "{}{records}", head.0)?;
    }
    output.write_all(b"MATERIALS\r\n")?;
    materials.iter().try_for_each(|(code, it)| write!(output, "ITEM-CODE {code}\r\n    DESCRIPTION {it}\r\n"))
}
