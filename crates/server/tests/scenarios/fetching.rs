//! Imports, heals and files on thin lines between sites.

use loft_layout::Request;
use loft_server::{Config, FileKind, Lane, Notice, PeerMessage};
use loft_wan::{Quality, Wan};

use crate::cabinet::Shared;
use crate::cluster::{Cluster, SECOND, STEP_US, is_a};
use crate::copy::{create, set};

const MBIT: f64 = 4.0;
const SHAPES: i64 = 30_000;
/// The random part of an import, which no packing can shrink. It takes 2 s to cross.
const IMPORT_BYTES: usize = 32 * SHAPES as usize;

fn thin(sites: usize, servers: usize, tune: fn(&mut Config)) -> Cluster {
    let (mut cluster, mut wan) = (Cluster::tuned(sites, servers, tune), Wan::default());
    wan.usual = Quality { round_trip_us: 80_000, mbit: Some(MBIT), loss_percent: 0.0 };
    cluster.wan = Some(wan);
    cluster
}

fn import(shapes: i64) -> Request {
    let shape = |index: i64| create(&format!("S{}", blake3::hash(&index.to_le_bytes())), 0);
    Request::Batch((0..shapes).map(shape).chain([create("Last", 1)]).collect())
}

/// Three sites of three servers with a copy at each, just after the first has made an import.
fn importing() -> (Cluster, [usize; 3]) {
    let mut cluster = thin(3, 3, |_| {});
    let copies = [0, 4, 8].map(|server| cluster.open(server));
    cluster.edit(copies[0], import(SHAPES));
    (cluster, copies)
}

/// How many times an import has crossed to each site.
fn crossings(cluster: &Cluster) -> [usize; 3] {
    [0, 1, 2].map(|site| cluster.fetched_bytes[site] / IMPORT_BYTES)
}

fn until_most_has_crossed(cluster: &mut Cluster) {
    cluster.until("most has crossed", |it| crossings(it)[1] > 0);
}

#[test]
fn an_import_crosses_to_each_site_once_and_other_edits_pass_it() {
    let (mut cluster, copies) = importing();
    cluster.run(SECOND);
    cluster.save(copies[0], set("Last.x", 7));
    cluster.save(copies[1], create("B", 2));
    cluster.run(SECOND / 5);
    assert_eq!(copies.map(|copy| cluster.copies[copy].get("B.x")), [Some(2); 3]);
    assert_eq!(copies.map(|copy| cluster.copies[copy].get("Last.x")), [Some(7), None, None]);
    cluster.assert_agreed(&copies);
    assert_eq!(crossings(&cluster), [0, 1, 1]);
}

#[test]
fn on_a_free_line_large_edits_cost_the_small_ones_behind_them_a_few_hops_and_no_round_trip() {
    let mut cluster = Cluster::new(2, 3);
    cluster.run(SECOND / 10);
    (cluster.step_us, cluster.wan_us) = (500, 40_000);
    let copies = [0, 1, 5].map(|server| cluster.open(server));
    cluster.save(copies[1], create("A", -1));
    cluster.run(SECOND);
    let mut crossing_us = |turn: i64, shapes: i64| {
        let shape = |index: i64| create(&format!("S{}", blake3::hash(&(index << 8 | turn).to_le_bytes())), 0);
        cluster.save(copies[0], Request::Batch((0..shapes).map(shape).collect()));
        let began_us = cluster.time_us();
        cluster.edit(copies[1], set("A.x", turn));
        cluster.until("it has crossed", |it| it.copies[copies[2]].get("A.x") == Some(turn));
        cluster.time_us() - began_us
    };
    // Each large one takes 60 KB packed.
    let (calm_us, behind_us) = (crossing_us(0, 1), [1, 2, 3, 4].map(|turn| crossing_us(turn, 1_600)));
    println!("{calm_us} µs, and {behind_us:?} behind large edits");
    assert!(
        behind_us.iter().all(|&it| it <= calm_us + 10 * cluster.step_us),
        "{behind_us:?} against {calm_us}"
    );
    cluster.assert_agreed(&copies);
}

