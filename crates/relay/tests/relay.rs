//! A relay between scripted servers and copies. The simulator runs it between real ones.

use std::collections::BTreeMap;

use bytes::Bytes;
use loft_layout::{Edit, Ruling, Writer};
use loft_relay::{Action, Config, CopyId, Link, Purpose, Relay};
use loft_wire::{
    Decoder, ErrorKind, FeedItem, Hello, Packer, StreamId, ToCopy, ToRelay, ToServer, Unpacker, Vector,
    encode,
};

const MS: u64 = 1_000;

/// A relay, and all that it has sent.
struct Bench {
    relay: Relay,
    now_us: u64,
    dials: Vec<(Link, usize, Purpose)>,
    to_servers: BTreeMap<Link, Vec<ToServer>>,
    to_copies: BTreeMap<CopyId, (Unpacker, Vec<ToCopy>)>,
}

fn edit(writer: u64, seq: u64) -> Bytes {
    Edit { writer: Writer::from_random(writer), seq, time: seq, ops: Vec::new() }.encode().into()
}

fn batch(server: u16, seq: u64, edits: &[Bytes]) -> FeedItem {
    FeedItem::Batch { stream: StreamId { server, run: 1 }, seq, edits: edits.to_vec() }
}

fn feed(items: &[FeedItem]) -> ToCopy {
    ToCopy::Packed(Packer::default().pack(items))
}

fn vector_after(items: &[FeedItem]) -> Vector {
    let mut vector = Vector::default();
    items.iter().for_each(|item| item.advance(&mut vector));
    vector
}

fn welcome() -> ToCopy {
    ToCopy::Welcome { time_us: 0, last_seqs: Vec::new() }
}

impl Bench {
    /// It has caught up with a server of an empty layout, and has these copies. Each is its own writer.
    fn serving(copies: impl IntoIterator<Item = CopyId>) -> Self {
        Self::new(false, copies)
    }

    fn new(has_second: bool, copies: impl IntoIterator<Item = CopyId>) -> Self {
        let relay = Relay::new(Config { has_second, ..Config::new("main", "secret", 3, 1) }, 0);
        let mut bench = Self {
            relay,
            now_us: 0,
            dials: Vec::new(),
            to_servers: BTreeMap::new(),
            to_copies: BTreeMap::new(),
        };
        bench.poll();
        bench.hear([welcome(), ToCopy::Relay(ToRelay::Tally(Box::default())), ToCopy::CaughtUp]);
        copies.into_iter().for_each(|copy| bench.hello(copy, Some(Vector::default())));
        bench.to_copies.clear();
        bench
    }

    fn poll(&mut self) {
        for action in self.relay.poll(self.now_us) {
            match action {
                Action::Connect { link, server, purpose, .. } => self.dials.push((link, server, purpose)),
                Action::Send { link, frame } => {
                    let message = Decoder::default().push(&frame).unwrap().unwrap();
                    let is_routine = matches!(message, ToServer::Relay(_));
                    self.to_servers.entry(link).or_default().extend((!is_routine).then_some(message));
                }
                Action::ToCopy { copy, frame } => {
                    let (unpacker, messages) = self.to_copies.entry(copy).or_default();
                    messages.push(match Decoder::default().push(&frame).unwrap().unwrap() {
                        ToCopy::Packed(packed) => ToCopy::Feed(unpacker.unpack(&packed).unwrap()),
                        ToCopy::Probe => {
                            self.relay.handle_copy(self.now_us, copy, ToServer::Echo);
                            continue;
                        }
                        ToCopy::Crowded => {
                            self.relay.handle_copy_closed(copy);
                            ToCopy::Crowded
                        }
                        message => message,
                    });
                }
                _ => {}
            }
        }
    }

    fn wait(&mut self, span_us: u64) {
        let end_us = self.now_us + span_us;
        while self.now_us < end_us {
            self.now_us = self.relay.next_deadline_us().clamp(self.now_us, end_us);
            self.poll();
        }
    }

    fn last_dial(&self, wanted: Purpose) -> Link {
        self.dials.iter().rfind(|(.., purpose)| *purpose == wanted).unwrap().0
    }

