//! An equation is described, dimensioned and edited by what it says, however it is arranged.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::Desk;

/// Boxes of three sizes and a pipe, with one equation, and B selected.
fn desk(eq: &str) -> Desk {
    let mut desk = Desk::new(&[
        r#"{"shape":"A","kind":"box","x":10,"y":20,"w":100,"h":60}"#,
        r#"{"shape":"B","kind":"box","x":500,"y":300,"w":40,"h":30}"#,
        r#"{"shape":"C","kind":"box","x":900,"y":700,"w":70,"h":50}"#,
        r#"{"shape":"P","kind":"pipe","x1":0,"y1":200,"x2":300,"y2":200}"#,
        &json!({"constraint": "c1", "eq": eq}).to_string(),
    ]);
    desk.select(&["B"]);
    desk
}

/// The title and the length in the inspector.
fn shown(desk: &mut Desk) -> (Json, Json) {
    let mut row = desk.run("panel")["shape"]["constraints"][0].take();
    (row["title"].take(), row["gap"].take())
}

fn set_gap(desk: &mut Desk, typed: &str) {
    assert_eq!(desk.call("setGap", json!({"constraint": "c1", "typed": typed})), true, "{}", desk.problem());
}

#[test]
fn an_equation_is_described_and_edited_by_what_it_says() {
    for (eq, title, gap, edited) in [
        ("B.x = 50 + A.right", "B is right of A", "50", "B.x = A.right + 80"),
        ("B.x=A.right+50", "B is right of A", "50", "B.x = A.right + 80"),
        ("B.x = A.right + 20 + 30.0", "B is right of A", "50", "B.x = A.right + 80"),
        ("B.left = A.x + A.w + 50", "B is right of A", "50", "B.left = A.x + A.w + 80"),
        ("B.x - A.right = 50", "B is right of A", "50", "B.x - A.right = 80"),
        ("A.right - B.x = -50", "A is left of B", "50", "A.right - B.x = -80"),
        ("-B.x = -A.right - 50", "B is right of A", "50", "B.x = A.right + 80"),
        ("B.x := 50 + A.right", "B is right of A", "50", "B.x := A.right + 80"),
        ("B.x = A.right - 50", "B is right of A", "-50", "B.x = A.right + 80"),
        ("B.bottom = A.y + 50", "B is above A", "-50", "B.bottom = A.y - 80"),
        ("B.x = A.x - 50", "B is left of A", "50", "B.x = A.x - 80"),
        ("B.right + 50 = P.x1", "B is left of P", "50", "B.right = P.x1 - 80"),
        ("B.cx = 8000 - A.cx", "B mirrors A about x = 4000", "4000", "B.cx = 160 - A.cx"),
        ("B.cy + A.cy = 0", "B mirrors A about y = 0", "0", "B.cy + A.cy = 160"),
        ("B.w = 5 + A.w", "B’s width follows A", "5", "B.w = A.w + 80"),
        ("B.w = 300 - A.w", "B’s width comes from A", "300", "B.w = 80 - A.w"),
        ("B.x := 100 + 50", "B’s left edge is locked", "150", "B.x := 80"),
        ("2 * B.right = 300", "B’s right edge is locked", "150", "B.right = 80"),
        (
            "B.x = 5 + (A.x + 2 * C.x) / 3",
            "B’s left edge comes from A and C",
            "5",
            "B.x = A.x / 3 + C.x * 2 / 3 + 80",
        ),
        ("B.x := max(A.x, C.x) + 20", "B’s left edge comes from A and C", "20", "B.x := max(A.x, C.x) + 80"),
    ] {
        let mut desk = desk(eq);
        assert_eq!(shown(&mut desk), (json!(title), json!(gap)), "{eq}");
        set_gap(&mut desk, "80");
        assert_eq!((desk.equations(), shown(&mut desk).1), (vec![edited.into()], json!("80")), "{eq}");
        desk.run("undo");
        assert_eq!(desk.equations(), [eq]);
    }
}

#[test]
fn no_length_is_offered_where_there_is_none() {
    for (eq, title) in [
        ("B.cx - A.cx = 7 - 7", "B and A line up at the centre"),
        ("B.x + B.w / 2 = A.cx + C.x - C.x", "B and A line up at the centre"),
        ("2 * B.cx = A.cx + C.cx", "B stays between A and C"),
        ("P.y1 = B.cy - B.h * 0.25", "P is joined to B in y"),
        ("P.y1 = B.cy - B.h", "P’s start y comes from B"),
        ("B.x = A.x + C.x", "B’s left edge comes from A and C"),
        ("B.x = A.x + A.x", "B’s left edge comes from A"),
        ("B.x := 10 + max(A.x, C.x) + 20", "B’s left edge comes from A and C"),
        ("B.label = A.part", "B’s label matches A’s part number"),
    ] {
        assert_eq!(shown(&mut desk(eq)), (json!(title), Json::Null), "{eq}");
    }
}

