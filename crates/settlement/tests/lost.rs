//! Who loses what, to whom. Each scenario also holds every person's provisional entries to the record's.

use std::collections::BTreeMap;

use loft_authoring::{Author, Authoring, Restoring};
use loft_layout::{
    Edit, Gesture, Layout, Op, Rejection, Request, Role, Ruling, Sight, Value, Writer, WrittenBy, format_mm,
};
use loft_settlement::lost::{Change, Closing, Entry, Grave, Key, Provisional, Row, Work};
use loft_settlement::{Retention, Trailing};

const ANA: usize = 0;
const BEN: usize = 1;
const CY: usize = 2;
const NAMES: [&str; 3] = ["Ana", "Ben", "Cy"];
const NONE: [&str; 0] = [];

fn writer(who: usize) -> Writer {
    Writer::from_random(1 + who as u64)
}

/// A request from words such as `A.x 5`, `c: B.x = A.x`, `k? A.w >= 1`, `make A`, `move A B`, `remove c` and `delete A`.
fn request(words: &str) -> Request {
    match words.split_once(' ').unwrap() {
        _ if words.contains("; ") => Request::Batch(words.split("; ").map(request).collect()),
        ("make", shape) => Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() },
        ("move", shapes) => {
            Request::Move { shapes: shapes.split(' ').map(Into::into).collect(), dx: 1_000, dy: 0 }
        }
        ("remove", constraint) => Request::Remove { constraint: constraint.into() },
        ("delete", shape) => Request::Delete { shape: shape.into() },
        (name, eq) if let Some(name) = name.strip_suffix(':') => {
            Request::Define { constraint: name.into(), eq: eq.into(), adjust: None, computes: None }
        }
        (name, rule) if let Some(name) = name.strip_suffix('?') => {
            Request::Check { check: name.into(), rule: rule.into() }
        }
        (name, mm) => {
            Request::Set { values: vec![(name.into(), Value::Number(mm.parse::<i64>().unwrap() * 1_000))] }
        }
    }
}

#[derive(Clone, Default)]
struct Person {
    layout: Layout,
    provisional: Provisional,
    sight: Option<Sight>,
    is_away: bool,
    rulings: usize,
}

#[derive(Default)]
struct Office {
    people: [Person; 3],
    now_us: u64,
    /// Each with whether it has been shared.
    edits: Vec<(Edit, bool)>,
    rulings: Vec<Ruling>,
    arbiter: Layout,
    trailing: Trailing,
    forgets: bool,
    library: BTreeMap<String, Vec<u8>>,
    rows: Vec<Row>,
    open: BTreeMap<Key, Entry>,
    graves: Vec<Grave>,
}

impl Office {
    /// Everybody has boxes A, B and C, and some more.
    fn with(more: &[&str]) -> Self {
        let mut office = Self::default();
        office.edit(CY, &[&["make A", "make B", "make C"], more].concat().join("; "));
        office.settle();
        office
    }

    fn edit(&mut self, who: usize, words: &str) -> Edit {
        self.ask(who, &request(words))
    }

    fn ask(&mut self, who: usize, request: &Request) -> Edit {
        self.now_us += 1_000;
        let Person { layout, provisional, sight, rulings, .. } = &mut self.people[who];
        let mut authored =
            Author::default().edit(layout, (writer(who), self.now_us), request, sight.as_ref()).unwrap();
        authored.state_rulings(*rulings as u64);
        let edit = authored.edit;
        provisional.note_own(layout, &edit);
        self.edits.push((edit.clone(), false));
        edit
    }

    fn share(&mut self) {
        for (edit, is_shared) in &mut self.edits {
            if !*is_shared && !self.people[edit.writer.get() as usize - 1].is_away {
                *is_shared = self.arbiter.apply(edit);
                self.trailing.add(Edit::decode_new(&edit.encode()).unwrap());
            }
        }
    }

    /// All who are not away exchange their edits, which are then settled.
    fn settle(&mut self) {
        self.share();
        let ruling = Ruling { verdicts: self.arbiter.judge(&[]).unwrap(), ..Ruling::default() };
        self.trailing.note(&ruling);
        self.trailing = Trailing::load(&self.trailing.checkpoint()).unwrap();
        self.cut(ruling);
    }

    fn cut(&mut self, mut ruling: Ruling) {
        let retention =
            if self.forgets { Retention { total_bytes: 0, volume_bytes: 0 } } else { Retention::ALL };
        self.now_us += 1_000;
        self.trailing.set_ruling(self.rulings.len() as u64 + 1);
        let cut = self.trailing.cut(self.now_us, Some(retention), &mut self.library).unwrap();
        ruling.corrections = cut.corrections;
        self.arbiter.apply_ruling(&ruling);
        self.rulings.push(ruling);
        cut.rows.iter().for_each(|row| self.fold(row));
        self.rows = cut.rows.into_iter().filter(|row| !matches!(row, Row::Replaced(_))).collect();
        for Person { layout, provisional, rulings, .. } in self.people.iter_mut().filter(|it| !it.is_away) {
            let news = self.edits.iter().filter(|(edit, is_shared)| *is_shared && layout.apply(edit));
            news.for_each(|(edit, _)| provisional.note(edit));
            self.rulings[*rulings..]
                .iter()
                .for_each(|it| provisional.note_verdicts(&layout.apply_ruling(it)));
            *rulings = self.rulings.len();
            layout.solve();
            provisional.look(layout, 1_000);
        }
    }

    fn fold(&mut self, row: &Row) {
        match row {
            Row::Lost(entry) => {
                let mut entry = (**entry).clone();
                self.graves.iter().for_each(|grave| entry.recognise(grave));
                assert_eq!(self.open.insert(entry.key(), entry), None);
            }
            Row::Replaced(_) | Row::ReplacedTooMuch => {}
            Row::Buried(grave) => self.graves.push((**grave).clone()),
            Row::Withdrawn { .. } => unreachable!("no edit moves here"),
            Row::Named { first, last } | Row::Staked { first, last, .. } => self.open.retain(|key, _| !(Key::Work(*first)..=Key::Work(*last)).contains(key)),
            Row::Wrote { shape, field, write } => self.open.retain(|_, it| {
                let is_there = matches!(&it.work, Work::Write { shape: on, field: at, .. } if on.identity() == *shape && at == field);
                !(is_there && it.loser() == write.writer() && it.id < *write)
            }),
            Row::Rejected(_) | Row::Tied(_) | Row::Untied { .. } | Row::OnLine(_) | Row::WroteOnLine { .. } => {}
            Row::Closed { key, .. } => _ = self.open.remove(key),
        }
    }

