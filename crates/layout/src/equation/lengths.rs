//! Finding pipes' lengths in an equation that has them spelled out.

use super::lexer::{Kind, Token, tokens};
use super::turn::{between, terms};

/// The pipe and the axis, if some tokens are the distance from one of its ends to the other, either way.
fn side_of<'t>(argument: &'t [Token]) -> Option<(&'t str, &'t str)> {
    let [one, other] = terms(argument)[..] else { return None };
    let end = |(sign, term): (Option<&Token>, &'t [Token])| {
        let [Token { kind: Kind::Attribute { shape, field, .. }, .. }] = term else { return None };
        let (axis, end) = field.split_at_checked(1).filter(|it| ["1", "2"].contains(&it.1))?;
        Some((&**shape, axis, end, sign.is_some_and(|it| it.is_symbol(&["-"]))))
    };
    let (one, other) = (end(one)?, end(other)?);
    ((one.0, one.1) == (other.0, other.1) && one.2 != other.2 && one.3 != other.3).then_some((one.0, one.1))
}

/// An equation with what `replacement` gives in place of each pipe's length. That is given the pipe's id, and whether the length
/// is measured in space and not on the plan. A turn may have changed the order and the signs of its sides.
pub fn replacing_lengths(eq: &str, mut replacement: impl FnMut(&str, bool) -> Option<String>) -> String {
    let tokens = eq.contains("hypot").then(|| tokens(eq).ok()).flatten().unwrap_or_default();
    let (mut text, mut done) = (String::new(), 0);
    for (at, head) in tokens.iter().enumerate().filter(|it| matches!(it.1.kind, Kind::Word("hypot"))) {
        let mut replaced = || {
            let close = at + tokens[at..].iter().position(|it| it.is_symbol(&[")"]))?;
            let sides = between(tokens.get(at + 2..close)?, &[","]).into_iter().map(side_of);
            let mut sides: Vec<_> = sides.collect::<Option<_>>()?;
            sides.sort_unstable();
            let (pipe, count) = (sides.first()?.0, sides.len().clamp(2, 3));
            sides
                .into_iter()
                .eq(["x", "y", "z"].into_iter().take(count).map(|it| (pipe, it)))
                .then_some(())?;
            Some((replacement(pipe, count == 3)?, tokens[close].span.end))
        };
        if let Some((new, end)) = replaced() {
            text.extend([&eq[std::mem::replace(&mut done, end)..head.span.start], &new]);
        }
    }
    text + &eq[done..]
}
