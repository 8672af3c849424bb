//! Branches on layouts with no cluster.

mod clashes;
mod frozen;
#[path = "../../../layout/tests/support/mod.rs"]
mod support;
mod together;

use std::collections::BTreeSet;

use loft_authoring::Authoring;
use loft_branch::{Branch, Comparison, View};
use loft_layout::{Edit, Layout, Reason, Request, Value, Writer};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use self::support::{random_request, seeds, seeds_with_relations, seeds_with_types, with_relations};

/// What a layout shows, by shape. Its ties are under no shape.
fn picture(layout: &Layout) -> BTreeSet<(String, String)> {
    let values =
        layout.shapes().flat_map(|it| it.attributes()).filter(|it| it.value() != Value::empty(it.field()));
    let values = values.map(|it| (it.shape().name().into(), format!("{} {:?}", it.name(), it.value())));
    let shapes = layout.shapes().map(|it| (it.name().into(), it.kind().into()));
    let constraints = layout.constraints().map(|it| format!("{} {}", it.name(), it.eq()));
    let ties = constraints.chain(layout.checks().map(|it| format!("{} {}", it.name(), it.rule())));
    values.chain(shapes).chain(ties.map(|it| (String::new(), it))).collect()
}

fn assert_same(one: &Layout, other: &Layout, context: &str) {
    let (one, other) = (picture(one), picture(other));
    let [lacking, extra] = [one.difference(&other), other.difference(&one)].map(Vec::from_iter);
    assert!(one == other, "{context}: {lacking:?} against {extra:?}");
}

fn make(layout: &mut Layout, writer: u64, request: &Request) -> Edit {
    layout.author(Writer::from_random(writer), 1_000_000, request).unwrap().edit
}

fn parse(edits: &str) -> Request {
    Request::Batch(edits.lines().map(|it| loft_formats::parse_edit(it).unwrap()).collect())
}

/// A live layout, and a view of its branch `b`.
struct Desk {
    live: Layout,
    view: View,
}

impl Desk {
    fn on(mut live: Layout) -> Self {
        let create = Branch::of(&live, "b").create("").unwrap();
        make(&mut live, 2, &create);
        Self { view: View::new(&live, "b", 77), live }
    }

    /// B is 100 to the right of A, and C is free.
    fn new() -> Self {
        let mut live = Layout::new();
        let edits = r#"{"op":"create","shape":"A","kind":"box"}
            {"op":"create","shape":"B","kind":"box"}
            {"op":"create","shape":"C","kind":"box"}
            {"op":"define","constraint":"ab","eq":"B.x = A.x + 100"}"#;
        make(&mut live, 2, &parse(edits));
        Self::on(live)
    }

    fn step(&mut self, edits: &str) -> Edit {
        self.view.edit(&self.live, 0, &parse(edits)).unwrap();
        self.post().unwrap()
    }

    fn post(&mut self) -> Option<Edit> {
        self.view.post(&self.live).map(|post| make(&mut self.live, 2, &post.unwrap()))
    }

    fn colleague(&mut self, edits: &str) {
        make(&mut self.live, 3, &parse(edits));
        self.view.renew(&self.live);
    }

    fn compare(&self) -> Comparison {
        Branch::of(&self.live, "b").compare()
    }

    fn questions(&self) -> Vec<String> {
        self.compare().plan.questions.into_iter().map(|it| it.message).collect()
    }

    fn publish(&mut self) {
        let requests = self.compare().plan.requests;
        make(&mut self.live, 4, &Request::Batch(requests));
    }
}

fn xs<const N: usize>(layout: &Layout, shapes: [&str; N]) -> [i64; N] {
    shapes.map(|it| {
        if let Some(Value::Number(x)) = layout.get(&format!("{it}.x")) { x / 1_000 } else { panic!("{it}") }
    })
}

fn random_layout(random: &mut ChaCha8Rng) -> Layout {
    let mut layout = Layout::new();
    for _ in 0..40 {
        let request = random_request(&layout, random, 0);
        _ = layout.author(Writer::from_random(2), 1_000, &request);
    }
    layout
}

