//! What people are told when a modified client of Cy's gives two edits one identity, and the first has been settled.

use loft_layout::{Closing, Rejection, model};

use super::*;

const LOCK: &str = r#"{"op":"define","constraint":"c","eq":"A.y := 9"}"#;

fn create(shape: &str) -> String {
    format!(r#"{{"op":"create","shape":"{shape}","kind":"box"}}"#)
}

impl Yard {
    /// Edits of one writer and time, each with a copy that has it alone.
    fn sides<const N: usize>(&mut self, base: &Layout, requests: [&str; N]) -> [(Edit, Layout); N] {
        let now_us = self.now_us;
        requests.map(|json| {
            let mut copy = base.clone();
            self.now_us = now_us;
            (self.make(&mut copy, CY, json), copy)
        })
    }

    /// Cuts, and starts again from a checkpoint.
    fn cut_and_restart(&mut self, edits: impl IntoIterator<Item = Edit>) {
        self.cut(edits);
        self.trailing = Trailing::load(&self.trailing.checkpoint()).unwrap();
    }

    fn forgetful() -> Self {
        Self { keeps_no_past: true, ..Self::new() }
    }

    fn ousted(&mut self) -> Vec<String> {
        let works = self.inbox(CY).into_iter().map(|it| it.entry.work);
        works.filter_map(|it| if let Work::Ousted { name, .. } = it { Some(name) } else { None }).collect()
    }

    fn get(&self, name: &str) -> Option<Value> {
        self.trailing.layout().get(name)
    }
}

#[test]
fn a_write_lands_on_neither_shape_however_little_of_the_past_is_kept() {
    for has_forgotten_prints in [false, true] {
        let mut yard = Yard::forgetful();
        let [(west, _), (east, mut colleague)] = yard.sides(&yard.copy(), [&create("West"), &create("East")]);
        let write = yard.make(&mut colleague, ANN, &set("East.x", 7));
        yard.cut_and_restart([west.clone()]);
        yard.edit(BEN, &set("West.y", 3));
        let mut east = east;
        if has_forgotten_prints {
            (yard.trailing, east.seq) = (Trailing::rebase(yard.copy()), 2);
        }
        yard.cut_and_restart([east.clone(), write]);
        assert_eq!(["West.x", "East.x"].map(|it| yard.get(it)), [None, Some(Value::Number(0))]);
        assert!(yard.lost_mm(ANN).contains(&7));
        assert_eq!(yard.ousted(), ["West"]);

        let ousted = yard.inbox(CY).into_iter().find(|it| it.side == Side::Loser).unwrap();
        let (mut copy, piece) = (yard.copy(), ousted.entry.piece().unwrap());
        let requests = copy.restore(Writer::from_random(9), &[piece]).requests;
        let back = yard.ask(&mut copy, CY, &Request::Batch(requests));
        yard.cut_and_restart([back, east].into_iter().chain((!has_forgotten_prints).then_some(west)));
        assert_eq!((yard.get("West.y"), yard.ousted()), (Some(Value::Number(3_000)), vec![]));
        assert_eq!(yard.trailing.layout().shapes().count(), 4);
    }
}

#[test]
fn nor_does_one_that_meant_the_first_if_that_has_been_deleted() {
    let mut yard = Yard::forgetful();
    let [(west, mut colleague), (east, _)] = yard.sides(&yard.copy(), [&create("West"), &create("East")]);
    yard.cut_and_restart([west]);
    yard.edit(BEN, r#"{"op":"delete","shape":"West"}"#);
    yard.cut_and_restart([east]);
    let write = yard.make(&mut colleague, ANN, &set("West.x", 7));
    yard.cut([write]);
    assert_eq!((yard.get("East.x"), yard.ousted()), (Some(Value::Number(0)), vec![]));
    assert!(yard.lost_mm(ANN).contains(&7));
}

#[test]
fn a_constraint_that_is_ousted_leaves_its_shape_where_it_was_and_the_judge_agrees() {
    let mut yard = Yard::forgetful();
    let [(lock, _), (east, _)] = yard.sides(&yard.copy(), [LOCK, &create("East")]);
    yard.cut_and_restart([lock]);
    let mut judge = yard.trailing.understudy(yard.library.clone());
    judge.apply(east.clone());
    yard.cut([east]);
    assert_eq!((yard.get("A.y"), yard.ousted()), (Some(Value::Number(9_000)), vec!["c".into()]));
    let things = |layout: &Layout| (layout.shape("East").map(|it| it.id()), layout.constraints().count());
    assert_eq!(things(judge.layout_mut()), things(yard.trailing.layout()));
    assert_eq!(yard.trailing.layout().constraints().count(), 1);
}

#[test]
fn a_cut_of_level_7_leaves_the_identity_with_the_first() {
    let mut yard = Yard { keeps_no_past: true, ..Yard::default() };
    let sides = yard.sides(&Layout::new(), [&create("West"), &create("East")]);
    let claimed = sides[0].0.span().start;
    for (edit, _) in sides {
        yard.trailing.settle_as_at_level_7();
        yard.cut_and_restart([edit]);
    }
    assert_eq!(yard.trailing.layout().shape("West").map(|it| it.id()), Some(claimed));
    assert!(yard.get("East.x").is_some() && yard.ousted().is_empty());
}

/// Ann's write is lost. Returns a copy that has seen only hers.
fn with_a_lost_write() -> (Yard, Layout) {
    let (mut yard, mut copy) = (Yard::forgetful(), Yard::new().copy());
    let write = yard.make(&mut copy, ANN, &set("A.y", 5));
    yard.edit(BEN, &set("A.y", 6));
    yard.cut([write]);
    assert_eq!(yard.lost_mm(ANN), [5]);
    (yard, copy)
}

/// A lock names that write. After `meanwhile`, the lock's twin comes. Returns what she is then told.
fn told_after_a_lock_has_moved(
    (mut yard, copy): (Yard, Layout),
    is_rejected: bool,
    meanwhile: impl FnOnce(&mut Yard, &Layout),
) -> Vec<i64> {
    // Her write has left the past, and the lock does not.
    yard.keeps_no_past = false;
    let twins = yard.sides(&copy, [LOCK, &create("East")]).map(|it| it.0);
    yard.cut_and_restart([twins[0].clone()]);
    assert!(yard.lost_mm(ANN).is_empty());
    meanwhile(&mut yard, &copy);

    let (id, mut ruling) = (model::places(&twins)[0].definitions().next().unwrap(), Ruling::default());
    ruling.verdicts.rejected.extend(is_rejected.then(|| Rejection::forgotten(id, "c".into())));
    yard.trailing.note(&ruling);
    yard.cut(twins);
    yard.lost_mm(ANN)
}

#[test]
fn a_loss_opens_again_if_the_lock_that_closed_it_is_rejected_in_its_new_place() {
    assert_eq!(told_after_a_lock_has_moved(with_a_lost_write(), true, |_, _| {}), [5]);
    assert!(told_after_a_lock_has_moved(with_a_lost_write(), false, |_, _| {}).is_empty());
}

fn dismiss(yard: &mut Yard, copy: &Layout) {
    let key = loft_layout::Key::Work(copy.shape("A").unwrap().attribute("y").unwrap().written());
    let edit = yard.ask(&mut copy.clone(), ANN, &Request::Close { key, closing: Closing::DismissedByLoser });
    yard.cut([edit]);
}

#[test]
fn it_stays_closed_if_something_else_has_ended_it_meanwhile() {
    let named = |yard: &mut Yard, copy: &Layout| {
        let edit = yard.make(&mut copy.clone(), BEN, &set("A.y", 8));
        yard.cut([edit]);
    };
    let replaced = |yard: &mut Yard, _: &Layout| {
        let edit = yard.make(&mut Yard::new().copy(), ANN, &set("A.y", 8));
        yard.cut([edit]);
    };
    for meanwhile in [named, replaced, dismiss] {
        assert!(!told_after_a_lock_has_moved(with_a_lost_write(), true, meanwhile).contains(&5));
    }
}

#[test]
fn or_if_it_was_dismissed_before_the_lock_came() {
    let (mut yard, copy) = with_a_lost_write();
    dismiss(&mut yard, &copy);
    assert!(told_after_a_lock_has_moved((yard, copy), true, |_, _| {}).is_empty(), "it is told again");
}

/// The trailing copy remembers only the newest lost writes.
#[test]
fn it_opens_again_however_much_has_been_lost_since() {
    let (mut yard, copy) = with_a_lost_write();
    let names = Vec::from_iter((0..10_000).map(|it| format!("S{it}")));
    let creations = names.iter().map(|it| loft_formats::parse_edit(&create(it)).unwrap());
    let made = yard.ask(&mut yard.copy(), BEN, &Request::Batch(creations.collect()));
    yard.cut([made]);
    let labels = [(CY, "x"), (BEN, "y")].map(|(user, letter)| {
        let values = names.iter().map(|it| (format!("{it}.label"), Value::Text(letter.repeat(1_000))));
        yard.ask(&mut yard.copy(), user, &Request::Set { values: values.collect() })
    });
    yard.cut(labels);
    assert_eq!(told_after_a_lock_has_moved((yard, copy), true, |_, _| {}), [5], "it stays closed");
}

#[test]
fn a_tie_that_was_removed_before_its_twin_came_is_not_ousted_and_moved_its_shapes_until_then() {
    let mut yard = Yard::forgetful();
    let tie = r#"{"op":"define","constraint":"c","eq":"B.y = A.y"}"#;
    let [(tie, _), (east, _)] = yard.sides(&yard.copy(), [tie, &create("East")]);
    yard.cut_and_restart([tie]);
    yard.keeps_no_past = false;
    yard.edit(BEN, &set("A.y", 5));
    yard.edit(BEN, r#"{"op":"remove","constraint":"c"}"#);
    yard.cut([east]);
    assert_eq!((yard.get("B.y"), yard.ousted()), (Some(Value::Number(5_000)), vec![]));
}

#[test]
fn a_rejection_that_comes_after_its_edit_was_settled_asks_for_a_cut_even_after_a_restart() {
    let (mut yard, mut ruling) = (Yard::new(), Ruling::default());
    let id = yard.copy().constraint("gap").unwrap().id();
    assert!(!yard.trailing.has_rows());
    ruling.verdicts.rejected.push(Rejection::forgotten(id, "gap".into()));
    yard.trailing.note(&ruling);
    yard.trailing = Trailing::load(&yard.trailing.checkpoint()).unwrap();
    assert!(yard.trailing.has_rows() && yard.inbox(BEN).is_empty());
    yard.cut([]);
    assert!(!yard.trailing.has_rows() && yard.inbox(BEN).len() == 1);
}

#[test]
fn a_copy_whose_snapshot_lacks_the_retired_writer_gives_no_identity_twice() {
    let mut yard = Yard::new();
    let [(west, mut live), (east, _)] = yard.sides(&yard.copy(), [&create("West"), &create("East")]);
    live.apply_ruling(&Ruling { retired: vec![(west.writer, 1)], ..Ruling::default() });
    let mut copy = Layout::load(&live.live_snapshot()).unwrap();
    assert_eq!(copy.last_seq(west.writer), 0);
    copy.apply(&Edit { seq: 2, ..east });
    copy.solve();
    assert!(Layout::load(&copy.live_checkpoint()).is_ok());
}
