//! A small ship with a real one's data, which is still too large for one edit.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use loft_client::{Import, Progress};
use serde_json::{Value, json};

use super::{beside, command, json_of, offline, output_of, run};
use crate::harness::{Api, Cluster, Process, assert_converged, eventually, failure_of};

const SHIP: &str = "--real --shapes 5000";

fn generate(cluster: &Cluster, name: &str, words: &str) -> String {
    let text = output_of(offline(cluster, &format!("generate {words} {SHIP}")));
    std::fs::write(beside(cluster, name), &text).unwrap();
    text
}

/// Imports the ship, and calls `half_way` once half of it is sent. The importer dies there unless that says to go on.
fn import(cluster: &mut Cluster, half_way: impl FnOnce(&mut Cluster) -> bool) {
    let (file, import) = (cluster.file.clone(), Import::read(&beside(cluster, "ship.jsonl")).unwrap());
    struct Death;
    let mut half_way = Some(half_way);
    let watch = |Progress { stage, share }: Progress| {
        let is_due = stage == "saving" && share.is_some_and(|(done, of)| 2 * done >= of);
        if half_way
            .take_if(|_| is_due)
            .is_some_and(|half_way| !tokio::task::block_in_place(|| half_way(cluster)))
        {
            resume_unwind(Box::new(Death));
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    match catch_unwind(AssertUnwindSafe(|| runtime.block_on(import.send(&file, "a", watch)))) {
        Ok(imported) => assert_eq!(imported.unwrap().rejected, []),
        Err(cause) => assert!(cause.is::<Death>()),
    }
}

fn shapes(cluster: &Cluster) -> usize {
    run(cluster, "export").lines().filter(|line| line.starts_with(r#"{"shape""#)).count()
}

#[test]
fn it_goes_through_import_load_with_faults_a_release_backup_and_restore_with_one_digest() {
    let mut old = Cluster::start(&["--sites", "1"]);
    generate(&old, "ship.jsonl", "layout");
    generate(&old, "script.jsonl", "script --sites 1 --clients 4 --rate 200 --seconds 3");
    import(&mut old, |cluster| {
        assert_eq!(shapes(cluster), 0);
        ["a-1", "a-2", "a-3"].into_iter().for_each(|name| cluster.kill(name));
        ["a-1", "a-2", "a-3"].into_iter().for_each(|name| cluster.restart(name));
        true
    });
    assert!(run(&old, "export") == output_of(offline(&old, "export --from ship.jsonl")));

    let mut load = Process::start(&mut command(&old, "load --script script.jsonl"));
    let (watched, before) = (Api::at(&old, "a-1"), Api::at(&old, "a-1").get("digest?sync=true"));
    eventually("the load has begun", || watched.get("digest") != before);
    old.kill("a-2");
    old.restart("a-2");
    assert!(load.wait());

    let problems = command(&old, "problems --json").output().unwrap().stdout;
    std::fs::write(beside(&old, "problems.json"), problems).unwrap();
    run(&old, "release create r1 --accept-listed problems.json");
    let digest = assert_converged(&mut [old.copy("a")]);
    run(&old, "backup create ship.loftbackup");
    let backup = beside(&old, "ship.loftbackup");
    let new = Cluster::start(&["--sites", "1", "--servers", "1", "--restore", backup.to_str().unwrap()]);
    assert_eq!(assert_converged(&mut [new.copy("a")]), digest);
    assert_eq!(json_of(&new, "release list"), json_of(&old, "release list"));
    assert!(run(&new, "release export r1") == run(&old, "export"));
}

#[test]
fn an_import_that_is_refused_or_dies_leaves_nothing_and_the_api_makes_it_once() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (ship, api) = (generate(&cluster, "ship.jsonl", "layout"), Api::at(&cluster, "a-1"));
    let empty = api.get("digest");
    std::fs::write(
        beside(&cluster, "bad.jsonl"),
        format!("{ship}{}", json!({"constraint": "c", "eq": "V1.x = No.x"})),
    )
    .unwrap();
    let refusal = failure_of(&mut command(&cluster, "import bad.jsonl"));
    let last_line = format!("line {}", ship.lines().count() + 1);
    assert!(refusal.contains(&last_line) && api.get("digest") == empty, "{refusal}");

    import(&mut cluster, |_| false);
    let is_swept = || api.text("../../metrics", None).1.contains("loft_hidden_shapes 0");
    eventually("its shapes are counted as hidden", || !is_swept());
    assert_eq!(shapes(&cluster), 0);
    let post = || {
        let (status, text) = api.text("import?name=ship.jsonl&timeout_ms=60000", Some(ship.clone()));
        (status, serde_json::from_str::<Value>(&text).unwrap())
    };
    let (first, second) = (post(), post());
    let count = ship.lines().filter(|line| line.starts_with(r#"{"shape""#)).count();
    assert_eq!(
        (first.0, &first.1["report"]["shapes"], &first.1["rejected"]),
        (200, &json!(count), &json!([]))
    );
    assert_eq!((second.0, &second.1["report"]["shapes"]), (200, &json!(0)));
    eventually("what the dead one sent is swept away", is_swept);
    assert!(run(&cluster, "export") == output_of(offline(&cluster, "export --from ship.jsonl")));
}
