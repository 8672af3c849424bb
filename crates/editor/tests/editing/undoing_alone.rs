//! One person's undos and redos give exactly the earlier state, also once they are settled, and nobody is told of a loss.

use loft_layout::Layout;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN, seeds};
use crate::history::{assert_same, export, gesture};
use crate::yard::{ANA, Yard};

/// An export, and what **Why?** says of each attribute, but for when and how its source was last written.
fn state(desk: &mut Desk) -> Vec<String> {
    let attributes = desk.host.layout.shapes().flat_map(|it| it.attributes());
    let computed = Vec::from_iter(attributes.filter(|it| !it.is_source()).map(|it| it.name()));
    let mut lines = export(&desk.host.layout);
    for name in computed {
        let why = desk.call("why", json!({"attribute": name}));
        let [source, offset] = ["source", "offset"].map(|it| &why[it]["attribute"]);
        lines.push(format!("{name} follows {source} and {offset} by {}", why["path"]));
    }
    lines.sort();
    lines
}

/// One person, with the state after each step that they could undo or redo.
struct Lone {
    yard: Yard,
    states: Vec<Vec<String>>,
    at: usize,
    story: String,
}

impl Lone {
    fn opening(layout: Layout, story: String) -> Self {
        let mut yard = Yard::opening(layout);
        yard.desks[ANA].host.states_in_full = true;
        Self { states: vec![state(yard.at(ANA))], yard, at: 0, story }
    }

    /// Four boxes that are tied in a row.
    fn with_row() -> Self {
        let ties = ["B.x = A.right + 30", "C.x = B.right + 30", "D.x = C.right + 30"];
        Self::opening(Desk::boxes(&[(0, 0), (130, 0), (260, 0), (390, 0)], &ties).host.layout, "a row".into())
    }

    /// Makes a gesture, which may come to nothing.
    fn act(&mut self, deed: impl FnOnce(&mut Desk)) {
        deed(self.yard.at(ANA));
        let (steps, now) = (self.yard.desks[ANA].editor.steps_to_undo(), state(self.yard.at(ANA)));
        self.story += &format!(", {}", self.yard.at(ANA).run("panel")["undo"]);
        if steps > self.at {
            assert_eq!(steps, self.at + 1, "{}", self.story);
            self.at = steps;
            self.states.splice(steps.., [now]);
        }
        self.check("after a gesture");
    }

    /// Undoes or redoes, if there is a step for that.
    fn travel(&mut self, op: &str) {
        let to = if op == "undo" { self.at.checked_sub(1) } else { Some(self.at + 1) };
        if let Some(to) = to.filter(|&it| it < self.states.len()) {
            (self.at, self.story) = (to, format!("{}, {op}", self.story));
            assert_eq!(self.yard.at(ANA).run(op), Json::Null, "{}", self.story);
            self.check("at once");
        }
    }

    fn settle(&mut self) {
        self.yard.send(&[ANA]);
        self.yard.hear(ANA);
        assert_eq!(self.yard.desks[ANA].host.layout.digest(), self.yard.live.digest());
        self.check("once settled");
        let open = Vec::from_iter(self.yard.open.values().filter(|it| !it.is_moot(&self.yard.live)));
        assert!(open.is_empty(), "{}: the inbox has {open:?}", self.story);
    }

    fn check(&mut self, when: &str) {
        let desk = &mut self.yard.desks[ANA];
        assert_same(&state(desk), &self.states[self.at], &format!("{}: {when}", self.story));
        assert_eq!(desk.told(), [""; 0], "{}: {when}", self.story);
    }

