//! What the API makes of a server's words about a draft.

use std::collections::VecDeque;

use axum::response::IntoResponse;
use futures_util::FutureExt;
use loft_api::{Draft, Live};
use loft_authoring::Authoring;
use loft_layout::{Edit, Reason, Writer};
use loft_piping::LayoutPiping;
use loft_wire::{Author, FeedItem, Position, StreamId, ToCopy, print};

use crate::server::{Scripted, reached};

impl Scripted {
    /// The status that saving the draft ends with.
    async fn answer(&self, draft: &Draft, lines: impl Into<VecDeque<ToCopy>>) -> u16 {
        self.script().lines = lines.into();
        Live::new(self.clone()).save(draft).await.into_response().status().as_u16()
    }

    /// A draft, and the edit in it.
    async fn draft(&self, live: &Live, edit: &str) -> (Draft, Edit) {
        let draft = live.draft(Author(1), loft_formats::parse_edit(edit).unwrap()).await.unwrap();
        assert_eq!(self.answer(&draft, [ToCopy::CaughtUp]).await, 503);
        (draft, self.script().sent.pop().unwrap())
    }
}

/// Each way in which a server tells that an edit is saved.
fn tidings(edit: &Edit) -> [ToCopy; 3] {
    let (stream, bytes) = (StreamId { server: 0, run: 1 }, edit.encode());
    [
        reached(edit),
        ToCopy::Saved { at: Position { stream, seq: 1 }, prints: vec![print(&bytes)] },
        ToCopy::Feed(vec![FeedItem::Batch { stream, seq: 1, edits: vec![bytes.into()] }]),
    ]
}

