//! A copy that has seen what only a dead site has saves its edits unseen.

use loft_layout::{Request, Value};
use loft_record::Inbox;
use loft_server::{Checkup, Config, Notice, Register};
use loft_settlement::lost::Work;
use loft_wire::{Level, Whose};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define, remove, set};
use crate::forecast::read_log;
use crate::members::order;

pub fn kill_the_first_site(cluster: &mut Cluster) {
    cluster.run(2 * SECOND);
    (0..3).for_each(|server| cluster.crash(server));
    cluster.cut.clear();
}

/// The first site dies with the only `A`, and its copy deposits two edits at the second.
fn with_deposits(tune: fn(&mut Config)) -> (Cluster, usize) {
    let mut cluster = Cluster::tuned(3, 3, tune);
    let [copy, colleague] = [0, 1].map(|server| cluster.open(server));
    cluster.isolate(&[0, 1, 2]);
    cluster.save(colleague, create("A", 1));
    kill_the_first_site(&mut cluster);
    cluster.deposit_at(copy, 3);
    cluster.save(copy, create("B", 2));
    cluster.save(copy, set("A.x", 3));
    (cluster, copy)
}

fn after_a_sync(cluster: &mut Cluster, server: usize) -> [Option<i64>; 2] {
    cluster.until("it serves", |it| it.status(server).serving);
    let reader = cluster.open(server);
    cluster.sync(reader);
    ["A.x", "B.x"].map(|it| cluster.copies[reader].get(it))
}

#[test]
fn nobody_sees_a_deposit_until_the_site_is_back_and_then_the_first_sync_has_it_without_its_server() {
    let (mut cluster, copy) = with_deposits(|_| {});
    cluster.crash(3);
    let reader = cluster.open(4);
    cluster.run(10 * SECOND);
    assert_eq!(cluster.copies[reader].layout.shapes().count(), 0);
    assert!(cluster.server(7).has_edit_by(cluster.copies[copy].writer.get()));
    (0..3).for_each(|server| cluster.start(server));
    assert_eq!(after_a_sync(&mut cluster, 8), [Some(3), Some(2)]);
    assert_eq!((cluster.footprint(8, "deposited bytes"), cluster.status(8).overdue), (0, 0));
}

#[test]
fn a_return_is_not_told_from_the_log_if_the_site_took_a_deposit() {
    let (mut cluster, _) = with_deposits(|_| {});
    let author = cluster.open(6);
    cluster.save(author, create("C", 1));
    cluster.run(SECOND);
    let visible = cluster.server(7).extent().0;
    let told = ["1", "2"].map(|site| {
        let (stretch, mut edits) =
            (cluster.server(7).saved_at(&[site.into()], &Default::default(), &visible), 0);
        loft_server::read_edits(stretch, |lack| read_log(&mut cluster, 7, lack), |_| edits += 1)
            .then_some(edits)
    });
    assert_eq!(told, [None, Some(1)]);
}

#[test]
fn deposits_at_one_server_after_another_are_released_in_order_and_once() {
    let (mut cluster, copy) = with_deposits(|_| {});
    cluster.run(SECOND);
    cluster.crash(3);
    cluster.deposit_at(copy, 6);
    cluster.save(copy, set("B.x", 4));
    let reader = cluster.open(4);
    (0..3).for_each(|server| cluster.start(server));
    assert_eq!(after_a_sync(&mut cluster, 4), [Some(3), Some(4)]);
    assert_eq!(cluster.copies[reader].edits_fed, 4);
}

fn trim_soon(config: &mut Config) {
    (config.segment_bytes, config.checkpoint_bytes, config.merge_after_batches) = (1_000, 1_000, 1);
}

/// Some servers trim their logs, are wiped and patched in turn, and lose their power. Then all start.
fn renew_every_disk(cluster: &mut Cluster, servers: std::ops::Range<usize>) {
    let other = cluster.open(4);
    (0..100).for_each(|shape| cluster.save(other, create(&format!("S{shape}"), 0)));
    for server in servers.clone() {
        cluster.wipe(server);
        cluster.start(server);
        cluster.until("it has caught up", |it| it.status(server).witness);
        assert!(cluster.noticed(server, |it| matches!(it, Notice::Merged(_))));
    }
    cluster.run(SECOND);
    servers.for_each(|server| cluster.crash(server));
    (0..9).for_each(|server| cluster.start(server));
}

#[test]
fn deposits_outlast_trimming_a_power_cut_and_the_wiping_of_each_disk_in_turn() {
    let (mut cluster, _) = with_deposits(trim_soon);
    renew_every_disk(&mut cluster, 3..9);
    assert_eq!(after_a_sync(&mut cluster, 0), [Some(3), Some(2)]);
}

