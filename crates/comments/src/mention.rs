//! Finding `@NAME` and `@"NAME"` in a text.

use std::collections::BTreeSet;

use loft_layout::{Reason, Refusal};

use crate::threads::folded;

/// Inside a name, as in `ann.lee@yard.example`, one of these is followed by a letter or digit.
const JOINERS: &str = ".@+_-|";

const QUOTES: [char; 3] = ['"', '“', '”'];

/// What follows each `@` that is not part of an address.
fn after_signs(text: &str) -> impl Iterator<Item = &str> {
    let is_free = |at: &usize| !text[..*at].ends_with(|it: char| it.is_ascii_alphanumeric());
    text.match_indices('@').map(|(at, _)| at).filter(is_free).map(|at| &text[at + 1..])
}

fn quoted_name(rest: &str) -> Option<&str> {
    Some(rest.strip_prefix(QUOTES)?.split_once(QUOTES)?.0)
}

fn starts_with_name(rest: &str, name: &str) -> bool {
    let goes_on = |rest: &str| {
        rest.strip_prefix(|it| JOINERS.contains(it)).unwrap_or(rest).starts_with(char::is_alphanumeric)
    };
    quoted_name(rest)
        .map_or_else(|| rest.strip_prefix(name).is_some_and(|rest| !goes_on(rest)), |it| it == name)
}

/// Whether a text mentions a user. A longer name of one of `others` does not. All must be [folded](loft_query::fold).
pub(crate) fn mentions(text: &str, user: &str, others: &BTreeSet<&str>) -> bool {
    after_signs(text).any(|rest| {
        starts_with_name(rest, user)
            && !others.iter().any(|other| other.len() > user.len() && starts_with_name(rest, other))
    })
}

/// Refuses a text in which a mention is of none of these people, or could be of two. `@150` and `@ ann` are no mentions.
pub(crate) fn check(text: &str, people: &[String]) -> Result<(), Refusal> {
    let (text, names) = (folded(text), Vec::from_iter(people.iter().map(|it| (folded(it), it))));
    for rest in after_signs(&text) {
        let mut named = names.iter().filter(|(name, _)| starts_with_name(rest, name));
        let cause = match (named.next(), named.find(|_| quoted_name(rest).is_none())) {
            (Some((_, one)), Some((_, other))) => {
                format!("a mention could be of {one} or of {other}: write @\"{one}\" or @\"{other}\"")
            }
            (None, _) if quoted_name(rest).is_some() || rest.starts_with(char::is_alphabetic) => {
                let name = quoted_name(rest).or(rest.split_whitespace().next()).unwrap_or(rest);
                format!(
                    "nobody called {name:.60} has a role on this layout: if you mean no one, put a space after the @"
                )
            }
            _ => continue,
        };
        return Err(Refusal::new(Reason::Unknown, cause));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_name_after_its_own_sign_is_a_mention() {
        let mentions = |text, user| mentions(text, user, &BTreeSet::from(["ann berg"]));
        for text in ["@ann", "ask @ann.", "(@ann)", "@bob, @ann: look", "@ann's pump", "请问@ann"] {
            assert!(mentions(text, "ann"), "{text}");
        }
        for text in ["ann", "@anne", "@ann.lee", "@ann@yard.example", "bob@ann", "@", "@ann berg"] {
            assert!(!mentions(text, "ann"), "{text}");
        }
        assert!(mentions("@åse berg?", "åse berg") && mentions("@ann@yard.example.", "ann@yard.example"));
    }

    #[test]
    fn a_mention_must_be_of_exactly_one_person() {
        let people = ["Ann", "Ann Berg", "Åse Lie"].map(String::from);
        for text in
            ["@ann, look", "@\"Ann\" Berg is away", "@“ann berg”", "@åse lie", "bolts @150", "@ noon", "a@b"]
        {
            assert!(check(text, &people).is_ok(), "{text}");
        }
        for text in ["@anne", "@ann berg", "@\"anne\"", "@åse", "@ann and @bob"] {
            assert!(check(text, &people).is_err(), "{text}");
        }
        let told = ["ann", "ann berg"].map(|user| mentions("@\"ann berg\" look", user, &BTreeSet::new()));
        assert_eq!(told, [false, true]);
    }
}
