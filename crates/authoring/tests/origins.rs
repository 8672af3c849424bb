//! Shapes that come back, and the work that finds them again.

use loft_authoring::{Authoring, Restoration, Restoring};
use loft_layout::{Edit, Key, Layout, Piece, Reason, Request, Value, Writer};
use loft_piping::{LayoutPiping, ProblemKind};

#[derive(Clone)]
struct Person {
    layout: Layout,
    writer: Writer,
}

impl Person {
    fn with(edits: Vec<Request>) -> Self {
        let mut person = Self { layout: Layout::new(), writer: Writer::from_random(1) };
        person.edit(edits);
        person
    }

    fn colleague(&self) -> Self {
        Self { layout: self.layout.clone(), writer: Writer::from_random(2) }
    }

    fn edit(&mut self, edits: Vec<Request>) -> Edit {
        let edit = self.layout.author(self.writer, 0, &Request::Batch(edits)).unwrap().edit;
        Edit::decode_new(&edit.encode()).unwrap()
    }

    fn bury(&mut self, shape: &str) -> Vec<Piece> {
        let pieces = self.layout.shape(shape).unwrap().pieces();
        self.edit(vec![Request::Delete { shape: shape.into() }]);
        pieces
    }

    fn restore(&mut self, pieces: &[Piece]) -> Restoration {
        let back = self.layout.restore(self.writer, pieces);
        self.edit(back.requests.clone());
        back
    }

    fn equations(&self) -> Vec<String> {
        self.layout.constraints().map(|it| it.eq()).collect()
    }
}

fn create(shape: &str) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() }
}

fn define(eq: &str) -> Request {
    Request::Define { constraint: "c".into(), eq: eq.into(), adjust: None, computes: None }
}

fn pair() -> Person {
    Person::with(vec![create("A"), create("B"), define("B.x = A.x + 50")])
}

#[test]
fn a_shape_keeps_its_origin_however_often_it_comes_back_and_through_a_snapshot() {
    let mut ann = pair();
    let first = ann.layout.shape("A").unwrap().handle();
    for _ in 0..3 {
        let grave = ann.bury("A");
        assert!(ann.layout.shape_by(first).is_none());
        ann.restore(&grave);
    }
    let loaded = Layout::load(&ann.layout.snapshot()).unwrap();
    let back = loaded.shape_by(first).unwrap();
    assert_eq!((&*back.name(), back.origin(), back.values().len()), ("A", first.origin, 6));
    assert_eq!((loaded.digest(), ann.equations()), (ann.layout.digest(), vec!["B.x = A.x + 50".into()]));
}

#[test]
fn a_tie_that_waits_finds_its_shape_under_a_new_id_and_never_a_namesake() {
    let mut ann = pair();
    let grave_of_a = ann.layout.shape("A").unwrap().pieces();
    let grave_of_b = ann.bury("B");
    ann.bury("A");
    ann.edit(vec![create("B")]);
    let later = Request::Batch(ann.restore(&grave_of_a).later);
    assert_eq!(ann.layout.rehearse(ann.writer, 0, &later).unwrap_err().reason, Reason::Unknown);
    assert_eq!(ann.restore(&grave_of_b[..1]).renamed, [["B".to_owned(), "B_2".to_owned()]]);
    ann.edit(vec![later]);
    assert_eq!(ann.equations(), ["B_2.x = A.x + 50"]);
}

#[test]
fn what_is_back_already_is_not_made_again() {
    let mut ann = pair();
    let mut grave = ann.bury("A");
    grave.push(Piece::write("A", grave[0].shapes()[0].1, "w", Value::Number(7)));
    let first = ann.restore(&grave);
    assert_eq!(ann.layout.get("A.w"), Some(Value::Number(7)));
    assert_eq!(ann.layout.restore(ann.writer, &grave), Restoration::default());
    let again = first.requests.iter().map(|it| it.with_shapes(|id| id.replace('A', "Z"))).collect();
    assert_eq!(
        ann.layout.rehearse(ann.writer, 0, &Request::Batch(again)).unwrap_err().reason,
        Reason::Duplicate
    );
}

#[test]
fn a_constraint_that_would_pull_its_neighbour_back_is_left_out() {
    let mut ann = Person::with(vec![create("A"), create("B"), define("B.x := A.x + 50")]);
    let grave = ann.bury("A");
    ann.edit(vec![Request::Move { shapes: vec!["B".into()], dx: 1, dy: 0 }]);
    assert_eq!(ann.restore(&grave).left_out, ["a constraint would move B.x, which has changed since"]);
    assert_eq!((ann.layout.get("B.x"), ann.layout.shape_count()), (Some(Value::Number(50_001)), 2));
}

#[test]
fn of_two_that_come_back_at_once_the_earlier_stands_and_the_later_is_a_problem() {
    let mut ann = Person::with(vec![create("A")]);
    let grave = ann.bury("A");
    let mut ben = ann.colleague();
    let [of_ann, of_ben] = [&mut ann, &mut ben].map(|it| {
        let requests = it.layout.restore(it.writer, &grave).requests;
        it.edit(requests)
    });
    for (person, edit) in [(&mut ann, &of_ben), (&mut ben, &of_ann)] {
        person.layout.apply(edit);
        person.layout.solve();
        let problems =
            Vec::from_iter(person.layout.problems().into_iter().map(|it| (it.kind, it.id.with_part(0))));
        assert_eq!(problems, [(ProblemKind::Double, of_ben.priority())]);
        assert_eq!(person.layout.shape_by(grave[0].shapes()[0].1).unwrap().id(), of_ann.priority());
    }
    ann.bury("A");
    assert_eq!(ann.layout.shape_by(grave[0].shapes()[0].1).unwrap().id(), of_ben.priority());
    assert_eq!(ann.layout.problems(), []);
}

#[test]
fn only_the_edit_that_makes_a_shape_can_give_it_an_origin() {
    let mut ann = pair();
    let origin = ann.bury("A")[0].shapes()[0].1.origin;
    let claim = Request::Origin { shape: "B".into(), origin };
    let write = Request::Set { values: vec![("B.'\0origin'".into(), Value::Text(format!("{origin:?}")))] };
    for request in [claim, write] {
        assert!(ann.layout.rehearse(ann.writer, 0, &request).is_err());
    }
}

#[test]
fn of_two_lost_values_that_have_been_tied_since_only_the_one_that_shows_is_closed() {
    let mut ann = Person::with(vec![create("A"), create("B"), define("B.y = A.y")]);
    let pieces = [("A", 100), ("B", 120)].map(|(name, y)| {
        let shape = ann.layout.shape(name).unwrap();
        Piece::write(name, shape.handle(), "y", Value::Number(y)).for_entry(Key::Work(shape.id()))
    });
    let back = ann.restore(&pieces);
    let closed = |it: &Request| if let Request::Close { key, .. } = it { Some(*key) } else { None };
    assert_eq!(ann.layout.get("B.y"), Some(Value::Number(100)));
    assert_eq!(Vec::from_iter(back.requests.iter().filter_map(closed)), [pieces[0].entry().unwrap()]);
    assert_eq!(back.left_out, ["B.y is now tied to another of these values"]);
}
