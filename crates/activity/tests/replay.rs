//! Every answer is held to whole layouts, compared before and after each step.

mod blame;
mod following;
#[path = "../../layout/tests/support/mod.rs"]
mod support;
mod take_back;

use std::collections::{BTreeMap, BTreeSet};

use loft_activity::{Catalogue, Change, ChangeId, Cursor, Error, Past, Question};
use loft_authoring::Authoring;
use loft_formats::parse_edit;
use loft_layout::{Edit, Field, Gesture, Id, Layout, Request, Role, Ruling, Value, Writer};
use loft_record::{Forecast, Record, Terms};
use loft_settlement::{Library, Retention, Trailing};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use self::support::{random_request, seeds, seeds_with_types};

/// Volumes, and how many have been read.
#[derive(Default)]
struct Shelf(BTreeMap<String, Vec<u8>>, usize);

impl Library for Shelf {
    fn read(&mut self, name: &str) -> std::io::Result<Vec<u8>> {
        self.1 += 1;
        self.0.read(name)
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> std::io::Result<()> {
        self.0.write(name, contents)
    }
}

struct Yard {
    live: Layout,
    trailing: Trailing,
    record: Record,
    shelf: Shelf,
    catalogue: Catalogue,
    terms: Terms,
    now_us: u64,
    /// While a site is cut off, this takes the edits in place of the trailing copy.
    forecast: Option<Forecast>,
    is_at_level_7: bool,
}

impl Yard {
    fn new() -> Self {
        let (live, trailing, record, shelf, catalogue, now_us) = Default::default();
        let terms = Terms { forgotten_us: 0, budget_bytes: 1 << 30, changes_bytes: 1 << 30, run_bytes: 500 };
        Self { live, trailing, record, shelf, catalogue, terms, now_us, forecast: None, is_at_level_7: false }
    }

    fn tick(&mut self) -> u64 {
        self.now_us += 100;
        self.now_us
    }

    fn edit(&mut self, writer: u64, request: &Request) -> Option<ChangeId> {
        let now_us = self.tick();
        let edit = self.live.author(Writer::from_random(writer), now_us, request).ok()?.edit;
        let id = ChangeId(edit.priority());
        self.add(edit);
        Some(id)
    }

    fn play(&mut self, writer: u64, json: &str) -> ChangeId {
        self.edit(writer, &parse_edit(json).unwrap()).inspect(|_| self.cut()).unwrap()
    }

    fn take(&mut self, edit: Edit) {
        self.live.apply(&edit);
        self.live.solve();
        self.add(edit);
    }

    fn add(&mut self, edit: Edit) {
        match &mut self.forecast {
            Some(forecast) => forecast.add(edit, false),
            None => self.trailing.add(edit),
        }
    }

    fn stop_settling(&mut self) {
        self.forecast = Some(Forecast::new(&self.trailing, &self.record));
    }

    fn cut(&mut self) {
        let ruling = Ruling { verdicts: self.live.judge(&[]).unwrap(), ..Ruling::default() };
        self.live.apply_ruling(&ruling);
        if let Some(forecast) = &mut self.forecast {
            forecast.note(&ruling);
            self.now_us += 500_000;
            self.live.solve();
            return forecast.advance(&mut self.shelf).unwrap();
        }
        self.trailing.note(&ruling);
        if self.is_at_level_7 {
            self.trailing.settle_as_at_level_7();
        }
        let retention = Retention { total_bytes: 1 << 30, volume_bytes: 1 << 20 };
        let times_us = self.trailing.bound()..self.tick();
        let settled = self.trailing.cut(times_us.end, Some(retention), &mut self.shelf).unwrap();
        self.record
            .write(settled.rows, self.trailing.layout(), times_us, self.terms, &mut self.shelf)
            .unwrap();
        self.live.apply_ruling(&Ruling { corrections: settled.corrections, ..Ruling::default() });
        self.live.solve();
        self.catalogue.follow(&self.record.changes(), &mut self.shelf).unwrap();
    }

    fn ask<T>(&mut self, question: impl FnOnce(&mut Past) -> T) -> T {
        let outset = match self.forecast.clone() {
            Some(forecast) => forecast.finish(&mut self.shelf).unwrap(),
            None => (self.trailing.layout().clone(), self.record.changes()),
        };
        let settled = &mut || Ok(outset.clone());
        question(&mut Past { settled, library: &mut self.shelf, catalogue: &self.catalogue })
    }

