//! Equations that only look like loops, bounds that push, and writes that go through both.

use cassowary::strength::REQUIRED;
use cassowary::{Constraint, Expression, RelationalOperator, Solver, Term, Variable};
use loft_authoring::{Authoring, enforcer_of, repairs_for};
use loft_layout::{Layout, Reason, Refusal, Request, Value, Writer};
use loft_piping::{CheckPiping, LayoutPiping, ProblemKind};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

fn um(mm: f64) -> Value {
    Value::Number((mm * 1000.0).round() as i64)
}

fn define(id: &str, eq: &str) -> Request {
    Request::Define { constraint: id.into(), eq: eq.into(), adjust: None, computes: None }
}

fn restate(id: &str, eq: &str) -> Request {
    Request::Restate { constraint: id.into(), eq: eq.into(), adjust: None, computes: None }
}

fn remove(id: &str) -> Request {
    Request::Remove { constraint: id.into() }
}

fn set(name: &str, mm: f64) -> Request {
    Request::Set { values: vec![(name.into(), um(mm))] }
}

fn shift(shapes: &[&str], dx: i64) -> Request {
    Request::Move { shapes: shapes.iter().map(|&it| it.into()).collect(), dx: dx * 1000, dy: 0 }
}

fn create(shape: &str, kind: &str, values: &[(&str, f64)]) -> Request {
    let values = values.iter().map(|&(field, mm)| (field.into(), um(mm))).collect();
    Request::Create { shape: shape.into(), kind: kind.into(), values }
}

#[derive(Clone)]
struct Plant(Layout);

impl Plant {
    /// Boxes that are 100 wide, called A, B and so on.
    fn boxes(xs: &[f64]) -> Self {
        let mut plant = Self(Layout::new());
        for (x, name) in xs.iter().zip('A'..) {
            plant.make(create(&name.to_string(), "box", &[("x", *x), ("w", 100.0)]));
        }
        plant
    }

    /// A level pipe A of 1,000, an upright B of 500, and a level C of 3,000.
    fn z() -> Self {
        let mut plant = Self(Layout::new());
        plant.make(create("A", "pipe", &[("x2", 1000.0)]));
        plant.make(create("B", "pipe", &[("y2", 500.0)]));
        plant.make(create("C", "pipe", &[("x2", 4000.0)]));
        let joints =
            ["A.y2 = A.y1", "B.x1 = A.x2", "B.y1 = A.y2", "B.x2 = B.x1", "C.x1 = B.x2", "C.y1 = B.y2"];
        joints.into_iter().chain(["C.y2 = C.y1"]).for_each(|eq| plant.make(define(eq, eq)));
        plant
    }

    /// Spelled out, it must come to the same. Refused, it must change nothing.
    fn attempt(&mut self, request: Request) -> Result<(), Refusal> {
        let (writer, mut other, before) = (Writer::from_random(1), self.0.clone(), self.0.digest());
        let mut follower = self.0.clone();
        let outcome = self.0.author(writer, 0, &request);
        self.0.self_check().unwrap();
        let edit = outcome.inspect_err(|_| assert_eq!(self.0.digest(), before))?.edit;
        follower.apply(&edit);
        follower.solve();
        assert_eq!(follower.digest(), self.0.digest());
        let spelled = other.spell_out(writer, &request).unwrap().0;
        other.author(writer, 0, &spelled).unwrap();
        assert_eq!(Self(other).picture(), self.picture(), "{request:?} as {spelled:?}");
        Ok(())
    }

    fn make(&mut self, request: Request) {
        self.attempt(request).unwrap();
        assert_eq!((self.problems(), repairs_for(&self.0)), (Vec::new(), Vec::new()));
        assert!(self.0.problems().iter().all(|it| it.kind != ProblemKind::Bound));
    }

    fn picture(&self) -> Vec<String> {
        let values = self.0.shapes().map(|it| format!("{} {:?}", it.name(), it.values()));
        let constraints = self.0.constraints().map(|it| format!("{} {}", it.name(), it.eq()));
        values
            .chain(constraints)
            .chain(self.0.checks().map(|it| format!("{} {}", it.name(), it.rule())))
            .collect()
    }