/// Mostly moves along x, some of them in batches, and enough relations for many to go through.
fn move_among_relations(layout: &Layout, random: &mut ChaCha8Rng, depth: u32) -> Request {
    let shape = layout.shapes().take(5).choose(random).map(|it| it.name().into()).unwrap_or_default();
    match random.random_range(0..10) {
        0..2 if depth == 0 => {
            Request::Batch((0..3).map(|_| move_among_relations(layout, random, 1)).collect())
        }
        0..6 => Request::Move { shapes: vec![shape], dx: random.random_range(1..9) * 6_000, dy: 0 },
        _ => {
            let mut requests = std::iter::repeat_with(|| with_relations(layout, random, depth));
            let relation = requests.by_ref().take(3).find(|it| matches!(it, Request::Restate { .. }));
            relation.or_else(|| requests.next()).unwrap()
        }
    }
}

#[test]
fn a_branch_shows_lists_and_publishes_what_its_edits_would_have_made() {
    let moves = seeds(300).map(|seed| (seed, move_among_relations as _));
    for (seed, random_request) in seeds_with_types(300).chain(seeds_with_relations(200)).chain(moves) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut direct = random_layout(random);
        let mut desk = Desk::on(direct.clone());
        for _ in 0..random.random_range(1..20) {
            let request = random_request(&direct, random, 0);
            let context = format!("seed {seed}, {request:?}");
            let is_made = direct.author(Writer::from_random(5), 0, &request).is_ok();
            assert_eq!(desk.view.edit(&desk.live, 0, &request).is_ok(), is_made, "{context}");
            assert_same(&direct, desk.view.layout(), &context);
            random.random_bool(0.7).then(|| desk.post());
            // The next edit is then made on what the steps have stored.
            if seed % 2 == 1 {
                desk.view.renew(&desk.live);
            }
        }
        desk.post();
        let (plan, context) = (desk.compare().plan, format!("seed {seed}"));
        assert_eq!(plan.questions, [], "{context}");
        for (shape, _) in picture(&desk.live).symmetric_difference(&picture(&direct)) {
            assert!(shape.is_empty() || plan.deeds.iter().any(|it| it.shape == *shape), "{context}: {shape}");
        }
        assert_same(&direct, View::new(&desk.live, "b", 1).layout(), &context);
        desk.publish();
        assert_same(&direct, &desk.live, &context);
    }
}

#[test]
fn whatever_colleagues_do_what_is_published_is_what_was_seen() {
    for (seed, random_request) in seeds_with_types(300).chain(seeds_with_relations(200)) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut desk = Desk::on(random_layout(random));
        for _ in 0..15 {
            _ = desk.view.edit(&desk.live, 0, &random_request(desk.view.layout(), random, 0));
            desk.post();
            let request = random_request(&desk.live, random, 0);
            if let Ok(theirs) = desk.live.author(Writer::from_random(3), 0, &request) {
                desk.view.merge(&theirs.edit);
                desk.view.solve();
            }
            random.random_bool(0.5).then(|| desk.view.renew(&desk.live));
        }
        desk.view.renew(&desk.live);
        desk.publish();
        assert_same(desk.view.layout(), &desk.live, &format!("seed {seed}"));
    }
}

#[test]
fn shelved_edits_are_published_as_they_were_made() {
    for (seed, random_request) in seeds_with_types(300) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut desk, mut edits) = (Desk::on(random_layout(random)), Vec::new());
        let mut laptop = desk.live.clone();
        for _ in 0..10 {
            let request = random_request(&laptop, random, 0);
            edits.extend(laptop.author(Writer::from_random(5), 0, &request).map(|it| it.edit));
        }
        if let Some(post) = Branch::of(&desk.live, "b").shelve(2_000_000, &edits, "") {
            desk.live.author(Writer::from_random(6), 2_000_000, &post.unwrap()).unwrap();
        }
        desk.publish();
        assert_same(&laptop, &desk.live, &format!("seed {seed}"));
    }
}

