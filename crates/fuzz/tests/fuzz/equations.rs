//! Text from users: equations, adjustable sets, attribute names and lengths.

use loft_authoring::Authoring;
use loft_fuzz::{Input, Target};
use loft_layout::{Edit, Layout, Request, Writer, format_mm, parse_mm};
use loft_piping::LayoutPiping;

use crate::sample;

const WORDS: &[&str] = &[
    "A.x",
    "B.right",
    "C.cy",
    "D.w",
    "A.gap",
    "A.new",
    "P.x1",
    "B.label",
    "C.part",
    "'it''s'.y",
    " = ",
    " := ",
    " <= ",
    " >= ",
    "≥",
    "<",
    " + ",
    " - ",
    "-",
    " * ",
    " / ",
    " & ",
    "(",
    ")",
    "min(",
    "max(",
    "abs(",
    "sqrt(",
    "round(",
    "if(",
    "P.length",
    ",",
    ".",
    "'",
    "\"",
    "\"é\"",
    "\\u",
    "\\ud800",
    "0",
    "1",
    "3",
    "0.001",
    "0.0000001",
    "1e9",
    "1e-400",
    "e",
    "999999937",
    "9223372036854775807",
    " / 999983",
    " * 1000000000",
    "\0",
    "𝕏",
];

fn pieces(texts: &[&str]) -> Input {
    texts.iter().map(|text| text.as_bytes().to_vec()).collect()
}

/// The first piece is the equation, and any others are its adjustable attributes.
#[test]
fn equations() {
    let writer = Writer::from_random(1);
    let mut base = Layout::new();
    base.author(writer, 1, &sample::shapes()).unwrap();
    let digest = base.digest();
    let run = |input: &Input| {
        let mut texts = input.iter().map(|piece| String::from_utf8_lossy(piece).into_owned());
        let eq = texts.next().unwrap_or_default();
        base.get(&eq);
        let adjust = Some(texts.collect::<Vec<_>>()).filter(|adjust| !adjust.is_empty());
        let define = |eq, adjust| Request::Define { constraint: "c".into(), eq, adjust, computes: None };
        let (mut mine, mut theirs) = (base.clone(), base.clone());
        let Ok(authored) = mine.author(writer, 2, &define(eq, adjust)) else {
            assert!(mine.digest() == digest, "a refusal must change nothing");
            return false;
        };
        sample::assert_sound(&mine);
        theirs.apply(&Edit::decode(&authored.edit.encode()).expect("an authored edit must decode"));
        theirs.solve();
        assert!(theirs.digest() == mine.digest(), "another copy must agree");
        let shown = mine.constraint("c").unwrap();
        // A bound adds the attribute that it reads, which an export has on its shape.
        let added = shown.terms().skip(1).filter(|it| it.field().name().starts_with("wanted_"));
        let writes = added.map(|it| Request::Set { values: vec![(it.name(), it.value())] });
        let export = Request::Batch(writes.chain([define(shown.eq(), shown.adjust())]).collect());
        let again = base.clone().author(writer, 2, &export);
        again.expect("an exported equation must import");
        true
    };
    let examples = [
        &["B.x = A.right + 50"][..],
        &["C.cx = (A.cx + 2 * B.cx) / 3 - 0.5"],
        &["B.x = A.x + A.w", "B.x", "A.w"],
        &["'it''s'.label = A.part"],
        &["D.w := abs(B.x - A.right) * A.gap / (B.gap + 1)"],
        &["C.x := max(A.right, min(B.right, P.x2)) + 2e1"],
        &["C.label := \"PN \\\"\" & A.part & A.w"],
        &["D.x := 12000"],
        &["D.x := if(P.length < A.w, round(B.x, 600), sqrt(A.gap))"],
    ];
    let examples = examples.map(pieces).into();
    Target {
        name: "equations",
        cases: 50_000,
        examples,
        words: WORDS,
        base_bytes: 1 << 20,
        bytes_per_byte: 1024,
        run: &run,
    }
    .fuzz();
}

#[test]
fn rules() {
    let writer = Writer::from_random(1);
    let mut base = Layout::new();
    base.author(writer, 1, &sample::shapes()).unwrap();
    let run = |input: &Input| {
        let (mut mine, mut again) = (base.clone(), base.clone());
        if mine.author(writer, 2, &sample::check("k", &String::from_utf8_lossy(&input.concat()))).is_err() {
            assert!(mine.digest() == base.digest(), "a refusal must change nothing");
            return false;
        }
        sample::assert_sound(&mine);
        again.author(writer, 2, &mine.check("k").unwrap().request()).expect("an exported rule must import");
        assert_eq!(again.problems(), mine.problems());
        true
    };
    let examples = [
        "B.x >= A.right + 600",
        "abs(C.cx - 'it''s'.cx) / 3 <= max(A.gap, 2e1) * B.gap - 0.5",
        "A.label & \"é\" = B.part & A.w",
        "P.x1 = -12",
    ];
    let examples = examples.map(|rule| pieces(&[rule])).into();
    Target {
        name: "rules",
        cases: 50_000,
        examples,
        words: WORDS,
        base_bytes: 1 << 20,
        bytes_per_byte: 1024,
        run: &run,
    }
    .fuzz();
}

#[test]
fn lengths() {
    let run = |input: &Input| {
        let parsed = parse_mm(&String::from_utf8_lossy(&input.concat()));
        parsed.inspect(|&length| assert_eq!(parse_mm(&format_mm(length)), Ok(length))).is_ok()
    };
    let examples = ["-12.345", "1.5e3", "1000000000", "25E-3"].map(|text| pieces(&[text])).into();
    Target {
        name: "lengths",
        cases: 100_000,
        examples,
        words: WORDS,
        base_bytes: 4096,
        bytes_per_byte: 32,
        run: &run,
    }
    .fuzz();
}
