//! The things that people do, each planned as a few steps on the agenda.
//!
//! Only one gesture at a time changes a unit's constraints, and it is always the same client that takes one of them
//! out and puts it back. So a partition cannot make two people restore one thing twice.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Map, Value, json};

use super::people::People;
use super::{Agenda, Options, SECOND_US, Step};
use crate::ship::Ship;
use crate::ship::sheet::{Axis, Field, Sheet, Term};

/// How long people pull at one block before they turn to the next.
pub(super) const RIPPLE_ROUND_US: u64 = 2 * SECOND_US;
/// The longest that a gesture leaves the layout's shapes or constraints changed.
const UNTIDY_US: u64 = 3 * SECOND_US;
/// Time for such a gesture's last step to reach every copy.
const SETTLE_US: u64 = SECOND_US;

pub(super) struct Gestures<'a> {
    pub agenda: Agenda,
    pub people: People,
    ship: &'a Ship,
    random: ChaCha8Rng,
    end_us: u64,
    /// For each unit, and then each block.
    reserved_until_us: Vec<u64>,
    /// What the ids of new shapes and constraints start with, and how many there have been.
    id_prefix: String,
    ids: u64,
}

impl<'a> Gestures<'a> {
    pub fn new(ship: &'a Ship, people: People, options: &Options, random: ChaCha8Rng) -> Self {
        Gestures {
            agenda: Agenda::default(),
            people,
            ship,
            random,
            end_us: options.seconds * SECOND_US,
            reserved_until_us: vec![0; ship.units.len() + ship.blocks.len()],
            id_prefix: format!("N{}_", options.seed),
            ids: 0,
        }
    }

    /// Plans a gesture that starts now, unless what it drew is reserved.
    pub fn start_one(&mut self, now_us: u64) {
        let index = self.popular_unit();
        let (unit, axes) = (&self.ship.units[index], [Axis::X, Axis::Y]);
        let free = axes.into_iter().filter(|&axis| !unit.in_block[axis as usize]);
        // A specification puts a tee and a reducer before a unit's valve, which leave that no room towards the header.
        let ways = [None, self.ship.has_specs.then_some(unit.side)];
        match self.random.random_range(0..1000) {
            0..200 => self.drag(
                now_us,
                free.map(|axis| (Field::Low(axis).of(unit.handle), ways[axis as usize])).collect(),
                120,
            ),
            200..240 => {
                self.drag(now_us, axes.map(|axis| (Field::Offset(axis).of(unit.tag), None)).into(), 100)
            }
            240..270 => self.drag(now_us, vec![(Field::Offset(Axis::Y).of(unit.valve), ways[1])], 80),
            270..310 => self.drag(now_us, vec![(Field::Size(Axis::X).of(unit.handle), None)], 80),
            310..410 => self.nudge(now_us, index),
            410..760 => self.relabel(now_us, index),
            760..850 => self.sketch(now_us, index),
            850..940 => self.unlink(now_us, index),
            940..980 => self.replace_tag(now_us, index),
            980..998 => self.clash(now_us, index),
            _ => self.split_block(now_us),
        }
    }

    /// Plans one round of drags on blocks: threes of people, from different sites, each pulling at one block.
    pub fn plan_ripples(&mut self, start_us: u64, rate: u64) {
        let blocks = &self.ship.blocks;
        let (people, round) = (rate.div_ceil(45), start_us / RIPPLE_ROUND_US);
        for person in 0..if blocks.is_empty() { 0 } else { people } {
            let block = &blocks[((round + person / 3) % blocks.len() as u64) as usize];
            let handle = block.handles[self.random.random_range(0..block.handles.len())];
            let client = self.people.at_site(&mut self.random, (round + person) as u32);
            let sign = if person % 2 == 0 { 1 } else { -1 };
            for step in (person..rate * RIPPLE_ROUND_US / SECOND_US).step_by(people as usize) {
                // The three never use the same offset, so that every step moves the block.
                let offset = sign * (1 + step / people * 3 + person % 3) as i64;
                self.plan(start_us + step * SECOND_US / rate, client, self.set(&[(handle, offset)]));
            }
        }
    }

    /// Rank r is drawn about as often as 1/r. Ranks are scattered over the ship.
    fn popular_unit(&mut self) -> usize {
        let count = self.ship.units.len() as u64;
        let bits = self.random.random_range(0..=count.ilog2());
        let rank = self.random.random_range(1u64 << bits..2 << bits);
        (rank * 2_147_483_647 % count) as usize
    }

