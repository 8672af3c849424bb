//! An address shows what it has called saved, whichever server answers for it.

use serde_json::json;

use super::{api, restart, run};
use crate::harness::{Api, Cluster, eventually};

fn status_of_read(api: &Api, path: &str) -> u16 {
    api.text(path, None).0
}

#[test]
fn a_machine_never_answers_from_a_server_that_lacks_what_it_called_saved() {
    let mut cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    run(&cluster.path(), "layout create hull --sites a,b");
    let [a, b, passer] = ["a-1", "b-1", "c-1"].map(|it| api(&cluster, it, &cluster.path(), "hull"));
    eventually("all answer", || {
        [&a, &b, &passer].iter().all(|it| status_of_read(it, "digest?sync=true") == 200)
    });
    cluster.cut(&[("a", "b"), ("b", "a")]);
    eventually("the cut holds", || {
        [&a, &b].iter().all(|it| it.get("status")["server"]["reachable"] == json!([]))
    });
    passer.edit(json!({"op": "create", "shape": "A", "kind": "box"}));
    assert_eq!([(); 10].map(|()| status_of_read(&passer, "shapes/A")), [200; 10]);

    let holder = if status_of_read(&a, "shapes/A") == 200 { "a-1" } else { "b-1" };
    cluster.kill(holder);
    let other = if holder == "a-1" { &b } else { &a };
    let draft = other.post("drafts", &json!({"op": "create", "shape": "B", "kind": "box"}));
    assert_eq!(passer.post("edits", &draft)["event"], "saved");
    assert_eq!(status_of_read(&passer, "shapes/A"), 503);
    for is_rolled_back in [false, true] {
        cluster.kill("c-1");
        if is_rolled_back {
            std::fs::remove_file(cluster.folder("c-1").join("layouts/hull.shown")).unwrap();
        }
        restart(&mut cluster, "c-1");
        eventually("it has asked a server", || {
            let (status, text) = passer.text("shapes/A", None);
            assert_ne!(status, 404);
            text.contains("edits that this address")
        });
    }
    cluster.cut(&[]);
    restart(&mut cluster, holder);
    eventually("it shows the edit again", || status_of_read(&passer, "shapes/A") == 200);
}

#[test]
fn a_machine_that_restarts_while_its_site_is_cut_off_goes_on_answering() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    run(&cluster.path(), "layout create hull");
    let a = api(&cluster, "a-1", &cluster.path(), "hull");
    eventually("it answers", || status_of_read(&a, "digest?sync=true") == 200);
    cluster.cut(&[("a", "b"), ("b", "a")]);
    a.edit(json!({"op": "create", "shape": "A", "kind": "box"}));
    cluster.kill("a-1");
    restart(&mut cluster, "a-1");
    eventually("it shows the edit again", || status_of_read(&a, "shapes/A") == 200);
}

#[test]
fn a_relay_that_has_forgotten_asks_every_site_about_another_layout_and_only_its_own_about_its_own() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--relays", "1"]);
    run(&cluster.path(), "layout create hull");
    let a = api(&cluster, "a-1", &cluster.path(), "hull");
    eventually("it answers", || status_of_read(&a, "digest?sync=true") == 200);
    cluster.kill("b-1");
    let [main, hull] = ["main", "hull"].map(|layout| {
        let mut relay = api(&cluster, "a-1", &cluster.path(), layout);
        relay.address = cluster.node("a-r1").address.clone();
        relay
    });
    eventually("it answers for its own", || status_of_read(&main, "shapes") == 200);
    eventually("it has asked a server", || {
        let (status, text) = hull.text("shapes", None);
        assert_ne!(status, 200);
        text.contains("before it last started")
    });
}
