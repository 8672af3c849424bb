//! Moves beyond replacing one server: a site that has lost its majority, seats that are used again, and other sites.

use loft_cluster::Located;
use loft_roster::{Roster, Stage};

use super::rest::wait_until_it_rests;
use super::{api, assert_refused, command, copy, restart, run};
use crate::harness::{Cluster, Copy, assert_converged, eventually};

/// Somebody who goes on editing the layout `hull`.
struct Editor {
    copy: Copy,
    count: u64,
}

impl Editor {
    fn at(cluster: &Cluster, site: &str) -> Self {
        Self { copy: copy(&cluster.path(), "hull", site), count: 0 }
    }

    fn until(&mut self, cluster: &Cluster, what: &str, is_done: impl Fn(&Roster) -> bool) {
        self.until_unsynced(cluster, what, is_done);
        self.copy.sync();
    }

    fn until_unsynced(&mut self, cluster: &Cluster, what: &str, is_done: impl Fn(&Roster) -> bool) {
        eventually(what, || {
            self.count += 1;
            self.copy.save_box(&format!("S{}", self.count), self.count);
            Some(roster(cluster)).is_some_and(|roster| !roster.is_changing() && is_done(&roster))
        });
    }

    fn assert_nothing_lost(self, cluster: &Cluster, site: &str, others: u64) {
        let file = &cluster.path();
        assert_converged(&mut [self.copy, copy(file, "hull", site)]);
        assert_eq!(run(file, "export --layout hull").lines().count() as u64, self.count + others);
        eventually("it is well", || command(file, "status --layout hull").output().unwrap().status.success());
    }
}

fn roster(cluster: &Cluster) -> Roster {
    let last = &cluster.file.machines.last().unwrap().name;
    // A refusal has the machine bring its mirror up to date.
    api(cluster, last, &cluster.path(), "none").text("placement", None);
    serde_json::from_value::<Located>(api(cluster, last, &cluster.path(), "hull").get("placement"))
        .unwrap()
        .roster
}

fn names(roster: &Roster, stage: Stage) -> Vec<String> {
    roster.seats.iter().filter(|seat| seat.stage == stage).map(|seat| seat.name.clone()).collect()
}

#[test]
fn two_dead_servers_of_one_site_are_replaced_and_retired_when_they_come_back() {
    let mut cluster =
        Cluster::start(&["--sites", "2", "--servers", "1", "--machines", "5", "--rest-after", "1s"]);
    let file = &cluster.path();
    run(file, "layout create hull --servers 3");
    run(file, "machine replace-after 6s");
    let (mut editor, dead) = (Editor::at(&cluster, "a"), &names(&roster(&cluster), Stage::Serving)[..2]);
    editor.until(&cluster, "it has an edit", |_| true);
    run(file, "release create first --layout hull");
    dead.iter().for_each(|machine| cluster.kill(machine));
    editor.until_unsynced(&cluster, "both are replaced", |roster| names(roster, Stage::Missing) == dead);
    eventually("status says what to do", || {
        let output = command(file, "status --all").output().unwrap();
        let cure = format!("loft machine write-off {}", dead[1]);
        !output.status.success() && String::from_utf8_lossy(&output.stdout).contains(&cure)
    });

    restart(&mut cluster, &dead[0]);
    editor.until_unsynced(&cluster, "one has handed over", |roster| roster.is_done_with(&dead[0]));
    assert_refused(file, &format!("machine drain {}", dead[1]), "may alone have saved edits of hull");
    assert_refused(file, &format!("machine write-off {}", dead[1]), "of hull, which this loses for good");
    assert!(roster(&cluster).is_missing(&dead[1]));
    run(file, &format!("machine write-off {} --yes", dead[1]));
    run(file, &format!("machine remove {}", dead[1]));
    run(file, "release create second --layout hull");
    editor.assert_nothing_lost(&cluster, "a", 0);
}

#[test]
fn an_edit_that_only_a_dead_site_had_saved_comes_back_with_its_disk() {
    lose_a_site_that_alone_has_an_edit(false);
}

#[test]
fn draining_its_machine_does_not_give_that_edit_up() {
    lose_a_site_that_alone_has_an_edit(true);
}

