//! Finding `@NAME` in a text.

/// Inside a name, as in `ann.lee@yard.example`, one of these is followed by a letter or digit.
const JOINERS: &str = ".@+_-|";

/// Whether a text mentions a user. Both must be [folded](loft_query::fold).
pub(crate) fn mentions(text: &str, user: &str) -> bool {
    text.match_indices('@').any(|(at, _)| {
        let goes_on = |rest: &str| {
            rest.strip_prefix(|it| JOINERS.contains(it)).unwrap_or(rest).starts_with(char::is_alphanumeric)
        };
        !text[..at].ends_with(|it: char| it.is_ascii_alphanumeric())
            && text[at + 1..].strip_prefix(user).is_some_and(|rest| !goes_on(rest))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_name_after_its_own_sign_is_a_mention() {
        for text in ["@ann", "ask @ann.", "(@ann)", "@bob, @ann: look", "@ann's pump", "请问@ann"] {
            assert!(mentions(text, "ann"), "{text}");
        }
        for text in ["ann", "@anne", "@ann.lee", "@ann@yard.example", "bob@ann", "@"] {
            assert!(!mentions(text, "ann"), "{text}");
        }
        assert!(mentions("@åse berg?", "åse berg") && mentions("@ann@yard.example.", "ann@yard.example"));
    }
}
