//! What lies on what: each pipe is cut right, or is a problem. Lengths are in millimetres.

use std::cell::Cell;

use loft_authoring::Authoring;
use loft_layout::{Field, Layout, Leash, Reading, Request, Value, Writer, format_mm};
use loft_piping::{Area, Fittings, LayoutPiping, Nearby, Sort};

const MAIN: [i64; 4] = [0, 0, 4800, 0];
const BRANCH: [i64; 4] = [2400, 0, 2400, 3000];
const VALVE: [i64; 2] = [270, 180];
const UPRIGHT_VALVE: [i64; 2] = [180, 270];
const FLANGE: [i64; 2] = [50, 180];
const TEE: [i64; 2] = [130, 130];
const NOTHING: [&str; 0] = [];

#[derive(Clone)]
struct Yard(Layout);

impl Yard {
    fn with_main() -> Self {
        Self(Layout::new()).pipe("M", MAIN)
    }

    fn edit(mut self, request: Request) -> Self {
        self.0.author(Writer::from_random(1), 0, &request).unwrap();
        self
    }

    fn shape(self, name: &str, kind: &str, numbers: &[i64]) -> Self {
        let fields = Field::standard(kind).iter().map(|field| field.name().to_owned());
        let values = fields.zip(numbers.iter().map(|mm| Value::Number(mm * 1000))).collect();
        self.edit(Request::Create { shape: name.into(), kind: kind.into(), values })
    }

    fn pipe(self, name: &str, [x1, y1, x2, y2]: [i64; 4]) -> Self {
        self.shape(name, "pipe", &[x1, y1, x2, y2, 50])
    }

    fn put(self, name: &str, kind: &str, [x, y]: [i64; 2], [w, h]: [i64; 2]) -> Self {
        self.shape(name, kind, &[x - w / 2, y - h / 2, w, h])
    }

    fn tie(self, eq: &str) -> Self {
        self.edit(Request::Define { constraint: eq.into(), eq: eq.into(), adjust: None, computes: None })
    }

    fn say(self, attribute: &str, text: &str) -> Self {
        self.edit(Request::Set { values: vec![(attribute.into(), Value::Text(text.into()))] })
    }

    /// Each piece between its fittings, as in `2265 V, V 2265`.
    fn cuts(&self, pipe: &str) -> String {
        let fittings = Fittings::of(&self.0);
        let Some(pieces) = fittings.pieces(self.0.shape(pipe).unwrap()) else {
            return "?".into();
        };
        let words = pieces.iter().map(|piece| {
            let [from, to] = piece.between.clone().map(Option::unwrap_or_default);
            format!("{from} {} {to}", format_mm(piece.length)).trim().to_owned()
        });
        Vec::from_iter(words).join(", ")
    }

    fn wrongs(&self) -> Vec<String> {
        self.0.problems().into_iter().filter(|it| it.kind.is_contact()).map(|it| it.message).collect()
    }
}

#[test]
fn a_fitting_at_the_end_of_its_pipe_does_not_come_off_the_one_that_runs_along_its_face() {
    let root = Yard::with_main().pipe("B", BRANCH).tie("B.y1 = M.y1");
    let root = root.put("V", "valve", [2400, 135], UPRIGHT_VALVE).tie("V.cx := B.x1");
    assert_eq!([root.cuts("M"), root.cuts("B")], ["4800", "V 2730"]);
    let bend = Yard::with_main().pipe("B", [4800, 0, 4800, 3000]).tie("B.x1 = M.x2").tie("B.y1 = M.y2");
    let bend = bend.put("F", "flange", [4775, 0], FLANGE).tie("F.cy := M.y1");
    assert_eq!([bend.cuts("M"), bend.cuts("B")], ["4750 F", "3000"]);
    assert_eq!([root.wrongs(), bend.wrongs()], [NOTHING; 2]);
}

#[test]
fn a_pump_is_round() {
    let yard = Yard::with_main().put("U", "pump", [0, 0], [440, 440]);
    let from_its_side = yard.clone().tie("M.x1 = U.right - U.w * 0.067").tie("M.y1 = U.cy + 110");
    assert_eq!(from_its_side.tie("M.y2 = M.y1").cuts("M"), "U 4609.48");
    assert_eq!(yard.tie("M.x1 = U.cx").cuts("M"), "U 4580");
}

