//! The reports in which servers tell each other, at intervals, what they have and what they are doing.

use loft_wire::StreamId;

use super::Server;
use super::phase::Phase;
use super::tempo::Tempo;
use crate::line::Way;
use crate::message::{Message, Report};
use crate::refill::lacks_past;
use crate::workers::Condition;

/// About this many servers at other sites are sent each report, so that a server's work on reports does not
/// grow with the cluster.
const FAR_REPORTS: usize = 6;

impl Server {
    pub(super) fn report_if_due(&mut self) {
        let (cx, interval_us) = (&self.cx, self.tempo.report_interval_us(&self.cx.config));
        let (near, far): (Vec<usize>, Vec<usize>) = cx.config.peers().partition(|&to| cx.config.is_near(to));
        if self.reported_us.is_some_and(|at_us| cx.since(at_us) < interval_us) {
            if cx.since(self.reported_near_us) >= self.tempo.near_interval_us(&cx.config) {
                self.reported_near_us = cx.now_us();
                self.report(near);
            }
            return;
        }
        (self.reported_us, self.reported_near_us) = (Some(cx.now_us()), cx.now_us());
        self.reports_made += 1;
        let most_turns = cx.config.silence_us / 4 / interval_us.max(1);
        let turns = (far.len() / FAR_REPORTS).min(most_turns as usize).max(1);
        self.report(near.into_iter().chain(far.into_iter().skip(self.reports_made % turns).step_by(turns)));
    }

    /// One that is alert itself does not answer, so no answer is answered.
    pub(super) fn answer_reports(&mut self) {
        let askers = std::mem::take(&mut self.askers);
        if !askers.is_empty() && self.tempo != Tempo::Alert {
            self.report(askers);
        }
    }

    fn report(&mut self, receivers: impl IntoIterator<Item = usize>) {
        let receivers =
            Vec::from_iter(receivers.into_iter().filter_map(|to| Some((to, self.cx.allow_report(to)?))));
        if receivers.is_empty() {
            return;
        }
        let (whole, has_arbiter) = (self.whole().ok(), self.known_arbiter().is_some());
        let is_drowsy = self.is_drowsy();
        let cx = &mut self.cx;
        let unlinked = cx.find_routes();
        let compact = |vector| cx.replica.ledger().compact(vector);
        let common = Report {
            run: cx.stream.run,
            standing: cx.standing,
            is_witness: cx.is_witness || self.phase.has_forgotten_nothing(),
            is_hung: cx.cannot_log(),
            starts_heard: cx.starts_heard,
            has_arbiter,
            is_drowsy,
            is_alert: self.tempo == Tempo::Alert,
            unlinked,
            hears_directly: false,
            lateness_us: 0,
            degrees: Vec::new(),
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
            // An answer may go out between a patch and the next tick.
            lacks_past: lacks_past(cx, &self.shelf.trailing),
            is_starved: cx.starved_us.is_some_and(|at_us| cx.since(at_us) < 2 * cx.config.request_timeout_us),
            trailing_rulings: self.settlement.place().done.rulings,
            volume_room_bytes: self.shelf.volume_room_bytes(cx),
            auditing: self.audit.state(),
            whole,
            claims: cx.claims(),
            copies: self.copies.load(),
            least_relayed: self.copies.least_relayed(),
        };
        let holds_up_hand_over = common.lacks_past && cx.panel().voters != cx.config.roster.voters();
        for (to, way) in receivers {
            cx.inform(to);
            let (peer, hears_directly) = (&cx.peers[to], cx.hears_directly(to));
            let echo = peer.run.map(|run| (run, peer.sent_us));
            let mut report = Box::new(Report {
                echo,
                hears_directly,
                lateness_us: cx.lateness_us(to).min(cx.config.silence_us) as u32,
                ..common.clone()
            });
            if cx.config.is_near(to) {
                report.degrees = cx.degrees();
            }
            if !peer.is_member() {
                report.seen = peer.seen_run.map(|run| (run, cx.replica.ledger().compact(&peer.seen)));
                report.met.extend(cx.config.is_near(to).then_some(&self.runs.met).into_iter().flatten());
            }
            if let Way::Direct = way {
                cx.send_directly(to, Message::Report(report));
                continue;
            }
            let wants_stock = (peer.stuck || peer.lacks_past || peer.is_starved) && cx.reaches(to);
            cx.send(to, Message::Report(report));
            if wants_stock {
                cx.send_stock(to, self.settlement.on_offer());
            }
            if holds_up_hand_over {
                cx.send(to, Message::Spared { run: cx.stream.run, rulings: cx.spared });
            }
        }
    }

    pub(super) fn take_report(&mut self, from: usize, report: &Report, is_direct: bool) {
        let cx = &mut self.cx;
        let (run, now_us, stage) = (cx.stream.run, cx.now_us(), cx.stage(from));
        if cx.config.is_near(from) && cx.peers[from].run != Some(report.run) {
            cx.starts_heard += 1;
            self.runs.meet(cx, StreamId { server: from as u16, run: report.run });
        }
        if cx.peers[from].run.is_some_and(|known| known != report.run) {
            cx.transfers.forget(from);
        }
        cx.peers[from].take_report(report, stage, run, cx.replica.ledger(), now_us);
        if is_direct {
            cx.peers[from].link.take_report(report, now_us);
        }
        cx.replica.learn_saved(&cx.peers[from].visible);
        if report.is_alert && !self.askers.contains(&from) {
            self.askers.push(from);
        }
        if let (Phase::CatchingUp(join), Some((seen_run, seen))) = (&mut self.phase, &report.seen)
            && !self.runs.has_made_up_for(*seen_run)
            && join.is_contradicted_by(cx, from, seen)
        {
            self.log.condition = Some(Condition::Contradicted);
        }
    }
}
