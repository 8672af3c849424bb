//! Reads one check, and compares its sides exactly.

use std::cmp::Ordering;

use crate::parse::{self, Expr};
use crate::report::{Flaw, Kind};
use crate::shapes::{Class, Meaning, Shapes};
use crate::{formula, number};

pub fn judge(rule: &str, shapes: &mut Shapes) -> Result<(), Flaw> {
    let (left, allowed, right) = parse::rule(rule).map_err(|cause| Kind::Malformed.because(cause))?;
    let mut names = Vec::new();
    [&left, &right].into_iter().for_each(|side| side.collect_names(&mut names));
    let meanings: Vec<_> = names.into_iter().map(|name| shapes.resolve(name)).collect::<Result<_, _>>()?;
    // Only the attributes that every shape of its kind has are 0 when the file leaves them out.
    for meaning in meanings {
        if let Meaning::Attr(attr) = meaning
            && matches!(shapes.class(attr), Class::Further)
            && shapes.value(attr).is_none()
        {
            return Err(Kind::Broken.because(format!("there is no attribute {}", shapes.name(attr))));
        }
    }
    let outcome = match (is_text(&left, shapes) || is_text(&right, shapes), allowed) {
        (false, _) => compare_numbers(&left, allowed, &right, shapes),
        (true, Ordering::Equal) => compare_texts(&left, &right, shapes),
        (true, _) => return Err(Kind::Malformed.because("it puts texts in order")),
    };
    outcome.map_err(|cause| Kind::Broken.because(cause))
}

fn is_text(side: &Expr, shapes: &mut Shapes) -> bool {
    match side {
        Expr::Text(_) | Expr::Join(_) => true,
        Expr::Name(name) => {
            matches!(shapes.resolve(name), Ok(Meaning::Attr(attr)) if shapes.holds_text(attr))
        }
        _ => false,
    }
}

fn compare_numbers(left: &Expr, allowed: Ordering, right: &Expr, shapes: &mut Shapes) -> Result<(), String> {
    let (left, right) = (formula::number(left, shapes)?, formula::number(right, shapes)?);
    if left == right || left.cmp(&right) == allowed {
        return Ok(());
    }
    let [_, by] = number::nearest_micrometres(&(&left - &right).max(right - left));
    Err(format!("it is out by {} mm", number::format(&by.max(1.into()))))
}

fn compare_texts(left: &Expr, right: &Expr, shapes: &mut Shapes) -> Result<(), String> {
    let (left, right) = (formula::text(left, shapes)?, formula::text(right, shapes)?);
    if left.matches(&right.spelling()) || right.matches(&left.spelling()) {
        return Ok(());
    }
    Err(format!("{:?} is not {:?}", left.spelling(), right.spelling()))
}
