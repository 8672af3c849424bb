//! How long is left of a wait. On a busy machine the test itself keeps a cut open for longer, to widen its gap. That time does
//! not count against what has to wait for the heal.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// For how long cuts have been prolonged, and since when one is being.
static PROLONGED: Mutex<(Duration, Option<Instant>)> = Mutex::new((Duration::ZERO, None));

fn prolonged() -> Duration {
    let (before, since) = *PROLONGED.lock().expect("nothing panics while it is held");
    before + since.map_or(Duration::ZERO, |it| it.elapsed())
}

/// Does work that a heal waits for. That must have a [firm](Deadline::firm) deadline of its own.
pub fn prolonging<T>(work: impl FnOnce() -> T) -> T {
    let note = |state| *PROLONGED.lock().expect("nothing panics while it is held") = state;
    note((prolonged(), Some(Instant::now())));
    let outcome = work();
    note((prolonged(), None));
    outcome
}

pub struct Deadline {
    due: Instant,
    /// For how long cuts had been prolonged when it was set, unless it is firm.
    prolonged: Option<Duration>,
}

impl Deadline {
    /// For what no cut may hold up.
    pub fn firm(patience: Duration) -> Self {
        Self { due: Instant::now() + patience, prolonged: None }
    }

    /// For what may have to wait for a heal.
    pub fn past_cuts(patience: Duration) -> Self {
        Self { prolonged: Some(prolonged()), ..Self::firm(patience) }
    }

    pub fn left(&self) -> Duration {
        let more = self.prolonged.map_or(Duration::ZERO, |then| prolonged().saturating_sub(then));
        (self.due + more).saturating_duration_since(Instant::now())
    }
}
