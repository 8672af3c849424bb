//! Which layout a read is of.

use axum::Router;
use loft_authoring::Authoring;
use loft_layout::{Layout, Writer};
use loft_wire::ToCopy;

use crate::server::{SECRET, Scripted};

/// Edits go on arriving during a sync, and settlement may find that they never gave the value that they show at first.
#[tokio::test]
async fn a_read_that_syncs_shows_no_value_that_is_not_settled() {
    let server = Scripted::default();
    for edit in [
        r#"{"op":"create","shape":"A","kind":"box","label":"settled"}"#,
        r#"{"op":"set","values":{"A.label":"passing"}}"#,
    ] {
        let (script, request) = (&mut *server.script(), loft_formats::parse_edit(edit).unwrap());
        script.trailing = Some(script.layout.clone());
        script.layout.author(Writer::from_random(1), 1, &request).unwrap();
    }
    let read = async |path: &str| {
        server.script().lines = [ToCopy::CaughtUp].into();
        let response = server.routes(Router::new()).ask(SECRET, &format!("GET {path}"), "").await;
        axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap()
    };
    for path in ["shapes/A?", "shapes?", "shapes?where=x=0&", "values?attr=A.label&", "export?"] {
        for (sync, label) in [(true, "settled"), (false, "passing")] {
            let answer = read(&format!("{path}sync={sync}")).await;
            assert!(str::from_utf8(&answer).unwrap().contains(label), "{path}sync={sync} gives {answer:?}");
        }
    }
    assert_ne!(read("digest?sync=true").await, read("digest").await);
    let snapshot = Layout::load(&read("snapshot").await).unwrap();
    assert_eq!(Some(snapshot.digest()), server.script().trailing.as_ref().map(Layout::digest));
}

#[tokio::test]
async fn a_parts_file_needs_a_check_of_the_whole_layout_unless_the_live_one_gives_the_same() {
    let server = Scripted::default();
    for edit in [
        r#"{"op":"create","shape":"A","kind":"box","label":"settled"}"#,
        r#"{"op":"create","shape":"B","kind":"box","label":"settled"}"#,
        r#"{"op":"set","values":{"A.label":"passing"}}"#,
    ] {
        let (script, request) = (&mut *server.script(), loft_formats::parse_edit(edit).unwrap());
        script.trailing = Some(script.layout.clone());
        script.layout.author(Writer::from_random(1), 1, &request).unwrap();
    }
    for (query, checks) in [("format=csv&where=id=B", 0), ("where=id=B", 0), ("where=id=A", 1), ("", 1)] {
        server.script().lines = [ToCopy::CaughtUp].into();
        let response = server.routes(Router::new()).ask(SECRET, &format!("GET export?{query}"), "").await;
        let file = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
        assert!(str::from_utf8(&file).is_ok_and(|it| it.contains("settled") && !it.contains("passing")));
        assert_eq!(std::mem::take(&mut server.script().vouchings), checks, "{query}");
    }
}

/// One pipe's search can take in the whole layout, as when all is frozen together.
#[tokio::test]
async fn a_parts_problems_and_papers_are_worked_out_on_no_lane() {
    let server = Scripted::default();
    let pipe = |n| format!(r#"{{"op":"create","shape":"P{n}","kind":"pipe","x2":900,"y2":{n},"bore":50}}"#);
    let batch = format!(r#"{{"op":"batch","edits":[{}]}}"#, Vec::from_iter((0..500).map(pipe)).join(","));
    server
        .script()
        .layout
        .author(Writer::from_random(1), 1, &loft_formats::parse_edit(&batch).unwrap())
        .unwrap();
    let allocations = async |path: &str| {
        server.script().lines = [ToCopy::CaughtUp].into();
        let response = server.routes(Router::new()).ask(SECRET, &format!("GET {path}"), "").await;
        assert!(response.status().is_success());
        std::mem::take(&mut server.script().allocations_on_lanes)
    };
    let cloning = allocations("problems").await;
    for path in ["problems?where=id=P7", "problems?where=id=P7&sync=true", "export?format=svg&where=id=P7"] {
        let made = allocations(path).await;
        assert!(made <= 2 * cloning + 50, "{path} makes {made}, and a clone {cloning}");
    }
}
