//! Seeded runs of several authors, an arbiter and a trailing copy, with edits delivered late and twice.

mod freezes;
mod inboxes;
mod lost;
mod replacements;
#[path = "../../../layout/tests/support/mod.rs"]
mod support;
mod types;

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::Authoring;
use loft_layout::model::{observe, replay};
use loft_layout::{Edit, Layout, Request, Ruling, Value, Verdicts, Writer, attribute_name};
use loft_settlement::lost::{Provisional, Row};
use loft_settlement::{Retention, Settlement, Trailing};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use support::{random_request, request_of_mixed_types, seeds};

enum Change {
    Edit(Edit),
    Ruling(Ruling),
}

/// A change, with the places in the history of all that it depends on.
struct Event {
    change: Change,
    after: BTreeSet<usize>,
}

#[derive(Clone, Default)]
struct Copy {
    layout: Layout,
    seen: BTreeSet<usize>,
    provisional: Provisional,
}

impl Copy {
    fn apply(&mut self, history: &[Event], index: usize) {
        let new = self.seen.insert(index);
        match &history[index].change {
            Change::Edit(edit) => {
                assert_eq!(self.layout.apply(&Edit::decode(&edit.encode()).unwrap()), new);
                self.provisional.note(edit);
            }
            Change::Ruling(ruling) if new => {
                self.provisional.note_verdicts(&self.layout.apply_ruling(ruling))
            }
            Change::Ruling(_) => {}
        }
    }

    /// Applies up to `count` of `wanted` in a random causal order, with duplicates.
    fn receive(
        &mut self,
        history: &[Event],
        wanted: &BTreeSet<usize>,
        count: usize,
        random: &mut ChaCha8Rng,
    ) {
        for _ in 0..count {
            let ready =
                wanted.difference(&self.seen).filter(|&&index| history[index].after.is_subset(&self.seen));
            let Some(&next) = ready.choose(random) else { break };
            self.apply(history, next);
            if random.random_ratio(1, 4) {
                self.apply(history, *self.seen.iter().choose(random).unwrap());
            }
            if random.random_ratio(1, 3) {
                self.layout.solve();
            }
        }
        self.layout.solve();
        self.layout.self_check().unwrap();
        freezes::check(&self.layout);
        self.provisional.look(&mut self.layout, 6);
    }
}

/// What a run has besides ordinary edits.
#[derive(Clone, Copy, PartialEq)]
enum Mix {
    Plain,
    /// The same, with cuts of level 7.
    Level7,
    Forgeries,
    Freezes,
    /// As below level 7, where a removal stands though its replacement is rejected.
    UnlinkedReplacements,
    /// With freezes too.
    Replacements,
    Checks,
    Loosenings,
    /// Numbers and texts under the same names.
    Types,
    TypesAndFreezes,
}

struct Run {
    mix: Mix,
    random: ChaCha8Rng,
    history: Vec<Event>,
    /// The first is the arbiter's.
    copies: Vec<Copy>,
    trailing: Trailing,
    retention: Retention,
    library: BTreeMap<String, Vec<u8>>,
    /// Rulings that the arbiter has proposed and not yet applied.
    in_flight: Vec<usize>,
    clock: u64,
    rows: Vec<Row>,
    /// The places in the history of all the edits that were settled by the end of each cut.
    cuts: Vec<Vec<usize>>,
    /// Whether the trailing copy is loaded from its checkpoint before each cut.
    reloads: bool,
}

impl Run {
    fn everything(&self) -> BTreeSet<usize> {
        (0..self.history.len()).collect()
    }

    fn edit_at(&self, index: usize) -> Option<&Edit> {
        if let Change::Edit(edit) = &self.history[index].change { Some(edit) } else { None }
    }

    fn edits_and_rulings(&self) -> (Vec<Edit>, Vec<Ruling>) {
        let (mut edits, mut rulings) = (Vec::new(), Vec::new());
        for event in &self.history {
            match &event.change {
                Change::Edit(edit) => edits.push(edit.clone()),
                Change::Ruling(ruling) => rulings.push(ruling.clone()),
            }
        }
        (edits, rulings)
    }

