//! A follower that keeps to the manual ends with the layout, or is told to begin again.

use loft_authoring::{Delivery, Next, Rehearsal};
use loft_formats::shape_json;
use loft_layout::{ImportStep, Rejection, attribute_name};

use super::*;

/// Each shape's line, by its id.
fn lines(layout: &Layout) -> BTreeMap<String, String> {
    layout.shapes().map(|it| (it.name().into(), shape_json(&it).finish())).collect()
}

#[derive(Default)]
struct Follower {
    cursor: Cursor,
    mirror: BTreeMap<String, String>,
    /// The shapes of its last page. Work goes on before it reads them.
    unread: BTreeSet<String>,
    beginnings: usize,
}

impl Follower {
    /// Reads a page's shapes, and takes the next. Says whether there is more to do.
    fn go_on(&mut self, yard: &mut Yard, limit: u64) -> bool {
        let mut settled = lines(yard.trailing.layout());
        for name in std::mem::take(&mut self.unread) {
            self.mirror.remove(&name);
            self.mirror.extend(settled.remove_entry(&name));
        }
        match yard.ask(|past| past.feed(self.cursor, limit)) {
            Ok(page) => {
                (self.cursor, self.unread) = (page.cursor, page.shapes);
                return page.has_more || !self.unread.is_empty();
            }
            Err(Error::Gap) => self.beginnings += 1,
            Err(error) => panic!("{error}"),
        }
        (self.cursor, self.mirror) = (Cursor::at_end(&yard.record.changes()), lines(yard.trailing.layout()));
        false
    }
}

/// Colleagues, a laptop that is often offline, and one large import after another.
struct Crowd {
    random: ChaCha8Rng,
    laptop: Layout,
    unsent: Vec<Edit>,
    import: Option<(u64, Delivery)>,
    /// The id and the origin of shapes that there have been.
    origins: Vec<(String, Id)>,
}

impl Crowd {
    fn request(&mut self, layout: &Layout) -> Request {
        let random = &mut self.random;
        let shapes = [0; 2].map(|_| layout.shapes().choose(random));
        self.origins
            .extend(shapes[0].map(|it| (layout.raw().shape_given_name(it.slot()).into(), it.origin())));
        let [a, b] = shapes.map(|it| it.map(|it| it.name().into_owned()).unwrap_or_default());
        let (deck, x) = (attribute_name(&a, "deck"), attribute_name(&b, "x"));
        let create = |shape| Request::Create { shape, kind: "box".into(), values: Vec::new() };
        let name = format!("S{}", random.random_range(0..12));
        match (random.random_range(0..40), self.origins.choose(random).cloned()) {
            (0..3, _) => create(name),
            (3..5, _) => Request::Delete { shape: a },
            (5..9, Some((shape, origin))) => {
                let shape = if random.random() { shape } else { name };
                Request::Batch(vec![create(shape.clone()), Request::Origin { shape, origin }])
            }
            (9..13, _) => {
                let values = [Value::Number(0), Value::Text(String::new()), Value::Absent];
                Request::Set { values: vec![(deck, values.choose(random).unwrap().clone())] }
            }
            (13, _) => Request::Check { check: name, rule: format!("{x} >= {deck}") },
            (14..16, _) => {
                let eq = if random.random() { format!("{x} := {deck}") } else { format!("{deck} := 0") };
                Request::Define { constraint: name, eq, adjust: None, computes: None }
            }
            (16, _) => freeze("block", &a),
            (17, _) => Request::Thaw { freeze: "block".into() },
            (18, _) => Request::Mend { freeze: "block".into() },
            _ => random_request(layout, random, 0),
        }
    }

    fn work(&mut self, yard: &mut Yard) {
        let gesture = Gesture { number: (yard.now_us / 2_000) as u32, role: Role::Do };
        match self.random.random_range(0..20) {
            0..5 => {
                let request = self.request(&self.laptop.clone()).in_gesture(gesture);
                let authored = self.laptop.author(Writer::from_random(9), yard.tick(), &request);
                self.unsent.extend(authored.map(|it| it.edit));
            }
            5 => {
                self.unsent.drain(..).for_each(|edit| yard.take(edit));
                yard.cut();
                self.laptop = yard.live.clone();
            }
            6..9 => self.import(yard),
            writer => _ = yard.edit(1 + writer % 3, &self.request(&yard.live).in_gesture(gesture)),
        }
    }

