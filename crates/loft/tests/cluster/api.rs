//! The HTTP API, and its example.

use std::process::Command;

use loft_cluster::ClusterFile;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, assert_converged, eventually, loft, signal};

const ONE_SERVER: [&str; 4] = ["--sites", "1", "--servers", "1"];

fn boxes(names: &[&str]) -> Value {
    let create = |name| json!({"op": "create", "shape": name, "kind": "box", "w": 100, "h": 60});
    json!({"op": "batch", "edits": Vec::from_iter(names.iter().map(create))})
}

fn define(name: &str, eq: &str) -> Value {
    json!({"op": "define", "constraint": name, "eq": eq})
}

#[test]
fn the_python_example_runs_with_its_first_server_down() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    cluster.kill("a-1");
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/place_valve.py");
    let output = Command::new("python3").arg(example).arg(cluster.path()).output().unwrap();
    let (printed, errors) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(printed, "accepted\n{'Pump.x': 1000.5, 'Valve.x': 1450.5}\n", "{errors}");
    assert_eq!(cluster.copy("a").sync().get("Valve.x"), 1450.5);
}

#[test]
fn a_draft_is_applied_once_wherever_and_whenever_it_is_sent() {
    let mut cluster = Cluster::start(&["--sites", "2", "--allow-faults"]);
    let [a1, a2, b1] = ["a-1", "a-2", "b-1"].map(|node| Api::at(&cluster, node));
    let made = a1.edit(boxes(&["A"]));
    let draft = b1.post(&format!("drafts?after={made}"), &json!({"op": "move", "shapes": ["A"], "dx": 5}));
    assert_eq!(b1.get("values?attr=A.x&sync=true")["values"]["A.x"], 0, "a draft changes nothing");

    // a-1 takes the edit, and cannot save it or pass it on. Each side then saves it, unknown to the other.
    cluster.cut(&[("a", "b"), ("b", "a"), ("a-1", "a-2"), ("a-1", "a-3")]);
    eventually("the cuts are in place", || cluster.status_of("b-1")["server"]["reachable"] == json!([4, 5]));
    assert_ne!(a1.text("edits?timeout_ms=300", Some(draft.to_string())).0, 200);
    let saved = a2.post("edits", &draft);
    assert_eq!(b1.post("edits", &draft), saved);
    assert_eq!(a2.get("values?attr=A.x")["values"]["A.x"], 5);

    let later = a2.edit(json!({"op": "move", "shapes": ["A"], "dx": 100}));
    let read = format!("values?attr=A.x&after={later}");
    assert_eq!(b1.expect(504, &format!("{read}&timeout_ms=200"), None)["reason"], "timeout");
    cluster.cut(&[]);
    assert_eq!(b1.get(&format!("{read}&timeout_ms=60000"))["values"]["A.x"], 105);

    cluster.kill("a-2");
    cluster.restart("a-2");
    cluster.wait_until_healthy();
    for server in [&a1, &a2, &b1] {
        assert_eq!(server.post("edits", &draft), saved);
        assert_eq!(server.get("values?attr=A.x&sync=true")["values"]["A.x"], 105);
    }
    let digest = assert_converged(&mut [cluster.copy("a"), cluster.copy("b")]);
    assert!([a1, a2, b1].iter().all(|server| server.get("digest?sync=true")["digest"] == digest));
}

/// Only `a-1` gets the first try, and it dies. A colleague then takes the id that the import would have used.
fn assert_a_repeated_import_is_made_once(keeps_folder: bool, has_proxy: bool) {
    let drawing = r#"<mxGraphModel><root>
        <mxCell id="V" vertex="1"><mxGeometry width="100" height="60"/></mxCell></root></mxGraphModel>"#;
    let mut cluster = Cluster::start(&["--allow-faults"]);
    let [a1, b1] = ["a-1", "b-1"].map(|node| Api::at(&cluster, node));
    let import = |api: &Api| api.text("import?again=true&key=1&timeout_ms=3000", Some(drawing.into())).0;
    if !has_proxy {
        cluster.cut(&[("a", "b"), ("a", "c"), ("b", "a"), ("c", "a")]);
        eventually("it has no proxy", || cluster.status_of("a-1")["server"]["reachable"] == json!([1, 2]));
    }
    ["a-2", "a-3"].into_iter().for_each(|node| signal(cluster.pid(node), Signal::STOP));
    assert_ne!(import(&a1), 200);
    let site = ["a-1", "a-2", "a-3"];
    site.into_iter().for_each(|node| cluster.kill(node));
    cluster.cut(&[]);
    if !keeps_folder {
        std::fs::remove_dir_all(cluster.folder("a-1")).unwrap();
    }
    cluster.copy("b").save_box("V", 0);
    import(&b1);
    site.into_iter().for_each(|node| cluster.restart(node));
    eventually("a repeat ends", || matches!(import(&b1), 200 | 409));
    cluster.wait_until_healthy();
    assert_eq!(b1.get("shapes?sync=true&timeout_ms=60000")["shapes"].as_array().unwrap().len(), 2);
}