    fn edit(&mut self, author: usize) {
        let copy = &mut self.copies[author];
        let request = match self.mix {
            Mix::Freezes => freezes::request(&copy.layout, &mut self.random),
            Mix::TypesAndFreezes if self.random.random() => freezes::request(&copy.layout, &mut self.random),
            Mix::Types | Mix::TypesAndFreezes => request_of_mixed_types(&copy.layout, &mut self.random, 0),
            Mix::Checks => replacements::request_with_checks(&copy.layout, &mut self.random),
            Mix::Loosenings => replacements::request_that_loosens(&copy.layout, &mut self.random),
            Mix::Replacements | Mix::UnlinkedReplacements => {
                replacements::request(&copy.layout, &mut self.random)
            }
            _ => random_request(&copy.layout, &mut self.random, 0),
        };
        let before = copy.layout.checkpoint();
        let sources = lost::sources(&copy.layout);
        let now = self.clock + self.random.random_range(0..40);
        match copy.layout.author(Writer::from_random(author as u64), now, &request) {
            Ok(mut authored) => {
                // The last author hears of the upgrade half way.
                if self.mix != Mix::UnlinkedReplacements || author == 3 && self.clock > 1_100 {
                    copy.layout.keep_in_reserve(authored.state_in_full());
                }
                lost::check_names(&authored.edit, &sources, &copy.layout);
                copy.provisional.note_own(&copy.layout, &authored.edit);
                self.history.push(Event { change: Change::Edit(authored.edit), after: copy.seen.clone() });
                copy.seen.insert(self.history.len() - 1);
            }
            Err(_) => assert!(copy.layout.checkpoint() == before, "a refusal changes nothing: {request:?}"),
        }
        copy.layout.self_check().unwrap();

        // Servers rehearse edits on the very layout that they judge from.
        let arbiter = &mut self.copies[0].layout;
        let (before, writer) = ((arbiter.checkpoint(), arbiter.digest()), Writer::from_random(99));
        let authored = arbiter.clone().author(writer, now, &request).map(|authored| authored.edit);
        assert_eq!(arbiter.rehearse(writer, now, &request).map(|authored| authored.edit), authored);
        assert!(
            (arbiter.checkpoint(), arbiter.digest()) == before,
            "a rehearsal changes nothing: {request:?}"
        );
        arbiter.self_check().unwrap();
    }

    /// A modified client names further attributes that it has not seen, in a definition and perhaps in a keep.
    fn forge(&mut self, author: usize) {
        let (copy, random) = (&mut self.copies[author], &mut self.random);
        let shapes: Vec<String> = copy.layout.shapes().map(|shape| shape.name().into_owned()).collect();
        let [a, b, c] = [0; 3].map(|_| attribute_name(shapes.choose(random).map_or("", |name| name), "gap"));
        let mut pretended = copy.layout.clone();
        let values = [&a, &b, &c].map(|name| (name.clone(), Value::Number(7))).to_vec();
        let eq = [format!("{a} = {b} + 1"), format!("{a} = {b} + {c}"), format!("{a} := 3")]
            .choose(random)
            .unwrap()
            .clone();
        let mut requests = vec![Request::Define {
            constraint: format!("f{}", self.clock),
            eq,
            adjust: None,
            computes: None,
        }];
        requests.extend(
            random.random_ratio(1, 4).then(|| Request::Remove { constraint: format!("f{}", self.clock) }),
        );
        let forged = pretended.author(Writer::from_random(98), 0, &Request::Set { values }).and_then(|_| {
            pretended.author(Writer::from_random(author as u64), self.clock, &Request::Batch(requests))
        });
        if let Ok(authored) = forged {
            self.history.push(Event { change: Change::Edit(authored.edit), after: copy.seen.clone() });
            copy.apply(&self.history, self.history.len() - 1);
            copy.layout.solve();
            copy.layout.self_check().unwrap();
        }
    }

    fn propose(&mut self, ruling: Ruling) {
        let after = self.copies[0].seen.iter().chain(&self.in_flight).copied().collect();
        self.trailing.note(&ruling);
        self.in_flight.push(self.history.len());
        self.history.push(Event { change: Change::Ruling(ruling), after });
    }

    fn judge(&mut self) {
        let layout = &mut self.copies[0].layout;
        let (before, mut landed, mut in_flight) = (layout.digest(), layout.clone(), Vec::new());
        for &index in &self.in_flight {
            let Change::Ruling(ruling) = &self.history[index].change else { unreachable!() };
            landed.apply_ruling(ruling);
            in_flight.push(&ruling.verdicts);
        }
        let verdicts = layout.judge_after(&in_flight);
        let outcomes = |verdicts: &Verdicts| {
            (verdicts.edits.clone(), verdicts.rejected.iter().map(|it| it.id).collect::<Vec<_>>())
        };
        assert_eq!(outcomes(&verdicts), outcomes(&landed.judge(&[]).unwrap()));
        assert_eq!(layout.digest(), before);
        layout.self_check().unwrap();
        self.propose(Ruling { verdicts, ..Ruling::default() });
    }

