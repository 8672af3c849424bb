//! Each form of equation, each refusal, and the edges of the arithmetic.

use loft_authoring::Authoring;
use loft_layout::{Layout, Reason, Refusal, Request, Value, Writer, parse_mm};

struct Author(Layout);

impl Author {
    /// Boxes A, B and C, each 10 wide, at x = 0, 100 and 200, and a pipe with an awkward id.
    fn new() -> Self {
        let mut author = Self(Layout::new());
        for (shape, x) in [("A", "0"), ("B", "100"), ("C", "200")] {
            let values = vec![("x".into(), mm(x)), ("w".into(), mm("10")), ("part".into(), text(shape))];
            author.try_to(Request::Create { shape: shape.into(), kind: "box".into(), values }).unwrap();
        }
        author.try_to(Request::Create { shape: "P-1'".into(), kind: "pipe".into(), values: vec![] }).unwrap();
        author
    }

    fn try_to(&mut self, request: Request) -> Result<(), Refusal> {
        let result = self.0.author(Writer::from_random(1), 1, &request).map(drop);
        self.0.self_check().unwrap();
        result
    }

    fn define(&mut self, eq: &str) -> Result<(), Refusal> {
        let constraint = format!("c{}", self.0.constraint_count() + 1);
        self.try_to(Request::Define { constraint, eq: eq.into(), adjust: None, computes: None })
    }

    fn with(equations: &[&str]) -> Self {
        let mut author = Self::new();
        equations.iter().for_each(|eq| author.define(eq).unwrap());
        author
    }

    fn set(&mut self, attribute: &str, value: Value) -> Result<(), Refusal> {
        self.try_to(Request::Set { values: vec![(attribute.into(), value)] })
    }

    fn get(&self, attribute: &str) -> Value {
        self.0.get(attribute).unwrap()
    }
}

fn mm(number: &str) -> Value {
    Value::Number(parse_mm(number).unwrap())
}

fn text(text: &str) -> Value {
    Value::Text(text.into())
}