#[test]
fn an_import_that_is_lost_on_the_way_is_asked_for_again() {
    let (mut cluster, copies) = importing();
    cluster.run(SECOND);
    cluster.is_lost = |message| is_a("Piece", message);
    cluster.run(20 * SECOND);
    cluster.is_lost = |_| false;
    cluster.assert_agreed(&copies);
    assert_eq!(cluster.copies[copies[2]].get("Last.x"), Some(1));
}

#[test]
fn a_site_gets_an_import_although_the_server_that_was_receiving_it_dies() {
    let (mut cluster, copies) = importing();
    cluster.run(SECOND);
    cluster.crash(3);
    cluster.assert_agreed(&copies);
    assert_eq!(cluster.copies[copies[1]].get("Last.x"), Some(1));
}

#[test]
fn an_import_crosses_once_though_its_origin_is_the_last_to_show_it() {
    let (mut cluster, copies) = importing();
    cluster.cut.extend([(1, 0), (2, 0)]);
    cluster.run(SECOND / 2);
    cluster.cut.clear();
    cluster.assert_agreed(&copies);
    assert_eq!(crossings(&cluster), [0, 1, 1]);
}

#[test]
fn a_push_or_an_answer_that_a_cut_breaks_off_goes_on_from_where_it_was() {
    for is_pushed in [true, false] {
        let (mut cluster, copies) = importing();
        if !is_pushed {
            cluster.isolate(&[3, 4, 5]);
            cluster.run(20 * SECOND);
            cluster.cut.clear();
            cluster.fetched_bytes[1] = 0;
        }
        until_most_has_crossed(&mut cluster);
        cluster.isolate(&[3, 4, 5]);
        cluster.run(8 * SECOND);
        assert_eq!(cluster.copies[copies[1]].get("Last.x"), None);
        cluster.cut.clear();
        cluster.assert_agreed(&copies);
        assert_eq!(crossings(&cluster), [0, 1, 1], "{is_pushed}");
    }
}

#[test]
fn an_answer_that_both_ends_have_dropped_is_not_waited_for_however_many_were_missed_before() {
    let mut cluster = thin(2, 1, |_| {});
    let copies = [0, 1].map(|server| cluster.open(server));
    cluster.is_lost = |message| is_a("Piece", message);
    cluster.save(copies[0], import(5_000));
    cluster.run(30 * SECOND);
    cluster.is_lost = |message| is_a("Receipt", message);
    cluster.fetched_bytes[1] = 0;
    cluster.until("an answer begins", |it| it.fetched_bytes[1] > 0);
    cluster.run(SECOND);
    cluster.is_lost = |message| is_a("Piece", message);
    cluster.run(12 * SECOND);
    cluster.is_lost = |_| false;
    cluster.until("it has crossed", |it| it.copies[copies[1]].get("Last.x").is_some());
}

#[test]
fn edits_of_any_size_cross_a_slow_line_once_as_a_push_or_as_a_gap() {
    for (shapes, is_gap) in [(1_000, false), (1_000, true), (5_000, false), (5_000, true), (20_000, true)] {
        let mut cluster = thin(2, 1, |_| {});
        cluster.wan.as_mut().unwrap().usual.mbit = Some(0.4);
        let copies = [0, 1].map(|server| cluster.open(server));
        if is_gap {
            cluster.isolate(&[1]);
            cluster.run(2 * SECOND);
        }
        cluster.save(copies[0], import(shapes));
        cluster.cut.clear();
        cluster.assert_agreed(&copies);
        assert_eq!(cluster.fetched_bytes[1] / (32 * shapes as usize), 1, "{shapes}, {is_gap}");
    }
}