    fn problems(&self) -> Vec<String> {
        self.0.checks().filter_map(|it| Some(it.problem()?.message)).collect()
    }

    fn at(&self, name: &str) -> f64 {
        let Some(Value::Number(number)) = self.0.get(name) else { panic!("{name} is no number") };
        number as f64 / 1000.0
    }

    fn xs(&self) -> Vec<f64> {
        self.0.shapes().map(|it| self.at(&format!("{}.x", it.name()))).collect()
    }

    fn legs(&self) -> [f64; 3] {
        [["A.x2", "A.x1"], ["B.y2", "B.y1"], ["C.x2", "C.x1"]].map(|[to, from]| self.at(to) - self.at(from))
    }

    fn counts(&self) -> [usize; 2] {
        [self.0.constraint_count(), self.0.check_count()]
    }
}

const EQUAL: &str = "C.x2 - C.x1 = A.x2 - A.x1";
const TOTAL: &str = "(B.y2 - B.y1) + (A.x2 - A.x1) + (C.x2 - C.x1) = 6000";
const ENDS: [&str; 8] = ["A.x1", "A.x2", "B.x1", "C.x1", "C.x2", "A.y1", "B.y2", "C.y2"];

#[test]
fn the_legs_of_a_z_stay_equal_and_add_up_whichever_end_is_set() {
    assert_eq!(Plant::z().attempt(define("e", EQUAL)).unwrap_err().reason, Reason::Cycle);
    for eqs in [&[EQUAL][..], &[TOTAL], &[EQUAL, TOTAL], &[TOTAL, EQUAL]] {
        let mut z = Plant::z();
        eqs.iter().for_each(|eq| z.make(restate(eq, eq)));
        for (end, by) in
            ENDS.into_iter().chain(ENDS.into_iter().rev()).zip([70.0, -31.0, 5.5].into_iter().cycle())
        {
            let aim = z.at(end) + by;
            z.make(set(end, aim));
            let [a, b, c] = z.legs();
            assert_eq!(z.at(end), aim, "{end} under {eqs:?}");
            assert!(!eqs.contains(&EQUAL) || (a - c).abs() < 0.0011, "{a} and {c}");
            assert!(!eqs.contains(&TOTAL) || (a + b + c - 6000.0).abs() < 0.0001);
        }
        eqs.iter().for_each(|eq| z.make(remove(eq)));
        assert_eq!(z.counts(), [7, 0]);
    }
}

#[test]
fn the_lengths_of_straight_pipes_are_related_and_watched_as_lengths() {
    let mut z = Plant::z();
    z.make(restate("e", "C.length = A.length"));
    z.make(restate("t", "B.length + A.length + C.length = 6000"));
    z.make(set("C.x2", 3000.0));
    let [a, b, c] = z.legs();
    assert_eq!((a, a + b + c, z.at("C.x2")), (c, 6000.0, 3000.0));
    z.attempt(set("C.x2", -90_000.0)).unwrap();
    assert!(z.problems()[0].starts_with("B.length + A.length + C.length = 6000 is out by"));
    let mut z = Plant::z();
    z.make(define("short", "A.length >= 800"));
    z.make(set("A.x1", 700.0));
    assert_eq!(z.legs(), [800.0, 500.0, 2500.0]);
}

#[test]
fn an_earlier_equation_adjusts_fewer_to_let_a_later_one_in() {
    let mut z = Plant::z();
    z.make(restate("e", EQUAL));
    z.make(restate("first", "A.x2 - A.x1 = 1500"));
    z.make(set("C.x2", 9000.0));
    assert_eq!((z.legs(), z.at("A.x1")), ([1500.0, 500.0, 1500.0], 6000.0));
}

fn row(count: u8) -> Plant {
    let mut row = Plant::boxes(&Vec::from_iter((0..count).map(|at| f64::from(at.min(1)) * 1000.0)));
    for [a, b, c] in (b'A'..b'A' + count - 2).map(|first| [0, 1, 2].map(|at| char::from(first + at))) {
        row.make(restate(&format!("p{c}"), &format!("{c}.x - {b}.x = {b}.x - {a}.x")));
    }
    row
}

