//! Freezes, thaws and posts, which need more than the right to edit.
//!
//! The copy goes by the last [permit](loft_wire::Permit) that a node gave it. If that was out of date, the node forbids the
//! edit, and the copy hands it back.

use std::borrow::Cow;

use loft_layout::{Priority, Reason, Refusal, Request, commenter};
use loft_wire::{Last, Permit};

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

    /// Whether the user was last known to be only a viewer of this layout. A token has the highest role on any.
    pub fn is_viewer(&self) -> bool {
        self.is_viewer
    }

    /// Takes that from a node, or from a driver that remembers it.
    pub fn set_viewer(&mut self, is_viewer: bool) {
        if std::mem::replace(&mut self.is_viewer, is_viewer) && !is_viewer && self.edits_aside() > 0 {
            self.syncs.request(0);
        }
    }

    /// Whether a viewer's copy is about to open with unsaved edits that only an editor may send. They wait for that role.
    pub(crate) fn has_restored_an_editors(&self, saved: &[(loft_layout::Writer, Last)]) -> bool {
        let mut unsaved = self.outbox.edits().iter().filter(|edit| {
            !saved.iter().any(|(writer, last)| *writer == edit.writer && edit.seq <= last.seq)
        });
        self.is_viewer && !self.state.is_open() && unsaved.any(|edit| !edit.decode().only_comments())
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
