//! Layouts that come to rest, and wake.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{api, command, copy, listed, restart, run};
use crate::harness::{Cluster, Process, eventually, free_address, signal};

pub fn status(file: &Path) -> Value {
    let output = command(file, "status --layout hull --json").output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

pub fn wait_until_it_rests(file: &Path) {
    let has_rested =
        |node: &Value| node["resting"] == true && node["uptime_s"] == 0 && node["problem"].is_null();
    eventually("the layout rests", || status(file)["nodes"].as_array().unwrap().iter().all(has_rested));
}

/// How often a machine has started its server of the layout.
fn starts(cluster: &Cluster, machine: &str) -> usize {
    cluster.log(machine).lines().filter(|line| line.contains("[hull]") && line.contains("listens on")).count()
}

#[test]
fn a_layout_rests_through_a_status_and_a_restart_and_wakes_with_a_machine_dead() {
    let mut cluster = Cluster::start(&["--sites", "1", "--machines", "3", "--rest-after", "1s"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    copy(file, "hull", "a").save_box("A", 1);
    wait_until_it_rests(file);
    let before = starts(&cluster, "a-1");
    assert!(before > 0 && status(file)["digests"] == "equal");
    assert!(api(&cluster, "a-1", file, "hull").text("metrics", None).1.contains("loft_resting 1"));
    for words in ["status --all", "layout list", "cluster restart", "cluster upgrade"] {
        run(file, words);
    }
    assert_eq!((starts(&cluster, "a-1"), &status(file)["healthy"]), (before, &json!(true)));

    cluster.kill("a-3");
    for shape in ["B", "C"] {
        assert_eq!(api(&cluster, "a-2", file, "hull").text("shapes", None).0, 200);
        let mut hull = copy(file, "hull", "a");
        hull.save_box(shape, 2);
        hull.save(
            json!({"op": "define", "constraint": format!("c{shape}"), "eq": format!("{shape}.x = A.x + 5")}),
        );
        let [a, own] = ["A", shape].map(|it| hull.sync().get(&format!("{it}.x")).as_i64().unwrap());
        assert_eq!(own, a + 5);
        assert_eq!(hull.take_verdicts().len(), 1);
        drop(hull);
        let has_no_process = |name| api(&cluster, name, file, "hull").get("status")["memory_bytes"] == 0;
        eventually("it rests again", || ["a-1", "a-2"].into_iter().all(has_no_process));
    }
}

#[test]
fn a_layout_rests_again_after_a_drain_a_lost_disk_and_a_dead_machine() {
    let mut cluster = Cluster::start(&["--sites", "1", "--machines", "4", "--rest-after", "1s"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    copy(file, "hull", "a").save_box("A", 1);
    let machines = listed(file, "machines").remove(1);
    let [drained, wiped, dead] = [0, 1, 2].map(|index| machines[index].as_str().unwrap());
    wait_until_it_rests(file);
    run(file, &format!("machine drain {drained}"));
    wait_until_it_rests(file);

    cluster.kill(wiped);
    std::fs::remove_dir_all(cluster.dir().join(wiped).join("layouts/hull")).unwrap();
    restart(&mut cluster, wiped);
    wait_until_it_rests(file);
    run(file, &format!("machine resume {drained}"));
    run(file, "machine replace-after 6s");
    cluster.kill(dead);
    eventually("its servers are replaced", || !run(file, "layout list").contains(dead));
    run(file, "machine replace-after 2m");
    wait_until_it_rests(file);
    assert_eq!(copy(file, "hull", "a").sync().get("A.x"), 1);
}

fn wait_until_all_is_well(file: &Path) {
    eventually("all is well", || command(file, "status").output().unwrap().status.success());
}

#[test]
fn a_resting_server_is_not_called_well_until_its_lost_folder_is_refilled() {
    lose_each_folder("1s", wait_until_it_rests);
}

#[test]
fn nor_is_one_that_is_running() {
    lose_each_folder("1h", wait_until_all_is_well);
}

fn lose_each_folder(rest_after: &str, wait: fn(&Path)) {
    let cluster = Cluster::start(&["--sites", "1", "--machines", "3", "--rest-after", rest_after]);
    let file = &cluster.path();
    run(file, "layout create hull");
    copy(file, "hull", "a").save_box("A", 1);
    for machine in ["a-1", "a-2", "a-3"] {
        wait(file);
        let folder = cluster.dir().join(format!("{machine}/layouts/hull/{machine}"));
        std::fs::rename(&folder, cluster.dir().join(format!("lost-{machine}"))).unwrap();
        wait_until_all_is_well(file);
        assert!(folder.exists(), "{machine} is called well with no folder");
    }
    assert_eq!(copy(file, "hull", "a").sync().get("A.x"), 1);
}

/// Passes connections on from one address to another, but for new ones while the flag that it gives is set.
fn forward(from: &str, to: String) -> Arc<AtomicBool> {
    let (listener, is_cut) = (TcpListener::bind(from).unwrap(), Arc::new(AtomicBool::new(false)));
    let flag = is_cut.clone();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten().filter(|_| !is_cut.load(SeqCst)) {
            let Ok(far) = TcpStream::connect(&to) else { continue };
            for (mut source, mut sink) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)]
            {
                std::thread::spawn(move || {
                    _ = std::io::copy(&mut source, &mut sink);
                    _ = sink.shutdown(Shutdown::Both);
                });
            }
        }
    });
    flag
}

#[test]
fn a_server_that_rested_through_a_cut_catches_up_with_nobody_calling() {
    let cluster =
        Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "2", "--rest-after", "1s"]);
    let (file, [(outer, _outer_claim), (inner, _inner_claim)]) =
        (&cluster.path(), [free_address(), free_address()]);
    let joining = format!("machine join a={outer} --listen {inner} --name a-3 --dir a-3 --rest-after 1s");
    let (is_cut, _third) = (forward(&outer, inner), Process::start(&mut command(file, &joining)));
    eventually("it has joined", || run(file, "machine list").contains("a-3"));
    run(file, "layout create hull --servers 3");
    copy(file, "hull", "a").save_box("A", 1);
    wait_until_it_rests(file);
    is_cut.store(true, SeqCst);
    let first = api(&cluster, "a-1", file, "hull");
    eventually("it is awake", || first.text("shapes", None).0 == 200);
    first.edit(json!({"op": "create", "shape": "B", "kind": "box"}));
    eventually("the others rest", || first.get("status")["memory_bytes"] == 0);
    is_cut.store(false, SeqCst);
    wait_until_it_rests(file);
    assert_eq!(status(file)["digests"], "equal");
}

