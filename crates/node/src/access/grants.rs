//! Ending the sign-ins of somebody whom the provider no longer vouches for.
//!
//! Only the arbiter asks, since a provider may take each refresh token once. A provider that does not answer ends nothing.
//! A grant from another issuer or client id is a **stray**. Nobody can be asked about it, so its sign-ins end.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use loft_access::{Grant, Provider, Users};
use loft_link::warn_sparingly;
use loft_server::{Register, RegisterError, Write};
use loft_store::Annex;
use tokio::time::{sleep, timeout};

use super::changes::{Failure, writes_for};
use crate::process::Node;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a sign-in waits for the arbiter to record its grant, before that goes on without it.
const RECORDING_PATIENCE: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 8;
/// So many accounts fit in one change of the register.
const ENDED_AT_ONCE: usize = 32;

fn stored(register: &Register, key: &str) -> Option<Grant> {
    serde_json::from_slice(&register.get(key)?.value).ok()
}

fn storing(register: &Register, key: &str, grant: Option<&Grant>) -> Write {
    register.replacing(key, grant.map(|it| encode(it).into()))
}

fn all(register: &Register) -> impl Iterator<Item = Grant> {
    register.under(Grant::PREFIX).filter_map(|(key, _)| stored(register, key))
}

fn is_stray(grant: &Grant, provider: Option<&Provider>) -> bool {
    provider.is_none_or(|it| !grant.is_from(it))
}

fn due(node: &Node, register: &Register) -> Vec<Grant> {
    let (now_s, directory) = (node.gate.now_s(), node.gate.directory());
    let is_due = |it: &Grant| it.until_s.min(it.due_s) <= now_s || is_stray(it, directory.provider.as_ref());
    all(register).filter(is_due).collect()
}

/// Ends the sign-ins of all strays.
pub async fn end_strays(node: &Node) -> Result<(), Failure> {
    let mut may_be_more = true;
    while may_be_more {
        let update = node.register.update(|register| {
            let provider = super::directory_in(register)?.provider;
            let strays = all(register).filter(|it| is_stray(it, provider.as_ref()));
            let strays = Vec::from_iter(strays.take(ENDED_AT_ONCE));
            may_be_more = strays.len() == ENDED_AT_ONCE;
            let end = |users: &mut Users| strays.iter().try_for_each(|it| users.end_sign_ins(it).map(drop));
            let ((), endings) = writes_for(register, end)?;
            let removals = strays.iter().map(|it| storing(register, &it.key(), None));
            Ok::<_, Failure>(removals.chain(endings).collect())
        });
        update.await?;
    }
    super::teach(node, &*node.register.read()?);
    Ok(())
}

fn encode(grant: &Grant) -> Vec<u8> {
    serde_json::to_vec(grant).expect("it is plain data")
}

async fn on_disk<T: Send + 'static>(
    node: &Node,
    work: impl FnOnce(&Annex) -> io::Result<T> + Send + 'static,
) -> Option<T> {
    let stores = node.past.stores().ok()?;
    let outcome = tokio::task::spawn_blocking(move || work(&stores.grants)).await.ok()?;
    outcome.inspect_err(|error| warn_sparingly(format_args!("cannot store a sign-in: {error}"))).ok()
}

/// Makes a change for a grant, waiting for an arbiter for as long as its sign-in lasts.
async fn insist(node: &Node, grant: &Grant, decide: impl Fn(&Register) -> Vec<Write>) {
    loop {
        match node.register.update(|register| Ok(decide(register))).await {
            Ok(_) => return,
            Err(RegisterError::Unavailable | RegisterError::NoArbiter | RegisterError::Conflict)
                if node.gate.now_s() < grant.until_s =>
            {
                sleep(LOOK_INTERVAL).await;
            }
            Err(error) => return tracing::warn!("cannot record what the provider says of a user: {error}"),
        }
    }
}

fn file_of(grant: &Grant) -> String {
    format!("{}-{}", grant.author.0, grant.until_s)
}

/// Puts a new sign-in's grant in the data folder, and from there in the register as soon as there is an arbiter.
pub async fn keep(node: &Arc<Node>, grant: Grant) {
    let (file, contents) = (file_of(&grant), encode(&grant));
    on_disk(node, move |files| files.write(&file, &contents)).await;
    _ = timeout(RECORDING_PATIENCE, tokio::spawn(record(node.clone(), grant))).await;
}

/// Records a grant, unless its user has one that lasts as long.
async fn record(node: Arc<Node>, grant: Grant) {
    let key = grant.key();
    let decide = |register: &Register| {
        let is_latest = stored(register, &key).is_none_or(|other| other.until_s < grant.until_s);
        Vec::from_iter(is_latest.then(|| storing(register, &key, Some(&grant))))
    };
    insist(&node, &grant, decide).await;
    on_disk(&node, move |files| files.remove(&file_of(&grant))).await;
}

/// Goes on with the grants that an earlier run had yet to record.
async fn resume(node: Arc<Node>) {
    let read = |files: &Annex| {
        files.list()?.iter().map(|name| std::fs::read(files.path(name))).collect::<io::Result<Vec<_>>>()
    };
    loop {
        if node.register.read().is_ok()
            && let Some(files) = on_disk(&node, read).await
        {
            let grants = files.iter().filter_map(|file| serde_json::from_slice(file).ok());
            return grants.for_each(|grant| _ = tokio::spawn(record(node.clone(), grant)));
        }
        sleep(LOOK_INTERVAL).await;
    }
}

/// Renews each grant when it is due, whenever this server is the arbiter.
pub async fn renew_all(node: Arc<Node>) {
    tokio::spawn(resume(node.clone()));
    loop {
        sleep(LOOK_INTERVAL).await;
        if node.register.read().is_ok_and(|register| !due(&node, &register).is_empty())
            && let Ok(status) = crate::status::of_server(&node).await
            && status.arbiter.is_some_and(|seat| is_own(&node, seat))
            && end_strays(&node).await.is_ok()
            && let Ok(register) = node.register.read()
        {
            let grants = stream::iter(due(&node, &register));
            grants.for_each_concurrent(ASKED_AT_ONCE, |grant| renew(&node, grant)).await;
        }
    }
}

fn is_own(node: &Node, seat: usize) -> bool {
    node.listing().roster.seats.get(seat).is_some_and(|seat| seat.name == node.name())
}

async fn renew(node: &Node, grant: Grant) {
    let provider = node.gate.directory().provider.clone();
    let Some(provider) = provider.filter(|it| grant.is_from(it)) else { return };
    let (next, is_refused) = match node.gate.now_s() < grant.until_s {
        false => (None, false),
        true => match provider.renew(&grant).await {
            Ok(Some(renewal)) => (Some(grant.clone().renewed(renewal, node.gate.now_s())), false),
            Ok(None) => (None, true),
            Err(error) => {
                warn_sparingly(format_args!("cannot check a sign-in: {error:#}"));
                (Some(grant.clone().postponed(node.gate.now_s())), false)
            }
        },
    };
    let key = grant.key();
    let decide = |register: &Register| {
        // The user has signed in again, or another arbiter has used the token.
        if stored(register, &key).as_ref() != Some(&grant) {
            return Vec::new();
        }
        let ending = is_refused.then(|| writes_for(register, |it| it.end_sign_ins(&grant)).ok()).flatten();
        let ending = ending.into_iter().flat_map(|(name, writes)| {
            tracing::info!("the provider no longer vouches for {name}, whose sign-ins end");
            writes
        });
        ending.chain([storing(register, &key, next.as_ref())]).collect()
    };
    insist(node, &grant, decide).await;
}
