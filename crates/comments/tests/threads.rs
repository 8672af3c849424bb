//! Threads among users who work apart.

use loft_authoring::{Authoring, Restoring};
use loft_comments::{Act, MAX_COMMENTS, MAX_TEXT_CHARS, Sought, State, Subject, Thread, Threads, User};
use loft_layout::{Edit, Layout, Reason, Refusal, Request, Value, Writer};

struct Desk {
    layout: Layout,
    threads: Threads,
    user: User,
    writer: Writer,
    unsent: Vec<Edit>,
    random: u64,
}

impl Desk {
    fn edit(&mut self, request: &Request) -> Result<(), Refusal> {
        self.unsent.push(self.layout.author(self.writer, 0, request)?.edit);
        self.threads.follow(&self.layout);
        Ok(())
    }

    fn act(&mut self, act: Act) -> Result<String, Reason> {
        self.random += 1 << 16;
        let (request, thread) =
            self.threads.request(&self.layout, &self.user, &act, self.random).map_err(|it| it.reason)?;
        self.edit(&request).map_err(|it| it.reason)?;
        assert!(request.only_comments() && self.unsent.last().unwrap().only_comments());
        Ok(thread)
    }

    fn start(&mut self, text: &str) -> String {
        self.act(Act::Start { on: valve(), text: text.into() }).unwrap()
    }

    fn reply(&mut self, thread: &str, text: &str) -> Result<String, Reason> {
        self.act(Act::Reply { thread: thread.into(), text: text.into() })
    }

    fn thread(&self, thread: &str) -> Thread {
        self.threads.get(&self.layout, thread).unwrap()
    }

    fn inbox(&self) -> Vec<String> {
        self.threads.mentions(&self.layout, &self.user.name).into_iter().map(|it| it.comment.text).collect()
    }

    fn meet(&mut self, other: &mut Self) {
        self.unsent.drain(..).for_each(|edit| _ = other.layout.apply(&edit));
        other.unsent.drain(..).for_each(|edit| _ = self.layout.apply(&edit));
        for desk in [self, other] {
            desk.layout.solve();
            desk.threads.follow(&desk.layout);
        }
    }
}

fn valve() -> Subject {
    Subject::Shape("V1".into())
}

fn create() -> Request {
    Request::Create {
        shape: "V1".into(),
        kind: "valve".into(),
        values: vec![("w".into(), Value::Number(200_000))],
    }
}

fn desks() -> [Desk; 2] {
    let [mut ann, mut bob] = [("Ann", 1), ("Bob", 2)].map(|(name, number)| Desk {
        layout: Layout::new(),
        threads: Threads::default(),
        user: User { name: name.into(), is_administrator: false },
        writer: Writer::from_random(number),
        unsent: Vec::new(),
        random: number << 40,
    });
    ann.edit(&create()).unwrap();
    ann.meet(&mut bob);
    [ann, bob]
}

#[test]
fn a_thread_follows_its_shape_through_a_deletion_and_not_a_namesake() {
    let [mut ann, _] = desks();
    let thread = ann.start("Too low");
    let place = |desk: &Desk| (desk.thread(&thread).at.unwrap(), desk.thread(&thread).gone);
    ann.edit(&Request::Move { shapes: vec!["V1".into()], dx: 0, dy: 50_000 }).unwrap();
    assert_eq!(place(&ann), ([100.0, 50.0], false));
    let (piece, delete) = (ann.layout.shape("V1").unwrap().piece(), Request::Delete { shape: "V1".into() });
    ann.edit(&Request::Batch(vec![delete.clone(), create()])).unwrap();
    assert_eq!(place(&ann), ([100.0, 0.0], true));
    assert!(ann.threads.find(&ann.layout, &Sought { on: Some(valve()), ..Sought::default() }).is_empty());
    ann.edit(&delete).unwrap();
    let back = ann.layout.restore(ann.writer, &[piece]).requests;
    ann.edit(&Request::Batch(back)).unwrap();
    assert_eq!(place(&ann), ([100.0, 50.0], false));
}