#[test]
fn an_import_that_only_a_dead_server_has_is_not_made_twice() {
    assert_a_repeated_import_is_made_once(true, false);
}

#[test]
fn an_import_is_not_made_twice_though_its_server_had_a_proxy() {
    assert_a_repeated_import_is_made_once(true, true);
}

#[test]
fn an_import_that_died_with_its_server_can_be_repeated() {
    assert_a_repeated_import_is_made_once(false, false);
}

#[test]
fn of_two_definitions_that_clash_the_later_is_told_why() {
    let cluster = Cluster::start(&ONE_SERVER);
    let api = Api::at(&cluster, "a-1");
    api.edit(boxes(&["A", "B"]));
    let first = api.post("drafts", &define("one", "B.x = A.right"));
    let second = api.post("drafts", &define("two", "A.x = B.right"));
    let verdicts = |draft| api.post("edits?verdicts=true", draft)["verdicts"].clone();
    assert_eq!(verdicts(&first), json!([{"event": "verdict", "constraint": "one", "accepted": true}]));
    let rejected = verdicts(&second);
    assert_eq!((&rejected[0]["reason"], &rejected[0]["with"]), (&json!("cycle"), &json!(["one"])));
    assert_eq!(verdicts(&second), rejected);

    let refused = api.expect(409, "drafts", Some(&define("three", "A.x = B.x")));
    assert_eq!((&refused["reason"], &refused["with"]), (&json!("cycle"), &json!(["one"])));
    let one = json!({"constraint": "one", "eq": "B.x = A.right", "computes": "B.x", "pending": false, "holds": true});
    assert_eq!(api.get("constraints?shape=A"), json!({"constraints": [one], "next": null}));
    assert_eq!(api.get("constraints/one"), one);
    api.expect(404, "constraints/two", None);
}

#[test]
fn every_read_can_wait_and_an_export_does_unless_it_is_told_not_to() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    let [here, there] = ["a-1", "b-1"].map(|node| Api::at(&cluster, node));
    let made = here.edit(boxes(&["A"]));
    here.post("releases", &json!({"name": "r"}));
    let release = ["", "/export", "/snapshot", "/problems", "/compare"].map(|it| format!("releases/r{it}"));
    let others = ["releases", "writers/1", "backup", "export"].map(String::from);
    for path in release.iter().chain(&others) {
        let (status, text) = there.text(&format!("{path}?after={made}&sync=true&timeout_ms=60000"), None);
        assert_eq!(status, 200, "{path}: {text}");
    }

    cluster.cut(&[("a", "b"), ("b", "a")]);
    eventually("the cut is in place", || {
        ["a-1", "b-1"].iter().all(|node| cluster.status_of(node)["server"]["reachable"] == json!([]))
    });
    let unheard = here.edit(boxes(&["B"]));
    for path in release.iter().chain(&others) {
        there.expect(504, &format!("{path}?after={unheard}&timeout_ms=50"), None);
    }
    there.expect(504, "export?timeout_ms=500", None);
    assert_eq!(there.get("export?sync=false")["shape"], "A");
}

#[test]
fn pages_miss_nothing_while_shapes_are_deleted() {
    let cluster = Cluster::start(&ONE_SERVER);
    let api = Api::at(&cluster, "a-1");
    api.edit(boxes(&["A", "B", "C", "P/1 é", "E"]));
    let names = |page: &Value| {
        json!(Vec::from_iter(page["shapes"].as_array().unwrap().iter().map(|it| &it["shape"])))
    };
    let first = api.get("shapes?limit=2");
    assert_eq!(names(&first), json!(["A", "B"]));
    for shape in ["A", "C"] {
        api.edit(json!({"op": "delete", "shape": shape}));
    }
    let second = api.get(&format!("shapes?limit=2&from={}", first["next"].as_str().unwrap()));
    assert_eq!((names(&second), &second["next"]), (json!(["P/1 é", "E"]), &Value::Null));
    assert_eq!(api.get("shapes/P%2F1%20%C3%A9"), second["shapes"][0]);
    assert_eq!(names(&api.get("shapes?kind=pipe")), json!([]));
}

