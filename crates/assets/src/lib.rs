//! The browser editor, embedded in the binary and served by every node.
//!
//! The page and its files are public, and hold nothing of the cluster but its first layout's name.

use axum::Router;
use axum::body::Bytes;
use axum::http::header::{self, HeaderName};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use loft_cluster::ClusterFile;

/// Only the editor's own files may run, so that nothing in a layout can.
const POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; \
                      connect-src http: https: ws: wss:; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'";

macro_rules! embedded {
    ($name:literal) => {
        include_bytes!(concat!(env!("OUT_DIR"), "/site/", $name))
    };
}

/// Each file's path under the layout's, its type and its bytes.
const FILES: [(&str, &str, &[u8]); 9] = [
    ("", "text/html; charset=utf-8", embedded!("index.html")),
    ("icon.svg", "image/svg+xml", embedded!("icon.svg")),
    ("style.css", "text/css", embedded!("style.css")),
    ("page.js", "text/javascript", embedded!("page.js")),
    ("worker.js", "text/javascript", embedded!("worker.js")),
    ("fold.js", "text/javascript", embedded!("fold.js")),
    ("service.js", "text/javascript", embedded!("service.js")),
    ("home.js", "text/javascript", embedded!("home.js")),
    ("loft.wasm", "application/wasm", embedded!("loft_bg.wasm")),
];

/// The routes of the editor: `/`, and `/layouts/<layout>/` with its files.
pub fn router<S: Clone + Send + Sync + 'static>(cluster: &ClusterFile) -> Router<S> {
    let home = format!("/layouts/{}/", cluster.layout);
    // Relative, so that they hold under a proxy's path.
    let to = |path: &str| {
        let redirect = Redirect::temporary(path);
        get(async move || redirect)
    };
    let mut router = Router::new()
        .route("/", to(&format!(".{home}?layouts")))
        .route(home.trim_end_matches('/'), to(&format!("./{}/", cluster.layout)));
    for (path, kind, bytes) in FILES {
        let bytes = match path {
            "" => String::from_utf8_lossy(bytes).replace("LOFT_FIRST_LAYOUT", &cluster.layout).into(),
            _ => Bytes::from_static(bytes),
        };
        let tag = format!("\"{}\"", blake3::hash(&bytes));
        router = router
            .route(&format!("{home}{path}"), get(async move |headers| file(&headers, &tag, kind, bytes)));
    }
    router
}

fn file(request: &HeaderMap, tag: &str, kind: &str, bytes: Bytes) -> Response {
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::ETAG, tag),
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (HeaderName::from_static("cross-origin-opener-policy"), "same-origin"),
        (HeaderName::from_static("service-worker-allowed"), "/"),
        (HeaderName::from_static("loft-edition"), env!("LOFT_EDITION")),
    ];
    if request.get(header::IF_NONE_MATCH).is_some_and(|known| known == tag) {
        return (StatusCode::NOT_MODIFIED, headers).into_response();
    }
    (headers, bytes).into_response()
}
