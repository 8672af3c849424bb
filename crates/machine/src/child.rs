//! One server, as a child process.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::Write;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use loft_cluster::{ClusterFile, Shortcut};
use loft_directory::Crowd;
use loft_node::REMOVED;
use loft_node::hosting::{Told, file_of};
use loft_roster::{Roster, Stage};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{ChildStderr, ChildStdin, ChildStdout, Command};
use tokio::sync::{Notify, watch};

use crate::Machine;
use crate::keeper::{make_folder, on_disk};
use crate::view::View;

const ENDING_PATIENCE: Duration = Duration::from_secs(10);

/// A child.
#[derive(Clone)]
pub struct Running {
    pub pid: u32,
    pub socket: String,
    pub shortcut: Option<Shortcut>,
    /// The one that it goes by.
    pub roster: Arc<Roster>,
    pub crowd: Crowd,
    /// Ends it, for taking too much [memory](super::memory).
    pub outgrown: Arc<Notify>,
}

/// Whether a child may come to rest.
pub enum Habit {
    Awake,
    Resting(Option<loft_node::Waking>),
}

/// Runs the server until it rests, or is no longer wanted. Any other end is an error.
///
/// A retired server is left to end by itself, since its peers know best when they can do without it.
pub async fn run(machine: &Machine, id: &str, server: &str, habit: Habit) -> Result<()> {
    let options = &machine.options;
    let current = |view: &View| file_of(&options.cluster, &view.directory, id);
    let Some(file) = current(&machine.view()) else { return Ok(()) };
    let (folder, written) = (machine.folder_of(id), ClusterFile { machines: Vec::new(), ..file.clone() });
    let (path, socket) = (folder.join("cluster.json"), format!("loft-{:032x}", rand::random::<u128>()));

    // It is this very program, even if a newer one has been installed under its name.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(loft_node::program()).arg("serve").arg("--cluster").arg(&path).args(["--name", server]);
    command
        .arg("--dir")
        .arg(machine.data_folder(id, server))
        .arg("--certificate")
        .arg(&options.certificates.own);
    command.args(["--restart-by-exit", "--behind", &socket]);
    if let Habit::Resting(waking) = habit {
        let rest_after = options.rest_after.unwrap_or(super::resting::DEFAULT_REST_AFTER);
        command.arg(format!("--rest-after={}ms", rest_after.as_millis()));
        command.args(waking.map(|it| format!("--bookmark={}", it.bookmark.0)));
        command.args(waking.filter(|it| it.is_called).map(|_| "--called"));
    }
    command.args(machine.unstarted.take(id).then_some("--first-start"));
    if let Some(bytes) = options.disk_budget_bytes {
        command.args(["--disk-budget-mb", &(bytes >> 20).to_string()]);
    }
    let is_relay = file.roster().index_of(server).is_none();
    if let Some(cuts) = options.cuts.as_ref().filter(|_| !is_relay) {
        command.arg("--cuts").arg(cuts);
    }
    on_disk(move || make_folder(&folder).and_then(|()| written.write(&path))).await?;
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .context("cannot start its server")?;
    let pid = child.id().expect("it has not been waited for");
    let outgrown = Arc::new(Notify::new());
    machine.children.send_modify(|all| {
        _ = all.insert(
            id.into(),
            Running {
                pid,
                socket,
                shortcut: file.shortcut,
                roster: file.roster().into(),
                crowd: Crowd::default(),
                outgrown: outgrown.clone(),
            },
        )
    });
    tokio::spawn(pass_on_log(id.into(), child.stderr.take().expect("it is piped")));
    let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("they are piped");

    let (mut views, mut is_stopping) = (machine.view.subscribe(), machine.is_stopping.subscribe());
    let outdated = async {
        loop {
            let Some(now) = current(&views.borrow_and_update()) else { return Ok(()) };
            if now.nodes.iter().all(|it| it.name != server) && now.roster().index_of(server).is_none() {
                tokio::time::sleep(loft_node::hosting::NOTICE).await;
                return Ok(());
            }
            if machine
                .servers_in(&now.roster(), |stage| stage != Stage::Retired)
                .iter()
                .any(|it| it != server)
            {
                return Ok(());
            }
            let has_moved = |new: &&loft_cluster::Node| {
                file.nodes.iter().any(|old| old.name == new.name && old.address != new.address)
            };
            if let Some(moved) = now.nodes.iter().find(has_moved) {
                return Err(anyhow!("{} has a new address", moved.name));
            }
            _ = views.changed().await;
        }
    };
    let outcome = tokio::select! {
        status = child.wait() => status.map_err(Into::into).and_then(|status| match status.code() == Some(REMOVED.into()) {
            true => Ok(()),
            false => Err(anyhow!("its server {server} has ended ({status})")),
        }),
        outcome = outdated => outcome,
        () = outgrown.notified() => Err(anyhow!("{server} was ended, as the largest on a machine that is out of memory")),
        _ = is_stopping.wait_for(|is_stopping| *is_stopping) => Ok(()),
        () = hear(machine, id, output) => Ok(()),
        never = keep_briefed(machine, id, input) => match never {},
    };
    _ = child.kill().await;
    machine.children.send_modify(|all| _ = all.remove(id));
    outcome
}

