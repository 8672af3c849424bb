//! Making, reading and keeping releases.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rustix::process::Signal;
use serde_json::json;

use super::{beside, command, json_of, offline, output_of, run, wipe};
use crate::harness::{Api, Cluster, eventually, failure_of, signal};

#[test]
fn a_release_made_while_edits_flow_has_all_that_was_saved_and_nothing_pending() {
    let cluster = Cluster::start(&["--servers", "1", "--wan-ms", "40"]);
    let mut copy = cluster.copy("c");
    copy.save_box("A", 0);
    let (saved, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for step in (1..5_000).take_while(|_| !is_done.load(Ordering::SeqCst)) {
                let create = json!({"op": "create", "shape": format!("B{step}"), "kind": "box"});
                let eq = format!("B{step}.x = A.x + {step}");
                let define = json!({"op": "define", "constraint": format!("c{step}"), "eq": eq});
                let set = json!({"op": "set", "values": {"A.x": step}});
                copy.save(json!({"op": "batch", "edits": [create, define, set]}));
                saved.store(step, Ordering::SeqCst);
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
        });
        eventually("edits flow", || saved.load(Ordering::SeqCst) > 10);
        let before = saved.load(Ordering::SeqCst);
        let release = json_of(&cluster, "release create r1 --site a");
        is_done.store(true, Ordering::SeqCst);
        let step = release["constraints"].as_u64().unwrap();
        assert!(step >= before, "{step} of {before}");
        assert_eq!((&release["shapes"], &release["sites"]), (&json!(step + 1), &json!(["a", "b", "c"])));
        let values = run(&cluster, &format!("release show r1 A.x B{step}.x --site b"));
        assert_eq!(values.trim(), format!(r#"{{"A.x":{step},"B{step}.x":{}}}"#, 2 * step));
    });
    assert!(
        failure_of(&mut command(&cluster, "release create R1")).contains("there is a release R1 already")
    );
}

#[test]
fn releases_that_are_asked_for_at_once_are_all_made() {
    let cluster = Cluster::start(&["--servers", "1"]);
    let mut copy = cluster.copy("a");
    let boxes = (0..5_000).map(|index| json!({"op": "create", "shape": format!("B{index}"), "kind": "box"}));
    copy.save(json!({"op": "batch", "edits": Vec::from_iter(boxes)}));
    std::thread::scope(|scope| {
        for step in 1..=12 {
            copy.save(json!({"op": "set", "values": {"B0.x": step}}));
            let site = ["a", "b", "c"][step % 3];
            let [create, show] = [format!("create r{step}"), format!("show r{step} B0.x")]
                .map(|words| command(&cluster, &format!("release {words} --site {site}")));
            scope.spawn(move || {
                output_of(create);
                let shown: serde_json::Value = serde_json::from_str(&output_of(show)).unwrap();
                assert!(shown["B0.x"].as_u64().unwrap() >= step as u64, "{shown} in r{step}");
            });
        }
    });
}

