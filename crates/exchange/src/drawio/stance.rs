//! How a symbol stands: which way it faces, what type of valve it is, and whether other shapes are in it.

use loft_drawing::pose::{FACING, FACINGS, MIRRORED, Pose, VALVE_TYPE, VALVE_TYPES};
use loft_drawing::print::ENCLOSES;
use rstar::RTree;
use rstar::primitives::{GeomWithData, Rectangle};

use super::body::Body;
use super::cell::Style;
use super::kinds::shape_name;
use super::piece::Piece;
use super::touch::{MOST_CANDIDATES, float};
use crate::text::cut;

/// draw.io's `direction` for each of [`FACINGS`].
pub const DIRECTIONS: [&str; 4] = ["east", "south", "west", "north"];
/// The style in which an export gives the direction that a valve has from its pipes, and so needs no `facing` for.
pub const IN_LINE: &str = "loftInLine";
/// draw.io's `valveType` for each of [`VALVE_TYPES`].
pub const VALVE_STYLES: [&str; VALVE_TYPES.len()] =
    ["gate", "check", "ball", "globe", "butterfly", "needle", "plug", "angle", "threeWay"];

/// Gives a piece the attributes that make it stand as it is drawn, where it would not already.
pub fn orient(piece: &mut Piece, body: &Body, style: &Style, mut note: impl FnMut(&'static str)) {
    if !matches!(&*piece.kind, "valve" | "pump" | "exchanger") {
        return;
    }
    let pose = Pose::of(&piece.kind, piece.area().size(), |name| piece.text(name));
    let (quarters, mirrored) = body.turns();
    let in_line = DIRECTIONS.iter().position(|it| style.is(IN_LINE, it));
    if quarters != in_line.filter(|_| !FACINGS.contains(&piece.text(FACING))).unwrap_or(pose.quarters) {
        piece.replace_text(FACING, FACINGS[quarters]);
    }
    if mirrored != pose.mirrored {
        piece.replace_text(MIRRORED, if mirrored { "yes" } else { "" });
    }
    if piece.kind == "pump" && !piece.is_own {
        note("pumps whose `facing` assumes that their stencil, unturned, points right");
    }
    if piece.kind != "valve" {
        return;
    }
    let drawn = valve_type(style);
    if drawn != VALVE_TYPES[pose.variant] {
        if !piece.is_own && !["", &drawn].contains(&piece.text(VALVE_TYPE)) {
            note("valves whose `valve_type` data gives way to the type that is drawn");
        }
        piece.replace_text(VALVE_TYPE, &drawn);
    }
    if !VALVE_TYPES.contains(&&*drawn) {
        note("valves that look like gate valves, though `valve_type` names their type");
    }
    let extras = [("actuator", "actuator", "none"), ("defState", "normally", "open")];
    for (key, attribute, usual) in extras {
        if let Some(value) = style.get(key).filter(|&value| value != usual) {
            piece.set_text(attribute, cut(value, 40));
            note("actuators and closed states, which are not drawn, but are in `actuator` and `normally`");
        }
    }
}

/// From the style, or else from a stencil's name, such as `check_valve_2`.
fn valve_type(style: &Style) -> String {
    if let Some(given) = style.get("valveType") {
        let known = VALVE_STYLES.iter().position(|&it| it == given);
        return known.map_or(cut(given, 40), |index| VALVE_TYPES[index]).into();
    }
    let own = cut(shape_name(style).rsplit('.').next().unwrap_or(""), 60).to_lowercase().replace("valve", "");
    let words = own.split('_').filter(|word| word.contains(char::is_alphabetic));
    Some(Vec::from_iter(words).join(" ")).filter(|name| !name.is_empty()).unwrap_or(VALVE_TYPES[0].into())
}

/// Marks the opaque symbols that have a later shape drawn wholly inside them, which they would otherwise hide.
pub fn mark_enclosures(pieces: &mut [Piece]) {
    let is_opaque = |piece: &Piece| !piece.is_own && matches!(&*piece.kind, "ellipse" | "pump" | "exchanger");
    let entries = pieces.iter().enumerate().filter(|(_, piece)| is_opaque(piece)).map(|(index, piece)| {
        GeomWithData::new(Rectangle::from_corners(float(piece.ends[0]), float(piece.ends[1])), index)
    });
    let opaque = RTree::bulk_load(entries.collect());
    for inner in 0..pieces.len() {
        if matches!(&*pieces[inner].kind, "text" | "frame") {
            continue;
        }
        let area = pieces[inner].area();
        for outer in opaque.locate_all_at_point(&float(area.min)).take(MOST_CANDIDATES).map(|it| it.data) {
            if outer < inner && pieces[outer].area().union(area) == pieces[outer].area() {
                pieces[outer].set_text(ENCLOSES, "yes");
            }
        }
    }
}
