//! Undo never destroys a colleague's work.

use loft_layout::{AttributeView, ConstraintView, Edit, Id, Layout, Op, Value, WrittenBy, attribute_name};
use loft_settlement::lost::{self, Entry};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN, seeds};

fn pair(equations: &[&str]) -> (Desk, Desk) {
    let ana = Desk::boxes(&[(0, 0), (300, 0), (600, 0)], equations);
    let ben = ana.colleague();
    (ana, ben)
}

fn place(desk: &mut Desk) -> String {
    desk.call("place", json!({"kind": "box", "from": [0, 500], "to": [100, 560]}));
    desk.selected().remove(0)
}

fn delete(desk: &mut Desk, name: &str) {
    desk.select(&[name]);
    desk.run("delete");
}

/// Makes an edit as one step of the history.
fn step(desk: &mut Desk, edits: Json) -> bool {
    desk.call("import", json!({"text": json!({"op": "batch", "edits": edits}).to_string()})) == true
}

#[test]
fn work_that_undo_has_brought_back_is_still_the_colleagues() {
    let detours: [fn(&mut Desk, &str); 2] = [|ana, it| assert!(ana.set(it, "label", "Ana’s")), delete];
    for detour in detours {
        let (mut ana, mut ben) = pair(&[]);
        let made = place(&mut ana);
        ana.exchange(&mut ben);
        ben.set(&made, "label", "Ben’s");
        ana.exchange(&mut ben);
        detour(&mut ana, &made);
        assert_eq!(ana.run("undo"), Json::Null);
        assert_eq!(ana.run("undo"), format!("Did not undo that: a colleague has changed {made} since."));
        assert_eq!(ana.text(&format!("{made}.label")), "Ben’s");
    }
}

#[test]
fn so_is_a_constraint_or_a_check() {
    let (mut ana, mut ben) = pair(&[]);
    let made = [place(&mut ana), place(&mut ana)];
    ana.exchange(&mut ben);
    step(&mut ben, json!([{"op": "define", "constraint": "c", "eq": format!("A.w = {}.w", made[1])}]));
    step(&mut ben, json!([{"op": "check", "check": "k", "rule": format!("{}.w >= 5", made[0])}]));
    ana.exchange(&mut ben);
    step(&mut ana, json!([{"op": "remove", "constraint": "c"}, {"op": "remove", "check": "k"}]));
    (0..4).for_each(|_| drop(ana.run("undo")));
    let layout = &ana.host.layout;
    assert_eq!((layout.shape_count(), layout.constraint_count(), layout.check_count()), (5, 1, 1));
}

#[test]
fn a_pipe_that_stays_for_a_colleagues_sake_stays_joined() {
    let (mut ana, mut ben) = pair(&[]);
    ana.call("drawPipe", json!({"points": [[99, 30], [301, 30]]}));
    let (pipe, ties) = (ana.selected().remove(0), ana.equations());
    ana.exchange(&mut ben);
    ben.set(&pipe, "part", "DN50");
    ana.exchange(&mut ben);
    assert_eq!(ana.run("undo"), format!("Did not undo that: a colleague has changed {pipe} since."));
    assert!(ties.len() >= 4 && ana.equations() == ties);
}

#[test]
fn undo_does_not_bring_back_a_constraint_that_a_colleague_removed() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200", "C.y = A.y"]);
    ana.call("setGap", json!({"constraint": "c1", "typed": "50"}));
    ana.call("remove", json!({"constraint": "c2"}));
    ben.call("remove", json!({"constraint": "c2"}));
    ana.exchange(&mut ben);
    ben.call("remove", json!({"constraint": "c1"}));
    ana.exchange(&mut ben);
    assert_eq!(ana.run("undo"), "Did not undo that: a colleague has removed c2 since.");
    assert_eq!(ana.run("undo"), "Left c1 alone, to keep a colleague’s later work.");
    assert_eq!(ana.equations(), [""; 0]);
}

