//! Plots, as the independent checker reads them, and the scripts that practise habits on them.

use loft_authoring::Authoring;
use loft_formats::{Object, read_edit, read_layout};
use loft_layout::{Layout, Request, Writer};
use loft_workload::habits::Habit;
use loft_workload::script::Options;
use loft_workload::ship::Ship;
use loft_workload::slipway::Slipway;

fn generate(seed: u64) -> (Slipway, String) {
    let slipway = Slipway::new(Ship::generate(2000, 5600, seed).unwrap(), 0, &Habit::ALL, seed);
    let file = slipway.lines().map(|line| format!("{line}\n")).collect();
    (slipway, file)
}

#[test]
fn every_constraint_of_every_plot_holds() {
    for seed in 0..12 {
        let report = loft_check::check(generate(seed).1.as_bytes()).unwrap();
        assert!(report.ok, "seed {seed}: {:?}", report.problems);
    }
}

#[test]
fn habits_keep_to_the_rate_and_none_of_their_edits_is_refused() {
    for seed in 0..12 {
        let ((slipway, file), writer) = (generate(seed), Writer::from_random(7));
        let mut layout = Layout::new();
        layout.author(writer, 1, &Request::Batch(read_layout(file.as_bytes()).unwrap().edits)).unwrap();
        let mut counts = [0; 5];
        for line in slipway.script(Options { seed, ..Options::new(12, 2000, 4) }).unwrap() {
            let mut object = Object::parse(&line).unwrap();
            let at_ms = object.take_u64("at").unwrap().unwrap();
            object.take_u64("client").unwrap();
            let Ok(request) = read_edit(object) else { continue };
            counts[at_ms as usize / 1000] += 1;
            let made = layout.author(writer, 2 + at_ms * 1000, &request);
            let is_habit =
                line.contains(".status") || (0..8).any(|plot| line.contains(&format!("\"h{plot}")));
            assert!(made.is_ok() || !is_habit, "seed {seed}: {line:.200}: {:?}", made.err());
        }
        assert_eq!(counts[..4], [2000; 4]);
    }
}
