//! Machines that join, drain and die, and a directory that is out of reach.

use std::path::Path;

use loft_cluster::ClusterFile;
use loft_status::NodeStatus;
use rustix::process::Signal;
use serde_json::json;

use super::{api, assert_refused, command, copy, listed, run};
use crate::harness::{Api, Cluster, Copy, Process, assert_converged, eventually, free_address, signal};

fn is_used(file: &Path, machine: &str) -> bool {
    listed(file, "machines").iter().any(|machines| machines.as_array().unwrap().contains(&json!(machine)))
}

#[test]
fn servers_move_off_a_drained_machine_and_back_from_a_dead_one_while_people_edit() {
    let mut cluster = Cluster::start(&["--sites", "1", "--machines", "4"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    let (mut copies, mut count) = (["main", "hull"].map(|layout| copy(file, layout, "a")), 0);
    let mut edit_until = |what: &str, is_done: &mut dyn FnMut() -> bool| {
        eventually(what, || {
            count += 1;
            copies.iter_mut().for_each(|copy| copy.save_box(&format!("S{count}"), count));
            is_done()
        })
    };
    let machines = listed(file, "machines").remove(1);
    let [drained, dead] = [0, 1].map(|index| machines[index].as_str().unwrap());

    let mut drain = Process::start(&mut command(file, &format!("machine drain {drained}")));
    edit_until("the machine is drained", &mut || drain.child.try_wait().unwrap().is_some());
    assert!(drain.wait() && !is_used(file, drained));
    let folders = ["main", "hull"].map(|it| cluster.dir().join(format!("{drained}/layouts/{it}/{drained}")));
    eventually("its data has gone", || folders.iter().all(|it| !it.exists()));

    run(file, &format!("machine resume {drained}"));
    run(file, "machine replace-after 6s");
    cluster.kill(dead);
    edit_until("the dead machine's servers are replaced", &mut || !is_used(file, dead));
    run(file, "machine replace-after 2m");

    assert!(cluster.stop(Signal::TERM));
    cluster.reopen(&[]);
    for (layout, old) in ["main", "hull"].into_iter().zip(copies) {
        assert_converged(&mut [old, copy(file, layout, "a")]);
        assert_eq!(run(file, &format!("export --layout {layout}")).lines().count() as u64, count);
    }
}

#[test]
fn a_machine_that_its_cluster_file_no_longer_has_starts_where_it_was() {
    let mut cluster = Cluster::start(&["--sites", "1", "--machines", "4"]);
    let (file, old) = (&cluster.path(), &cluster.dir().join("old.json"));
    ClusterFile { machines: Vec::new(), ..cluster.file.clone() }.write(old).unwrap();
    run(file, "machine drain a-1");
    run(old, "cluster wait");
    assert!(ClusterFile::read(old).unwrap().known_machines().iter().all(|it| it.name != "a-1"));
    cluster.kill("a-1");
    for dir in ["a-1", "empty"] {
        let address = api(&cluster, "a-1", file, "main").address;
        eventually("its port is free", || std::net::TcpStream::connect(&address).is_err());
        let _machine = Process::start(&mut command(old, &format!("machine join --name a-1 --dir {dir}")));
        eventually("it listens where it did", || std::net::TcpStream::connect(&address).is_ok());
    }
}

#[test]
fn status_follows_the_servers_when_a_later_one_answers_at_each_address_of_its_file() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "2"]);
    let (file, old) = (&cluster.path(), &cluster.dir().join("old.json"));
    cluster.file.write(old).unwrap();
    for words in ["drain a-1", "resume a-1", "drain a-2", "resume a-2"] {
        run(file, &format!("machine {words}"));
    }
    eventually("the cluster is well", || command(old, "status").output().unwrap().status.success());
}

