//! Driving the copy: frames and time in, actions and events out.

use loft_copy::{Action, Event, Held, Keep, Link, Memo, Store};
use loft_layout::Belated;
use serde_json::{Value as Json, json};
use wasm_bindgen::prelude::*;

use crate::{Host, Session, journal};

/// Something for the page to do.
#[wasm_bindgen(getter_with_clone)]
#[derive(Default)]
pub struct Task {
    /// `connect`, `send` or `close`; for the journal, `append` or `replace`; for the stored copy, `keep-` and the change.
    pub kind: String,
    /// The connection.
    pub link: f64,
    /// The index of the server to connect to.
    pub server: usize,
    /// The frame to send, or the entry to store. Empty if the journal is to be replaced with nothing.
    pub bytes: Vec<u8>,
    /// That of the copy to hold.
    pub name: String,
}

impl Task {
    pub(crate) fn hold(held: &Held) -> Self {
        Self { kind: "keep-hold".into(), bytes: held.encode(), name: held.name().into(), ..Self::default() }
    }
}

#[wasm_bindgen]
impl Session {
    /// Queues a frame from a server, or a bundle of them.
    pub fn receive(&mut self, now: f64, link: f64, message: &[u8]) {
        let (copy, now_us) = self.copy.at(now);
        loft_wire::unbundle(message).for_each(|frame| copy.handle_frame(now_us, Link(link as u64), frame));
    }

    /// Queues the end of a connection.
    pub fn closed(&mut self, link: f64, cause: &str) {
        self.copy.copy.handle_closed(Link(link as u64), cause);
    }

    /// Says that the last change to the journal has ended, and whether it is stored.
    pub fn stored(&mut self, is_durable: bool) {
        if is_durable { self.copy.copy.handle_stored() } else { self.copy.copy.handle_not_stored() }
    }

    /// Goes offline on purpose, or comes back.
    #[wasm_bindgen(js_name = setOnline)]
    pub fn set_online(&mut self, online: bool) {
        self.copy.copy.set_online(online);
    }

    /// Has it go offline as soon as the layout is open, with nothing sent.
    #[wasm_bindgen(js_name = openOffline)]
    pub fn open_offline(&mut self) {
        self.copy.copy.open_offline();
    }

    /// Takes the names of all nodes, by the page's indices.
    #[wasm_bindgen(js_name = nameNodes)]
    pub fn name_nodes(&mut self, names: Vec<String>) {
        self.copy.copy.name_nodes(names);
    }

    /// Chooses among these nodes from now on, by the page's indices.
    #[wasm_bindgen(js_name = setNodes)]
    pub fn set_nodes(&mut self, now: f64, relays: &[usize], servers: &[usize], far: &[usize]) {
        let (copy, now_us) = self.copy.at(now);
        copy.set_nodes(now_us, relays, servers, far);
    }

    /// Asks for a `synced` event with the id returned.
    pub fn sync(&mut self) -> f64 {
        self.copy.copy.sync() as f64
    }

    /// When to call `advance` at the latest.
    #[wasm_bindgen(js_name = nextTimer)]
    pub fn next_timer(&self) -> Option<f64> {
        self.copy.copy.next_timer().map(|time_us| time_us as f64 / 1000.0)
    }

    /// Merges and solves all that is queued, and returns the events for the page as a JSON list.
    pub fn advance(&mut self, now: f64) -> String {
        let (copy, now_us) = self.copy.at(now);
        copy.handle_timer(now_us);
        self.follow_branch();
        let mut events = self.branch_news();
        while let Some(event) = self.copy.copy.poll_event() {
            events.extend(self.translate(event));
        }
        let passed = self.copy.copy.passed().map_or((0, 0), |it| (it.edits.len(), it.rulings));
        let seen = postcard::to_stdvec(&(self.copy.copy.vector(), passed)).expect("a vector takes any bytes");
        if seen != self.seen {
            self.seen = seen;
            self.editor.layout_changed(self.copy.layout());
            events.push(json!({"type": "changed"}));
        }
        self.listing.is_stale |= !events.is_empty();
        events.extend(self.editor.survivor(&self.copy).map(|text| json!({"type": "survivor", "text": text})));
        events.extend(self.renew_inbox(now_us));
        Json::from(events).to_string()
    }

    /// Has own edits sent, without merging anything.
    pub fn send(&mut self, now: f64) {
        let (copy, now_us) = self.copy.at(now);
        copy.send(now_us);
    }