#[test]
fn a_copy_goes_on_at_its_own_site_while_that_is_cut_off_from_its_deposits() {
    let (mut cluster, copy) = with_deposits(|_| {});
    cluster.isolate(&[0, 1, 2]);
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("it serves", |it| it.status(0).serving);
    cluster.connect(copy, 0);
    cluster.save(copy, set("A.x", 5));
    cluster.cut.clear();
    assert_eq!(after_a_sync(&mut cluster, 3), [Some(5), Some(2)]);
    cluster.assert_agreed(&[copy]);
}

fn refill_the_first_site(cluster: &mut Cluster) {
    for server in 0..3 {
        cluster.wipe(server);
        cluster.start(server);
    }
}

fn abandon_the_first_site(cluster: &mut Cluster) {
    cluster.run(40 * SECOND);
    order(cluster, |roster| roster.abandon("0").unwrap());
}

/// The work that a copy's author is told has not taken effect.
fn lost_by(cluster: &mut Cluster, copy: usize) -> Vec<Work> {
    let (reader, writer) = (cluster.open(6), cluster.copies[copy].writer.get());
    cluster.copies[reader].inbox = Some(Inbox::new(Whose::Writers(vec![writer])));
    cluster.connect(reader, 6);
    cluster.until("the inbox is read", |it| it.copies[reader].inbox.as_ref().unwrap().is_read());
    cluster.sync(reader);
    cluster.copies[reader].inbox.iter().flat_map(Inbox::entries).map(|it| it.entry.work.clone()).collect()
}

#[test]
fn if_the_site_is_lost_work_on_its_shape_is_in_the_inbox_and_no_more_deposits_are_taken() {
    for lose in [refill_the_first_site, abandon_the_first_site] {
        let (mut cluster, copy) = with_deposits(|_| {});
        cluster.save(copy, define("c", "A.y = B.y"));
        cluster.save(copy, set("B.x", 4));
        lose(&mut cluster);
        assert_eq!(after_a_sync(&mut cluster, 6), [None, Some(4)]);
        let lost = lost_by(&mut cluster, copy);
        assert!(
            matches!(lost[..], [Work::Write { value: Value::Number(3), .. }, Work::Tie { .. }]),
            "{lost:?}"
        );
        assert!(cluster.copies[copy].connection.is_none());
        cluster.deposit_at(copy, 4);
        cluster.until("it is refused", |it| it.copies[copy].error.is_some());
    }
}

#[test]
fn deposits_take_effect_though_an_earlier_edit_of_their_writer_is_lost() {
    let mut cluster = Cluster::new(3, 3);
    let [copy, watcher] = [0, 7].map(|server| cluster.open(server));
    cluster.save(copy, create("B", 0));
    cluster.sync(watcher);
    cluster.isolate(&[0, 1, 2]);
    cluster.save(copy, create("A", 1));
    kill_the_first_site(&mut cluster);
    cluster.deposit_at(copy, 3);
    (1..=10).for_each(|x| cluster.save(copy, set("B.x", x)));
    abandon_the_first_site(&mut cluster);
    assert_eq!(after_a_sync(&mut cluster, 6), [None, Some(10)]);
    cluster.assert_agreed(&[watcher]);
}

/// As [`with_deposits`], but the colleague has not heard that `A` is saved. Returns that copy.
fn with_a_colleague_who_still_has_it() -> (Cluster, usize) {
    with_a_colleague_who_still_has([create("A", 1)], |_| {})
}

fn with_a_colleague_who_still_has(
    edits: impl IntoIterator<Item = Request>,
    tune: fn(&mut Config),
) -> (Cluster, usize) {
    let mut cluster = Cluster::tuned(3, 3, tune);
    let [copy, lost, colleague] = [0, 1, 3].map(|server| cluster.open(server));
    cluster.copies[colleague].connection = None;
    cluster.isolate(&[0, 1, 2]);
    edits.into_iter().for_each(|edit| cluster.edit(lost, edit));
    cluster.copies[colleague].writer = cluster.copies[lost].writer;
    cluster.copies[colleague].unsaved = cluster.copies[lost].unsaved.clone();
    kill_the_first_site(&mut cluster);
    cluster.deposit_at(copy, 3);
    cluster.save(copy, set("A.x", 3));
    (cluster, colleague)
}

