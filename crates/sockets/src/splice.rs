//! Joining a caller's WebSocket to one with a server.

use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use futures_util::{StreamExt, future, stream};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_tungstenite::{WebSocketStream, tungstenite};

use crate::socket;

const LAST_WORDS: Duration = Duration::from_secs(5);

/// Passes messages both ways until either end closes. Each way reads only as fast as its other end takes them.
pub async fn join(
    outer: WebSocket,
    hello: Message,
    inner: WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>,
) {
    let ((mut to_caller, mut from_caller), (to_server, from_server)) = (outer.split(), inner.split());
    let inward = |message| match message {
        Ok(Message::Binary(frame)) => Some(tungstenite::Message::Binary(frame)),
        Ok(Message::Text(text)) => Some(text.as_str().into()),
        // These have been answered already, and go on so that the server paces them.
        Ok(Message::Ping(frame) | Message::Pong(frame)) => Some(tungstenite::Message::Pong(frame)),
        Ok(Message::Close(_)) | Err(_) => None,
    };
    let outward = |message| match message {
        Ok(tungstenite::Message::Binary(frame)) => Some(Message::Binary(frame)),
        Ok(tungstenite::Message::Text(text)) => Some(text.as_str().into()),
        _ => None,
    };
    let from_server = from_server.scan((), |(), message| future::ready(outward(message).map(Ok)));
    let pass_inward = async {
        let messages = stream::iter([Ok(hello)]).chain(&mut from_caller);
        let messages = messages.scan((), |(), message| future::ready(inward(message).map(Ok)));
        // A server that has stopped reading may still have its reason on the way.
        if messages.forward(to_server).await.is_err() {
            tokio::time::sleep(LAST_WORDS).await;
        }
    };
    tokio::select! {
        _ = from_server.forward(&mut to_caller) => {}
        () = pass_inward => {}
    }
    socket::close(to_caller.reunite(from_caller).expect("they are the halves of one socket")).await;
}
