//! Piping that loses what it was put on, or that two people put in one place, is listed.

use loft_piping::LayoutPiping;
use serde_json::json;

use crate::desk::{Desk, RUN};

const NOTHING: [&str; 0] = [];

fn delete(desk: &mut Desk, names: &[&str]) {
    desk.select(names);
    assert_eq!(desk.run("delete"), true);
}

fn remove_ties(desk: &mut Desk, is_wanted: impl Fn(&str) -> bool) {
    let ties = desk.host.layout.constraints().filter(|tie| is_wanted(&tie.eq()));
    for name in ties.map(|tie| tie.name().into_owned()).collect::<Vec<_>>() {
        assert_eq!(desk.call("remove", json!({"constraint": name})), true);
    }
}

/// A run of three pipes from A to B, as the tool draws it or as a file without mounts has it.
fn run(is_imported: bool) -> (Desk, Vec<String>) {
    let mut desk = Desk::boxes(&[(0, 0), (2000, 900)], &[]);
    let pipes = desk.pipe(&[[99, 30], [2001, 930]]);
    assert_eq!(pipes.len(), 3);
    for pipe in pipes.iter().filter(|_| is_imported) {
        assert!(desk.set(pipe, "start_on", "") && desk.set(pipe, "end_on", ""));
    }
    (desk, pipes)
}

fn open(pipe: &str, gone: &str) -> String {
    format!("{pipe} has an open end, since {gone} is gone")
}

fn names(desk: &Desk) -> Vec<String> {
    desk.host.layout.problems().iter().map(|it| it.name()).collect()
}

#[test]
fn a_deletion_lists_the_ends_that_it_opens_until_they_are_mended() {
    for is_imported in [false, true] {
        let (mut desk, pipes) = run(is_imported);
        let [first, middle, last] = [0, 1, 2].map(|at| pipes[at].as_str());
        // A valve that has slid up to an end does not close it.
        let valve = desk.put("valve", [1900, 930]);
        delete(&mut desk, &["B"]);
        assert_eq!(names(&desk), [format!("loose:{last}.end_on")]);
        assert!(is_imported || desk.wrongs() == [open(last, "B")]);
        desk.run("undo");
        assert_eq!(desk.wrongs(), NOTHING);
        delete(&mut desk, &[first, middle, last, &valve]);
        assert_eq!(desk.wrongs(), NOTHING);
        desk.run("undo");

        let [[x, from], [_, to]] = [["x1", "y1"], ["x2", "y2"]].map(|end| desk.of(middle, end));
        delete(&mut desk, &[middle]);
        assert_eq!(names(&desk), [format!("loose:{first}.end_on"), format!("loose:{last}.start_on")]);
        assert!(desk.set(first, "end_open", "vent"));
        assert_eq!(names(&desk), [format!("loose:{last}.start_on")]);
        desk.pipe(&[[x as i64, from as i64], [x as i64, to as i64]]);
        assert_eq!(desk.wrongs(), NOTHING);
    }
}

#[test]
fn an_end_whose_joint_was_removed_is_listed_once_it_is_untied_or_comes_away() {
    for (is_imported, joint) in [false, true].into_iter().flat_map(|it| [(it, "= B.x"), (it, "= B.")]) {
        let (mut desk, pipes) = run(is_imported);
        remove_ties(&mut desk, |eq| eq.contains(joint));
        let listed = [format!("loose:{}.end_on", pipes[2])];
        assert_eq!(names(&desk), listed[..usize::from(joint == "= B.")]);
        desk.drag(&["B"], [10.0, 0.0]);
        assert_eq!(names(&desk), listed);
        assert!(is_imported || desk.wrongs() == [format!("{} ends 10 mm off B", pipes[2])]);
    }
}

