//! Different edits under one writer and number, through two servers.

use loft_authoring::Authoring;
use loft_layout::{Edit, Op, Request, Writer};
use loft_server::{Checkup, Config, Lane, Notice, Write};
use loft_wire::{Evidence, Proof, Sent, ToServer};

use crate::cluster::{Cluster, SECOND, STEP_US};
use crate::copy::{Copy, create, define, set};

const FORKER: u64 = 77;

fn delete(shape: &str) -> Request {
    Request::Delete { shape: shape.into() }
}

/// Opens a copy that has the same writer as every other twin.
fn twin(cluster: &mut Cluster, server: usize) -> usize {
    let copy = cluster.copies.len();
    cluster.copies.push(Copy::new(FORKER));
    cluster.connect(copy, server);
    cluster.until("the twin has caught up", |it| it.copies[copy].is_caught_up);
    copy
}

/// Three sites of one server, shapes A and B, and an honest copy and a twin at each of the first two.
fn start(tune: fn(&mut Config)) -> (Cluster, [usize; 2], [usize; 2]) {
    let mut cluster = Cluster::tuned(3, 1, tune);
    let honest = [0, 1].map(|server| cluster.open(server));
    cluster.save(honest[0], Request::Batch(vec![create("A", 0), create("B", 0)]));
    cluster.assert_agreed(&honest);
    let twins = [0, 1].map(|server| twin(&mut cluster, server));
    (cluster, honest, twins)
}

fn forkers(cluster: &Cluster, server: usize) -> Vec<u64> {
    cluster.status(server).forks.latest.iter().map(|fork| fork.writer).collect()
}

fn mends(cluster: &Cluster) -> usize {
    let notices = cluster.nodes.iter().flat_map(|node| &node.notices);
    notices.filter(|notice| matches!(notice, Notice::Audited { mended: true })).count()
}

fn by_patches(config: &mut Config) {
    config.merge_after_batches = 4;
}

#[test]
fn another_writers_edit_is_not_saved_behind_a_displaced_one_that_it_names() {
    let (mut cluster, honest, twins) = start(|_| {});
    let mut layout = cluster.copies[twins[0]].layout.clone();
    let requests = [create("C", 0), Request::Batch(vec![create("D", 0), set("C.x", 5)])];
    let edits = [FORKER, FORKER + 1].into_iter().zip(&requests).map(|(writer, request)| {
        layout.author(Writer::from_random(writer), cluster.time_us(), request).unwrap().edit.encode().into()
    });
    let edits = ToServer::Edits(edits.collect());
    cluster.run(SECOND);
    cluster.save(twins[1], set("B.x", 7));
    cluster.assert_agreed(&honest);

    cluster.copies[twins[0]].other_writers = vec![FORKER + 1];
    cluster.connect(twins[0], 0);
    cluster.until("the twin has caught up", |it| it.copies[twins[0]].is_caught_up);
    cluster.send(twins[0], edits);
    cluster.run(SECOND);
    cluster.assert_agreed(&honest);
    assert_eq!(cluster.copies[honest[0]].get("D.x"), None);
    assert!(cluster.copies[twins[0]].error.is_some());
}

#[test]
fn two_edits_under_one_number_both_take_effect_everywhere_with_one_reload() {
    let (mut cluster, honest, twins) = start(|_| {});
    cluster.edit(twins[0], set("A.x", 1));
    cluster.edit(twins[1], delete("A"));
    cluster.run(SECOND / 10);
    assert_eq!(honest.map(|copy| cluster.copies[copy].get("A.x")), [Some(1), None]);

    // The first answer to a sync is already the mended state.
    honest.iter().for_each(|&copy| cluster.sync(copy));
    assert_eq!(honest.map(|copy| cluster.copies[copy].get("A.x")), [None; 2]);
    cluster.assert_agreed(&[honest, twins].concat());
    assert_eq!(honest.map(|copy| cluster.copies[copy].snapshots), [2, 2]);
    assert!(cluster.servers().all(|server| forkers(&cluster, server) == [FORKER]));
    cluster.sync(twins[0]);
    assert_eq!([honest[0], twins[0]].map(|it| cluster.copies[it].forked.clone()), [vec![], vec![FORKER]]);
}

/// An edit that makes a shape at 7. Its microsecond has no room for two such to move to.
fn huge(name: &str, seq: u64, time_us: u64) -> Edit {
    let request = Request::Batch(vec![create(name, 0), set(&format!("{name}.x"), 7)]);
    let edit = loft_layout::Layout::new().author(Writer::from_random(FORKER), time_us, &request);
    let mut edit = Edit { seq, ..edit.unwrap().edit };
    edit.ops.resize(2_000_000, Op::Incidental);
    edit
}

#[test]
fn a_watchers_sync_waits_for_huge_twins_though_the_first_server_is_slow_to_save_them_again() {
    let mut cluster = Cluster::tuned(1, 3, |config| config.request_timeout_us = 20 * SECOND);
    cluster.raise();
    cluster.crash(0);
    cluster.until("another is the arbiter", |it| it.arbiter().is_some_and(|it| it > 0));
    cluster.start(0);
    cluster.run(5 * SECOND);
    let (watcher, time_us) = (cluster.open(2), cluster.time_us());
    cluster.nodes[0].stalled = Some(Lane::Trailing);
    for (seq, name) in [(1, "West"), (2, "East")] {
        let twin = twin(&mut cluster, 2);
        cluster.send(twin, ToServer::Edits(vec![huge(name, seq, time_us).encode().into()]));
        cluster.run(SECOND / 10);
    }
    cluster.sync(watcher);
    assert_eq!(["West.x", "East.x"].map(|name| cluster.copies[watcher].get(name)), [Some(7); 2]);
}

