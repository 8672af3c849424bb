//! Whoever has one layout learns nothing of another, nor anything that has been deleted from it.

use rustix::process::Signal;
use serde_json::json;

use super::{api, copy, run};
use crate::harness::{Api, Cluster, assert_converged, eventually};

fn add(cluster: &Cluster, user: &str, role: &str, layout: &str) -> Api {
    run(&cluster.path(), &format!("user add {user} --role {role} --layout {layout} --out {user}.json"));
    api(cluster, "a-1", &cluster.dir().join(format!("{user}.json")), layout)
}

fn holds(api: &Api, path: &str, text: &str) -> bool {
    let snapshot = api.bytes(path);
    loft_layout::Layout::load(&snapshot).unwrap();
    String::from_utf8_lossy(&snapshot).contains(text)
}

#[test]
fn a_sister_has_neither_the_hidden_values_nor_the_users_of_the_first_ship() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let buyer = add(&cluster, "buyer", "editor", "main");
    buyer.edit(json!({"op": "create", "shape": "B", "kind": "box", "part": "NAVY-7731"}));
    buyer.edit(json!({"op": "define", "constraint": "c", "eq": r#"B.part := "KW-1""#}));
    run(&cluster.path(), "release create r");
    run(&cluster.path(), "layout create sister --from main@r");
    let supplier = add(&cluster, "supplier", "editor", "sister");
    assert!(holds(&buyer, "snapshot", "NAVY") && !holds(&supplier, "snapshot", "NAVY"));
    assert_eq!(supplier.text("export", None), buyer.text("releases/r/export", None));

    supplier.edit(json!({"op": "move", "shapes": ["B"], "dx": 1}));
    let history = supplier.get("history?shape=B&sync=true");
    assert_eq!([&history["follows"][0]["user"], &history["changes"][0]["user"]], ["Loft", "supplier"]);
    let writer = format!("writers/{}", history["follows"][0]["writer"].as_str().unwrap());
    assert_eq!(supplier.get(&writer)["user"], "user 1");
}

#[test]
fn a_sister_that_began_as_in_0_4_0_forgets_its_hidden_values_by_itself() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (buyer, file) = (add(&cluster, "buyer", "editor", "main"), cluster.path());
    buyer.edit(json!({"op": "create", "shape": "B", "kind": "box", "part": "NAVY-7731"}));
    buyer.edit(json!({"op": "define", "constraint": "c", "eq": r#"B.part := "KW-1""#}));
    run(&file, "release create r");
    run(&file, "layout create sister --from main@r");
    let (release, supplier) =
        (buyer.bytes("releases/r/snapshot"), add(&cluster, "supplier", "editor", "sister"));
    cluster.stop(Signal::TERM);
    let folder = cluster.dir().join("a-1/layouts/sister/a-1");
    std::fs::remove_dir_all(&folder).unwrap();
    let sister = loft_cluster::ClusterFile { layout: "sister".into(), ..cluster.file.clone() };
    let seed = loft_node::seed_of_release(&release, false, &loft_directory::Seeding::Each).unwrap();
    loft_node::create_seeded_folder(&seed, None, &sister, "a-1", &folder).unwrap();
    cluster.reopen(&[]);

    let mut early = copy(&file, "sister", "a");
    eventually("the value is gone", || !holds(&supplier, "snapshot", "NAVY"));
    assert_eq!(supplier.text("export", None), buyer.text("releases/r/export", None));
    early.save(json!({"op": "remove", "constraint": "c"}));
    assert_eq!(early.sync().get("B.part"), "KW-1");
    assert_converged(&mut [early, copy(&file, "sister", "a")]);
    assert!(holds(&buyer, "snapshot", "NAVY"));
}

#[test]
fn only_those_are_named_who_have_a_role_on_a_layout_or_have_edited_it() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    run(&cluster.path(), "layout create barge");
    let (buyer, supplier) =
        (add(&cluster, "buyer", "editor", "main"), add(&cluster, "supplier", "viewer", "barge"));
    buyer.edit(json!({"op": "create", "shape": "B", "kind": "box"}));
    let history = buyer.get("history?shape=B&sync=true");
    let writer = format!("writers/{}", history["changes"][0]["writer"].as_str().unwrap());
    assert_eq!(supplier.get(&writer)["user"], "user 1");
    run(&cluster.path(), "user remove buyer");
    assert_eq!(Api::at(&cluster, "a-1").get(&writer)["user"], "buyer");
}

#[test]
fn a_release_is_served_without_comments() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let api = Api::at(&cluster, "a-1");
    api.edit(json!({"op": "create", "shape": "B", "kind": "box"}));
    let comment = json!({"op": "start", "on": {"shape": "B"}, "text": "The rival bid 4.2 million"});
    api.post("edits", &api.post("comments", &comment));
    run(&cluster.path(), "release create r");
    assert!(holds(&api, "snapshot", "rival") && !holds(&api, "releases/r/snapshot", "rival"));
    assert_eq!(run(&cluster.path(), "release export r"), run(&cluster.path(), "export"));
}