#[test]
fn a_fitting_in_line_comes_off_whatever_it_is_tied_to() {
    let valve = Yard::with_main().put("V", "valve", [2400, 0], VALVE);
    assert_eq!(valve.cuts("M"), "2265 V, V 2265");
    let drained = valve.clone().pipe("D", [2400, 90, 2400, 900]).tie("D.x1 = V.cx").tie("D.y1 = V.bottom");
    let redrawn = drained.clone().say("D.start_on", "V").say("V.sits_on", "Old");
    for yard in [drained, redrawn] {
        assert_eq!([yard.cuts("M"), yard.cuts("D")], ["2265 V, V 2265", "V 810"]);
        assert_eq!(yard.wrongs(), NOTHING);
    }
    let set = valve.put("F", "flange", [2240, 0], FLANGE).put("G", "flange", [2560, 0], FLANGE);
    assert_eq!(set.tie("V.x = F.right").tie("G.x = V.right").cuts("M"), "2215 F, G 2215");
    let tee = Yard::with_main().pipe("B", BRANCH).put("T", "tee", [2400, 0], TEE).tie("B.y1 = T.cy");
    assert_eq!([tee.cuts("M"), tee.cuts("B")], ["2335 T, T 2335", "T 2935"]);
}

#[test]
fn a_fitting_comes_off_by_its_own_length_at_any_angle() {
    for (end, cuts) in [([4800, 96], "2265.48 V, V 2265.48"), ([4000, 3000], "2365 V, V 2365")] {
        let yard = Yard(Layout::new()).pipe("S", [0, 0, end[0], end[1]]);
        assert_eq!(yard.put("V", "valve", end.map(|it| it / 2), VALVE).cuts("S"), cuts);
    }
}

#[test]
fn a_pipe_that_ends_at_a_face_names_the_fitting() {
    let yard = Yard::with_main().put("V", "valve", [4935, 0], VALVE).pipe("N", [5070, 0, 6000, 0]);
    let yard = yard.tie("M.x2 = V.x").tie("N.x1 = V.right");
    assert_eq!([yard.cuts("M"), yard.cuts("N")], ["4800 V", "V 930"]);
}

#[test]
fn a_pipe_that_only_crosses_is_whole_and_no_problem() {
    for crossing in [[2400, -900, 2400, 900], [2500, -900, 2500, 900], [1500, 70, 3300, 70]] {
        let yard =
            Yard::with_main().put("V", "valve", [2400, 0], VALVE).tie("V.cy := M.y1").pipe("X", crossing);
        assert_eq!([yard.cuts("M"), yard.cuts("X")], ["2265 V, V 2265", "1800"]);
        assert_eq!(yard.wrongs(), NOTHING);
    }
}

#[test]
fn a_pipe_that_passes_near_the_middle_of_anothers_fitting_is_never_cut_there() {
    let slanted = Yard::with_main().pipe("X", [400, -1000, 4400, 1000]);
    let valve = slanted.clone().put("V", "valve", [2400, 0], VALVE).tie("V.cy := M.y1");
    assert_eq!((valve.cuts("X"), valve.wrongs()), ("4472.136".into(), vec![]));
    assert_eq!(slanted.put("T", "tee", [2400, 0], TEE).tie("T.cy := M.y1").cuts("X"), "?");
    for aside in [0, 20] {
        let pump = Yard::with_main().put("U", "pump", [2400, aside], [440, 440]);
        assert_eq!(pump.pipe("D", [2400, 220 + aside, 2400, 3000]).tie("D.y1 = U.bottom").cuts("M"), "?");
    }
    let spare = Yard::with_main().put("U", "pump", [2400, 20], [440, 440]).say("U.sits_open", "a spare");
    assert_eq!((spare.cuts("M"), spare.wrongs()), ("4800".into(), vec![]));
}

#[test]
fn a_run_that_doubles_back_is_listed_though_its_decks_differ() {
    let yard = Yard::with_main().pipe("Q", [4800, 0, 2000, 0]).tie("Q.x1 = M.x2");
    assert_eq!(yard.say("M.deck", "3").say("Q.deck", "4").wrongs(), ["Q doubles back over M"]);
}

