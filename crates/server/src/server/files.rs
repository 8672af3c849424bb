//! The driver's side of [files](crate::files).

use super::Server;
use crate::files::{Agreement, Cabinet, FileKind, Finding, Mending, POINT_KEY};
use crate::message::Message;
use crate::{Lane, Worker, Write};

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

    /// The change that makes a point. It removes a key that is not there, so it leaves nothing in the register.
    pub fn point() -> Write {
        Write { key: POINT_KEY.into(), expected: None, value: None }
    }

    /// Takes what the driver has found at a point that [`Worker::watch_points`] showed it.
    pub fn handle_finding(&mut self, finding: Finding) {
        self.findings.add(finding);
    }

    /// What it knows to have been found at the points after so many rulings, by its roster. Each call asks its peers again.
    pub fn canvass(&mut self, rulings: u64) -> Agreement {
        let cx = &mut self.cx;
        cx.send_each(|_, _| true, &Message::AskFindings { rulings });
        let of =
            |server: usize| if server == cx.config.me { &self.findings } else { &cx.peers[server].findings };
        let all = cx
            .config
            .roster
            .present()
            .flat_map(|server| of(server).after(rulings).map(move |it| (server, it)));
        Agreement::of(&cx.config.roster, &Vec::from_iter(all))
    }
}
