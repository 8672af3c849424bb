//! Which server a command asks first.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use loft_status::NodeStatus;
use tokio::time::{Instant, timeout_at};

pub const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The next server is asked too if one has not answered by then.
const PROBE_STAGGER: Duration = Duration::from_millis(200);
/// A busy server is about so far behind. One that is further has the others asked too.
const USUAL_LAG_BATCHES: u64 = 300;
const USUAL_LAG_RULINGS: u64 = 30;
const USUAL_INTERIM_LAG_BATCHES: u64 = 5_000;
/// Once one that serves has answered, the silent ones are waited for only so long.
const PROBE_GRACE: Duration = Duration::from_millis(700);

/// The place of the fittest of so many servers. They are probed in turn, until one lacks nothing.
pub async fn fittest<F: Future<Output = Result<NodeStatus>>>(
    count: usize,
    probe: impl Fn(usize) -> F,
    is_for_history: bool,
) -> Result<usize> {
    let (mut best, mut failure) = (None, anyhow!("the cluster file lists no server to ask"));
    let mut servers = (0..count).peekable();
    let (mut probes, mut deadline) = (FuturesUnordered::new(), None);
    loop {
        probes.extend(servers.next().map(|place| probe(place).map(move |status| (place, status))));
        let due = servers.peek().map(|_| Instant::now() + PROBE_STAGGER).or(deadline);
        let (place, status) =
            match timeout_at(due.unwrap_or(Instant::now() + 2 * PROBE_TIMEOUT), probes.next()).await {
                Ok(Some((place, Ok(status)))) => (place, status),
                Ok(Some((_, Err(error)))) => {
                    failure = error;
                    continue;
                }
                Err(_) if due != deadline => continue,
                _ => break,
            };
        let lag = status.server.as_ref().map_or(0, lag_of);
        let fitness = (
            !status.is_full,
            status.server.map(|it| (it.serving, it.arbiter.is_some(), it.unfinished.is_none())),
            Reverse(status.forgotten_us.filter(|_| is_for_history)),
            Reverse(lag),
        );
        best = best.max(Some((fitness, Reverse(place))));
        if fitness == (true, Some((true, true, true)), Reverse(None), Reverse(0)) {
            break;
        } else if fitness.0 && fitness.1.is_some_and(|(serves, ..)| serves) && !is_for_history {
            deadline.get_or_insert(Instant::now() + PROBE_GRACE);
        }
    }
    best.map(|(_, Reverse(place))| place).ok_or(failure)
}

/// The batches and rulings that a server has yet to show or to settle, beyond those that are merely on their way.
fn lag_of(server: &loft_server::Status) -> u64 {
    let unsettled = server.visible.rulings.saturating_sub(server.trailing_rulings);
    server.lag_batches.saturating_sub(USUAL_LAG_BATCHES)
        + unsettled.saturating_sub(USUAL_LAG_RULINGS)
        + server.interim_lag_batches.saturating_sub(USUAL_INTERIM_LAG_BATCHES)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use loft_server::Status;

    use super::*;

    /// What a server answers, and after how many milliseconds. With no status it refuses.
    type Answer = (u64, Option<NodeStatus>);
    const FROZEN: Answer = (5_000, None);

    fn answer(after_ms: u64, change: impl FnOnce(&mut Status)) -> Answer {
        let mut server = Status { serving: true, arbiter: Some(0), ..Status::default() };
        change(&mut server);
        (after_ms, Some(NodeStatus { server: Some(server), ..NodeStatus::default() }))
    }

    fn behind(batches: u64) -> Answer {
        answer(1, |it| it.lag_batches = batches)
    }

    /// The choice, and how many were asked. The clock is not a real one.
    async fn choice(answers: &[Answer], is_for_history: bool) -> (Option<usize>, usize) {
        let asked = Cell::new(0);
        let probe = |place: usize| {
            asked.set(asked.get() + 1);
            let (after_ms, status) = answers[place].clone();
            tokio::time::sleep(Duration::from_millis(after_ms)).map(|()| status.ok_or(anyhow!("refused")))
        };
        (fittest(answers.len(), probe, is_for_history).await.ok(), asked.get())
    }

    #[tokio::test(start_paused = true)]
    async fn the_least_lag_wins_and_a_usual_one_has_nobody_else_asked() {
        let unsettled = |rulings| answer(1, |it| it.visible.rulings = rulings);
        for (answers, expected) in [
            ([behind(USUAL_LAG_BATCHES), behind(0), behind(0)], (Some(0), 1)),
            ([behind(9_000), behind(0), behind(0)], (Some(1), 2)),
            ([behind(9_000), behind(400), behind(500)], (Some(1), 3)),
            ([behind(400), behind(400), behind(400)], (Some(0), 3)),
            ([answer(1, |it| it.interim_lag_batches = 900_000), behind(9_000), behind(9_900)], (Some(1), 3)),
            ([unsettled(900), unsettled(800), unsettled(USUAL_LAG_RULINGS)], (Some(2), 3)),
        ] {
            assert_eq!(choice(&answers, false).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_lags_is_better_than_one_that_is_unwell() {
        let mut full = behind(0);
        full.1.as_mut().unwrap().is_full = true;
        for unwell in [
            full,
            answer(1, |it| it.serving = false),
            answer(1, |it| it.arbiter = None),
            answer(1, |it| it.unfinished = Some("copy the history".into())),
            (1, None),
            FROZEN,
        ] {
            assert_eq!(choice(&[unwell, behind(9_000)], false).await.0, Some(1));
        }
        assert_eq!(choice(&[FROZEN, (1, None)], false).await, (None, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_is_waited_for_long_only_while_no_other_serves() {
        let starting = answer(1, |it| it.serving = false);
        for (other, after_ms, expected) in
            [(behind(400), 600, 0), (behind(400), 3_000, 1), (starting, 3_000, 0)]
        {
            assert_eq!(choice(&[answer(after_ms, |_| {}), other], false).await.0, Some(expected));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn for_the_history_what_it_has_forgotten_counts_before_its_lag() {
        let mut answers = [behind(0), behind(9_000)];
        answers[0].1.as_mut().unwrap().forgotten_us = Some(7);
        assert_eq!([choice(&answers, false).await.0, choice(&answers, true).await.0], [Some(0), Some(1)]);
    }
}
