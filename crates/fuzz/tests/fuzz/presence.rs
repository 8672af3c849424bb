//! Presence: the frames of a person, a relay and another server, played into one hub.

use loft_fuzz::{Input, Target};
use loft_presence::{Card, Guest, Hello, Hub, News, Report, Room, encode};

/// A piece is one of these, and a frame.
const HELLO: u8 = b'H';
const REPORTS: u8 = b'P';
const FROM_RELAY: u8 = b'R';
const FROM_SERVER: u8 = b'S';

const FRAMES: [&str; 8] = [
    r#"H{"version":1,"secret":"s","guest":{"person":{"id":2,"visit":1,"name":"Bo","writer":5}}}"#,
    r#"P[{"cursor":[5,6]},{"view":[0,0,90,90]},{"selection":{"ids":["A"],"bounds":[1,2,3,4]}},{"follow":3}]"#,
    r#"R{"joined":[{"id":3,"visit":2,"name":"Cy","writer":6,"site":"a"}],"cursors":[[3,[7,8]]],"views":[[3,[0,0,9,9]]]}"#,
    r#"S{"joined":[{"id":3,"visit":1,"name":"Cy","writer":6,"site":"b"},{"id":4,"visit":1,"name":"Di","writer":7,"site":"b"}]}"#,
    r#"S{"selections":[[4,{"ids":[],"bounds":[0,0,50,50]}]],"cursors":[[3,[1,1]]]}"#,
    r#"H{"version":1,"secret":"s","guest":{"person":{"id":2,"visit":2,"name":"Bo","writer":5}}}"#,
    r#"P[{"cursor":null},{"view":[-9,-9,9,9]},{"follow":null}]"#,
    r#"R{"left":[3]}"#,
];

/// A viewer who has applied every piece of news must end as one who is told everything at once.
fn play(input: &Input) -> bool {
    let mut hub = Hub::default();
    let card = |visit| Card {
        id: u32::MAX - 77,
        visit,
        name: "Ada".into(),
        writer: 1,
        tint: Default::default(),
        site: "a".into(),
    };
    let watch = |hub: &mut Hub, visit| {
        let viewer = hub.admit_person(card(visit)).unwrap();
        hub.report(viewer, vec![Report::View(Some([i32::MIN, i32::MIN, i32::MAX, i32::MAX]))]).unwrap();
        viewer
    };
    let (viewer, relay, server) = (watch(&mut hub, 1), hub.admit_relay(), hub.admit_server(1));
    let (mut person, mut room, mut is_well_fed) = (None, Room::default(), true);
    for (&kind, frame) in input.iter().filter_map(|piece| piece.split_first()) {
        let mut take = || {
            let frame = str::from_utf8(frame).ok()?;
            match kind {
                HELLO => {
                    let Guest::Person { id, visit, name, writer, tint } = Hello::decode(frame).ok()?.guest
                    else {
                        return None;
                    };
                    person = Some(
                        hub.admit_person(Card { id, visit, name, writer, tint, site: "a".into() }).ok()?,
                    );
                    Some(())
                }
                REPORTS => hub.report(person?, serde_json::from_str(frame).ok()?).ok(),
                FROM_RELAY => hub.hear_relay(relay, serde_json::from_str(frame).ok()?).ok(),
                FROM_SERVER => hub.hear(1, serde_json::from_str(frame).ok()?).ok(),
                _ => None,
            }
        };
        is_well_fed &= take().is_some();
        [relay, server].into_iter().chain(person).for_each(|connection| _ = hub.news(connection));
        room.apply(serde_json::from_str::<News>(&encode(&hub.news(viewer).unwrap())).unwrap());
    }
    let (again, mut fresh) = (watch(&mut hub, 2), Room::default());
    fresh.apply(hub.news(again).unwrap());
    let poses =
        |room: Room| Vec::from_iter(room.people.into_iter().map(|(id, it)| (id, it.card.visit, it.pose)));
    assert_eq!(poses(room), poses(fresh));
    is_well_fed
}

#[test]
fn a_hub_takes_any_frames() {
    Target {
        name: "presence",
        cases: 50_000,
        examples: vec![FRAMES.map(Vec::from).into()],
        words: &[
            "2147483647",
            "-2147483648",
            "4294967295",
            "0",
            "1",
            "3",
            "-",
            "null",
            "[",
            "]",
            "{",
            "}",
            ",",
            "\"",
            "\\n",
        ],
        base_bytes: 1 << 16,
        bytes_per_byte: 64,
        run: &play,
    }
    .fuzz();
}
