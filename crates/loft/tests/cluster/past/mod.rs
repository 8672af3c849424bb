//! Releases, history and backups, through the commands.

mod activity;
mod answers;
mod backups;
mod catching_up;
mod damage;
mod history;
mod plans;
mod problems;
mod real_ship;
mod releases;
mod restored_past;
mod stored;
mod stored_plant;
mod stored_shop;
mod without;

use std::path::PathBuf;
use std::process::Command;

use loft_cluster::ClusterFile;
use serde_json::Value;

use crate::harness::{Cluster, Copy, loft};

/// A command whose words are separated by spaces, run in the folder that holds the cluster's own.
fn offline(cluster: &Cluster, words: &str) -> Command {
    let mut command = loft();
    command.args(words.split(' ')).current_dir(beside(cluster, ""));
    command
}

fn command(cluster: &Cluster, words: &str) -> Command {
    offline(cluster, &format!("{words} --cluster cluster/cluster.json"))
}

fn beside(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.dir().with_file_name(name)
}

#[track_caller]
fn output_of(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn run(cluster: &Cluster, words: &str) -> String {
    output_of(command(cluster, words))
}

/// Runs a command that must say by its exit status that it left something out.
#[track_caller]
fn run_incomplete(cluster: &Cluster, words: &str) -> String {
    let output = command(cluster, words).output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn json_of(cluster: &Cluster, words: &str) -> Value {
    serde_json::from_str(&run(cluster, &format!("{words} --json"))).unwrap()
}

fn wipe(cluster: &mut Cluster, name: &str) {
    cluster.kill(name);
    std::fs::remove_dir_all(cluster.folder(name)).unwrap();
    cluster.restart(name);
}

/// A copy at the first site, signed in as a new editor.
fn copy_for(cluster: &Cluster, user: &str) -> Copy {
    run(cluster, &format!("user add {user} --role editor"));
    let path = beside(cluster, &format!("{user}.json"));
    let secret = run(cluster, &format!("token create {user}")).trim().into();
    ClusterFile { secret, ..cluster.file.clone() }.write(&path).unwrap();
    Copy::open(&path, "a")
}