fn lose_a_site_that_alone_has_an_edit(is_drained: bool) {
    let mut cluster = Cluster::start(&["--servers", "1", "--machines", "3", "--allow-faults"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    run(file, "machine replace-after 6s");
    let (mut editor, mut lonely) = (Editor::at(&cluster, "b"), copy(file, "hull", "a"));
    let dead = names(&roster(&cluster), Stage::Serving).remove(0);
    editor.until(&cluster, "it has an edit", |_| true);
    cluster.cut(&[(&dead, "b"), (&dead, "c")]);
    eventually("it is cut off", || {
        api(&cluster, &dead, file, "hull").get("status")["server"]["reachable"] == serde_json::json!([])
    });
    lonely.save_box("Stranded", 7);
    drop(lonely);
    cluster.kill(&dead);
    cluster.cut(&[]);
    if is_drained {
        assert_refused(file, &format!("machine drain {dead}"), "may alone have saved edits");
    }
    editor.until_unsynced(&cluster, "it is replaced", |roster| roster.is_missing(&dead));
    editor.copy.ask(serde_json::json!({"op": "sync", "timeout_ms": 2000}), "timeout");
    copy(file, "hull", "a").save_box("Later", 8);

    restart(&mut cluster, &dead);
    editor.until(&cluster, "it has handed over", |roster| roster.is_done_with(&dead));
    assert_eq!(editor.copy.get("Stranded.x"), 7);
    editor.assert_nothing_lost(&cluster, "a", 2);
}

#[test]
fn a_layout_moves_to_and_fro_in_the_same_seats_and_then_to_other_sites() {
    let cluster = Cluster::start(&["--sites", "3", "--servers", "1", "--machines", "3"]);
    let file = &cluster.path();
    run(file, "layout create hull --sites a,b");
    let mut editor = Editor::at(&cluster, "a");
    for _ in 0..5 {
        let now = roster(&cluster);
        let server = &now.seats[now.set(0, Stage::is_old).next().unwrap()].name;
        run(file, &format!("machine drain {}", loft_roster::machine_of(server)));
        run(file, &format!("machine resume {}", loft_roster::machine_of(server)));
        editor.until(&cluster, "it has moved", |roster| roster.is_done_with(server));
    }
    assert_eq!(roster(&cluster).seats.len(), 5);

    run(file, "layout sites hull b,c");
    editor.until(&cluster, "it has left a for c", |roster| {
        roster.present().map(|it| roster.node(it).site).eq(["b", "c"])
    });
    editor.assert_nothing_lost(&cluster, "c", 0);
}

#[test]
fn a_resting_layout_is_rebuilt_and_rests_again() {
    let mut cluster =
        Cluster::start(&["--sites", "2", "--servers", "1", "--machines", "5", "--rest-after", "1s"]);
    let file = &cluster.path();
    run(file, "layout create hull --servers 3");
    run(file, "machine replace-after 6s");
    copy(file, "hull", "a").save_box("A", 1);
    wait_until_it_rests(file);
    let dead = &names(&roster(&cluster), Stage::Serving)[..2];
    dead.iter().for_each(|machine| cluster.kill(machine));
    wait_until_it_rests(file);
    assert_eq!(names(&roster(&cluster), Stage::Missing), dead);
    assert_eq!(copy(file, "hull", "a").get("A.x"), 1);
    wait_until_it_rests(file);
    assert_eq!(command(file, "status").output().unwrap().status.code(), Some(3));
    dead.iter().for_each(|machine| _ = run(file, &format!("machine write-off {machine} --yes")));
    assert_eq!(copy(file, "hull", "a").sync().get("A.x"), 1);

    restart(&mut cluster, &dead[0]);
    let aside = cluster.dir().join(format!("{0}/layouts/written.off/hull.{0}/identity", dead[0]));
    eventually("its folder is set aside", || aside.exists());
}

#[test]
fn a_server_that_cannot_start_is_moved() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "5"]);
    let file = &cluster.path();
    run(file, "layout create hull --servers 3");
    run(file, "machine replace-after 3s");
    let (mut editor, broken) = (Editor::at(&cluster, "a"), &names(&roster(&cluster), Stage::Serving)[0]);
    cluster.kill(broken);
    let folder = cluster.dir().join(format!("{broken}/layouts/hull/{broken}"));
    std::fs::rename(&folder, cluster.dir().join("aside")).unwrap();
    std::fs::write(folder, "not a folder").unwrap();
    restart(&mut cluster, broken);
    editor.until(&cluster, "it has moved", |roster| roster.is_done_with(broken));
    editor.assert_nothing_lost(&cluster, "a", 0);
}

#[test]
fn a_missing_server_on_an_empty_folder_is_not_waited_for_and_is_written_off_as_it_runs() {
    let mut cluster = Cluster::start(&["--servers", "1", "--machines", "3"]);
    let file = &cluster.path();
    run(file, "layout create hull");
    run(file, "machine replace-after 6s");
    let (mut editor, dead) = (Editor::at(&cluster, "b"), &names(&roster(&cluster), Stage::Serving)[0]);
    editor.until(&cluster, "it has an edit", |_| true);
    cluster.kill(dead);
    editor.until_unsynced(&cluster, "it is replaced", |roster| roster.is_missing(dead));
    run(file, "machine replace-after 2m");
    std::fs::remove_dir_all(cluster.dir().join(dead).join("layouts/hull")).unwrap();
    restart(&mut cluster, dead);
    eventually("it says what it lacks", || {
        api(&cluster, dead, file, "hull").text("status", None).1.contains("bring that back, or run")
    });
    assert_eq!(command(file, "cluster wait --layout hull").output().unwrap().status.code(), Some(3));
    run(file, &format!("machine write-off {dead} --yes"));
    editor.assert_nothing_lost(&cluster, "b", 0);
}