#[test]
fn a_negative_gap_is_an_overlap_and_the_next_gap_is_as_typed() {
    for (eq, places) in
        [("B.x = A.right + 5", [90.0, 110.0, 160.0]), ("B.right = A.x - 5", [-10.0, -30.0, -80.0])]
    {
        let mut desk = desk(eq);
        for (typed, place) in ["-20", "0", "50"].into_iter().zip(places) {
            set_gap(&mut desk, typed);
            assert_eq!((shown(&mut desk).1, desk.mm(["B.x", "A.x"])), (json!(typed), [place, 10.0]), "{eq}");
        }
    }
}

#[test]
fn an_edited_equation_adjusts_what_it_did() {
    let mut desk = desk("B.w = 600 + A.x - B.x");
    set_gap(&mut desk, "-700");
    assert_eq!(desk.mm(["B.x", "B.w", "A.x"]), [500.0, 210.0, 10.0]);
}

/// `Σ factor × term = 0` in a random arrangement that starts with its first term.
fn arranged(random: &mut ChaCha8Rng, terms: &[(i64, String)]) -> String {
    let scale = *[1, 1, -1, 2, -3].choose(random).unwrap();
    let mut rest = Vec::new();
    for (factor, term) in &terms[1..] {
        let part = random.random_range(-2..=2) * i64::from(random.random_bool(0.3));
        rest.extend([(factor - part, term), (part, term)].into_iter().filter(|it| it.0 != 0));
    }
    rest.shuffle(random);
    let spelled = |side: &[(i64, &String)], sign: i64| {
        let parts = side.iter().map(|(factor, term)| match factor * scale * sign {
            1 => format!(" + {term}"),
            -1 => format!(" - {term}"),
            factor => format!(" + {factor} * {term}"),
        });
        let sum: String = parts.collect();
        if sum.is_empty() { "0".into() } else { sum.trim_start_matches([' ', '+']).to_owned() }
    };
    let (left, right) = rest.split_at(random.random_range(0..=rest.len()));
    let left = [&[(terms[0].0, &terms[0].1)], left].concat();
    let eq = format!("{} = {}", spelled(&left, 1), spelled(right, -1));
    if random.random_bool(0.2) { eq.replace(' ', "") } else { eq }
}

#[test]
fn every_rearrangement_is_shown_and_edited_alike() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let edges = [("x", "left", 0), ("cx", "cx", 1), ("right", "right", 2)];
    for _ in 0..1500 {
        let [first, second] = [(); 2].map(|()| *edges.choose(&mut random).unwrap());
        let (weight, constant) = (*[1, 1, -1].choose(&mut random).unwrap(), random.random_range(-3..=3) * 50);
        let mut edge = |shape: &str, (name, other, halves): (&str, &str, i64)| match random.random_bool(0.5) {
            true => format!("{shape}.{other}"),
            false if halves == 0 => format!("{shape}.{name}"),
            false => format!("({shape}.x + {shape}.w * {halves} / 2)"),
        };
        let terms = [(1, edge("B", first)), (-weight, edge("A", second)), (-1, format!("{constant}"))];
        let eq = arranged(&mut random, &terms);
        let [b, a] = [format!("B.{}", first.0), format!("A.{}", second.0)];
        let sign = if weight < 0 { "-" } else { "" };
        let [mut plain, mut desk] = [desk(&format!("{b} = {sign}{a} + {constant}")), desk(&eq)];
        assert_eq!(shown(&mut desk), shown(&mut plain), "{eq}");
        assert_eq!(desk.run("overlay")["links"], plain.run("overlay")["links"], "{eq}");

        let Json::String(gap) = shown(&mut desk).1 else {
            assert_eq!((weight, constant, first.0), (1, 0, second.0), "{eq}");
            continue;
        };
        // The length on show is the one between the shapes, measured the way that the title says.
        let measured = |desk: &mut Desk| match (desk.mm([&b, &a]), shown(desk).0.as_str().unwrap()) {
            ([b, a], "B is right of A") => b - a,
            ([b, a], "B is left of A") => a - b,
            ([b, a], title) => Some((a + b) / 2.0).filter(|_| title.starts_with("B mirrors A")).expect(title),
        };
        assert_eq!(gap.parse(), Ok(measured(&mut desk)), "{eq}");
        for typed in [-20.0, 80.5] {
            set_gap(&mut desk, &typed.to_string());
            let is_distance = weight == 1 && first == second;
            let wanted = if is_distance { f64::abs(typed) } else { typed };
            assert_eq!(
                (measured(&mut desk), shown(&mut desk).1),
                (wanted, json!(wanted.to_string())),
                "{eq}"
            );
            assert_eq!(desk.mm(["A.x", "A.w", "B.w"]), [10.0, 100.0, 40.0], "{eq}");
        }
    }
}
