//! Edits made at different sites without sight of each other. Going offline makes them concurrent for certain.

use serde_json::{Value, json};

use crate::harness::{User, Yard, blamed, converge, definition, success};

/// Users at three sites who all have what `prepare` made, and are then offline.
fn apart(yard: &Yard, prepare: impl FnOnce(&mut User)) -> [User; 3] {
    let mut users = [0, 1, 2].map(|site| yard.user(site));
    prepare(&mut users[0]);
    converge(&mut users.each_mut());
    users.iter_mut().for_each(|user| user.go("offline"));
    users
}

/// The verdicts on some constraints, which every user must have printed alike.
fn verdicts(users: &mut [User], constraints: &[&str]) -> Vec<Value> {
    let mut heard =
        users.iter_mut().map(|user| constraints.iter().map(|id| user.verdict(id)).collect::<Vec<_>>());
    let first = heard.next().unwrap();
    heard.for_each(|other| assert_eq!(other, first));
    first
}

#[track_caller]
fn only_rejection(verdicts: &[Value]) -> &Value {
    let rejected: Vec<_> = verdicts.iter().filter(|verdict| verdict["accepted"] != true).collect();
    assert_eq!(rejected.len(), 1, "{verdicts:?}");
    assert!(rejected[0]["accepted"] == false && rejected[0]["message"].is_string());
    rejected[0]
}

#[test]
fn of_three_definitions_that_form_a_ring_two_stay() {
    let yard = Yard::spread();
    let mut users = apart(&yard, |user| user.boxes("A B C"));
    users[0].define("ab", "B.x = A.right");
    users[1].define("bc", "C.x = B.right");
    users[2].define("ca", "A.x = C.right");
    converge(&mut users.each_mut());
    let verdicts = verdicts(&mut users, &["ab", "bc", "ca"]);
    let rejection = only_rejection(&verdicts);
    assert_eq!(rejection["reason"], "cycle");
    assert_eq!(blamed(rejection), users[0].constraints());
}

#[test]
fn of_two_locks_on_one_group_one_stays_and_the_rest_of_a_batch_does_too() {
    let yard = Yard::spread();
    let mut users = apart(&yard, |user| {
        user.boxes("A B");
        user.define("link", "B.x = A.right");
    });
    for (user, shape) in users.iter_mut().zip(["A", "B"]) {
        let lock = definition(&format!("lock_{shape}"), &format!("{shape}.x := 500"));
        let level = definition(&format!("level_{shape}"), &format!("{shape}.y := 9"));
        user.edit(json!({"op": "batch", "edits": [lock, level]}));
    }
    converge(&mut users.each_mut());
    let verdicts = verdicts(&mut users, &["lock_A", "lock_B", "level_A", "level_B"]);
    let rejection = only_rejection(&verdicts);
    assert_eq!(rejection["reason"], "conflict");
    let winner = if rejection["constraint"] == "lock_A" { "B" } else { "A" };
    assert_eq!(blamed(rejection), ["link", &format!("lock_{winner}")]);
    users[2].sees(json!({format!("{winner}.x"): 500, "A.y": 9, "B.y": 9}));
}

#[test]
fn a_link_to_a_shape_that_was_deleted_meanwhile_is_rejected_and_leaves_no_trace() {
    let yard = Yard::spread();
    let mut users = apart(&yard, |user| user.boxes("A B"));
    users[1].define("link", "B.x = A.right");
    users[2].set(json!({"A.x": 5}));
    users[0].delete("A");
    converge(&mut users.each_mut());
    assert_eq!(only_rejection(&verdicts(&mut users, &["link"]))["reason"], "missing");
    users[1].sees(json!({"A.x": null, "B.x": 1000}));
}

#[test]
fn a_delete_removes_constraints_that_its_author_never_saw() {
    let yard = Yard::spread();
    let mut users = apart(&yard, |user| user.boxes("A B"));
    users[0].define("link", "B.x = A.right");
    // Copies' clocks differ by a message's delay. The deletion must come later than that.
    users[0].go("online");
    users[0].sync();
    users[1].delete("A");
    converge(&mut users.each_mut());
    assert_eq!(users[0].verdict("link")["accepted"], true);
    assert!(users[2].constraints().is_empty());
    users[2].sees(json!({"A.x": null, "B.x": 100}));
}

#[test]
fn a_horizontal_move_writes_no_y() {
    let yard = Yard::spread();
    let mut users = apart(&yard, |user| user.boxes("A"));
    users[0].edit(json!({"op": "move", "shapes": ["A"], "dx": 0, "dy": 7}));
    users[1].edit(json!({"op": "move", "shapes": ["A"], "dx": 5, "dy": 0}));
    users[2].set(json!({"A.label": "Inlet"}));
    converge(&mut users.each_mut());
    users[0].sees(json!({"A.x": 5, "A.y": 7, "A.label": "Inlet"}));
}

#[test]
fn shapes_and_constraints_that_were_given_one_id_all_stay() {
    let yard = Yard::spread();
    let mut users = apart(&yard, |_| {});
    for (index, user) in users.iter_mut().enumerate() {
        user.create("V", "valve", json!({"x": index}));
        user.define("c", "V.y := V.x + 10");
    }
    converge(&mut users.each_mut());
    let export = users[0].export();
    let report = loft_check::check(export.as_bytes()).unwrap();
    assert_eq!((report.shapes, report.constraints), (3, 3), "{export}");
    users[0].delete("V");
    users[0].check();
    assert_eq!(users[0].constraints().len(), 2);
}

