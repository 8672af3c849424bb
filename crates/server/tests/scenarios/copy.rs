//! The plainest copy that speaks the protocol. It never reconnects by itself.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Value, Verdict, Writer};
use loft_record::Inbox;
use loft_wire::{Decoder, ErrorKind, FeedItem, Hello, ToCopy, ToServer, Unpacker, Vector};

pub fn create(shape: &str, x: i64) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: vec![("x".into(), Value::Number(x))] }
}

pub fn set(attribute: &str, value: i64) -> Request {
    Request::Set { values: vec![(attribute.into(), Value::Number(value))] }
}

pub fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

pub fn remove(constraint: &str) -> Request {
    Request::Remove { constraint: constraint.into() }
}

pub struct Copy {
    pub writer: Writer,
    /// The further writers that its hello names.
    pub other_writers: Vec<u64>,
    pub secret: String,
    /// The inbox that it follows, and what it has yet to say about that.
    pub inbox: Option<Inbox>,
    inbox_request: Option<ToServer>,
    pub layout: Layout,
    pub vector: Option<Vector>,
    mended_upto: u64,
    /// It has had an answer to a sync that it is not mended enough for.
    pub must_reload: bool,
    pub unsaved: Vec<Edit>,
    /// The prints of the edits that it has been told are saved.
    pub saved_prints: Vec<u64>,
    /// It sends these again on its next connection.
    deposited: Vec<Edit>,
    /// What was said of the last of those.
    pub is_unseen: bool,
    sent_seq: u64,
    /// The server, and the connection's id there.
    pub connection: Option<(usize, u64)>,
    decoder: Decoder,
    unpacker: Unpacker,
    pub is_caught_up: bool,
    pub is_unvouched: bool,
    pub is_open: bool,
    pub snapshots: usize,
    /// Those that it has yet to answer.
    pub probes: usize,
    /// What it answers them with.
    pub answer: Option<ToServer>,
    /// Its program's.
    pub level: loft_wire::Level,
    /// The last word on what it was not sent, and the count of sendings in that.
    pub withheld: (Vector, u64),
    pub edits_fed: usize,
    pub verdicts: Vec<Verdict>,
    pub synced: u64,
    /// The answer to its `Has`.
    pub has: Option<bool>,
    pub forked: Vec<u64>,
    pub reached: loft_wire::Last,
    pub is_cut_off: bool,
    pub time_us: u64,
    /// The time of the last edit that was called early.
    pub early_us: Option<u64>,
    /// How long that was said to have waited.
    pub waited_us: u64,
    pub error: Option<ErrorKind>,
    marked: Option<[u8; 32]>,
    pub digests_matched: usize,
}

impl Copy {
    pub fn new(writer: u64) -> Self {
        Self {
            writer: Writer::from_random(writer),
            other_writers: Vec::new(),
            secret: String::new(),
            inbox: None,
            inbox_request: None,
            layout: Layout::new(),
            vector: None,
            mended_upto: 0,
            must_reload: false,
            unsaved: Vec::new(),
            saved_prints: Vec::new(),
            deposited: Vec::new(),
            is_unseen: false,
            sent_seq: 0,
            connection: None,
            decoder: Decoder::default(),
            unpacker: Unpacker::default(),
            is_caught_up: false,
            is_unvouched: false,
            is_open: false,
            snapshots: 0,
            probes: 0,
            answer: Some(ToServer::Echo),
            level: loft_wire::Level::own(),
            withheld: Default::default(),
            edits_fed: 0,
            verdicts: Vec::new(),
            synced: 0,
            has: None,
            forked: Vec::new(),
            reached: Default::default(),
            is_cut_off: false,
            time_us: 0,
            early_us: None,
            waited_us: 0,
            error: None,
            marked: None,
            digests_matched: 0,
        }
    }

    pub fn get(&self, attribute: &str) -> Option<i64> {
        match self.layout.get(attribute)? {
            Value::Number(number) => Some(number),
            other => panic!("{attribute} is {other:?}"),
        }
    }

    pub fn listed_streams(&self) -> usize {
        self.vector.as_ref().unwrap().iter().len()
    }

    pub fn author(&mut self, time_us: u64, request: &Request) {
        self.unsaved.push(self.layout.author(self.writer, time_us, request).unwrap().edit);
    }

    pub fn dial(&mut self, server: usize, id: u64) -> Hello {
        (self.connection, self.decoder, self.error) = (Some((server, id)), Decoder::default(), None);
        (self.is_caught_up, self.sent_seq, self.probes) = (false, 0, 0);
        self.inbox_request = None;
        self.unsaved.splice(..0, std::mem::take(&mut self.deposited));
        self.vector.take_if(|_| std::mem::take(&mut self.must_reload));
        let (writers, have) = ([&[self.writer.get()], &self.other_writers[..]].concat(), self.vector.clone());
        Hello {
            secret: self.secret.clone(),
            layout: "main".into(),
            writers,
            makers: Vec::new(),
            permit: None,
            level: self.level,
            have,
            needs: Vector::default(),
            purpose: if self.is_open { loft_wire::Dialled::Returning } else { loft_wire::Dialled::Opening },
        }
    }