#[test]
fn a_deposit_finds_the_lost_shape_that_a_later_deposit_makes() {
    let (mut cluster, colleague) = with_a_colleague_who_still_has_it();
    // It has seen something else of that site's.
    cluster.copies[colleague].vector = cluster.copies[0].vector.clone();
    cluster.deposit_at(colleague, 8);
    cluster.until("it is saved", |it| it.copies[colleague].unsaved.is_empty());
    refill_the_first_site(&mut cluster);
    assert_eq!(after_a_sync(&mut cluster, 6), [Some(3), None]);
    assert!(
        !cluster
            .servers()
            .any(|server| cluster.noticed(server, |it| matches!(it, Notice::DepositsOrphaned(_))))
    );
}

#[test]
fn all_agree_however_the_return_of_a_lost_edit_races_the_release_of_one_that_names_it() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay_ms in [0, 20, 200, 5_000] {
        let (mut cluster, colleague) = with_a_colleague_who_still_has_it();
        refill_the_first_site(&mut cluster);
        let is_release = |it: &Notice| matches!(it, Notice::DepositsOrphaned(1));
        cluster.until("it is released", |it| it.servers().any(|server| it.noticed(server, is_release)));
        cluster.isolate(&[6, 7, 8]);
        cluster.connect(colleague, 8);
        if delay_ms > 0 {
            let unsaved = std::mem::take(&mut cluster.copies[colleague].unsaved);
            cluster.cut.clear();
            cluster.run(delay_ms * 1_000);
            cluster.copies[colleague].unsaved = unsaved;
        }
        cluster.until("it is saved", |it| it.copies[colleague].unsaved.is_empty());
        cluster.cut.clear();
        let reader = cluster.open(4);
        cluster.assert_agreed(&[reader, colleague]);
        let checkup = cluster.parts(4).0.ask_checkup(false);
        cluster.until("it is checked", |it| it.server(4).checkup(checkup).is_some());
        assert_eq!(cluster.server(4).checkup(checkup), Some(Checkup::Equal));
        outcomes.insert((cluster.copies[reader].get("A.x"), lost_by(&mut cluster, 0).len()));
    }
    assert_eq!(Vec::from_iter(outcomes), [(Some(1), 1), (Some(3), 0)]);
}

/// The first site is lost, and so long after the deposits are released the colleague sends its edits again.
fn resend_after_the_release(cluster: &mut Cluster, colleague: usize, delay_ms: u64) {
    refill_the_first_site(cluster);
    let is_release = |it: &Notice| matches!(it, Notice::DepositsOrphaned(_));
    cluster.until("it is released", |it| it.servers().any(|server| it.noticed(server, is_release)));
    cluster.run(delay_ms * 1_000);
    resend(cluster, colleague);
}

fn resend(cluster: &mut Cluster, colleague: usize) {
    cluster.connect(colleague, 8);
    cluster.until("it is saved", |it| it.copies[colleague].unsaved.is_empty());
}

#[test]
fn deposited_removals_hold_whenever_the_lost_edits_are_sent_again() {
    for delay_ms in [0, 20, 200, 5_000] {
        let lost = [create("A", 1), create("B", 2), create("C", 3), define("old", "B.y = C.y")];
        let (mut cluster, colleague) = with_a_colleague_who_still_has(lost, |_| {});
        cluster.save(0, Request::Batch(vec![Request::Delete { shape: "A".into() }, remove("old")]));
        let watcher = cluster.open(7);
        resend_after_the_release(&mut cluster, colleague, delay_ms);
        assert_eq!(after_a_sync(&mut cluster, 8), [None, Some(2)], "{delay_ms}");
        cluster.assert_agreed(&[watcher, colleague]);
        assert!(cluster.copies[watcher].layout.constraint("old").is_none(), "{delay_ms}");
    }
}

#[test]
fn a_deposited_deletion_waits_for_the_lost_shape_through_a_power_cut_and_the_wiping_of_each_disk() {
    let (mut cluster, colleague) = with_a_colleague_who_still_has([create("A", 1)], trim_soon);
    cluster.save(0, Request::Delete { shape: "A".into() });
    refill_the_first_site(&mut cluster);
    assert_eq!(after_a_sync(&mut cluster, 6), [None, None]);
    renew_every_disk(&mut cluster, 0..9);
    after_a_sync(&mut cluster, 8);
    cluster.crash(0);
    resend(&mut cluster, colleague);
    assert_eq!(after_a_sync(&mut cluster, 8), [None, None]);
}