#[test]
fn what_cannot_be_told_is_a_problem_and_has_no_length() {
    let valve = Yard::with_main().put("V", "valve", [2400, 0], VALVE);
    let seated = valve.clone().tie("V.cy := M.y1");
    let tee = Yard::with_main().put("T", "tee", [2400, 0], TEE).tie("T.cy := M.y1");
    for (yard, pipe, wrong) in [
        (
            seated.clone().tie("M.x1 := 2300").tie("M.x2 := 2500").tie("V.cx := (M.x1 + M.x2) / 2"),
            "M",
            "V is longer than M",
        ),
        (seated.clone().say("V.facing", "down"), "M", "V lies across M"),
        (seated.clone().tie("M.y2 := M.y1 + 120"), "M", "V lies over M, off its centre line"),
        (valve.tie("V.cy := 60"), "M", "V lies over M, off its centre line"),
        (
            seated.clone().pipe("X", [0, 15, 4800, 15]),
            "X",
            "V lies over X, and no tie says whether it is in it",
        ),
        (seated.pipe("B", BRANCH).tie("B.y1 = M.y1"), "B", "V lies over a joint of B"),
        (tee.pipe("X", [2400, -900, 2400, 900]), "X", "T lies over X, and no tie says whether it is in it"),
    ] {
        assert_eq!((yard.cuts(pipe), yard.wrongs()), ("?".into(), vec![wrong.to_owned()]));
    }
}

#[test]
fn a_fitting_whose_size_is_an_error_leaves_its_pipe_with_no_length() {
    let yard = Yard::with_main().put("V", "valve", [2400, 0], VALVE).tie("V.cy := M.y1");
    assert_eq!(yard.tie("V.w := 270 / M.x1").cuts("M"), "?");
}

#[test]
fn a_valve_that_covers_the_tee_of_another_pipe_is_listed() {
    let yard = Yard::with_main().pipe("B", BRANCH).put("T", "tee", [2400, 0], TEE).tie("T.cy := M.y1");
    let yard = yard.put("V", "valve", [2400, 135], UPRIGHT_VALVE).tie("V.cx := B.x1");
    assert_eq!(yard.wrongs(), ["V lies over T on B"]);
    assert_eq!(yard.cuts("M"), "2335 T, T 2335");
}

#[test]
fn a_pipe_inside_another_is_listed_at_any_angle_unless_their_decks_differ() {
    for (one, other, is_listed) in [
        (MAIN, [1000, 0, 9000, 0], true),
        (MAIN, [1000, 10, 2000, 10], true),
        ([0, 0, 4000, 4], [0, 0, 1900, 0], true),
        ([0, 0, 4000, 3000], [2000, 1500, 400, 300], true),
        (MAIN, [1000, 15, 2000, 15], false),
        (MAIN, [4800, 0, 9000, 9], false),
        (MAIN, [2000, 0, 3000, 500], false),
        ([0, 0, 4000, 200], [4000, 180, 8000, 380], false),
    ] {
        let yard = Yard(Layout::new()).pipe("P", one).pipe("Q", other).say("P.deck", "3");
        assert_eq!(yard.wrongs(), ["Q lies over P"][..is_listed.into()], "{one:?} {other:?}");
        assert_eq!(yard.clone().say("Q.deck", "03").wrongs(), yard.wrongs());
        assert_eq!(yard.say("Q.deck", "4").wrongs(), NOTHING);
    }
}

#[test]
fn a_valve_does_not_come_off_the_pipe_on_the_deck_below() {
    let yard = Yard::with_main().pipe("N", MAIN).say("M.deck", "3").say("N.deck", "2");
    let yard = yard.put("V", "valve", [2400, 0], VALVE);
    assert_eq!([yard.cuts("M"), yard.cuts("N")], ["?", "?"]);
    for yard in [yard.clone().tie("V.cy := M.y1"), yard.say("V.deck", "3")] {
        assert_eq!([yard.cuts("M"), yard.cuts("N")], ["2265 V, V 2265", "4800"]);
    }
}

