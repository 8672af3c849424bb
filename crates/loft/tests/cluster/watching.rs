//! `loft status`, metrics and logs.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};

use crate::harness::{Api, Cluster, assert_converged, eventually, loft};

/// The exit status and the JSON of `loft status`, with digests.
fn survey(cluster: &Path) -> (Option<i32>, Value) {
    let output = loft().args(["status", "--json", "--cluster"]).arg(cluster).output().unwrap();
    (output.status.code(), serde_json::from_slice(&output.stdout).unwrap())
}

fn digests(status: &Value) -> Vec<&Value> {
    status["nodes"].as_array().unwrap().iter().map(|node| &node["settled_digest"]["digest"]).collect()
}

#[test]
fn digests_are_equal_while_every_site_edits_and_at_rest_are_the_copies_own() {
    let cluster = Cluster::start(&["--sites", "2", "--wan-ms", "80"]);
    let mut copies = [cluster.copy("a"), cluster.copy("b")];
    copies.iter_mut().zip(["A", "B"]).for_each(|(copy, shape)| copy.save_box(shape, 0));
    let (is_done, path) = (AtomicBool::new(false), cluster.path());
    let surveys = std::thread::scope(|scope| {
        for (copy, shape) in copies.iter_mut().zip(["A", "B"]) {
            let is_done = &is_done;
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    copy.save(json!({"op": "move", "shapes": [shape], "dx": 1}));
                }
            });
        }
        let surveys = scope.spawn(|| [survey(&path), survey(&path)]).join();
        is_done.store(true, Ordering::Relaxed);
        surveys.unwrap()
    });
    for (code, status) in &surveys {
        assert_eq!((*code, &status["digests"]), (Some(0), &json!("equal")), "{status}");
        assert!(digests(status).iter().all(|digest| digest.is_string()), "{status}");
    }
    assert_ne!(digests(&surveys[0].1), digests(&surveys[1].1));
    let digest = assert_converged(&mut copies);
    assert_eq!(digests(&survey(&cluster.path()).1), [&digest; 6]);
}

#[test]
fn the_exit_status_tells_a_lost_server_from_a_lost_site() {
    let mut cluster = Cluster::start(&["--sites", "2"]);
    assert_eq!(survey(&cluster.path()).0, Some(0));
    cluster.kill("b-1");
    assert_eq!(survey(&cluster.path()).0, Some(3));
    cluster.kill("b-2");
    eventually("b-3 stops serving", || cluster.status_of("b-3")["serving"] == false);
    let (code, status) = survey(&cluster.path());
    assert_eq!((code, &status["sites_not_saving"]), (Some(4), &json!(["b"])));
}

#[test]
fn a_server_that_is_up_and_cannot_be_heard_is_named() {
    let cluster = Cluster::start(&["--sites", "1", "--allow-faults"]);
    cluster.cut(&[("a-1", "a-2")]);
    eventually("one of them says so", || cluster.status().to_string().contains("cut off from a-"));
}

#[test]
fn a_full_line_is_named_until_it_has_room_and_nothing_is_lost() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--wan-mbit", "0.2", "--wan-loss", "1"]);
    let (mut copies, mut turns) = ([cluster.copy("a"), cluster.copy("b")], 0..);
    eventually("the line is named", || {
        let label = String::from_iter((0..1_000).map(|_| format!("{:x}", rand::random::<u64>())));
        let shape = format!("S{}", turns.next().unwrap());
        copies[0].save(json!({"op": "create", "shape": shape, "kind": "text", "label": label}));
        cluster.status()["full_lines"][0]["to"] == "b"
    });
    std::fs::remove_file(cluster.dir().join("lines.json")).unwrap();
    assert_converged(&mut copies);
    eventually("no line is named", || cluster.status()["full_lines"] == json!([]));
}

#[test]
fn a_dead_node_is_not_taken_for_the_one_that_answers_at_its_address() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "2"]);
    cluster.kill("a-r2");
    let (mut file, path) = (cluster.file.clone(), cluster.dir().join("stale.json"));
    let alias = cluster.node("a-r1").address.replace("127.0.0.1", "localhost");
    file.nodes.iter_mut().find(|node| node.name == "a-r2").unwrap().address = alias;
    file.write(&path).unwrap();
    let (code, status) = survey(&path);
    assert!(code == Some(3) && status.to_string().contains("a-r1 answers at its address"), "{status}");
}

#[test]
fn a_relay_shows_its_server_its_copies_and_its_lag() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    let relay = &cluster.file.nodes[1].name;
    let mut copy = cluster.copy_of(relay);
    copy.save_box("A", 0);
    copy.sync();
    eventually("the relay has no lag", || cluster.status_of(relay)["lag_batches"] == 0);
    let (code, status) = survey(&cluster.path());
    assert_eq!((code, &status["nodes"][1]["upstream"]), (Some(0), &json!("a-1")));
    let api = Api::at(&cluster, relay);
    let (_, page) = api.text("../../metrics", None);
    assert!(page.contains("role=\"relay\"") && page.contains("\nloft_copies 1\n"), "{page}");

    api.edit(json!({"op": "move", "shapes": ["A"], "dx": 7}));
    assert_eq!(copy.sync().get("A.x"), 7, "a relay passes the API on");
}