#[test]
fn a_reply_that_the_resolver_had_not_seen_keeps_the_thread_open() {
    let [mut ann, mut bob] = desks();
    let thread = ann.start("Too low");
    ann.meet(&mut bob);
    ann.reply(&thread, "And too small").unwrap();
    bob.act(Act::Resolve { thread: thread.clone() }).unwrap();
    assert_eq!(bob.thread(&thread).state, State::Resolved);
    ann.meet(&mut bob);
    assert_eq!((bob.thread(&thread).state, bob.thread(&thread)), (State::Open, ann.thread(&thread)));
    bob.act(Act::Resolve { thread: thread.clone() }).unwrap();
    ann.meet(&mut bob);
    assert_eq!(ann.thread(&thread).state, State::Resolved);
    ann.act(Act::Reopen { thread: thread.clone() }).unwrap();
    assert_eq!(ann.thread(&thread).state, State::Open);
}

#[test]
fn a_reply_outlasts_the_deletion_of_all_before_it_and_the_last_deletion_leaves_nothing() {
    let [mut ann, mut bob] = desks();
    let thread = ann.start("Too low, @bob");
    ann.meet(&mut bob);
    assert_eq!(bob.act(Act::Delete { comment: thread.clone() }), Err(Reason::Forbidden));
    ann.act(Act::Delete { comment: thread.clone() }).unwrap();
    bob.reply(&thread, "It is not").unwrap();
    ann.meet(&mut bob);
    let Thread { on, comments, .. } = ann.thread(&thread);
    assert_eq!((on, comments.len(), &*comments[0].user), (valve(), 1, "Bob"));
    ann.user.is_administrator = true;
    ann.act(Act::Delete { comment: comments[0].comment.clone() }).unwrap();
    assert_eq!(ann.layout.all_posts_under("").count(), 0);
}

#[test]
fn a_mention_stays_until_it_is_answered_dismissed_or_resolved() {
    let [mut ann, mut bob] = desks();
    let threads = ["one @bob", "two @BOB", "three @Bob", "@bobby"].map(|text| ann.start(text));
    ann.meet(&mut bob);
    assert_eq!((ann.inbox().len(), bob.inbox().len()), (0, 3));
    bob.reply(&threads[0], "Yes").unwrap();
    bob.act(Act::Dismiss { thread: threads[1].clone() }).unwrap();
    ann.reply(&threads[1], "unseen @bob").unwrap();
    ann.act(Act::Resolve { thread: threads[2].clone() }).unwrap();
    ann.meet(&mut bob);
    assert_eq!(bob.inbox(), ["unseen @bob"]);
}

fn assert_bob_is_not_told_for_bob_berg(has_commented: bool) {
    let [mut ann, mut bob] = desks();
    if has_commented {
        let name = std::mem::replace(&mut ann.user.name, "Bob Berg".into());
        ann.start("Too low");
        ann.user.name = name;
    }
    ann.start("@bob berg, is this yours?");
    ann.meet(&mut bob);
    assert!(bob.inbox().is_empty(), "that was for Bob Berg");
}

#[test]
fn a_mention_of_a_longer_name_is_not_for_its_first_word() {
    assert_bob_is_not_told_for_bob_berg(true);
}

#[test]
#[should_panic(expected = "that was for Bob Berg")]
fn nor_is_a_mention_of_somebody_who_has_never_commented() {
    assert_bob_is_not_told_for_bob_berg(false);
}

#[test]
fn every_word_must_be_in_a_text_a_user_or_the_subject() {
    let [mut ann, _] = desks();
    let thread = ann.start("Check the FLANGE\nrating");
    ann.act(Act::Start { on: Subject::Place([1.5, -2.0]), text: "A flange here?".into() }).unwrap();
    let find =
        |words: &str| ann.threads.find(&ann.layout, &Sought { words: words.into(), ..Sought::default() });
    assert_eq!([find("flange").len(), find("flange bob").len()], [2, 0]);
    assert_eq!(find("v1 ann Rating"), [thread]);
}