    fn recorded(&mut self) -> Vec<String> {
        self.settle();
        self.open.values().filter(|it| !it.is_moot(self.trailing.layout())).map(describe).collect()
    }

    fn told(&mut self) -> Vec<String> {
        let recorded = self.recorded();
        let mut provisional = Vec::from_iter(self.people.iter().flat_map(|it| it.provisional.entries()));
        provisional.retain(|it| !it.is_moot(self.trailing.layout()));
        provisional.sort_by_key(|it| it.key());
        let traced = |it: &Entry| Entry {
            winner: it.winner.or(self.open.get(&it.key()).and_then(|it| it.winner)),
            ..it.clone()
        };
        assert_eq!(Vec::from_iter(provisional.into_iter().map(|it| describe(&traced(it)))), recorded);
        recorded
    }
}

fn describe(entry: &Entry) -> String {
    let text = || match entry.piece().unwrap().request() {
        Request::Define { eq: text, .. } | Request::Check { rule: text, .. } => text.clone(),
        other => panic!("{other:?}"),
    };
    let work = match &entry.work {
        Work::Ousted { name, .. } => format!("{name} ousted"),
        Work::Write { shape, field, value: Value::Number(it) } => {
            format!("{}.{} {}", shape.name, field.name(), format_mm(*it))
        }
        Work::Write { .. } => unreachable!("only numbers are written"),
        Work::Tie { shape, .. } => format!("{} with {}", text(), shape.name),
        Work::Rejected { rejection, .. } => format!("{} as a {}", text(), rejection.reason.as_str()),
        Work::Unfrozen(rejection) => rejection.message(),
        Work::Renamed { thing, from, to } => {
            assert!(to.starts_with(&format!("{from}~")));
            format!("{thing:?} {from}")
        }
    };
    let name = |writer: Writer| NAMES[writer.get() as usize - 1];
    let winner = entry.winner.map_or(String::new(), |it| format!(" to {}", name(it.writer())));
    format!("{}'s {work}{winner}", name(entry.loser()))
}

/// What is told once each has made their edits in this order, with no word from the others.
fn apart(start: &[&str], edits: &[(usize, &str)]) -> Vec<String> {
    let mut office = Office::with(start);
    edits.iter().for_each(|&(who, words)| drop(office.edit(who, words)));
    let told = office.told();

    // Whoever is overdue, the answer is the same.
    for away in [ANA, BEN] {
        let mut office = Office::with(start);
        edits.iter().for_each(|&(who, words)| drop(office.edit(who, words)));
        office.people[away].is_away = true;
        office.settle();
        office.people[away].is_away = false;
        assert_eq!(office.recorded().len(), told.len(), "{} is overdue", NAMES[away]);
    }
    told
}

const LINK: &str = "c: B.x = A.x + 50";

#[test]
fn a_write_is_lost_to_a_concurrent_one_on_its_attribute_or_in_its_group() {
    assert_eq!(apart(&[], &[(ANA, "A.x 1"), (BEN, "A.x 2")]), ["Ana's A.x 1 to Ben"]);
    assert_eq!(apart(&[LINK], &[(ANA, "A.x 1"), (BEN, "B.x 2")]), ["Ana's A.x 1 to Ben"]);
    assert_eq!(apart(&[], &[(ANA, "A.x 1"), (ANA, "A.x 3"), (BEN, "A.x 2")]), ["Ana's A.x 3 to Ben"]);
}

#[test]
fn edits_that_do_not_clash_lose_nothing() {
    for (ana, ben) in [("A.x 1", "A.y 2"), ("A.x 1", "A.x 1"), ("A.x 1", "B.x 51"), ("delete A", "delete A")]
    {
        assert_eq!(apart(&[LINK], &[(ANA, ana), (BEN, ben)]), NONE);
    }
}

#[test]
fn people_who_take_turns_lose_nothing() {
    let mut office = Office::with(&[LINK]);
    let turns = [
        "A.x 1",
        "B.x 2",
        "move A B",
        "move B",
        "C.x 7",
        "d: C.x = B.x + 1",
        "move C A B",
        "A.x 9",
        "remove c",
        "B.x 3",
        "lock: B.x := 4",
        "k? A.w >= 0",
        "A.y 1; C.y 5",
        "delete A",
        "C.y 1; delete C",
    ];
    for (turn, words) in turns.into_iter().enumerate() {
        office.edit(turn % 3, words);
        assert_eq!(office.told(), NONE, "{words}");
    }
}

#[test]
fn a_move_of_linked_shapes_is_lost_once_and_not_for_each_shape() {
    let edits = [(ANA, "move A B C"), (BEN, "C.x 900")];
    assert_eq!(apart(&[LINK, "d: C.x = B.x + 50"], &edits), ["Ana's A.x 1 to Ben"]);
}

#[test]
fn a_definition_or_a_lock_wins_whether_it_is_earlier_or_later() {
    for words in ["d: A.x = C.x + 7", "d: A.x := 7", "d: B.x := 7"] {
        assert_eq!(apart(&[LINK], &[(ANA, "A.x 40"), (BEN, words)]), ["Ana's A.x 40 to Ben"], "{words}");
    }
    assert_eq!(apart(&[LINK], &[(BEN, "d: B.x := 7"), (ANA, "A.x 40")]), ["Ana's A.x 40 to Ben"]);
}

#[test]
fn a_colleagues_constraint_wins_although_the_way_to_it_is_gone_or_the_loser_has_a_newer_one() {
    let start = [(BEN, "A.x 100"), (ANA, "d: B.x = C.x + 9")];
    for rest in [
        &[(BEN, "C.x 900"), (BEN, "remove c")][..],
        &[(BEN, "C.x 900"), (CY, "remove c")],
        &[(BEN, "C.x 900"), (BEN, "remove c"), (BEN, "C.x 901")],
        &[(BEN, "C.x 900"), (BEN, "remove c"), (ANA, "remove d")],
        &[(BEN, "C.x 900"), (ANA, "delete B")],
        &[(BEN, "make D; e: C.x = D.x + 1"), (BEN, "D.x 900")],
    ] {
        for away in [None, Some(ANA), Some(BEN)] {
            let mut office = Office::with(&[LINK]);
            start.iter().chain(rest).for_each(|&(who, words)| drop(office.edit(who, words)));
            if let Some(away) = away {
                office.people[away].is_away = true;
                office.settle();
                office.people[away].is_away = false;
            }
            assert_eq!(office.recorded(), ["Ben's A.x 100 to Ana"], "{rest:?}, {away:?} is overdue");
        }
    }
}

