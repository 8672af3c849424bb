//! Servers start from the same bytes, whichever programs they run. A register that has split even so is told, and repaired.

use std::path::Path;

use loft_cluster::ClusterFile;
use loft_directory::Seeding;
use loft_layout::Layout;
use loft_node::{create_seeded_folder, seed_of_backup, seed_of_release};
use loft_release::Vault;
use loft_release::backup::Backup;
use loft_server::Seed;
use serde_json::{Value, json};

use crate::harness::{Cluster, Copy, assert_converged, eventually};
use crate::levels::{NEW, OLD, Programs};
use crate::yard::{assert_refused, command, run};

/// The samples are what 0.6.0 made of that backup, and of its release. A founder at level 8 may have that program beside it.
#[test]
fn at_level_8_a_founder_works_out_the_very_bytes_that_0_6_0_does() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/seeds-0.6.0");
    let backup = Backup::open(&samples.join("main.loftbackup")).unwrap();
    let (_, release) = backup.files().next().unwrap().unwrap();
    let snapshot = loft_layout::without_posts(&release[..release.len() - Vault::CHECKSUM_BYTES]).unwrap();
    let seeds = [
        ("restored", seed_of_backup(&backup, &Seeding::Each)),
        ("sister", seed_of_release(&snapshot, true, &Seeding::Each)),
    ];
    let file = serde_json::from_str(r#"{"cluster":"c","layout":"main","secret":"s","nodes":[]}"#).unwrap();
    for (name, seed) in seeds {
        let dir = tempfile::tempdir().unwrap();
        create_seeded_folder(&seed.unwrap(), None, &file, "a-1", dir.path()).unwrap();
        for blob in ["live", "trailing"] {
            let paths = [dir.path().join(format!("blob.{blob}")), samples.join(format!("{name}.{blob}"))];
            let [own, theirs] = paths.map(|it| std::fs::read(it).unwrap());
            assert!(own == theirs, "{name}.{blob} differs: whatever changed it must wait for level 9");
        }
    }
}

/// A seed names its maker's level, so site b's founders work out another than site a's.
#[test]
fn founders_whose_programs_work_out_different_seeds_start_from_one() {
    let programs = Programs::new();
    let mut cluster = programs.cluster_at(NEW, &["--sites", "2", "--servers", "2"]);
    let file = &cluster.path();
    cluster.copy("a").save_box("A", 1);
    run(file, "release create rev-A");
    run(file, "backup create monday");
    for name in ["b-1", "b-2"] {
        programs.install(name, NEW + 1);
        cluster.kill(name);
        cluster.restart(name);
    }
    cluster.wait_until_healthy();
    run(file, "backup restore monday --as monday");
    run(file, "layout create sister --from main@rev-A");
    for layout in ["monday", "sister"] {
        let mut copies = ["a", "b"].map(|site| Copy::open_with(file, site, &["--layout", layout]));
        copies[0].save_box("B", 2);
        copies[1].save_box("C", 3);
        assert_converged(&mut copies);
        assert_eq!(["A.x", "B.x", "C.x"].map(|it| copies[1].get(it)), [1, 2, 3]);
        eventually("its digests are equal", || status(file, layout).1["digests"] == "equal");
    }
}

fn status(file: &Path, layout: &str) -> (Option<i32>, Value) {
    let output = command(file, &format!("status --json --layout {layout}")).output().unwrap();
    (output.status.code(), serde_json::from_slice(&output.stdout).unwrap())
}