#[test]
fn a_run_that_turns_into_its_tank_is_listed_unless_it_is_meant_to_be_there() {
    let yard = Yard(Layout::new()).shape("T", "tank", &[0, 0, 2000, 3000]);
    let yard = yard.pipe("P", [0, 1500, 100, 1500]).pipe("Q", [100, 1500, 100, 900]);
    let dip = yard.tie("P.x1 = T.x").tie("Q.x1 = P.x2");
    assert_eq!(dip.wrongs(), NOTHING);
    let swallowed = dip.put("G", "ellipse", [100, 800], [200, 200]).tie("Q.y2 = G.bottom");
    assert_eq!(swallowed.wrongs(), ["P passes through T", "Q passes through T"]);
    for rule in ["P.bore >= 40", "P.y2 = P.y1", "abs(P.x2 - P.x1) >= 9"] {
        let other = Request::Check { check: "k".into(), rule: rule.into() };
        assert_eq!(swallowed.clone().edit(other).wrongs(), swallowed.wrongs());
    }
    let meant = Request::Check { check: "k".into(), rule: "P.x2 >= P.x1".into() };
    assert_eq!(swallowed.edit(meant).wrongs(), NOTHING);
}

#[test]
fn a_pile_has_one_problem_for_each_shape() {
    let yard = (0..99).fold(Yard::with_main(), |yard, index| yard.pipe(&format!("P{index}"), MAIN));
    assert_eq!(yard.wrongs().len(), 100);
}

/// An index that counts the shapes that it gives, and cuts a leash after so many.
struct Counting {
    shapes: Vec<(u32, Sort)>,
    given: Cell<usize>,
    leash: Option<(usize, Leash)>,
}

impl Nearby for Counting {
    fn near(&self, _: Area, sort: Sort) -> Box<dyn Iterator<Item = u32> + '_> {
        Box::new(self.shapes.iter().filter(move |it| it.1 == sort).map(|it| it.0).inspect(|_| {
            self.given.set(self.given.get() + 1);
            self.leash.iter().filter(|it| it.0 == self.given.get()).for_each(|it| it.1.cut());
        }))
    }
}

impl Yard {
    /// Pipes with a valve each, all on one spot. Their heights have each pipe's cuts worked out.
    fn with_pile(count: usize) -> Self {
        (0..count).fold(Self(Layout::new()).edit(Request::TurnOn(Reading::Heights)), |yard, n| {
            let yard = yard.pipe(&format!("P{n}"), MAIN).put(&format!("V{n}"), "valve", [2400, 0], VALVE);
            yard.tie(&format!("V{n}.cy = P{n}.y1")).say(&format!("V{n}.sits_open"), "later")
        })
    }

    /// How many shapes a search looks at, if its leash is cut after so many.
    fn looks(&self, most: Option<usize>) -> usize {
        let sort = |kind| if kind == "pipe" { Sort::Pipe } else { Sort::Fitting };
        let (mut layout, leash) = (self.0.clone(), Leash::default());
        layout.put_on(leash.clone());
        let shapes = self.0.shapes().map(|it| (it.slot(), sort(it.kind()))).collect();
        let index = Counting { shapes, given: Cell::new(0), leash: most.map(|it| (it, leash)) };
        (0..layout.problem_parts()).for_each(|part| drop(layout.problems_in(&index, part)));
        index.given.get()
    }
}

#[test]
fn a_pile_of_pipes_with_valves_costs_the_same_for_each_shape_however_high_it_is() {
    for count in [40, 80, 600] {
        let yard = Yard::with_pile(count);
        let looks = yard.looks(None);
        assert!(looks < 200 * count, "{looks} for {count}");
        let piled = yard.0.problems().into_iter().filter(|it| it.message.contains("more than 16 others"));
        assert_eq!(piled.count(), 2 * count);
        assert!(Fittings::of(&yard.0).pieces(yard.0.shape("P7").unwrap()).is_none());
    }
}

