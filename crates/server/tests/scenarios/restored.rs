//! Clusters that start from a backup.

use loft_authoring::Authoring;
use loft_layout::raw::RECORDED_RANKS;
use loft_layout::{Edit, Field, Layout, Op, Ref, Value, Writer};
use loft_server::{Lane, Notice, Seed};

use crate::cluster::{Cluster, SECOND, STEP_US};
use crate::copy::{create, set};

fn seed(id: u64) -> Seed {
    let mut layout = Layout::new();
    layout.author(Writer::from_random(99), SECOND, &create("A", 1)).unwrap();
    Seed::new(
        None,
        1,
        &layout,
        Default::default(),
        [("releases/first".into(), id.to_string().into())].into_iter(),
    )
    .unwrap()
}

/// Checks that an edit settles on the restored layout at every server, and that each has the restored register.
fn assert_restored(cluster: &mut Cluster) {
    cluster.until("all serve", |it| it.servers().all(|at| it.status(at).serving));
    let copy = cluster.open(0);
    cluster.save(copy, set("A.x", 2));
    cluster.assert_agreed(&[copy]);
    cluster.run(10 * SECOND);
    let digest = cluster.copies[copy].layout.digest();
    for at in cluster.servers() {
        assert_eq!((cluster.status(at).unfinished, cluster.status(at).rebases), (None, 0));
        let (server, workers) = cluster.parts(at);
        assert_eq!(server.register().unwrap().get("releases/first").unwrap().value, "7");
        let mut settled = workers[Lane::Trailing as usize].layout().unwrap().clone();
        settled.solve();
        assert_eq!(settled.digest(), digest, "at {at}");
    }
}

#[test]
fn servers_that_start_empty_get_the_restored_register_and_settle_on_the_restored_layout() {
    for restored in [&[0, 1][..], &[1, 2], &[0], &[2]] {
        let mut cluster = Cluster::unstarted(1, 3, |_| {});
        for at in cluster.servers() {
            if restored.contains(&at) { cluster.restore(at, &seed(7)) } else { cluster.start(at) }
        }
        if restored.len() == 1 {
            cluster.servers().for_each(|at| cluster.parts(at).0.handle_refill());
        }
        assert_restored(&mut cluster);
    }
}

/// A cluster that an earlier release restored cannot be told from one that began with nothing.
#[test]
fn an_empty_trailing_copy_is_not_given_the_first_rulings_after_a_patch() {
    let mut cluster = Cluster::tuned(1, 3, |config| config.merge_after_batches = 4);
    let copy = cluster.open(1);
    cluster.save(copy, create("A", 0));
    (0..20).for_each(|x| cluster.save(copy, set("A.x", x)));
    cluster.run(5 * SECOND);
    cluster.wipe(0);
    cluster.start(0);
    cluster.until("it has caught up", |it| it.status(0).unfinished.is_none());
    assert!(cluster.noticed(0, |notice| matches!(notice, Notice::FetchedTrailing(_))));
}

/// The two checkpoints are those that `loft restore` of 0.2.0 makes for a layout of one box, A.
#[test]
fn nor_is_it_after_a_seed_of_an_earlier_release_even_if_it_restarts() {
    for crash_after_steps in [None, Some(0), Some(4), Some(8)] {
        let mut cluster = Cluster::unstarted(1, 3, |config| config.checkpoint_bytes = 1);
        for at in 0..2 {
            cluster.start_filled(at, |store| {
                store.handle().write_blob("trailing", include_bytes!("seed-0.2.0/trailing"))?;
                store.handle().write_blob("live", include_bytes!("seed-0.2.0/live"))
            });
        }
        cluster.start(2);
        cluster.until("all serve", |it| it.servers().all(|at| it.status(at).serving));
        assert_eq!(cluster.status(2).visible.rulings, 0);
        cluster.is_lost = |message| format!("{message:?}").starts_with("PeerMessage(Answer(Trailing");
        let copy = cluster.open(0);
        cluster.save(copy, set("A.x", 2));
        cluster.sync(copy);
        if let Some(steps) = crash_after_steps {
            cluster.run(steps * STEP_US);
            cluster.crash(2);
            cluster.start(2);
        }
        cluster.is_lost = |_| false;
        cluster.run(20 * SECOND);
        let mut settled = cluster.parts(2).1[Lane::Trailing as usize].layout().unwrap().clone();
        settled.solve();
        assert_eq!(settled.digest(), cluster.copies[copy].layout.digest());
    }
}

