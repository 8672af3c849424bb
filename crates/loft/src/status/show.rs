//! A survey as a table, and as JSON.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use comfy_table::{Table, presets};
use loft_cluster::{ClusterFile, Node};
use loft_status::NodeStatus;
use serde_json::{Value, json};

use super::health::{Digests, Health, Survey, is_serving};

const COLUMNS: [&str; 12] = [
    "node", "arbiter", "peers", "copies", "lag", "settled", "overdue", "reach", "memory", "disk", "digest",
    "state",
];

pub fn json(survey: &Survey) -> Value {
    json!({
        "healthy": survey.health() == Health::Healthy,
        "sites_not_saving": survey.sites_not_saving(),
        "digests": match survey.digests() {
            Digests::NotTaken => None,
            Digests::Equal => Some("equal"),
            Digests::Staggered => Some("staggered"),
            Digests::Different => Some("different"),
        },
        "full_lines": Vec::from_iter(survey.full_lines().iter().map(|([from, to], line)| {
            json!({"from": from, "to": to, "paths": line.paths, "behind_us": line.behind_us})
        })),
        "register_sides": survey.register_sides(),
        "repair": survey.repair(),
        "forks": survey.forks(),
        "lost_releases": survey.lost_releases(),
        "lost_history": survey.lost_history(),
        "nodes": Vec::from_iter(survey.nodes().map(|(node, answer)| node_json(survey, node, answer))),
    })
}

pub fn table(survey: &Survey) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(COLUMNS);
    table.add_rows(survey.nodes().map(|(node, answer)| row(survey, node, answer)));
    format!("{}\n\n{}", table.trim_fmt(), summary(survey).join(" "))
}

pub fn summary(survey: &Survey) -> Vec<String> {
    let well = survey.nodes().filter(|(node, answer)| survey.problem(node, answer).is_none()).count();
    let mut sentences = vec![format!("{well} of {} nodes are well.", survey.answers.len())];
    sentences.extend(
        survey
            .sites_not_saving()
            .iter()
            .map(|site| format!("No server at {site} can be seen to take edits.")),
    );
    let roster = survey.cluster.roster();
    sentences.extend(roster.missing().map(|seat| missing(&roster.seats[seat].name)));
    for ([from, to], line) in survey.full_lines() {
        let way = match line.paths {
            0 => "are fetched as it has room",
            1 => "take one path",
            2 => "take two paths",
            _ => "are sent less often",
        };
        let behind_s = line.behind_us as f64 / 1e6;
        sentences.push(format!(
            "The line from {from} to {to} is full: edits {way}, and {to} is {behind_s:.1} s behind."
        ));
    }
    sentences.extend(match survey.digests() {
        Digests::NotTaken => None,
        Digests::Equal => Some("The digests are equal.".into()),
        Digests::Staggered => Some("Some digests are from another ruling, and cannot be compared.".into()),
        Digests::Different => Some("THE DIGESTS DIFFER at one ruling.".into()),
    });
    let sides = Vec::from_iter(survey.register_sides().iter().map(|side| side.join(", ")));
    sentences.extend((!sides.is_empty()).then(|| {
        format!(
            "THE REGISTER HAS SPLIT: the releases, users or layouts at {} may not be those at {}. It is repaired once \
             `loft cluster upgrade` has raised the level, or else the arbiter's log says why not.",
            sides[0],
            sides[1..].join(", or at ")
        )
    }));
    sentences.extend(survey.has_rival_rosters().then(|| {
        "The servers go by different lists of servers: `--json` gives each one's `roster_digest`. Replace those whose \
         list is not the arbiter's."
            .into()
    }));
    sentences.extend(survey.repair().map(String::from));
    let servers = survey
        .answers
        .iter()
        .flatten()
        .filter(|status| status.settled_digest.is_some() && !status.is_resting);
    let unchecked = servers.filter(|status| status.live_layout.is_none()).count();
    sentences.extend((unchecked > 0).then(|| format!("{unchecked} live layouts could not be compared.")));
    let servers = survey.answers.iter().flatten().filter_map(|status| status.server.as_ref());
    for name in BTreeSet::from_iter(servers.filter_map(|server| server.reach_shortened_by.as_ref())) {
        sentences.push(format!("The small disk or budget of {name} shortens every server's reach."));
    }
    sentences.extend(survey.lost_releases().iter().map(|name| {
        format!(
            "No server has the snapshot of release {name}: only a backup may. Deleting the release ends this."
        )
    }));
    sentences.extend(Some(survey.lost_history()).filter(|&count| count > 0).map(|count| {
        format!(
            "No server has the history of {count} batches of edits. This ends when they pass the retention."
        )
    }));
    for (user, last) in BTreeMap::from_iter(survey.forks().iter().map(|fork| (&fork.user, fork))) {
        let (age, refusal) = (
            format!("{} min {} s", last.age_s / 60, last.age_s % 60),
            if last.refused { ", and its edits are refused" } else { "" },
        );
        sentences.push(format!(
            "A client of {user} sent different edits under one number {age} ago. That is mended{refusal}."
        ));
    }
    sentences
}