#[test]
fn undo_says_so_before_it_goes_past_a_step() {
    let locks = "Did not undo that: a colleague has locked A since.";
    let gone = "There was nothing left to undo of that: a colleague got there first.";
    type Act = fn(&mut Desk);
    let cases: [(Act, Act, &str); 4] = [
        (|ana| ana.drag(&["A"], [10.0, 5.0]), |ben| assert!(ben.constrain(&["A"], "lock")), locks),
        (|ana| ana.drag(&["A"], [10.0, 0.0]), |ben| assert!(ben.set("A", "x", "0")), gone),
        (|ana| _ = ana.define("B.y = A.y"), |ben| delete(ben, "B"), gone),
        (
            |ana| ana.drag(&["A"], [10.0, 0.0]),
            |ben| assert!(ben.set("B", "x", "70") && ben.define("A.x = B.x - 60")),
            "Did not undo that: a colleague has changed A since.",
        ),
    ];
    for (own, theirs, said) in cases {
        let (mut ana, mut ben) = pair(&[]);
        ana.set("C", "label", "Before");
        own(&mut ana);
        ana.exchange(&mut ben);
        theirs(&mut ben);
        ana.exchange(&mut ben);
        assert_eq!((ana.run("undo"), ana.text("C.label")), (said.into(), "Before".into()));
        assert_eq!((ana.run("undo"), ana.text("C.label")), (Json::Null, String::new()));
    }
}

#[test]
fn undoing_a_rejected_change_of_a_constraint_brings_back_the_old_one() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    assert!(ben.define("C.y = A.y"));
    ana.host.now_us = 1_000;
    step(
        &mut ana,
        json!([{"op": "remove", "constraint": "c1"}, {"op": "define", "constraint": "c1", "eq": "C.y = A.y"}]),
    );
    ana.exchange(&mut ben);
    ana.judge();
    assert_eq!((ana.run("undo"), ana.equations().len()), (Json::Null, 2));
}

#[test]
fn what_an_offline_undo_wiped_is_lost() {
    let (mut ana, mut ben) = pair(&[]);
    ana.drag(&["A"], [10.0, 0.0]);
    let made = place(&mut ana);
    ana.exchange(&mut ben);
    assert!(ben.set(&made, "label", "Ben’s") && ben.set("A", "x", "77"));
    ana.host.now_us = 1_000;
    assert_eq!([ana.run("undo"), ana.run("undo")], [Json::Null, Json::Null]);
    ana.exchange(&mut ben);
    assert_eq!(ben.told(), [format!("{made}.label (deleted)"), "A.x".into()]);
}

#[test]
fn undoing_a_step_that_hit_a_colleagues_old_number_by_chance_gives_no_notice() {
    let (mut ana, mut ben) = pair(&["C.x := 600"]);
    assert!(ana.set("B", "x", "5"));
    let define = |name, eq| json!({"op": "define", "constraint": name, "eq": eq});
    assert!(step(&mut ana, json!([define("t", "B.x = C.x - 595")])));
    ana.exchange(&mut ben);
    for (name, eq) in [("t", "B.x = C.x - 45"), ("c1", "C.x := 50")] {
        assert!(step(&mut ben, json!([{"op": "remove", "constraint": name}, define(name, eq)])));
        ana.exchange(&mut ben);
        ana.judge_for(&mut ben);
        assert_eq!(ana.told(), [""; 0]);
    }
    assert_eq!((ben.mm(["B.x"]), ben.run("undo")), ([5.0], Json::Null));
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    assert_eq!(ana.told(), [""; 0], "nothing of hers is lost");
}

#[test]
fn two_undos_of_one_deletion_leave_one_shape() {
    let mut ana = Desk::new(&RUN);
    let mut ben = ana.colleague();
    [&mut ana, &mut ben].into_iter().for_each(|desk| delete(desk, "T"));
    ana.exchange(&mut ben);
    assert_eq!([ana.run("undo"), ben.run("undo")], [Json::Null, Json::Null]);
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    assert_eq!(
        ben.listed().last().unwrap()["double"],
        ben.host.layout.doubles().next().unwrap().name().as_ref()
    );
    assert_eq!(ben.merge_doubles(), 1);
    ana.exchange(&mut ben);
    assert_eq!((ana.host.layout.shape_count(), ana.equations().len(), ana.host.layout.violated()), (4, 7, 0));
}

