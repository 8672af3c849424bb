//! Taking changes back, restoring shapes from a release, and carrying a fix to a sister.

use serde_json::{Value, json};

use super::{beside, command, copy_for, json_of, offline, output_of, run};
use crate::harness::{Api, Cluster, eventually, failure_of};

/// The first thousand shapes are a chain.
fn ship(options: &[&str], size: usize) -> Cluster {
    let cluster = Cluster::start(options);
    let shapes =
        (0..size).map(|it| format!(r#"{{"shape":"S{it}","kind":"box","x":{it},"block":{}}}"#, it / 1_000));
    let ties =
        (1..1_000).map(|it| format!(r#"{{"constraint":"c{it}","eq":"S{it}.x = S{}.right + 1"}}"#, it - 1));
    std::fs::write(beside(&cluster, "ship.jsonl"), Vec::from_iter(shapes.chain(ties)).join("\n")).unwrap();
    run(&cluster, "import ship.jsonl");
    cluster
}

fn last_change(cluster: &Cluster) -> String {
    json_of(cluster, "activity --limit 1")["changes"][0]["change"].as_str().unwrap().into()
}

fn counts(plan: &Value) -> Value {
    ["outcome", "created", "altered", "deleted", "defined", "removed"].map(|it| plan[it].clone()).into()
}

#[test]
fn a_drag_a_deletion_and_an_import_are_each_taken_back_once() {
    let cluster = ship(&["--sites", "2", "--servers", "1"], 30_000);
    let (import, mut ann) = (last_change(&cluster), copy_for(&cluster, "ann"));
    ann.edit(json!({"op": "move", "shapes": ["S0"], "dx": 450}));
    let drag = last_change(&cluster);
    ann.edit(json!({"op": "move", "shapes": ["S7"], "dx": 5}));
    assert_eq!(
        counts(&json_of(&cluster, &format!("take-back {drag} --dry-run"))),
        json!(["ready", 0, 1_000, 0, 0, 0])
    );
    let plan = Api::at(&cluster, "a-1").post(&format!("activity/{drag}/take-back"), &json!({}));
    assert_eq!(ann.sync().get("S0.x"), 455);
    ["a-1", "b-1"].into_iter().for_each(|node| _ = Api::at(&cluster, node).post("edits", &plan));
    assert!(run(&cluster, &format!("take-back {drag} --yes --site b")).contains("nothing to do"));
    assert_eq!(ann.sync().get("S999.x"), 1_004);

    ann.edit(json!({"op": "delete", "shape": "S500"}));
    let deletion = last_change(&cluster);
    assert_eq!(counts(&json_of(&cluster, &format!("take-back {deletion}"))), json!(["ready", 1, 0, 0, 2, 0]));

    let asked = command(&cluster, &format!("take-back {import}")).output().unwrap();
    assert_eq!(asked.status.code(), Some(1));
    assert!(
        String::from_utf8_lossy(&asked.stdout).contains("S7 has since been changed or tied by ann"),
        "{asked:?}"
    );
    assert_eq!(
        counts(&json_of(&cluster, &format!("take-back {import} --yes"))),
        json!(["ready", 0, 0, 30_000, 0, 999])
    );
    let back = json_of(&cluster, &format!("take-back {}", last_change(&cluster)));
    assert_eq!(counts(&back), json!(["ready", 30_000, 0, 0, 999, 0]));
    assert_eq!(ann.sync().get("S500.x"), 505);
}

#[test]
fn consent_to_one_result_is_no_consent_to_another() {
    let cluster = ship(&["--sites", "1", "--servers", "1"], 1_003);
    let mut ann = copy_for(&cluster, "ann");
    ann.edit(json!({"op": "move", "shapes": ["S1000", "S1001"], "dx": 40}));
    let drag = last_change(&cluster);
    let mut result_after = |values: Value| {
        ann.edit(json!({"op": "set", "values": values}));
        json_of(&cluster, &format!("take-back {drag} --dry-run"))["result"].as_str().unwrap().to_owned()
    };
    let [first, second, unrelated] =
        [json!({"S1000.x": 50}), json!({"S1001.x": 60}), json!({"S1002.x": 70})].map(&mut result_after);
    assert_eq!(second, unrelated);

    let refusal = failure_of(&mut command(&cluster, &format!("take-back {drag} --yes={first}")));
    assert!(refusal.contains(&format!("--yes={second}")), "{refusal}");
    assert_eq!([ann.sync().get("S1000.x"), ann.get("S1001.x")], [50, 60]);
    run(&cluster, &format!("take-back {drag} --yes={second}"));
    assert_eq!([ann.sync().get("S1000.x"), ann.get("S1001.x")], [10, 20]);
}

#[test]
fn a_block_is_restored_and_a_fix_goes_to_a_sister_for_whoever_has_a_role_on_both() {
    let cluster = ship(&["--sites", "1", "--servers", "1"], 1_010);
    run(&cluster, "release create r1");
    run(&cluster, "layout create sister --from main@r1");
    let mut ann = copy_for(&cluster, "ann");
    ann.edit(json!({"op": "move", "shapes": ["S0", "S1005"], "dx": 40}));
    ann.edit(json!({"op": "delete", "shape": "S500"}));
    run(&cluster, "release create r2");

    let restore = "release restore r1 --where block=0";
    assert_eq!(counts(&json_of(&cluster, restore)), json!(["ready", 1, 999, 0, 2, 0]));
    assert_eq!(json_of(&cluster, restore)["outcome"], "nothing");
    assert_eq!([ann.sync().get("S500.x"), ann.get("S1005.x")], [500, 1_045]);
    assert!(failure_of(&mut command(&cluster, "release restore r1 --where blok=0")).contains("no shape"));

    let as_ann = |words: &str| offline(&cluster, &format!("{words} --cluster ann.json"));
    let apply = "release apply r1 r2 --from main --layout sister";
    run(&cluster, "user add ann --role viewer --layout sister");
    assert!(failure_of(&mut as_ann(apply)).contains("editor role"));
    run(&cluster, "user role ann editor --layout sister");
    run(&cluster, "user remove ann --layout main");
    assert!(failure_of(&mut as_ann(apply)).contains("main"));
    run(&cluster, "user add ann --role viewer --layout main");
    for words in [restore, &format!("take-back {}", last_change(&cluster))] {
        assert!(failure_of(&mut as_ann(words)).contains("editor role"));
    }
    assert!(output_of(as_ann(apply)).contains("saved as one edit (shapes altered: 1000, shapes deleted: 1"));
    assert_eq!(json_of(&cluster, apply)["outcome"], "nothing");
}

#[test]
fn during_a_cut_what_has_been_taken_back_or_undone_and_then_nudged_is_not_moved_again() {
    let cluster = ship(&["--sites", "3", "--servers", "1", "--allow-faults"], 1_002);
    let mut ann = copy_for(&cluster, "ann");
    let shift = |shape: &str, dx: i32| json!({"op": "move", "shapes": [shape], "dx": dx});
    let [taken, nudged, undone] = ["S0", "S1000", "S1001"].map(|shape| {
        ann.edit(shift(shape, 450));
        last_change(&cluster)
    });
    cluster.cut(&[("c", "a"), ("a", "c"), ("c", "b"), ("b", "c")]);
    let api = Api::at(&cluster, "a-1");
    eventually("the cut", || api.text("changes?sync=true&timeout_ms=300", None).0 == 504);
    let take_back = |change: &str| api.post(&format!("activity/{change}/take-back?yes=true"), &json!({}));
    let nudge = |shape| api.post("edits", &api.post("drafts", &shift(shape, 5)));

    api.post("edits", &take_back(&taken));
    nudge("S0");
    assert_eq!(take_back(&taken)["outcome"], "nothing");
    nudge("S1000");
    api.post("edits", &take_back(&nudged));
    let undo = json!({"op": "gesture", "gesture": 1, "role": "undo"});
    ann.edit(json!({"op": "batch", "edits": [{"op": "set", "values": {"S1001.x": 1_001}}, undo]}));
    eventually("the undo", || api.get("values?attr=S1001.x")["values"]["S1001.x"] == 1_001);
    nudge("S1001");
    assert_eq!(take_back(&undone)["outcome"], "nothing");
    let far = Api::at(&cluster, "c-1");
    let lower =
        |dy: i32| far.post("edits", &far.post("drafts", &json!({"op": "move", "shapes": ["S0"], "dy": dy})));
    let height = || far.get("values?attr=S0.y")["values"]["S0.y"].as_i64().unwrap();
    let before = height();
    _ = [300, 7].map(lower);
    let slip = far.get("activity")["changes"][1]["change"].as_str().unwrap().to_owned();
    far.post("edits", &far.post(&format!("activity/{slip}/take-back"), &json!({})));
    assert_eq!(height(), before + 7);

    cluster.cut(&[]);
    assert_eq!([ann.sync().get("S0.x"), ann.get("S1000.x"), ann.get("S1001.x")], [5, 1_005, 1_006]);
    for change in [taken, nudged, undone, slip] {
        assert_eq!(json_of(&cluster, &format!("take-back {change}"))["outcome"], "nothing");
    }
}