pub fn missing(server: &str) -> String {
    format!(
        "{server} has been replaced, and may alone have saved edits. Sync, exports and releases wait until it starts \
         again, or `loft machine write-off {}` gives those up.",
        loft_roster::machine_of(server)
    )
}

fn arbiter<'a>(cluster: &'a ClusterFile, status: &NodeStatus) -> Option<&'a str> {
    let seat = status.server.as_ref()?.arbiter?;
    match &cluster.roster {
        Some(roster) => Some(&roster.seats.get(seat)?.name),
        None => Some(&cluster.nodes.get(seat)?.name),
    }
}

fn node_json(survey: &Survey, node: &Node, answer: &Result<NodeStatus>) -> Value {
    let status = answer.as_ref().ok();
    json!({
        "name": node.name,
        "site": node.site,
        "role": node.role,
        "address": node.address,
        "serving": is_serving(answer),
        "resting": status.is_some_and(|status| status.is_resting),
        "problem": survey.problem(node, answer),
        "arbiter": status.and_then(|status| arbiter(survey.cluster, status)),
        "upstream": status.and_then(|status| survey.upstream(node, status)).map(|(server, _)| &server.name),
        "lag_batches": status.and_then(|status| survey.lag_batches(node, status)),
        "settled_digest": status.and_then(|status| status.settled_digest.as_ref()),
        "register": status.and_then(|status| status.register.as_ref()),
        "roster_digest": status.and_then(|status| status.roster_digest.as_ref()),
        "live_layout": status.and_then(|status| status.live_layout),
        "version": status.map(|status| &status.version),
        "program_level": status.and_then(|status| status.program_level),
        "level": status.and_then(|status| status.level),
        "pid": status.map(|status| status.pid),
        "uptime_s": status.map(|status| status.uptime_s),
        "layout_bytes": status.and_then(|status| status.layout_bytes),
        "memory_bytes": status.map(|status| status.memory_bytes),
        "server": status.and_then(|status| status.server.as_ref()),
        "relay": status.and_then(|status| status.relay.as_ref()),
    })
}

fn row(survey: &Survey, node: &Node, answer: &Result<NodeStatus>) -> [String; COLUMNS.len()] {
    let status = answer.as_ref().ok();
    let server = status.and_then(|status| status.server.as_ref());
    let relay = status.and_then(|status| status.relay.as_ref());
    let upstream = status.and_then(|status| survey.upstream(node, status));
    let mebibytes = |bytes: u64| format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20));
    let cells = [
        Some(node.name.clone()),
        status.and_then(|status| arbiter(survey.cluster, status)).map(String::from),
        server.map(|server| format!("{}/{}", server.reachable.len(), survey.cluster.servers().count() - 1)),
        server
            .map(|server| server.copies)
            .or(relay.map(|relay| relay.copies))
            .map(|copies| copies.to_string()),
        status.and_then(|status| survey.lag_batches(node, status)).map(|lag| lag.to_string()),
        server.map(|server| match server.unsettled_us {
            _ if server.settled => "all".into(),
            _ if server.settled_us == 0 => "none".into(),
            behind_us => format!("{:.1} s behind", behind_us as f64 / 1e6),
        }),
        server.map(|server| server.overdue.to_string()),
        server.map(|server| match server.reach_us.map(|reach_us| reach_us / 60_000_000) {
            None => "all".into(),
            Some(minutes) => format!("{} h {} min", minutes / 60, minutes % 60),
        }),
        status.map(|status| mebibytes(status.memory_bytes)),
        server.map(|server| mebibytes(server.disk_bytes)),
        status
            .and_then(|status| status.settled_digest.as_ref())
            .map(|it| format!("{:.8}@{}", it.digest, it.ruling)),
        survey
            .problem(node, answer)
            .or(upstream.map(|(server, _)| format!("relaying {}", server.name)))
            .or(Some(if status.is_some_and(|it| it.is_resting) { "resting" } else { "serving" }.into())),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".into()))
}
