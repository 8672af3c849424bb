//! Reading the rest of a request that has been answered early. A sender whose write fails does not hear the answer.

use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::Request;
use axum::http::header::EXPECT;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;

/// A body that takes longer than this after its route has let go of it is cut short.
const PATIENCE: Duration = Duration::from_secs(10);

struct Rest {
    pieces: BodyDataStream,
    /// A sender that expects a `100 Continue` sends nothing until the first read.
    is_coming: bool,
    runtime: Handle,
}

impl Drop for Rest {
    fn drop(&mut self) {
        let pieces = std::mem::replace(&mut self.pieces, Body::empty().into_data_stream());
        if self.is_coming && !pieces.is_end_stream() {
            let reading = pieces.try_for_each(|_| std::future::ready(Ok(())));
            self.runtime.spawn(async { tokio::time::timeout(PATIENCE, reading).await });
        }
    }
}

/// The same routes, with bodies that are read to their ends even if they are dropped.
pub(crate) fn lingering(router: Router) -> Router {
    router.layer(axum::middleware::map_request(async |request: Request| {
        if request.body().is_end_stream() {
            return request;
        }
        let is_coming = !request.headers().contains_key(EXPECT);
        request.map(|body| {
            let rest = Rest { pieces: body.into_data_stream(), is_coming, runtime: Handle::current() };
            let next = |mut rest: Rest| async {
                rest.is_coming = true;
                rest.pieces.next().await.map(|piece| (piece, rest))
            };
            Body::from_stream(stream::unfold(rest, next).fuse())
        })
    }))
}