#[test]
fn a_winner_is_found_although_the_flow_has_turned_round_since_a_removal() {
    let told = |start: &[&str], ana, ben: &[&str]| {
        let ben = ben.iter().map(|&words| (BEN, words));
        apart(start, &Vec::from_iter([(BEN, "A.x 100"), (ANA, ana)].into_iter().chain(ben)))
    };
    let (tie, lost) = ("d: B.x = C.x + 9", ["Ben's A.x 100 to Ana"]);
    assert_eq!(told(&[LINK], tie, &["C.x 900", "remove c", "B.x 5"])[..1], lost);
    // The new flow passes a bystander's constraint.
    let bystander = [LINK, "make D", "e: D.x = B.x + 1"];
    assert_eq!(told(&bystander, tie, &["C.x 900", "remove c", "C.x 901", "D.x 5"])[..1], lost);
    // One turn hides another.
    let chain = [LINK, "make D", "e: D.x = B.x + 1"];
    let peeled = ["C.x 900", "remove e", "D.x 7", "remove c", "B.x 5"];
    assert_eq!(told(&chain, "d: D.x = C.x + 9", &peeled)[..1], lost);
    // It turns in the newer term of a sum.
    let sum = ["make D", "make E", "c: A.x = B.x + D.x", "e: E.x = D.x + 1"];
    assert_eq!(told(&sum, tie, &["E.x 3", "C.x 900", "remove c", "B.x 5"])[..1], lost);
}

#[test]
fn a_sum_that_gives_way_to_both_its_authors_part_and_a_colleagues_is_lost_to_the_colleague() {
    let edits = [(ANA, "C.w 100"), (ANA, "A.w 30"), (BEN, "B.w 5")];
    assert_eq!(apart(&["c: C.w = A.w + B.w"], &edits), ["Ana's C.w 100 to Ben"]);
}

/// What is told if Ana and Ben both set `A.x` to 1, and somebody then makes an edit, with Ana's write or without.
fn after_equal_writes(who: usize, words: &str, has_hers: bool) -> Vec<String> {
    let mut office = Office::with(&[LINK]);
    [ANA, BEN].into_iter().for_each(|who| drop(office.edit(who, "A.x 1")));
    office.people[ANA].is_away = !has_hers;
    assert_eq!(office.told(), NONE);
    office.people[ANA].is_away = false;
    office.people[who].is_away = true;
    assert_eq!(office.told(), NONE);
    office.edit(who, words);
    office.people[who].is_away = false;
    office.recorded()
}

#[test]
fn the_earlier_of_two_equal_writes_is_lost_only_to_somebody_who_did_not_have_it() {
    for (who, words) in [BEN, CY]
        .into_iter()
        .flat_map(|who| ["A.x 2", "B.x 9", "A.x 2; delete A", "d: A.x := 5"].map(|it| (who, it)))
    {
        assert_eq!(after_equal_writes(who, words, true), NONE, "a false notice");
        assert_eq!(after_equal_writes(who, words, false), [format!("Ana's A.x 1 to {}", NAMES[who])]);
    }
}

#[test]
fn it_is_lost_to_an_undo_of_the_later_one() {
    let mut office = Office::with(&[]);
    [ANA, BEN].into_iter().for_each(|who| drop(office.edit(who, "A.x 1")));
    office.settle();
    office.ask(BEN, &request("A.x 0").in_gesture(Gesture { number: 1, role: Role::Undo }));
    assert_eq!(office.recorded(), ["Ana's A.x 1 to Ben"]);
}

#[test]
fn it_is_lost_beside_the_later_one_to_an_edit_that_had_neither() {
    let told = apart(&[], &[(ANA, "A.x 1"), (BEN, "A.x 1"), (CY, "A.x 2")]);
    assert_eq!(told, ["Ana's A.x 1 to Cy", "Ben's A.x 1 to Cy"]);
}

/// So no rule over edits can spare Ana the notice in the first case, and tell her in the second.
#[test]
fn an_edit_is_the_same_whether_or_not_its_author_had_the_earlier_one_unsettled() {
    let [with, without] = [0, 1].map(|unseen| {
        let mut office = Office::with(&[]);
        for edit in &[ANA, BEN].map(|who| office.edit(who, "A.x 1"))[unseen..] {
            office.people[CY].layout.apply(edit);
        }
        office.people[CY].layout.solve();
        office.edit(CY, "A.x 2").encode()
    });
    assert_eq!(with, without);
}

/// A known issue.
#[test]
#[should_panic(expected = "a false notice")]
fn it_is_not_lost_to_somebody_who_had_both_before_they_were_settled() {
    let mut office = Office::with(&[]);
    for edit in [ANA, BEN].map(|who| office.edit(who, "A.x 1")) {
        office.people[CY].layout.apply(&edit);
    }
    office.people[CY].layout.solve();
    office.edit(CY, "A.x 2");
    assert_eq!(office.recorded(), NONE, "a false notice");
}

/// What is told if Ana and Ben bring a group to one place by different shapes, and somebody then makes an edit, with her write or without.
fn after_equal_places(ties: &[&str], bens: &str, who: usize, words: &str, has_hers: bool) -> Vec<String> {
    let mut office = Office::with(ties);
    [(ANA, "A.x 1"), (BEN, bens)].into_iter().for_each(|(who, words)| drop(office.edit(who, words)));
    office.people[ANA].is_away = !has_hers;
    office.settle();
    office.people[ANA].is_away = false;
    office.people[who].is_away = true;
    assert_eq!(office.recorded(), NONE);
    office.edit(who, words);
    office.people[who].is_away = false;
    office.recorded()
}

