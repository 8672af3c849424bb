//! Edits that name what their author cannot have seen. Only a modified client makes one.

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Value, Writer};

fn author(layout: &mut Layout, writer: u64, time_us: u64, request: Request) -> Edit {
    layout.author(Writer::from_random(writer), time_us, &request).unwrap().edit
}

fn create(shape: &str) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() }
}

fn define(constraint: &str, eq: &str) -> Request {
    Request::Define { constraint: constraint.into(), eq: eq.into(), adjust: None, computes: None }
}

fn digest_after(edits: [&Edit; 3]) -> [u8; 32] {
    let mut layout = Layout::new();
    edits.into_iter().for_each(|edit| _ = layout.apply(edit));
    layout.solve();
    layout.digest()
}

/// So a server must take an edit only once it has all that the edit names.
#[test]
fn an_edit_that_overtakes_what_it_names_gives_another_layout_and_says_what_that_is() {
    let mut both = Layout::new();
    let old = author(&mut both, 1, 100, create("Old"));
    let new = author(&mut both, 2, 200, Request::Batch(vec![create("A"), define("c", "A.x = Old.x + 1")]));
    let requests = [
        Request::Set { values: vec![("A.y".into(), Value::Number(5))] },
        Request::Delete { shape: "A".into() },
        Request::Remove { constraint: "c".into() },
        define("d", "A.y = Old.y"),
    ];
    for request in requests {
        let forged = author(&mut both.clone(), 3, 300, request);
        assert_ne!(digest_after([&old, &new, &forged]), digest_after([&old, &forged, &new]));
        assert!(forged.named_edits().contains(&(new.writer, new.time)));
    }
    assert_eq!((old.named_edits(), new.named_edits()), (vec![], vec![(old.writer, old.time)]));
}
