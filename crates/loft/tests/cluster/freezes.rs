//! Freezes, by the command line, clients and the API.

use std::path::Path;

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Sign, Writer};
use loft_wire::{Author, ToServer, encode};
use serde_json::{Value, json};

use crate::access::{add, connect, last_words, run};
use crate::harness::{Api, Cluster, Copy, assert_converged, eventually, failure_of, loft};

fn refusal(file: &Path, args: &[&str]) -> String {
    failure_of(loft().args(args).arg("--cluster").arg(file))
}

fn listed(file: &Path, command: &str, list: &str) -> Value {
    serde_json::from_str::<Value>(&run(file, &[command, "--json"])).unwrap()[list].take()
}

/// What a node says to a modified client that makes a request on a layout, as the holder of a token.
pub fn forge(address: &str, token: &str, layout: &Layout, request: &Request) -> String {
    let writer = Author::of_secret(token).writer(7);
    let edit = layout.clone().author(Writer::from_random(writer), 1_000, request).unwrap().edit;
    let mut socket = connect(address, token, writer).unwrap();
    socket.send(encode(&ToServer::Edits(vec![edit.encode().into()])).remove(0).into()).unwrap();
    last_words(socket)
}

/// Makes a shape and freezes it in somebody's name.
pub fn freezing_as(owner: &str) -> Request {
    let sign = Sign { name: "forged".into(), owner: owner.into(), note: String::new() }.into();
    let create = Request::Create { shape: "X".into(), kind: "box".into(), values: Vec::new() };
    Request::Batch(vec![create, Request::Freeze { sign, shapes: vec!["X".into()] }])
}

/// A, B and C are a block, and N is tied to that.
fn lay_out(copy: &mut Copy) {
    for (shape, block) in [("A", "B 12"), ("B", "B 12"), ("C", "B 12"), ("N", "")] {
        copy.save(json!({"op": "create", "shape": shape, "kind": "box", "block": block}));
    }
    for (id, eq) in [("ab", "B.x = A.x + 10"), ("bc", "C.x = B.x + 10"), ("cn", "N.x = C.x + 10")] {
        copy.save(json!({"op": "define", "constraint": id, "eq": eq}));
    }
}

const FREEZE: [&str; 6] = ["freeze", "aft/12", "--where", "block = \"B 12\"", "--note", "in the shop"];

