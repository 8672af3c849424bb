//! Evaluates the right side of a one-way formula exactly. Only `hypot`, `sqrt` and `round` round, and `&`, to write a number as text.

use std::cmp::Ordering;

use crate::linear::Linear;
use crate::number::{self, Number};
use crate::parse::Expr;
use crate::shapes::{Meaning, Shapes};

/// Text as a row of pieces. Each has two spellings, which differ where a number was a tie.
pub struct Text(Vec<[String; 2]>);

impl Text {
    pub fn matches(&self, actual: &str) -> bool {
        let mut rests = vec![actual];
        for piece in &self.0 {
            rests = rests.iter().flat_map(|rest| piece.iter().filter_map(|p| rest.strip_prefix(p))).collect();
            rests.sort_by_key(|rest| rest.len());
            rests.dedup();
        }
        rests.contains(&"")
    }

    pub fn spelling(&self) -> String {
        self.0.iter().map(|[first, _]| first.as_str()).collect()
    }

    fn literal(text: &str) -> Text {
        Text(vec![[text.to_owned(), text.to_owned()]])
    }
}

pub fn text(expr: &Expr, shapes: &mut Shapes) -> Result<Text, String> {
    match expr {
        Expr::Text(literal) => return Ok(Text::literal(literal)),
        Expr::If(orders, parts) => return text(chosen(orders, parts, shapes)?, shapes),
        Expr::Join(parts) => {
            let parts: Vec<Text> = parts.iter().map(|part| text(part, shapes)).collect::<Result<_, _>>()?;
            return Ok(Text(parts.into_iter().flat_map(|part| part.0).collect()));
        }
        Expr::Name(name) => {
            if let Ok(Meaning::Attr(attr)) = shapes.resolve(name)
                && shapes.holds_text(attr)
            {
                return shapes.text(attr).map(Text::literal);
            }
        }
        _ => {}
    }
    let nearest = number::nearest_micrometres(&number(expr, shapes)?);
    Ok(Text(vec![nearest.map(|micrometres| number::format(&micrometres))]))
}

fn chosen<'e, 'a>(
    orders: &[Ordering],
    parts: &'e [Expr<'a>],
    shapes: &mut Shapes,
) -> Result<&'e Expr<'a>, String> {
    let order = number(&parts[0], shapes)?.cmp(&number(&parts[1], shapes)?);
    Ok(&parts[if orders.contains(&order) { 2 } else { 3 }])
}

pub fn number(expr: &Expr, shapes: &mut Shapes) -> Result<Number, String> {
    let mut reduce = |parts: &[Expr], combine: fn(Number, Number) -> Number| {
        let values: Vec<_> = parts.iter().map(|part| number(part, shapes)).collect::<Result<_, _>>()?;
        Ok(values.into_iter().reduce(combine).unwrap_or_default())
    };
    match expr {
        Expr::Sum(parts) => reduce(parts, |a, b| a + b),
        Expr::Product(parts) => reduce(parts, |a, b| a * b),
        Expr::Min(parts) => reduce(parts, Ord::min),
        Expr::Max(parts) => reduce(parts, Ord::max),
        Expr::Hypot(parts) => {
            let add = |sum: Number, part| number(part, shapes).map(|side| sum + &side * &side);
            parts.iter().try_fold(Number::ZERO, add).map(|square| number::root(&square))
        }
        Expr::Sqrt(inner) => match number(inner, shapes)? {
            square if square < Number::ZERO => Err("it takes the root of a negative number".into()),
            square => Ok(number::root(&square)),
        },
        Expr::Round(parts) => match (number(&parts[0], shapes)?, number(&parts[1], shapes)?) {
            (_, step) if step.is_zero() => Err("it rounds to a step of zero".into()),
            (value, step) => {
                let step = (-&step).max(step);
                Ok(Number::from((value / &step + number::half()).floor()) * step)
            }
        },
        Expr::If(orders, parts) => number(chosen(orders, parts, shapes)?, shapes),
        Expr::Number(value) => Ok(value.clone()),
        Expr::Name(name) => match shapes.resolve(name) {
            Ok(meaning) => Linear::of_meaning(meaning).value(shapes),
            Err(_) => Err(format!("there is no shape {}", name.shape)),
        },
        Expr::Negate(inner) => Ok(-number(inner, shapes)?),
        Expr::Abs(inner) => number(inner, shapes).map(|value| (-&value).max(value)),
        Expr::Invert(inner) => match number(inner, shapes)? {
            divisor if divisor.is_zero() => Err("it divides by zero".into()),
            divisor => Ok(Number::ONE / divisor),
        },
        Expr::Text(_) | Expr::Join(_) => Err("it uses text as a number".into()),
    }
}