#[test]
fn a_huge_edit_under_a_number_that_its_server_has_is_not_called_saved() {
    let mut cluster = Cluster::tuned(1, 1, |_| {});
    cluster.raise();
    let (watcher, time_us) = (cluster.open(0), cluster.time_us());
    let twins = [0, 0].map(|server| twin(&mut cluster, server));
    for (twin, name) in twins.into_iter().zip(["West", "East"]) {
        let edit = huge(name, 1, time_us);
        cluster.send(twin, ToServer::Edits(vec![edit.encode().into()]));
        cluster.run(SECOND / 10);
    }
    cluster.sync(watcher);
    cluster.run(SECOND);
    assert_eq!(["West.x", "East.x"].map(|name| cluster.copies[watcher].get(name)), [Some(7), None]);
    let second = &cluster.copies[twins[1]];
    let proof = |name| {
        let bytes = huge(name, 1, time_us).encode();
        Sent { seq: 1, time_us, bytes: &bytes }.weigh(Evidence::Reached(second.reached))
    };
    assert_eq!(["West", "East"].map(proof), [Proof::Saved, Proof::Displaced]);
    assert!(second.saved_prints.is_empty());
}

#[test]
fn edits_that_claim_one_identity_both_take_effect_however_large_they_are() {
    let mut cluster = Cluster::tuned(1, 1, |_| {});
    cluster.raise();
    let (honest, time_us) = (cluster.open(0), cluster.time_us());
    for (seq, name) in [(1, "West"), (2, "East")] {
        let twin = twin(&mut cluster, 0);
        cluster.send(twin, ToServer::Edits(vec![huge(name, seq, time_us).encode().into()]));
        cluster.run(SECOND / 10);
    }
    let shown = |it: &Cluster| ["West.x", "East.x"].map(|name| it.copies[honest].get(name));
    cluster.sync(honest);
    assert_eq!(shown(&cluster), [Some(7); 2]);
    cluster.save(honest, Request::Batch(vec![set("West.x", 1), set("East.x", 2)]));
    cluster.sync(honest);
    cluster.assert_agreed(&[honest]);
    assert_eq!((shown(&cluster), cluster.copies[honest].layout.shapes().count()), ([Some(1), Some(2)], 2));
}

#[test]
fn edits_and_verdicts_that_were_built_on_either_side_survive() {
    let (cluster, honest, twins) = start(|_| {});
    build_on_either_side(cluster, honest, twins, |_| {});
}

#[test]
fn they_survive_a_heal_by_patches_too() {
    let (cluster, honest, twins) = start(by_patches);
    build_on_either_side(cluster, honest, twins, |cluster| {
        cluster.until("it has merged one", |it| it.noticed(it.arbiter().unwrap(), is_merge))
    });
}

#[test]
fn they_survive_the_loss_of_a_site_between_its_patch_and_its_log() {
    let (cluster, honest, twins) = start(by_patches);
    build_on_either_side(cluster, honest, twins, |cluster| {
        cluster.until("it has merged one", |it| it.noticed(it.arbiter().unwrap(), is_merge));
        cluster.isolate(&[0]);
        cluster.run(20 * SECOND);
        let awaits = cluster.status(cluster.arbiter().unwrap()).awaits.unwrap();
        assert!(awaits.starts_with("verdicts") && awaits.contains("bring back s0"), "{awaits}");
        cluster.cut.clear();
    });
}

#[test]
fn they_survive_a_heal_that_reaches_the_arbiter_only_through_a_third_site() {
    let (cluster, honest, twins) = start(by_patches);
    build_on_either_side(cluster, honest, twins, |cluster| {
        let arbiter = cluster.arbiter().unwrap();
        cluster.cut.extend([(0, arbiter), (arbiter, 0)]);
    });
}

#[test]
fn verdicts_go_on_when_one_side_is_left_only_in_refills() {
    let mut cluster = Cluster::tuned(3, 3, by_patches);
    let honest = [0, 3].map(|server| cluster.open(server));
    let twins = [0, 3].map(|server| twin(&mut cluster, server));
    cluster.isolate(&[0, 1, 2]);
    cluster.save(twins[0], create("West", 1));
    cluster.save(twins[1], create("East", 2));
    (0..20).for_each(|step| cluster.save(honest[0], create(&format!("S{step}"), step)));
    for server in 0..3 {
        cluster.wipe(server);
        cluster.start(server);
        cluster.run(20 * SECOND);
    }
    cluster.cut.clear();
    cluster.until("it is in doubt", |it| it.arbiter().is_some_and(|server| it.status(server).in_doubt));
    cluster.sync(honest[1]);
    cluster.save(honest[1], define("c", "West.x = East.x"));
    cluster.sync(honest[1]);
    assert!(cluster.copies[honest[1]].layout.constraint("c").is_some_and(|it| !it.is_pending()));
}

#[test]
fn verdicts_that_wait_for_a_lost_side_go_on_once_it_is_given_up_and_a_rebase_is_ordered() {
    assert_a_rebase_ends_the_wait(|cluster, duration_us| cluster.run(duration_us));
}

#[test]
fn so_they_do_while_rulings_keep_coming() {
    assert_a_rebase_ends_the_wait(run_with_rulings);
}

/// Has the register changed four times a second, while each job of a trailing copy takes a few ticks.
fn run_with_rulings(cluster: &mut Cluster, duration_us: u64) {
    for _ in 0..4 * duration_us / SECOND {
        let key = format!("test/{}", cluster.now_us);
        cluster.ask(1, vec![Write { key, expected: None, value: Some("".into()) }]);
        for _ in 0..10 {
            for (stalled, steps) in [(Some(Lane::Trailing), 4), (None, 1)] {
                cluster.nodes.iter_mut().for_each(|node| node.stalled = stalled);
                cluster.run(steps * STEP_US);
            }
        }
    }
}

