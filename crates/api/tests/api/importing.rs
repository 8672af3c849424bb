//! An import that is repeated, at a server that cannot see what became of the first try.

use axum::Router;
use loft_authoring::Authoring;
use loft_layout::{Ruling, Writer};
use loft_wire::ToCopy;

use crate::server::{SECRET, Scripted, outcome};

const FILE: &str = r#"{"shape":"V1","kind":"valve"}"#;
const DRAWING: &str = r#"<mxGraphModel><root>
    <mxCell id="V" vertex="1"><mxGeometry width="100" height="60"/></mxCell></root></mxGraphModel>"#;

async fn import(server: &Scripted, saves: bool, query: &str, file: &'static str) -> String {
    {
        let mut script = server.script();
        (script.saves, script.lines) = (saves, [ToCopy::CaughtUp].into());
        script.time_us += 1_000;
    }
    outcome(server.routes(Router::new()).ask(SECRET, &format!("POST import?{query}"), file).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_try_sends_the_very_edit_of_the_first() {
    let first = Scripted::default();
    let second = first.peer();
    second.script().time_us = 77;
    assert_eq!(import(&first, false, "", FILE).await, "503 unavailable");
    assert_eq!(import(&second, true, "", FILE).await, "200 imported");
    assert_eq!(answer(&second, "", FILE).await["report"]["shapes"], 0);
    assert_eq!(first.script().sent, second.script().sent);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_try_that_would_differ_sends_nothing() {
    let first = Scripted::default();
    let second = first.peer();
    assert_eq!(import(&first, false, "", DRAWING).await, "503 unavailable");
    assert_eq!(import(&second, true, "", r#"{"shape":"V","kind":"box"}"#).await, "200 imported");
    assert_eq!(import(&second, true, "timeout_ms=2000", DRAWING).await, "504 timeout");
    assert_eq!(second.script().sent.len(), 1);
    assert_eq!(import(&second, true, "name=regardless", DRAWING).await, "200 imported");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drawing_is_added_again_once_for_each_request() {
    let server = Scripted::default();
    for query in ["", "again=true&at=0,500"] {
        assert_eq!(import(&server, true, query, DRAWING).await, "200 imported");
    }
    assert_eq!(import(&server, false, "again=true", DRAWING).await, "503 unavailable");
    let saved_after_all = server.script().sent.pop().unwrap();
    server.script().layout.apply(&saved_after_all);
    assert_eq!(import(&server, true, "again=true", DRAWING).await, "409 duplicate");
    assert_eq!(server.script().layout.shapes().count(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_file_with_an_error_value_is_handed_back_as_an_edit() {
    let with_error = r#"{"shape":"V1","kind":"valve","x":null}"#;
    assert_eq!(import(&Scripted::default(), true, "return_up_to=9", with_error).await, "200 planned");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_try_that_sent_nothing_holds_up_no_other() {
    let first = Scripted::default();
    let second = first.peer();
    let unsent = first.routes(Router::new()).ask(SECRET, "POST import", DRAWING).await;
    assert_eq!(outcome(unsent).await, "503 unavailable");
    assert_eq!(import(&second, true, "", r#"{"shape":"V","kind":"box"}"#).await, "200 imported");
    assert_eq!(import(&second, true, "timeout_ms=60000", DRAWING).await, "200 imported");
    assert!(first.script().sent.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_displaces_a_write_is_made_again_exactly() {
    let server = Scripted::default();
    for edit in [
        r#"{"op":"create","shape":"A","kind":"box"}"#,
        r#"{"op":"create","shape":"B","kind":"box"}"#,
        r#"{"op":"set","values":{"B.x":900}}"#,
    ] {
        let request = loft_formats::parse_edit(edit).unwrap();
        server.script().layout.author(Writer::from_random(5), 1, &request).unwrap();
    }
    for _ in 0..2 {
        let file = r#"{"constraint":"gap","eq":"B.x = A.x + 50"}"#;
        assert_eq!(import(&server, false, "", file).await, "503 unavailable");
    }
    let sent = &server.script().sent;
    assert!(sent[0].named().next().is_some());
    assert_eq!(sent[0], sent[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_try_that_died_with_its_server_holds_up_no_other() {
    let first = Scripted::default();
    let second = first.peer();
    assert_eq!(import(&first, false, "", DRAWING).await, "503 unavailable");
    assert_eq!(import(&second, true, "", r#"{"shape":"V","kind":"box"}"#).await, "200 imported");
    first.lose_power();
    assert_eq!(import(&second, true, "timeout_ms=60000", DRAWING).await, "200 imported");
    assert_eq!(second.script().layout.shapes().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drawing_is_added_again_once_for_each_key() {
    let server = Scripted::default();
    for query in ["again=true&key=1", "again=true&key=2"] {
        assert_eq!(import(&server, true, query, DRAWING).await, "200 imported");
        assert_eq!(import(&server, true, query, DRAWING).await, "409 duplicate");
    }
    assert_eq!(server.script().layout.shapes().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_with_a_key_undoes_nothing_that_a_colleague_did_since() {
    let relabel = r#"{"op":"set","values":{"V1.label":"theirs"}}"#;
    let list = ("key=1&name=list.csv", "id,label\nV1,listed\n", relabel);
    for (query, file, edit) in [list, ("key=1", FILE, r#"{"op":"delete","shape":"V1"}"#)] {
        let server = Scripted::default();
        if file != FILE {
            assert_eq!(import(&server, true, "", FILE).await, "200 imported");
        }
        assert_eq!(import(&server, true, query, file).await, "200 imported");
        let request = loft_formats::parse_edit(edit).unwrap();
        server.script().layout.author(Writer::from_random(5), 1, &request).unwrap();
        let before = server.script().sent.len();
        assert_eq!(import(&server, true, query, file).await, "409 duplicate");
        assert_eq!(server.script().sent.len(), before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_not_added_beside_what_is_left_of_its_first_try() {
    let (source, server) = (Scripted::default(), Scripted::default());
    let pumps = "{\"shape\":\"P1\",\"kind\":\"pump\"}\n{\"shape\":\"P2\",\"kind\":\"pump\"}";
    assert_eq!(import(&source, true, "", pumps).await, "200 imported");
    let export = source.routes(Router::new()).ask(SECRET, "GET export?format=drawio&sync=false", "").await;
    let export = axum::body::to_bytes(export.into_body(), usize::MAX).await.unwrap();
    let export = String::from_utf8(export.into()).unwrap().leak();
    assert_eq!(import(&server, true, "", export).await, "200 imported");
    for shape in ["P1", "P2"] {
        let delete = loft_layout::Request::Delete { shape: shape.into() };
        server.script().layout.author(Writer::from_random(5), 1, &delete).unwrap();
        assert_eq!(import(&server, true, "", export).await, "409 duplicate");
    }
    assert_eq!(import(&server, true, "key=1", export).await, "200 imported");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_without_a_key_adds_nothing_after_its_answer_was_lost() {
    let server = Scripted::default();
    for answer in ["200 imported", "409 duplicate"] {
        assert_eq!(import(&server, true, "again=true", DRAWING).await, answer);
    }
    assert_eq!(server.script().layout.shapes().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_without_a_key_brings_back_nothing() {
    let server = Scripted::default();
    assert_eq!(import(&server, true, "", FILE).await, "200 imported");
    colleague(&server, r#"{"op":"delete","shape":"V1"}"#);
    assert_eq!(import(&server, true, "", FILE).await, "409 duplicate");
    assert_eq!(server.script().layout.shapes().count(), 0, "the deleted shape is back");
    assert_eq!(import(&server, true, "key=1", FILE).await, "200 imported");
}

const LIST: &str = "id,label\nV1,listed\n";
const RELABEL: &str = r#"{"op":"set","values":{"V1.label":"theirs"}}"#;

fn colleague(server: &Scripted, edit: &str) {
    let (request, mut script) = (loft_formats::parse_edit(edit).unwrap(), server.script());
    let time_us = script.time_us + 1;
    script.layout.author(Writer::from_random(5), time_us, &request).unwrap();
}

async fn answer(server: &Scripted, query: &str, file: &'static str) -> serde_json::Value {
    let answer = server.routes(Router::new()).ask(SECRET, &format!("POST import?{query}"), file).await;
    serde_json::from_slice(&axum::body::to_bytes(answer.into_body(), usize::MAX).await.unwrap()).unwrap()
}

async fn expect_preview(server: &Scripted) -> String {
    format!("expect={}", answer(server, "preview=true", LIST).await["fingerprint"].as_str().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_list_replaces_no_later_value_whether_or_not_it_first_changed_anything() {
    for (query, label) in [("", "old"), ("", "listed"), ("key=1", "old"), ("key=1", "listed")] {
        let server = Scripted::default();
        colleague(&server, &format!(r#"{{"op":"create","shape":"V1","kind":"valve","label":"{label}"}}"#));
        for _ in 0..2 {
            assert_eq!(import(&server, true, query, LIST).await, "200 imported");
        }
        colleague(&server, RELABEL);
        let before = server.script().sent.len();
        assert_eq!(import(&server, true, query, LIST).await, "409 duplicate", "{query} {label}");
        assert_eq!(server.script().sent.len(), before);
        assert_eq!(import(&server, true, "key=2", LIST).await, "200 imported");
        assert_eq!(server.script().sent.len(), before + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_is_previewed_again_is_imported_again() {
    let server = Scripted::default();
    assert_eq!(import(&server, true, "", FILE).await, "200 imported");
    for _ in 0..2 {
        assert_eq!(import(&server, true, &expect_preview(&server).await, LIST).await, "200 imported");
        colleague(&server, RELABEL);
    }
    assert_eq!(server.script().sent.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_is_imported_again_after_a_preview_that_shows_the_same_changes() {
    let server = Scripted::default();
    assert_eq!(import(&server, true, "", FILE).await, "200 imported");
    for _ in 0..2 {
        colleague(&server, RELABEL);
        assert_eq!(import(&server, true, &expect_preview(&server).await, LIST).await, "200 imported");
    }
    assert_eq!(server.script().sent.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_import_leaves_only_the_values_that_have_changed_since_its_preview() {
    let (server, list) = (Scripted::default(), "id,label,part\nV1,listed,K-1\n");
    colleague(&server, r#"{"op":"create","shape":"V1","kind":"valve"}"#);
    let routes = server.routes(Router::new());
    let ask = async |query: &str| -> serde_json::Value {
        let body = routes.ask(SECRET, &format!("POST import?{query}"), list).await.into_body();
        serde_json::from_slice(&axum::body::to_bytes(body, usize::MAX).await.unwrap()).unwrap()
    };
    let expect = format!("expect={}", ask("preview=true").await["fingerprint"].as_str().unwrap());
    let partial = format!("{expect}&partial=true");
    colleague(&server, RELABEL);
    assert_eq!(ask(&expect).await["reason"], "changed");
    assert_eq!(answer(&server, &partial, list).await["reason"], "changed", "this node had no preview");
    {
        let mut script = server.script();
        (script.saves, script.lines) = (true, [ToCopy::CaughtUp].into());
    }
    let report = &ask(&partial).await["report"];
    assert_eq!([&report["updated"], &report["clashed"]], [1, 1]);
    let shown = ["V1.label", "V1.part"].map(|name| server.script().layout.get(name));
    assert_eq!(shown, ["theirs", "K-1"].map(|text| Some(loft_layout::Value::Text(text.into()))));
}

fn page(name: &str) -> String {
    format!(r#"<diagram name="{name}">{}</diagram>"#, DRAWING.replace(r#""V""#, &format!(r#""{name}""#)))
}

fn delete(server: &Scripted, shape: &str) {
    colleague(server, &format!(r#"{{"op":"delete","shape":"{shape}"}}"#));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_page_that_has_been_deleted_is_imported_again_with_a_new_key() {
    let (server, file) = (Scripted::default(), format!("<mxfile>{}{}</mxfile>", page("A"), page("B")).leak());
    for (query, shape) in [("", "A"), ("key=1", "B"), ("key=2", "A")] {
        assert_eq!(import(&server, true, query, file).await, "200 imported");
        assert_eq!(server.script().layout.shapes().count(), 2);
        delete(&server, shape);
        assert_eq!(import(&server, true, query, file).await, "409 duplicate");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_adds_no_page_of_an_export_beside_what_is_left_of_it() {
    let (source, server) = (Scripted::default(), Scripted::default());
    let pumps = "{\"shape\":\"P1\",\"kind\":\"pump\"}\n{\"shape\":\"P2\",\"kind\":\"pump\"}";
    assert_eq!(import(&source, true, "", pumps).await, "200 imported");
    let export = source.routes(Router::new()).ask(SECRET, "GET export?format=drawio&sync=false", "").await;
    let export = axum::body::to_bytes(export.into_body(), usize::MAX).await.unwrap();
    let export = String::from_utf8(export.into()).unwrap();
    let with_more = export.replace("</mxfile>", &(page("A") + "</mxfile>"));
    for (server, file) in [(source, &*export.leak()), (server, with_more.leak())] {
        assert_eq!(import(&server, true, "", file).await, "200 imported");
        delete(&server, "P1");
        assert_eq!(import(&server, true, "", file).await, "409 duplicate");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_is_known_before_its_preview_is_compared() {
    for key in ["", "key=1&"] {
        let server = Scripted::default();
        assert_eq!(import(&server, true, "", FILE).await, "200 imported");
        let query = format!("{key}{}", expect_preview(&server).await);
        assert_eq!(import(&server, true, &query, LIST).await, "200 imported");
        assert_eq!(import(&server, true, &query, LIST).await, "409 duplicate");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_with_a_key_is_not_handed_what_is_left_to_change() {
    let (server, list) = (Scripted::default(), "id,label,part\nV1,listed,K-1\n");
    assert_eq!(import(&server, true, "", FILE).await, "200 imported");
    assert_eq!(import(&server, true, "key=1&return_up_to=1", list).await, "200 imported");
    colleague(&server, RELABEL);
    assert_eq!(import(&server, true, "key=1&return_up_to=1", list).await, "409 duplicate");
    for _ in 0..2 {
        assert_eq!(import(&server, true, "key=2&return_up_to=1", list).await, "200 planned");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_says_whether_the_import_has_been_carried_out() {
    let server = Scripted::default();
    colleague(&server, r#"{"op":"create","shape":"V1","kind":"box"}"#);
    let clash = answer(&server, "", FILE).await;
    assert!(clash["reason"] == "duplicate" && clash["imported"].is_null(), "{clash}");
    colleague(&server, r#"{"op":"delete","shape":"V1"}"#);
    let check = r#"{"check":"k","rule":"V1.x >= 0"}"#;
    for file in [FILE, check, LIST] {
        assert_eq!(import(&server, true, "", file).await, "200 imported");
    }
    colleague(&server, r#"{"op":"delete","shape":"V1"}"#);
    for file in [FILE, check, LIST] {
        assert_eq!(answer(&server, "", file).await["imported"], true);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_repeat_of_a_layout_file_succeeds_just_while_the_layout_matches_it() {
    let file = "{\"shape\":\"V1\",\"kind\":\"valve\",\"x\":5}\n{\"check\":\"k\",\"rule\":\"V1.x>=0\"}";
    for edit in [r#"{"op":"set","values":{"V1.x":6}}"#, r#"{"op":"remove","check":"k"}"#] {
        let server = Scripted::default();
        for _ in 0..2 {
            assert_eq!(import(&server, true, "", file).await, "200 imported");
        }
        assert_eq!(server.script().sent.len(), 1);
        colleague(&server, edit);
        assert_eq!(import(&server, true, "", file).await, "409 duplicate");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_editor_is_told_that_a_file_which_no_longer_fits_has_been_imported() {
    let server = Scripted::default();
    let file = r#"{"shape":"A","kind":"box"}
{"shape":"B","kind":"box"}"#;
    assert_eq!(import(&server, true, "return_up_to=1", file).await, "200 imported");
    colleague(&server, r#"{"op":"delete","shape":"B"}"#);
    assert_eq!(answer(&server, "return_up_to=1", file).await["imported"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_editors_imports_need_no_arbiter() {
    let server = Scripted::default();
    assert_eq!(import(&server, true, "", FILE).await, "200 imported");
    server.script().has_late_arbiter = true;
    let expect = expect_preview(&server).await;
    for (query, file, answer) in [
        ("", DRAWING, "200 planned"),
        ("key=1", DRAWING, "200 planned"),
        ("again=true&key=1", DRAWING, "200 planned"),
        ("key=1", FILE, "409 duplicate"),
        (&expect, LIST, "200 planned"),
        ("expect=0", LIST, "409 changed"),
    ] {
        assert_eq!(import(&server, true, &format!("return_up_to=99&{query}"), file).await, answer);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_waits_for_verdicts_holds_up_no_other() {
    let (server, other) = (Scripted::default(), Scripted::default());
    let tied = "{\"shape\":\"A\",\"kind\":\"box\"}\n{\"constraint\":\"c\",\"eq\":\"A.y = A.x\"}";
    let meanwhile = async {
        while server.script().sent.is_empty() {
            tokio::task::yield_now().await;
        }
        import(&other, true, "timeout_ms=30000", FILE).await
    };
    tokio::select! {
        answer = import(&server, true, "timeout_ms=60000", tied) => panic!("nobody has judged it: {answer}"),
        answer = meanwhile => assert_eq!(answer, "200 imported"),
    }
}

/// Saves a first try whose caller does not wait for the answer, beside a colleague's edit that has not seen it.
async fn unjudged_beside(server: &Scripted, file: &'static str, edit: &str) {
    let mut theirs = server.script().layout.clone();
    let saving = async {
        while server.script().sent.is_empty() {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        answer = import(server, true, "timeout_ms=60000", file) => panic!("nobody has judged it: {answer}"),
        () = saving => {}
    }
    let request = loft_formats::parse_edit(edit).unwrap();
    let edit = theirs.author(Writer::from_random(6), 0, &request).unwrap().edit;
    server.script().layout.apply(&edit);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_names_the_constraints_of_the_first_try_that_were_rejected() {
    let server = Scripted::default();
    colleague(&server, r#"{"op":"create","shape":"A","kind":"box"}"#);
    let file = "{\"shape\":\"B\",\"kind\":\"box\"}\n{\"constraint\":\"level\",\"eq\":\"B.y = A.y\"}";
    unjudged_beside(&server, file, r#"{"op":"delete","shape":"A"}"#).await;
    server.judge();
    let repeat = answer(&server, "", file).await;
    assert_eq!(repeat["imported"], true);
    assert!(repeat["rejected"][0].as_str().is_some_and(|it| it.contains("level")), "{repeat}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_is_not_called_imported_until_the_first_try_is_judged() {
    let (server, edge) = (Scripted::default(), r#"<mxCell id="P" edge="1" source="V" target="W"/>"#);
    let other = r#"<mxCell id="W" vertex="1"><mxGeometry x="300" width="100" height="60"/></mxCell>"#;
    let file = DRAWING.replace("</root>", &format!("{other}{edge}</root>")).leak();
    unjudged_beside(&server, file, r#"{"op":"create","shape":"Z","kind":"box"}"#).await;
    assert_eq!(import(&server, true, "timeout_ms=2000", file).await, "504 timeout");
    server.judge();
    let repeat = answer(&server, "", file).await;
    assert!(repeat["event"] == "imported" && repeat["rejected"] == serde_json::json!([]), "{repeat}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_has_the_first_trys_rejections_from_the_record_or_says_that_they_may_be_forgotten() {
    let server = Scripted::default();
    colleague(&server, r#"{"op":"create","shape":"A","kind":"box"}"#);
    let sound = "{\"shape\":\"C\",\"kind\":\"box\"}\n{\"constraint\":\"own\",\"eq\":\"C.y = C.x\"}";
    unjudged_beside(&server, sound, r#"{"op":"create","shape":"Z","kind":"box"}"#).await;
    server.script().sent.clear();
    let file = "{\"shape\":\"B\",\"kind\":\"box\"}\n{\"constraint\":\"level\",\"eq\":\"B.y = A.y\"}";
    unjudged_beside(&server, file, r#"{"op":"delete","shape":"A"}"#).await;
    server.judge();
    let forgets_before_us = server.script().layout.stale_rejections(u64::MAX);
    server.script().layout.apply_ruling(&Ruling { forgets_before_us, ..Ruling::default() });
    let rejected = async || {
        server.script().lines = [ToCopy::CaughtUp].into();
        answer(&server, "", file).await["rejected"].take()
    };
    assert_eq!(
        rejected().await,
        serde_json::json!(["level names a shape that was deleted at the same time"])
    );
    server.script().settled.skip_to(u64::MAX);
    let said =
        "1 of its constraints: each was rejected or has been removed; it is older than the servers' record";
    assert_eq!(rejected().await, serde_json::json!([said]));
    assert_eq!(answer(&server, "", sound).await["rejected"], serde_json::json!([]));
}
