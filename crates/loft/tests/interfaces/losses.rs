//! Both authors hear of work that one of them wiped unseen.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{PATIENCE, User, Yard, converge, json_lines, success};

fn loss(user: &mut User, event: &str, shape: &str) -> Value {
    user.client.wait_for(|line| line["event"] == event && line["shape"] == shape).unwrap()
}

#[test]
fn a_returning_client_and_its_colleague_both_hear_and_can_restore() {
    let yard = Yard::spread();
    let (mut ana, mut ben) = (yard.user(0), yard.user(1));
    ana.boxes("A B");
    converge(&mut [&mut ana, &mut ben]);
    ana.go("offline");
    ben.set(json!({"A.x": 10.5}));
    ben.set(json!({"B.label": "Inlet"}));
    let labelling = ben.last_id;
    ben.sync();
    ana.set(json!({"A.x": 20}));
    ana.delete("B");
    let deletion = ana.last_id;
    ana.go("online");
    converge(&mut [&mut ana, &mut ben]);

    let (lost, wiped) = (loss(&mut ben, "overridden", "B"), loss(&mut ana, "overwrote", "B"));
    for (event, id) in [(&lost, labelling), (&wiped, deletion)] {
        assert_eq!(
            [&event["id"], &event["deleted"], &event["sure"]],
            [&json!(id), &json!(true), &json!(true)]
        );
        assert_eq!([&event["attrs"], &event["lost"]], [&json!(["B.label"]), &json!({"B.label": "Inlet"})]);
    }
    // Which write is later depends on two clocks.
    let ana_won = ana.ask(json!({"op": "get", "attrs": ["A.x"]}))["values"]["A.x"] == 20;
    let (winner, loser, x) =
        if ana_won { (&mut ana, &mut ben, json!(10.5)) } else { (&mut ben, &mut ana, json!(20)) };
    assert_eq!(loss(winner, "overwrote", "A")["lost"]["A.x"], x);
    let restore = loss(loser, "overridden", "A")["restore"].take();
    loser.edit(restore);
    ben.edit(lost["restore"].clone());
    converge(&mut [&mut ana, &mut ben]);
    ana.sees(json!({"A.x": x, "B.label": "Inlet"}));
}

#[test]
fn a_restarted_client_can_name_and_restore_a_shape_that_was_deleted_meanwhile() {
    let yard = Yard::small();
    let (mut ana, mut ben) = (yard.user_with(0, &["--dir", "folder"]), yard.user(0));
    ben.boxes("A B");
    ben.define("link", "B.x = A.right");
    converge(&mut [&mut ana, &mut ben]);
    ana.go("offline");
    ana.set(json!({"A.label": "Inlet"}));
    drop(ana);
    ben.delete("A");
    ben.sync();

    let mut ana = yard.user_with(0, &["--dir", "folder"]);
    ana.sync();
    let mut lost = loss(&mut ana, "overridden", "A");
    assert_eq!(lost["lost"], json!({"A.label": "Inlet"}));
    ana.edit(lost["restore"].take());
    converge(&mut [&mut ana, &mut ben]);
    ben.sees(json!({"A.label": "Inlet"}));
    assert_eq!(ben.constraints(), ["link"]);
}

#[test]
fn a_restarted_client_can_name_any_of_thousands_of_shapes_that_it_changed() {
    let yard = Yard::small();
    let (mut ana, mut ben) = (yard.user_with(0, &["--dir", "folder"]), yard.user(0));
    let shapes = || (0..2_500).map(|number| format!("S{number}"));
    let create = |shape| json!({"op": "create", "shape": shape, "kind": "box"});
    ben.edit(json!({"op": "batch", "edits": Vec::from_iter(shapes().map(create))}));
    converge(&mut [&mut ana, &mut ben]);
    ana.go("offline");
    ana.set(shapes().map(|shape| (format!("{shape}.label"), "Inlet")).collect());
    drop(ana);
    ben.delete("S1250");
    ben.sync();

    let mut ana = yard.user_with(0, &["--dir", "folder"]);
    ana.sync();
    let restore = loss(&mut ana, "overridden", "S1250")["restore"].take();
    ana.edit(restore);
    ana.sees(json!({"S1250.label": "Inlet"}));
}