#[test]
fn metrics_pass_promtool_count_edits_and_have_all_that_the_alerts_read() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let mut api = Api::at(&cluster, "a-1");
    api.edit(json!({"op": "create", "shape": "A", "kind": "box"}));
    let (_, page) = api.text("../../metrics", None);
    for line in ["loft_serving 1", "loft_arbiter 1", "loft_edits_received_total 1"] {
        assert!(page.lines().any(|found| found == line), "no {line} in {page}");
    }
    let with_a_line = Cluster::start(&["--sites", "2", "--servers", "1"]);
    let (_, page) = Api::at(&with_a_line, "a-1").text("../../metrics", None);
    crate::yard::run(&cluster.path(), "layout create hull");
    let mut of_machines = String::new();
    eventually("the machine has reported", || {
        (_, of_machines) = api.text("../../machines/metrics", None);
        of_machines.contains("loft_machine_reports{machine=\"a-1\",site=\"a\"} 1")
    });
    let pages = [page, of_machines];
    let both = pages.concat();
    let alerts = include_str!("../../../../packaging/prometheus/alerts.yml");
    for name in
        alerts.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| it.starts_with("loft_"))
    {
        assert!(both.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "no {name} in {both}");
    }
    for page in pages {
        let promtool = Command::new("promtool").args(["check", "metrics"]).stdin(Stdio::piped()).spawn();
        let mut promtool = promtool.expect("this test needs promtool, from Prometheus");
        promtool.stdin.take().unwrap().write_all(page.as_bytes()).unwrap();
        assert!(promtool.wait().unwrap().success(), "{page}");
    }

    api.file.secret.clear();
    assert_eq!(api.text("../../metrics", None).0, 401);
    assert_eq!(api.text("../../machines/metrics", None).0, 401);
}

#[test]
fn a_log_in_json_has_one_object_a_line_and_no_secret() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    cluster.kill("a-1");
    let text_bytes = cluster.log("a-1").len();
    cluster.file.nodes[0].command.extend(["--log-format".into(), "json".into()]);
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    eventually("it has logged its election", || cluster.log("a-1")[text_bytes..].contains("became_arbiter"));
    let log = cluster.log("a-1").split_off(text_bytes);
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        lines.iter().any(|line| line["incident"] == "became_arbiter" && line["level"] == "INFO"),
        "{log}"
    );
    assert!(!log.contains(&cluster.file.secret));
}

/// One site, whose first server can take only a few connections.
fn with_a_small_first_server(servers: &str, descriptors: u32) -> Cluster {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", servers]);
    cluster.kill("a-1");
    let limited = ["sh", "-c", &format!("ulimit -n {descriptors}; exec \"$@\""), "sh"];
    cluster.file.nodes[0].command.splice(..0, limited.map(Into::into));
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    cluster
}

#[test]
fn commands_pass_over_a_server_at_its_limit_of_connections() {
    let cluster = with_a_small_first_server("3", 216);
    let (address, mut sockets) = (&cluster.node("a-1").address, Vec::new());
    eventually("it is full", || {
        sockets.extend(std::iter::from_fn(|| crate::door::keep_open(address, &cluster.file.secret)).take(24));
        cluster.status_of("a-1")["problem"].as_str().is_some_and(|it| it.contains("limit of connections"))
    });
    let added =
        loft().args(["user", "add", "ann", "--role", "editor", "--cluster"]).arg(cluster.path()).output();
    assert!(added.as_ref().unwrap().status.success(), "{added:?}");
}

#[test]
fn a_disk_that_takes_seconds_to_sync_shows_in_the_status_until_it_is_quick_again() {
    let cluster = Cluster::start(&["--sites", "1", "--allow-faults"]);
    let (mut copy, mut count) = (cluster.copy_of("a-1"), 0);
    let mut is_called_slow = || {
        count += 1;
        copy.edit(json!({"op": "create", "shape": format!("S{count}"), "kind": "box"}));
        cluster.status_of("a-3")["problem"].as_str().is_some_and(|it| it.contains("its disk is slow"))
    };
    cluster.slow_disk("a-3", 5000);
    eventually("the disk is called slow", &mut is_called_slow);
    assert!(cluster.log("a-3").contains("its disk is slow"));
    cluster.cut(&[]);
    eventually("it no longer is", || !is_called_slow());
    cluster.wait_until_healthy();
}

#[test]
fn a_node_at_its_limit_of_connections_says_so_and_that_it_saves() {
    let cluster = with_a_small_first_server("1", 200);
    let (mut copy, address) = (cluster.copy("a"), &cluster.node("a-1").address);
    let (secret, mut sockets) = (&cluster.file.secret, Vec::new());
    eventually("the status tells of the limit, and of a site that saves", || {
        sockets.extend(std::iter::from_fn(|| crate::door::keep_open(address, secret)).take(8));
        let status = cluster.status();
        let problem = status["nodes"][0]["problem"].as_str().unwrap_or_default();
        problem.contains("limit of connections") && status["sites_not_saving"] == json!([])
    });
    copy.save_box("A", 1);
    drop(sockets);
    cluster.wait_until_healthy();
}