    fn sheet(&self) -> &'a Sheet {
        &self.ship.sheet
    }

    fn plan(&mut self, due_us: u64, client: u32, edit: Value) {
        self.agenda.plan(due_us, Step { client, edit, tidies: false });
    }

    /// Plans an edit now, and the one that undoes it within `within_us`.
    fn plan_with_undoing(&mut self, now_us: u64, client: u32, edit: Value, undoing: Value, within_us: u64) {
        self.plan(now_us, client, edit);
        let due_us = now_us + self.random.random_range(within_us / 2..within_us);
        self.agenda.plan(due_us, Step { client, edit: undoing, tidies: true });
    }

    /// Whether the units or blocks are free, and there is time to tidy up. If so, they are taken.
    fn reserve(&mut self, now_us: u64, items: &[usize]) -> bool {
        let until_us = now_us + UNTIDY_US + SETTLE_US;
        let is_free = until_us < self.end_us && items.iter().all(|&it| self.reserved_until_us[it] <= now_us);
        items.iter().filter(|_| is_free).for_each(|&it| self.reserved_until_us[it] = until_us);
        is_free
    }

    fn owner(&self, item: usize) -> u32 {
        item as u32 % self.people.desks
    }

    fn new_id(&mut self) -> String {
        self.ids += 1;
        format!("{}{}", self.id_prefix, self.ids)
    }

    /// Sets attributes at offsets from their generated values.
    fn set(&self, offsets: &[(Term, i64)]) -> Value {
        let entry = |&(term, offset)| (self.sheet().name(term), json!(self.sheet().value(term) + offset));
        json!({"op": "set", "values": offsets.iter().map(entry).collect::<Map<_, _>>()})
    }

    fn define(&self, constraint: usize) -> Value {
        with_op("define", self.sheet().constraint_json(constraint))
    }

    /// Half a second to two seconds at 30 to 60 Hz, ending up to `reach` from the generated values. A term with a sign
    /// keeps to that side of its own.
    fn drag(&mut self, now_us: u64, terms: Vec<(Term, Option<i64>)>, reach: i64) {
        let hertz = self.random.random_range(30..=60);
        let steps = self.random.random_range(hertz / 2..=hertz * 2);
        let client = self.people.anyone(&mut self.random, now_us, now_us + steps * SECOND_US / hertz);
        // From one side of the generated value to the other, so that nearly every step is a change.
        let ends: Vec<_> = (terms.iter())
            .map(|_| self.random.random_range(reach / 2..=reach) * if self.random.random() { 1 } else { -1 })
            .collect();
        for step in 0..steps {
            let along = |end: &i64| end * (2 * step as i64 + 1 - steps as i64) / steps as i64;
            let offset = |(&(term, sign), by): (&(Term, Option<i64>), i64)| {
                (term, sign.map_or(by, |sign| sign * (reach + by) / 2))
            };
            let offsets: Vec<_> = terms.iter().zip(ends.iter().map(along)).map(offset).collect();
            self.plan(now_us + step * SECOND_US / hertz, client, self.set(&offsets));
        }
    }

    /// One press of an arrow key, and one of the opposite key.
    fn nudge(&mut self, now_us: u64, index: usize) {
        let (unit, client) = (&self.ship.units[index], self.people.anyone(&mut self.random, now_us, now_us));
        let (dx, dy) = if unit.in_block[Axis::Y as usize] { (10, 0) } else { (0, 10) };
        for (delay_us, sign) in [(0, 1), (300_000, -1)] {
            let shapes = [&self.sheet().shapes[unit.handle].id];
            let edit = json!({"op": "move", "shapes": shapes, "dx": sign * dx, "dy": sign * dy});
            self.plan(now_us + delay_us, client, edit);
        }
    }

    fn relabel(&mut self, now_us: u64, index: usize) {
        let unit = &self.ship.units[index];
        let shape = if self.random.random() { unit.handle } else { unit.valve };
        let part = format!(
            "{}-{}",
            self.sheet().shapes[shape].system.code(),
            self.random.random_range(1000..10_000)
        );
        let client = self.people.anyone(&mut self.random, now_us, now_us);
        self.plan(
            now_us,
            client,
            json!({"op": "set", "values": {self.sheet().name(Field::Part.of(shape)): part}}),
        );
    }

    /// Adds a gauge beside a unit, links the two, and thinks better of it.
    fn sketch(&mut self, now_us: u64, index: usize) {
        if !self.reserve(now_us, &[]) {
            return;
        }
        let handle = self.ship.units[index].handle;
        let (id, client) = (self.new_id(), self.people.anyone(&mut self.random, now_us, now_us));
        let (right, top) = (Field::High(Axis::X).of(handle), Field::Low(Axis::Y).of(handle));
        let (x, y) = (self.sheet().value(right) + 20, self.sheet().value(top) - 200);
        let create = json!({"op": "create", "shape": id, "kind": "ellipse", "x": x, "y": y, "w": 200, "h": 200,
            "label": "PI", "system": self.sheet().shapes[handle].system.name()});
        self.plan_with_undoing(now_us, client, create, json!({"op": "delete", "shape": id}), UNTIDY_US);
        let (right, top) = (self.sheet().name(right), self.sheet().name(top));
        let links = [("x", format!("{id}.x = {right} + 20")), ("y", format!("{id}.bottom = {top}"))];
        let links =
            links.map(|(axis, eq)| json!({"op": "define", "constraint": format!("{id}{axis}"), "eq": eq}));
        self.plan(now_us + UNTIDY_US / 6, client, json!({"op": "batch", "edits": links}));
    }

    fn unlink(&mut self, now_us: u64, index: usize) {
        let range = &self.ship.units[index].constraints;
        let constraint = self.random.random_range(range.clone());
        self.remove_and_restore(now_us, index, constraint, UNTIDY_US);
    }

    /// Cuts a block in two for a moment.
    fn split_block(&mut self, now_us: u64) {
        let index = self.random.random_range(0..self.ship.blocks.len().max(1));
        if let Some(&joint) = self.ship.blocks.get(index).and_then(|it| it.joints.choose(&mut self.random)) {
            self.remove_and_restore(now_us, self.ship.units.len() + index, joint, SECOND_US / 5);
        }
    }

    fn remove_and_restore(&mut self, now_us: u64, item: usize, constraint: usize, within_us: u64) {
        if self.sheet().constraints[constraint].kept && self.reserve(now_us, &[item]) {
            let remove = json!({"op": "remove", "constraint": Sheet::constraint_id(constraint)});
            self.plan_with_undoing(now_us, self.owner(item), remove, self.define(constraint), within_us);
        }
    }

    /// Deletes a unit's tag, perhaps under somebody's pointer, and makes it again with its constraints.
    fn replace_tag(&mut self, now_us: u64, index: usize) {
        if !self.reserve(now_us, &[index]) {
            return;
        }
        let (unit, sheet) = (&self.ship.units[index], self.sheet());
        let attaches =
            |&it: &usize| sheet.constraints[it].kept && sheet.constraints[it].terms[0].shape == unit.tag;
        let mut edits = vec![with_op("create", sheet.shapes[unit.tag].to_json())];
        edits.extend(unit.constraints.clone().filter(attaches).map(|constraint| self.define(constraint)));
        let delete = json!({"op": "delete", "shape": sheet.shapes[unit.tag].id});
        let restore = json!({"op": "batch", "edits": edits});
        self.plan_with_undoing(now_us, self.owner(index), delete, restore, SECOND_US / 5);
    }

    /// Two sites at once lock one unit, or link two units in opposite directions. Each later removes its own
    /// definition, which for the rejected one is refused.
    fn clash(&mut self, now_us: u64, index: usize) {
        let (units, sheet) = (&self.ship.units, self.sheet());
        let pair = [index, self.popular_unit()];
        if pair.iter().any(|&it| units[it].in_block[Axis::X as usize]) || !self.reserve(now_us, &pair) {
            return;
        }
        let [a, b] = pair.map(|it| Field::Low(Axis::X).of(units[it].handle));
        let equations = if a == b || self.random.random() {
            [0, 40].map(|offset| format!("{} := {}", sheet.name(a), sheet.value(a) + offset))
        } else {
            [sheet.tie_equation(a, b), sheet.tie_equation(b, a)]
        };
        let first_turn = self.random.random_range(0..1 << 16);
        for (turn, eq) in (first_turn..).zip(equations) {
            let (id, client) = (self.new_id(), self.people.at_site(&mut self.random, turn));
            let define = json!({"op": "define", "constraint": id, "eq": eq});
            self.plan_with_undoing(
                now_us,
                client,
                define,
                json!({"op": "remove", "constraint": id}),
                SECOND_US,
            );
        }
    }
}

/// A line of a layout file as an edit.
fn with_op(op: &str, mut line: Value) -> Value {
    if let Some(fields) = line.as_object_mut() {
        fields.shift_insert(0, "op".into(), op.into());
    }
    line
}
