//! Units: the assemblies of equipment that stand on a header.
//!
//! A unit is rigid. It slides along its header with its tee, and its riser stretches when it moves away from it.
//! It fits in its design's width, and reaches no more than [`DEPTH`] from the header.

use std::ops::Range;

use rand::Rng;

use super::catalogue::{Kind, System};
use super::pen::{Heading, Pen, Port, Run};
use super::sheet::{Axis, Field, Tier};

pub(crate) const DEPTH: i64 = 2400;
const BORE: i64 = 50;

/// What a script needs to know to work on a unit.
pub(crate) struct Unit {
    /// The shape that people drag and resize.
    pub handle: usize,
    pub tag: usize,
    pub valve: usize,
    pub constraints: Range<usize>,
    /// The sign of the way from its header to it.
    pub side: i64,
    /// For each axis, whether the unit moves with a block, so that dragging it that way is a ripple.
    pub in_block: [bool; 2],
}

#[derive(Clone, Copy)]
pub(crate) enum Design {
    Tank,
    Pump,
    TwinPumps,
    Exchanger,
    Manifold,
}

impl Design {
    pub fn pick(system: System, random: &mut impl Rng) -> Design {
        use Design::*;
        let designs = match system {
            System::FireMain => [Manifold, Manifold, TwinPumps, Pump, Tank],
            System::Bilge => [Manifold, Manifold, Pump, Pump, Tank],
            System::Ballast => [Tank, Tank, Manifold, TwinPumps, Pump],
            System::SeaWater => [Exchanger, Exchanger, TwinPumps, Pump, Tank],
            _ => [Tank, Tank, Exchanger, TwinPumps, Pump],
        };
        designs[random.random_range(0..5u32) as usize]
    }

    /// How much of the header it takes before its tee, and after it.
    pub fn extent(self) -> (i64, i64) {
        match self {
            Design::Tank => (1100, 1200),
            Design::Pump => (400, 3000),
            Design::TwinPumps => (400, 4000),
            Design::Exchanger => (400, 3700),
            Design::Manifold => (400, 2600),
        }
    }

    /// Draws a unit on the tee at `from`. The header runs `along`, and the unit stands `out` from it.
    pub fn draw(self, pen: &mut Pen, from: Port, along: Heading, out: Heading) -> Unit {
        let first_constraint = pen.sheet.constraints.len();
        let header_bore = std::mem::replace(&mut pen.bore, BORE);
        let length = 720 + 20 * pen.random.random_range(0..8);
        let riser = pen.run(from, out, length);
        let valve = pen.valve(riser);
        let valve_tag = pen.tag(valve, "", along);
        pen.sheet.shapes[valve_tag].spare = true;
        let draw = match self {
            Design::Tank => tank,
            Design::Pump => pump,
            Design::TwinPumps => twin_pumps,
            Design::Exchanger => exchanger,
            Design::Manifold => manifold,
        };
        let (handle, tag) = draw(pen, riser, along, out);
        pen.bore = header_bore;
        let constraints = first_constraint..pen.sheet.constraints.len();
        Unit { handle, tag, valve, constraints, side: out.sign, in_block: [false; 2] }
    }
}

fn tank(pen: &mut Pen, riser: Run, along: Heading, out: Heading) -> (usize, usize) {
    pen.flange(riser, 70);
    let (depth, width) = (100 * pen.random.random_range(8..13), 100 * pen.random.random_range(13..17));
    let (tank, _) = pen.equipment(riser, Kind::Tank, depth, width);
    pen.name(tank, pen.system.tanks());
    let gauge = pen.beside(tank, Kind::Ellipse, [along.sign * (width / 2 + 130), 0], [260; 2]);
    pen.sheet.shapes[gauge].label = "LI".into();
    pen.sheet.shapes[gauge].spare = true;
    (tank, pen.tag(tank, "", out))
}

