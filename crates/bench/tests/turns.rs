//! A copy that runs seldom joins its messages and fetches ahead. It tells and shows what one does that takes each as it comes.

use loft_bench::turns::{Traffic, Turns, Watcher, make_traffic};
use loft_copy::Event;
use loft_workload::script::Options;
use loft_workload::ship::Ship;

fn told((snapshot, feed, digest): &Traffic, messages_per_turn: u64) -> Vec<Event> {
    let (mut watcher, mut turns, mut events) =
        (Watcher::open(snapshot).unwrap(), Turns::new(feed), Vec::new());
    while turns.go_on(messages_per_turn).is_some() {
        watcher.take(&turns, |event| events.push(event)).unwrap();
    }
    assert_eq!(watcher.copy.layout().digest(), *digest);
    events
}

#[test]
fn the_length_of_a_turn_changes_nothing_that_is_told() {
    for seed in 1..=3 {
        let ship = Ship::generate(4_000, 11_000, seed).unwrap();
        let traffic = make_traffic(&ship, Options::new(60, 600, 5)).unwrap();
        let plain = told(&traffic, 1);
        assert!(plain.iter().filter(|it| matches!(it, Event::Applied { .. })).count() > 2_000);
        for messages_per_turn in [3, 10, 40] {
            assert_eq!(told(&traffic, messages_per_turn), plain, "seed {seed}");
        }
    }
}