fn assert_a_rebase_ends_the_wait(run: fn(&mut Cluster, u64)) {
    for is_abandoned in [false, true] {
        let (mut cluster, honest, twins) = start(by_patches);
        cluster.isolate(&[0]);
        cluster.until("the others have an arbiter", |it| it.arbiter().is_some_and(|server| server > 0));
        cluster.save(twins[0], create("West", 1));
        cluster.save(twins[1], create("East", 2));
        (0..20).for_each(|step| cluster.save(honest[0], set("B.y", step)));
        cluster.run(5 * SECOND);
        cluster.cut.clear();
        cluster.until("it has merged one", |it| it.noticed(it.arbiter().unwrap(), is_merge));
        cluster.isolate(&[0]);
        cluster.run(SECOND);
        cluster.wipe(0);
        cluster.cut.clear();
        cluster.save(honest[1], define("c", "A.x = B.x"));
        let is_pending = |it: &Cluster| it.copies[honest[1]].layout.constraint("c").unwrap().is_pending();
        let order_rebase = |cluster: &mut Cluster| {
            let change = cluster.ask(1, vec![cluster.server(1).register().unwrap().ordering_rebase()]);
            cluster.outcome(change).unwrap();
            cluster.until("it is decided", |it| !it.server(1).register().unwrap().has_rebase_order());
        };
        cluster.run(20 * SECOND);
        // It is declined while a site is away.
        assert!(is_pending(&cluster));
        order_rebase(&mut cluster);
        assert!(is_pending(&cluster) && cluster.status(1).rebases == 0);

        if is_abandoned {
            crate::members::order(&mut cluster, |roster| roster.abandon("0").unwrap());
        } else {
            cluster.start(0);
        }
        run(&mut cluster, 30 * SECOND);
        let awaits = cluster.status(cluster.arbiter().unwrap()).awaits.expect("it says what to do");
        assert!(is_pending(&cluster) && awaits.contains("loft cluster rebase"), "{awaits}");
        order_rebase(&mut cluster);
        cluster.sync(honest[1]);
        assert!(!is_pending(&cluster));
    }
}

#[test]
fn an_edit_that_comes_to_an_arbiter_in_doubt_in_a_patch_and_again_in_a_batch_is_judged_once() {
    // With no cut, the doubt that the first round raises stays open.
    let mut cluster = Cluster::tuned(3, 1, |config| {
        by_patches(config);
        config.cut_interval_us = 100 * SECOND;
    });
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    let [arbiter, near, far] = [0, 1, 2].map(|step| (cluster.arbiter().unwrap() + step) % 3);
    let author = cluster.open(far);
    cluster.save(author, create("A", 0));
    cluster.run(SECOND);
    for (name, eq) in [("c", "A.y = A.x"), ("d", "A.w = A.x")] {
        cluster.isolate(&[far]);
        cluster.edit(author, define(name, eq));
        let edit = cluster.copies[author].unsaved.clone();
        (0..20).for_each(|step| cluster.save(author, set("A.x", step)));
        cluster.run(2 * SECOND);
        cluster.cut.clear();
        cluster.isolate(&[near]);
        cluster.run(3 * SECOND);
        let resender = cluster.copies.len();
        cluster.copies.push(Copy::new(cluster.copies[author].writer.get()));
        cluster.connect(resender, near);
        cluster.until("it has caught up", |it| it.copies[resender].is_caught_up);
        cluster.copies[resender].unsaved = edit;
        cluster.until("it is saved again", |it| it.copies[resender].unsaved.is_empty());
        cluster.cut.clear();
        cluster.run(3 * SECOND);
        assert!(cluster.arbiter() == Some(arbiter) && cluster.status(arbiter).in_doubt);
    }
    let verdicts = &cluster.copies[author].verdicts;
    assert!(verdicts.len() == 2 && verdicts.iter().all(|it| it.rejection.is_none()), "{verdicts:?}");
}

fn is_merge(notice: &Notice) -> bool {
    matches!(notice, Notice::Merged(_))
}

fn build_on_either_side(mut cluster: Cluster, honest: [usize; 2], twins: [usize; 2], heal: fn(&mut Cluster)) {
    cluster.isolate(&[0]);
    cluster.until("the others have an arbiter", |it| it.arbiter().is_some_and(|server| server > 0));
    cluster.save(twins[0], Request::Batch(vec![create("West", 1), define("w", "A.x = B.x + 10")]));
    cluster.save(twins[1], Request::Batch(vec![create("East", 2), define("e", "A.x = B.x + 20")]));
    cluster.run(SECOND / 10);
    for (copy, side) in honest.into_iter().zip(["West", "East"]) {
        cluster.save(copy, create(&format!("By{side}"), 5));
        cluster.save(copy, set(&format!("{side}.y"), 9));
        cluster.save(copy, define(side, &format!("By{side}.y = {side}.y + 1")));
    }
    (0..20).for_each(|step| cluster.save(honest[0], set("B.y", step)));
    cluster.run(5 * SECOND);
    cluster.cut.clear();
    heal(&mut cluster);
    cluster.assert_agreed(&[honest, twins].concat());
    let read = ["West.y", "East.y", "ByWest.x", "ByEast.x"].map(|it| cluster.copies[honest[1]].get(it));
    assert_eq!(read, [Some(9), Some(9), Some(5), Some(5)]);
    let constraints = cluster.copies[honest[1]].layout.constraints();
    let constraints: Vec<_> =
        constraints.map(|it| (it.name().into_owned(), it.computes().is_some())).collect();
    // The arbiter had accepted e before it heard of w, and it had both sides when it judged West.
    assert_eq!(
        constraints,
        ["e", "West", "East"].map(|name| (name.to_owned(), true)),
        "the verdicts are those of both sides"
    );
}

