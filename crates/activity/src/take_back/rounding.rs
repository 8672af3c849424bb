//! With `B.x = 3 * A.x`, the distances that a change moved A and B were each rounded, and so were their places since. So aims
//! that go by distance can contradict each other by micrometres. What leads now then goes back exactly, and the rest follow.

use loft_difference::{Aim, Trial, attribute_of, value_of};
use loft_layout::{Attr, Layout, Request, Value};
use loft_solver::Con;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::measure::downstream;

/// Makes some aims agree wherever only rounding keeps them from it. Where none is `shifted`, they are old values, which do agree.
pub(super) fn even_out(aims: &mut Vec<Aim>, shifted: Vec<Attr>, now: &Layout) {
    let mut moves = Moves { now, aims: FxHashMap::default(), distances: FxHashMap::default() };
    for (at, aim) in aims.iter().enumerate() {
        if let Some(attribute) = now.shape_by(aim.shape.1).and_then(|it| attribute_of(it, &aim.field))
            && let (&Value::Number(to), Value::Number(live)) = (&aim.to, attribute.value())
        {
            moves.aims.insert(attribute.attr(), at);
            moves.distances.insert(attribute.attr(), to.saturating_sub(live));
        }
    }
    let attrs = moves.parted_by_rounding(shifted);
    if attrs.is_empty() {
        return;
    }
    moves.drop_remainders(&attrs);
    let (raw, mut trial) = (now.raw(), Trial::on(now, 0));
    let leaders = attrs.iter().filter(|&&it| raw.solver().is_source(it) && moves.distance(it) != 0);
    let write = |&it: &Attr| {
        (raw.attr_name(it), Value::Number(raw.solver().value(it).saturating_add(moves.distance(it))))
    };
    let values = Vec::from_iter(leaders.map(write));
    if !values.is_empty() {
        trial.make(&[Request::Set { values }]);
    }
    for attribute in attrs.into_iter().filter(|_| trial.questions.is_empty()).map(|it| raw.attribute_view(it))
    {
        let (shape, field, from) = (attribute.shape(), attribute.field().clone(), attribute.value());
        let Some(to) = trial.layout.shape_with(shape.id()).map(|it| value_of(it, &field)) else { continue };
        let is_source = attribute.is_source();
        match moves.aims.get(&attribute.attr()) {
            Some(&at) => (aims[at].to, aims[at].is_source) = (to, is_source),
            None if to == from => {}
            None => {
                aims.push(Aim { shape: (shape.name().into(), shape.handle()), field, from, to, is_source })
            }
        }
    }
}

struct Moves<'a> {
    now: &'a Layout,
    /// Each attribute's place among the aims.
    aims: FxHashMap<Attr, usize>,
    /// How far each is to go.
    distances: FxHashMap<Attr, i64>,
}

impl Moves<'_> {
    fn distance(&self, attr: Attr) -> i64 {
        self.distances.get(&attr).copied().unwrap_or(0)
    }

    /// Whether a constraint rounds. `None` unless it is linear, and the distances keep it but for that.
    fn rounds(&self, con: Con) -> Option<bool> {
        let all = self.coefficients(con)?;
        let weighed = all.iter().zip(self.now.raw().solver().terms(con));
        let gap: i128 = weighed.map(|(&by, it)| i128::from(by) * i128::from(self.distance(it))).sum();
        let most = all.iter().map(|it| it.abs()).max()?;
        let rounds = all.iter().any(|it| it.abs() != most);
        (gap.abs() <= if rounds { 2 * i128::from(most) } else { 0 }).then_some(rounds)
    }

    /// All that is tied to some attributes, wherever a tie rounds and the distances have no other fault.
    fn parted_by_rounding(&self, starts: Vec<Attr>) -> Vec<Attr> {
        if starts.is_empty() {
            return starts;
        }
        let (solver, reach) = (self.now.raw().solver(), downstream(self.now, self.aims.keys().copied()));
        let is_reached = |attr: &Attr| reach.binary_search(attr).is_ok();
        let (mut seen, mut met, mut all) = (FxHashSet::default(), FxHashSet::default(), Vec::new());
        for start in starts {
            let (mut tied, mut next) = (Vec::from_iter(seen.insert(start).then_some(start)), 0);
            let (mut rounds, mut agrees) = (false, true);
            while let Some(&attr) = tied.get(next) {
                agrees &= matches!(self.now.raw().shown(attr), Value::Number(_));
                // A formula that only reads it takes no part.
                let takes_part = |&it: &Con| self.coefficients(it).is_some() || solver.term(it, 0) == attr;
                for con in solver.constraints_at(attr).filter(takes_part).filter(|&it| met.insert(it)) {
                    let found = self.rounds(con);
                    rounds |= found == Some(true);
                    agrees &= found.is_some();
                    tied.extend(solver.terms(con).filter(|it| is_reached(it) && seen.insert(*it)));
                }
                next += 1;
            }
            all.extend(tied.into_iter().filter(|_| rounds && agrees));
        }
        all
    }

    /// Once a value is back, what is left of the others that go with it alone is only rounding.
    fn drop_remainders(&mut self, attrs: &[Attr]) {
        let solver = self.now.raw().solver();
        let mut back = Vec::from_iter(attrs.iter().copied().filter(|it| self.distances.get(it) == Some(&0)));
        let mut ahead = FxHashSet::from_iter(attrs.iter().copied());
        while let Some(attr) = back.pop() {
            for con in solver.constraints_at(attr) {
                let left = solver.terms(con).filter(|&it| self.distance(it) != 0).count();
                if left <= 1 && self.coefficients(con).is_some() {
                    for term in solver.terms(con).filter(|it| ahead.remove(it)) {
                        self.distances.remove(&term);
                        back.push(term);
                    }
                }
            }
        }
    }

    fn coefficients(&self, con: Con) -> Option<&[i64]> {
        self.now.raw().form(self.now.raw().solver().equation(con).0).relation.coefficients()
    }
}
