//! Three people's editors, and settlement.

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Priority, Ruling, Writer, WrittenBy};
use loft_settlement::lost::{Entry, Row, Work};
use loft_settlement::{Retention, Trailing};
use serde_json::{Value as Json, json};

use crate::desk::Desk;

pub const ANA: usize = 0;
pub const BEN: usize = 1;
pub const CY: usize = 2;
const SEEDS: [u64; 3] = [2, 3, 4];

/// Three people who are offline but for when they send or hear, and the servers.
pub struct Yard {
    pub desks: [Desk; 3],
    pub now_us: u64,
    pub live: Layout,
    trailing: Trailing,
    pub retention: Retention,
    library: BTreeMap<String, Vec<u8>>,
    /// Each cut's edits and ruling, and how many of those each person has had.
    pub log: Vec<(Vec<Edit>, Ruling)>,
    heard: [usize; 3],
    pub open: BTreeMap<Priority, Entry>,
}

impl Yard {
    pub fn new(equations: &[&str]) -> Self {
        Self::opening(Desk::boxes(&[(0, 0), (300, 0), (600, 0)], equations).host.layout)
    }

    pub fn opening(live: Layout) -> Self {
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
    pub fn at(&mut self, who: usize) -> &mut Desk {
        self.now_us += 1_000_000;
        self.desks[who].host.now_us = self.now_us;
        &mut self.desks[who]
    }

    pub fn cut(&mut self, edits: Vec<Edit>) {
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
        self.live = Layout::load(&self.live.live_checkpoint()).unwrap();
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
                (Row::Named { first, last } | Row::Staked { first, last, .. }, _) => {
                    (first..=last).contains(&id)
                }
                (Row::Wrote { shape, field, write }, Work::Write { shape: on, field: at, .. }) => {
                    (on.identity(), at, id.writer()) == (*shape, field, write.writer()) && id < write
                }
                _ => false,
            })
        });
    }

    /// Does for relations what the arbiter's server does every few seconds, and says how many edits that took.
    pub fn sweep(&mut self) -> usize {
        let mut count = 0;
        while let Some(request) = loft_authoring::repairs_for(&self.live).pop() {
            let edit = self.live.rehearse(Writer::from_random(77), self.now_us + 1, &request).unwrap().edit;
            self.cut(vec![edit]);
            count += 1;
            assert!(count < 100, "the sweep does not end");
        }
        count
    }

    /// Settles all that some people have done, in one cut.
    pub fn send(&mut self, people: &[usize]) {
        let edits = people.iter().flat_map(|&who| std::mem::take(&mut self.desks[who].host.edits)).collect();
        self.cut(edits);
    }

    pub fn hear(&mut self, who: usize) {
        for (edits, ruling) in &self.log[std::mem::replace(&mut self.heard[who], self.log.len())..] {
            let others = edits.iter().filter(|it| it.writer != Writer::from_random(SEEDS[who]));
            self.desks[who].receive(&Vec::from_iter(others.cloned()));
            self.desks[who].rule(ruling);
        }
    }

    /// Some values, once everybody has everything.
    pub fn settled<const N: usize>(&mut self, names: [&str; N]) -> [f64; N] {
        self.send(&[ANA, BEN, CY]);
        for who in [ANA, BEN, CY] {
            self.hear(who);
            assert_eq!(self.desks[who].host.layout.digest(), self.live.digest());
        }
        self.desks[ANA].mm(names)
    }

    /// The loser and the winner of each entry that shows.
    pub fn told(&self) -> Vec<[usize; 2]> {
        let who = |op: Priority| SEEDS.iter().position(|&it| Writer::from_random(it) == op.writer()).unwrap();
        let shown = self.open.values().filter(|it| !it.is_moot(&self.live));
        shown.map(|it| [who(it.id), who(it.winner.unwrap())]).collect()
    }

    /// Drags a shape for each `d`, undoes for each `u`, redoes for each `r`, and cancels a drag for each `c`.
    pub fn fiddle(&mut self, who: usize, shapes: &[&str], steps: &str) {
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