#[test]
fn a_forked_suffix_across_a_partition_that_heals_by_patches() {
    for lengths in [[20, 20], [20, 35], [35, 20]] {
        let (mut cluster, honest, twins) = start(by_patches);
        cluster.isolate(&[0]);
        for (side, length) in lengths.into_iter().enumerate() {
            (0..length).for_each(|step| cluster.save(twins[side], create(&format!("S{side}-{step}"), step)));
            cluster.save(honest[side], set(["A.x", "B.x"][side], 7));
        }
        cluster.run(3 * SECOND);
        cluster.cut.clear();
        cluster.assert_agreed(&[honest, twins].concat());
        assert!(cluster.noticed(0, is_merge));
        assert_eq!(["A.x", "B.x"].map(|it| cluster.copies[honest[0]].get(it)), [Some(7); 2]);
        assert_eq!(cluster.copies[honest[0]].layout.shapes().count() as i64, 2 + lengths[0] + lengths[1]);
        assert_eq!(forkers(&cluster, 2), [FORKER]);
    }
}

#[test]
fn a_side_is_read_from_a_server_that_lacked_it_when_first_asked() {
    let (mut cluster, honest, twins) = start(by_patches);
    let gone = usize::from(cluster.arbiter() == Some(0));
    cluster.isolate(&[gone]);
    cluster.save(twins[0], create("West", 1));
    cluster.save(twins[1], create("East", 2));
    (0..20).for_each(|step| cluster.save(twins[gone], set("B.x", step)));
    cluster.run(2 * SECOND);
    cluster.is_lost = |message| format!("{message:?}").starts_with("PeerMessage(Answer(Spool");
    cluster.cut.clear();
    cluster.run(2 * SECOND);
    crate::members::begin(&mut cluster, &[gone], &[gone]);
    cluster.run(20 * SECOND);
    cluster.is_lost = |message| {
        let text = format!("{message:?}");
        text.starts_with("PeerMessage(Answer(Spool") && !text.contains("Refill")
    };
    cluster.until("it is replaced", |it| it.server(2).roster().is_retired(gone));
    cluster.is_lost = |_| false;
    let reader = honest[1 - gone];
    cluster.sync(reader);
    assert_eq!(["West.x", "East.x"].map(|it| cluster.copies[reader].get(it)), [Some(1), Some(2)]);
}

#[test]
fn a_restart_at_any_point_loses_neither_edit() {
    for tenths in (1..30).step_by(3) {
        let (mut cluster, honest, twins) = start(|config| config.checkpoint_bytes = 300);
        cluster.edit(twins[0], create("West", 1));
        cluster.edit(twins[1], create("East", 2));
        cluster.run(tenths * SECOND / 10);
        for _ in 0..2 {
            cluster.servers().for_each(|server| cluster.crash(server));
            cluster.servers().for_each(|server| cluster.start(server));
            cluster.until("they serve", |it| it.servers().all(|server| it.status(server).serving));
            // Each copy goes to the server that showed the other edit.
            honest.iter().for_each(|&copy| cluster.connect(copy, 1 - copy));
            cluster.until("they are back", |it| honest.iter().all(|&copy| it.copies[copy].is_caught_up));
            cluster.assert_agreed(&honest);
        }
        assert_eq!(["West.x", "East.x"].map(|it| cluster.copies[honest[0]].get(it)), [Some(1), Some(2)]);
        assert_eq!(forkers(&cluster, 0), [FORKER]);
    }
}

#[test]
fn a_server_that_was_away_for_the_whole_mending_is_mended_when_it_returns() {
    let mut cluster = Cluster::tuned(1, 3, by_patches);
    let honest = [0, 2].map(|server| cluster.open(server));
    let twins = [0, 2].map(|server| twin(&mut cluster, server));
    cluster.cut.extend([(0, 2), (2, 0)]);
    cluster.edit(twins[0], create("West", 1));
    cluster.run(SECOND / 200);
    cluster.cut.insert((1, 2));
    cluster.edit(twins[1], create("East", 2));
    cluster.run(SECOND / 10);
    cluster.cut.clear();
    cluster.isolate(&[2]);
    cluster.until("the others have mended it", |it| it.status(0).forks.reloads > 0);
    (0..20).for_each(|step| cluster.save(honest[0], set("West.y", step)));
    cluster.cut.clear();
    cluster.until("it serves", |it| it.status(2).serving);
    cluster.connect(honest[1], 2);
    cluster.until("the copy is back", |it| it.copies[honest[1]].is_caught_up);
    cluster.assert_agreed(&honest);
}

#[test]
fn a_copy_that_reloaded_at_a_server_which_then_stalled_or_died_unmended_reloads_again() {
    for (has_died, is_replaced) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::new(1, 3);
        cluster.until("there is an arbiter", |it| it.arbiter().is_some());
        let [sound, middle, slow] = [0, 1, 2].map(|step| (cluster.arbiter().unwrap() + step) % 3);
        let honest = cluster.open(slow);
        let twins = [sound, slow].map(|server| twin(&mut cluster, server));
        cluster.nodes[slow].stalled = Some(Lane::Trailing);
        // The slow server is the only one to take the later edit first.
        cluster.cut.extend([(sound, slow), (middle, slow)]);
        cluster.save(twins[0], create("Earlier", 1));
        cluster.edit(twins[1], create("Later", 2));
        cluster.run(SECOND / 200);
        cluster.cut.remove(&(middle, slow));
        cluster.until("the others stop waiting for its audit", |it| it.copies[honest].snapshots == 2);
        cluster.run(SECOND / 10);
        let shown = |it: &Cluster| ["Earlier.x", "Later.x"].map(|attr| it.copies[honest].get(attr));
        assert_eq!(shown(&cluster), [None, Some(2)]);

        if has_died {
            cluster.crash(slow);
        }
        if is_replaced {
            cluster.wipe(slow);
            cluster.nodes[slow].stalled = None;
            cluster.start(slow);
        }
        cluster.cut.clear();
        cluster.connect(honest, sound);
        cluster.until("the copy is back", |it| it.copies[honest].is_caught_up);
        cluster.sync(honest);
        assert_eq!(shown(&cluster), [Some(1), Some(2)]);
        cluster.nodes[slow].stalled = None;
        cluster.assert_agreed(&[honest]);
    }
}

