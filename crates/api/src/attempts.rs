//! Importing a file once, however often and wherever the request is repeated.
//!
//! The layout cannot tell a repeat from a new request: colleagues may have changed what the first try made, or that
//! try may be on its way to being saved where this server cannot see it. So each try is recorded in the register
//! before it is sent, and a later one sends the very same edit. If it cannot make that edit again, it waits until the
//! edit arrives, or until every server has said that it neither has it nor is about to send it.
//!
//! Of a large import, that edit only lowers the curtain. A later try waits until this is raised or abandoned.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use loft_authoring::Delivery;
use loft_layout::{Edit, Reason, Writer};
use serde::{Deserialize, Serialize};
use tokio::sync::SemaphorePermit;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::draft::EditId;
use crate::live::Sending;
use crate::{Call, Draft, Live, Problem};

/// Where the register has the tries at imports.
pub const IMPORTS_KEY: &str = "imports";
/// Most of one value of the register, which is about 1,000 attempts.
const MAX_RECORD_BYTES: usize = 60 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

type Hash = [u8; 16];

fn shortened(hash: blake3::Hash) -> Hash {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

/// The first try at one request.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Attempt {
    /// Of the user, the file and the options.
    request: Hash,
    /// `None` if the layout matched the file.
    edit: Option<Outline>,
}

/// Enough of an edit to make it again.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub writer: Writer,
    /// How many constraints it defines.
    pub definitions: usize,
    time_us: u64,
    hash: Hash,
    /// How many tries have set out to send it.
    tries: u64,
}

/// What a try would do if it were the first.
#[derive(Clone, Copy)]
pub(crate) enum Intent<'a> {
    Save(&'a Draft),
    /// The layout matches the file.
    Keep,
    /// It refuses the request, or hands the edit to the caller.
    Leave,
}

/// What a try may do.
enum Claim {
    Send {
        draft: Draft,
        _note: Sending,
    },
    /// There is no earlier try, and nothing to send.
    Free,
    /// An earlier try has been carried out, with this edit if it changed anything.
    Done(Option<Outline>),
    /// An earlier try's edit is not here, and cannot be made again.
    Await(Outline),
}

/// How a try ended.
pub(crate) enum Outcome {
    /// With its own draft, or the same edit as an earlier try's.
    Saved(Draft),
    /// With all the edits of a large import.
    Delivered(Writer),
    /// It is the first, and had nothing to save.
    Unsent,
    /// An earlier try has been carried out, with this edit if it changed anything.
    Repeated(Option<Outline>),
}

/// A request to import a file, or to publish a branch.
pub(crate) struct Once {
    pub request: blake3::Hash,
    /// The user's writers that had edits in the layout which the file was fitted to.
    pub seen: BTreeSet<Writer>,
    pub waits: Waits,
}

/// What a request that times out says it was waiting for.
#[derive(Clone, Copy)]
pub(crate) struct Waits {
    pub earlier: &'static str,
    pub saving: &'static str,
}

pub(crate) const IMPORT_WAITS: Waits = Waits {
    earlier: "an earlier try of this import, which may yet be saved. Repeat the request when all servers are running, or \
              use a new `key` to import the file whatever becomes of that try",
    saving: "the import to be saved. It may yet be: repeat the request",
};

/// The answer to a repeat that would have changed something.
pub(crate) fn repeated() -> Problem {
    let message = "this very import has been carried out already, and nothing more has changed. To import the \
                   file once more, give the request a new `key`";
    Problem::new(StatusCode::CONFLICT, Reason::Duplicate.as_str(), message)
        .with(|event| event.field("imported", &true))
}

impl Once {
    /// Whether this server has heard of an earlier try. That needs no arbiter.
    pub fn is_known(&self, live: &Live) -> bool {
        attempts(live.record(IMPORTS_KEY).as_deref()).iter().any(|it| it.request == shortened(self.request))
    }

