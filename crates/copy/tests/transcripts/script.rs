//! A copy in virtual time, a layout that stands for the servers', and the transcript.
//!
//! Servers are called A, B, C and writers w, x, y, z in the order that the copy first names them.

use bytes::Bytes;
use loft_authoring::Authoring;
use loft_copy::{
    Action, Config, Event, Keep, Link, LocalCopy, Matter, Memo, Owner, Record, Report, Store, StoredCopy,
};
use loft_layout::{Edit, Layout, Ruling, Value, Writer};
use loft_wire::{Decoder, FeedItem, Hello, Last, StreamId, ToCopy, ToServer, Vector};

use crate::settlement::Settlement;

pub const STREAM: StreamId = StreamId { server: 0, run: 1 };
pub const HOUR_US: u64 = 3_600_000_000;

pub struct Script {
    pub copy: LocalCopy,
    pub saved: Layout,
    /// What the copy has given out for later ones.
    pub memos: Vec<Memo>,
    /// Whether a run that resumes insists on their edits, and a snapshot leaves the sides that it lacks, as in a browser.
    pub insists: bool,
    /// Whether a run that resumes holds what it would drop.
    pub holds: bool,
    pub held: Vec<loft_copy::Held>,
    /// The latest notice.
    pub report: Option<Report>,
    pub vector: Vector,
    /// The one that its batches are in.
    pub stream: StreamId,
    pub journal: Vec<Record>,
    /// Those of the stored copy.
    pub pieces: Vec<Bytes>,
    pub hello: Option<Hello>,
    pub now_us: u64,
    /// The servers' time when the copy's clock read 0.
    pub epoch_us: u64,
    /// Edits sent on this connection, and not yet saved.
    pub sent: Vec<Bytes>,
    /// The node that the copy last dialled.
    pub node: usize,
    pub settlement: Settlement,
    /// Otherwise a depositor's hello has no answer, and is not in the transcript.
    pub takes_deposits: bool,
    link: Link,
    decoder: Decoder,
    servers: Vec<usize>,
    writers: Vec<u64>,
    transcript: Vec<String>,
    /// The prints of each writer's saved edits, as a server keeps them.
    prints: loft_wire::Writers,
}

impl Script {
    /// A copy that has just dialled, of a layout with boxes A and B.
    pub fn dialling(configure: impl FnOnce(&mut Config)) -> Script {
        let mut config = Config { has_second: false, ..Config::new("main", "secret", 3, 1) };
        configure(&mut config);
        let mut script = Script {
            copy: LocalCopy::new(config, Vec::new(), 0).unwrap(),
            saved: Layout::new(),
            memos: Vec::new(),
            insists: false,
            holds: false,
            held: Vec::new(),
            report: None,
            settlement: Settlement::default(),
            vector: Vector::default(),
            stream: STREAM,
            journal: Vec::new(),
            pieces: Vec::new(),
            hello: None,
            now_us: 0,
            epoch_us: 1000 * HOUR_US,
            sent: Vec::new(),
            node: 0,
            takes_deposits: false,
            link: Link(0),
            decoder: Decoder::default(),
            servers: Vec::new(),
            writers: Vec::new(),
            transcript: Vec::new(),
            prints: Default::default(),
        };
        script.colleague(
            r#"{"op":"batch","edits":[{"op":"create","shape":"A","kind":"box"},{"op":"create","shape":"B","kind":"box"}]}"#,
        );
        script.advance();
        script
    }

    /// The same, once it is ready.
    pub fn open(configure: impl FnOnce(&mut Config)) -> Script {
        let mut script = Script::dialling(configure);
        script.serve();
        script.expect(&["dial A for w, wanting a snapshot", "ready", "connected"]);
        script
    }

    /// Replaces the copy with a new run that starts from the journal.
    pub fn restart(&mut self, seed: u64) {
        self.restart_shelving(seed, false);
    }

    pub fn restart_shelving(&mut self, seed: u64, shelves: bool) {
        let config =
            Config { journal: true, has_second: false, shelves, ..Config::new("main", "secret", 3, seed) };
        self.copy = LocalCopy::new(config, self.journal.clone(), self.now_us).unwrap();
        self.servers.clear();
        self.advance();
    }

