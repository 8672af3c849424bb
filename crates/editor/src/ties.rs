//! Constraints and checks that the editor writes for the user.

use std::collections::BTreeSet;

use loft_layout::{Id, Layout, Reason, Request, ShapeView, Value, attribute_name, attributes_in, format_mm};
use loft_piping::MOUNTS;
use rustc_hash::FxHashSet;

use crate::explain::Problem;
use crate::facing::{awaits_a_pipe, turning_to_its_pipes};
use crate::figure::{Figure, Symbol, end_field, term};
use crate::geometry::{Axis, Side};
use crate::order::Lineups;
use crate::rules::{self, Rule};
use crate::{Editor, Host, items};

/// A constraint or a check that has no id yet.
#[derive(Clone, Debug, Default)]
pub struct Tie {
    pub eq: String,
    /// The attributes that it may adjust, if not all of its follower's class.
    pub adjust: Option<Vec<String>>,
    /// An offset that it reads, and must be given first.
    pub offset: Option<(String, i64)>,
    /// What is written with it, such as the mounts that say what it puts an end or a fitting on.
    pub values: Vec<(String, Value)>,
    /// It may be enforced in another form.
    pub restate: bool,
    /// It is only watched.
    pub is_check: bool,
    /// A check that says the same, and stands if the constraint is refused or rejected.
    pub watch: Option<String>,
    /// The ids of the checks that it takes the place of.
    pub retires: Vec<String>,
    /// The id of the constraint that it takes the place of.
    pub replaces: Option<String>,
    /// An offset that nothing will read once that has gone.
    pub clears: Option<String>,
}

impl Tie {
    /// `follower = leader + gap`, which pulls both ways.
    pub fn equal(follower: String, leader: &str, gap: i64) -> Self {
        let eq = match gap {
            0 => format!("{follower} = {leader}"),
            _ => {
                format!("{follower} = {leader} {} {}", if gap < 0 { '-' } else { '+' }, format_mm(gap.abs()))
            }
        };
        Self { eq, ..Self::default() }
    }

    /// A constraint that adjusts what it does by default.
    pub fn stating(eq: String) -> Self {
        Self { eq, ..Self::default() }
    }

    /// One that is restated if it would close a loop, and that pushes if it is an inequality.
    pub fn relating(eq: String) -> Self {
        Self { eq, restate: true, ..Self::default() }
    }

    pub fn check(rule: String) -> Self {
        Self { eq: rule, is_check: true, ..Self::default() }
    }

    /// The same tie of piping, with a check beside it.
    pub fn watched(self) -> Self {
        Self { watch: rules::watching(&self.eq), ..self }
    }

    /// The same tie, which puts the start or the end of a pipe on a shape.
    pub fn joining(mut self, pipe: &str, last: bool, host: &str) -> Self {
        self.values.push((attribute_name(pipe, MOUNTS[usize::from(last)]), Value::Text(host.into())));
        self
    }

    /// The same tie, which puts a fitting on a pipe.
    pub fn seating(mut self, fitting: &str, pipe: &str) -> Self {
        self.values.push((attribute_name(fitting, MOUNTS[2]), Value::Text(pipe.into())));
        self
    }

    pub fn one_way(self, adjust: String) -> Self {
        Self { adjust: Some(vec![adjust]), ..self }
    }
}

/// Makes a box keep its place relative to a shape on one axis. Dragging it then changes its offset, and never
/// moves what it rides on.
pub fn ride(rider: &str, figure: &Figure, owner: ShapeView, owner_figure: &Figure, axis: Axis) -> Tie {
    let anchor = match owner_figure.symbol {
        Symbol::Pipe => {
            let [start, end] = [false, true].map(|end| term(owner, end_field(axis, end)));
            format!("({start} + {end}) / 2")
        }
        _ => term(owner, owner_figure.field(axis, Side::Middle)),
    };
    let [middle, position, offset] =
        [figure.field(axis, Side::Middle), figure.field(axis, Side::Low), axis.pick("dx", "dy")]
            .map(|field| attribute_name(rider, field));
    let distance = (figure.bounds().centre() - owner_figure.bounds().centre())[axis];
    let eq = format!("{middle} = {anchor} + {offset}");
    Tie { eq, adjust: Some(vec![position]), offset: Some((offset, distance)), ..Tie::default() }
}

/// The check that a pipe's ends agree on an axis, unless a constraint sees to that, or it is slanted.
pub fn square_check(pipe: ShapeView, across: Axis) -> Option<Tie> {
    let ends = [false, true].map(|end| pipe.attribute(end_field(across, end)));
    let is_held = pipe.constraints().any(|tie| {
        tie.terms().all(|term| ends.contains(&Some(term))) && tie.adjustable() == 2 && !tie.is_pending()
    });
    let is_slanted = Figure::of(pipe.layout(), pipe).is_slanted();
    (!is_held && !is_slanted).then(|| Tie::check(Rule::Square.text(across, &[&pipe.name()])))
}

/// Whether the layout has a check with this rule.
pub fn is_watched(layout: &Layout, rule: &str) -> bool {
    let first = attributes_in(rule).ok().and_then(|named| layout.shape(&named.first()?.0));
    first.is_some_and(|shape| shape.checks().any(|check| check.rule() == rule))
}

