//! What a server clears up unasked.

use loft_api::{Live, Sweeper};
use loft_authoring::Authoring;
use loft_layout::{Ruling, Writer};

use crate::server::Scripted;

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_that_has_lost_its_tie_ends_but_not_while_the_layout_is_archived() {
    let server = Scripted::default();
    for edit in [
        r#"{"op":"create","shape":"A","kind":"box"}"#,
        r#"{"op":"create","shape":"B","kind":"box"}"#,
        r#"{"op":"define","constraint":"c","eq":"B.x := A.x"}"#,
        r#"{"op":"freeze","freeze":"aft","shapes":["B"]}"#,
        r#"{"op":"remove","constraint":"c"}"#,
    ] {
        let layout = &mut server.script().layout;
        layout.author(Writer::from_random(2), 1, &loft_formats::parse_edit(edit).unwrap()).unwrap();
        let verdicts = layout.judge_after(&[]);
        layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
        layout.solve();
    }
    let loose_pins = || server.script().layout.freeze("aft").unwrap().loose_pins().len();
    for (is_archived, edits_and_pins) in [(true, (0, 1)), (false, (1, 0))] {
        server.script().saves = true;
        server.script().lines = [loft_wire::ToCopy::CaughtUp].into();
        Live::new(server.clone()).sweep(&mut Sweeper::default(), is_archived).await.unwrap();
        let edits = server.script().sent.len();
        assert_eq!((edits, loose_pins()), edits_and_pins);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_from_level_8_is_given_its_cuts_once() {
    let server = Scripted::default();
    for edit in [
        r#"{"op":"create","shape":"P","kind":"pipe","x2":900}"#,
        r#"{"op":"freeze","freeze":"aft","shapes":["P"]}"#,
    ] {
        let (layout, request) = (&mut server.script().layout, loft_formats::parse_edit(edit).unwrap());
        layout.authoring_at_level(8, |it| it.author(Writer::from_random(2), 1, &request)).unwrap();
        let verdicts = layout.judge_after(&[]);
        layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
        layout.solve();
    }
    for (is_archived, edits_and_lack) in [(true, (0, true)), (false, (1, false)), (false, (1, false))] {
        server.script().saves = true;
        server.script().lines = [loft_wire::ToCopy::CaughtUp].into();
        Live::new(server.clone()).sweep(&mut Sweeper::default(), is_archived).await.unwrap();
        let script = server.script();
        assert_eq!((script.sent.len(), script.layout.freeze("aft").unwrap().lacks_cuts()), edits_and_lack);
    }
}