    /// Every page of an answer.
    fn list(&mut self, mut question: Question) -> Vec<Change> {
        let mut changes = Vec::new();
        loop {
            let page = self.ask(|past| past.list(&question)).unwrap();
            changes.extend(page.changes);
            let Some(next) = page.next else { return changes };
            question.before = Some(next.to_string().parse().unwrap());
        }
    }

    fn changes_to(&mut self, shape: &str) -> Vec<Change> {
        self.list(Question { shape: Some(shape.into()), ..Question::newest(7) })
    }

    fn state(&self) -> State {
        let layout = if self.forecast.is_some() { &self.live } else { self.trailing.layout() };
        let shapes = layout.shapes().map(|shape| {
            let values = shape.attributes().map(|it| (it.field().clone(), it.value()));
            (shape.id(), (shape.name().into(), values.collect()))
        });
        let ties = layout.raw().constraints().map(|it| layout.raw().constraint_id(it));
        State { shapes: shapes.collect(), ties: ties.chain(layout.checks().map(|it| it.id())).collect() }
    }
}

type Values = BTreeMap<Field, Value>;

#[derive(Default)]
struct State {
    shapes: BTreeMap<Id, (String, Values)>,
    ties: BTreeSet<Id>,
}

impl State {
    /// The shapes that differ, and how many were moved, altered, created and deleted, and ties defined and removed.
    fn since(&self, before: &Self) -> (BTreeSet<Id>, [usize; 6]) {
        let all = self.shapes.keys().chain(before.shapes.keys()).copied();
        let values = |id| [self, before].map(|state| state.shapes.get(&id).map(|it| &it.1));
        let differing = BTreeSet::from_iter(all.filter(|&id| values(id)[0] != values(id)[1]));
        let mut counts = [0; 6];
        for &id in &differing {
            match values(id) {
                [Some(a), Some(b)] => {
                    let lengths =
                        ["box", "pipe"].into_iter().flat_map(Field::standard).filter(|it| !it.is_text());
                    counts[0] += usize::from(lengths.into_iter().any(|it| a.get(it) != b.get(it)));
                    counts[1] += 1;
                }
                [now, _] => counts[2 + usize::from(now.is_none())] += 1,
            }
        }
        (counts[4], counts[5]) = ((&self.ties - &before.ties).len(), (&before.ties - &self.ties).len());
        (differing, counts)
    }

