//! Two people make random calls in any order, with awkward values. A panic would stop a tab.

use loft_authoring::{Authoring, Next, Rehearsal};
use loft_editor::{Camera, Surface};
use loft_layout::Writer;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

const OPS: &str = "overlay panel extent shapes search complete why dragReach hover pointAt previewDrag previewRecipe \
    previewEquation dismiss select select select selectArea beginDrag beginDrag dragTo dragTo drop cancelDrag nudge \
    placement place route drawPipe setValue setValue setSystem delete copy paste duplicate constrain constrain define \
    define setGap remove fix watch removeCheck problems tally setFilter tick facets filter filterBounds selectMatches setAll turn undo undo redo";
const RECIPES: &str = "right-of above align-centre same-size distribute-across attach-pipe attach-label \
    label-matches-part lock unlock";
const FIELDS: &str = "x y w h x1 y2 bore label part system dx dy right note";

fn word<'a>(random: &mut ChaCha8Rng, words: &'a str) -> &'a str {
    words.split_whitespace().collect::<Vec<_>>().choose(random).unwrap()
}

/// Arguments for every call at once.
fn arguments(random: &mut ChaCha8Rng, desk: &Desk) -> Json {
    let layout = &desk.host.layout;
    let shapes: Vec<String> = layout.shapes().map(|it| it.name().into()).chain(["gone".into()]).collect();
    let constraints: Vec<String> =
        layout.constraints().map(|it| it.name().into()).chain(["gone".into()]).collect();
    let [a, b, c] =
        [(); 3].map(|()| loft_layout::attribute_name(shapes.choose(random).unwrap(), word(random, FIELDS)));
    let equations = [
        format!("{a} = {b} + 7"),
        format!("{a} = {b} * 1000000 - {c} / 3"),
        format!("{a} := {b} / ({c} - {c})"),
        format!("{a} := {b} * {c}"),
        format!("{a} := {b} & {c}"),
        format!("{a} = max'T'.x"),
        format!("{a} >= {b} / {c}"),
    ];
    let eq = equations.choose(random).unwrap();
    let clip = json!({"op": "batch", "edits": [
        {"op": "create", "shape": "T", "kind": word(random, "box pipe new"), "x": 1e9},
        {"op": "define", "constraint": "c", "eq": word(random, "T.y=T.x T.y=max'T'.x 1'T'.x ' T.y=U.x")},
    ]});
    let [at, from, to] = [(); 3].map(|()| {
        [(); 2].map(|()| if random.random_bool(0.05) { -1e12 } else { random.random_range(-100.0..900.0) })
    });
    let count = random.random_range(1..4);
    json!({
        "snap": random.random_bool(0.5), "repeat": random.random_bool(0.5), "index": 0,
        "names": shapes.choose_multiple(random, count).collect::<Vec<_>>(), "shape": shapes.choose(random),
        "constraints": [constraints.choose(random)], "constraint": constraints.choose(random),
        "check": layout.checks().last().map_or("gone".into(), |it| it.name()), "attribute": a, "field": word(random, FIELDS), "eq": eq, "text": clip.to_string(),
        "typed": word(random, "5 -40 0 1e9 -1e9 é'. T.r '"), "query": word(random, "t é ' x>0 kind=pipe inside(T)"), "rest": word(random, "dim hide"), "value": "é", "on": true, "gap": word(random, "as-now 0 1e9"),
        "at": at, "from": from, "to": to, "delta": at, "points": [from, at, to], "axis": "x", "system": "fuel",
        "mode": word(random, "replace replace add toggle"), "kind": word(random, "valve text frame tank pipe"),
        "handle": random.random_bool(0.5).then(|| [(); 2].map(|()| word(random, "low middle high"))),
        "recipe": word(random, RECIPES), "turn": word(random, "clockwise anticlockwise mirror-across mirror-down"),
    })
}

/// Ties a pipe to the run by an import that awaits its verdict, and so is in force and hidden.
fn import_unseen(desk: &mut Desk) {
    let lines = r#"{"shape":"Q","kind":"pipe","x1":800,"y1":100,"x2":800,"y2":500,"bore":10}
        {"constraint":"q1","eq":"Q.x1 = P.x2"}
        {"constraint":"q2","eq":"Q.y1 = P.y2"}
        {"constraint":"q3","eq":"T.w := Q.bore * 20"}
        {"check":"q4","rule":"P.bore >= Q.bore + 1"}"#;
    let (mut layout, writer) = (desk.host.layout.clone(), Writer::from_random(77));
    let (mut clone, mut rehearsal) = (layout.clone(), Rehearsal::new(&layout, writer));
    rehearsal.add(&mut clone, loft_formats::read_layout(lines.as_bytes()).unwrap().edits).unwrap();
    let mut delivery = rehearsal.finish(&clone);
    while let Next::Make(request) = delivery.next(&layout, writer).unwrap() {
        desk.receive(&[layout.author(writer, 0, &request).unwrap().edit]);
    }
    assert_eq!(desk.host.layout.hidden_shape_count(), 1);
}

#[test]
fn no_sequence_of_calls_panics_or_parts_two_copies() {
    for seed in 0..200 {
        loft_layout::Tuning::draw(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut ana = Desk::new(&RUN);
        if seed >= 150 {
            import_unseen(&mut ana);
        }
        let mut ben = ana.colleague();
        if seed % 2 == 0 {
            // With the same tag, the two make shapes that share ids.
            ben.editor = loft_editor::Editor::new(1);
        }
        for _ in 0..300 {
            let desk = if random.random_bool(0.5) { &mut ana } else { &mut ben };
            let scale = *[1.0, 1.0, 0.05, 2e-7, 500.0].choose(&mut random).unwrap();
            let camera = Camera { scale, width: 200.0, height: 100.0, ..Camera::default() };
            desk.editor.look(camera);
            let arguments = arguments(&mut random, desk);
            desk.call(word(&mut random, OPS), arguments);
            desk.editor.survey(&desk.host.layout);
            desk.editor.picture(&desk.host.layout);
            desk.editor.paint_backdrop();
            desk.editor.paint_minimap(camera);
            while desk.editor.take_patch(Surface::Backdrop).is_some() {}
            if random.random_bool(0.1) {
                ana.exchange(&mut ben);
            }
        }
        ana.exchange(&mut ben);
        ana.check_reach();
        assert_eq!(ana.host.layout.self_check(), Ok(()), "seed {seed}");
    }
}
