//! Times the record with the volumes in memory: 400 people who each lose ten values a day for 400 days, and dismiss them.

use std::collections::BTreeMap;
use std::time::Instant;

use loft_layout::{Field, Handle, Id, Layout, Priority, Value, WrittenBy};
use loft_record::{RETENTION_DAYS, Record, Terms};
use loft_settlement::lost::{Closing, Entry, Key, Row, Shape, Work};
use loft_wire::{Author, Reading, Whose};

const PEOPLE: u64 = 400;
const ROUNDS: u64 = 10 * RETENTION_DAYS;

fn main() -> Result<(), loft_record::Error> {
    let (mut record, mut library, layout) = (Record::default(), BTreeMap::new(), Layout::new());
    let terms = Terms { forgotten_us: 0, budget_bytes: u64::MAX, changes_bytes: 0, run_bytes: 4 << 20 };
    let started = Instant::now();
    for round in 0..ROUNDS {
        let time_us = |person: u64| 1_800_000_000_000_000 + (round * PEOPLE + person) * 21_600_007;
        let op = |person: u64| {
            Priority::new(time_us(person), Author(person as u16 + 1).writer(round / 10 * 7_919), 0)
        };
        let mut rows = Vec::new();
        for person in 0..PEOPLE {
            let (id, winner, number) = (op(person), op((person + 1) % PEOPLE), time_us(person) % 250_000);
            let shape =
                Shape { handle: Handle::first(Id::new(1, 1, 8 * number as u32)), name: format!("V{number}") };
            let work = Work::Write { shape, field: Field::X, value: Value::Number(number as i64 * 997) };
            rows.push(Row::Lost(Entry { id, work, winner: Some(winner), sure: true }.into()));
            let closings = [(Closing::DismissedByLoser, id), (Closing::DismissedByWinner, winner)];
            rows.extend(closings.map(|(closing, by)| Row::Closed {
                key: Key::Work(id),
                closing,
                by: by.writer(),
            }));
        }
        record.write(rows, &layout, time_us(0)..time_us(PEOPLE), terms, &mut library)?;
    }
    let (count, size_mb) = (record.volumes().count(), record.volume_sizes().sum::<u64>() / 1_000_000);
    println!(
        "writing {} entries: {:.1?}, into {count} volumes of {size_mb} MB",
        ROUNDS * PEOPLE,
        started.elapsed()
    );
    let (inboxes, whose) = (record.inboxes(0), Whose::User(Author(7)));
    for (what, after) in [("one user's whole inbox", None), ("what is new in it", Some(inboxes.end(0)))] {
        let reading = Reading {
            ticket: 0,
            whose: whose.clone(),
            definers: Vec::new(),
            after,
            least: Default::default(),
        };
        let started = Instant::now();
        inboxes.page(0, &reading, 512 << 10, &mut library)?;
        println!("reading {what}: {:.1?}", started.elapsed());
    }
    Ok(())
}
