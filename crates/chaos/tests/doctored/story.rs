//! A correct history, written so that a test can change any part of it.

use loft_chaos::duel::Duel;
use loft_chaos::history::{Event, Record, Request, Run};
use loft_chaos::workload::{Action, CHAIN_LENGTH, CHAINS, Edit, GAP, Names};
use loft_chaos::{Judge, Rule};
use serde_json::{Value, json};

/// A history being written. Some records have a label, by which a test finds them.
#[derive(Default)]
pub struct Story {
    pub names: Names,
    pub events: Vec<(&'static str, Event)>,
    pub edits: [usize; 5],
}

impl Story {
    pub fn push(&mut self, label: &'static str, event: Event) {
        self.events.push((label, event));
    }

    /// Puts an event before the one with this label.
    pub fn insert(&mut self, label: &str, event: Event) {
        let at = self.events.iter().position(|(other, _)| *other == label).expect(label);
        self.events.insert(at, ("", event));
    }

    pub fn open(&mut self, run: Run, site: &str, inherits: Option<(Run, usize)>, only_server: Option<&str>) {
        self.push(
            "",
            Event::Opened { run, site: site.into(), inherits, only_server: only_server.map(Into::into) },
        );
    }

    pub fn ask(&mut self, label: &'static str, run: Run, request: Request, mut line: Value) -> u64 {
        let id = self.events.len() as u64;
        line["id"] = id.into();
        self.push("", Event::Sent { run, id, request });
        self.push(label, Event::Got { run, line });
        id
    }

    pub fn edit(&mut self, label: &'static str, run: Run, action: Action) -> u64 {
        self.edits[run] += 1;
        self.ask(
            label,
            run,
            Request::Edit(Edit { number: self.edits[run], action }),
            json!({"event": "applied"}),
        )
    }

    pub fn save(&mut self, label: &'static str, run: Run, action: Action) {
        let id = self.edit("", run, action);
        self.push(label, Event::Got { run, line: json!({"event": "saved", "id": id}) });
    }

    pub fn sync(&mut self, run: Run) {
        self.ask("", run, Request::Sync, json!({"event": "synced"}));
    }

    /// The values in a copy with these counters, whose first chain is at `token`.
    pub fn values(&self, counters: [usize; 5], token: i64) -> Value {
        let mut values = json!({});
        for (run, count) in counters.into_iter().enumerate() {
            values[self.names.counter(run) + ".x"] = if count > 0 { count.into() } else { Value::Null };
        }
        for (chain, member) in
            (0..CHAINS).flat_map(|chain| (0..CHAIN_LENGTH).map(move |member| (chain, member)))
        {
            let start = if chain == 0 { token } else { 0 };
            values[self.names.chain(chain, member) + ".x"] = (start + GAP * member as i64).into();
            values[self.names.chain(chain, member) + ".y"] = start.into();
        }
        values
    }

    pub fn read(&mut self, label: &'static str, run: Run, counters: [usize; 5], token: i64) {
        self.ask(
            label,
            run,
            Request::Get,
            json!({"event": "values", "values": self.values(counters, token)}),
        );
    }

    pub fn event(&mut self, label: &str) -> &mut Event {
        &mut self.events.iter_mut().find(|(other, _)| *other == label).expect(label).1
    }

    pub fn line(&mut self, label: &str) -> &mut Value {
        let Event::Got { line, .. } = self.event(label) else { panic!("{label} is no answer") };
        line
    }

    pub fn reread(&mut self, label: &str, counters: [usize; 5], token: i64) {
        self.line(label)["values"] = self.values(counters, token);
    }

    pub fn layout(&mut self) -> &mut Vec<Value> {
        let Event::Exported { lines: Some(lines), .. } = self.event("layout") else { panic!("no layout") };
        lines
    }

    pub fn shape(&mut self, id: &str) -> &mut Value {
        self.layout().iter_mut().find(|line| line["shape"] == id).expect(id)
    }

    pub fn forget(&mut self, label: &str) {
        self.events.retain(|(other, _)| *other != label);
    }