    fn import(&mut self, yard: &mut Yard) {
        let Some((writer, mut delivery)) = self.import.take() else {
            let (writer, mut clone) = (yard.tick(), yard.live.clone());
            let mut rehearsal = Rehearsal::new(&clone, Writer::from_random(writer));
            for _ in 0..12 {
                let request = self.request(&clone);
                if matches!(request, Request::Create { .. } | Request::Define { .. } | Request::Check { .. })
                    && clone.clone().author(Writer::from_random(writer), 0, &request).is_ok()
                {
                    rehearsal.add(&mut clone, vec![request]).unwrap();
                }
            }
            return self.import = Some((writer, rehearsal.finish(&clone)));
        };
        let goes_on = match delivery.next(&yard.live, Writer::from_random(writer)) {
            Ok(Next::Make(request)) => yard.edit(writer, &request).is_some(),
            next => matches!(next, Ok(Next::Wait)),
        };
        if goes_on && self.random.random_ratio(29, 30) {
            self.import = Some((writer, delivery));
        } else if let Some(curtain) = yard.live.curtain_of(Writer::from_random(writer)) {
            for step in [ImportStep::Abandon(curtain.id), ImportStep::Sweep(curtain.id, 99)] {
                yard.edit(4, &Request::Import(step));
                yard.cut();
            }
        }
    }
}

#[test]
fn a_follower_ends_with_the_layout_whatever_was_rejected_late_hidden_renamed_or_trimmed() {
    let mut beginnings = 0;
    for seed in seeds(300) {
        let (mut yard, mut follower) = (Yard::new(), Follower::default());
        let (laptop, unsent, import, origins) = Default::default();
        let mut crowd = Crowd { random: ChaCha8Rng::seed_from_u64(seed), laptop, unsent, import, origins };
        let is_trimmed = seed % 4 == 0;
        if is_trimmed {
            yard.terms.changes_bytes = 400;
        }
        for _ in 0..20 {
            for _ in 0..20 {
                crowd.work(&mut yard);
                match crowd.random.random_range(0..8) {
                    0..3 => yard.cut(),
                    3 => _ = follower.go_on(&mut yard, crowd.random.random_range(1..9)),
                    _ => {}
                }
            }
            yard.cut();
            while follower.go_on(&mut yard, 9) {}
            let (mirror, layout) =
                (BTreeSet::from_iter(follower.mirror.clone()), BTreeSet::from_iter(lines(&yard.live)));
            assert_eq!(&mirror - &layout, &layout - &mirror);
        }
        assert!(is_trimmed || follower.beginnings == 0);
        beginnings += follower.beginnings;
    }
    assert!(beginnings > 0);
}