/// Waits for killed children, by layout. One that hangs in its disk may never end, and must not keep the other layouts stopped.
pub async fn until_ended<T>(mut children: watch::Receiver<BTreeMap<String, T>>) {
    _ = tokio::time::timeout(ENDING_PATIENCE, children.wait_for(BTreeMap::is_empty)).await;
    for id in children.borrow().keys() {
        tracing::warn!("the server of layout {id} has been killed, and has not ended; its disk may hang");
    }
}

async fn keep_briefed(machine: &Machine, id: &str, mut input: ChildStdin) -> Infallible {
    let mut views = machine.view.subscribe();
    loop {
        let view = machine.view();
        // A child that has closed its input has ended.
        _ = input.write_all(view.brief(id).unwrap_or_default().as_bytes()).await;
        _ = views.wait_for(|next| next.edition > view.edition).await;
    }
}

/// Returns if the child comes to rest.
async fn hear(machine: &Machine, id: &str, output: ChildStdout) {
    let mut lines = BufReader::new(output).lines();
    while let Ok(Some(line)) = lines.next_line().await
        && let Ok(told) = serde_json::from_str(&line)
    {
        let amend = |change: &dyn Fn(&mut Running)| {
            machine.children.send_modify(|all| change(all.get_mut(id).expect("it is running")))
        };
        match told {
            Told::Roster(roster) => {
                amend(&|child| child.roster = roster.clone());
                machine.note_awake(id);
                machine.report_now.notify_one();
            }
            Told::Crowd(crowd) => amend(&|child| {
                if crowd.nodes() > std::mem::replace(&mut child.crowd, crowd).nodes().max(1) {
                    machine.report_now.notify_one();
                }
            }),
            Told::Failed => machine.failures.note(id),
            Told::Rested(keepsake) => {
                machine.keepsakes().insert(id.into(), keepsake);
                machine.lay_to_rest(id);
                return tracing::info!("layout {id} has come to rest");
            }
        }
    }
    std::future::pending().await
}

/// Puts the child's lines in this process's log, each with the layout's id.
async fn pass_on_log(id: String, log: ChildStderr) {
    let mut lines = BufReader::new(log).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        let line = match line.strip_prefix('{') {
            Some(fields) => format!("{{\"layout\":\"{id}\",{fields}\n"),
            None => format!("[{id}] {line}\n"),
        };
        _ = std::io::stderr().write_all(line.as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_child_that_never_ends_does_not_keep_its_machine_from_stopping() {
        let children = watch::Sender::new(BTreeMap::from([("hull".to_owned(), ())]));
        tokio::time::timeout(Duration::from_secs(3600), until_ended(children.subscribe())).await.unwrap();
    }
}
