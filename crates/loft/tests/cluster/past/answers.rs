//! Asking a stored sample what its release was asked.

use std::collections::BTreeMap;
use std::fs;

use loft_layout::Layout;
use serde::Deserialize;
use serde_json::Value;

use super::stored::{Sample, says_all_of};
use super::{beside, command, offline, run};
use crate::harness::{Api, Cluster, assert_converged, eventually};

#[derive(Deserialize)]
struct Answers {
    digest: Value,
    /// By user.
    inboxes: BTreeMap<String, String>,
    /// By command.
    answers: BTreeMap<String, String>,
}

/// 0.5.0 listed no problem for the number and the text that some shapes have as `steel`.
fn without_twins(mut lines: Value) -> Value {
    for line in lines.as_array_mut().into_iter().flatten() {
        let Some(problems) = line.get_mut("problems").and_then(Value::as_array_mut) else { continue };
        let is_twin = |it: &mut Value| it["kind"] == "twin" && it["attr"].to_string().contains("steel~text");
        let twins = problems.extract_if(.., is_twin).count() as u64;
        if let Some(count) = line.get("count").and_then(Value::as_u64) {
            line["count"] = (count - twins).into();
        }
    }
    lines
}

/// The spools of 0.6.0's sample that have other names now.
const RENAMED: [[&str; 2]; 2] = [["SJKMVH/37VKR7", "RG3ME8/Z1FKCN"], ["DC8YWC/PQERFX", "T18CGT/MJAF9T"]];

/// The layout's digest, less the parts that give older freezes their cuts once the level is raised.
fn digest_without_cuts(cluster: &Cluster) -> Value {
    let mut layout = Layout::new();
    eventually("no part awaits its verdict", || {
        layout = Layout::load(&Api::at(cluster, "a-1").bytes("snapshot")).unwrap();
        layout.unjudged_count() == 0
    });
    let parts = layout.raw().freezes().filter(|it| it.1.loosens() && it.1.values().is_empty());
    Vec::from_iter(parts.map(|it| it.0)).into_iter().for_each(|id| layout.raw_mut().drop_freeze(id));
    layout.solve();
    loft_release::Digest(layout.digest()).to_string().into()
}

/// JSON may have further fields, and any other text is the same.
#[track_caller]
fn assert_says(question: &str, mut command: std::process::Command, old: &str) {
    // The live layout names a bare piece after a tee by that branch. Releases keep their names.
    let renamed = RENAMED.iter().filter(|_| !question.contains("release"));
    let old = &renamed.fold(old.to_owned(), |text, [old, new]| text.replace(old, new));
    let output = command.output().unwrap();
    let mut new = String::from_utf8_lossy(&output.stdout);
    if question.starts_with("bom") && !question.contains("--release") && !old.contains(",allowances") {
        // The live layout's lists have gained a column since 0.5.0.
        new = new.replace(",allowances\r", "\r").replace(",none: no specification\r", "\r").into();
    }
    let lines = |text: &str| text.lines().map(str::parse::<Value>).collect::<Result<Value, _>>().ok();
    let is_widened = question.contains("--json")
        && lines(old).zip(lines(&new)).is_some_and(|(old, new)| says_all_of(&old, &without_twins(new)));
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(*old == new || is_widened, "{question} gives\n{new}{errors}\nand gave\n{old}");
}

impl Sample {
    #[track_caller]
    pub fn assert_answers(&self, cluster: &Cluster, file: &str) {
        let old: Answers = serde_json::from_slice(&fs::read(self.path(file)).unwrap()).unwrap();
        let digest = assert_converged(&mut [cluster.copy("a")]);
        for (question, answer) in &old.answers {
            assert_says(question, command(cluster, question), answer);
        }
        for (user, inbox) in &old.inboxes {
            _ = fs::remove_file(beside(cluster, "user.json"));
            run(cluster, &format!("token create {user} --out user.json"));
            assert_says(
                &format!("{user}'s inbox --json"),
                offline(cluster, "inbox --json --cluster user.json"),
                inbox,
            );
        }
        if digest != old.digest {
            let level = Api::at(cluster, "a-1").get("status")["level"].take();
            assert_eq!(level, 9, "the digest has changed before the level was raised");
            assert_eq!(digest_without_cuts(cluster), old.digest);
        }
    }
}

pub fn raise(cluster: &Cluster) {
    eventually("the level is raised", || {
        command(cluster, "cluster upgrade").output().unwrap().status.success()
    });
}
