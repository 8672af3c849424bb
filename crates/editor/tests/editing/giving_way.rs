//! An undo or a cancelled drag gives way to the colleagues' edits that it had not seen. No editor has a part in that.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Layout, Priority, Ruling, Writer, WrittenBy};
use loft_settlement::lost::{Entry, Row, Work};
use loft_settlement::{Retention, Trailing};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, seeds};

const ANA: usize = 0;
const BEN: usize = 1;
const CY: usize = 2;
const SEEDS: [u64; 3] = [2, 3, 4];
const LINK: &str = "B.x = A.right + 200";

/// Three people who are offline but for when they send or hear, and the servers.
struct Yard {
    desks: [Desk; 3],
    now_us: u64,
    live: Layout,
    trailing: Trailing,
    retention: Retention,
    library: BTreeMap<String, Vec<u8>>,
    /// Each cut's edits and ruling, and how many of those each person has had.
    log: Vec<(Vec<Edit>, Ruling)>,
    heard: [usize; 3],
    open: BTreeMap<Priority, Entry>,
}

impl Yard {
    fn new(equations: &[&str]) -> Self {
        let live = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], equations).host.layout;
        Self {
            desks: SEEDS.map(|seed| Desk::opening(&live, seed)),
            now_us: live.latest_time(),
            trailing: Trailing::rebase(live.clone()),
            live,
            retention: Retention { volume_bytes: 300, ..Retention::ALL },
            library: BTreeMap::new(),
            log: Vec::new(),
            heard: [0; 3],
            open: BTreeMap::new(),
        }
    }

    /// Somebody's desk, a second later.
    fn at(&mut self, who: usize) -> &mut Desk {
        self.now_us += 1_000_000;
        self.desks[who].host.now_us = self.now_us;
        &mut self.desks[who]
    }

    fn cut(&mut self, edits: Vec<Edit>) {
        for edit in &edits {
            self.live.apply(edit);
            self.trailing.add(Edit::decode_new(&edit.encode()).unwrap());
        }
        let mut ruling = Ruling { verdicts: self.live.judge(&[]).unwrap(), ..Ruling::default() };
        self.trailing.note(&ruling);
        self.trailing = Trailing::load(&self.trailing.checkpoint()).unwrap();
        self.now_us += 1_000_000;
        let cut = self.trailing.cut(self.now_us, Some(self.retention), &mut self.library).unwrap();
        ruling.corrections = cut.corrections;
        self.live.apply_ruling(&ruling);
        self.live = Layout::load(&self.live.checkpoint()).unwrap();
        assert_eq!(self.live.digest(), self.trailing.layout().digest());
        self.trailing.layout().self_check().unwrap();
        self.log.push((edits, ruling));
        self.record(&cut.rows);
    }

    fn record(&mut self, rows: &[Row]) {
        let opened = |row: &Row| if let Row::Lost(it) = row { Some((it.id, (**it).clone())) } else { None };
        self.open.extend(rows.iter().filter_map(opened));
        self.open.retain(|id, entry| {
            !rows.iter().any(|row| match (row, &entry.work) {
                (Row::Named { first, last }, _) => (first..=last).contains(&id),
                (Row::Wrote { shape, field, write }, Work::Write { shape: on, field: at, .. }) => {
                    (on.identity(), at, id.writer()) == (*shape, field, write.writer()) && id < write
                }
                _ => false,
            })
        });
    }

    /// Settles all that some people have done, in one cut.
    fn send(&mut self, people: &[usize]) {
        let edits = people.iter().flat_map(|&who| std::mem::take(&mut self.desks[who].host.edits)).collect();
        self.cut(edits);
    }

    fn hear(&mut self, who: usize) {
        for (edits, ruling) in &self.log[std::mem::replace(&mut self.heard[who], self.log.len())..] {
            self.desks[who].receive(edits);
            self.desks[who].rule(ruling);
        }
    }

    /// Some values, once everybody has everything.
    fn settled<const N: usize>(&mut self, names: [&str; N]) -> [f64; N] {
        self.send(&[ANA, BEN, CY]);
        for who in [ANA, BEN, CY] {
            self.hear(who);
            assert_eq!(self.desks[who].host.layout.digest(), self.live.digest());
        }
        self.desks[ANA].mm(names)
    }

    /// The loser and the winner of each entry that shows.
    fn told(&self) -> Vec<[usize; 2]> {
        let who = |op: Priority| SEEDS.iter().position(|&it| Writer::from_random(it) == op.writer()).unwrap();
        let shown = self.open.values().filter(|it| !it.is_moot(&self.live));
        shown.map(|it| [who(it.id), who(it.winner.unwrap())]).collect()
    }

    /// Drags a shape for each `d`, undoes for each `u`, redoes for each `r`, and cancels a drag for each `c`.
    fn fiddle(&mut self, who: usize, shapes: &[&str], steps: &str) {
        for step in steps.chars() {
            let desk = self.at(who);
            match step {
                'd' => desk.drag(shapes, [50.0, 30.0]),
                'u' => assert_eq!(desk.run("undo"), Json::Null),
                'r' => assert_eq!(desk.run("redo"), Json::Null),
                _ => {
                    desk.select(shapes);
                    desk.call("beginDrag", json!({"handle": null}));
                    for delta in [[20, 30], [50, 0]] {
                        desk.call("dragTo", json!({"delta": delta, "snap": false}));
                    }
                    desk.run("cancelDrag");
                }
            }
        }
    }
}