#[test]
fn an_end_that_is_declared_open_is_no_problem_and_a_fitting_without_its_pipe_is() {
    let mut desk = Desk::new(&RUN);
    let flange = desk.put("flange", [800, 100]);
    let branch = desk.pipe(&[[300, 100], [300, 600]]).remove(0);
    desk.leave_open();
    delete(&mut desk, &[&flange, &branch, "L"]);
    assert_eq!(desk.wrongs(), NOTHING);
    desk.run("undo");
    delete(&mut desk, &["P"]);
    let mut wanted = vec!["V is on no pipe".into(), format!("{flange} is on no pipe, since P is gone")];
    wanted.push(open(&branch, "P"));
    let mut wrongs = desk.wrongs();
    [&mut wanted, &mut wrongs].into_iter().for_each(|list| list.sort());
    assert_eq!(wrongs, wanted);
}

#[test]
fn what_is_put_on_a_pipe_that_a_colleague_deletes_is_listed() {
    let (mut ana, pipes) = run(false);
    let mut ben = ana.colleague();
    ana.host.edits.clear();
    let valve = ben.put("valve", [500, 30]);
    delete(&mut ana, &[&pipes[0], &pipes[1], &pipes[2]]);
    ana.exchange(&mut ben);
    assert_eq!(ana.wrongs(), [format!("{valve} is on no pipe, since {} is gone", pipes[0])]);
    ana.run("undo");
    assert_eq!(ana.wrongs(), [format!("{valve} is not tied to {}", pipes[0])]);
    ana.drag(&["A"], [0.0, 20.0]);
    assert_eq!(ana.wrongs(), [format!("{valve} is 20 mm off its pipe {}", pipes[0])]);
}

#[test]
fn pipes_that_lie_over_each_other_are_listed_whichever_side_of_the_joint_follows() {
    let mut ana = Desk::boxes(&[(0, 0)], &[]);
    let mut ben = ana.colleague();
    let mine = ana.pipe(&[[99, 30], [800, 30]]).remove(0);
    ben.pipe(&[[99, 30], [650, 30]]);
    ana.exchange(&mut ben);
    ana.judge();
    ana.leave_open();
    ana.drag(&[&mine], [30.0, 40.0]);
    let (listed, mut file) = (ana.wrongs(), Vec::new());
    assert!(listed.len() == 1 && listed[0].contains("lies over"), "{listed:?}");
    loft_formats::write_layout(&ana.host.layout, &mut file).unwrap();
    assert_eq!(Desk::new(&[str::from_utf8(&file).unwrap()]).wrongs(), listed);
}

#[test]
fn so_are_two_on_one_end_of_a_pipe_with_no_length() {
    let mut ana = Desk::boxes(&[], &[]);
    let pipes = ana.pipe(&[[0, 0], [800, 0], [800, 900]]);
    ana.host.edits.clear();
    let mut ben = ana.colleague();
    ana.pipe(&[[800, 900], [1600, 900]]);
    ben.pipe(&[[800, 900], [1900, 900]]);
    ana.exchange(&mut ben);
    ana.leave_open();
    let listed = ana.wrongs();
    assert!(listed.len() == 1 && ana.set(&pipes[1], "y2", "0"));
    assert_eq!((ana.mm([&format!("{}.y1", pipes[1])]), ana.wrongs()), ([0.0], listed));
}

#[test]
fn what_two_people_put_in_one_place_is_listed() {
    let mut ana = Desk::boxes(&[(0, 0), (2000, 0)], &[]);
    let mut ben = ana.colleague();
    let mine = ana.pipe(&[[99, 30], [2001, 30]]).remove(0);
    let theirs = ben.pipe(&[[2001, 30], [99, 30]]).remove(0);
    ana.exchange(&mut ben);
    [&mut ana, &mut ben].into_iter().for_each(Desk::judge);
    assert_eq!(ana.wrongs(), ben.wrongs());
    let named = |it: &serde_json::Value| [&mine, &theirs].map(|pipe| it["title"].to_string().contains(pipe));
    assert_eq!(ana.listed().iter().map(named).collect::<Vec<_>>(), [[true; 2]]);
    delete(&mut ben, &[&theirs]);
    ana.exchange(&mut ben);
    assert_eq!(ana.wrongs(), NOTHING);

    let valves = [ana.put("valve", [900, 30]), ben.put("valve", [1000, 30])];
    ana.exchange(&mut ben);
    assert_eq!(ana.wrongs(), [format!("{} lies over {} on {mine}", valves[1], valves[0])]);
    ana.drag(&[&valves[1]], [170.0, 0.0]);
    assert_eq!(ana.wrongs(), NOTHING);
}

