//! A history, fed with real edits.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use loft_authoring::{Authoring, Next, Rehearsal, Restoring};
use loft_history::{Answer, Event, History, Limits, Question, Sighting};
use loft_layout::{Edit, Gesture, ImportStep, Layout, Op, Request, Role, Ruling, Value, Writer};
use loft_server::{Batch, Decision, Entry, Item};
use loft_wire::{StreamId, Vector};
use tempfile::TempDir;

const SECOND: u64 = 1_000_000;
const STREAM: StreamId = StreamId { server: 0, run: 1 };
const ROOMY: u64 = 1 << 30;

/// The items of one stream, and the layout that they make.
#[derive(Default)]
struct Past {
    layout: Layout,
    items: Vec<Arc<Item>>,
    vector: Vector,
}

impl Past {
    fn edit(&mut self, writer: u64, time_us: u64, request: Request) {
        let edit = self.layout.author(Writer::from_random(writer), time_us, &request).unwrap().edit;
        self.save(&edit);
    }

    /// The same as release 0.3.0 made it, which named no write by its priority.
    fn old_edit(&mut self, writer: u64, time_us: u64, request: Request, saw: Option<Op>) {
        let mut edit =
            self.layout.clone().author(Writer::from_random(writer), time_us, &request).unwrap().edit;
        edit.ops.retain(|op| !matches!(op, Op::Names(_) | Op::Saw { .. }));
        edit.ops.extend(saw);
        self.save(&edit);
    }

    fn step(&mut self, writer: u64, time_us: u64, (number, role): (u32, Role), request: Request) {
        self.edit(writer, time_us, request.in_gesture(Gesture { number, role }));
    }

    fn save(&mut self, edit: &Edit) {
        self.layout.apply(edit);
        let (seq, deps) = (self.vector.get(STREAM) + 1, Vector::default());
        let edits = vec![Entry { writer: edit.writer.get(), seq: edit.seq, bytes: edit.encode().into() }];
        let batch =
            Batch { stream: STREAM, seq, deps, time_us: edit.time, settles: true, edits, custody: None };
        self.items.push(Arc::new(Item::Batch(batch)));
        self.vector.advance(STREAM, seq);
    }

    fn rule(&mut self) {
        self.layout.solve();
        let ruling = Ruling { verdicts: self.layout.judge(&[]).unwrap(), ..Ruling::default() };
        self.layout.apply_ruling(&ruling);
        self.vector.rulings += 1;
        let (number, ruling) = (self.vector.rulings, ruling.encode().into());
        self.items.push(Arc::new(Item::Ruling(Decision { number, ruling, ..Decision::default() })));
    }

    /// Drags of 20 frames, 3 s apart, by two writers in turn, over ten shapes.
    fn of_drags(drags: u64) -> Self {
        let mut past = Past::default();
        (0..10).for_each(|shape| past.edit(1, SECOND, create(&format!("S{shape}"))));
        for (drag, frame) in (1..=drags).flat_map(|drag| (0..20).map(move |frame| (drag, frame))) {
            let x = (drag * 20 + frame).pow(3) % 999_983;
            past.edit(
                1 + drag / 10 % 2,
                3 * SECOND * drag + frame * 30_000,
                set(&format!("S{}.x", drag % 10), x)
                    .in_gesture(Gesture { number: drag as u32, role: Role::Do }),
            );
        }
        past
    }
}

fn create(shape: &str) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: vec![] }
}

fn set(attribute: &str, value: u64) -> Request {
    Request::Set { values: vec![(attribute.into(), Value::Number(value as i64))] }
}

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

fn recorded(items: &[Arc<Item>], budget_bytes: u64) -> (TempDir, History) {
    let folder = tempfile::tempdir().unwrap();
    let history = History::open(folder.path(), Limits::within(budget_bytes)).unwrap();
    for some in items.chunks(7) {
        history.record(some).unwrap();
        history.tidy(0).unwrap();
        assert!(history.size_bytes() <= budget_bytes);
    }
    (folder, history)
}

fn about(name: &str) -> Question {
    Question { name: name.into(), shape: None, before_us: u64::MAX, limit: 10_000, fold: false }
}

fn lines(answer: Answer) -> Vec<String> {
    let words = |event: &Event| match event {
        Event::Created { .. } => "created".into(),
        Event::Set { values, overridden, .. } => {
            let marks = overridden.iter().map(|it| format!(", overridden by {}", it.by.writer_number()));
            format!("set {:?}{}", values[0].1, marks.collect::<String>())
        }
        Event::Defined { constraint, rejected: None } => format!("defined {constraint}"),
        Event::Defined { rejected: Some(reason), .. } => format!("rejected: {reason}"),
        Event::Checked { check, .. } => format!("checked {check}"),
        Event::Unchecked { check } => format!("unchecked {check}"),
        Event::Removed { constraint } => format!("removed {}", constraint.as_deref().unwrap_or("one")),
        Event::Deleted => "deleted".into(),
    };
    answer.changes.iter().map(|it| format!("{} {}", it.at.writer_number(), words(&it.event))).collect()
}

