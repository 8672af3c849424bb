//! Upgrading a running cluster, node by node.

use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{self, TryRecvError};

use loft_wire::Level;
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{Api, Cluster, Copy, PATIENCE, Process, assert_converged, eventually, failure_of, loft};

pub const NEW: u32 = Level::NEWEST.0;
pub const OLD: u32 = NEW - 1;

/// A program for each machine, which is this one at some level. No client starts while there is a file `hold`.
pub struct Programs(TempDir);

impl Programs {
    pub fn new() -> Self {
        let programs = Self(tempfile::tempdir().unwrap());
        for level in [OLD, NEW, NEW + 1] {
            let (path, real) = (programs.on(&level.to_string()), env!("CARGO_BIN_EXE_loft"));
            let hold = format!("while [ $1 = client -a -e {:?} ]; do sleep 0.1; done", programs.on("hold"));
            let script = format!("#!/bin/bash\n{hold}\nLOFT_LEVEL={level} exec -a \"$0\" '{real}' \"$@\"\n");
            std::fs::write(programs.on("script"), script).unwrap();
            // Another test's child may still hold a file that this process wrote, and it could then not be run.
            assert!(Command::new("install").arg(programs.on("script")).arg(path).status().unwrap().success());
        }
        programs
    }

    fn on(&self, machine: &str) -> PathBuf {
        self.0.path().join(machine)
    }

    pub fn install(&self, machine: &str, level: u32) -> Command {
        symlink(level.to_string(), self.on("draft")).unwrap();
        std::fs::rename(self.on("draft"), self.on(machine)).unwrap();
        let mut command = Command::new(self.on(machine));
        command.stderr(std::process::Stdio::piped());
        command
    }

    fn old_cluster(&self, options: &[&str]) -> Cluster {
        self.cluster_at(OLD, options)
    }

    pub fn cluster_at(&self, level: u32, options: &[&str]) -> Cluster {
        let mut cluster = Cluster::start_as(self.install("up", level), tempfile::tempdir().unwrap(), options);
        let mut names = std::collections::BTreeSet::new();
        let machines = cluster.file.machines.iter_mut().map(|it| (&it.name, &mut it.command));
        for (name, command) in
            cluster.file.nodes.iter_mut().map(|it| (&it.name, &mut it.command)).chain(machines)
        {
            command[0] = self.on(name).display().to_string();
            names.insert(name.clone());
        }
        for name in names {
            self.install(&name, level);
            cluster.kill(&name);
            cluster.restart(&name);
        }
        cluster.wait_until_healthy();
        wait_for_level(&cluster, level);
        cluster
    }
}

fn wait_for_level(cluster: &Cluster, level: u32) {
    let is_there = || cluster.status()["nodes"].as_array().unwrap().iter().all(|node| node["level"] == level);
    eventually("every node knows the cluster's level", is_there);
}

fn order(cluster: &Cluster, words: &[&str]) -> Command {
    let mut command = loft();
    command.arg("cluster").args(words).arg("--cluster").arg(cluster.path());
    command
}