/// A valve, equipment between flanges and another valve, in a row: the equipment, and the run that leaves it.
fn between_valves(pen: &mut Pen, from: Port, along: Heading, kind: Kind, size: [i64; 2]) -> (usize, Run) {
    let inlet = pen.spool(from, along, 800);
    pen.valve(inlet);
    pen.flange(inlet, 70);
    let (shape, far) = pen.equipment(inlet, kind, size[0], size[1]);
    let outlet = pen.spool(far, along, 800);
    pen.valve(outlet);
    pen.flange(outlet, 730);
    (shape, outlet)
}

fn pump(pen: &mut Pen, riser: Run, along: Heading, out: Heading) -> (usize, usize) {
    let (pump, outlet) = between_valves(pen, riser.end(), along, Kind::Pump, [480; 2]);
    let delivery = pen.spool(outlet.end(), out, 560);
    pen.flange(delivery, 70);
    let (machine, _) = pen.equipment(delivery, Kind::Box, 660, 1300);
    pen.name(machine, pen.system.machines());
    pen.tag(machine, "", out);
    (pump, pen.tag(pump, "Pump ", out))
}

fn twin_pumps(pen: &mut Pen, riser: Run, along: Heading, out: Heading) -> (usize, usize) {
    let split = pen.tee(riser);
    let (duty, outlet) = between_valves(pen, split, along, Kind::Pump, [440; 2]);
    let merge = pen.tee(outlet);
    let across = pen.spool(split, out, 900);
    let (standby, outlet) = between_valves(pen, across.end(), along, Kind::Pump, [440; 2]);
    pen.close(outlet.end(), out, merge);
    let delivery = pen.spool(merge, along, 460);
    pen.flange(delivery, 70);
    let (machine, _) = pen.equipment(delivery, Kind::Box, 1200, 880);
    pen.name(machine, pen.system.machines());
    pen.tag(machine, "", out);
    pen.tag(standby, "Standby ", out);

    pen.sheet.tie(Tier::Structure, Field::Size(Axis::X).of(standby), Field::Size(Axis::X).of(duty));
    let heights = [machine, duty, standby].map(|shape| Field::Size(Axis::Y).of(shape));
    let [sum, a, b] = heights.map(|term| pen.sheet.name(term));
    pen.sheet.relate(Tier::Structure, format!("{sum} = {a} + {b}"), &heights, &[]);
    (duty, pen.tag(duty, "Duty ", out))
}

fn exchanger(pen: &mut Pen, riser: Run, along: Heading, out: Heading) -> (usize, usize) {
    let split = pen.tee(riser);
    let (exchanger, outlet) = between_valves(pen, split, along, Kind::Exchanger, [1300, 520]);
    let merge = pen.tee(outlet);
    let drain = pen.spool(merge, along, 400);
    pen.flange(drain, 0);
    let up = pen.spool(split, out, 960);
    let bypass = pen.run(up.end(), along, 2900);
    pen.sheet.tie(Tier::Structure, bypass.end().on(Axis::X), merge.on(Axis::X));
    let valve = pen.valve(bypass);
    let tag = pen.tag(valve, "Bypass ", out);
    pen.sheet.shapes[tag].spare = true;
    pen.close(bypass.end(), out, merge);
    let prefix = if pen.system == System::Fuel { "Heater " } else { "Cooler " };
    (exchanger, pen.tag(exchanger, prefix, out))
}

/// Three outlets in a row: hydrants, or suction wells.
fn manifold(pen: &mut Pen, riser: Run, along: Heading, out: Heading) -> (usize, usize) {
    let outlet = |pen: &mut Pen, from: Port| {
        let stub = pen.spool(from, out, 760);
        pen.valve(stub);
        pen.flange(stub, 70);
        let (outlet, _) = pen.equipment(stub, Kind::Ellipse, 340, 340);
        pen.sheet.shapes[outlet].label = if pen.system == System::FireMain { "H" } else { "S" }.into();
        (outlet, pen.tag(outlet, "", out))
    };
    let mut from = pen.tee(riser);
    let first = outlet(pen, from);
    for is_last in [false, true] {
        let spool = pen.spool(from, along, 1000);
        from = if is_last { spool.end() } else { pen.tee(spool) };
        outlet(pen, from);
    }
    first
}
