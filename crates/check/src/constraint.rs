//! Reads one constraint: which attributes it may adjust, which it only reads, and whether it holds.

use crate::formula;
use crate::linear::Linear;
use crate::parse::{self, Equation, Expr};
use crate::record::{Constraint, Value};
use crate::report::{Flaw, Kind};
use crate::shapes::{Attr, Class, Meaning, Shapes};

pub struct Reading {
    /// Never empty.
    pub adjustable: Vec<Attr>,
    pub only_read: Vec<Attr>,
    /// The attribute that it computes, if the file says so or there is no choice.
    pub output: Option<Attr>,
    pub violation: Option<String>,
}

enum Form<'a> {
    /// Left minus right.
    Linear(Linear),
    SameText(Attr, Attr),
    Formula {
        left: Linear,
        right: &'a Expr<'a>,
    },
}

pub fn read(constraint: &Constraint, shapes: &mut Shapes) -> Result<Reading, Flaw> {
    let equation = parse::equation(&constraint.eq).map_err(|cause| Kind::Malformed.because(cause))?;
    let form = Form::of(&equation, shapes)?;
    let (mut adjustable, mut only_read) = form.default_roles(shapes)?;
    if let Some(names) = &constraint.adjust {
        let mut taking_part = std::mem::take(&mut adjustable);
        if !equation.one_way {
            taking_part.append(&mut only_read);
        }
        for name in names {
            let attr = one_of(&taking_part, name, shapes)?;
            if !adjustable.contains(&attr) {
                adjustable.push(attr);
            }
        }
        only_read.extend(taking_part.into_iter().filter(|attr| !adjustable.contains(attr)));
    }
    let output = match (&constraint.computes, adjustable.as_slice()) {
        (_, []) => return Err(Kind::Malformed.because("it has no adjustable attribute")),
        (Some(name), _) => Some(one_of(&adjustable, name, shapes)?),
        (None, [only]) => Some(*only),
        (None, _) => None,
    };

    let mut violation = None;
    for &attr in adjustable.iter().chain(&only_read) {
        if shapes.value(attr) == Some(&Value::Error) {
            shapes.explain_error(attr);
            violation = Some(format!("{} is an error value", shapes.name(attr)));
        }
    }
    if violation.is_none() {
        // With no stated output, rounding may have fallen on any adjustable attribute.
        violation = form.check(output.unwrap_or(adjustable[0]), shapes).err().filter(|_| {
            output.is_some() || adjustable[1..].iter().all(|&attr| form.check(attr, shapes).is_err())
        });
    }
    Ok(Reading { adjustable, only_read, output, violation })
}

/// The attribute that `name` stands for (the position, for shorthand), which must be among `allowed`.
fn one_of(allowed: &[Attr], name: &str, shapes: &mut Shapes) -> Result<Attr, Flaw> {
    let parsed = parse::name(name).map_err(|cause| Kind::Malformed.because(format!("{name}: {cause}")))?;
    let (Meaning::Attr(attr) | Meaning::FarEdge(attr, _) | Meaning::Centre(attr, _)) =
        shapes.resolve(&parsed)?;
    if allowed.contains(&attr) {
        Ok(attr)
    } else {
        Err(Kind::Malformed.because(format!("it cannot compute {name}")))
    }
}

impl<'a> Form<'a> {
    fn of(equation: &'a Equation<'a>, shapes: &mut Shapes) -> Result<Form<'a>, Flaw> {
        let left = Linear::of(&equation.left, shapes)?;
        if equation.one_way {
            return match equation.left {
                Expr::Name(_) => Ok(Form::Formula { left, right: &equation.right }),
                _ => Err(Kind::Malformed.because("the left side of a formula must be one attribute")),
            };
        }
        if let (Expr::Name(a), Expr::Name(b)) = (&equation.left, &equation.right)
            && let (Meaning::Attr(a), Meaning::Attr(b)) = (shapes.resolve(a)?, shapes.resolve(b)?)
            && (shapes.holds_text(a) || shapes.holds_text(b))
        {
            return Ok(Form::SameText(a, b));
        }
        let difference = left.minus(Linear::of(&equation.right, shapes)?);
        if let Some(text) = difference.attrs().find(|&attr| shapes.class(attr) == Class::Text) {
            return Err(Kind::Malformed.because(format!("it uses {} as a number", shapes.name(text))));
        }
        Ok(Form::Linear(difference))
    }

    /// The attributes that are adjustable by default, and the rest.
    fn default_roles(&self, shapes: &mut Shapes) -> Result<(Vec<Attr>, Vec<Attr>), Flaw> {
        Ok(match self {
            Form::SameText(a, b) => (vec![*a, *b], Vec::new()),
            Form::Linear(difference) => {
                let is_position = |attr| shapes.class(attr) == Class::Position;
                let follower_is_position = difference.attrs().next().is_some_and(is_position);
                difference.attrs().partition(|&attr| is_position(attr) == follower_is_position)
            }
            Form::Formula { left, right } => {
                let mut names = Vec::new();
                right.collect_names(&mut names);
                let mut only_read: Vec<_> = left.attrs().skip(1).collect();
                for name in names {
                    only_read.extend(Linear::of_meaning(shapes.resolve(name)?).attrs());
                }
                (left.attrs().take(1).collect(), only_read)
            }
        })
    }

    fn check(&self, output: Attr, shapes: &mut Shapes) -> Result<(), String> {
        let differs = |shapes: &Shapes, wanted: &str| {
            Err(format!("{} is {:?}, and should be {wanted:?}", shapes.name(output), shapes.text(output)?))
        };
        match self {
            Form::Linear(difference) => difference.check_zero(output, shapes),
            Form::SameText(a, b) => {
                let wanted = shapes.text(if output == *a { *b } else { *a })?;
                if shapes.text(output)? == wanted { Ok(()) } else { differs(shapes, wanted) }
            }
            Form::Formula { right, .. } if shapes.holds_text(output) => {
                let wanted = formula::text(right, shapes)?;
                if wanted.matches(shapes.text(output)?) {
                    Ok(())
                } else {
                    differs(shapes, &wanted.spelling())
                }
            }
            Form::Formula { left, right } => {
                let value = Linear::constant(formula::number(right, shapes)?);
                left.clone().minus(value).check_zero(output, shapes)
            }
        }
    }
}
