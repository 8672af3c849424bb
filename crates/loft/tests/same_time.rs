//! Two edits with one timestamp are never mixed. No user can choose a timestamp, so this drives the layout directly.

use loft_authoring::Authoring;
use loft_layout::{Layout, Value, Writer};

#[test]
fn of_two_edits_made_in_one_microsecond_one_wins_whole() {
    let request = |line: &str| loft_formats::parse_edit(line).unwrap();
    let mut start = Layout::new();
    start.author(Writer::from_random(1), 1, &request(r#"{"op":"create","shape":"A","kind":"box"}"#)).unwrap();
    // The attributes come in opposite orders, so ranking by the place in an edit before its writer would mix them.
    let edits = [(2, r#"{"A.x":1,"A.y":1}"#), (3, r#"{"A.y":2,"A.x":2}"#)].map(|(writer, values)| {
        let set = request(&format!(r#"{{"op":"set","values":{values}}}"#));
        start.clone().author(Writer::from_random(writer), 1000, &set).unwrap().edit
    });
    assert_eq!(edits[0].time, edits[1].time);

    let digests = [[0, 1], [1, 0]].map(|order| {
        let mut layout = start.clone();
        assert!(order.into_iter().all(|index| layout.apply(&edits[index])));
        layout.solve();
        assert_eq!(layout.get("A.x"), layout.get("A.y"));
        assert_ne!(layout.get("A.x"), Some(Value::Number(0)));
        layout.digest()
    });
    assert_eq!(digests[0], digests[1]);
}
