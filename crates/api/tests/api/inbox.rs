//! Paging through an inbox.

use std::collections::BTreeMap;

use axum::Router;
use loft_layout::{Closing, Field, Handle, Id, Key, Priority, Value, Writer};
use loft_record::Terms;
use loft_settlement::lost::{Entry, Row, Shape, Work};
use loft_wire::{Author, ToCopy};

use crate::server::{SECRET, Script, Scripted};

fn write(nth: u64) -> Priority {
    Priority::new(nth, Author::SECRET.writer(1), 0)
}

fn settle(server: &Scripted, rows: Vec<Row>, until_us: u64) {
    let Script { layout, settled, .. } = &mut *server.script();
    let terms = Terms { forgotten_us: 0, budget_bytes: u64::MAX, changes_bytes: 0, run_bytes: u64::MAX };
    settled.write(rows, layout, until_us - 1_000..until_us, terms, &mut BTreeMap::new()).unwrap();
}

#[tokio::test]
async fn a_later_page_reads_only_what_is_new_and_goes_by_that() {
    let server = Scripted::default();
    let routes = server.routes(Router::new());
    let lost = |nth| {
        let shape = Shape { handle: Handle::first(Id::new(nth, 1, 0)), name: format!("S{nth}") };
        let work = Work::Write { shape, field: Field::X, value: Value::Number(1) };
        Row::Lost(Entry { id: write(nth), work, winner: None, sure: true }.into())
    };
    settle(&server, (1..=100).map(lost).collect(), 1_000);
    let page = async |query: &str| {
        server.script().lines.push_back(ToCopy::CaughtUp);
        let body = routes.ask(SECRET, &format!("GET inbox?limit=2{query}"), "").await.into_body();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        (
            serde_json::from_slice::<serde_json::Value>(&body).unwrap(),
            std::mem::take(&mut server.script().inbox_bytes),
        )
    };
    let (first, first_bytes) = page("").await;
    let by = Writer::from_random(Author::SECRET.writer(1));
    settle(
        &server,
        vec![Row::Closed { key: Key::Work(write(4)), closing: Closing::DismissedByLoser, by }],
        2_000,
    );
    let (second, second_bytes) = page(&format!("&from={}", first["next"].as_str().unwrap())).await;
    assert_eq!([0, 1].map(|nth| &second["entries"][nth]["shape"]), ["S3", "S5"]);
    assert!(second_bytes < first_bytes / 20, "{second_bytes} after {first_bytes}");
}
