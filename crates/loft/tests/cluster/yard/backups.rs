//! Backing up every layout at once, and restoring them.

use super::{assert_refused, copy, listed, run};
use crate::harness::{Cluster, eventually};

const SMALL: [&str; 4] = ["--sites", "2", "--servers", "2"];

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
    assert_eq!(run(restored, &format!("backup restore {}", folder.display())), "restored 3 layouts\n");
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
