//! Clones of one copy, whose edits have one writer and the same numbers, and are all saved.

use std::collections::BTreeMap;

use loft_authoring::{Author, Authoring};
use loft_layout::{Edit, Layout, Op, Rejection, Request, Ruling, Value, Verdicts, Writer, model};
use loft_settlement::lost::Row;
use loft_settlement::{Printing, Retention, Trailing};

#[derive(Clone, Default)]
struct Copy(Layout, Author);

impl Copy {
    fn edit(&mut self, now_us: u64, request: Request) -> Edit {
        self.1.edit(&mut self.0, (Writer::from_random(1), now_us), &request, None).unwrap().edit
    }
}

fn create(shape: &str) -> Request {
    Request::Create { shape: shape.into(), kind: "box".into(), values: vec![] }
}

fn set(name: &str, value: i64) -> Request {
    Request::Set { values: vec![(name.into(), Value::Number(value))] }
}

fn lock(eq: &str) -> Request {
    Request::Define { constraint: "c".into(), eq: eq.into(), adjust: None, computes: None }
}

#[derive(Default)]
struct Server(Trailing, BTreeMap<String, Vec<u8>>);

impl Server {
    fn settle(&mut self, edits: impl IntoIterator<Item = Edit>, bound_us: u64) -> Vec<Row> {
        let retention = Some(Retention { total_bytes: u64::MAX, volume_bytes: 1 });
        for edit in edits {
            self.0.add(edit);
        }
        self.0.step(0, retention, &mut self.1).unwrap();
        let rows = self.0.cut(bound_us, retention, &mut self.1).unwrap().rows;
        self.0 = Trailing::load(&self.0.checkpoint()).unwrap();
        rows
    }

    fn shows(&self, name: &str) -> Option<Value> {
        self.0.layout().get(name)
    }
}

#[test]
fn edits_of_the_very_same_times_keep_to_their_own_shapes_in_one_cut_or_two() {
    for is_overdue in [false, true] {
        let [west, east] = [("West", 1), ("East", 2)].map(|(name, x)| {
            let mut copy = Copy::default();
            [create(name), set(&format!("{name}.x"), x)].map(|request| copy.edit(5, request))
        });
        assert_eq!(west.clone().map(|it| it.priority()), east.clone().map(|it| it.priority()));
        let mut server = Server::default();
        server.settle(west, if is_overdue { 10 } else { 1 });
        server.settle(east, 20);
        assert_eq!(["West.x", "East.x"].map(|it| server.shows(it)), [1, 2].map(|x| Some(Value::Number(x))));
    }
}

#[test]
fn however_much_has_been_made_since_a_twins_shape_is_kept_and_a_deleted_one_stays_so() {
    let (mut first, mut second, mut server) = (Copy::default(), Copy::default(), Server::default());
    let late = [second.edit(10, create("Late")), second.edit(11, set("Late.x", 7))];
    let deleted = first.edit(20, create("Deleted"));
    let deletion = first.edit(30, Request::Delete { shape: "Deleted".into() });
    server.settle([deleted.clone(), deletion, first.edit(40, create("Kept"))], 50);
    let mut office = Layout::new();
    let many = (100..40_000).map(|at| office.author(Writer::from_random(2), at, &create(&format!("S{at}"))));
    let many: Vec<_> = many.map(|authored| authored.unwrap().edit).collect();
    many.chunks(20_000).for_each(|part| _ = server.settle(part.to_vec(), part[part.len() - 1].time));

    server.settle(late.into_iter().chain([deleted]), 60_000);
    assert_eq!(["Late.x", "Deleted.x"].map(|it| server.shows(it)), [Some(Value::Number(7)), None]);
}

#[test]
fn edits_that_make_the_same_shape_and_differ_otherwise_leave_a_layout_that_loads() {
    for (is_overdue, other) in [(false, "B.x"), (true, "B.x"), (false, "A.x"), (true, "A.x")] {
        let (mut copy, mut server) = (Copy::default(), Server::default());
        let base = copy.edit(1, Request::Batch(vec![create("A"), create("B")]));
        let [west, mut east] = [set("A.x", 1), set(other, 1)]
            .map(|write| copy.clone().edit(5, Request::Batch(vec![create("C"), write, set("A.y", 2)])));
        east.ops[0] = west.ops[0].clone();
        east.ops.truncate(east.ops.len() - 1);
        assert_eq!(west.span().start, east.span().start);
        server.settle([base, west], if is_overdue { 10 } else { 2 });
        server.settle([east], 20);
        assert_eq!(["A.x", other].map(|it| server.shows(it)), [1, 1].map(|x| Some(Value::Number(x))));
    }
}