#[test]
fn one_that_brought_a_group_to_the_same_place_by_another_shape_is_lost_to_somebody_who_did_not_have_it() {
    for (ties, bens) in [
        (&[LINK][..], "B.x 51"),
        (&[LINK], "B.x 51; A.x 1; B.x 51"),
        (&["c: C.x = A.x + 20", "d: B.x = C.x + 30"], "B.x 51"),
        (&["A.w 10", "c: B.x = A.right + 40"], "B.x 51"),
        (&["c: B.x = 100 - A.x"], "B.x 99"),
    ] {
        let edits = ["A.x 2", "B.x 9", "move A B", "delete A", "lock: A.x := 5"];
        for (who, words) in [BEN, CY].into_iter().flat_map(|who| edits.map(|it| (who, it))) {
            let told = after_equal_places(ties, bens, who, words, false);
            assert_eq!(told, [format!("Ana's A.x 1 to {}", NAMES[who])], "{ties:?}, {bens}, {words}");
        }
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "a false notice")]
fn it_is_not_lost_to_somebody_who_had_it_and_moved_the_group() {
    assert_eq!(after_equal_places(&[LINK], "B.x 51", CY, "B.x 9", true), NONE, "a false notice");
}

/// A known issue.
#[test]
#[should_panic(expected = "a false notice")]
fn nor_is_it_lost_to_somebody_who_had_it_and_deleted_its_shape() {
    assert_eq!(after_equal_places(&[LINK], "B.x 51", CY, "delete A", true), NONE, "a false notice");
}

/// A known issue.
#[test]
#[should_panic(expected = "a false notice")]
fn nor_is_it_lost_through_a_tie_that_scales() {
    assert_eq!(after_equal_places(&["c: B.x = 2 * A.x"], "B.x 2", CY, "B.x 8", true), NONE, "a false notice");
}

/// A known issue.
#[test]
#[should_panic(expected = "a false notice")]
fn nor_is_it_lost_through_a_tie_that_adds() {
    let ties = ["c: B.x = A.x + C.x", "lock: C.x := C.y + 5"];
    assert_eq!(after_equal_places(&ties, "B.x 6", CY, "B.x 8", true), NONE, "a false notice");
}

/// Ben names her write by a tie that has gone, and then overwrites it.
#[test]
fn a_write_whose_name_did_not_count_is_lost_to_the_next_edit_of_its_cut() {
    let mut office = Office::with(&[LINK]);
    office.edit(ANA, "A.x 1; C.y 3");
    office.settle();
    office.edit(CY, "remove c");
    office.edit(BEN, "B.x 9");
    office.edit(BEN, "A.x 7");
    assert_eq!(office.recorded(), ["Ana's A.x 1 to Ben"]);
}

#[test]
fn a_ruling_does_not_show_that_a_copy_had_the_second_of_two_edits_with_one_number() {
    let mut office = Office::with(&[]);
    let mut clone = office.people[ANA].layout.clone();
    office.edit(ANA, "B.x 1");
    office.settle();
    office.now_us += 1_000;
    office.trailing.add(clone.author(writer(ANA), office.now_us, &request("A.x 1")).unwrap().edit);
    office.edit(BEN, "A.x 1");
    office.settle();
    office.edit(CY, "A.x 2");
    office.settle();
    assert_eq!(office.open.len(), 1, "nobody is told");
}

/// Cy has Ana's write, settled, and an edit of Ben's that hides it from him alone. He deletes her shape.
fn delete_what_is_hidden(mut office: Office, bens: &str) {
    let edit = office.edit(BEN, bens);
    let layout = &mut office.people[CY].layout;
    layout.apply(&edit);
    layout.solve();
    assert_ne!(layout.attribute("A.x").unwrap().value(), Value::Number(1_000));
    office.edit(CY, "delete A");
    office.people[BEN].is_away = false;
    assert!(office.recorded().contains(&"Ana's A.x 1 to Cy".into()), "nobody is told");
}

#[test]
fn a_write_is_lost_to_a_deleter_who_saw_the_keep_of_a_rejected_tie_in_its_place() {
    let mut office = Office::with(&[]);
    office.edit(ANA, "A.x 1");
    office.settle();
    office.edit(BEN, "C.x 7");
    office.edit(ANA, "delete C");
    office.edit(BEN, "c: A.x = C.x");
    let unaware = office.people[BEN].clone();
    office.settle();
    office.people[BEN] = unaware;
    delete_what_is_hidden(office, "remove c");
}

#[test]
fn so_it_is_if_they_lacked_an_edit_by_which_it_shows_after_all() {
    let mut office = Office::with(&[LINK]);
    office.people[BEN].is_away = true;
    office.edit(ANA, "A.x 1");
    office.settle();
    office.edit(ANA, "remove c");
    delete_what_is_hidden(office, "B.x 7");
}

#[test]
fn it_is_lost_to_somebody_who_saw_it_stay_since_they_lacked_the_tie() {
    for is_overdue in [false, true] {
        let mut office = Office::with(&[]);
        office.people[BEN].is_away = true;
        if is_overdue {
            office.edit(BEN, LINK);
        }
        [(ANA, "A.x 1"), (CY, "B.x 51")].into_iter().for_each(|(who, words)| drop(office.edit(who, words)));
        office.settle();
        office.people[BEN].is_away = false;
        office.people[CY].is_away = true;
        if !is_overdue {
            office.edit(BEN, LINK);
        }
        assert!(office.recorded().iter().all(|it| !it.starts_with("Ana") || !is_overdue));
        office.edit(CY, "B.x 9");
        office.people[CY].is_away = false;
        assert!(office.recorded().iter().any(|it| it.starts_with("Ana's A.x 1")), "nobody is told");
    }
}

#[test]
fn so_it_is_if_they_had_the_removal_of_the_tie_and_not_its_return() {
    let mut office = Office::with(&[LINK]);
    [(ANA, "A.x 1"), (BEN, "B.x 51")].into_iter().for_each(|(who, words)| drop(office.edit(who, words)));
    office.settle();
    let removal = office.edit(BEN, "remove c");
    office.people[CY].layout.apply(&removal);
    office.edit(BEN, "c: A.x = B.x - 50");
    office.edit(CY, "B.x 9");
    assert_eq!(office.recorded(), ["Ana's A.x 1 to Cy"]);
}

