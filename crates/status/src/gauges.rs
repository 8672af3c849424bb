//! The page that Prometheus scrapes: a node's status as gauges, and then all that the process has counted.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use loft_cluster::{Node, Role};
use loft_server::LineStatus;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{Counter, CounterVec, Gauge, GaugeVec, Opts, TEXT_FORMAT, TextEncoder};

use crate::NodeStatus;

/// A node's page.
pub fn page(node: &Node, status: &NodeStatus) -> Response {
    let role = if node.role == Role::Server { "server" } else { "relay" };
    let labels = [("node", &*node.name), ("site", &node.site), ("role", role), ("version", &status.version)];
    let info = Opts::new("loft_node_info", "Always 1. The labels say which node this is.");
    let mut families = vec![
        gauge_with(labels.into_iter().fold(info, |info, (name, value)| info.const_label(name, value)), 1.0),
        gauge("loft_serving", "Whether the node takes copies and their edits.", status.problem.is_none()),
        gauge("loft_resting", "Whether the server rests, and has no process.", status.is_resting),
        gauge("loft_uptime_seconds", "How long the process has run.", status.uptime_s as f64),
        gauge(
            "loft_certificate_expiring",
            "Whether its certificate has under 14 days left.",
            status.certificate_days.is_some(),
        ),
        gauge(
            "loft_disk_ailing",
            "Whether its fsyncs take seconds, or its temporary folder is full or unusable.",
            !status.ailments.is_empty(),
        ),
        gauge(
            "loft_stuck_workers",
            "Workers that have been on one job for a minute.",
            status.stuck.len() as f64,
        ),
        gauge("process_resident_memory_bytes", "Resident memory.", status.memory_bytes as f64),
    ];
    let feed = status.server.as_ref().map(|server| (server.copies, server.latest_us));
    if let Some((copies, latest_us)) =
        feed.or(status.relay.as_ref().map(|relay| (relay.copies, relay.latest_us)))
    {
        families.extend([
            gauge("loft_copies", "Connections that are given the feed.", copies as f64),
            gauge(
                "loft_newest_edit_timestamp_seconds",
                "The time of the newest edit shown.",
                latest_us as f64 / 1e6,
            ),
        ]);
    }
    let at_rest = status.is_resting.then_some(!status.awaits_turn);
    if let Some(is_caught_up) = status.server.as_ref().map(|it| it.unfinished.is_none()).or(at_rest) {
        let help =
            "Whether it holds the layout, the register, the releases, the history and the stored past.";
        families.push(gauge("loft_caught_up", help, is_caught_up));
    }
    families.extend(status.server.iter().flat_map(of_server));
    families.extend(status.server.iter().flat_map(|server| of_lines(&node.site, &server.lines)));
    families.extend(prometheus::gather());
    text(&families)
}

/// Any metrics, as a page.
pub fn text(families: &[MetricFamily]) -> Response {
    let text = TextEncoder.encode_to_string(families).expect("every family has a name and a value");
    ([(CONTENT_TYPE, TEXT_FORMAT)], text).into_response()
}

fn of_server(server: &loft_server::Status) -> Vec<MetricFamily> {
    let unsettled_s = server.unsettled_us as f64 / 1e6;
    let overdue = Counter::new("loft_overdue_edits_total", "The cluster's edits that missed their cut.");
    let overdue = overdue.expect("the name is valid");
    overdue.inc_by(server.overdue as f64);
    vec![
        gauge(
            "loft_arbiter",
            "Whether this server is the arbiter.",
            server.role == loft_server::Role::Arbiter,
        ),
        gauge(
            "loft_settlement_waits",
            "Whether settlement waits for a site or a server.",
            server.awaits.is_some(),
        ),
        gauge("loft_over_budget", "Whether the data folder is past its disk budget.", server.over_budget),
        gauge(
            "loft_room_left_seconds",
            "While settlement waits, how long the disk has room for edits at their recent rate.",
            server.room_left_us.map_or(f64::INFINITY, |time_us| time_us as f64 / 1e6),
        ),
        gauge("loft_unseen_edits", "Edits that are saved, and not yet shown.", server.unseen_edits as f64),
        gauge(
            "loft_unseen_fullness",
            "How much of their room those take, up to 1.",
            server.unseen_percent() as f64 / 100.0,
        ),
        gauge("loft_damaged", "Whether its live layout differs from its settled one.", server.is_damaged),
        gauge("loft_peers", "Servers that this one is in touch with.", server.reachable.len() as f64),
        gauge(
            "loft_lag_batches",
            "What a peer has shown and this server has not.",
            server.lag_batches as f64,
        ),
        gauge("loft_unsettled_seconds", "How far settlement is behind the newest edit.", unsettled_s),
        gauge(
            "loft_in_doubt",
            "Whether a fork may have left its layout unlike the others'.",
            server.in_doubt,
        ),
        gauge("loft_disk_bytes", "The size of the log and the checkpoints.", server.disk_bytes as f64),
        overdue.collect().remove(0),
    ]
}

fn of_lines(from: &str, lines: &[LineStatus]) -> impl Iterator<Item = MetricFamily> + use<> {
    let options = |name, help| Opts::new(name, help).const_label("from", from);
    let gauges = |name, help, value: fn(&LineStatus) -> f64| {
        let gauges = GaugeVec::new(options(name, help), &["to"]).expect("the names are valid");
        lines.iter().for_each(|line| gauges.with_label_values(&[&line.to]).set(value(line)));
        gauges.collect()
    };
    let sent =
        CounterVec::new(options("loft_line_sent_bytes_total", "Live traffic, without headers."), &["to"]);
    let sent = sent.expect("the names are valid");
    lines.iter().for_each(|line| sent.with_label_values(&[&line.to]).inc_by(line.sent_bytes as f64));
    let families = [
        gauges("loft_line_full", "Whether the line makes this server send less.", |it| it.full.into()),
        gauges("loft_line_paths", "How many servers send each edit.", |it| it.paths as f64),
        gauges("loft_line_round_trip_seconds", "With empty queues.", |it| it.round_trip_us as f64 / 1e6),
        gauges("loft_line_queue_seconds", "The wait on the way out.", |it| it.queue_us as f64 / 1e6),
        gauges("loft_line_loss_ratio", "The share of packets lost for good.", |it| {
            it.loss_percent as f64 / 1e2
        }),
        gauges("loft_site_behind_seconds", "How far that site is behind this server.", |it| {
            it.behind_us as f64 / 1e6
        }),
        sent.collect(),
    ];
    families.into_iter().flatten().filter(|family| !family.get_metric().is_empty())
}

fn gauge(name: &str, help: &str, value: impl Into<f64>) -> MetricFamily {
    gauge_with(Opts::new(name, help), value.into())
}

fn gauge_with(options: Opts, value: f64) -> MetricFamily {
    let gauge = Gauge::with_opts(options).expect("the names are valid");
    gauge.set(value);
    gauge.collect().remove(0)
}