#[test]
fn an_undo_gives_way_to_an_unseen_write_unless_a_later_move_stands() {
    for steps in ["c", "du", "dudu", "dduu", "duru", "dcu", "d", "dc", "ddu", "dud", "dur", "ddudu"] {
        for (shape, first) in ["A", "B"].into_iter().flat_map(|it| [ANA, BEN, CY].map(|first| (it, first))) {
            let mut yard = Yard::new(&[LINK]);
            yard.at(BEN).set("B", "x", "900");
            yard.fiddle(ANA, &[shape], steps);
            let hers = yard.desks[ANA].mm(["A.x"]);
            yard.send(&[first]);
            let expected = if hers == [0.0] { ([600.0], vec![]) } else { (hers, vec![[BEN, ANA]]) };
            assert_eq!((yard.settled(["A.x"]), yard.told()), expected, "{steps} of {shape}, {first} first");
        }
    }
}

#[test]
fn each_value_gives_way_by_itself() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).drag(&["A"], [800.0, 700.0]);
    yard.at(ANA).set("A", "x", "100");
    yard.fiddle(ANA, &["A"], "c");
    assert_eq!((yard.settled(["A.x", "A.y"]), yard.told()), ([100.0, 700.0], vec![[BEN, ANA]]));
}

#[test]
fn a_move_that_an_undo_returns_to_is_lost_to_a_later_one() {
    let mut yard = Yard::new(&[]);
    yard.at(ANA).set("A", "x", "100");
    yard.at(BEN).set("A", "x", "800");
    yard.fiddle(ANA, &["A"], "du");
    assert_eq!((yard.settled(["A.x"]), yard.told()), ([800.0], vec![[ANA, BEN]]));
}

#[test]
fn a_reinstated_value_is_still_its_authors_to_correct_or_undo_and_a_colleagues_to_change() {
    for (shape, has_heard) in ["A", "B"].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (who, x) in [(BEN, None), (BEN, Some(700.0)), (CY, Some(700.0))] {
            let mut yard = Yard::new(&[LINK]);
            yard.at(BEN).set("B", "x", "900");
            yard.send(&[BEN]);
            yard.hear(CY);
            let act = |yard: &mut Yard| match x {
                Some(x) => assert!(yard.at(who).set("B", "x", &format!("{x}"))),
                None => assert_eq!(yard.at(who).run("undo"), Json::Null),
            };
            if !has_heard {
                act(&mut yard);
            }
            yard.fiddle(ANA, &[shape], "c");
            yard.send(&[ANA]);
            if has_heard {
                assert_eq!(yard.settled(["B.x"]), [900.0]);
                act(&mut yard);
            }
            let expected = ([x.unwrap_or(300.0)], vec![]);
            assert_eq!((yard.settled(["B.x"]), yard.told()), expected, "{shape} {has_heard} {who}");
        }
    }
}

#[test]
fn a_reinstated_value_is_lost_only_to_an_edit_that_has_not_seen_it() {
    for has_heard in [false, true] {
        let mut yard = Yard::new(&[]);
        yard.at(BEN).set("A", "x", "900");
        yard.fiddle(ANA, &["A"], "c");
        yard.send(&[ANA, BEN]);
        if has_heard {
            yard.hear(ANA);
        }
        yard.at(ANA).set("A", "x", "5");
        assert_eq!((yard.settled(["A.x"]), yard.told().len()), ([5.0], usize::from(!has_heard)));
    }
}

#[test]
fn a_removal_after_the_undo_keeps_what_the_colleague_had_moved() {
    for order in [[ANA, BEN], [BEN, ANA], [CY, CY]] {
        let mut yard = Yard::new(&[LINK]);
        yard.at(BEN).set("B", "x", "900");
        yard.fiddle(ANA, &["A"], "du");
        yard.at(ANA).edit(json!({"op": "remove", "constraint": "c1"}));
        order.into_iter().for_each(|who| yard.send(&[who]));
        assert_eq!((yard.settled(["A.x", "B.x"]), yard.told()), ([600.0, 900.0], vec![]));
    }
}

#[test]
fn a_reinstated_value_outlasts_a_replay_and_needs_no_past() {
    for total_bytes in [0, u64::MAX] {
        let mut yard = Yard::new(&[LINK, "C.y = B.y"]);
        yard.retention = Retention { total_bytes, volume_bytes: 0 };
        yard.at(CY).edit(json!({"op": "remove", "constraint": "c2"}));
        yard.at(BEN).set("B", "x", "900");
        yard.fiddle(ANA, &["A"], "du");
        [BEN, ANA, CY].into_iter().for_each(|who| yard.send(&[who]));
        assert_eq!((yard.settled(["A.x", "B.x"]), yard.told()), ([600.0, 900.0], vec![]));
    }
}

