//! Telling the planner how this machine is, and whether it can reach the neighbours that have fallen silent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use loft_directory::{Life, Memo, Report};
use loft_link::reqwest::Method;
use loft_node::hosting::{Receipt, ask};
use loft_roster::{Node, Roster};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Machine;
use crate::usage::{Meter, capacity};
use crate::view::View;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub async fn keep_reporting(machine: Arc<Machine>) {
    machine.until_needed().await;
    let (mut meter, mut planner, mut views) = (Meter::default(), None, machine.view.subscribe());
    let (mut unreachable, mut memo, mut delivered) = (BTreeSet::new(), Memo::default(), Instant::now());
    let mut calls = JoinSet::new();
    let own_crowd = machine.resident.as_ref().map(|it| it.watch_crowd());
    let mut disk = super::troubles::DiskProbe::default();
    loop {
        let view = machine.view();
        let interval_ms = view.directory.report_interval_ms();
        unreachable = calls.try_join_next().map_or(unreachable, |it| it.expect("a panic ends the process"));
        if delivered.elapsed() > Duration::from_millis(loft_directory::Receipt::lasts_ms(interval_ms)) {
            (unreachable, memo) = Default::default();
        }
        let mut report = Report {
            unreachable: unreachable.clone(),
            memo: memo.clone(),
            ..draw_up(&machine, &view, &mut meter)
        };
        report.crowds.extend(own_crowd.as_ref().map(|it| (view.directory.first.clone(), *it.borrow())));
        report.has_disk_failed = disk.has_failed(machine.options.dir.clone()).await;
        report.crowds.retain(|_, crowd| crowd.copies > 0);
        let Some(receipt) = deliver(&machine, &report, &mut planner).await else {
            machine.is_out_of_touch.notify_one();
            sleep(RETRY_DELAY.max(Duration::from_millis(interval_ms / 10))).await;
            continue;
        };
        (memo, delivered) = (receipt.memo, Instant::now());
        let interval = Duration::from_millis(interval_ms);
        // They go on through early reports, of which a busy machine makes many.
        if calls.is_empty() {
            calls.spawn(missed(machine.clone(), receipt.suspects, interval * 3 / 4));
        }
        tokio::select! {
            () = sleep(interval) => {}
            () = machine.report_now.notified() => {}
            _ = views.wait_for(|view| view.directory.report_interval_ms() != interval_ms) => {}
        }
    }
}

fn draw_up(machine: &Machine, view: &View, meter: &mut Meter) -> Report {
    let own = machine.resident.as_ref().map(|_| (view.directory.first.clone(), std::process::id()));
    let children = machine.children.borrow().clone();
    let ahead = children.iter().filter(|(id, child)| view.directory.is_behind(id, &child.roster));
    let rosters = ahead.map(|(id, child)| (id.clone(), Roster::clone(&child.roster))).collect();
    let crowds = children.iter().map(|(id, child)| (id.clone(), child.crowd)).collect();
    let children = children.into_iter().map(|(id, child)| (id, child.pid));
    let founding = view.directory.layouts.iter().filter(|(_, it)| matches!(it.life, Life::Founding(..)));
    Report {
        rosters,
        crowds,
        failing: machine.failures.failing(),
        unchecked: machine.unchecked(),
        capacity: capacity(),
        servers: meter.read(children.chain(own)).into_iter().collect(),
        founded: founding.map(|(id, _)| id.clone()).filter(|id| machine.has_founded(id)).collect(),
        ..Report::default()
    }
}

/// Gives the receipt, unless no planner took the report. `planner` is where the last one was.
async fn deliver(
    machine: &Machine,
    report: &Report,
    planner: &mut Option<Node>,
) -> Option<loft_directory::Receipt> {
    let path = format!("/machines/{}/report", machine.name());
    let mut server = planner
        .take()
        .or_else(|| rand::seq::IteratorRandom::choose(machine.sources().into_iter(), &mut rand::rng()))?;
    for _ in 0..2 {
        if machine.is_cut_from(&server) {
            break;
        }
        let request =
            machine.connector.bare_request(Method::POST, &server.address, &path).timeout(CALL_TIMEOUT);
        match ask(&machine.options.cluster, request.json(report)).await.ok()? {
            Receipt::Elsewhere(arbiter) => server = arbiter,
            Receipt::Taken(receipt) => {
                *planner = Some(server);
                return Some(receipt);
            }
        }
    }
    None
}

async fn missed(machine: Arc<Machine>, suspects: BTreeSet<String>, patience: Duration) -> BTreeSet<String> {
    let (machine, view) = (&machine, &machine.view());
    let call = |name: String| async move { (!answers(machine, view, &name, patience).await).then_some(name) };
    join_all(suspects.into_iter().map(call)).await.into_iter().flatten().collect()
}

async fn answers(machine: &Machine, view: &View, name: &str, patience: Duration) -> bool {
    let Some(other) = view.directory.machines.get(name) else { return false };
    let other = Node { name: name.into(), site: other.site.clone(), address: other.address.clone() };
    let request = machine.connector.bare_request(Method::GET, &other.address, "/machine").timeout(patience);
    !machine.is_cut_from(&other)
        && ask::<String>(&machine.options.cluster, request).await.is_ok_and(|it| it == name)
}
