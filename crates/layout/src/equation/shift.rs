//! Restating an equation for shapes that have all been moved by the same distance.
//!
//! Most equations only compare positions, and stay as they are. One that mirrors, scales or bounds a position
//! depends on where the origin is, so its origin has to move with the shapes.

use loft_solver::{Fraction, format_mm};

use super::lexer::{Kind, Token, sign_in, tokens};
use super::parser::{Expr, Function, Sign, parse};
use crate::Field;
use crate::field::shorthand;

const ZERO: Fraction = Fraction::whole(0);

/// How far a field moves, in micrometres.
fn distance(field: &Field, [dx, dy]: [i64; 2]) -> i64 {
    match field {
        Field::X | Field::X1 | Field::X2 => dx,
        Field::Y | Field::Y1 | Field::Y2 => dy,
        _ => 0,
    }
}

fn constant(expr: &Expr) -> Option<Fraction> {
    match expr {
        Expr::Number(number) => Some(*number),
        Expr::Negate(inner) => Some(constant(inner)?.negated()),
        Expr::Sum(items) => items.iter().try_fold(ZERO, |sum, item| sum.plus(constant(item)?)),
        _ => None,
    }
}

/// How much an expression grows when its terms move `by` so much, if that is the same whatever their values are.
fn growth(expr: &Expr, by: &[i64]) -> Option<Fraction> {
    let all_by = |items: &[Expr], amount: Fraction| {
        let agrees = |item| growth(item, by).and_then(|it| it.compare(amount)).is_some_and(|it| it.is_eq());
        items.iter().all(agrees).then_some(amount)
    };
    match expr {
        // A text that quotes a position should quote the new one.
        Expr::Number(_) | Expr::Text(_) | Expr::Join(_) => Some(ZERO),
        Expr::Attribute((term, _)) => Some(Fraction::from_micrometres(by[*term])),
        Expr::Negate(inner) => Some(growth(inner, by)?.negated()),
        Expr::Sum(items) => items.iter().try_fold(ZERO, |sum, item| sum.plus(growth(item, by)?)),
        Expr::Call(Function::Abs | Function::Hypot | Function::Sqrt | Function::Round, items) => {
            all_by(items, ZERO)
        }
        Expr::Call(Function::If(_), items) => {
            all_by(&items[..2], growth(&items[0], by)?)?;
            all_by(&items[2..], growth(&items[2], by)?)
        }
        Expr::Call(_, items) => all_by(items, growth(items.first()?, by)?),
        Expr::Product(factors) => {
            let variables = || factors.iter().filter(|(_, factor)| constant(factor).is_none());
            if variables().count() > 1 || variables().any(|(divides, _)| *divides) {
                return variables()
                    .all(|(_, it)| growth(it, by).is_some_and(Fraction::is_zero))
                    .then_some(ZERO);
            }
            let start = variables().next().map_or(Some(ZERO), |(_, variable)| growth(variable, by))?;
            factors.iter().try_fold(start, |product, (divides, factor)| match constant(factor) {
                Some(number) if *divides => product.over(number),
                Some(number) => product.times(number),
                None => Some(product),
            })
        }
    }
}

/// Has each `round` stand for what it rounds. Its steps are the ship's, such as frames, and do not move with a copy.
fn unrounded(expr: Expr) -> Expr {
    let all = |items: Vec<Expr>| items.into_iter().map(unrounded).collect();
    match expr {
        Expr::Call(Function::Round, mut items) => unrounded(items.swap_remove(0)),
        Expr::Call(function, items) => Expr::Call(function, all(items)),
        Expr::Sum(items) => Expr::Sum(all(items)),
        Expr::Negate(inner) => Expr::Negate(unrounded(*inner).into()),
        Expr::Product(factors) => {
            Expr::Product(factors.into_iter().map(|(divides, it)| (divides, unrounded(it))).collect())
        }
        Expr::Number(_) | Expr::Text(_) | Expr::Attribute(_) | Expr::Join(_) => expr,
    }
}

