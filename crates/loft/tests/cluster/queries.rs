//! One query gives one answer, in `loft client`, the commands and the API.

use serde_json::{Value, json};

use crate::harness::{Api, Cluster, failure_of, loft};

const BALLAST: &str = r#"system = "ballast" and w <= 100"#;
const BALLAST_IN_URL: &str = "where=system%3D%22ballast%22+and+w%3C%3D100";

/// A and B are ballast, and C is not. B and C have a problem each, and constraints tie A to both.
fn yard() -> Cluster {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let shape = |id: &str, w: i64, system: &str| json!({"op": "create", "shape": id, "kind": "box", "w": w, "h": 10, "system": system});
    let edits = [
        shape("A", 100, "ballast"),
        shape("B", -5, "ballast"),
        shape("C", -5, "fuel"),
        json!({"op": "define", "constraint": "ab", "eq": "B.x = A.x + 500"}),
        json!({"op": "define", "constraint": "ac", "eq": "C.y = A.y"}),
    ];
    cluster.copy("a").save(json!({"op": "batch", "edits": edits}));
    cluster
}

fn run(cluster: &Cluster, args: &[&str]) -> String {
    String::from_utf8(loft().args(args).arg("--cluster").arg(cluster.path()).output().unwrap().stdout)
        .unwrap()
}

fn ids_in(file: &str) -> Vec<Value> {
    let lines = file.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.map(|line| line.get("shape").unwrap_or(&line["constraint"]).clone()).collect()
}

#[test]
fn a_query_finds_exports_and_narrows_alike_everywhere() {
    let cluster = yard();
    let (mut copy, api) = (cluster.copy("a"), Api::at(&cluster, "a-1"));
    assert_eq!(
        copy.sync().ask(json!({"op": "find", "where": BALLAST}), "found")["shapes"],
        json!(["A", "B"])
    );
    assert_eq!(api.get(&format!("find?{BALLAST_IN_URL}"))["shapes"], json!(["A", "B"]));
    assert_eq!(api.get("shapes?where=mentions+FUEL")["shapes"][0]["shape"], "C");
    assert!(api.get("find?where=sytem%3Dfuel")["note"].as_str().unwrap().contains("sytem"));

    let file = run(&cluster, &["export", "--where", BALLAST]);
    assert_eq!(ids_in(&file), ["A", "B", "ab"]);
    assert_eq!(api.text(&format!("export?{BALLAST_IN_URL}"), None), (200, file.clone()));
    let path = cluster.dir().join("part.jsonl");
    copy.ask(json!({"op": "export", "path": path, "where": BALLAST}), "exported");
    assert_eq!(std::fs::read_to_string(path).unwrap(), file);
    assert_eq!(ids_in(&run(&cluster, &["export", "--where", BALLAST, "--region", "0,0,50,50"])), ["A"]);
    for format in ["svg", "dxf", "drawio", "csv"] {
        let file = run(&cluster, &["export", "--where", BALLAST, "--format", format]);
        assert!(file.contains("ballast") && !file.contains("fuel"), "{file}");
    }

    let listed: Value =
        serde_json::from_str(&run(&cluster, &["problems", "--json", "--where", BALLAST])).unwrap();
    assert_eq!((&listed["count"], &listed["problems"][0]["name"]), (&json!(1), &json!("negative:B.w")));
    assert_eq!(
        copy.ask(json!({"op": "problems", "where": BALLAST}), "problems")["problems"],
        listed["problems"]
    );
    assert_eq!(run(&cluster, &["problems", "--where", "id = A"]).trim(), "no problems");

    let refusal = copy.ask(json!({"op": "find", "where": "w >"}), "refused");
    assert_eq!((&refusal["reason"], &refusal["position"]), (&json!("malformed"), &json!(4)));
    assert_eq!(api.expect(400, "problems?where=w%3E+", None)["position"], 3);
    assert!(failure_of(loft().args(["export", "--where", "w >"])).contains("at character 4"));
}

