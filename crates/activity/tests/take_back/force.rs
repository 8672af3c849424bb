//! A change is taken back as far as it is in force, whoever has asked for what.

use super::*;

impl Yard {
    /// Makes an edit on a copy, and settles it.
    fn send(&mut self, mut copy: Layout, writer: u64, request: &Request) -> ChangeId {
        let mut authored = copy.author(Writer::from_random(writer), self.tick(), request).unwrap();
        authored.state_in_full();
        let change = ChangeId(authored.edit.priority());
        self.take(authored.edit);
        self.cut();
        change
    }

    /// An edit of one of writer 2's gestures, which puts A somewhere.
    fn put(&mut self, number: u32, role: Role, x: i64) -> ChangeId {
        let set = Request::Set { values: vec![("A.x".into(), Value::Number(x * 1_000))] };
        let set = if role == Role::Do { set.into_shift() } else { set };
        self.edit(2, &set.in_gesture(Gesture { number, role })).inspect(|_| self.cut()).unwrap()
    }

    fn has_nothing_left(&mut self, change: ChangeId) -> bool {
        let plan = self.plan(change);
        plan.requests.is_empty() && plan.questions.is_empty()
    }
}

fn nudge(shape: &str, dx: i64) -> Request {
    Request::Move { shapes: vec![shape.into()], dx: dx * 1_000, dy: 0 }
}

#[test]
fn a_take_back_that_lost_to_a_nudge_can_be_repeated_once() {
    for (shape, nudges_before) in [("A", 0), ("B", 0), ("A", 2)] {
        let mut yard = two_boxes();
        let change = yard.shift(2, "A", 100);
        let mut laptop = yard.live.clone();
        let early = Vec::from_iter(
            (0..nudges_before)
                .map(|_| laptop.author(Writer::from_random(3), yard.tick(), &nudge(shape, 1)).unwrap().edit),
        );
        let back = yard.take_back(change, &[]);
        yard.shift(4, "A", 7);
        early.into_iter().for_each(|edit| yard.take(edit));
        yard.send(laptop, 3, &nudge(shape, 1));
        assert_eq!((yard.xs(["A"]), yard.plan(back).requests), ([101 + nudges_before], vec![]));
        yard.take_back(change, &[Doubt::Changed]);
        assert_eq!(yard.xs(["A"]), [1 + nudges_before]);
        assert!(yard.has_nothing_left(change));
    }
}

#[test]
fn one_that_won_against_a_nudge_cannot() {
    let mut yard = two_boxes();
    let change = yard.shift(2, "A", 100);
    let (plan, copy) = (yard.plan(change), yard.live.clone());
    let lost = yard.shift(3, "B", 1);
    yard.send(copy, 7, &Request::Batch(plan.requests));
    assert!(yard.has_nothing_left(change));
    assert_eq!((yard.xs(["A"]), yard.plan(lost).requests), ([0], vec![]));
}

#[test]
fn of_two_take_backs_at_once_only_the_loser_can_be_repeated() {
    for [loser, winner] in [[0, 1], [1, 0]] {
        let mut yard = two_boxes();
        let changes = [100, 10].map(|dx| yard.shift(2, "A", dx));
        let (plans, copy) = (changes.map(|it| yard.plan(it)), yard.live.clone());
        for at in [loser, winner] {
            yard.send(copy.clone(), 7 + at as u64, &Request::Batch(plans[at].requests.clone()));
        }
        assert!(yard.has_nothing_left(changes[winner]));
        yard.take_back(changes[loser], &[]);
        assert_eq!(yard.xs(["A", "B"]), [0, 150]);
    }
}

#[test]
fn of_a_drag_and_its_redo_only_one_is_taken_back() {
    for [first, second] in [[0, 2], [2, 0]] {
        let mut yard = two_boxes();
        let changes = [(1, Role::Do, 100), (2, Role::Undo, 0), (3, Role::Redo, 100)]
            .map(|(number, role, x)| yard.put(number, role, x));
        yard.shift(3, "B", 1);
        yard.take_back(changes[first], &[]);
        assert!(yard.has_nothing_left(changes[second]));
        assert_eq!(yard.xs(["A"]), [1]);
    }
}

#[test]
fn a_drag_whose_undo_has_overridden_a_nudge_is_not_taken_back_too() {
    let mut yard = two_boxes();
    let drag = yard.put(1, Role::Do, 100);
    yard.shift(3, "B", 1);
    yard.put(2, Role::Undo, 0);
    assert!(yard.has_nothing_left(drag));
}