#[test]
fn a_twins_shape_from_before_the_stored_past_is_kept_however_much_one_cut_makes_before_it() {
    let (mut first, mut second, mut trailing) = (Copy::default(), Copy::default(), Trailing::new());
    let (retention, library) = (Some(Retention { total_bytes: 0, volume_bytes: 1 }), &mut BTreeMap::new());
    let late = second.edit(10, create("Late"));
    let deleted = first.edit(20, create("Deleted"));
    trailing.add(deleted.clone());
    trailing.add(first.edit(30, Request::Delete { shape: "Deleted".into() }));
    let mut office = Layout::new();
    for at in 100..40_000 {
        trailing.add(office.author(Writer::from_random(2), at, &create(&format!("S{at}"))).unwrap().edit);
    }
    trailing.cut(50_000, retention, library).unwrap();

    [late, deleted].into_iter().for_each(|edit| trailing.add(edit));
    assert_eq!(trailing.cut(60_000, retention, library).unwrap().belated.len(), 1);
    assert_eq!(["Late", "Deleted"].map(|it| trailing.layout().shape(it).is_some()), [true, false]);
}

/// Two edits of one writer and time, as a modified client makes them, each with the layout that has it alone.
fn sides(base: &Layout, requests: [Request; 2]) -> [(Edit, Layout); 2] {
    requests.map(|request| {
        let mut layout = base.clone();
        (layout.author(Writer::from_random(1), 5, &request).unwrap().edit, layout)
    })
}

/// Settles edits in every order that keeps `later` behind a side, in one cut and in several, and gives each result.
fn in_every_order(base: &[Edit], sides: [&Edit; 2], later: &Edit) -> Vec<(Server, Vec<Row>)> {
    let [west, east] = sides;
    let orders = [[west, east, later], [east, west, later], [east, later, west], [west, later, east]];
    let runs = orders.into_iter().flat_map(|order| [1, 2, 3].map(|per_cut| (order, per_cut)));
    let settle = |(order, per_cut): ([&Edit; 3], usize)| {
        let (mut server, mut rows) = (Server::default(), Vec::new());
        server.settle(base.to_vec(), 4);
        for (edits, bound_us) in order.chunks(per_cut).zip(10..) {
            rows.extend(server.settle(edits.iter().map(|&it| it.clone()), bound_us));
        }
        // A copied folder sends them again.
        rows.extend(server.settle(order.map(Edit::clone), 20));
        (server, rows)
    };
    runs.map(settle).collect()
}

#[test]
fn a_write_to_an_identity_that_two_edits_claim_lands_on_neither_and_is_lost_work() {
    let [(west, _), (east, mut colleague)] = sides(&Layout::new(), ["West", "East"].map(create));
    let write = colleague.author(Writer::from_random(2), 6, &set("East.x", 7)).unwrap().edit;
    let expected = model::replay(&[west.clone(), east.clone(), write.clone()], &[]);
    for (server, rows) in in_every_order(&[], [&west, &east], &write) {
        assert_eq!(["West.x", "East.x"].map(|it| server.shows(it)), [0, 0].map(|x| Some(Value::Number(x))));
        assert_eq!(model::observe(server.0.layout()), expected);
        let lost =
            rows.iter().filter_map(|row| if let Row::Lost(entry) = row { Some(entry.id) } else { None });
        assert_eq!(Vec::from_iter(lost), [write.span().start]);
        assert!(
            rows.iter().any(|row| matches!(row, Row::Buried(it) if it.shape.identity() == west.span().start))
        );
    }
}

