//! Backing up every layout at once, and restoring them.

use std::path::Path;
use std::process::Command;

use serde_json::json;

use super::{assert_refused, command, copy, listed, run};
use crate::harness::{Cluster, eventually, free_address, loft};

const SMALL: [&str; 4] = ["--sites", "2", "--servers", "2"];
const ONE: [&str; 6] = ["--sites", "1", "--servers", "1", "--machines", "1"];
const TWO_SITES: [&str; 6] = ["--sites", "2", "--servers", "1", "--machines", "1"];

/// A new cluster, from a backup beside another's file.
fn restored_from(old: &Cluster, backup: &str, shape: &[&str]) -> Cluster {
    Cluster::start(&[shape, &["--restore", old.dir().join(backup).to_str().unwrap()]].concat())
}

fn verify(backup: &Path) -> Command {
    let mut command = loft();
    command.args(["backup", "verify"]).arg(backup);
    command
}

#[track_caller]
fn assert_ends(mut command: Command, status: i32, words: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.code() == Some(status) && said.contains(words), "{}: {said}", output.status);
}

#[test]
fn a_whole_cluster_comes_back_with_its_names_roles_releases_and_history() {
    let old = Cluster::start(&SMALL);
    let file = &old.path();
    old.copy("a").save_box("M", 1);
    run(file, "layout create hull");
    run(file, "layout create tug --sites b");
    run(file, "user add kari --role editor --layout hull --out kari.json");
    copy(&file.with_file_name("kari.json"), "hull", "a").save_box("H", 2);
    copy(file, "tug", "b").save_box("T", 3);
    run(file, "release create launched --layout hull");
    run(file, "layout rename hull aurora");
    run(file, "layout archive tug");
    assert_eq!(run(file, "backup create --all nightly"), "backed up 3 layouts\n");
    assert_refused(file, "backup restore nightly", "was not started from that backup");

    let folder = file.with_file_name("nightly");
    let new = Cluster::start(&[&SMALL[..], &["--restore", folder.to_str().unwrap()]].concat());
    let restored = &new.path();
    for field in ["names", "state", "sites"] {
        assert_eq!(listed(restored, field), listed(file, field));
    }
    for words in
        ["export", "export --layout hull", "export --layout tug", "release list --json --layout aurora"]
    {
        assert_eq!(run(restored, words), run(file, words), "{words}");
    }
    assert!(run(restored, "history H --layout aurora").contains("kari"));
    run(restored, "token create kari --out kari.json");
    let kari = &restored.with_file_name("kari.json");
    assert_eq!(listed(kari, "name"), ["aurora"]);
    copy(kari, "aurora", "b").save_box("later", 4);
    assert_eq!(
        run(restored, &format!("backup restore {}", folder.display())),
        "restored 0 layouts; 3 were there already, and are left as they are\n"
    );
    assert_eq!(copy(kari, "aurora", "a").sync().get("later.x"), 4);
    eventually("the machines have dropped the file", || {
        !new.folder("a-1").join("layouts/hull/.backup").exists()
    });
}

#[test]
fn one_layout_is_restored_beside_its_original_and_never_among_other_users() {
    let (cluster, other) = (Cluster::start(&SMALL), Cluster::start(&["--sites", "1", "--servers", "1"]));
    let file = &cluster.path();
    run(file, "user add kari --role editor --out kari.json");
    run(file, "user add ola --role viewer --out ola.json");
    cluster.copy("a").save_box("A", 1);
    run(file, "backup create monday");
    let monday = run(file, "export");
    cluster.copy("a").save_box("B", 2);
    run(file, "user remove kari");
    assert_refused(file, "backup restore monday", "there is a layout main already");
    run(file, "backup restore monday --as monday");
    assert_eq!(run(&file.with_file_name("ola.json"), "export --layout monday"), monday);
    assert_refused(&file.with_file_name("kari.json"), "export --layout monday", "has been removed");

    run(&other.path(), "user add nils --role editor --out nils.json");
    let words = format!("backup restore {} --as monday", file.with_file_name("monday").display());
    assert_refused(&other.path(), &words, "kari is not this cluster's");
    assert_eq!(listed(&other.path(), "name"), ["main"]);
}

