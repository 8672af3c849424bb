//! After every cut, the record's inboxes are those of the plain rule. Users work from several copies and stay offline, shapes
//! come back and have doubles, there are freezes and mendings, and twins' edits claim one identity.

use std::collections::{BTreeMap, BTreeSet};

use loft_authoring::Authoring;
use loft_layout::model::{Names, losses, places};
use loft_layout::{
    Belated, Edit, Id, Key, Layout, Op, Priority, Request, Ruling, Subject, Value, Writer, attribute_name,
};
use loft_record::{Inbox, OpenEntry, Record, Side, Terms};
use loft_settlement::lost::Entry;
use loft_settlement::{Retention, Settlement, Trailing};
use loft_wire::{Author, Reading, Whose};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::support::seeds;

/// The user at each desk.
const USERS: [Author; 5] = [Author(1), Author(1), Author(2), Author(2), Author::SECRET];

struct Desk {
    layout: Layout,
    writer: Writer,
    unsent: Vec<Edit>,
    /// How many it has had.
    rulings: u64,
}

/// A server that settles all that it is sent at once.
#[derive(Clone, Default)]
struct Server {
    trailing: Trailing,
    record: Record,
    library: BTreeMap<String, Vec<u8>>,
}

impl Server {
    fn judge(&self, edits: &[Edit]) -> Ruling {
        let mut arbiter = self.trailing.understudy(self.library.clone());
        edits.iter().for_each(|edit| arbiter.apply(edit.clone()));
        arbiter.layout_mut().solve();
        Ruling { verdicts: arbiter.layout_mut().judge_after(&[]), ..Ruling::default() }
    }

    fn cut(&mut self, edits: &[Edit], ruling: &Ruling, bound_us: u64, total_bytes: u64) -> Vec<Belated> {
        let times_us = self.trailing.bound()..bound_us;
        self.trailing.note(ruling);
        edits.iter().for_each(|edit| self.trailing.add(edit.clone()));
        let retention = Retention { volume_bytes: 300, total_bytes };
        let Settlement { rows, belated, .. } =
            self.trailing.cut(bound_us, Some(retention), &mut self.library).unwrap();
        let terms =
            Terms { forgotten_us: 0, budget_bytes: u64::MAX, changes_bytes: u64::MAX, run_bytes: 4_000 };
        self.record.write(rows, self.trailing.layout(), times_us, terms, &mut self.library).unwrap();
        belated
    }

    /// What all users have lost.
    fn told(&mut self) -> BTreeMap<Key, OpenEntry> {
        let mut told = BTreeMap::new();
        for whose in BTreeSet::from(USERS).into_iter().map(Whose::User) {
            let mut inbox = Inbox::new(whose.clone());
            let reading =
                Reading { ticket: 0, whose, definers: Vec::new(), after: None, least: Default::default() };
            inbox
                .take(0, self.record.inboxes(0).page(0, &reading, usize::MAX, &mut self.library).unwrap())
                .unwrap();
            let shown = inbox
                .entries()
                .filter(|it| it.side == Side::Loser && !it.entry.is_moot(self.trailing.layout()));
            told.extend(shown.filter(|it| it.reading() == 0).map(|it| (it.entry.key(), it.clone())));
        }
        told
    }
}

struct Yard {
    random: ChaCha8Rng,
    now_us: u64,
    /// How much of the past is kept.
    past_bytes: u64,
    desks: Vec<Desk>,
    /// The second starts from a checkpoint for each cut.
    servers: [Server; 2],
    origins: Vec<Id>,
    settled: Vec<Edit>,
    /// How many were settled by the end of each cut.
    cuts: Vec<usize>,
    rulings: Vec<Ruling>,
    /// The priorities that two edits have.
    forged: BTreeSet<Priority>,
    has_groups: bool,
}

fn return_of(origin: Id, now_us: u64) -> Request {
    let shape = format!("S{now_us}");
    let create = Request::Create { shape: shape.clone(), kind: "box".into(), values: Vec::new() };
    Request::Batch(vec![create, Request::Origin { shape, origin }])
}

/// Few places and short ties, so that people often bring a group to one place by different shapes.
fn request_in_groups(layout: &Layout, random: &mut ChaCha8Rng, now_us: u64) -> Option<Request> {
    let names = layout.shapes().take(4).map(|it| attribute_name(&it.name(), "x"));
    let mut names = Some(Vec::from_iter(names)).filter(|it| it.len() == 4)?;
    names.shuffle(random);
    Some(match random.random_range(0..100) {
        0..70 => Request::Set { values: vec![(names.pop()?, Value::Number(random.random_range(0..3)))] },
        70..90 => {
            let eq = format!("{} = {}", names[0], names[1]);
            Request::Define { constraint: format!("c{now_us}"), eq, adjust: None, computes: None }
        }
        90..95 => Request::Remove { constraint: layout.constraints().choose(random)?.name().into() },
        _ => return None,
    })
}