#[test]
fn a_plain_status_speaks_for_a_resting_layout_that_shares_no_machine_with_the_first() {
    let mut cluster =
        Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "2", "--rest-after", "1s"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    wait_until_it_rests(file);
    wait_until_all_is_well(file);
    cluster.kill("a-2");
    let output = command(file, "status").output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.code() == Some(4) && said.contains("hull: 0 of 1 nodes are well"), "{said}");
    assert_eq!(cluster.status()["healthy"], false);
}

#[test]
fn a_request_that_finds_a_server_in_its_last_moment_is_answered_by_the_next() {
    let cluster =
        Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "1", "--rest-after", "1s"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    let hull = api(&cluster, "a-1", file, "hull");
    for _ in 0..3 {
        assert_eq!(hull.text("shapes", None).0, 200);
        // While the machine stands still, its child comes to rest unknown to it.
        signal(cluster.pid("a-1"), Signal::STOP);
        std::thread::scope(|scope| {
            std::thread::sleep(Duration::from_secs(3));
            let calls = [(); 8].map(|()| scope.spawn(|| hull.text("shapes", None)));
            std::thread::sleep(Duration::from_millis(500));
            signal(cluster.pid("a-1"), Signal::CONT);
            for (status, text) in calls.map(|call| call.join().unwrap()) {
                assert_eq!(status, 200, "{text}");
            }
        });
    }
}

#[test]
fn a_resting_layout_is_woken_to_abandon_a_dead_site() {
    let mut cluster = Cluster::start(&["--servers", "1", "--rest-after", "3s"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    copy(file, "hull", "b").save_box("A", 1);
    wait_until_it_rests(file);
    cluster.kill("a-1");
    eventually("the site is taken out", || {
        _ = command(file, "cluster abandon-site a --layout hull --yes").output().unwrap();
        listed(file, "machines")[1] == json!(["b-1", "c-1"])
    });
    assert_eq!(copy(file, "hull", "b").sync().get("A.x"), 1);
}