#[test]
fn a_copy_is_on_the_copies_of_its_shapes() {
    let (mut desk, pipes) = run(false);
    desk.select(&[&pipes[0], &pipes[1]]);
    desk.run("duplicate");
    assert_eq!(desk.wrongs().len(), 2);
    desk.leave_open();
    let copies = desk.selected();
    delete(&mut desk, &[&copies[0]]);
    assert_eq!(desk.wrongs(), [open(&copies[1], &copies[0])]);
}

#[test]
fn an_end_that_is_said_to_be_open_no_longer_keeps_its_run_out_of_the_tank() {
    let (mut desk, pipes) = run(false);
    let watch_b = |desk: &Desk| desk.host.layout.shape("B").unwrap().checks().count();
    let joints =
        Vec::from_iter(desk.host.layout.shape("B").unwrap().constraints().map(|it| it.name().into_owned()));
    joints.iter().for_each(|name| drop(desk.call("remove", serde_json::json!({"constraint": name}))));
    assert!(watch_b(&desk) > 0 && desk.set(&pipes[2], "end_open", "vent"));
    assert_eq!(watch_b(&desk), 0);
}

#[test]
fn a_run_that_is_drawn_in_several_goes_is_kept_out_of_the_shapes_at_its_ends() {
    let corners = [[99, 30], [1000, 30], [1000, 930], [2001, 930]];
    for goes in [
        &[(0, 3)][..],
        &[(0, 1), (1, 3)],
        &[(0, 2), (2, 3)],
        &[(0, 1), (2, 3), (1, 2)],
        &[(1, 2), (0, 1), (2, 3)],
    ] {
        for reversed in 0..1 << goes.len() {
            let (mut desk, mut pipes) =
                (Desk::boxes(&[(0, 0), (2000, 900)], &[]), [const { String::new() }; 3]);
            for (go, &(from, to)) in goes.iter().enumerate() {
                let (mut points, is_reversed) = (corners[from..=to].to_vec(), reversed >> go & 1 == 1);
                if is_reversed {
                    points.reverse();
                }
                pipes[from..to].clone_from_slice(&desk.pipe(&points));
                if is_reversed {
                    pipes[from..to].reverse();
                }
            }
            for (body, furthest) in [("A", &pipes[2]), ("B", &pipes[0])] {
                let checks = desk.host.layout.shape(body).unwrap().checks();
                let watched = checks.flat_map(|it| it.shapes()).map(|it| it.name()).filter(|it| it != body);
                assert_eq!(Vec::from_iter(watched), [furthest.as_str()], "{goes:?}, {reversed}");
            }
            assert_eq!(desk.wrongs(), NOTHING);
        }
    }
}

#[test]
fn a_copy_of_an_open_end_is_listed_too() {
    let (mut desk, pipes) = run(false);
    delete(&mut desk, &["B"]);
    desk.select(&[&pipes[2]]);
    desk.run("duplicate");
    let copy = desk.selected().remove(0);
    let wanted = [(&pipes[2], "end"), (&copy, "start"), (&copy, "end")];
    assert_eq!(names(&desk), wanted.map(|(pipe, end)| format!("loose:{pipe}.{end}_on")));
}