#[test]
fn a_folder_that_is_used_again_never_mixes_its_runs_and_says_what_the_last_lacks() {
    let mut old = Cluster::start(&["--servers", "1", "--machines", "1"]);
    let (file, folder) = (&old.path(), old.dir().join("F"));
    run(file, "layout create hull --sites a");
    run(file, "layout create tug --sites c");
    let save = |x| ["main", "hull"].map(|it| copy(file, it, "a").save_box(&format!("S{x}"), x));
    let exports = |file: &Path| ["main", "hull"].map(|it| run(file, &format!("export --layout {it}")));
    save(1);
    let monday = exports(file);
    run(file, "backup create --all F");
    save(2);
    let tuesday = exports(file);
    old.kill("c-1");
    assert_ends(command(file, "backup create --all F"), 1, "lacks the layout tug");
    assert_ends(verify(&folder), 3, "main: WARNING   a site was out of reach");

    let new = restored_from(&old, "F", &ONE);
    assert_eq!(
        (exports(&new.path()), listed(&new.path(), "name")),
        (tuesday, vec![json!("main"), json!("hull")])
    );
    assert_ends(
        command(&new.path(), &format!("backup restore {}", folder.display())),
        3,
        "lacks the layout tug",
    );
    let words = format!("restore {} --name a-1 --dir planted", folder.display());
    assert_ends(command(&new.path(), &words), 3, "lacks the layout tug");

    let named = |start: &str| {
        let mut names = folder.read_dir().unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        folder.join(names.find(|name| name.starts_with(start)).unwrap()).display().to_string()
    };
    let words = format!("backup restore {} --as again", named("main.loftbackup."));
    assert_ends(command(&new.path(), &words), 3, "restored  as again");
    let list = std::fs::read(named("layouts.json.")).unwrap();
    serde_json::from_slice::<Vec<loft_status::ListedLayout>>(&list).expect("0.4.0 reads the list so");
    let earlier = restored_from(&old, &named("layouts.json."), &ONE);
    assert_eq!((exports(&earlier.path()), listed(&earlier.path(), "name").len()), (monday, 3));
}

#[test]
fn a_folder_says_that_it_may_lack_layouts_if_the_directory_was_out_of_reach() {
    let mut cluster = Cluster::start(&TWO_SITES);
    cluster.kill("b-1");
    let warning = "the newest layouts may be missing";
    assert_ends(command(&cluster.path(), "backup create --all F"), 3, warning);
    assert_ends(verify(&cluster.dir().join("F")), 3, warning);
}

#[test]
fn a_folder_says_that_it_lacks_a_layout_that_has_yet_to_open() {
    let cluster = Cluster::start(&ONE);
    let file = &cluster.path();
    let servers = json!({"sites": [], "is_usual": false});
    let begun = json!({"name": "hull", "servers": servers, "checksum": "0", "users": [], "generations": []});
    let connector = loft_link::Connector::new(&cluster.file).unwrap();
    let begin = connector.call(None, |node| node.root().post("restores").json(&begun));
    tokio::runtime::Runtime::new().unwrap().block_on(begin).unwrap();
    assert_ends(command(file, "backup create --all F"), 3, "lacks the layout hull");
    assert_ends(verify(&cluster.dir().join("F")), 3, "lacks the layout hull");
}

#[test]
fn a_restored_cluster_keeps_numbers_of_servers_and_the_names_of_deleted_layouts() {
    let shape = ["--sites", "1", "--servers", "1", "--machines", "3"];
    let old = Cluster::start(&shape);
    for words in
        ["create hull --servers 3", "create tug", "rename tug barge", "archive tug", "delete tug --yes"]
    {
        run(&old.path(), &format!("layout {words}"));
    }
    run(&old.path(), "backup create --all F");
    let new = restored_from(&old, "F", &shape);
    assert_eq!(listed(&new.path(), "machines"), listed(&old.path(), "machines"));
    for name in ["tug", "barge"] {
        assert_refused(&new.path(), &format!("layout create {name}"), "a deleted layout was called");
    }
    let small = restored_from(&old, "F/main.loftbackup", &ONE);
    let words = format!("backup restore {}", old.dir().join("F").display());
    assert_ends(command(&small.path(), &words), 0, "hull: servers   1 at a, where it had 3 at a");
}

#[test]
fn a_backup_without_a_site_has_the_layouts_that_have_no_majority_without_it() {
    let mut cluster = Cluster::start(&["--servers", "1", "--machines", "1"]);
    let file = &cluster.path();
    run(file, "layout create hull --sites a,c");
    copy(file, "hull", "a").save_box("A", 1);
    cluster.kill("c-1");
    assert_ends(command(file, "backup create --all F --without c"), 3, "backed up 2 layouts");
    assert_ends(verify(&cluster.dir().join("F")), 3, "hull: WARNING   a site was out of reach");
}

#[test]
fn a_second_restore_undoes_nothing_and_claims_nothing() {
    let old = Cluster::start(&ONE);
    for words in ["create hull", "rename hull hull-12", "archive hull", "rename main yard", "archive main"] {
        run(&old.path(), &format!("layout {words}"));
    }
    run(&old.path(), "backup create --all F");
    let (new, folder) = (restored_from(&old, "F", &ONE), old.dir().join("F"));
    let file = &new.path();
    assert_eq!(listed(file, "state"), ["archived"; 2]);
    for words in ["rename hull aurora", "unarchive hull", "rename main dock", "unarchive main"] {
        run(file, &format!("layout {words}"));
    }
    run(file, &format!("backup restore {}", folder.display()));
    assert_eq!([listed(file, "name"), listed(file, "state")], [["dock", "aurora"], ["open"; 2]]);
    let words = format!("backup restore {}/hull.loftbackup", folder.display());
    assert_refused(file, &words, "there is a layout hull already");
}

