//! Finding a state that may be released. The leader looks at each point at once, and waits for other servers only if it is sound.

use std::collections::BTreeSet;
use std::sync::Arc;

use loft_api::Problem;
use loft_exchange::{FacingRule, state_facings};
use loft_layout::Layout;
use loft_piping::LayoutPiping;
use loft_query::Query;
use loft_release::{Accepted, Contents, Digest, is_accepted, utc};
use loft_server::{Point, Roster, Server};
use tokio::time::timeout;

use super::making::{FINDING_PATIENCE, POINT_INTERVAL, find, late, make_point, refused, require_servers};
use super::points::State;
use super::releases::with_stored;
use super::vigil::{Unsound, Vigil};
use super::{aside, inspect};
use crate::process::Node;

/// What is to be released.
pub(super) struct Wanted {
    pub part: Option<Query>,
    pub accept: BTreeSet<String>,
    pub has_context: bool,
}

/// A state that enough servers have stored, and whose problems are accepted.
pub(super) struct Sound {
    pub time: String,
    pub contents: Contents,
    pub doubt: Option<String>,
    pub accepted: Vec<Accepted>,
}

/// A state whose problems are accepted.
struct Passed {
    state: Digest,
    problems: usize,
    accepted: Vec<Accepted>,
}

type Outcome = Result<Passed, Unsound>;

/// Makes points until one is sound.
pub(super) async fn seek(
    node: &Arc<Node>,
    roster: &Roster,
    without: &[String],
    wanted: &Arc<Wanted>,
    vigil: &mut Vigil,
) -> Result<Sound, Problem> {
    loop {
        let turn = node.past.points.look_turn.lock().await;
        let rulings = require_servers(node, roster, without).await?;
        let state = node.past.points.expect(Point::without(without), rulings);
        make_point(node, without).await?;
        let time = utc(inspect(node, Server::date_us).await?);
        // A point can come to nothing here, as when this server takes over a peer's trailing copy.
        let seen = match timeout(POINT_INTERVAL, state).await {
            Ok(Ok(state)) => Some(look(state, wanted.clone(), vigil.needs_all_problems()).await?),
            _ => None,
        };
        drop(turn);
        let outcome = match seen.transpose() {
            Ok(passed) => {
                let contents = find(node, roster, without, rulings).await?;
                let passed = passed.filter(|it| it.state == contents.state);
                describe(node, wanted.clone(), contents, passed, time).await?
            }
            Err(unsound) => Err(unsound),
        };
        match outcome {
            Ok(sound) => return Ok(sound),
            Err(unsound) => vigil.await_change(node, unsound).await?,
        }
    }
}

async fn look(state: State, wanted: Arc<Wanted>, needs_all: bool) -> Result<Outcome, Problem> {
    let looking = aside::searching("a release's problems", move |chore| {
        let mut layout = state();
        chore.adopt(&mut layout);
        wanted.ready(&mut layout);
        wanted.judge(&layout, needs_all)
    });
    let too_slow = |_| late(format!("its problems were not listed within {FINDING_PATIENCE:?}"));
    timeout(FINDING_PATIENCE, looking).await.map_err(too_slow)?
}

/// Servers may have agreed at a later point than the one that has `passed`.
async fn describe(
    node: &Node,
    wanted: Arc<Wanted>,
    all: Contents,
    passed: Option<Passed>,
    time: String,
) -> Result<Result<Sound, Unsound>, Problem> {
    let sound = move |Passed { problems, accepted, .. }, contents, doubt| Sound {
        time,
        contents: Contents { problems, ..contents },
        doubt,
        accepted,
    };
    let passed = match passed {
        Some(passed) if wanted.part.is_none() => return Ok(Ok(sound(passed, all, None))),
        passed => passed,
    };
    with_stored(node, all.state, move |layout| {
        wanted.ready(layout);
        let outcome = passed.map_or_else(|| wanted.judge(layout, true), |it| Ok(Ok(it)))?;
        Ok(outcome.map(|passed| match &wanted.part {
            None => sound(passed, all, None),
            Some(part) => {
                state_facings(layout, part, FacingRule::SeatsFirst);
                sound(passed, all.of_part(layout, part), part.doubt(layout))
            }
        }))
    })
    .await?
}

impl Wanted {
    fn ready(&self, layout: &mut Layout) {
        layout.solve();
        if !self.has_context {
            layout.read_as_in_0_6_0();
        }
    }

    /// It fails for a part with no shapes. Unless it `needs_all`, it may stop at a problem that is not accepted.
    fn judge(&self, layout: &Layout, needs_all: bool) -> Result<Outcome, Problem> {
        if let Some(part) = self.part.as_ref().filter(|part| part.shapes(layout).next().is_none()) {
            let doubt = part.doubt(layout).map(|doubt| format!(", and {doubt}")).unwrap_or_default();
            return Err(refused("empty", format!("nothing was released: no shape matches the query{doubt}")));
        }
        let has_all = needs_all || self.part.is_some();
        let found = match has_all {
            true => loft_release::problems_of(layout, self.part.as_ref()),
            false => layout.problems_until(|it| !is_accepted(it, &self.accept)),
        };
        let count = found.len();
        Ok(match loft_release::accept(found, &self.accept) {
            Ok(accepted) => Ok(Passed { state: Digest(layout.digest()), problems: count, accepted }),
            Err(problems) => Err(Unsound { problems, has_all, edit_us: layout.latest_time() }),
        })
    }
}