/// Whether an equation can be read, and says the same wherever its shapes are, as long as they move together.
pub(super) fn is_relative(text: &str, tokens: &[Token]) -> bool {
    fn quotes_a_place(expr: &Expr, by: &[i64]) -> bool {
        let is_fixed = |it| growth(it, by).is_some_and(Fraction::is_zero) && !quotes_a_place(it, by);
        match expr {
            Expr::Join(items) => !items.iter().all(is_fixed),
            Expr::Call(Function::If(_), items) if expr.is_text() => !items[2..].iter().all(is_fixed),
            _ => false,
        }
    }
    let stays = |by| {
        let mut distances = Vec::new();
        let resolve = |_: &str, field: &str| {
            let field = Field::named(field, false);
            distances.push(distance(&field, by));
            Some((distances.len() - 1, field))
        };
        let equation = parse(text, tokens, resolve).ok()?;
        let order = growth(&equation.left, &distances)?.compare(growth(&equation.right, &distances)?)?;
        Some(order.is_eq() && !quotes_a_place(&equation.right, &distances))
    };
    [[1_000, 0], [0, 1_000]].into_iter().all(|by| stays(by) == Some(true))
}

fn signed(amount: i64) -> String {
    if amount == 0 {
        String::new()
    } else {
        format!(" {} {}", if amount < 0 { '-' } else { '+' }, format_mm(amount.abs()))
    }
}

fn micrometres(amount: Fraction) -> Option<i64> {
    amount
        .to_micrometres()
        .filter(|&it| Fraction::from_micrometres(it).compare(amount).is_some_and(|it| it.is_eq()))
}

/// The text with an amount added to its right side, which starts after `tokens[0]`: to a constant at either end of
/// that side, if there is one.
fn with_added(text: &str, tokens: &[Token], amount: i64) -> String {
    let sum = |number: Fraction| micrometres(number)?.checked_add(amount);
    let folded = match tokens {
        [_, Token { kind: Kind::Number(number), span }, rest @ ..]
            if rest.first().is_none_or(|next| next.is_symbol(&["+", "-"])) =>
        {
            sum(*number).map(|sum| format!("{}{}{}", &text[..span.start], format_mm(sum), &text[span.end..]))
        }
        [_, .., operand, sign, Token { kind: Kind::Number(number), .. }]
            if sign.is_symbol(&["+", "-"]) && !matches!(operand.kind, Kind::Symbol(it) if it != ")") =>
        {
            let number = if sign.is_symbol(&["-"]) { number.negated() } else { *number };
            sum(number).map(|sum| format!("{}{}", &text[..operand.span.end], signed(sum)))
        }
        _ => None,
    };
    folded.unwrap_or_else(|| format!("{}{}", text.trim_end(), signed(amount)))
}

/// An equation or a check's rule that says of shapes which have moved `by` so many micrometres what `text` said of them
/// before. `further` gives how far a shape's further number has changed with that. `None` if it cannot be read.
pub fn shift_equation(text: &str, by: [i64; 2], further: impl Fn(&str, &str) -> i64) -> Option<String> {
    let tokens = tokens(text).ok()?;
    let relation = sign_in(&tokens)?;
    let moved = |shape: &str, field: &Field| distance(field, by) + further(shape, field.name());
    let mut distances = Vec::new();
    let resolve = |shape: &str, field: &str| {
        let field = Field::named(field, false);
        distances.push(moved(shape, &field));
        Some((distances.len() - 1, field))
    };
    let equation = parse(text, &tokens, resolve).ok()?;
    let is_one_way = equation.sign == Sign::OneWay;
    let is_text = matches!(&equation.left, Expr::Attribute((_, field)) if field.is_text());
    let (left, right) =
        (growth(&unrounded(equation.left), &distances), growth(&unrounded(equation.right), &distances));
    match left.zip(right).and_then(|(left, right)| micrometres(left.plus(right.negated())?)) {
        _ if is_text => return Some(text.into()),
        Some(0) => return Some(text.into()),
        Some(amount) => return Some(with_added(text, &tokens[relation..], amount)),
        None => {}
    }
    // Each position is read as it would have been before the move.
    let (mut shifted, mut done) = (String::new(), 0);
    for token in &tokens[if is_one_way { relation } else { 0 }..] {
        let Kind::Attribute { shape, field, .. } = &token.kind else { continue };
        let field = shorthand(field).map_or_else(|| Field::named(field, false), |(position, ..)| position);
        if moved(shape, &field) != 0 {
            let (before, name) = (&text[done..token.span.start], &text[token.span.clone()]);
            shifted += &format!("{before}({name}{})", signed(-moved(shape, &field)));
            done = token.span.end;
        }
    }
    let output = if is_one_way { micrometres(left?)? } else { 0 };
    Some(format!("{shifted}{}{}", text[done..].trim_end(), signed(output)))
}
