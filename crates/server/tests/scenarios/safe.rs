//! The edits of deposits are in files, and not in memory, checkpoints or patches.

use loft_layout::{Request, Value};
use loft_server::{Lane, Notice};

use crate::cluster::{Cluster, SECOND, is_a};
use crate::copy::{create, set};
use crate::deposits::kill_the_first_site;

const STEPS: u64 = 120;

fn files(cluster: &Cluster, server: usize, prefix: &str) -> Vec<u64> {
    let files = std::fs::read_dir(cluster.nodes[server].dir.path()).unwrap().map(Result::unwrap);
    let named = files.filter(|file| file.file_name().to_string_lossy().starts_with(prefix));
    named.map(|file| file.metadata().unwrap().len()).collect()
}

/// The first site dies with the only `Last`. Two of its copies then deposit edits that do not pack, and that each leave a trace.
fn after_a_long_day(sites: usize) -> Cluster {
    let mut cluster = Cluster::tuned(sites, 3, |config| {
        (config.release_edits, config.cut_step_edits, config.merge_after_batches) = (20, 50, 100);
        (config.window_bytes, config.recent_bytes) = (64_000, 20_000);
        (config.segment_bytes, config.checkpoint_bytes, config.index_step_bytes) = (40_000, 40_000, 10_000);
    });
    cluster.raise();
    let copies = [0, 1].map(|server| cluster.open(server));
    copies.iter().for_each(|&copy| cluster.save(copy, create(&format!("S{copy}"), 0)));
    cluster.run(SECOND);
    cluster.isolate(&[0, 1, 2]);
    cluster.save(copies[0], create("Last", 1));
    kill_the_first_site(&mut cluster);
    copies.iter().zip([3, 8]).for_each(|(&copy, server)| cluster.deposit_at(copy, server));
    for (step, copy) in (0..STEPS).flat_map(|step| copies.map(|copy| (step, copy))) {
        let noise =
            (0..40).map(|it| loft_settlement::Volume::name_of(&[step as u8, copy as u8, it])).collect();
        let label = Request::Set { values: vec![(format!("S{copy}.label"), Value::Text(noise))] };
        cluster.save(
            copy,
            Request::Batch(vec![label, create(&format!("T{copy}_{step}"), 0), set(&format!("S{copy}.x"), 1)]),
        );
    }
    cluster.run(2 * SECOND);
    cluster
}

fn unseen_at(cluster: &Cluster, server: usize) -> u64 {
    cluster.server(server).deposits().edits().map(Result::unwrap).count() as u64
}

fn assert_all_are_settled_and_no_file_is_left(cluster: &mut Cluster) {
    cluster.until("all serve", |it| it.servers().all(|at| it.status(at).serving));
    let reader = cluster.open(4);
    cluster.assert_agreed(&[reader]);
    assert_eq!(
        (cluster.copies[reader].layout.shape_count() as u64, cluster.status(4).overdue),
        (3 + 2 * STEPS, 0)
    );
    cluster.until("the files have gone", |it| {
        it.servers()
            .all(|at| files(it, at, "blob.unseen-").is_empty() && files(it, at, "blob.aside-").is_empty())
    });
}

#[test]
fn deposits_leave_memory_and_checkpoints_outlast_a_power_cut_and_are_released_from_their_files() {
    for sites in [3, 6] {
        let mut cluster = after_a_long_day(sites);
        (3..3 * sites).for_each(|server| cluster.crash(server));
        (3..3 * sites).for_each(|server| cluster.start(server));
        cluster.until("they serve", |it| (3..3 * sites).all(|at| it.status(at).serving));
        for server in 3..3 * sites {
            let all_bytes = cluster.footprint(server, "deposited bytes");
            assert!(4 * cluster.footprint(server, "deposited bytes in memory") < all_bytes);
            assert!(8 * files(&cluster, server, "blob.live")[0] < all_bytes as u64);
            assert_eq!([cluster.status(server).unseen_edits, unseen_at(&cluster, server)], [2 * STEPS; 2]);
        }
        (0..3).for_each(|server| cluster.start(server));
        assert_all_are_settled_and_no_file_is_left(&mut cluster);
    }
}

#[test]
fn a_patch_waits_for_its_files_so_that_whoever_has_merged_it_can_release_them_alone() {
    let mut cluster = after_a_long_day(3);
    cluster.is_lost = |message| is_a("Ask(File", message);
    cluster.wipe(7);
    cluster.start(7);
    cluster.run(20 * SECOND);
    assert!(!cluster.status(7).serving && !cluster.noticed(7, |it| matches!(it, Notice::Merged(_))));
    cluster.is_lost = |_| false;
    cluster.until("it serves", |it| it.status(7).serving);
    assert!(cluster.noticed(7, |it| matches!(it, Notice::CopiedDeposits)));
    cluster.crash(7);
    cluster.start(7);
    assert_eq!(unseen_at(&cluster, 7), 2 * STEPS);

    // The others can read no file.
    [3, 4, 5, 6, 8].into_iter().for_each(|server| cluster.nodes[server].stalled = Some(Lane::Archive));
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("all are released", |it| it.status(4).unseen_edits == 0);
    cluster.nodes.iter_mut().for_each(|node| node.stalled = None);
    assert_all_are_settled_and_no_file_is_left(&mut cluster);
}

#[test]
fn files_stay_while_somebody_reads_them_and_a_cut_puts_its_stragglers_on_disk() {
    let mut cluster = after_a_long_day(3);
    let unseen = cluster.server(4).deposits();
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("a cut has put some aside", |it| !files(it, 4, "blob.aside-").is_empty());
    cluster.run(10 * SECOND);
    assert_eq!(
        (cluster.status(4).unseen_edits, unseen.edits().map(Result::unwrap).count() as u64),
        (0, 2 * STEPS)
    );
    drop(unseen);
    assert_all_are_settled_and_no_file_is_left(&mut cluster);
}