#[test]
fn a_later_run_hears_once_of_saved_work_that_was_deleted_unseen() {
    let yard = Yard::small();
    let (mut ana, mut ben) = (yard.user_with(0, &["--dir", "folder"]), yard.user(0));
    ben.boxes("A B");
    converge(&mut [&mut ana, &mut ben]);
    ben.go("offline");
    ana.set(json!({"A.label": "Inlet"}));
    ana.sync();
    let journal = yard.dir.path().join("folder/journal");
    while std::fs::read(&journal).unwrap().windows(5).any(|it| it == b"Inlet") {
        ana.sync();
    }
    drop(ana);
    ben.delete("A");
    ben.go("online");
    ben.sync();

    yard.write("sync", "{\"op\":\"sync\"}\n");
    let run = || {
        let input = std::fs::File::open(yard.dir.path().join("sync")).unwrap();
        let arguments = ["client", "--site", &yard.site(0), "--dir", "folder"];
        let lines = json_lines(&success(yard.command(&arguments).stdin(input).output().unwrap()));
        Vec::from_iter(
            lines.into_iter().filter(|it| it["event"] == "overridden").map(|it| it["lost"].clone()),
        )
    };
    assert_eq!([run(), run()], [vec![json!({"A.label": "Inlet"})], vec![]]);
}

#[test]
fn a_run_that_ends_just_after_a_loss_prints_it_or_leaves_it_to_the_next() {
    let yard = Yard::small();
    let mut ben = yard.user(0);
    ben.boxes("A B C");
    for shape in ["A", "B", "C"] {
        ben.sync();
        ben.go("offline");
        ben.set(json!({format!("{shape}.label"): "Inlet", format!("{shape}.y"): 7}));
        let mut command = yard.command(&["client", "--site", &yard.site(0), "--dir", "folder"]);
        let mut ana = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut input, output) = (ana.stdin.take().unwrap(), BufReader::new(ana.stdout.take().unwrap()));
        let mut output = output.lines().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let mut events = Vec::new();
        let mut ask = |request: Value, answer: &str| {
            writeln!(input, "{request}").unwrap();
            let mut lines = output.by_ref().inspect(|line| events.push(line.clone()));
            lines.find(|line| line["event"] == answer).unwrap()
        };
        ask(json!({"op": "set", "values": {format!("{shape}.label"): "Outlet"}}), "applied");
        ask(json!({"op": "sync"}), "synced");
        ben.go("online");
        let mark = format!("{shape}.y");
        let deadline = Instant::now() + PATIENCE;
        while ask(json!({"op": "get", "attrs": [mark]}), "values")["values"][&mark] != 7 {
            assert!(Instant::now() < deadline, "his edit does not arrive");
        }
        drop(input);
        events.extend(output);
        assert!(ana.wait().unwrap().success());
        // The winner hears only from the servers, and so perhaps in the next run.
        let mut next = yard.user_with(0, &["--dir", "folder"]);
        next.sync();
        events.extend(next.client.unclaimed.iter().cloned());
        // Which write is later depends on two clocks.
        let losses = events.iter().filter(|it| it["shape"] == shape && !it["lost"].is_null());
        assert_eq!(losses.count(), 1, "{shape}");
    }
}

#[test]
fn a_rejection_is_printed_though_the_run_that_emptied_the_journal_was_killed() {
    let yard = Yard::spread();
    let (mut ana, mut ben) = (yard.user_with(0, &["--dir", "folder"]), yard.user(1));
    ben.boxes("A B");
    converge(&mut [&mut ana, &mut ben]);
    yard.isolate(0);
    let deadline = Instant::now() + PATIENCE;
    while ana.ask(json!({"op": "sync", "timeout_ms": 2000}))["event"] != "timeout" {
        assert!(Instant::now() < deadline, "the site is not cut off");
    }
    ben.define("outside", "A.x = B.right");
    assert_eq!(ben.verdict("outside")["accepted"], true);
    ana.define("inside", "B.x = A.right");
    ana.wait_until_saved();
    drop(ana);

    let idle = yard.user_with(0, &["--dir", "folder"]);
    let journal = yard.dir.path().join("folder/journal");
    let deadline = Instant::now() + PATIENCE;
    while std::fs::read(&journal).unwrap().windows(6).any(|it| it == b"inside") {
        assert!(Instant::now() < deadline, "the journal is not emptied");
        std::thread::sleep(Duration::from_millis(10));
    }
    drop(idle);
    yard.cluster.cut(&[]).unwrap();
    assert_eq!(ben.verdict("inside")["accepted"], false);
    let mut local = yard.user(0);
    local.sync();

    let mut ana = yard.user_with(0, &["--dir", "folder"]);
    ana.sync();
    assert_eq!(ana.client.unclaimed.iter().filter(|it| it["constraint"] == "inside").count(), 1);
}

