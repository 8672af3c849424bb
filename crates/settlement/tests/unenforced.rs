//! Definitions that are rejected, or that never get their turn, leave nothing behind.

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_layout::model::{observe, replay};
use loft_layout::{Edit, Layout, Rejection, Request, Ruling, Value, Writer};
use loft_settlement::{RemovalOrder, Retention, Trailing};

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

fn delete(shape: &str) -> Request {
    Request::Delete { shape: shape.into() }
}

fn mm(mm: i64) -> Value {
    Value::Number(mm * 1_000)
}

/// A server, which has every edit at once.
#[derive(Default)]
struct Site {
    live: Layout,
    edits: Vec<Edit>,
}

impl Site {
    fn new() -> Self {
        let create = |shape: &str| Request::Create {
            shape: shape.into(),
            kind: "box".into(),
            values: vec![("x".into(), mm(100))],
        };
        let mut site = Self::default();
        site.edit(Request::Batch(["A", "B", "C"].map(create).to_vec()));
        site
    }

    fn edit(&mut self, request: Request) {
        self.edit_on(&mut self.live.clone(), request);
    }

    /// Makes an edit on a copy that may have seen less.
    fn edit_on(&mut self, copy: &mut Layout, request: Request) {
        let count = self.edits.len() as u64 + 1;
        self.edits.push(copy.author(Writer::from_random(count), 10 * count, &request).unwrap().edit);
        self.live.apply(&self.edits[self.edits.len() - 1]);
        self.live.solve();
    }

    /// Returns how many definitions are rejected.
    fn settle(&mut self) -> usize {
        let mut ruling = Ruling { verdicts: self.live.judge(&[]).unwrap(), ..Ruling::default() };
        let mut trailing = Trailing::new();
        trailing.note(&ruling);
        self.edits.iter().for_each(|edit| trailing.add(edit.clone()));
        ruling.corrections =
            trailing.cut(999, Some(Retention::ALL), &mut BTreeMap::new()).unwrap().corrections;
        self.live.apply_ruling(&ruling);
        self.live.solve();
        assert_eq!(self.live.digest(), trailing.layout().digest());
        assert_eq!(self.live.digest(), Layout::load(&self.live.snapshot()).unwrap().digest());
        assert_eq!(observe(&self.live), replay(&self.edits, std::slice::from_ref(&ruling)));
        ruling.verdicts.rejected.len()
    }
}

#[test]
fn a_rejected_formula_leaves_a_colleagues_value_or_no_attribute() {
    for eq in ["B.gap := A.w + 100", "B.gap := A.label & \"!\""] {
        for written in [Some(mm(750)), None] {
            let mut site = Site::new();
            let mut laptop = site.live.clone();
            written
                .iter()
                .for_each(|it| site.edit(Request::Set { values: vec![("B.gap".into(), it.clone())] }));
            site.edit(delete("A"));
            site.edit_on(&mut laptop, define("c", eq));
            assert_eq!(site.settle(), 1);
            assert_eq!(site.live.get("B.gap"), written);
            assert_eq!(site.live.shape("B").unwrap().values().len(), 6 + written.iter().len());
        }
    }
}

#[test]
fn a_check_holds_the_attribute_of_a_rejected_formula_until_it_is_removed() {
    let mut site = Site::new();
    let mut laptop = site.live.clone();
    site.edit(delete("A"));
    let check = Request::Check { check: "k".into(), rule: "B.gap >= 5".into() };
    site.edit_on(&mut laptop, Request::Batch(vec![define("c", "B.gap := A.x"), check]));
    site.live.apply_ruling(&Ruling { verdicts: site.live.judge(&[]).unwrap(), ..Ruling::default() });
    site.live.solve();
    assert_eq!((site.live.constraint_count(), site.live.get("B.gap")), (0, Some(mm(0))));
    site.edit(Request::Uncheck { check: "k".into() });
    assert_eq!(site.live.get("B.gap"), None);
}