#[test]
fn so_it_is_to_somebody_who_had_neither_though_the_next_to_move_the_group_had_both() {
    for who in [BEN, CY] {
        let mut office = Office::with(&[LINK]);
        let mut unaware = office.people[CY].layout.clone();
        [(ANA, "A.x 1"), (BEN, "B.x 51")].into_iter().for_each(|(who, words)| drop(office.edit(who, words)));
        office.settle();
        office.now_us += 1_000;
        let first = unaware.author(writer(CY), office.now_us, &request("B.x 7")).unwrap().edit;
        office.people[who].layout.apply(&first);
        office.edits.push((first, false));
        office.edit(who, "B.x 9");
        assert!(office.recorded().iter().any(|it| it.starts_with("Ana's A.x 1")), "nobody is told");
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "a false notice")]
fn it_is_not_lost_to_somebody_who_untied_the_two_shapes_first() {
    let mut office = Office::with(&[LINK]);
    [(ANA, "A.x 1"), (BEN, "B.x 51")].into_iter().for_each(|(who, words)| drop(office.edit(who, words)));
    office.settle();
    office.edit(CY, "remove c");
    office.edit(CY, "A.x 2");
    assert_eq!(office.recorded(), NONE, "a false notice");
}

/// Ben displaces Ana's write. Cy's removal then comes from beyond the reach, so that it shows again. The replay meets only a second
/// name for it, which is in vain.
#[test]
fn a_write_that_was_given_up_before_a_replay_begins_stays_so() {
    let mut office = Office { forgets: true, ..Office::with(&[LINK]) };
    office.people[CY].is_away = true;
    office.edit(CY, "remove c");
    office.edit(ANA, "A.x 1");
    office.settle();
    let mut unaware = office.people[BEN].layout.clone();
    office.edit(BEN, "B.x 2");
    office.settle();
    office.now_us += 1_000;
    office
        .trailing
        .add(unaware.author(Writer::from_random(4), office.now_us, &request("B.x 2")).unwrap().edit);
    office.edit(CY, "delete A");
    office.people[CY].is_away = false;
    assert_eq!(office.recorded(), NONE);
}

/// Ben's name seems to be in vain until Cy's overdue write has put the removal's keep on Ana's shape.
#[test]
fn a_name_counts_if_an_overdue_write_in_its_own_cut_has_displaced_the_same_write() {
    let mut office = Office::with(&[LINK]);
    office.people[CY].is_away = true;
    office.edit(ANA, "B.x 1");
    office.settle();
    office.people[BEN].is_away = true;
    office.edit(CY, "A.x 2");
    office.edit(ANA, "remove c");
    office.settle();
    office.edit(BEN, "A.x 3");
    (office.people[BEN].is_away, office.people[CY].is_away) = (false, false);
    assert_eq!(office.recorded(), ["Cy's A.x 2 to Ben"]);
}

#[test]
fn a_write_that_only_a_rejected_definition_had_displaced_can_still_be_lost() {
    let mut office = Office::with(&[]);
    office.people[CY].is_away = true;
    office.edit(ANA, "A.x 1");
    office.settle();
    office.edit(ANA, "delete B");
    office.edit(BEN, "c: A.x = B.x + 50");
    office.settle();
    assert_eq!(office.trailing.layout().get("A.x"), Some(Value::Number(1_000)));
    office.edit(CY, "A.x 2");
    office.people[CY].is_away = false;
    assert!(office.recorded().contains(&"Ana's A.x 1 to Cy".into()), "nobody is told");
}

#[test]
fn so_it_can_if_that_edit_has_recorded_the_order_along_a_pipe() {
    let mut office = Office::with(&[]);
    office.people[CY].is_away = true;
    office.edit(ANA, "A.x 1");
    office.settle();
    office.edit(CY, "A.x 2");
    office.people[CY].is_away = false;
    office.edit(ANA, "delete B");
    office.edit(BEN, "c: A.x = B.x + 50");
    let ops = &mut office.edits.last_mut().unwrap().0.ops;
    let shape =
        ops.iter().find_map(|op| if let Op::Define { shapes, .. } = op { Some(shapes[0]) } else { None });
    let field = loft_layout::Field::Number(loft_layout::raw::RECORDED_RANKS[0].into());
    let names = ops.iter().position(|op| matches!(op, Op::Names(_))).unwrap();
    ops.insert(names, Op::Write { shape: shape.unwrap(), field, value: Value::Number(1) });
    assert_eq!(office.recorded()[0], "Ana's A.x 1 to Cy");
}

#[test]
fn so_it_can_to_a_write_from_before_that_definition() {
    for is_late in [false, true] {
        let mut office = Office::with(&[]);
        office.people[CY].is_away = true;
        office.edit(ANA, "A.x 1");
        office.settle();
        for (who, words) in [(CY, "A.x 2"), (ANA, "delete B"), (BEN, "c: A.x = B.x + 50")] {
            office.edit(who, words);
        }
        office.people[CY].is_away = is_late;
        office.settle();
        office.people[CY].is_away = false;
        assert_eq!(office.recorded()[0], "Ana's A.x 1 to Cy");
    }
}

#[test]
fn a_rejected_freeze_gives_up_nothing_of_its_owners() {
    let mut office = Office::with(&[]);
    office.edit(ANA, "A.w 1");
    let sign = loft_layout::Sign { name: "aft".into(), ..Default::default() };
    office.ask(ANA, &Request::Freeze { sign: sign.into(), shapes: vec!["A".into()] });
    office.edit(BEN, "delete A");
    assert_eq!(office.recorded()[0], "Ana's A.w 1 to Ben");
}

#[test]
fn a_ripple_through_a_tie_that_had_been_removed_gives_nothing_up_whoever_is_late() {
    for late in [&[][..], &[BEN], &[CY], &[BEN, CY], &[CY, BEN]] {
        let mut office = Office::with(&[LINK]);
        office.people[CY].is_away = true;
        office.edit(ANA, "A.x 1");
        office.settle();
        for (who, words) in [(CY, "remove c"), (BEN, "B.x 900"), (CY, "A.x 2")] {
            office.edit(who, words);
            office.people[who].is_away = late.contains(&who);
        }
        for &who in late {
            office.settle();
            office.people[who].is_away = false;
        }
        assert_eq!(office.recorded(), ["Ana's A.x 1 to Cy"], "{late:?}");
    }
}