#[test]
fn runs_that_are_killed_hand_on_their_work_and_what_they_have_told() {
    let yard = Yard::small();
    let (mut ana, mut ben) = (yard.user_with(0, &["--dir", "folder"]), yard.user(0));
    ben.boxes("A B");
    converge(&mut [&mut ana, &mut ben]);
    ben.go("offline");
    ana.set(json!({"A.label": "Inlet"}));
    ana.sync();
    // With an unsaved edit in it, the journal is never emptied.
    ana.go("offline");
    ana.set(json!({"B.y": 1}));
    drop(ana);

    let mut ana = yard.user_with(0, &["--dir", "folder"]);
    ana.sync();
    ben.delete("A");
    ben.go("online");
    assert_eq!(loss(&mut ana, "overridden", "A")["lost"], json!({"A.label": "Inlet"}));
    ana.sync();
    ana.sync();
    drop(ana);

    let mut ana = yard.user_with(0, &["--dir", "folder"]);
    ana.sync();
    assert!(ana.client.unclaimed.iter().all(|it| it["event"] != "overridden"));
}

#[test]
fn notices_that_a_killed_run_had_yet_to_print_are_printed_by_the_next() {
    let yard = Yard::small();
    let (mut ana, mut ben) = (yard.user_with(0, &["--dir", "folder"]), yard.user(0));
    let shapes = Vec::from_iter((10..30).map(|number| format!("S{number}")));
    ben.boxes(&shapes.join(" "));
    converge(&mut [&mut ana, &mut ben]);
    ben.go("offline");
    ana.go("offline");
    // A journal with over 1 MiB of saved edits is emptied as soon as a run opens.
    for letter in ["a", "b", "c", "d"] {
        ana.set(Value::from_iter(shapes.iter().map(|it| (format!("{it}.label"), letter.repeat(16_000)))));
    }
    drop(ana);
    let journal = yard.dir.path().join("folder/journal");
    let full = std::fs::read(&journal).unwrap();
    let start = || {
        let mut command = yard.command(&["client", "--site", &yard.site(0), "--dir", "folder"]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let finish = |mut run: Child| {
        writeln!(run.stdin.take().unwrap(), "{}", json!({"op": "sync"})).unwrap();
        let lines = json_lines(&success(run.wait_with_output().unwrap()));
        Vec::from_iter(lines.iter().filter(|it| it["event"] == "overridden").map(|it| it["shape"].clone()))
    };
    assert_eq!(finish(start()), [""; 0]);
    std::fs::write(&journal, &full).unwrap();
    shapes.iter().for_each(|shape| ben.delete(shape));
    ben.go("online");
    ben.sync();

    // Nobody reads its output, and the notices do not fit in the pipe.
    let (mut stuck, deadline) = (start(), Instant::now() + PATIENCE);
    while std::fs::read(&journal).unwrap().len() >= full.len() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    stuck.kill().unwrap();
    stuck.wait().unwrap();
    assert!(std::fs::read(&journal).unwrap().len() < full.len(), "the journal is not emptied");
    assert_eq!(finish(start()), shapes);
    assert_eq!(finish(start()), [""; 0]);
}

/// Two offline users of the boxes A, B and C, of which the first two are tied by `c`.
fn apart(yard: &Yard) -> (User, User) {
    let (mut ana, mut ben) = (yard.user(0), yard.user(0));
    ana.boxes("A B C");
    ana.define("c", "B.x = A.x + 50");
    converge(&mut [&mut ana, &mut ben]);
    ana.go("offline");
    ben.go("offline");
    (ana, ben)
}

fn meet(ana: &mut User, ben: &mut User) {
    for user in [&mut *ana, &mut *ben] {
        user.go("online");
        user.sync();
    }
    converge(&mut [ana, ben]);
}

fn inbox(user: &mut User) -> Vec<Value> {
    user.sync();
    serde_json::from_value(user.answered(json!({"op": "inbox"}), "inbox")["entries"].take()).unwrap()
}

fn told(user: &User, event: &str) -> Vec<Value> {
    user.client.unclaimed.iter().filter(|it| it["event"] == event).cloned().collect()
}

#[test]
fn a_value_that_shows_after_two_removals_is_not_called_lost() {
    let yard = Yard::small();
    let (mut ana, mut ben) = apart(&yard);
    ana.remove("c");
    ana.set(json!({"A.x": 100}));
    ben.set(json!({"B.x": 900}));
    ben.remove("c");
    meet(&mut ana, &mut ben);
    ana.sees(json!({"A.x": 100}));
    assert_eq!(
        [inbox(&mut ana), inbox(&mut ben), told(&ana, "overridden"), told(&ben, "overwrote")],
        [[""; 0]; 4]
    );
}

#[test]
fn one_whose_tie_lets_a_colleague_move_his_own_value_is_told_too() {
    let yard = Yard::small();
    let (mut ana, mut ben) = apart(&yard);
    ben.set(json!({"A.x": 100}));
    ana.define("d", "B.x = C.x + 9");
    ben.set(json!({"C.x": 900}));
    ben.remove("c");
    meet(&mut ana, &mut ben);
    assert_eq!(loss(&mut ben, "overridden", "A")["lost"], json!({"A.x": 100}));
    assert!(told(&ana, "overwrote").iter().any(|it| it["lost"] == json!({"A.x": 100})), "she is not told");
}

#[test]
fn an_events_own_restore_closes_each_entry_whose_work_it_brings_back_whoever_sends_it() {
    let yard = Yard::small();
    let (mut ana, mut ben) = apart(&yard);
    ana.set(json!({"A.label": "Inlet"}));
    ana.define("d", "A.y = C.y + 5");
    ana.define("e", "A.w = B.w");
    ["A", "B"].iter().for_each(|shape| ben.delete(shape));
    meet(&mut ana, &mut ben);
    let restore = loss(&mut ben, "overwrote", "A")["restore"].take();
    ben.edit(restore);
    ben.set(json!({"A.label": "Outlet"}));
    converge(&mut [&mut ana, &mut ben]);
    for user in [&mut ana, &mut ben] {
        let left = Vec::from_iter(inbox(user).iter().map(|it| json!([it["lost"], it["constraints"]])));
        assert_eq!(left, [json!([{}, ["A.w = B.w"]])]);
    }
}

#[test]
fn entries_stay_until_they_are_dismissed_or_restored() {
    let yard = Yard::small();
    let (mut ana, mut ben) = apart(&yard);
    ana.set(json!({"A.label": "Inlet", "B.label": "Outlet", "C.label": "Spare"}));
    ["A", "B", "C"].iter().for_each(|shape| ben.delete(shape));
    meet(&mut ana, &mut ben);
    let keys = |entries: &[Value], shapes: &str| {
        let chosen = entries.iter().filter(|it| shapes.contains(it["shape"].as_str().unwrap()));
        Vec::from_iter(chosen.map(|it| it["entries"][0].clone()))
    };
    let shapes = |user: &mut User| Vec::from_iter(inbox(user).iter().map(|it| it["shape"].clone()));
    let lost = inbox(&mut ana);
    assert_eq!([&lost[0]["kind"], &lost[0]["lost"]], [&json!("overridden"), &json!({"A.label": "Inlet"})]);
    assert_eq!(inbox(&mut ben)[0]["kind"], "overwrote");

    ana.edit(json!({"op": "dismiss", "entries": keys(&lost, "C")}));
    assert_eq!([shapes(&mut ana), shapes(&mut ben)], [&["A", "B"][..], &["A", "B", "C"]]);
    let restore = json!({"op": "restore", "entries": keys(&lost, "AB")});
    ana.edit(restore.clone());
    assert_eq!([shapes(&mut ana), shapes(&mut ben)], [&[][..], &["C"]]);
    ben.sees(json!({"A.label": "Inlet", "B.label": "Outlet", "B.x": 50}));
    assert_eq!(ben.constraints(), ["c"]);
    assert_eq!(ana.refused(restore)["reason"], "unknown");
    assert_eq!(ana.refused(json!({"op": "dismiss", "entries": ["A"]}))["reason"], "malformed");
}

#[test]
fn an_author_whose_ids_have_gone_to_a_colleague_is_told_and_does_not_edit_hers_unawares() {
    let yard = Yard::small();
    let (mut ana, mut ben) = apart(&yard);
    let make = |user: &mut User, label: &str, gap: u32| {
        user.create("V9", "box", json!({"label": label}));
        user.define("c1", &format!("B.y = A.y + {gap}"));
    };
    make(&mut ana, "Sea valve", 5);
    ana.go("online");
    ana.sync();
    make(&mut ben, "Bilge pump", 50);
    ben.go("online");
    let renamed = ben.client.wait_for(|it| it["event"] == "renamed" && it["shape"] == "V9").unwrap();
    let label = format!("'{}'.label", renamed["to"].as_str().unwrap());
    ben.set(json!({"V9.label": "Bilge pump 2"}));
    converge(&mut [&mut ana, &mut ben]);
    ana.sees(json!({"V9.label": "Sea valve", &label: "Bilge pump 2"}));
    ben.set(json!({"V9.part": "P-7"}));
    ben.sees(json!({"V9.part": "P-7"}));

    let accepted = |user: &User, own: bool| {
        let verdicts = told(user, "verdict").into_iter().filter(|it| it["constraint"] == "c1");
        Vec::from_iter(verdicts.filter(|it| (it["own"] != false) == own).map(|it| it["accepted"].clone()))
    };
    assert_eq!([accepted(&ana, true), accepted(&ana, false)], [[true], [false]]);
    assert_eq!([accepted(&ben, true), accepted(&ben, false)], [[false], [true]]);
    assert_eq!(told(&ana, "renamed"), [""; 0]);
    let rejected = inbox(&mut ben).into_iter().find(|it| it["kind"] == "rejected").unwrap();
    assert_eq!([&rejected["eq"], &rejected["reason"]], ["B.y = A.y + 50", "cycle"]);
}
