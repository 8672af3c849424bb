//! What version 0.1.0 wrote still opens whole. `tests/stored/make` made the samples, and they never change.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use super::{beside, json_of, offline, output_of, run};
use crate::harness::{Cluster, Copy, assert_converged, eventually, free_address};

/// Every copy's digest, without the client folder's edits.
const STATE: &str = "d0a39bd563b72334be5f88ac8ad028c823ebcefb212ee43dab25d984dd8c6985";
const STATE_WITH_UNSAVED: &str = "3406cac9ea39ae46630ef7eaaf7d46c1a86417aee23be6da5c0321310072ef11";
const REV_A: &str = "f51c71bc52300ab06bea64fb25ecbb2446ad3693cce23ea27b40c647bf778ce7";
/// Also that of the export.
const REV_B: &str = "bf70bed0fea98ec3581f85954bf287ed2a527159bc7d33bb48d6082050cf25f2";

fn sample(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/0.1.0").join(name)
}

fn copy_folder(name: &str, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in sample(name).read_dir().unwrap().map(Result::unwrap) {
        fs::write(to.join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
}

fn stored_cluster() -> Cluster {
    let (root, (address, _claim)) = (tempfile::tempdir().unwrap(), free_address());
    let dir = root.path().join("cluster");
    copy_folder("data", &dir.join("a-1"));
    let mut file = loft_cluster::ClusterFile::read(&sample("nodes.json")).unwrap();
    file.nodes[0].address = address;
    file.write(&dir.join("nodes.json")).unwrap();
    Cluster::start_in(root, &[])
}

fn assert_whole(cluster: &Cluster) {
    assert_eq!(assert_converged(&mut [cluster.copy("a")]), STATE);
    assert_eq!(run(cluster, "export"), fs::read_to_string(sample("main.jsonl")).unwrap());
    for (name, digest) in [("rev-A", REV_A), ("rev-B", REV_B)] {
        run(cluster, &format!("release export {name} -o {name}.jsonl"));
        output_of(offline(cluster, &format!("release verify {name}.jsonl --digest {digest}")));
    }
    assert!(run(cluster, "release show rev-A").contains("For the pipe shop"));
    assert!(run(cluster, "user list").contains("kari"));
    assert_eq!(json_of(cluster, "history Valve")["follows"][0]["user"], "kari");
    eventually("the history is whole", || json_of(cluster, "history Valve")["missing_batches"] == 0);
}

#[test]
fn a_stored_data_folder_opens_whole() {
    assert_whole(&stored_cluster());
}

#[test]
fn a_stored_backup_restores_whole() {
    assert_whole(&Cluster::start(&[
        "--sites",
        "1",
        "--restore",
        sample("main.loftbackup").to_str().unwrap(),
    ]));
}

#[test]
fn a_stored_export_imports_whole() {
    let cluster = Cluster::start(&["--sites", "1", "--import", sample("main.jsonl").to_str().unwrap()]);
    assert!(run(&cluster, "release create again").contains(REV_B));
}

#[test]
fn a_stored_client_folder_delivers_all_its_unsaved_edits() {
    let cluster = stored_cluster();
    let folder = beside(&cluster, "laptop");
    copy_folder("client", &folder);
    let laptop = Copy::open_with(&cluster.path(), "a", &["--dir", folder.to_str().unwrap()]);
    let mut copies = [laptop, cluster.copy("a")];
    assert_eq!(assert_converged(&mut copies), STATE_WITH_UNSAVED);
    assert_eq!(
        ["Pump.x", "Tank.x", "Tank.w"].map(|it| copies[1].get(it)),
        [json!(3000), json!(3750), json!(800)]
    );
}