    fn hear_on(&mut self, purpose: Purpose, messages: impl IntoIterator<Item = ToCopy>) {
        self.hear_from(self.last_dial(purpose), messages);
    }

    fn hear_from(&mut self, link: Link, messages: impl IntoIterator<Item = ToCopy>) {
        for frame in messages.into_iter().flat_map(|message| encode(&message)) {
            self.relay.handle_frame(self.now_us, link, &frame);
        }
        self.poll();
        self.wait(10 * MS);
    }

    fn hear(&mut self, messages: impl IntoIterator<Item = ToCopy>) {
        self.hear_on(Purpose::Feed, messages);
    }

    fn lose_server(&mut self) {
        self.relay.handle_closed(self.now_us, self.last_dial(Purpose::Feed), "reset");
        self.poll();
    }

    fn hello(&mut self, copy: CopyId, have: Option<Vector>) {
        let (secret, layout, needs) = Default::default();
        self.relay.handle_hello(
            self.now_us,
            copy,
            Hello {
                secret,
                layout,
                writers: vec![copy],
                makers: Vec::new(),
                permit: None,
                level: loft_wire::Level::own(),
                have,
                needs,
                purpose: loft_wire::Dialled::Opening,
            },
        );
        self.poll();
    }

    fn say(&mut self, copy: CopyId, message: ToServer) {
        self.relay.handle_copy(self.now_us, copy, message);
        self.poll();
    }

    /// What a copy has been told since the last call, but for the time.
    fn told(&mut self, copy: CopyId) -> Vec<ToCopy> {
        let messages = self.to_copies.entry(copy).or_default().1.drain(..);
        messages.filter(|it| !matches!(it, ToCopy::Heartbeat { .. } | ToCopy::Welcome { .. })).collect()
    }

    fn sent_up(&mut self) -> Vec<ToServer> {
        self.to_servers.remove(&self.last_dial(Purpose::Feed)).unwrap_or_default()
    }
}

#[test]
fn a_silent_server_is_left_before_a_copy_would_leave_and_its_edits_go_to_the_next() {
    let mut bench = Bench::serving([1, 2]);
    bench.say(1, ToServer::Edits(vec![edit(1, 1), edit(1, 2)]));
    bench.say(2, ToServer::Edits(vec![edit(2, 1)]));
    let first = [batch(0, 1, &[edit(1, 1)])];
    bench.hear([feed(&first)]);
    bench.wait(50 * MS);
    assert!(matches!(bench.dials[..], [(_, one, _), (_, other, _)] if one != other));
    bench.hear([welcome(), ToCopy::CaughtUp]);
    assert_eq!(bench.sent_up(), [ToServer::Edits(vec![edit(1, 2), edit(2, 1)])]);
    assert!(bench.to_copies[&2].1.iter().any(|it| matches!(it, ToCopy::Heartbeat { .. })));
    assert_eq!(bench.told(2), [ToCopy::Feed(first.into())]);
}

#[test]
fn an_edit_that_two_servers_show_in_different_batches_is_fed_once() {
    let mut bench = Bench::serving([1]);
    bench.hear([feed(&[batch(0, 1, &[edit(7, 1)])])]);
    bench.lose_server();
    bench.told(1);
    bench.hear([welcome(), feed(&[batch(1, 1, &[edit(7, 1), edit(7, 2)])]), ToCopy::CaughtUp]);
    assert_eq!(bench.told(1), [ToCopy::Feed(vec![batch(1, 1, &[edit(7, 2)])])]);
}

#[test]
fn a_wave_of_joins_takes_one_snapshot_which_is_shown_only_once_the_feed_has_passed_it() {
    let mut bench = Bench::serving([]);
    (1..=100).for_each(|copy| bench.hello(copy, None));
    let items = [1, 2].map(|seq| batch(0, seq, &[edit(777, seq)]));
    let snapshot =
        ToCopy::Snapshot { vector: vector_after(&items[..1]), layout: "layout".into(), mended_upto: 0 };
    bench.hear_on(Purpose::Snapshot, [welcome(), snapshot.clone(), ToCopy::CaughtUp]);
    assert_eq!(bench.told(1), []);
    bench.hear([feed(&items)]);
    bench.hello(101, None);
    for copy in 1..=101 {
        assert_eq!(bench.told(copy), [snapshot.clone(), ToCopy::Feed(items[1..].into()), ToCopy::CaughtUp]);
    }
    assert_eq!(bench.dials.len(), 2);
}

