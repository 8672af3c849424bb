//! Who changed what, and following that from a cursor.

use std::fs::File;

use serde_json::{Value, json};

use super::{beside, command, copy_for, json_of, run, wipe};
use crate::harness::{Api, Cluster, Process, eventually, failure_of};

fn column(answer: &Value, list: &str, field: &str) -> Value {
    answer[list].as_array().unwrap().iter().map(|it| it[field].clone()).collect()
}

#[test]
fn activity_names_a_drag_a_width_a_nudge_and_the_import_once_their_authors_have_synced() {
    let cluster = Cluster::start(&["--servers", "1"]);
    let shapes = (0..30_000).map(|it| format!(r#"{{"shape":"S{it}","kind":"box","x":{it}}}"#));
    let ties =
        (1..2_000).map(|it| format!(r#"{{"constraint":"c{it}","eq":"S{it}.x = S{}.right + 1"}}"#, it - 1));
    std::fs::write(beside(&cluster, "ship.jsonl"), Vec::from_iter(shapes.chain(ties)).join("\n")).unwrap();
    run(&cluster, "import ship.jsonl");
    let (mut ann, mut ben) = (copy_for(&cluster, "ann"), copy_for(&cluster, "ben"));
    for x in 1..=60 {
        ann.edit(json!({"op": "batch", "edits": [{"op": "set", "values": {"S0.x": x}}, {"op": "gesture", "gesture": 1}]}));
    }
    ann.sync();
    ben.sync().edit(json!({"op": "set", "values": {"S999.w": 7}}));
    ben.edit(json!({"op": "move", "shapes": ["S5"], "dx": 5, "dy": 0}));
    ben.edit(json!({"op": "delete", "shape": "S29999"}));
    ben.sync();

    let moves = Api::at(&cluster, "a-1").get("activity?shape=S1999");
    assert_eq!(column(&moves, "changes", "user"), json!(["ben", "ben", "ann", "admin"]));
    assert_eq!(column(&moves, "changes", "moved"), json!([2_000, 1_001, 2_000, 0]));
    assert_eq!(column(&moves, "changes", "after"), json!([{"x": 2_071}, {"x": 2_066}, {"x": 2_059}, null]));
    assert_eq!(
        (&moves["changes"][3]["created"], &moves["changes"][3]["defined"]),
        (&json!(30_000), &json!(1_999))
    );
    assert_eq!(json_of(&cluster, "activity --shape S1999 --site c")["changes"], moves["changes"]);
    let moved =
        |options: &str| column(&json_of(&cluster, &format!("activity {options}")), "changes", "moved");
    assert_eq!(moved("--since 2h"), json!([0, 2_000, 1_001, 2_000, 0]));
    assert_eq!(moved("--since 2999-01-01"), json!([]));
    assert_eq!(moved("--user ben --where id=S3"), json!([2_000]));
    let drag = moves["changes"][2]["change"].as_str().unwrap();
    assert_eq!(moved(&format!("--before {drag}")), json!([0]));
    assert!(run(&cluster, "activity --user ann").contains("moved S0 and 1,999 more"));
    assert!(run(&cluster, &format!("activity --change {drag}")).contains("x 1999 -> 2059"));
    assert!(failure_of(&mut command(&cluster, "activity --shape Z")).contains("there is no shape Z"));
    assert!(failure_of(&mut command(&cluster, "activity --change 1.1")).contains("there is no change"));
    let all = Api::at(&cluster, "b-1").get("changes?cursor=0-0&sync=true");
    assert_eq!(all["shapes"].as_array().unwrap().len(), 30_000);
}

#[test]
fn a_follower_misses_nothing_across_a_restart_a_wipe_a_heal_and_an_overdue_edit() {
    let mut cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let (mut here, mut far, mut laptop) = (cluster.copy("a"), cluster.copy("c"), cluster.copy("a"));
    let mut cursor = json_of(&cluster, "changes")["cursor"].clone();
    let mut follow = |cluster: &Cluster, site: &str| {
        let page = json_of(cluster, &format!("changes --site {site} --cursor {}", cursor.as_str().unwrap()));
        cursor = page["cursor"].clone();
        page["shapes"].clone()
    };
    laptop.ask(json!({"op": "offline"}), "offline");
    laptop.edit(json!({"op": "create", "shape": "Late", "kind": "box"}));
    here.save_box("A", 0);
    assert_eq!(follow(&cluster, "a"), json!(["A"]));
    assert_eq!(follow(&cluster, "c"), json!([]));

    cluster.kill("b-1");
    here.save_box("B", 0);
    cluster.restart("b-1");
    cluster.wait_until_healthy();
    assert_eq!(follow(&cluster, "b"), json!(["B"]));
    here.save_box("C", 0);
    here.sync();
    wipe(&mut cluster, "b-1");
    cluster.wait_until_healthy();
    assert_eq!(follow(&cluster, "b"), json!(["C"]));

    cluster.cut(&[("c", "a"), ("a", "c"), ("c", "b"), ("b", "c")]);
    let api = Api::at(&cluster, "c-1");
    eventually("the cut", || api.text("changes?sync=true&timeout_ms=300", None).0 == 504);
    let settled = api.get("changes")["cursor"].clone();
    far.save_box("D", 0);
    here.save_box("E", 0);
    for (api, made) in [(&api, "created D"), (&Api::at(&cluster, "a-1"), "created E")] {
        let list = api.get("activity?limit=2");
        assert_eq!(column(&list, "changes", "what"), json!([made, "created C"]));
        assert_eq!(column(&list, "changes", "provisional"), json!([true, null]));
        assert_eq!(list["unsettled"], json!([]));
    }
    assert_eq!(api.get(&format!("changes?cursor={}", settled.as_str().unwrap()))["changes"], json!([]));
    cluster.cut(&[]);
    far.sync();
    assert_eq!(follow(&cluster, "c"), json!(["D", "E"]));

    laptop.ask(json!({"op": "online"}), "online");
    laptop.sync();
    assert_eq!(follow(&cluster, "a"), json!(["Late"]));
    assert_eq!(api.expect(410, "changes?cursor=ff-1", None)["reason"], "gap");
}

#[test]
fn a_follower_finds_a_shape_that_has_its_id_back_under_no_other() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (api, mut ann) = (Api::at(&cluster, "a-1"), cluster.copy("a"));
    ann.ask(json!({"op": "offline"}), "offline");
    ann.edit(json!({"op": "create", "shape": "V1", "kind": "box", "x": 1}));
    // A copy that was open already could date its edit before hers, by as long as its server's time took to reach it.
    cluster.copy("a").save_box("V1", 2);
    ann.ask(json!({"op": "online"}), "online");
    ann.sync();
    let cursor = api.get("changes?sync=true")["cursor"].take();
    ann.save(json!({"op": "delete", "shape": "V1"}));
    let named = api.get(&format!("changes?sync=true&cursor={}", cursor.as_str().unwrap()))["shapes"].take();
    assert_eq!((&named[0], &api.get("shapes/V1?sync=true")["x"]), (&json!("V1"), &json!(2)));
    let refusal = api.expect(404, &format!("shapes/{}?sync=true", named[1].as_str().unwrap()), None);
    assert!(refusal["message"].as_str().unwrap().ends_with("now has the id V1"));
}

#[test]
fn following_goes_on_after_the_only_server_has_been_away() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let complaints = beside(&cluster, "complaints");
    let mut follow = command(&cluster, "changes --follow");
    let follower = Process::start(follow.stderr(File::create(&complaints).unwrap()));
    let has_printed = |text: &str| follower.lines.try_iter().any(|line| line.contains(text));
    eventually("the first cursor", || has_printed("cursor"));
    cluster.kill("a-1");
    eventually("its complaint", || std::fs::read_to_string(&complaints).unwrap().contains("trying again"));
    cluster.restart("a-1");
    cluster.copy("a").save_box("A", 0);
    eventually("the change", || has_printed(r#""shapes":["A"]"#));
}

#[test]
fn a_name_has_one_value_on_each_side_and_an_emptying_is_no_error() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let mut ann = copy_for(&cluster, "ann");
    ann.save(
        json!({"op": "create", "shape": "V", "kind": "box", "steel": 316, "grade": "A", "coat": "zinc"}),
    );
    ann.sync()
        .save(json!({"op": "set", "values": {"V.steel": "316L", "V.grade": 5, "V.coat": {"absent": true}}}));
    ann.sync();

    let api = Api::at(&cluster, "a-1");
    let change = &api.get("activity?shape=V")["changes"][0];
    assert_eq!(change["before"], json!({"steel": 316, "grade": "A", "coat": "zinc"}));
    assert_eq!(change["after"], json!({"steel": "316L", "grade": 5}));
    assert_eq!(change["what"].as_str().unwrap().matches("steel").count(), 1);
    let said = run(&cluster, "activity --shape V");
    assert!(said.contains(r#"steel 316 -> "316L""#) && said.contains(r#"coat "zinc" -> none"#), "{said}");

    let change = &api.get("history?shape=V&sync=true")["changes"][0];
    assert_eq!(
        (&change["values"], &change["emptied"]),
        (&json!({"steel": "316L", "grade": 5}), &json!(["coat"]))
    );
    assert!(run(&cluster, "history V").contains("coat = none"));
}
