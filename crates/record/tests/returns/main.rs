//! Work on shapes that are deleted and brought back.

mod identities;

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::{Authoring, Restoring};
use loft_layout::{Edit, Layout, Request, Ruling, Sign, Value, Writer};
use loft_record::{Inbox, Matter, OpenEntry, Record, Report, Side, Terms};
use loft_settlement::lost::{Row, Work};
use loft_settlement::{Retention, Trailing};
use loft_wire::{Author, Reading, Whose};

const ANN: Author = Author(1);
const BEN: Author = Author(2);
const CY: Author = Author(3);
const DELETE: &str = r#"{"op":"delete","shape":"A"}"#;
const UNTIE: &str = r#"{"op":"remove","constraint":"gap"}"#;

fn set(attribute: &str, mm: i64) -> String {
    format!(r#"{{"op":"set","values":{{"{attribute}":{mm}}}}}"#)
}

#[derive(Default)]
struct Yard {
    trailing: Trailing,
    record: Record,
    library: BTreeMap<String, Vec<u8>>,
    now_us: u64,
    is_at_level_6: bool,
    keeps_no_past: bool,
}

impl Yard {
    /// B is tied to A.
    fn new() -> Self {
        let mut yard = Self::default();
        yard.edit(BEN, r#"{"op":"create","shape":"A","kind":"box"}"#);
        yard.edit(BEN, r#"{"op":"create","shape":"B","kind":"box"}"#);
        yard.edit(BEN, r#"{"op":"define","constraint":"gap","eq":"B.x = A.x + 50"}"#);
        yard
    }

    fn copy(&self) -> Layout {
        self.trailing.layout().clone()
    }

    fn ask(&mut self, copy: &mut Layout, user: Author, request: &Request) -> Edit {
        self.now_us += 10;
        copy.author(Writer::from_random(user.writer(self.now_us)), self.now_us, request).unwrap().edit
    }

    fn make(&mut self, copy: &mut Layout, user: Author, json: &str) -> Edit {
        self.ask(copy, user, &loft_formats::parse_edit(json).unwrap())
    }

    fn edit(&mut self, user: Author, json: &str) {
        let edit = self.make(&mut self.copy(), user, json);
        self.cut([edit]);
    }

    fn cut(&mut self, edits: impl IntoIterator<Item = Edit>) {
        edits.into_iter().for_each(|edit| self.trailing.add(edit));
        self.now_us += 10;
        let times_us = self.trailing.bound()..self.now_us;
        let terms = Terms { forgotten_us: 0, budget_bytes: u64::MAX, changes_bytes: 0, run_bytes: 200 };
        if self.is_at_level_6 {
            self.trailing.record_as_at_level_6();
        }
        let retention =
            if self.keeps_no_past { Retention { total_bytes: 0, volume_bytes: 0 } } else { Retention::ALL };
        let rows = self.trailing.cut(self.now_us, Some(retention), &mut self.library).unwrap().rows;
        self.record = Record::decode(&self.record.encode()).unwrap();
        self.record.write(rows, self.trailing.layout(), times_us, terms, &mut self.library).unwrap();
    }

    fn inbox(&mut self, user: Author) -> Vec<OpenEntry> {
        let (mut inbox, whose) = (Inbox::new(Whose::User(user)), Whose::User(user));
        let reading =
            Reading { ticket: 0, whose, definers: Vec::new(), after: None, least: Default::default() };
        inbox.take(0, self.record.inboxes(0).page(0, &reading, 1 << 20, &mut self.library).unwrap()).unwrap();
        inbox.entries().filter(|it| it.shows(self.trailing.layout())).cloned().collect()
    }

    fn lost_mm(&mut self, user: Author) -> Vec<i64> {
        let lost = self.inbox(user).into_iter().filter_map(|it| match (it.side, it.entry.work) {
            (Side::Loser, Work::Write { value: Value::Number(number), .. }) => Some(number / 1_000),
            _ => None,
        });
        lost.collect()
    }

    fn restoring(&mut self, user: Author) -> Edit {
        let (mut copy, OpenEntry { entry, grave, .. }) = (self.copy(), self.inbox(user).remove(0));
        let pieces = Vec::from_iter(grave.unwrap().pieces.iter().chain([entry.piece().unwrap()]));
        let requests = copy.restore(Writer::from_random(9), &pieces).requests;
        self.ask(&mut copy, user, &Request::Batch(requests))
    }

    /// Some users set attributes of A, and Ben deletes it unseen.
    fn lose(&mut self, writes: &[(Author, &str, i64)]) {
        let writes = writes.iter().map(|&(user, name, mm)| self.make(&mut self.copy(), user, &set(name, mm)));
        let writes = Vec::from_iter(writes);
        self.edit(BEN, DELETE);
        self.cut(writes);
    }
}

#[test]
fn a_tie_that_was_removed_does_not_come_back_with_its_shape_in_any_order_of_arrival() {
    let orders: [&[&[usize]]; 5] =
        [&[&[0, 1, 2]], &[&[0], &[1], &[2]], &[&[2], &[0, 1]], &[&[2], &[0], &[1]], &[&[2], &[1], &[0]]];
    for (cuts, restorer) in orders.into_iter().flat_map(|it| [(it, ANN), (it, BEN)]) {
        let mut yard = Yard::new();
        let edits = [(CY, UNTIE), (ANN, &set("A.x", 500)), (BEN, DELETE)]
            .map(|(user, json)| yard.make(&mut yard.copy(), user, json));
        cuts.iter().for_each(|cut| yard.cut(cut.iter().map(|&it| edits[it].clone())));
        let restoring = yard.restoring(restorer);
        yard.cut([restoring]);
        let xs = ["A.x", "B.x"].map(|it| yard.copy().get(it));
        assert_eq!(xs, [500_000, 50_000].map(|it| Some(Value::Number(it))), "{cuts:?}");
        assert_eq!([ANN, BEN].map(|user| yard.inbox(user).len()), [0, 0]);
    }
}

#[test]
fn a_second_deletion_unties_nothing() {
    let mut yard = Yard::new();
    let second = yard.make(&mut yard.copy(), CY, DELETE);
    yard.lose(&[(ANN, "A.x", 3)]);
    yard.cut([second]);
    let restoring = yard.restoring(ANN);
    yard.cut([restoring]);
    assert_eq!(yard.copy().constraint_count(), 1);
}

#[test]
fn a_restored_value_is_lost_again_to_an_edit_that_had_not_seen_it_and_to_no_other() {
    for (is_seen, is_at_level_6, lost) in [(false, false, &[3][..]), (true, false, &[]), (false, true, &[])] {
        let mut yard = Yard { is_at_level_6, ..Yard::new() };
        yard.lose(&[(ANN, "A.x", 3)]);
        let (before, restoring) = (yard.copy(), yard.restoring(ANN));
        yard.cut([restoring]);
        let his = yard.make(&mut if is_seen { yard.copy() } else { before }, BEN, &set("B.x", 900));
        yard.cut([his]);
        assert_eq!(yard.lost_mm(ANN), lost);
    }
}

#[test]
fn nor_is_it_lost_to_a_knowing_write_or_deletion() {
    for json in [&set("A.x", 4), DELETE, r#"{"op":"move","shapes":["A","B"],"dx":1}"#] {
        let mut yard = Yard::new();
        yard.lose(&[(ANN, "A.x", 3)]);
        let restoring = yard.restoring(ANN);
        yard.cut([restoring]);
        yard.edit(BEN, json);
        assert_eq!(yard.inbox(ANN), []);
    }
}

#[test]
fn a_loss_closes_when_its_loser_writes_the_returned_shape_however_often_that_has_returned() {
    let mut yard = Yard::new();
    for round in 1..4 {
        yard.lose(&[(ANN, "A.y", round), (CY, "A.w", 300), (CY, "A.h", 200)]);
        let restoring = yard.restoring(ANN);
        yard.cut([restoring]);
        yard.edit(BEN, &set("A.h", 1));
        yard.edit(CY, &set("A.w", 310));
        assert_eq!(yard.lost_mm(CY), [200]);
        yard.edit(CY, &set("A.h", 2));
        assert_eq!([CY, BEN].map(|user| yard.inbox(user).len()), [0, 0]);
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "a false notice")]
fn a_write_that_its_user_had_replaced_is_not_lost_however_little_of_the_past_is_kept() {
    for keeps_no_past in [false, true] {
        let mut yard = Yard { keeps_no_past, ..Yard::new() };
        let first = yard.make(&mut yard.copy(), ANN, &set("A.y", 5));
        yard.edit(ANN, &set("A.y", 6));
        yard.edit(BEN, DELETE);
        yard.cut([first]);
        assert!(yard.inbox(ANN).is_empty(), "{}", if keeps_no_past { "a false notice" } else { "in reach" });
    }
}

#[test]
fn the_keep_of_a_late_second_removal_is_put_down_to_no_other_edit() {
    let mut yard = Yard::new();
    yard.edit(BEN, r#"{"op":"define","constraint":"lock","eq":"B.y := A.y + 50"}"#);
    let (mut laptop, unlock) = (yard.copy(), r#"{"op":"remove","constraint":"lock"}"#);
    yard.edit(BEN, unlock);
    yard.edit(BEN, &set("B.y", 300));
    let hers = [&set("A.x", 7), unlock, &set("A.w", 9)].map(|json| yard.make(&mut laptop, ANN, json));
    yard.edit(BEN, UNTIE);
    let innocent = hers[2].priority();
    hers.into_iter().for_each(|edit| yard.trailing.add(edit));
    let rows = yard.trailing.cut(yard.now_us + 10, Some(Retention::ALL), &mut yard.library).unwrap().rows;
    let blamed = rows
        .iter()
        .find(|row| matches!(row, Row::Replaced(it) if it.edit == innocent && !it.keeps.is_empty()));
    assert_eq!(blamed, None);
}

#[test]
fn a_write_to_one_of_two_shapes_that_came_back_closes_no_loss_on_the_other() {
    let mut yard = Yard::new();
    yard.lose(&[(BEN, "A.w", 1), (CY, "A.h", 2)]);
    let restorings = [BEN, CY].map(|user| yard.restoring(user));
    yard.cut(restorings);
    let other = yard.copy().shapes().map(|it| it.name().into_owned()).find(|it| it.contains('~')).unwrap();
    let writes = [(ANN, 3), (BEN, 4)].map(|(user, mm)| yard.make(&mut yard.copy(), user, &set("A.y", mm)));
    yard.cut(writes);
    yard.edit(ANN, &set(&loft_layout::attribute_name(&other, "y"), 5));
    assert_eq!(yard.lost_mm(ANN), [3]);
    yard.edit(ANN, &set("A.y", 6));
    assert!(yard.lost_mm(ANN).is_empty());
}

impl Yard {
    /// Gives some edits their verdicts one at a time, and settles them together.
    fn judge(&mut self, edits: Vec<Edit>) {
        let mut live = self.copy();
        for edit in &edits {
            live.apply(edit);
            live.solve();
            let ruling = Ruling { verdicts: live.judge(&[]).unwrap(), ..Ruling::default() };
            live.apply_ruling(&ruling);
            self.trailing.note(&ruling);
        }
        self.cut(edits);
    }

    fn settle(&mut self, user: Author, request: &Request) {
        let edit = self.ask(&mut self.copy(), user, request);
        self.judge(vec![edit]);
    }

    /// Ann freezes both shapes, and Cy makes an edit without having heard of that.
    fn freeze_unheard(&mut self, json: &str) {
        let unheard = self.make(&mut self.copy(), CY, json);
        let sign = Sign { name: "aft".into(), ..Sign::default() }.into();
        self.settle(ANN, &Request::Freeze { sign, shapes: vec!["A".into(), "B".into()] });
        self.judge(vec![unheard]);
    }
}

#[test]
fn two_mendings_at_once_leave_nothing_in_an_inbox() {
    for is_later_first in [false, true] {
        let mut yard = Yard::new();
        yard.edit(BEN, r#"{"op":"check","check":"wide","rule":"A.w >= B.w"}"#);
        yard.freeze_unheard(DELETE);
        let mend = Request::Mend { freeze: "aft".into() };
        let mut mendings = Vec::from([ANN, BEN].map(|user| yard.ask(&mut yard.copy(), user, &mend)));
        if is_later_first {
            mendings.reverse();
        }
        yard.judge(mendings);
        assert_eq!([ANN, BEN].map(|user| yard.inbox(user)), [[], []], "while the spare is there");
        yard.settle(CY, &loft_authoring::deleting_spares(&yard.copy()).unwrap());
        yard.settle(ANN, &Request::Thaw { freeze: "aft".into() });
        yard.edit(CY, UNTIE);
        assert_eq!([ANN, BEN].map(|user| yard.inbox(user)), [[], []], "once the tie has gone");
    }
}

#[test]
fn a_new_shape_that_loses_its_id_to_a_mending_is_still_told_of() {
    let mut yard = Yard::new();
    yard.freeze_unheard(DELETE);
    let mending = yard.ask(&mut yard.copy(), ANN, &Request::Mend { freeze: "aft".into() });
    let namesake = yard.make(&mut yard.copy(), BEN, r#"{"op":"create","shape":"A","kind":"box"}"#);
    yard.judge(vec![mending, namesake]);
    assert!(matches!(&yard.inbox(BEN)[..], [only] if matches!(only.entry.work, Work::Renamed { .. })));
}

#[test]
fn a_loss_to_a_freeze_says_so_after_the_thaw_and_a_loss_to_a_colleague_does_not() {
    let mut yard = Yard::new();
    let lost = yard.make(&mut yard.copy(), CY, &set("A.y", 1));
    yard.edit(ANN, &set("A.y", 2));
    yard.cut([lost]);
    yard.freeze_unheard(&set("A.x", 3));
    yard.settle(ANN, &Request::Thaw { freeze: "aft".into() });
    yard.edit(BEN, &set("A.x", 4));
    for user in [CY, ANN] {
        let reports = Report::gather(yard.inbox(user).iter().map(|it| (it, false)), &yard.copy());
        let causes = reports.into_iter().filter_map(|it| match it.matter {
            Matter::Lost { mut values, frozen, .. } => Some((values.remove(0).0, frozen)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(causes), [("y".into(), false), ("x".into(), true)]);
    }
}

#[test]
fn an_equation_that_a_freeze_kept_out_is_left_out_of_the_inbox_while_it_is_in_force() {
    let (mut yard, lock) = (Yard::new(), r#"{"op":"define","constraint":"lock","eq":"A.w := 7"}"#);
    yard.freeze_unheard(lock);
    yard.settle(ANN, &Request::Thaw { freeze: "aft".into() });
    let told = [lock, r#"{"op":"remove","constraint":"lock"}"#].map(|json| {
        let before = yard.inbox(CY).len();
        yard.edit(BEN, json);
        (before, yard.inbox(CY).len())
    });
    assert_eq!(told, [(1, 0), (0, 1)]);
}

/// An edit that brings A back as C, by somebody from whom a fork hides A. Also returns the layout with both.
fn double_of_a(yard: &mut Yard) -> (Edit, Layout) {
    let (mut both, mut without) = (yard.copy(), yard.copy());
    let origin = Request::Origin { shape: "C".into(), origin: both.shape("A").unwrap().origin() };
    let create = Request::Create { shape: "C".into(), kind: "box".into(), values: Vec::new() };
    yard.make(&mut without, BEN, DELETE);
    let edit = yard.ask(&mut without, CY, &Request::Batch(vec![create, origin]));
    both.apply(&edit);
    both.solve();
    (edit, both)
}

/// What Ann is told after each way of settling some edits: one a cut, or all the rest at once, with any one of them held back
/// until after those that do not need it.
fn lost_in_any_order(edits: impl Fn(&mut Yard) -> Vec<(Edit, Option<usize>)>) -> BTreeSet<Vec<i64>> {
    let count = edits(&mut Yard::new()).len();
    let ways = (0..=count).flat_map(|late| (0..=count).map(move |singly| (late, singly)));
    let told = ways.map(|(late, singly)| {
        let (mut yard, mut held) = (Yard::new(), vec![late]);
        let edits = edits(&mut yard);
        held.extend((0..count).filter(|&it| edits[it].1 == Some(late)));
        let (last, first): (Vec<_>, Vec<_>) = (0..count).partition(|it| held.contains(it));
        let mut order = first.into_iter().chain(last).map(|it| edits[it].0.clone());
        order.by_ref().take(singly).for_each(|edit| yard.cut([edit]));
        yard.cut(order);
        yard.lost_mm(ANN)
    });
    told.collect()
}

/// A has a double, C. Ann writes one and then the other, and Ben deletes some, before or after, having seen neither write.
#[test]
fn a_write_to_a_deleted_shape_is_replaced_by_its_users_later_one_on_its_line_in_any_order() {
    let cases: [(_, _, &[&str], &[i64]); 4] = [
        ("A", "C", &["A"], &[]),
        ("C", "A", &["C"], &[]),
        ("A", "C", &["A", "C"], &[2]),
        ("C", "A", &["A", "C"], &[2]),
    ];
    for (first, second, deleted, lost) in cases {
        for is_deleted_first in [false, true] {
            let told = lost_in_any_order(|yard| {
                let (double, both) = double_of_a(yard);
                let mut edits = vec![(double, None)];
                let writes =
                    [(first, 1), (second, 2)].map(|(shape, mm)| (ANN, shape, set(&format!("{shape}.y"), mm)));
                let mut steps = Vec::from(writes);
                steps.extend(deleted.iter().map(|&it| (BEN, it, DELETE.replace('A', it))));
                steps.rotate_right(if is_deleted_first { deleted.len() } else { 0 });
                for (user, shape, json) in steps {
                    edits.push((yard.make(&mut both.clone(), user, &json), (shape == "C").then_some(0)));
                }
                edits
            });
            assert_eq!(told, [lost.to_vec()].into(), "{first}, then {second}, and {deleted:?} deleted");
        }
    }
}

#[test]
fn a_write_to_a_double_closes_no_loss_on_the_first_of_its_line() {
    let told = lost_in_any_order(|yard| {
        let writes =
            [(ANN, 3), (BEN, 4)].map(|(user, mm)| (yard.make(&mut yard.copy(), user, &set("A.y", mm)), None));
        let (double, mut both) = double_of_a(yard);
        let double = [(double, None), (yard.make(&mut both, ANN, &set("C.y", 5)), Some(2))];
        [writes, double].concat()
    });
    assert_eq!(told, [vec![3]].into());
}