#[test]
fn a_returning_copy_gets_what_it_lacks_and_one_that_is_ahead_waits() {
    let mut bench = Bench::serving([]);
    let items = [1, 2, 3].map(|seq| batch(0, seq, &[edit(7, seq)]));
    bench.hear([feed(&items[..2])]);
    bench.hello(1, Some(vector_after(&items[..1])));
    bench.hello(2, Some(vector_after(&items)));
    assert_eq!(bench.told(1), [ToCopy::Feed(items[1..2].into()), ToCopy::CaughtUp]);
    assert_eq!(bench.told(2), []);
    bench.hear([feed(&items[2..])]);
    assert_eq!(bench.told(2), [ToCopy::CaughtUp]);
}

#[test]
fn a_copy_that_may_have_forgotten_the_writer_of_an_edit_it_lacks_must_reload() {
    let mut bench = Bench::serving([]);
    let ruling = Ruling { retired: vec![(Writer::from_random(7), 1)], ..Ruling::default() };
    let ruling = FeedItem::Ruling { number: 1, ruling: ruling.encode().into(), sealed: Vec::new() };
    let items = [batch(0, 1, &[edit(7, 1)]), batch(1, 1, &[edit(7, 1)]), ruling];
    bench.hear([feed(&items)]);
    bench.hello(1, Some(vector_after(&items[1..])));
    assert_eq!((bench.told(1), bench.dials[1].2), (vec![], Purpose::Snapshot));
}

#[test]
fn a_sync_is_answered_only_by_a_request_made_after_it() {
    let mut bench = Bench::serving([1, 2]);
    bench.say(1, ToServer::Sync { id: 10 });
    bench.say(2, ToServer::Sync { id: 20 });
    bench.say(1, ToServer::Sync { id: 11 });
    bench.hear([ToCopy::Synced { id: 1, mended_upto: 0 }]);
    assert_eq!([bench.told(1), bench.told(2)], [vec![ToCopy::Synced { id: 10, mended_upto: 0 }], vec![]]);
    bench.lose_server();
    bench.hear([welcome(), ToCopy::CaughtUp]);
    assert_eq!(bench.sent_up(), [ToServer::Sync { id: 4 }]);
    bench.hear([ToCopy::Synced { id: 4, mended_upto: 0 }]);
    assert_eq!(
        [bench.told(1), bench.told(2)],
        [[ToCopy::Synced { id: 11, mended_upto: 0 }], [ToCopy::Synced { id: 20, mended_upto: 0 }]]
    );
}

#[test]
fn one_servers_digest_is_not_paired_with_anothers_mark() {
    let mut bench = Bench::serving([1]);
    let digest = |id| ToCopy::Digest { id, digest: [7; 32] };
    bench.hear([ToCopy::Mark { id: 5, slice: None }]);
    bench.lose_server();
    bench.hear([welcome(), ToCopy::CaughtUp, digest(5), ToCopy::Mark { id: 6, slice: None }, digest(6)]);
    assert_eq!(
        bench.told(1),
        [ToCopy::Mark { id: 1, slice: None }, ToCopy::Mark { id: 2, slice: None }, digest(2)]
    );
}

#[test]
fn a_malformed_edit_costs_only_its_own_copy_the_connection() {
    let mut bench = Bench::serving([1, 2, 3]);
    bench.say(1, ToServer::Edits(vec!["junk".into()]));
    bench.say(2, ToServer::Edits(vec![edit(3, 1)]));
    bench.say(3, ToServer::Edits(vec![edit(3, 1)]));
    for copy in [1, 2] {
        assert!(matches!(bench.told(copy)[..], [ToCopy::Error { kind: ErrorKind::Protocol, .. }]));
    }
    assert_eq!((bench.sent_up(), bench.relay.status().copies), (vec![ToServer::Edits(vec![edit(3, 1)])], 1));
}

