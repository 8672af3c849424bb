//! The shapes and constraints on which a habit is practised.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::Habit;
use super::rows::{PITCH_MM, Rows, Ties};
use crate::ship::FULL_SHAPES;

/// The shapes that one large edit pastes, moves or updates, at full size.
const BULK_SHAPES: usize = 5_000;
/// How many values each formula of a rollup adds.
const FAN_IN: usize = 5;

/// Where one habit is practised.
#[derive(Clone, Debug)]
pub struct Plot {
    /// What is done there.
    pub habit: Habit,
    pub(super) index: usize,
    pub(super) rows: Rows,
    /// The shapes of one large edit.
    pub(super) bulk: usize,
}

impl Plot {
    pub(crate) fn new(index: usize, habit: Habit, ship_shapes: usize, seed: u64) -> Self {
        use Ties::{Edges, Loose, OneAxis, Pipes, Rigid};
        let mut random = ChaCha8Rng::seed_from_u64(seed ^ (habit as u64) << 32 ^ (index as u64) << 48);
        let any_ties = &[Rigid, Edges, Pipes, OneAxis, Loose];
        let (shapes, lengths, ties): (usize, &[usize], &[Ties]) = match habit {
            Habit::Selections => (80_000, &[40, 80, 400], &[Rigid, Edges, Pipes, OneAxis]),
            Habit::Locks | Habit::Tug => (20_000, &[20_000], &[Rigid, Edges, Pipes]),
            Habit::Pastes => (BULK_SHAPES, &[10, 50, BULK_SHAPES], any_ties),
            Habit::Captions => (25_000, &[100], &[Loose]),
            Habit::Rollup => (80_000, &[20, 40, 100], &[OneAxis]),
            Habit::Moves => (3 * BULK_SHAPES, &[20, 100, 3 * BULK_SHAPES], any_ties),
            Habit::Updates => (0, &[1], &[Loose]),
        };
        let scaled = |count: usize| (count * ship_shapes / FULL_SHAPES).max(count.min(10));
        let (shapes, bulk) = (scaled(shapes), scaled(BULK_SHAPES));
        let length = *lengths.choose(&mut random).expect("there is one").min(&shapes.max(1));
        let rows = Rows {
            stem: format!("h{index}"),
            count: shapes / length,
            length,
            ties: *ties.choose(&mut random).expect("there is one"),
            top_mm: -200_000_000 - 1_000_000 * index as i64,
        };
        Self { habit, index, rows, bulk }
    }

    /// Its lines of a layout file.
    pub fn lines(&self) -> Vec<Value> {
        match self.habit {
            Habit::Captions => self.captions(),
            Habit::Rollup => self.rollup(),
            Habit::Pastes => self.paste(0).lines(),
            _ => self.rows.lines(),
        }
    }

    /// The shape that holds what many others read.
    pub(super) fn master(&self) -> String {
        format!("{}master", self.rows.stem)
    }

    /// What the paste of that number makes. The layout begins with number 0.
    pub(super) fn paste(&self, number: u64) -> Rows {
        Rows { stem: format!("{}p{number}", self.rows.stem), ..self.rows.clone() }
    }

    fn note(&self, id: &str, attribute: &str, value: impl Into<Value>) -> Value {
        json!({"shape": id, "kind": "text", "y": self.rows.top_mm, attribute: value.into()})
    }

    fn captions(&self) -> Vec<Value> {
        let (rows, title) = (&self.rows, self.master());
        let mut lines = vec![self.note(&title, "label", "Job")];
        for (row, index) in rows.places() {
            let (id, mut line) = (rows.shape(row, index), rows.line(row, index));
            line["part"] = format!("{row}/{index}").into();
            line["label"] = format!("Job: {row}/{index}").into();
            let eq = format!(r#"{id}.label := {title}.label & ": " & {id}.part"#);
            lines.extend([line, json!({"constraint": format!("{id}c"), "eq": eq})]);
        }
        lines
    }

    fn rollup(&self) -> Vec<Value> {
        let (rows, grid) = (&self.rows, self.master());
        let (mut lines, mut level) = (vec![self.note(&grid, "step", PITCH_MM)], Vec::new());
        for (row, index) in rows.places() {
            let (id, mut line, mut links) =
                (rows.shape(row, index), rows.line(row, index), rows.links(row, index));
            let load = 1 + (row * 31 + index * 17) % 90;
            line["load"] = load.into();
            if row % 3 == 0 && index % 2 == 1 {
                links[0]["eq"] = format!("{id}.x = {}.x + {grid}.step", rows.shape(row, index - 1)).into();
            }
            lines.push(line);
            lines.append(&mut links);
            level.push((format!("{id}.load * {id}.x / {PITCH_MM}"), load * index));
        }
        while level.len() > 1 {
            let mut add = |parts: &[(String, usize)]| {
                let id = format!("{}t{}", rows.stem, lines.len());
                let (terms, values): (Vec<String>, Vec<usize>) = parts.iter().cloned().unzip();
                let (eq, total) =
                    (format!("{id}.total := {}", terms.join(" + ")), values.iter().sum::<usize>());
                lines.extend([
                    self.note(&id, "total", total),
                    json!({"constraint": format!("{id}c"), "eq": eq}),
                ]);
                (format!("{id}.total"), total)
            };
            level = level.chunks(FAN_IN).map(&mut add).collect();
        }
        lines
    }
}

impl std::fmt::Display for Plot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Rows { count, length, ties, .. } = self.rows;
        match self.habit {
            Habit::Updates | Habit::Captions => write!(formatter, "{}", self.habit.name()),
            _ => write!(formatter, "{}({count}x{length} {ties:?})", self.habit.name()),
        }
    }
}
