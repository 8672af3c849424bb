//! Passing a copy's messages on: none that its user may not send, and no faster than that user's rate.
//!
//! Loft's copies wait for answers once [`WINDOW_BYTES`] of edits are unanswered, however many more they have. A
//! connection that runs well past that is a flood, and is refused. What it had waiting was never acknowledged.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use axum::extract::ws::WebSocket;
use futures_util::stream::SplitStream;
use loft_access::{Certainty, Denied, Pass};
use loft_server::CopyId;
use loft_wire::{MAX_FRAME_BYTES, ToServer, WINDOW_BYTES, uncounted_bytes};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::Bar;
use crate::inbox::Input;
use crate::process::Node;
use crate::socket::Reader;

/// A long list goes on in pieces, so its author sees steady progress and nobody waits behind all of it.
const EDITS_PER_PIECE: usize = 64;
/// In edits. Any other request may close a batch, or make the server search.
const REQUEST_COST: usize = 5;
/// A window's edits take less than this with their frames, even one to a frame.
const MAX_WAITING_BYTES: usize = 2 * WINDOW_BYTES;
/// More than a window of the smallest edits.
const MAX_WAITING_MESSAGES: usize = 1 << 13;

/// Reads a copy's connection to its end. It reads ahead of what it passes on, so a flood shows at once.
/// It keeps `is_second` as the copy last said.
pub async fn pass_on(
    node: &Node,
    copy: CopyId,
    pass: &Pass,
    mut bar: Bar,
    is_second: &AtomicBool,
    reader: &mut Reader<SplitStream<WebSocket>>,
) -> Result<()> {
    let (sender, mut waiting) = mpsc::channel(MAX_WAITING_MESSAGES);
    let (waiting_bytes, allowance) = (&AtomicUsize::new(0), reader.allowance.clone());
    // Requests about the inbox go out whatever edits are on their way, so they have a window of their own.
    let inbox_bytes = &AtomicUsize::new(0);
    let window_of = move |message: &ToServer| {
        if matches!(message, ToServer::Inbox(_)) { inbox_bytes } else { waiting_bytes }
    };
    let read = async move {
        while let Some((message, size_bytes)) = reader.message_from(Some(pass)).await? {
            let is_past_window = window_of(&message).fetch_add(counted_bytes(&message, size_bytes), Relaxed)
                > MAX_WAITING_BYTES
                && !may_follow_a_full_window(&message);
            if is_past_window || sender.try_send((message, size_bytes)).is_err() {
                return Err(flood(pass).into());
            }
        }
        anyhow::Ok(())
    };
    let pass_each = async {
        while let Some((message, size_bytes)) = waiting.recv().await {
            let (window, counted_bytes) = (window_of(&message), counted_bytes(&message, size_bytes));
            pass.pace_frame(size_bytes.min(MAX_FRAME_BYTES)).await;
            match message {
                ToServer::Edits(_) => bar.check(&pass.user)?,
                ToServer::Become { second } => is_second.store(second, Relaxed),
                _ => {}
            }
            pass_one(node, copy, pass, message, allowance.share(size_bytes).await).await?;
            window.fetch_sub(counted_bytes, Relaxed);
        }
        anyhow::Ok(())
    };
    tokio::try_join!(biased; read, pass_each).map(drop)
}

/// One edit can be larger than any window. A sync may follow it, and what tends the feed does not wait for it. Each of
/// these is a few bytes long, and counts towards [`MAX_WAITING_MESSAGES`].
fn may_follow_a_full_window(message: &ToServer) -> bool {
    use ToServer::{Become, Doze, Echo, Sync, Unpaced, Wake};
    matches!(message, Sync { .. } | Echo | Unpaced | Doze(_) | Wake { .. } | Become { .. })
}

/// How much of a message of some size counts towards its window.
fn counted_bytes(message: &ToServer, size_bytes: usize) -> usize {
    let ToServer::Edits(edits) = message else { return size_bytes };
    size_bytes - edits.iter().map(|edit| uncounted_bytes(edit)).sum::<usize>()
}

fn flood(pass: &Pass) -> Denied {
    Denied::TooMany(format!(
        "{} is over the limit of {} KiB or {MAX_WAITING_MESSAGES} messages waiting on one connection: \
         wait for answers, and send again what is not saved",
        pass.user.name,
        MAX_WAITING_BYTES >> 10
    ))
}

/// No more than a frame of them is read here.
fn only_comment(edits: &[bytes::Bytes]) -> bool {
    (1..=MAX_FRAME_BYTES).contains(&edits.iter().map(|it| it.len()).sum())
        && edits.iter().all(|it| loft_layout::Edit::decode_new(it).is_ok_and(|edit| edit.only_comments()))
}

async fn pass_one(
    node: &Node,
    copy: CopyId,
    pass: &Pass,
    message: ToServer,
    mut share: OwnedSemaphorePermit,
) -> Result<()> {
    let ToServer::Edits(edits) = message else {
        let is_free = matches!(message, ToServer::After(_) | ToServer::Echo);
        pass.pace_edits(if is_free { 0 } else { REQUEST_COST }).await;
        node.send(Input::FromCopy(copy, message, share));
        return Ok(());
    };
    if !pass.user.has_secret() && !node.gate.certainty().is_sure() {
        node.gate.certainty().await_news(Certainty::PATIENCE).await?;
        node.gate.confirm(&pass.user)?.require_for_edit(|| only_comment(&edits))?;
    }
    pass.user.require_for_edit(|| only_comment(&edits))?;
    node.hoards.check(&pass.user, &edits)?;
    let mut rest = edits.into_iter();
    loop {
        let piece: Vec<_> = rest.by_ref().take(EDITS_PER_PIECE).collect();
        pass.pace_edits(piece.len().max(1)).await;
        let held = if rest.len() == 0 { share.num_permits() } else { 0 };
        node.send(Input::FromCopy(
            copy,
            ToServer::Edits(piece),
            share.split(held).expect("it has that many"),
        ));
        if rest.len() == 0 {
            return Ok(());
        }
    }
}