#[test]
fn between_servers_it_keeps_its_copies_and_shows_no_new_one_what_it_has() {
    let mut bench = Bench::serving([1]);
    bench.lose_server();
    bench.hello(2, Some(Vector::default()));
    assert!(matches!(bench.told(2)[..], [ToCopy::Error { kind: ErrorKind::Unavailable, .. }]));
    assert_eq!(bench.relay.status().copies, 1);
}

#[test]
fn no_new_copy_is_shown_what_only_a_lost_second_connection_has_brought() {
    let mut bench = Bench::new(true, [1]);
    let items = [batch(0, 1, &[edit(9, 1)])];
    bench.hear([welcome(), ToCopy::CaughtUp, feed(&items)]);
    bench.hello(2, Some(Vector::default()));
    bench.lose_server();
    bench.hello(3, Some(Vector::default()));
    assert!(matches!(bench.told(3)[..], [ToCopy::Error { kind: ErrorKind::Unavailable, .. }]));
    assert_eq!(bench.relay.status().copies, 2);

    bench.hear_from(bench.dials[0].0, [feed(&items)]);
    bench.hello(4, Some(Vector::default()));
    assert_eq!(bench.told(4), [ToCopy::Feed(items.into()), ToCopy::CaughtUp]);
}

#[test]
fn without_a_server_it_sends_its_copies_away_and_takes_no_more() {
    let mut bench = Bench::serving([1]);
    bench.say(1, ToServer::Edits(vec![edit(1, 1)]));
    bench.wait(1_000 * MS);
    bench.hello(2, None);
    for copy in [1, 2] {
        assert!(matches!(bench.told(copy)[..], [ToCopy::Error { kind: ErrorKind::Unavailable, .. }]));
    }
    assert_eq!(bench.relay.status().unsaved, 0);
}

#[test]
fn it_sends_copies_away_while_another_relay_fills_up() {
    let mut bench = Bench::serving(1..=40);
    for _ in 0..1_000 {
        let copies = 40 - bench.relay.status().copies;
        bench.hear([ToCopy::Relay(ToRelay::Least { copies })]);
    }
    assert_eq!(bench.relay.status().copies, 29, "no more than 8 over twice the other's 11");
}

#[test]
fn a_wave_of_copies_is_not_measured_against_a_count_from_before_it() {
    let mut bench = Bench::serving([]);
    bench.hear([ToCopy::Relay(ToRelay::Least { copies: 0 })]);
    (1..=40).for_each(|copy| bench.hello(copy, Some(Vector::default())));
    (0..100).for_each(|_| bench.hear([ToCopy::Heartbeat { time_us: 0, cut_off: false }]));
    assert_eq!(bench.relay.status().copies, 40);
}

#[test]
fn sends_are_further_apart_the_more_copies_and_edits_there_are() {
    let sends_in_a_second = |copies: u64, edits_per_ms: u64| {
        let mut bench = Bench::serving(1..=copies);
        let link = bench.last_dial(Purpose::Feed);
        for ms in 0..1_400 {
            if ms == 400 {
                bench.told(1);
            }
            let edits: Vec<_> =
                (1..=edits_per_ms).map(|index| edit(500, ms * edits_per_ms + index)).collect();
            bench.relay.handle_frame(bench.now_us, link, &encode(&feed(&[batch(0, ms + 1, &edits)]))[0]);
            bench.wait(MS);
        }
        bench.to_copies[&1].1.iter().filter(|message| matches!(message, ToCopy::Feed(_))).count()
    };
    assert_eq!([sends_in_a_second(80, 3), sends_in_a_second(200, 3)], [500, 200]);
    assert_eq!(sends_in_a_second(80, 30), 50);
}

#[test]
fn after_a_pause_or_a_jump_of_its_clock_a_relay_tells_only_a_time_that_a_new_connection_bears_out() {
    for true_us in [60_000 * MS, 200 * MS] {
        let mut bench = Bench::serving([]);
        bench.now_us += 60_000 * MS;
        bench.hear([ToCopy::Heartbeat { time_us: 100 * MS, cut_off: false }]);
        bench.hello(1, Some(Vector::default()));
        assert!(matches!(bench.to_copies[&1].1[..], [ToCopy::Error { .. }]));
        bench.hear([
            ToCopy::Welcome { time_us: true_us, last_seqs: Vec::new() },
            ToCopy::Relay(ToRelay::Tally(Box::default())),
            ToCopy::CaughtUp,
        ]);
        bench.hello(2, Some(Vector::default()));
        let ToCopy::Welcome { time_us, .. } = bench.to_copies[&2].1[0] else { panic!("it does not serve") };
        assert!(time_us.abs_diff(true_us) < 100 * MS);
    }
}

