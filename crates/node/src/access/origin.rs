//! Keeping other sites' pages away. A page can call a node only if a node of this cluster served it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, ORIGIN, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use loft_link::is_loopback;
use loft_link::reqwest::Url;
use tower_http::cors::CorsLayer;

use crate::process::Node;

/// For every answer but the editor's own files: it is data, and nothing in it may run.
const DATA_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'; sandbox";
/// A caller that asks again as soon as it is refused would otherwise keep a thread busy.
const REFUSAL_DELAY: Duration = Duration::from_millis(50);

/// Lets a page read this node's answers, as it must once the node that served it has died. It goes inside [`check`],
/// which has turned every other page away by then.
pub fn sharing() -> CorsLayer {
    CorsLayer::permissive().allow_headers([AUTHORIZATION, CONTENT_TYPE])
}

pub async fn check(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let mut response = match foreign_origin(&node, request.headers()) {
        Some(origin) => {
            loft_link::warn_sparingly(format_args!(
                "refused a page at {origin:.100}; see `loft serve --origin`"
            ));
            (StatusCode::FORBIDDEN, "only this cluster's own pages may call it").into_response()
        }
        None => next.run(request).await,
    };
    if [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::TOO_MANY_REQUESTS]
        .contains(&response.status())
    {
        tokio::time::sleep(REFUSAL_DELAY).await;
    }
    let defaults = [
        (CONTENT_SECURITY_POLICY, DATA_POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    for (name, value) in defaults {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

fn foreign_origin<'a>(node: &Node, headers: &'a HeaderMap) -> Option<&'a str> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    text(ORIGIN).filter(|origin| !is_ours(node, origin, text(HOST)))
}

fn is_ours(node: &Node, origin: &str, host: Option<&str>) -> bool {
    let Some(origin) = Url::parse(origin).ok().filter(Url::has_host) else { return false };
    let address_of =
        |url: &Url| format!("{}:{}", url.host_str().unwrap_or(""), url.port_or_known_default().unwrap_or(0));
    let is_origin = |address: &str| {
        Url::parse(&format!("{}://{address}", origin.scheme())).is_ok_and(|url| {
            let is_this_machine = is_loopback(&address_of(&url)) && is_loopback(&address_of(&origin));
            url.origin() == origin.origin() || is_this_machine && url.port() == origin.port()
        })
    };
    host.is_some_and(is_origin)
        || node.listing().addresses().any(is_origin)
        || node.origins.iter().any(|allowed| allowed.origin() == origin.origin())
}
