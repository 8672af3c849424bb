//! Compiling a constraint to a line.
//!
//! Each term is a slot plus something fixed, and all that is fixed folds into constants.

use smallvec::SmallVec;

use super::code;
use super::line::{Divisor, Line, MOST_SUM, REACH};
use super::pool::{Pools, Span};
use super::program::{Monomial, ONE, Outline, Program};
use super::{Lines, Origin, STILL};
use crate::bodies::{Role, is_tame};
use crate::graph::PASSIVE;
use crate::slab::NONE;
use crate::{MAX_LENGTH, Solver};

/// For each term, its slot and the rest of its value.
type Terms = [(u32, i64)];

/// A constant, plus slots with their factors.
#[derive(Clone, Default)]
struct Sum {
    shares: SmallVec<[(u32, i64); 6]>,
    constant: i128,
}

impl Sum {
    #[inline]
    fn add(&mut self, factor: i64, (slot, rest): (u32, i64)) -> Option<()> {
        self.constant = self.constant.checked_add(i128::from(factor) * i128::from(rest))?;
        match self.shares.iter_mut().find(|share| share.0 == slot) {
            Some(share) => share.1 = share.1.checked_add(factor)?,
            None if slot != STILL => self.shares.push((slot, factor)),
            None => {}
        }
        Some(())
    }

    /// Adds products of terms, unless both of one move.
    fn add_all(&mut self, monomials: &[Monomial], terms: &Terms) -> Option<()> {
        monomials.iter().try_for_each(|it| {
            match it
                .registers
                .map(|register| if register == ONE { (STILL, 1) } else { terms[register as usize] })
            {
                [term, (STILL, fixed)] | [(STILL, fixed), term] => {
                    self.add(it.factor.checked_mul(fixed)?, term)
                }
                _ => None,
            }
        })
    }

    /// The most that it can be, either way.
    #[inline]
    fn reach(&self) -> u128 {
        let factors: u128 = self.shares.iter().map(|it| u128::from(it.1.unsigned_abs())).sum();
        self.constant.unsigned_abs() + factors * REACH as u128
    }

    /// Its slots, factors and constant, if they fit in a line.
    #[inline]
    fn narrow<T: TryFrom<i64> + Copy + Default, const N: usize>(&self) -> Option<([u32; N], [T; N], i64)> {
        (self.shares.len() <= N && self.reach() < MOST_SUM as u128).then_some(())?;
        let (mut slots, mut factors) = ([STILL; N], [T::default(); N]);
        for (index, &(slot, factor)) in self.shares.iter().enumerate() {
            (slots[index], factors[index]) = (slot, factor.try_into().ok()?);
        }
        Some((slots, factors, self.constant as i64))
    }

    /// The line that divides it by a positive number, and rounds down.
    #[inline]
    fn over(&mut self, divisor: i64, pools: &mut Pools) -> Line {
        self.shares.retain(|share| share.1 != 0);
        if divisor == 1
            && let Some((slots, factors, constant)) = self.narrow()
        {
            Line::Sum { slots, factors, constant }
        } else if let Some((slots, factors, constant)) = self.narrow() {
            Line::Quotient { slots, factors, constant, divisor: Divisor::new(divisor) }
        } else {
            Line::Long {
                shares: Span::store(&self.shares, &mut pools.shares),
                constant: self.constant,
                divisor,
            }
        }
    }
}

#[inline]
fn linear(
    coefficients: &[i64],
    right_side: i128,
    output: usize,
    terms: &Terms,
    pools: &mut Pools,
) -> Option<Line> {
    let (sign, divisor) = (coefficients[output].signum(), coefficients[output].abs());
    // A tie goes up before the sign is applied.
    let half = (divisor - i64::from(sign < 0)) / 2;
    let mut sum = Sum { constant: right_side * i128::from(sign) + i128::from(half), ..Sum::default() };
    coefficients.iter().zip(terms).try_for_each(|(coefficient, &term)| sum.add(-sign * coefficient, term))?;
    Some(sum.over(divisor, pools))
}

/// Whether each of a formula's terms is a length wherever its slot takes it, the result too.
fn stay_lengths(terms: &Terms) -> bool {
    let reach = |index: usize| if index == 0 || terms[index].0 != STILL { REACH } else { 0 };
    (0..terms.len()).all(|index| terms[index].1.abs() <= MAX_LENGTH - reach(index))
}

