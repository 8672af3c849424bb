//! Freezes and thaws, which need more than the right to edit.
//!
//! The copy goes by the last [permit](loft_wire::Permit) that a node gave it. If that was out of date, the node forbids the
//! edit, and the copy hands it back.

use std::borrow::Cow;

use loft_layout::{Priority, Refusal, Request};
use loft_wire::Permit;

use crate::connection::Failure;
use crate::{Event, LocalCopy};

impl LocalCopy {
    pub(crate) fn hear_permit(&mut self, permit: Permit) {
        self.hear_level(permit.level);
        self.permit = Some(permit);
    }

    pub(crate) fn signed<'a>(&self, request: &'a Request) -> Result<Cow<'a, Request>, Refusal> {
        let permit = || {
            let permit = self.permit.clone().map(|it| Permit { level: self.level, ..it });
            permit.ok_or("a copy that has not reached a server since it was opened cannot freeze or thaw")
        };
        let owner = || permit().map_err(String::from).and_then(|it| it.check_level().map(|()| it.name));
        loft_authoring::signed(&self.layout, request, &owner, &|name, writer| {
            permit()?.check_thaw(name, writer)
        })
    }

    /// Takes the node's word that it will never save an edit.
    pub(crate) fn hear_forbidden(&mut self, edit: Priority, cause: String) -> Result<(), Failure> {
        (self.forbidden, self.wants_snapshot) = (Some(edit), true);
        self.events.push_back(Event::NotSaving { cause });
        Err(Failure::own("an edit was forbidden"))
    }

    /// Call it on a freshly loaded layout. The writer's later edits count on from that one.
    pub(crate) fn give_up_forbidden(&mut self, now_us: u64) {
        if let Some(first) = self.forbidden.take() {
            self.give_up(now_us, |_, edit, _| edit.priority() == first);
        }
    }
}