/// Each copy makes an edit at each step. Returns the size of each one's.
fn work(cluster: &mut Cluster, copies: [usize; 3], duration_us: u64) -> [usize; 3] {
    let mut sizes = [0; 3];
    for _ in 0..duration_us / STEP_US {
        for (site, copy) in copies.into_iter().enumerate() {
            let noise = blake3::hash(&(cluster.now_us + site as u64).to_le_bytes());
            let (noise, _) = noise.as_bytes().as_chunks();
            let write = |(name, &bytes)| set(&format!("A{site}.{name}"), u32::from_le_bytes(bytes).into());
            let writes = ["y", "a", "b", "c", "d", "e", "f", "g"].iter().zip(noise).map(write);
            let clock = set(&format!("A{site}.x"), (cluster.now_us / 1_000) as i64);
            cluster.edit(copy, Request::Batch(writes.chain([clock]).collect()));
            sizes[site] += cluster.copies[copy].unsaved.last().unwrap().encode().len();
        }
        cluster.run(STEP_US);
    }
    sizes
}

/// A cluster whose third site has just come back, and the size of the edits that each site has missed.
fn healing(tune: fn(&mut Config)) -> (Cluster, [usize; 3], [usize; 3]) {
    let mut cluster = thin(3, 3, tune);
    cluster.wan.as_mut().unwrap().usual.mbit = Some(10.0);
    let copies = [0, 4, 8].map(|server| cluster.open(server));
    (0..3).for_each(|site| cluster.save(copies[site], create(&format!("A{site}"), 0)));
    cluster.isolate(&[6, 7, 8]);
    let [a, b, c] = work(&mut cluster, copies, 10 * SECOND);
    cluster.cut.clear();
    cluster.fetched_bytes.fill(0);
    (cluster, copies, [c, c, a + b])
}

fn by_patch(config: &mut Config) {
    (config.merge_after_batches, config.window_bytes) = (1_000, 200_000);
}

/// These edits are so random that they pack only to about half. So they cannot cross twice, or unpacked, within the limit.
fn assert_crossed_once(cluster: &Cluster, missed: [usize; 3]) {
    let percents = [0, 1, 2].map(|site| 100 * cluster.fetched_bytes[site] / missed[site]);
    assert!(percents.iter().all(|percent| (33..85).contains(percent)), "{percents:?} of {missed:?}");
}

#[test]
fn a_heal_brings_each_site_what_it_missed_once_and_packed() {
    for (tune, is_patched) in [(by_patch as fn(&mut Config), true), (|_| {}, false)] {
        let (mut cluster, copies, missed) = healing(tune);
        let cabinets = [1, 7].map(|at| cluster.give_cabinet(at));
        work(&mut cluster, copies, 5 * SECOND);
        cluster.assert_agreed(&copies);
        cluster.until("all have their past", |it| it.servers().all(|at| it.status(at).unfinished.is_none()));
        assert!(
            cluster
                .servers()
                .all(|at| cluster.noticed(at, |it| matches!(it, Notice::Merged(_))) == is_patched)
        );
        assert!(
            !cluster.servers().any(|at| cluster.noticed(at, |it| matches!(it, Notice::FetchedTrailing(_))))
        );
        assert_crossed_once(&cluster, missed);
        // The history is given what the patch stood for: each site has made about 2,000 batches.
        let recorded = cabinets.map(|it| it.open().recorded.len() / 1_900);
        assert_eq!(recorded, if is_patched { [1, 2] } else { [0, 0] });
    }
}

#[test]
fn a_server_that_settles_long_after_its_neighbours_takes_over_from_them() {
    let (mut cluster, copies, missed) = healing(by_patch);
    cluster.nodes[7].stalled = Some(Lane::Trailing);
    cluster.run(20 * SECOND);
    cluster.nodes[7].stalled = None;
    cluster.until("it takes over", |it| it.noticed(7, |it| matches!(it, Notice::FetchedTrailing(6 | 8))));
    cluster.assert_agreed(&copies);
    assert_crossed_once(&cluster, missed);
}

