//! One person's editor and copy, with shorthand for scripting them. A pixel is a millimetre.

use std::collections::BTreeMap;

use loft_editor::{Editor, Host, Solo};
use loft_layout::{Edit, Id, Layout, Op, Piece, Request, Ruling, Value, attribute_name};
use loft_settlement::lost::{Change, Closing, Entry, Work};
use serde_json::{Value as Json, json};

pub struct Desk {
    pub host: Solo,
    pub editor: Editor,
    /// The shapes that colleagues have deleted, as they were here.
    graves: BTreeMap<Id, Vec<Piece>>,
}

impl Desk {
    /// Someone who has just opened a layout.
    pub fn opening(layout: &Layout, seed: u64) -> Self {
        let mut desk = Self { host: Solo::new(seed), editor: Editor::new(seed), graves: BTreeMap::new() };
        desk.host.layout = layout.clone();
        desk.editor.layout_reloaded(layout);
        desk
    }

    /// Someone who has made these shapes and constraints, given as the lines of a layout file.
    pub fn new(lines: &[&str]) -> Self {
        let mut desk = Self::opening(&Layout::new(), 1);
        let file = loft_formats::read_layout(lines.join("\n").as_bytes()).unwrap();
        desk.host.edit(&loft_layout::Request::Batch(file.edits)).unwrap();
        desk.host.edits.clear();
        desk.judge();
        desk.editor.layout_reloaded(&desk.host.layout);
        desk
    }

    /// Boxes of 100 by 60 called A, B, C and so on, at these places, with these equations as c1, c2 and so on.
    pub fn boxes(places: &[(i64, i64)], equations: &[&str]) -> Self {
        let shapes = places.iter().zip('A'..).map(|((x, y), name)| {
            json!({"shape": name, "kind": "box", "x": x, "y": y, "w": 100, "h": 60}).to_string()
        });
        let constraints =
            equations.iter().zip(1..).map(|(eq, n)| json!({"constraint": format!("c{n}"), "eq": eq}));
        let lines: Vec<String> = shapes.chain(constraints.map(|line| line.to_string())).collect();
        Self::new(&lines.iter().map(String::as_str).collect::<Vec<_>>())
    }

    /// A colleague with the same layout.
    pub fn colleague(&self) -> Self {
        Self::opening(&self.host.layout, 2)
    }

    /// Takes those of some colleagues' edits that it lacks.
    pub fn receive(&mut self, edits: &[Edit]) {
        // A page does this whenever it is idle.
        self.editor.survey(&self.host.layout);
        for edit in edits {
            for op in &edit.ops {
                let Op::Delete { shape } = op else { continue };
                self.host.layout.solve();
                let doomed = self.host.layout.shape_with(shape.resolve(edit.priority()));
                self.graves.extend(doomed.map(|it| (it.id(), it.pieces())));
            }
            self.host.merge(edit);
        }
        self.host.layout.solve();
        self.editor.layout_changed(&self.host.layout);
    }

    /// Gives each the other's edits.
    pub fn exchange(&mut self, other: &mut Self) {
        let (mine, theirs) = (std::mem::take(&mut self.host.edits), std::mem::take(&mut other.host.edits));
        self.receive(&theirs);
        other.receive(&mine);
        assert_eq!(self.host.layout.digest(), other.host.layout.digest());
    }

    /// Checks that each problem is found by a search around any one of its shapes.
    pub fn check_reach(&self) {
        let layout = &self.host.layout;
        for problem in loft_piping::LayoutPiping::problems(layout) {
            for shape in problem.shapes.iter().filter_map(|name| layout.shape(name)) {
                let found = loft_piping::LayoutPiping::problems_around(layout, &[shape.slot()]);
                assert!(found.contains(&problem), "{problem:?} is out of the reach of {}", shape.name());
            }
        }
    }

    /// The own work that has been lost since this was last asked.
    pub fn losses(&mut self) -> Vec<Entry> {
        let changes = self.host.lost.look(&mut self.host.layout, usize::MAX).into_iter();
        let found = changes.filter_map(|it| if let Change::Found(entry) = it { Some(*entry) } else { None });
        let mut losses = Vec::from_iter(found.filter(|it| !matches!(it.work, Work::Renamed { .. })));
        losses.sort_by_key(|it| it.id);
        losses
    }