    /// The same, with the stored copy of a cluster.
    pub fn resume(&mut self, cluster: &str, seed: u64) {
        let config = Config { journal: true, has_second: false, ..Config::new("main", "secret", 3, seed) };
        let owner = Owner::new(cluster, "main", "secret");
        let stored = StoredCopy::read(owner, &self.pieces);
        self.copy = LocalCopy::resume(config, self.journal.clone(), (owner, stored), self.now_us).unwrap();
        if self.holds {
            self.copy.hold(self.held.clone(), Vec::new());
            self.copy.hold_sides();
        }
        if self.insists {
            self.copy.insist_on(&self.memos);
        }
        self.servers.clear();
        self.transcript.clear();
        self.advance();
    }

    /// Does as a driver does with [`Keep::Replace`].
    pub fn replace_stored(&mut self, entries: Bytes) {
        let older = StoredCopy::read(Owner::new("yard", "main", "secret"), &self.pieces);
        let left = older.map(|it| if self.insists { it.sides_beside(&entries) } else { it.remnant() });
        self.pieces = vec![[left.unwrap_or_default(), entries].concat().into()];
    }

    /// A new run, once it is open and has recalled the earlier runs.
    pub fn reopen(&mut self, seed: u64) {
        self.restart(seed);
        self.serve();
        self.recall();
    }

    pub fn recall(&mut self) {
        self.copy.recall(&self.memos);
        self.advance();
    }

    #[track_caller]
    pub fn expect(&mut self, lines: &[&str]) {
        assert_eq!(std::mem::take(&mut self.transcript), lines);
    }

    pub fn take_transcript(&mut self) -> Vec<String> {
        std::mem::take(&mut self.transcript)
    }

    pub fn mm(&self, attribute: &str) -> i64 {
        match self.copy.layout().get(attribute) {
            Some(Value::Number(number)) => number / 1000,
            other => panic!("{attribute} is {other:?}"),
        }
    }

    pub fn edit(&mut self, json: &str) {
        if let Err(refusal) = self.copy.edit(self.now_us, &loft_formats::parse_edit(json).unwrap()) {
            self.transcript.push(format!("refused: {}", refusal.reason.as_str()));
        }
        self.advance();
    }

    pub fn set(&mut self, attribute: &str, mm: i64) {
        self.edit(&set(attribute, mm));
    }

    /// Someone else's edit is saved. Returns the feed that carries it.
    pub fn colleague(&mut self, json: &str) -> ToCopy {
        self.saved_by(Writer::from_random(99), json)
    }

    pub fn saved_by(&mut self, writer: Writer, json: &str) -> ToCopy {
        let request = loft_formats::parse_edit(json).unwrap();
        let authored = self.saved.author(writer, self.epoch_us + self.now_us, &request).unwrap();
        self.batch(vec![authored.edit.encode().into()])
    }

    /// The same, for an edit that someone made on another layout.
    pub fn saved_from(&mut self, layout: &mut Layout, json: &str) -> ToCopy {
        let request = loft_formats::parse_edit(json).unwrap();
        let edit =
            layout.author(Writer::from_random(98), self.epoch_us + self.now_us, &request).unwrap().edit;
        self.saved.apply(&edit);
        self.batch(vec![edit.encode().into()])
    }

    /// What the copy has sent is saved. Returns the feed that carries it.
    pub fn save(&mut self) -> ToCopy {
        let mut edits = std::mem::take(&mut self.sent);
        edits.retain(|bytes| self.saved.apply(&Edit::decode(bytes).unwrap()));
        self.saved.solve();
        self.batch(edits)
    }

    /// The arbiter judges what is saved. Returns the feed that carries the ruling.
    pub fn judge(&mut self) -> ToCopy {
        self.rule(Ruling { verdicts: self.saved.judge(&[]).unwrap(), ..Ruling::default() })
    }

    pub fn rule(&mut self, ruling: Ruling) -> ToCopy {
        self.settlement.note(&ruling);
        self.saved.apply_ruling(&ruling);
        self.saved.solve();
        self.vector.rulings += 1;
        let ruling = ruling.encode().into();
        ToCopy::Feed(vec![FeedItem::Ruling { number: self.vector.rulings, ruling, sealed: Vec::new() }])
    }

    /// Judges and settles all that is saved. Returns the ruling's feed, and the next page of the inbox if one is awaited.
    pub fn settle(&mut self) -> Vec<ToCopy> {
        let verdicts = self.saved.judge(&[]).map(|verdicts| Ruling { verdicts, ..Ruling::default() });
        let verdicts = verdicts.map(|ruling| self.rule(ruling));
        let corrections = self.settlement.cut(self.epoch_us + self.now_us + 1_000);
        let cut = self.rule(Ruling { corrections, ..Ruling::default() });
        verdicts.into_iter().chain([cut]).chain(self.settlement.page()).collect()
    }