impl Yard {
    /// A desk brings back a shape that is there, as when a fork has hidden it.
    fn double(&mut self, desk: usize) {
        let Desk { layout, writer, unsent, .. } = &mut self.desks[desk];
        let Some(&origin) = self.origins.choose(&mut self.random) else { return };
        let mut without = layout.clone();
        while let Some(shape) = without.shape_of_origin(origin).map(|it| it.id()) {
            without.raw_mut().delete(shape);
        }
        let edit = without.author(*writer, self.now_us, &return_of(origin, self.now_us)).unwrap().edit;
        layout.apply(&edit);
        layout.solve();
        unsent.push(edit);
    }

    fn request(&mut self, desk: usize) -> Request {
        let (layout, random) = (&self.desks[desk].layout, &mut self.random);
        if self.has_groups
            && let Some(request) = request_in_groups(layout, random, self.now_us)
        {
            return request;
        }
        let shape = layout.shapes().choose(random).filter(|_| layout.shapes().count() >= 5);
        match (
            shape.map(|it| it.name().into_owned()),
            self.origins.choose(random),
            random.random_range(0..100),
        ) {
            (Some(shape), _, 0..8) => Request::Delete { shape },
            (_, Some(&origin), 8..18) => return_of(origin, self.now_us),
            (Some(shape), _, 18..45) => Request::Set {
                values: vec![(attribute_name(&shape, "x"), Value::Number(random.random_range(0..4)))],
            },
            _ => crate::freezes::request(layout, random),
        }
    }

    fn edit(&mut self, desk: usize, writer: Writer, request: &Request) {
        let Desk { layout, unsent, rulings, .. } = &mut self.desks[desk];
        if let Ok(mut authored) = layout.author(writer, self.now_us, request) {
            authored.state_rulings(*rulings);
            unsent.push(authored.edit);
        }
    }

    /// Two desks each make an edit of one writer and time.
    fn forge(&mut self) {
        let writer = Writer::from_random(Author::SECRET.writer(self.random.random()));
        self.forged.insert(Priority::new(self.now_us, writer.get(), 0));
        for desk in (0..USERS.len()).choose_multiple(&mut self.random, 2) {
            let shape = format!("S{}{desk}", self.now_us);
            let create = Request::Create { shape, kind: "box".into(), values: Vec::new() };
            let request = Request::Batch(vec![create, self.request(desk)]);
            self.edit(desk, writer, &request);
        }
    }

    /// Some desks send their edits, and start again from the settled layout.
    fn settle(&mut self, desks: &[usize]) {
        let edits = Vec::from_iter(desks.iter().flat_map(|&it| std::mem::take(&mut self.desks[it].unsent)));
        let mut ruling = self.servers[0].judge(&edits);
        self.servers[1].trailing = Trailing::load(&self.servers[1].trailing.checkpoint()).unwrap();
        let rulings = self.rulings.len() as u64 + 1;
        self.servers.iter_mut().for_each(|it| it.trailing.set_ruling(rulings));
        [ruling.belated, _] =
            self.servers.each_mut().map(|it| it.cut(&edits, &ruling, self.now_us, self.past_bytes));
        let [live, loaded] = &self.servers;
        assert!(live.record == loaded.record, "a checkpoint changes the record");
        assert_eq!(live.trailing.layout().digest(), loaded.trailing.layout().digest());
        for &index in desks {
            let writer = Writer::from_random(USERS[index].writer(self.random.random()));
            self.desks[index] =
                Desk { layout: live.trailing.layout().clone(), writer, unsent: Vec::new(), rulings };
        }
        self.origins
            .extend(live.trailing.layout().shapes().map(|it| it.origin()).take(3 - self.origins.len()));
        self.settled.extend(edits);
        self.cuts.push(self.settled.len());
        self.rulings.push(ruling);
    }