#[test]
fn servers_from_another_backup_or_from_none_do_not_mix_and_say_so() {
    for (other, is_known) in [false, true].into_iter().flat_map(|it| [(Some(seed(8)), it), (None, it)]) {
        let mut cluster = match is_known {
            true => Cluster::unstarted(3, 3, |config| config.is_first_start = true),
            false => Cluster::unstarted(3, 3, |_| {}),
        };
        (0..6).for_each(|at| cluster.restore(at, &seed(7)));
        for at in 6..9 {
            match &other {
                Some(seed) => cluster.restore(at, seed),
                None => cluster.boot(at, true),
            }
        }
        cluster.until("the six serve", |it| (0..6).all(|at| it.status(at).serving));
        cluster.run(5 * SECOND);
        assert_eq!(cluster.arbiter().is_some(), is_known, "six may rule only if they are known to be new");
        assert!((6..9).all(|at| cluster.status(at).problem.unwrap().contains("not from the same backup")));
        assert!(cluster.status(6).problem.unwrap().contains("start this one on an empty folder"));
        (6..9).for_each(|at| cluster.wipe(at));
        (6..9).for_each(|at| cluster.start(at));
        assert_restored(&mut cluster);
    }
}

#[test]
fn empty_servers_count_for_neither_of_two_backups_and_take_the_one_that_wins() {
    let mut cluster = Cluster::unstarted(3, 3, |_| {});
    (0..3).for_each(|at| cluster.restore(at, &seed(7)));
    (3..6).for_each(|at| cluster.start(at));
    (6..9).for_each(|at| cluster.restore(at, &seed(8)));
    cluster.run(20 * SECOND);
    assert!(cluster.servers().all(|at| !cluster.status(at).serving));
    assert!((3..6).all(|at| cluster.status(at).visible == Default::default()));
    (6..9).for_each(|at| cluster.wipe(at));
    (6..9).for_each(|at| cluster.restore(at, &seed(7)));
    assert_restored(&mut cluster);
}

#[test]
fn an_empty_server_has_no_settled_layout_to_give_until_it_has_the_restored_one() {
    let mut cluster = Cluster::unstarted(1, 3, |_| {});
    cluster.start(2);
    cluster.run(SECOND);
    assert!(!cluster.server(2).has_settled_layout());
    cluster.is_lost = |message| format!("{message:?}").starts_with("PeerMessage(Answer(Trailing");
    (0..2).for_each(|at| cluster.restore(at, &seed(7)));
    cluster.until("it serves", |it| it.status(2).serving);
    assert!(cluster.server(0).has_settled_layout() && !cluster.server(2).has_settled_layout());
    cluster.is_lost = |_| false;
    cluster.until("it has it", |it| it.server(2).has_settled_layout());
    assert_eq!(cluster.parts(2).1[Lane::Trailing as usize].layout().unwrap().shape_count(), 1);
}

#[test]
fn a_restored_site_saves_nothing_until_most_servers_show_the_same_backup() {
    let mut cluster = Cluster::unstarted(3, 1, |_| {});
    cluster.restore(0, &seed(7));
    cluster.run(10 * SECOND);
    assert!(!cluster.status(0).serving);
    (1..3).for_each(|at| cluster.restore(at, &seed(7)));
    assert_restored(&mut cluster);
}

#[test]
fn seeds_that_differ_in_one_record_or_one_noted_rank_do_not_mix() {
    let seed = |rank, records: &[&str]| {
        let mut layout = Layout::new();
        let writer = Writer::from_random(99);
        layout.author(writer, SECOND, &create("A", 1)).unwrap();
        let (shape, field) = (
            Ref::new(layout.shape("A").unwrap().id(), Default::default()),
            Field::Number(RECORDED_RANKS[2].into()),
        );
        let ops = vec![Op::Write { shape, field, value: Value::Number(rank) }];
        layout.apply(&Edit { writer, seq: 2, time: 2 * SECOND, ops });
        layout.solve();
        let records = records.iter().map(|&key| (key.into(), "true".into()));
        (
            Seed::new(None, 1, &layout, Default::default(), records).unwrap(),
            layout.digest(),
            layout.ranks_digest(),
        )
    };
    let (usual, digest, ranks) = seed(1, &[]);
    assert_eq!((seed(2, &[]).1 == digest, seed(2, &[]).2 == ranks), (true, false));
    for (other, ..) in [seed(1, &["upgrade/more"]), seed(2, &[])] {
        let mut cluster = Cluster::unstarted(1, 3, |_| {});
        cluster.restore(0, &usual);
        cluster.restore(1, &Seed::decode(&seed(1, &[]).0.encode()).unwrap());
        cluster.restore(2, &other);
        cluster.until("two serve", |it| (0..2).all(|at| it.status(at).serving));
        cluster.run(SECOND);
        assert!(cluster.status(2).problem.unwrap().contains("not from the same backup"));
    }
}