#[test]
fn a_cluster_is_upgraded_while_people_edit_with_a_crash_and_a_cut_half_way() {
    let programs = Programs::new();
    let mut cluster = programs.old_cluster(&["--sites", "2", "--relays", "1", "--allow-faults"]);
    let names = Vec::from_iter(cluster.file.nodes.iter().map(|node| node.name.clone()));
    // The desk gets the new program, and the laptop does not.
    let people = [("desk", "a"), ("laptop", "b")].map(|(machine, site)| {
        let mut copy = Copy::open_as(programs.install(machine, OLD), &cluster.path(), site, &[]);
        let (working, stop) = mpsc::channel::<()>();
        let work = move || {
            let made = (0..).take_while(|_| stop.try_recv() == Err(TryRecvError::Empty));
            (made.inspect(|x| copy.save_box(&format!("{machine}{x}"), *x)).count(), copy)
        };
        (machine, working, std::thread::spawn(work))
    });
    names.iter().map(String::as_str).chain(["desk"]).for_each(|machine| _ = programs.install(machine, NEW));

    let interrupted = Process::start(&mut order(&cluster, &["upgrade"]));
    (0..3).for_each(|_| _ = interrupted.lines.recv_timeout(PATIENCE).unwrap());
    drop(interrupted);
    cluster.cut(&[("a", "b"), ("b", "a")]);
    cluster.kill("a-2");
    cluster.restart("a-2");
    ["a", "b"].into_iter().for_each(|site| cluster.copy(site).save_box(&format!("apart_{site}"), 7));
    cluster.cut(&[]);
    cluster.wait_until_healthy();
    wait_for_level(&cluster, OLD);

    // Some nodes have the new program by now, and so has this copy.
    let (mut lead, freeze) =
        (cluster.copy("a"), json!({"op": "freeze", "freeze": "F", "shapes": ["apart_a"]}));
    let mut unaware = cluster.copy("b");
    unaware.sync().ask(json!({"op": "offline"}), "offline");

    assert!(Process::start(&mut order(&cluster, &["upgrade"])).wait());
    wait_for_level(&cluster, NEW);
    lead.sync().save(freeze);
    assert!(lead.sync().has_heard(|it| it["freeze"] == "F" && it["accepted"] == true));
    unaware.edit(json!({"op": "set", "values": {"apart_a.x": 9}}));
    unaware.ask(json!({"op": "online"}), "online");
    unaware.sync();
    let mut copies = vec![lead, unaware];
    for (machine, working, person) in people {
        drop(working);
        let (made, copy) = person.join().unwrap();
        copies[0].sync();
        (0..made).for_each(|x| assert_eq!(copies[0].get(&format!("{machine}{x}.x")), x));
        copies.push(copy);
    }
    assert_converged(&mut copies);
    assert_eq!(["apart_a.x", "apart_b.x"].map(|it| copies[2].get(it)), [7, 7]);
}

#[test]
fn a_node_can_go_back_until_the_level_is_raised_which_takes_every_node() {
    let programs = Programs::new();
    let mut cluster = programs.old_cluster(&["--sites", "1"]);
    cluster.copy("a").save_box("A", 1);
    programs.install("a-1", NEW);
    assert!(failure_of(&mut order(&cluster, &["upgrade"])).contains("runs an older program than a-1"));
    assert_eq!(Api::at(&cluster, "a-1").text("level", Some(String::new())).0, 423);
    cluster.copy_of("a-1").save_box("B", 2);
    programs.install("a-1", OLD);
    assert!(Process::start(&mut order(&cluster, &["restart", "a-1"])).wait());
    assert_eq!(cluster.status_of("a-1")["program_level"], OLD);

    ["a-1", "a-2", "a-3"].into_iter().for_each(|machine| _ = programs.install(machine, NEW));
    assert!(Process::start(&mut order(&cluster, &["upgrade"])).wait());
    wait_for_level(&cluster, NEW);
    let mut old = programs.install("a-1", OLD);
    assert!(failure_of(&mut order(&cluster, &["restart"])).contains("only a backup leads back"));
    cluster.kill("a-1");
    assert!(failure_of(old.args(&cluster.node("a-1").command[1..])).contains("install the newer one"));
    programs.install("a-1", NEW);
    cluster.restart("a-1");
    assert_eq!(cluster.copy_of("a-1").sync().get("B.x"), 2);
}

fn await_successor(copy: &Copy) {
    let children = format!("/proc/{0}/task/{0}/children", copy.pid());
    let is_client = |pid: &str| {
        std::fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("client"))
    };
    eventually("it has started its successor", || {
        std::fs::read_to_string(&children).unwrap().split_whitespace().any(is_client)
    });
}

/// Has a script and a colleague each make a shape with one id, apart. The script hears that its own is renamed.
fn lose_id(script: &mut Copy, colleague: &mut Copy, shape: &str) -> String {
    let valve = |label| json!({"op": "create", "shape": shape, "kind": "valve", "label": label});
    script.ask(json!({"op": "offline"}), "offline");
    colleague.save(valve("theirs"));
    script.edit(valve("own"));
    script.ask(json!({"op": "online"}), "online");
    script.hear("renamed")["to"].as_str().unwrap().into()
}