#[test]
fn a_block_stays_as_it_was_but_for_a_deletion_which_is_told_and_mended() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1"]);
    let [ann, bob] = ["ann", "bob"].map(|name| add(&cluster, name, "editor").0);
    let [mut desk, mut laptop] = [Copy::open(&ann, "a"), Copy::open(&bob, "b")];
    lay_out(&mut desk);
    laptop.sync().ask(json!({"op": "offline"}), "offline");
    assert!(refusal(&ann, &["freeze", "none", "--where", "blok = 1"]).contains("no shape has an attribute"));
    assert_eq!(run(&ann, &FREEZE), "froze 3 shapes as aft/12");
    assert!(refusal(&bob, &FREEZE).contains("already"));

    desk.sync();
    for edit in [
        json!({"op": "set", "values": {"A.w": 5}}),
        json!({"op": "set", "values": {"A.material": "CuNi"}}),
        json!({"op": "move", "shapes": ["N"], "dx": 5}),
        json!({"op": "delete", "shape": "B"}),
    ] {
        for answer in
            [desk.ask(edit.clone(), "refused"), Api::at(&cluster, "a-1").expect(409, "drafts", Some(&edit))]
        {
            assert_eq!(
                ["reason", "freeze", "owner", "note"].map(|it| &answer[it]),
                ["frozen", "aft/12", "ann", "in the shop"]
            );
        }
    }
    let barred = desk.ask(json!({"op": "define", "constraint": "c", "eq": "N.x := 30"}), "refused");
    assert_eq!((&barred["reason"], &barred["with"]), (&json!("conflict"), &json!(["cn"])));
    assert_eq!(desk.ask(json!({"op": "find", "where": "not has freeze"}), "found")["shapes"], json!(["N"]));

    laptop.edit(json!({"op": "set", "values": {"N.x": 500, "A.y": 7, "A.material": "CuNi"}}));
    laptop.edit(json!({"op": "delete", "shape": "B"}));
    laptop.ask(json!({"op": "online"}), "online");
    laptop.sync();
    assert_eq!(["A.x", "A.y", "C.x", "N.x"].map(|it| laptop.get(it)), [0, 0, 20, 30]);
    assert!(laptop.get("A.material").is_null());
    assert!(listed(&bob, "inbox", "entries").to_string().contains(r#""A.material":"CuNi""#));
    let told = &listed(&ann, "inbox", "entries")[0];
    assert_eq!([&told["kind"], &told["shape"], &told["freeze"]], ["breach", "B", "aft/12"]);
    eventually("its owner's client is told", || desk.sync().has_heard(|it| it["event"] == "breach"));
    let stopped = refusal(&ann, &["release", "create", "r1", "--where", "freeze = \"aft/12\""]);
    assert!(stopped.contains("B was deleted from ann's freeze aft/12"), "{stopped}");

    assert_eq!(run(&bob, &["mend", "aft/12"]), "mended aft/12, and brought back 1 shape");
    assert_eq!(run(&ann, &["problems"]), "no problems");
    desk.sync().ask(json!({"op": "delete", "shape": "B"}), "refused");
    assert!(refusal(&bob, &["thaw", "aft/12"]).contains("only its owner or an administrator"));
    assert_eq!(run(&ann, &["thaw", "aft/12"]), "thawed aft/12");
    desk.sync();
    assert_eq!(["A.y", "B.x", "N.x"].map(|it| desk.get(it)), [0, 10, 30]);
    assert!(desk.get("A.material").is_null());
    desk.save(json!({"op": "set", "values": {"N.x": 130}}));
    assert_eq!(desk.get("A.x"), 100, "its ties came back too");
    assert_converged(&mut [desk, laptop]);
}

#[test]
fn nodes_check_who_freezes_and_thaws_and_a_copy_hands_back_what_they_forbid() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    let ((ann, _), (bob, bobs)) = (add(&cluster, "ann", "editor"), add(&cluster, "bob", "administrator"));
    let mut copy = Copy::open(&bob, "a");
    lay_out(&mut copy);
    run(&ann, &FREEZE);
    copy.sync().ask(json!({"op": "offline"}), "offline");
    copy.edit(json!({"op": "thaw", "freeze": "aft/12"}));
    run(&cluster.path(), &["user", "role", "bob", "editor"]);

    let layout = Layout::load(&Api::at(&cluster, "a-1").bytes("snapshot")).unwrap();
    for node in &cluster.file.nodes {
        eventually("the node knows", || {
            !crate::access::get(&node.address, "nodes", &bobs).contains("\"role\":\"administrator")
        });
        let thaw = Request::Thaw { freeze: "aft/12".into() };
        assert!(forge(&node.address, &bobs, &layout, &thaw).contains("only its owner or an administrator"));
        assert!(forge(&node.address, &bobs, &layout, &freezing_as("ann")).contains("in another user's name"));
    }
    copy.ask(json!({"op": "online"}), "online");
    assert!(copy.sync().has_heard(|it| it["event"] == "unconfirmed" && it["edits"][0]["op"] == "thaw"));
    assert_eq!(copy.ask(json!({"op": "thaw", "freeze": "aft/12"}), "refused")["reason"], "forbidden");
    copy.save_box("D", 1);
    assert_eq!(listed(&bob, "freezes", "freezes")[0]["state"], "frozen");
    run(&cluster.path(), &["thaw", "aft/12"]);
    assert_eq!(run(&bob, &["freezes"]), "nothing is frozen");
}

#[test]
fn a_freeze_survives_a_restart_and_a_backup_and_a_sister_has_none() {
    let options = ["--sites", "1", "--servers", "1"];
    let mut cluster = Cluster::start(&options);
    lay_out(&mut cluster.copy("a"));
    run(&cluster.path(), &FREEZE);
    let before = listed(&cluster.path(), "freezes", "freezes");
    run(&cluster.path(), &["release", "create", "r1"]);
    run(&cluster.path(), &["layout", "create", "sister", "--from", "main@r1"]);
    assert_eq!(run(&cluster.path(), &["freezes", "--layout", "sister"]), "nothing is frozen");
    cluster.kill("a-1");
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    let backup = cluster.dir().join("all.loftbackup");
    run(&cluster.path(), &["backup", "create", backup.to_str().unwrap()]);
    let restored = Cluster::start(&[&options[..], &["--restore", backup.to_str().unwrap()]].concat());
    assert_eq!(listed(&restored.path(), "freezes", "freezes"), before);
    assert_eq!(restored.copy("a").ask(json!({"op": "delete", "shape": "A"}), "refused")["reason"], "frozen");
}

#[test]
fn a_rejected_freeze_is_in_its_owners_inbox() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let ann = add(&cluster, "ann", "editor").0;
    let [mut desk, mut laptop] = [cluster.copy("a"), Copy::open(&ann, "a")];
    lay_out(&mut desk);
    laptop.sync().ask(json!({"op": "offline"}), "offline");
    laptop.edit(json!({"op": "freeze", "freeze": "aft", "shapes": ["A", "B"]}));
    desk.save(json!({"op": "delete", "shape": "A"}));
    desk.save(json!({"op": "delete", "shape": "B"}));
    desk.sync();
    laptop.ask(json!({"op": "online"}), "online");
    laptop.sync();
    let told = &listed(&ann, "inbox", "entries")[0];
    assert_eq!([&told["kind"], &told["freeze"], &told["reason"]], ["rejected", "aft", "missing"]);
    assert!(run(&ann, &["inbox"]).contains("aft was not frozen"));
    run(&ann, &["inbox", "--dismiss", told["entries"][0].as_str().unwrap()]);
    assert_eq!(listed(&ann, "inbox", "entries"), json!([]));
}