#[test]
fn an_import_is_listed_only_once_it_shows() {
    let mut past = Past::default();
    let listed = |past: &Past| {
        let answer = recorded(&past.items, ROOMY).1.ask(&about("A")).unwrap();
        answer.is_known.then(|| lines(answer))
    };
    let make = |past: &mut Past, writer, request| {
        past.edit(writer, past.layout.latest_time() + SECOND, request);
        past.rule();
    };
    let import = |past: &mut Past, number, edits| {
        let writer = Writer::from_random(number);
        let (mut clone, mut rehearsal) = (past.layout.clone(), Rehearsal::new(&past.layout, writer));
        rehearsal.add(&mut clone, vec![create("A")]).unwrap();
        let mut delivery = rehearsal.finish(&clone);
        Vec::from_iter((0..edits).map(|_| {
            let Ok(Next::Make(request)) = delivery.next(&past.layout, writer) else { panic!() };
            make(past, number, request);
            listed(past)
        }))
    };

    assert_eq!(import(&mut past, 1, 2), [None, None]);
    let curtain = past.layout.curtains()[0].id;
    for step in [ImportStep::Abandon(curtain), ImportStep::Sweep(curtain, 1)] {
        make(&mut past, 9, Request::Import(step));
        assert_eq!(listed(&past), None);
    }
    let shown = Some(vec!["2 created".to_owned()]);
    assert_eq!(import(&mut past, 2, 4), [None, None, shown.clone(), shown]);
}

#[test]
fn edits_that_lost_are_listed_in_their_place_and_marked() {
    let mut past = Past::default();
    past.edit(1, SECOND, Request::Batch(vec![create("A"), create("B")]));
    let mut laptop = past.layout.clone();
    let mut offline =
        |time_us, request| laptop.author(Writer::from_random(2), time_us, &request).unwrap().edit;
    let late = [offline(2 * SECOND, set("A.x", 5)), offline(5 * SECOND, define("d", "A.x = B.x"))];
    let too_late = offline(9 * SECOND, set("A.y", 6));
    past.edit(1, 3 * SECOND, set("A.x", 7));
    past.edit(1, 4 * SECOND, define("c", "B.x = A.x"));
    late.iter().for_each(|edit| past.save(edit));
    past.rule();
    past.edit(3, 6 * SECOND, Request::Delete { shape: "A".into() });
    past.save(&too_late);
    past.save(&too_late);

    let (_folder, history) = recorded(&past.items, ROOMY);
    let expected = [
        "2 set Number(6), overridden by 3",
        "3 deleted",
        "3 removed c",
        "2 rejected: d would close a cycle with c",
        "1 defined c",
        "1 set Number(7)",
        "2 set Number(5), overridden by 1",
        "1 created",
    ];
    assert_eq!(lines(history.ask(&about("A")).unwrap()), expected);
    assert_eq!(lines(history.ask(&about("B")).unwrap())[0], "3 removed c");
    assert!(!history.ask(&about("C")).unwrap().is_known);
}

#[test]
fn a_write_is_overridden_only_by_an_edit_that_had_not_seen_it() {
    let mut past = Past::default();
    past.edit(1, SECOND, Request::Batch(vec![create("A"), create("B"), define("c", "B.y = A.y")]));
    past.edit(1, 2 * SECOND, Request::Batch(vec![set("A.x", 1), set("A.y", 1)]));
    past.edit(2, 3 * SECOND, set("A.x", 2));
    past.edit(3, 4 * SECOND, set("A.x", 2));
    let mut laptop = past.layout.clone();
    past.edit(2, 5 * SECOND, set("A.x", 3));
    let written = |past: &Past| past.layout.shape("A").unwrap().attribute("y").unwrap().written();
    let seen = written(&past);
    past.edit(2, 6 * SECOND, set("B.y", 4));
    past.edit(1, 7 * SECOND, set("A.y", 5));
    let late = Request::Batch(vec![set("A.x", 6), set("B.y", 7)]);
    past.save(&laptop.author(Writer::from_random(3), 8 * SECOND, &late).unwrap().edit);

    let (_folder, history) = recorded(&past.items, ROOMY);
    let marked = lines(history.ask(&about("A")).unwrap()).into_iter().filter(|it| it.contains("overridden"));
    assert_eq!(Vec::from_iter(marked), ["2 set Number(3), overridden by 3"]);
    let sightings = [seen, written(&past)].map(|write| history.sighting_of(write, &[]).unwrap());
    assert_eq!(sightings, [Sighting::Seen, Sighting::Unseen]);
}

