//! The signed-in user, as a route's argument.

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use loft_link::Caller;
use loft_wire::{Author, Claims, Role};

use crate::{Certainty, Denied, Gate};

/// Who is asking. As an extractor it also checks the layout that the path names.
#[derive(Clone, Debug)]
pub struct User {
    /// The holder of the cluster's secret is `admin`.
    pub name: String,
    /// The lower of the user's role on the layout and the token's.
    pub role: Role,
    /// The user's number.
    pub author: Author,
    /// `None` for the cluster's secret.
    pub claims: Option<Claims>,
    /// The claims of a token that a browser has stored in place of the secret, if that was shown.
    pub stand_in: Option<Claims>,
    /// Whether the layout is archived, so that no role may edit it.
    pub is_archived: bool,
}

impl User {
    /// Whether the cluster's secret itself was shown.
    pub fn has_secret(&self) -> bool {
        self.claims.is_none() && self.stand_in.is_none()
    }

    /// Checks that the user has at least this role.
    pub fn require(&self, needed: Role) -> Result<(), Denied> {
        let Self { name, role, .. } = self;
        if needed == Role::Editor {
            self.require_unarchived()?;
        }
        let problem =
            || Denied::Forbidden(format!("this needs the {needed} role, and {name} has the {role} role"));
        (*role >= needed).then_some(()).ok_or_else(problem)
    }

    /// Checks that the layout can be changed at all.
    pub fn require_unarchived(&self) -> Result<(), Denied> {
        let refusal = loft_wire::revocation::ARCHIVED;
        if self.is_archived { Err(Denied::Forbidden(refusal.into())) } else { Ok(()) }
    }

    /// Checks that the user may make an edit. One that only comments needs no more than a layout that is not archived.
    pub fn require_for_edit(&self, only_comments: impl FnOnce() -> bool) -> Result<(), Denied> {
        self.require(Role::Editor)
            .or_else(|it| if !self.is_archived && only_comments() { Ok(()) } else { Err(it) })
    }

    /// What the user may freeze and thaw in a cluster at some level.
    pub fn permit(&self, level: loft_wire::Level) -> loft_wire::Permit {
        let is_administrator = self.role == Role::Administrator;
        loft_wire::Permit { author: self.author, name: self.name.clone(), is_administrator, level }
    }

    /// The role that the user's copies have.
    pub fn copy_role(&self) -> Role {
        if self.is_archived { Role::Viewer } else { self.role }
    }

    /// Notes that a request of this user's came on a connection.
    pub fn vouch_for(&self, caller: &Caller) {
        if self.claims.is_some() { caller.has_shown_token() } else { caller.has_signed_in() }
    }

    /// Checks that a hello names nobody else's writer.
    pub fn check_writers(&self, writers: &[u64]) -> Result<(), Denied> {
        let are_own = writers.iter().all(|&writer| Author::of_writer(writer) == Some(self.author));
        let problem = || Denied::Forbidden(format!("{} cannot send another user's edits", self.name));
        are_own.then_some(()).ok_or_else(problem)
    }
}

/// An extension for the routes that say what is wrong with a node. Tokens open them even while it is out of order.
#[derive(Clone, Copy)]
pub struct Diagnosis;

/// An extension for the routes that are the same under every layout's path. The user has the highest of the user's roles.
#[derive(Clone, Copy)]
pub struct AnyLayout;

/// The token or secret that a request shows.
pub fn bearer(headers: &HeaderMap) -> Result<&str, Denied> {
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let secret = header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, it)| it.trim());
    secret.ok_or(Denied::SignIn("sign in: send a token as `Authorization: Bearer TOKEN`"))
}

impl<S: Sync> FromRequestParts<S> for User {
    type Rejection = Denied;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Denied> {
        let gate: &Gate = parts.extensions.get().expect("a node puts its gate on every request");
        let secret = bearer(&parts.headers)?;
        let layout = parts.uri.path().strip_prefix("/layouts/").and_then(|rest| rest.split('/').next());
        let is_diagnosis = parts.extensions.get::<Diagnosis>().is_some();
        if !is_diagnosis {
            gate.await_for(secret, Certainty::PATIENCE).await?;
        }
        let admit = if is_diagnosis { Gate::recognise } else { Gate::admit };
        let user = match parts.extensions.get() {
            Some(AnyLayout) => gate.identify(secret)?,
            None => admit(gate, secret, layout.unwrap_or(gate.layout()))?,
        };
        if let Some(caller) = parts.extensions.get::<Caller>() {
            user.vouch_for(caller);
        }
        gate.count_request(&user)?;
        Ok(user)
    }
}
