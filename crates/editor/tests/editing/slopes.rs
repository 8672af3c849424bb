//! A pipe with a slope takes fittings and branches as any other does.

use serde_json::json;

use crate::desk::Desk;

const NOTHING: [&str; 0] = [];

impl Desk {
    /// Three tanks, and the main that is drawn between the first two, from 0 to 4,000 at a height of 0.
    pub fn with_main() -> (Self, String) {
        let tank = |(name, x, y)| {
            json!({"shape": name, "kind": "tank", "x": x, "y": y, "w": 600, "h": 400}).to_string()
        };
        let tanks = [("A", -600, -200), ("B", 4000, -200), ("C", 1700, 3000)].map(tank);
        let mut desk = Desk::new(&tanks.each_ref().map(String::as_str));
        let main = desk.pipe(&[[0, 0], [4000, 0]]).remove(0);
        (desk, main)
    }

    /// Types a slope of one in so many, and replaces the constraint that is in its way.
    pub fn slope(&mut self, pipe: &str, one_in: i64) {
        let [x1, y1, x2, y2] = self.of(pipe, ["x1", "y1", "x2", "y2"]);
        let [run, rise] = if (x2 - x1).abs() >= (y2 - y1).abs() { ["x", "y"] } else { ["y", "x"] };
        if !self
            .define(&format!("{pipe}.{rise}2 = {pipe}.{rise}1 + ({pipe}.{run}2 - {pipe}.{run}1) / {one_in}"))
        {
            self.call("fix", json!({"index": 0}));
        }
    }
}

#[test]
fn a_run_that_is_drawn_onto_a_slope_ends_there_and_follows_it() {
    let (mut desk, main) = Desk::with_main();
    desk.slope(&main, 1000);
    let run = desk.pipe(&[[2000, 3000], [2000, 2]]);
    assert_eq!((run.len(), desk.of(&run[0], ["x2", "y2"])), (1, [2000.0, 2.0]));
    desk.drag(&["C"], [1000.0, 0.0]);
    desk.drag(&["A"], [0.0, 100.0]);
    assert_eq!((desk.of(&run[0], ["x2", "y2"]), desk.wrongs()), ([3000.0, 103.0], vec![]));
}

#[test]
fn a_leg_that_is_given_a_slope_need_no_longer_be_square() {
    for leg in 0..3 {
        let mut desk = Desk::boxes(&[(0, 0), (2000, 900)], &[]);
        let pipes = desk.pipe(&[[100, 30], [2000, 930]]);
        desk.slope(&pipes[leg], 20);
        let [x1, y1, x2, y2] = desk.of(&pipes[leg], ["x1", "y1", "x2", "y2"]);
        assert!(x1 != x2 && y1 != y2 && desk.run("takeRemark").is_null());
        assert_eq!(desk.wrongs(), NOTHING);
    }
}

#[test]
fn fittings_and_branches_ride_on_a_slope_that_comes_before_or_after_them() {
    for is_first in [true, false] {
        let (mut desk, main) = Desk::with_main();
        let height = |x: i64| if is_first { x / 20 } else { 0 };
        is_first.then(|| desk.slope(&main, 20));
        let branch = desk.pipe(&[[2000, 3000], [2000, height(2000)]]).remove(0);
        let (tee, valve) = (desk.put("tee", [2000, height(2000)]), desk.put("valve", [1000, height(1000)]));
        (!is_first).then(|| desk.slope(&main, 20));
        desk.judge();
        let places = |desk: &Desk| {
            [desk.of(&branch, ["x2", "y2"]), desk.of(&tee, ["cx", "cy"]), desk.of(&valve, ["cx", "cy"])]
        };
        // A later slope leaves the valve 1,000 along the pipe.
        let seated = if is_first { [1000.0, 50.0] } else { [998.752, 49.938] };
        assert_eq!(places(&desk), [[2000.0, 100.0], [2000.0, 100.0], seated], "{}", desk.problem());
        assert!(desk.set(&valve, "x", "1065"));
        desk.drag(&["C"], [1000.0, 0.0]);
        assert_eq!(places(&desk), [[3000.0, 150.0], [3000.0, 150.0], [1200.0, 60.0]]);
        assert_eq!(desk.wrongs(), NOTHING);

        let cuts = desk.cuts(&main);
        assert_eq!(Vec::from_iter(cuts.iter().map(|it| it.round())), [1066.0, 1602.0, 936.0]);
        desk.call("selectMatches", json!({"query": "has kind"}));
        assert_eq!(desk.call("turn", json!({"turn": "clockwise"})), true, "{}", desk.problem());
        assert!(desk.cuts(&main).iter().zip(&cuts).all(|(now, was)| (now - was).abs() < 0.005));
        desk.run("duplicate");
        desk.drag_handle(serde_json::Value::Null, [9000.0, 700.0], false);
        assert_eq!(desk.wrongs(), NOTHING);
    }
}

#[test]
fn a_valve_that_a_colleague_puts_on_while_the_pipe_is_sloped_is_on_the_slope() {
    let (mut ana, main) = Desk::with_main();
    let mut ben = ana.colleague();
    ana.host.edits.clear();
    ana.slope(&main, 20);
    let valve = ben.put("valve", [1000, 0]);
    ana.exchange(&mut ben);
    assert_eq!((ben.of(&valve, ["cx", "cy"]), ben.wrongs()), ([998.752, 49.938], vec![]));
    assert_eq!(ben.cuts(&main)[0], 865.0);
}

#[test]
fn fittings_that_touch_on_a_steep_slope_have_no_piece_between_them() {
    let (mut desk, main) = Desk::with_main();
    _ = [desk.put("valve", [1000, 0]), desk.put("flange", [1160, 0])];
    desk.slope(&main, 5);
    assert_eq!(desk.cuts(&main).len(), 2, "a sliver");
}

#[test]
#[should_panic(expected = "That would close a loop")]
fn a_branch_of_a_slope_can_have_a_slope() {
    let (mut desk, main) = Desk::with_main();
    let branch = desk.pipe(&[[2000, 3000], [2000, 0]]).remove(0);
    [main, branch].iter().for_each(|pipe| desk.slope(pipe, 50));
    assert!(desk.problem().is_null(), "{}", desk.problem());
}
