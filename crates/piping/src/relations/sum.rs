//! Exact linear algebra on one copy's attributes. Whatever 128 bits cannot hold is `None`.

use loft_layout::{Layout, format_mm, linear_terms};
use loft_solver::{Attr, Fraction};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// 0.
pub const ZERO: Fraction = Fraction::whole(0);
/// 1.
pub const ONE: Fraction = Fraction::whole(1);

/// `Σ weight × attribute + constant`, which a constraint keeps within `slack` of 0. Those two are in millimetres.
#[expect(missing_docs, reason = "each is its name")]
pub struct Link {
    pub terms: SmallVec<[(Attr, Fraction); 4]>,
    pub constant: Fraction,
    pub slack: Fraction,
}

impl Link {
    /// The left side of an equation less its right, with its terms in order of appearance.
    pub fn of(layout: &Layout, eq: &str) -> Option<Self> {
        let (terms, constant) = linear_terms(eq)?;
        let term = |(named, weight)| Some((super::attribute(layout, &named)?.attr(), weight));
        Some(Self { terms: terms.into_iter().map(term).collect::<Option<_>>()?, constant, slack: ZERO })
    }

    /// That of an attribute, if it has it.
    pub fn weight(&self, attr: Attr) -> Option<Fraction> {
        self.terms.iter().find(|it| it.0 == attr).map(|it| it.1)
    }

    /// The most that it is out by once one of some terms has been worked out from the rest, and rounded.
    pub fn rounding(&self, outputs: impl Iterator<Item = Attr>) -> Option<Fraction> {
        let (mut most, micrometres) = (ZERO, self.constant.times(Fraction::whole(1000))?);
        for own in outputs.filter_map(|it| self.weight(it)) {
            let is_whole = |it: Fraction| it.over(own).is_some_and(|it| it.lowest_terms().1 == 1);
            let is_exact = self.terms.iter().map(|it| it.1).chain([micrometres]).all(is_whole);
            if !is_exact && own.abs().compare(most)?.is_gt() {
                most = own.abs();
            }
        }
        most.over(Fraction::whole(2000))
    }

    /// The least factor that makes its weights whole, and that of one of them positive.
    pub fn scale(&self, positive: Attr) -> Option<Fraction> {
        let start = ONE.over(self.weight(positive)?)?;
        let widen = |scale: Fraction, term: &(_, Fraction)| {
            scale.times(Fraction::new(term.1.times(scale)?.lowest_terms().1, 1)?)
        };
        self.terms.iter().try_fold(start, widen)
    }

    /// All but one term, times a factor, as the side of an equation.
    pub fn spell(&self, layout: &Layout, without: Attr, factor: Fraction) -> Option<String> {
        let mut parts = Vec::new();
        for &(attr, weight) in self.terms.iter().filter(|it| it.0 != without) {
            let weight = weight.times(factor)?;
            parts.push((weight.sign().is_lt(), weighted(weight.abs(), &layout.raw().attr_name(attr))));
        }
        parts.sort_by_key(|(is_negative, _)| *is_negative);
        let constant = self.constant.times(factor)?;
        if !constant.is_zero() || parts.is_empty() {
            let (micrometres, over) = constant.abs().times(Fraction::whole(1000))?.lowest_terms();
            let divisor = if over == 1 { String::new() } else { format!(" / {over}") };
            parts.push((constant.sign().is_lt(), format_mm(micrometres.try_into().ok()?) + &divisor));
        }
        let signs = [["", "-"], [" + ", " - "]];
        let signed = |(at, (is_negative, part)): (usize, &(bool, String))| {
            format!("{}{part}", signs[at.min(1)][usize::from(*is_negative)])
        };
        Some(parts.iter().enumerate().map(signed).collect())
    }
}

/// Something times a positive weight.
pub fn weighted(weight: Fraction, what: &str) -> String {
    match weight.lowest_terms() {
        (1, 1) => what.into(),
        (1, over) => format!("{what} / {over}"),
        (times, 1) => format!("{times} * {what}"),
        (times, over) => format!("{times} * {what} / {over}"),
    }
}

/// A length in whole micrometres, rounded up.
pub fn ceiling(length: Fraction) -> Option<i64> {
    let (micrometres, over) = length.times(Fraction::whole(1000))?.lowest_terms();
    (-(-micrometres).div_euclid(over)).try_into().ok()
}

/// A [`Link`] that others are being substituted into. Its slack adds up theirs.
#[derive(Clone)]
#[expect(missing_docs, reason = "each is its name")]
pub struct Sum {
    pub terms: FxHashMap<Attr, Fraction>,
    pub constant: Fraction,
    pub slack: Fraction,
}

impl Sum {
    /// One that says what a link does.
    pub fn of(link: &Link) -> Self {
        Self { terms: link.terms.iter().copied().collect(), constant: link.constant, slack: link.slack }
    }

    /// Takes an attribute out, by adding a multiple of a link that has it.
    pub fn eliminate(&mut self, attr: Attr, link: &Link) -> Option<()> {
        let Some(weight) = self.terms.get(&attr) else { return Some(()) };
        let (numerator, denominator) = weight.over(link.weight(attr)?)?.lowest_terms();
        let factor = Fraction::new(-numerator, denominator)?;
        for &(term, weight) in &link.terms {
            let sum = self.terms.get(&term).unwrap_or(&ZERO).plus(weight.times(factor)?)?;
            _ = if sum.is_zero() { self.terms.remove(&term) } else { self.terms.insert(term, sum) };
        }
        self.constant = self.constant.plus(link.constant.times(factor)?)?;
        self.slack = self.slack.plus(link.slack.times(factor.abs())?)?;
        Some(())
    }

    /// Its terms are in the order of their shapes' ids, whatever handles they have.
    pub fn to_link(&self, layout: &Layout) -> Link {
        let mut terms = SmallVec::from_iter(self.terms.iter().map(|(&attr, &weight)| (attr, weight)));
        terms.sort_by_cached_key(|&(attr, _): &(Attr, _)| {
            let (shape, field) = layout.raw().place(attr);
            (layout.raw().shape_name(shape), field)
        });
        Link { terms, constant: self.constant, slack: self.slack }
    }
}