#[test]
fn a_repeated_move_through_a_relation_keeps_its_source_as_it_would_live() {
    let mut desk = Desk::on(Layout::new());
    desk.colleague(
        r#"{"op":"create","shape":"A","kind":"box"}
        {"op":"create","shape":"B","kind":"box","x":100}
        {"op":"create","shape":"C","kind":"box","x":200}
        {"op":"create","shape":"D","kind":"box","x":300}
        {"op":"define","constraint":"p","eq":"C.x - B.x = B.x - A.x","restate":true}
        {"op":"define","constraint":"q","eq":"D.x - C.x = B.x - A.x","restate":true}"#,
    );
    let mut direct = desk.live.clone();
    let locked = ["A", "B", "C", "D"].into_iter().find(|it| {
        let attribute = direct.attribute(&format!("{it}.x")).unwrap();
        loft_authoring::Levers::new(&direct).goes_through(attribute)
    });
    for _ in 0..3 {
        let nudge = format!(r#"{{"op":"move","shapes":["{}"],"dx":60}}"#, locked.unwrap());
        make(&mut direct, 5, &parse(&nudge));
        desk.step(&nudge);
        assert_same(&direct, desk.view.layout(), "as it is made");
        desk.view.renew(&desk.live);
    }
    let mut untied = Desk { live: desk.live.clone(), view: desk.view.clone() };
    desk.publish();
    assert_same(&direct, &desk.live, "as it is published");

    untied.colleague(r#"{"op":"remove","constraint":"p"}"#);
    untied.colleague(r#"{"op":"remove","constraint":"q"}"#);
    assert_eq!(xs(untied.view.layout(), [locked.unwrap()]), xs(&direct, [locked.unwrap()]));
}

#[test]
fn a_write_that_a_lock_held_counts_for_the_choice_of_a_source_and_never_shows() {
    let mut desk = Desk::on(Layout::new());
    desk.colleague(
        r#"{"op":"create","shape":"A","kind":"box"}
        {"op":"create","shape":"B","kind":"box","x":100}
        {"op":"create","shape":"C","kind":"box","x":200}"#,
    );
    desk.colleague(r#"{"op":"define","constraint":"lock","eq":"C.x := 200"}"#);
    let (mut direct, held) = (desk.live.clone(), r#"{"op":"set","values":{"C.x":7,"B.x":100}}"#);

    let mut unlocked = Desk { live: desk.live.clone(), view: desk.view.clone() };
    unlocked.step(held);
    unlocked.colleague(r#"{"op":"remove","constraint":"lock"}"#);
    assert_eq!(xs(unlocked.view.layout(), ["C"]), [200]);

    for edit in [
        held,
        r#"{"op":"remove","constraint":"lock"}"#,
        r#"{"op":"define","constraint":"p","eq":"C.x = 2 * B.x - A.x","adjust":["C.x"],"restate":true}"#,
        r#"{"op":"move","shapes":["C"],"dx":60}"#,
    ] {
        make(&mut direct, 5, &parse(edit));
        desk.step(edit);
    }
    assert_eq!(xs(&direct, ["A", "B", "C"]), [0, 130, 260]);
    assert_same(&direct, desk.view.layout(), "after the move");
}

#[test]
fn a_view_follows_live_edits_beneath_its_own_without_a_new_clone() {
    let mut desk = Desk::new();
    desk.step(r#"{"op":"move","shapes":["A"],"dx":10}"#);
    let (theirs, generation) = (parse(r#"{"op":"set","values":{"B.x":7,"C.x":7}}"#), desk.view.generation());
    desk.view.merge(&make(&mut desk.live, 3, &theirs));
    desk.view.solve();
    assert_eq!((xs(desk.view.layout(), ["A", "B", "C"]), desk.view.generation()), ([10, 110, 7], generation));
}

#[test]
fn newer_work_and_freezes_are_asked_about() {
    let mut desk = Desk::new();
    desk.step(r#"{"op":"set","values":{"A.x":10,"B.w":5}}"#);
    desk.step(r#"{"op":"delete","shape":"C"}"#);
    desk.step(r#"{"op":"create","shape":"N","kind":"box"}"#);
    desk.step(r#"{"op":"define","constraint":"an","eq":"N.x = A.x + 1"}"#);
    desk.colleague(r#"{"op":"set","values":{"A.y":3}}"#);
    assert_eq!(desk.questions(), [""; 0]);

    desk.colleague(r#"{"op":"set","values":{"B.x":105,"C.label":"wanted"}}"#);
    desk.colleague(r#"{"op":"create","shape":"N","kind":"box","x":9}"#);
    desk.step(r#"{"op":"set","values":{"A.x":20}}"#);
    let expected = [
        "N comes as N_2, since another shape has its id",
        "C has since been changed, and would be deleted",
        "A.x has since been changed from 0 to 5, and would become 20",
        "B.x has since been set or tied, and would become 120",
    ];
    assert_eq!(desk.questions(), expected);

    let freeze = r#"{"op":"freeze","freeze":"f","shapes":["B"]}"#;
    assert_eq!(desk.view.edit(&desk.live, 0, &parse(freeze)).unwrap_err().reason, Reason::Forbidden);
    desk.colleague(freeze);
    let doubts = Vec::from_iter(desk.compare().plan.questions.iter().map(|it| it.doubt.as_str()));
    assert_eq!(doubts, ["frozen", "frozen", "frozen", "misfit", "changed"]);
    desk.publish();
    assert_eq!(xs(&desk.live, ["A", "N", "N_2"]), [5, 9, 6]);
}

#[test]
fn a_step_that_comes_after_publishing_opens_the_branch_again() {
    let mut laptop = Desk::new();
    laptop.step(r#"{"op":"create","shape":"N","kind":"box"}"#);
    let mut office = Desk { live: laptop.live.clone(), view: laptop.view.clone() };
    office.publish();
    assert_eq!(Branch::all(&office.live).count(), 0);
    office.live.apply(&laptop.step(r#"{"op":"set","values":{"N.x":4}}"#));
    assert_eq!(Vec::from_iter(Branch::all(&office.live).map(|it| it.step_count())), [1]);
    office.publish();
    assert_eq!((xs(&office.live, ["N"]), office.live.shape_count()), ([4], 4));
}

#[test]
fn an_undo_takes_its_step_out_unless_it_leaves_something_changed() {
    let set = |x: u32, role: &str| {
        let gesture = loft_layout::Gesture {
            number: x + 1,
            role: *loft_layout::Role::ALL.iter().find(|it| it.as_str() == role).unwrap(),
        };
        parse(&format!(r#"{{"op":"set","values":{{"A.x":{x}}}}}"#)).in_gesture(gesture)
    };
    for (back_to, steps, shown) in [(0, 0, 50), (3, 2, 3)] {
        let mut desk = Desk::new();
        for request in [set(10, "do"), set(back_to, "undo")] {
            desk.view.edit(&desk.live, 0, &request).unwrap();
            desk.post();
        }
        desk.colleague(r#"{"op":"set","values":{"A.x":50}}"#);
        assert_eq!(
            (Branch::of(&desk.live, "b").step_count(), xs(desk.view.layout(), ["A"])),
            (steps, [shown])
        );
    }
}

#[test]
fn a_drag_takes_no_more_room_for_its_frames() {
    let size = |frames: std::ops::RangeInclusive<u32>| {
        let mut desk = Desk::new();
        for x in frames {
            desk.view
                .edit(&desk.live, 0, &parse(&format!(r#"{{"op":"set","values":{{"A.x":{x}}}}}"#)))
                .unwrap();
        }
        desk.post().unwrap().encode().len()
    };
    assert_eq!(size(1..=500), size(500..=500));
}

/// The body of a step that only asks a question, and unpacks to so many bytes.
fn padded_step(bytes: u64) -> String {
    use std::io::Read;
    let start = br#"{"time_us":1,"parts":[{"caution":"read"}]"#;
    let json = start.chain(std::io::repeat(b' ').take(bytes - start.len() as u64 - 1)).chain(&b"}"[..]);
    let mut packed = Vec::new();
    flate2::read::DeflateEncoder::new(json, flate2::Compression::new(3)).read_to_end(&mut packed).unwrap();
    base64::Engine::encode(&base64::prelude::BASE64_STANDARD, packed)
}

#[test]
fn a_branch_is_read_and_added_to_only_up_to_512_mib() {
    let (mut desk, body) = (Desk::new(), padded_step(128 << 20));
    desk.step(r#"{"op":"set","values":{"C.x":7}}"#);
    let name = |at| format!("branches/b/steps/0-{at:02}");
    let post = |at| Request::Post { name: name(at), body: body.as_str().into() };
    make(&mut desk.live, 3, &Request::Batch((0..12).map(post).collect()));
    desk.view.follow_steps(&desk.live);
    assert_eq!(xs(desk.view.layout(), ["C"]), [0], "the last step is read");
    let questions = desk.questions();
    assert!(questions.iter().any(|it| it.contains("beyond the branch's first 512 MiB")), "{questions:?}");

    desk.view.edit(&desk.live, 0, &parse(r#"{"op":"set","values":{"A.x":5}}"#)).unwrap();
    assert_eq!(desk.view.post(&desk.live).unwrap().unwrap_err().reason, Reason::Limit);
    assert_eq!(xs(desk.view.layout(), ["A"]), [0]);

    make(&mut desk.live, 3, &Request::Batch((3..12).map(|at| Request::Unpost { name: name(at) }).collect()));
    desk.view.follow_steps(&desk.live);
    desk.step(r#"{"op":"set","values":{"A.x":5}}"#);
    assert_eq!(xs(desk.view.layout(), ["A", "C"]), [5, 7]);
}

#[test]
fn a_step_of_over_256_mib_that_0_4_0_saved_is_read_only_on_request() {
    let (mut desk, body) = (Desk::new(), padded_step((256 << 20) + 1));
    desk.colleague(&format!(r#"{{"op":"post","name":"branches/b/steps/0","body":"{body}"}}"#));
    assert!(matches!(&desk.questions()[..], [only] if only.starts_with("left out: a step of over 256 MiB")));
    let questions = Branch::of(&desk.live, "b").compare_unlimited().plan.questions;
    assert_eq!(Vec::from_iter(questions.iter().map(|it| &it.message)), ["read"]);
}

#[test]
fn a_step_that_cannot_be_read_is_asked_about() {
    let mut desk = Desk::new();
    desk.colleague(r#"{"op":"post","name":"branches/b/steps/0","body":"?"}"#);
    assert_eq!(desk.questions(), ["left out: a step that cannot be read"]);
}

#[test]
fn a_constraint_clashes_with_newer_work_on_its_follower_and_not_on_its_leader() {
    let mut desk = Desk::new();
    desk.step(r#"{"op":"define","constraint":"ca","eq":"C.y = A.y + 5"}"#);
    desk.colleague(r#"{"op":"set","values":{"A.y":1}}"#);
    assert_eq!(desk.questions(), [""; 0]);
    desk.colleague(r#"{"op":"set","values":{"C.y":2}}"#);
    assert_eq!(desk.questions(), ["C.y has since been changed from 0 to 2, and would become 6"]);
}

#[test]
fn two_people_on_one_branch_come_to_see_the_same() {
    let mut ann = Desk::new();
    let mut bob = View::new(&ann.live, "b", 1);
    bob.edit(&ann.live, 0, &parse(r#"{"op":"set","values":{"B.x":1,"C.x":1}}"#)).unwrap();
    let concurrent = bob.post(&ann.live).unwrap().unwrap();
    ann.step(r#"{"op":"set","values":{"A.x":2}}"#);
    make(&mut ann.live, 3, &concurrent);
    for (view, clones) in [(&mut ann.view, 2), (&mut bob, 1)] {
        view.follow_steps(&ann.live);
        assert_eq!((xs(view.layout(), ["B", "C"]), view.generation()), ([102, 1], clones));
    }
}

/// Release 0.4.0 stored this step, which has every kind of request.
#[test]
fn a_stored_step_is_read() {
    let mut desk = Desk::new();
    let body = include_str!("../step-0.4.0.txt").trim().into();
    make(&mut desk.live, 2, &Request::Post { name: "branches/b/steps/1".into(), body });
    assert_eq!(desk.questions(), [""; 0]);
    desk.publish();
    let live = &desk.live;
    assert_eq!(xs(live, ["A", "B", "N"]), [0, 8, 7]);
    assert_eq!([live.shape_count(), live.constraint_count(), live.check_count()], [3, 1, 1]);
}

#[test]
fn a_value_that_no_longer_fits_is_left_out_alone() {
    let mut desk = Desk::new();
    desk.step(r#"{"op":"set","values":{"A.deck":"upper","B.deck":"upper","B.x":300,"A.x":5}}"#);
    desk.step(r#"{"op":"set","values":{"C.y":1}}"#);
    desk.colleague(r#"{"op":"set","values":{"A.deck":3}}"#);
    desk.colleague(r#"{"op":"check","check":"k","rule":"A.deck <= 5"}"#);
    assert!(matches!(&desk.questions()[..], [only] if only.contains("A.deck")), "{:?}", desk.questions());
    desk.publish();
    assert_eq!((desk.live.get("B.deck"), xs(&desk.live, ["A"])), (Some(Value::Text("upper".into())), [5]));
}

#[test]
fn a_step_that_could_not_be_read_again_is_refused_and_undone() {
    let mut desk = Desk::new();
    // JSON takes six bytes for each of these characters.
    let text = Value::Text("\u{1}".repeat(4_000));
    let create = |at| Request::Create {
        shape: format!("S{at}"),
        kind: "box".into(),
        values: vec![("spec".into(), text.clone())],
    };
    desk.view.edit(&desk.live, 0, &Request::Batch((0..12_000).map(create).collect())).unwrap();
    assert_eq!(desk.view.post(&desk.live).unwrap().err().map(|it| it.reason), Some(Reason::Limit));
    assert_eq!(desk.view.layout().shape_count(), 3);
}

#[test]
fn a_valve_keeps_the_rank_that_it_had_when_a_branch_tied_it_to_its_pipe() {
    let mut desk = Desk::on(Layout::new());
    desk.colleague(
        r#"{"op":"create","shape":"P","kind":"pipe","x2":1000,"bore":50,"start_open":"a","end_open":"b"}
        {"op":"create","shape":"R","kind":"pipe","x1":600,"x2":600,"y2":500,"start_on":"P","end_open":"c"}
        {"op":"define","constraint":"c1","eq":"R.y1 = P.y1"}"#,
    );
    desk.step(
        r#"{"op":"create","shape":"V","kind":"valve","w":60,"h":80,"sits_on":"P"}
        {"op":"define","constraint":"c2","eq":"V.cx := P.x2 - 700"}
        {"op":"define","constraint":"c3","eq":"V.cy := P.y1"}"#,
    );
    assert_eq!(xs(desk.view.layout(), ["V"]), [270]);
    desk.colleague(r#"{"op":"set","values":{"P.x2":1500}}"#);
    desk.view.renew(&desk.live);
    let wrongs =
        |layout| Vec::from_iter(loft_piping::LayoutPiping::problems(layout).into_iter().map(|it| it.message));
    let shown = wrongs(desk.view.layout());
    assert_eq!(shown, ["R and V have changed places on P"]);
    desk.publish();
    assert_eq!(xs(&desk.live, ["V"]), [770]);
    let problems = loft_piping::LayoutPiping::problems(&desk.live);
    assert_eq!(Vec::from_iter(problems.into_iter().map(|it| it.message)), shown);
}
