//! Finding a form in which an equation closes no loop.
//!
//! Terms that move as one become one term. Then it adjusts only those that close no loop, and reads the rest. If none can
//! be adjusted, those that are locked are put in terms of what they come from.

use loft_layout::{Field, Hold, Layout, attribute_name, attributes_in};
use loft_solver::{Attr, Clash, Con, Fraction, Naming, Relation};

use super::links::{Links, kind_of};
use super::sum::{Link, ONE, Sum, ZERO, ceiling, weighted};

/// Each further attribute that it might adjust costs a search for loops, so only so many are tried one by one.
const MOST_TRIALS: usize = 8;
/// For when it only matters whether there is a clash.
pub(crate) const UNNAMED: Naming = Naming { since: loft_solver::Rank::LOCKED.wish, newest: 0 };
/// The seat and the position are each rounded, and the seat's formula adds a tenth of a micrometre.
const SEAT_SLACK: Fraction = Fraction::from_micrometres(2);

/// A constraint that enforces an equation.
pub(crate) struct Form {
    pub eq: String,
    pub adjust: Option<Vec<String>>,
    /// By how many micrometres the equation may then be out.
    pub slack: i64,
}

/// What the constraints that are there say of an equation.
pub(crate) enum Implied {
    /// It holds, to within so many micrometres.
    Holds(i64),
    /// It is always out by so many.
    Misses(i64),
}

/// An equation as typed, on one copy.
pub(crate) struct Search<'a> {
    links: Links<'a>,
    typed: Link,
    /// What it would adjust as it is, the follower first.
    adjustable: Vec<Attr>,
}

impl<'a> Search<'a> {
    pub fn new(layout: &'a Layout, eq: &str, adjustable: &[Attr]) -> Option<Self> {
        Some(Self { links: Links::new(layout), typed: Link::of(layout, eq)?, adjustable: adjustable.into() })
    }

    /// `None` if it says something new.
    pub fn implied(&mut self) -> Option<Implied> {
        let mut sum = Sum::of(&self.typed);
        self.links.expand(&mut sum, |_, _| true).filter(|()| sum.terms.is_empty())?;
        Some(match sum.constant.is_zero() {
            true => Implied::Holds(ceiling(sum.slack)?),
            false => Implied::Misses(ceiling(sum.constant.abs())?),
        })
    }

    /// The terms that it might adjust, the likeliest first.
    fn candidates(&self, link: &Link) -> Vec<Attr> {
        let layout = self.links.layout;
        let is_alike = |attr| self.adjustable.iter().any(|&it| kind_of(layout, it) == kind_of(layout, attr));
        let typed = self.adjustable.iter().copied().filter(|&it| link.weight(it).is_some());
        let brought = link.terms.iter().map(|it| it.0).filter(|&it| self.typed.weight(it).is_none());
        typed.chain(brought.filter(|&it| is_alike(it))).collect()
    }

    /// The same equation with one term for each body, and with `unlocked`, in terms of what is free.
    pub fn gathered(&mut self, unlocked: bool) -> Option<Link> {
        let (layout, mut sum) = (self.links.layout, Sum::of(&self.typed));
        if unlocked {
            let solver = layout.raw().solver();
            self.links.expand(&mut sum, |attr, link| solver.is_locked(attr) && link.terms.len() > 1)?;
        }
        (sum.terms.len() <= Relation::MAX_TERMS).then_some(())?;
        for attr in self.candidates(&sum.to_link(layout)) {
            if sum.terms.contains_key(&attr) {
                self.links.gather(&mut sum, attr)?;
            }
        }
        (sum.terms.len() <= Relation::MAX_TERMS).then(|| sum.to_link(layout))
    }

    fn clash(&self, link: &Link, adjusted: &[Attr], naming: Naming) -> Option<Clash> {
        let read = link.terms.iter().map(|it| it.0).filter(|it| !adjusted.contains(it));
        let terms = Vec::from_iter(adjusted.iter().copied().chain(read));
        self.links.layout.raw().solver().clash(&terms, adjusted.len(), naming)
    }

    /// The constraint that adjusts as many of an equation's terms as it can.
    pub fn form(&self, link: &Link) -> Option<Form> {
        let (layout, solver) = (self.links.layout, self.links.layout.raw().solver());
        let (mut adjusted, mut holds) = (self.candidates(link), layout.holds());
        adjusted.retain(|&attr| {
            let group = solver.group_of(attr);
            let mut others = link.terms.iter().filter(|it| it.0 != attr);
            holds.on(attr) == Hold::Free
                && (group.is_none() || others.all(|it| solver.group_of(it.0) != group))
        });
        if !adjusted.is_empty() && self.clash(link, &adjusted, UNNAMED).is_some() {
            for attr in std::mem::take(&mut adjusted).into_iter().take(MOST_TRIALS) {
                adjusted.push(attr);
                if self.clash(link, &adjusted, UNNAMED).is_some() {
                    adjusted.pop();
                }
            }
        }
        let follower = *adjusted.first()?;
        let scale = link.scale(follower)?;
        let left = weighted(link.weight(follower)?.times(scale)?, &layout.raw().attr_name(follower));
        Some(Form {
            eq: format!("{left} = {}", link.spell(layout, follower, scale.negated())?),
            adjust: Some(adjusted.iter().map(|&it| layout.raw().attr_name(it)).collect()),
            slack: ceiling(link.slack.plus(link.rounding(adjusted.into_iter())?)?)?,
        })
    }