#[test]
fn a_server_that_reaches_the_arbiter_only_through_a_third_site_still_ends_its_audit() {
    let mut cluster = Cluster::new(3, 1);
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    let [arbiter, far] = [0, 1].map(|step| (cluster.arbiter().unwrap() + step) % 3);
    let honest = cluster.open(far);
    let twins = [arbiter, far].map(|server| twin(&mut cluster, server));
    cluster.cut.extend([(arbiter, far), (far, arbiter)]);
    cluster.nodes[far].stalled = Some(Lane::Trailing);
    cluster.edit(twins[0], create("Earlier", 1));
    cluster.run(SECOND / 200);
    cluster.edit(twins[1], create("Later", 2));
    cluster.until("the others stop waiting for its audit", |it| it.copies[honest].snapshots == 2);
    cluster.nodes[far].stalled = None;
    cluster.sync(honest);
    assert_eq!(["Earlier.x", "Later.x"].map(|it| cluster.copies[honest].get(it)), [Some(1), Some(2)]);
    assert_eq!((cluster.arbiter(), cluster.status(far).forks.reloads), (Some(arbiter), 2));
}

/// Server 0 is cut off with the first copy, one of whose edits the other side has saved too.
fn resend_across_a_partition(tune: fn(&mut Config)) -> (Cluster, [usize; 2]) {
    let (mut cluster, honest, _) = start(tune);
    cluster.isolate(&[0]);
    cluster.edit(honest[0], create("Twice", 1));
    let edit = cluster.copies[honest[0]].unsaved.clone();
    cluster.until("it is saved", |it| it.copies[honest[0]].unsaved.is_empty());
    let resender = cluster.copies.len();
    cluster.copies.push(Copy::new(cluster.copies[honest[0]].writer.get()));
    cluster.connect(resender, 1);
    cluster.until("it has caught up", |it| it.copies[resender].is_caught_up);
    cluster.copies[resender].unsaved = edit;
    cluster.until("it is saved again", |it| it.copies[resender].unsaved.is_empty());
    for (copy, step) in honest.into_iter().flat_map(|copy| (0..20).map(move |step| (copy, step))) {
        cluster.save(copy, set("A.x", step));
    }
    cluster.run(2 * SECOND);
    (cluster, honest)
}

#[test]
fn a_resender_gets_news_at_a_server_that_is_cut_off_again_before_its_audit() {
    assert_a_resender_gets_news_at(0, by_patches);
}

/// A known issue. That server has the writer's earlier edits alone, so it cannot tell whether the later ones follow them.
#[test]
#[should_panic(expected = "waited in vain until it has the news")]
fn so_does_a_resender_that_returns_to_the_side_that_it_had_left() {
    assert_a_resender_gets_news_at(1, |config| {
        if config.me == 1 {
            by_patches(config)
        }
    });
}

fn assert_a_resender_gets_news_at(server: usize, tune: fn(&mut Config)) {
    let (mut cluster, [resender, _]) = resend_across_a_partition(tune);
    cluster.is_lost = |message| crate::cluster::is_a("Ask(Items", message);
    cluster.cut.clear();
    cluster.until("it is patched", |it| it.noticed(server, is_merge));
    cluster.isolate(&[server]);
    cluster.copies[resender].must_reload = true;
    cluster.connect(resender, server);
    let colleague = cluster.open(server);
    cluster.save(colleague, create("News", 1));
    cluster.until("it has the news", |it| it.copies[resender].get("News.x") == Some(1));
}

#[test]
fn a_resender_whose_audit_needs_a_cut_off_site_can_deposit_while_rulings_keep_coming() {
    let (mut cluster, [resender, _]) = resend_across_a_partition(|config| {
        if config.me > 0 {
            by_patches(config)
        }
    });
    cluster.is_lost = |message| crate::cluster::is_a("Ask(Items", message);
    cluster.cut.clear();
    cluster.until("both are patched", |it| [1, 2].iter().all(|&server| it.noticed(server, is_merge)));
    cluster.isolate(&[0]);
    cluster.is_lost = |_| false;
    cluster.copies[resender].connection = None;
    cluster.edit(resender, create("Late", 1));
    run_with_rulings(&mut cluster, 20 * SECOND);
    let rulings = cluster.status(1).trailing_rulings;
    cluster.deposit_at(resender, 1);
    run_with_rulings(&mut cluster, 2 * SECOND);
    assert!(cluster.status(1).in_doubt && cluster.status(1).trailing_rulings > rulings);
    assert!(cluster.copies[resender].unsaved.is_empty(), "it cannot save");
}

#[test]
fn an_edit_that_is_sent_through_both_sides_of_a_partition_is_no_fork() {
    let (mut cluster, honest) = resend_across_a_partition(by_patches);
    cluster.cut.clear();
    cluster.assert_agreed(&honest);
    assert!(cluster.noticed(0, |it| matches!(it, Notice::Audited { mended: false })));
    assert_eq!((mends(&cluster), cluster.status(0).forks.reloads), (0, 0));
}