#[test]
fn a_long_edit_is_saved_whole() {
    let cluster = Cluster::start(&ONE_SERVER);
    let api = Api::at(&cluster, "a-1");
    let names: Vec<String> = (0..3_000).map(|number| format!("S{number}")).collect();
    let draft = api.post("drafts", &boxes(&Vec::from_iter(names.iter().map(String::as_str))));
    assert_eq!(api.get("shapes")["shapes"], json!([]));
    api.post("edits", &draft);
    assert_eq!(api.get("shapes?limit=10000")["shapes"].as_array().unwrap().len(), names.len());
}

#[test]
fn an_edit_is_its_drafters_own_and_a_viewer_makes_none() {
    let cluster = Cluster::start(&ONE_SERVER);
    let [ann, bob, vic] = [("ann", "editor"), ("bob", "editor"), ("vic", "viewer")].map(|(name, role)| {
        let mut api = Api::at(&cluster, "a-1");
        let path = cluster.dir().join(name);
        let mut add = loft();
        add.args(["user", "add", name, "--role", role, "--out"])
            .arg(&path)
            .arg("--cluster")
            .arg(cluster.path());
        assert!(add.output().unwrap().status.success());
        api.file = ClusterFile::read(&path).unwrap();
        eventually("the server knows the user", || api.text("shapes", None).0 == 200);
        api
    });
    assert_eq!(vic.expect(403, "drafts", Some(&boxes(&["A"])))["reason"], "forbidden");
    let draft = ann.post("drafts", &boxes(&["A"]));
    vic.expect(403, "edits", Some(&draft));
    assert_eq!(bob.expect(403, "edits", Some(&draft))["message"], "the draft is another user's");
    assert_eq!(vic.get("shapes")["shapes"], json!([]));
    ann.post("edits", &draft);
    eventually("the history names her", || {
        let (_, history) = vic.text("history?shape=A", None);
        serde_json::from_str::<Value>(&history).unwrap()["changes"][0]["user"] == "ann"
    });
}

#[test]
fn a_bad_request_is_told_its_cause_and_changes_nothing() {
    let cluster = Cluster::start(&ONE_SERVER);
    let mut api = Api::at(&cluster, "a-1");
    api.edit(boxes(&["A"]));
    let before = api.get("digest");
    let draft = api.post("drafts", &boxes(&["B"]))["draft"].as_str().unwrap().to_owned();
    for (path, body, status, cause) in [
        ("values", None, 400, "name the attributes"),
        ("values?attr=A.x&snyc=true", None, 400, "unknown parameter \\\"snyc"),
        ("values?attr=P-101.x", None, 400, "P-101.x does not name an attribute"),
        ("values?attr=A.x&after=7", None, 400, "after must be"),
        ("shapes?limit=10001", None, 400, "from 1 to 10000"),
        ("shapes?from=ffffffffffffffff-0-0", None, 400, "from must be"),
        ("shapes/Z", None, 404, "there is no shape Z"),
        ("../other/shapes", None, 404, "there is no layout other, or you have no role on it"),
        ("drafts", Some("{".into()), 400, "not valid JSON"),
        ("drafts", Some(boxes(&["B", "A"]).to_string()), 409, r#""reason":"duplicate","item":1"#),
        ("drafts", Some(" ".repeat((256 << 10) + 1)), 413, "over 256 KiB"),
        ("edits", Some(boxes(&["B"]).to_string()), 400, "POST the edit to `drafts`"),
        ("edits", Some(json!({"draft": draft[4..]}).to_string()), 400, "cut short"),
    ] {
        let (found, text) = api.text(path, body);
        assert!(found == status && text.contains(cause), "{path}: {found} {text}");
    }
    assert_eq!(api.get("digest?sync=true"), before);

    api.file.secret = "wrong".into();
    assert_eq!(api.expect(401, "shapes", None)["reason"], "sign_in");
    assert!(api.text("openapi.yaml", None).1.starts_with("openapi: 3"));
}

#[test]
fn an_unknown_path_is_refused_like_any_other_request() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    for node in ["a-1", "a-r1"] {
        let refusal = Api::at(&cluster, node).expect(404, "shaeps/A", None);
        assert_eq!([&refusal["event"], &refusal["reason"]], ["refused", "unknown"]);
    }
}

#[test]
fn a_server_that_loses_its_site_just_after_it_starts_says_so() {
    let mut cluster = Cluster::start(&["--wan-ms", "200"]);
    ["a-2", "a-3"].into_iter().for_each(|node| cluster.kill(node));
    eventually("it refuses a read", || Api::at(&cluster, "a-1").text("digest", None).0 == 503);
}
