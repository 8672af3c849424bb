//! The model knows what a curtain hides.

use loft_authoring::{Authoring, Next, Rehearsal};
use loft_layout::model::{observe, replay};
use loft_layout::{Layout, Request, Ruling, Writer};

#[test]
fn a_check_that_stays_hidden_once_its_import_is_accepted_differs_from_the_replay() {
    let (mut layout, writer, mut edits) = (Layout::new(), Writer::from_random(1), Vec::new());
    let (mut clone, mut rehearsal) = (layout.clone(), Rehearsal::new(&layout, writer));
    let create = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
    let check = Request::Check { check: "k".into(), rule: "A.w >= 0".into() };
    rehearsal.add(&mut clone, vec![create, check]).unwrap();
    let mut delivery = rehearsal.finish(&clone);
    while let Ok(Next::Make(request)) = delivery.next(&layout, writer) {
        assert_eq!(observe(&layout), replay(&edits, &[]));
        edits.push(layout.author(writer, layout.latest_time() + 1, &request).unwrap().edit);
    }
    let rulings = [Ruling { verdicts: layout.judge(&[]).unwrap(), ..Ruling::default() }];
    // The planted fault: the verdict has not raised the curtain.
    assert_ne!(observe(&layout), replay(&edits, &rulings));
    layout.apply_ruling(&rulings[0]);
    layout.solve();
    assert!(layout.check("k").is_some());
    assert_eq!(observe(&layout), replay(&edits, &rulings));
}