#[test]
fn escape_and_undo_return_to_what_a_colleague_set_during_the_drag() {
    for (goes_on, shape, ending) in [false, true]
        .into_iter()
        .flat_map(|goes_on| ["A", "B"].map(|shape| (goes_on, shape)))
        .flat_map(|(goes_on, shape)| [&["cancelDrag"][..], &["drop", "undo"]].map(|it| (goes_on, shape, it)))
    {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
        ana.select(&["A"]);
        ana.run("beginDrag");
        ana.call("dragTo", json!({"delta": [10, 10], "snap": false}));
        ana.exchange(&mut ben);
        ben.set(shape, "x", "900");
        ana.exchange(&mut ben);
        if goes_on {
            ana.call("dragTo", json!({"delta": [20, 20], "snap": false}));
        }
        ending.iter().for_each(|op| drop(ana.run(op)));
        assert_eq!(ana.mm([&format!("{shape}.x"), "A.y"]), [900.0, 0.0], "{goes_on} {shape} {ending:?}");
    }
}

#[test]
fn checks_are_undone_and_redone_and_come_back_with_their_shape() {
    let (mut ana, mut ben) = pair(&[]);
    let rules =
        |desk: &Desk| desk.host.layout.checks().map(|check| check.rule()).collect::<Vec<_>>().join("; ");
    let check = |rule| json!({"op": "check", "check": "k", "rule": rule});
    let remove = json!({"op": "remove", "check": "k"});
    assert!(step(&mut ana, json!([check("B.x >= A.right + 600")])));
    assert!(step(&mut ana, json!([remove, check("B.x >= A.right + 50")])));
    delete(&mut ana, "A");
    let states = ["", "B.x >= A.right + 600", "B.x >= A.right + 50", ""];
    for (op, state) in
        [("undo", 2), ("undo", 1), ("undo", 0), ("redo", 1), ("redo", 2), ("redo", 3), ("undo", 2)]
    {
        assert_eq!((ana.run(op), rules(&ana)), (Json::Null, states[state].into()));
    }
    ana.exchange(&mut ben);
    step(&mut ben, json!([remove]));
    ana.exchange(&mut ben);
    assert_eq!(ana.run("undo"), "Did not undo that: a colleague has removed k since.");
}

/// Something that one person did, told apart from all else by its value or its name.
#[derive(Clone, Debug)]
struct Work {
    by: usize,
    shape: String,
    /// If two people bring one shape back, the later one comes to show another id.
    identity: Id,
    edit: Id,
    /// Somebody has knowingly displaced it, so that it can no longer be lost.
    named: bool,
    what: What,
    /// How its constraint's equation ends. One with the other's gap is theirs, though it has the same id.
    gap: Option<String>,
    /// The other has replaced it by a gesture, which they may redo. If undo brings it back, that is their edit.
    replaced: bool,
    /// It has ceased to show at some time, so a constraint can give its value again only by chance.
    faded: bool,
    /// A gesture of the other's has given its attribute the same number, which it had ceased to show.
    hit_again: bool,
}

#[derive(Clone, Debug)]
enum What {
    Value(String, Value),
    Tie(String),
}

fn gap_of(constraint: ConstraintView) -> Option<String> {
    Some(constraint.eq().rsplit(' ').next()?.into())
}

impl What {
    fn constraint<'a>(&self, layout: &'a Layout) -> Option<ConstraintView<'a>> {
        if let Self::Tie(name) = self { layout.constraint(name) } else { None }
    }

    fn gap(&self, layout: &Layout) -> Option<String> {
        gap_of(self.constraint(layout)?)
    }
}