#[test]
fn a_held_drag_is_listed_above_what_it_has_overridden_and_that_is_not_taken_back() {
    let mut yard = two_boxes();
    let drag = yard.put(1, Role::Do, 20);
    let typed = yard.play(3, r#"{"op":"set","values":{"B.x":220}}"#);
    yard.put(1, Role::Do, 40);
    for limit in 1..4 {
        for shape in [None, Some("B".into())] {
            assert_eq!(ids(&yard.list(Question { shape, ..Question::newest(limit) }))[..2], [drag, typed]);
        }
    }
    assert_eq!(ids(&yard.list(Question { before: Some(drag.into()), ..Question::newest(1) }))[0], typed);
    assert_eq!(ids(&yard.list(Question { since_us: typed.0.time() + 1, ..Question::newest(9) })), [drag]);
    assert_eq!(yard.changes_to("B")[0].shifts[0].after, Value::Number(190_000));
    let plan = yard.plan(typed);
    assert_eq!((plan.requests, plan.questions.len()), (vec![], 2));
}

#[test]
fn a_held_drag_does_not_override_a_width_that_it_passes_through() {
    let mut yard = two_boxes();
    yard.put(1, Role::Do, 20);
    let width = yard.play(3, r#"{"op":"set","values":{"A.w":130,"A.x":25}}"#);
    yard.put(1, Role::Do, 40);
    yard.take_back(width, &[Doubt::Changed, Doubt::Missed]);
    assert_eq!(yard.xs(["A", "B"]), [40, 190]);
}

/// The moves of a rigid pair that are in force on one copy, with their distances.
#[derive(Clone, Default)]
struct Tale(BTreeMap<ChangeId, i64>);

impl Tale {
    fn x(&self) -> i64 {
        self.0.values().sum()
    }
}

/// People nudge and take nudges back, often from an earlier state. Each edit puts the pair where its author meant it to be, so
/// what is in force is what the last author had, with their own edit.
#[test]
fn just_the_moves_that_the_last_author_had_can_be_taken_back() {
    let (mut stale, mut repeats) = (0, 0);
    for seed in seeds(150) {
        let (mut random, mut yard) = (ChaCha8Rng::seed_from_u64(seed), two_boxes());
        // Each earlier state, with the plans that could be made there. A move that overrode others would bring those back.
        let mut states = vec![(yard.live.clone(), Tale::default(), BTreeMap::<ChangeId, Plan>::new())];
        let (mut plain, mut asked) = (Vec::new(), BTreeSet::new());
        for step in 0..9 {
            let at =
                states.len() - 1 - if random.random() { 0 } else { random.random_range(0..states.len()) };
            let (copy, mut tale, plans) = states[at].clone();
            stale += usize::from(at + 1 < states.len());
            match plans.iter().choose(&mut random).filter(|_| random.random()) {
                Some((change, plan)) => {
                    yard.send(copy, 10 + step, &Request::Batch(plan.requests.clone()));
                    tale.0.remove(change);
                    repeats += usize::from(!asked.insert(*change));
                }
                None => {
                    let dx = 3_i64.pow(step as u32);
                    let change =
                        yard.send(copy.clone(), 10 + step, &nudge(["A", "B"][step as usize % 2], dx));
                    plain
                        .extend((copy.get("A.x") == states[states.len() - 1].0.get("A.x")).then_some(change));
                    tale.0.insert(change, dx);
                }
            }
            assert_eq!(yard.xs(["A"]), [tale.x()]);
            let mut plans = BTreeMap::from_iter(plain.iter().map(|&it| (it, yard.plan(it))));
            for (change, plan) in &plans {
                let mut after = yard.live.clone();
                _ = after.author(Writer::from_random(7), yard.now_us, &Request::Batch(plan.requests.clone()));
                let expected = tale.x() - tale.0.get(change).unwrap_or(&0);
                assert_eq!(after.get("A.x"), Some(Value::Number(expected * 1_000)), "{seed} {step} {change}");
            }
            plans.retain(|_, it| !it.requests.is_empty());
            states.push((yard.live.clone(), tale, plans));
        }
    }
    assert!(stale > 0 && repeats > 0);
}

/// Writer 3 makes some edits without having heard that A, B and C are frozen. B is tied between the others.
fn frozen_unheard<const N: usize>(unheard: [&str; N]) -> (Yard, Picture, [ChangeId; N]) {
    let mut yard = two_boxes();
    yard.play(1, r#"{"op":"create","shape":"C","kind":"box"}"#);
    yard.play(1, r#"{"op":"define","constraint":"d","eq":"C.x = B.x + 70"}"#);
    let (mut laptop, frozen) = (yard.live.clone(), picture(&yard.live));
    let edits =
        unheard.map(|it| laptop.author(Writer::from_random(3), yard.tick(), &parse_edit(it).unwrap()));
    let sign = loft_layout::Sign { name: "shop".into(), owner: "ann".into(), note: String::new() };
    yard.edit(2, &Request::Freeze { sign: sign.into(), shapes: ["A", "B", "C"].map(Into::into).into() });
    let changes = edits.map(|it| {
        let edit = it.unwrap().edit;
        let change = ChangeId(edit.priority());
        yard.take(edit);
        change
    });
    yard.cut();
    (yard, frozen, changes)
}

fn breaches(yard: &Yard) -> Vec<String> {
    yard.live.freeze("shop").unwrap().breaches().iter().map(|it| it.message()).collect()
}

#[test]
fn a_frozen_shape_whose_deletion_is_taken_back_is_held_again() {
    let (mut yard, frozen, [b, c]) =
        frozen_unheard([r#"{"op":"delete","shape":"B"}"#, r#"{"op":"delete","shape":"C"}"#]);
    yard.take_back(c, &[]);
    assert_eq!(breaches(&yard), ["B was deleted from ann's freeze shop"]);
    yard.take_back(b, &[]);
    assert_eq!((breaches(&yard), picture(&yard.live)), (vec![], frozen));
    assert!(yard.live.shapes().all(|it| it.is_frozen()) && yard.has_nothing_left(b));
}

#[test]
fn it_comes_back_as_it_was_frozen_with_a_question_if_it_went_otherwise() {
    let (mut yard, frozen, [_, deletion]) =
        frozen_unheard([r#"{"op":"set","values":{"B.y":9}}"#, r#"{"op":"delete","shape":"B"}"#]);
    yard.take_back(deletion, &[Doubt::Frozen]);
    assert_eq!((breaches(&yard), picture(&yard.live)), (vec![], frozen));
}

/// The edit that brings back an edit's write of A.x.
fn restoring(edit: &Edit, x: i64) -> Request {
    let (write, _) = edit.parts().find(|it| matches!(it.1, loft_layout::Op::Write { .. })).unwrap();
    let close =
        Request::Close { key: loft_layout::Key::Work(write), closing: loft_layout::Closing::Restored };
    Request::Batch(vec![Request::Set { values: vec![("A.x".into(), Value::Number(x * 1_000))] }, close])
}

#[test]
fn restoring_a_nudge_or_a_take_back_that_lost_puts_that_in_force() {
    for (nudge_loses, loser_is_late) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut yard = two_boxes();
        let change = yard.shift(2, "A", 40);
        let mut requests = [(3, nudge("A", 1)), (7, Request::Batch(yard.plan(change).requests))];
        requests.rotate_left(usize::from(!nudge_loses));
        let mut edits = requests.map(|(writer, request)| {
            let mut made =
                yard.live.clone().author(Writer::from_random(writer), yard.tick(), &request).unwrap();
            made.state_in_full();
            made.edit
        });
        let restoration = restoring(&edits[0], if nudge_loses { 41 } else { 0 });
        edits.rotate_left(usize::from(loser_is_late));
        for edit in edits {
            yard.take(edit);
            yard.cut();
        }
        yard.edit(if nudge_loses { 3 } else { 7 }, &restoration).unwrap();
        yard.cut();
        let plan = yard.plan(change);
        yard.carry_out(&plan);
        assert_eq!(yard.xs(["A"]), [i64::from(nudge_loses)], "{nudge_loses} {loser_is_late}");
    }
}

#[test]
fn a_drag_of_a_fitting_or_a_label_and_a_lift_are_taken_back_under_a_nudge() {
    for field in ["sits_at", "dx", "z"] {
        let mut yard = two_boxes();
        yard.play(1, &format!(r#"{{"op":"create","shape":"V","kind":"valve","{field}":100}}"#));
        yard.play(1, &format!(r#"{{"op":"define","constraint":"v","eq":"V.x := A.x + V.{field}"}}"#));
        let [drag, _] = [(2, 140), (3, 141)].map(|(writer, mm)| {
            let set = Request::Set { values: vec![(format!("V.{field}"), Value::Number(mm * 1_000))] };
            yard.edit(writer, &set.into_shift()).inspect(|_| yard.cut()).unwrap()
        });
        yard.take_back(drag, &[]);
        assert_eq!(yard.xs(["V"]), [101], "{field}");
    }
}