    pub fn broken(self) -> Vec<Rule> {
        let mut judge = Judge::default();
        self.events.into_iter().for_each(|(_, event)| judge.hear(Record { at_ms: 0, event }));
        let report = judge.finish();
        println!("{:#?}", report.violations);
        assert_eq!(report.ok, report.broken.is_empty());
        report.broken.into_keys().collect()
    }
}

pub const FINAL: [usize; 5] = [1, 4, 6, 1, 0];

/// Runs 1 and 2 work at two sites, run 3 leaves an edit in its folder, and run 4 takes that over.
pub fn story() -> Story {
    let mut story = Story { names: Names { prefix: "z".into() }, ..Story::default() };
    let drag = |token| Action::Drag { chain: 0, member: 1, token };
    let play = |duel, role| Action::Duel { duel: Duel(duel), role };
    story.push("", Event::Began { prefix: "z".into() });
    for (run, site) in ["a", "a", "b", "b"].into_iter().enumerate() {
        story.open(run, site, None, None);
    }
    story.save("", 0, Action::SetUp { duels: 2 });
    story.save("", 1, drag(100));
    story.save("", 2, drag(200));
    story.read("concurrent drags", 3, [1, 1, 1, 0, 0], 200);
    story.read("the same drags", 0, [1, 1, 1, 0, 0], 200);
    story.read("own drag", 1, [1, 1, 1, 0, 0], 200);
    story.save("", 1, drag(300));
    story.read("later drag", 3, [1, 2, 1, 0, 0], 300);
    story.read("again", 3, [1, 2, 1, 0, 0], 300);
    story.read("", 2, [1, 2, 1, 0, 0], 300);
    story.save("", 2, Action::Delete { mark: (1, 1) });
    story.read("after a delete", 0, [1, 2, 2, 0, 0], 300);
    story.save("", 2, Action::Mark);
    story.sync(0);
    story.read("after sync", 0, [1, 2, 3, 0, 0], 300);

    for duel in 0..2 {
        story.save("", 1, play(duel, 0));
        story.save(if duel == 0 { "acknowledgement" } else { "" }, 2, play(duel, 1));
    }
    for (run, label) in [(1, "verdict at 1"), (2, "verdict at 2")] {
        story.push(
            "",
            Event::Got { run, line: json!({"event": "verdict", "constraint": "zd0_0", "accepted": true}) },
        );
        let line = json!({"event": "verdict", "constraint": "zd0_1", "accepted": false, "reason": "cycle", "with": ["zd0_0"]});
        story.push(label, Event::Got { run, line });
    }
    story.read("", 1, [1, 4, 5, 0, 0], 300);
    story.read("", 2, [1, 4, 5, 0, 0], 300);
    story.save("", 2, Action::Mark);
    story.edit("offline edit", 3, Action::Mark);
    story.push("", Event::Restarted { server: "b1".into(), site: "b".into() });
    story.open(4, "b", Some((3, 1)), Some("b1"));
    story.read("at a returned server", 4, FINAL, 300);
    story.sync(4);

    story.push("", Event::Quiet);
    for (run, read, digest) in [(1, "end at 1", ""), (2, "end at 2", "digest")] {
        story.sync(run);
        story.read(read, run, FINAL, 300);
        story.ask(digest, run, Request::Digest, json!({"event": "digest", "digest": "00ff"}));
    }
    let lines = Some(final_layout(&story.names));
    story.push("layout", Event::Exported { run: 1, hash: "aa".into(), problems: vec![], lines });
    story.push("export", Event::Exported { run: 2, hash: "aa".into(), problems: vec![], lines: None });
    story.push("finished", Event::Finished);
    story
}

fn final_layout(names: &Names) -> Vec<Value> {
    let shape = |id: String, x: i64, y: i64| json!({"shape": id, "x": x, "y": y});
    let mut lines = vec![json!({"constraint": "zd0_0"})];
    for (run, count) in FINAL.into_iter().enumerate().filter(|(_, count)| *count > 0) {
        lines.push(shape(names.counter(run), count as i64, 0));
        let marks = (1..=count).filter(|&number| (run, number) != (1, 1));
        lines.extend(marks.map(|number| shape(names.mark((run, number)), number as i64, 0)));
    }
    for chain in 0..CHAINS {
        let start = if chain == 0 { 300 } else { 0 };
        lines.extend((0..CHAIN_LENGTH).map(|i| shape(names.chain(chain, i), start + GAP * i as i64, start)));
    }
    // In duel 1 the removal has the higher priority, so the drag took both shapes along.
    let duelled = [("zd0_0", 10, 0), ("zd0_1", 0, 0), ("zd1_0", 500, 1), ("zd1_1", 510, 0)];
    lines.extend(duelled.map(|(id, x, y)| shape(id.into(), x, y)));
    lines
}