#[test]
fn any_pump_of_a_row_can_be_moved_and_the_steps_of_a_drag_agree() {
    for pump in ["A", "B", "C", "D", "G", "L"] {
        let (mut row, name) = (row(12), format!("{pump}.x"));
        assert_eq!(row.xs(), Vec::from_iter((0..12).map(|at| f64::from(at) * 1000.0)));
        let start = row.xs();
        (0..3).for_each(|_| row.make(shift(&[pump], 110)));
        let (xs, at) = (row.xs(), usize::from(pump.as_bytes()[0] - b'A'));
        assert!((row.at(&name) - start[at] - 330.0).abs() < 0.02, "{pump}: {xs:?}");
        assert!(xs.windows(3).all(|it| (it[0] + it[2] - 2.0 * it[1]).abs() < 0.0011), "{xs:?}");
        assert_eq!(xs.iter().zip(&start).filter(|(now, then)| now == then).count(), 1, "{pump}: {xs:?}");
    }
}

#[test]
fn several_pumps_move_together_and_a_row_takes_a_pitch() {
    let mut row = row(6);
    row.make(shift(&["E", "F"], 40));
    assert_eq!(row.xs(), [40.0, 1040.0, 2040.0, 3040.0, 4040.0, 5040.0]);
    row.make(restate("all", "F.x = A.x + 10000"));
    row.make(set("D.x", 6000.0));
    assert_eq!(row.xs(), [0.0, 2000.0, 4000.0, 6000.0, 8000.0, 10000.0]);
    row.make(restate("same", "F.x - E.x = B.x - A.x"));
    assert!(row.0.constraint("same").is_none());
}

#[test]
fn a_row_whose_sources_are_locked_and_a_plain_formula_still_refuse() {
    let mut row = row(5);
    row.make(define("a", "A.x := 0"));
    row.make(set("E.x", 8000.0));
    assert_eq!(row.xs(), [0.0, 2000.0, 4000.0, 6000.0, 8000.0]);
    row.make(define("y", "A.y := E.x"));
    assert_eq!(row.attempt(set("A.y", 1.0)).unwrap_err().reason, Reason::Locked);
    row.make(define("b", "B.x := 2000"));
    assert_eq!(row.attempt(set("E.x", 1.0)).unwrap_err().reason, Reason::Locked);
}

#[test]
fn a_ring_has_one_bore_and_one_part_and_says_when_it_no_longer_does() {
    let mut ring = Plant::z();
    for field in ["bore", "part"] {
        for (one, other) in [("B", "A"), ("C", "B"), ("A", "C")] {
            ring.make(restate(&format!("{one} {field}"), &format!("{one}.{field} = {other}.{field}")));
        }
    }
    ring.make(set("C.bore", 80.0));
    assert_eq!((ring.at("A.bore"), ring.counts()), (80.0, [11, 2]));
    ring.make(remove("A part"));
    ring.make(remove("B bore"));
    ring.attempt(set("A.bore", 50.0)).unwrap();
    assert_eq!(ring.problems(), ["A.bore = C.bore is out by 30 mm"]);
    ring.make(restate("A bore", "A.bore = C.bore"));
    assert_eq!(ring.counts(), [11, 0]);
}

#[test]
fn a_contradiction_and_a_true_loop_are_refused_with_their_causes() {
    let mut plant = Plant::boxes(&[0.0, 200.0, 400.0]);
    plant.make(define("ab", "B.x = A.x + 200"));
    plant.make(define("w", "C.w := abs(B.x)"));
    let refusal = plant.attempt(restate("c", "B.x = A.x + 230")).unwrap_err();
    assert_eq!((refusal.reason, &refusal.with[..]), (Reason::Conflict, &["ab".to_owned()][..]));
    assert!(refusal.message.contains("30 mm apart"), "{refusal}");
    let refusal = plant.attempt(restate("c", "A.x = C.w / 2")).unwrap_err();
    assert_eq!((refusal.reason, refusal.with.len()), (Reason::Cycle, 2));
    assert_eq!(refusal.rule.as_deref(), Some("A.x = C.w / 2"));
}

