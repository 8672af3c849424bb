//! Keeping other sites' pages away. A page can call a node only if a node of this cluster served it.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, ORIGIN, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use loft_link::is_loopback;
use loft_link::reqwest::Url;
use tower_http::cors::CorsLayer;

/// For every answer but the editor's own files: it is data, and nothing in it may run.
const DATA_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'; sandbox";
/// A caller that asks again as soon as it is refused would otherwise keep a thread busy.
const REFUSAL_DELAY: Duration = Duration::from_millis(50);

type AddressTest<'a> = &'a dyn Fn(&str) -> bool;

struct Pages {
    origins: Vec<Url>,
    any_address: Box<dyn Fn(AddressTest) -> bool + Send + Sync>,
}

/// Turns away every page but those at `origins` and at the cluster's addresses, of which `any_address` says whether one
/// passes a test. Those may read the answers, as they must once the node that served them has died.
pub fn only_for_own_pages(
    router: Router,
    origins: Vec<Url>,
    any_address: impl Fn(AddressTest) -> bool + Send + Sync + 'static,
) -> Router {
    let pages = Arc::new(Pages { origins, any_address: Box::new(any_address) });
    router
        .layer(CorsLayer::permissive().allow_headers([AUTHORIZATION, CONTENT_TYPE]))
        .layer(from_fn_with_state(pages, check))
}

async fn check(State(pages): State<Arc<Pages>>, mut request: Request, next: Next) -> Response {
    let mut response = match foreign_origin(&pages, request.headers()) {
        Some(origin) => {
            loft_link::warn_sparingly(format_args!(
                "refused a page at {origin:.100}; see `loft serve --origin`"
            ));
            (StatusCode::FORBIDDEN, "only this cluster's own pages may call it").into_response()
        }
        None => {
            // Whoever it is passed on to may not know of that page.
            request.headers_mut().remove(ORIGIN);
            next.run(request).await
        }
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

fn foreign_origin<'a>(pages: &Pages, headers: &'a HeaderMap) -> Option<&'a str> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    text(ORIGIN).filter(|origin| !is_ours(pages, origin, text(HOST)))
}

fn is_ours(pages: &Pages, origin: &str, host: Option<&str>) -> bool {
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
        || (pages.any_address)(&is_origin)
        || pages.origins.iter().any(|allowed| allowed.origin() == origin.origin())
}