/// One batch that defines some ties, each under an id that `name` makes from a prefix.
fn batch_of(ties: &[Tie], mut name: impl FnMut(&'static str) -> String) -> Request {
    let offsets = ties.iter().filter_map(|tie| tie.offset.clone());
    let others = ties.iter().flat_map(|tie| tie.values.clone());
    let values: Vec<_> =
        offsets.map(|(name, distance)| (name, Value::Number(distance))).chain(others).collect();
    let mut requests: Vec<_> = (!values.is_empty()).then_some(Request::Set { values }).into_iter().collect();
    requests
        .extend(ties.iter().filter_map(|tie| Some(Request::Remove { constraint: tie.replaces.clone()? })));
    let values = Vec::from_iter(ties.iter().filter_map(|tie| Some((tie.clears.clone()?, Value::Absent))));
    requests.extend((!values.is_empty()).then_some(Request::Set { values }));
    let mut retired = FxHashSet::default();
    for Tie { eq, adjust, restate, is_check, watch, retires, .. } in ties.iter().cloned() {
        let retires = retires.into_iter().filter(|check| retired.insert(check.clone()));
        requests.extend(retires.map(|check| Request::Uncheck { check }));
        let rule = if is_check {
            Some(eq)
        } else {
            let (constraint, computes) = (name("c"), None);
            requests.push(match restate {
                true => Request::Restate { constraint, eq, adjust, computes },
                false => Request::Define { constraint, eq, adjust, computes },
            });
            watch
        };
        requests.extend(rule.map(|rule| Request::Check { check: name("k"), rule }));
    }
    Request::Batch(requests)
}

/// One batch of the ties, to rehearse.
pub fn trial_of(ties: &[Tie]) -> Request {
    let mut count = 0;
    batch_of(ties, |_| {
        count += 1;
        format!("preview {count}")
    })
}

/// The same batch, which also turns some fittings to the pipes that it joins to them.
fn with_turns(host: &mut impl Host, request: Request, fittings: &BTreeSet<Id>) -> Request {
    let mut values = Vec::new();
    if !fittings.is_empty() {
        _ = host.foresee(&request, &mut |layout| {
            let joined = fittings.iter().filter_map(|&fitting| layout.shape_with(fitting));
            values.extend(joined.filter_map(turning_to_its_pipes).flatten());
        });
    }
    if values.is_empty() {
        request
    } else {
        Request::Batch([items(&request), &[Request::Set { values }]].concat())
    }
}

impl Editor {
    /// One batch that gives the ties ids and defines them. It leaves out checks that are there already.
    pub(crate) fn define_all(&mut self, layout: &Layout, mut ties: Vec<Tie>) -> Request {
        let mut rules = FxHashSet::default();
        ties.retain(|tie| !tie.is_check || (rules.insert(tie.eq.clone()) && !is_watched(layout, &tie.eq)));
        ties.iter_mut().for_each(|tie| _ = tie.watch.take_if(|rule| is_watched(layout, rule)));
        batch_of(&ties, |prefix| self.names.fresh(layout, prefix))
    }

    /// Makes some shapes and ties, in the open step. A watched tie that clashes is left to its check, with a remark.
    /// A fitting turns to the first pipes that are joined to it.
    pub(crate) fn tie_up(&mut self, host: &mut impl Host, shapes: &[Request], mut ties: Vec<Tie>) -> bool {
        let mounts = ties.iter().flat_map(|tie| &tie.values).filter_map(|(_, value)| match value {
            Value::Text(name) => host.layout().shape(name).filter(|&it| awaits_a_pipe(it)).map(|it| it.id()),
            _ => None,
        });
        let (bare, mut only_watched) = (BTreeSet::from_iter(mounts), Vec::new());
        self.trouble.problem = loop {
            let request =
                Request::Batch([shapes, items(&self.define_all(host.layout(), ties.clone()))].concat());
            let request = with_turns(host, request, &bare);
            let lineups = Lineups::before(host.layout(), &request);
            let Err(refusal) = self.edit(host, &request) else {
                self.keep_order(host, &lineups, None);
                break None;
            };
            let clashing = match refusal.item.and_then(|item| items(&request).get(item)) {
                Some(Request::Define { eq, .. })
                    if matches!(refusal.reason, Reason::Cycle | Reason::Conflict) =>
                {
                    ties.iter_mut().find(|tie| !tie.is_check && tie.eq == *eq)
                }
                _ => None,
            };
            let Some((rule, tie)) = clashing.and_then(|tie| Some((tie.watch.take()?, tie))) else {
                break Some(Problem::refused(host.layout(), &request, &refusal));
            };
            only_watched.extend(rules::in_words(&rule, false));
            let Tie { values, retires, .. } = std::mem::take(tie);
            *tie = Tie { values, retires, ..Tie::check(rule) };
        };
        self.focus.invalidate();
        self.trouble.remark = only_watched.first().filter(|_| self.trouble.problem.is_none()).map(|rule| {
            format!("“{rule}” is kept as a check, because other constraints decide both its ends. If it breaks, it is listed as a problem.")
        });
        self.trouble.problem.is_none()
    }
}