#[test]
fn a_site_that_stays_far_behind_after_hundreds_of_reads_takes_over_from_another() {
    let (mut cluster, copies, _) = healing(|it| (it.merge_after_batches, it.window_bytes) = (1_000, 2_000));
    cluster.run(45 * SECOND);
    cluster.until("it takes over", |it| {
        (6..9).any(|at| it.noticed(at, |it| matches!(it, Notice::FetchedTrailing(0..6))))
    });
    cluster.assert_agreed(&copies);
    cluster.until("all have their past", |it| it.servers().all(|at| it.status(at).unfinished.is_none()));
}

/// Nine servers that all want five releases, of an import's size together. Only the last has them.
fn releasing() -> (Cluster, Vec<Shared>) {
    let mut cluster = thin(3, 3, |_| {});
    let cabinets = Vec::from_iter(cluster.servers().map(|at| cluster.give_cabinet(at)));
    for name in ["a", "b", "c", "d", "e"] {
        let mut file = vec![0; IMPORT_BYTES / 5];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut file);
        cabinets[8].open().files.insert(name.into(), file);
        cabinets.iter().for_each(|it| it.open().wanted.push(name.into()));
    }
    (cluster, cabinets)
}

#[test]
fn each_file_crosses_to_a_site_once() {
    let (mut cluster, cabinets) = releasing();
    let files = cabinets[8].open().files.clone();
    cluster.until("all have them", |_| cabinets.iter().all(|it| it.open().files == files));
    assert_eq!([0, 1, 2].map(|site| cluster.fetched_bytes[site] / (IMPORT_BYTES / 5)), [5, 5, 0]);
}

#[test]
fn a_file_that_is_sought_is_given_even_if_it_cannot_be_stored() {
    let mut cluster = Cluster::new(1, 3);
    cluster.give_cabinet(0).open().is_full = true;
    cluster.give_cabinet(2).open().files.insert("a".into(), vec![7]);
    ["a", "b"].into_iter().for_each(|name| cluster.parts(0).0.seek_file(FileKind::Release, name.into()));
    cluster.run(SECOND);
    let found = cluster.nodes[0].notices.iter().filter_map(|it| match it {
        Notice::Sought { name, file } => Some((name.as_str(), file.as_deref())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(found), [("a", Some(&[7][..])), ("b", None)]);
}

#[test]
fn a_server_does_not_wait_for_a_neighbour_that_fetches_if_that_ones_log_cannot_help_it() {
    let mut cluster = Cluster::tuned(2, 3, |config| {
        config.merge_after_batches = if config.me == 5 { 1_000_000 } else { 20 }
    });
    let author = cluster.open(0);
    cluster.crash(5);
    cluster.isolate(&[3, 4]);
    (0..50).for_each(|x| cluster.save(author, create(&format!("S{x}"), x)));
    cluster.cut.clear();
    let is_patched = |it: &Cluster, server| it.noticed(server, |it| matches!(it, Notice::Merged(_)));
    cluster.until("both have skipped those", |it| is_patched(it, 3) && is_patched(it, 4));
    // Nothing crosses unasked, so a neighbour is always fetching.
    fn is_pushed(message: &PeerMessage) -> bool {
        is_a("Push", message) || is_a("Bundle", message) && !format!("{message:?}").contains("items: b\"\"")
    }
    let work = |cluster: &mut Cluster, seconds: i64| {
        for x in 0..20 * seconds {
            cluster.save(author, set("S0.x", x));
            cluster.run(SECOND / 20);
        }
    };
    // Until it has heard of the other site's logs, it would take a neighbour's patch.
    cluster.is_lost = |message| is_pushed(message) || is_a("Ask(Patch", message);
    work(&mut cluster, 2);
    cluster.start(5);
    work(&mut cluster, 1);
    cluster.is_lost = is_pushed;
    work(&mut cluster, 10);
    assert!(cluster.status(5).serving, "it has not caught up");
}