/// A server with one saved edit, and the same writer's next draft.
async fn second_draft() -> (Scripted, Edit, Draft, Edit) {
    let server = Scripted::default();
    let live = Live::new(server.clone());
    let (_, first) = server.draft(&live, r#"{"op":"create","shape":"A","kind":"box"}"#).await;
    server.script().layout.apply(&first);
    let (draft, second) = server.draft(&live, r#"{"op":"define","constraint":"c","eq":"A.x = 5"}"#).await;
    assert_eq!((second.writer, second.seq), (first.writer, 2));
    (server, first, draft, second)
}

#[tokio::test]
async fn word_of_the_writers_earlier_edit_does_not_save_a_draft() {
    let (server, first, draft, second) = second_draft().await;
    for (earlier, own) in tidings(&first).into_iter().zip(tidings(&second)) {
        assert_eq!(server.answer(&draft, [earlier.clone(), ToCopy::CaughtUp]).await, 503, "{earlier:?}");
        assert_eq!(server.answer(&draft, [ToCopy::CaughtUp, earlier.clone()]).await, 503, "{earlier:?}");
        assert_eq!(server.answer(&draft, [earlier, ToCopy::CaughtUp, own]).await, 200);
    }
}

#[tokio::test]
async fn another_edit_with_its_number_does_not_save_a_draft() {
    let (server, _, draft, second) = second_draft().await;
    let welcome = ToCopy::Welcome { time_us: 1, last_seqs: vec![2] };
    let other = Edit { ops: Vec::new(), ..second.clone() };
    assert_eq!(server.answer(&draft, [welcome.clone(), ToCopy::CaughtUp, reached(&other)]).await, 409);
    let next = Edit { seq: 3, time: second.time + 1, ..other };
    assert_eq!(server.answer(&draft, [welcome, ToCopy::CaughtUp, reached(&next)]).await, 200);
}

#[tokio::test]
async fn a_draft_from_the_future_waits_for_a_minute_at_most() {
    let (server, _, draft, second) = second_draft().await;
    for (left_us, status) in [(59_000_000, 200), (61_000_000, 409)] {
        let early = ToCopy::Early { time_us: second.time, left_us, waited_us: 0 };
        assert_eq!(server.answer(&draft, [ToCopy::CaughtUp, early, reached(&second)]).await, status);
    }
}

#[tokio::test]
async fn a_definition_has_no_verdict_until_it_has_arrived_and_been_judged() {
    let (server, _, draft, second) = second_draft().await;
    let (live, layout) = (Live::new(server.clone()), || server.script());
    assert!(live.verdicts(&draft).now_or_never().is_none());
    layout().layout.apply(&second);
    assert!(live.verdicts(&draft).now_or_never().is_none());
    server.judge();
    assert_eq!(live.verdicts(&draft).await.unwrap()[0].rejection, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_end_that_a_deletion_opens_is_listed() {
    let server = Scripted::default();
    let live = Live::new(server.clone());
    for edit in [
        r#"{"op":"create","shape":"A","kind":"tank","w":100,"h":60}"#,
        r#"{"op":"create","shape":"P","kind":"pipe","x1":100,"x2":900,"bore":50,"end_open":"vent"}"#,
        r#"{"op":"define","constraint":"x","eq":"P.x1 = A.right"}"#,
        r#"{"op":"delete","shape":"A"}"#,
    ] {
        let (_, edit) = server.draft(&live, edit).await;
        server.script().layout.apply(&edit);
        server.script().layout.solve();
    }
    let problems = server.script().layout.problems();
    assert_eq!(Vec::from_iter(problems.iter().map(|it| &it.message)), ["P has an open end at 100, 0"]);
}

/// The second draft, rejected because a colleague has deleted its shape.
async fn rejected_draft() -> (Scripted, Live, Draft) {
    let server = Scripted::default();
    let live = Live::new(server.clone());
    let (_, first) = server.draft(&live, r#"{"op":"create","shape":"A","kind":"box"}"#).await;
    server.script().layout.apply(&first);
    let (draft, second) = server.draft(&live, r#"{"op":"define","constraint":"c","eq":"A.x = 5"}"#).await;
    let delete = loft_layout::Request::Delete { shape: "A".into() };
    server.script().layout.author(Writer::from_random(5), 1, &delete).unwrap();
    server.script().layout.apply(&second);
    server.judge();
    (server, live, draft)
}

const CREATE_B: &str = r#"{"op":"create","shape":"B","kind":"box"}"#;

#[tokio::test]
async fn a_rejection_outlasts_the_later_drafts_of_its_writer() {
    let (server, live, draft) = rejected_draft().await;
    let (_, third) = server.draft(&live, CREATE_B).await;
    assert_eq!(third.seq, 3);
    server.script().layout.apply(&third);
    assert_eq!(live.verdicts(&draft).await.unwrap()[0].rejection.as_ref().unwrap().reason, Reason::Missing);
}

/// The layout is then the same as if the definition had been accepted and removed.
#[tokio::test]
async fn and_a_modified_client_that_goes_on_under_its_writer() {
    let (server, live, draft) = rejected_draft().await;
    let writer = server.script().layout.last_edits().find(|it| it.1 == 2).unwrap().0;
    server.script().layout.author(writer, 9, &loft_formats::parse_edit(CREATE_B).unwrap()).unwrap();
    let reason = async || {
        server.script().lines = [ToCopy::CaughtUp].into();
        live.verdicts(&draft).await.unwrap().remove(0).rejection.map(|it| it.reason)
    };
    assert_eq!(reason().await, Some(Reason::Missing));
    server.script().settled = Default::default();
    server.script().settled.skip_to(u64::MAX);
    assert_eq!(reason().await, Some(Reason::Unknown), "a record that lacks it does not call it accepted");
}

#[tokio::test]
async fn one_that_was_accepted_and_removed_stays_accepted() {
    let (server, _, draft, second) = second_draft().await;
    server.script().layout.apply(&second);
    server.judge();
    for (writer, edit) in
        [(Writer::from_random(5), r#"{"op":"remove","constraint":"c"}"#), (second.writer, CREATE_B)]
    {
        server.script().layout.author(writer, 9, &loft_formats::parse_edit(edit).unwrap()).unwrap();
        server.script().lines = (writer == second.writer).then_some(ToCopy::CaughtUp).into_iter().collect();
        assert_eq!(Live::new(server.clone()).verdicts(&draft).await.unwrap()[0].rejection, None);
    }
}
