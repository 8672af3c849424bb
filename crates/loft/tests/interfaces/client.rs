//! The requests and answers of `loft client`.

use serde_json::json;

use crate::harness::{Yard, converge, definition};

#[test]
fn every_answer_repeats_the_id_of_its_request() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    for (index, id) in
        [json!("a \"b\""), json!(0), json!(-1.5), json!({"any": ["json"]})].into_iter().enumerate()
    {
        let create = json!({"op": "create", "shape": format!("S{index}"), "kind": "box", "id": id});
        assert_eq!(user.client.ask(&create).unwrap()["event"], "applied");
        assert_eq!(user.client.wait_for(|line| line["id"] == id).unwrap()["event"], "saved");
        assert_eq!(user.client.ask(&create).unwrap()["event"], "refused");
    }
    user.client.send(r#"{"op":"get","attrs":["S0.x"]}"#).unwrap();
    assert_eq!(user.client.wait_for(|_| true).unwrap(), json!({"event": "values", "values": {"S0.x": 0}}));
}

#[test]
fn requests_are_handled_in_order_even_after_bad_lines() {
    let yard = Yard::small();
    let mut user = yard.user_with(0, &["--dir", "folder"]);
    user.boxes("A");
    for x in 0..200 {
        user.client.send(&json!({"op": "set", "values": {"A.x": x}}).to_string()).unwrap();
        user.client.send(["{", "[]", "null", r#"{"op":"get"}"#][x % 4]).unwrap();
        user.client.send(r#"{"op":"get","attrs":["A.x"]}"#).unwrap();
    }
    let mut next = || user.client.wait_for(|line| line["event"] != "saved").unwrap();
    for x in 0..200 {
        assert_eq!([next()["event"].take(), next()["event"].take()], ["applied", "refused"]);
        assert_eq!(next()["values"]["A.x"], x);
    }
}

#[test]
fn a_digest_is_a_long_hash_of_the_whole_state() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A B");
    let mut digests = vec![user.digest()];
    assert!(digests[0].len() >= 64 && digests[0].chars().all(|c| c.is_ascii_hexdigit()));
    for values in [json!({"A.x": 0.001}), json!({"B.part": "x"}), json!({"B.extra": 1})] {
        user.set(values);
        assert!(!digests.contains(&user.digest()));
        digests.push(user.digest());
    }
    user.define("holds_already", "A.y = B.y");
    assert!(!digests.contains(&user.digest()));
    user.sync();
    converge(&mut [&mut user, &mut yard.user(0)]);
}

#[test]
fn sync_brings_all_that_any_site_has_saved() {
    let yard = Yard::with(&["--wan-ms", "100"]);
    let mut users = [0, 1, 2].map(|site| yard.user(site));
    for turn in 0..6 {
        users[turn % 3].create(&format!("S{turn}"), "box", json!({"x": turn}));
        users[turn % 3].define(&format!("c{turn}"), &format!("S{turn}.y := 1"));
        users[turn % 3].wait_until_saved();
        let reader = &mut users[(turn + 1) % 3];
        reader.sync();
        let verdict =
            |line: &serde_json::Value| line["event"] == "verdict" && line["constraint"] == format!("c{turn}");
        assert!(reader.client.unclaimed.iter().any(verdict), "the verdict must come before `synced`");
        reader.sees(json!({format!("S{turn}.x"): turn, format!("S{turn}.y"): 1}));
    }
}

#[test]
fn an_offline_copy_takes_edits_and_exchanges_nothing() {
    let yard = Yard::small();
    let (mut laptop, mut desk) = (yard.user(0), yard.user(0));
    laptop.go("offline");
    laptop.boxes("A");
    desk.boxes("B");
    desk.sync();
    desk.sees(json!({"A.x": null}));
    laptop.answered(json!({"op": "sync", "timeout_ms": 50}), "timeout");
    laptop.sees(json!({"A.x": 0, "B.x": null}));
    assert!(laptop.client.unclaimed.iter().all(|line| line["event"] != "saved"));
    converge(&mut [&mut laptop, &mut desk]);
    desk.sees(json!({"A.x": 0, "B.x": 0}));
}

#[test]
fn an_offline_copy_refuses_definitions_past_its_limit_and_takes_other_edits() {
    let yard = Yard::small();
    let mut user = yard.user(0);
    user.boxes("A");
    user.go("offline");
    let locked = |index| {
        let create = json!({"op": "create", "shape": format!("S{index}"), "kind": "box"});
        [create, definition(&format!("c{index}"), &format!("S{index}.x := {index}"))]
    };
    user.edit(json!({"op": "batch", "edits": (0..10_000).flat_map(locked).collect::<Vec<_>>()}));
    assert_eq!(user.answered(definition("more", "A.x := 1"), "refused")["reason"], "cut_off");
    user.set(json!({"A.y": 1}));
    user.go("online");
    user.sync();
    user.define("more", "A.x := 1");
    assert_eq!(user.constraints().len(), 10_001);
}

#[test]
fn a_folder_keeps_unsaved_edits_across_kills_and_delivers_them_once() {
    let yard = Yard::small();
    let mut user = yard.user_with(0, &["--dir", "folder"]);
    user.go("offline");
    user.boxes("A B");
    user.define("link", "B.x = A.right");
    user.edit(json!({"op": "move", "shapes": ["A"], "dx": 5, "dy": 0}));
    drop(user);
    for _ in 0..3 {
        yard.user_with(0, &["--dir", "folder"]).sees(json!({"A.x": 5, "B.x": 105}));
    }
    yard.user_with(0, &["--dir", "folder"]).sync();
    let report = loft_check::check(yard.export().as_bytes()).unwrap();
    assert_eq!((report.ok, report.shapes, report.constraints), (true, 2, 1));
}

#[test]
fn an_export_that_cannot_be_written_is_refused() {
    let yard = Yard::small();
    let answer = yard.user(0).refused(json!({"op": "export", "path": "no/such/folder.jsonl"}));
    assert!(answer["message"].as_str().unwrap().contains("no/such/folder.jsonl"));
}
