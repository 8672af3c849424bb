//! Posts: making, replacing and ending them, and carrying them in snapshots and patches.

use loft_authoring::Authoring;
use loft_layout::{Board, Edit, Layout, MAX_POST_BYTES, Op, Reason, Ref, Request, Writer};

fn post(name: &str, body: &str) -> Request {
    Request::Post { name: name.into(), body: body.into() }
}

fn unpost(name: &str) -> Request {
    Request::Unpost { name: name.into() }
}

fn make(layout: &mut Layout, writer: u64, request: Request) -> Edit {
    let edit = layout.author(Writer::from_random(writer), writer, &request).unwrap().edit;
    Edit::decode_new(&edit.encode()).unwrap()
}

fn shown(layout: &Layout, prefix: &str) -> Vec<String> {
    layout.posts_under(prefix).map(|it| format!("{}={}", it.name, it.body)).collect()
}

#[test]
fn the_newer_of_concurrent_posts_shows_and_an_ending_spares_what_its_author_had_not_seen() {
    let mut one = Layout::new();
    make(&mut one, 1, Request::Batch(vec![post("a/1", "old"), post("a/2", "old"), post("b", "other")]));
    let (mut two, base) = (one.clone(), one.base());
    let early = make(&mut one, 10, Request::Batch(vec![post("a/1", "early"), post("a/2", "unseen")]));
    let late = make(&mut two, 20, Request::Batch(vec![post("a/1", "late"), unpost("a/2")]));
    let mut patched = one.clone();
    patched.merge(&two.patch(base)).unwrap();
    one.apply(&late);
    two.apply(&early);
    for layout in [&two, &patched, &Layout::load(&one.snapshot()).unwrap()] {
        assert_eq!(shown(layout, "a/"), ["a/1=late", "a/2=unseen"]);
        assert_eq!((layout.digest(), layout.posts_version()), (one.digest(), one.posts_version()));
    }
    make(&mut one, 10, unpost("a/1"));
    assert_eq!(one.post("a/1"), None);
    assert_ne!(one.digest_of(Some(0)), two.digest_of(Some(0)));
}

#[test]
fn nothing_stays_of_posts_that_have_ended_or_were_refused() {
    let mut layout = Layout::new();
    make(&mut layout, 1, post("a", "kept"));
    let before = layout.digest();
    let refused =
        Request::Batch(vec![post("a", "new"), post("b", ""), Request::Delete { shape: "X".into() }]);
    assert!(layout.author(Writer::from_random(1), 0, &refused).is_err());
    assert_eq!(layout.digest(), before);
    make(&mut layout, 1, unpost("a"));
    assert_eq!((layout.digest(), layout.posts_version()), (Layout::new().digest(), 0));
}

#[test]
fn a_patch_leaves_out_the_bodies_that_its_base_has() {
    let mut layout = Layout::new();
    make(&mut layout, 1, post("a", &String::from_iter((0..9_999).map(|it: u32| it.to_string()))));
    assert!(layout.patch(layout.base()).len() < 200);
}

#[test]
fn each_board_has_its_own_room_and_gets_it_back() {
    let (mut layout, writer, body) = (Layout::new(), Writer::from_random(1), "x".repeat(MAX_POST_BYTES));
    let mut ask = |request| layout.author(writer, 0, &request).map(drop).map_err(|it| it.reason);
    assert_eq!((0..9).take_while(|it| ask(post(&it.to_string(), &body)).is_ok()).count(), 7);
    assert_eq!(ask(post("more", &body)), Err(Reason::Limit));
    assert_eq!(ask(post("comments/1", &body[..Board::Comments.max_post_bytes()])), Ok(()));
    assert_eq!(ask(post("comments/1", &body[..=Board::Comments.max_post_bytes()])), Err(Reason::Limit));
    assert_eq!(ask(Request::Batch(vec![unpost("0"), post("more", &body)])), Ok(()));
}

#[test]
fn an_edit_that_passes_for_a_comment_changes_nothing_else() {
    let mut layout = Layout::new();
    assert!(!make(&mut layout, 1, post("branches/1", "")).only_comments());
    assert!(
        !make(&mut layout, 1, Request::Batch(vec![post("comments/1", ""), post("b", "")])).only_comments()
    );
    let mut edit = make(&mut layout.clone(), 2, post("comments/1", "again"));
    let branch = Ref::new(layout.post("branches/1").unwrap().id, edit.priority());
    edit.ops.push(Op::Unpost { post: branch, name: "comments/1".into() });
    assert!(edit.only_comments() && layout.apply(&edit));
    assert_eq!(shown(&layout, ""), ["b=", "branches/1=", "comments/1=again"]);
}