#[test]
fn bad_acts_are_refused_and_bad_posts_passed_over() {
    let [mut ann, _] = desks();
    let thread = ann.start(&"\0".repeat(MAX_TEXT_CHARS));
    assert_eq!(ann.reply(&thread, &"x".repeat(MAX_TEXT_CHARS + 1)), Err(Reason::Limit));
    assert_eq!(ann.reply(&thread, " \n"), Err(Reason::Malformed));
    assert_eq!(ann.reply("none", "x"), Err(Reason::Unknown));
    for on in [Subject::Shape("V2".into()), Subject::Branch("b".into()), Subject::Place([f64::NAN, 0.0])] {
        assert!(ann.act(Act::Start { on, text: "x".into() }).is_err());
    }
    for name in ["comments/".into(), "comments/a/b/Ann".into(), format!("comments/{thread}/resolved/Ann")] {
        ann.edit(&Request::Post { name, body: "{".into() }).unwrap();
    }
    assert_eq!(ann.threads.find(&ann.layout, &Sought::default()), [&thread]);
    assert_eq!((1..999).take_while(|_| ann.reply(&thread, "x").is_ok()).count(), MAX_COMMENTS - 1);
}

#[test]
fn following_reads_only_the_threads_that_have_changed() {
    let [mut ann, _] = desks();
    let threads = Vec::from_iter((0..50).map(|_| ann.start("x")));
    let mut follower = ann.threads.clone();
    ann.reply(&threads[7], "y").unwrap();
    assert_eq!([follower.follow(&ann.layout), follower.follow(&ann.layout)], [1, 0]);
}

#[test]
fn a_new_branch_has_none_of_the_threads_of_an_older_one_with_its_name() {
    use loft_branch::Branch;
    let ([mut ann, _], aft) = (desks(), || Subject::Branch("aft".into()));
    let count =
        |desk: &Desk| desk.threads.find(&desk.layout, &Sought { on: Some(aft()), ..Sought::default() }).len();
    for round in 0..2 {
        ann.edit(&Branch::of(&ann.layout, "aft").create("").unwrap()).unwrap();
        assert_eq!(count(&ann), 0);
        ann.act(Act::Start { on: aft(), text: "Approved".into() }).unwrap();
        // As release 0.4.0 stores one.
        let body = r#"{"on":{"branch":{"name":"aft"}},"text":"Approved"}"#.into();
        ann.edit(&Request::Post { name: format!("comments/{round}/{round}/ann"), body }).unwrap();
        assert_eq!(count(&ann), 2);
        ann.edit(&Branch::of(&ann.layout, "aft").discard().unwrap()).unwrap();
        assert!(count(&ann) >= 2);
    }
}

#[test]
fn a_thread_that_is_resolved_on_both_sides_of_a_cut_stays_so() {
    let [mut ann, mut bob] = desks();
    let thread = ann.start("Too low");
    ann.meet(&mut bob);
    for desk in [&mut ann, &mut bob] {
        desk.reply(&thread, "Raised").unwrap();
        desk.act(Act::Resolve { thread: thread.clone() }).unwrap();
    }
    ann.meet(&mut bob);
    assert_eq!(ann.thread(&thread).state, State::Resolved);
    ann.act(Act::Reopen { thread: thread.clone() }).unwrap();
    assert_eq!(ann.thread(&thread).state, State::Open);
}

#[test]
fn mentions_that_are_dismissed_on_both_sides_of_a_cut_stay_so() {
    let [mut tab, mut laptop] = desks();
    let thread = tab.start("Too low");
    tab.meet(&mut laptop);
    for desk in [&mut tab, &mut laptop] {
        desk.reply(&thread, "@Cat is it?").unwrap();
        desk.user.name = "Cat".into();
        desk.act(Act::Dismiss { thread: thread.clone() }).unwrap();
    }
    tab.meet(&mut laptop);
    assert_eq!(tab.inbox(), [""; 0]);
}
