//! Of edits that are settled together, each is named for what it did itself.

use loft_layout::Op;

use super::*;

impl Yard {
    /// Ann drags A to 100 and on to 200, and Ben's edit comes in between. Returns her change and his.
    fn drag_across(&mut self, json: &str) -> [ChangeId; 2] {
        let frame = |x| {
            let set = Request::Set { values: vec![("A.x".into(), Value::Number(x))] };
            set.in_gesture(Gesture { number: 1, role: Role::Do })
        };
        let edits = [(2, frame(100_000)), (3, parse_edit(json).unwrap()), (2, frame(200_000))];
        let [drag, between, _] = edits.map(|(writer, request)| self.edit(writer, &request).unwrap());
        self.cut();
        [drag, between]
    }

    /// How far a change moved a shape along x.
    fn distance(&mut self, change: ChangeId, shape: &str) -> i64 {
        let shifts = self.changes_to(shape).into_iter().filter(|it| it.id == change).flat_map(|it| it.shifts);
        shifts.filter(|it| it.field == Field::X).map(|it| it.distance / 1_000).sum()
    }

    /// Each of some laptops sets values offline. They all arrive together, after `c` has been removed.
    fn set_offline<const N: usize>(&mut self, values: [&str; N]) -> [ChangeId; N] {
        self.edit_offline(values.map(|it| format!(r#"{{"op":"set","values":{{{it}}}}}"#)))
    }

    fn edit_offline<const N: usize>(&mut self, edits: [String; N]) -> [ChangeId; N] {
        let edits: [_; N] = std::array::from_fn(|at| {
            let set = parse_edit(&edits[at]).unwrap();
            self.live.clone().author(Writer::from_random(10 + at as u64), self.tick(), &set).unwrap().edit
        });
        self.play(1, REMOVE);
        let changes = edits.each_ref().map(|it| ChangeId(it.priority()));
        edits.into_iter().for_each(|edit| self.take(edit));
        self.cut();
        changes
    }
}

const REMOVE: &str = r#"{"op":"remove","constraint":"c"}"#;

/// A, B, and a row of boxes of which the first is tied to `head`.
fn with_row(head: &str, length: usize) -> Yard {
    let (mut yard, mut last) = (two_boxes(), head.to_owned());
    for at in 1..=length {
        yard.play(1, &format!(r#"{{"op":"create","shape":"S{at}","kind":"box"}}"#));
        yard.play(1, &format!(r#"{{"op":"define","constraint":"s{at}","eq":"S{at}.x = {last}"}}"#));
        last = format!("S{at}.x");
    }
    yard
}

#[test]
fn a_removal_in_the_middle_of_a_drag_moves_nothing_however_far_away_it_is() {
    for length in [1, 300] {
        let mut yard = with_row("B.x", length);
        let changes = yard.drag_across(&format!(r#"{{"op":"remove","constraint":"s{length}"}}"#));
        assert_eq!(changes.map(|it| yard.distance(it, &format!("S{length}"))), [100, 0]);
    }
}

#[test]
fn nor_does_a_deletion() {
    let mut yard = with_row("B.x", 1);
    let changes = yard.drag_across(r#"{"op":"delete","shape":"B"}"#);
    assert_eq!(changes.map(|it| yard.distance(it, "S1")), [100, 0]);
}

#[test]
fn a_tie_in_the_middle_of_a_drag_is_not_named_for_the_rest_of_it() {
    let mut yard = two_boxes();
    yard.play(1, r#"{"op":"create","shape":"C","kind":"box"}"#);
    let changes = yard.drag_across(r#"{"op":"define","constraint":"d","eq":"C.x := B.x"}"#);
    assert_eq!(changes.map(|it| yard.distance(it, "C")), [100, 250]);
}

#[test]
fn a_removal_elsewhere_costs_a_drag_no_further_step() {
    let mut yard = with_row("B.y", 2);
    let steps = yard.record.changes().count();
    yard.drag_across(r#"{"op":"remove","constraint":"s2"}"#);
    assert_eq!(yard.record.changes().count(), steps + 2);
}

#[test]
fn of_offline_edits_that_arrive_together_the_one_behind_a_removed_tie_is_named() {
    for (values, distances) in [
        ([r#""A.w":130"#, r#""A.label":"tank""#], [30, 0]),
        ([r#""A.w":130"#, r#""B.y":7"#], [30, 0]),
        ([r#""A.h":7"#, r#""A.w":130"#], [0, 30]),
    ] {
        let mut yard = two_boxes();
        assert_eq!(yard.set_offline(values).map(|it| yard.distance(it, "B")), distances, "{values:?}");
    }
}

/// A lost edit ties B to A, and another edit ends that tie. Then the first is sent again, and settled with the second's
/// sequel. Returns how far each of those two is said to have moved B.
fn resend(lost: &str, ending: &str, sequel_writer: u64) -> [i64; 2] {
    let mut yard = Yard::new();
    yard.play(1, r#"{"op":"create","shape":"B","kind":"box"}"#);
    yard.play(1, r#"{"op":"create","shape":"A","kind":"box"}"#);
    let mut site = yard.live.clone();
    let [lost, orphan] = [(2, lost), (4, ending)].map(|(writer, json)| {
        site.author(Writer::from_random(writer), yard.tick(), &parse_edit(json).unwrap()).unwrap().edit
    });
    let ops = orphan.ops.iter().filter_map(|op| match *op {
        Op::Remove { constraint, .. } => Some(Op::Remove { constraint, keep: None }),
        Op::Delete { .. } => Some(op.clone()),
        _ => None,
    });
    let sequel =
        Edit { writer: Writer::from_random(sequel_writer), seq: 1, time: orphan.time, ops: ops.collect() };
    let changes = [&lost, &sequel].map(|it| ChangeId(it.priority()));
    yard.take(orphan);
    yard.cut();
    yard.take(lost);
    yard.take(sequel);
    yard.cut();
    for layout in [&yard.live, yard.trailing.layout()] {
        let b = layout.shape("B").unwrap();
        assert!(b.attributes().any(|it| *it.field() == Field::X && it.value() == Value::Number(100_000)));
    }
    changes.map(|it| yard.distance(it, "B"))
}

#[test]
fn a_sequel_moves_nothing_and_its_lost_tie_is_named_once() {
    let tie = r#"{"op":"define","constraint":"c","eq":"B.x = A.x + 100"}"#;
    let set_and_tie = r#"{"op":"batch","edits":[{"op":"set","values":{"A.x":40}},
        {"op":"define","constraint":"c","eq":"B.x = A.x + 60"}]}"#;
    for lost in [tie, set_and_tie] {
        for ending in [REMOVE, r#"{"op":"delete","shape":"A"}"#] {
            for writer in [3, 5] {
                assert_eq!(resend(lost, ending, writer), [100, 0], "{lost} {ending} {writer}");
            }
        }
    }
}

#[test]
fn so_it_is_behind_a_formula() {
    let mut yard = with_row("A.x", 2);
    yard.play(1, REMOVE);
    yard.play(1, r#"{"op":"define","constraint":"c","eq":"B.x := S2.x"}"#);
    let changes = yard.set_offline([r#""A.x":30"#, r#""S2.y":7"#]);
    assert_eq!(changes.map(|it| yard.distance(it, "B")), [30, 0]);
}

#[test]
fn two_that_are_both_behind_it_share_the_move() {
    let mut yard = two_boxes();
    let changes = yard.set_offline([r#""A.w":130"#, r#""A.x":5"#]);
    assert_eq!(changes.map(|it| yard.distance(it, "B")), [30, 5], "one is named for all of it");
}

#[test]
fn sharing_one_keep_with_a_shapes_first_value_leaves_the_next_keep_right() {
    let mut yard = with_row("A.x", 1);
    let tie = r#"{"op":"batch","edits":[{"op":"create","shape":"P","kind":"box","x":7},
        {"op":"set","values":{"P.x":30}},
        {"op":"define","constraint":"p","eq":"A.x = P.x"}]}"#;
    let tie = parse_edit(tie).unwrap();
    let offline = yard.live.clone().author(Writer::from_random(10), yard.tick(), &tie).unwrap().edit;
    yard.play(1, REMOVE);
    yard.play(1, r#"{"op":"remove","constraint":"s1"}"#);
    yard.take(offline);
    yard.cut();
    let x = |shape| yard.live.shape(shape).unwrap().value("x");
    assert_eq!(["B", "S1"].map(x), [180_000, 30_000].map(|it| Some(Value::Number(it))));
}

#[test]
fn so_do_two_offline_ties() {
    let mut yard = two_boxes();
    yard.play(1, r#"{"op":"create","shape":"P","kind":"box","x":5,"w":130}"#);
    let ties =
        ["w", "x"].map(|it| format!(r#"{{"op":"define","constraint":"{it}","eq":"A.{it} = P.{it}"}}"#));
    let changes = yard.edit_offline(ties);
    assert_eq!(changes.map(|it| yard.distance(it, "B")), [30, 5], "one is named for all of it");
}

#[test]
fn so_do_any_number_of_offline_edits() {
    let mut yard = two_boxes();
    let mut laptop = yard.live.clone();
    let edits = Vec::from_iter((1..=50_000).map(|mm| {
        let set = Request::Set { values: vec![("A.x".into(), Value::Number(mm * 1_000))] };
        laptop.author(Writer::from_random(9), yard.tick(), &set).unwrap().edit
    }));
    let last = ChangeId(edits[edits.len() - 1].priority());
    yard.play(1, REMOVE);
    edits.into_iter().for_each(|edit| yard.take(edit));
    yard.cut();
    let question = Question { shape: Some("B".into()), ..Question::newest(2) };
    let changes = yard.ask(|past| past.list(&question)).unwrap().changes;
    let shifts = changes.iter().filter(|it| it.id == last).flat_map(|it| &it.shifts);
    assert_eq!(Vec::from_iter(shifts.map(|it| it.distance)), [1_000], "one is named for all of it");
}

/// Texts are solved one by one, so the bound comes sooner than it would for so many numbers. Level 8 did not count that.
#[test]
fn the_bound_on_dividing_counts_each_text_in_full() {
    let is_joint = |are_texts_cheap| {
        let mut yard = two_boxes();
        for at in 0..500 {
            yard.play(1, &format!(r#"{{"op":"create","shape":"S{at}","kind":"box"}}"#));
            yard.play(1, &format!(r#"{{"op":"define","constraint":"s{at}","eq":"S{at}.label = A.label"}}"#));
        }
        let mut laptop = yard.live.clone();
        let edits = Vec::from_iter((1..=200).map(|nth| {
            let set = Request::Set { values: vec![("A.label".into(), Value::Text(format!("T{nth}")))] };
            laptop.author(Writer::from_random(9), yard.tick(), &set).unwrap().edit
        }));
        (0..=50).for_each(|at| _ = yard.play(1, &format!(r#"{{"op":"remove","constraint":"s{at}"}}"#)));
        edits.into_iter().for_each(|edit| yard.take(edit));
        yard.trailing.set_texts_cheap(are_texts_cheap);
        yard.cut();
        assert_eq!(yard.live.get("S50.label"), Some(Value::Text("T200".into())));
        let question = Question { shape: Some("S50".into()), ..Question::newest(60) };
        let changes = yard.ask(|past| past.list(&question)).unwrap().changes;
        changes.iter().any(|it| it.summary.is_joint)
    };
    assert_eq!([false, true].map(is_joint), [true, false]);
}

/// Each of 300 removals has 300 gestures behind it, which is past the bound. Only one is behind the last removal.
#[test]
fn a_move_that_is_not_divided_says_so_unless_one_change_made_it() {
    let mut yard = with_row("B.x", 300);
    yard.play(1, r#"{"op":"create","shape":"P","kind":"box"}"#);
    yard.play(1, r#"{"op":"create","shape":"Q","kind":"box"}"#);
    yard.play(1, r#"{"op":"define","constraint":"q","eq":"Q.x = P.x"}"#);
    let mut laptop = yard.live.clone();
    let values = [("P.x", 7)].into_iter().chain((1..=300).map(|mm| ("A.x", mm)));
    let edits = Vec::from_iter(values.map(|(attribute, mm)| {
        let set = Request::Set { values: vec![(attribute.into(), Value::Number(mm * 1_000))] };
        laptop.author(Writer::from_random(9), yard.tick(), &set).unwrap().edit
    }));
    for tie in (1..=300).rev().map(|at| format!("s{at}")).chain(["q".into()]) {
        yard.play(1, &format!(r#"{{"op":"remove","constraint":"{tie}"}}"#));
    }
    edits.into_iter().for_each(|edit| yard.take(edit));
    yard.cut();
    let mut newest = |shape: &str| {
        let question = Question { shape: Some(shape.into()), ..Question::newest(1) };
        yard.ask(|past| past.list(&question)).unwrap().changes.remove(0)
    };
    let [undivided, divided, alone] = ["S1", "S300", "Q"].map(&mut newest);
    let distances = [&undivided, &divided, &alone].map(|it| it.shifts[0].distance);
    assert_eq!(distances, [300_000, 1_000, 7_000]);
    assert_eq!([undivided.summary.is_joint, alone.summary.is_joint], [true, false]);
    assert!(
        undivided.summary.words(Role::Do).ends_with(", together with other changes that arrived with it")
    );
    let plan =
        yard.ask(|past| past.take_back(undivided.id)).unwrap().plan(&yard.live, None, |_| String::new());
    assert!(format!("{:?}", plan.questions).contains("S1.x"), "{:?}", plan.questions);
}

#[test]
fn each_of_them_is_taken_back_by_its_own_share() {
    for (values, [first, second]) in
        [([r#""A.w":130"#, r#""A.x":5"#], [155, 180]), ([r#""A.h":7"#, r#""A.x":5"#], [155, 150])]
    {
        let mut yard = two_boxes();
        let ends = yard.set_offline(values).map(|change| {
            let plan =
                yard.ask(|past| past.take_back(change)).unwrap().plan(&yard.live, None, |_| String::new());
            let mut after = yard.live.clone();
            after.author(Writer::from_random(7), yard.now_us, &Request::Batch(plan.requests)).unwrap();
            after.get("B.x")
        });
        assert_eq!(ends, [first, second].map(|it| Some(Value::Number(it * 1_000))));
    }
}

/// A laptop's gestures arrive together after some ties have gone. Each must be named for what it did on the laptop.
#[test]
fn offline_gestures_are_named_for_what_they_did_whatever_has_been_untied_meanwhile() {
    let shapes = ["A", "B", "S1", "S2", "S3"];
    let xs = |layout: &Layout| {
        shapes
            .map(|it| if let Some(Value::Number(x)) = layout.get(&format!("{it}.x")) { x / 1_000 } else { 0 })
    };
    for seed in seeds(200) {
        let (mut random, mut yard) = (ChaCha8Rng::seed_from_u64(seed), with_row("B.x", 3));
        let (mut laptop, mut edits, mut truth) = (yard.live.clone(), Vec::new(), Vec::new());
        for number in 0..random.random_range(2..6) {
            let (before, first) = (xs(&laptop), edits.len());
            let attribute = *["A.x", "A.w", "B.x", "S2.x", "S3.x", "A.y"].choose(&mut random).unwrap();
            for _ in 0..random.random_range(1..4) {
                let value = Value::Number(random.random_range(1..1_000) * 1_000);
                let set = Request::Set { values: vec![(attribute.into(), value)] };
                let set = set.in_gesture(Gesture { number, role: Role::Do });
                edits.push(laptop.author(Writer::from_random(9), yard.tick(), &set).unwrap().edit);
            }
            truth.push((ChangeId(edits[first].priority()), before, xs(&laptop)));
        }
        let mut ties = ["c", "s1", "s2", "s3"];
        ties.shuffle(&mut random);
        for tie in &ties[..random.random_range(1..=4)] {
            yard.play(1, &format!(r#"{{"op":"remove","constraint":"{tie}"}}"#));
        }
        edits.into_iter().for_each(|edit| yard.take(edit));
        yard.cut();
        for (change, before, after) in truth {
            let due: [_; 5] = std::array::from_fn(|at| after[at] - before[at]);
            assert_eq!(shapes.map(|it| yard.distance(change, it)), due, "seed {seed}, {change}");
        }
    }
}

/// A laptop writes, ties, unties and deletes upstream of `c`, which is removed meanwhile.
#[test]
fn so_they_are_if_they_tie_untie_and_delete() {
    let shapes = ["B", "A", "P0", "P1", "P2", "P3"];
    let xs = |layout: &Layout| {
        shapes.map(|it| {
            if let Some(Value::Number(x)) = layout.get(&format!("{it}.x")) { Some(x / 1_000) } else { None }
        })
    };
    for seed in seeds(300) {
        let (mut random, mut yard) = (ChaCha8Rng::seed_from_u64(seed), two_boxes());
        let any = |random: &mut ChaCha8Rng, kinds| {
            let ([a, b], field) =
                ([0; 2].map(|_| shapes[random.random_range(1..6)]), ["x", "w"].choose(random).unwrap());
            let (tie, number) = (random.random_range(0..5), random.random_range(1..1_000));
            let json = match random.random_range(0..kinds) {
                0..4 => {
                    format!(r#""define","constraint":"t{tie}","eq":"{a}.{field} = {b}.{field} + {number}""#)
                }
                4..7 => format!(r#""set","values":{{"{a}.{field}":{number}}}"#),
                7..10 => format!(r#""remove","constraint":"t{tie}""#),
                _ => format!(r#""delete","shape":"P{}""#, tie % 4),
            };
            parse_edit(&format!(r#"{{"op":{json}}}"#)).unwrap()
        };
        for at in 0..4 {
            yard.play(1, &format!(r#"{{"op":"create","shape":"P{at}","kind":"box","x":{at}}}"#));
        }
        (0..4).for_each(|_| _ = yard.edit(1, &any(&mut random, 4)));
        yard.cut();
        let (mut laptop, mut edits, mut truth) = (yard.live.clone(), Vec::new(), Vec::new());
        for _ in 0..10 {
            let before = xs(&laptop);
            let Ok(made) = laptop.author(Writer::from_random(9), yard.tick(), &any(&mut random, 11)) else {
                continue;
            };
            truth.push((ChangeId(made.edit.priority()), xs(&laptop)[0].unwrap() - before[0].unwrap()));
            edits.push(made.edit);
        }
        yard.play(1, REMOVE);
        edits.into_iter().for_each(|edit| yard.take(edit));
        yard.cut();
        assert_eq!(xs(&yard.live), xs(&laptop));
        assert_eq!(
            Vec::from_iter(truth.iter().map(|it| (it.0, yard.distance(it.0, "B")))),
            truth,
            "seed {seed}"
        );
    }
}

#[test]
fn an_offline_removal_or_deletion_is_named_for_the_ripple_that_it_stops() {
    for ending in [r#"{"op":"remove","constraint":"p"}"#, r#"{"op":"delete","shape":"Q"}"#] {
        let mut yard = two_boxes();
        yard.play(1, r#"{"op":"create","shape":"P","kind":"box"}"#);
        yard.play(1, r#"{"op":"create","shape":"Q","kind":"box"}"#);
        yard.play(1, r#"{"op":"define","constraint":"q","eq":"Q.x = P.x"}"#);
        yard.play(1, r#"{"op":"define","constraint":"p","eq":"A.x = Q.x"}"#);
        let mut laptop = yard.live.clone();
        let edits = [ending, r#"{"op":"set","values":{"A.w":130}}"#].map(|it| {
            laptop.author(Writer::from_random(9), yard.tick(), &parse_edit(it).unwrap()).unwrap().edit
        });
        yard.play(1, r#"{"op":"set","values":{"P.x":7}}"#);
        yard.play(1, REMOVE);
        let changes = edits.each_ref().map(|it| ChangeId(it.priority()));
        edits.into_iter().for_each(|edit| yard.take(edit));
        yard.cut();
        assert_eq!(changes.map(|it| yard.distance(it, "B")), [-7, 30], "{ending}");
    }
}

#[test]
fn a_take_back_asks_before_it_reverses_a_move_that_may_be_shared() {
    for (values, asks) in [
        ([r#""A.w":130"#, r#""A.x":5"#], true),
        ([r#""A.x":10"#, r#""A.x":15"#], true),
        ([r#""A.h":7"#, r#""A.x":5"#], false),
    ] {
        let mut yard = Yard { is_at_level_7: true, ..two_boxes() };
        let [_, change] = yard.set_offline(values);
        let plan = yard.ask(|past| past.take_back(change)).unwrap().plan(&yard.live, None, |_| String::new());
        assert_eq!(plan.questions.len(), usize::from(asks), "{plan:?}");
    }
}

/// Laptops move and untie, each on what it had. All of it arrives in one cut, or else edit by edit in the order of their times.
#[test]
fn offline_edits_that_arrive_together_are_named_for_what_they_do_one_by_one() {
    let shapes = ["A", "B", "S1", "S2", "S3"];
    for seed in seeds(300) {
        let [together, apart] = [true, false].map(|is_together| {
            let (mut random, mut yard) = (ChaCha8Rng::seed_from_u64(seed), with_row("B.x", 3));
            let (mut laptops, mut edits) = ([0; 3].map(|_| yard.live.clone()), Vec::new());
            for _ in 0..random.random_range(2..7) {
                let (who, number) = (random.random_range(0..3), random.random_range(1..1_000));
                let json = match random.random_bool(0.4) {
                    true => format!(
                        r#"{{"op":"remove","constraint":"{}"}}"#,
                        ["c", "s1", "s2", "s3"].choose(&mut random).unwrap()
                    ),
                    false => {
                        let attribute = ["A.x", "A.w", "B.x", "S2.x", "S3.x"].choose(&mut random).unwrap();
                        format!(r#"{{"op":"set","values":{{"{attribute}":{number}}}}}"#)
                    }
                };
                let made = laptops[who].author(
                    Writer::from_random(10 + who as u64),
                    yard.tick(),
                    &parse_edit(&json).unwrap(),
                );
                edits.extend(made.map(|it| it.edit));
            }
            yard.play(1, r#"{"op":"set","values":{"A.y":7}}"#);
            let changes = Vec::from_iter(edits.iter().map(|it| ChangeId(it.priority())));
            for edit in edits {
                yard.take(edit);
                (!is_together).then(|| yard.cut());
            }
            yard.cut();
            Vec::from_iter(changes.into_iter().map(|change| shapes.map(|it| yard.distance(change, it))))
        });
        assert_eq!(together, apart, "seed {seed}");
    }
}

#[test]
fn a_move_that_arrives_with_the_removal_of_its_tie_is_taken_back_once() {
    let mut yard = two_boxes();
    let edits = [(10, r#"{"op":"move","shapes":["A"],"dx":1000}"#), (11, REMOVE)].map(|(writer, json)| {
        yard.live
            .clone()
            .author(Writer::from_random(writer), yard.tick(), &parse_edit(json).unwrap())
            .unwrap()
            .edit
    });
    yard.play(1, r#"{"op":"set","values":{"A.y":7}}"#);
    let changes = edits.each_ref().map(|it| ChangeId(it.priority()));
    edits.into_iter().for_each(|edit| yard.take(edit));
    yard.cut();
    assert_eq!(changes.map(|it| yard.distance(it, "B")), [1_000, 0]);
    let plan = yard.ask(|past| past.take_back(changes[0])).unwrap().plan(&yard.live, None, |_| String::new());
    yard.edit(7, &Request::Batch(plan.requests)).unwrap();
    assert_eq!(yard.live.get("B.x"), Some(Value::Number(150_000)));
}
