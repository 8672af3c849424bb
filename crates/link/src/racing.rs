//! Asking several nodes, of which any will do.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

/// How long a call has to itself before the next is made too.
const HEAD_START: Duration = Duration::from_millis(250);

/// Makes calls in order until one succeeds. One that hangs holds up the next only briefly.
pub async fn first_answer<T>(calls: Vec<impl Future<Output = Result<T>>>) -> Result<T> {
    let (mut waiting, mut made) = (calls.into_iter(), FuturesUnordered::new());
    let mut failure = anyhow!("there is nobody to ask");
    loop {
        made.extend(waiting.next());
        tokio::select! {
            outcome = made.next() => match outcome {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = tokio::time::sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}