/// Where the twins' edits first stand, their writes have one priority. An overdue edit then ties the two attributes.
#[test]
fn a_server_that_has_restarted_settles_twins_writes_as_any_other_does() {
    let mut base = Layout::new();
    let start = [create("B"), create("A"), create("C"), lock("A.x = B.x")];
    let start = start.map(|request| base.author(Writer::from_random(2), 0, &request).unwrap().edit);
    let author = |writer, now_us, requests| {
        base.clone().author(Writer::from_random(writer), now_us, &Request::Batch(requests)).unwrap().edit
    };
    let west = author(1, 20, vec![create("West"), set("B.x", 2)]);
    let east = author(1, 20, vec![create("East"), set("C.x", 7), Request::Remove { constraint: "c".into() }]);
    let tie =
        Request::Define { constraint: "d".into(), eq: "C.x = B.x".into(), adjust: None, computes: None };
    let cuts = [(start.to_vec(), 10), (vec![west, east], 30), (vec![author(3, 15, vec![tie])], 40)];
    let [steady, restarted] = [false, true].map(|restarts| {
        let (mut trailing, mut library) = (Trailing::new(), BTreeMap::new());
        cuts.clone().map(|(edits, bound_us)| {
            if restarts && bound_us == 40 {
                trailing = Trailing::load(&trailing.checkpoint()).unwrap();
            }
            edits.into_iter().for_each(|edit| trailing.add(edit));
            trailing
                .cut(bound_us, Some(Retention { volume_bytes: 1, ..Retention::ALL }), &mut library)
                .unwrap()
        })
    });
    assert!(steady == restarted, "the servers differ");
}

#[test]
fn nor_does_a_deletion_or_a_constraint_land_on_either() {
    let mut base = Layout::new();
    let made = base.author(Writer::from_random(3), 1, &create("A")).unwrap().edit;
    let [(west, _), (east, colleague)] = sides(&base, ["West", "East"].map(create));
    for request in [Request::Delete { shape: "East".into() }, lock("A.x = East.x + 1")] {
        let edit = colleague.clone().author(Writer::from_random(2), 6, &request).unwrap().edit;
        for (server, _) in in_every_order(std::slice::from_ref(&made), [&west, &east], &edit) {
            assert!(["A.x", "West.x", "East.x"].iter().all(|it| server.shows(it) == Some(Value::Number(0))));
            assert_eq!((server.0.layout().shapes().count(), server.0.layout().constraints().count()), (3, 0));
        }
    }
}

/// The judge once took such a removal to have made room, where the trailing copy gave the identity to the other side.
#[test]
fn the_judge_and_settlement_agree_on_a_constraint_whose_identity_is_claimed_twice_whatever_came_first() {
    let mut base = Layout::new();
    let made = base.author(Writer::from_random(3), 1, &create("A")).unwrap().edit;
    let [(west, _), (east, mut colleague)] = sides(&base, [create("West"), lock("A.x := 25")]);
    let later = Request::Batch(vec![Request::Remove { constraint: "c".into() }, lock("A.x := 75")]);
    let later = colleague.author(Writer::from_random(2), 6, &later).unwrap().edit;
    for (order, settled) in
        [[&west, &east, &later], [&east, &later, &west]].into_iter().flat_map(|it| [(it, 0), (it, 2)])
    {
        let mut server = Server::default();
        server.settle([made.clone()], 2);
        for (count, edit) in order.into_iter().enumerate() {
            let mut judge = server.0.understudy(server.1.clone());
            judge.apply(edit.clone());
            let verdicts = judge.layout_mut().judge_after(&[]);
            server.0.note(&Ruling { verdicts, ..Ruling::default() });
            server.settle([edit.clone()], if count < settled { 10 + count as u64 } else { 0 });
        }
        server.settle([], 20);
        let constraints = Vec::from_iter(server.0.layout().constraints().map(|it| it.computes().is_some()));
        assert_eq!(constraints, [true]);
        assert!(server.shows("West.x").is_some());
    }
}

#[test]
fn an_edit_that_claims_the_place_to_which_another_has_moved_moves_it_again() {
    let [(west, _), (east, _)] = sides(&Layout::new(), ["West", "East"].map(create));
    let mut north = model::places(&[west.clone(), east.clone()]).remove(0);
    let [(other, _), _] = sides(&Layout::new(), ["North", "North"].map(create));
    north.ops[1] = other.ops[0].clone();
    let expected = model::replay(&[west.clone(), east.clone(), north.clone()], &[]);
    for (server, _) in in_every_order(&[], [&west, &east], &north) {
        assert_eq!(server.0.layout().shapes().count(), 3);
        assert!(server.0.layout().shapes().all(|shape| !north.claim().contains(&shape.id())));
        assert_eq!(model::observe(server.0.layout()), expected);
    }
}

#[test]
fn a_cut_of_an_earlier_release_still_leaves_the_identity_with_the_first() {
    let [(west, _), (east, _)] = sides(&Layout::new(), ["West", "East"].map(create));
    let mut server = Server::default();
    server.0.set_watching(false);
    server.settle([west.clone(), east], 10);
    assert_eq!(server.0.layout().shape("West").unwrap().id(), west.span().start);
    assert!(server.shows("East.x").is_some());
}