#[test]
fn forking_again_and_again_reloads_the_cluster_once_a_pause_and_starves_no_sync() {
    let (mut cluster, honest, twins) = start(|config| config.reload_pause_us = 30 * SECOND);
    let synced = cluster.copies[honest[1]].synced;
    for round in 0..80 {
        for (side, twin) in twins.into_iter().enumerate() {
            cluster.copies[twin].writer = loft_layout::Writer::from_random(1_000 + round);
            cluster.connect(twin, side);
        }
        cluster.until("they are back", |it| twins.iter().all(|&twin| it.copies[twin].is_caught_up));
        cluster.edit(twins[0], set("A.x", round as i64));
        cluster.edit(twins[1], set("B.x", round as i64));
        cluster.run(SECOND / 2);
        cluster.save(honest[0], set("A.y", round as i64));
        // An answer may have a copy reload. It then asks again.
        let must_reload = cluster.copies[honest[1]].must_reload;
        if must_reload {
            cluster.connect(honest[1], 1);
            cluster.until("it has reloaded", |it| it.copies[honest[1]].is_caught_up);
        }
        if round == 0 || must_reload {
            cluster.send(honest[1], ToServer::Sync { id: synced + 1 });
        }
    }
    assert!(cluster.status(1).in_doubt && cluster.copies[honest[1]].synced > synced);
    assert!(cluster.status(0).forks.reloads <= 4, "{:?}", cluster.status(0).forks);
    cluster.assert_agreed(&honest);
    assert_eq!(cluster.copies[honest[1]].get("A.y"), Some(79));
}

#[test]
fn a_server_finds_its_own_damaged_live_layout_unasked() {
    let (mut cluster, ..) = start(|config| config.checkup_interval_us = 5 * SECOND);
    let live = cluster.parts(0).1[Lane::Live as usize].live_layout().unwrap();
    live.author(loft_layout::Writer::from_random(5), 0, &set("A.x", 666)).unwrap();
    cluster.until("it says so", |it| it.status(0).is_damaged);
    cluster.parts(0).0.ask_checkup(true);
    cluster.until("it is mended", |it| it.servers().all(|at| !it.status(at).is_damaged));
}

#[test]
fn damage_is_mended_while_a_cut_keeps_a_fork_in_doubt() {
    let (mut cluster, _, twins) = start(|config| config.scrub_interval_us = 10 * SECOND);
    cluster.isolate(&[2]);
    cluster.edit(twins[0], set("B.x", 1));
    cluster.edit(twins[1], set("B.y", 2));
    cluster.run(40 * SECOND);
    assert!(cluster.status(0).in_doubt);
    let live = cluster.parts(0).1[Lane::Live as usize].live_layout().unwrap();
    live.author(loft_layout::Writer::from_random(5), 0, &set("A.x", 666)).unwrap();
    cluster.run(30 * SECOND);
    let reader = cluster.open(0);
    assert_eq!(["A.x", "B.x", "B.y"].map(|it| cluster.copies[reader].get(it)), [0, 1, 2].map(Some));
}

#[test]
fn a_checkup_finds_a_damaged_live_layout_while_edits_flow_and_mends_it_only_if_it_may() {
    let (mut cluster, honest, _) = start(|_| {});
    let checkup = |cluster: &mut Cluster, may_mend| {
        cluster.save(honest[1], set("B.x", 3));
        let number = cluster.parts(0).0.ask_checkup(may_mend);
        loop {
            cluster.save(honest[1], set("B.y", 4));
            if let Some(outcome) = cluster.server(0).checkup(number) {
                return outcome;
            }
        }
    };
    assert_eq!(checkup(&mut cluster, true), Checkup::Equal);
    assert!(!cluster.status(0).in_doubt && cluster.status(0).forks.reloads == 0);

    let live = cluster.parts(0).1[Lane::Live as usize].live_layout().unwrap();
    live.author(loft_layout::Writer::from_random(5), 0, &set("A.x", 666)).unwrap();
    let misled = cluster.open(0);
    assert_eq!(checkup(&mut cluster, false), Checkup::Different);
    assert_eq!(checkup(&mut cluster, true), Checkup::Mended);
    cluster.assert_agreed(&[honest[0], honest[1], misled]);
    assert_eq!(cluster.copies[misled].get("A.x"), Some(0));
    assert_eq!(checkup(&mut cluster, true), Checkup::Equal);
}

#[test]
fn a_side_that_was_cut_off_keeps_its_edits_to_its_own_new_shape() {
    let (mut cluster, honest, twins) = start(|_| {});
    cluster.isolate(&[0]);
    cluster.save(twins[0], create("West", 1));
    cluster.save(twins[0], set("West.y", 2));
    (0..3).for_each(|step| cluster.save(twins[1], set("B.x", step)));
    cluster.run(5 * SECOND);
    cluster.cut.clear();
    cluster.assert_agreed(&honest);
    assert_eq!(["West.y", "B.x"].map(|it| cluster.copies[honest[1]].get(it)), [Some(2), Some(2)]);
}

#[test]
fn a_side_that_is_overdue_keeps_its_edits_to_its_own_new_shape() {
    let (mut cluster, honest, twins) = start(|_| {});
    cluster.copies[twins[0]].connection = None;
    cluster.edit(twins[0], create("West", 1));
    cluster.edit(twins[0], set("West.y", 2));
    let side = cluster.copies[twins[0]].unsaved.iter().map(|edit| edit.encode().into()).collect();
    (0..3).for_each(|step| cluster.save(twins[1], set("B.x", step)));
    cluster.until("the others have settled theirs", |it| it.status(1).settled);
    // A relay had taken that side, and passes it on only now.
    let relay = cluster.open(0);
    cluster.connect_as_relay(relay, 0);
    cluster.run(SECOND);
    cluster.send(relay, ToServer::Edits(side));
    cluster.copies[relay].connection = None;
    cluster.run(SECOND);
    cluster.assert_agreed(&honest);
    assert_eq!(["West.y", "B.x"].map(|it| cluster.copies[honest[1]].get(it)), [Some(2), Some(2)]);
    assert_eq!(cluster.status(1).overdue, 2);
}