    /// Carries out this try, or finishes an earlier one. A large import has a `delivery`, which keeps its `room`.
    pub async fn run(
        &self,
        live: &Live,
        call: &Call,
        intent: Intent<'_>,
        (delivery, room): (Option<Delivery>, Option<SemaphorePermit<'static>>),
    ) -> Result<Outcome, Problem> {
        let Waits { earlier: awaited, saving } = self.waits;
        let mut lost = Vec::new();
        let mut claim =
            call.in_time("the arbiter. Nothing has changed", self.claim(live, call, intent, &lost)).await?;
        loop {
            let earlier = match claim {
                Claim::Send { draft, _note } => {
                    call.in_time(saving, live.save(&draft)).await?;
                    if let Some(delivery) = delivery {
                        // It goes on if the caller does not wait, or no repeat with the same patience could finish it.
                        let (live, writer) = (live.clone(), draft.writer());
                        let task =
                            tokio::spawn(async move { (live.deliver(writer, delivery).await, room).0 });
                        call.in_time(saving, async { task.await.expect("a panic ends the process") }).await?;
                        return Ok(Outcome::Delivered(writer));
                    }
                    return Ok(Outcome::Saved(draft));
                }
                Claim::Free => return Ok(Outcome::Unsent),
                Claim::Done(None) => return Ok(Outcome::Repeated(None)),
                Claim::Done(Some(earlier)) | Claim::Await(earlier) => earlier,
            };
            let has_failed =
                async { Ok(live.is_lost(earlier.writer).await? || live.is_abandoned(earlier.writer).await?) };
            if !call.in_time(awaited, has_failed).await? {
                return Ok(Outcome::Repeated(Some(earlier)));
            }
            lost.push(earlier);
            claim = call.in_time(awaited, self.claim(live, call, intent, &lost)).await?;
        }
    }

    /// Records this try. It takes the place of a `lost` edit's, unless a further try has set out to send that.
    async fn claim(
        &self,
        live: &Live,
        call: &Call,
        intent: Intent<'_>,
        lost: &[Outline],
    ) -> Result<Claim, Problem> {
        let request = shortened(self.request);
        let draft = if let Intent::Save(draft) = intent { Some(draft) } else { None };
        let own = draft.map(|draft| block_in_place(|| Outline::of(draft)));
        let mut claim = Claim::Free;
        let mut record = |stored: Option<&[u8]>| {
            update(stored, request, |earlier| {
                let earlier = earlier.filter(|it| it.edit.is_none_or(|it| !lost.contains(&it)));
                let is_first = earlier.is_none();
                let mut first = earlier.unwrap_or(Attempt { request, edit: own });
                claim = match &mut first.edit {
                    None if is_first => Claim::Free,
                    Some(edit) if !self.seen.contains(&edit.writer) => {
                        match block_in_place(|| edit.as_draft(draft?)) {
                            Some(draft) => {
                                edit.tries += 1;
                                Claim::Send { draft, _note: live.note_sending(edit.writer) }
                            }
                            None => Claim::Await(*edit),
                        }
                    }
                    edit => Claim::Done(*edit),
                };
                (!is_first || !matches!(intent, Intent::Leave)).then_some(first)
            })
        };
        live.update_record(&call.user, IMPORTS_KEY, &mut record).await?;
        Ok(claim)
    }
}

impl Live {
    /// Waits until a writer's only edit has arrived here, or is on no server and never will be. Says whether it is the latter.
    pub async fn is_lost(&self, writer: Writer) -> Result<bool, Problem> {
        tokio::select! {
            arrival = self.wait_until(move |layout| layout.last_seq(writer) > 0) => arrival.map(|()| false),
            () = until_nowhere(self, writer) => Ok(true),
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

impl Outline {
    fn of(draft: &Draft) -> Self {
        let sent = draft.sent();
        let hash = shortened(blake3::hash(sent.bytes));
        let definitions = draft.decode().definitions().count();
        Self { writer: draft.id.writer, definitions, time_us: sent.time_us, hash, tries: 0 }
    }

    /// Its draft, if a new one differs only in its writer and time.
    fn as_draft(&self, new: &Draft) -> Option<Draft> {
        if self.writer == new.id.writer {
            return Some(new.clone());
        }
        let Edit { seq, ops, .. } = new.decode();
        let edit: Bytes = Edit { writer: self.writer, seq, time: self.time_us, ops }.encode().into();
        let id = EditId { writer: self.writer, seq };
        (shortened(blake3::hash(&edit)) == self.hash).then(|| Draft { id, edit, ..new.clone() })
    }
}

fn attempts(stored: Option<&[u8]>) -> Vec<Attempt> {
    stored.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
}

/// The record with the attempts of several. Of two at one request, that of the later record stands.
pub fn all_attempts<'a>(records: impl Iterator<Item = &'a [u8]>) -> Bytes {
    let all = records.flat_map(|it| attempts(Some(it)));
    all.fold(Bytes::new(), |record, attempt| update(Some(&record), attempt.request, |_| Some(attempt)))
}

/// Replaces a request's attempt in the record, which has the oldest first.
fn update(
    stored: Option<&[u8]>,
    request: Hash,
    replace: impl FnOnce(Option<Attempt>) -> Option<Attempt>,
) -> Bytes {
    let mut attempts = attempts(stored);
    let earlier = attempts.extract_if(.., |it| it.request == request).last();
    attempts.extend(replace(earlier));
    let encode = |dropped| postcard::to_stdvec(&attempts[dropped..]).expect("they are plain data");
    (0..).map(encode).find(|record| record.len() <= MAX_RECORD_BYTES).expect("an empty one fits").into()
}
