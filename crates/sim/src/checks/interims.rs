//! An answer without some sites is the result of applying its edits one at a time in priority order.

use loft_layout::model::Picture;
use loft_layout::{Belated, Edit};

use super::claims::Placed;
use super::{Checked, oracle};
use crate::Tally;
use crate::history::{Contents, History};

/// What a server's interim came to.
pub struct Answer {
    pub name: String,
    pub contents: Contents,
    /// The bound of the trailing copy that it began from.
    pub settled_us: u64,
    /// Its own word on the edits that were older than that could go back.
    pub belated: Vec<Belated>,
    pub found: Picture,
}

/// Call it at rest, when the rulings have told of every belated edit.
pub fn exact(history: &History, placed: &Placed, answer: &Answer, tally: &mut Tally) -> Checked {
    let edits = Vec::from_iter(answer.contents.edits.ones().map(|it| history.edits[it].edit.clone()));
    let is_base = |ruled: &&crate::history::Ruled| {
        ruled.decision.cut.as_ref().is_some_and(|it| it.bound_us <= answer.settled_us)
    };
    let base = history.rulings.iter().rfind(is_base);
    let mut belated = oracle::belated(history);
    belated.retain(|(_, all)| all.cut_us <= answer.settled_us);
    for index in answer.contents.edits.ones().filter(|&it| base.is_none_or(|base| !base.cut.contains(it))) {
        let edit: &Edit = &history.edits[index].edit;
        let has_it =
            |all: &&Belated| all.writer == edit.writer && (all.first_us..=all.last_us).contains(&edit.time);
        belated.extend(answer.belated.iter().find(has_it).map(|all| (edit, all)));
    }
    let rulings = &history.rulings[..answer.contents.rulings as usize];
    let (replayed, _) = oracle::replay(history, placed, &edits, rulings, &belated, &answer.found);
    tally.check("an answer without a site equals the replay");
    oracle::equal(
        &format!("interim {}", answer.name),
        &answer.found,
        "the replay in priority order",
        &replayed,
    )
}