    pub fn settle_and_feed(&mut self) {
        let messages = self.settle();
        self.receive(messages);
    }

    pub fn snapshot(&self) -> ToCopy {
        let layout = self.saved.snapshot();
        ToCopy::Snapshot { vector: self.vector.clone(), layout: layout.into(), mended_upto: 0 }
    }

    pub fn welcome(&self) -> ToCopy {
        let writers = &self.hello.as_ref().unwrap().writers;
        let last_seqs =
            writers.iter().map(|&writer| self.saved.last_seq(Writer::from_random(writer))).collect();
        ToCopy::Welcome { time_us: self.epoch_us + self.now_us, last_seqs }
    }

    pub fn heartbeat(&self, cut_off: bool) -> ToCopy {
        ToCopy::Heartbeat { time_us: self.epoch_us + self.now_us, cut_off }
    }

    /// What a server sends with a snapshot.
    pub fn reached(&self) -> Vec<ToCopy> {
        let Hello { writers, makers, .. } = self.hello.as_ref().unwrap();
        let writers = [&writers[..], makers].concat();
        let named = self.saved.last_edits().filter(|(writer, ..)| writers.contains(&writer.get()));
        named
            .map(|(it, seq, time_us)| ToCopy::Reached {
                writer: it.get(),
                last: Last { seq, time_us, ..self.prints.last(it.get()) },
            })
            .collect()
    }

    /// Answers the last hello, with a snapshot unless the copy is up to date.
    pub fn serve(&mut self) {
        let behind = self.hello.as_ref().unwrap().have.as_ref() != Some(&self.vector);
        let load = if behind { [vec![self.snapshot()], self.reached()].concat() } else { Vec::new() };
        self.receive([vec![self.welcome()], load, vec![ToCopy::CaughtUp]].concat());
    }

    pub fn receive(&mut self, messages: impl IntoIterator<Item = ToCopy>) {
        self.queue(messages);
        self.advance();
    }

    pub fn queue(&mut self, messages: impl IntoIterator<Item = ToCopy>) {
        for message in messages {
            let page = matches!(message, ToCopy::Synced { .. }).then(|| self.settlement.page()).flatten();
            for frame in page.iter().chain([&message]).flat_map(loft_wire::encode) {
                self.copy.handle_frame(self.now_us, self.link, &frame);
            }
        }
    }

    /// Takes one frame.
    pub fn hear(&mut self, frame: &[u8]) {
        self.copy.handle_frame(self.now_us, self.link, frame);
        self.advance();
    }

    pub fn save_and_feed(&mut self) {
        let feed = self.save();
        self.receive([feed]);
    }

    /// No node serves the copy, and one takes the edits that it deposits. Returns those.
    pub fn take_deposits(&mut self) -> Vec<Bytes> {
        self.takes_deposits = true;
        while self.hello.as_ref().unwrap().purpose != loft_wire::Dialled::Depositing {
            self.wait_ms(1);
        }
        let (mut deposited, mut edits) = (Vec::new(), Vec::<Bytes>::new());
        loop {
            let lasts = edits.iter().map(|edit| {
                let (writer, seq, time_us) = Edit::heading(edit).unwrap();
                (writer.get(), Last::of(seq, time_us, edit))
            });
            let (lasts, within) = (lasts.collect(), self.vector.clone());
            self.receive([ToCopy::Deposited { lasts, within, by_proxy: false, is_unseen: true }]);
            deposited.extend(std::mem::replace(&mut edits, std::mem::take(&mut self.sent)));
            if edits.is_empty() {
                return deposited;
            }
        }
    }

    /// Time passes until the copy dials a node to be served by.
    pub fn await_dial(&mut self) {
        self.hello = None;
        while self.hello.as_ref().is_none_or(|it| it.purpose == loft_wire::Dialled::Depositing) {
            self.wait_ms(1);
        }
    }

    pub fn hang_up(&mut self) {
        self.copy.handle_closed(self.link, "hung up");
        self.advance();
    }

    pub fn stored(&mut self) {
        self.copy.handle_stored();
        self.advance();
    }

