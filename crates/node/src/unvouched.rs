//! Saying with each answer that the server may lack edits which it had saved.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;

use crate::process::Node;

/// The header that says so.
pub const UNVOUCHED: &str = "loft-unvouched";

pub(crate) async fn mark(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let was_unvouched = node.is_unvouched.load(Relaxed);
    let mut response = next.run(request).await;
    if was_unvouched || node.is_unvouched.load(Relaxed) {
        response.headers_mut().insert(UNVOUCHED, HeaderValue::from_static("true"));
    }
    response
}
