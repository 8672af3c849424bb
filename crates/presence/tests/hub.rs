//! The hub's rules, through its frames.

use std::collections::BTreeMap;
use std::sync::Arc;

use loft_presence::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const VIEW: Rect = [0, 0, 1000, 1000];

fn card(id: PersonId, visit: u32) -> Card {
    Card { id, visit, name: format!("person {id}"), writer: 0, tint: Default::default(), site: "a".into() }
}

fn join(hub: &mut Hub, id: PersonId, reports: Vec<Report>) -> Connection {
    let connection = hub.admit_person(card(id, 1)).unwrap();
    hub.report(connection, reports).unwrap();
    connection
}

fn news(hub: &mut Hub, connection: Connection) -> News {
    serde_json::from_str(&encode(&hub.news(connection).unwrap())).unwrap()
}

fn selection(ids: Vec<String>, bounds: Rect) -> Report {
    Report::Selection(Some(Arc::new(Selection { ids, bounds })))
}

#[test]
fn movement_out_of_view_costs_nothing() {
    let mut hub = Hub::default();
    let viewer = join(&mut hub, 1, vec![Report::View(Some(VIEW))]);
    let mover = join(&mut hub, 2, vec![Report::Cursor(Some([5, 5]))]);
    assert_eq!(news(&mut hub, viewer).cursors, [(2, Some([5, 5]))]);
    hub.report(mover, vec![Report::Cursor(Some([2000, 5]))]).unwrap();
    assert_eq!(encode(&news(&mut hub, viewer)), r#"{"cursors":[[2,null]]}"#);
    hub.report(mover, vec![Report::Cursor(Some([3000, 5])), Report::View(Some(VIEW))]).unwrap();
    assert!(news(&mut hub, viewer).is_empty());
    hub.report(mover, vec![selection(vec!["V1".into()], [900, 900, 4000, 4000])]).unwrap();
    assert_eq!(news(&mut hub, viewer).selections.len(), 1);
}

#[test]
fn a_crowd_is_cut_to_the_nearest_and_the_followed() {
    let mut hub = Hub::default();
    let viewer = join(&mut hub, 0, vec![Report::View(Some(VIEW)), Report::Follow(Some(400))]);
    for id in 1..=400 {
        join(&mut hub, id, vec![Report::Cursor(Some([500 + id as i32, 500])), Report::View(Some(VIEW))]);
    }
    let news = news(&mut hub, viewer);
    assert_eq!(news.joined.len(), 400);
    let expected: Vec<_> = (1..=MAX_SHOWN as u32).chain([400]).collect();
    assert_eq!(news.cursors.iter().map(|(id, _)| *id).collect::<Vec<_>>(), expected);
    assert_eq!(news.views, [(400, Some(VIEW))]);
}

#[test]
fn a_later_visit_replaces_an_earlier_one() {
    let mut hub = Hub::default();
    let viewer = join(&mut hub, 1, vec![]);
    let first = join(&mut hub, 2, vec![]);
    let second = hub.admit_person(card(2, 2)).unwrap();
    assert!(hub.news(first).is_err() && hub.admit_person(card(2, 1)).is_err());
    hub.close(first);
    assert_eq!(news(&mut hub, viewer).joined, [card(2, 2)]);
    hub.hear(7, News { joined: vec![card(2, 3)], ..News::default() }).unwrap();
    assert_eq!(news(&mut hub, viewer).joined, [card(2, 3)]);
    hub.close(second);
    assert!(news(&mut hub, viewer).is_empty());
    hub.forget(7);
    assert_eq!(news(&mut hub, viewer).left, [2]);
}

#[test]
fn input_past_a_limit_is_refused() {
    let mut hub = Hub::default();
    for name in ["", "  ", "two\nlines", &"é".repeat(MAX_NAME_CHARS + 1)] {
        assert!(hub.admit_person(Card { name: name.into(), ..card(0, 1) }).is_err(), "{name:?}");
    }
    let person = hub.admit_person(Card { name: "é".repeat(MAX_NAME_CHARS), ..card(0, 1) }).unwrap();
    for ids in [vec![String::new(); MAX_SELECTION_IDS + 1], vec!["x".repeat(MAX_SELECTION_BYTES + 1)]] {
        assert!(hub.report(person, vec![selection(ids, VIEW)]).is_err());
    }
    let cards = || (0..=MAX_LOCAL_PEOPLE as u32).map(|id| card(id, 2));
    assert_eq!(cards().filter(|card| hub.admit_person(card.clone()).is_ok()).count(), MAX_LOCAL_PEOPLE);
    let crowd = |last| News { joined: (1..=last as u32).map(|id| card(id, 2)).collect(), ..News::default() };
    assert!(hub.hear(1, crowd(MAX_PEOPLE)).is_ok());
    assert!(hub.hear(1, crowd(MAX_PEOPLE + 1)).is_err());
    assert!(Hello::decode(r#"{"version":2}"#).unwrap_err().contains("version 1, not 2"));
}

/// People come, move, change server and go, while links drop and readers read when they like.
#[test]
fn every_reader_ends_with_exactly_what_it_should_see() {
    const HUBS: usize = 3;
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut hubs: [Hub; HUBS] = Default::default();
        let pairs = (0..HUBS).flat_map(|from| (1..HUBS).map(move |step| (from, (from + step) % HUBS)));
        let mut links: Vec<_> = pairs.map(|(from, to)| (from, to, hubs[from].admit_server(to))).collect();
        let mut people = BTreeMap::<PersonId, (usize, Connection, Pose, Room)>::new();
        for visit in 0..400 {
            let (id, link) = (random.random_range(0..12), random.random_range(0..links.len()));
            let (from, to, connection) = &mut links[link];
            match (random.random_range(0..20), people.get_mut(&id)) {
                (0, _) => {
                    hubs[*to].forget(*from);
                    *connection = hubs[*from].admit_server(*to);
                }
                (1..6, _) => {
                    let news = news(&mut hubs[*from], *connection);
                    hubs[*to].hear(*from, news).unwrap();
                }
                (_, None) => {
                    let connection = hubs[*to].admit_person(card(id, visit)).unwrap();
                    people.insert(id, (*to, connection, Pose::default(), Room::default()));
                }
                (6, Some((at, connection, ..))) => {
                    hubs[*at].close(*connection);
                    people.remove(&id);
                }
                (7..12, Some((at, connection, _, room))) => room.apply(news(&mut hubs[*at], *connection)),
                (_, Some((at, connection, pose, _))) => {
                    let [x, y] = [(); 2].map(|()| random.random_range(0..100));
                    let next = Pose {
                        cursor: random.random_bool(0.8).then_some([x, y]),
                        view: Some([x - 30, y - 30, x + 30, y + 30]),
                        follow: random.random_bool(0.2).then(|| random.random_range(0..12)),
                        selection: None,
                    };
                    hubs[*at].report(*connection, next.reports_since(pose)).unwrap();
                    *pose = next;
                }
            }
        }
        for (from, to, connection) in links {
            let news = news(&mut hubs[from], connection);
            hubs[to].hear(from, news).unwrap();
        }
        for (me, (at, connection, mine, mut room)) in people.clone() {
            room.apply(news(&mut hubs[at], connection));
            let expected = people.iter().filter(|(id, _)| **id != me).map(|(&id, (_, _, theirs, _))| {
                let is_inside = |[x, y]: &Point| {
                    mine.view.is_some_and(|it| (it[0]..=it[2]).contains(x) && (it[1]..=it[3]).contains(y))
                };
                match mine.follow == Some(id) {
                    true => (id, theirs.cursor, theirs.view),
                    false => (id, theirs.cursor.filter(is_inside), None),
                }
            });
            let seen = room.people.iter().map(|(&id, it)| (id, it.pose.cursor, it.pose.view));
            assert_eq!(seen.collect::<Vec<_>>(), expected.collect::<Vec<_>>(), "seed {seed}, person {me}");
        }
    }
}

#[test]
fn a_relay_that_claims_too_many_people_loses_them_all_and_another_does_not() {
    let mut hub = Hub::default();
    let (viewer, full, other) = (join(&mut hub, 0, vec![]), hub.admit_relay(), hub.admit_relay());
    let crowd =
        |ids: std::ops::Range<u32>| News { joined: ids.map(|id| card(id, 1)).collect(), ..News::default() };
    hub.hear_relay(other, crowd(1..2)).unwrap();
    hub.hear_relay(full, crowd(2..2 + MAX_LOCAL_PEOPLE as u32)).unwrap();
    assert_eq!(news(&mut hub, viewer).joined.len(), MAX_LOCAL_PEOPLE + 1);
    assert_eq!(hub.hear_relay(full, crowd(9000..9001)), Err("it claims over 1024 people".into()));
    assert_eq!(news(&mut hub, viewer).left, Vec::from_iter(2..2 + MAX_LOCAL_PEOPLE as u32));
}
