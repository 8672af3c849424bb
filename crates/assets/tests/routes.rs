//! How the editor's files are served.

use axum::body::{Body, to_bytes};
use axum::http::{HeaderMap, Request, StatusCode};
use tower::ServiceExt;

const CLUSTER: &str = r#"{"cluster":"c","layout":"main","secret":"hush","nodes":[
    {"name":"a1","site":"a","role":"server","address":"10.0.0.1:7000","dir":"/data","command":["loft"]}]}"#;

async fn get(path: &str, headers: &[(&str, &str)]) -> (StatusCode, HeaderMap, String) {
    let request =
        headers.iter().fold(Request::get(path), |request, (name, value)| request.header(*name, *value));
    let router = loft_assets::router::<()>(&serde_json::from_str(CLUSTER).unwrap());
    let (head, body) = router.oneshot(request.body(Body::empty()).unwrap()).await.unwrap().into_parts();
    (head.status, head.headers, String::from_utf8_lossy(&to_bytes(body, usize::MAX).await.unwrap()).into())
}

#[tokio::test]
async fn the_page_is_public_and_is_sent_again_only_if_it_has_changed() {
    assert_eq!(get("/", &[]).await.1["location"], "./layouts/main/?layouts");
    let (status, headers, _) = get("/layouts/main/", &[]).await;
    assert_eq!(status, StatusCode::OK);
    assert!(headers["content-security-policy"].to_str().unwrap().starts_with("default-src 'none'"));
    let known = [("if-none-match", headers["etag"].to_str().unwrap())];
    assert_eq!(get("/layouts/main/", &known).await.0, StatusCode::NOT_MODIFIED);
    assert_eq!(get("/layouts/other/", &[]).await.0, StatusCode::NOT_FOUND);
}
