//! One shape of a sketch. It takes only values that a layout accepts.

use loft_drawing::length::read_length;
use loft_drawing::print::LABEL_SHIFTS;
use loft_drawing::typed::{Typed, field_welds};
use loft_formats::{FormatError, Meanings, Object};
use loft_layout::{Field, Layout, MAX_NAME_BYTES, MAX_TEXT_BYTES, Value};
use loft_piping::{DECLARATIONS, FIELD_WELDS, MOUNTS};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::text::cut;
use crate::{Area, Report};

/// More than a layout takes for one shape.
const MOST_RESTORED: usize = 17_000;

pub struct Piece {
    /// The id that it would like.
    pub id: String,
    pub kind: String,
    /// A pipe's ends, or the corner at `x` and `y` and the opposite one.
    pub ends: [[i64; 2]; 2],
    pub values: Vec<(String, Value)>,
    /// Whether it is a shape that Loft exported.
    pub is_own: bool,
    pub meanings: Meanings,
}

impl Piece {
    pub fn area(&self) -> Area {
        Area::between(self.ends)
    }

    /// Its place and size, once it is shifted.
    pub fn numbers(&self, shift: [i64; 2]) -> [(&'static str, i64); 4] {
        let [[x1, y1], [x2, y2]] = self.ends.map(|end| [end[0] + shift[0], end[1] + shift[1]]);
        match &*self.kind {
            "pipe" => [("x1", x1), ("y1", y1), ("x2", x2), ("y2", y2)],
            _ => [("x", x1), ("y", y1), ("w", x2 - x1), ("h", y2 - y1)],
        }
    }

    pub fn value(&self, name: &str) -> Option<&Value> {
        self.values.iter().find(|(known, _)| known == name).map(|(_, value)| value)
    }

    /// The first value for a name stays. Returns whether the piece now has this one.
    pub fn set(&mut self, name: &str, value: Value) -> bool {
        let is_text = matches!(value, Value::Text(_));
        let field = Field::named(name, is_text);
        let is_size = matches!(field, Field::W | Field::H) && self.kind != "pipe";
        let fits = field.can_be_added() && !is_size && (value == Value::Error || field.is_text() == is_text);
        let value = if let Value::Text(text) = &value {
            Value::Text(cut(text, MAX_TEXT_BYTES).into())
        } else {
            value
        };
        if let Some(known) = self.value(name) {
            return *known == value;
        }
        self.values.extend(fits.then(|| (name.into(), value)));
        fits
    }

    /// A text attribute, or nothing.
    pub fn text(&self, name: &str) -> &str {
        if let Some(Value::Text(text)) = self.value(name) { text } else { "" }
    }

    /// Takes the place of any value that it has.
    pub fn replace_text(&mut self, name: &str, text: &str) {
        self.values.retain(|(known, _)| known != name);
        self.set_text(name, text);
    }

    pub fn set_text(&mut self, name: &str, text: &str) {
        if !text.is_empty() {
            self.set(name, Value::Text(cut(text, MAX_TEXT_BYTES).into()));
        }
    }
}

/// Reads what an export of Loft's put in a cell.
pub fn restore(piece: &mut Piece, data: &str) -> Result<(), FormatError> {
    let mut data = Object::parse(data)?;
    piece.meanings = Meanings::of_own(&data, "kind");
    let is_name = |name: &String| (1..=MAX_NAME_BYTES).contains(&name.len());
    if let Some(id) = data.take_str("shape")?.filter(is_name) {
        piece.id = id;
    }
    if let Some(kind) =
        data.take_str("kind")?.filter(|kind| is_name(kind) && (kind == "pipe") == (piece.kind == "pipe"))
    {
        piece.kind = kind;
    }
    piece.is_own = true;
    let failed_texts = FxHashSet::from_iter(data.take_strs("null_texts")?.unwrap_or_default());
    // They are held aside, so that each is not compared with all before it.
    let (known, mut restored) = (piece.values.len(), Vec::new());
    let values = data.into_values()?;
    if values.len() > MOST_RESTORED {
        return Err(FormatError::new("it has too many attributes"));
    }
    for (name, value) in values {
        match (&*name, &value) {
            ("w" | "h", Value::Number(..0)) if piece.kind != "pipe" => {
                let ([from, to], axis) = (&mut piece.ends, usize::from(name == "h"));
                std::mem::swap(&mut from[axis], &mut to[axis]);
            }
            (_, Value::Error) if failed_texts.contains(&name) => {
                // The empty text gives the attribute its type, as in a layout file.
                if piece.set(&name, Value::Text(String::new())) {
                    piece.values.push((name, value));
                }
            }
            _ => _ = piece.set(&name, value),
        }
        restored.extend(piece.values.drain(known..));
    }
    piece.values.append(&mut restored);
    Ok(())
}

/// A pipe of Loft's that has been given bends is still one pipe: all its pieces are alike, and the last has its end.
pub fn share_along(run: &mut [Piece]) {
    let [first @ Piece { is_own: true, .. }, rest @ ..] = run else { return };
    for name in ["bore", "part", "system"] {
        for piece in rest.iter_mut() {
            piece.values.retain(|(known, _)| known != name);
            piece.values.extend(first.value(name).map(|value| (name.into(), value.clone())));
        }
    }
    if let Some(last) = rest.last_mut() {
        last.values.extend(first.values.extract_if(.., |(name, _)| name == MOUNTS[1]));
    }
}

/// Gives every pipe of a bent line the first one's data. Its label stays where it is, and its end is the last pipe's.
pub fn spread_data(run: &mut [Piece]) {
    let [first, .., last] = run else { return };
    last.values
        .extend(first.values.extract_if(.., |(name, _)| [MOUNTS[1], DECLARATIONS[1]].contains(&&**name)));
    let own = [&["label"][..], &LABEL_SHIFTS, &MOUNTS, &DECLARATIONS].concat();
    let data = Vec::from_iter(first.values.iter().filter(|(name, _)| !own.contains(&&**name)).cloned());
    for piece in &mut run[1..] {
        piece.values.retain(|(name, _)| own.contains(&&**name));
        piece.values.extend_from_slice(&data);
    }
}

/// Reads data that was typed in draw.io as the attributes that a layout has, or that came earlier in the file.
/// `met` has those, by their names in lower case.
pub fn resolve_data(
    piece: &mut Piece,
    layout: &Layout,
    met: &mut FxHashMap<String, Typed>,
    report: &mut Report,
) {
    for at in (0..piece.values.len()).rev() {
        let (name, Value::Text(text)) = &piece.values[at] else { continue };
        let typed = met.entry(loft_layout::name_key(name)).or_insert_with(|| Typed::named(layout, name));
        let read = |text: &str| read_length(text, '.').ok();
        let spelt = (typed.name == FIELD_WELDS).then(|| field_welds(text, read));
        if matches!(spelt, Some(Err(_))) {
            report.note("field welds that are not plain distances with semicolons between", &piece.id);
        }
        let text = &spelt.and_then(Result::ok).unwrap_or_else(|| text.clone());
        let value = typed.value_in_file(None, text, read(text));
        let fits = match Field::named(&typed.name, true) {
            Field::Bore => piece.kind == "pipe" && matches!(value, Value::Number(1..)),
            field => field.is_text() && field.can_be_added(),
        };
        match piece.values.iter().position(|(known, _)| *known == typed.name).filter(|&other| other != at) {
            None if fits => piece.values[at] = (typed.name.clone(), value),
            // Data says more than a line's width or its layer does.
            Some(other) if fits && ["bore", "system"].contains(&&*typed.name) => {
                piece.values[other].1 = value;
                piece.values.remove(at);
            }
            _ if typed.name == "bore" && piece.kind == "pipe" => {
                report.note("bores that are no length in millimetres, so the line's width is used", &piece.id)
            }
            _ => {}
        }
    }
}