    fn by_name(self) -> BTreeMap<String, Values> {
        self.shapes.into_values().collect()
    }
}

fn counted(changes: &[Change]) -> Vec<(ChangeId, [usize; 6])> {
    let counts = |Change { id, summary: it, .. }: &Change| {
        (*id, [it.moved, it.altered, it.created, it.deleted, it.defined, it.removed])
    };
    changes.iter().map(counts).collect()
}

fn ids(changes: &[Change]) -> Vec<ChangeId> {
    changes.iter().map(|it| it.id).collect()
}

#[test]
fn every_list_is_what_comparing_whole_layouts_gives() {
    for (seed, random_request) in seeds_with_types(180) {
        let (mut random, mut yard, mut truth) = (ChaCha8Rng::seed_from_u64(seed), Yard::new(), Vec::new());
        let mut placed = BTreeSet::new();
        let is_placed = |values: &Values| matches!(values.get(&Field::X), Some(Value::Number(1..)));
        for number in 0..70 {
            if seed % 3 == 0 && u64::from(number) == seed % 70 {
                yard.stop_settling();
            }
            let (before, writer, mut first) = (yard.state(), random.random_range(1..4), None);
            for _ in 0..random.random_range(1..4) {
                let request = random_request(&yard.live, &mut random, 0);
                first = first.or(yard.edit(writer, &request.in_gesture(Gesture { number, role: Role::Do })));
                if random.random_ratio(1, 3) {
                    yard.cut();
                }
            }
            yard.cut();
            let (shapes, counts) = yard.state().since(&before);
            truth.extend(first.filter(|_| counts != [0; 6]).map(|id| (id, shapes, counts)));
        }
        let expected = |is_wanted: &dyn Fn(ChangeId, &BTreeSet<Id>) -> bool| {
            Vec::from_iter(truth.iter().rev().filter(|it| is_wanted(it.0, &it.1)).map(|it| (it.0, it.2)))
        };
        assert_eq!(counted(&yard.list(Question::newest(9))), expected(&|_, _| true));
        let is_by = |writer| writer == Writer::from_random(2).get();
        let own = yard.list(Question { is_by: Some(Box::new(is_by)), ..Question::newest(5) });
        assert_eq!(counted(&own), expected(&|id, _| is_by(id.0.writer_number())));
        let since_us = truth[truth.len() / 2].0.0.time();
        let recent = yard.list(Question { since_us, ..Question::newest(100) });
        assert_eq!(counted(&recent), expected(&|id, _| id.0.time() >= since_us));
        for change in recent {
            assert_eq!(yard.ask(|past| past.effect_of(change.id)).unwrap().summary(), change.summary);
        }
        for (shape, (name, values)) in yard.state().shapes {
            placed.extend(is_placed(&values).then_some(shape));
            assert_eq!(counted(&yard.changes_to(&name)), expected(&|_, it| it.contains(&shape)), "{name}");
        }
        let here = counted(&yard.list(Question { place: "x > 0".parse().ok(), ..Question::newest(9) }));
        assert!(expected(&|_, it| !it.is_disjoint(&placed)).iter().all(|it| here.contains(it)));
        assert!(here.iter().all(|it| expected(&|_, _| true).contains(it)));
    }
}

/// Gestures overlap, and a laptop's edits miss their cuts.
#[test]
fn a_follower_misses_nothing_and_a_shapes_changes_add_up_to_where_it_is() {
    let mut overdue = 0;
    for (seed, random_request) in seeds_with_types(120) {
        let (mut random, mut yard) = (ChaCha8Rng::seed_from_u64(seed), Yard::new());
        let (mut laptop, mut unsent, mut numbers) = (Layout::new(), Vec::new(), [0; 4]);
        let (mut cursor, mut mirror, mut events) = (Cursor::default(), BTreeMap::new(), Vec::new());
        for _ in 0..160 {
            let writer = random.random_range(0..4);
            numbers[writer] += u32::from(random.random_ratio(1, 2));
            let request = random_request(if writer == 0 { &laptop } else { &yard.live }, &mut random, 0);
            let request = request.in_gesture(Gesture { number: numbers[writer], role: Role::Do });
            match writer {
                0 => unsent
                    .extend(laptop.author(Writer::from_random(9), yard.tick(), &request).map(|it| it.edit)),
                _ => _ = yard.edit(writer as u64, &request),
            }
            if random.random_ratio(1, 20) {
                overdue += unsent.iter().filter(|edit| edit.time <= yard.trailing.bound()).count();
                unsent.drain(..).for_each(|edit| yard.take(edit));
                yard.cut();
                laptop = yard.live.clone();
            } else if random.random_ratio(1, 3) {
                yard.cut();
            }
            let (now, mut has_more) = (yard.state().by_name(), true);
            while has_more {
                let page = yard.ask(|past| past.feed(cursor, random.random_range(1..6))).unwrap();
                mirror.retain(|name, _| !page.shapes.contains(name));
                mirror.extend(
                    page.shapes.into_iter().filter_map(|it| Some((it.clone(), now.get(&it)?.clone()))),
                );
                events.extend(page.events);
                (cursor, has_more) = (page.cursor.to_string().parse().unwrap(), page.has_more);
            }
            assert_eq!(mirror, now);
        }
        let at_once = yard.ask(|past| past.feed(Cursor::default(), 10_000)).unwrap().events;
        at_once.iter().rev().zip(events.iter().rev()).for_each(|(late, early)| assert_eq!(late, early));
        assert_eq!(at_once.len(), events.len());

        let all = yard.list(Question::newest(1_000));
        assert_eq!(yard.list(Question::newest(3)), all);
        let effect = |it: &Change| yard.ask(|past| past.rewind()?.effect_of(it.id)).unwrap();
        let effects = Vec::from_iter(all.iter().map(effect));
        let lasts = yard.ask(|past| {
            let (mut rewind, mut lasts) = (past.rewind().unwrap(), BTreeMap::new());
            while let Some(step) = rewind.next_step().unwrap() {
                for shape in rewind.measure(&step).shapes() {
                    lasts.entry((ChangeId::of(&step), shape)).or_insert(step.row.edit);
                }
            }
            lasts
        });
        for (shape, (name, _)) in yard.state().shapes {
            let own = all.iter().zip(&effects).filter(|it| it.1.shapes().any(|it| it == shape));
            let (mut own, mut listed) = (Vec::from_iter(own.map(|it| it.0.clone())), yard.changes_to(&name));
            assert!(listed.is_sorted_by(|a, b| a.last_edit > b.last_edit));
            [&mut own, &mut listed].into_iter().for_each(|changes| changes.sort_by_key(|it| it.id));
            assert_eq!(counted(&listed), counted(&own), "{name}");
            // Its place goes by its last edit that bears on the shape, which is no earlier than the last that changed it.
            for (listed, whole) in listed.iter().zip(own) {
                let changed = lasts.get(&(whole.id, shape)).copied().unwrap_or(whole.id.0);
                assert!((changed..=whole.last_edit).contains(&listed.last_edit), "{name} {}", whole.id);
            }
        }
    }
    assert!(overdue > 0);
}

fn two_boxes() -> Yard {
    let mut yard = Yard::new();
    yard.play(1, r#"{"op":"create","shape":"A","kind":"box","w":100}"#);
    yard.play(1, r#"{"op":"create","shape":"B","kind":"box","x":150}"#);
    yard.play(1, r#"{"op":"define","constraint":"c","eq":"B.x = A.right + 50"}"#);
    yard
}

#[test]
fn a_width_upstream_and_a_drag_before_a_nudge_are_named() {
    let mut yard = two_boxes();
    let width = yard.play(2, r#"{"op":"set","values":{"A.w":130}}"#);
    let drag = yard.play(3, r#"{"op":"move","shapes":["A"],"dx":450,"dy":0}"#);
    yard.play(3, r#"{"op":"set","values":{"A.y":7}}"#);
    let nudge = yard.play(2, r#"{"op":"move","shapes":["B"],"dx":5,"dy":0}"#);
    let changes = yard.changes_to("B");
    let told = Vec::from_iter(changes[..3].iter().map(|it| (it.id, it.summary.moved, it.shifts[0].distance)));
    assert_eq!(told, [(nudge, 2, 5_000), (drag, 2, 450_000), (width, 2, 30_000)]);
    assert_eq!(changes.len(), 4);
}

#[test]
fn an_overdue_write_that_is_outranked_is_named_for_what_it_moved_through_a_keep() {
    let mut yard = two_boxes();
    let set = parse_edit(r#"{"op":"set","values":{"A.x":40}}"#).unwrap();
    let late = yard.live.clone().author(Writer::from_random(9), yard.tick(), &set).unwrap().edit;
    yard.play(1, r#"{"op":"remove","constraint":"c"}"#);
    yard.play(1, r#"{"op":"set","values":{"A.x":1}}"#);
    let cursor = Cursor::at_end(&yard.record.changes());
    yard.take(late.clone());
    yard.cut();
    assert_eq!(yard.changes_to("B")[0].id, ChangeId(late.priority()));
    assert_eq!(yard.ask(|past| past.feed(cursor, 10)).unwrap().shapes, ["B".into()].into());
}

#[test]
fn a_deleted_shape_is_found_by_its_id_and_one_that_never_was_is_not() {
    let mut yard = two_boxes();
    let drag = yard.play(2, r#"{"op":"set","values":{"A.x":1}}"#);
    let deletion = yard.play(3, r#"{"op":"delete","shape":"B"}"#);
    assert_eq!(ids(&yard.changes_to("B")[..2]), [deletion, drag]);
    let there = yard.list(Question { place: "x > 100".parse().ok(), ..Question::newest(2) });
    assert_eq!(ids(&there[..2]), [deletion, drag]);
    let unknown = yard.ask(|past| past.list(&Question { shape: Some("C".into()), ..Question::newest(1) }));
    assert!(matches!(unknown, Err(Error::UnknownShape(_))));
}

#[test]
fn a_drag_is_one_change_and_a_cancelled_one_is_none() {
    let mut yard = two_boxes();
    let before = yard.list(Question::newest(9)).len();
    for (number, x, role) in
        (1..30).map(|x| (1, x, Role::Do)).chain([(2, 90, Role::Do), (2, 29, Role::Cancel)])
    {
        let set = Request::Set { values: vec![("A.x".into(), Value::Number(x))] };
        yard.edit(2, &set.in_gesture(Gesture { number, role })).unwrap();
        yard.cut();
    }
    assert_eq!(yard.list(Question::newest(9)).len(), before + 1);
    assert_eq!(yard.changes_to("B")[0].shifts[0].distance, 29);
}

#[test]
fn a_drag_is_not_blamed_for_what_a_colleague_moved_meanwhile_within_its_reach() {
    let mut yard = two_boxes();
    for name in ["C", "D"] {
        yard.play(1, &format!(r#"{{"op":"create","shape":"{name}","kind":"box"}}"#));
        yard.play(1, &format!(r#"{{"op":"define","constraint":"{name}","eq":"{name}.x := max(B.x, A.h)"}}"#));
    }
    let frame = |x| {
        format!(
            r#"{{"op":"batch","edits":[{{"op":"set","values":{{"A.x":{x}}}}},{{"op":"gesture","gesture":1}}]}}"#
        )
    };
    yard.play(3, r#"{"op":"set","values":{"A.h":900}}"#);
    let drag = yard.play(2, &frame(1));
    yard.play(3, r#"{"op":"set","values":{"A.h":950}}"#);
    yard.play(2, &frame(2));
    assert_eq!(yard.ask(|past| past.effect_of(drag)).unwrap().summary().moved, 2);
}

#[test]
fn a_question_about_one_shape_reads_no_volume_of_work_elsewhere() {
    let mut yard = two_boxes();
    yard.play(2, r#"{"op":"create","shape":"C","kind":"box"}"#);
    (1..500).for_each(|x| _ = yard.play(2, &format!(r#"{{"op":"set","values":{{"C.x":{x}}}}}"#)));
    yard.shelf.1 = 0;
    assert_eq!(yard.changes_to("B").len(), 1);
    assert!(yard.record.volumes().count() > 50 && yard.shelf.1 <= 2, "{}", yard.shelf.1);
}

#[test]
#[should_panic(expected = "volumes were read")]
fn nor_does_one_about_a_shape_that_was_once_tied_to_that_work() {
    let mut yard = two_boxes();
    yard.play(2, r#"{"op":"remove","constraint":"c"}"#);
    (1..500).for_each(|x| _ = yard.play(2, &format!(r#"{{"op":"set","values":{{"A.x":{x}}}}}"#)));
    yard.shelf.1 = 0;
    yard.changes_to("B");
    assert!(yard.shelf.1 <= 10, "{} volumes were read", yard.shelf.1);
}

#[test]
fn a_cursor_is_refused_once_what_follows_it_is_not_all_kept() {
    let at_end = |yard: &Yard| Cursor::at_end(&yard.record.changes());
    let is_refused =
        |yard: &mut Yard, cursor| matches!(yard.ask(|past| past.feed(cursor, 1)), Err(Error::Gap));
    let work = |yard: &mut Yard| {
        (1..40).for_each(|x| _ = yard.play(2, &format!(r#"{{"op":"set","values":{{"A.x":{x}}}}}"#)))
    };

    let mut yard = two_boxes();
    let (cursor, backup) = (at_end(&yard), yard.record.clone());
    work(&mut yard);
    assert!(!is_refused(&mut yard, cursor));
    let after_backup = at_end(&yard);
    yard.terms.changes_bytes = 300;
    work(&mut yard);
    assert!(is_refused(&mut yard, cursor), "for lack of room");
    assert!(yard.ask(|past| past.list(&Question::newest(100))).unwrap().forgotten_us.is_some());

    let cursor = at_end(&yard);
    yard.record.skip_to(yard.trailing.bound());
    let after_rebase = at_end(&yard);
    assert!(is_refused(&mut yard, cursor) && !is_refused(&mut yard, after_rebase), "after a rebase");

    (yard.record, yard.terms.changes_bytes) = (backup, 1 << 30);
    work(&mut yard);
    work(&mut yard);
    assert!(is_refused(&mut yard, after_backup), "after a restore");
}

#[test]
fn a_freeze_that_puts_unseen_work_back_changes_those_shapes_and_its_thaw_changes_none() {
    let mut yard = two_boxes();
    let (mut laptop, time_us) = (yard.live.clone(), yard.tick());
    let sign = loft_layout::Sign { name: "block".into(), owner: "ann".into(), note: String::new() };
    let freeze = Request::Freeze { sign: sign.into(), shapes: vec!["A".into()] };
    let freeze = laptop.author(Writer::from_random(3), time_us, &freeze).unwrap().edit;
    let work = yard.play(2, r#"{"op":"set","values":{"B.x":900,"A.paint":"red"}}"#);
    let (cursor, frozen) = (Cursor::at_end(&yard.record.changes()), ChangeId(freeze.priority()));
    yard.take(freeze);
    yard.cut();
    yard.edit(4, &Request::Thaw { freeze: "block".into() }).unwrap();
    yard.cut();
    assert!(yard.ask(|past| past.rewind().unwrap().next_step().unwrap().unwrap().row.only_thaws()));
    assert_eq!(Vec::from_iter(yard.ask(|past| past.feed(cursor, 9)).unwrap().shapes), ["A", "B"]);
    let changes = yard.changes_to("A");
    assert_eq!((&ids(&changes)[..2], changes[1].shifts.len()), (&[work, frozen][..], 2));
}

fn freeze(name: &str, shape: &str) -> Request {
    let sign = loft_layout::Sign { name: name.into(), owner: "ann".into(), note: String::new() };
    Request::Freeze { sign: sign.into(), shapes: vec![shape.into()] }
}

fn words(changes: &[Change]) -> Vec<String> {
    changes.iter().map(|it| it.summary.words(it.role)).collect()
}

#[test]
fn whoever_froze_mended_or_thawed_a_block_is_listed_there() {
    let mut yard = two_boxes();
    yard.play(1, r#"{"op":"create","shape":"C","kind":"box"}"#);
    let (mut laptop, since_us) = (yard.live.clone(), yard.now_us);
    let froze = yard.edit(2, &freeze("aft", "C")).inspect(|_| yard.cut()).unwrap();
    let unseen = laptop.author(Writer::from_random(3), yard.tick(), &Request::Delete { shape: "C".into() });
    yard.take(unseen.unwrap().edit);
    yard.cut();
    yard.play(4, r#"{"op":"mend","freeze":"aft"}"#);
    let thawed = yard.play(5, r#"{"op":"thaw","freeze":"aft"}"#);
    let all = ["thawed aft", "mended aft; created C", "deleted C", "froze aft"];
    for (place, expected) in [(None, &all[..]), (Some("id = \"C\""), &all), (Some("id = \"A\""), &[])] {
        let question =
            Question { place: place.map(|it| it.parse().unwrap()), since_us, ..Question::newest(9) };
        assert_eq!(words(&yard.list(question)), expected);
    }
    let is_by = |writer| writer == Writer::from_random(5).get();
    assert_eq!(ids(&yard.list(Question { is_by: Some(Box::new(is_by)), ..Question::newest(9) })), [thawed]);
    let plan = yard.ask(|past| past.take_back(froze)).unwrap().plan(&yard.live, None, |_| String::new());
    assert_eq!((plan.requests.len(), plan.questions.len()), (0, 1));
}

#[test]
fn a_thaw_is_not_forecast_until_it_has_its_verdict() {
    let mut yard = two_boxes();
    yard.edit(2, &freeze("aft", "A")).inspect(|_| yard.cut());
    yard.stop_settling();
    yard.edit(2, &Request::Thaw { freeze: "aft".into() }).unwrap();
    let newest = |yard: &mut Yard| {
        let changes = yard.list(Question::newest(9));
        (words(&changes).remove(0), changes[0].summary.is_provisional)
    };
    assert_eq!(newest(&mut yard), ("froze aft".into(), false));
    yard.cut();
    assert_eq!(newest(&mut yard), ("thawed aft".into(), true));
}

#[test]
fn a_long_forecast_keeps_its_volumes_to_itself_and_takes_an_overdue_edit() {
    let mut yard = two_boxes();
    let (mut laptop, since_us, volumes) = (yard.live.clone(), yard.tick(), yard.shelf.0.len());
    yard.stop_settling();
    for number in 0..600 {
        yard.play(2, &format!(r#"{{"op":"set","values":{{"A.label":"{number:16000}"}}}}"#));
    }
    let late = parse_edit(r#"{"op":"delete","shape":"B"}"#).unwrap();
    yard.take(laptop.author(Writer::from_random(3), since_us, &late).unwrap().edit);
    let changes = yard.list(Question { since_us, ..Question::newest(1_000) });
    assert!(changes.iter().all(|it| it.summary.is_provisional));
    assert_eq!((changes.len(), changes[600].summary.deleted, yard.shelf.0.len()), (601, 1, volumes));
}
