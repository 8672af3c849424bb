//! The reports in which servers tell each other, at intervals, what they have and what they are doing.

use loft_wire::StreamId;

use super::Server;
use crate::message::{Message, Report};
use crate::supply::send_stock;
use crate::workers::Condition;

/// About this many servers at other sites are sent each report, so that a server's work on reports does not
/// grow with the cluster.
const FAR_REPORTS: usize = 6;

impl Server {
    pub(super) fn report(&mut self) {
        let (whole, has_arbiter) = (self.whole().ok(), self.known_arbiter().is_some());
        let cx = &mut self.cx;
        let unlinked = cx.find_routes();
        let compact = |vector| cx.replica.ledger().compact(vector);
        let common = Report {
            run: cx.stream.run,
            standing: cx.standing,
            is_witness: cx.is_witness,
            is_hung: cx.cannot_log(),
            starts_heard: cx.starts_heard,
            has_arbiter,
            unlinked,
            hears_directly: false,
            edition: cx.edition(),
            sent_us: cx.now_us(),
            echo: None,
            wall_us: cx.now.wall_us,
            lead_us: self.clock.lead_us(cx),
            accepted: compact(cx.replica.accepted()),
            held: compact(cx.replica.held()),
            visible: compact(cx.replica.visible()),
            seen: None,
            met: Vec::new(),
            mark_us: self.marks.own_mark_us(cx),
            stuck: self.settlement.is_stuck(),
            lacks_past: cx.lacks_past,
            trailing_rulings: self.settlement.place().done.rulings,
            volume_room_bytes: self.shelf.volume_room_bytes(cx),
            auditing: self.audit.state(),
            whole,
            awaits_bulk: cx.awaits_bulk(false),
            copies: self.copies.load(),
            least_relayed: self.copies.least_relayed(),
        };
        self.reports_made += 1;
        let (near, far): (Vec<usize>, Vec<usize>) = cx.config.peers().partition(|&to| cx.config.is_near(to));
        let most_turns = cx.config.silence_us / 4 / cx.config.report_interval_us.max(1);
        let turns = (far.len() / FAR_REPORTS).min(most_turns as usize).max(1);
        for to in near.into_iter().chain(far.into_iter().skip(self.reports_made % turns).step_by(turns)) {
            cx.inform(to);
            let (peer, hears_directly) = (&cx.peers[to], cx.hears_directly(to));
            let echo = peer.run.map(|run| (run, peer.sent_us));
            let mut report = Box::new(Report { echo, hears_directly, ..common.clone() });
            if !peer.is_member() {
                report.seen = peer.seen_run.map(|run| (run, cx.replica.ledger().compact(&peer.seen)));
                report.met.extend(cx.config.is_near(to).then_some(&self.runs.met).into_iter().flatten());
            }
            let wants_stock = (peer.stuck || peer.lacks_past) && cx.reaches(to);
            cx.send(to, Message::Report(report));
            if wants_stock {
                send_stock(cx, to, self.settlement.on_offer());
            }
        }
    }

    pub(super) fn take_report(&mut self, from: usize, report: &Report, is_direct: bool) {
        let cx = &mut self.cx;
        let (run, now_us) = (cx.stream.run, cx.now_us());
        if cx.config.is_near(from) && cx.peers[from].run != Some(report.run) {
            cx.starts_heard += 1;
            self.runs.meet(cx, StreamId { server: from as u16, run: report.run });
        }
        cx.peers[from].take_report(report, run, cx.replica.ledger(), now_us);
        if is_direct {
            cx.peers[from].link.take_report(report, now_us);
        }
        cx.replica.learn_saved(&cx.peers[from].visible);
        if report.awaits_bulk {
            cx.note_awaiting(from);
        }
        if let (Some(join), Some((seen_run, seen))) = (&self.join, &report.seen)
            && !self.runs.has_made_up_for(*seen_run)
            && join.is_contradicted_by(cx, from, seen)
        {
            self.log.condition = Some(Condition::Contradicted);
        }
    }
}
