//! Three people write, empty, tie, drag, cancel, undo and redo, with spells offline. The oracle reads only their screens.
//!
//! Each value that somebody chooses has a *mark* of its own, which is its remainder by a metre. Ties add whole metres.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Layout, Value};
use loft_settlement::lost::Work;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::desk::seeds;
use crate::yard::{ANA, BEN, CY, Yard};

const WATCHED: [&str; 4] = ["A.x", "B.x", "C.x", "A.weight"];
/// Ana may make the first, and Ben the second.
const TIES: [&str; 2] = ["B.x = A.x + 1000", "C.x = B.x + 1000"];

type Mark = i64;

fn mark(value: &Value) -> Option<Mark> {
    if let Value::Number(um) = value { Some(um.rem_euclid(1_000_000) / 1_000) } else { None }
}

fn values(layout: &Layout) -> [Option<Value>; 4] {
    WATCHED.map(|it| layout.get(it))
}

fn marks(layout: &Layout) -> BTreeSet<Mark> {
    values(layout).iter().flatten().filter_map(mark).collect()
}

fn yard() -> Yard {
    let mut yard = Yard::new(&[]);
    yard.at(CY).edit(json!({"op": "set", "values": {"A.weight": 999}}));
    yard.settled([]);
    yard
}

struct Day {
    yard: Yard,
    story: String,
    /// Who chose each mark, and for which attribute.
    authors: BTreeMap<Mark, (usize, String)>,
    /// The marks that anybody has replaced in plain sight, and that an inbox has had.
    replaced: BTreeSet<Mark>,
    told: BTreeSet<Mark>,
    /// Those that a redo has shown, as of a drag that was undone at once.
    redone: BTreeSet<Mark>,
}

impl Day {
    /// Plays so many turns, each with one of some deeds, and settles all.
    fn of(seed: u64, deeds: &[&str]) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (authors, replaced, told, redone) = Default::default();
        let mut day = Self { yard: yard(), story: format!("seed {seed}"), authors, replaced, told, redone };
        let mut ties = [Some(TIES[0]), Some(TIES[1]), None];
        let deeds = [deeds, &["set", "set", "weigh", "empty", "c", "c", "du", "send", "sync", "sync", "all"]]
            .concat();
        for turn in 0..random.random_range(4..24) {
            let (who, shape) = (random.random_range(0..3), *["A", "B", "C"].choose(&mut random).unwrap());
            let (deed, new) = (*deeds.choose(&mut random).unwrap(), turn * 4 + 1);
            day.story += &format!(", {who} {deed} {shape} {new}");
            let yard = &mut day.yard;
            match deed {
                "c" | "du" => yard.fiddle(who, &[shape], deed),
                "send" => yard.send(&[who]),
                "sync" => {
                    yard.send(&[who]);
                    yard.hear(who);
                }
                "all" => _ = yard.settled([]),
                "tie" => ties[who].take().into_iter().for_each(|tie| day.work(who, deed, tie, new)),
                _ => day.work(who, deed, shape, new),
            }
            day.read_inboxes();
        }
        day.yard.settled([]);
        day.read_inboxes();
        day
    }

    fn work(&mut self, who: usize, deed: &str, subject: &str, new: Mark) {
        let desk = self.yard.at(who);
        let before = marks(&desk.host.layout);
        let at_home = Self::at_home(&self.authors, &desk.host.layout);
        match deed {
            "set" => _ = desk.set(subject, "x", &new.to_string()),
            "weigh" => _ = desk.set("A", "weight", &new.to_string()),
            "empty" if desk.host.layout.get("A.weight").is_none() => {}
            "empty" => _ = desk.set("A", "weight", ""),
            "tie" => _ = desk.define(subject),
            _ => _ = desk.run(deed),
        }
        let after = marks(&desk.host.layout);
        self.replaced.extend(&at_home - &Self::at_home(&self.authors, &desk.host.layout));
        let home = if deed == "weigh" { "A.weight".into() } else { format!("{subject}.x") };
        self.authors.extend(after.contains(&new).then_some((new, (who, home))));
        self.replaced.extend(before.difference(&after));
        self.redone.extend(after.difference(&before).filter(|_| deed == "redo"));
    }

    /// The marks that show where they were written.
    fn at_home(authors: &BTreeMap<Mark, (usize, String)>, layout: &Layout) -> BTreeSet<Mark> {
        authors
            .iter()
            .filter_map(|(own, (_, home))| mark(&layout.get(home)?).filter(|it| it == own))
            .collect()
    }

    fn read_inboxes(&mut self) {
        let lost = |work: &Work| if let Work::Write { value, .. } = work { mark(value) } else { None };
        self.told.extend(self.yard.open.values().filter_map(|it| lost(&it.work)));
    }

    fn check(&self, holds: bool, fault: &str) {
        assert!(holds, "{fault}: {:?} after {}", values(&self.yard.live), self.story);
    }

    fn check_that_nothing_is_made_up_or_lost_untold(&self) {
        let (shown, first) = (marks(&self.yard.live), &marks(&yard().live) | &self.redone);
        self.check(shown.iter().all(|it| first.contains(it) || self.authors.contains_key(it)), "made up");
        self.check(self.yard.live.get("A.weight") != Some(Value::Number(0)), "made up");
        let is_accounted_for = |mark| [&shown, &self.replaced, &self.told].iter().any(|it| it.contains(mark));
        self.check(self.authors.keys().all(is_accounted_for), "lost untold");
    }

    /// Settles the same edits in one cut, and one person's after another's.
    fn check_other_orders(&self, seed: u64) {
        let edits = Vec::from_iter(self.yard.log[1..].iter().flat_map(|(edits, _)| edits.clone()));
        let mut writers = Vec::from_iter(BTreeSet::from_iter(edits.iter().map(|it| it.writer)));
        writers.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        for at_once in [1, [ANA, BEN, CY].len()] {
            let mut other = yard();
            other.now_us = self.yard.now_us;
            for some in writers.chunks(at_once) {
                other.cut(edits.iter().filter(|it| some.contains(&it.writer)).cloned().collect());
            }
            self.check(values(&other.live) == values(&self.yard.live), "the order matters");
        }
    }
}

fn check_days(seeds: impl Iterator<Item = u64>, deeds: &[&str]) {
    for seed in seeds {
        let day = Day::of(seed, deeds);
        day.check_that_nothing_is_made_up_or_lost_untold();
        day.check_other_orders(seed);
    }
}

#[test]
fn gestures_that_are_taken_back_at_once_among_ties_and_emptyings_rest_alike_in_any_order() {
    check_days(seeds(1_000), &["tie", "tie"]);
}

#[test]
fn undos_of_values_make_nothing_up_and_lose_nothing_untold() {
    check_days(seeds(1_000), &["undo", "undo", "undo", "redo"]);
}

#[test]
fn the_shapes_of_a_tie_that_is_undone_rest_alike_in_any_order() {
    check_days(seeds(1_000).chain([4710, 4792]), &["tie", "tie", "undo", "undo", "undo", "redo"]);
}
