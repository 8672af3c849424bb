//! The bodies of the routes that have no limits of their own. hyper's time limit ends with a request's headers.

use std::time::Duration;

use axum::body::to_bytes;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::timeout;

use super::changes::Failure;

const MAX_BODY_BYTES: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(5);

/// Passes a request on once all of it has arrived.
pub async fn read_first(request: Request, next: Next) -> Result<Response, Failure> {
    let (head, body) = request.into_parts();
    let late = |_| Failure(StatusCode::REQUEST_TIMEOUT, "the request's body did not arrive".into());
    let large =
        |_| Failure(StatusCode::PAYLOAD_TOO_LARGE, format!("the body is over {MAX_BODY_BYTES} bytes"));
    let body = timeout(BODY_TIMEOUT, to_bytes(body, MAX_BODY_BYTES)).await.map_err(late)?.map_err(large)?;
    Ok(next.run(Request::from_parts(head, body.into())).await)
}