    /// Takes steps such as `drag B`, and lets each settle.
    fn play(mut self, steps: &str) {
        for step in steps.split(", ") {
            match *Vec::from_iter(step.split(' ')) {
                [op @ ("undo" | "redo")] => self.travel(op),
                ["drag", shape] => self.act(|desk| desk.drag(&[shape], [20.0, 0.0])),
                ["part", text] => self.act(|desk| assert!(desk.set("A", "part", text))),
                ["remove", tie] => self.act(|desk| _ = desk.call("remove", json!({"constraint": tie}))),
                ["delete", shape] => self.act(|desk| {
                    desk.select(&[shape]);
                    desk.run("delete");
                }),
                ["mirror"] => self.act(|desk| {
                    desk.select(&["A", "B", "C", "D"]);
                    assert!(desk.turn("mirror-across"));
                }),
                ["replace"] => self.act(|desk| {
                    assert!(!desk.define("A.right = B.x - 90"));
                    assert_eq!(desk.call("fix", json!({"index": 0})), true);
                }),
                _ => panic!("{step}"),
            }
            self.settle();
        }
    }
}

#[test]
fn the_sequences_after_which_settlement_moved_shapes_are_exact() {
    for steps in [
        "drag D, drag D, mirror, undo, redo, undo, undo",
        "drag D, drag B, delete C, undo, undo",
        "drag D, delete C, undo, drag B, undo",
        "drag B, drag C, delete B, undo, redo, undo, undo",
        "drag D, drag B, remove c2, undo, undo",
        "drag B, replace, undo, redo",
        "part 0042, part 0042x, delete A, undo, undo, redo, undo",
    ] {
        Lone::with_row().play(steps);
    }
}

/// Any of the usual gestures, or one that makes, replaces or turns several things at once.
fn any_gesture(desk: &mut Desk, random: &mut ChaCha8Rng) {
    let names = Vec::from_iter(desk.host.layout.shapes().map(|it| it.name().into_owned()));
    let count = *[1, 2, 2, names.len()].choose(random).unwrap();
    let picked = Vec::from_iter(names.choose_multiple(random, count).map(String::as_str));
    desk.select(&picked);
    desk.run("dismiss");
    match random.random_range(0..12) {
        _ if picked.is_empty() => gesture(desk, random),
        0 | 1 => {
            _ = desk
                .turn(["clockwise", "anticlockwise", "mirror-across", "mirror-down"].choose(random).unwrap())
        }
        2 => {
            let (text, at) = (desk.run("copy"), [(); 2].map(|()| random.random_range(-900..900)));
            desk.call("paste", json!({"text": text.as_str().unwrap_or_default(), "at": at}));
        }
        3 => {
            let field = ["part", "label", "tag"].choose(random).unwrap();
            desk.set(picked[0], field, ["0042", "0042x", "42", "1e3", ""].choose(random).unwrap());
        }
        4 => desk.drag(&picked[..1], [20.0, 10.0]),
        5 if !desk.constrain(&picked, ["right-of", "left-of"].choose(random).unwrap()) => {
            desk.call("fix", json!({"index": 0}));
        }
        5 => {}
        _ => gesture(desk, random),
    }
}

fn wander(seed: u64, mut lone: Lone) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    // A cut may have one step or several, so an undo may come before its step's verdicts.
    let haste = *[0.0, 0.5].choose(&mut random).unwrap();
    lone.story += &format!(", seed {seed}");
    for _ in 0..40 {
        match random.random_range(0..10) {
            0..5 => lone.act(|desk| any_gesture(desk, &mut random)),
            5..8 => lone.travel("undo"),
            _ => lone.travel("redo"),
        }
        if !random.random_bool(haste) {
            lone.settle();
        }
    }
    for op in ["undo", "redo"] {
        for _ in 1..lone.states.len() {
            lone.travel(op);
            lone.settle();
        }
    }
}

#[test]
fn any_gestures_on_a_row_undo_and_redo_exactly_once_settled() {
    seeds(150).for_each(|seed| wander(seed, Lone::with_row()));
}

#[test]
fn so_they_do_on_a_piped_tank() {
    seeds(150).for_each(|seed| wander(seed, Lone::opening(Desk::new(&RUN).host.layout, "a run".into())));
}
