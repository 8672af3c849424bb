//! A large message on a line of 256 kbit/s.

use bytes::Bytes;
use loft_wire::{ToCopy, encode, in_pieces};

use crate::script::Script;

const BYTES_PER_MS: usize = 32;

/// The pieces of a colleague's paste.
fn paste(script: &mut Script) -> Vec<Bytes> {
    let valve =
        |n: u64| format!(r#"{{"op":"create","shape":"V{n}","kind":"box","label":"{:064x}"}}"#, n * 7919);
    let valves = Vec::from_iter((0..5_000).map(valve)).join(",");
    let feed: ToCopy = script.colleague(&format!(r#"{{"op":"batch","edits":[{valves}]}}"#));
    let pieces = Vec::from_iter(encode(&feed).iter().flat_map(|frame| in_pieces(frame)));
    assert!(pieces.len() > 10, "it takes only {} pieces", pieces.len());
    pieces
}

fn trickle(script: &mut Script, pieces: &[Bytes]) {
    for piece in pieces {
        script.wait_ms((piece.len() / BYTES_PER_MS) as u64);
        script.hear(piece);
    }
}

#[test]
fn a_copy_whose_answer_is_behind_a_paste_dials_nobody_and_blames_no_server() {
    let mut script = Script::open(|_| {});
    let pieces = paste(&mut script);
    script.set("A.x", 1);
    trickle(&mut script, &pieces);
    script.wait_ms(50);
    script.save_and_feed();
    script.expect(&[
        "send w1",
        "not saving: a large download is ahead of the server's answer on this line",
        "saved #1",
    ]);
    assert_eq!(script.mm("V4999.x"), 0);
}

#[test]
fn a_copy_that_catches_up_on_a_paste_after_a_failure_makes_no_deposit_meanwhile() {
    let mut script = Script::open(|_| {});
    let pieces = paste(&mut script);
    script.set("A.x", 1);
    script.hang_up();
    script.receive([script.welcome()]);
    script.take_transcript();
    trickle(&mut script, &pieces);
    assert!(!script.take_transcript().iter().any(|line| line.starts_with("dial")));
}

#[test]
fn a_node_that_stops_in_the_middle_of_a_message_is_left() {
    let mut script = Script::open(|_| {});
    let pieces = paste(&mut script);
    trickle(&mut script, &pieces[..3]);
    script.wait_ms(4_200);
    assert!(script.take_transcript().iter().any(|line| line.starts_with("dial B")));
}
