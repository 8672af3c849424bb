//! Rows of shapes in which each is tied to the one before it.

use serde_json::{Value, json};

/// From one shape of a row to the next.
pub(super) const PITCH_MM: usize = 100;
const ROW_PITCH_MM: usize = 60;

/// How neighbours are tied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ties {
    /// At a fixed distance on both axes.
    Rigid,
    /// Edge to edge and centre to centre, so that the links read sizes.
    Edges,
    /// Level pipes, end to end, each of which can stretch.
    Pipes,
    /// Along the row alone.
    OneAxis,
    /// Not at all.
    Loose,
}

/// Some rows, whose ids begin with `stem`.
#[derive(Clone, Debug)]
pub(super) struct Rows {
    pub stem: String,
    pub count: usize,
    pub length: usize,
    pub ties: Ties,
    pub top_mm: i64,
}

impl Rows {
    pub fn shape(&self, row: usize, index: usize) -> String {
        format!("{}r{row}n{index}", self.stem)
    }

    /// The attributes to drag a shape by, each with its first value.
    pub fn handle(&self, row: usize, index: usize) -> [(String, i64); 2] {
        let (shape, end) = (self.shape(row, index), if self.ties == Ties::Pipes { "1" } else { "" });
        let [x, y] = self.place_mm(row, index);
        [(format!("{shape}.x{end}"), x), (format!("{shape}.y{end}"), y)]
    }

    pub fn place_mm(&self, row: usize, index: usize) -> [i64; 2] {
        [(index * PITCH_MM) as i64, self.top_mm + (row * ROW_PITCH_MM) as i64]
    }

    /// Every shape's row and index.
    pub fn places(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let length = self.length;
        (0..self.count * length).map(move |place| (place / length, place % length))
    }

    /// A shape's line of a layout file.
    pub fn line(&self, row: usize, index: usize) -> Value {
        let (shape, [x, y]) = (self.shape(row, index), self.place_mm(row, index));
        if self.ties != Ties::Pipes {
            return json!({"shape": shape, "kind": "box", "x": x, "y": y, "w": 40, "h": 40});
        }
        let x2 = x + PITCH_MM as i64;
        let mut line =
            json!({"shape": shape, "kind": "pipe", "x1": x, "y1": y, "x2": x2, "y2": y, "bore": 25});
        for (end, at) in [("start_open", 0), ("end_open", self.length - 1)] {
            if index == at {
                line[end] = "capped".into();
            }
        }
        line
    }

    /// The lines of the constraints that tie a shape to the one before it.
    pub fn links(&self, row: usize, index: usize) -> Vec<Value> {
        let Some(before) = index.checked_sub(1) else { return Vec::new() };
        let (left, right) = (self.shape(row, before), self.shape(row, index));
        let along = format!("{right}.x = {left}.x + {PITCH_MM}");
        let equations = match self.ties {
            Ties::Rigid => vec![along, format!("{right}.y = {left}.y")],
            Ties::Edges => vec![format!("{right}.x = {left}.right + 60"), format!("{right}.cy = {left}.cy")],
            Ties::Pipes => vec![
                format!("{right}.y1 = {left}.y2"),
                format!("{right}.x1 = {left}.x2"),
                format!("{right}.y2 = {right}.y1"),
            ],
            Ties::OneAxis => vec![along],
            Ties::Loose => Vec::new(),
        };
        let line = |(nth, eq)| json!({"constraint": format!("{right}c{nth}"), "eq": eq});
        equations.into_iter().enumerate().map(line).collect()
    }

    /// The shapes, and then their links.
    pub fn lines(&self) -> Vec<Value> {
        let shapes = self.places().map(|(row, index)| self.line(row, index));
        shapes.chain(self.places().flat_map(|(row, index)| self.links(row, index))).collect()
    }
}