impl Work {
    /// Its attribute on the shape that it was done to, or once that is deleted, on those that were made again with its id.
    fn attributes<'a>(&self, layout: &'a Layout) -> Vec<AttributeView<'a>> {
        let What::Value(name, _) = &self.what else { return Vec::new() };
        let given = self.shape.split('~').next().unwrap();
        let remade = || Vec::from_iter(layout.shapes().filter(|it| it.given_name() == given));
        let shapes = layout.shape_with(self.identity).map_or_else(remade, |it| vec![it]);
        shapes.into_iter().filter_map(|it| it.attribute(name.rsplit('.').next()?)).collect()
    }

    fn shows(&self, layout: &Layout) -> bool {
        match &self.what {
            What::Value(_, value) => self.attributes(layout).iter().any(|it| it.value() == *value),
            What::Tie(name) if self.replaced && self.gap.is_some() => {
                // Two who each make it again while apart leave two with its id.
                layout
                    .constraints()
                    .any(|it| it.name().split('~').next() == Some(name) && gap_of(it) == self.gap)
            }
            What::Tie(name) => layout.constraint(name).is_some() || layout.check(name).is_some(),
        }
    }

    /// If it shows, its constraint's identity, which a new gap changes, or else its own.
    fn showing(&self, layout: &Layout) -> Option<Id> {
        self.shows(layout).then(|| self.what.constraint(layout).map_or(self.edit, |it| it.id()))
    }

    /// Whether the other, who had replaced it, has written it again by an undo. It is then their own value.
    fn is_written_back(&self, layout: &Layout) -> bool {
        self.replaced && self.attributes(layout).iter().any(|it| it.written().writer() != self.edit.writer())
    }

    /// Whether the number is the other's own, who came to it by chance and has written or kept it. They may take that back.
    fn is_chance(&self, layout: &Layout) -> bool {
        let attributes = self.attributes(layout);
        self.hit_again
            && !attributes.is_empty()
            && attributes.iter().all(|it| it.kept().unwrap_or(it.written()).writer() != self.edit.writer())
    }

    /// Whether it has shown all along. On a shape that was made again, another value's constraint gives it only by chance.
    fn lasts(&self, layout: &Layout) -> bool {
        let is_its = |it: &AttributeView| it.shape().id() == self.identity || it.shows_its_write();
        !self.faded && self.shows(layout) && self.attributes(layout).iter().all(is_its)
    }

    fn stands(&self, layout: &Layout) -> bool {
        let What::Value(_, value) = &self.what else { return self.shows(layout) };
        self.attributes(layout).iter().any(|it| it.is_source() && it.value() == *value)
    }
}

fn names(edit: &Edit, other: Id) -> bool {
    let removes = |op: &Op| matches!(op, Op::Remove { constraint: it, .. } | Op::Uncheck { check: it } if it.resolve(edit.priority()).with_part(0) == other);
    edit.named().any(|run| run.start().with_part(0) == other) || edit.ops.iter().any(removes)
}

/// Two people, and a layout that has every edit as soon as it is made.
struct Yard {
    desks: [Desk; 2],
    whole: Layout,
    works: Vec<Work>,
}

impl Yard {
    fn gather(&mut self) {
        self.desks.iter().flat_map(|desk| &desk.host.edits).for_each(|edit| _ = self.whole.apply(edit));
        self.whole.solve();
    }

    fn meet(&mut self) {
        let [ana, ben] = &mut self.desks;
        ana.exchange(ben);
        [&mut *ana, ben].into_iter().for_each(Desk::judge);
        self.whole = ana.host.layout.clone();
    }

    fn gesture(&mut self, by: usize, random: &mut ChaCha8Rng, serial: i64) {
        let desk = &mut self.desks[by];
        let names: Vec<String> = desk.host.layout.shapes().map(|shape| shape.name().into()).collect();
        let ties: Vec<String> = desk.host.layout.constraints().map(|it| it.name().into()).collect();
        let (Some(shape), Some(other)) = (names.choose(random), names.choose(random)) else {
            return drop(place(desk));
        };
        let field = *["x", "x", "y", "w", "label", "note"].choose(random).unwrap();
        let (name, tie) = (attribute_name(shape, field), format!("t{serial}"));
        let [x, other_x] = [shape, other].map(|it| attribute_name(it, "x"));
        let identity = desk.host.layout.shape(shape).unwrap().id();
        let what = match random.random_range(0..12) {
            0..4 => {
                let typed =
                    if field.len() > 1 { format!("text {serial}") } else { format!("{serial}.{serial:02}1") };
                desk.set(shape, field, &typed)
                    .then(|| What::Value(name.clone(), desk.host.layout.get(&name).unwrap()))
            }
            4 | 5 => {
                let gap =
                    desk.mm([&x])[0] - desk.mm([&other_x])[0] + *[0.0, 0.0, 35.0].choose(random).unwrap();
                let eq = match random.random_range(0..5) {
                    0 => format!("{x} := {:.3}", desk.mm([&x])[0]),
                    1 => format!(
                        "{x} = ({other_x} + {}) / 2",
                        attribute_name(names.choose(random).unwrap(), "y")
                    ),
                    _ => format!("{x} = {other_x} + {gap:.3}"),
                };
                step(desk, json!([{"op": "define", "constraint": tie, "eq": eq}])).then_some(What::Tie(tie))
            }
            6 => step(desk, json!([{"op": "check", "check": tie, "rule": format!("{x} >= 0")}]))
                .then_some(What::Tie(tie)),
            choice => {
                match (choice, ties.choose(random)) {
                    (7, Some(tie)) => drop(desk.call("remove", json!({"constraint": tie}))),
                    (8, Some(tie)) => drop(desk.call("setGap", json!({"constraint": tie, "typed": "45"}))),
                    (9, _) => delete(desk, shape),
                    (10, _) => desk.drag(&[shape], [serial as f64 * 10.0, 30.0]),
                    _ => drop(place(desk)),
                }
                None
            }
        };
        self.works.extend(what.map(|what| Work {
            by,
            shape: shape.clone(),
            identity,
            edit: desk.host.edits.last().unwrap().priority(),
            gap: what.gap(&desk.host.layout),
            what,
            replaced: false,
            named: false,
            faded: false,
            hit_again: false,
        }));
    }