#[test]
fn a_deleted_shape_takes_all_of_a_relation_with_it() {
    let mut plant = Plant::boxes(&[0.0, 100.0, 100.0, 500.0]);
    plant.make(define("bc", "C.x = B.x"));
    plant.make(restate("e", "D.x - C.x = B.x - A.x"));
    for shape in ["A", "B", "C"] {
        let mut plant = plant.clone();
        plant.make(Request::Delete { shape: shape.into() });
        assert_eq!((plant.counts(), plant.at("D.x")), ([usize::from(shape == "A"), 0], 200.0));
    }
}

/// The bulkhead A, the pump B that it pushes, and C, which is tied to the pump.
fn cleared() -> Plant {
    let mut plant = Plant::boxes(&[0.0, 1000.0, 1200.0, 5000.0]);
    plant.make(define("bc", "C.x = B.right + 100"));
    plant.make(define("c", "B.x >= A.right + 600"));
    assert_eq!(plant.xs(), [0.0, 1000.0, 1200.0, 5000.0]);
    plant
}

#[test]
fn a_bulkhead_pushes_all_that_is_tied_to_a_pump_and_a_move_rests_at_the_bound() {
    let mut plant = cleared();
    plant.make(set("A.x", 500.0));
    assert_eq!(plant.xs(), [500.0, 1200.0, 1400.0, 5000.0]);
    plant.make(set("A.x", 0.0));
    plant.make(shift(&["C"], 50));
    assert_eq!(plant.xs(), [0.0, 1050.0, 1250.0, 5000.0]);
    (0..2).for_each(|_| plant.make(set("C.x", -4000.0)));
    plant.make(set("A.x", -100.0));
    assert_eq!(plant.xs(), [-100.0, 700.0, 900.0, 5000.0]);
    plant.make(shift(&["A", "B"], -900));
    assert_eq!(plant.xs(), [-1000.0, -200.0, 0.0, 5000.0]);
}

#[test]
fn bounds_on_one_body_share_a_formula_and_go_one_by_one_with_nothing_moved() {
    for order in [["c", "d"], ["d", "c"]] {
        let mut plant = cleared();
        plant.make(define("d", "C.right <= D.x - 500"));
        plant.make(set("D.x", 1600.0));
        assert_eq!((plant.xs(), plant.counts()), (vec![0.0, 800.0, 1000.0, 1600.0], [2, 2]));
        let mut squeezed = plant.clone();
        squeezed.attempt(set("A.x", 130.0)).unwrap();
        assert_eq!(squeezed.problems(), ["C.right <= D.x - 500 is out by 30 mm"]);
        plant.make(remove(order[0]));
        assert_eq!((plant.xs(), plant.counts()), (vec![0.0, 800.0, 1000.0, 1600.0], [2, 1]));
        plant.make(remove(order[1]));
        assert_eq!((plant.at("B.x"), plant.counts(), plant.0.get("B.wanted_x")), (800.0, [1, 0], None));
    }
}

#[test]
fn bounds_follow_their_body_as_it_is_cut_and_tied() {
    let mut plant = cleared();
    plant.make(define("d", "C.right <= D.x - 500"));
    plant.make(remove("bc"));
    plant.make(set("D.x", 0.0));
    plant.make(set("A.x", 500.0));
    assert_eq!(plant.xs(), [500.0, 1200.0, -600.0, 0.0]);
    plant.make(set("D.x", 9000.0));
    plant.make(define("bc", "C.x = B.x + 50"));
    plant.make(set("B.x", 99_000.0));
    assert_eq!((plant.xs(), plant.counts()), (vec![500.0, 8350.0, 8400.0, 9000.0], [2, 2]));
    plant.make(Request::Delete { shape: "D".into() });
    plant.make(set("C.x", 0.0));
    assert_eq!(plant.xs(), [500.0, 1200.0, 1250.0]);
}

