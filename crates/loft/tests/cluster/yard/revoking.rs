//! Whoever has been removed is shut out at every node that can hear of it.

use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::json;

use super::{api, assert_refused, command, listed, restart, run};
use crate::door::http;
use crate::harness::{Api, Cluster, Copy, eventually, signal};

fn status(api: &Api) -> u16 {
    api.text("nodes", None).0
}

/// The machines of `hull` and of `main`, and a cluster in which ann edits the former.
fn yard(options: &[&str]) -> (Cluster, [Vec<String>; 2]) {
    let mut program = Command::new("sh");
    program.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#, env!("CARGO_BIN_EXE_loft")]);
    let cluster =
        Cluster::start_as(program, tempfile::tempdir().unwrap(), &[&["--sites", "1"], options].concat());
    run(&cluster.path(), "layout create hull");
    run(&cluster.path(), "user add ann --role editor --layout hull --out ann.json");
    let machines = listed(&cluster.path(), "machines");
    (cluster, [1, 0].map(|it| serde_json::from_value(machines[it].clone()).unwrap()))
}

fn ann_at(cluster: &Cluster, machine: &str) -> Api {
    let ann = api(cluster, machine, &cluster.dir().join("ann.json"), "hull");
    eventually("she is let in", || status(&ann) == 200);
    ann
}

#[test]
fn a_removal_holds_everywhere_when_it_returns_though_a_machine_hangs() {
    let (cluster, [hull, main]) = yard(&["--machines", "6"]);
    for hung in main.iter().filter(|it| *it != "a-1").cycle().take(4) {
        let anns = Vec::from_iter(hull.iter().filter(|it| *it != hung).map(|it| ann_at(&cluster, it)));
        signal(cluster.pid(hung), Signal::STOP);
        run(&cluster.path(), "user remove ann");
        let statuses = Vec::from_iter(anns.iter().map(status));
        signal(cluster.pid(hung), Signal::CONT);
        assert!(statuses.iter().all(|&it| it == 401), "{statuses:?}");
        std::fs::remove_file(cluster.dir().join("ann.json")).unwrap();
        run(&cluster.path(), "user add ann --role editor --layout hull --out ann.json");
    }
}

#[test]
fn a_removal_holds_at_a_relay_when_it_returns() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    for user in ["ann", "bob", "cat", "dan"] {
        run(&cluster.path(), &format!("user add {user} --role editor --out {user}.json"));
        let file = loft_cluster::ClusterFile::read(&cluster.dir().join(format!("{user}.json"))).unwrap();
        let relay = Api { file, ..Api::at(&cluster, "a-r1") };
        eventually("the user is let in", || status(&relay) == 200);
        run(&cluster.path(), &format!("user remove {user}"));
        assert_eq!(status(&relay), 401);
    }
}

#[test]
fn a_machine_hears_of_a_removal_from_another_while_the_directory_is_down() {
    let (mut cluster, [hull, main]) = yard(&["--servers", "1", "--machines", "3"]);
    assert_ne!(hull, main);
    let ann = ann_at(&cluster, &hull[0]);
    cluster.kill(&hull[0]);
    run(&cluster.path(), "user remove ann");
    cluster.kill(&main[0]);
    restart(&mut cluster, &hull[0]);
    eventually("she is shut out", || status(&ann) == 401);
}