#[test]
fn with_the_directory_gone_a_restarted_machine_still_admits_users_and_saves() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "3"]);
    let (file, ann) = (&cluster.path(), &cluster.dir().join("ann.json"));
    run(file, "layout create hull");
    run(file, "user add ann --role editor --layout hull --out ann.json");
    assert_eq!(listed(file, "machines"), [json!(["a-1"]), json!(["a-2"])]);
    for machine in ["a-2", "a-3"] {
        let mirror = cluster.dir().join(machine).join("layouts/directory.json");
        eventually("the user is on disk", || {
            std::fs::read_to_string(&mirror).unwrap().contains("access/tokens")
        });
    }
    ["a-1", "a-2", "a-3"].into_iter().for_each(|machine| cluster.kill(machine));
    ["a-2", "a-3"].into_iter().for_each(|machine| super::restart(&mut cluster, machine));

    let elsewhere = api(&cluster, "a-3", ann, "hull");
    eventually("a machine with no server passes requests on", || elsewhere.text("shapes", None).0 == 200);
    let is_detour = |machine| api(&cluster, machine, ann, "hull").get("nodes")["is_detour"] == true;
    assert_eq!(["a-2", "a-3"].map(is_detour), [false, true]);
    copy(file, "hull", "a").save_box("A", 1);
    let mut roundabout = ClusterFile { machines: Vec::new(), ..elsewhere.file };
    roundabout.nodes[0].address = elsewhere.address;
    roundabout.write(ann).unwrap();
    let mut hull = Copy::open(ann, "a");
    hull.save_box("B", 2);
    assert_eq!(hull.sync().get("A.x"), 1);
    assert_eq!(listed(ann, "name"), ["hull"]);
}

#[test]
fn a_machine_joins_a_cluster_with_tls_and_takes_over_from_one_of_its_servers() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    assert!(cluster.stop(Signal::TERM));
    run(&cluster.dir().join("nodes.json"), "certificates spare=127.0.0.1");
    cluster.reopen(&[]);
    let file = &cluster.path();
    run(file, "layout create hull");
    let mut hull = copy(file, "hull", "a");
    hull.save_box("A", 1);
    let (address, _claim) = free_address();
    assert_refused(file, "machine drain a-1", "join one first");
    assert_refused(file, &format!("cluster replace a-1={address}"), "loft machine drain a-1");
    assert_refused(file, &format!("machine join b={address} --name a-2 --dir other"), "at site a");

    let _spare =
        Process::start(&mut command(file, &format!("machine join a={address} --name spare --dir spare")));
    eventually("it has joined", || run(file, "machine list").contains("spare"));
    run(file, "machine drain a-1");
    assert_eq!(listed(file, "machines"), [json!(["a-2", "a-3", "spare"]), json!(["a-2", "a-3", "spare"])]);
    cluster.kill("a-2");
    hull.save_box("B", 2);
    assert_eq!(copy(file, "hull", "a").sync().get("A.x"), 1);
}

#[test]
fn a_retired_servers_machine_goes_on_until_another_layouts_only_server_has_moved() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    let file = &cluster.path();
    run(file, "layout create hull --servers 1");
    copy(file, "hull", "a").save_box("A", 1);
    let (host, (address, _claim)) =
        (listed(file, "machines")[1][0].as_str().unwrap().to_owned(), free_address());
    let _spare =
        Process::start(&mut command(file, &format!("machine join a={address} --name spare --dir spare")));
    run(file, "machine replace-after 3s");
    cluster.kill(&host);
    eventually("its server of main is replaced", || {
        !listed(file, "machines")[0].as_array().unwrap().contains(&json!(host))
    });
    run(file, "machine replace-after 2m");
    let mut returned = Process::start(&mut command(file, &format!("serve --name {host} --dir {host}")));
    eventually("it has ended", || returned.child.try_wait().unwrap().is_some());
    assert_eq!(returned.child.wait().unwrap().code(), Some(loft_node::REMOVED.into()));
    assert!(!is_used(file, &host));
    assert_eq!(copy(file, "hull", "a").sync().get("A.x"), 1);
}