#[test]
fn a_number_and_a_text_that_were_given_one_name_both_stay() {
    let yard = Yard::spread();
    let mut users = apart(&yard, |user| user.boxes("A B"));
    users[0].set(json!({"A.size": 7}));
    users[0].define("number", "B.w = A.size");
    users[1].set(json!({"A.size": "large"}));
    users[1].define("text", "B.label = A.size");
    converge(&mut users.each_mut());
    let other = Yard::small();
    success(other.import(&users[2].export()));
    other.user(0).sees(json!({"B.w": 7, "B.label": "large"}));
}

#[test]
fn a_late_removal_moves_nothing() {
    let yard = Yard::spread();
    let mut users = apart(&yard, |user| {
        user.boxes("A B");
        user.define("link", "B.x = A.right");
    });
    users[0].set(json!({"A.x": 500}));
    users[0].go("online");
    users[0].sync();
    users[1].remove("link");
    users[1].sees(json!({"B.x": 100}));
    converge(&mut users.each_mut());
    users[1].sees(json!({"A.x": 500, "B.x": 600}));
}

#[test]
fn a_site_that_is_cut_off_goes_on_saving_and_its_sync_waits() {
    let yard = Yard::with(&[]);
    let (mut inside, mut outside) = (yard.user(0), yard.user(1));
    inside.boxes("A B");
    converge(&mut [&mut inside, &mut outside]);
    yard.isolate(0);
    while inside.ask(json!({"op": "sync", "timeout_ms": 2000}))["event"] != "timeout" {}
    inside.define("inside", "B.x = A.right");
    inside.wait_until_saved();
    outside.define("outside", "A.x = B.right");
    assert_eq!(outside.verdict("outside")["accepted"], true);
    outside.answered(json!({"op": "sync", "timeout_ms": 200}), "timeout");

    inside.client.send(r#"{"op":"sync","id":"held"}"#).unwrap();
    inside.client.send(r#"{"op":"get","attrs":["A.x"],"id":"behind"}"#).unwrap();
    yard.cluster.cut(&[]).unwrap();
    let mut next = || inside.client.wait_for(|line| line["id"].is_string()).unwrap();
    assert_eq!(next()["event"], "synced");
    assert_eq!(next()["values"], json!({"A.x": 1100}));
    assert_eq!(blamed(&inside.verdict("inside")), ["outside"]);
    converge(&mut [&mut inside, &mut outside]);
}

#[test]
fn edits_that_come_after_their_place_was_settled_still_take_their_turn() {
    let yard = Yard::spread();
    let [mut laptop, mut desk, _] = apart(&yard, |user| {
        user.boxes("A B C D");
        user.define("ab", "B.x = A.x + 50");
        user.define("cd", "D.x = C.x + 50");
    });
    laptop.remove("ab");
    laptop.set(json!({"B.x": 5000, "C.x": 300}));
    desk.go("online");
    desk.sync();
    desk.set(json!({"A.x": 1000}));
    desk.remove("cd");
    desk.sync();
    converge(&mut [&mut laptop, &mut desk]);
    desk.sees(json!({"A.x": 1000, "B.x": 5000, "C.x": 300, "D.x": 350}));
}

#[test]
fn a_laptop_from_beyond_the_reach_keeps_its_move_and_is_told() {
    let yard = Yard::with(&["--sites", "3", "--servers", "1", "--disk-budget-mb", "1"]);
    let [mut laptop, mut desk, _] = apart(&yard, |user| {
        user.boxes("A B");
        user.define("ab", "B.x = A.x + 50");
    });
    laptop.remove("ab");
    laptop.set(json!({"B.x": 5000}));
    desk.go("online");
    desk.sync();
    desk.set(json!({"A.x": 1000}));
    for round in 0..3 {
        (0..10).for_each(|step| desk.set(json!({"A.label": format!("{round}{step}").repeat(8_000)})));
        desk.boxes(&format!("T{round}"));
        desk.delete(&format!("T{round}"));
        desk.sync();
    }
    converge(&mut [&mut laptop, &mut desk]);
    desk.sees(json!({"A.x": 1000, "B.x": 5000}));
    assert_eq!(laptop.client.wait_for(|line| line["event"] == "belated").unwrap()["edits"], 2);
}

#[test]
fn a_value_that_may_have_missed_an_edit_from_beyond_the_reach_stops_a_release_until_it_is_set_again() {
    let yard = Yard::with(&["--sites", "3", "--servers", "1", "--disk-budget-mb", "1"]);
    let [mut laptop, mut desk, _] = apart(&yard, |user| {
        user.boxes("A B C");
        user.define("ab", "B.x = A.x + 50");
        user.define("ac", "C.y = A.y + 50");
        user.remove("ac");
    });
    laptop.set(json!({"A.x": 100}));
    desk.go("online");
    desk.sync();
    desk.remove("ab");
    for round in 0..3 {
        (0..10).for_each(|step| desk.set(json!({"A.label": format!("{round}{step}").repeat(8_000)})));
        desk.boxes(&format!("T{round}"));
        desk.delete(&format!("T{round}"));
        desk.sync();
    }
    converge(&mut [&mut laptop, &mut desk]);
    laptop.client.wait_for(|line| line["event"] == "belated").unwrap();
    desk.sees(json!({"A.x": 100, "B.x": 50}));
    let run = |words: &[&str]| yard.command(words).output().unwrap();
    let listed: serde_json::Value = serde_json::from_slice(&run(&["problems", "--json"]).stdout).unwrap();
    assert_eq!((&listed["count"], &listed["problems"][0]["name"]), (&json!(1), &json!("belated:B.x")));
    let refusal = String::from_utf8(run(&["release", "create", "r"]).stderr).unwrap();
    assert!(refusal.contains("nothing was released") && refusal.contains("belated:B.x"), "{refusal}");
    desk.set(json!({"B.x": 50}));
    desk.sync();
    assert!(run(&["release", "create", "r"]).status.success());
}