#[test]
fn an_error_value_stops_a_release_and_every_export_verifies_to_the_micrometre() {
    let cluster = Cluster::start(&["--servers", "1"]);
    let mut copy = cluster.copy("a");
    copy.save(json!({"op": "create", "shape": "V1", "kind": "valve", "x": 1234.567, "w": 120, "h": 80, "label": "Sjø"}));
    copy.save(
        json!({"op": "create", "shape": "P1", "kind": "pipe", "y1": 40, "x2": 2345.678, "end_open": "vent"}),
    );
    copy.save(json!({"op": "define", "constraint": "c1", "eq": "P1.x1 = V1.right"}));
    copy.save(json!({"op": "define", "constraint": "c2", "eq": "P1.bore := 100 / V1.y"}));
    let refusal = failure_of(&mut command(&cluster, "release create r1"));
    assert!(refusal.contains("the value of P1.bore is an error"), "{refusal}");
    assert_eq!(json_of(&cluster, "release list"), json!({"releases": [], "complete": true}));

    copy.save(json!({"op": "set", "values": {"V1.y": 4}}));
    let digest = json_of(&cluster, "release create r1")["digest"].as_str().unwrap().to_owned();
    assert_eq!(json_of(&cluster, "release show r1")["digest"], digest);
    assert!(failure_of(&mut command(&cluster, "release show r1 P-1.x")).contains("'P-101'.y1"));
    copy.save(json!({"op": "move", "shapes": ["V1"], "dx": 0.001, "dy": 0}));
    run(&cluster, "release create r2");
    run(&cluster, "release export r1 -o whole.jsonl");
    output_of(offline(&cluster, &format!("release verify whole.jsonl --digest {digest}")));
    for format in ["jsonl", "svg", "dxf", "drawio", "csv"] {
        let verify = |file: &str| {
            offline(&cluster, &format!("release verify {file} --digest {digest} --layout whole.jsonl"))
        };
        let (status, served) =
            Api::at(&cluster, "b-1").text(&format!("releases/r1/export?format={format}"), None);
        assert_eq!((status, &served), (200, &run(&cluster, &format!("release export r1 --format {format}"))));
        fs::write(beside(&cluster, &format!("r1.{format}")), served).unwrap();
        output_of(verify(&format!("r1.{format}")));
        run(&cluster, &format!("release export r2 -o r2.{format}"));
        assert!(failure_of(&mut verify(&format!("r2.{format}"))).contains("does NOT match"), "{format}");
    }
    assert!(
        failure_of(&mut offline(&cluster, &format!("release verify r2.jsonl --digest {digest}")))
            .contains("NOT")
    );

    let differences = json_of(&cluster, "release compare r1 r2");
    assert_eq!(
        differences["shapes"][0]["values"],
        json!({"x1": {"from": 1354.567, "to": 1354.568, "by": 0.001}})
    );
    assert!(run(&cluster, "release compare r1").contains("by 0.001 (x +0.001, y 0)"));
    assert!(failure_of(&mut command(&cluster, "release compare r1 r3")).contains("there is no release r3"));
}

#[test]
fn a_release_is_made_with_a_server_down_and_reaches_empty_and_damaged_disks_by_itself() {
    let mut cluster = Cluster::start(&[]);
    cluster.copy("a").save_box("A", 7);
    cluster.kill("b-2");
    let state = json_of(&cluster, "release create r1")["state"].as_str().unwrap().to_owned();
    let file = |cluster: &Cluster, name: &str| cluster.folder(name).join(format!("release.{state}"));
    let held = |name: &&str| file(&cluster, name).exists();
    for site in [["a-1", "a-2", "a-3"], ["b-1", "b-2", "b-3"], ["c-1", "c-2", "c-3"]] {
        assert!(site.into_iter().filter(held).count() >= 2, "{site:?}");
    }
    let sound = fs::read(file(&cluster, "b-1")).unwrap();
    cluster.restart("b-2");
    wipe(&mut cluster, "a-1");
    cluster.kill("c-1");
    fs::write(file(&cluster, "c-1"), &sound[1..]).unwrap();
    cluster.restart("c-1");
    for name in ["a-1", "b-2", "c-1"] {
        eventually(name, || fs::read(file(&cluster, name)).is_ok_and(|found| found == sound));
    }
}