    fn land(&mut self) {
        for index in std::mem::take(&mut self.in_flight) {
            self.copies[0].apply(&self.history, index);
        }
        self.copies[0].layout.solve();
    }

    /// Cuts what the arbiter has, and returns how many edits were overdue.
    fn settle(&mut self, bound_us: u64) -> u64 {
        self.land();
        self.judge();
        self.land();
        for &index in &self.copies[0].seen {
            if let Change::Edit(edit) = &self.history[index].change {
                self.trailing.add(edit.clone());
            }
        }
        // A loaded one reads every open write, and any other only those that have been stirred.
        if self.reloads {
            self.trailing = Trailing::load(&self.trailing.checkpoint()).unwrap();
        }
        if self.mix == Mix::Level7 {
            self.trailing.settle_as_at_level_7();
        }
        let (retention, library) = (Some(self.retention), &mut self.library);
        while self.random.random() {
            let step_us = bound_us.saturating_sub(self.random.random_range(1..400));
            self.trailing.step(step_us, retention, library).unwrap();
        }
        let Settlement { corrections, overdue, belated, rows } =
            self.trailing.cut(bound_us, retention, library).unwrap();
        self.rows.extend(rows);
        let is_settled =
            |&index: &usize| self.edit_at(index).is_some_and(|it| it.time <= self.trailing.bound());
        self.cuts.push(self.copies[0].seen.iter().copied().filter(is_settled).collect());
        self.propose(Ruling { corrections, belated, ..Ruling::default() });
        overdue
    }

    /// Two copies merged, and a fresh copy given the same changes in another order, have the same bytes.
    fn compare_merge(&mut self) {
        let [first, second] = [0; 2].map(|_| self.copies.choose(&mut self.random).unwrap());
        let mut merged = Layout::load(&first.layout.checkpoint()).unwrap();
        assert_eq!(
            (merged.digest(), merged.size_bytes()),
            (first.layout.digest(), first.layout.size_bytes())
        );
        // The patch is made for some earlier state of the first.
        let (mut earlier, count) = (Copy::default(), self.random.random_range(0..=first.seen.len()));
        earlier.receive(&self.history, &first.seen, count, &mut self.random);
        merged.merge(&second.layout.patch(earlier.layout.base())).unwrap();
        merged.solve();
        merged.self_check().unwrap();
        let mut fresh = Copy::default();
        fresh.receive(&self.history, &(&first.seen | &second.seen), usize::MAX, &mut self.random);
        assert_eq!(observe(&merged), observe(&fresh.layout));
        assert_eq!(types::shown(&merged), types::shown(&fresh.layout));
        assert!(merged.checkpoint() == fresh.layout.checkpoint());
        assert_eq!(merged.digest(), fresh.layout.digest());
    }
}

/// Plays a run to its end, and checks that all copies agree. Also returns how many edits were overdue.
fn converge(seed: u64, mix: Mix) -> (Run, u64) {
    play(seed, mix, true)
}

fn play(seed: u64, mix: Mix, reloads: bool) -> (Run, u64) {
    loft_layout::Tuning::draw(seed);
    let random = ChaCha8Rng::seed_from_u64(seed);
    let copies = vec![Copy::default(); 4];
    let total_bytes = [u64::MAX, u64::MAX, 1_500, 300, 0][seed as usize % 5];
    let (retention, library) = (Retention { total_bytes, volume_bytes: 200 }, BTreeMap::new());
    let trailing = Trailing::new();
    let mut run = Run {
        mix,
        random,
        history: vec![],
        copies,
        trailing,
        retention,
        library,
        in_flight: vec![],
        clock: 1,
        rows: vec![],
        cuts: vec![],
        reloads,
    };
    let mut overdue = 0;
    for _ in 0..220 {
        run.clock += 10;
        let copy = run.random.random_range(0..4);
        // A loaded copy has none of a live one's history, and must go on to the same bytes.
        if seed.is_multiple_of(3) && run.clock % 170 == 1 {
            run.copies[copy].layout = Layout::load(&run.copies[copy].layout.checkpoint()).unwrap();
        }
        match run.random.random_range(0..100) {
            0..15 if copy > 0 && mix == Mix::Forgeries => run.forge(copy),
            0..60 if copy > 0 => run.edit(copy),
            60..72 if seed % 4 > 1 => overdue += run.settle(run.clock),
            0..85 => {
                let wanted = &run.everything() - &run.in_flight.iter().copied().collect();
                let count = run.random.random_range(1..25);
                run.copies[copy].receive(&run.history, &wanted, count, &mut run.random);
            }
            85..92 => run.judge(),
            92..96 => run.land(),
            96..98 => overdue += run.settle(run.clock.saturating_sub([100, 1_000][seed as usize % 2])),
            _ => run.compare_merge(),
        }
    }
    run.land();
    let everything = run.everything();
    run.copies[0].receive(&run.history, &everything, usize::MAX, &mut run.random);
    overdue += run.settle(1 << 40);
    let everything = run.everything();
    for copy in &mut run.copies {
        copy.receive(&run.history, &everything, usize::MAX, &mut run.random);
        assert_eq!(observe(&copy.layout), observe(run.trailing.layout()));
        assert_eq!(copy.layout.digest(), run.trailing.layout().digest());
    }
    assert!(run.copies.iter().all(|copy| copy.layout.snapshot() == run.copies[0].layout.snapshot()));
    (run, overdue)
}

