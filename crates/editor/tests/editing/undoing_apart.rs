//! Three people write, empty, tie, drag, cancel, undo and redo, with spells offline. The oracle reads only their screens.
//!
//! Each value that somebody chooses has a *mark* of its own, which is its remainder by a metre. Ties add whole metres.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Layout, Value};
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
    /// The marks that their authors have undone, that anybody has replaced in plain sight, and that an inbox has had.
    undone: BTreeSet<Mark>,
    replaced: BTreeSet<Mark>,
    told: BTreeSet<Mark>,
    /// Those that a redo has shown, as of a drag that was undone at once.
    redone: BTreeSet<Mark>,
    /// All edits but those of the gestures that were taken back at once.
    meant: Vec<Edit>,
}

impl Day {
    /// Plays so many turns, each with one of some deeds, and settles all.
    fn of(seed: u64, deeds: &[&str]) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (authors, undone, replaced, told, redone, meant) = Default::default();
        let mut day = Self {
            yard: yard(),
            story: format!("seed {seed}"),
            authors,
            undone,
            replaced,
            told,
            redone,
            meant,
        };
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
        let (before, unsent) = (marks(&desk.host.layout), desk.host.edits.len());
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
        self.meant.extend_from_slice(&desk.host.edits[unsent..]);
        self.replaced.extend(&at_home - &Self::at_home(&self.authors, &desk.host.layout));
        let home = if deed == "weigh" { "A.weight".into() } else { format!("{subject}.x") };
        self.authors.extend(after.contains(&new).then_some((new, (who, home))));
        for gone in before.difference(&after) {
            self.replaced.insert(*gone);
            self.undone.extend(
                (deed == "undo" && self.authors.get(gone).is_some_and(|it| it.0 == who)).then_some(gone),
            );
        }
        self.redone.extend(after.difference(&before).filter(|_| deed == "redo"));
        self.undone.retain(|it| deed != "redo" || !after.contains(it));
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

    fn check_that_undos_stand(&self) {
        self.check(marks(&self.yard.live).is_disjoint(&self.undone), "an undo is reverted");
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

#[test]
fn gestures_that_are_taken_back_at_once_leave_no_trace_among_ties_and_emptyings() {
    for seed in seeds(1_000) {
        let (day, mut without) = (Day::of(seed, &["tie", "tie"]), yard().live);
        day.meant.iter().for_each(|edit| _ = without.apply(edit));
        without.solve();
        day.check(values(&without) == values(&day.yard.live), "a trace is left");
        day.check_that_nothing_is_made_up_or_lost_untold();
        day.check_other_orders(seed);
    }
}

#[test]
fn undos_of_values_stand_in_any_order() {
    for seed in seeds(1_000) {
        let day = Day::of(seed, &["undo", "undo", "undo", "redo"]);
        day.check_that_nothing_is_made_up_or_lost_untold();
        day.check_that_undos_stand();
        day.check_other_orders(seed);
    }
}

#[test]
fn undos_among_ties_make_nothing_up_and_lose_nothing_untold() {
    for seed in seeds(1_000) {
        let day = Day::of(seed, &["tie", "tie", "undo", "undo", "undo", "redo"]);
        day.check_that_nothing_is_made_up_or_lost_untold();
        day.check_that_undos_stand();
        day.check_other_orders(seed);
    }
}

#[test]
#[should_panic(expected = "the order matters")]
fn the_shapes_of_a_tie_that_is_undone_rest_alike_in_any_order() {
    Day::of(4792, &["tie", "tie", "undo", "undo", "undo", "redo"]).check_other_orders(4792);
}
