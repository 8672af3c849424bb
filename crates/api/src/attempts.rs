//! Importing a file once, however often and wherever the request is repeated.
//!
//! A server that has an import adds nothing when it is asked again: the ids are taken, or the page is there. But the
//! first try may be on its way to being saved where this server cannot see it. So each try is recorded in the
//! register before it is sent, and a later one sends the very same edit, or nothing. A try that ends without
//! sending anything takes its record back.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use loft_access::User;
use loft_layout::{Edit, Op, Reason, Writer};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::draft::EditId;
use crate::{Call, Draft, Live, Problem};

pub(crate) const SAVING: &str = "the import to be saved. It may yet be: repeat the request";
const KEY: &str = "imports";
/// Most of one value of the register, which is about 1,000 attempts.
const MAX_RECORD_BYTES: usize = 60 << 10;
/// An attempt with this many senders is never taken back.
const MAX_SENDERS: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// They outlast a long partition, since each waits for the arbiter.
const WITHDRAWAL_TRIES: usize = 10_000;

type Hash = [u8; 16];

fn shortened(hash: blake3::Hash) -> Hash {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

/// The edit of the first try at one request.
#[derive(Clone, Serialize, Deserialize)]
struct Attempt {
    /// Of the user, the file and the options.
    request: Hash,
    writer: Writer,
    time_us: u64,
    edit: Hash,
    /// The tries that may send it, or may have.
    senders: Vec<u32>,
}

/// One try. If it is dropped after it may have been recorded, and before it has sent anything, it is withdrawn.
struct Try {
    live: Live,
    user: User,
    request: Hash,
    id: u32,
    is_recorded: bool,
    has_sent: AtomicBool,
}

impl Drop for Try {
    fn drop(&mut self) {
        if !self.is_recorded || self.has_sent.load(Ordering::Relaxed) {
            return;
        }
        let (live, user, request, id) = (self.live.clone(), self.user.clone(), self.request, self.id);
        // It writes the record in any case, so this try's own write cannot take effect after it.
        let mut withdraw = move |stored: Option<&[u8]>| {
            update(stored, request, |attempt| {
                let mut attempt = attempt?;
                if attempt.senders.len() < MAX_SENDERS {
                    attempt.senders.retain(|&sender| sender != id);
                }
                (!attempt.senders.is_empty()).then_some(attempt)
            })
        };
        tokio::spawn(async move {
            for _ in 0..WITHDRAWAL_TRIES {
                match live.update_record(&user, KEY, &mut withdraw).await {
                    Err(problem) if problem.may_pass() => sleep(RETRY_INTERVAL).await,
                    _ => return,
                }
            }
        });
    }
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
    /// Saves this draft, or the same edit as an earlier try's, and returns the one that it saved.
    pub async fn save(&self, live: &Live, call: &Call, draft: Draft) -> Result<Draft, Problem> {
        let (live, user, request) = (live.clone(), call.user.clone(), shortened(self.request));
        let mut this =
            Try { live, user, request, id: rand::random(), is_recorded: false, has_sent: false.into() };
        let mut claim =
            call.in_time("the arbiter. Nothing has changed", self.claim(&mut this, &draft)).await?;
        let awaited = "an earlier try of this import, which may yet be saved. Repeat the request, \
                       or give the file another name to import it whatever becomes of that try";
        loop {
            let writer = match claim {
                Ok(draft) => {
                    call.in_time(SAVING, this.live.save_noting(&draft, &this.has_sent)).await?;
                    return Ok(draft);
                }
                Err(writer) => writer,
            };
            let arrival =
                timeout(RETRY_INTERVAL, this.live.wait_until(move |layout| layout.last_seq(writer) > 0));
            if call.in_time(awaited, async { arrival.await.ok().transpose() }).await?.is_some() {
                self.close(&this.live, call).await?;
                let message = "an earlier try of this import has been saved";
                return Err(Problem::new(StatusCode::CONFLICT, Reason::Duplicate.as_str(), message));
            }
            claim = call.in_time(awaited, self.claim(&mut this, &draft)).await?;
        }
    }

    /// The draft that is safe to send, or else the writer of an earlier try's edit, which cannot be made again.
    async fn claim(&self, this: &mut Try, draft: &Draft) -> Result<Result<Draft, Writer>, Problem> {
        let (sent, request, id) = (draft.sent(), this.request, this.id);
        let edit = block_in_place(|| shortened(blake3::hash(sent.bytes)));
        let own =
            Attempt { request, writer: draft.id.writer, time_us: sent.time_us, edit, senders: Vec::new() };
        let mut claim = Err(own.writer);
        let mut record = |stored: Option<&[u8]>| {
            update(stored, request, |earlier| {
                let earlier = earlier.filter(|it| self.again || !self.seen.contains(&it.writer));
                let mut first = earlier.unwrap_or_else(|| own.clone());
                claim = block_in_place(|| first.as_draft(draft)).ok_or(first.writer);
                if claim.is_ok() && first.senders.len() < MAX_SENDERS {
                    first.senders.push(id);
                    this.is_recorded = true;
                }
                Some(first)
            })
        };
        this.live.update_record(&this.user, KEY, &mut record).await?;
        Ok(claim)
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
    fn as_draft(&self, new: &Draft) -> Option<Draft> {
        if self.writer == new.id.writer {
            return Some(new.clone());
        }
        let Edit { seq, time, mut ops, .. } = new.decode();
        for op in &mut ops {
            if let Op::Saw { age_us, .. } = op {
                *age_us = (*age_us + self.time_us).checked_sub(time)?;
            }
        }
        let edit: Bytes = Edit { writer: self.writer, seq, time: self.time_us, ops }.encode().into();
        let id = EditId { writer: self.writer, seq };
        (shortened(blake3::hash(&edit)) == self.edit).then(|| Draft { id, edit, ..new.clone() })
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
    let encode = |dropped| postcard::to_stdvec(&attempts[dropped..]).expect("they are plain data");
    (0..).map(encode).find(|record| record.len() <= MAX_RECORD_BYTES).expect("an empty one fits").into()
}