#[test]
fn every_causal_order_gives_the_same_bytes_and_settles_to_the_serial_result() {
    let (mut with_belated, mut with_overdue, mut corrections, mut rejections) = (0, 0, 0, 0);
    for seed in seeds(600) {
        let (run, overdue) = converge(seed, Mix::Plain);
        assert!(run.copies[0].layout.constraints().all(|it| it.computes().is_some()), "seed {seed}");
        let (edits, rulings) = run.edits_and_rulings();
        corrections += rulings.iter().map(|ruling| ruling.corrections.len()).sum::<usize>();
        rejections += rulings.iter().map(|ruling| ruling.verdicts.rejected.len()).sum::<usize>();
        assert_eq!(observe(&run.copies[0].layout), replay(&edits, &rulings), "seed {seed}");
        let has_belated = rulings.iter().any(|ruling| !ruling.belated.is_empty());
        assert!(!has_belated || run.retention.total_bytes < u64::MAX, "seed {seed}");
        with_belated += usize::from(has_belated);
        with_overdue += usize::from(overdue > 0 && !has_belated);
    }
    println!(
        "{with_overdue} overdue, {with_belated} belated, {corrections} corrections, {rejections} rejections"
    );
    assert!([with_overdue, with_belated, corrections, rejections].iter().all(|&count| count > 0));
}

#[test]
fn copies_agree_when_definitions_and_keeps_name_attributes_that_their_author_had_not_seen() {
    let mut accepted_and_rejected = BTreeSet::new();
    for seed in seeds(400) {
        let (run, _) = converge(seed, Mix::Forgeries);
        let (edits, rulings) = run.edits_and_rulings();
        assert_eq!(observe(&run.copies[0].layout), replay(&edits, &rulings), "seed {seed}");
        let mut replayed = Copy::default();
        for (index, event) in run.history.iter().enumerate() {
            let Change::Ruling(ruling) = &event.change else {
                replayed.apply(&run.history, index);
                continue;
            };
            let verdicts = replayed.layout.apply_ruling(ruling).into_iter();
            let forged = verdicts.filter(|verdict| verdict.constraint.starts_with('f'));
            accepted_and_rejected.extend(forged.map(|verdict| verdict.rejection.is_some()));
        }
    }
    assert_eq!(accepted_and_rejected.len(), 2, "the runs reach both verdicts");
}

#[test]
fn with_one_author_a_removal_moves_nothing_and_needs_no_correction() {
    let mut removals = 0;
    for seed in seeds(400) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut layout, mut trailing) = (Layout::new(), Trailing::new());
        for now in 1..300 {
            let request = random_request(&layout, &mut random, 0);
            let before = observe(&layout).values;
            let Ok(authored) = layout.author(Writer::from_random(1), now, &request) else { continue };
            if matches!(request, Request::Remove { .. } | Request::Delete { .. }) {
                assert!(
                    observe(&layout).values.iter().all(|(place, value)| before[place] == *value),
                    "{request:?}"
                );
                removals += 1;
            }
            trailing.add(authored.edit);
        }
        assert_eq!(trailing.cut(1_000, Some(Retention::ALL), &mut BTreeMap::new()).unwrap().corrections, []);
    }
    assert!(removals > 0);
}