#[test]
fn a_renamed_id_keeps_its_meaning_in_the_new_program() {
    let (programs, dir) = (Programs::new(), tempfile::tempdir().unwrap());
    let cluster = programs.old_cluster(&["--sites", "1", "--servers", "1"]);
    let options: [&[&str]; 2] = [&[], &["--dir", dir.path().to_str().unwrap()]];
    let mut scripts =
        options.map(|it| Copy::open_as(programs.install("desk", OLD), &cluster.path(), "a", it));
    let mut colleague = cluster.copy("a");
    for (n, script) in scripts.iter_mut().enumerate() {
        lose_id(script, &mut colleague, &format!("Heeded{n}"));
        script.sync();
        lose_id(script, &mut colleague, &format!("V{n}"));
    }
    ["a-1", "desk"].into_iter().for_each(|machine| _ = programs.install(machine, NEW));
    assert!(Process::start(&mut order(&cluster, &["upgrade"])).wait());
    for (n, script) in scripts.iter_mut().enumerate() {
        await_successor(script);
        assert_eq!(
            [format!("Heeded{n}.label"), format!("V{n}.label")].map(|it| script.get(&it)),
            ["theirs", "own"]
        );
        script.save(json!({"op": "delete", "shape": format!("V{n}")}));
        assert_eq!(script.sync().get(&format!("V{n}.label")), "theirs");
        assert!(!script.has_heard(|it| it["event"] == "renamed"));
    }
}

#[test]
fn the_new_program_saves_the_edits_that_are_under_way_and_answers_with_their_ids() {
    hand_over_unsaved_edits(false);
}

#[test]
fn it_also_answers_for_those_that_are_saved_while_it_starts() {
    hand_over_unsaved_edits(true);
}

fn hand_over_unsaved_edits(starts_late: bool) {
    let (programs, dir) = (Programs::new(), tempfile::tempdir().unwrap());
    let mut cluster = programs.old_cluster(&["--sites", "1"]);
    let options: [&[&str]; 2] =
        [&["--linger-ms", "200"], &["--linger-ms", "200", "--dir", dir.path().to_str().unwrap()]];
    let mut scripts =
        options.map(|it| Copy::open_as(programs.install("desk", OLD), &cluster.path(), "a", it));
    let moves = Vec::from_iter(scripts.iter_mut().enumerate().map(|(n, script)| {
        script.save_box(&format!("A{n}"), 0);
        script.ask(json!({"op": "offline"}), "offline");
        [(); 20].map(|()| script.edit(json!({"op": "move", "shapes": [format!("A{n}")], "dx": 1})))
    }));
    ["a-1", "a-2", "a-3", "desk"].into_iter().for_each(|machine| _ = programs.install(machine, NEW));
    assert!(Process::start(&mut order(&cluster, &["upgrade"])).wait());
    wait_for_level(&cluster, NEW);

    if starts_late {
        std::fs::write(programs.on("hold"), "").unwrap();
    }
    // The survivor tells of the level, and cannot save.
    ["a-2", "a-3"].into_iter().for_each(|it| cluster.kill(it));
    for script in &mut scripts {
        script.ask(json!({"op": "online"}), "online");
        await_successor(script);
    }
    ["a-2", "a-3"].into_iter().for_each(|it| cluster.restart(it));
    if starts_late {
        cluster.copy("a").sync();
        std::fs::remove_file(programs.on("hold")).unwrap();
    }
    for (n, (script, moves)) in scripts.iter_mut().zip(moves).enumerate() {
        moves.iter().for_each(|id| script.wait_until_saved(id));
        assert_eq!(script.sync().get(&format!("A{n}.x")), 20);
        assert!(!script.has_heard(|it| it["event"] == "saved"), "an edit is reported twice");
    }
}

#[test]
fn a_program_that_goes_on_for_0_5_0_does_not_guess_what_a_renamed_id_means() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (mut script, mut colleague) = (cluster.copy("a"), cluster.copy("a"));
    let own = lose_id(&mut script, &mut colleague, "V");
    script.sync();
    // As 0.5.0 does, this runs the program with the arguments that it has itself.
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(
        dir.path().join("client"),
        format!("'{}' client \"$@\"; exit\n", env!("CARGO_BIN_EXE_loft")),
    )
    .unwrap();
    let mut parent = Command::new("sh");
    parent.current_dir(dir.path());
    let mut script = Copy::open_as(parent, &cluster.path(), "a", &[]);
    let refusal = script.ask(json!({"op": "delete", "shape": "V"}), "refused");
    assert!(refusal["message"].as_str().unwrap().contains(&own), "{refusal}");
    assert_eq!([script.get("V.label"), script.get(&format!("'{own}'.label"))], [json!(null), json!("own")]);
    assert_eq!(script.sync().get("V.label"), "theirs");
}

