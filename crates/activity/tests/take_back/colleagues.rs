//! A take-back overrides no later work unasked, invents no value, and does nothing twice.

use super::*;

impl Yard {
    fn with_pipes() -> Self {
        let mut yard = Self::new();
        for shape in ["P", "Q"] {
            yard.play(1, &format!(r#"{{"op":"create","shape":"{shape}","kind":"pipe","bore":50}}"#));
        }
        yard
    }

    fn set(&mut self, writer: u64, values: &str) -> ChangeId {
        self.play(writer, &format!(r#"{{"op":"set","values":{{{values}}}}}"#))
    }

    fn define(&mut self, writer: u64, eq: &str) -> ChangeId {
        self.play(writer, &format!(r#"{{"op":"define","constraint":"t","eq":"{eq}"}}"#))
    }

    fn delete(&mut self, writer: u64, shape: &str) -> ChangeId {
        self.play(writer, &format!(r#"{{"op":"delete","shape":"{shape}"}}"#))
    }

    /// One edit of writer 2's only gesture.
    fn frame(&mut self, json: &str) -> ChangeId {
        self.edit(2, &parse_edit(json).unwrap().in_gesture(Gesture { number: 7, role: Role::Do })).unwrap()
    }

    /// Ben deletes V, and brings it back elsewhere.
    fn return_at(&mut self, x: i64) {
        let origin = self.live.shape("V").unwrap().origin();
        self.delete(3, "V");
        let create = parse_edit(&format!(r#"{{"op":"create","shape":"V","kind":"box","x":{x}}}"#)).unwrap();
        self.edit(3, &Request::Batch(vec![create, Request::Origin { shape: "V".into(), origin }])).unwrap();
        self.cut();
    }

    fn number(&self, attribute: &str) -> Option<i64> {
        if let Value::Number(number) = self.live.get(attribute)? { Some(number / 1_000) } else { None }
    }

    fn questions(&mut self, change: ChangeId) -> Vec<String> {
        let ben = Writer::from_random(3).get().to_string();
        self.plan(change).questions.iter().map(|it| it.message.replace(&ben, "ben")).collect()
    }
}

const REMOVE: &str = r#"{"op":"remove","constraint":"t"}"#;
const CREATE: &str = r#"{"op":"create","shape":"V","kind":"box"}"#;

#[test]
fn a_returning_formula_asks_before_it_overwrites_a_later_value() {
    let mut yard = Yard::with_pipes();
    yard.define(1, "Q.bore := P.bore");
    let removal = yard.play(2, REMOVE);
    yard.set(3, r#""Q.bore":80"#);
    assert_eq!(yard.questions(removal), ["Q.bore would be pulled along, from 80 to 50"]);
}

#[test]
fn a_bore_is_no_sum_of_distances() {
    let mut yard = Yard::with_pipes();
    let [first, second] = [r#""P.bore":65"#, r#""P.bore":100"#].map(|it| yard.set(2, it));
    let [back, _] = [second, first].map(|it| yard.take_back(it, &[]));
    assert_eq!(yard.questions(back), ["P.bore has since been set, and is left out"]);
    assert_eq!(yard.plan(back).requests, []);
}

#[test]
fn aims_that_conflict_do_not_take_turns() {
    let mut yard = Yard::with_pipes();
    let change = yard.set(2, r#""P.x1":10,"Q.x1":30"#);
    yard.define(3, "Q.x1 = P.x1 + 20");
    yard.take_back(change, &[Doubt::Changed, Doubt::Missed]);
    assert_eq!(yard.plan(change).requests, []);
}

#[test]
fn a_repeat_leaves_a_colleagues_later_deletion_and_removal() {
    let mut yard = Yard::with_pipes();
    yard.define(1, "Q.x2 = Q.x1 + 5");
    let hers = [yard.delete(2, "P"), yard.play(2, REMOVE)];
    hers.into_iter().for_each(|it| _ = yard.take_back(it, &[]));
    yard.set(3, r#""P.bore":80"#);
    let his = [yard.delete(3, "P"), yard.play(3, REMOVE)];
    assert_eq!(yard.questions(hers[0]), ["P was deleted by ben after this was taken back, and is left out"]);
    assert_eq!(hers.map(|it| yard.plan(it).requests), [[], []]);
    yard.take_back(his[0], &[]);
    assert_eq!(yard.number("P.bore"), Some(80));
}

#[test]
fn a_deletion_is_taken_back_again_once_that_is_taken_back_or_undone() {
    let mut yard = Yard::with_pipes();
    let deletion = yard.delete(2, "P");
    let back = yard.take_back(deletion, &[]);
    yard.take_back(back, &[]);
    yard.take_back(deletion, &[]);
    yard.edit(7, &Request::Delete { shape: "P".into() }.in_gesture(Gesture { number: 1, role: Role::Undo }));
    yard.cut();
    yard.take_back(deletion, &[]);
    assert_eq!(yard.number("P.bore"), Some(50));
}

#[test]
fn work_on_a_shape_is_remembered_when_that_has_been_deleted_and_brought_back() {
    let mut yard = Yard::new();
    let creation = yard.play(2, CREATE);
    yard.set(3, r#""V.part":"KW-7""#);
    let deletion = yard.delete(2, "V");
    yard.take_back(deletion, &[]);
    assert_eq!(yard.questions(creation), ["V has since been changed or tied by ben, and would be deleted"]);
}

#[test]
fn work_during_a_gesture_is_a_colleagues_and_its_own_frames_and_a_thaw_are_not() {
    let mut yard = Yard::new();
    let creation = yard.frame(CREATE);
    yard.frame(r#"{"op":"set","values":{"V.w":100}}"#);
    let sign = loft_layout::Sign { name: "shop".into(), owner: "eve".into(), note: String::new() };
    for request in [
        Request::Freeze { sign: sign.into(), shapes: vec!["V".into()] },
        Request::Thaw { freeze: "shop".into() },
    ] {
        yard.edit(4, &request).unwrap();
        yard.cut();
    }
    assert_eq!(yard.plan(creation).questions, []);
    yard.set(3, r#""V.part":"KW-7""#);
    yard.frame(r#"{"op":"set","values":{"V.w":200}}"#);
    yard.cut();
    assert_eq!(yard.questions(creation), ["V has since been changed or tied by ben, and would be deleted"]);
}

#[test]
fn a_shape_returns_with_what_a_colleague_did_during_the_gesture_and_the_preview_has_all_of_it() {
    let mut yard = Yard::with_pipes();
    let gesture = yard.frame(r#"{"op":"move","shapes":["P"],"dx":5}"#);
    yard.set(3, r#""P.deck":3"#);
    yard.shift(3, "P", 2);
    yard.frame(r#"{"op":"delete","shape":"P"}"#);
    yard.cut();
    assert!(yard.plan(gesture).deeds[0].values.iter().any(|it| it.0.name() == "deck"));
    yard.take_back(gesture, &[]);
    assert_eq!(["P.deck", "P.x1"].map(|it| yard.number(it)), [Some(3), Some(2)]);
}

#[test]
fn a_midpoint_that_rounds_is_taken_back_exactly() {
    let mut yard = Yard::with_pipes();
    yard.define(1, "Q.x1 = (P.x1 + P.x2) / 2");
    yard.set(1, r#""P.x2":1000.001"#);
    let (before, change) = (picture(&yard.live), yard.shift(2, "Q", 50));
    yard.take_back(change, &[]);
    assert_eq!(picture(&yard.live), before);
}

#[test]
fn a_formula_returns_with_the_attribute_that_it_reads() {
    let mut yard = Yard::with_pipes();
    yard.set(1, r#""Q.dx":7"#);
    yard.define(1, "Q.x1 := P.x1 + Q.dx");
    let before = picture(&yard.live);
    let offsets = vec![("Q.dx".into(), Value::Absent), ("Q.dy".into(), Value::Number(7_000))];
    let turned = parse_edit(r#"{"op":"define","constraint":"t","eq":"Q.y1 := P.y1 + Q.dy"}"#).unwrap();
    let turn = vec![parse_edit(REMOVE).unwrap(), Request::Set { values: offsets }, turned];
    let turn = yard.edit(2, &Request::Batch(turn)).unwrap();
    yard.cut();
    yard.take_back(turn, &[]);
    assert_eq!(picture(&yard.live), before);
}

#[test]
fn an_unaware_nudge_is_asked_about_even_if_its_outset_has_the_same_checksum() {
    let checksum = |x| loft_layout::Outset::default().with(Default::default(), &Field::X, x).rough_shift();
    let dx = (1..).find(|dx| checksum(dx * 1_000) == checksum(0)).unwrap();
    for is_aware in [false, true] {
        let mut yard = Yard::new();
        yard.play(1, CREATE);
        let (nudge, before) =
            (Request::Move { shapes: vec!["V".into()], dx: 7_000, dy: 0 }, yard.live.clone());
        let drag = yard.shift(2, "V", dx);
        let mut laptop = if is_aware { yard.live.clone() } else { before };
        let mut authored = laptop.author(Writer::from_random(3), yard.tick(), &nudge).unwrap();
        authored.state_in_full();
        yard.take(authored.edit);
        yard.cut();
        assert_eq!(yard.questions(drag).is_empty(), is_aware);
    }
}

#[test]
fn so_is_one_of_a_pipe_whose_ends_have_changed_places() {
    let mut yard = Yard::with_pipes();
    yard.set(1, r#""P.x1":0,"P.x2":1000"#);
    let (nudge, mut laptop) =
        (Request::Move { shapes: vec!["P".into()], dx: 5_000, dy: 0 }, yard.live.clone());
    let reversal = yard.set(2, r#""P.x1":1000,"P.x2":0"#);
    let mut authored = laptop.author(Writer::from_random(3), yard.tick(), &nudge).unwrap();
    authored.state_in_full();
    yard.take(authored.edit);
    yard.cut();
    assert!(!yard.questions(reversal).is_empty());
}

#[test]
fn a_shape_that_has_come_back_without_a_move_is_not_moved_back_again() {
    let mut yard = Yard::with_pipes();
    yard.define(1, "Q.x1 = P.x1 + 200");
    let changes = [yard.shift(2, "P", 450), yard.delete(2, "Q")];
    _ = changes.map(|it| yard.take_back(it, &[]));
    yard.play(2, REMOVE);
    assert_eq!((yard.number("Q.x1"), yard.plan(changes[0]).requests), (Some(200), vec![]));
}

#[test]
fn one_that_has_come_back_anywhere_else_is_asked_about() {
    for (x, doubts, end) in [(450, &[][..], 0), (70, &[Doubt::Changed], -380)] {
        let mut yard = Yard::new();
        yard.play(1, CREATE);
        let change = yard.shift(2, "V", 450);
        yard.return_at(x);
        yard.take_back(change, doubts);
        assert_eq!(yard.xs(["V"]), [end]);
    }
}

#[test]
fn a_later_move_through_a_sum_is_asked_about_if_the_change_has_decided_which_term_gives_way() {
    for (others, is_moved_again) in [(0, false), (0, true), (70, false), (70, true)] {
        let (mut yard, mut values) = (Yard::with_pipes(), r#""P.x1":20"#.to_owned());
        for other in 0..others {
            yard.play(1, &CREATE.replace('V', &format!("V{other}")));
            values += &format!(r#","V{other}.x":1"#);
        }
        yard.play(1, CREATE);
        yard.define(1, "V.x = P.x1 + Q.x1");
        let change = yard.set(2, &values);
        _ = is_moved_again.then(|| yard.shift(3, "P", 5));
        assert_eq!(yard.questions(change), [""; 0]);
        yard.shift(3, "V", 20);
        let asked = "P.x1 has a part in a sum that ben has since moved, and would become 0";
        assert_eq!(yard.questions(change).first().map(|it| &**it), (!is_moved_again).then_some(asked));
    }
}

#[test]
fn a_repeat_leaves_a_value_that_a_colleagues_take_back_has_set() {
    let mut yard = Yard::with_pipes();
    let [first, second] = [r#""P.bore":80"#, r#""P.bore":50"#].map(|it| yard.set(2, it));
    _ = [second, first].map(|it| yard.take_back(it, &[]));
    assert_eq!(yard.plan(second).requests, []);
}

#[test]
fn an_old_tie_does_not_return_unasked_once_a_colleague_has_removed_its_replacement() {
    let mut yard = Yard::with_pipes();
    yard.define(1, "Q.x1 = P.x1 + 100");
    let new = r#"{"op":"define","constraint":"t","eq":"Q.x1 = P.x1 + 150"}"#;
    let change = yard.play(2, &format!(r#"{{"op":"batch","edits":[{REMOVE},{new}]}}"#));
    yard.play(3, REMOVE);
    assert_eq!(
        yard.questions(change),
        ["t, `Q.x1 = P.x1 + 100`, has since been removed by ben, and would be made"]
    );
}

#[test]
fn a_return_that_lacks_only_a_colleagues_equal_move_has_not_taken_the_change_back() {
    let mut yard = Yard::new();
    yard.play(1, CREATE);
    let change = yard.shift(2, "V", 450);
    yard.shift(3, "V", 450);
    yard.return_at(450);
    yard.take_back(change, &[Doubt::Changed]);
    assert_eq!(yard.xs(["V"]), [0]);
}

#[test]
fn a_move_that_a_returning_tie_has_reversed_is_not_reversed_again_unasked() {
    let mut yard = Yard::with_pipes();
    yard.define(1, "Q.x1 := P.x1 + 200");
    let (removal, change) = (yard.play(3, REMOVE), yard.set(2, r#""Q.x1":650"#));
    yard.take_back(removal, &[Doubt::Missed]);
    yard.play(3, REMOVE);
    yard.take_back(change, &[Doubt::Changed]);
}

#[test]
fn piping_keeps_its_first_rank_and_gets_back_any_other() {
    let mut yard = Yard::with_pipes();
    for rank in [7, 9] {
        let edit = format!(r#"{{"op":"set","values":{{"Q.y1":{rank},"Q.start_rank":{rank}}}}}"#);
        let change = yard.play(2, &edit);
        yard.take_back(change, &[]);
        assert_eq!(yard.number("Q.start_rank"), Some(7));
    }
}

#[test]
fn a_take_back_writes_no_number_over_a_later_text() {
    let text = Some(Value::Text("316L".into()));
    let mut yard = Yard::with_pipes();
    yard.set(1, r#""P.m":316"#);
    let emptying = yard.set(1, r#""P.m":{"absent":true}"#);
    yard.set(3, r#""P.m":"316L""#);
    let plan = yard.plan(emptying);
    assert_eq!((plan.requests.len(), plan.questions.len()), (0, 1), "{plan:?}");

    yard.set(1, r#""P.m":316"#);
    yard.define(1, "Q.x1 := P.m + 100");
    yard.set(3, r#""P.m":"316L""#);
    let deletion = yard.delete(1, "Q");
    let plan = yard.plan(deletion);
    assert!(plan.questions.iter().all(|it| !it.message.starts_with("P.m")), "{plan:?}");
    yard.carry_out(&plan);
    assert_eq!(yard.live.get("P.m"), text);
}