    /// The same, each in a few words.
    pub fn told(&mut self) -> Vec<String> {
        let (losses, layout) = (self.losses(), &self.host.layout);
        let words = |loss: Entry| {
            let is_gone = loss.shape().is_some_and(|it| layout.shape_with(it.identity()).is_none());
            let lost = match &loss.work {
                Work::Write { shape, field, .. } => attribute_name(&shape.name, field.name()),
                _ => loss.piece().unwrap().request().stated().unwrap().1.into(),
            };
            lost + if is_gone { " (deleted)" } else { "" }
        };
        losses.into_iter().map(words).collect()
    }

    /// What would bring some losses back, with their shapes.
    pub fn pieces(&self, losses: &[Entry]) -> Vec<Piece> {
        let graves = losses.iter().filter_map(|it| self.graves.get(&it.shape()?.identity()));
        graves.flatten().cloned().chain(losses.iter().filter_map(Entry::piece)).collect()
    }

    /// Returns why parts of them could not be brought back.
    pub fn bring_back(&mut self, losses: &[Entry]) -> Vec<String> {
        let pieces = self.pieces(losses);
        self.editor.bring_back(&mut self.host, &pieces)
    }

    /// Makes an edit as a script does, outside the history.
    pub fn edit(&mut self, edit: Json) {
        self.host.edit(&loft_formats::parse_edit(&edit.to_string()).unwrap()).unwrap();
        self.editor.layout_changed(&self.host.layout);
    }

    /// Merges every double that is listed as a problem, and returns how many there were.
    pub fn merge_doubles(&mut self) -> usize {
        let count = self.host.layout.doubles().count();
        for _ in 0..count {
            let Some(double) = self.host.layout.doubles().next().map(|it| it.name().into_owned()) else {
                break;
            };
            assert_eq!(self.call("mergeDouble", json!({"shape": double})), true);
        }
        assert_eq!(self.host.layout.doubles().count(), 0);
        count
    }

    /// Gives every pending definition its verdict.
    pub fn judge(&mut self) {
        let ruling = self.ruling();
        self.rule(&ruling);
    }

    /// The same, for a colleague who has the same edits too.
    pub fn judge_for(&mut self, other: &mut Self) {
        let ruling = self.ruling();
        [self, other].into_iter().for_each(|desk| desk.rule(&ruling));
    }

    /// The same, before the two have each other's edits.
    pub fn judge_for_absent(&mut self, other: &mut Self) {
        let ruling = self.ruling();
        self.exchange(other);
        [self, other].into_iter().for_each(|desk| desk.rule(&ruling));
    }

    fn ruling(&mut self) -> Ruling {
        Ruling { verdicts: self.host.layout.judge(&[]).unwrap(), ..Ruling::default() }
    }

    pub fn rule(&mut self, ruling: &Ruling) {
        let layout = &mut self.host.layout;
        let verdicts = layout.apply_ruling(ruling);
        layout.solve();
        self.host.lost.note_verdicts(&verdicts);
        self.editor.layout_changed(layout);
        verdicts.iter().for_each(|verdict| self.editor.hear(verdict));
        let mut lost = self.host.lost.clone();
        lost.look(layout, usize::MAX);
        let is_new = |entry: &&Entry| verdicts.iter().any(|it| it.id == entry.id);
        // An inbox shows a relation by its constraint, so those come last.
        let mut entries = Vec::from_iter(lost.entries().filter(is_new));
        entries.sort_by_key(|entry| {
            verdicts.iter().any(|it| it.id == entry.id && it.subject == loft_layout::Subject::Constraint)
        });
        for entry in entries {
            if let Work::Rejected { rejection, piece } = &entry.work {
                let dismissal = Request::Close { key: entry.key(), closing: Closing::DismissedByLoser };
                self.editor.show_rejection(layout, Some((rejection, piece, vec![dismissal])));
            }
        }
    }

    pub fn call(&mut self, op: &str, mut args: Json) -> Json {
        args["op"] = op.into();
        self.editor.call(&mut self.host, serde_json::from_value(args).unwrap())
    }

    pub fn run(&mut self, op: &str) -> Json {
        self.call(op, json!({}))
    }