/// One step of a cut finds that Ben's edit has left Ana's write standing. The next brings one that had displaced it by then.
/// A rejected lock may have named it in between.
#[test]
fn a_write_that_a_replay_finds_knowingly_displaced_is_not_lost() {
    for has_lock in [false, true] {
        let mut office = Office::with(&[LINK]);
        office.people[CY].is_away = true;
        office.edit(ANA, "A.x 1");
        office.settle();
        office.edit(CY, "d: C.x = A.x; C.x 5");
        if has_lock {
            let mut unaware = office.people[ANA].layout.clone();
            let lock = unaware.author(writer(3), office.now_us + 1, &request("e: A.x := 7")).unwrap().edit;
            let mut ruling = Ruling::default();
            ruling
                .verdicts
                .rejected
                .extend(lock.definitions().map(|id| Rejection::forgotten(id, "e".into())));
            office.trailing.note(&ruling);
            office.trailing.add(lock);
        }
        office.edit(ANA, "remove c");
        office.edit(BEN, "B.x 900");
        office.share();
        office.trailing.step(office.now_us, Some(Retention::ALL), &mut office.library).unwrap();
        office.people[CY].is_away = false;
        office.share();
        office.cut(Ruling::default());
        office.open.retain(|_, it| it.loser() != writer(3));
        assert_eq!(office.recorded(), NONE);
    }
}

#[test]
fn a_write_that_was_spared_is_given_up_by_the_next_edit_that_names_it() {
    let mut office = Office::with(&[LINK]);
    office.edit(ANA, "A.x 1");
    office.settle();
    office.edit(CY, "remove c");
    office.edit(BEN, "B.x 900");
    office.settle();
    office.edit(CY, "A.x 2");
    assert_eq!(office.told(), NONE);
}

#[test]
fn a_value_that_its_own_author_moves_by_an_unseen_constraint_is_lost_to_that() {
    assert_eq!(apart(&[], &[(BEN, LINK), (ANA, "A.x 100"), (ANA, "B.x 900")]), ["Ana's A.x 100 to Ben"]);
}

#[test]
fn a_value_that_only_a_correction_moves_is_lost() {
    let edits = [(ANA, "A.x 100"), (BEN, "B.x 900"), (ANA, "remove c")];
    assert_eq!(apart(&[LINK], &edits), ["Ana's A.x 100 to Ben"]);
}

#[test]
fn a_value_that_its_author_had_moved_is_not_lost_whatever_a_colleague_does() {
    assert_eq!(apart(&[LINK], &[(ANA, "A.x 100"), (ANA, "B.x 900"), (BEN, "remove c")]), NONE);
    assert_eq!(apart(&[LINK], &[(ANA, "B.x 1"), (ANA, "A.x 2"), (BEN, "remove c"), (BEN, "B.x 9")]), NONE);
    let edits = [(ANA, "B.x 1"), (BEN, "remove c"), (BEN, "d: B.x = A.x + 3"), (ANA, "A.x 9")];
    assert_eq!(apart(&[LINK], &edits), NONE);
}

#[test]
fn a_drag_has_not_seen_what_came_after_it_began() {
    let mut office = Office::with(&[]);
    office.people[BEN].sight = Some(office.people[BEN].layout.sight());
    for (who, words) in [(BEN, "A.x 5"), (ANA, "A.x 100"), (BEN, "A.x 9")] {
        office.edit(who, words);
        office.settle();
    }
    assert_eq!(office.told(), ["Ana's A.x 100 to Ben"]);
}

#[test]
fn so_an_equal_write_from_meanwhile_is_lost_to_its_next_step_as_any_other_is() {
    let mut office = Office::with(&[]);
    office.people[BEN].sight = Some(office.people[BEN].layout.sight());
    for (who, words) in [(BEN, "A.x 5"), (ANA, "A.x 5"), (BEN, "A.x 9")] {
        office.edit(who, words);
        office.settle();
    }
    assert_eq!(office.told(), ["Ana's A.x 5 to Ben"]);
}

#[test]
fn a_loss_ends_when_its_write_is_named_or_made_again_and_rests_while_it_shows() {
    let lost = || {
        let mut office = Office::with(&[]);
        office.edit(ANA, "A.x 1");
        office.people[BEN].is_away = true;
        office.settle();
        office.people[CY].is_away = true;
        office.people[BEN].is_away = false;
        office.edit(BEN, "A.x 2");
        assert_eq!(office.told(), ["Ana's A.x 1 to Ben"]);
        office
    };
    for words in ["A.x 3", "A.x 3; delete A"] {
        let mut office = lost();
        office.edit(ANA, words);
        assert_eq!(office.told(), NONE);
    }

    let mut office = lost();
    office.edit(BEN, "A.x 1");
    assert_eq!(office.told(), NONE);
    office.edit(BEN, "A.x 2");
    assert_eq!(office.told(), ["Ana's A.x 1 to Ben"]);

    let mut office = lost();
    office.edit(CY, "A.x 2");
    office.people[CY].is_away = false;
    assert_eq!(office.told(), NONE);
}

#[test]
fn a_name_counts_though_it_is_settled_before_its_write() {
    let mut office = Office::with(&[]);
    let write = office.edit(ANA, "A.x 1");
    office.people[BEN].layout.apply(&write);
    office.edit(BEN, "A.x 2");
    office.people[ANA].is_away = true;
    office.settle();
    office.people[ANA].is_away = false;
    assert_eq!(office.told(), NONE);
}

#[test]
fn all_that_a_deletion_had_not_seen_is_lost_whichever_came_first() {
    let work = [(ANA, "A.y 5"), (ANA, "d: C.h = A.h + 1"), (ANA, "k? A.w >= 0")];
    let told = ["Ana's A.y 5 to Ben", "Ana's C.h = A.h + 1 with A to Ben", "Ana's A.w >= 0 with A to Ben"];
    assert_eq!(apart(&[LINK], &[&work[..], &[(BEN, "delete A")]].concat()), told);
    assert_eq!(apart(&[LINK], &[&[(BEN, "delete A")], &work[..]].concat()), told);
    let taken_back = [(BEN, "delete A"), (ANA, "d: C.h = A.h + 1"), (ANA, "remove d")];
    assert_eq!(apart(&[], &taken_back), NONE);
    assert_eq!(apart(&[], &[(BEN, "delete A"), (ANA, "k? A.w >= 0; delete A")]), NONE);
}