#[test]
fn a_late_twins_definition_of_the_same_time_does_not_displace_an_accepted_one() {
    let mut copy = Copy::default();
    let base = copy.edit(1, create("A"));
    let sides = ["A.x := 1", "A.x := 2"].map(|eq| copy.clone().edit(5, lock(eq)));
    for [first, second] in [[0, 1], [1, 0]].map(|order| order.map(|side| sides[side].clone())) {
        let (mut judge, late) =
            (Trailing::new().understudy(BTreeMap::new()), Vec::from_iter(second.definitions()));
        [base.clone(), first].into_iter().for_each(|edit| judge.apply(edit));
        let verdicts = judge.layout_mut().judge_after(&[]);
        judge.layout_mut().apply_ruling(&Ruling { verdicts, ..Ruling::default() });
        judge.apply(second);
        assert_eq!(Vec::from_iter(judge.layout_mut().judge_after(&[]).rejected.iter().map(|it| it.id)), late);
    }
}

#[test]
fn a_twin_that_holds_the_rejection_of_a_definition_which_it_lacks_makes_valid_edits() {
    let (mut first, mut second) = (Copy::default(), Copy::default());
    first.edit(40, create("A"));
    let deletion = first.0.clone().author(Writer::from_random(2), 45, &Request::Delete { shape: "A".into() });
    first.edit(50, lock("A.x := 1"));
    first.0.apply(&deletion.unwrap().edit);
    let verdicts = first.0.judge_after(&[]);
    assert_eq!(verdicts.rejected.len(), 1);
    second.0.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
    second.edit(5, create("B")).validate().unwrap();
}

/// A rebuilding does not list what it removes, so only the wait for a verdict shows that it had the definition.
#[test]
fn a_definition_that_was_removed_before_its_verdict_is_not_made_again_beside_a_twins_edit() {
    let mut copy = Copy::default();
    let edits = [create("A"), lock("A.x := 5"), Request::Remove { constraint: "c".into() }];
    let edits = edits.map(|request| copy.edit(5, request));
    let (mut understudy, mut live) = (Trailing::new().understudy(BTreeMap::new()), Layout::new());
    edits.iter().for_each(|edit| understudy.apply(edit.clone()));
    assert!(understudy.mend(&mut live, true));
    live.apply_beside_twin(&edits[1]);
    let ruling = Ruling { verdicts: live.judge(&[]).unwrap(), ..Ruling::default() };
    assert_eq!((live.apply_ruling(&ruling).len(), live.constraints().count()), (1, 0));
}

#[test]
fn a_write_is_superseded_by_a_later_one_or_a_deletion_and_not_by_a_shape_that_never_came() {
    let mut copy = Copy::default();
    copy.edit(1, create("A"));
    let write = copy.edit(2, set("A.x", 1));
    assert!(!Layout::new().has_superseded(&write) && !copy.0.has_superseded(&write));
    let mut other = Layout::new();
    for (time_us, request) in
        [(1, create("A")), (3, set("A.x", 2)), (4, Request::Delete { shape: "A".into() })]
    {
        let edit = if time_us == 1 { Copy::default().edit(1, request) } else { copy.edit(time_us, request) };
        other.apply(&edit);
        assert_eq!(other.has_superseded(&write), time_us > 1);
    }
}

#[test]
fn a_mended_layout_still_knows_what_has_been_removed() {
    let (mut copy, mut live, mut server) = (Copy::default(), Layout::new(), Server::default());
    let twins = copy.clone().edit(3, create("Twins"));
    let edits = [copy.edit(1, create("A")), copy.edit(2, Request::Delete { shape: "A".into() })];
    edits.iter().for_each(|edit| assert!(live.apply(edit)));
    server.settle(edits.clone(), 10);
    let mut understudy = server.0.understudy(BTreeMap::new());
    understudy.apply(twins);
    assert!(understudy.mend(&mut live, true) && live.has_had(&edits[0]));
}

#[test]
fn a_belated_edit_takes_back_nothing_of_its_twins_of_the_same_time() {
    let (mut first, mut server) = (Copy::default(), Server::default());
    server.0.add(first.edit(1, create("A")));
    let late = first.clone().edit(5, create("Late"));
    server.0.add(first.edit(5, lock("A.x := 7")));
    server.0.cut(10, Some(Retention { total_bytes: 0, volume_bytes: 1 }), &mut server.1).unwrap();
    server.settle([first.edit(20, Request::Remove { constraint: "c".into() })], 30);
    server.settle([late], 40);
    assert_eq!(["A.x", "Late.x"].map(|it| server.shows(it)), [7_000, 0].map(|x| Some(Value::Number(x))));
}