    pub fn select(&mut self, names: &[&str]) {
        self.call("select", json!({"names": names, "mode": "replace"}));
    }

    pub fn selected(&mut self) -> Vec<String> {
        serde_json::from_value(self.run("panel")["names"].take()).unwrap()
    }

    /// Drags a handle of the selection, or with `null` all of it, in ten steps.
    pub fn drag_handle(&mut self, handle: Json, [dx, dy]: [f64; 2], snap: bool) {
        assert_eq!(self.call("beginDrag", json!({"handle": handle})), true);
        for step in (1..=10).map(|step| f64::from(step) / 10.0) {
            self.call("dragTo", json!({"delta": [dx * step, dy * step], "snap": snap}));
        }
        self.run("drop");
    }

    pub fn drag(&mut self, names: &[&str], delta: [f64; 2]) {
        self.select(names);
        self.drag_handle(Json::Null, delta, false);
    }

    pub fn constrain(&mut self, names: &[&str], recipe: &str) -> bool {
        self.select(names);
        self.call("constrain", json!({"recipe": recipe})) == true
    }

    pub fn set(&mut self, shape: &str, field: &str, typed: &str) -> bool {
        self.call("setValue", json!({"shape": shape, "field": field, "typed": typed})) == true
    }

    pub fn define(&mut self, eq: &str) -> bool {
        self.call("define", json!({"eq": eq})) == true
    }

    pub fn problem(&mut self) -> Json {
        self.run("panel")["problem"].take()
    }

    /// Numbers in millimetres.
    pub fn mm<const N: usize>(&self, names: [&str; N]) -> [f64; N] {
        names.map(|name| match self.host.layout.get(name) {
            Some(Value::Number(number)) => number as f64 / 1000.0,
            other => panic!("{name} is {other:?}"),
        })
    }

    pub fn text(&self, name: &str) -> String {
        match self.host.layout.get(name) {
            Some(Value::Text(text)) => text,
            other => panic!("{name} is {other:?}"),
        }
    }

    pub fn equations(&self) -> Vec<String> {
        self.host.layout.constraints().map(|constraint| constraint.eq()).collect()
    }

    /// The fields that the edits since the last call of this wrote, each once.
    pub fn written(&mut self) -> Vec<String> {
        let ops = self.host.edits.drain(..).flat_map(|edit| edit.ops);
        let fields = ops.filter_map(|op| match op {
            loft_layout::Op::Write { field, .. } => Some(field.name().to_owned()),
            _ => None,
        });
        fields.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }
}

/// A tank, a level pipe from it with a valve on it, and a label on the valve.
pub const RUN: [&str; 11] = [
    r#"{"shape":"T","kind":"tank","x":0,"y":0,"w":200,"h":200,"part":"TK-1","system":"fuel"}"#,
    r#"{"shape":"P","kind":"pipe","x1":200,"y1":100,"x2":800,"y2":100,"bore":10}"#,
    r#"{"shape":"V","kind":"valve","x":470,"y":80,"w":60,"h":40,"dx":0,"part":"V-7","facing":"right"}"#,
    r#"{"shape":"L","kind":"text","x":450,"y":20,"w":100,"h":20,"dx":0,"dy":-70,"label":"Inlet"}"#,
    r#"{"constraint":"c1","eq":"P.x1 = T.right"}"#,
    r#"{"constraint":"c2","eq":"P.y1 = T.cy"}"#,
    r#"{"constraint":"c3","eq":"P.y2 = P.y1"}"#,
    r#"{"constraint":"c4","eq":"V.cx = (P.x1 + P.x2) / 2 + V.dx","adjust":["V.x"]}"#,
    r#"{"constraint":"c5","eq":"V.cy = P.y2","adjust":["V.y"]}"#,
    r#"{"constraint":"c6","eq":"L.cx = V.cx + L.dx","adjust":["L.x"]}"#,
    r#"{"constraint":"c7","eq":"L.cy = V.cy + L.dy","adjust":["L.y"]}"#,
];

/// So many seeds from 0, unless `LOFT_SEEDS` and `LOFT_FIRST_SEED` say otherwise.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first = number("LOFT_FIRST_SEED", 0);
    first..first + number("LOFT_SEEDS", count)
}