#[test]
fn a_grave_and_its_entries_bring_everything_back() {
    let mut office = Office::with(&[LINK, "k? A.w >= 0"]);
    for (who, words) in [(ANA, "B.x 70"), (BEN, "delete A"), (ANA, "A.y 5"), (ANA, "d: C.h = A.h + 1")] {
        office.edit(who, words);
    }
    assert_eq!(office.told().len(), 2);
    let [grave] = &office.graves[..] else { panic!("one grave") };
    let pieces = Vec::from_iter(grave.pieces.iter().chain(office.open.values().filter_map(Entry::piece)));
    let mut requests = office.people[BEN].layout.restore(writer(BEN), &pieces).requests;
    requests.extend(office.open.keys().map(|&key| Request::Close { key, closing: Closing::Restored }));
    office.ask(BEN, &Request::Batch(requests));
    assert_eq!(office.told(), NONE);
    let layout = office.trailing.layout();
    let mm = |name| layout.get(name).unwrap();
    assert_eq!(["A.x", "A.y", "B.x"].map(mm), [20_000, 5_000, 70_000].map(Value::Number));
    assert_eq!((layout.constraint_count(), layout.check_count()), (2, 1));
}

#[test]
fn a_grave_says_how_an_old_fittings_pipe_ran_from_level_8() {
    for is_at_level_7 in [false, true] {
        let mut office = Office::with(&["A.dx 5"]);
        let values = vec![("x2".into(), Value::Number(1_000_000))];
        office.ask(ANA, &Request::Create { shape: "P".into(), kind: "pipe".into(), values });
        office.edit(ANA, "c: A.x := P.x1 + P.x2 + A.dx");
        office.edit(ANA, "delete A");
        office.share();
        if is_at_level_7 {
            office.trailing.settle_as_at_level_7();
        }
        office.cut(Ruling::default());
        assert_eq!(office.graves[0].pieces.iter().next().unwrap().way_of_its_pipe().is_none(), is_at_level_7);
    }
}

#[test]
fn a_lost_emptying_is_recorded_as_one_from_level_8() {
    for (is_at_level_7, lost) in [(false, Value::Absent), (true, Value::Number(0))] {
        let mut office = Office::with(&["A.dn 50"]);
        office.ask(ANA, &Request::Set { values: vec![("A.dn".into(), Value::Absent)] });
        office.edit(BEN, "A.dn 65");
        office.share();
        if is_at_level_7 {
            office.trailing.settle_as_at_level_7();
        }
        office.cut(Ruling::default());
        let works = Vec::from_iter(office.open.values().map(|it| &it.work));
        assert!(matches!(works[..], [Work::Write { value, .. }] if *value == lost), "{works:?}");
    }
}

#[test]
fn a_rejection_has_its_equation() {
    let edits = [(ANA, LINK), (BEN, "d: B.x = A.x + 60")];
    assert_eq!(apart(&[], &edits), ["Ben's B.x = A.x + 60 as a cycle"]);
}

#[test]
fn the_later_of_two_with_one_id_is_told_its_new_one() {
    let edits = [(ANA, "make V; c: A.x = B.x; k? A.w >= 0"), (BEN, "make V; c: A.y = B.y; k? B.w >= 0")];
    assert_eq!(
        apart(&[], &edits),
        ["Ben's Shape V to Ana", "Ben's Constraint c to Ana", "Ben's Check k to Ana"]
    );
}

#[test]
fn a_provisional_entry_may_be_dismissed_before_it_is_recorded() {
    let mut office = Office::with(&[]);
    office.edit(ANA, "A.x 1");
    let theirs = office.edit(BEN, "A.x 2");
    let Person { layout, provisional, .. } = &mut office.people[ANA];
    layout.apply(&theirs);
    provisional.note(&theirs);
    layout.solve();
    let [Change::Found(entry)] = &provisional.look(layout, 10)[..] else { panic!("one entry") };
    assert_eq!(entry.key().to_string().parse(), Ok(entry.key()));
    office.ask(ANA, &Request::Close { key: entry.key(), closing: Closing::DismissedByLoser });
    assert_eq!(office.told(), NONE);
    assert!(matches!(office.rows[..], [Row::Lost(_), .., Row::Closed { by, .. }] if by == writer(ANA)));
}

#[test]
fn a_write_from_beyond_the_reach_is_not_sure() {
    let mut office = Office { forgets: true, ..Office::with(&[]) };
    office.edit(ANA, "A.x 1");
    office.people[ANA].is_away = true;
    office.edit(BEN, "A.x 2");
    office.settle();
    office.people[ANA].is_away = false;
    assert_eq!(office.told(), ["Ana's A.x 1 to Ben"]);
    assert!(office.open.values().all(|entry| !entry.sure));
}

#[test]
fn edits_of_an_older_release_cause_no_false_entry() {
    let mut office = Office::with(&[LINK]);
    for (who, words) in [(ANA, "move A B"), (BEN, "B.x 7"), (ANA, "k? C.w >= 0; C.x 1"), (BEN, "delete C")] {
        office.edit(who, words);
        office.edits.last_mut().unwrap().0.ops.retain(|op| !matches!(op, Op::Names(_)));
        assert_eq!(office.recorded(), NONE);
    }
    office.edit(CY, "A.x 3");
    assert_eq!((office.recorded().len(), office.graves.len()), (0, 1));
}

#[test]
fn a_cut_that_an_older_release_made_has_no_rows() {
    let mut office = Office::with(&[]);
    office.trailing.set_watching(false);
    for (who, words) in [(ANA, "A.x 1"), (BEN, "A.x 2"), (BEN, "delete C")] {
        office.edit(who, words);
    }
    office.settle();
    assert_eq!(office.rows, []);
    office.trailing.set_watching(true);
    assert_eq!(office.recorded(), NONE);
}

#[test]
fn only_the_step_that_takes_over_from_a_colleague_names_anything() {
    let mut office = Office::with(&[LINK, "d: C.x = B.x + 50"]);
    office.edit(ANA, "A.x 1; A.y 1");
    office.settle();
    let extra_bytes = |edit: Edit| {
        let ops = edit.ops.iter().filter(|op| !matches!(op, Op::Names(_))).cloned().collect();
        edit.encode().len() - Edit { ops, ..edit }.encode().len()
    };
    let steps = ["A.x 2; A.y 2", "A.x 3; A.y 3", "move A B C", "move A B C"];
    assert_eq!(steps.map(|words| extra_bytes(office.edit(BEN, words))), [7, 2, 6, 6]);
}

