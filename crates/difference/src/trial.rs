//! A scratch layout on which an edit is put together part by part, so that each part costs only what it changes.

use loft_authoring::Authoring;
use loft_layout::{Layout, Reason, Request, Writer};

use crate::{Doubt, Question};

/// An edit in the making.
#[derive(Clone)]
pub struct Trial {
    /// The layout as it leaves that so far, solved.
    pub layout: Layout,
    /// Its parts are no earlier than this.
    pub time_us: u64,
    /// The parts that were made.
    pub requests: Vec<Request>,
    /// Why each other was not.
    pub questions: Vec<Question>,
}

impl Trial {
    /// Its edits are no earlier than a time.
    pub fn on(layout: &Layout, time_us: u64) -> Self {
        Self { layout: layout.clone(), time_us, requests: Vec::new(), questions: Vec::new() }
    }

    /// The writer of every trial's parts.
    pub fn writer() -> Writer {
        Writer::from_random(1)
    }

    /// Makes those of some requests that are not refused.
    pub fn make(&mut self, requests: &[Request]) {
        // A shape takes its origin in the edit that makes it.
        self.make_parts(&Vec::from_iter(requests.chunk_by(|_, next| matches!(next, Request::Origin { .. }))));
    }

    fn make_parts(&mut self, parts: &[&[Request]]) {
        if parts.is_empty() {
            return;
        }
        match self.layout.author(Self::writer(), self.time_us, &Request::Batch(parts.concat())) {
            Ok(_) => self.requests.extend(parts.concat()),
            Err(refusal) if parts.len() == 1 => {
                let is_frozen = refusal.reason == Reason::Frozen || refusal.freeze.is_some();
                let doubt = if is_frozen { Doubt::Frozen } else { Doubt::Misfit };
                let shape =
                    if let [Request::Delete { shape }] = parts[0] { Some(shape.clone()) } else { None };
                self.questions
                    .push(Question { shape, ..Question::new(doubt, format!("left out: {refusal}")) });
            }
            Err(_) => parts.chunks(parts.len().div_ceil(8)).for_each(|some| self.make_parts(some)),
        }
    }
}