#[test]
fn a_restore_gives_back_no_role_that_has_been_withdrawn() {
    let cluster = Cluster::start(&ONE);
    let file = &cluster.path();
    let roles = |file: &Path, layout: &str| {
        let users = run(file, &format!("user list --layout {layout}"));
        let role =
            |name| users.lines().find(|it| it.trim_start().starts_with(name))?.split_whitespace().nth(1);
        ["ann", "ben", "ola", "kari"]
            .map(|it| role(it).filter(|it| ["editor", "viewer"].contains(it)).unwrap_or("").to_owned())
    };
    run(file, "layout create hull");
    for name in ["ann", "ben", "ola", "kari"] {
        run(file, &format!("user add {name} --role editor --layout hull"));
    }
    run(file, "backup create --all F");
    let new = restored_from(&cluster, "F/main.loftbackup", &ONE);
    for file in [file, &new.path()] {
        run(file, "user remove ola");
        run(file, "user add ola --role viewer");
    }
    run(file, "user role ann viewer --layout hull");
    run(file, "user remove ben --layout hull");
    assert_ends(command(file, "backup restore F/hull.loftbackup --as monday"), 0, "ben had the editor role");
    assert_eq!(roles(file, "monday"), ["viewer", "", "", "editor"]);
    run(file, "layout archive hull");
    run(file, "layout delete hull --yes");
    assert_ends(command(file, "backup restore F/hull.loftbackup --as back"), 0, "kari had the editor role");
    assert_eq!(roles(file, "back"), [""; 4]);
    let words = format!("backup restore {}", cluster.dir().join("F").display());
    assert_ends(command(&new.path(), &words), 0, "ola had the editor role");
    assert_eq!(roles(&new.path(), "hull"), ["editor", "editor", "", "editor"]);
}

#[test]
fn an_archived_layout_keeps_its_releases() {
    let cluster = Cluster::start(&ONE);
    let file = &cluster.path();
    run(file, "layout create hull");
    run(file, "release create as-built --layout hull");
    run(file, "layout archive hull");
    assert_refused(file, "release delete as-built --layout hull", "the layout is archived");
    run(file, "release export as-built --layout hull");
}

/// It was written twice. Before the second run site b went down, and `Late` was saved in both layouts.
#[test]
fn a_folder_from_0_4_0_restores_its_last_run() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.4.0/nightly");
    assert_ends(verify(folder.as_ref()), 3, "verified 2 layouts, of which 1 lack something");
    let new = Cluster::start(&["--sites", "1", "--servers", "1", "--machines", "3", "--restore", folder]);
    let file = &new.path();
    assert_eq!(listed(file, "names"), [json!(["main"]), json!(["hull", "aurora"])]);
    assert_eq!(listed(file, "machines")[1], json!(["a-1", "a-2", "a-3"]));
    for layout in ["main", "aurora"] {
        assert_eq!(["Early.x", "Late.x"].map(|it| copy(file, layout, "a").get(it)), [1, 1]);
    }
    assert!(run(file, "user list --layout aurora").contains("editor"));
}

#[test]
fn a_server_that_has_moved_since_a_change_of_nodes_takes_a_restore_and_a_restart() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (file, [(relay, _relay), (new, _new)]) = (&cluster.path(), [(); 2].map(|()| free_address()));
    run(file, "backup create ship");
    run(file, &format!("cluster add-relay a={relay}"));
    run(file, "cluster remove-relay a-r1");
    cluster.kill("a-1");
    for path in [file, &file.with_file_name("nodes.json")] {
        let text = std::fs::read_to_string(path).unwrap();
        std::fs::write(path, text.replace(&cluster.node("a-1").address, &new)).unwrap();
    }
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    run(file, "backup restore ship --as again");
    run(file, "cluster restart");
}

#[test]
fn a_damaged_file_in_a_folder_from_0_4_0_is_not_replaced_by_an_earlier_one() {
    let sample = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.4.0/nightly"));
    for (damaged, status, words) in [
        ("hull.loftbackup", 3, "lacks the layout hull"),
        ("main.loftbackup.20270109T090437Z", 1, "lacks the layout main"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        for file in sample.read_dir().unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        std::fs::write(folder.path().join(damaged), "LOFT").unwrap();
        assert_ends(verify(folder.path()), status, words);
    }
}

#[test]
fn a_restore_gives_the_file_again_to_a_site_whose_founders_have_lost_it() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--machines", "1"]);
    let file = &cluster.path();
    cluster.copy("a").save_box("A", 1);
    run(file, "backup create monday");
    // Its founder cannot make a data folder, so the layout does not open.
    let machine = cluster.file.machines.iter().find(|it| it.name == "b-1").unwrap();
    let folder = machine.dir.as_ref().unwrap().join("layouts/two");
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join(".draft"), "").unwrap();
    let mut restore = crate::harness::Process::start(&mut command(file, "backup restore monday --as two"));
    eventually("it has been given the file", || folder.join(".backup/file").exists());
    std::fs::remove_file(folder.join(".backup/file")).unwrap();
    eventually("it has been given it again", || folder.join(".backup/file").exists());
    std::fs::remove_file(folder.join(".draft")).unwrap();
    assert!(restore.wait());
    assert_eq!(copy(file, "two", "b").sync().get("A.x"), 1);
}
