//! What 0.5.0 stored gives the answers that 0.5.0 gave. `web/stored/plant.ts` made the sample, and it never changes.
//!
//! All whose id ends in 1 is in the checkpoints. All that ends in 2 is only in the log, so its cuts are settled again.

use std::collections::BTreeMap;
use std::fs;

use serde::Deserialize;
use serde_json::{Value, json};

use super::stored::{Sample, says_all_of};
use super::{beside, command, offline, run};
use crate::harness::{Cluster, Copy, assert_converged, eventually};

const PLANT: Sample = Sample::with_answers("0.5.0");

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

/// JSON may have further fields, and any other text is the same.
#[track_caller]
fn assert_says(question: &str, mut command: std::process::Command, old: &str) {
    let output = command.output().unwrap();
    let mut new = String::from_utf8_lossy(&output.stdout);
    if question.starts_with("bom") && !question.contains("--release") {
        // The live layout's lists have gained a column.
        new = new.replace(",allowances\r", "\r").replace(",none: no specification\r", "\r").into();
    }
    let lines = |text: &str| text.lines().map(str::parse::<Value>).collect::<Result<Value, _>>().ok();
    let is_widened = question.contains("--json")
        && lines(old).zip(lines(&new)).is_some_and(|(old, new)| says_all_of(&old, &without_twins(new)));
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(old == new || is_widened, "{question} gives\n{new}{errors}\nand 0.5.0 gave\n{old}");
}

#[track_caller]
fn assert_answers(cluster: &Cluster, file: &str) {
    let old: Answers = serde_json::from_slice(&fs::read(PLANT.path(file)).unwrap()).unwrap();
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
    assert_eq!(digest, old.digest);
}

fn raise(cluster: &Cluster) {
    eventually("the level is raised", || {
        command(cluster, "cluster upgrade").output().unwrap().status.success()
    });
}

#[test]
fn a_data_folder_of_0_5_0_gives_the_same_answers_before_and_after_the_level_is_raised() {
    let cluster = PLANT.cluster();
    assert_answers(&cluster, "answers.json");
    raise(&cluster);
    assert_answers(&cluster, "answers.json");
}

#[test]
fn a_backup_of_0_5_0_gives_the_same_answers() {
    assert_answers(&PLANT.new_cluster("--restore", "main.loftbackup"), "answers.json");
}

/// The folder's removal is overdue, so settlement goes through the undos that gave way once more.
#[test]
fn a_client_folder_of_0_5_0_delivers_its_edits_with_the_same_result_at_either_level() {
    for is_raised in [false, true] {
        let cluster = PLANT.cluster();
        is_raised.then(|| raise(&cluster));
        let folder = beside(&cluster, "laptop");
        PLANT.copy_folder("client", &folder);
        Copy::open_with(&cluster.path(), "a", &["--dir", folder.to_str().unwrap()]).sync();
        assert_answers(&cluster, "delivered.json");
    }
}

#[test]
fn what_0_5_0_stored_can_be_worked_on() {
    let cluster = PLANT.cluster();
    raise(&cluster);
    let mut copy = cluster.copy("a");
    for n in [1, 2] {
        run(&cluster, &format!("branch publish aft{n}"));
        assert_eq!([format!("B{n}.y"), format!("Sheet{n}.grade")].map(|it| copy.sync().get(&it)), [700, 5]);
        let values = json!({format!("Plate{n}.x"): 1});
        assert_eq!(copy.ask(json!({"op": "set", "values": values}), "refused")["reason"], "frozen");
        copy.save(json!({"op": "thaw", "freeze": format!("block{n}")}));
        assert_eq!(
            [format!("Plate{n}.steel"), format!("Plate{n}.w")].map(|it| copy.sync().get(&it)),
            [304, 152]
        );
        copy.save(json!({"op": "remove", "constraint": format!("tie{n}")}));
        assert_eq!(
            copy.sync().get(&format!("D{n}.x")),
            10_000 * n + 800,
            "its undo had given way to that tie"
        );
    }
    assert_converged(&mut [copy, cluster.copy("a")]);
}

/// Site a has released one deposit, and holds another that rests on an edit of site b.
#[test]
fn deposits_of_0_5_0_show_once_both_sites_are_back() {
    let cluster = PLANT.cluster_of("cut/nodes.json", |name| format!("cut/{name}"));
    assert_eq!(run(&cluster, "export"), fs::read_to_string(PLANT.path("healed.jsonl")).unwrap());
}

#[test]
fn a_backup_of_0_5_0_has_its_deposits_on_a_branch() {
    let cluster = PLANT.new_cluster("--restore", "unseen.loftbackup");
    let mut copy = cluster.copy("a");
    assert_eq!(["Pump1.x", "Pump2.x"].map(|it| copy.sync().get(it)), [1500, 3000]);
    run(&cluster, "branch publish unseen-0 --yes");
    assert_eq!(copy.sync().get("Pump2.x"), 1500);
}
