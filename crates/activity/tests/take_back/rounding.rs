//! Ties with coefficients round, and a take-back through them is still exact.

use super::*;

/// Four boxes, of which each but the first is tied to an earlier one.
fn geared(random: &mut ChaCha8Rng) -> Yard {
    let mut yard = Yard::new();
    for at in 0..4 {
        yard.play(1, &format!(r#"{{"op":"create","shape":"S{at}","kind":"box","x":{at}}}"#));
        if at > 0 {
            let (times, other) =
                (["3", "7", "0.3", "1", "-3"].choose(random).unwrap(), random.random_range(0..at));
            yard.play(
                1,
                &format!(r#"{{"op":"define","constraint":"c{at}","eq":"S{at}.x = {times} * S{other}.x"}}"#),
            );
        }
    }
    yard
}

fn nudge(shape: usize, random: &mut ChaCha8Rng) -> Request {
    let most = if random.random() { 5 } else { 99_999 };
    Request::Move { shapes: vec![format!("S{shape}")], dx: random.random_range(1..most), dy: 0 }
}

impl Yard {
    fn make(&mut self, writer: u64, request: &Request) -> ChangeId {
        self.edit(writer, request).inspect(|_| self.cut()).unwrap()
    }
}

#[test]
fn the_last_changes_are_taken_back_to_the_micrometre() {
    for seed in seeds(200) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut yard, mut log) = (geared(&mut random), Vec::new());
        for writer in 10..14 {
            log.push((
                picture(&yard.live),
                yard.make(writer, &nudge(random.random_range(0..4), &mut random)),
            ));
        }
        for (before, change) in log.into_iter().rev() {
            yard.take_back(change, &[]);
            assert_eq!(picture(&yard.live), before);
        }
    }
}

#[test]
fn an_earlier_one_leaves_what_later_nudges_of_another_shape_give_without_it_and_then_nothing_is_left() {
    for seed in seeds(200) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut yard, [first, own, later, last]) =
            (geared(&mut random), [0; 4].map(|_| random.random_range(0..4)));
        yard.make(10, &nudge(first, &mut random));
        let mut ideal = yard.live.clone();
        let change = yard.make(11, &nudge(own, &mut random));
        for writer in 12..14 {
            let nudge = nudge(later, &mut random);
            yard.make(writer, &nudge);
            ideal.author(Writer::from_random(writer), yard.now_us, &nudge).unwrap();
        }
        let showed = picture(&yard.live) != picture(&ideal);
        yard.take_back(change, &[]);
        assert_eq!((picture(&yard.live), yard.plan(change).requests), (picture(&ideal), vec![]));
        yard.make(14, &nudge(last, &mut random));
        assert!(!showed || yard.plan(change).requests.is_empty());
    }
}

#[test]
fn after_nudges_of_several_shapes_the_last_of_those_goes_back_by_just_its_distance() {
    for seed in seeds(200) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut yard, shapes) = (geared(&mut random), [0; 4].map(|_| random.random_range(0..4)));
        let x = |yard: &Yard| match yard.live.get(&format!("S{}.x", shapes[3])) {
            Some(Value::Number(x)) => x,
            other => panic!("{other:?}"),
        };
        let steps = shapes.map(|it| (x(&yard), yard.make(10, &nudge(it, &mut random))));
        let due = x(&yard) - (steps[1].0 - steps[0].0);
        yard.take_back(steps[0].1, &[]);
        assert_eq!(x(&yard), due);
    }
}