#[test]
fn a_write_that_followed_from_the_first_shares_the_fate_of_what_it_followed() {
    let sighting = |then: &[(u64, &str)], unseen: Option<&str>| {
        let mut past = Past::default();
        past.edit(1, SECOND, Request::Batch(vec![create("A"), create("B"), define("c", "B.x = A.right")]));
        let mut laptop = past.layout.clone();
        past.edit(1, 2 * SECOND, Request::Batch(vec![set("B.x", 1), set("A.x", 1)]));
        let x = |shape| past.layout.shape(shape).unwrap().attribute("x").unwrap();
        let (write, tie) = (x("B").written(), vec![(x("A").shape().id(), x("A").field().clone())]);
        for (&(writer, attribute), step) in then.iter().zip(3..) {
            past.edit(writer, step * SECOND, set(attribute, step));
        }
        if let Some(attribute) = unseen {
            past.save(&laptop.author(Writer::from_random(2), 9 * SECOND, &set(attribute, 9)).unwrap().edit);
        }
        recorded(&past.items, ROOMY).1.sighting_of(write, &[tie]).unwrap()
    };
    for then in [&[(2, "A.x")][..], &[(2, "A.w")], &[(1, "A.x"), (2, "A.x")], &[(2, "A.x"), (3, "A.x")]] {
        assert_eq!(sighting(then, None), Sighting::Seen, "{then:?}");
    }
    assert_eq!(sighting(&[], Some("A.x")), Sighting::Unseen);
}

#[test]
fn a_write_is_overridden_by_a_later_deletion_that_had_not_seen_it() {
    let mut past = Past::default();
    past.edit(1, SECOND, Request::Batch(vec![create("A"), set("A.w", 1)]));
    past.edit(1, 2 * SECOND, Request::Batch(vec![set("A.x", 2), set("A.y", 2)]));
    past.edit(1, 3 * SECOND, set("A.h", 3));
    let mut laptop = past.layout.clone();
    past.edit(2, 4 * SECOND, set("A.x", 4));
    let deletion = Request::Delete { shape: "A".into() };
    past.edit(1, 6 * SECOND, set("A.x", 6));
    past.save(&laptop.author(Writer::from_random(3), 5 * SECOND, &deletion).unwrap().edit);

    let (_folder, history) = recorded(&past.items, ROOMY);
    let marked = lines(history.ask(&about("A")).unwrap()).into_iter().filter(|it| it.contains("overridden"));
    assert_eq!(
        Vec::from_iter(marked),
        ["1 set Number(6), overridden by 3", "2 set Number(4), overridden by 3"]
    );
}

/// One server had the edits before its upgrade, and the other got them after it.
#[test]
fn servers_that_were_upgraded_at_different_points_mark_the_same_writes() {
    let mut past = Past::default();
    past.edit(1, SECOND, create("A"));
    let mut laptop = past.layout.clone();
    past.edit(1, 2 * SECOND, set("A.x", 1));
    past.save(&laptop.author(Writer::from_random(2), 3 * SECOND, &set("A.x", 2)).unwrap().edit);
    past.edit(3, 4 * SECOND, set("A.x", 3));
    let written = past.layout.shape("A").unwrap().attribute("x").unwrap().written();
    past.edit(1, 5 * SECOND, set("A.x", 4));
    let [(_near, near), (_far, far)] = [4, 1].map(|count| {
        let (folder, history) = recorded(&past.items[..count], ROOMY);
        drop(history);
        let journal = File::options().write(true).open(folder.path().join("history.journal")).unwrap();
        let checksum = crc32fast::hash(&[&b"loft history journal"[..], &1_u32.to_le_bytes()].concat());
        journal.write_all_at([1, checksum].map(u32::to_le_bytes).as_flattened(), 0).unwrap();
        let history = History::open(folder.path(), Limits::within(ROOMY)).unwrap();
        history.record(&past.items).unwrap();
        (folder, history)
    });
    far.doubt_until(near.doubted_us());
    let answer = far.ask(&about("A")).unwrap();
    assert_eq!(near.ask(&about("A")).unwrap(), answer);
    let marked = lines(answer).into_iter().filter(|it| it.contains("overridden"));
    assert_eq!(
        Vec::from_iter(marked),
        ["2 set Number(2), overridden by 3", "1 set Number(1), overridden by 2"]
    );
    assert_eq!(far.sighting_of(written, &[]).unwrap(), Sighting::Seen, "an edit after the upgrade says so");
}

#[test]
fn thinning_makes_no_drag_look_overridden() {
    let (_folder, history) = recorded(&Past::of_drags(500).items, 1 << 16);
    let answer = history.ask(&about("S3")).unwrap();
    assert!(answer.thinned_us.is_some());
    assert!(lines(answer).iter().all(|line| !line.contains("overridden")));
}

