//! Importing a file once, however often and wherever the request is repeated.
//!
//! A server that has an import adds nothing when it is asked again: the ids are taken, or the page is there. But the
//! first try may be on its way to being saved where this server cannot see it. So each try is recorded in the
//! register before it is sent, and a later one sends the very same edit. If it cannot make that edit again, it waits
//! until the edit arrives, or until every server has said that it neither has it nor is about to send it.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use loft_layout::{Edit, Op, Reason, Writer};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::draft::EditId;
use crate::live::Sending;
use crate::{Call, Draft, Live, Problem};

pub(crate) const SAVING: &str = "the import to be saved. It may yet be: repeat the request";
const KEY: &str = "imports";
/// Most of one value of the register, which is about 1,000 attempts.
const MAX_RECORD_BYTES: usize = 60 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

type Hash = [u8; 16];

fn shortened(hash: blake3::Hash) -> Hash {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

/// The edit of the first try at one request.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Attempt {
    /// Of the user, the file and the options.
    request: Hash,
    writer: Writer,
    time_us: u64,
    edit: Hash,
    shapes: usize,
    /// How many tries have set out to send it.
    tries: u64,
}

/// What a try may do.
enum Claim {
    Send {
        draft: Draft,
        _note: Sending,
    },
    /// An earlier try's edit is here already, or cannot be made again.
    Await(Attempt),
}

/// Until when a request that is just like an earlier one is taken for a repeat of it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Repeats {
    /// It adds what the layout lacks, but never the whole file beside what is left of an earlier try.
    UntilDeleted,
    /// It adds the file even if the layout has it, so only an answer tells a new request from a repeated one.
    UntilAnswered,
    /// The caller gives each new request a new key.
    Always,
}

/// A request to import a file.
pub(crate) struct Import {
    pub request: blake3::Hash,
    /// The user's writers that had edits in the layout which the file was fitted to, and whether it had a shape
    /// of each.
    pub seen: BTreeMap<Writer, bool>,
    /// How many shapes it would add.
    pub shapes: usize,
    pub repeats: Repeats,
}

impl Import {
    /// Saves this draft, or the same edit as an earlier try's, and returns the one that it saved.
    pub async fn save(&self, live: &Live, call: &Call, draft: Draft) -> Result<Draft, Problem> {
        let awaited = "an earlier try of this import, which may yet be saved. Repeat the request when all \
                       servers are running, or use a new `key` to import the file whatever becomes of that try";
        let mut claim =
            call.in_time("the arbiter. Nothing has changed", self.claim(live, call, &draft, None)).await?;
        loop {
            let earlier = match claim {
                Claim::Send { draft, _note } => {
                    return call.in_time(SAVING, live.save(&draft)).await.map(|()| draft);
                }
                Claim::Await(earlier) => earlier,
            };
            let writer = earlier.writer;
            let is_lost = async {
                tokio::select! {
                    arrival = live.wait_until(move |layout| layout.last_seq(writer) > 0) => arrival.map(|()| false),
                    () = until_nowhere(live, writer) => Ok(true),
                }
            };
            if !call.in_time(awaited, is_lost).await? {
                self.close(live, call).await;
                let message =
                    "an earlier try of this import has been saved; a new `key` makes it a new import";
                return Err(Problem::new(StatusCode::CONFLICT, Reason::Duplicate.as_str(), message));
            }
            claim = call.in_time(awaited, self.claim(live, call, &draft, Some(earlier))).await?;
        }
    }

    /// Records this try. It takes the place of a `lost` attempt, unless a further try has set out to send that.
    async fn claim(
        &self,
        live: &Live,
        call: &Call,
        draft: &Draft,
        lost: Option<Attempt>,
    ) -> Result<Claim, Problem> {
        let (sent, request) = (draft.sent(), shortened(self.request));
        let edit = block_in_place(|| shortened(blake3::hash(sent.bytes)));
        let (writer, time_us) = (draft.id.writer, sent.time_us);
        let own = Attempt { request, writer, time_us, edit, shapes: self.shapes, tries: 0 };
        let is_over = |earlier: &Attempt| {
            let is_deleted = |&has_shapes: &bool| !has_shapes || self.shapes < earlier.shapes;
            Some(earlier) == lost.as_ref()
                || self.repeats == Repeats::UntilDeleted
                    && self.seen.get(&earlier.writer).is_some_and(is_deleted)
        };
        let mut claim = None;
        let mut record = |stored: Option<&[u8]>| {
            update(stored, request, |earlier| {
                let mut first = earlier.filter(|it| !is_over(it)).unwrap_or_else(|| own.clone());
                let is_here = self.seen.contains_key(&first.writer);
                claim = Some(match block_in_place(|| if is_here { None } else { first.as_draft(draft) }) {
                    Some(draft) => {
                        first.tries += 1;
                        Claim::Send { draft, _note: live.note_sending(first.writer) }
                    }
                    None => Claim::Await(first.clone()),
                });
                Some(first)
            })
        };
        live.update_record(&call.user, KEY, &mut record).await?;
        Ok(claim.expect("the record has been worked out"))
    }

    /// Notes that the caller is about to learn that it is saved. It must learn that whatever happens here, since a
    /// write that times out may still take effect, and a repeat would then be a new import.
    pub async fn close(&self, live: &Live, call: &Call) {
        if self.repeats == Repeats::UntilAnswered {
            let mut forget = |stored: Option<&[u8]>| update(stored, shortened(self.request), |_| None);
            _ = call.in_time("the arbiter", live.update_record(&call.user, KEY, &mut forget)).await;
        }
    }
}

/// Returns once no server has a writer's edit. The edit could slip past one round of answers, on its way from a
/// server that then starts again without it, so that takes two in a row.
async fn until_nowhere(live: &Live, writer: Writer) {
    let mut was_nowhere = false;
    loop {
        let is_nowhere = live.is_nowhere(writer).await;
        if is_nowhere && was_nowhere {
            return;
        }
        was_nowhere = is_nowhere;
        sleep(RETRY_INTERVAL).await;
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