#[test]
fn a_folder_that_holds_another_layout_is_not_said_to_be_spent() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "4", "--machines", "4"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    let said = run(file, "cluster retire a-4");
    assert!(said.contains("has servers of hull") && !said.contains("can be deleted"), "{said}");
}

#[test]
fn no_machine_joins_under_the_name_of_one_that_runs() {
    let cluster = Cluster::start(&["--sites", "1", "--machines", "3"]);
    let (file, (address, _claim)) = (&cluster.path(), free_address());
    cluster.copy("a").save_box("A", 1);
    let joining = format!("machine join a={address} --name a-3 --dir twin");
    assert_refused(file, &joining, "a-3 is running at");
    assert!(!cluster.dir().join("twin/layouts/main").exists());

    signal(cluster.pid("a-3"), Signal::STOP);
    let _twin = Process::start(&mut command(file, &joining));
    eventually("it has joined", || cluster.dir().join("twin/layouts/main").exists());
    signal(cluster.pid("a-3"), Signal::CONT);
    eventually("the first has stopped", || cluster.log("a-3").contains("another machine has joined as a-3"));
}

#[test]
fn a_lost_disk_that_is_started_as_new_catches_up_like_any_other() {
    let mut cluster = Cluster::start(&["--sites", "2", "--servers", "1"]);
    let file = &cluster.path();
    cluster.copy("a").save_box("A", 1);
    cluster.copy("b").sync();
    cluster.kill("a-1");
    let mut start = command(file, "serve --name a-1 --dir empty --new");
    let log = cluster.dir().join("empty.log");
    let _server = Process::start(start.stderr(std::fs::File::create(&log).unwrap()));
    assert_eq!(cluster.copy("a").sync().get("A.x"), 1);
    let log = std::fs::read_to_string(log).unwrap();
    assert!(log.contains("--new is ignored") && !log.contains("Fresh"), "{log}");
}

#[test]
fn a_cut_off_site_opens_a_layout_and_the_directory_follows_when_it_is_abandoned() {
    let mut cluster = Cluster::start(&["--servers", "1", "--allow-faults"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    eventually("every layout is well", || command(file, "status --all").output().unwrap().status.success());
    cluster.cut(&[("a", "c"), ("c", "a"), ("b", "c"), ("c", "b")]);
    let only_c = &cluster.dir().join("c.json");
    ClusterFile { nodes: vec![cluster.node("c-1").clone()], ..cluster.file.clone() }.write(only_c).unwrap();
    copy(only_c, "hull", "c").save_box("A", 1);
    cluster.cut(&[]);
    let mut hull = copy(file, "hull", "a");
    assert_eq!(hull.sync().get("A.x"), 1);

    cluster.kill("c-1");
    let status = command(file, "status --all --no-digests").output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("hull: ") && status.status.code() == Some(4));
    let peers = ["a-1", "b-1"].map(|machine| api(&cluster, machine, file, "hull"));
    let has_noticed = |peer: &Api| {
        let server = serde_json::from_value::<NodeStatus>(peer.get("status")).unwrap().server.unwrap();
        !server.reaches(2) && server.arbiter.is_some_and(|seat| seat != 2)
    };
    eventually("the others have noticed", || peers.iter().all(has_noticed));
    run(file, "cluster abandon-site c --layout hull --yes");
    eventually("the directory has followed", || listed(file, "machines")[1] == json!(["a-1", "b-1"]));
    hull.sync();
    assert!(ClusterFile::read(file).unwrap() == cluster.file);
}

#[test]
fn an_open_copys_edits_do_not_pass_through_its_machines_own_process() {
    let cluster = Cluster::start(&["--sites", "1", "--machines", "1"]);
    let mut main = cluster.copy("a");
    main.save_box("A", 1);
    signal(cluster.pid("a-1"), Signal::STOP);
    main.save_box("B", 2);
    signal(cluster.pid("a-1"), Signal::CONT);
    assert_eq!(cluster.copy("a").sync().get("B.x"), 2);
}