#[test]
fn a_fork_is_mended_on_either_side_of_a_partition_that_lasts() {
    for servers in [[0, 1], [3, 6]] {
        let mut cluster = Cluster::new(3, 3);
        cluster.isolate(&[0, 1, 2]);
        cluster.run(10 * SECOND);
        let honest = servers.map(|server| cluster.open(server));
        let twins = servers.map(|server| twin(&mut cluster, server));
        cluster.edit(twins[0], create("West", 1));
        cluster.edit(twins[1], create("East", 2));
        cluster.until("each copy has both sides", |it| {
            honest.iter().all(|&copy| it.copies[copy].layout.shapes().count() == 2)
        });
        cluster.cut.clear();
        cluster.assert_agreed(&honest);
    }
}

/// Runs until a clone has both sides, and demands at every step that it shows its own.
fn watch_the_mending(cluster: &mut Cluster, clone: usize) {
    cluster.until("it has both sides", |it| {
        assert_eq!(it.copies[clone].get("West.x"), Some(1), "it has lost sight of its own saved edit");
        it.copies[clone].get("East.x").is_some()
    });
}

#[test]
fn a_clone_that_reloads_where_its_twin_came_first_goes_on_showing_its_own_saved_edit() {
    let (mut cluster, _, twins) = start(|_| {});
    cluster.edit(twins[0], create("West", 1));
    cluster.edit(twins[1], create("East", 2));
    cluster.run(SECOND / 10);
    assert!(cluster.copies[twins[0]].unsaved.is_empty());
    cluster.copies[twins[0]].must_reload = true;
    cluster.connect(twins[0], 1);
    let newcomer = cluster.open(1);
    assert_eq!(cluster.copies[newcomer].get("West.x"), None, "others are served meanwhile");
    let next_run = cluster.copies.len();
    cluster.copies.push(Copy::new(FORKER));
    cluster.connect(next_run, 1);
    cluster.until("a run on its folder opens", |it| {
        assert_eq!(it.copies[twins[0]].get("West.x"), Some(1));
        it.copies[next_run].is_caught_up
    });
    assert_eq!(cluster.copies[next_run].get("West.x"), Some(1));
    watch_the_mending(&mut cluster, twins[0]);
}

/// Server 0 is cut off with one twin, and has missed so much of the other that only a patch brings it.
fn fork_by_a_patch() -> (Cluster, [usize; 2]) {
    let (mut cluster, _, twins) = start(by_patches);
    cluster.isolate(&[0]);
    cluster.save(twins[0], create("West", 1));
    cluster.save(twins[1], create("East", 2));
    (0..20).for_each(|step| cluster.save(twins[1], set("B.x", step)));
    cluster.run(2 * SECOND);
    (cluster, twins)
}

#[test]
fn so_does_one_whose_server_merges_a_patch_from_its_twins_side_whether_it_is_connected_or_comes_back() {
    for is_away in [false, true] {
        let (mut cluster, twins) = fork_by_a_patch();
        if is_away {
            cluster.copies[twins[0]].connection = None;
        }
        cluster.cut.clear();
        cluster.until("it is patched", |it| it.noticed(0, |it| matches!(it, Notice::Merged(_))));
        if is_away {
            cluster.connect(twins[0], 0);
        }
        let next_run = cluster.copies.len();
        cluster.copies.push(Copy::new(FORKER));
        cluster.connect(next_run, 0);
        cluster.until("a run on its folder opens", |it| {
            assert_eq!(it.copies[twins[0]].get("West.x"), Some(1));
            it.copies[next_run].is_caught_up
        });
        assert_eq!(cluster.copies[next_run].get("West.x"), Some(1));
        watch_the_mending(&mut cluster, twins[0]);
    }
}

#[test]
fn so_does_one_whose_server_restarts_with_such_a_patch_in_its_log() {
    let (mut cluster, twins) = fork_by_a_patch();
    cluster.copies[twins[0]].connection = None;
    cluster.cut.clear();
    cluster.until("it is patched", |it| it.noticed(0, is_merge));
    let patched = cluster.status(0).visible;
    cluster.until("that is on its disk", |it| it.status(0).held.covers(&patched));
    cluster.crash(0);
    cluster.start(0);
    cluster.until("it serves", |it| it.status(0).serving);
    cluster.connect(twins[0], 0);
    watch_the_mending(&mut cluster, twins[0]);
}

#[test]
fn a_run_with_a_stored_copy_is_sent_no_layout_that_lacks_its_saved_edit() {
    let (mut cluster, [run, _]) = fork_by_a_patch();
    (cluster.copies[run].connection, cluster.copies[run].is_open) = (None, false);
    cluster.cut.clear();
    cluster.until("it is patched", |it| it.noticed(0, is_merge));
    cluster.isolate(&[0]);
    cluster.connect(run, 0);
    cluster.run(30 * SECOND);
    cluster.cut.clear();
    watch_the_mending(&mut cluster, run);
}