#[test]
fn a_pile_spoils_no_pipe_on_another_deck_and_pipes_on_many_decks_are_no_pile() {
    let on_deck = |yard: Yard, n, deck: usize| {
        let deck = deck.to_string();
        yard.say(&format!("P{n}.deck"), &deck).say(&format!("V{n}.deck"), &deck)
    };
    let piled = (0..40).fold(Yard::with_pile(40), |yard, n| on_deck(yard, n, 1));
    assert_eq!(piled.pipe("M", MAIN).say("M.deck", "2").cuts("M"), "4800");
    let stacked = (0..40).fold(Yard::with_pile(40), |yard, n| on_deck(yard, n, n));
    assert_eq!(stacked.cuts("P7"), "2265 V7, V7 2265");
}

#[test]
fn a_search_ends_with_the_shape_in_hand_once_its_leash_is_cut() {
    let yard = Yard::with_pile(200);
    assert!(yard.looks(Some(500)) < 700 && yard.looks(None) > 10_000);
}

#[test]
fn a_tee_on_the_foot_of_a_riser_comes_off_the_main_on_the_deck_below() {
    let yard = Yard::with_main().pipe("B", BRANCH).tie("B.y1 = M.y1").say("M.deck", "3").say("B.deck", "4");
    let yard = yard.put("T", "tee", [2400, 0], TEE).tie("T.cx = B.x1").tie("T.cy = B.y1");
    assert_eq!([yard.cuts("M"), yard.cuts("B")], ["2335 T, T 2335", "T 2935"]);
    assert_eq!(yard.pipe("N", MAIN).say("N.deck", "2").cuts("N"), "4800");
}

#[test]
fn a_fitting_on_the_deck_at_the_head_of_a_riser_leaves_the_main_whole() {
    let yard = Yard::with_main().pipe("B", BRANCH).tie("B.y1 = M.y1").say("M.deck", "3").say("B.deck", "4");
    for (kind, size) in [("tee", TEE), ("valve", UPRIGHT_VALVE)] {
        let yard = yard.clone().put("F", kind, [2400, 0], size).tie("F.cx = B.x1").tie("F.cy = B.y1");
        assert_eq!(yard.say("F.deck", "4").cuts("M"), "4800", "{kind}");
    }
}

#[test]
fn a_tee_on_the_foot_of_a_riser_comes_off_both_halves_of_the_main() {
    let yard = Yard(Layout::new()).pipe("M", [0, 0, 2400, 0]).pipe("N", [2400, 0, 4800, 0]).pipe("B", BRANCH);
    let yard = yard.put("T", "tee", [2400, 0], TEE).say("M.deck", "3").say("N.deck", "3").say("B.deck", "4");
    let ties = ["N.x1 = M.x2", "N.y1 = M.y2", "B.x1 = M.x2", "B.y1 = M.y2", "T.cx = B.x1", "T.cy = B.y1"];
    let yard = ties.into_iter().fold(yard, Yard::tie);
    assert_eq!(["M", "N", "B"].map(|it| yard.cuts(it)), ["2335 T", "T 2335", "T 2935"]);
}

#[test]
fn a_deck_counts_however_its_attribute_is_spelt() {
    let yard = Yard::with_main().pipe("N", MAIN).say("M.Deck", "3").say("N.DECK", "2");
    let yard = yard.put("V", "valve", [2400, 0], VALVE).say("V.deck", "3");
    assert_eq!([yard.cuts("M"), yard.cuts("N")], ["2265 V, V 2265", "4800"]);
}

#[test]
fn a_fitting_on_the_deck_at_the_head_of_a_riser_leaves_an_elbow_below_whole() {
    let yard = Yard(Layout::new()).pipe("M", [0, 0, 2400, 0]).pipe("B", BRANCH).tie("B.y1 = M.y2");
    let yard = yard.put("F", "valve", [2400, 0], UPRIGHT_VALVE).tie("F.cx = B.x1").tie("F.cy = B.y1");
    assert_eq!(yard.say("M.deck", "3").say("B.deck", "4").say("F.deck", "4").cuts("M"), "2400");
}

#[test]
fn a_search_for_one_problem_stops_with_the_part_that_has_it_and_else_lists_all() {
    let layout = Yard::with_pile(300).0;
    let (all, few) = (layout.problems(), layout.problems_until(|_| true));
    assert!(!few.is_empty() && few.len() < all.len() / 4 && few.iter().all(|it| all.contains(it)));
    assert_eq!(layout.problems_until(|_| false), all);
}
