//! How many constraints are looked at when two sites' long loops meet at a heal.

use std::cell::Cell;

use crate::edit::op_priority;
use crate::{Edit, Field, Layout, MAX_NAMED, Op, Priority, Ref, Ruling, Template, Value, Writer};

thread_local! {
    /// How many obstacles have been named.
    pub static NAMED: Cell<usize> = const { Cell::new(0) };
    /// How many bonds have been checked.
    pub static CHECKED: Cell<usize> = const { Cell::new(0) };
}

/// The box that each follows at the earlier site, and at the later.
type Leaders = [fn(usize) -> usize; 2];
const ZIGZAG: Leaders = [|at| at.saturating_sub(2), |at| at - 1];
const STAR: Leaders = [|at| at - 1, |_| 0];

#[derive(Clone, Copy, PartialEq)]
enum Heal {
    Plain,
    /// The later site made its links from the far end.
    Backwards,
    /// Nothing is solved until all have arrived.
    AtOnce,
    /// Every loop also runs through so many accepted links that are newer than both sites' own.
    Bridged(usize),
    /// The later site's links are accepted first, by a ruling that arrives after the other's links.
    Overruled,
    /// The same, by a ruling for every fifty. Each link names this of its leader.
    OverruledBitByBit(Reading),
}

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Place,
    Edge,
    /// The same, where a constraint computes every width.
    ComputedEdge,
}

/// Applies and solves some ops as a writer's next edit.
fn make(layout: &mut Layout, writer: u64, time: u64, ops: Vec<Op>) -> Edit {
    let writer = Writer::from_random(writer);
    let edit = Edit { writer, seq: layout.last_seq(writer) + 1, time, ops };
    assert!(layout.apply(&edit));
    layout.solve();
    edit
}

fn template(text: String) -> Op {
    Op::Template(Template { text, ..Template::default() }.into())
}

/// A definition by its edit's one template, over some of the boxes that the first edit made.
fn define(name: String, edit: Priority, boxes: &[usize], gap: i64) -> Op {
    let shapes = boxes.iter().map(|&at| Ref::new(op_priority(Priority::new(1, 1, 0), at), edit)).collect();
    Op::Define { name: name.into(), template: 0, shapes, gap }
}

/// The obstacles named and the bonds checked for each box, as the later site takes in the other's links and judges them all.
fn work_for_each(boxes: usize, leaders: Leaders, heal: Heal) -> [usize; 2] {
    let values = || Field::standard("box").iter().map(Value::empty).collect();
    let create = |at| Op::Create { name: format!("S{at}").into(), kind: "box".into(), values: values() };
    let mut start = Layout::new();
    make(&mut start, 1, 1, (0..boxes).map(create).collect());
    let reading = if let Heal::OverruledBitByBit(reading) = heal { reading } else { Reading::Place };
    let side = if reading == Reading::Place { "x" } else { "right" };
    if reading == Reading::ComputedEdge {
        let squares = (0..boxes).map(|at| define(format!("w{at}"), Priority::new(2, 1, 0), &[at], 0));
        make(&mut start, 1, 2, [template("_0.w = _0.h".into())].into_iter().chain(squares).collect());
        let verdicts = start.judge_after(&[]);
        start.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    }
    let link = |layout: &mut Layout, writer: u64, time_us: usize, site: usize, at: usize| {
        let (time_us, shapes) = (time_us as u64, [at, leaders[site](at)]);
        let definition = define(format!("c{site}_{at}"), Priority::new(time_us, writer, 0), &shapes, 1_000);
        make(layout, writer, time_us, vec![template(format!("_0.x = _1.{side}")), definition])
    };
    let first = if let Heal::Bridged(links) = heal { links + 1 } else { 1 };
    let [(_, earlier), (mut layout, later)] = [0, 1].map(|site| {
        let mut layout = start.clone();
        let author = |step| {
            let at = if site == 1 && heal == Heal::Backwards { boxes - step } else { step };
            link(&mut layout, 2 + site as u64, 2 + site * boxes + step, site, at)
        };
        let edits: Vec<Edit> = (first..boxes).map(author).collect();
        layout.solve();
        (layout, edits)
    });
    for at in 1..first {
        layout.apply(&link(&mut start, 4, 3 * boxes + at, 0, at));
        layout.apply_ruling(&Ruling { verdicts: start.judge_after(&[]), ..Ruling::default() });
    }

    let own_verdicts = layout.judge_after(&[]);

    NAMED.set(0);
    CHECKED.set(0);
    for edit in &earlier {
        layout.apply(edit);
        if heal != Heal::AtOnce {
            layout.solve();
        }
    }
    if heal == Heal::Overruled {
        layout.apply_ruling(&Ruling { verdicts: own_verdicts, ..Ruling::default() });
    }
    for some in later.chunks(50).filter(|_| matches!(heal, Heal::OverruledBitByBit(_))) {
        some.iter().for_each(|edit| _ = start.apply(edit));
        let ruling = Ruling { verdicts: start.judge_after(&[]), ..Ruling::default() };
        [&mut start, &mut layout].into_iter().for_each(|it| _ = it.apply_ruling(&ruling));
    }
    layout.solve();
    let verdicts = layout.judge_after(&[]);
    assert_eq!(verdicts.rejected.len(), boxes - first);
    if !matches!(heal, Heal::Overruled | Heal::OverruledBitByBit(_)) {
        let longest = verdicts.rejected.iter().max_by_key(|rejection| rejection.more).unwrap();
        let newest: Vec<_> = (boxes - MAX_NAMED..boxes).map(|at| format!("c0_{at}")).collect();
        assert_eq!((&longest.with, longest.more), (&newest, boxes - 1 - MAX_NAMED));
    }
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    [NAMED.get() / boxes, CHECKED.get() / boxes]
}

