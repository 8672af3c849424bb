//! What Prometheus needs of the directory: which nodes to scrape, and how the machines and placements stand.
//! A caller learns only of the layouts that it has a role on, and of their machines.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use loft_access::User;
use loft_api::Problem;
use loft_directory::{Directory, Layout, Life};
use prometheus::{GaugeVec, Opts, Registry};
use serde_json::{Value, json};

use super::{ListedMachine, file_of, guarded, planning};
use crate::process::Node;

struct Survey {
    directory: Directory,
    machines: Vec<ListedMachine>,
    /// The names of the layouts that have a server running.
    awake: BTreeSet<String>,
}

async fn survey(node: &Node, user: &User) -> Result<Survey, Problem> {
    let mut machines = planning::listed(node).await?.machines;
    let all = node.directory_in(&*node.latest_register().await?)?;
    let mut directory = Directory::clone(&all);
    let has_role = |id: &str| node.gate.role_on(user, &guarded(&all, id).scope).is_some();
    directory.layouts.retain(|id, layout| layout.life != Life::Deleted && has_role(id));
    let used = BTreeSet::from_iter(directory.layouts.values().flat_map(Layout::machines));
    machines.retain(|machine| used.contains(machine.name.as_str()));
    let awake = machines.iter().flat_map(|machine| machine.awake.clone()).collect();
    Ok(Survey { directory, machines, awake })
}

/// Prometheus's HTTP discovery: every node of each layout that is awake.
pub(super) async fn targets(State(node): State<Arc<Node>>, user: User) -> Result<Json<Value>, Problem> {
    let Survey { directory, awake, .. } = survey(&node, &user).await?;
    let mut targets = Vec::new();
    for (id, layout) in directory.layouts.iter().filter(|(_, layout)| awake.contains(layout.name())) {
        for node in
            file_of(&node.cluster, &directory, id).into_iter().flat_map(|file| file.without_missing().nodes)
        {
            let labels = json!({
                "__metrics_path__": format!("/layouts/{id}/metrics"),
                "layout": layout.name(),
                "instance": format!("{}/{}", layout.name(), node.name),
            });
            targets.push(json!({"targets": [node.address], "labels": labels}));
        }
    }
    Ok(Json(targets.into()))
}

pub(super) async fn metrics(State(node): State<Arc<Node>>, user: User) -> Result<Response, Problem> {
    let (Survey { directory, machines, awake }, registry) = (survey(&node, &user).await?, Registry::new());
    let gauges = |name: &str, labels: &[&str], help: &str| {
        let gauges = GaugeVec::new(Opts::new(name, help), labels).expect("the names are valid");
        registry.register(Box::new(gauges.clone())).expect("the names are distinct");
        gauges
    };
    let reports =
        gauges("loft_machine_reports", &["machine", "site"], "Whether the machine has reported lately.");
    let shares =
        gauges("loft_machine_used_ratio", &["machine", "resource"], "The share that its nodes take.");
    let silent = gauges(
        "loft_layout_silent_machines",
        &["layout"],
        "The layout's machines that do not report, if any.",
    );
    for ListedMachine { name, site, used, capacity, layouts, .. } in &machines {
        reports.with_label_values(&[name, site]).set(used.is_some().into());
        let Some((used, all)) = used.zip(*capacity) else {
            let shown = layouts
                .iter()
                .filter(|it| directory.find(it).is_some_and(|(_, layout)| layout.counts_on(name)));
            shown.for_each(|layout| silent.with_label_values(&[layout]).inc());
            continue;
        };
        for (resource, used, all) in
            [("memory", used.memory_mib, all.memory_mib), ("cores", used.millicores, all.millicores)]
        {
            shares.with_label_values(&[name, resource]).set(f64::from(used) / f64::from(all));
        }
    }
    let unchecked = gauges(
        "loft_layout_unchecked_servers",
        &["layout"],
        "Its resting servers whose folders may be lost.",
    );
    let missing = gauges(
        "loft_layout_missing_servers",
        &["layout"],
        "Its replaced servers that may alone have saved edits.",
    );
    for machine in &machines {
        for (gauges, layouts) in [(&unchecked, &machine.unchecked), (&missing, &machine.missing)] {
            let shown = layouts.iter().filter(|layout| directory.find(layout).is_some());
            shown.for_each(|layout| gauges.with_label_values(&[layout]).inc());
        }
    }
    let counts = gauges("loft_layouts", &["state"], "Layouts that are being created, awake or at rest.");
    let placing =
        gauges("loft_layout_placing", &["layout"], "1 while it is being created, or a server of it moves.");
    let crowded = gauges(
        "loft_layout_crowded_racks",
        &["layout", "site"],
        "The racks whose death would stop its sync, if any.",
    );
    for layout in directory.layouts.values() {
        for site in layout.placement().iter().flat_map(|it| &it.roster.sites) {
            crowded.with_label_values(&[layout.name(), site]).set(0.0);
        }
        for rack in directory.crowded_racks(layout) {
            crowded.with_label_values(&[layout.name(), &rack.site]).inc();
        }
        let state = match layout.placement() {
            None => "creating",
            Some(_) if awake.contains(layout.name()) => "awake",
            Some(_) => "resting",
        };
        counts.with_label_values(&[state]).inc();
        let is_placing = layout.placement().is_none_or(|it| it.roster.is_changing() || it.sites.is_some());
        placing.with_label_values(&[layout.name()]).set(is_placing.into());
        [&unchecked, &missing]
            .into_iter()
            .for_each(|counts| counts.with_label_values(&[layout.name()]).add(0.0));
    }
    Ok(crate::gauges::text(&registry.gather()))
}
