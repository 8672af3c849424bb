//! Times questions on a layout with a long past, in virtual time: `hours LAYOUT [SHAPE or QUERY]... < SCRIPT`.
//!
//! A client's consecutive writes of the same attributes count as one gesture, as a drag in the editor does.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, stdin};
use std::time::Duration;

use loft_activity::{Catalogue, Cursor, Past, Question};
use loft_authoring::Authoring;
use loft_formats::{Object, read_edit, read_layout};
use loft_layout::{Gesture, Layout, Request, Role, Ruling, Writer};
use loft_record::{Record, Terms};
use loft_settlement::{Retention, Trailing};
use rustix::time::{ClockId, clock_gettime};

const START_US: u64 = 1_800_000_000_000_000;
const CUT_US: u64 = 250_000;
const DRAG_PAUSE_US: u64 = 300_000;
const TERMS: Terms =
    Terms { forgotten_us: 0, budget_bytes: 1 << 30, changes_bytes: 1 << 30, run_bytes: 4 << 20 };
const RETENTION: Retention = Retention { total_bytes: 16 << 20, volume_bytes: 4 << 20 };

#[derive(Default)]
struct Yard {
    live: Layout,
    trailing: Trailing,
    record: Record,
    library: BTreeMap<String, Vec<u8>>,
    settling: Duration,
}

impl Yard {
    fn edit(&mut self, client: u64, time_us: u64, request: &Request) {
        if let Ok(authored) = self.live.author(Writer::from_random(client + 1), time_us, request) {
            self.trailing.add(authored.edit);
        }
    }

    fn cut(&mut self) {
        let ruling = Ruling { verdicts: self.live.judge(&[]).unwrap(), ..Ruling::default() };
        self.live.apply_ruling(&ruling);
        let (began, times_us) = (now(), self.trailing.bound()..self.live.latest_time());
        self.trailing.note(&ruling);
        let rows = self.trailing.cut(times_us.end, Some(RETENTION), &mut BTreeMap::new()).unwrap().rows;
        self.record.write(rows, self.trailing.layout(), times_us, TERMS, &mut self.library).unwrap();
        self.settling += now() - began;
    }

    /// Returns the cursor after each cut.
    fn play(&mut self, script: impl BufRead) -> Vec<Cursor> {
        let (mut drags, mut cursors) = (BTreeMap::<u64, (u32, Vec<String>, u64)>::new(), Vec::new());
        for line in script.lines().map(Result::unwrap) {
            let mut object = Object::parse(&line).unwrap();
            let time_us = START_US + object.take_thousandths("at").unwrap().unwrap() as u64;
            let client = object.take_u64("client").unwrap().unwrap();
            let Ok(request) = read_edit(object) else { continue };
            let written = match &request {
                Request::Set { values } => values.iter().map(|it| it.0.clone()).collect(),
                _ => vec![line],
            };
            let (number, dragged, last_us) = drags.entry(client).or_default();
            *number += u32::from(*dragged != written || time_us > *last_us + DRAG_PAUSE_US);
            (*dragged, *last_us) = (written, time_us);
            self.edit(client, time_us, &request.in_gesture(Gesture { number: *number, role: Role::Do }));
            if time_us > self.trailing.bound() + CUT_US {
                self.cut();
                cursors.push(Cursor::at_end(&self.record.changes()));
            }
        }
        cursors
    }
}

/// This thread's processor time.
fn now() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn timed(what: &str, work: impl FnOnce() -> usize) {
    let began = now();
    println!("{what}: {} in {:.2?}", work(), now() - began);
}

fn main() {
    let (mut yard, mut args) = (Yard::default(), std::env::args().skip(1));
    let file =
        read_layout(BufReader::new(File::open(args.next().expect("name a layout file")).unwrap())).unwrap();
    yard.edit(1 << 20, START_US, &Request::Batch(file.edits));
    yard.cut();
    (yard.trailing, yard.record) = (Trailing::rebase(yard.live.clone()), Record::default());
    let cursors = yard.play(stdin().lock());
    let (changes, catalogue) = (yard.record.changes(), Catalogue::default());
    let size_mb = yard.record.volume_sizes().sum::<u64>() / 1_000_000;
    println!("{} steps, {size_mb} MB, settled in {:.1?}", changes.count(), yard.settling);

    timed("the catalogue", || {
        catalogue.follow(&changes, &mut yard.library).map(|()| changes.stretches().len()).unwrap()
    });
    timed("a clone", || yard.trailing.layout().clone().shape_count());
    let settled = &mut || {
        print!(".");
        Ok((yard.trailing.layout().clone(), changes.clone()))
    };
    let mut past = Past { settled, library: &mut yard.library, catalogue: &catalogue };
    let newest = || Question::newest(50);
    let is_by = |writer| writer == Writer::from_random(8).get();
    let mut questions = vec![
        ("all".to_owned(), newest()),
        ("one user".into(), Question { is_by: Some(Box::new(is_by)), ..newest() }),
    ];
    for arg in args {
        let place = arg.parse().ok();
        questions.push((
            arg.clone(),
            Question { shape: Some(arg).filter(|_| place.is_none()), place, ..newest() },
        ));
    }
    for (what, question) in questions {
        timed(&what, || past.list(&question).unwrap().changes.len());
    }
    for (what, cursor) in
        [("a page from 1 s ago", cursors[cursors.len() - 5]), ("from the start", cursors[0])]
    {
        timed(what, || past.feed(cursor, 1_000).unwrap().events.len());
    }
}