    /// Returns how often an undo wiped something, which was then found lost.
    fn play(&mut self, seed: u64) -> usize {
        let (mut random, mut online, mut told) = (ChaCha8Rng::seed_from_u64(seed), true, 0);
        let mut has_parted = false;
        for serial in 1..60 {
            let by = random.random_range(0..2);
            // With one seed in three, the clocks say nothing.
            self.desks[by].host.now_us = if seed.is_multiple_of(3) { 0 } else { serial as u64 * 1_000 };
            let op = *["undo", "undo", "undo", "redo", "", "", "", "", ""].choose(&mut random).unwrap();
            // Each of the other's works: whether it stands for its author and in the whole, and for the one who acts.
            let [own, other] = [by, 1 - by].map(|who| &self.desks[who].host.layout);
            let theirs = self.works.iter().enumerate();
            let theirs = theirs.filter(|(_, work)| work.by != by && !work.is_chance(own));
            let before: Vec<_> = theirs
                .map(|(at, it)| {
                    (
                        at,
                        (it.stands(&self.whole) || it.lasts(&self.whole))
                            && it.shows(other)
                            && !it.is_written_back(&self.whole),
                        it.stands(own) || (it.lasts(own) && own.sight().includes(own, it.edit)),
                        it.showing(own),
                    )
                })
                .collect();
            match op {
                "" => self.gesture(by, &mut random, serial),
                _ => drop(self.desks[by].run(op)),
            }
            self.gather();
            let edits = Vec::from_iter(self.desks.iter().flat_map(|desk| &desk.host.edits).cloned());
            let (own, mut wiped) = (&self.desks[by].host.layout, Vec::new());
            for (at, stood, stood_in_sight, showed) in before {
                let work = &mut self.works[at];
                if op.is_empty() {
                    work.replaced |= showed.is_some() && showed != work.showing(own);
                    work.hit_again |=
                        matches!(work.what, What::Value(..)) && showed.is_none() && work.shows(own);
                } else if !(work.replaced && op == "redo" && showed.is_some()) {
                    assert!(
                        !stood_in_sight || work.shows(own),
                        "seed {seed}, {op} {serial} wiped {work:?} in plain sight"
                    );
                    wiped.extend((stood && !work.named && !work.shows(&self.whole)).then(|| work.clone()));
                }
            }
            for work in &mut self.works {
                // Its author's undo may have written it again.
                let writes = work.attributes(&self.whole).into_iter().map(|it| it.written().with_part(0));
                let own =
                    Vec::from_iter(writes.filter(|it| it.writer() == work.edit.writer()).chain([work.edit]));
                work.named |= edits.iter().any(|edit| own.iter().any(|&it| names(edit, it)));
                let is_deleted_by = |edit: &Edit| {
                    let deletes = |op: &Op| matches!(op, Op::Delete { shape } if shape.resolve(edit.priority()) == work.identity);
                    edit.ops.iter().any(deletes)
                };
                work.named |= edits.iter().any(|it| it.writer == work.edit.writer() && is_deleted_by(it));
                work.faded |= !(work.shows(&self.whole) && work.shows(&self.desks[work.by].host.layout));
            }
            has_parted |= !online;
            online ^= random.random_bool(0.15);
            if online || !wiped.is_empty() {
                self.meet();
                let losses = self.desks.each_mut().map(Desk::losses);
                let is_quiet = losses.iter().all(Vec::is_empty);
                assert!(
                    has_parted || is_quiet,
                    "seed {seed}: they took turns until {serial}, and heard {losses:?}"
                );
                for work in wiped.iter().filter(|work| !work.shows(&self.whole)) {
                    let is_about = |loss: &Entry| match (&work.what, &loss.work) {
                        (What::Value(name, value), lost::Work::Write { field, value: lost, .. }) => {
                            name.rsplit('.').next() == Some(field.name()) && value == lost
                        }
                        (What::Tie(_), _) => loss.id.with_part(0) == work.edit,
                        _ => false,
                    };
                    let is_lost = self.desks[work.by].host.lost.entries().any(is_about);
                    assert!(is_lost, "seed {seed}, {op} {serial} wiped {work:?}, and they heard {losses:?}");
                    told += 1;
                }
            }
        }
        told
    }
}