    /// The equation itself, for when it fits.
    pub fn as_it_is(&self, eq: &str) -> Option<Form> {
        let adjust = self.adjustable.iter().map(|&it| self.links.layout.raw().attr_name(it)).collect();
        let slack = ceiling(self.typed.rounding(self.adjustable.iter().copied())?)?;
        Some(Form { eq: eq.into(), adjust: Some(adjust), slack })
    }

    /// The newest constraint that puts two of an equation's terms in one group, and that could itself adjust fewer.
    pub fn crowding(&self, link: &Link) -> Option<Con> {
        let (raw, solver) = (self.links.layout.raw(), self.links.layout.raw().solver());
        let candidates = self.candidates(link);
        let clash = self.clash(link, Some(&candidates).filter(|it| !it.is_empty())?, Naming::ALL)?;
        let is_plain = |con| !raw.form(solver.equation(con).0).is_gear();
        let wide = clash.with.into_iter().filter(|&con| solver.adjustable(con) > 2 && is_plain(con));
        wide.max_by_key(|&con| solver.priority(con))
    }

    /// The formula for the seat of one of its first few terms, if that is a fitting's place along its pipe.
    pub fn seat(&mut self, among: usize) -> Option<Form> {
        Vec::from_iter(self.adjustable.iter().copied().take(among))
            .into_iter()
            .find_map(|it| self.seating(it))
    }

    fn seating(&mut self, position: Attr) -> Option<Form> {
        let (layout, raw, solver) =
            (self.links.layout, self.links.layout.raw(), self.links.layout.raw().solver());
        let (con, seat) = self.links.seat_of(position).filter(|it| layout.holds().on(it.1) == Hold::Free)?;
        let placing = raw.view_of(con, &mut self.links.flow);
        let (fitting, field) = raw.place(position);
        let pipe = placing.shapes().find(|it| it.slot() != fitting)?;
        let [start, end, size] = if *field == Field::X { ["x1", "x2", "w"] } else { ["y1", "y2", "h"] };
        let [from, to] = [pipe.attribute(start)?, pipe.attribute(end)?];
        (from.value() != to.value()).then_some(())?;

        // With the fitting's middle as far along the axis as `ahead` is from the pipe's start.
        let half = Fraction::new(1, 2)?;
        let terms = [(position, ONE), (raw.attr_named(fitting, size)?.1, half), (from.attr(), ONE.negated())];
        let mut ahead = Sum::of(&Link { terms: terms.into_iter().collect(), constant: ZERO, slack: ZERO });
        ahead.eliminate(position, &self.typed)?;
        let ahead = ahead.to_link(layout);
        let inputs = ahead.terms.iter().map(|it| it.0);
        let read = inputs.chain(solver.terms(con).skip(1).filter(|&it| it != seat));
        solver.clash(&Vec::from_iter([seat].into_iter().chain(read)), 1, UNNAMED).is_none().then_some(())?;
        let run = format!("({} - {})", to.name(), from.name());
        let (ahead, length) = (ahead.spell(layout, position, ONE)?, length_in(&placing.eq())?);
        let along = format!("({ahead}) * {run} * {length} / max({run} * {run}, 0.000001)");
        let slack = ceiling(SEAT_SLACK.times(self.typed.weight(position)?.abs())?)?;
        Some(Form { eq: format!("{} := max(0, {along})", raw.attr_name(seat)), adjust: None, slack })
    }
}

/// The length by which a seat's formula divides, so that both measure the pipe alike.
fn length_in(formula: &str) -> Option<String> {
    let rest = &formula[formula.find("/ max(")? + 2..];
    let (mut depth, mut is_quoted) = (0, false);
    let closes = |char| {
        is_quoted ^= char == '\'';
        depth += i32::from(!is_quoted && char == '(') - i32::from(!is_quoted && char == ')');
        char == ')' && depth == 0
    };
    rest.find(closes).map(|end| rest[..=end].into())
}

impl Form {
    /// All that it names, each once.
    pub fn marks(&self) -> Vec<String> {
        let mut marks = Vec::new();
        for (shape, field) in attributes_in(&self.eq).into_iter().flatten() {
            marks.extend(Some(attribute_name(&shape, &field)).filter(|it| !marks.contains(it)));
        }
        marks
    }
}
