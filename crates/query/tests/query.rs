//! What queries mean, how bad ones are refused, and that a matcher agrees with a naive reading of random ones.

use loft_authoring::Authoring;
use loft_layout::{Layout, Request, ShapeView, Value, Writer};
use loft_query::{
    MAX_CONDITIONS, MAX_NESTING, MAX_QUERY_BYTES, Matcher, Query, census, choosing, chosen, quoted,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

fn mm(number: i64) -> Value {
    Value::Number(number * 1000)
}

fn text(text: &str) -> Value {
    Value::Text(text.into())
}

fn create(id: &str, kind: &str, values: &[(&str, Value)]) -> Request {
    let values = values.iter().map(|(name, value)| (name.to_string(), value.clone())).collect();
    Request::Create { shape: id.into(), kind: kind.into(), values }
}

fn define(id: &str, eq: &str) -> Request {
    Request::Define { constraint: id.into(), eq: eq.into(), adjust: None, computes: None }
}

fn sample() -> Layout {
    let requests = vec![
        create(
            "P1",
            "pipe",
            &[("x2", mm(100)), ("y2", mm(100)), ("bore", mm(100)), ("system", text("ballast"))],
        ),
        create(
            "P2",
            "pipe",
            &[("x2", mm(-50)), ("bore", mm(50)), ("system", text("sea water")), ("deck", mm(9))],
        ),
        create("V-1", "valve", &[("x", mm(80)), ("w", mm(10)), ("h", mm(10)), ("deck", text("10"))]),
        create(
            "B",
            "box",
            &[("x", mm(70)), ("w", mm(30)), ("h", mm(10)), ("label", text("Straße  \"7\" 🚢"))],
        ),
        create("E", "box", &[("x", mm(500)), ("part", text("007")), ("has", text("")), ("test bar", mm(6))]),
        define("c", "E.w := 1 / E.h"),
    ];
    let mut layout = Layout::new();
    layout.author(Writer::from_random(7), 1_000, &Request::Batch(requests)).unwrap();
    layout
}

fn found(layout: &Layout, query: &Query) -> String {
    Vec::from_iter(query.shapes(layout).map(|shape| shape.name())).join(" ")
}

#[test]
fn every_digit_of_a_text_counts() {
    let steels = [("A", "1.4404"), ("B", "1.4401"), ("C", "1.44")];
    let mut requests = steels.map(|(id, steel)| create(id, "valve", &[("material", text(steel))])).to_vec();
    requests.push(create("D", "valve", &[("Material", text("1.4404"))]));
    let mut layout = Layout::new();
    layout.author(Writer::from_random(7), 1_000, &Request::Batch(requests)).unwrap();
    for (test, ids, when_rounded) in [
        ("= 1.4404", "A", "A B C"),
        ("!= 1.4404", "B C D", "D"),
        ("in (1.44, 1.44010)", "B C", "A B C"),
        ("> 1.4401", "A", ""),
    ] {
        let query: Query = format!("material {test}").parse().unwrap();
        assert_eq!(found(&layout, &query), ids, "{test}");
        assert!(query.doubt(&layout).unwrap().contains("Material"));
        assert_eq!(found(&layout, &query.rounding_texts()), when_rounded, "{test}");
    }
}

#[test]
fn a_decimal_comma_is_read_but_not_in_an_older_release() {
    let walls = [("A", "4,0"), ("B", "4,000"), ("C", "4.0")];
    let requests = walls.map(|(id, wall)| create(id, "valve", &[("wall", text(wall))])).to_vec();
    let mut layout = Layout::new();
    layout.author(Writer::from_random(7), 1_000, &Request::Batch(requests)).unwrap();
    for query in ["wall > 3", "wall = 4"].map(|it| it.parse::<Query>().unwrap()) {
        assert_eq!([found(&layout, &query), found(&layout, &query.rounding_texts())], ["A C", "C"]);
    }
}

fn assert_finds(cases: &[(&str, &str)]) {
    let layout = sample();
    for (query, ids) in cases {
        assert_eq!(found(&layout, &query.parse().expect(query)), *ids, "{query}");
    }
}

#[test]
fn not_binds_closer_than_and_and_that_closer_than_or() {
    assert_finds(&[
        (r#"system = "ballast" and bore >= 100"#, "P1"),
        ("kind = valve or kind = pipe and bore < 60", "P2 V-1"),
        ("(kind = valve or kind = pipe) and bore < 60", "P2"),
        ("not kind = pipe and x < 100", "V-1 B"),
    ]);
}

#[test]
fn missing_attributes_mixed_types_and_errors_have_one_meaning_each() {
    assert_finds(&[
        ("bore < 100", "P2"),
        ("bore = 0", ""),
        ("system != ballast", "P2 V-1 B E"),
        ("system = ''", "V-1 B E"),
        ("system < 'c'", "P1"),
        ("has deck", "P2 V-1"),
        ("has has or has = 1", ""),
        ("deck is empty", "P1 B E"),
        ("deck >= 9", "P2 V-1"),
        ("deck > '9'", ""),
        ("bore = '50'", "P2"),
        ("part = 7", "E"),
        ("part = '7'", ""),
        ("w >= 0 or w < 0", "V-1 B"),
        ("w is error and has w and w != 0", "E"),
        ("x < 1e12", "V-1 B E"),
        ("right = 100 or cx = 85", "V-1 B"),
    ]);
}

#[test]
fn what_people_really_type_is_read() {
    assert_finds(&[
        ("system == 'ballast' AND bore => 0.1 m", "P1"),
        ("system=sea water&&bore≤+50mm", "P2"),
        ("system is “ballast” || !(x2 <> −5cm)", "P1 P2"),
        ("id in [V-1, \"B\",] and kind not in (box)", "V-1"),
        ("bore between 50 and 99.999 and kind is not box", "P2"),
        ("label~'STRASSE \"7'", "B"),
        (r#"label = "Straße  \"7\" \ud83d\udea2" and label contains """7""""#, "B"),
        ("id like p? or system like 'sea*'", "P1 P2"),
        ("system = Ballast", ""),
        ("'test bar' > 5", "E"),
        ("mentions BALL or mentions(valve) or mentions p2", "P1 P2 V-1"),
    ]);
}

#[test]
fn a_region_is_a_rectangle_or_the_bounds_of_a_shape() {
    assert_finds(&[
        ("touches(90, 10, 75, 0)", "V-1 B"),
        ("touches(100, 100, 100, 100)", "P1"),
        ("inside(-50, 0, 95, 10)", "P2 V-1"),
        ("inside B", "V-1 B"),
        ("touches(Nobody)", ""),
    ]);
    let both = Query::within("kind = valve or id = E".parse().ok(), "0,0,85,5".parse().ok()).unwrap();
    assert_eq!(both.to_string(), "touches(0,0,85,5) and (kind = valve or id = E)");
    assert_eq!((found(&sample(), &both), both.region()), ("V-1".into(), "0,0,85,5".parse().ok()));
    assert_eq!("not touches(0,0,1,1)".parse::<Query>().unwrap().region(), None);
}

#[test]
fn a_bad_query_is_refused_at_its_fault() {
    for (query, position, cause) in [
        ("", 1, "expected a condition"),
        ("ballast", 8, "expected =, !="),
        ("größe = ", 8, "expected a number or a text"),
        ("a = 'b", 5, "never closed"),
        ("(a = 1", 7, "closing bracket"),
        ("a = 1)", 6, "closes nothing"),
        ("a = 1 and or b = 2", 11, "not “or”"),
        ("a = 'b' c = 1", 9, "“and” or “or”"),
        ("a = b has c", 7, "between conditions"),
        ("bore > 1OO", 8, "not a number"),
        ("bore > 114,3", 11, "1200.5"),
        ("100 < bore", 1, "attribute comes first"),
        ("touches(1, 2, 3)", 9, "two opposite corners"),
    ] {
        let error = query.parse::<Query>().unwrap_err();
        assert!(error.position == position && error.cause.contains(cause), "{query}: {error}");
    }
}

#[test]
fn each_limit_takes_all_up_to_it() {
    type Maker = fn(usize) -> String;
    let makers: [(usize, Maker); 4] = [
        (MAX_NESTING, |depth| format!("{}a = 1{}", "(".repeat(depth), ")".repeat(depth))),
        (MAX_NESTING, |depth| format!("{}a = 1", "not ".repeat(depth))),
        (MAX_CONDITIONS, |count| vec!["a = 1"; count].join(" or ")),
        (MAX_QUERY_BYTES, |bytes| format!("a = {}", "b".repeat(bytes - 4))),
    ];
    for (limit, make) in makers {
        assert!(make(limit).parse::<Query>().is_ok());
        assert!(make(limit + 1).parse::<Query>().unwrap_err().cause.contains("at most"));
    }
}

#[test]
fn a_name_that_the_layout_lacks_is_doubted() {
    let doubt = |query: &str| query.parse::<Query>().unwrap().doubt(&sample());
    assert_eq!(doubt("deck = 1 and right > 2 and kind = a and inside B"), None);
    assert_eq!(
        doubt("not System = a").unwrap(),
        r#"no shape has an attribute "System"; did you mean "system"?"#
    );
    assert!(doubt("bore = 50 MM").unwrap().contains("is not a length"));
    assert_eq!(doubt(r#"bore = 50mm or bore = "" or deck = A"#), None);
    assert_eq!(doubt("inside Z").unwrap(), r#"there is no shape "Z""#);
}

#[test]
fn a_census_counts_what_its_values_find() {
    let layout = sample();
    let shares =
        |name| Vec::from_iter(census(&layout, name).iter().map(|it| format!("{} {}", it.value, it.shapes)));
    assert_eq!(shares("deck"), ["9 1", "10 1", " 3"]);
    assert_eq!(shares("kind"), ["box 2", "pipe 2", "valve 1"]);
}

#[test]
fn ticks_change_one_condition_and_leave_the_rest_as_typed() {
    let (one, two) = (["a"].map(String::from), ["", "b \"c\""].map(String::from));
    for (query, values, expected) in [
        ("", &one[..], r#"deck = "a""#),
        ("deck=1", &[], ""),
        ("w between 1 and 2 && deck in (1, 2) and h>3", &one, r#"w between 1 and 2 and deck = "a" and h>3"#),
        ("deck = 1 or w = 2", &two, r#"(deck = 1 or w = 2) and deck in ("", "b \"c\"")"#),
        ("(deck = 1 or w = 2)", &[], "(deck = 1 or w = 2)"),
        ("not deck = 1 and label = ' and '", &one, r#"not deck = 1 and label = ' and ' and deck = "a""#),
    ] {
        assert_eq!(choosing(query, "deck", values), expected);
        let mut picked = chosen(expected, "deck");
        picked.sort();
        assert_eq!(picked, values);
    }
}

const NAMES: [&str; 12] = ["id", "kind", "x", "y2", "w", "bore", "cy", "label", "a", "b", "b~text", "z"];
const TEXTS: [&str; 8] = ["", "2", "10", "ab", "Ab c", "pipe", "S1", "\"\\n'"];

/// Two authors edit apart and then merge, which gives namesakes, numbers and texts of one name, errors and free slots.
fn random_layout(random: &mut ChaCha8Rng, is_at_level_7: bool) -> Layout {
    let (mut copies, mut edits) = ([Layout::new(), Layout::new()], [Vec::new(), Vec::new()]);
    // Shapes with no attributes put the others at both sides of the end of a block.
    let fillers = Request::Batch((0..50).map(|it| create(&format!("F{it}"), "box", &[])).collect());
    let fill = |it: &mut Layout| it.author(Writer::from_random(1), 1, &fillers);
    edits[0].push(copies[0].authoring_at_level_7(is_at_level_7, fill).unwrap().edit);
    for step in 0..160 {
        let (who, id) = (random.random_range(0..2), format!("S{}", random.random_range(0..24)));
        let name =
            *["x", "y", "w", "h", "x1", "y1", "x2", "y2", "bore", "label", "a", "b"].choose(random).unwrap();
        let value = if random.random() {
            mm(random.random_range(-3..12))
        } else {
            text(TEXTS.choose(random).unwrap())
        };
        let request = match random.random_range(0..20) {
            _ if step < 30 => create(&id, ["pipe", "box", "valve"].choose(random).unwrap(), &[]),
            0 => Request::Delete { shape: id },
            1 => create(&id, "pipe", &[]),
            2 => define(&format!("c{step}"), &format!("{id}.{name} := 1 / S1.x")),
            _ => Request::Set { values: vec![(format!("{id}.{name}"), value)] },
        };
        let author = |it: &mut Layout| it.author(Writer::from_random(who as u64 + 1), 1_000 + step, &request);
        if let Ok(made) = copies[who].authoring_at_level_7(is_at_level_7, author) {
            edits[who].push(made.edit);
        }
        if step == 20 || step == 159 {
            for who in 0..2 {
                edits[1 - who].drain(..).for_each(|edit| _ = copies[who].apply(&edit));
                copies[who].solve();
            }
        }
    }
    std::mem::take(&mut copies[0])
}

type Naive = Box<dyn Fn(ShapeView) -> bool>;

/// A query as text, and what it means, read shape by shape and by name.
fn random_query(random: &mut ChaCha8Rng, depth: u32) -> (String, Naive) {
    let name = *NAMES.choose(random).unwrap();
    let value = move |shape: ShapeView| match name {
        "id" => text(&shape.name()),
        "kind" => text(shape.kind()),
        _ => shape.value(name).unwrap_or(text("")),
    };
    let (word, number) = (*TEXTS.choose(random).unwrap(), random.random_range(-1..11));
    let as_number = |value: Value| match value {
        Value::Text(text) => text.parse().ok().map(|mm: f64| Value::Number((mm * 1000.0).round() as i64)),
        other => Some(other).filter(|it| *it != Value::Error),
    };
    let holds = move |it: Value| matches!(it, Value::Text(it) if !it.is_empty() && it.to_lowercase().contains(&word.to_lowercase()));
    match random.random_range(if depth == 0 { 3 } else { 0 }..12) {
        0 => {
            let (query, naive) = random_query(random, depth - 1);
            (format!("not {query}"), Box::new(move |it| !naive(it)))
        }
        choice @ (1 | 2) => {
            let ((a, first), (b, second)) =
                (random_query(random, depth - 1), random_query(random, depth - 1));
            match choice {
                1 => (format!("({a} and {b})"), Box::new(move |it| first(it) && second(it))),
                _ => (format!("({a} or {b})"), Box::new(move |it| first(it) || second(it))),
            }
        }
        3 => (format!("has {name}"), Box::new(move |it| value(it) != text(""))),
        4 => (format!("{name} is error"), Box::new(move |it| value(it) == Value::Error)),
        5 => (format!("{name} != {number}"), Box::new(move |it| as_number(value(it)) != Some(mm(number)))),
        6 => (
            format!("{name} <= {number}"),
            Box::new(move |it| as_number(value(it)).is_some_and(|it| it <= mm(number))),
        ),
        7 => {
            let list = [Some(text(word)), as_number(text(word))];
            let naive = move |it: ShapeView| {
                list.contains(&Some(value(it))) || as_number(value(it)) == Some(mm(number))
            };
            (format!("{name} in ({}, {number})", quoted(word)), Box::new(naive))
        }
        8 => (format!("{name} contains {}", quoted(word)), Box::new(move |it| holds(value(it)))),
        9 => (
            format!("{name} like '*~*'"),
            Box::new(move |it| matches!(value(it), Value::Text(it) if it.contains('~'))),
        ),
        10 => {
            let naive = move |it: ShapeView| {
                it.values().into_iter().map(|it| it.1).chain([text(&it.name()), text(it.kind())]).any(holds)
            };
            (format!("mentions {}", quoted(word)), Box::new(naive))
        }
        _ => {
            let naive = move |it: ShapeView| {
                let at = |name| if let Some(Value::Number(at)) = it.value(name) { at } else { 0 };
                let [x, y, w, h] = ["x", "y", "w", "h"].map(at);
                let all =
                    if it.kind() == "pipe" { ["x1", "y1", "x2", "y2"].map(at) } else { [x, y, x + w, y + h] };
                all.iter().all(|at| (-2_000..=number * 1000).contains(at))
            };
            (format!("inside({number}, -2, -2, {number})"), Box::new(naive))
        }
    }
}

#[test]
fn a_matcher_agrees_with_a_naive_reading() {
    let mut has_met = [("id like '*~*'", false), ("has b~text", false), ("w is error", false)];
    for (seed, is_at_level_7) in (0..300).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let layout = random_layout(&mut random, is_at_level_7);
        for (query, has_met) in &mut has_met {
            *has_met |= !found(&layout, &query.parse().unwrap()).is_empty();
        }
        for _ in 0..200 {
            let (query, naive) = random_query(&mut random, 4);
            let (read, shape) = (query.parse().expect(&query), layout.shapes().choose(&mut random).unwrap());
            assert_eq!(
                Matcher::new(&read, &layout).matches(shape.slot()),
                naive(shape),
                "seed {seed}: {query}"
            );
            let expected = Vec::from_iter(layout.shapes().filter(|&it| naive(it)).map(|it| it.name()));
            assert_eq!(
                found(&layout, &query.parse().expect(&query)),
                expected.join(" "),
                "seed {seed}: {query}"
            );
        }
    }
    assert!(has_met.iter().all(|it| it.1), "{has_met:?}");
}

#[test]
fn any_jumble_is_read_or_refused_within_its_length() {
    let pieces =
        "a 1 ~ é ( ) , = < ! \" ' “ \\ \\u \\ud83d and or not in is has like between inside -".split(' ');
    let (pieces, layout) = (Vec::from_iter(pieces.chain([" "; 12])), sample());
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200_000 {
        let typed: String =
            (0..random.random_range(0..12)).map(|_| *pieces.choose(&mut random).unwrap()).collect();
        match typed.parse::<Query>() {
            Ok(query) => {
                assert_eq!(found(&layout, &query.to_string().parse().unwrap()), found(&layout, &query))
            }
            Err(error) => assert!(error.position <= typed.chars().count() + 1, "{typed}"),
        }
    }
}
