//! A second of one habit. Whatever a second removes it puts back, and the layout does not wander.

use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Map, Value, json};

use super::{Habit, Plot};
use crate::hard::{Crew, Step, define, remove};
use crate::ship::Ship;

const FRAME_MS: usize = 17;
const SELECTED_SHAPES: usize = 25;
/// One in so many edits of selections draws a link again.
const RELINK_EVERY: usize = 14;
const KEYS_A_SECOND: usize = 5;
/// How many frames a drag under a rollup lasts.
const DRAG_FRAMES: usize = 30;

pub(super) struct Work<'a> {
    plot: &'a Plot,
    crew: Crew,
    random: ChaCha8Rng,
    /// People 0, 1, 2 and so on are the clients from this one on.
    first: u32,
    second: u64,
    steps: Vec<Step>,
}

impl<'a> Work<'a> {
    pub fn new(plot: &'a Plot, crew: Crew, second: u64, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed ^ second << 16 ^ (plot.index as u64) << 48);
        let first = random.random_range(0..crew.clients);
        Self { plot, crew, random, first, second, steps: Vec::new() }
    }

    /// A busy habit makes `share` edits.
    pub fn steps(mut self, ship: &Ship, share: usize) -> Vec<Step> {
        match self.plot.habit {
            Habit::Selections => (0..share).for_each(|turn| self.select(turn)),
            Habit::Locks => self.lock(),
            Habit::Pastes => self.paste(),
            Habit::Captions => self.type_title(),
            Habit::Rollup => self.roll_up(share),
            Habit::Moves => self.move_widely(),
            Habit::Updates => self.update(ship),
            Habit::Tug => self.tug(),
        }
        self.steps
    }

    fn add(&mut self, ms: usize, person: u32, edit: Value) {
        let client = (self.first + person) % self.crew.clients;
        self.steps.push(Step { at_ms: self.second * 1_000 + ms as u64, client, edit });
    }

    fn anybody(&mut self) -> u32 {
        self.random.random_range(0..self.crew.clients)
    }

    /// A row, and an index in it other than the first.
    fn anywhere(&mut self) -> (usize, usize) {
        let rows = &self.plot.rows;
        (self.random.random_range(0..rows.count), self.random.random_range(1..rows.length))
    }

    fn drag(&mut self, person: u32, (row, index): (usize, usize), from_ms: usize, frames: usize) {
        let [(x, x_mm), (y, y_mm)] = self.plot.rows.handle(row, index);
        let away_mm = self.random.random_range(-500..500);
        for frame in 0..frames {
            let values = json!({&x: x_mm + away_mm + frame as i64, &y: y_mm + frame as i64});
            self.add((from_ms + frame * FRAME_MS) % 1_000, person, json!({"op": "set", "values": values}));
        }
    }

    fn fight(&mut self, indices: [usize; 3]) {
        (0..).zip(indices).for_each(|(person, index)| self.drag(person, (0, index), 5 * person as usize, 50));
    }

    fn select(&mut self, turn: usize) {
        let (rows, ms) = (&self.plot.rows, self.random.random_range(0..1_000));
        let (person, (row, index)) = (self.anybody(), self.anywhere());
        let edit = if turn.is_multiple_of(RELINK_EVERY) {
            let link = rows.links(row, index).swap_remove(0);
            json!({"op": "batch", "edits": [{"op": "remove", "constraint": link["constraint"]}, define(link)]})
        } else {
            let from = index.min(rows.length.saturating_sub(SELECTED_SHAPES));
            let shapes = (from..rows.length).take(SELECTED_SHAPES).map(|index| rows.shape(row, index));
            let dx = self.random.random_range(1..10) * if turn.is_multiple_of(2) { 1 } else { -1 };
            json!({"op": "move", "shapes": Vec::from_iter(shapes), "dx": dx, "dy": 0})
        };
        self.add(ms, person, edit);
    }

    fn lock(&mut self) {
        let rows = &self.plot.rows;
        self.fight([rows.length - 1, rows.length * 3 / 4, rows.length - 2]);
        let [_, (y, y_mm)] = rows.handle(0, 1);
        for ms in [200, 700] {
            let id = format!("{}hold{}_{ms}", rows.stem, self.second);
            self.add(ms, 3, define(json!({"constraint": id, "eq": format!("{y} := {y_mm}")})));
            self.add(ms + 250, 3, remove(&id));
        }
    }

    fn tug(&mut self) {
        let rows = &self.plot.rows;
        self.fight([1, rows.length - 1, rows.length / 3]);
        let (row, index) = self.anywhere();
        let link = rows.links(row, index).swap_remove(0);
        self.add(250, 3, json!({"op": "remove", "constraint": link["constraint"]}));
        self.add(650, 3, define(link));
    }

    /// One second deletes the last paste, and the next makes another.
    fn paste(&mut self) {
        let rows = self.plot.paste(self.second.div_ceil(2));
        let create = |mut line: Value| {
            line["op"] = if line.get("shape").is_some() { "create" } else { "define" }.into();
            line
        };
        let edits: Vec<Value> = match self.second.is_multiple_of(2) {
            true => rows
                .places()
                .map(|(row, index)| json!({"op": "delete", "shape": rows.shape(row, index)}))
                .collect(),
            false => rows.lines().into_iter().map(create).collect(),
        };
        self.add(200, 0, json!({"op": "batch", "edits": edits}));
    }

    fn type_title(&mut self) {
        for key in 0..KEYS_A_SECOND {
            let title = format!("Job {} {}", self.second, &"refit"[..=key]);
            self.add(
                100 + 150 * key,
                0,
                json!({"op": "set", "values": {self.plot.master() + ".label": title}}),
            );
        }
    }

    fn roll_up(&mut self, share: usize) {
        for _ in 0..share / DRAG_FRAMES {
            let (person, place, from_ms) =
                (self.anybody(), self.anywhere(), self.random.random_range(0..1_000));
            self.drag(person, place, from_ms, DRAG_FRAMES);
        }
        for (turn, ms) in (0..1_000).step_by(50).enumerate() {
            self.add(ms, 0, json!({"op": "set", "values": {self.plot.master() + ".step": 101 + turn}}));
        }
    }

    /// A selection is one stretch of the plot, or is scattered over it.
    fn move_widely(&mut self) {
        let (rows, count) = (&self.plot.rows, self.plot.bulk);
        let all = rows.count * rows.length;
        let from = self.random.random_range(0..=all - count);
        let places = match self.random.random() {
            true => Vec::from_iter(from..from + count),
            false => sample(&mut self.random, all, count).into_vec(),
        };
        let shapes =
            Vec::from_iter(places.iter().map(|place| rows.shape(place / rows.length, place % rows.length)));
        for frame in 0..20 {
            let way = if frame < 10 { 1 } else { -1 };
            self.add(
                100 + 33 * frame,
                0,
                json!({"op": "move", "shapes": shapes, "dx": 2 * way, "dy": 3 * way}),
            );
        }
    }

    fn update(&mut self, ship: &Ship) {
        if !self.second.is_multiple_of(2) {
            return;
        }
        let shapes = Vec::from_iter(ship.sheet.shapes.iter().filter(|shape| shape.kept));
        let chosen = sample(&mut self.random, shapes.len(), self.plot.bulk.min(shapes.len()));
        let status = |nth: usize| Value::from(format!("stage {}", self.second + nth as u64 % 3));
        let values: Map<String, Value> = chosen
            .iter()
            .map(|nth| (format!("'{}'.status", shapes[nth].id.replace('\'', "''")), status(nth)))
            .collect();
        self.add(500, 0, json!({"op": "set", "values": values}));
    }
}