#[test]
fn a_running_client_becomes_the_new_program_with_its_offline_edits() {
    let (programs, dir) = (Programs::new(), tempfile::tempdir().unwrap());
    let cluster = programs.old_cluster(&["--sites", "1", "--servers", "1"]);
    let options: [&[&str]; 2] = [&[], &["--dir", dir.path().to_str().unwrap()]];
    let mut copies = options.map(|it| Copy::open_as(programs.install("desk", OLD), &cluster.path(), "a", it));
    for (x, copy) in copies.iter_mut().enumerate() {
        copy.ask(json!({"op": "offline"}), "offline");
        copy.edit(json!({"op": "create", "shape": format!("A{x}"), "kind": "box", "x": x}));
    }
    ["a-1", "desk"].into_iter().for_each(|machine| _ = programs.install(machine, NEW));
    assert!(Process::start(&mut order(&cluster, &["upgrade"])).wait());
    for copy in &mut copies {
        copy.ask(json!({"op": "online"}), "online");
        await_successor(copy);
        copy.save_box(&format!("B{}", copy.pid()), 1);
        assert!(!copy.has_heard(|event| event["event"] == "ready"));
    }
    assert_converged(&mut copies);
    assert_eq!(["A0.x", "A1.x"].map(|it| copies[0].get(it)), [0, 1]);
}

#[test]
fn one_upgrade_covers_every_machine_and_layout() {
    for options in [&["--sites", "1"][..], &["--sites", "1", "--machines", "4"]] {
        let programs = Programs::new();
        let cluster = programs.old_cluster(options);
        assert!(
            Process::start(loft().args(["layout", "create", "hull", "--cluster"]).arg(cluster.path())).wait()
        );
        let (mut hull, mut made) = (Copy::open_with(&cluster.path(), "a", &["--layout", "hull"]), 0);
        cluster.file.known_machines().iter().for_each(|machine| _ = programs.install(&machine.name, NEW));
        let mut upgrade = Process::start(&mut order(&cluster, &["upgrade"]));
        eventually("the upgrade ends", || {
            made += 1;
            hull.save_box(&format!("S{made}"), made);
            upgrade.child.try_wait().unwrap().is_some()
        });
        assert!(upgrade.wait());
        wait_for_level(&cluster, NEW);
        eventually("the other layout has been raised too", || {
            let status = loft()
                .args(["status", "--json", "--layout", "hull", "--cluster"])
                .arg(cluster.path())
                .output();
            let status: serde_json::Value = serde_json::from_slice(&status.unwrap().stdout).unwrap();
            status["nodes"].as_array().unwrap().iter().all(|node| node["level"] == NEW)
        });
        assert_converged(&mut [hull, Copy::open_with(&cluster.path(), "a", &["--layout", "hull"])]);
    }
}

#[test]
fn an_upgrade_raises_the_layouts_that_rest_or_are_archived() {
    use crate::yard::rest::{status, wait_until_it_rests};
    let programs = Programs::new();
    let cluster = programs.old_cluster(&["--sites", "1", "--rest-after", "1s"]);
    let file = &cluster.path();
    for words in [["create", "hull"], ["create", "old"], ["archive", "old"]] {
        assert!(loft().arg("layout").args(words).arg("--cluster").arg(file).status().unwrap().success());
    }
    wait_until_it_rests(file);
    cluster.file.nodes.iter().for_each(|node| _ = programs.install(&node.name, NEW));
    let said = order(&cluster, &["upgrade"]).output().unwrap();
    assert!(said.status.success(), "{said:?}");
    assert!(String::from_utf8_lossy(&said.stdout).contains(&format!("old is at protocol level {NEW}")));
    let is_raised = || status(file)["nodes"].as_array().unwrap().iter().all(|it| it["level"] == NEW);
    eventually("all its servers have heard, though nobody has opened it", is_raised);
}

#[test]
fn a_machine_with_no_server_awake_does_not_restart_into_a_program_that_is_too_new() {
    let programs = Programs::new();
    let cluster = programs.old_cluster(&["--sites", "1", "--servers", "1", "--machines", "2"]);
    programs.install("a-2", NEW + 1);
    eventually("a-2 has refused for its level", || {
        let said = failure_of(loft().args(["cluster", "restart", "a-2", "--cluster"]).arg(cluster.path()));
        said.contains("nothing was restarted") && said.contains("upgrade through the releases between")
    });
}