fn play(seed: u64) -> usize {
    let (ana, ben) = pair(&["B.x = A.right + 200"]);
    Yard { whole: ana.host.layout.clone(), desks: [ana, ben], works: Vec::new() }.play(seed)
}

#[test]
fn no_undo_removes_the_others_work_in_sight_or_untold() {
    let told: usize = seeds(2_500).chain([3_244, 104_903, 200_585]).map(play).sum();
    assert!(told >= 20, "only {told} undos wiped anything");
}

#[test]
fn a_step_can_be_undone_after_a_colleague_has_undone_theirs() {
    type Act = fn(&mut Desk);
    let theirs: [Act; 6] = [
        |ben| delete(ben, "C"),
        |ben| delete(ben, "B"),
        |ben| delete(ben, "A"),
        |ben| _ = ben.call("remove", json!({"constraint": "c2"})),
        |ben| _ = ben.call("setGap", json!({"constraint": "c1", "typed": "7"})),
        |ben| ben.drag(&["C"], [40.0, 0.0]),
    ];
    for (case, act) in theirs.into_iter().enumerate() {
        let (mut ana, mut ben) = pair(&["B.x = A.right + 200", "C.x = B.right + 200"]);
        ana.drag(&["A"], [10.0, 0.0]);
        ana.exchange(&mut ben);
        for _ in 0..2 {
            act(&mut ben);
            assert_eq!(ben.run("undo"), Json::Null);
        }
        ana.exchange(&mut ben);
        assert_eq!((ana.run("undo"), ana.mm(["A.x", "C.x"])), (Json::Null, [0.0, 600.0]), "{case}");
        ana.exchange(&mut ben);
        assert_eq!([ana.told(), ben.told()], [[""; 0]; 2], "{case}");
    }
}

#[test]
fn but_a_tie_that_they_made_since_is_still_theirs_when_it_has_come_back() {
    let (mut ana, mut ben) = pair(&[]);
    ana.drag(&["A"], [10.0, 0.0]);
    ana.exchange(&mut ben);
    assert!(ben.constrain(&["A", "B"], "right-of"));
    delete(&mut ben, "B");
    ben.run("undo");
    ana.exchange(&mut ben);
    assert_eq!(ana.run("undo"), "Did not undo that: a colleague has changed A since.");
}

#[test]
fn undoing_a_rejected_constraint_says_that_nothing_is_left_and_undoes_nothing_else() {
    let (mut ana, mut ben) = pair(&[]);
    ana.drag(&["C"], [10.0, 0.0]);
    ana.host.now_us = 1_000;
    assert!(ben.define("B.y = A.y") && ana.define("A.y = B.y"));
    ana.exchange(&mut ben);
    ana.judge_for(&mut ben);
    assert_eq!(ana.run("undo"), "There was nothing left to undo of that: its constraint was rejected.");
    assert_eq!((ana.host.edits.len(), ana.run("panel")["undo"].take()), (0, json!("Move")));
}