#[test]
fn a_part_is_released_whatever_is_wrong_elsewhere() {
    let cluster = yard();
    let (mut copy, api) = (cluster.copy("a"), Api::at(&cluster, "a-1"));
    let refusal = api.expect(409, "releases", Some(&json!({"name": "r1", "where": BALLAST})));
    assert_eq!((&refusal["count"], &refusal["problems"][0]["name"]), (&json!(1), &json!("negative:B.w")));
    assert_eq!(
        api.expect(409, "releases", Some(&json!({"name": "r1", "where": "id = Z"})))["reason"],
        "empty"
    );

    let made =
        run(&cluster, &["release", "create", "r1", "--where", BALLAST, "--accept", "negative:B.w", "--json"]);
    let made: Value = serde_json::from_str(&made).unwrap();
    assert_eq!([&made["shapes"], &made["constraints"], &made["problems"]], [2, 1, 1]);
    assert_eq!((&made["where"], &api.get("releases/r1/problems")["count"]), (&json!(BALLAST), &json!(1)));

    let file = run(&cluster, &["release", "export", "r1"]);
    assert_eq!(ids_in(&file), ["A", "B", "ab"]);
    assert_eq!(api.text("releases/r1/export", None), (200, file.clone()));
    assert_eq!(ids_in(&run(&cluster, &["release", "export", "r1", "--where", "w < 0"])), ["B"]);
    let [whole, drawing] = ["r1.jsonl", "r1.dxf"].map(|name| cluster.dir().join(name));
    std::fs::write(&whole, file).unwrap();
    std::fs::write(&drawing, run(&cluster, &["release", "export", "r1", "--format", "dxf"])).unwrap();
    let mut verify = loft();
    verify.args(["release", "verify", "--digest", made["digest"].as_str().unwrap(), "--layout"]);
    assert!(verify.args([whole, drawing]).output().unwrap().status.success());
    assert_eq!(
        ["B.w", "C.w"].map(|it| run(&cluster, &["release", "show", "r1", it])),
        ["{\"B.w\":-5}\n", ""]
    );

    copy.sync().save(json!({"op": "set", "values": {"B.w": 200, "C.w": 200}}));
    let differences = api.get("releases/r1/compare?sync=true");
    assert_eq!(
        (&differences["shape_counts"]["changed"], &differences["shapes"][0]["shape"]),
        (&json!(1), &json!("B"))
    );
}

#[test]
fn a_parts_drawing_verifies_though_its_valve_is_turned_by_a_pipe_outside_it() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    cluster.copy("a").save(json!({"op": "batch", "edits": [
        {"op": "create", "shape": "V", "kind": "valve", "w": 120, "h": 80},
        {"op": "create", "shape": "P", "kind": "pipe", "y2": 900, "bore": 5, "start_open": "a", "end_open": "b"},
        {"op": "define", "constraint": "c1", "eq": "V.cx = P.x1"},
        {"op": "define", "constraint": "c2", "eq": "V.cy = P.y1 + 500"},
    ]}));
    let api = Api::at(&cluster, "a-1");
    let made = run(&cluster, &["release", "create", "r1", "--where", "id = V", "--json"]);
    let made: Value = serde_json::from_str(&made).unwrap();
    let [file, drawing] = ["jsonl", "dxf"].map(|format| {
        let text = run(&cluster, &["release", "export", "r1", "--format", format]);
        assert_eq!(api.text(&format!("releases/r1/export?format={format}"), None), (200, text.clone()));
        let path = cluster.dir().join("r1").with_extension(format);
        std::fs::write(&path, text).unwrap();
        path
    });
    let mut verify = loft();
    verify.args(["release", "verify", "--digest", made["digest"].as_str().unwrap(), "--layout"]);
    assert!(verify.args([file, drawing]).output().unwrap().status.success());
}

#[test]
fn an_export_of_a_freeze_is_not_called_false_for_want_of_the_freeze() {
    let (folder, digest) =
        (tempfile::tempdir().unwrap(), loft_release::Contents::of(&Default::default()).digest);
    let file = folder.path().join("all.jsonl");
    std::fs::write(&file, "").unwrap();
    let mut verify = loft();
    verify.args(["release", "verify", "--where", "has freeze", "--digest", &digest.to_string(), "--layout"]);
    assert!(crate::harness::failure_of(verify.args([&file, &file])).contains("a layout file has no freezes"));
}

/// A cluster, a viewer's requests to it, and a query that would take many minutes there.
fn with_costly_query() -> (Cluster, Api, String) {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let note = "Blast to Sa 2.5, prime within four hours, and test at the working pressure. ".repeat(50);
    let shape =
        |it| json!({"op": "create", "shape": format!("S{it}"), "kind": "box", "note": format!("{note}{it}")});
    cluster.copy("a").save(json!({"op": "batch", "edits": Vec::from_iter((0..5000).map(shape))}));
    crate::yard::run(&cluster.path(), "release create r");
    crate::yard::run(&cluster.path(), "user add ann --role viewer --out ann.json");
    let file = loft_cluster::ClusterFile::read(&cluster.dir().join("ann.json")).unwrap();
    let viewer = Api { file, ..Api::at(&cluster, "a-1") };
    let conditions = Vec::from_iter((0..200).map(|it| format!("note+like+'*{}z{it}*'", "?".repeat(100))));
    (cluster, viewer, format!("where={}", conditions.join("+or+")))
}

#[test]
fn the_work_of_a_query_ends_with_its_request() {
    let (_cluster, viewer, query) = with_costly_query();
    for route in ["find", "export", "bom", "releases/r/export"] {
        viewer.expect(504, &format!("{route}?{query}&timeout_ms=1000"), None);
    }
    viewer.get("digest?timeout_ms=60000");
    viewer.get("releases/r/problems?timeout_ms=60000");
}

#[test]
fn a_costly_query_gives_way_to_another_user() {
    let (cluster, viewer, query) = with_costly_query();
    std::thread::scope(|scope| {
        let ask = || viewer.expect(429, &format!("find?{query}&timeout_ms=60000"), None);
        let asked = [scope.spawn(ask), scope.spawn(ask)];
        while !asked.iter().all(|it| it.is_finished()) {
            Api::at(&cluster, "a-1").get("digest?timeout_ms=45000");
        }
    });
}