fn formula(outline: &Outline, gap: i64, terms: &Terms, pools: &mut Pools) -> Option<Line> {
    let (divisor, mut kink) = (Some(outline.divisor).filter(|&it| it <= MOST_SUM)?, Sum::default());
    kink.add_all(&outline.kink, terms)?;
    let shares = kink.shares.iter().map(|share| (share.0, 0)).collect();
    let mut sum = Sum { shares, constant: (divisor / 2).into() };
    sum.add(divisor, (STILL, gap.checked_sub(terms[0].1)?))?;
    sum.add_all(&outline.sum, terms)?;
    if kink.shares.iter().all(|share| share.1 == 0) {
        sum.add(outline.gain, (STILL, kink.constant.max(0).try_into().ok()?))?;
        return Some(sum.over(divisor, pools));
    }
    let ((slots, factors, constant), (_, kink_factors, kink_constant)) = (sum.narrow()?, kink.narrow()?);
    let (gain, divisor) = (i16::try_from(outline.gain).ok()?, Divisor::new(divisor));
    let reach = sum.reach() + kink.reach() * u128::from(gain.unsigned_abs());
    let line = Line::Kinked { slots, factors, constant, kink_factors, kink_constant, gain, divisor };
    (reach < MOST_SUM as u128).then_some(line)
}

impl Solver {
    /// Brings a constraint's lines up to date, and has the live one run. It has none unless it computes a carrier.
    pub(crate) fn recompile(&mut self, constraint: u32) {
        let stored = &self.graph.constraints[constraint];
        let (is_link, output) = (stored.attached != 0 && !stored.is_rigid(), stored.output);
        let compiled = if is_link { self.compile(constraint, output) } else { None };
        let (stored, lines) = (&mut self.graph.constraints[constraint], &mut self.bodies.lines);
        let Some((line, target)) = compiled else { return lines.remove(stored) };
        if !lines.turn(stored) {
            let place = lines.place_for(target, Origin { constraint, twin: NONE, output, is_reached: false });
            lines.put_first(stored, place);
        }
        let place = stored.line;
        lines.put(place, line, target);
        lines.marks.set_live(place, true);
        let twin = lines.origins[place as usize].twin;
        if let Some(&Origin { output, .. }) = lines.origins.get(twin as usize) {
            match self.compile(constraint, output) {
                Some((line, target)) => drop(self.bodies.lines.put(twin, line, target)),
                None => self.bodies.lines.remove_twin(place),
            }
        }
    }

    /// The line by which a constraint would compute one of its terms, and the slot of that, if it is in a carrier.
    #[inline]
    fn compile(&mut self, constraint: u32, output: u8) -> Option<(Line, u32)> {
        let (graph, stored) = (&self.graph, &self.graph.constraints[constraint]);
        let target = &self.bodies.slab[graph.nodes[graph.node(constraint, output.into())].body];
        (target.role == Role::Carrier).then_some(())?;
        // The terms that no line can work with count as 0, and have their slots listed apart.
        let (mut terms, mut apart, mut are_texts) =
            (SmallVec::<[(u32, i64); 12]>::new(), SmallVec::new(), true);
        for index in 0..stored.terms {
            let (slot, rest, is_wild) = match graph.any_node(constraint, index.into()) {
                PASSIVE => (STILL, graph.attributes.wished(graph.attr(constraint, index.into())), false),
                node => {
                    let (node, body) = (&graph.nodes[node], &self.bodies.slab[graph.nodes[node].body]);
                    (
                        if index == output { STILL } else { body.slot },
                        body.base.wrapping_add(node.offset),
                        body.wild,
                    )
                }
            };
            if is_wild || !is_tame(rest) {
                are_texts &= graph.attributes.is_text(graph.attr(constraint, index.into()));
                apart.push(slot);
                terms.push((STILL, 0));
            } else {
                terms.push((slot, rest));
            }
        }
        let relation = self.relations[stored.relation()].as_ref().expect("a stored relation");
        let (gap, Lines { pools, programs, .. }) = (graph.gap(constraint), &mut self.bodies.lines);
        let programs = relation
            .steps()
            .filter(|_| stay_lengths(&terms))
            .and_then(|it| programs.get(stored.relation(), it));
        let mut short = |program: &Program| formula(program.outline.as_ref()?, gap, &terms, pools);
        let line = match (relation.coefficients().zip(relation.right_side(gap)), programs) {
            (Some((coefficients, right_side)), _) if apart.is_empty() => {
                linear(coefficients, right_side, output.into(), &terms, pools)
            }
            (_, Some([program])) if apart.is_empty() => short(program).or_else(|| {
                let code = code::write(program, &terms, &mut pools.code)?;
                Some(Line::Formula { code, constant: gap.checked_sub(terms[0].1)? })
            }),
            // A dimension's text need not be written again when both its ends move together.
            (_, Some(numbers)) if are_texts => {
                numbers.iter().map(short).collect::<Option<Vec<_>>>().map(|lines| {
                    lines.iter().for_each(|line| line.visit_inputs(pools, |slot| apart.push(slot)));
                    Line::Wild(apart.clone())
                })
            }
            _ => None,
        };
        let slots = apart.into_iter().chain(terms.iter().map(|term| term.0)).filter(|&slot| slot != STILL);
        Some((line.unwrap_or_else(|| Line::Wild(slots.collect())), target.slot))
    }
}
