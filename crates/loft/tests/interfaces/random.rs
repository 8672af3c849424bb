//! Seeded random edits on a few shapes, so that everything meets everything, judged by the rules alone.

use std::collections::BTreeMap;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::harness::{User, Yard, blamed, converge, definition, json_lines, success};

const SHAPES: [&str; 6] = ["A", "B", "C", "D", "E", "F"];
const SEEDS: u64 = 4;

struct Dice {
    rng: ChaCha8Rng,
    /// The adjustable attributes of each definition made so far.
    adjustable: BTreeMap<String, Vec<String>>,
}

impl Dice {
    fn new(seed: u64) -> Dice {
        Dice { rng: ChaCha8Rng::seed_from_u64(seed), adjustable: BTreeMap::new() }
    }

    fn length(&mut self) -> f64 {
        f64::from(self.rng.random_range(-99_999..99_999)) / 1000.0
    }

    fn definition(&mut self) -> Value {
        let [a, b, c] = SHAPES.choose_multiple_array(&mut self.rng).unwrap();
        let k = self.length();
        let (x, w) = (|shape| format!("{shape}.x"), |shape| format!("{shape}.w"));
        let (eq, adjustable, is_stated) = match self.rng.random_range(0..12) {
            0 | 1 => (format!("{a}.x = {b}.right + {k}"), vec![x(a), x(b)], false),
            2 => (format!("{a}.cx = {b}.cx"), vec![x(a), x(b)], false),
            3 => (format!("{a}.cx = ({b}.cx + {c}.cx) / 2"), vec![x(a), x(b), x(c)], false),
            4 => (format!("3 * {a}.w = 7 * {b}.w - {k}"), vec![w(a), w(b)], false),
            5 => (format!("{a}.w = {b}.w + {c}.w"), vec![w(a), w(b), w(c)], false),
            6 => (format!("{a}.x + {b}.x = {k}"), vec![x(a), x(b)], false),
            7 => (format!("{a}.x = {b}.right"), vec![w(b), x(a)], true),
            8 => (format!("{a}.x := {k}"), vec![x(a)], false),
            9 => (format!("{a}.w := abs({b}.x - max({c}.w, {k})) / 3"), vec![w(a)], false),
            10 => (format!("{a}.label = {b}.label"), vec![format!("{a}.label"), format!("{b}.label")], false),
            _ => (format!("{a}.label := \"at \" & {b}.cx"), vec![format!("{a}.label")], false),
        };
        let id = format!("c{}", self.adjustable.len());
        let mut edit = definition(&id, &eq);
        if is_stated {
            edit["adjust"] = json!(adjustable);
        }
        self.adjustable.insert(id, adjustable);
        edit
    }

    /// An edit for a copy whose export is `lines`.
    fn edit(&mut self, lines: &[Value]) -> Value {
        let shape = *SHAPES.choose(&mut self.rng).unwrap();
        if !lines.iter().any(|line| line["shape"] == shape) {
            return json!({"op": "create", "shape": shape, "kind": "box", "x": self.length(), "w": self.length()});
        }
        let constraint = lines.iter().filter_map(|line| line["constraint"].as_str()).choose(&mut self.rng);
        match (self.rng.random_range(0..40), constraint) {
            (0, _) => json!({"op": "delete", "shape": shape}),
            (1..6, Some(constraint)) => json!({"op": "remove", "constraint": constraint}),
            (6..11, _) => json!({"op": "set", "values": {format!("{shape}.x"): self.length()}}),
            (11..16, _) => json!({"op": "set", "values": {format!("{shape}.w"): self.length()}}),
            (16..18, _) => {
                json!({"op": "set", "values": {format!("{shape}.label"): self.length().to_string()}})
            }
            (18..20, _) => json!({"op": "move", "shapes": [shape], "dx": self.length(), "dy": 1}),
            _ => self.definition(),
        }
    }

