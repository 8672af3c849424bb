//! A scratch layout on which an edit is put together part by part, so that each part costs only what it changes.

use loft_authoring::Authoring;
use loft_layout::{Layout, Reason, Refusal, Request, Value, Writer};

use crate::{Doubt, Question};

/// An edit in the making.
#[derive(Clone)]
pub struct Trial {
    /// The layout as it leaves that so far, solved.
    pub layout: Layout,
    /// Its parts are no earlier than this.
    pub time_us: u64,
    /// Who makes them.
    pub writer: Writer,
    /// The parts that were made.
    pub requests: Vec<Request>,
    /// Why each other was not.
    pub questions: Vec<Question>,
}

impl Trial {
    /// Its edits are no earlier than a time.
    pub fn on(layout: &Layout, time_us: u64) -> Self {
        let (requests, questions) = Default::default();
        Self { layout: layout.clone(), time_us, writer: Self::writer(), requests, questions }
    }

    /// The writer that a trial starts with.
    pub fn writer() -> Writer {
        Writer::from_random(1)
    }

    /// Makes those of some requests that are not refused.
    pub fn make(&mut self, requests: &[Request]) {
        // A shape takes its origin and its ranks in the edit that makes it.
        self.make_parts(&Vec::from_iter(
            requests.chunk_by(|_, next| matches!(next, Request::Origin { .. } | Request::Rank { .. })),
        ));
    }

    /// Makes all of some requests, or none.
    pub(crate) fn make_whole(&mut self, requests: Vec<Request>) -> Result<(), Refusal> {
        // The parts to come may see to what this one would imply.
        let part = Request::Batch([&[Request::Verbatim], &requests[..]].concat());
        self.layout.author(self.writer, self.time_us, &part)?;
        self.requests.extend(requests);
        Ok(())
    }

    fn make_parts(&mut self, parts: &[&[Request]]) {
        if parts.is_empty() {
            return;
        }
        let Err(refusal) = self.make_whole(parts.concat()) else { return };
        match parts {
            [[Request::Set { values }]] if values.len() > 1 => self.set_what_fits(values),
            [[Request::Delete { shape }]] => self.leave_out(&refusal, Some(shape.clone())),
            [_] => self.leave_out(&refusal, None),
            _ => parts.chunks(parts.len().div_ceil(8)).for_each(|some| self.make_parts(some)),
        }
    }

    /// The values that fit stay in one `set`, since that decides which of them wins.
    fn set_what_fits(&mut self, values: &[(String, Value)]) {
        let fitting = self.sift(values);
        // If each fits, they are too much together. The first is the strongest, so it comes last.
        let most = if fitting.len() < values.len() { values.len() } else { values.len().div_ceil(2) };
        for values in fitting.chunks(most).rev() {
            self.make(&[Request::Set { values: values.into() }]);
        }
    }

    /// Those that are not refused for themselves.
    fn sift(&mut self, values: &[(String, Value)]) -> Vec<(String, Value)> {
        match self.layout.rehearse(self.writer, self.time_us, &Request::Set { values: values.into() }) {
            Ok(_) => values.into(),
            Err(refusal) if values.len() == 1 => {
                self.leave_out(&refusal, None);
                Vec::new()
            }
            Err(_) => values.chunks(values.len().div_ceil(8)).flat_map(|some| self.sift(some)).collect(),
        }
    }

    fn leave_out(&mut self, refusal: &Refusal, shape: Option<String>) {
        let is_frozen = refusal.reason == Reason::Frozen || refusal.freeze.is_some();
        let doubt = if is_frozen { Doubt::Frozen } else { Doubt::Misfit };
        self.questions.push(Question { shape, ..Question::new(doubt, format!("left out: {refusal}")) });
    }
}