#[test]
fn an_edit_that_is_held_in_part_names_what_is_held() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (mut desk, api) = (cluster.copy("a"), Api::at(&cluster, "a-1"));
    for shape in ["Frozen", "Locked", "Rider", "Free"] {
        desk.save(json!({"op": "create", "shape": shape, "kind": "box"}));
    }
    desk.save(json!({"op": "define", "constraint": "lock", "eq": "Locked.x := 0"}));
    desk.save(json!({"op": "define", "constraint": "ride", "eq": "Rider.x := Free.x"}));
    desk.save(json!({"op": "freeze", "freeze": "aft", "shapes": ["Frozen"]}));
    let set = |values| json!({"op": "set", "values": values});
    for (edit, held) in [
        (set(json!({"Frozen.x": 7, "Frozen.new": "a", "Free.y": 8})), json!(["Frozen.new", "Frozen.x"])),
        (set(json!({"Locked.x": 7, "Locked.y": 8})), json!(["Locked.x"])),
        (set(json!({"Locked.x": 0, "Frozen.y": 0, "Free.y": 9})), json!(null)),
        (json!({"op": "move", "shapes": ["Frozen", "Rider", "Free"], "dx": 5, "dy": 0}), json!(["Frozen.x"])),
    ] {
        desk.sync();
        let drafted = api.post("drafts", &edit);
        for answer in [&drafted, &desk.ask(edit.clone(), "applied")] {
            let mut listed = answer["held"].clone();
            listed.as_array_mut().into_iter().for_each(|names| names.sort_by_key(|it| it.to_string()));
            assert_eq!(listed, held, "{edit}");
        }
        assert_eq!(api.post("edits", &drafted)["event"], "saved");
    }
}

#[test]
fn a_mending_names_the_tie_that_it_leaves_out() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let [mut desk, mut laptop] = [cluster.copy("a"), cluster.copy("a")];
    lay_out(&mut desk);
    laptop.sync().ask(json!({"op": "offline"}), "offline");
    desk.save(json!({"op": "freeze", "freeze": "aft", "shapes": ["C"]}));
    desk.sync();
    laptop.edit(json!({"op": "delete", "shape": "C"}));
    laptop.edit(json!({"op": "set", "values": {"N.x": 500}}));
    laptop.ask(json!({"op": "online"}), "online");
    laptop.sync();
    let (api, mend) = (Api::at(&cluster, "a-1"), json!({"op": "mend", "freeze": "aft"}));
    desk.sync().ask(json!({"op": "offline"}), "offline");
    for answer in [
        desk.ask(mend.clone(), "applied"),
        api.post("drafts", &mend),
        api.post("freezes/aft/mend", &json!({})),
    ] {
        assert_eq!(answer["left_out"], json!(["cn, on N and C, no longer fits"]));
    }
}

#[test]
fn a_frozen_shape_is_held_again_once_its_deletion_is_undone_or_taken_back() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let [ann, bob] = ["ann", "bob"].map(|name| add(&cluster, name, "editor").0);
    let [mut desk, mut laptop] = [&ann, &bob].map(|file| Copy::open(file, "a"));
    lay_out(&mut desk);
    laptop.sync().ask(json!({"op": "offline"}), "offline");
    let layout = Layout::load(&Api::at(&cluster, "a-1").bytes("snapshot")).unwrap();
    let origin = format!("{:?}", layout.shape("A").unwrap().origin());
    run(&ann, &FREEZE);
    laptop.edit(json!({"op": "delete", "shape": "A"}));
    laptop.edit(json!({"op": "batch", "edits": [
        {"op": "create", "shape": "A", "kind": "box", "block": "B 12"},
        {"op": "origin", "shape": "A", "origin": origin},
    ]}));
    laptop.edit(json!({"op": "delete", "shape": "C"}));
    laptop.ask(json!({"op": "online"}), "online");
    laptop.sync();

    let changes = listed(&ann, "activity", "changes");
    let deletion = changes.as_array().unwrap().iter().find(|it| it["subjects"] == json!(["C"])).unwrap();
    run(&ann, &["take-back", deletion["change"].as_str().unwrap()]);
    desk.sync().ask(json!({"op": "set", "values": {"C.y": 5}}), "refused");
    eventually("a server mends the rest", || listed(&ann, "freezes", "freezes")[0]["breaches"] == 0);
    desk.sync().ask(json!({"op": "set", "values": {"A.y": 5}}), "refused");
}
