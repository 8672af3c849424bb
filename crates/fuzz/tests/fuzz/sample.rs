//! A small history with every kind of op, verdict and correction, and what to expect of any layout.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Ruling, Value, Writer};
use loft_piping::LayoutPiping;
use loft_settlement::{AnnalsError, Retention, Settlement, Trailing};

/// Later than every edit in the sample.
pub const END_US: u64 = 10_000;

#[derive(Clone)]
pub enum Step {
    Edit(Edit),
    Ruling(Ruling),
}

pub fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

pub fn check(check: &str, rule: &str) -> Request {
    Request::Check { check: check.into(), rule: rule.into() }
}

fn create(shape: &str, kind: &str, size: i64) -> Request {
    let values = vec![("label".into(), Value::Text(shape.into())), ("gap".into(), Value::Number(size))];
    Request::Create { shape: shape.into(), kind: kind.into(), values }
}

fn set(attribute: &str, number: i64) -> Request {
    Request::Set { values: vec![(attribute.into(), Value::Number(number))] }
}

pub fn shapes() -> Request {
    let boxes =
        ["A", "B", "C", "D", "it's"].into_iter().zip(1..).map(|(name, n)| create(name, "box", n * 1001));
    Request::Batch(
        boxes.chain([create("P", "pipe", 7), set("A.w", 30_001), define("base", "B.y = A.y + 5")]).collect(),
    )
}

/// Two writers work apart for a round, exchange their edits, and the arbiter rules. The last round has no ruling.
pub fn history() -> Vec<Step> {
    let remove = |constraint: &str| Request::Remove { constraint: constraint.into() };
    let rounds = [
        [vec![shapes()], vec![]],
        [
            vec![
                define("ab", "B.x = A.right + 50"),
                define("t", "C.label := \"PN \" & A.part"),
                Request::Batch(vec![
                    check("k", "B.x >= A.right + 600"),
                    check("j", "A.label = B.part"),
                    check("i", "P.x2 <= D.gap / 3"),
                ]),
            ],
            vec![
                define("ba", "A.x = B.x + 1"),
                define("m", "C.cx = (A.cx + D.cx) / 2"),
                define("l", "D.y := 12"),
            ],
        ],
        [
            vec![remove("base"), define("f", "D.w := max(A.w, B.gap) / 3"), define("p", "P.x1 = D.x")],
            vec![set("A.y", 9000), Request::Delete { shape: "P".into() }, define("u", "B.label = D.part")],
        ],
        [
            vec![
                Request::Move { shapes: vec!["A".into()], dx: 5, dy: -5 },
                define("x", "C.y = B.y"),
                remove("l"),
            ],
            vec![
                define("y", "B.y = C.y + 2"),
                create("E", "valve", 3),
                Request::Uncheck { check: "j".into() },
            ],
        ],
    ];
    let (mut arbiter, mut trailing, mut steps) = (Layout::new(), Trailing::new(), Vec::new());
    for (round, scripts) in (1..).zip(rounds) {
        let start = arbiter.clone();
        for (writer, script) in (1..).zip(scripts) {
            let mut copy = start.clone();
            for request in script {
                let edit = copy
                    .author(Writer::from_random(writer), round * 1000 - writer * 100, &request)
                    .unwrap()
                    .edit;
                arbiter.apply(&edit);
                trailing.add(edit.clone());
                steps.push(Step::Edit(edit));
            }
        }
        if round < 4 {
            arbiter.solve();
            let mut ruling = Ruling { verdicts: arbiter.judge(&[]).unwrap(), ..Ruling::default() };
            trailing.note(&ruling);
            ruling.corrections = cut(&mut trailing, round * 1000).unwrap().corrections;
            ruling.retired = arbiter.idle_writers(round * 1000 - 150);
            arbiter.apply_ruling(&ruling);
            arbiter.solve();
            steps.push(Step::Ruling(ruling));
        }
    }
    let rulings =
        || steps.iter().filter_map(|step| if let Step::Ruling(ruling) = step { Some(ruling) } else { None });
    assert!(rulings().any(|ruling| !ruling.corrections.is_empty() && !ruling.verdicts.rejected.is_empty()));
    steps
}

pub fn replay(steps: &[Step]) -> (Layout, Trailing) {
    let (mut layout, mut trailing) = (Layout::new(), Trailing::new());
    for step in steps {
        match step {
            Step::Edit(edit) => {
                layout.apply(edit);
                trailing.add(edit.clone());
            }
            Step::Ruling(ruling) => {
                layout.apply_ruling(ruling);
                trailing.note(ruling);
            }
        }
    }
    layout.solve();
    (layout, trailing)
}

/// The layout is solved rightly, and a server that saved it could start again from it.
pub fn assert_sound(layout: &Layout) {
    layout.self_check().unwrap();
    let loaded = Layout::load(&layout.checkpoint()).expect("a checkpoint must load");
    assert!(loaded.digest() == layout.digest(), "a checkpoint must load as it was saved");
}

/// Does with a layout all that copies and the arbiter do.
pub fn exercise(mut layout: Layout) {
    let shapes: Vec<String> = layout.shapes().map(|shape| (shape.name().into(), shape.values()).0).collect();
    let read = |constraint: loft_layout::ConstraintView| {
        (
            constraint.name().into(),
            constraint.eq(),
            constraint.adjust(),
            constraint.computes(),
            constraint.holds(),
        )
            .0
    };
    let constraints: Vec<String> = layout.constraints().map(read).collect();
    std::hint::black_box((layout.digest(), layout.snapshot(), layout.violated(), layout.problems()));
    layout.checks().for_each(|check| drop(check.rule()));
    if let Some(verdicts) = layout.judge(&[]) {
        layout.apply_ruling(&Ruling { verdicts, retired: layout.idle_writers(END_US), ..Ruling::default() });
        layout.solve();
    }
    let moves = [Request::Move { shapes: shapes.clone(), dx: 1, dy: 1 }];
    let removals = constraints.into_iter().step_by(2).map(|constraint| Request::Remove { constraint });
    let deletes = shapes.into_iter().map(|shape| Request::Delete { shape });
    for request in moves.into_iter().chain(removals).chain(deletes) {
        _ = layout.author(Writer::from_random(99), END_US, &request);
    }
}

/// A cut of a trailing copy whose past is too short to fill a volume.
pub fn cut(trailing: &mut Trailing, bound_us: u64) -> Result<Settlement, AnnalsError> {
    trailing.cut(bound_us, Some(Retention::ALL), &mut std::collections::BTreeMap::new())
}
