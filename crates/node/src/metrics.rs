//! Prometheus metrics. What happens is counted as it happens; how things stand is read at each scrape.

use std::sync::LazyLock;

use loft_server::{Action, Notice};
use loft_wire::ToServer;
use prometheus::{
    Gauge, HistogramVec, IntCounter, IntCounterVec, register_gauge, register_histogram_vec,
    register_int_counter, register_int_counter_vec,
};

const WORK_BUCKETS_S: [f64; 10] = [0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.1, 0.5, 2.5, 10.0];
const INCIDENTS: [&str; 8] =
    ["disk_failed", "forced_trim", "rebased", "merged", "became_arbiter", "audited", "mended", "forked"];

/// What this process has done.
pub static ACTIVITY: LazyLock<Activity> = LazyLock::new(|| Activity::new().expect("the names are distinct"));

pub struct Activity {
    pub work_seconds: HistogramVec,
    pub beat_seconds: Gauge,
    pub slow_copies: IntCounter,
    edits: IntCounter,
    pub feed_bytes: IntCounter,
    pub express_bytes: IntCounter,
    incidents: IntCounterVec,
}

impl Activity {
    fn new() -> prometheus::Result<Self> {
        let incidents =
            register_int_counter_vec!("loft_incidents_total", "Rare events, by kind.", &["kind"])?;
        // A series that first appears at 1 shows no increase.
        INCIDENTS.iter().for_each(|kind| incidents.with_label_values(&[kind]).reset());
        Ok(Self {
            work_seconds: register_histogram_vec!(
                "loft_work_seconds",
                "Time for one round of a worker's jobs. In the log lane, that is a write and its fsync.",
                &["lane"],
                WORK_BUCKETS_S.into()
            )?,
            beat_seconds: register_gauge!(
                "loft_beat_seconds",
                "How long it gathers edits for, because it is short of processor time."
            )?,
            slow_copies: register_int_counter!(
                "loft_slow_copies_total",
                "Connections closed for falling behind the feed."
            )?,
            edits: register_int_counter!("loft_edits_received_total", "Edits sent here by copies.")?,
            feed_bytes: register_int_counter!("loft_sent_to_copies_bytes_total", "Feed and snapshots sent.")?,
            express_bytes: register_int_counter!(
                "loft_sent_by_udp_bytes_total",
                "Edits and rulings sent to other sites by QUIC."
            )?,
            incidents,
        })
    }

    pub fn count_message(&self, message: &ToServer) {
        if let ToServer::Edits(edits) = message {
            self.edits.inc_by(edits.len() as u64);
        }
    }

    pub fn count_action(&self, action: &Action) {
        if let Action::ToCopy { frame, .. } = action {
            self.feed_bytes.inc_by(frame.len() as u64);
        } else if let Action::Notice(notice) = action
            && let Some(kind) = incident(notice)
        {
            self.incidents.with_label_values(&[kind]).inc();
        }
    }
}

/// The name by which metrics and logs know a notice, if it is one to keep count of.
pub fn incident(notice: &Notice) -> Option<&'static str> {
    let [disk_failed, forced_trim, rebased, merged, became_arbiter, audited, mended, forked] = INCIDENTS;
    Some(match notice {
        Notice::Failed(_) => disk_failed,
        Notice::Trimmed { forced: true } => forced_trim,
        Notice::Rebased => rebased,
        Notice::Merged(_) => merged,
        Notice::Arbiter(true) => became_arbiter,
        Notice::Audited { mended: false } => audited,
        Notice::Audited { mended: true } => mended,
        Notice::Forked(_) => forked,
        _ => return None,
    })
}
