//! Edits and rulings, decoded and then applied to a live layout and to the trailing copy.

use loft_fuzz::{Input, Target};
use loft_layout::{Edit, Layout, Ruling};
use loft_settlement::Trailing;

use crate::sample::{self, END_US, Step};

fn fuzz(name: &str, example: Input, run: &dyn Fn(&Input) -> bool) {
    Target {
        name,
        cases: 20_000,
        examples: vec![example],
        words: &[],
        base_bytes: 1 << 20,
        bytes_per_byte: 1024,
        run,
    }
    .fuzz();
}

/// Any client can send any edit that decodes, and every server must then live with it for ever.
#[test]
fn edits_under_an_honest_arbiter() {
    let encode = |step| if let Step::Edit(edit) = step { Some(edit.encode()) } else { None };
    fuzz("edits", sample::history().into_iter().filter_map(encode).collect(), &|input| {
        let Ok(edits) = input.iter().map(|edit| Edit::decode(edit)).collect::<Result<Vec<_>, _>>() else {
            return false;
        };
        let (mut layout, mut trailing) = (Layout::new(), Trailing::new());
        let (mut lost, first) =
            (loft_settlement::lost::Provisional::default(), edits.first().map(|edit| edit.writer));
        for edits in edits.chunks(5) {
            for edit in edits {
                layout.apply(edit);
                if Some(edit.writer) == first {
                    lost.note_own(&layout, edit)
                } else {
                    lost.note(edit)
                }
                trailing.add(edit.clone());
            }
            layout.solve();
            sample::assert_sound(&layout);
            lost.look(&mut layout, 100);
            let mut ruling = Ruling { verdicts: layout.judge(&[]).unwrap_or_default(), ..Ruling::default() };
            trailing.note(&ruling);
            ruling.corrections =
                sample::cut(&mut trailing, layout.latest_time().min(END_US)).unwrap().corrections;
            lost.note_verdicts(&layout.apply_ruling(&ruling));
            layout.solve();
        }
        sample::assert_sound(&layout);
        Trailing::load(&trailing.checkpoint()).expect("the trailing copy's checkpoint must load");
        sample::exercise(layout);
        true
    });
}

#[test]
fn rulings() {
    let history = sample::history();
    let encode = |step: &Step| if let Step::Ruling(ruling) = step { Some(ruling.encode()) } else { None };
    fuzz("rulings", history.iter().filter_map(encode).collect(), &|input| {
        let mut pieces = input.iter();
        let substitute = |step: &Step| match step {
            Step::Edit(_) => Some(step.clone()),
            Step::Ruling(_) => loft_layout::Ruling::decode(pieces.next()?).ok().map(Step::Ruling),
        };
        let Some(steps) = history.iter().map(substitute).collect::<Option<Vec<_>>>() else { return false };
        let (layout, mut trailing) = sample::replay(&steps);
        sample::cut(&mut trailing, END_US).unwrap();
        sample::exercise(layout);
        true
    });
}
