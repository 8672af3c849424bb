//! The words in which a node says that a user has been shut out. Clients go by them, so they never change.

/// The user has been removed from the cluster.
pub const USER_REMOVED: &str = "the user has been removed";
/// The token has been revoked.
pub const REVOKED: &str = "the sign-in has been revoked";
/// The provider no longer vouches for the user.
pub const ENDED_BY_PROVIDER: &str = "the provider has ended the sign-in";
/// The user has lost the layout while connected to it.
pub const ROLE_TAKEN: &str = "your role on this layout has been taken away";
/// The end of what such a user is told from then on.
pub const NO_ROLE: &str = "or you have no role on it";
/// Nobody may edit the layout. The user is still signed in.
pub const ARCHIVED: &str = "the layout is archived; `loft layout unarchive` lets it be edited";
/// The token is not signed with this cluster's secret.
pub const FOREIGN_TOKEN: &str = "the token is damaged, or is another cluster's";
/// It is not this cluster's secret.
pub const WRONG_SECRET: &str = "the secret is wrong";

/// Whether a refusal is what another cluster would say, as after a restore. A new secret sounds the same.
pub fn may_be_another_cluster(cause: &str) -> bool {
    [FOREIGN_TOKEN, WRONG_SECRET].iter().any(|it| cause.ends_with(it))
}

/// Whether a refusal erases a stored copy. An expired or mistyped token does not.
///
/// A deleted layout, or a node that has yet to hear of a role, sounds like a lost role. Unsaved edits can be read only with their copy.
pub fn erases_copy(cause: &str, has_unsaved: bool) -> bool {
    let is_among = |words: &[&str]| words.iter().any(|it| cause.ends_with(it));
    is_among(&[USER_REMOVED, REVOKED, ENDED_BY_PROVIDER]) || is_among(&[ROLE_TAKEN, NO_ROLE]) && !has_unsaved
}
