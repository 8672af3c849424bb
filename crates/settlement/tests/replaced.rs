//! What the record keeps of each gesture is enough to take the layout back.

#[path = "../../layout/tests/support/mod.rs"]
mod support;

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_layout::{Gesture, Layout, Request, Role, Ruling, Value, Writer};
use loft_settlement::lost::{Replaced, Row};
use loft_settlement::{Retention, Trailing};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use self::support::{random_request, seeds};

#[derive(Default)]
struct Yard {
    live: Layout,
    trailing: Trailing,
    library: BTreeMap<String, Vec<u8>>,
    rows: Vec<Replaced>,
}

impl Yard {
    fn edit(&mut self, writer: u64, request: &Request) -> bool {
        let made = self.live.author(Writer::from_random(writer), self.live.latest_time() + 10, request);
        made.map(|it| self.trailing.add(it.edit)).is_ok()
    }

    /// Settles all, and goes on from a checkpoint.
    fn cut(&mut self) {
        let ruling = Ruling { verdicts: self.live.judge(&[]).unwrap(), ..Ruling::default() };
        self.live.apply_ruling(&ruling);
        self.trailing.note(&ruling);
        let retention = Retention { total_bytes: 1 << 20, volume_bytes: 1 << 20 };
        let settled = self.trailing.cut(self.live.latest_time(), Some(retention), &mut self.library).unwrap();
        for row in settled.rows {
            if let Row::Replaced(row) = row {
                self.rows.push(postcard::from_bytes(&postcard::to_stdvec(&row).unwrap()).unwrap());
            }
        }
        self.trailing = Trailing::load(&self.trailing.checkpoint()).unwrap();
    }
}

/// All that a user can see, and which way each constraint flows.
fn shown(layout: &Layout) -> Vec<String> {
    let shapes = layout.shapes().map(|it| format!("{:?} {:?}", it.id(), it.values()));
    let constraints = layout.constraints().map(|it| format!("{} {:?}", it.eq(), it.computes()));
    shapes.chain(constraints).chain(layout.checks().map(|it| it.rule())).collect()
}

#[test]
fn the_rows_take_a_layout_back_to_before_any_gesture() {
    for seed in seeds(150) {
        let (mut random, mut yard, mut before) =
            (ChaCha8Rng::seed_from_u64(seed), Yard::default(), Vec::new());
        for number in 0..60 {
            before.push((yard.live.latest_time(), shown(&yard.live)));
            let writer = random.random_range(1..4);
            for _ in 0..random.random_range(1..4) {
                let request = random_request(&yard.live, &mut random, 0);
                yard.edit(writer, &request.in_gesture(Gesture { number, role: Role::Do }));
                if random.random_ratio(1, 8) {
                    yard.cut();
                }
            }
        }
        yard.cut();
        let mut scratch = yard.trailing.layout().clone();
        for (time_us, then) in before.into_iter().rev() {
            while let Some(row) = yard.rows.pop_if(|row| row.change.time() > time_us) {
                row.rewind(&mut scratch);
            }
            scratch.solve();
            assert_eq!(shown(&scratch), then, "at {time_us}");
        }
    }
}

#[test]
fn a_drag_gives_one_row_in_each_cut_and_another_for_an_interruption_or_a_cancellation() {
    let mut yard = Yard::default();
    let set = |x| Request::Set { values: vec![("A.x".into(), Value::Number(x))] };
    let frame = |x, role| set(x).in_gesture(Gesture { number: 1, role });
    assert!(yard.edit(1, &Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() }));
    for x in 1..=200 {
        assert!(yard.edit(1, &frame(x, Role::Do)) && (x != 100 || yard.edit(2, &set(-1))));
        if x == 150 {
            yard.cut();
        }
    }
    assert!(yard.edit(1, &frame(-1, Role::Cancel)));
    yard.cut();
    let drag = yard.rows[1].change;
    let rows = Vec::from_iter(yard.rows[1..].iter().map(|it| (it.change == drag, it.role)));
    assert_eq!(
        rows,
        [(true, Role::Do), (false, Role::Do), (true, Role::Do), (true, Role::Do), (true, Role::Cancel)]
    );
}
