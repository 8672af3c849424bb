//! Checks, and the entries of the problem list, in words and as places.

use std::collections::{BTreeMap, VecDeque};

use loft_layout::{CheckView, Layout, ShapeView, as_typed, format_mm};
use loft_piping::{CheckPiping, EndView, LayoutPiping, Problem, ProblemKind, Remedy, ShapePiping};
use serde::Serialize;

use super::problem::capitalised;
use crate::Editor;
use crate::figure::Figure;
use crate::geometry::Point;
use crate::rules::{Rule, in_words};

/// The most checks of a shape that are shown, and the most of its constraints that are followed to its neighbours.
const MOST_CHECKS: usize = 40;
const MOST_CONSTRAINTS: usize = 100;
/// As far as the problem list follows a run, both ways.
const MOST_PIPES: usize = 128;
/// The most shapes that are asked whether they lie over it.
const MOST_TOUCHING: usize = 256;

/// An entry of the problem list.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Wrong {
    /// What a release accepts it by.
    name: String,
    pub title: String,
    detail: Option<String>,
    shapes: Vec<String>,
    /// The shape that can be merged into the one that it is a double of.
    double: Option<String>,
    end: Option<End>,
    /// The freeze that can be mended.
    mend: Option<String>,
    /// Whether it is an old slope, which can be restated.
    slope: bool,
    /// The pipe whose order can be accepted.
    order: Option<String>,
    /// The check of a relation that can be restated on the ties that there are now.
    restate: Option<String>,
}

/// What one click can do for a pipe's end or a fitting.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
struct End {
    /// Its declaration.
    attribute: String,
    is_declared: bool,
    /// The id of a shape that it touches, and can be tied to.
    touches: Option<String>,
}

/// One of a shape's checks.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS), ts(rename = "Check"))]
pub struct Watched {
    name: String,
    rule: String,
    title: Option<String>,
    /// By how much, if it is broken.
    broken: Option<String>,
}

fn shortfall(problem: &Problem) -> String {
    problem.by.map_or("It does not hold".into(), |by| format!("By {} mm", format_mm(by)))
}

fn rule_of(layout: &Layout, problem: &Problem) -> Option<String> {
    layout
        .check_with(problem.id)
        .filter(|_| problem.kind == ProblemKind::Check)
        .map(|check| if check.kept().is_some() { check.wording() } else { check.rule() })
}

/// A shape and those that are tied to it, by their slots. For a pipe that takes in its run, with the shapes that the run serves.
fn near(shape: ShapeView) -> BTreeMap<u32, ShapeView> {
    let is_pipe = |it: ShapeView| it.kind() == "pipe";
    let (mut near, mut next) = (BTreeMap::from([(shape.slot(), shape)]), VecDeque::from([shape]));
    for _ in 0..MOST_PIPES {
        let Some(from) = next.pop_front() else { break };
        for tied in from.constraints().take(MOST_CONSTRAINTS).flat_map(|it| it.terms()).map(|it| it.shape()) {
            if near.insert(tied.slot(), tied).is_none() && is_pipe(from) && is_pipe(tied) {
                next.push_back(tied);
            }
        }
    }
    near
}

impl Wrong {
    pub fn of(layout: &Layout, problem: &Problem) -> Self {
        let (title, detail) = match rule_of(layout, problem) {
            Some(rule) => {
                (in_words(&rule, true).unwrap_or_else(|| format!("Broken: {rule}")), Some(shortfall(problem)))
            }
            None if problem.kind == ProblemKind::Waiting => (capitalised(&problem.message), None),
            None => (problem.message.clone(), None),
        };
        let mend = if let Some(Remedy::Mend(freeze)) = &problem.remedy { Some(freeze.clone()) } else { None };
        let is_of_one_line = || layout.shape(&problem.subject).is_some_and(|it| it.double_of().is_some());
        let double =
            (problem.kind == ProblemKind::Double && is_of_one_line()).then(|| problem.subject.clone());
        Self {
            name: problem.name(),
            title,
            detail,
            shapes: problem.shapes.clone(),
            double,
            mend,
            slope: problem.kind == ProblemKind::Slope,
            order: (problem.remedy == Some(Remedy::Rank)).then(|| problem.subject.clone()),
            restate: layout
                .check_with(problem.id)
                .filter(|it| it.kept().is_some())
                .map(|it| it.name().into()),
            end: None,
        }
    }

