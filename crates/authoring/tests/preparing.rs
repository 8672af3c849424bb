//! Preparing an edit changes nothing that can be read, and applying it afterwards gives what it does unprepared.

#[allow(dead_code, reason = "the tests that share this file use the rest")]
mod pastes;

use std::fmt::Debug;
use std::sync::Arc;

use loft_authoring::Authoring;
use loft_layout::{Base, Edit, Layout, Op, Request, Ruling, Tuning, Writer};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use self::pastes::{checked_digest, make_clash, rows, tune, work};

/// Whatever could show a part of an edit.
fn readings(layout: &Layout, edit: &Edit) -> [String; 10] {
    let raw = layout.raw();
    let found = Vec::from_iter(edit.parts().map(|(id, op)| {
        let (Op::Create { name, .. } | Op::Define { name, .. }) = op else { return Default::default() };
        (
            [layout.shape(name), layout.shape_with(id), layout.shape(&format!("{name}~{id:?}"))]
                .map(|it| it.map(|it| (it.id(), it.name().into_owned()))),
            [layout.constraint(name), layout.constraint_with(id)].map(|it| it.map(|it| it.id())),
            [raw.shapes_given(name).count(), raw.constraints_given(name).count()],
        )
    }));
    let (outlines, mut scan) = (layout.outlines(""), layout.scan());
    let counts = [
        layout.shape_count(),
        layout.constraint_count(),
        layout.unjudged_count(),
        layout.shapes().count(),
        layout.constraints().count(),
        raw.shapes().count(),
        raw.constraints().count(),
        raw.waiting().count(),
        raw.gears().len(),
        (0..layout.shape_slots()).filter_map(outlines).count(),
        (0..layout.shape_blocks()).map(|it| scan.go_to(it, u64::MAX).count_ones() as usize).sum(),
    ];
    let [snapshot, checkpoint] = [layout.snapshot(), layout.live_checkpoint()];
    let (patch, digest, slice) =
        (layout.patch(Base::default()), layout.digest(), layout.digest_of(Some(250)));
    let (verdicts, trace, time_us) = (layout.judge(&[]), layout.trace(edit), layout.latest_time());
    let all: [&dyn Debug; 10] =
        [&found, &counts, &snapshot, &checkpoint, &patch, &digest, &slice, &verdicts, &trace, &time_us];
    all.map(|it| format!("{it:?}"))
}

#[track_caller]
fn assert_alike(seed: u64, [sliced, plain]: [&mut Layout; 2], edit: &Edit) {
    assert_eq!(checked_digest(sliced, seed), checked_digest(plain, seed), "seed {seed}");
    let differing =
        readings(sliced, edit).iter().zip(readings(plain, edit)).position(|(one, other)| *one != other);
    assert_eq!(differing, None, "seed {seed}");
}

fn digest_of_image(layout: &Layout) -> [u8; 32] {
    let mut image = Vec::new();
    layout.write_image(b"", &mut image).unwrap();
    let read_at = |into: &mut [u8], at: u64| {
        into.copy_from_slice(&image[at as usize..][..into.len()]);
        Ok(())
    };
    Layout::read_image(b"", image.len() as u64, read_at).unwrap().digest()
}

/// What might happen to a layout between two slices.
fn meanwhile(random: &mut ChaCha8Rng, layouts: [&mut Layout; 2], edit: &Edit, other: Option<&Edit>) {
    let made =
        edit.ops.iter().filter_map(|op| if let Op::Create { name, .. } = op { Some(name) } else { None });
    let shape = made.choose(random).map_or(String::new(), |it| it.to_string());
    let request = match random.random_range(0..3) {
        0 => Request::Create { shape, kind: "box".into(), values: Vec::new() },
        1 => Request::Delete { shape },
        _ => Request::Move { shapes: vec![shape], dx: 1_000, dy: 0 },
    };
    let kind = random.random_range(0..20);
    let [first, second] = layouts.map(|layout| match kind {
        0 => format!("{:?}", layout.merge(&layout.patch(Base::default()))),
        1..4 => {
            let ruling = Ruling { verdicts: layout.judge(&[]).unwrap(), ..Ruling::default() };
            format!("{:?}", layout.apply_ruling(&ruling))
        }
        4..8 => format!("{:?}", layout.author(Writer::from_random(3), 0, &request).map(|it| it.edit)),
        _ => format!("{:?}", other.map(|it| layout.apply(it))),
    });
    assert_eq!(first, second);
}

/// Returns how many slices it took.
fn compare(seed: u64, random: &mut ChaCha8Rng, edits: &[Edit]) -> u64 {
    let ([mut sliced, mut plain], mut slices) = ([Layout::new(), Layout::new()], 0);
    for (at, edit) in edits.iter().enumerate() {
        let (edit, most) = (Arc::new(edit.clone()), *[0, 1, 5, 30, u64::MAX].choose(random).unwrap());
        let is_concurrent =
            |it: &&Edit| it.writer != edit.writer && it.names().all(|id| id.with_part(0) != edit.priority());
        for _ in 0..most {
            let has_more = sliced.prepare(&edit);
            slices += 1;
            if !has_more || random.random_ratio(1, 20) {
                meanwhile(random, [&mut sliced, &mut plain], &edit, edits.get(at + 1).filter(is_concurrent));
                assert_alike(seed, [&mut sliced, &mut plain], &edit);
                assert!(
                    random.random_ratio(9, 10) || digest_of_image(&sliced) == plain.digest(),
                    "seed {seed}"
                );
            }
            if !has_more {
                break;
            }
        }
        // An equal edit is not the one that was prepared.
        let applied = if random.random_ratio(1, 10) { &Edit::clone(&edit) } else { &*edit };
        assert_eq!(sliced.apply(applied), plain.apply(&edit), "seed {seed}");
        assert_alike(seed, [&mut sliced, &mut plain], &edit);
        assert_eq!(sliced.size(), plain.size(), "seed {seed}");
    }
    slices
}

#[test]
fn no_part_of_a_prepared_edit_shows_and_it_ends_as_it_does_unprepared() {
    let (seeds, mut slices) = (std::env::var("LOFT_SEEDS").map_or(8, |it| it.parse().unwrap()), 0);
    for seed in 0..seeds {
        Tuning::draw(seed);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut edits, _) = work(seed, random, |_, _| {});
        slices += compare(seed, random, &edits);

        make_clash(&mut edits, random);
        compare(seed, random, &edits);

        // Any writer can send ops that name what later ones make.
        for edit in edits.iter_mut().filter(|it| it.ops.len() > 2) {
            let [one, other] = [(); 2].map(|()| random.random_range(1..edit.ops.len()));
            edit.ops.swap(one, other);
        }
        compare(seed, random, &edits);
    }
    assert!(slices > 50 * seeds, "only {slices} slices");
}

#[test]
fn a_prepared_paste_leaves_nothing_to_solve_and_is_listed_among_the_changes() {
    tune(Tuning::SHIPPED);
    let (shapes, requests) = rows(&mut ChaCha8Rng::seed_from_u64(1));
    let edit =
        Arc::new(Layout::new().author(Writer::from_random(1), 1, &Request::Batch(requests)).unwrap().edit);
    let mut layout = Layout::new();
    assert!(layout.prepare(&edit) && !layout.prepare(&edit));
    assert!(layout.solve() > shapes.len() && layout.take_changes().is_none());

    assert!(layout.apply(&edit));
    assert_eq!((layout.solve(), layout.shape_count()), (0, shapes.len()));
    assert_eq!(layout.take_changes().unwrap().owners.len(), shapes.len());
}