#[test]
fn a_bound_that_cannot_push_is_refused_and_offered_as_a_check() {
    let mut plant = cleared();
    plant.make(define("lock", "D.x := 5000"));
    let cases = [
        ("A.x >= C.right", Reason::Cycle),
        ("C.x >= B.x + 1", Reason::Cycle),
        ("D.x >= A.x", Reason::Conflict),
        ("abs(A.x) <= 5", Reason::Malformed),
    ];
    for (eq, reason) in cases {
        let refusal = plant.attempt(define("k", eq)).unwrap_err();
        assert_eq!((refusal.reason, refusal.rule.as_deref()), (reason, Some(eq)), "{refusal}");
    }
    assert_eq!(plant.attempt(define("k", "B.x := 2000")).unwrap_err().reason, Reason::Conflict);
    plant.make(define("k", "C.x >= max(A.right, D.x) + 1"));
    assert_eq!(plant.at("C.x"), 5001.0);
}

#[test]
fn deleting_one_bulkhead_leaves_the_clearance_from_another() {
    for order in [["A", "D"], ["D", "A"]] {
        let mut plant = Plant::boxes(&[0.0, 2000.0, 9000.0, 0.0]);
        order.iter().for_each(|it| plant.make(define(it, &format!("B.x >= {it}.right + 600"))));
        plant.make(Request::Delete { shape: "A".into() });
        plant.make(set("D.x", 3000.0));
        assert_eq!((plant.at("B.x"), plant.counts()), (3700.0, [1, 1]));
    }
}

/// Two pipes of one length with a valve between them, as a cluster at some level relates them.
fn either_side_of_a_valve(level: u32) -> Plant {
    let mut plant = Plant(Layout::new());
    plant.make(create("A", "pipe", &[("x2", 1000.0)]));
    plant.make(create("V", "valve", &[("w", 100.0)]));
    plant.make(create("C", "pipe", &[("x2", 4000.0)]));
    ["V.x = A.x2", "C.x1 = V.right"].into_iter().for_each(|eq| plant.make(define(eq, eq)));
    let relate = |it: &mut Layout| it.author(Writer::from_random(1), 0, &restate("e", "C.length = A.length"));
    plant.0.authoring_at_level(level, relate).unwrap();
    assert!(plant.0.constraint("e").unwrap().eq().contains("V.w"));
    assert_eq!(plant.0.check("e").unwrap().rule().contains("V.w"), level == 8);
    plant
}

#[test]
fn an_equation_outlasts_a_shape_that_only_its_constraint_names() {
    for mut plant in [8, 9].map(either_side_of_a_valve) {
        plant.make(Request::Delete { shape: "V".into() });
        assert_eq!([plant.at("C.x1"), plant.at("C.x2")], [1100.0, 2100.0]);
        plant.make(set("A.x2", 700.0));
        assert_eq!(plant.at("C.x2") - plant.at("C.x1"), plant.at("A.x2") - plant.at("A.x1"));
        plant.make(remove("e"));
        assert_eq!(plant.counts(), [0, 0]);
    }
}

#[test]
fn a_constraint_that_comes_without_its_relation_is_an_ordinary_one() {
    let mut plant = either_side_of_a_valve(9);
    let definition = plant.0.constraint("e").unwrap().request_for(None);
    plant.make(remove("e"));
    plant.make(definition);
    assert_eq!((plant.0.constraint("e").unwrap().relation_key(), plant.counts()), (None, [3, 0]));
}

#[test]
fn bounds_of_which_one_is_spelled_inside_another_need_no_repair() {
    for eqs in [["B.x >= 600", "B.x >= round(A.right, 600)"], ["B.x >= C.x", "B.x >= max(A.x, C.x)"]] {
        let mut plant = Plant::boxes(&[0.0, 2000.0, 0.0]);
        eqs.iter().for_each(|eq| plant.make(define(eq, eq)));
        plant.make(set("A.x", 3000.0));
        assert_eq!(plant.at("B.x"), 3000.0);
        plant.make(set("A.x", 0.0));
        assert_eq!(plant.at("B.x"), 2000.0);
    }
}

