//! The driver's side of [files](crate::files).

use super::Server;
use crate::files::{Agreement, Cabinet, FileKind, Finding, Mending, Point};
use crate::message::Message;
use crate::{Lane, Worker};

impl Server {
    /// Has it keep a cabinet mended, and serve its peers from that. Call it before the first poll, or it keeps no files.
    pub fn keep_files(&mut self, workers: &mut [Worker; Lane::ALL.len()], cabinet: impl Cabinet + 'static) {
        workers[Lane::Files as usize] = Worker::of_cabinet(Box::new(cabinet));
        self.files = [FileKind::Release, FileKind::History].map(|kind| (kind, Mending::new(kind))).into();
    }

    /// Asks its peers for a file at once. A [`Notice::Sought`](crate::Notice::Sought) follows, if it keeps files and goes on running.
    pub fn seek_file(&mut self, kind: FileKind, name: String) {
        self.files.entry(kind).and_modify(|it| it.seek(name));
    }

    /// Takes what the driver has found at a point that [`Worker::watch_points`] or [`Worker::watch_interims`] showed it.
    pub fn handle_finding(&mut self, point: Point, finding: Finding) {
        self.findings[point as usize].extend([finding]);
    }

    /// What it knows to have been found at the points after so many rulings, by its roster, for a release that does `without`
    /// some sites or none. Each call asks its peers again.
    pub fn canvass(&mut self, rulings: u64, without: &[String]) -> Agreement {
        let (cx, point) = (&mut self.cx, Point::without(without));
        let question = match point {
            Point::Settled => Message::AskFindings { rulings },
            Point::Interim => Message::AskInterims { rulings },
        };
        cx.send_each(|_, _| true, &question);
        let of =
            |server: usize| if server == cx.config.me { &self.findings } else { &cx.peers[server].findings };
        let found_by = |server| of(server)[point as usize].after(rulings).map(move |it| (server, it));
        Agreement::of(
            &cx.config.roster,
            without,
            &Vec::from_iter(cx.config.roster.present().flat_map(found_by)),
        )
    }

    pub(super) fn tell_findings(&mut self, peer: usize, point: Point, rulings: u64) {
        let findings = self.findings[point as usize].after(rulings).cloned().collect();
        let answer = match point {
            Point::Settled => Message::Findings(findings),
            Point::Interim => Message::Interims(findings),
        };
        self.cx.send(peer, answer);
    }
}