#[test]
fn a_look_keeps_to_its_budget_and_finds_the_newest_loss_first_and_the_oldest_in_the_end() {
    let shapes = Vec::from_iter((0..200).map(|at| format!("make S{at}")));
    let mut office = Office::with(&[&shapes.join("; ")]);
    (0..200).for_each(|at| drop(office.edit(ANA, &format!("S{at}.x 1"))));
    let theirs = office.edit(BEN, "S0.x 2; S199.x 2");
    let Person { layout, provisional, .. } = &mut office.people[ANA];
    layout.apply(&theirs);
    provisional.note(&theirs);
    layout.solve();
    let mut found = Vec::new();
    while provisional.is_due() {
        let before = provisional.work();
        found.push(provisional.look(layout, 20).len());
        assert!(provisional.work() - before <= 20);
    }
    assert_eq!((found[0], found.iter().sum::<usize>()), (1, 2));
}

#[test]
fn after_a_snapshot_only_unsaved_work_is_told_provisionally() {
    let mut office = Office::with(&[]);
    office.edit(ANA, "A.x 1");
    office.settle();
    office.people[ANA].is_away = true;
    let unsaved = office.edit(ANA, "B.x 1");
    office.edit(BEN, "A.x 2; B.x 2");
    office.settle();
    let mut layout = Layout::load(&office.people[BEN].layout.snapshot()).unwrap();
    layout.apply(&unsaved);
    layout.solve();
    let provisional = &mut office.people[ANA].provisional;
    provisional.skip(&layout, unsaved.time);
    provisional.look(&mut layout, 10);
    assert_eq!(Vec::from_iter(provisional.entries().map(describe)), ["Ana's B.x 1 to Ben"]);
}

#[test]
fn no_ruling_shows_that_a_copy_had_either_side_of_a_fork() {
    for is_settled_first in [false, true] {
        let mut office = Office::with(&[]);
        let clone = office.people[ANA].layout.clone().author(writer(ANA), 2_500, &request("A.x 5")).unwrap();
        office.edit(ANA, "B.x 7");
        if is_settled_first {
            office.trailing.add(clone.edit.clone());
            office.cut(Ruling::default());
        }
        office.settle();
        office.trailing.add(clone.edit);
        office.settle();
        assert_eq!(office.people[BEN].layout.get("A.x"), Some(Value::Number(0)));
        office.edit(BEN, "A.x 5");
        office.edit(BEN, "A.x 9");
        assert_eq!(office.recorded().len(), 1, "{is_settled_first}");
    }
}

#[test]
fn a_write_that_was_cut_at_level_7_is_not_given_up_by_one_who_lacked_that_ruling() {
    let mut office = Office::default();
    for (who, words) in [(CY, "make A"), (ANA, "A.x 5")] {
        office.edit(who, words);
        office.share();
        office.trailing.settle_as_at_level_7();
        office.cut(Ruling::default());
        office.people[BEN].is_away = true;
    }
    office.edit(BEN, "A.x 5");
    office.edit(BEN, "A.x 9");
    office.people[BEN].is_away = false;
    assert_eq!(office.recorded().len(), 1);
}

#[test]
fn a_write_is_lost_to_a_deleter_who_had_its_cut_and_not_the_corrections_that_show_it() {
    let mut office = Office::with(&["c: A.x := 9"]);
    let edits = [(ANA, "remove c"), (ANA, "A.x 5"), (CY, "remove c")].map(|it| office.edit(it.0, it.1));
    office.people[BEN].is_away = true;
    office.settle();
    let ben = &mut office.people[BEN];
    edits.iter().for_each(|edit| _ = ben.layout.apply(edit));
    ben.layout.solve();
    (ben.rulings, ben.is_away) = (office.rulings.len(), false);
    let shown = [&ben.layout, office.trailing.layout()].map(|it| it.get("A.x"));
    assert_eq!(shown, [9_000, 5_000].map(|it| Some(Value::Number(it))));
    office.edit(BEN, "delete A");
    assert_eq!(office.recorded().len(), 1);
}

/// Ana's A.x 5 is displaced through a tie by somebody's B.x 7.
fn with_a_write_displaced_through_a_tie(by: usize, forgets: bool) -> Office {
    let mut office = Office { forgets, ..Office::with(&["c: B.x = A.x"]) };
    office.people[CY].is_away = true;
    for (who, words) in [(ANA, "A.x 5"), (by, "B.x 7")] {
        office.edit(who, words);
        office.settle();
    }
    office
}

/// Only a fork or a rebase has a constraint rejected once it is settled.
fn reject_the_tie(office: &mut Office) {
    let (id, mut ruling) = (office.arbiter.constraint("c").unwrap().id(), Ruling::default());
    ruling.verdicts.rejected.push(Rejection::forgotten(id, "c".into()));
    office.trailing.note(&ruling);
    office.trailing = Trailing::load(&office.trailing.checkpoint()).unwrap();
    office.cut(ruling);
}

fn is_ana_told(office: &mut Office) -> bool {
    office.people[CY].is_away = false;
    office.settle();
    office.open.values().any(|it| it.loser() == writer(ANA))
}

#[test]
fn a_name_that_rested_on_a_tie_stops_counting_if_that_is_rejected_after_it_was_settled() {
    for (by, forgets) in [(BEN, false), (BEN, true), (ANA, false), (ANA, true)] {
        let mut office = with_a_write_displaced_through_a_tie(by, forgets);
        reject_the_tie(&mut office);
        assert_eq!(office.trailing.layout().get("A.x"), Some(Value::Number(5_000)));
        office.edit(CY, "A.x 9");
        assert_eq!(is_ana_told(&mut office), by == BEN, "{by} {forgets}");
    }
}

#[test]
fn so_it_does_if_the_write_had_been_overwritten_by_then() {
    let mut office = with_a_write_displaced_through_a_tie(BEN, false);
    office.edit(CY, "A.x 9");
    assert!(!is_ana_told(&mut office));
    reject_the_tie(&mut office);
    assert!(is_ana_told(&mut office));
}

#[test]
#[should_panic(expected = "she is not told")]
fn and_even_if_the_name_has_left_the_stored_past() {
    let mut office = with_a_write_displaced_through_a_tie(BEN, true);
    office.edit(CY, "A.x 9");
    office.people[CY].is_away = false;
    office.settle();
    reject_the_tie(&mut office);
    assert!(is_ana_told(&mut office), "she is not told");
}

#[test]
fn a_write_that_shows_again_is_not_lost_to_one_who_sees_it() {
    for forgets in [false, true] {
        let mut office = with_a_write_displaced_through_a_tie(BEN, forgets);
        reject_the_tie(&mut office);
        office.edit(BEN, "A.x 9");
        assert!(!is_ana_told(&mut office));
    }
}