#[test]
fn a_least_length_outlasts_a_fall() {
    for level in [8, 9] {
        let mut plant = Plant(Layout::new());
        plant.make(create("P", "pipe", &[("x2", 3000.0)]));
        let bound = |it: &mut Layout| it.author(Writer::from_random(1), 0, &define("c", "P.length >= 1000"));
        plant.0.authoring_at_level(level, bound).unwrap();
        for (name, mm) in [("P.z2", 30.0), ("P.y2", 9000.0), ("P.z2", 0.0), ("P.y2", 0.0), ("P.x2", 500.0)] {
            plant.make(set(name, mm));
        }
        assert_eq!(plant.at("P.x2"), 1000.0);
    }
}

#[test]
fn a_bound_is_removed_while_its_input_is_a_text_and_others_come_and_go() {
    let mut plant = Plant::boxes(&[0.0, 2000.0]);
    plant.make(set("A.gap", 600.0));
    plant.make(define("c", "B.x >= A.right + A.gap"));
    plant.attempt(Request::Set { values: vec![("A.gap".into(), Value::Text("tbd".into()))] }).unwrap();
    assert_eq!(repairs_for(&plant.0), []);
    let mut other = plant.clone();
    plant.make(remove("c"));
    assert_eq!((plant.at("B.x"), plant.counts()), (2000.0, [0, 0]));

    other.attempt(define("d", "B.x <= 9000")).unwrap();
    other.attempt(set("A.gap", 2900.0)).unwrap();
    let [repair] = &repairs_for(&other.0)[..] else { panic!() };
    other.0.author(Writer::from_random(2), 0, repair).unwrap();
    assert_eq!((other.at("B.x"), repairs_for(&other.0)), (3000.0, Vec::new()));
    assert!(other.0.author(Writer::from_random(2), 0, repair).is_err());
}

#[test]
fn a_pushed_shape_remembers_its_place_through_a_further_bound() {
    let mut plant = cleared();
    plant.make(set("A.x", 500.0));
    plant.make(define("d", "C.right <= D.x - 500"));
    plant.make(remove("d"));
    plant.make(set("A.x", 0.0));
    assert_eq!(plant.at("B.x"), 1000.0);
}

#[test]
fn a_bound_lifts_a_pipe_that_has_no_heights() {
    let mut plant = Plant(Layout::new());
    plant.make(create("P", "pipe", &[("x2", 3000.0)]));
    plant.make(define("c", "P.z1 >= 500"));
    assert_eq!(plant.at("P.z1"), 500.0);
}

/// Release 0.6.0 takes a check for a bound only if its marks end it.
#[test]
fn a_bounds_key_is_among_its_marks() {
    let rule = cleared().0.check("c").unwrap().rule();
    let key = rule.strip_prefix("(B.x) - (A.right + 600) >= 0 + 0 * (B.x + 0 * ").unwrap();
    assert!(key.strip_suffix(')').unwrap().parse::<u64>().is_ok(), "{rule}");
}

/// `Σ weight × x`, how that compares with a constant, and the constant.
type Row = (Vec<(usize, i32)>, RelationalOperator, i32);

fn spell((terms, operator, constant): &Row) -> String {
    let terms = terms.iter().map(|(at, weight)| format!("{weight} * {}.x", char::from(b'A' + *at as u8)));
    format!("{} {} {constant}", Vec::from_iter(terms).join(" + "), operator.to_string().replace("==", "="))
}

/// What Cassowary makes of some rows when each of some places is wished for, more strongly than the next. `None` if they clash.
fn cassowary(rows: &[Row], wishes: &[(usize, f64)]) -> Option<Vec<f64>> {
    let (mut solver, xs) = (Solver::new(), [(); BOXES].map(|()| Variable::new()));
    for (terms, operator, constant) in rows {
        let terms =
            terms.iter().map(|&(at, weight)| Term { variable: xs[at], coefficient: weight.into() }).collect();
        let sum = Expression::new(terms, (-constant).into());
        solver.add_constraint(Constraint::new(sum, *operator, REQUIRED)).ok()?;
    }
    for (&(at, x), rank) in wishes.iter().zip(0..) {
        let (wish, strength) = (xs[at] - x, 1e8 / 30f64.powi(rank));
        solver.add_constraint(Constraint::new(wish, RelationalOperator::Equal, strength)).ok()?;
    }
    Some(xs.iter().map(|&x| solver.get_value(x)).collect())
}

