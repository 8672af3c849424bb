//! Freezes, thaws and posts, which need more than the right to edit.
//!
//! The copy goes by the last [permit](loft_wire::Permit) that a node gave it. If that was out of date, the node forbids the
//! edit, and the copy hands it back.

use std::borrow::Cow;

use loft_layout::{Priority, Reason, Refusal, Request};
use loft_wire::{Author, Claims, Level, Permit, Role};

use crate::connection::Failure;
use crate::state::Staleness;
use crate::{Event, LocalCopy};

impl LocalCopy {
    pub(crate) fn hear_permit(&mut self, permit: Permit) {
        self.hear_level(permit.level);
        self.permit = Some(permit);
    }

    pub(crate) fn signed<'a>(&self, request: &'a Request) -> Result<Cow<'a, Request>, Refusal> {
        if request.has_posts() {
            self.check_posts(request).map_err(|why| Refusal::new(Reason::Forbidden, why))?;
        }
        let permit = || {
            let permit = self.permit.clone().map(|it| Permit { level: self.level, ..it });
            permit.ok_or("a copy that has not reached a server since it was opened cannot freeze or thaw")
        };
        let owner = || permit().map_err(String::from).and_then(|it| it.check_level().map(|()| it.name));
        loft_authoring::signed(&self.layout, request, &owner, &|name, writer| {
            permit()?.check_thaw(name, writer)
        })
    }

    /// A copy that was opened offline has no permit. It goes by its sign-in, and takes it that no upgrade is under way.
    fn check_posts(&self, request: &Request) -> Result<(), String> {
        let permit = self.permit.clone().map(|it| Permit { level: self.level, ..it }).unwrap_or_else(|| {
            let secret = &self.config.secret;
            let is_administrator = Claims::read(secret).is_none_or(|(it, _)| it.role == Role::Administrator);
            Permit {
                author: Author::of_secret(secret),
                name: String::new(),
                is_administrator,
                level: Level::own(),
            }
        });
        permit.check_level()?;
        self.layout
            .comments_ended_by(request)
            .iter()
            .try_for_each(|it| permit.check_uncomment(it.writer_number()))
    }

    /// Takes the node's word that it will never save an edit.
    pub(crate) fn hear_forbidden(&mut self, edit: Priority, cause: String) -> Result<(), Failure> {
        self.events.push_back(Event::NotSaving { cause });
        Err(self.state.become_stale(Staleness::Forbidden(edit)))
    }
}
