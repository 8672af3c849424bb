//! Generated knots, as the independent checker reads them, and the scripts that work on them.

use loft_workload::hard::{self, Form, Knot, Links};
use loft_workload::script::{Options, Script};
use loft_workload::ship::Ship;
use serde_json::Value;

#[test]
fn every_constraint_of_every_kind_of_knot_holds() {
    for (form, links) in Form::ALL.into_iter().flat_map(|form| Links::ALL.map(|links| (form, links))) {
        let file: String =
            Knot::new(1, form, links, 900, 3).lines().map(|line| format!("{line}\n")).collect();
        let report = loft_check::check(file.as_bytes()).unwrap();
        assert!(report.ok, "{form:?}, {links:?}: {:?}", report.problems);
        assert_eq!((report.shapes, report.constraints), (451, 899));
    }
}

#[test]
fn work_on_knots_is_added_to_a_script_in_time_order() {
    let (ship, knots) = (Ship::generate(1000, 2800, 1).unwrap(), hard::draw(3, 160, 1));
    let script = || Script::new(&ship, Options::new(12, 100, 6)).unwrap();
    let lines: Vec<String> = script().with_knots(&knots).collect();
    assert!(lines.iter().map(|line| serde_json::from_str::<Value>(line).unwrap()["at"].as_u64()).is_sorted());
    let is_hard = |line: &String| (0..3).any(|knot| line.to_lowercase().contains(&format!("\"k{knot}_")));
    let (hard, usual): (Vec<String>, Vec<String>) = lines.into_iter().partition(is_hard);
    assert!(hard.len() > 6 * 170, "{}", hard.len());
    assert_eq!(usual, script().collect::<Vec<_>>());
}