fn assert_in_proportion(leaders: Leaders, heal: Heal) {
    assert_steady(|boxes| work_for_each(boxes, leaders, heal).iter().sum());
}

fn assert_steady(work_for_each: impl Fn(usize) -> usize) {
    let [few, many] = [500, 2_000].map(work_for_each);
    assert!(many < 2 * few, "the work grows with the square: {few} for each of a few, and {many} of many");
}

#[test]
fn links_that_displace_another_sites_take_work_in_proportion() {
    assert_in_proportion(ZIGZAG, Heal::Plain);
}

#[test]
fn links_that_displace_a_star_take_work_in_proportion() {
    assert_in_proportion(STAR, Heal::Plain);
}

#[test]
fn links_that_displace_the_newest_first_take_work_in_proportion() {
    assert_in_proportion(ZIGZAG, Heal::Backwards);
}

#[test]
fn links_that_arrive_with_no_solve_between_take_work_in_proportion() {
    assert_in_proportion(ZIGZAG, Heal::AtOnce);
}

#[test]
fn a_ruling_that_turns_the_order_round_takes_work_in_proportion() {
    [STAR, ZIGZAG].into_iter().for_each(|leaders| assert_in_proportion(leaders, Heal::Overruled));
}

#[test]
fn loops_through_a_newer_accepted_link_name_obstacles_in_proportion() {
    assert_steady(|boxes| work_for_each(boxes, ZIGZAG, Heal::Bridged(1))[0]);
}

#[test]
fn loops_through_a_newer_accepted_link_check_bonds_in_proportion() {
    assert_steady(|boxes| work_for_each(boxes, ZIGZAG, Heal::Bridged(1))[1].max(1));
}

#[test]
fn loops_through_many_newer_accepted_links_take_work_in_proportion() {
    assert_in_proportion(ZIGZAG, Heal::Bridged(MAX_NAMED + 1));
    assert_steady(|boxes| work_for_each(boxes, ZIGZAG, Heal::Bridged(boxes / 2)).iter().sum());
}

#[test]
fn many_rulings_that_turn_the_order_round_take_work_in_proportion() {
    [STAR, ZIGZAG]
        .into_iter()
        .for_each(|leaders| assert_in_proportion(leaders, Heal::OverruledBitByBit(Reading::Place)));
}

/// These read a width too, and so have three terms.
#[test]
fn so_do_those_on_links_from_edge_to_edge() {
    assert_in_proportion(STAR, Heal::OverruledBitByBit(Reading::Edge));
}

/// A known issue: each of these may have a second loop, through the width.
#[test]
#[should_panic(expected = "the work grows with the square")]
fn so_do_those_whose_widths_are_computed() {
    assert_in_proportion(STAR, Heal::OverruledBitByBit(Reading::ComputedEdge));
}
