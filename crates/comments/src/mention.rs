//! Finding `@NAME` in a text.

use std::collections::BTreeSet;

/// Inside a name, as in `ann.lee@yard.example`, one of these is followed by a letter or digit.
const JOINERS: &str = ".@+_-|";

/// Whether a text mentions a user. A longer name of one of `others` does not. All must be [folded](loft_query::fold).
pub(crate) fn mentions(text: &str, user: &str, others: &BTreeSet<&str>) -> bool {
    text.match_indices('@').any(|(at, _)| {
        let goes_on = |rest: &str| {
            rest.strip_prefix(|it| JOINERS.contains(it)).unwrap_or(rest).starts_with(char::is_alphanumeric)
        };
        let is_named = |name: &str| text[at + 1..].strip_prefix(name).is_some_and(|rest| !goes_on(rest));
        !text[..at].ends_with(|it: char| it.is_ascii_alphanumeric())
            && is_named(user)
            && !others.iter().any(|other| other.len() > user.len() && is_named(other))
    })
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
}