#[test]
fn an_edit_is_kept_though_settlement_hears_of_its_rejected_definition_first() {
    let mut copy = Copy::default();
    let base = copy.edit(1, create("A"));
    let west = copy.clone().edit(5, create("West"));
    let east = copy.clone().edit(5, Request::Batch(vec![create("East"), lock("A.x := 1")]));
    let id = east.definitions().next().unwrap();
    let mut server = Server::default();
    server.settle([base, west], 10);
    let verdicts = Verdicts { edits: Vec::new(), rejected: vec![Rejection::forgotten(id, "c".into())] };
    server.0.note(&Ruling { verdicts, ..Ruling::default() });
    let made = east.parts().find(|(_, op)| matches!(op, loft_layout::Op::Create { .. })).unwrap().0;
    server.settle([east], 20);
    assert!(server.0.layout().shape_with(made).is_some() && server.0.layout().constraint("c").is_none());
}

/// A pipe, and a definition on the box that has its identity.
fn on_a_shape_of_another_kind(eq: &str) -> [Edit; 2] {
    let pipe = Request::Create { shape: "P".into(), kind: "pipe".into(), values: vec![] };
    let [(pipe, _), (_, mut colleague)] = [pipe, create("A")].map(|request| {
        let mut layout = Layout::new();
        (layout.author(Writer::from_random(1), 5, &request).unwrap().edit, layout)
    });
    [pipe, colleague.author(Writer::from_random(2), 6, &lock(eq)).unwrap().edit]
}

#[test]
fn the_replay_drops_a_constraint_that_lands_on_a_shape_of_another_kind() {
    let edits = on_a_shape_of_another_kind("A.x = A.h");
    let mut server = Server::default();
    server.settle(edits.clone(), 10);
    assert_eq!(model::replay(&edits, &[]), model::observe(server.0.layout()));
}

#[test]
fn a_constraint_is_dropped_too_if_the_position_that_its_shape_lacks_cancels_out() {
    let edits = on_a_shape_of_another_kind("A.cx = A.right");
    let mut server = Server::default();
    server.settle(edits.clone(), 10);
    assert_eq!(server.0.layout().constraints().count(), 0);
    assert_eq!(model::replay(&edits, &[]), model::observe(server.0.layout()));
}

/// So no server can tell which was meant.
#[test]
fn a_write_to_either_of_two_shapes_with_one_identity_is_the_same_edit() {
    let [west, east] = ["West", "East"].map(|name| {
        let mut layout = Layout::new();
        layout.author(Writer::from_random(1), 5, &create(name)).unwrap();
        layout.author(Writer::from_random(2), 6, &set(&format!("{name}.x"), 7)).unwrap().edit.encode()
    });
    assert_eq!(west, east);
}

#[test]
fn a_checkpoint_whose_counts_could_overflow_is_refused() {
    let sound = Trailing::default().checkpoint();
    let (lifts_at, entries_at) = (12, 15);
    assert_eq!(sound[1..=entries_at], [0; 15]);
    for (at, count) in [(lifts_at, u32::MAX.into()), (entries_at, u64::MAX)] {
        let forged = [&sound[..at], &postcard::to_stdvec(&count).unwrap(), &sound[at + 1..]].concat();
        let refusal = Trailing::load(&forged).err().expect("it loads").to_string();
        assert!(refusal.contains("out of range"), "{refusal}");
    }
}

/// A layout with a lock, a twin's edit with a lock that clashes, and the other twin's edit of the same time.
fn a_clash_and_its_twin() -> ([Edit; 2], Edit, Edit) {
    let mut copy = Copy::default();
    let base = [copy.edit(1, create("A")), copy.edit(2, lock("A.x := 1"))];
    let clash =
        Request::Define { constraint: "d".into(), eq: "A.x := 2".into(), adjust: None, computes: None };
    let mut unaware = Copy::default();
    unaware.edit(1, create("A"));
    (base, unaware.edit(5, clash), copy.edit(5, create("West")))
}