#[test]
fn a_release_needs_every_site_and_says_which_is_missing() {
    let mut cluster = Cluster::start(&["--servers", "1"]);
    cluster.copy("a").save_box("A", 7);
    run(&cluster, "release create r1");
    cluster.kill("c-1");
    let refusal = failure_of(&mut command(&cluster, "release create r2"));
    assert!(refusal.contains("site c is out of reach"), "{refusal}");
    assert_eq!(run(&cluster, "release show r1 A.x").trim(), r#"{"A.x":7}"#);
}

#[test]
fn a_viewer_can_read_releases_and_can_neither_make_one_nor_take_a_backup() {
    let cluster = Cluster::start(&["--sites", "1"]);
    cluster.copy("a").save_box("A", 7);
    signal(cluster.pid("a-1"), Signal::STOP);
    run(&cluster, "release create r1");
    signal(cluster.pid("a-1"), Signal::CONT);
    run(&cluster, "user add vic --role viewer");
    let mut api = Api::at(&cluster, "a-2");
    api.file.secret = run(&cluster, "token create vic").trim().into();
    assert_eq!(api.get("releases/R1")["user"], "admin");
    assert_eq!(api.get("history?shape=A")["changes"][0]["did"], "create");
    api.expect(403, "releases", Some(&json!({"name": "r2"})));
    for path in ["backup", "peer/writers/1", "peer/via/0/writers/1"] {
        api.expect(403, path, None);
    }
    let admin = Api::at(&cluster, "a-2");
    for body in [json!({"name": "../x"}), json!({"name": "x", "note": "a\nb"}), json!({"nmae": "x"})] {
        admin.expect(400, "releases", Some(&body));
    }
    admin.expect(400, "releases", Some(&json!({"name": "x", "note": "n".repeat(9_000)})));
    admin.expect(413, "releases", Some(&json!({"name": "x", "note": "n".repeat(8 << 20)})));
}

#[test]
fn a_server_that_is_cut_off_does_not_deny_a_release_that_it_has_not_heard_of() {
    let cluster = Cluster::start(&["--sites", "1", "--allow-faults"]);
    cluster.copy("a").save_box("A", 7);
    let (alone, other) = (Api::at(&cluster, "a-1"), Api::at(&cluster, "a-2"));
    // A server that is cut off before it has ever served answers nothing.
    eventually("it has served", || alone.get("releases")["complete"] == true);
    cluster.cut(&[("a-1", "a-2"), ("a-1", "a-3"), ("a-2", "a-1"), ("a-3", "a-1")]);
    eventually("the cut holds", || cluster.status_of("a-1")["server"]["reachable"] == json!([]));
    eventually("the other two have an arbiter", || other.get("releases")["complete"] == true);
    other.post("releases", &json!({"name": "r1"}));
    alone.expect(503, "releases/r1", None);
    assert_eq!(alone.get("releases"), json!({"releases": [], "complete": false}));
    assert_eq!(run(&cluster, "release show r1 A.x").trim(), r#"{"A.x":7}"#);
    other.expect(404, "releases/r2", None);
}

#[test]
fn a_release_is_made_at_a_site_that_reaches_another_only_through_the_third() {
    let cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    cluster.copy("a").save_box("A", 7);
    cluster.cut(&[("a", "b"), ("b", "a")]);
    eventually("the link is cut", || cluster.status_of("a-1")["server"]["reachable"] == json!([2]));
    eventually("there is a release", || {
        _ = command(&cluster, "release create r1 --site a").output().unwrap();
        Api::at(&cluster, "c-1").get("releases")["releases"] != json!([])
    });
    eventually("site b has it", || Api::at(&cluster, "b-1").get("releases")["releases"] != json!([]));
    assert_eq!(run(&cluster, "release show r1 A.x --site b").trim(), r#"{"A.x":7}"#);
}

#[test]
fn a_release_an_export_and_a_user_are_made_at_the_ends_of_a_line_of_five_sites() {
    let cluster = Cluster::start(&["--sites", "5", "--servers", "1", "--allow-faults"]);
    let sites = ["a", "b", "c", "d", "e"];
    let pairs = (0..5usize).flat_map(|from| (0..5).map(move |to| (from, to)));
    let cuts = pairs.filter(|(from, to)| from.abs_diff(*to) > 1).map(|(from, to)| (sites[from], sites[to]));
    cluster.cut(&Vec::from_iter(cuts));
    for (server, routed) in [("a-1", json!([2, 3, 4])), ("e-1", json!([0, 1, 2]))] {
        eventually("there are routes", || cluster.status_of(server)["server"]["routed"] == routed);
    }
    cluster.copy("a").save_box("A", 7);
    eventually("there is a release", || {
        _ = command(&cluster, "release create r1 --site e").output().unwrap();
        Api::at(&cluster, "a-1").get("releases")["releases"] != json!([])
    });
    assert_eq!(run(&cluster, "release show r1 A.x --site a").trim(), r#"{"A.x":7}"#);
    assert!(run(&cluster, "export --site e").contains(r#""A""#));
    for (server, user) in [("a-1", "ann"), ("e-1", "eve")] {
        drop(cluster.copy_of(server));
        let add = format!("user add {user} --role editor --cluster only-{server}.json");
        eventually("the user is added", || {
            _ = super::offline(&cluster, &add).output().unwrap();
            run(&cluster, "user list").contains(user)
        });
    }
}

#[test]
fn each_site_of_such_a_cluster_gives_a_whole_list_of_releases_and_a_whole_backup() {
    let cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    cluster.copy("a").save_box("A", 7);
    let arbiter = || cluster.status_of("a-1")["server"]["arbiter"].as_u64();
    eventually("there is an arbiter", || arbiter().is_some());
    let seat = arbiter().unwrap_or(0) as usize;
    let [near, far] = [0, 1].map(|next| ["a", "b", "c"][(seat + next) % 3]);
    cluster.cut(&[(near, far), (far, near)]);
    let reachable = || cluster.status_of(&format!("{far}-1"))["server"]["reachable"].clone();
    eventually("the link is cut", || reachable() == json!([(seat + 2) % 3]));
    let folder = tempfile::tempdir().unwrap();
    let backup = format!("backup create {}", folder.path().join("whole").display());
    for site in [near, far] {
        for words in [&backup, "release list"] {
            let words = format!("{words} --site {site}");
            eventually(&words, || command(&cluster, &words).output().unwrap().status.success());
        }
    }
}

#[test]
fn a_release_is_made_at_a_server_there_that_reaches_only_its_neighbours() {
    let cluster = Cluster::start(&["--allow-faults"]);
    cluster.copy("a").save_box("A", 7);
    cluster.cut(&[("a", "b"), ("b", "a"), ("a-2", "c"), ("c", "a-2")]);
    eventually("the links are cut", || cluster.status_of("a-2")["server"]["reachable"] == json!([0, 2]));
    eventually("there is a release", || {
        _ = Api::at(&cluster, "a-2").text("releases", Some(json!({"name": "r1"}).to_string()));
        Api::at(&cluster, "c-1").get("releases")["releases"] != json!([])
    });
    assert_eq!(run(&cluster, "release show r1 A.x --site c").trim(), r#"{"A.x":7}"#);
}

#[test]
fn an_administrator_deletes_a_release_whose_name_stays_taken_and_whose_twin_stays_whole() {
    let cluster = Cluster::start(&["--sites", "1", "--relays", "1"]);
    let mut copy = cluster.copy("a");
    copy.save_box("A", 7);
    let [shared, twin] = ["r1", "twin"].map(|name| json_of(&cluster, &format!("release create {name}")));
    assert_eq!(shared["state"], twin["state"]);
    copy.save_box("B", 8);
    let own = json_of(&cluster, "release create r2");
    let files = |release: &serde_json::Value| {
        let name = format!("release.{}", release["state"].as_str().unwrap());
        ["a-1", "a-2", "a-3"].map(|server| cluster.folder(server).join(&name))
    };
    let all = [files(&shared), files(&own)].concat();
    eventually("every server has the snapshots", || all.iter().all(|file| file.exists()));

    run(&cluster, "user add ed --role editor --out ed.json");
    assert!(
        failure_of(&mut offline(&cluster, "release delete r1 --cluster ed.json")).contains("administrator")
    );
    assert!(failure_of(&mut command(&cluster, "release delete r3")).contains("there is no release r3"));
    let said = ["R1", "r1", "r2"].map(|name| run(&cluster, &format!("release delete {name}")));
    assert!(said[0] == said[1] && said[0].contains(shared["digest"].as_str().unwrap()), "{said:?}");
    for node in ["a-1", "a-2", "a-3", "a-r1"] {
        let api = Api::at(&cluster, node);
        assert_eq!(api.get("releases")["releases"], json!([twin]));
        assert_eq!(api.expect(410, "releases/r1/snapshot", None)["reason"], "deleted");
    }
    eventually("its snapshot is removed", || {
        // A server may write a file twice, once from a peer and once from its own trailing copy.
        for file in all.iter().flat_map(fs::File::open) {
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        files(&own).iter().all(|file| !file.exists())
    });
    assert!(files(&twin).iter().all(|file| file.exists()));
    assert_eq!(run(&cluster, "release show twin A.x").trim(), r#"{"A.x":7}"#);
    assert!(failure_of(&mut command(&cluster, "release create r1")).contains("never used twice"));

    assert!(run(&cluster, "backup create all.loftbackup").contains(" 1 releases"));
    let backup = beside(&cluster, "all.loftbackup");
    let restored = Cluster::start(&["--sites", "1", "--servers", "1", "--restore", backup.to_str().unwrap()]);
    assert!(failure_of(&mut command(&restored, "release show r2")).contains("admin deleted release r2"));
}
