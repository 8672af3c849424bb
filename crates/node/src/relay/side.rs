//! The connections beside a relay's feed: its mirror of the register, and presence.
//!
//! On each, both ends say at short intervals what has changed, if only that nothing has.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::{Sink, Stream, StreamExt, TryStreamExt};
use loft_presence::{BEAT_INTERVAL, SEND_INTERVAL, SILENCE_TIMEOUT};
use loft_server::Register;
use loft_wire::Decoder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use super::door::Service;
use super::{Upstream, uplink};
use crate::process::Node;
use crate::socket;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const DATE_INTERVAL: Duration = Duration::from_millis(500);

/// Sends what `say` has, and gives `hear` what the other end sends, until the connection fails.
pub async fn exchange<M: From<Bytes>, Out: Serialize, In: DeserializeOwned>(
    mut sink: impl Sink<M, Error: std::error::Error + Send + Sync + 'static> + Unpin,
    mut source: impl Stream<Item = Result<Bytes>> + Unpin,
    mut say: impl FnMut() -> Result<Option<Out>>,
    mut hear: impl FnMut(In) -> Result<()>,
) -> Result<Infallible> {
    let write = async {
        let mut beat_due = Instant::now();
        loop {
            let said = say()?;
            if said.is_some() || Instant::now() >= beat_due {
                socket::feed(&mut sink, loft_wire::encode(&said)).await?;
                socket::flush(&mut sink).await?;
                beat_due = Instant::now() + BEAT_INTERVAL;
            }
            sleep(SEND_INTERVAL).await;
        }
    };
    let read = async {
        let mut decoder = Decoder::default();
        loop {
            let frame = timeout(SILENCE_TIMEOUT, source.next()).await?.context("the connection closed")??;
            if let Some(Some(heard)) = decoder.push(&frame)? {
                hear(heard)?;
            }
        }
    };
    tokio::select! {
        ended = write => ended,
        ended = read => ended,
    }
}

/// A relay's end of one [`exchange`] with the server that its feed comes from. It ends when the feed moves.
pub async fn visit<Out: Serialize, In: DeserializeOwned>(
    node: &Node,
    upstream: &mut Upstream,
    service: Service,
    say: impl FnMut() -> Result<Option<Out>>,
    hear: impl FnMut(In) -> Result<()>,
) {
    let Ok(Some(address)) = upstream.wait_for(Option::is_some).await.map(|it| it.clone()) else {
        return std::future::pending().await;
    };
    let converse = async {
        let (sink, source) = uplink::connect(node, &address, Some(service)).await?.split();
        exchange(sink, source.map_ok(Message::into_data).err_into(), say, hear).await
    };
    let fail = async {
        let Err(error) = converse.await;
        tracing::debug!("a connection to {address} ended: {error}");
        sleep(RETRY_DELAY).await;
    };
    tokio::select! {
        () = fail => {}
        _ = upstream.changed() => {}
    }
}

/// Keeps the relay's register and date up with its server's, for ever.
pub async fn mirror_register(node: Arc<Node>, mut upstream: Upstream) {
    loop {
        let mut is_first = true;
        let hear = |(date_us, doubt_us, register): (u64, u64, Option<Arc<Register>>)| {
            ensure!(std::mem::take(&mut is_first) || node.gate.certainty().is_sure(), "its word may be old");
            node.gate.set_date(date_us, doubt_us);
            if let Some(register) = register {
                node.register.show(&register);
                crate::access::teach(&node, &register);
            }
            crate::access::vouch(&node, true);
            Ok(())
        };
        visit(&node, &mut upstream, Service::Register, || Ok(None::<()>), hear).await;
    }
}

/// Sends a relay the register, and again whenever it has changed, and the date twice a second. It says nothing while its own gate is in doubt.
pub async fn serve_register<M: From<Bytes>>(
    node: &Node,
    sink: impl Sink<M, Error: std::error::Error + Send + Sync + 'static> + Unpin,
    source: impl Stream<Item = Result<Bytes>> + Unpin,
) -> Result<Infallible> {
    let (mut sent, mut date_due) = (None, Instant::now());
    let say = || {
        let register = node.gate.certainty().is_sure().then(|| node.register.read());
        let Some(Ok(register)) = register else { return Ok(None) };
        let is_new = sent.replace(register.version()) != Some(register.version());
        Ok((is_new || Instant::now() >= date_due).then(|| {
            date_due = Instant::now() + DATE_INTERVAL;
            let (date_us, doubt_us) = node.gate.date_and_doubt_us();
            (date_us, doubt_us, is_new.then_some(register))
        }))
    };
    exchange(sink, source, say, |()| Err(anyhow!("a relay has nothing to say of the register"))).await
}