#[test]
fn a_refused_formula_leaves_no_attribute() {
    let Site { mut live, .. } = Site::new();
    let before = live.digest();
    for eq in ["B.gap := B.gap + 1", "B.gap := A.nothing", "B.gap := ("] {
        live.author(Writer::from_random(9), 99, &define("c", eq)).unwrap_err();
        assert_eq!(live.digest(), before);
    }
}

#[test]
fn an_attribute_that_only_a_formula_gave_can_be_linked_and_stays_when_that_is_removed() {
    let mut site = Site::new();
    site.edit(Request::Batch(vec![define("c", "B.gap := A.x + 5"), define("d", "C.w = B.gap")]));
    site.edit(delete("A"));
    site.edit(Request::Remove { constraint: "d".into() });
    assert_eq!(site.settle(), 0);
    assert_eq!([site.live.get("B.gap"), site.live.get("C.w")], [Some(mm(105)), Some(mm(105))]);
}

#[test]
fn a_waiting_definition_that_goes_with_the_one_ahead_of_it_moves_nothing() {
    let remove = |constraint: &str| Request::Remove { constraint: constraint.into() };
    for (far, removal) in [
        ("B.x = A.x + 9000", delete("A")),
        ("B.x = A.x + 9000", Request::Batch(vec![remove("near"), remove("far")])),
        ("B.x := C.x + 9000", Request::Batch(vec![delete("A"), delete("C")])),
    ] {
        let mut site = Site::new();
        let mut laptop = site.live.clone();
        site.edit(define("near", "B.x := A.x + 50"));
        site.edit_on(&mut laptop, define("far", far));
        assert_eq!(site.live.constraint("far").unwrap().computes(), None);
        site.edit(removal);
        assert_eq!(site.live.get("B.x"), Some(mm(150)));
        assert_eq!(site.settle(), 0);
        assert_eq!(site.live.get("B.x"), Some(mm(150)));
    }
}

#[test]
fn nor_does_one_that_a_deletion_takes_unseen() {
    let mut site = Site::new();
    let [mut deleter, mut laptop] = [site.live.clone(), site.live.clone()];
    site.edit(define("near", "B.x = A.x + 50"));
    site.edit_on(&mut laptop, define("far", "B.x = A.x + 9000"));
    let mut remover = site.live.clone();
    site.edit_on(&mut deleter, delete("A"));
    // Both are accepted, since they are removed before they are judged.
    site.edit_on(&mut remover, delete("A"));
    // Release 0.2.0 let the second in, and its cuts still do.
    let mut earlier = Trailing::new();
    earlier.set_removal_order(RemovalOrder::OldestFirst);
    site.edits.iter().for_each(|edit| earlier.add(edit.clone()));
    earlier.cut(999, Some(Retention::ALL), &mut BTreeMap::new()).unwrap();
    assert_eq!(earlier.layout().get("B.x"), Some(mm(9_100)));
    assert_eq!(site.settle(), 0);
    assert_eq!(site.live.get("B.x"), Some(mm(150)));
}

#[test]
fn a_refusal_names_a_short_loop_through_what_is_read_and_not_a_longer_one_in_the_group() {
    let mut site = Site::new();
    let links = [define("b", "B.x = A.x"), define("c", "C.x = B.x"), define("w", "C.w := A.x")];
    site.edit(Request::Batch(links.to_vec()));
    let refusal =
        site.live.author(Writer::from_random(9), 99, &define("new", "A.x = C.x + C.w")).unwrap_err();
    assert_eq!(refusal.with, ["w"]);
}

/// The review after a fork can do that.
#[test]
fn a_patch_brings_the_rejection_of_a_constraint_that_had_been_accepted() {
    let mut site = Site::new();
    site.edit(define("c", "B.x = A.x"));
    site.settle();
    let (mut away, id) = (site.live.clone(), site.live.constraint("c").unwrap().id());
    let mut ruling = Ruling::default();
    ruling.verdicts.rejected.push(Rejection::forgotten(id, "c".into()));
    site.live.apply_ruling(&ruling);
    away.merge(&site.live.patch(away.base())).unwrap();
    away.solve();
    assert!(away.checkpoint() == site.live.checkpoint());
}