const BOXES: usize = 6;

#[test]
fn cassowary_agrees_on_what_clashes_and_on_where_a_write_leaves_everything() {
    let (mut restated, mut implied, mut contradictions, mut unstated, mut through) = (0, 0, 0, 0, 0);
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut plant = Plant::boxes(&[(); BOXES].map(|()| random.random_range(-999..999).into()));
        let mut rows = Vec::new();
        for number in 0..6 {
            let weights = *[&[1, -1][..], &[1, -2, 1], &[1, -1, -1, 1]].choose(random).unwrap();
            let terms = rand::seq::index::sample(random, BOXES, weights.len())
                .into_iter()
                .zip(weights.iter().copied());
            rows.push((terms.collect(), RelationalOperator::Equal, *[0, 0, 120].choose(random).unwrap()));
            let (id, is_sound) = (format!("c{number}"), cassowary(&rows, &[]).is_some());
            match plant.attempt(restate(&id, &spell(&rows[rows.len() - 1]))) {
                Ok(()) => assert!(is_sound, "seed {seed}"),
                Err(refusal) => {
                    assert_eq!(refusal.message.contains("mm apart"), !is_sound, "seed {seed}: {refusal}");
                    *(if is_sound { &mut unstated } else { &mut contradictions }) += 1;
                    rows.pop();
                }
            }
            let enforcer = plant.0.check(&id).map(|it| enforcer_of(&it).is_some());
            (restated, implied) = (
                restated + usize::from(enforcer == Some(true)),
                implied + usize::from(enforcer == Some(false)),
            );

            // Every such system can slide as a whole, so any box can be put anywhere.
            let (at, aim) = (random.random_range(0..BOXES), f64::from(random.random_range(-999..999)));
            let (name, before) = (format!("{}.x", char::from(b'A' + at as u8)), plant.xs());
            through += usize::from(plant.0.attribute(&name).unwrap().is_locked());
            plant.make(set(&name, aim));
            let after = plant.xs();
            let stayed =
                (0..BOXES).filter(|&it| it != at && after[it] == before[it]).map(|it| (it, before[it]));
            let theirs = cassowary(&rows, &Vec::from_iter([(at, aim)].into_iter().chain(stayed))).unwrap();
            let is_near = after.iter().zip(&theirs).all(|(ours, theirs)| (ours - theirs).abs() < 0.05);
            assert!(is_near, "seed {seed}: {after:?} against {theirs:?} under {rows:?}");
        }
    }
    eprintln!(
        "{restated} restated, {implied} implied, {contradictions} false, {unstated} unstated, {through} through"
    );
    assert!(restated > 300 && implied > 20 && contradictions > 50 && through > 200);
}

#[test]
fn cassowary_agrees_on_what_a_chain_of_bounds_pushes() {
    for seed in 0..200 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut wanted = Vec::from_iter((0..BOXES).map(|at| at as f64 * 1000.0));
        let (mut plant, mut rows) = (Plant::boxes(&wanted), Vec::new());
        for number in 0..7 {
            let pushed = random.random_range(1..BOXES);
            let terms = vec![(pushed, 1), (random.random_range(0..pushed), -1)];
            rows.push((terms, RelationalOperator::GreaterOrEqual, random.random_range(0..900)));
            plant.make(define(&format!("c{number}"), &spell(&rows[number])));
        }
        for _ in 0..10 {
            let (at, aim) = (random.random_range(0..BOXES), f64::from(random.random_range(-3000..9000)));
            plant.make(set(&format!("{}.x", char::from(b'A' + at as u8)), aim));
            wanted[at] = aim;
            let theirs = cassowary(&rows, &Vec::from_iter(wanted.iter().copied().enumerate())).unwrap();
            assert!(
                plant.xs().iter().zip(&theirs).all(|(ours, theirs)| (ours - theirs).abs() < 0.001),
                "seed {seed}"
            );
            wanted[at] = theirs[at];
        }
    }
}
