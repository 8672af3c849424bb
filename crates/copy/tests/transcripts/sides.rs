//! Two tabs add to one stored copy, while their servers are cut off from each other.

use bytes::Bytes;
use loft_authoring::Authoring;
use loft_copy::{Memo, Owner, StoredCopy};
use loft_layout::{Edit, Layout, Ruling, Writer};
use loft_wire::{FeedItem, Level, StreamId, ToCopy};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::script::{Script, set};
use crate::stored::open_apart;
use crate::twins::create;

/// The first tab's server has the majority.
struct Browser {
    tabs: [Script; 2],
    pieces: Vec<Bytes>,
    memos: Vec<Memo>,
    /// What the heal will give.
    healed: Layout,
    now_us: u64,
    runs: u64,
}

/// Answers with a snapshot, as a node does.
fn send_snapshot(tab: &mut Script) {
    let (vector, layout) = (tab.vector.clone(), tab.saved.live_snapshot().into());
    tab.queue([ToCopy::Level(Level::NEWEST), ToCopy::Snapshot { vector, layout, mended_upto: 0 }]);
    tab.receive(tab.reached().into_iter().chain([ToCopy::CaughtUp]));
}

fn delete(shape: &str) -> String {
    format!(r#"{{"op":"delete","shape":"{shape}"}}"#)
}

fn shown(layout: &Layout) -> Vec<String> {
    let mut lines =
        Vec::from_iter(layout.shapes().map(|it| format!("{} {:?}", it.name(), &it.values()[..3])));
    lines.sort();
    lines
}

impl Browser {
    /// The first tab is open. Boxes C to F are by a writer who is retired.
    fn new() -> Self {
        let mut tabs = [(); 2].map(|()| Script::dialling(|_| {}));
        for (tab, server) in tabs.iter_mut().zip(1..) {
            let gone = Writer::from_random(7);
            ["C", "D", "E", "F"].into_iter().for_each(|it| _ = tab.saved_by(gone, &create(it)));
            tab.rule(Ruling { retired: vec![(gone, 4)], ..Ruling::default() });
            (tab.stream, tab.insists) = (StreamId { server, run: 1 }, true);
        }
        let healed = tabs[0].saved.clone();
        let mut browser = Self { tabs, pieces: Vec::new(), memos: Vec::new(), healed, now_us: 0, runs: 10 };
        browser.open(0);
        browser
    }

    /// Lets a tab act, and then store all that it has.
    fn with<T>(&mut self, side: usize, act: impl FnOnce(&mut Script) -> T) -> T {
        let tab = &mut self.tabs[side];
        (tab.pieces, tab.memos) = (self.pieces.clone(), self.memos.clone());
        self.now_us += 10_000;
        tab.idle_ms((self.now_us.saturating_sub(tab.now_us)) / 1_000);
        let outcome = act(tab);
        tab.copy.keep_at_once();
        tab.copy.tidy_journal();
        tab.advance();
        tab.stored();
        (self.pieces, self.memos, self.now_us) = (tab.pieces.clone(), tab.memos.clone(), tab.now_us);
        outcome
    }

    fn open(&mut self, side: usize) {
        self.runs += 1;
        let run = self.runs;
        self.with(side, |tab| {
            tab.resume("yard", run);
            while tab.hello.as_ref().unwrap().have.as_ref().is_some_and(|it| !tab.vector.covers(it)) {
                tab.idle_ms(10);
            }
            tab.queue([tab.welcome()]);
            send_snapshot(tab);
            assert!(!tab.copy.opened_ahead());
        });
    }

    /// Has a side's server save and feed something.
    fn feed(&mut self, side: usize, save: impl FnOnce(&mut Script) -> ToCopy, is_open: bool) {
        let feed = self.with(side, |tab| {
            let feed = save(tab);
            tab.receive(is_open.then(|| feed.clone()));
            feed
        });
        let ToCopy::Feed(items) = feed else { unreachable!() };
        for item in items {
            let FeedItem::Batch { edits, .. } = item else { continue };
            edits.iter().for_each(|it| assert!(self.healed.apply(&Edit::decode(it).unwrap())));
        }
        self.healed.solve();
    }

    fn colleague(&mut self, side: usize, edit: &str, is_open: bool) {
        self.runs += 1;
        let writer = Writer::from_random(1_000 + self.runs);
        let save = |tab: &mut Script| {
            let (request, now_us) = (loft_formats::parse_edit(edit).unwrap(), tab.epoch_us + tab.now_us);
            tab.sent = vec![tab.saved.clone().author(writer, now_us, &request).unwrap().edit.encode().into()];
            tab.save()
        };
        self.feed(side, save, is_open);
    }

    fn own(&mut self, side: usize, edit: &str) {
        let save = |tab: &mut Script| {
            tab.edit(edit);
            tab.stored();
            tab.save()
        };
        self.feed(side, save, true);
    }

    fn stored(&self) -> StoredCopy {
        StoredCopy::read(Owner::new("yard", "main", "secret"), &self.pieces).unwrap()
    }

    fn fold(&mut self) {
        self.pieces = vec![self.stored().fold().unwrap().entries];
    }

    /// A third tab, which no node answers.
    fn offline(&mut self) -> Script {
        let mut tab = Script::dialling(|_| {});
        (tab.pieces, tab.memos, tab.insists) = (self.pieces.clone(), self.memos.clone(), true);
        self.runs += 1;
        assert_eq!(open_apart(&mut tab, self.runs), ["opens apart", "ready"]);
        self.pieces.clone_from(&tab.pieces);
        tab
    }
}

#[test]
fn a_tab_that_had_only_watched_keeps_what_it_saves_after_anothers_snapshot() {
    let mut browser = Browser::new();
    browser.colleague(0, &create("G"), true);
    browser.colleague(1, &create("H"), false);
    browser.open(1);
    browser.own(0, &set("G.x", 1));
    browser.own(1, &set("H.x", 2));
    let tab = browser.offline();
    assert_eq!([tab.mm("G.x"), tab.mm("H.x")], [1, 2]);
}

#[test]
fn so_it_does_if_its_server_had_saved_nothing_and_is_behind_in_rulings() {
    let mut browser = Browser::new();
    browser.tabs[1].rule(Ruling::default());
    browser.open(1);
    browser.own(0, &set("C.x", 1));
    assert_eq!(browser.offline().mm("C.x"), 1);
}

/// The first tab's edit is saved only after the second's snapshot, which has a later edit and another ruling.
fn saved_late(edit: &str) -> Script {
    let mut browser = Browser::new();
    browser.with(0, |tab| tab.edit(edit));
    browser.colleague(1, &create("H"), false);
    browser.tabs[1].rule(Ruling::default());
    browser.open(1);
    browser.feed(0, Script::save, true);
    browser.offline()
}

#[test]
fn and_if_that_edit_is_older_than_the_others_snapshot() {
    assert_eq!(saved_late(&set("C.x", 1)).mm("C.x"), 1);
    assert!(saved_late(&create("G")).copy.layout().shape("G").is_some());
    assert!(saved_late(&delete("C")).copy.layout().shape("C").is_none());
}

#[test]
fn a_sealed_batch_that_reaches_a_tab_late_brings_nothing_back() {
    let mut browser = Browser::new();
    let (writer, stream) = (Writer::from_random(8), browser.tabs[0].stream);
    let made = browser.tabs[0].saved_by(writer, &create("G"));
    let ToCopy::Feed(items) = &made else { unreachable!() };
    let [FeedItem::Batch { edits, .. }] = &items[..] else { unreachable!() };
    browser.tabs[1].saved.apply(&Edit::decode(&edits[0]).unwrap());
    browser.healed.apply(&Edit::decode(&edits[0]).unwrap());
    browser.colleague(1, &delete("G"), false);
    browser.tabs[1].rule(Ruling { retired: vec![(writer, 1)], ..Ruling::default() });
    browser.open(1);
    assert_eq!(browser.tabs[1].vector.get(stream), 0);
    browser.with(0, |tab| tab.receive([made]));
    assert!(browser.offline().copy.layout().shape("G").is_none());
}

#[test]
fn what_either_side_has_deleted_of_a_retired_writers_stays_deleted() {
    let mut browser = Browser::new();
    browser.colleague(0, &delete("F"), true);
    browser.colleague(1, &delete("E"), false);
    browser.open(1);
    browser.own(0, &delete("D"));
    browser.own(1, &set("A.x", 2));
    for side in 0..2 {
        browser.with(side, send_snapshot);
    }
    let tab = browser.offline();
    let names = Vec::from_iter(tab.copy.layout().shapes().map(|it| it.name().into_owned()));
    assert_eq!((names.len(), tab.mm("C.x"), tab.mm("A.x")), (3, 0, 2), "{names:?}");
}

/// Whether G shows offline. Both sides had it. The first has since deleted it, retired its maker, and removed things of other writers.
fn is_back_after_removals(writers: u64) -> bool {
    let (mut browser, maker) = (Browser::new(), Writer::from_random(8));
    let mut scratch = browser.healed.clone();
    let mut make = |writer, edit: &str| {
        scratch.author(writer, 0, &loft_formats::parse_edit(edit).unwrap()).unwrap().edit
    };
    let made = make(maker, &create("G"));
    browser.tabs.iter_mut().for_each(|tab| assert!(tab.saved.apply(&made)));
    let first = &mut browser.tabs[0];
    first.saved.apply(&make(Writer::from_random(9), &delete("G")));
    for writer in (0..writers).map(|it| Writer::from_random(10_000 + it)) {
        [create("H"), delete("H")].iter().for_each(|it| assert!(first.saved.apply(&make(writer, it))));
    }
    first.rule(Ruling { retired: vec![(maker, 1)], ..Ruling::default() });
    browser.with(0, send_snapshot);
    browser.open(1);
    browser.own(0, &set("A.x", 1));
    browser.own(1, &set("A.y", 2));
    let tab = browser.offline();
    assert_eq!([tab.mm("A.x"), tab.mm("A.y")], [1, 2]);
    tab.copy.layout().shape("G").is_some()
}

#[test]
fn so_does_what_one_side_has_deleted_of_a_writer_that_only_it_has_retired() {
    for writers in [0, 8_000, 8_200, 30_000] {
        assert!(!is_back_after_removals(writers), "a deleted shape is back after {writers} removals");
    }
}

#[test]
fn a_side_with_no_own_edit_does_not_show_since_the_cluster_may_have_lost_it() {
    let mut browser = Browser::new();
    browser.colleague(0, &create("G"), true);
    browser.open(1);
    assert_eq!(shown(browser.offline().copy.layout()), shown(&browser.tabs[1].saved));
}

#[test]
fn a_snapshot_that_has_all_leaves_no_side_though_a_stream_has_been_sealed_since() {
    let mut browser = Browser::new();
    browser.own(0, &set("A.x", 1));
    browser.with(0, |tab| {
        tab.resume("yard", 2);
        tab.rule(Ruling::default());
        tab.vector.seal(loft_wire::Position { stream: tab.stream, seq: 1 });
        tab.queue([tab.welcome()]);
        send_snapshot(tab);
    });
    assert_eq!(browser.stored().sides_beside(&browser.pieces.concat()), [0; 0][..]);
    let (stored, size_bytes) = (browser.stored(), browser.pieces.concat().len());
    assert_eq!(stored.snapshot().len() + stored.feed_bytes(), size_bytes);
}

#[test]
fn whatever_happens_on_either_side_a_tab_opens_with_all_that_both_have() {
    for seed in 0..300 {
        let (mut random, mut browser) = (ChaCha8Rng::seed_from_u64(seed), Browser::new());
        let opening = random.random_range(0..6);
        for turn in 0..20 {
            if turn == opening {
                browser.open(1);
            }
            let side = random.random_range(0..2);
            let is_open = side == 0 || turn >= opening;
            let names = Vec::from_iter(browser.tabs[side].saved.shapes().map(|it| it.name().into_owned()));
            let edit = match (random.random_range(0..3), names.choose(&mut random)) {
                (0, Some(name)) if name != "A" => delete(name),
                (1, Some(name)) => set(&format!("{name}.x"), turn),
                _ => create(&format!("N{turn}")),
            };
            match random.random_range(0..8) {
                0 => browser.fold(),
                1 if is_open => browser.with(side, send_snapshot),
                2 => {
                    let retired = browser.tabs[0].saved.idle_writers(u64::MAX);
                    let retired = retired.into_iter().filter(|it| it.0.get() < 2_000).collect();
                    browser.feed(0, |tab| tab.rule(Ruling { retired, ..Ruling::default() }), true);
                }
                3 | 4 if turn >= opening => browser.own(side, &edit),
                5 if turn >= opening => _ = browser.offline(),
                _ => browser.colleague(side, &edit, is_open),
            }
        }
        browser.own(0, &set("A.y", 1));
        browser.own(1, &set("A.w", 2));
        for _ in 0..2 {
            assert_eq!(shown(browser.offline().copy.layout()), shown(&browser.healed), "seed {seed}");
            browser.fold();
        }
    }
}