#[test]
fn each_form_computes_its_follower_and_exports_as_typed() {
    for (eq, follower, value) in [
        ("B.x = A.right + 50", "B.x", mm("60")),
        ("B.x=A.right-50.50", "B.x", mm("-40.5")),
        ("B.right = A.left - 0.001", "B.x", mm("-10.001")),
        ("B.cx = (A.cx + C.cx) / 2", "B.x", mm("100")),
        ("C.w = A.w + B.w", "C.w", mm("20")),
        ("3 * A.x = B.x", "A.x", mm("33.333")),
        ("A.right = A.x + 50", "A.w", mm("50")),
        ("A.x = B.x * -2 + 1e2", "A.x", mm("-100")),
        ("A.x = B.x - + 5", "A.x", mm("95")),
        ("A.x = -7", "A.x", mm("-7")),
        ("'P-1'''.y1 = B.x", "'P-1'''.y1", mm("100")),
        ("A.label = B.part", "A.label", text("B")),
        ("A.x := 12000", "A.x", mm("12000")),
        ("A.right := 50", "A.x", mm("40")),
        ("C.w := B.x - A.right", "C.w", mm("90")),
        ("C.x := max(A.right, B.right, 3) + 20", "C.x", mm("130")),
        ("C.x := abs(min(-B.x, 0))", "C.x", mm("100")),
        ("C.x := hypot(A.w * 3, -40) + 1", "C.x", mm("51")),
        ("C.x := hypot(A.x - B.x)", "C.x", mm("100")),
        ("C.x := hypot(2 * A.w, 30, 60)", "C.x", mm("70")),
        ("C.x := hypot(B.x, B.x) * 1000", "C.x", mm("141421")),
        ("C.x := hypot(B.x, A.w, 1 / 3)", "C.x", mm("100.499")),
        ("C.x := hypot(0.0003, 0.0004, A.x)", "C.x", mm("0.001")),
        ("C.x := hypot(0.0003, 0.000399, A.x)", "C.x", mm("0")),
        ("C.x := hypot(B.x * 6e6, 799999999.999)", "C.x", mm("999999999.999")),
        ("C.x := hypot(B.x * 1e7, 2000)", "C.x", Value::Error),
        ("C.x := hypot(B.x * 1e20, 1) / 1e20", "C.x", Value::Error),
        ("C.x := sqrt(B.x * 2)", "C.x", mm("14.142")),
        ("C.x := sqrt(A.x)", "C.x", mm("0")),
        ("C.x := sqrt(A.x - 0.001)", "C.x", Value::Error),
        ("C.x := round(B.x + 199.999, 600)", "C.x", mm("0")),
        ("C.x := round(B.x + 200, 600) + 5", "C.x", mm("605")),
        ("C.x := round(-B.x - 200, -600)", "C.x", mm("0")),
        ("C.x := round(B.x / 3, 0.25)", "C.x", mm("33.25")),
        ("C.x := round(B.x, A.x)", "C.x", Value::Error),
        ("C.x := if(A.w <= 10, 1, 2)", "C.x", mm("1")),
        ("C.x := if(A.w < 10, 1, 2) - 5", "C.x", mm("-3")),
        ("C.x := if(A.w ≥ 10.001, 1, if(B.x > A.x, 3, 4)) * 2", "C.x", mm("6")),
        ("C.x := if(A.x = 0, 7, B.x / A.x)", "C.x", mm("7")),
        ("C.x := if(1 / A.x = 0, 7, 8)", "C.x", Value::Error),
        (r#"A.note := "DN " & if(B.x >= 100, B.part & "!", A.w) & ".""#, "A.note", text("DN B!.")),
        (r#"A.note := if(B.x > 100, "large", A.w)"#, "A.note", text("10")),
        ("C.x := B.x / 3 * 3", "C.x", mm("100")),
        ("C.area := A.w * B.w", "C.area", mm("100")),
        ("C.x := B.x / A.x", "C.x", Value::Error),
        ("C.x := B.x * 1e8", "C.x", Value::Error),
        (r#"A.label := "PN \"" & B.part & " + 5""#, "A.label", text("PN \"B + 5")),
        (r#"A.note := B.w / 4 & " mm""#, "A.note", text("2.5 mm")),
    ] {
        let author = Author::with(&[eq]);
        assert_eq!(author.get(follower), value, "{eq}");
        let constraint = author.0.constraint("c1").unwrap();
        assert_eq!((constraint.eq().as_str(), constraint.computes().as_deref()), (eq, Some(follower)));
        assert_eq!(constraint.holds(), value != Value::Error, "{eq}");
    }
}

#[test]
fn a_bad_equation_is_refused_with_its_cause_and_changes_nothing() {
    let deep = format!("A.x := {}1{}", "(".repeat(100), ")".repeat(100));
    let long = format!("A.x := 1{}", " + 1".repeat(20_000));
    for (eq, reason, cause) in [
        ("", Reason::Malformed, "expected a number"),
        ("A.x = B.x +", Reason::Malformed, "column 12"),
        ("A.x = (B.x", Reason::Malformed, "expected )"),
        ("A.x == B.x", Reason::Malformed, "column 6"),
        ("A.x = B.x × 2", Reason::Malformed, "column 11"),
        ("A.x = P-1.x1", Reason::Malformed, "'P-101'.y1"),
        ("A.x = B.x * C.x", Reason::Malformed, "not linear"),
        ("A.x = B.x / 0", Reason::Malformed, "divides by zero"),
        ("A.x = max(B.x, 1)", Reason::Malformed, "use :="),
        ("A.x = hypot(B.x, 1)", Reason::Malformed, "use :="),
        ("A.x := hypot()", Reason::Malformed, "expected a number"),
        ("A.x := round(B.x)", Reason::Malformed, "a step, as in"),
        ("A.x := sqrt(B.x, 1)", Reason::Malformed, "expected )"),
        ("A.x := if(B.x, 1, 2)", Reason::Malformed, "expected <, <="),
        ("A.x := if(B.x = 1, 2)", Reason::Malformed, "a result"),
        (r#"A.x := if(B.x = 1, 2, "a")"#, Reason::Malformed, "text where a number"),
        ("A.x < B.x", Reason::Malformed, "only `if` can compare"),
        ("A.x = 'P-1'''.length", Reason::Malformed, "use :="),
        ("A.x := B.length", Reason::Unknown, "no attribute length"),
        ("A.x = A.x + 5", Reason::Malformed, "like terms"),
        ("A.x = B.label", Reason::Malformed, "text"),
        ("A.x := B.label", Reason::Malformed, "text where a number"),
        ("A.x + B.x := 1", Reason::Malformed, "one attribute"),
        ("A.x = Z.x", Reason::Unknown, "no shape Z"),
        ("A.x = B.rigth", Reason::Unknown, "no attribute rigth"),
        ("A.x = 'P-1'''.right", Reason::Unknown, "a pipe"),
        ("A.x := A.x + 1", Reason::Cycle, "itself"),
        (&deep, Reason::Limit, "nested"),
        (&long, Reason::Limit, "longer"),
    ] {
        let mut author = Author::new();
        let before = author.0.snapshot();
        let refusal = author.define(eq).unwrap_err();
        assert!(refusal.reason == reason && refusal.message.contains(cause), "{eq:.40}: {refusal:?}");
        assert_eq!(author.0.snapshot(), before);
    }
}

#[test]
fn a_clash_names_the_constraints_responsible_and_no_others() {
    let bystander = "A.y = B.y";
    for (active, eq, reason, with) in [
        (&["B.x = A.x", bystander, "C.x = B.x"][..], "A.x = C.x + 1", Reason::Cycle, &["c1", "c3"][..]),
        (&["B.x = A.x"], "A.x = B.x", Reason::Cycle, &["c1"]),
        (&["B.x = A.right", bystander], "A.w := B.x", Reason::Cycle, &["c1"]),
        (&["A.x := 1", "B.x = A.x", "C.x = A.x"], "B.x := 2", Reason::Conflict, &["c1", "c2"]),
        (&["A.w := 1", "B.w := 1", "C.w := 2"], "C.w = A.w + B.w", Reason::Conflict, &["c1", "c2", "c3"]),
    ] {
        let refusal = Author::with(active).define(eq).unwrap_err();
        assert_eq!(
            (refusal.reason, refusal.with),
            (reason, with.iter().map(|&id| id.into()).collect()),
            "{eq}"
        );
    }
}

#[test]
fn a_rounded_group_does_not_creep_when_dragged_from_either_end() {
    let mut author = Author::with(&["B.cx = A.cx"]);
    author.set("A.w", mm("10.001")).unwrap();
    let start = (author.get("A.x"), author.get("B.x"));
    for attribute in ["B.x", "A.x", "B.x", "A.x"] {
        author.set(attribute, author.get(attribute)).unwrap();
        assert_eq!((author.get("A.x"), author.get("B.x")), start);
    }
}

#[test]
fn a_value_out_of_range_does_not_spread_along_a_chain() {
    let mut author = Author::with(&["B.x = A.x + 600000000", "C.x = B.x - 600000000"]);
    author.set("A.x", mm("500000000")).unwrap();
    assert_eq!((author.get("B.x"), author.get("C.x")), (Value::Error, mm("500000000")));
    assert_eq!(author.0.violated(), 2);
}

#[test]
fn the_weakest_of_three_gives_way() {
    let mut author = Author::with(&["C.w = A.w + B.w"]);
    author.set("A.w", mm("1")).unwrap();
    author.set("C.w", mm("50")).unwrap();
    assert_eq!((author.get("A.w"), author.get("B.w")), (mm("1"), mm("49")));
    author.set("B.w", mm("20")).unwrap();
    assert_eq!((author.get("A.w"), author.get("C.w")), (mm("30"), mm("50")));
}

#[test]
fn a_locked_group_refuses_writes_and_a_definition_moves_the_other_side() {
    let mut author = Author::with(&["A.x := 5", "A.x = B.x + 1"]);
    assert_eq!(author.get("B.x"), mm("4"));
    assert_eq!(author.set("B.x", mm("9")).unwrap_err().reason, Reason::Locked);
    author.try_to(Request::Move { shapes: vec!["B".into()], dx: 1_000, dy: 2_000 }).unwrap();
    assert_eq!((author.get("B.x"), author.get("B.y")), (mm("4"), mm("2")));
}

#[test]
fn a_shape_that_cancels_out_takes_no_part() {
    let mut author = Author::with(&["A.x + B.x = A.x + 5"]);
    author.try_to(Request::Delete { shape: "A".into() }).unwrap();
    assert_eq!(author.0.constraint("c1").unwrap().eq(), "0 + B.x = 5");
    assert_eq!(author.get("B.x"), mm("5"));
}

#[test]
fn lengths_are_read_exactly() {
    for (typed, micrometres) in [
        ("1", Some(1_000)),
        ("-0.001", Some(-1)),
        ("0.30000000000000004", Some(300)),
        ("1.2345E+2", Some(123_450)),
        ("0.0005", Some(1)),
        ("1e-400", Some(0)),
        ("1e9", Some(1_000_000_000_000)),
        ("1000000000.001", None),
        ("1e400", None),
        ("1,5", None),
        ("", None),
    ] {
        assert_eq!(parse_mm(typed).ok(), micrometres, "{typed}");
    }
}
