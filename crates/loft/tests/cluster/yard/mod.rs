//! Many layouts on one cluster.

mod backups;
mod layouts;
mod machines;
mod moves;
mod racks;
mod relays;
pub mod rest;
mod revoking;
mod roles;
mod secrets;
mod shown;
mod watching;

use std::path::Path;
use std::process::Command;

use loft_cluster::ClusterFile;
use serde_json::Value;

use crate::harness::{Api, Cluster, Copy, eventually, failure_of, loft};

pub(crate) fn command(file: &Path, words: &str) -> Command {
    let mut command = loft();
    command.current_dir(file.parent().unwrap()).args(words.split(' ')).arg("--cluster").arg(file);
    command
}

/// Runs a command that must succeed, beside the cluster file, and gives its output.
#[track_caller]
pub(crate) fn run(file: &Path, words: &str) -> String {
    let output = command(file, words).output().unwrap();
    assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub(crate) fn assert_refused(file: &Path, words: &str, cause: &str) {
    let said = failure_of(&mut command(file, words));
    assert!(said.contains(cause), "{words}: {said}");
}

/// One field of each layout that a file's user is shown.
fn listed(file: &Path, field: &str) -> Vec<Value> {
    let list: Value = serde_json::from_str(&run(file, "layout list --json")).unwrap();
    list["layouts"].as_array().unwrap().iter().map(|layout| layout[field].clone()).collect()
}

/// Starts a machine again, and waits until it listens.
fn restart(cluster: &mut Cluster, machine: &str) {
    cluster.restart(machine);
    let address = api(cluster, machine, &cluster.path(), "main").address;
    eventually("the machine listens", || std::net::TcpStream::connect(&address).is_ok());
}

fn copy(file: &Path, layout: &str, site: &str) -> Copy {
    Copy::open_with(file, site, &["--layout", layout])
}

/// Requests for a layout at a machine, by a file's user.
fn api(cluster: &Cluster, machine: &str, file: &Path, layout: &str) -> Api {
    let address = cluster.file.known_machines().into_iter().find(|it| it.name == machine).unwrap().address;
    Api { address, file: ClusterFile { layout: layout.into(), ..ClusterFile::read(file).unwrap() } }
}
