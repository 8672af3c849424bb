//! An equation's template, read in one pass and with no tokens. That is for the thousands in a paste, which have a few between them.

use smallvec::SmallVec;

use super::lexer::name;
use super::template::{last_constant, push_placeholder};

/// What an equation has that its template lacks.
#[derive(Debug, PartialEq, Eq)]
pub struct Filling<'a> {
    /// The ids of its shapes, each once.
    pub ids: SmallVec<[&'a str; 4]>,
    /// Its last constant, or 0.
    pub gap: i64,
}

/// Puts in `text` the [template's](super::Statement::template_text), if the equation is a sound one between numbers. It checks
/// nothing, so the result counts only if that text is known to compile. It gives up on an id with a quote in it, and on many shapes.
pub fn strip_equation<'a>(eq: &'a str, text: &mut String) -> Option<Filling<'a>> {
    (eq.len() <= super::MAX_EQUATION_BYTES).then_some(())?;
    let (end, ending, gap) = last_constant(eq).unwrap_or((eq.len(), "", 0));
    let (eq, mut ids, mut at, mut done) = (&eq[..end], SmallVec::<[&str; 4]>::new(), 0, 0);
    text.clear();
    while let Some(&byte) = eq.as_bytes().get(at) {
        at += match byte {
            b'"' => quotation_length(&eq.as_bytes()[at..])?,
            b'0'..=b'9' => {
                eq[at..].bytes().take_while(|it| it.is_ascii_alphanumeric() || *it == b'.').count()
            }
            b'.' => 1 + name(&eq[at + 1..]).map_or(0, |it| it.1),
            b'a'..=b'z' | b'A'..=b'Z' | b'_' | b'\'' => {
                let (id, length) = name(&eq[at..])?;
                if eq.as_bytes().get(at + length) == Some(&b'.') {
                    let std::borrow::Cow::Borrowed(id) = id else { return None };
                    let slot = ids.iter().position(|&it| it == id).or_else(|| {
                        ids.push(id);
                        (ids.len() <= MOST_SHAPES).then(|| ids.len() - 1)
                    })?;
                    *text += &eq[std::mem::replace(&mut done, at + length)..at];
                    push_placeholder(text, slot);
                }
                length
            }
            _ => 1,
        };
    }
    text.extend([&eq[done..], ending]);
    Some(Filling { ids, gap })
}

/// Each is compared with all the earlier ones.
const MOST_SHAPES: usize = 32;

/// Of the JSON string that some bytes start with.
fn quotation_length(bytes: &[u8]) -> Option<usize> {
    let mut at = 1;
    while *bytes.get(at)? != b'"' {
        at += 1 + usize::from(bytes[at] == b'\\');
    }
    Some(at + 1)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::equation::{Statement, compile};
    use crate::{Template, attributes_in, rename_shapes};

    const OPERANDS: [&str; 16] = [
        "A.x",
        "B.right",
        "e5.y",
        "_0.x",
        "'P-1'.x1",
        "'a.b 5'.'c.d'",
        "'it''s'.x",
        "'A'.y",
        "5",
        "1.5",
        "1e3",
        ".5",
        "max(A.x, B.x)",
        r#""B.x \" 5""#,
        "-7",
        "0.250",
    ];
    const JOINTS: [&str; 9] = [" + ", " - ", " + ", " - ", "+", " * ", " & ", "", " "];

    fn any_equation(random: &mut ChaCha8Rng) -> String {
        let mut eq = format!(
            "{}{}",
            OPERANDS[..8].choose(random).unwrap(),
            [" = ", " := ", "="].choose(random).unwrap()
        );
        for left in (0..random.random_range(1..4)).rev() {
            eq += OPERANDS.choose(random).unwrap();
            eq += JOINTS.choose(random).filter(|_| left > 0).unwrap_or(&"");
        }
        eq
    }

    #[test]
    fn whatever_is_stripped_to_a_text_that_compiles_has_that_template() {
        let (random, mut text, mut count) = (&mut ChaCha8Rng::seed_from_u64(1), String::new(), 0);
        for eq in (0..50_000).map(|_| any_equation(random)) {
            let Some(Filling { ids, gap }) = strip_equation(&eq, &mut text) else { continue };
            if compile(&Template { text: text.clone(), ..Template::default() }).is_ok() {
                let statement = Statement::new(&eq).unwrap();
                assert_eq!(statement.template_text(&ids, true), (text.clone(), gap), "{eq}");
                assert!(statement.attributes().all(|it| ids.contains(&it.0)), "{eq}");
                count += 1;
            }
        }
        assert!(count > 10_000, "only {count} compiled");
    }

    #[test]
    fn a_renamed_equation_is_its_template_with_other_ids() {
        let random = &mut ChaCha8Rng::seed_from_u64(2);
        for eq in (0..20_000).map(|_| any_equation(random)) {
            let by_template = || {
                let statement = Statement::new(&eq).ok()?;
                let ids = Vec::from_iter(statement.attributes().map(|it| it.0));
                let template =
                    Template { text: statement.template_text(&ids, false).0, ..Template::default() };
                let slots = ids.iter().map(|id| format!("_{}", ids.iter().position(|it| it == id).unwrap()));
                let is_apart = attributes_in(&template.text).ok()?.into_iter().map(|it| it.0).eq(slots);
                is_apart.then(|| template.fill(|slot, _| (format!("n{}", ids[slot]), None), 0))
            };
            assert_eq!(rename_shapes(&eq, |id| Some(format!("n{id}"))), by_template(), "{eq}");
        }
    }
}
