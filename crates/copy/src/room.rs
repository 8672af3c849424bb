//! Whether the copy may take one more edit of its own. A refusal changes nothing.

use loft_layout::{Reason, Refusal, Request};
use loft_wire::{Claims, Role};

use crate::{Config, LocalCopy};

impl LocalCopy {
    pub(crate) fn check_room(&self, request: &Request) -> Result<(), Refusal> {
        let refuse = |reason, message: String| Err(Refusal::new(reason, message));
        let Config { max_unsaved_edits, max_unsaved_bytes, max_edits_ahead, max_pending_cut_off, .. } =
            self.config;
        if !self.state.is_open() {
            return refuse(Reason::Unknown, "the layout is not open yet".into());
        }
        let is_viewers = |(claims, _): (Claims, _)| claims.role == Role::Viewer;
        if (self.is_viewer || Claims::read(&self.config.secret).is_some_and(is_viewers))
            && !request.only_comments()
        {
            return refuse(Reason::ReadOnly, "you can only view this layout".into());
        }
        if self.unsaved() >= max_unsaved_edits || self.outbox.bytes() >= max_unsaved_bytes {
            let (edits, bytes) = (self.unsaved(), self.outbox.bytes());
            let message =
                format!("{edits} edits ({bytes} bytes) are unsaved: no more fit until some are saved");
            return refuse(Reason::Limit, message);
        }
        if self.outbox.edits_ahead() >= max_edits_ahead {
            let message = format!(
                "edits are coming faster than they can be saved, and {max_edits_ahead} are waiting: \
                 try again once some are saved"
            );
            return refuse(Reason::Limit, message);
        }
        let definitions = count_definitions(request);
        if definitions > 0 && definitions > self.room_for_definitions() {
            let message = format!(
                "at most {max_pending_cut_off} definitions can wait while the arbiter is out of reach"
            );
            return refuse(Reason::CutOff, message);
        }
        Ok(())
    }
}

fn count_definitions(request: &Request) -> usize {
    match request {
        Request::Define { .. } | Request::Restate { .. } => 1,
        Request::Batch(requests) => requests.iter().map(count_definitions).sum(),
        _ => 0,
    }
}