/// Only site b's seed has the level. So writing that takes effect at a alone, and every later version differs.
fn split_cluster(programs: &Programs) -> Cluster {
    let mut cluster = programs.cluster_at(OLD, &["--sites", "2", "--servers", "1"]);
    let level = loft_server::Register::default().setting_level(loft_wire::Level(OLD));
    ["a-1", "b-1"].into_iter().for_each(|name| cluster.kill(name));
    for (name, level) in [("a-1", None), ("b-1", Some((level.key, level.value.unwrap())))] {
        let records = ["upgrade/hidden-values", "upgrade/open-ends"].map(|key| (key.into(), "true".into()));
        let seed =
            Seed::new(Some(7), 1, &Layout::new(), Default::default(), records.into_iter().chain(level));
        std::fs::remove_dir_all(cluster.folder(name)).unwrap();
        create_seeded_folder(&seed.unwrap(), None, &cluster.file, name, &cluster.folder(name)).unwrap();
        cluster.restart(name);
    }
    let has_level = |name| cluster.status_of(name)["level"] == OLD;
    eventually("both have a level", || has_level("a-1") && has_level("b-1"));
    cluster
}

#[test]
fn a_split_register_is_told_and_an_upgrade_repairs_it_with_every_release_and_removal() {
    let programs = Programs::new();
    let cluster = split_cluster(&programs);
    let (file, kari, ola) =
        (&cluster.path(), &cluster.dir().join("kari.json"), &cluster.dir().join("ola.json"));
    for user in ["kari", "ola"] {
        run(file, &format!("user add {user} --role editor --out {user}.json"));
    }
    // A user's change is made only where her record has the version that her server knows.
    cluster.copy("a").save_box("A", 1);
    for name in ["rev-A", "only-a"] {
        run(kari, &format!("release create {name} --site a"));
    }
    cluster.copy("b").sync().save(json!({"op": "set", "values": {"A.x": 2}}));
    for name in ["rev-A", "only-b"] {
        run(ola, &format!("release create {name} --site b"));
    }
    let exports = ["a", "b"].map(|site| run(file, &format!("release export rev-A --site {site}")));
    assert_ne!(exports[0], exports[1]);
    for (server, user) in [("a-1", "kari"), ("b-1", "ola")] {
        let only = cluster.dir().join("only.json");
        ClusterFile { nodes: vec![cluster.node(server).clone()], ..cluster.file.clone() }
            .write(&only)
            .unwrap();
        run(&only, &format!("user remove {user}"));
    }
    run(kari, "export --site b");

    let (code, told) = status(file, "main");
    assert_eq!((code, &told["register_sides"]), (Some(4), &json!([["a-1"], ["b-1"]])));
    assert_eq!(command(file, "backup create split").output().unwrap().status.code(), Some(3));

    for name in ["a-1", "b-1"] {
        programs.install(name, NEW);
    }
    run(file, "cluster upgrade");
    eventually("all is well", || status(file, "main").0 == Some(0));
    let (_, told) = status(file, "main");
    assert!(told["nodes"].as_array().unwrap().iter().all(|it| it["level"] == NEW), "{told}");
    let names = exports
        .each_ref()
        .map(|it| format!("rev-A.{:.8}", loft_release::digest_of_file(it.as_bytes()).unwrap()));
    assert!(
        names
            .iter()
            .map(|it| &it[..])
            .chain(["kari", "ola"])
            .all(|it| told["repair"].as_str().unwrap().contains(it)),
        "{told}"
    );
    for site in ["a", "b"] {
        let export = |name: &str| run(file, &format!("release export {name} --site {site}"));
        assert_eq!(names.each_ref().map(|it| export(it)), exports);
        assert_eq!(["only-a", "only-b"].map(export), exports);
        assert_refused(file, &format!("release export rev-A --site {site}"), &names[0]);
        assert_refused(file, &format!("release create rev-A --site {site}"), "never used twice");
        for user in [kari, ola] {
            assert_refused(user, &format!("export --site {site}"), "has been removed");
        }
    }
    assert!(run(file, "backup create whole").contains("4 releases"));
    run(file, "release delete only-a");
    for site in ["a", "b"] {
        eventually("it is deleted", || !run(file, &format!("release list --site {site}")).contains("only-a"));
    }
    eventually("all is still well", || status(file, "main").0 == Some(0));
}