#[test]
fn in_a_sum_it_is_the_undo_that_gives_way() {
    let mut yard = Yard::new(&["C.w = A.w + B.w"]);
    yard.at(ANA).set("C", "w", "200");
    yard.at(ANA).set("B", "w", "100");
    yard.settled([]);
    yard.at(BEN).set("A", "w", "70");
    yard.at(ANA).set("B", "w", "40");
    yard.at(CY).set("C", "w", "500");
    yard.fiddle(CY, &[], "u");
    assert_eq!((yard.settled(["A.w", "B.w", "C.w"]), yard.told()), ([70.0, 40.0, 110.0], vec![]));
}

#[test]
fn the_undo_of_a_label_or_of_a_constraint_gives_way_too() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).set("A", "label", "his");
    yard.at(BEN).set("B", "x", "900");
    yard.at(ANA).set("A", "label", "hers");
    yard.at(ANA).define("B.x = A.x + 7");
    yard.fiddle(ANA, &[], "uu");
    assert_eq!((yard.settled(["A.x", "B.x"]), yard.told()), ([0.0, 900.0], vec![]));
    assert_eq!(yard.desks[ANA].text("A.label"), "his");
}

#[test]
fn gestures_that_were_taken_back_unseen_leave_no_trace_however_the_edits_arrive() {
    let mut corrected = BTreeSet::new();
    for seed in seeds(1_000) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut yard = Yard::new(&[LINK, "C.x = B.right + 200", "B.y = A.y"]);
        let (mut without, mut meant) = (yard.live.clone(), Vec::new());
        for turn in 0..14 {
            let (who, shape) = (random.random_range(0..3), *["A", "B", "C"].choose(&mut random).unwrap());
            let unsent = yard.desks[who].host.edits.len();
            match random.random_range(0..4) {
                0 => {
                    yard.at(who).set(shape, ["x", "y"].choose(&mut random).unwrap(), &format!("{turn}7"));
                    meant.extend_from_slice(&yard.desks[who].host.edits[unsent..]);
                }
                1 => {
                    let steps = ["c", "du", "dduu", "duru"].choose(&mut random).unwrap();
                    yard.fiddle(who, &[shape, "B"][..random.random_range(1..=2)], steps);
                }
                2 => {
                    let some = yard.desks[who].host.edits.drain(..random.random_range(0..=unsent)).collect();
                    yard.cut(some);
                }
                _ if random.random() => yard.send(&[who]),
                _ => _ = yard.settled([]),
            }
        }
        yard.settled([]);
        meant.iter().for_each(|edit| _ = without.apply(edit));
        without.solve();
        let places = |layout: &Layout| ["A.x", "A.y", "B.x", "B.y", "C.x", "C.y"].map(|it| layout.get(it));
        assert_eq!(places(&yard.live), places(&without), "seed {seed}");
        corrected.insert(yard.log.iter().any(|(_, ruling)| !ruling.corrections.is_empty()));
    }
    assert_eq!(corrected.len(), 2);
}

#[test]
fn the_undo_of_a_turn_stands_whole_and_the_colleague_is_told() {
    let mut yard = Yard::new(&[]);
    yard.at(ANA).select(&["A"]);
    assert!(yard.at(ANA).turn("clockwise"));
    assert_eq!(yard.settled(["A.x", "A.y"]), [20.0, -20.0]);
    yard.at(BEN).set("A", "x", "25");
    yard.fiddle(ANA, &[], "u");
    assert_eq!((yard.settled(["A.x", "A.y"]), yard.told()), ([0.0, 0.0], vec![[BEN, ANA]]));
}

#[test]
#[should_panic(expected = "his undo is reverted")]
fn a_cancelled_drag_gives_way_to_a_colleagues_undo() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).set("A", "x", "800");
    assert_eq!(yard.settled(["A.x"]), [800.0]);
    yard.fiddle(ANA, &["A"], "c");
    yard.fiddle(BEN, &[], "u");
    assert_eq!(yard.settled(["A.x"]), [0.0], "his undo is reverted");
}

#[test]
#[should_panic(expected = "the leader has moved")]
fn a_cancelled_drag_gives_way_to_a_new_tie() {
    let mut yard = Yard::new(&[]);
    assert!(yard.at(BEN).define("B.x = A.x + 900"));
    yard.fiddle(ANA, &["B"], "c");
    assert_eq!(yard.settled(["A.x"]), [0.0], "the leader has moved");
}

#[test]
#[should_panic(expected = "it has a weight")]
fn an_undo_gives_way_to_an_emptying() {
    let mut yard = Yard::new(&[]);
    yard.at(BEN).edit(json!({"op": "set", "values": {"A.weight": 12}}));
    assert_eq!(yard.settled(["A.weight"]), [12.0]);
    assert!(yard.at(BEN).set("A", "weight", "") && yard.at(ANA).set("A", "weight", "5"));
    yard.fiddle(ANA, &[], "u");
    yard.settled([]);
    assert_eq!(yard.live.get("A.weight"), None, "it has a weight");
}
