//! One sign-in for every layout, and nothing of a layout for whoever has no role on it.

use loft_cluster::ClusterFile;
use serde_json::json;

use super::{api, assert_refused, copy, listed, run};
use crate::harness::{Cluster, eventually};

#[test]
fn a_role_is_for_one_layout_and_without_one_a_layout_looks_like_none_at_all() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "3"]);
    let (file, ann) = (&cluster.path(), &cluster.dir().join("ann.json"));
    run(file, "layout create navy");
    run(file, "layout create tug");
    run(file, "user add ann --role editor --layout tug --out ann.json");
    assert_eq!(listed(ann, "name"), ["tug"]);
    let mut tug = copy(ann, "tug", "a");
    tug.save_box("A", 1);
    assert!(run(ann, "history A").contains("ann"));
    assert_refused(ann, "layout create navy", "administrator");
    assert_refused(ann, "machine list", "administrator");

    let token = ClusterFile::read(ann).unwrap().secret;
    let paths = "nodes placement status metrics roster shapes export releases history inbox backup access sign-in \
                 openapi.yaml page.js copy peer/releases/0 nonsense";
    for (machine, secret) in
        ["a-1", "a-2", "a-3"].into_iter().flat_map(|it| [(it, &token[..]), (it, "wrong")])
    {
        let told = |layout: &str| {
            let mut api = api(&cluster, machine, ann, layout);
            api.file.secret = secret.into();
            let answers = Vec::from_iter(paths.split(' ').map(|path| (path, api.text(path, None))));
            let (mut socket, _) =
                tungstenite::connect(format!("ws://{}/layouts/{layout}/copy", api.address)).unwrap();
            socket.send(crate::door::hello(secret, layout).into()).unwrap();
            format!("{answers:#?} {:?}", socket.read().unwrap()).replace(layout, "")
        };
        let for_certain = |layout| {
            let mut all = String::new();
            eventually("the directory confirms each refusal", || {
                all = told(layout);
                !all.contains("cannot reach the directory")
            });
            all
        };
        assert_eq!(for_certain("navy"), for_certain("nemo"), "at {machine}");
        assert_eq!(api(&cluster, machine, ann, "main").text("shapes", None).0, 404);
        assert_eq!(
            api(&cluster, machine, ann, "main")
                .text("../../directory?machine=a-1&after=0&latest=true", None)
                .0,
            403
        );
        assert_eq!(api(&cluster, machine, ann, "tug").get("nodes")["user"]["role"], "editor");
    }

    run(file, "user role ann viewer --layout navy");
    assert_eq!(listed(ann, "role"), ["viewer", "editor"]);
    let navy = api(&cluster, "a-3", ann, "navy");
    navy.get("shapes");
    navy.expect(403, "drafts", Some(&json!({"op": "create", "shape": "A", "kind": "box"})));

    run(file, "user remove ann --layout tug");
    eventually("her open copy is shut out", || {
        tug.get("A.x");
        tug.has_heard(|event| event["event"] == "signed_out")
    });
    navy.get("shapes");
    run(file, "token revoke --user ann");
    eventually("her token has ended everywhere", || navy.text("shapes", None).0 == 401);
}

#[test]
fn a_client_goes_by_the_role_on_its_own_layout_and_keeps_an_editors_edits_for_that_role() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    cluster.copy("a").save_box("A", 0);
    let (file, [vic, folder]) = (&cluster.path(), ["vic.json", "folder"].map(|it| cluster.dir().join(it)));
    for command in [
        "layout create hull",
        "user add vic --role viewer",
        "user role vic editor --layout hull",
        "token create vic --out vic.json",
    ] {
        run(file, command);
    }
    let options = ["--dir", folder.to_str().unwrap(), "--linger-ms", "0"];
    let open = || crate::harness::Copy::open_with(&vic, "a", &options);
    let moving = json!({"op": "set", "values": {"A.x": 7}});
    let assert_refused = |mut copy: crate::harness::Copy| {
        assert_eq!(copy.ask(moving.clone(), "refused")["reason"], "read_only");
        copy.end();
    };
    assert_refused(open());
    cluster.kill("a-1");
    assert_refused(open());
    super::restart(&mut cluster, "a-1");
    cluster.wait_until_healthy();

    let mut copy = open();
    run(file, "user role vic editor");
    cluster.copy("a").save_box("B", 0);
    eventually("she has heard", || copy.sync().get("B.x") == 0 && !folder.join("viewer-1").exists());
    copy.ask(json!({"op": "offline"}), "offline");
    copy.edit(moving.clone());
    copy.end();
    run(file, "user role vic viewer");
    let mut copy = open();
    assert_eq!(copy.sync().get("A.x"), 0);
    run(file, "user role vic editor");
    eventually("her edit is saved", || cluster.copy("a").sync().get("A.x") == 7);
}

#[test]
fn a_client_of_an_archived_layout_is_not_saving_and_is_still_signed_in() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let file = &cluster.path();
    run(file, "layout create tug");
    run(file, "user add ann --role editor --layout tug --out ann.json");
    let mut tug = copy(&cluster.dir().join("ann.json"), "tug", "a");
    run(file, "layout archive tug");
    tug.edit(json!({"op": "create", "shape": "A", "kind": "box"}));
    eventually("it says why", || {
        tug.get("A.x");
        tug.has_heard(|it| it["event"] == "not_saving" && it["message"] == loft_wire::revocation::ARCHIVED)
    });
    assert!(!tug.has_heard(|event| event["event"] == "signed_out"));
}
