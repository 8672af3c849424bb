//! A forecast has all that its server shows, while nothing is settled.

use std::sync::mpsc;

use loft_layout::{Layout, Value};
use loft_server::{Forecaster, Lack, Lane, Notice, Portion, Stacks};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define, set};

fn begin(cluster: &mut Cluster, server: usize) -> Forecaster {
    let (reply, answer) = mpsc::channel();
    cluster.parts(server).1[Lane::Trailing as usize].offer_forecast(move |_, begin| _ = reply.send(begin()));
    answer.try_recv().expect("no cut is in hand")
}

fn stacks(cluster: &mut Cluster, server: usize) -> Stacks {
    cluster.parts(server).1[Lane::Trailing as usize].record().unwrap().1
}

pub fn read_log(cluster: &mut Cluster, server: usize, lack: Lack) -> Option<Portion> {
    let (reply, answer) = mpsc::channel();
    cluster.parts(server).0.read_for_forecast(lack, move |portion| _ = reply.send(portion));
    loop {
        match answer.try_recv() {
            Err(mpsc::TryRecvError::Empty) => cluster.run(SECOND / 100),
            outcome => return outcome.ok(),
        }
    }
}

/// Returns how many portions it read.
fn catch_up(cluster: &mut Cluster, server: usize, forecaster: &mut Forecaster) -> usize {
    let (visible, mut library, mut portions) =
        (cluster.server(server).extent().0, stacks(cluster, server), 0);
    let read = |lack| {
        portions += 1;
        read_log(cluster, server, lack)
    };
    forecaster.catch_up(&visible, &mut library, read).unwrap();
    portions
}

/// Its layout, and how many of its steps are provisional.
fn outcome(cluster: &mut Cluster, server: usize, forecaster: &Forecaster) -> (Layout, usize) {
    let mut library = stacks(cluster, server);
    let (layout, changes) = forecaster.forecast().clone().finish(&mut library).unwrap();
    let steps = changes.stretches().concat().into_iter().flat_map(|it| it.steps(&mut library).unwrap());
    (layout, steps.filter(|step| step.is_provisional).count())
}

fn with_shapes(mut cluster: Cluster, servers: [usize; 2]) -> (Cluster, [usize; 2]) {
    let copies = servers.map(|server| cluster.open(server));
    ["A", "B"].into_iter().for_each(|name| cluster.save(copies[0], create(name, 0)));
    cluster.sync(copies[1]);
    cluster.run(10 * SECOND);
    (cluster, copies)
}

#[test]
fn each_side_of_a_cut_forecasts_its_own_edits_with_their_verdicts_and_goes_on_from_there() {
    let (mut cluster, [west, east]) = with_shapes(Cluster::new(3, 1), [0, 2]);
    let rival = cluster.open(1);
    cluster.isolate(&[2]);
    cluster.until("the others have an arbiter", |it| it.arbiter().is_some_and(|server| server < 2));
    let mut forecasters = [0, 2].map(|server| begin(&mut cluster, server));
    cluster.edit(west, define("here", "B.x := 1"));
    cluster.edit(rival, define("there", "B.x := 2"));
    for step in 1..=20 {
        cluster.save(west, set("A.x", step));
        cluster.save(east, set("A.x", -step));
        cluster.run(SECOND);
        for ((server, copy, others), forecaster) in
            [(0, west, 2), (2, east, 0)].into_iter().zip(&mut forecasters)
        {
            assert_eq!(catch_up(&mut cluster, server, forecaster), 1);
            let (layout, steps) = outcome(&mut cluster, server, forecaster);
            let shown =
                |layout: &Layout| (layout.get("A.x"), layout.get("B.x"), layout.constraints().count());
            assert_eq!(
                (shown(&layout), steps),
                (shown(&cluster.copies[copy].layout), step as usize + others)
            );
        }
    }
    assert!(forecasters.iter().all(|it| it.forecast().is_ahead_of(it.forecast().settled_us())));
}

#[test]
fn what_came_in_a_patch_is_read_from_a_peer_once_one_is_in_reach() {
    let (mut cluster, [west, _]) = with_shapes(Cluster::tuned(3, 1, crate::waiting::by_patches), [0, 2]);
    cluster.isolate(&[2]);
    cluster.part(&[0], &[1]);
    (1..=100).for_each(|step| cluster.save(west, set("A.x", step)));
    cluster.cut.clear();
    cluster.isolate(&[2]);
    cluster.until("it is patched", |it| it.noticed(1, |it| matches!(it, Notice::Merged(_))));
    cluster.part(&[0], &[1]);
    let mut forecaster = begin(&mut cluster, 1);
    catch_up(&mut cluster, 1, &mut forecaster);
    assert_eq!(outcome(&mut cluster, 1, &forecaster).1, 0);

    cluster.cut.clear();
    cluster.isolate(&[2]);
    cluster.run(SECOND);
    catch_up(&mut cluster, 1, &mut forecaster);
    let (layout, steps) = outcome(&mut cluster, 1, &forecaster);
    assert_eq!((layout.get("A.x"), steps), (cluster.copies[west].layout.get("A.x"), 100));
    assert_ne!(layout.get("A.x"), Some(Value::Number(0)));
}

#[test]
#[should_panic(expected = "portions were read")]
fn the_first_forecast_in_a_long_cut_does_not_work_through_all_of_it() {
    let (mut cluster, _) = crate::interim::after_a_long_cut(3);
    let mut forecaster = begin(&mut cluster, 0);
    let portions = catch_up(&mut cluster, 0, &mut forecaster);
    assert!(portions <= 5, "{portions} portions were read");
}