    /// Time passes in silence.
    pub fn wait_ms(&mut self, ms: u64) {
        let end_us = self.now_us + ms * 1000;
        while let Some(timer_us) = self.copy.next_timer().filter(|&timer_us| timer_us <= end_us) {
            self.now_us = self.now_us.max(timer_us);
            self.copy.handle_timer(self.now_us);
            self.advance();
        }
        self.now_us = end_us;
    }

    /// Time passes, with a heartbeat every 10 ms.
    pub fn idle_ms(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.wait_ms(10);
            self.receive([self.heartbeat(false)]);
        }
    }

    pub fn advance(&mut self) {
        self.copy.handle_date(self.now_us);
        self.copy.advance(self.now_us);
        while self.copy.passed().is_some() {
            self.copy.advance(self.now_us);
        }
        self.drain();
    }

    pub fn save_meanwhile(&mut self) {
        self.copy.save_meanwhile(self.now_us);
        self.drain();
    }

    fn drain(&mut self) {
        while let Some(event) = self.copy.poll_event() {
            match &event {
                Event::Memo(memo) => self.memos.push(*memo),
                Event::Verdict { verdict, own: true } if verdict.rejection.is_some() => {
                    self.memos.push(Memo::Rejection(verdict.id))
                }
                Event::Notice { report, .. } => self.report = Some(Report::clone(report)),
                _ => {}
            }
            self.transcript.extend(describe(event));
        }
        while let Some(action) = self.copy.poll_action() {
            let line = self.act(action);
            self.transcript.extend(line);
        }
    }

    pub fn batch(&mut self, edits: Vec<Bytes>) -> ToCopy {
        let seq = self.vector.get(self.stream) + 1;
        self.vector.advance(self.stream, seq);
        edits.iter().flat_map(|edit| Edit::decode(edit)).for_each(|edit| self.settlement.add(edit));
        for edit in &edits {
            let (writer, seq, time_us) = Edit::heading(edit).unwrap();
            self.prints.count(writer.get(), Last::of(seq, time_us, edit), Edit::journal_slot(edit));
        }
        ToCopy::Feed(vec![FeedItem::Batch { stream: self.stream, seq, edits }])
    }

    fn act(&mut self, action: Action) -> Option<String> {
        Some(match action {
            Action::Connect { link, server, hello } => {
                let hello = Hello::decode(&hello).unwrap();
                if hello.purpose == loft_wire::Dialled::Depositing && !self.takes_deposits {
                    return None;
                }
                self.node = server;
                self.settlement.hang_up();
                let server = letter(&mut self.servers, server, 'A');
                let writers: String =
                    hello.writers.iter().map(|&id| letter(&mut self.writers, id, 'w')).collect();
                let wish = if hello.have.is_none() { ", wanting a snapshot" } else { "" };
                (self.link, self.hello, self.sent) = (link, Some(hello), Vec::new());
                format!("dial {server} for {writers}{wish}")
            }
            Action::Send { frame, .. } => match self.decoder.push(&frame).unwrap()? {
                ToServer::Relay(message) => panic!("a copy sent {message:?}"),
                ToServer::After(vector) => format!("send after {}", vector.get(STREAM)),
                ToServer::Become { second } => format!("become {}", if second { "second" } else { "first" }),
                ToServer::Echo => "echo".into(),
                ToServer::Unpaced => "unpaced".into(),
                ToServer::Doze(nap) => format!("doze {}", nap.number),
                ToServer::Wake { passed } => format!("wake after {passed}"),
                ToServer::Has(vector) => format!("send has {}", vector.get(STREAM)),
                ToServer::Inbox(request) => {
                    let hello = self.hello.as_ref().unwrap();
                    self.settlement.definers = [&hello.writers[..], &hello.makers].concat();
                    self.settlement.ask(request);
                    return None;
                }
                ToServer::Sync { id } => format!("send sync {id}"),
                ToServer::Edits(edits) => {
                    self.sent.extend(edits.clone());
                    format!("send{}", self.name_edits(&edits))
                }
            },
            Action::Close { .. } => return None,
            Action::Keep(keep) => {
                match keep {
                    Keep::Append(entries) => self.pieces.push(entries),
                    Keep::Replace(entries) => self.replace_stored(entries),
                    Keep::Erase => self.pieces.clear(),
                    Keep::Hold(held) => self.held.push(*held),
                    Keep::Flush | Keep::Fold => {}
                }
                return None;
            }
            Action::Store(store) => {
                let (verb, records) = match store {
                    Store::Append(records) => ("append", records),
                    Store::Replace(records) => {
                        self.journal.clear();
                        ("rewrite", records)
                    }
                };
                self.journal.extend(records.clone());
                let edits: Vec<Bytes> = records.into_iter().flat_map(|record| record.edits).collect();
                format!("{verb} journal{}", self.name_edits(&edits))
            }
        })
    }

    fn name_edits(&mut self, edits: &[Bytes]) -> String {
        let edits = edits.iter().map(|bytes| Edit::decode(bytes).unwrap());
        edits
            .map(|edit| format!(" {}{}", letter(&mut self.writers, edit.writer.get(), 'w'), edit.seq))
            .collect()
    }
}