    /// The same, with what would mend it.
    pub fn with_remedies(editor: &Editor, layout: &Layout, problem: &Problem) -> Self {
        let end = problem.remedy.as_ref().and_then(|remedy| {
            let (Remedy::Declare(attribute) | Remedy::Undeclare(attribute)) = remedy else { return None };
            let free = layout.end_declared_by(attribute).filter(EndView::is_free);
            Some(End {
                attribute: attribute.clone(),
                is_declared: matches!(remedy, Remedy::Undeclare(_)),
                touches: free.and_then(|end| editor.tying(layout, end, Rule::Seat)).map(|(shape, _)| shape),
            })
        });
        Self { end, ..Self::of(layout, problem) }
    }

    /// The problems that concern a shape now, without waiting for the list.
    pub fn around(editor: &Editor, layout: &Layout, shape: ShapeView) -> Vec<Self> {
        let (mut near, surroundings) = (near(shape), editor.scene.surroundings());
        let figure = Figure::of(layout, shape);
        let touching = editor.scene.near(figure.bounds().grown(figure.bore), 0).take(MOST_TOUCHING);
        if shape.ends().next().is_some() {
            near.extend(touching.filter_map(|slot| Some((slot, layout.shape_at(slot)?))));
        }
        let others = near
            .values()
            .flat_map(|it| it.problems(&surroundings))
            .filter(|it| it.shapes.iter().any(|it| *it == shape.name()));
        let problems = shape.checks().filter_map(|check| check.problem()).chain(others);
        problems.take(MOST_CHECKS).map(|problem| Self::with_remedies(editor, layout, &problem)).collect()
    }
}

impl Watched {
    /// A shape's first checks, the broken ones before the rest, and how many it has. Those that keep relations are
    /// listed with its constraints.
    pub fn on(shape: ShapeView) -> (Vec<Self>, usize) {
        let mut checks: Vec<_> =
            shape.checks().filter(|it| it.kept().is_none()).map(|check| (check, check.problem())).collect();
        checks.sort_by_key(|(_, problem)| problem.is_none());
        let watched = |(check, problem): &(CheckView, Option<Problem>)| {
            let rule = check.rule();
            let (title, broken) = (in_words(&rule, false), problem.as_ref().map(shortfall));
            Self { name: check.name().into(), title, rule: as_typed(rule, check.shapes()), broken }
        };
        (checks.iter().take(MOST_CHECKS).map(watched).collect(), checks.len())
    }
}

/// Where on its first shape a problem is.
pub enum Place {
    Middle,
    /// At the start or the end of a branch.
    End(bool),
}

impl Place {
    pub fn of(layout: &Layout, problem: &Problem) -> Self {
        match rule_of(layout, problem).and_then(|rule| Rule::of(&rule)) {
            Some((Rule::StartReaches, _)) => Self::End(false),
            Some((Rule::EndReaches, _)) => Self::End(true),
            _ => Self::Middle,
        }
    }

    /// The point, and the nearest one on the pipe that it has come off.
    pub fn find(&self, layout: &Layout, problem: &Problem) -> Option<(Point, Option<Point>)> {
        let figure = |index: usize| Some(Figure::of(layout, layout.shape(problem.shapes.get(index)?)?));
        let own = figure(0)?;
        Some(match (self, problem.gap) {
            (_, Some([at, nearest])) => (Point(at), (nearest != at).then_some(Point(nearest))),
            (Self::Middle, _) => (own.bounds().centre(), None),
            (&Self::End(last), _) => {
                let at = if last { own.to } else { own.from };
                (at, figure(1).map(|pipe| pipe.bounds().nearest(at)))
            }
        })
    }
}