#[test]
fn pages_across_segments_add_up_to_the_whole_and_drags_fold() {
    let (_folder, history) = recorded(&Past::of_drags(200).items, 1 << 19);
    let whole = history.ask(&about("S3")).unwrap();
    assert_eq!((whole.changes.len(), whole.has_more), (20 * 20 + 1, false));
    let (mut paged, mut question) = (Vec::new(), Question { limit: 20, ..about("S3") });
    loop {
        let page = history.ask(&question).unwrap();
        question.before_us = page.changes.last().unwrap().at.time();
        paged.extend(page.changes);
        if !page.has_more {
            break;
        }
    }
    assert_eq!(paged, whole.changes);
    let folded = history.ask(&Question { fold: true, ..about("S3") }).unwrap().changes;
    assert_eq!(folded.len(), 21);
    assert!(folded[..20].iter().all(|change| matches!(change.event, Event::Set { edits: 20, .. })));
}

fn fill(history: &History, peer: &History, vector: &Vector) {
    for offer in peer.offers(&history.missing(vector)).unwrap() {
        history.adopt(&peer.read_segment(offer.number).unwrap()).unwrap();
    }
}

#[test]
fn an_answer_from_before_a_gap_was_filled_is_not_called_whole() {
    let past = Past::of_drags(30);
    let (_folder, peer) = recorded(&past.items, ROOMY);
    let whole = peer.ask(&about("S3")).unwrap();
    for _ in 0..40 {
        let (_folder, history) = recorded(&past.items[..300], ROOMY);
        std::thread::scope(|scope| {
            let filling = scope.spawn(|| fill(&history, &peer, &past.vector));
            while !filling.is_finished() {
                let (answer, missing) = history.ask_within(&about("S3"), &past.vector).unwrap();
                assert!(missing > 0 || answer == whole, "it lacks changes, and does not say so");
            }
        });
    }
}

#[test]
fn a_gap_is_known_exactly_and_is_filled_from_a_peer() {
    let past = Past::of_drags(100);
    let (_folder, peer) = recorded(&past.items, 1 << 19);
    let (_folder, history) = recorded(&[&past.items[..500], &past.items[800..2000]].concat(), 1 << 19);
    assert_eq!(history.missing(&past.vector).count(), 310);
    assert!(history.adopt(b"not a segment").is_err());
    fill(&history, &peer, &past.vector);
    assert!(history.missing(&past.vector).is_empty());
    assert_eq!(history.ask(&about("S0")).unwrap(), peer.ask(&about("S0")).unwrap());
}

#[test]
fn damage_to_any_file_shows_as_a_gap_and_never_as_a_wrong_answer() {
    let past = Past::of_drags(60);
    let (_folder, peer) = recorded(&past.items, 1 << 19);
    let harms: [fn(&mut Vec<u8>); 4] =
        [|it| it[0] ^= 2, |it| it[20] ^= 1, |it| it.truncate(it.len() - 3), Vec::clear];
    for (name, harm) in
        ["history.journal", "history.0000000001"].iter().flat_map(|name| harms.map(|harm| (name, harm)))
    {
        let (folder, history) = recorded(&past.items, 1 << 19);
        drop(history);
        let path = folder.path().join(name);
        let mut bytes = std::fs::read(&path).unwrap();
        harm(&mut bytes);
        std::fs::write(path, bytes).unwrap();
        let history = History::open(folder.path(), Limits::within(1 << 19)).unwrap();
        history.ask(&about("S0")).unwrap();
        assert!(!history.missing(&past.vector).is_empty(), "{name}");
        fill(&history, &peer, &past.vector);
        assert_eq!(history.ask(&about("S0")).unwrap(), peer.ask(&about("S0")).unwrap());
    }
}

#[test]
fn short_of_room_drags_are_thinned_before_anything_is_forgotten() {
    let past = Past::of_drags(500);
    let (_folder, history) = recorded(&past.items, 1 << 16);
    let answer = history.ask(&Question { fold: true, ..about("S3") }).unwrap();
    assert_eq!((answer.changes.len(), answer.forgotten_us), (51, None));
    assert!(answer.thinned_us.is_some());

    let (_folder, history) = recorded(&past.items, 1 << 13);
    let answer = history.ask(&about("S3")).unwrap();
    assert!(answer.forgotten_us.is_some() && !answer.changes.is_empty());
    assert!(history.missing(&past.vector).is_empty());
}

#[test]
fn a_past_that_comes_all_at_once_keeps_to_the_budget_with_no_tidying() {
    let (past, (_folder, history)) = (Past::of_drags(500), recorded(&[], 1 << 16));
    for some in past.items.chunks(7) {
        history.make_room().unwrap();
        history.record(some).unwrap();
        assert!(history.size_bytes() <= 1 << 16);
    }
    let answer = history.ask(&Question { fold: true, ..about("S3") }).unwrap();
    assert_eq!((answer.changes.len(), answer.forgotten_us), (51, None));
    assert!(answer.thinned_us.is_some() && history.missing(&past.vector).is_empty());
}