#[test]
fn a_machine_that_cannot_store_a_removal_does_not_go_back_on_it_at_a_restart() {
    let (mut cluster, [hull, main]) = yard(&["--servers", "1", "--machines", "2"]);
    assert_ne!(hull, main);
    let ann = ann_at(&cluster, &hull[0]);
    let pid = Pid::from_raw(cluster.pid(&hull[0]) as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    run(&cluster.path(), "user remove ann");
    let (_, said) = api(&cluster, &hull[0], &cluster.path(), "hull").text("../../layouts?stored", None);
    assert!(said.contains("cannot write"), "{said}");
    cluster.kill(&main[0]);
    cluster.kill(&hull[0]);
    restart(&mut cluster, &hull[0]);
    assert_eq!(ann.text("placement", None).0, 503);
}

/// The first answer of each node that says whether a token works.
fn first_verdicts(apis: &[Api], resume: impl FnOnce()) -> Vec<u16> {
    let verdict = |api: &Api| {
        let mut answer = String::new();
        let path = format!("/layouts/{}/digest", api.file.layout);
        eventually("the node has judged", || {
            if std::net::TcpStream::connect(&api.address).is_ok() {
                answer = http(&api.address, &path, &[&format!("Authorization: Bearer {}", api.file.secret)]);
            }
            answer.starts_with("HTTP/1.1 200") || answer.starts_with("HTTP/1.1 401")
        });
        answer[9..12].parse().unwrap()
    };
    std::thread::scope(|scope| {
        let calls = Vec::from_iter(apis.iter().map(|api| scope.spawn(move || verdict(api))));
        resume();
        calls.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

#[test]
fn a_site_that_was_down_or_stood_still_during_a_removal_never_takes_the_token() {
    let mut cluster = Cluster::start(&["--servers", "1", "--wan-ms", "300"]);
    run(&cluster.path(), "layout create hull");
    for (user, is_killed) in [("ann", true), ("bob", false)] {
        run(&cluster.path(), &format!("user add {user} --role editor"));
        run(&cluster.path(), &format!("user role {user} editor --layout hull"));
        run(&cluster.path(), &format!("token create {user} --out {user}.json"));
        let file = cluster.dir().join(format!("{user}.json"));
        let apis = ["main", "hull"].map(|layout| api(&cluster, "c-1", &file, layout));
        apis.iter().for_each(|it| eventually("the user is let in", || status(it) == 200));
        if is_killed {
            cluster.kill("c-1")
        } else {
            signal(cluster.pid("c-1"), Signal::STOP)
        }
        eventually("the user is removed", || {
            _ = command(&cluster.path(), &format!("user remove {user}")).output();
            status(&api(&cluster, "a-1", &file, "main")) == 401
        });
        let resume =
            || if is_killed { cluster.restart("c-1") } else { signal(cluster.pid("c-1"), Signal::CONT) };
        assert_eq!(first_verdicts(&apis, resume), [401; 2], "{user}");
    }
}

fn open_in(cluster: &Cluster, folder: &str) -> Copy {
    let [file, folder] = ["ann.json", folder].map(|it| cluster.dir().join(it));
    Copy::open_with(&file, "a", &["--dir", folder.to_str().unwrap()])
}

fn is_kept(cluster: &Cluster, folder: &str) -> bool {
    cluster.dir().join(folder).join("copy").exists()
}

#[test]
fn a_revocation_erases_the_layout_from_client_folders_and_leaves_their_unsaved_edits() {
    let (cluster, _) = yard(&["--servers", "1"]);
    let ann = &cluster.dir().join("ann.json");
    let (open, is_kept) = (|it| open_in(&cluster, it), |it| is_kept(&cluster, it));
    let [mut desk, mut laptop] = ["desk", "laptop"].map(open);
    desk.save_box("A", 1);
    eventually("both are stored", || is_kept("desk") && is_kept("laptop"));
    laptop.sync().ask(json!({"op": "offline"}), "offline");
    laptop.edit(json!({"op": "set", "values": {"A.x": 2}}));
    drop(laptop);
    assert_refused(ann, "client --site a --dir laptop --layout hul", "no layout hul");
    assert!(is_kept("laptop"));

    run(&cluster.path(), "token revoke --user ann");
    eventually("the open one is erased", || !is_kept("desk"));
    assert_refused(ann, "client --site a --dir laptop", "revoked");
    assert!(!is_kept("laptop"));
    std::fs::remove_file(ann).unwrap();
    run(&cluster.path(), "token create ann --layout hull --out ann.json");
    ann_at(&cluster, "a-1");
    assert_eq!(open("laptop").sync().get("A.x"), 2);
}

#[test]
fn a_deleted_layout_is_erased_from_client_folders_unless_they_have_unsaved_edits() {
    let (cluster, _) = yard(&["--servers", "1"]);
    let ann = &cluster.dir().join("ann.json");
    let [mut desk, mut laptop] = ["desk", "laptop"].map(|it| open_in(&cluster, it));
    desk.sync();
    eventually("both are stored", || is_kept(&cluster, "desk") && is_kept(&cluster, "laptop"));
    laptop.sync().ask(json!({"op": "offline"}), "offline");
    laptop.edit(json!({"op": "create", "shape": "A", "kind": "box"}));
    drop((desk, laptop));
    run(&cluster.path(), "layout archive hull");
    run(&cluster.path(), "layout delete hull --yes");
    for (folder, stays) in [("desk", false), ("laptop", true)] {
        eventually("it is refused", || {
            let output =
                command(ann, &format!("client --site a --linger-ms 1 --dir {folder}")).output().unwrap();
            String::from_utf8_lossy(&output.stderr).contains("no layout hull")
        });
        assert_eq!(is_kept(&cluster, folder), stays, "{folder}");
    }
}

#[test]
fn a_removed_users_copy_is_erased_though_it_asks_by_the_layouts_new_name() {
    let (cluster, _) = yard(&["--servers", "1"]);
    let mut laptop = open_in(&cluster, "laptop");
    laptop.sync();
    eventually("it is stored", || is_kept(&cluster, "laptop"));
    drop(laptop);
    run(&cluster.path(), "layout rename hull hull-12");
    run(&cluster.path(), "user remove ann");
    let ann = &cluster.dir().join("ann.json");
    assert_refused(ann, "client --site a --dir laptop --layout hull-12", "removed");
    assert!(!is_kept(&cluster, "laptop"));
}
