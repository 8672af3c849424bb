//! What a machine tells each of its children, a line at a time on standard input: who may use the child's layout.
//! The child answers on standard output with each new roster, so that the directory follows changes made by hand too.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use loft_access::{Gate, Guarded, Scope, Users};
use loft_wire::Level;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;

use crate::process::Node;

const FAILURE_INTERVAL: std::time::Duration = std::time::Duration::from_secs(5);

/// A line from a child.
#[derive(Serialize, Deserialize)]
pub enum Told {
    /// Its roster, whenever that changes.
    Roster(Arc<loft_roster::Roster>),
    /// Its copies, and what they are sent.
    Crowd(loft_directory::Crowd),
    /// Its server has stopped for a failure of its folder. It says so every few seconds.
    Failed,
    /// The last.
    Rested(Arc<crate::rest::Keepsake>),
}

#[derive(Serialize, Deserialize)]
struct Brief<'a> {
    edition: u64,
    is_briefed: bool,
    level: Option<Level>,
    layout: Guarded,
    users: Cow<'a, BTreeMap<String, String>>,
}

/// The line that gives a child one edition of its layout's terms.
pub fn brief_line(
    edition: u64,
    is_briefed: bool,
    level: Option<Level>,
    layout: Guarded,
    users: &BTreeMap<String, String>,
) -> String {
    serde_json::to_string(&Brief { edition, is_briefed, level, layout, users: Cow::Borrowed(users) })
        .expect("it is plain data")
        + "\n"
}

/// In a child: keeps the gate up with the briefs, and gives the last one's edition. It returns once it has the first.
/// The process ends with its parent.
pub fn follow(
    gate: Gate,
    first_level: watch::Sender<Option<Level>>,
    is_machine_briefed: watch::Sender<Option<bool>>,
) -> Result<watch::Receiver<u64>> {
    let take_next = move || {
        let line = std::io::stdin().lines().next().context("the machine has ended")??;
        let Brief { edition, is_briefed, level, layout, users } = serde_json::from_str(&line)?;
        first_level.send_replace(level);
        // The first layout's servers have all this at first hand.
        if layout.scope != Scope::First {
            gate.learn(edition, Users::read(users.iter().map(|(key, value)| (&key[..], value.as_bytes())))?);
            gate.guard(edition, layout);
            is_machine_briefed.send_replace(Some(is_briefed));
            if !is_briefed {
                gate.certainty().doubt();
            }
        }
        anyhow::Ok(edition)
    };
    let (sender, heard) = watch::channel(take_next()?);
    std::thread::Builder::new().name("briefs".into()).spawn(move || {
        while let Ok(edition) = take_next() {
            sender.send_replace(edition);
        }
        std::process::exit(0);
    })?;
    Ok(heard)
}

/// In a child.
pub async fn keep_telling(node: Arc<Node>) {
    let (mut output, mut listings) = (tokio::io::stdout(), node.listing.subscribe());
    let mut crowds = crate::crowd::watch(node.clone());
    let mut keepsake = std::pin::pin!(crate::rest::keepsake(&node));
    let outages = node.outage.subscribe();
    let mut failures = std::pin::pin!(futures_util::stream::unfold(false, |has_started| {
        let mut outages = outages.clone();
        async move {
            outages.wait_for(|outage| has_started || outage.is_none()).await.ok()?;
            outages.wait_for(Option::is_some).await.ok()?;
            tokio::time::sleep(FAILURE_INTERVAL).await;
            Some((Told::Failed, true))
        }
    }));
    listings.mark_changed();
    loop {
        let told = tokio::select! {
            _ = listings.changed() => Told::Roster(listings.borrow_and_update().roster.clone()),
            _ = crowds.changed() => Told::Crowd(*crowds.borrow_and_update()),
            Some(told) = futures_util::StreamExt::next(&mut failures) => told,
            keepsake = &mut keepsake => Told::Rested(keepsake.into()),
        };
        let line = serde_json::to_string(&told).expect("it is plain data") + "\n";
        _ = output.write_all(line.as_bytes()).await;
        if matches!(told, Told::Rested(_)) {
            return;
        }
    }
}