#[test]
fn a_shape_made_before_the_retention_is_found_for_as_long_as_its_deletion_is_remembered() {
    let (mut past, year_us) = (Past::default(), Limits::within(0).retention_us);
    past.edit(1, SECOND, create("A"));
    let (_folder, history) = recorded(&past.items, ROOMY);
    history.tidy(2 * year_us).unwrap();
    past.edit(2, 2 * year_us, Request::Delete { shape: "A".into() });
    history.record(&past.items).unwrap();
    history.tidy(2 * year_us).unwrap();
    let answer = history.ask(&about("A")).unwrap();
    assert_eq!(answer.forgotten_us, Some(SECOND));
    assert_eq!(lines(answer), ["2 deleted"]);
    history.tidy(4 * year_us).unwrap();
    assert!(!history.ask(&about("A")).unwrap().is_known);
}

#[test]
fn a_segment_of_nothing_but_rulings_is_kept_as_long_as_any() {
    let (mut past, today_us) = (Past::default(), 50 * Limits::within(0).retention_us);
    past.edit(1, today_us, Request::Batch(vec![create("A"), create("B")]));
    let clash = define("d", "A.x = B.x");
    let clash = past.layout.clone().author(Writer::from_random(2), today_us + 2, &clash).unwrap().edit;
    past.edit(1, today_us + 1, define("c", "B.x = A.x"));
    past.save(&clash);
    let (_folder, history) = recorded(&[], ROOMY);
    for _ in 0..3 {
        history.record(&past.items).unwrap();
        history.archive(&past.layout, &past.vector, &past.vector).unwrap();
        history.tidy(today_us).unwrap();
        past.rule();
    }
    let answer = history.ask(&about("A")).unwrap();
    assert_eq!(answer.forgotten_us, None);
    assert_eq!(lines(answer)[0], "2 rejected: d would close a cycle with c");
}

/// A has the constraints c and d and the checks k and l, with B and with C. The layout is from before them.
fn with_rules() -> (Past, Layout) {
    let check = |check: &str, rule: &str| Request::Check { check: check.into(), rule: rule.into() };
    let mut past = Past::default();
    past.edit(1, SECOND, Request::Batch(["A", "B", "C"].map(create).into()));
    let rules = [
        define("c", "A.x = B.x"),
        check("k", "A.w <= B.w"),
        define("d", "A.y = C.y"),
        check("l", "A.h <= C.h"),
    ];
    let before = past.layout.clone();
    past.edit(1, 2 * SECOND, Request::Batch(rules.into()));
    (past, before)
}

#[test]
fn a_rule_that_goes_with_another_shape_is_listed_as_removed_by_whoever_deleted_that() {
    let (mut past, mut laptop) = with_rules();
    let unseen = Request::Delete { shape: "B".into() };
    let unseen = laptop.author(Writer::from_random(2), 3 * SECOND, &unseen).unwrap().edit;
    past.save(&unseen);
    past.edit(3, 4 * SECOND, Request::Delete { shape: "A".into() });
    past.edit(4, 5 * SECOND, Request::Delete { shape: "C".into() });
    let listed = lines(recorded(&past.items, ROOMY).1.ask(&about("A")).unwrap());
    assert_eq!(listed[..5], ["3 deleted", "3 removed d", "2 unchecked k", "2 removed c", "1 checked l"]);
}

#[test]
fn the_end_of_a_rule_is_listed_though_its_definition_is_forgotten_or_was_never_known() {
    let year_us = Limits::within(0).retention_us;
    for is_restored in [false, true] {
        let (mut past, _) = with_rules();
        let (_folder, history) = recorded(if is_restored { &[] } else { &past.items }, ROOMY);
        if is_restored {
            history.begin_at(&past.layout, &past.vector).unwrap();
        }
        [0, 2 * year_us].into_iter().for_each(|now_us| history.tidy(now_us).unwrap());
        assert!(history.ask(&about("C")).unwrap().changes.is_empty());
        past.edit(2, 2 * year_us, Request::Remove { constraint: "d".into() });
        past.edit(3, 2 * year_us + 1, Request::Delete { shape: "A".into() });
        history.record(&past.items).unwrap();
        assert_eq!(lines(history.ask(&about("C")).unwrap()), ["3 unchecked l", "2 removed d"]);
    }
}

