//! Importing a file once, however often and wherever the request is repeated.
//!
//! A server that has an import adds nothing when it is asked again: the ids are taken, or the page is there. But the
//! first try may be on its way to being saved where this server cannot see it. So each try is recorded in the
//! register before it is sent, and a later one sends the very same edit, or nothing.

use std::collections::BTreeSet;

use axum::http::StatusCode;
use bytes::Bytes;
use loft_layout::{Edit, Reason, Writer};
use serde::{Deserialize, Serialize};

use crate::draft::EditId;
use crate::{Call, Draft, Live, Problem};

const KEY: &str = "imports";
/// They fill most of one value of the register.
const KEPT_ATTEMPTS: usize = 1_000;

type Hash = [u8; 16];

fn shortened(hash: blake3::Hash) -> Hash {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

/// The first try at one request.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Attempt {
    /// Of the user, the file and the options.
    request: Hash,
    writer: Writer,
    time_us: u64,
    edit: Hash,
}

/// A request to add a file's contents.
pub(crate) struct Import {
    pub request: blake3::Hash,
    /// The user's writers that had edits in the layout which the file was fitted to.
    pub seen: BTreeSet<Writer>,
    /// Whether it adds the file even if the layout has it. Then only an answer tells a new request from a repeated one.
    pub again: bool,
}

impl Import {
    /// The draft that is safe to send: this one, or the same edit as an earlier try's.
    pub async fn claim(&self, live: &Live, call: &Call, draft: Draft) -> Result<Draft, Problem> {
        let (request, sent) = (shortened(self.request), draft.sent());
        let edit = tokio::task::block_in_place(|| shortened(blake3::hash(sent.bytes)));
        let own = Attempt { request, writer: draft.id.writer, time_us: sent.time_us, edit };
        let mut first = own;
        let mut record = |stored: Option<&[u8]>| {
            update(stored, request, |earlier| {
                first = earlier.filter(|it| self.again || !self.seen.contains(&it.writer)).unwrap_or(own);
                Some(first)
            })
        };
        let awaited = "the arbiter. Nothing has changed";
        call.in_time(awaited, live.update_record(&call.user, KEY, &mut record)).await?;
        if first == own {
            return Ok(draft);
        }
        if let Some(same) = tokio::task::block_in_place(|| first.as_draft(draft)) {
            return Ok(same);
        }
        let awaited = "an earlier try of this import, which may yet be saved. Repeat the request, \
                       or give it another `name` to import the file whatever becomes of that try";
        call.in_time(awaited, live.wait_until(move |layout| layout.last_seq(first.writer) > 0)).await?;
        self.close(live, call).await?;
        let message = "an earlier try of this import has been saved";
        Err(Problem::new(StatusCode::CONFLICT, Reason::Duplicate.as_str(), message))
    }

    /// Notes that the caller is about to learn that it is saved.
    pub async fn close(&self, live: &Live, call: &Call) -> Result<(), Problem> {
        if !self.again {
            return Ok(());
        }
        let mut forget = |stored: Option<&[u8]>| update(stored, shortened(self.request), |_| None);
        call.in_time("the arbiter. The import is saved", live.update_record(&call.user, KEY, &mut forget))
            .await
    }
}

impl Attempt {
    /// Its draft, if a new one differs only in its writer and time.
    fn as_draft(&self, new: Draft) -> Option<Draft> {
        let edit: Bytes = Edit { writer: self.writer, time: self.time_us, ..new.decode() }.encode().into();
        let id = EditId { writer: self.writer, ..new.id };
        (shortened(blake3::hash(&edit)) == self.edit).then_some(Draft { id, edit, ..new })
    }
}

/// Replaces a request's attempt in the record, which has the oldest first.
fn update(
    stored: Option<&[u8]>,
    request: Hash,
    replace: impl FnOnce(Option<Attempt>) -> Option<Attempt>,
) -> Bytes {
    let mut attempts: Vec<Attempt> = stored.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default();
    let earlier = attempts.extract_if(.., |it| it.request == request).last();
    attempts.extend(replace(earlier));
    let kept = &attempts[attempts.len().saturating_sub(KEPT_ATTEMPTS)..];
    postcard::to_stdvec(kept).expect("they are plain data").into()
}