fn edit_at(writer: u64, time: u64) -> Bytes {
    Edit { writer: Writer::from_random(writer), seq: 1, time, ops: Vec::new() }.encode().into()
}

#[test]
fn an_edit_from_the_future_waits_at_the_relay_and_holds_up_nobody_else() {
    let mut bench = Bench::serving([1, 2]);
    bench.say(1, ToServer::Edits(vec![edit_at(1, 60_000 * MS)]));
    bench.say(2, ToServer::Edits(vec![edit(2, 1)]));
    assert_eq!(bench.sent_up(), [ToServer::Edits(vec![edit(2, 1)])]);
    assert!(matches!(bench.told(1)[..], [ToCopy::Early { time_us: 60_000_000, .. }]));
}

#[test]
fn its_wait_does_not_count_while_the_server_doubts_the_time() {
    let mut bench = Bench::serving([1]);
    bench.say(1, ToServer::Edits(vec![edit_at(1, 60_000 * MS)]));
    let mut waited_us = |news: &[ToCopy]| {
        for _ in 0..50 {
            let heartbeat = ToCopy::Heartbeat { time_us: bench.now_us, cut_off: false };
            bench.hear(news.iter().cloned().chain([heartbeat]));
        }
        let waited = |it| if let ToCopy::Early { waited_us, .. } = it { Some(waited_us) } else { None };
        bench.told(1).into_iter().filter_map(waited).next_back().unwrap()
    };
    assert!(waited_us(&[ToCopy::Relay(ToRelay::TimeInDoubt)]) < 50 * MS);
    assert!(waited_us(&[]) > 400 * MS);
}

#[test]
fn a_relay_whose_server_finds_its_edit_far_too_early_drops_it_and_asks_the_time_again() {
    for (left_us, is_dropped) in [(MS, false), (60_000 * MS, true)] {
        let mut bench = Bench::serving([1]);
        bench.say(1, ToServer::Edits(vec![edit(1, 1)]));
        bench.hear([ToCopy::Early { time_us: 1, left_us, waited_us: 0 }]);
        assert_eq!(
            (bench.relay.status().unsaved == 0, bench.relay.status().copies == 0),
            (is_dropped, is_dropped)
        );
    }
}

#[test]
fn a_patch_is_kept_from_the_copy_of_a_writer_whose_fork_is_not_mended() {
    let mut bench = Bench::serving([1, 2]);
    let tally = loft_wire::Tally { vector: vector_after(&[batch(0, 9, &[])]), ..Default::default() };
    let patch = FeedItem::Patch { tally: tally.into(), retires: false, patch: "patch".into() };
    bench.hear([
        ToCopy::Relay(ToRelay::Unmended([(1, loft_wire::Suspicion::Moot)].into())),
        feed(std::slice::from_ref(&patch)),
    ]);
    assert_eq!((bench.told(1), bench.told(2)), (vec![], vec![ToCopy::Feed(vec![patch])]));
    assert_eq!(bench.dials.len(), 1);
    bench.hear([ToCopy::Relay(ToRelay::Unmended([].into()))]);
    assert_eq!(bench.dials.last().unwrap().2, Purpose::Snapshot);
}

#[test]
fn nothing_is_called_lost_while_a_server_is_missing() {
    let mut bench = Bench::serving([1]);
    bench.hear([ToCopy::Relay(ToRelay::Missing(true))]);
    bench.say(1, ToServer::Has(vector_after(&[batch(0, 9, &[])])));
    assert_eq!(bench.told(1), []);
    bench.hear([ToCopy::Relay(ToRelay::Missing(false))]);
    assert_eq!(bench.told(1), [ToCopy::Has(false)]);
}