#[test]
fn a_deleted_shape_is_found_by_the_suffixed_id_that_it_showed() {
    let twin = Layout::new().author(Writer::from_random(2), 2 * SECOND, &create("X")).unwrap().edit;
    let mut past = Past::default();
    past.edit(1, SECOND, create("X"));
    past.save(&twin);
    let name = past.layout.shapes().map(|it| it.name().to_string()).find(|it| it != "X").unwrap();
    past.edit(3, 3 * SECOND, Request::Delete { shape: name.clone() });
    assert_eq!(lines(recorded(&past.items, ROOMY).1.ask(&about(&name)).unwrap()), ["3 deleted", "2 created"]);
}

#[test]
fn a_stored_drag_is_one_change_on_one_page_whichever_axes_move_and_typing_is_never_folded() {
    let mut past = Past::default();
    past.edit(1, SECOND, create("A"));
    for (frame, axis) in ["A.x", "A.y", "A.x", "A.x"].into_iter().enumerate() {
        past.old_edit(1, 2 * SECOND + 30_000 * frame as u64, set(axis, frame as u64), None);
    }
    past.old_edit(1, 2 * SECOND + 790_000, set("A.x", 9), None);
    for (step, part) in ["HP-44", "HP-4"].into_iter().enumerate() {
        let values = vec![("A.part".into(), Value::Text(part.into()))];
        past.old_edit(1, 4 * SECOND + step as u64, Request::Set { values }, None);
    }
    let (_folder, history) = recorded(&past.items, ROOMY);
    let (mut question, mut sizes) = (Question { fold: true, limit: 1, ..about("A") }, Vec::new());
    while let [change] = &history.ask(&question).unwrap().changes[..] {
        if let Event::Set { values, edits, .. } = &change.event {
            sizes.push((*edits, values.len()));
        }
        question.before_us = change.from_us;
    }
    assert_eq!(sizes, [(1, 1), (1, 1), (1, 1), (4, 2)]);
}

#[test]
fn an_archive_has_exactly_its_layouts_edits_and_a_restored_one_can_be_copied_whole() {
    let mut past = Past::of_drags(200);
    let (layout, visible) = (past.layout.clone(), past.vector.clone());
    let expected = lines(recorded(&past.items, ROOMY).1.ask(&about("S3")).unwrap());
    past.edit(1, 9_000 * SECOND, set("S3.x", 1));
    let (_folder, history) = recorded(&past.items, 1 << 20);
    let archive = history.archive(&layout, &visible, &visible).unwrap();
    assert!(archive.sizes().len() > 1 && archive.missing == 0);

    let [(_one, restored), (_other, wiped)] = [(); 2].map(|()| recorded(&[], ROOMY));
    let (stream, mut seed) = (StreamId { server: 0, run: 9 }, Vector::default());
    for (file, seq) in archive.files().zip(1..) {
        restored.restore(file.unwrap(), stream, seq).unwrap();
        seed.advance(stream, seq);
    }
    for offer in restored.offers(&wiped.missing(&seed)).unwrap() {
        assert!(offer.coverage.meets(&wiped.missing(&seed)));
        wiped.adopt(&restored.read_segment(offer.number).unwrap()).unwrap();
    }
    assert_eq!(lines(wiped.ask(&about("S3")).unwrap()), expected);
    assert_eq!(restored.missing(&visible).count(), visible.get(STREAM), "the old items are not claimed");
}

#[test]
fn an_archive_counts_the_history_that_it_lacks_of_edits_which_came_while_its_layout_settled() {
    let mut past = Past::default();
    past.edit(1, SECOND, create("A"));
    let ((_folder, history), visible) = (recorded(&past.items, ROOMY), past.vector.clone());
    past.edit(2, 2 * SECOND, create("B"));
    let missing = || history.archive(&past.layout, &visible, &past.vector).unwrap().missing;
    assert_eq!(missing(), 1);
    history.record(&past.items).unwrap();
    assert_eq!(missing(), 0);
}

#[test]
fn both_sides_of_a_fork_are_listed_alike_in_whatever_order_they_came() {
    let answers = [[0, 1, 0], [1, 0, 1]].map(|order| {
        let mut past = Past::default();
        past.edit(1, SECOND, create("A"));
        let sides = [set("A.x", 1), set("A.y", 2)]
            .map(|it| past.layout.clone().author(Writer::from_random(2), 2 * SECOND, &it).unwrap().edit);
        order.into_iter().for_each(|side| past.save(&sides[side]));
        recorded(&past.items, ROOMY).1.ask(&Question { fold: false, ..about("A") }).unwrap().changes
    });
    assert_eq!((answers[0].len(), &answers[0]), (3, &answers[1]));
}

/// Copies what a peer remembers and this history has forgotten, and returns how many items that was.
fn regain(history: &History, peer: &History, vector: &Vector, now_us: u64) -> u64 {
    history.want_back(&peer.offers(&history.forgotten_early(now_us)).unwrap(), now_us);
    let count = history.missing(vector).count();
    fill(history, peer, vector);
    history.tidy(now_us).unwrap();
    assert!(history.missing(vector).is_empty());
    count
}