pub fn set(attribute: &str, mm: i64) -> String {
    format!(r#"{{"op":"set","values":{{"{attribute}":{mm}}}}}"#)
}

pub fn define(name: &str, eq: &str) -> String {
    format!(r#"{{"op":"define","constraint":"{name}","eq":"{eq}"}}"#)
}

fn letter<T: PartialEq>(seen: &mut Vec<T>, item: T, first: char) -> char {
    let index = seen.iter().position(|other| *other == item).unwrap_or_else(|| {
        seen.push(item);
        seen.len() - 1
    });
    char::from_u32(first as u32 + index as u32).unwrap()
}

fn describe(event: Event) -> Option<String> {
    Some(match event {
        Event::Ready => "ready".into(),
        Event::OpensApart { .. } => "opens apart".into(),
        Event::Stored { ticket } => format!("stored #{ticket}"),
        Event::Saved { ticket, is_elsewhere: true, .. } => format!("saved #{ticket} elsewhere"),
        Event::Saved { ticket, .. } => format!("saved #{ticket}"),
        Event::Verdict { verdict, own } => {
            let outcome = verdict.rejection.map_or("accepted", |rejection| rejection.reason.as_str());
            format!("{}{}: {outcome}", if own { "own " } else { "" }, verdict.constraint)
        }
        Event::Notice { report, ticket } => {
            let ticket = ticket.map_or(String::new(), |ticket| format!(" #{ticket}"));
            let what = match &report.matter {
                Matter::Lost { ties, deleted, .. } => {
                    let attributes = report.matter.attributes().into_iter().map(|(name, _)| name);
                    let lost = Vec::from_iter(attributes.chain(ties.clone())).join(" ");
                    if *deleted { lost + ", deleted" } else { lost }
                }
                Matter::Rejected { eq: what, .. } | Matter::Renamed { from: what, .. } => what.clone(),
                Matter::Unfrozen(rejection) => rejection.message(),
                Matter::Ousted { message } => message.clone(),
            };
            format!("{}{ticket} {what}{}", report.kind(), if report.is_provisional { "?" } else { "" })
        }
        Event::Withdrawn { entries } => format!("withdrawn {}", entries.len()),
        Event::Memo(_) => return None,
        Event::Applied { seq, .. } => format!("applied remote {seq}"),
        Event::Unconfirmed { ticket, .. } => format!("unconfirmed #{ticket}"),
        Event::SetAside { edits } => format!("set aside {edits}"),
        Event::TakenUp => "taken up".into(),
        Event::Reloaded => "reloaded".into(),
        Event::Patched => "patched".into(),
        Event::Synced { id } => format!("synced {id}"),
        Event::Belated { edits } => format!("{edits} belated"),
        Event::Checked { matched } => format!("digest {}", if matched { "matches" } else { "differs" }),
        Event::Connected { .. } => "connected".into(),
        Event::Disconnected { cause, permanent: false, .. } => format!("left: {cause}"),
        Event::Disconnected { cause, permanent: true, .. } => format!("shut out: {cause}"),
        Event::NotSaving { cause } => format!("not saving: {cause}"),
        Event::Stranded => "stranded".into(),
        Event::CutOff(cut_off) => format!("cut off: {cut_off}"),
        Event::Nodes(list) => format!("nodes, version {}", list.version),
        Event::Outdated => "outdated".into(),
        Event::Breach { .. } => "breach".into(),
        Event::Shelved { outcome, .. } => format!("shelved {outcome:?}"),
        Event::Fate { is_lost, .. } => format!("held, and lost: {is_lost}"),
        Event::ImportJudged => return None,
    })
}
