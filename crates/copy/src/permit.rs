//! Freezes, thaws and posts, which need more than the right to edit.
//!
//! The copy goes by the last [permit](loft_wire::Permit) that a node gave it. If that was out of date, the node forbids the
//! edit, and the copy hands it back.

use std::borrow::Cow;

use loft_layout::{Priority, Reason, Refusal, Request, commenter};
use loft_wire::Permit;

use crate::connection::Failure;
use crate::state::Staleness;
use crate::{Event, LocalCopy};

fn check_posts(permit: &Permit, request: &Request) -> Result<(), String> {
    match request {
        Request::Batch(items) => items.iter().try_for_each(|item| check_posts(permit, item)),
        Request::Post { name, .. } => permit.check_post(commenter(name)),
        Request::Unpost { name } => permit.check_unpost(commenter(name)),
        _ => Ok(()),
    }
}

impl LocalCopy {
    /// The last that a node has given it.
    pub fn permit(&self) -> Option<&Permit> {
        self.permit.as_ref()
    }

    pub(crate) fn hear_permit(&mut self, permit: Permit) {
        self.hear_level(permit.level);
        self.permit = Some(permit);
    }

    pub(crate) fn signed<'a>(&self, request: &'a Request) -> Result<Cow<'a, Request>, Refusal> {
        // A copy that was opened offline has no permit, and leaves posts for the node to check.
        if let Some(permit) = self.permit.as_ref().filter(|_| request.has_posts()) {
            check_posts(permit, request).map_err(|why| Refusal::new(Reason::Forbidden, why))?;
        }
        let permit = || {
            let permit = self.permit.as_ref();
            permit.ok_or("a copy that has not reached a server since it was opened cannot freeze or thaw")
        };
        let owner = || Ok(permit()?.name.clone());
        loft_authoring::signed(&self.layout, request, &owner, &|name, writer| {
            permit()?.check_thaw(name, writer)
        })
    }

    /// Takes the node's word that it will never save an edit.
    pub(crate) fn hear_forbidden(&mut self, edit: Priority, cause: String) -> Result<(), Failure> {
        self.check_not_deposited(edit.time(), &cause)?;
        self.events.push_back(Event::NotSaving { cause });
        Err(self.state.become_stale(Staleness::Forbidden(edit)))
    }
}