#[test]
fn a_colleagues_undo_makes_way_though_it_comes_inside_a_snapshot_and_their_typing_does_not() {
    for (is_undone, x) in [(true, 0.0), (false, 10.0)] {
        let (mut ana, mut ben) = pair(&["B.x = A.x + 300"]);
        ana.set("A", "x", "10");
        ana.exchange(&mut ben);
        ben.set("A", "x", "20");
        match is_undone {
            true => assert_eq!(ben.run("undo"), Json::Null),
            false => assert!(ben.set("A", "x", "10")),
        }
        ana.host.layout = Layout::load(&ben.host.layout.snapshot()).unwrap();
        ana.receive(&[]);
        assert_eq!(ana.run("undo").is_null(), is_undone);
        assert_eq!(ana.mm(["A.x", "B.x"]), [x, x + 300.0]);
    }
}

#[test]
fn so_does_their_undo_of_a_drag_of_several_linked_shapes() {
    let (mut ana, mut ben) = pair(&["B.x = A.x + 300", "C.x = B.x + 300"]);
    ana.set("A", "x", "10");
    ana.exchange(&mut ben);
    ben.drag(&["A", "C"], [500.0, 0.0]);
    assert_eq!(ben.run("undo"), Json::Null);
    ana.host.layout = Layout::load(&ben.host.layout.snapshot()).unwrap();
    ana.receive(&[]);
    assert_eq!((ana.run("undo"), ana.mm(["A.x", "C.x"])), (Json::Null, [0.0, 600.0]));
}

#[test]
fn a_servers_plan_is_outdated_only_by_a_change_to_what_it_writes() {
    let (mut ana, _) = pair(&["C.x := A.x + B.x"]);
    let set = loft_layout::Request::Set { values: vec![("A.x".into(), Value::Number(7_000))] };
    let request = json!([set, [["A.x", Value::Number(0)]]]).to_string();
    let deed = |shape, x| json!({"shape": shape, "did": "alter", "before": {"x": x}, "after": {"x": x + 7}});
    let plan = json!({"label": "Take back", "request": request, "deeds": [deed("A", 0), deed("C", 300)]});
    ana.set("A", "x", "1");
    assert_eq!(ana.call("carryOut", plan.clone()), "outdated");
    ana.set("A", "x", "0");
    ana.set("B", "x", "310");
    assert_eq!(ana.call("carryOut", plan), "done");
    assert_eq!(ana.mm(["C.x"]), [317.0]);
}

#[test]
fn a_follower_that_is_back_at_an_old_write_is_nobodys_later_work() {
    let (mut ana, mut ben) = pair(&["B.x = A.right + 200"]);
    ben.drag(&["A", "B", "C"], [10.0, 0.0]);
    ben.set("B", "x", "320");
    ana.exchange(&mut ben);
    step(&mut ana, json!([{"op": "set", "values": {"A.x": 0, "C.x": 600}}]));
    ana.drag(&["A"], [20.0, 40.0]);
    for (way, places) in
        [("undo", [0.0, 0.0, 600.0]), ("undo", [20.0, 0.0, 610.0]), ("redo", [0.0, 0.0, 600.0])]
    {
        assert_eq!((ana.run(way), ana.mm(["A.x", "A.y", "C.x"])), (Json::Null, places));
    }
}

#[test]
fn undo_leaves_a_new_shape_that_a_colleague_has_commented_on() {
    for is_own in [true, false] {
        let mut ana = Desk::boxes(&[(0, 0)], &[]);
        let mut ben = ana.colleague();
        ana.select(&["A"]);
        ana.run("duplicate");
        let act = json!({"op": "start", "on": {"shape": ana.selected()[0]}, "text": "Keep this"});
        ana.exchange(&mut ben);
        let user = json!({"name": "ben", "isAdministrator": false});
        let acted =
            if is_own { &mut ana } else { &mut ben }.call("comment", json!({"user": user, "act": act}));
        assert!(acted["thread"].is_string(), "{acted}");
        ana.exchange(&mut ben);
        let said = ana.run("undo");
        assert_eq!(
            said.as_str().is_some_and(|it| it.contains("a colleague has commented on")),
            !is_own,
            "{said}"
        );
        assert_eq!(ana.host.layout.shape_count(), if is_own { 1 } else { 2 });
    }
}
