//! Cuts of level 7 come to what release 0.5.0 made of them, and later ones to the order of priority.
//!
//! `samples/undos-of-0.5.0.bin` was made by that release. It has 80 days of the editor's test `undoing_apart`, on which three
//! people undo and cancel with spells offline. On nearly all of them an undo gave way.

use std::collections::BTreeMap;

use loft_layout::{Edit, Layout, Op, Ruling, Value};
use loft_settlement::lost::Row;
use loft_settlement::{Retention, Settlement, Trailing};

/// A cut's encoded edits, its bound, its encoded ruling with the corrections, and its rows.
type Cut = (Vec<Vec<u8>>, u64, Vec<u8>, Vec<Row>);

/// The layout that each day began with, and the days.
fn sample() -> (Layout, Vec<Vec<Cut>>) {
    let (start, days): (Vec<u8>, _) =
        postcard::from_bytes(include_bytes!("samples/undos-of-0.5.0.bin")).unwrap();
    (Layout::load(&start).unwrap(), days)
}

fn edits_of(cut: &Cut) -> impl Iterator<Item = Edit> {
    cut.0.iter().map(|bytes| Edit::decode_new(bytes).unwrap())
}

/// A server, which starts from a checkpoint for each cut.
struct Server {
    live: Layout,
    trailing: Trailing,
    library: BTreeMap<String, Vec<u8>>,
}

impl Server {
    fn new(start: &Layout) -> Self {
        Self { live: start.clone(), trailing: Trailing::rebase(start.clone()), library: BTreeMap::new() }
    }

    fn cut(&mut self, edits: impl Iterator<Item = Edit>, bound_us: u64, is_at_level_7: bool) -> Settlement {
        for edit in edits {
            self.live.apply(&edit);
            self.trailing.add(edit);
        }
        let mut ruling = Ruling { verdicts: self.live.judge(&[]).unwrap(), ..Ruling::default() };
        self.trailing.note(&ruling);
        self.trailing = Trailing::load(&self.trailing.checkpoint()).unwrap();
        if is_at_level_7 {
            self.trailing.settle_as_at_level_7();
        }
        let retention = Retention { volume_bytes: 300, ..Retention::ALL };
        let settlement = self.trailing.cut(bound_us, Some(retention), &mut self.library).unwrap();
        ruling.corrections = settlement.corrections.clone();
        self.live.apply_ruling(&ruling);
        self.live.solve();
        assert_eq!(self.live.digest(), self.trailing.layout().digest());
        settlement
    }

    fn shown(&self) -> Vec<Value> {
        self.live.shapes().flat_map(|it| it.values()).map(|(_, value)| value).collect()
    }

    /// Settles a day whose level is raised after so many cuts, and gives what shows.
    fn raised_after(start: &Layout, day: &[Cut], cuts: usize) -> Vec<Value> {
        let mut server = Self::new(start);
        for (nth, cut) in day.iter().enumerate() {
            let settlement = server.cut(edits_of(cut), cut.1, nth < cuts);
            let kept = settlement.corrections.iter().filter_map(|it| it.slot.keep.as_ref());
            let mut reinstated = kept.filter(|it| loft_layout::raw::stands_for_write(it.0));
            assert!(cuts > 0 || reinstated.next().is_none(), "an undo has given way");
        }
        server.shown()
    }
}

#[test]
fn a_cut_of_level_7_has_the_corrections_and_the_rows_that_it_had() {
    let (start, days) = sample();
    for (number, day) in days.iter().enumerate() {
        let mut server = Server::new(&start);
        for cut @ (_, bound_us, ruling, rows) in day {
            let settlement = server.cut(edits_of(cut), *bound_us, true);
            assert_eq!(settlement.corrections, Ruling::decode(ruling).unwrap().corrections, "day {number}");
            assert_eq!(settlement.rows, *rows, "day {number}");
        }
    }
}

#[test]
fn from_level_8_what_an_undo_says_of_itself_counts_for_nothing() {
    let ((start, days), mut changed) = (sample(), 0);
    for (number, day) in days.iter().enumerate() {
        let mut edits = Vec::from_iter(day.iter().flat_map(edits_of));
        for op in edits.iter_mut().flat_map(|it| &mut it.ops) {
            if let Op::Returns { .. } | Op::Undoes { .. } = op {
                *op = Op::Incidental;
            }
        }
        let mut at_once = Server::new(&start);
        at_once.cut(edits.into_iter(), day.last().unwrap().1, false);
        let mut in_turn = Server::new(&start);
        day.iter().for_each(|cut| _ = in_turn.cut(edits_of(cut), cut.1, false));
        assert_eq!(in_turn.shown(), at_once.shown(), "day {number}");
        changed +=
            usize::from(Server::raised_after(&start, day, 0) != Server::raised_after(&start, day, day.len()));
    }
    assert!(changed > days.len() / 2, "the sample shows little of the rule");
}

#[test]
fn copies_agree_whenever_the_level_is_raised() {
    let (start, days) = sample();
    for day in &days {
        (1..day.len()).for_each(|cuts| _ = Server::raised_after(&start, day, cuts));
    }
}
