//! How long a release waits for problems to pass.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use loft_api::Problem;
use loft_layout::Layout;
use loft_server::Server;
use tokio::time::{Instant, sleep};

use super::inspect;
use super::making::unaccepted;
use crate::process::Node;

/// While people edit, a problem may stand unchanged for the first of these, and others may come and go for the second.
const PROBLEM_PATIENCE: Duration = Duration::from_secs(10);
const LULL_PATIENCE: Duration = Duration::from_secs(60);
/// A problem that so few looks have found may have come and gone between them.
const FEW_LOOKS: u32 = 3;
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// Nobody is in the middle of a drag if the last edit is older.
const QUIET_US: u64 = 4_000_000;

/// A state with problems that are not accepted.
pub(super) struct Unsound {
    pub problems: Vec<loft_piping::Problem>,
    /// Whether the search went on to its end.
    pub has_all: bool,
    /// The time of its latest edit.
    pub edit_us: u64,
}

/// What has been seen so far. Its times count from the first problem, however long that took to find.
#[derive(Default)]
pub(super) struct Vigil {
    /// When that was, and the time of the latest edit in its state.
    first: Option<(Instant, u64)>,
    looks: u32,
    /// The problems that every look has found, in the same words.
    standing: BTreeSet<String>,
}

impl Vigil {
    /// Whether the next look may lead to a refusal.
    pub fn needs_all_problems(&self) -> bool {
        !self.standing.is_empty() || self.first.is_none_or(|it| it.0.elapsed() >= LULL_PATIENCE)
    }

    /// Waits for an edit that a state lacks, or refuses the release for its problems.
    pub async fn await_change(&mut self, node: &Arc<Node>, unsound: Unsound) -> Result<(), Problem> {
        let Unsound { problems, has_all, edit_us } = unsound;
        self.first.get_or_insert((Instant::now(), edit_us));
        loop {
            let latest_us = crate::live::of(node).read(Layout::latest_time).await?;
            let is_quiet = inspect(node, Server::status).await?.time_us > latest_us + QUIET_US;
            let words = problems.iter().map(|it| format!("{} {}", it.name(), it.message));
            match (self.look(Instant::now(), is_quiet.then_some(latest_us), words), has_all) {
                (true, true) => return Err(unaccepted(problems)),
                (true, false) => return Ok(()),
                (false, _) if latest_us > edit_us => break,
                (false, _) => sleep(LOOK_INTERVAL).await,
            }
        }
        sleep(LOOK_INTERVAL).await;
        Ok(())
    }

    /// Says whether to give up: nobody has edited since the first state, a problem has stood for long, or time is up.
    fn look(
        &mut self,
        now: Instant,
        quiet_since_us: Option<u64>,
        problems: impl Iterator<Item = String>,
    ) -> bool {
        let Some((began, first_us)) = self.first else { return false };
        self.standing = problems.filter(|it| self.looks == 0 || self.standing.contains(it)).collect();
        self.looks += 1;
        let has_stood =
            !self.standing.is_empty() && self.looks > FEW_LOOKS && now >= began + PROBLEM_PATIENCE;
        quiet_since_us == Some(first_us) || has_stood || now >= began + LULL_PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The look at which it gives up, given how far apart they are, and each one's latest edit and problem.
    fn refused_at(apart_ms: u64, seen: impl Fn(u32) -> (u32, u32)) -> Option<u32> {
        let (start, apart) = (Instant::now(), Duration::from_millis(apart_ms));
        let mut vigil = Vigil { first: Some((start, 0)), ..Vigil::default() };
        (0..1000).find(|&look| {
            let (edit_us, problem) = seen(look);
            let quiet_since_us = (look > 0).then_some(edit_us.into());
            vigil.look(start + apart * look, quiet_since_us, [problem.to_string()].into_iter())
        })
    }

    #[test]
    fn a_pause_in_a_drag_does_not_cut_the_wait_short() {
        assert_eq!(
            [refused_at(500, |_| (0, 0)), refused_at(500, |look| (look.min(1), 0))],
            [Some(1), Some(20)]
        );
    }

    #[test]
    fn two_looks_that_are_far_apart_do_not_show_that_a_problem_has_stood() {
        assert_eq!(refused_at(12_000, |look| (look, 0)), Some(3));
    }

    #[test]
    fn a_problem_that_comes_later_has_the_whole_minute_to_pass() {
        assert_eq!(refused_at(500, |look| (look, look.min(1))), Some(120));
    }

    #[test]
    #[should_panic(expected = "refused for a passing problem")]
    fn problems_that_each_last_a_moment_never_refuse_a_release() {
        assert_eq!(refused_at(500, |look| (look, look)), None, "refused for a passing problem");
    }
}