#[test]
fn what_a_wrong_date_made_it_forget_is_missing_once_a_peer_offers_it_and_then_comes_back() {
    let (past, year_us) = (Past::of_drags(200), Limits::within(0).retention_us);
    for now_us in [1_000 * SECOND, year_us + 300 * SECOND] {
        let [(_one, history), (_other, peer)] = [(); 2].map(|()| recorded(&past.items, 1 << 19));
        history.flush().and_then(|()| history.tidy(3 * year_us)).unwrap();
        peer.tidy(now_us).unwrap();
        assert_eq!(regain(&history, &peer, &past.vector, 3 * year_us), 0, "not while the date is wrong");
        assert_eq!(regain(&history, &peer, &past.vector, now_us), past.items.len() as u64);
        assert_eq!(history.ask(&about("S3")).unwrap(), peer.ask(&about("S3")).unwrap());
        assert_eq!(regain(&history, &peer, &past.vector, now_us), 0);
    }
}

#[test]
fn a_history_on_a_full_disk_keeps_what_it_has_and_grows_no_further() {
    let past = Past::of_drags(2_000);
    let (early, late) = past.items.split_at(past.items.len() / 8);
    let (folder, mut history) = recorded(early, ROOMY);
    history.flush().unwrap();
    let before = history.ask(&about("S3")).unwrap();
    let size_bytes =
        || folder.path().read_dir().unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>();
    let most_bytes = size_bytes() + history.confine(0);
    history.tidy(0).unwrap();
    assert_eq!(history.ask(&about("S3")).unwrap(), before);
    history.record(late).and_then(|()| history.flush()).and_then(|()| history.tidy(0)).unwrap();
    assert!(size_bytes() <= most_bytes, "{} of {most_bytes}", size_bytes());
}

#[test]
fn a_smaller_history_gets_back_what_fits_and_copies_nothing_in_a_loop() {
    let past = Past::of_drags(500);
    for (budget_bytes, peer_bytes) in [(1 << 13, 1 << 16), (1 << 13, ROOMY), (1 << 16, 1 << 19)] {
        let [(folder, history), (_other, peer)] =
            [budget_bytes, peer_bytes].map(|it| recorded(&past.items, it));
        assert_eq!(regain(&history, &peer, &past.vector, 0), 0);
        history.flush().and_then(|()| history.tidy(u64::MAX)).unwrap();
        drop(history);
        let history = History::open(folder.path(), Limits::within(budget_bytes)).unwrap();
        let counts = [(); 20].map(|()| regain(&history, &peer, &past.vector, 0));
        assert!(counts[19] == 0 && counts.iter().sum::<u64>() <= past.items.len() as u64, "{counts:?}");
        assert!(history.size_bytes() <= budget_bytes && (counts[0] > 0 || peer_bytes == ROOMY));
    }
}

#[test]
fn a_burst_of_items_makes_no_larger_segments_than_a_trickle() {
    let past = Past::of_drags(500);
    let [(_one, trickled), (_other, flooded)] = [&past.items[..], &[]].map(|items| recorded(items, 1 << 20));
    flooded.record(&past.items).unwrap();
    let all = recorded(&[], ROOMY).1.missing(&past.vector);
    let largest = |it: &History| it.offers(&all).unwrap().iter().map(|it| it.coverage.count()).max().unwrap();
    assert!(largest(&flooded) <= largest(&trickled));
    assert_eq!(flooded.ask(&about("S3")).unwrap(), trickled.ask(&about("S3")).unwrap());
}

#[test]
fn a_damaged_segment_is_found_soon_after_a_start_or_when_a_peer_asks_for_it() {
    let past = Past::of_drags(60);
    for is_asked in [false, true] {
        let (folder, history) = recorded(&past.items, 1 << 19);
        drop(history);
        let file = File::options().write(true).open(folder.path().join("history.0000000001")).unwrap();
        file.write_all_at(b"harm", 20).unwrap();
        let history = History::open(folder.path(), Limits::within(1 << 19)).unwrap();
        match is_asked {
            true => assert!(history.read_segment(1).is_err()),
            false => (0..100).for_each(|_| history.tidy(0).unwrap()),
        }
        assert!(!history.missing(&past.vector).is_empty());
    }
}

/// A shape's folded changes, each with its role.
fn gestures(past: &Past, name: &str) -> Vec<String> {
    let answer = recorded(&past.items, ROOMY).1.ask(&Question { fold: true, ..about(name) }).unwrap();
    let roles = Vec::from_iter(answer.changes.iter().map(|it| it.role.as_str()));
    roles.into_iter().zip(lines(answer)).map(|(role, line)| format!("{role} {line}")).collect()
}

