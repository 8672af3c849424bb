//! Edits that miss their cut.

use std::collections::BTreeMap;
use std::io;

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Ruling, Value, Writer};
use loft_settlement::{Library, Retention, Settlement, Trailing};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

fn create(shape: &str) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: vec![] }
}

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

fn remove(constraint: &str) -> Request {
    Request::Remove { constraint: constraint.into() }
}

fn set(name: &str, mm: i64) -> Request {
    Request::Set { values: vec![(name.into(), Value::Number(mm * 1_000))] }
}

#[derive(Default)]
struct Counting {
    volumes: BTreeMap<String, Vec<u8>>,
    reads: usize,
}

impl Library for Counting {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.reads += 1;
        self.volumes.read(name)
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()> {
        self.volumes.write(name, contents)
    }
}

/// An office whose every edit is settled at once, and a laptop that left after the first.
struct Yard {
    live: Layout,
    trailing: Trailing,
    retention: Retention,
    library: Counting,
    laptop: Layout,
    unsent: Vec<Edit>,
    now_us: u64,
}

impl Yard {
    fn new(total_bytes: u64, eq: &str) -> Self {
        let mut yard = Self {
            live: Layout::new(),
            trailing: Trailing::new(),
            retention: Retention { total_bytes, volume_bytes: 1 },
            library: Counting::default(),
            laptop: Layout::new(),
            unsent: Vec::new(),
            now_us: 0,
        };
        yard.in_office(Request::Batch(vec![create("A"), create("B"), create("C"), define("c", eq)]));
        yard.laptop = yard.live.clone();
        yard
    }

    fn in_office(&mut self, request: Request) {
        self.now_us += 100;
        self.trailing.add(self.live.author(Writer::from_random(1), self.now_us, &request).unwrap().edit);
        self.cut();
    }

    fn on_laptop(&mut self, request: Request) {
        self.now_us += 100;
        self.unsent.push(self.laptop.author(Writer::from_random(2), self.now_us, &request).unwrap().edit);
    }

    fn send(&mut self, count: usize) {
        for edit in self.unsent.drain(..count) {
            self.live.apply(&edit);
            self.trailing.add(edit);
        }
    }

    fn come_back(&mut self) -> Settlement {
        self.send(self.unsent.len());
        self.cut()
    }

    fn cut(&mut self) -> Settlement {
        self.now_us += 10;
        let settlement = self.trailing.cut(self.now_us, Some(self.retention), &mut self.library).unwrap();
        let (verdicts, corrections) = (self.live.judge(&[]).unwrap(), settlement.corrections.clone());
        self.live.apply_ruling(&Ruling { verdicts, corrections, ..Ruling::default() });
        self.live.solve();
        assert_eq!(self.live.digest(), self.trailing.layout().digest());
        settlement
    }

    fn shows(&self) -> [i64; 2] {
        ["A.x", "B.x"].map(|name| match self.live.get(name) {
            Some(Value::Number(micrometres)) => micrometres / 1_000,
            other => panic!("{name} is {other:?}"),
        })
    }
}

/// Why there is a reach: the office's layout ends alike whatever the factors, and a late write can ask for any one of them.
#[test]
fn a_late_write_can_make_any_removed_formula_matter() {
    let factors = [7, 1_234, 98_765];
    for asked in 0..factors.len() {
        let mut yard = Yard::new(u64::MAX, "C.y := 0");
        for (round, factor) in factors.into_iter().enumerate() {
            yard.in_office(set("A.x", 0));
            if round == asked {
                yard.on_laptop(set("A.x", 1));
            }
            for eq in [&format!("C.x := B.x + {factor} * A.x"), "B.x := C.x"] {
                yard.in_office(define("d", eq));
                yard.in_office(remove("d"));
            }
        }
        yard.in_office(set("A.x", 0));
        assert_eq!(yard.shows(), [0, 0]);
        yard.come_back();
        assert_eq!(yard.shows(), [0, factors[asked]]);
    }
}

#[test]
fn a_laptop_that_frees_a_shape_and_moves_it_finds_it_moved_however_late_it_is() {
    for total_bytes in [u64::MAX, 0] {
        for eq in ["B.x = A.right + 50", "B.x := 12"] {
            let mut yard = Yard::new(total_bytes, eq);
            yard.on_laptop(remove("c"));
            yard.on_laptop(set("B.x", 5_000));
            yard.in_office(set("A.x", 1_000));
            yard.send(1);
            let settlements = [yard.cut(), yard.come_back()];
            assert_eq!(yard.shows(), [1_000, 5_000]);
            for Settlement { overdue, belated, .. } in settlements {
                assert_eq!((overdue, belated.len()), (1, usize::from(total_bytes == 0)));
            }
        }
    }
}