#[test]
fn a_run_that_two_people_make_apart_is_listed_when_it_passes_through_its_tank() {
    let mut ana = Desk::boxes(&[(0, 0)], &[]);
    let pipes = ana.pipe(&[[400, 30], [1000, 30], [1000, 900]]);
    let mut ben = ana.colleague();
    ana.host.edits.clear();
    assert!(ana.constrain(&[&pipes[0], "A"], "attach-pipe"));
    let last = ben.pipe(&[[1000, 900], [20, 900]]).remove(0);
    ana.exchange(&mut ben);
    assert_eq!(names(&ben), [format!("loose:{last}.end_on")]);
    ben.leave_open();
    assert!(ben.set(&last, "y1", "50"));
    assert_eq!(ben.wrongs(), [format!("{last} passes through A")]);
    assert!(ben.set(&last, "y1", "60"));
    assert_eq!(ben.wrongs(), NOTHING);
}

#[test]
fn a_slanted_pipe_is_listed_only_if_its_line_passes_through() {
    let mut desk = Desk::new(&[
        r#"{"shape":"T","kind":"tank","x":500,"y":300,"w":80,"h":60}"#,
        r#"{"shape":"P1","kind":"pipe","x1":580,"y1":330,"x2":620,"y2":330,"start_on":"T"}"#,
        r#"{"shape":"P2","kind":"pipe","x1":620,"y1":330,"x2":620,"y2":310}"#,
        r#"{"shape":"P3","kind":"pipe","x1":620,"y1":310,"x2":560,"y2":200,"end_open":"vent"}"#,
    ]);
    for eq in [
        "P1.x1 = T.right",
        "P1.y1 = T.cy",
        "P2.x1 = P1.x2",
        "P2.y1 = P1.y2",
        "P3.x1 = P2.x2",
        "P3.y1 = P2.y2",
    ] {
        assert!(desk.define(eq));
    }
    assert_eq!(desk.wrongs(), NOTHING);
    assert!(desk.set("P3", "y2", "299"));
    assert_eq!(desk.wrongs(), ["P3 passes through T"]);
    for (shape, count) in [("T", 1), ("P2", 0), ("P3", 1)] {
        desk.select(&[shape]);
        let problems = desk.run("panel")["shape"]["problems"].take();
        assert_eq!(problems.as_array().unwrap().len(), count, "the inspector of {shape}");
    }
}

#[test]
fn an_open_end_that_a_run_is_drawn_from_is_no_longer_watched_where_it_was() {
    for is_reversed in [false, true] {
        let mut desk = Desk::boxes(&[(0, 900)], &[]);
        let main = desk.pipe(&[[0, 0], [2000, 0]]).remove(0);
        let branch = desk.pipe(&[[700, 0], [700, 2000]]).remove(0);
        desk.leave_open();
        remove_ties(&mut desk, |eq| eq.contains(&main) && eq.contains(&branch));
        assert!(desk.set(&branch, "y1", "930") && desk.wrongs().len() == 1);
        let points = [[700, 930], [99, 930]];
        desk.pipe(&if is_reversed { [points[1], points[0]] } else { points });
        assert!(desk.set(&main, "x1", "800"));
        assert_eq!(desk.wrongs(), NOTHING);
    }
}

#[test]
fn the_rest_of_a_run_that_is_joined_elsewhere_is_kept_out_of_its_own_shapes_only() {
    let mut desk = Desk::boxes(&[(0, 0), (3000, 1900), (0, 900)], &[]);
    let pipes = desk.pipe(&[[99, 30], [1000, 30], [1000, 930], [2000, 930], [2000, 1930], [3001, 1930]]);
    delete(&mut desk, &[&pipes[0], &pipes[1]]);
    assert!(desk.constrain(&[&pipes[2], "C"], "attach-pipe"));
    let watched = |body| {
        desk.host.layout.shape(body).unwrap().checks().filter(|it| it.rule().starts_with("max(")).count()
    };
    assert_eq!(["A", "B", "C"].map(watched), [0, 1, 1]);
}
