//! People who work on one branch, or on one name, without seeing each other.

use loft_branch::Ending;
use loft_layout::Sight;

use super::*;

const FELL: &str = "fell on the branch to a step whose author had not seen it";

/// Somebody with a copy of their own.
struct Person {
    writer: u64,
    live: Layout,
    view: View,
    unsent: Vec<Edit>,
    /// What they had seen when they began their next step.
    sight: Option<Sight>,
}

impl Person {
    fn with(live: &Layout, writer: u64) -> Self {
        Self {
            writer,
            live: live.clone(),
            view: View::new(live, "b", writer),
            unsent: Vec::new(),
            sight: None,
        }
    }

    fn make(&mut self, request: &Request) {
        self.unsent.push(make(&mut self.live, self.writer, request));
    }

    fn step(&mut self, second: u64, edits: &str) {
        self.view
            .edit_from(&self.live, second * 1_000_000, &parse(edits), self.sight.take().as_ref())
            .unwrap();
        let post = self.view.post(&self.live).unwrap().unwrap();
        self.make(&post);
    }

    fn begin_typing(&mut self) {
        self.sight = Some(self.view.layout().sight());
    }

    fn set_x(&mut self, second: u64, shape: &str, x: u64) {
        self.step(second, &format!(r#"{{"op":"set","values":{{"{shape}.x":{x}}}}}"#));
    }

    fn branch(&self) -> Branch<'_> {
        self.view.branch(&self.live)
    }

    fn questions(&self) -> Vec<String> {
        self.branch().compare().plan.questions.into_iter().map(|it| it.message).collect()
    }

    fn publish(&mut self) {
        self.make(&Request::Batch(self.branch().compare().plan.requests));
    }

    fn discard(&mut self) {
        self.make(&self.branch().discard().unwrap());
    }

    fn start(&mut self, note: &str) {
        self.make(&Branch::of(&self.live, "b").create(note).unwrap());
        self.view = View::new(&self.live, "b", self.writer);
    }

    fn hear(&mut self, other: &mut Self) {
        other.unsent.drain(..).for_each(|edit| _ = self.live.apply(&edit));
        self.live.solve();
        self.view.follow_steps(&self.live);
    }

    fn meet(&mut self, other: &mut Self) {
        self.hear(other);
        other.hear(self);
    }
}

fn two_people() -> [Person; 2] {
    let live = Desk::new().live;
    [10, 11].map(|writer| Person::with(&live, writer))
}

#[test]
fn the_later_write_wins_however_busy_the_other_author_was() {
    let [mut ann, mut ben] = two_people();
    (0..5).for_each(|x| ann.set_x(10, "C", x));
    ann.set_x(10, "A", 1);
    ben.set_x(12, "B", 300);
    ann.meet(&mut ben);
    assert_eq!([&ann, &ben].map(|it| xs(it.view.layout(), ["A"])), [[200]; 2]);
    assert_eq!(ben.questions(), [format!("A.x = 1 {FELL}")]);
    ben.set_x(13, "A", 3);
    assert_eq!(ben.questions().len(), 1);
    ann.meet(&mut ben);
    ann.set_x(14, "A", 4);
    assert_eq!(ann.questions(), [""; 0]);
}

#[test]
fn work_on_a_shape_that_is_deleted_unseen_is_a_loss_whichever_came_first() {
    for second in [9, 11] {
        let [mut ann, mut ben] = two_people();
        ann.set_x(10, "C", 1);
        ann.step(10, r#"{"op":"check","check":"k","rule":"C.x <= 5"}"#);
        ben.step(second, r#"{"op":"delete","shape":"C"}"#);
        ann.meet(&mut ben);
        assert_eq!(ann.view.mishaps().count(), 2);
        assert!(ann.questions().ends_with(&[format!("k, `C.x <= 5`, {FELL}"), format!("C.x = 1 {FELL}")]));
    }
}

#[test]
fn a_loss_is_found_among_more_writers_than_a_step_lists() {
    let [mut ann, mut scripts] = two_people();
    ann.set_x(10, "A", 1);
    for count in 0..40 {
        scripts.view = View::new(&scripts.live, "b", 100 + count);
        scripts.set_x(20 + count, if count < 39 { "C" } else { "A" }, count);
    }
    assert_eq!(scripts.questions(), [""; 0]);
    scripts.hear(&mut ann);
    assert_eq!(scripts.questions(), [format!("A.x = 1 {FELL}")]);
}

#[test]
fn a_late_step_stays_out_of_a_new_branch_with_its_name() {
    let [mut ann, mut ben] = two_people();
    ann.step(10, r#"{"op":"delete","shape":"C"}"#);
    ben.discard();
    ben.start("anew");
    ben.set_x(11, "A", 7);
    ann.meet(&mut ben);
    let names = Vec::from_iter(Branch::all(&ben.live).map(|it| it.name()));
    assert_eq!(names, ["b".into(), ann.branch().identity().to_string()]);
    assert_eq!(Branch::open(&ben.live, &names[1]).unwrap().step_count(), 1);
    ben.publish();
    assert_eq!(xs(&ben.live, ["A", "C"]), [7, 0]);
    assert_eq!(Branch::open(&ben.live, "b").err().unwrap().message, "the branch b has been published");
    assert_eq!(Vec::from_iter(Branch::all(&ben.live).map(|it| it.name())), names[1..]);

    ann.discard();
    assert_eq!(ann.branch().if_open().err().unwrap().message, "the branch b has been discarded");
    assert_eq!(Branch::open(&ann.live, "b").unwrap().note(), "anew");
}

#[test]
fn branches_that_are_started_apart_under_one_name_stay_apart() {
    let [mut ann, mut ben] = two_people();
    ann.discard();
    ann.meet(&mut ben);
    for (person, shape) in [(&mut ann, "A"), (&mut ben, "C")] {
        person.start(shape);
        person.set_x(10, shape, 5);
    }
    ann.meet(&mut ben);
    ann.publish();
    ann.meet(&mut ben);
    assert_eq!(xs(&ben.live, ["A", "C"]), [5, 0]);
    assert_eq!((ben.branch().note(), ben.branch().step_count()), ("C", 1));
    assert!(Branch::open(&ben.live, "b").is_err() && Branch::open(&ben.live, &ben.branch().name()).is_ok());
}

#[test]
fn a_discard_does_not_hide_a_publication() {
    for (steps, ending) in
        [([0, 0], Ending::Published), ([1, 0], Ending::Published), ([0, 1], Ending::PartlyPublished)]
    {
        let [mut ann, mut ben] = two_people();
        ann.set_x(10, "A", 7);
        ann.meet(&mut ben);
        (0..steps[0]).for_each(|_| ann.set_x(11, "C", 1));
        (0..steps[1]).for_each(|_| ben.set_x(11, "C", 2));
        ann.publish();
        ben.discard();
        ann.meet(&mut ben);
        assert_eq!(Branch::of(&ann.live, "b").ending(), Some(ending));
    }
}

#[test]
fn steps_without_marks_keep_their_order_before_new_ones() {
    let [mut ann, _] = two_people();
    let mut old = ann.live.clone();
    (1..=2).for_each(|x| ann.set_x(10, "A", x));
    for (post, name) in ann
        .live
        .posts_under("branches/b/steps/")
        .zip(["00000000000002-000000000001", "00000000000001-000000000002"])
    {
        make(
            &mut old,
            2,
            &Request::Post { name: format!("branches/b/steps/{name}"), body: post.body.into() },
        );
    }
    let mut ben = Person::with(&old, 11);
    assert_eq!(xs(ben.view.layout(), ["A"]), [1]);
    ben.set_x(20, "A", 3);
    assert_eq!((ben.branch().step_count(), xs(View::new(&ben.live, "b", 1).layout(), ["A"])), (3, [3]));
}

#[test]
fn whatever_two_people_do_apart_both_see_what_is_published_and_hear_of_the_same_losses() {
    for (seed, random_request) in seeds_with_types(200) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let live = Desk::on(random_layout(random)).live;
        let [mut ann, mut ben] = [10, 11].map(|writer| Person::with(&live, writer));
        for second in 10..40 {
            let person = if random.random() { &mut ann } else { &mut ben };
            let request = random_request(person.view.layout(), random, 0);
            _ = person.view.edit(&person.live, second * 1_000_000, &request);
            person.view.post(&person.live).into_iter().for_each(|post| person.make(&post.unwrap()));
            random.random_bool(0.2).then(|| ann.meet(&mut ben));
        }
        ann.meet(&mut ben);
        let losses = |view: &View| {
            let all = view.mishaps().filter(|it| matches!(it.what, loft_branch::What::Lost { .. }));
            Vec::from_iter(all.map(|it| format!("{it:?}")))
        };
        let afresh = losses(&View::new(&ann.live, "b", 1));
        assert_eq!([&losses(&ann.view), &losses(&ben.view)], [&afresh; 2], "seed {seed}");
        ann.publish();
        for person in [&ann, &ben] {
            assert_same(person.view.layout(), &ann.live, &format!("seed {seed}"));
        }
    }
}

/// The last of 40 writers knowingly replaces the first one's value, and then some laptops deliver old steps on other attributes.
fn assert_no_loss_beside(laptops: usize) {
    let [mut last, mut scripts] = two_people();
    let mut laptops = Vec::from_iter((20..).take(laptops).map(|writer| Person::with(&scripts.live, writer)));
    for count in 0..40 {
        scripts.view = View::new(&scripts.live, "b", 100 + count);
        scripts.set_x(20 + count, if count % 39 == 0 { "C" } else { "B" }, count + 1);
    }
    for laptop in &mut laptops {
        for second in [10, 11] {
            laptop.step(second, &format!(r#"{{"op":"set","values":{{"A.n{}":{second}}}}}"#, laptop.writer));
        }
        scripts.hear(laptop);
    }
    assert!(scripts.questions().is_empty(), "a loss that never was");
    scripts.step(70, r#"{"op":"set","values":{"A.n20":1}}"#);
    scripts.step(71, r#"{"op":"set","values":{"A.n21":1,"A.x":9}}"#);
    assert!(scripts.questions().is_empty(), "late steps that had arrived count as unseen");
    last.set_x(5, "A", 8);
    scripts.hear(&mut last);
    assert_eq!(scripts.questions(), [format!("A.x = 8 {FELL}")]);
}

#[test]
fn late_steps_make_no_other_old_step_count_as_unseen() {
    (1..=2).for_each(assert_no_loss_beside);
}

#[test]
fn late_steps_of_many_laptops_make_no_other_old_step_count_as_unseen() {
    [3, 30].into_iter().for_each(assert_no_loss_beside);
}

#[test]
fn a_late_step_without_a_mark_joins_the_branch_that_last_ended() {
    let [mut ann, mut ben] = two_people();
    ben.discard();
    ann.make(&Request::Post {
        name: "branches/b/steps/00000000000001-000000000002".into(),
        body: "?".into(),
    });
    ann.set_x(10, "A", 1);
    ann.meet(&mut ben);
    assert_eq!(Vec::from_iter(Branch::all(&ben.live).map(|it| it.step_count())), [2]);
}

const SET_C: &str = r#"{"op":"set","values":{"C.x":1}}"#;
const DELETE_C: &str = r#"{"op":"delete","shape":"C"}"#;

/// The questions if Ben's work arrives before Ann begins an edit, and if it arrives before she ends it.
fn questions_around(work: impl Fn(&mut Person), edit: &str, is_first: bool) -> [Vec<String>; 2] {
    [true, false].map(|is_seen| {
        let [mut ann, mut ben] = two_people();
        if !is_first {
            ben.step(5, r#"{"op":"set","values":{"A.y":1}}"#);
            ann.meet(&mut ben);
        }
        ann.begin_typing();
        work(&mut ben);
        ann.meet(&mut ben);
        ann.view.renew(&ann.live);
        is_seen.then(|| ann.begin_typing());
        ann.step(20, edit);
        ann.meet(&mut ben);
        let questions = ben.questions();
        assert_eq!(ben.view.mishaps().count(), questions.iter().filter(|it| it.ends_with(FELL)).count());
        questions
    })
}

#[test]
fn a_step_that_arrives_while_one_types_counts_as_unseen() {
    for (edit, is_first) in [(SET_C, true), (SET_C, false), (DELETE_C, true), (DELETE_C, false)] {
        let questions = questions_around(|ben| ben.set_x(10, "C", 7), edit, is_first);
        assert_eq!(questions, [vec![], vec![format!("C.x = 7 {FELL}")]], "{edit}");
    }
}

#[test]
fn live_work_that_arrives_while_one_types_is_asked_about() {
    let pull = |ben: &mut Person| ben.make(&parse(r#"{"op":"set","values":{"B.x":7}}"#));
    assert_eq!(questions_around(pull, r#"{"op":"set","values":{"A.x":1}}"#, true).map(|it| it.len()), [0, 1]);
    for (work, edit) in [
        (r#"{"op":"set","values":{"C.x":7}}"#, SET_C),
        (r#"{"op":"set","values":{"C.part":"new"}}"#, r#"{"op":"set","values":{"C.part":"old"}}"#),
        (r#"{"op":"set","values":{"C.x":7}}"#, r#"{"op":"define","constraint":"c","eq":"C.x := 1"}"#),
        (r#"{"op":"set","values":{"C.x":7}}"#, DELETE_C),
        (r#"{"op":"check","check":"k","rule":"C.x <= 5"}"#, DELETE_C),
    ] {
        for is_first in [true, false] {
            let questions = questions_around(|ben| ben.make(&parse(work)), edit, is_first);
            assert_eq!(questions.each_ref().map(Vec::len), [0, 1], "{work}, {edit}: {questions:?}");
        }
    }
}

#[test]
fn work_that_misses_an_ending_is_told_to_its_author_and_the_ender_until_the_next() {
    for (end, word) in [(Person::publish as fn(&mut Person), "published"), (Person::discard, "discarded")] {
        let [mut ann, mut ben] = two_people();
        let told = |it: &Person, writer| {
            let late = loft_branch::Late::all(&it.live, move |it| it == Writer::from_random(writer).get());
            Vec::from_iter(late.map(|it| it.message()))
        };
        ben.set_x(10, "A", 1);
        ann.meet(&mut ben);
        assert_eq!(told(&ann, 11), [""; 0]);
        ben.set_x(11, "C", 2);
        end(&mut ann);
        ann.meet(&mut ben);
        let message = format!(
            "Work reached the branch b after it was {word}. It is open again, with 1 step that is not live"
        );
        assert_eq!(
            [told(&ann, 10), told(&ben, 11), told(&ann, 2)],
            [vec![message.clone()], vec![message], vec![]]
        );
        end(&mut ben);
        ann.meet(&mut ben);
        assert_eq!([told(&ann, 10), told(&ben, 11)], [[""; 0]; 2]);
    }
}