    /// Returns how many writes were lost, and how many were replaced on their lines.
    fn check(&mut self) -> [usize; 2] {
        let mut told = self.servers[0].told();
        let is_forged = |priority: Priority| self.forged.contains(&priority.with_part(0));
        let (twins, mut placed): (Vec<_>, Vec<_>) =
            self.settled.iter().cloned().partition(|it| is_forged(it.priority()));
        placed.extend(places(&twins));
        let skipped = BTreeSet::from_iter(self.rulings.iter().flat_map(|it| it.verdicts.skipped()));
        let voided = Vec::from_iter(placed.iter().map(|it| it.voiding(|id| skipped.contains(&id))));
        let person = |writer: Writer| *Author::writers_of_person(writer.get()).start();
        let mut due =
            losses(&Vec::from_iter(voided.iter().map(|it| &**it)), self.servers[0].trailing.layout(), person);
        let cuts = self.cuts.iter().map(|&count| self.settled[..count].iter().collect());
        let names = Names::new(&placed, &self.rulings, cuts.collect());
        let ruling_of = |op: Id| {
            let index = self.settled.iter().position(|it| it.priority() == op.with_part(0));
            1 + self.cuts.partition_point(|&count| Some(count) <= index) as u64
        };
        let is_given_up = |key: &Key, id| match told.contains_key(key) {
            is_told if names.is_in_doubt(&twins, id) => !is_told,
            true => {
                let winner = told[key].entry.winner.filter(|&it| !is_forged(it) && told[key].entry.sure);
                names.gives_up(id) && !names.was_spared(id)
                    || winner.is_some_and(|it| names.must_go_with_its_equal(id, it, ruling_of))
            }
            false => names.gives_up(id) || names.is_displaced_echo(&twins, id, ruling_of(id)),
        };
        due.keys.retain(|key| !matches!(*key, Key::Work(id) if is_given_up(key, id)));
        let rejections = self.rulings.iter().flat_map(|it| &it.verdicts.rejected);
        due.keys.extend(rejections.filter(|it| it.subject == Subject::Freeze).map(|it| Key::Work(it.id)));

        // The work of an edit that has moved has a key for each of its places, and a shape with a shared identity has no one line.
        let returned = Vec::from_iter(self.settled.iter().flat_map(Edit::returned_shapes).map(|it| it.1));
        let is_in_doubt = |shape: Id| {
            let origin = returned.iter().find(|it| it.shape == shape).map_or(shape, |it| it.origin);
            returned.iter().any(|it| it.origin == origin && is_forged(it.shape))
        };
        let writes = placed.iter().flat_map(Edit::parts).filter_map(|(at, op)| match op {
            Op::Write { shape, .. } => is_in_doubt(shape.resolve(at.with_part(0))).then_some(at),
            _ => None,
        });
        let in_doubt = BTreeSet::from_iter(writes);
        let is_judged = |key: &Key| !is_forged(key.priority()) && !in_doubt.contains(&key.priority());
        due.keys.retain(is_judged);
        told.retain(|key, _| is_judged(key));
        let untold = Vec::from_iter(due.keys.iter().filter(|key| !told.contains_key(key)));
        // Nothing can say whether the user of a write from before the past wrote again.
        let is_unknowable = |it: &Entry| !it.sure && !names.gives_up(it.id);
        let needless = told
            .values()
            .map(|it| &it.entry)
            .filter(|it| !due.keys.contains(&it.key()) && !is_unknowable(it));
        let needless = Vec::from_iter(needless);
        assert!(
            untold.is_empty() && needless.is_empty(),
            "no inbox has {untold:?}, and {needless:?} are not lost"
        );
        [due.keys.len(), due.rewritten.len()]
    }
}

fn play(seed: u64, has_groups: bool) -> [usize; 2] {
    loft_layout::Tuning::draw(seed);
    let desks = USERS.map(|_| Desk {
        layout: Layout::new(),
        writer: Writer::from_random(1),
        unsent: Vec::new(),
        rulings: 0,
    });
    let (servers, origins, settled, cuts, rulings, forged) = Default::default();
    let random = ChaCha8Rng::seed_from_u64(seed);
    let mut yard = Yard {
        random,
        now_us: 100,
        past_bytes: [u64::MAX, u64::MAX, 1_000, u64::MAX, 0, u64::MAX][seed as usize % 6],
        desks: desks.into(),
        servers,
        origins,
        settled,
        cuts,
        rulings,
        forged,
        has_groups,
    };
    let everybody = Vec::from_iter(0..USERS.len());
    for step in 0..70 {
        yard.now_us += 100;
        let desk = if step < 6 { 0 } else { yard.random.random_range(0..USERS.len()) };
        match yard.random.random_range(0..100) {
            _ if step == 6 => yard.settle(&everybody),
            0..16 if step > 6 => {
                let count = yard.random.random_range(1..=3);
                let desks = everybody.iter().copied().choose_multiple(&mut yard.random, count);
                yard.settle(&desks);
                yard.check();
            }
            16..20 if step > 6 && seed % 2 == 1 => yard.forge(),
            20..23 => yard.double(desk),
            _ => {
                let request = yard.request(desk);
                yard.edit(desk, yard.desks[desk].writer, &request);
            }
        }
    }
    yard.now_us += 100;
    yard.settle(&everybody);
    yard.check()
}

#[test]
fn after_every_cut_the_inboxes_are_those_of_the_plain_rule() {
    let counts = seeds(1_000)
        .map(|seed| play(seed, false))
        .fold([0; 2], |sums, it| [sums[0] + it[0], sums[1] + it[1]]);
    println!("lost, and replaced on their lines: {counts:?}");
    assert!(!counts.contains(&0));
}

#[test]
fn so_they_are_where_people_bring_groups_to_the_same_places() {
    assert!(seeds(300).map(|seed| play(seed, true)[0]).sum::<usize>() > 0);
}
