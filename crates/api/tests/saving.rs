//! What the API makes of a server's words about a draft.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use axum::response::IntoResponse;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use loft_api::{Draft, Host, Link, Live, Moment, Problem, Visit};
use loft_layout::{Edit, Layout, Ruling, Writer};
use loft_wire::{Author, FeedItem, Last, Position, StreamId, ToCopy, ToServer, Vector, print};

/// A server that says its lines, and then closes the connection.
#[derive(Clone, Default)]
struct Scripted(Arc<Mutex<Script>>);

#[derive(Default)]
struct Script {
    layout: Layout,
    lines: VecDeque<ToCopy>,
    sent: Vec<Edit>,
}

impl Host for Scripted {
    fn visit(&self, visit: Visit) {
        visit(Ok((&mut self.0.lock().unwrap().layout, Moment { visible: Vector::default(), time_us: 1 })));
    }

    fn connect(&self, _: Option<Writer>, _: Vector) -> BoxFuture<'_, Result<Box<dyn Link>, Problem>> {
        Box::pin(async { Ok(Box::new(self.clone()) as Box<dyn Link>) })
    }
}

impl Link for Scripted {
    fn send(&mut self, message: ToServer) {
        let ToServer::Edits(edits) = message else { panic!("{message:?}") };
        self.0.lock().unwrap().sent.push(Edit::decode(&edits[0]).unwrap());
    }

    fn next(&mut self) -> BoxFuture<'_, Option<ToCopy>> {
        Box::pin(async { self.0.lock().unwrap().lines.pop_front() })
    }
}

impl Scripted {
    /// The status that saving the draft ends with.
    async fn answer(&self, draft: &Draft, lines: impl Into<VecDeque<ToCopy>>) -> u16 {
        self.0.lock().unwrap().lines = lines.into();
        Live::new(self.clone()).save(draft).await.into_response().status().as_u16()
    }

    /// A draft, and the edit in it.
    async fn draft(&self, live: &Live, edit: &str) -> (Draft, Edit) {
        let draft = live.draft(Author(1), loft_formats::parse_edit(edit).unwrap()).await.unwrap();
        assert_eq!(self.answer(&draft, [ToCopy::CaughtUp]).await, 503);
        (draft, self.0.lock().unwrap().sent.pop().unwrap())
    }
}

fn reached(edit: &Edit) -> ToCopy {
    ToCopy::Reached { writer: edit.writer.get(), last: Last::of(edit.seq, edit.time, &edit.encode()) }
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
    server.0.lock().unwrap().layout.apply(&first);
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
async fn a_definition_has_no_verdict_until_it_has_arrived_and_been_judged() {
    let (server, _, draft, second) = second_draft().await;
    let (live, layout) = (Live::new(server.clone()), || server.0.lock().unwrap());
    assert!(live.verdicts(&draft).now_or_never().is_none());
    layout().layout.apply(&second);
    assert!(live.verdicts(&draft).now_or_never().is_none());
    let verdicts = layout().layout.judge(&[]).unwrap();
    layout().layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    assert_eq!(live.verdicts(&draft).await.unwrap()[0].rejection, None);
}