#[test]
fn a_gesture_is_one_change_however_slow_or_interrupted_and_two_quick_ones_are_two() {
    let mut past = Past::default();
    past.edit(1, SECOND, create("A"));
    for frame in 1..=5 {
        past.step(1, 10 * frame * SECOND, (1, Role::Do), set("A.x", frame));
        past.step(2, 10 * frame * SECOND + 1, (1, Role::Do), set("A.y", frame));
    }
    past.step(1, 50 * SECOND + 2, (2, Role::Do), set("A.x", 6));
    [7, 8].into_iter().for_each(|x| past.edit(1, 50 * SECOND + x, set("A.x", x)));
    let set = |writer, x| format!("do {writer} set Number({x})");
    let expected = [set(1, 8), set(1, 7), set(1, 6), set(2, 5), set(1, 5), "do 1 created".into()];
    assert_eq!(gestures(&past, "A"), expected);
    let page = recorded(&past.items, ROOMY).1.ask(&Question { fold: true, limit: 4, ..about("A") }).unwrap();
    assert_eq!((page.changes.len(), page.has_more), (5, true), "gestures that overlap are on one page");
}

#[test]
fn an_undo_is_listed_where_its_step_is_and_a_cancelled_drag_nowhere() {
    let mut past = Past::default();
    past.edit(1, SECOND, Request::Batch(vec![create("V"), create("P"), define("c", "V.x = P.x")]));
    let back = || Request::Batch(vec![set("V.x", 0), Request::Incidental, set("P.x", 0)]);
    past.step(1, 2 * SECOND, (1, Role::Do), set("V.x", 5));
    past.step(1, 3 * SECOND, (2, Role::Undo), back());
    past.step(1, 4 * SECOND, (3, Role::Do), set("V.x", 7));
    past.step(1, 5 * SECOND, (3, Role::Cancel), back());
    let made = ["do 1 defined c", "do 1 created"];
    assert_eq!(gestures(&past, "V"), [["undo 1 set Number(0)", "do 1 set Number(5)"], made].concat());
    assert_eq!(gestures(&past, "P"), made);
    let frames = recorded(&past.items, ROOMY).1.ask(&about("V")).unwrap().changes;
    let roles = Vec::from_iter(frames.iter().take(4).map(|it| it.role));
    assert_eq!(roles, [Role::Cancel, Role::Cancel, Role::Undo, Role::Do], "unfolded, every edit is listed");
}

#[test]
fn a_shape_that_is_back_under_a_new_id_has_the_history_of_its_line() {
    let mut past = Past::default();
    past.edit(1, SECOND, create("A"));
    let pieces = past.layout.shape("A").unwrap().pieces();
    past.edit(1, 2 * SECOND, Request::Delete { shape: "A".into() });
    past.edit(2, 3 * SECOND, create("A"));
    let back = past.layout.restore(Writer::from_random(1), &pieces).requests;
    past.step(1, 4 * SECOND, (1, Role::Undo), Request::Batch(back));
    assert_eq!(gestures(&past, "A_2"), ["undo 1 created", "do 1 deleted", "do 1 created"]);
}

#[test]
fn what_stored_edits_had_seen_is_still_known() {
    let mut past = Past::default();
    past.edit(1, SECOND, create("A"));
    past.old_edit(1, 2 * SECOND, set("A.x", 1), None);
    past.old_edit(2, 3 * SECOND, set("A.x", 2), Some(Op::Saw { age_us: SECOND, tag: 1 << 1 }));
    past.old_edit(3, 4 * SECOND, set("A.x", 3), None);
    past.edit(1, 5 * SECOND, set("A.x", 4));
    let marked = gestures(&past, "A").into_iter().filter(|it| it.contains("overridden"));
    assert_eq!(Vec::from_iter(marked), ["do 2 set Number(2), overridden by 3"]);
}

#[test]
fn a_void_removal_is_not_listed_and_the_one_that_ends_the_constraint_is() {
    let (mut past, removal) = (Past::default(), Request::Remove { constraint: "gap".into() });
    past.edit(1, 1, Request::Batch(vec![create("A"), create("B"), create("C"), define("gap", "B.x = A.x")]));
    past.rule();
    let mut laptop = past.layout.clone();
    past.edit(1, 2, Request::Delete { shape: "C".into() });
    for (request, count) in
        [(Request::Batch(vec![removal.clone(), define("gap", "B.x = C.x")]), 0), (removal, 1)]
    {
        let mut authored = laptop.author(Writer::from_random(2), 3, &request).unwrap();
        laptop.keep_in_reserve(authored.state_in_full());
        past.save(&authored.edit);
        past.rule();
        let (_folder, history) = recorded(&past.items, ROOMY);
        let listed = lines(history.ask(&about("A")).unwrap());
        assert_eq!(
            listed.iter().filter(|it| it.to_lowercase().contains("removed")).count(),
            count,
            "{listed:?}"
        );
    }
}