#[test]
fn a_deposited_definition_holds_or_is_in_the_inbox_whenever_its_lost_shape_is_sent_again() {
    for delay_ms in [0, 20, 200, 500, 5_000] {
        let (mut cluster, colleague) = with_a_colleague_who_still_has_it();
        cluster.save(0, define("t", "A.y := 7"));
        let watcher = cluster.open(7);
        resend_after_the_release(&mut cluster, colleague, delay_ms);
        cluster.sync(watcher);
        let is_told = lost_by(&mut cluster, 0).iter().any(|it| !matches!(it, Work::Write { .. }));
        assert_ne!(cluster.copies[watcher].layout.constraint("t").is_some(), is_told, "{delay_ms}");
    }
}

#[test]
fn a_server_that_could_serve_a_copy_takes_its_deposits_once_the_cluster_is_raised_past_its_program() {
    let (newest, older) = (loft_wire::Level::NEWEST, loft_wire::Level::NEWEST.lowest_spoken());
    for (level, program, is_taken) in [(older, older, false), (newest, newest, false), (newest, older, true)]
    {
        let mut cluster = Cluster::tuned(1, 3, |_| {});
        let change = cluster.ask(0, vec![loft_server::Register::default().setting_level(level)]);
        cluster.outcome(change).unwrap();
        let copy = cluster.open(0);
        cluster.save(copy, create("A", 1));
        cluster.deposit_as(program, copy, 1);
        cluster.edit(copy, create("B", 2));
        cluster.run(SECOND);
        assert_eq!(after_a_sync(&mut cluster, 2), [Some(1), is_taken.then_some(2)], "{level}, {program}");
    }
}

/// The first site dies with the only `Last`. Its copy then deposits a drag of A, and B is untied from that at another site.
/// More is saved there than is kept of the past. Returns the copy that did.
fn after_a_long_outage() -> (Cluster, usize) {
    let mut cluster = Cluster::tuned(3, 3, |config| {
        (config.cut_step_edits, config.disk_budget_bytes, config.segment_bytes) = (5, 1, 4_000);
        config.window_bytes = 2_000;
    });
    let change = cluster.ask(0, vec![Register::default().setting_level(Level::STRAGGLERS)]);
    cluster.outcome(change).unwrap();
    let (copy, colleague) = crate::arbiter::link(&mut cluster, 0, 4);
    cluster.isolate(&[0, 1, 2]);
    cluster.save(copy, create("Last", 1));
    kill_the_first_site(&mut cluster);
    cluster.deposit_at(copy, 3);
    cluster.save(copy, set("A.x", 1_000));
    cluster.copies[copy].connection = None;
    cluster.run(SECOND);
    cluster.save(colleague, remove("ab"));
    for step in 0..400 {
        cluster.edit(colleague, set("C.x", step));
        cluster.run(SECOND / 10);
    }
    (cluster, colleague)
}

fn assert_settled_in_order(cluster: &mut Cluster, colleague: usize) {
    assert_eq!(after_a_sync(cluster, 6), [Some(1_000); 2]);
    cluster.assert_agreed(&[colleague]);
    assert_eq!(cluster.status(6).overdue, 0);
}

#[test]
fn deposits_are_settled_in_priority_order_after_a_long_outage_however_that_ends() {
    let start_it = |cluster: &mut Cluster| (0..3).for_each(|server| cluster.start(server));
    for end in [start_it, refill_the_first_site, abandon_the_first_site] {
        let (mut cluster, colleague) = after_a_long_outage();
        end(&mut cluster);
        assert_settled_in_order(&mut cluster, colleague);
    }
}

#[test]
fn so_they_are_if_the_power_fails_between_their_release_and_their_cut() {
    let (mut cluster, colleague) = after_a_long_outage();
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("it is released", |it| it.copies[colleague].get("A.x") == Some(1_000));
    cluster.servers().for_each(|server| cluster.crash(server));
    cluster.servers().for_each(|server| cluster.start(server));
    cluster.until("it serves", |it| it.status(4).serving);
    cluster.connect(colleague, 4);
    cluster.until("it is open", |it| it.copies[colleague].is_caught_up);
    assert_settled_in_order(&mut cluster, colleague);
}

/// The first site dies with the only `Last`. Three of its copies then deposit 300 steps each, at three servers.
fn after_a_long_day(sites: usize) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::tuned(sites, 3, |config| {
        (config.release_edits, config.release_us_per_edit, config.cut_step_edits) = (20, 2_000, 50);
        // A tenth of what they take singly.
        config.deposit_bytes = 30_000;
    });
    cluster.raise();
    let copies = [0, 1, 2].map(|server| cluster.open(server));
    copies.iter().for_each(|&copy| cluster.save(copy, create(&format!("S{copy}"), 0)));
    cluster.run(SECOND);
    cluster.isolate(&[0, 1, 2]);
    cluster.save(copies[0], create("Last", 1));
    kill_the_first_site(&mut cluster);
    copies.iter().zip([3, 5, 3 * sites - 1]).for_each(|(&copy, server)| cluster.deposit_at(copy, server));
    for step in 1..=300 {
        copies.iter().for_each(|&copy| cluster.save(copy, set(&format!("S{copy}.x"), step)));
    }
    cluster.run(2 * SECOND);
    (cluster, copies)
}