    /// Whether each of these constraints can compute a different attribute, with those in `taken` ruled out.
    fn can_match<'a>(&'a self, constraints: &[&str], taken: &mut Vec<&'a str>) -> bool {
        let Some((first, rest)) = constraints.split_first() else { return true };
        self.adjustable[*first].iter().any(|attr| {
            let is_free = !taken.contains(&attr.as_str());
            taken.push(attr);
            let found = is_free && self.can_match(rest, taken);
            taken.pop();
            found
        })
    }

    /// The reasons for which `edit`, a definition, does not fit beside the constraints in `lines` that are `kept`.
    fn objections(&self, lines: &[Value], kept: impl Fn(&str) -> bool, edit: &Value) -> Vec<&str> {
        let lines = lines.iter().filter(|line| line["constraint"].as_str().is_none_or(&kept)).chain([edit]);
        let ids: Vec<_> = lines.clone().filter_map(|line| line["constraint"].as_str()).collect();
        let report =
            loft_check::check(lines.map(|line| format!("{line}\n")).collect::<String>().as_bytes()).unwrap();
        let conflict = !self.can_match(&ids, &mut Vec::new());
        let all = [("unknown", report.dangling > 0), ("cycle", report.cycles > 0), ("conflict", conflict)];
        all.into_iter().filter_map(|(reason, applies)| applies.then_some(reason)).collect()
    }
}

fn shapes(lines: &[Value]) -> Vec<&Value> {
    lines.iter().filter(|line| line["shape"].is_string()).collect()
}

fn constraint_ids(lines: &[Value]) -> Vec<&str> {
    lines.iter().filter_map(|line| line["constraint"].as_str()).collect()
}

/// Makes one edit, and holds the answer and the new state against the rules.
fn step(user: &mut User, dice: &mut Dice) {
    let before = json_lines(&user.export());
    let edit = dice.edit(&before);
    let answer = user.ask(edit.clone());
    let (applied, after) = (answer["event"] == "applied", json_lines(&user.export()));
    let context = format!(
        "{edit} gave {answer} on\n{}",
        before.iter().map(|line| format!("{line}\n")).collect::<String>()
    );
    user.check();
    assert!(applied || after == before, "{context}");
    match edit["op"].as_str().unwrap() {
        "define" => {
            let objections = dice.objections(&before, |_| true, &edit);
            assert_eq!(applied, objections.is_empty(), "{objections:?}: {context}");
            if let Some(reason) = answer["reason"].as_str() {
                assert!(objections.contains(&reason), "{objections:?}: {context}");
                let is_blamed = |id: &str| reason == "unknown" || blamed(&answer).contains(&id);
                assert!(
                    dice.objections(&before, is_blamed, &edit).contains(&reason),
                    "too little blame: {context}"
                );
            }
        }
        "set" => {
            let (attr, value) = edit["values"].as_object().unwrap().iter().next().unwrap();
            assert_eq!(applied, dice.can_match(&constraint_ids(&before), &mut vec![attr]), "{context}");
            let shown = user.ask(json!({"op": "get", "attrs": [attr]}))["values"][attr].take();
            assert!(!applied || shown == *value || shown.as_f64() == value.as_f64(), "{context}");
        }
        "remove" | "delete" => {
            let mut others = shapes(&before);
            others.retain(|line| line["shape"] != edit["shape"]);
            assert_eq!(shapes(&after), others, "something moved: {context}");
        }
        _ => {}
    }
}

#[test]
fn one_author_gets_exactly_what_the_rules_say() {
    for seed in 0..SEEDS {
        let (yard, other, mut dice) = (Yard::small(), Yard::small(), Dice::new(seed));
        let mut user = yard.user(0);
        (0..400).for_each(|_| step(&mut user, &mut dice));
        let export = user.export();
        user.sync();
        assert_eq!(user.export(), export, "seed {seed}: settlement changed one author's work");
        success(other.import(&export));
        assert_eq!(shapes(&json_lines(&other.export())), shapes(&json_lines(&export)), "seed {seed}");
    }
}

#[test]
fn three_authors_who_come_and_go_end_up_identical() {
    for seed in 0..SEEDS {
        let (yard, mut dice) = (Yard::with(&["--servers", "1", "--wan-ms", "10"]), Dice::new(seed));
        let mut users = [0, 1, 2].map(|site| yard.user(site));
        for _ in 0..600 {
            let user = &mut users[dice.rng.random_range(0..3)];
            if dice.rng.random_ratio(1, 10) {
                user.go(if dice.rng.random_ratio(1, 4) { "offline" } else { "online" });
            }
            let edit = dice.edit(&json_lines(&user.export()));
            user.ask(edit);
            user.check();
        }
        converge(&mut users.each_mut());
        converge(&mut [&mut users[0], &mut yard.user(1)]);
    }
}
