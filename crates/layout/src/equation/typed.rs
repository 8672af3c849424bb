//! Equations as people type them, with decimal commas and with `mm` after a length.

use super::lexer::{Kind, Token, tokens};

fn is_number(token: &Token) -> bool {
    matches!(token.kind, Kind::Number(_))
}

fn is_comma(token: &Token) -> bool {
    matches!(token.kind, Kind::Symbol(","))
}

/// For each comma that stands between a function's arguments, how many such commas that call has.
fn commas_of_calls(tokens: &[Token]) -> Vec<usize> {
    let (mut open, mut call_of) = (Vec::new(), vec![None; tokens.len()]);
    let mut counts = vec![0; tokens.len()];
    for (at, token) in tokens.iter().enumerate() {
        match token.kind {
            Kind::Symbol("(") => {
                let is_call =
                    at > 0 && matches!(tokens[at - 1].kind, Kind::Word(it) if !["abs", "sqrt"].contains(&it));
                open.push(is_call.then_some(at));
            }
            Kind::Symbol(")") => drop(open.pop()),
            Kind::Symbol(",") => {
                call_of[at] = open.last().copied().flatten();
                call_of[at].inspect(|&call| counts[call] += 1);
            }
            _ => {}
        }
    }
    call_of.into_iter().map(|call| call.map_or(0, |call| counts[call])).collect()
}

/// The equation without its `mm`s, and with each number that has commas as `respell` gives it. Any other mistake
/// is left in it, for its definition to report.
///
/// The comma of `min(50,5)` parts two arguments. Those of `min(A.x, 50,5)` and `min(A.x * 1,5)` could be decimal
/// ones, so they are refused.
pub fn plain_equation(
    typed: &str,
    respell: impl Fn(&str) -> Result<String, String>,
) -> Result<String, String> {
    let Ok(tokens) = tokens(typed) else { return Ok(typed.into()) };
    let commas = commas_of_calls(&tokens);
    let (mut plain, mut done, mut at) = (String::new(), 0, 0);
    while at < tokens.len() {
        let first = at;
        at += 1;
        if !is_number(&tokens[first]) {
            continue;
        }
        while let [last, comma, next, ..] = &tokens[at - 1..]
            && is_comma(comma)
            && is_number(next)
            && next.span.start == last.span.end + 1
            && !(commas[at] == 1
                && first > 0
                && matches!(
                    (&tokens[first - 1].kind, tokens.get(at + 2).map(|it| &it.kind)),
                    (Kind::Symbol("("), Some(Kind::Symbol(")")))
                ))
        {
            if commas[at] > 0 {
                let [last, next] = [last, next].map(|token| &typed[token.span.clone()]);
                return Err(format!(
                    "“{last:.40},{next:.40}” could be one number or two. Type {last:.40}.{next:.40} for one, or put a space after the comma for two"
                ));
            }
            at += 2;
        }
        let span = tokens[first].span.start..tokens[at - 1].span.end;
        plain += &typed[done..span.start];
        let number = &typed[span.clone()];
        plain += &if at - first > 1 { respell(number)? } else { number.into() };
        done = span.end;
        if let Some(Token { kind: Kind::Word(unit), span }) = tokens.get(at)
            && unit.eq_ignore_ascii_case("mm")
        {
            done = span.end;
        }
    }
    Ok(plain + &typed[done..])
}