#[test]
fn a_rejected_definition_stays_out_though_its_twin_of_the_same_time_is_settled_between_its_verdict_and_it() {
    let (base, east, west) = a_clash_and_its_twin();
    let mut judge = Trailing::new().understudy(BTreeMap::new());
    base.iter().cloned().for_each(|edit| judge.apply_judged(edit));
    judge.apply(east.clone());
    let verdicts = judge.layout_mut().judge_after(&[]);
    assert_eq!(verdicts.rejected.len(), 1);
    let mut server = Server::default();
    server.settle(base, 3);
    server.0.note(&Ruling { verdicts, ..Ruling::default() });
    server.settle([west], 10);
    server.settle([east], 20);
    assert!(server.0.layout().constraint("d").is_none());
}

#[test]
fn a_misfit_is_dropped_though_its_rejection_is_on_record_already() {
    let (base, east, _) = a_clash_and_its_twin();
    let id = east.definitions().next().unwrap();
    let mut live = Trailing::new().understudy(BTreeMap::new());
    base.into_iter().for_each(|edit| live.apply_judged(edit));
    let verdicts = Verdicts { edits: Vec::new(), rejected: vec![Rejection::forgotten(id, "d".into())] };
    let ruling = Ruling { verdicts, ..Ruling::default() };
    live.layout_mut().apply_ruling(&ruling);
    live.apply_judged(east);
    assert!(live.layout_mut().constraint("d").is_some());
    live.layout_mut().apply_ruling(&ruling);
    assert!(live.layout_mut().constraint("d").is_none());
}

#[test]
fn a_patch_across_a_colleagues_fork_leaves_a_new_shape_as_its_maker_made_it() {
    let (mut near, mut far) = (Copy::default(), Copy::default());
    let made = near.0.author(Writer::from_random(2), 1, &create("A")).unwrap().edit;
    near.edit(5, set("A.x", 1));
    far.edit(9, create("B"));
    let patch = near.0.patch(far.0.base());
    far.0.merge(&patch).unwrap();
    assert_eq!(far.0.trace(&made), loft_layout::Trace::Found);
}

/// A cut takes batches in by their servers' times, which need not follow the order of one writer's edits.
#[test]
fn an_edit_that_comes_a_step_after_its_writers_next_is_no_fork_but_a_second_in_its_place_is() {
    for has_twin in [false, true] {
        let (mut copy, mut server) = (Copy::default(), Server::default());
        let first = copy.edit(10, create("A"));
        let twin = copy.clone().edit(25, create("Twin"));
        let [second, third] = [(20, "B"), (30, "C")].map(|(now_us, name)| copy.edit(now_us, create(name)));
        [first, third].into_iter().for_each(|edit| server.0.add(edit));
        server.0.step(40, Some(Retention::ALL), &mut server.1).unwrap();
        [second].into_iter().chain(has_twin.then_some(twin)).for_each(|edit| server.0.add(edit));
        server.0.cut(50, Some(Retention::ALL), &mut server.1).unwrap();
        assert_eq!(server.0.layout().shapes().count(), 3 + usize::from(has_twin));
        assert_eq!(server.0.take_forked(), Vec::from_iter(has_twin.then_some((Writer::from_random(1), 2))));
    }
}

/// Two edits that claim one identity, and differ only after so many ops.
fn alike_for(ops: usize) -> [Edit; 2] {
    ["West", "East"].map(|name| {
        let mut edit = Layout::new().author(Writer::from_random(1), 5, &create(name)).unwrap().edit;
        edit.ops.splice(..0, vec![Op::Incidental; ops]);
        edit.validate().unwrap();
        edit
    })
}

#[test]
fn large_edits_that_begin_alike_both_take_effect_once() {
    for is_overdue in [false, true] {
        let ([west, east], mut server) = (alike_for(2_000), Server::default());
        server.settle([west.clone()], if is_overdue { 10 } else { 1 });
        server.settle([east.clone()], 20);
        server.settle([west, east], 30);
        assert_eq!(server.0.layout().shapes().count(), 2);
        assert!(server.shows("West.x").and(server.shows("East.x")).is_some());
    }
}

#[test]
fn a_large_edit_that_was_settled_at_level_6_is_known_when_it_is_sent_again() {
    let ([west, _], mut server) = (alike_for(2_000), Server::default());
    server.0.set_printing(Printing::Short);
    server.settle([west.clone()], 10);
    let digest = server.0.layout().digest();
    server.settle([west], 20);
    assert_eq!(server.0.layout().digest(), digest);
}