    /// The next thing for the page to do.
    #[wasm_bindgen(js_name = nextTask)]
    pub fn next_task(&mut self) -> Option<Task> {
        let task = |kind: &str, link: Link, bytes| Task {
            kind: kind.into(),
            link: link.0 as f64,
            bytes,
            ..Task::default()
        };
        Some(match self.copy.copy.poll_action()? {
            Action::Connect { link, server, hello } => Task { server, ..task("connect", link, hello.into()) },
            Action::Send { link, frame } => task("send", link, frame.into()),
            Action::Close { link } => task("close", link, Vec::new()),
            Action::Keep(Keep::Append(entries)) => task("keep-append", Link(0), entries.into()),
            Action::Keep(Keep::Replace(entries)) => task("keep-replace", Link(0), entries.into()),
            Action::Keep(Keep::Flush) => task("keep-flush", Link(0), Vec::new()),
            Action::Keep(Keep::Fold) => task("keep-fold", Link(0), Vec::new()),
            Action::Keep(Keep::Erase) => task("keep-erase", Link(0), Vec::new()),
            Action::Keep(Keep::Hold(held)) => Task::hold(&held),
            Action::Store(Store::Append(records)) => task("append", Link(0), journal::encode(&records)),
            Action::Store(Store::Replace(records)) if records.is_empty() => {
                task("replace", Link(0), Vec::new())
            }
            Action::Store(Store::Replace(records)) => task("replace", Link(0), journal::encode(&records)),
        })
    }

    /// Whether a server saves its edits though none feeds it.
    #[wasm_bindgen(js_name = isDepositing)]
    pub fn is_depositing(&self) -> bool {
        self.copy.copy.is_depositing()
    }

    fn translate(&mut self, event: Event) -> Option<Json> {
        let layout = self.copy.layout();
        Some(match event {
            Event::Ready | Event::Reloaded | Event::Patched => {
                self.editor.layout_reloaded(layout);
                self.copy.await_pause();
                json!({"type": if event == Event::Ready { "ready" } else { "changed" }})
            }
            Event::Verdict { verdict, own: true } => {
                self.editor.hear(&verdict);
                let rejection = verdict.rejection.filter(|it| !it.subject.is_tie())?;
                json!({"type": "freeze", "text": rejection.message() + "."})
            }
            Event::Breach { freeze } => {
                let breaches = self.copy.copy.layout().freeze_with(freeze)?.deletions();
                json!({"type": "freeze", "text": loft_layout::Breach::summary(&breaches)? + ". Your inbox can mend it."})
            }
            // A tab lists all that is open, so it need not remember what it has told.
            Event::Memo(memo @ (Memo::Writer(_) | Memo::Belated(_))) => {
                json!({"type": "memo", "memo": json!(memo).to_string()})
            }
            Event::Notice { report, .. } if report.keys.is_empty() => {
                json!({"type": "unkept", "text": crate::branch::mishap_in_words(&report)?})
            }
            Event::Synced { id } => json!({"type": "synced", "id": id}),
            Event::Belated { edits } => json!({"type": "belated", "text": Belated::message(edits)}),
            Event::Checked { matched: false } => json!({"type": "mismatch"}),
            Event::Connected { server } => json!({"type": "connected", "server": server}),
            Event::Disconnected { cause, permanent, .. } => {
                let is_unknown = loft_wire::revocation::may_be_another_cluster(&cause);
                json!({"type": "disconnected", "cause": cause, "permanent": permanent, "isUnknown": is_unknown})
            }
            Event::Shelved { branch, outcome: Ok(_) } => json!({"type": "shelved", "branch": branch?}),
            Event::Shelved { outcome: Err(refusal), .. } => {
                let text = format!(
                    "Some edits could not be sent, nor put on a branch: {refusal}. A reload tries again."
                );
                json!({"type": "unshelved", "text": text})
            }
            Event::SetAside { edits } => {
                json!({"type": "aside", "text": loft_copy::set_aside_message(edits)})
            }
            Event::OpensApart { stored_us } => {
                json!({"type": "apart", "storedMs": stored_us / 1000, "isAhead": self.copy.copy.opened_ahead()})
            }
            Event::Stranded => json!({"type": "stranded"}),
            Event::Fate { held, is_lost } => json!({"type": "fate", "name": held.name(), "isLost": is_lost}),
            Event::Outdated => json!({"type": "outdated"}),
            Event::Nodes(list) => {
                json!({"type": "nodes", "list": {"version": list.version, "ways": list.ways_in(&self.site)}})
            }
            Event::CutOff(cut_off) => json!({"type": "cutOff", "cutOff": cut_off}),
            _ => return None,
        })
    }
}