#[test]
fn so_does_a_new_run_at_a_server_that_is_cut_off_again_before_it_has_mended() {
    let (mut cluster, _) = fork_by_a_patch();
    cluster.cut.clear();
    cluster.until("it is patched", |it| it.noticed(0, is_merge));
    cluster.isolate(&[0]);
    let next_run = cluster.copies.len();
    cluster.copies.push(Copy::new(FORKER));
    cluster.connect(next_run, 0);
    cluster.run(30 * SECOND);
    let run = &cluster.copies[next_run];
    assert!(!run.is_caught_up || run.get("West.x") == Some(1), "it lacks its own saved edit");
    let colleague = cluster.open(0);
    cluster.save(colleague, create("News", 1));
    cluster.cut.clear();
    cluster.until("it opens", |it| it.copies[next_run].is_caught_up);
    assert_eq!(cluster.copies[next_run].get("West.x"), Some(1));
}

#[test]
fn a_lock_whose_removal_lands_on_neither_side_is_judged_again_against_the_next() {
    for is_late in [false, true] {
        let (mut cluster, honest, twins) = start(|_| {});
        let time_us = cluster.time_us();
        cluster.isolate(&[1]);
        cluster.copies[twins[0]].author(time_us, &define("first", "A.x := 25"));
        cluster.copies[twins[1]].author(time_us, &create("East", 2));
        cluster.until("a colleague has it", |it| it.copies[honest[0]].layout.constraint("first").is_some());
        cluster
            .save(honest[0], Request::Batch(vec![crate::copy::remove("first"), define("next", "A.x := 75")]));
        if is_late {
            cluster.until("it is accepted", |it| it.copies[honest[0]].verdicts.len() == 2);
        }
        cluster.cut.clear();
        honest.iter().for_each(|&copy| cluster.sync(copy));
        cluster.assert_agreed(&honest);
        let layout = &cluster.copies[honest[0]].layout;
        let standing =
            Vec::from_iter(layout.constraints().map(|it| (it.is_pending(), it.computes().is_some())));
        assert_eq!(standing, [(false, true)]);
        assert!(layout.shape("East").is_some() && (layout.constraint("next").is_some() || !is_late));
    }
}

#[test]
fn a_rebuild_takes_a_sealed_stream_before_the_batches_that_rest_on_it() {
    let mut cluster = Cluster::new(3, 3);
    cluster.isolate(&[6, 7, 8]);
    cluster.run(10 * SECOND);
    let (maker, honest) = (cluster.open(4), cluster.open(0));
    cluster.save(maker, create("A", 1));
    cluster.crash(4);
    cluster.start(4);
    cluster.until("its stream is sealed", |it| it.noticed(0, |it| matches!(it, Notice::Sealed(_))));
    cluster.run(SECOND);
    cluster.save(honest, set("A.x", 2));
    cluster.save(honest, define("a", "A.y = A.x"));
    cluster.run(SECOND);
    let twins = [0, 3].map(|server| twin(&mut cluster, server));
    cluster.edit(twins[0], create("West", 1));
    cluster.edit(twins[1], create("East", 2));
    cluster.until("it has both sides", |it| it.copies[honest].layout.shapes().count() == 3);
    assert_eq!(cluster.copies[honest].get("A.y"), Some(2));
}

#[test]
fn twins_that_go_on_editing_are_one_fork_and_are_told_so() {
    let (mut cluster, honest, twins) = start(|_| {});
    for step in 0..200 {
        cluster.edit(twins[0], set("A.x", step));
        cluster.edit(twins[1], set("B.x", step));
        cluster.run(SECOND / 20);
    }
    cluster.assert_agreed(&honest);
    assert_eq!(forkers(&cluster, 0), [FORKER]);
    assert_eq!(twins.map(|twin| cluster.copies[twin].forked.clone()), [[FORKER]; 2]);
}

#[test]
fn each_of_many_forks_is_mended_within_seconds() {
    let (mut cluster, honest, twins) = start(|_| {});
    for round in 1..=6 {
        for (side, twin) in twins.into_iter().enumerate() {
            cluster.copies[twin].writer = Writer::from_random(1_000 + round as u64);
            cluster.connect(twin, side);
        }
        cluster.until("they are back", |it| twins.iter().all(|&twin| it.copies[twin].is_caught_up));
        cluster.edit(twins[0], set("A.x", round));
        cluster.edit(twins[1], set("B.x", round));
        cluster.run(5 * SECOND);
        let shown = honest.map(|copy| ["A.x", "B.x"].map(|it| cluster.copies[copy].get(it)));
        assert_eq!(shown, [[Some(round); 2]; 2]);
    }
}

/// Two edits of one number, time, place and length, which differ only at their ends.
fn large_twins(cluster: &mut Cluster, twins: [usize; 2]) -> [Edit; 2] {
    let mut requests = Vec::from_iter((0..2_000).map(|nth| create(&format!("S{nth:040}"), nth)));
    requests.push(create("West", 1));
    let Copy { layout, writer, .. } = &cluster.copies[twins[0]];
    let west = layout.clone().author(*writer, cluster.time_us(), &Request::Batch(requests)).unwrap().edit;
    let mut east = west.clone();
    let Some(Op::Create { name, .. }) = east.ops.iter_mut().rfind(|op| op.makes_something()) else {
        panic!()
    };
    *name = "East".into();
    [west, east]
}

#[test]
fn a_large_edit_is_not_proven_saved_by_a_twins_that_begins_alike() {
    let (mut cluster, _, twins) = start(|_| {});
    let [west, east] =
        large_twins(&mut cluster, twins).map(|edit| (edit.time, postcard::to_stdvec(&edit).unwrap()));
    cluster.send(twins[0], ToServer::Edits(vec![west.1.clone().into()]));
    cluster.run(SECOND);
    let next_run = twin(&mut cluster, 1);
    let evidence = Evidence::Reached(cluster.copies[next_run].reached);
    let proofs = [west, east].map(|(time_us, bytes)| Sent { seq: 1, time_us, bytes: &bytes }.weigh(evidence));
    assert_eq!(proofs, [Proof::Saved, Proof::Displaced]);
}