#[test]
fn a_late_write_changes_what_a_settled_removal_kept() {
    let mut yard = Yard::new(u64::MAX, "B.x = A.x + 50");
    yard.on_laptop(set("A.x", 1_000));
    yard.in_office(remove("c"));
    yard.come_back();
    assert_eq!(yard.shows(), [1_000, 1_050]);
}

#[test]
fn past_the_horizon_a_write_is_lifted_above_keeps_and_not_above_writes() {
    for (is_overwritten, expected) in [(false, [1_000, 5_000]), (true, [1_000, 7])] {
        let mut yard = Yard::new(0, "B.x = A.x + 50");
        yard.on_laptop(set("B.x", 5_000));
        yard.in_office(set("A.x", 1_000));
        yard.in_office(remove("c"));
        yard.in_office(if is_overwritten { set("B.x", 7) } else { set("C.x", 7) });
        assert_eq!(yard.come_back().belated[0].edits, 1);
        assert_eq!(yard.shows(), expected);
    }
}

#[test]
fn many_overdue_edits_share_one_replay_and_a_write_that_reaches_no_removal_needs_none() {
    let reads = |name| {
        let mut yard = Yard::new(u64::MAX, "B.x = A.x + 50");
        (0..20).for_each(|mm| yard.on_laptop(set(name, mm)));
        yard.in_office(remove("c"));
        for _ in 0..20 {
            yard.send(1);
            yard.trailing.step(0, Some(Retention::ALL), &mut yard.library).unwrap();
        }
        yard.cut();
        yard.library.reads
    };
    // One volume is read to see what the edits reach, and again to replay it.
    assert_eq!(["C.x", "A.x"].map(reads), [1, 2]);
}

#[test]
fn the_past_is_kept_up_to_its_budget_and_no_further() {
    let mut yard = Yard::new(5_000, "B.x = A.x + 50");
    (0..500).for_each(|mm| yard.in_office(set("A.x", mm)));
    let kept_bytes: u64 = yard.trailing.volumes().map(|volume| volume.size_bytes).sum();
    assert!((4_900..=5_000).contains(&kept_bytes), "{kept_bytes}");
}

impl Yard {
    /// Whether anything up to that time was hidden. It is not yet cut.
    fn make_erratum(&mut self, until_us: u64) -> bool {
        let Some(erratum) = self.live.erratum(until_us) else { return false };
        self.now_us += 100;
        let writer = Writer::from_random(3);
        let edit =
            Edit { writer, seq: self.live.last_seq(writer) + 1, time: self.now_us, ops: vec![erratum.op] };
        self.live.apply(&edit);
        self.trailing.add(edit);
        true
    }
}

#[test]
fn an_offline_write_does_not_lose_to_an_erratum() {
    let mut yard = Yard::new(u64::MAX, "B.x = A.x + 50");
    yard.on_laptop(set("B.x", 5_000));
    assert!(yard.make_erratum(yard.now_us));
    yard.cut();
    assert_eq!(yard.shows(), [0, 50]);
    yard.come_back();
    assert_eq!(yard.shows(), [4_950, 5_000]);
}

/// Each cut compares the live layout with the trailing one.
#[test]
fn errata_settle_alike_among_overdue_and_belated_edits() {
    let mut errata = 0;
    for seed in 0..400 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut yard = Yard::new(if seed % 4 == 0 { 0 } else { u64::MAX }, "B.x = A.x + 50");
        yard.in_office(define("d", "C.x = B.x + 50"));
        yard.laptop = yard.live.clone();
        for _ in 0..16 {
            let is_laptops = random.random_bool(0.4);
            let (layout, tie) =
                (if is_laptops { &yard.laptop } else { &yard.live }, ["c", "d"][random.random_range(0..2)]);
            let request = match random.random_ratio(1, 4) && layout.constraint(tie).is_some() {
                true => remove(tie),
                false => set(["A.x", "B.x", "C.x"][random.random_range(0..3)], random.random_range(0..1_000)),
            };
            if is_laptops {
                yard.on_laptop(request)
            } else {
                yard.in_office(request)
            }
            if random.random_ratio(1, 4) {
                errata += usize::from(yard.make_erratum(yard.now_us));
                yard.send(random.random_range(0..=yard.unsent.len()));
                yard.cut();
            }
        }
        yard.come_back();
    }
    assert!(errata > 0);
}