#[test]
fn a_long_day_of_deposits_is_saved_released_at_a_pace_and_settled_in_order() {
    let start_it: fn(&mut Cluster) = |cluster| (0..3).for_each(|server| cluster.start(server));
    for (sites, end) in
        [(3, start_it), (6, start_it), (3, refill_the_first_site), (6, abandon_the_first_site)]
    {
        let (mut cluster, copies) = after_a_long_day(sites);
        let status = cluster.status(4);
        assert!(status.unseen_edits == 900 && (1..100).contains(&status.unseen_percent()), "{status:?}");
        let reader = cluster.open(4);
        let fed = cluster.copies[reader].edits_fed;
        end(&mut cluster);
        cluster.until("the release has begun", |it| it.copies[reader].edits_fed > fed + 1);
        cluster.run(SECOND / 2);
        assert!(cluster.copies[reader].edits_fed < fed + 400);
        // The keeper is among these.
        [3, 3 * sites - 1].into_iter().for_each(|server| cluster.crash(server));
        cluster.until("all are released", |it| it.status(4).unseen_edits == 0);
        cluster.sync(reader);
        assert_eq!(copies.map(|copy| cluster.copies[reader].get(&format!("S{copy}.x"))), [Some(300); 3]);
        assert_eq!(cluster.status(4).overdue, 0);
    }
}

#[test]
fn a_copy_with_a_long_backlog_goes_on_depositing_until_that_is_released() {
    let (mut cluster, [.., copy]) = after_a_long_day(3);
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("the release has begun", |it| it.status(8).unseen_edits < 900);
    cluster.save(copy, set(&format!("S{copy}.x"), 301));
    cluster.until("it is sent away", |it| it.copies[copy].connection.is_none());
    let reader = cluster.open(8);
    assert!(cluster.copies[reader].get(&format!("S{copy}.x")) > Some(280));
}

/// Servers remember only the last 130,000 edits' fingerprints. A later repeat would hold up verdicts for an audit.
#[test]
fn deposits_whose_edits_have_been_sent_again_are_released_before_other_backlogs() {
    for again in 0..3 {
        let (mut cluster, copies) = after_a_long_day(3);
        (0..3).for_each(|server| cluster.start(server));
        cluster.until("the release has begun", |it| it.status(8).unseen_edits < 900);
        cluster.connect(copies[again], 8);
        let writer = cluster.copies[copies[again]].writer;
        cluster.until("its own are out", |it| {
            it.server(8).deposits().edits().all(|it| it.unwrap().writer != writer)
        });
        assert!(cluster.status(8).unseen_edits > 250, "{}", cluster.status(8).unseen_edits);
    }
}

#[test]
fn one_server_releases_a_backlog_from_its_first_edit_though_the_sites_are_far_apart() {
    let (mut cluster, _) = after_a_long_day(3);
    let shown = |cluster: &Cluster| Vec::from_iter(cluster.status(4).visible.iter());
    let before = shown(&cluster);
    cluster.wan_us = SECOND / 5;
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("most are released", |it| it.status(4).unseen_edits < 400);
    let is_new = |at: &loft_wire::Position| at.stream.server >= 3 && !before.contains(at);
    assert!(shown(&cluster).into_iter().filter(is_new).count() <= 1, "{before:?} {:?}", shown(&cluster));
}

#[test]
#[should_panic(expected = "it has no news")]
fn a_copy_has_news_while_its_long_backlog_is_released() {
    let (mut cluster, [.., copy]) = after_a_long_day(3);
    let colleague = cluster.open(4);
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("the release has begun", |it| it.status(8).unseen_edits < 900);
    cluster.save(colleague, create("News", 1));
    let has_news = |it: &Cluster| it.copies[copy].get("News.x").is_some();
    while !has_news(&cluster) && cluster.status(8).unseen_edits > 450 {
        if cluster.copies[copy].connection.is_none() {
            cluster.connect(copy, 8);
        }
        cluster.run(SECOND / 100);
    }
    assert!(has_news(&cluster), "it has no news, though half of all is released");
}