#[test]
fn a_follower_hears_of_a_settled_constraint_that_is_rejected_after_a_fork() {
    let (mut yard, mut follower) = (two_boxes(), Follower::default());
    let before = lines(&yard.live);
    let change = yard.play(2, r#"{"op":"define","constraint":"lock","eq":"A.x := 700"}"#);
    while follower.go_on(&mut yard, 9) {}
    assert_ne!(follower.mirror, before);

    let mut ruling = Ruling::default();
    ruling
        .verdicts
        .rejected
        .push(Rejection::forgotten(yard.live.constraint("lock").unwrap().id(), "lock".into()));
    yard.live.apply_ruling(&ruling);
    yard.live.solve();
    yard.trailing = Trailing::load(&yard.trailing.checkpoint()).unwrap();
    yard.trailing.note(&ruling);
    yard.play(1, r#"{"op":"set","values":{"B.label":"later"}}"#);
    while follower.go_on(&mut yard, 9) {}
    assert_eq!((&follower.mirror["A"], follower.beginnings), (&before["A"], 0));
    assert!(yard.changes_to("A").iter().all(|it| it.id != change), "it has left the layout as it was");
}

#[test]
fn a_new_attribute_is_a_change_though_it_is_0_and_taking_that_back_takes_it_away() {
    let mut yard = two_boxes();
    let (before, cursor) = (lines(&yard.live), Cursor::at_end(&yard.record.changes()));
    let change = yard.play(2, r#"{"op":"set","values":{"A.deck":0}}"#);
    assert_eq!(words(&yard.changes_to("A"))[0], "set deck of A");
    assert_eq!(Vec::from_iter(yard.ask(|past| past.feed(cursor, 9)).unwrap().shapes), ["A"]);
    let plan = yard.ask(|past| past.take_back(change)).unwrap().plan(&yard.live, None, |_| String::new());
    yard.edit(2, &Request::Batch(plan.requests)).unwrap();
    assert_eq!(lines(&yard.live), before);
}

#[test]
fn taking_a_formula_back_takes_away_the_attribute_that_it_gave_though_that_is_0() {
    let mut yard = two_boxes();
    yard.play(2, r#"{"op":"set","values":{"A.deck":0}}"#);
    let before = lines(&yard.live);
    let change = yard.play(2, r#"{"op":"define","constraint":"same","eq":"B.deck := A.deck"}"#);
    let plan = yard.ask(|past| past.take_back(change)).unwrap().plan(&yard.live, None, |_| String::new());
    yard.edit(2, &Request::Batch(plan.requests)).unwrap();
    assert_eq!(lines(&yard.live), before);
}

#[test]
fn a_large_import_is_not_said_to_create_the_older_shapes_that_it_moves() {
    let mut yard = two_boxes();
    let (writer, mut clone) = (Writer::from_random(9), yard.live.clone());
    let mut rehearsal = Rehearsal::new(&clone, writer);
    let edits = [
        r#"{"op":"create","shape":"New","kind":"box","y":700}"#,
        r#"{"op":"define","constraint":"pull","eq":"A.y := New.y"}"#,
    ];
    rehearsal.add(&mut clone, edits.map(|it| loft_formats::parse_edit(it).unwrap()).into()).unwrap();
    let mut delivery = rehearsal.finish(&clone);
    loop {
        match delivery.next(&yard.live, writer) {
            Ok(Next::Make(request)) => _ = yard.edit(9, &request).unwrap(),
            Ok(Next::Wait) => yard.cut(),
            _ => break,
        }
    }
    yard.cut();
    assert_eq!(words(&yard.changes_to("A"))[0], "created 1 shape; moved 1 shape; added 1 rule");
}

/// From seed 563.
#[test]
fn a_follower_hears_of_a_write_that_follows_a_thaw_in_one_gesture() {
    let (mut yard, mut follower) = (two_boxes(), Follower::default());
    yard.edit(2, &freeze("aft", "A")).inspect(|_| yard.cut());
    while follower.go_on(&mut yard, 9) {}
    let gesture = Gesture { number: 1, role: Role::Do };
    yard.edit(2, &Request::Thaw { freeze: "aft".into() }.in_gesture(gesture)).unwrap();
    let ruling = Ruling { verdicts: yard.live.judge(&[]).unwrap(), ..Ruling::default() };
    yard.live.apply_ruling(&ruling);
    yard.trailing.note(&ruling);
    yard.edit(2, &parse_edit(r#"{"op":"set","values":{"A.w":7}}"#).unwrap().in_gesture(gesture)).unwrap();
    yard.cut();
    while follower.go_on(&mut yard, 9) {}
    assert_eq!(follower.mirror, lines(&yard.live));
}

/// From seed 730.
#[test]
fn a_follower_hears_of_an_empty_attribute_that_a_late_freeze_brings_back() {
    let (mut yard, mut follower) = (two_boxes(), Follower::default());
    let set = |value| Request::Set { values: vec![("A.deck".into(), value)] };
    yard.edit(1, &set(Value::Text(String::new()))).inspect(|_| yard.cut());
    let late =
        yard.live.clone().author(Writer::from_random(9), yard.tick(), &freeze("aft", "A")).unwrap().edit;
    yard.edit(1, &set(Value::Absent)).inspect(|_| yard.cut());
    while follower.go_on(&mut yard, 9) {}
    yard.take(late);
    yard.cut();
    while follower.go_on(&mut yard, 9) {}
    assert_eq!((yard.live.get("A.deck").is_some(), follower.mirror), (true, lines(&yard.live)));
}