    pub fn take_unsent(&mut self) -> Option<ToServer> {
        if let Some(request) = self.inbox_request.take().filter(|_| self.connection.is_some()) {
            return Some(request);
        }
        let last_seq = self.unsaved.last()?.seq;
        (self.connection.is_some() && self.is_caught_up && last_seq > self.sent_seq).then(|| {
            let sent_seq = std::mem::replace(&mut self.sent_seq, last_seq);
            ToServer::Edits(
                self.unsaved.iter().filter(|it| it.seq > sent_seq).map(|it| it.encode().into()).collect(),
            )
        })
    }

    pub fn receive(&mut self, frame: &[u8]) {
        let Some(message) = self.decoder.push(frame).unwrap() else { return };
        match message {
            ToCopy::Error { kind, .. } => (self.error, self.connection) = (Some(kind), None),
            ToCopy::Welcome { time_us, last_seqs } => {
                self.time_us = time_us;
                self.unsaved.retain(|edit| edit.seq > last_seqs[0]);
            }
            ToCopy::Snapshot { vector, layout, mended_upto } => {
                self.mended_upto = mended_upto;
                (self.vector, self.layout) = (Some(vector), Layout::load(&layout).unwrap());
                self.snapshots += 1;
            }
            ToCopy::Packed(packed) => {
                self.unpacker.unpack(&packed).unwrap().iter().for_each(|item| self.apply(item))
            }
            ToCopy::Feed(items) => items.iter().for_each(|item| self.apply(item)),
            ToCopy::Deposited { lasts, is_unseen, .. } => {
                (self.is_caught_up, self.is_unseen) = (true, is_unseen);
                self.deposited.extend(self.unsaved.extract_if(.., |edit| edit.seq <= lasts[0].1.seq));
            }
            ToCopy::CaughtUp => {
                self.unsaved.iter().for_each(|edit| _ = self.layout.apply(edit));
                (self.is_caught_up, self.is_open) = (true, true);
                self.inbox_request = self.inbox.as_mut().map(Inbox::follow);
            }
            ToCopy::Inbox { id, page } => {
                let taken = self.inbox.as_mut().unwrap().take(id, page).unwrap();
                taken.into_iter().for_each(|(_, more)| self.inbox_request = Some(more));
            }
            ToCopy::Saved { prints, .. } => {
                self.saved_prints.extend(&prints);
                self.unsaved.retain(|edit| !prints.contains(&loft_wire::print(&edit.encode())))
            }
            ToCopy::Reached { last, .. } => {
                self.unsaved.retain(|edit| edit.seq > last.seq);
                self.reached = last;
            }
            ToCopy::Heartbeat { time_us, cut_off } => (self.time_us, self.is_cut_off) = (time_us, cut_off),
            ToCopy::Synced { mended_upto, .. } if self.mended_upto < mended_upto => self.must_reload = true,
            ToCopy::Synced { id, .. } => self.synced = id,
            ToCopy::Has(has) => self.has = Some(has),
            ToCopy::Early { time_us, waited_us, .. } => {
                (self.early_us, self.waited_us) = (Some(time_us), waited_us)
            }
            ToCopy::Forked(forked) => self.forked = forked.writers,
            ToCopy::Relay(
                loft_wire::ToRelay::Least { .. }
                | loft_wire::ToRelay::Grown(_)
                | loft_wire::ToRelay::Unmended(_),
            ) => {}
            ToCopy::Crowded => (self.error, self.connection) = (Some(ErrorKind::Unavailable), None),
            ToCopy::Withheld { vector, sendings, .. } => {
                self.withheld.0.join(&vector);
                self.withheld.1 = sendings;
            }
            ToCopy::Unvouched(is_unvouched) => self.is_unvouched = is_unvouched,
            ToCopy::Probe => self.probes += 1,
            message @ (ToCopy::Relay(_)
            | ToCopy::Unused
            | ToCopy::Nodes(_)
            | ToCopy::Level(_)
            | ToCopy::KeepNothing
            | ToCopy::Viewing(_)
            | ToCopy::Permit(_)
            | ToCopy::Forbidden { .. }) => {
                panic!("a copy was sent {message:?}")
            }
            ToCopy::Mark { slice, .. } => {
                self.marked = self.unsaved.is_empty().then(|| self.layout.digest_of(slice))
            }
            ToCopy::Digest { digest, .. } => {
                if let Some(marked) = self.marked.take() {
                    assert_eq!(digest, marked);
                    self.digests_matched += 1;
                }
            }
        }
        self.layout.solve();
    }

    fn apply(&mut self, item: &FeedItem) {
        item.advance(self.vector.as_mut().unwrap());
        match item {
            FeedItem::Batch { edits, .. } => {
                for edit in edits.iter().map(|bytes| Edit::decode(bytes).unwrap()) {
                    self.layout.apply(&edit);
                    self.edits_fed += 1;
                    self.unsaved.retain(|own| (own.writer, own.seq) != (edit.writer, edit.seq));
                }
            }
            FeedItem::Patch { patch, .. } => {
                self.layout.merge(patch).unwrap();
                self.mended_upto = 0;
            }
            FeedItem::Ruling { ruling, .. } if ruling.is_empty() => {}
            FeedItem::Ruling { ruling, .. } => {
                self.verdicts.extend(self.layout.apply_ruling(&loft_layout::Ruling::decode(ruling).unwrap()));
            }
        }
    }
}
