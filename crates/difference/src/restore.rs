//! Bringing some shapes back to a release.

use loft_layout::{Layout, Piece};
use loft_piping::spec::ROW_KIND;
use loft_query::Query;
use rustc_hash::FxHashSet;

use crate::between::pairs;
use crate::part::Part;
use crate::{Change, Difference, Plan, Setting, rows};

/// Which shapes are to be restored.
#[derive(serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Choice {
    /// Those that match, now or in the release.
    Where(Query),
    /// Those that have these ids now.
    Shapes(Vec<String>),
}

impl Plan {
    /// For the chosen shapes in the `part` that was released, if there are any. It asks before it deletes one that has been
    /// made since, cuts a new tie to the rest of the layout, or parts pipes from the rows that they are cut by.
    pub fn restoring(now: &Layout, release: &Layout, choice: &Choice, part: Option<&Query>) -> Option<Self> {
        let mut pairs = pairs(now, release, |layout| match choice {
            Choice::Where(query) => query.shapes(layout).collect(),
            Choice::Shapes(ids) => {
                ids.iter().filter_map(|id| layout.shape_by(now.shape(id)?.handle())).collect()
            }
        });
        let mut unplaced = None;
        if let Some(mut part) = part.map(|query| Part::of(query, release, now)) {
            // As in its file, a part has the rows that its pipes are cut by.
            if pairs.iter().any(|it| it[1].is_some_and(|it| it.kind() == ROW_KIND)) {
                let rows = rows::cutting(
                    release,
                    release.shapes().filter(|it| part.released.contains(&it.origin())),
                );
                part.released.extend(rows.values().map(|(row, _)| row.shape.origin()));
            }
            let others = Vec::from_iter(pairs.extract_if(.., |pair| match *pair {
                [_, Some(released)] => !part.released.contains(&released.origin()),
                [new, None] => !new.is_some_and(|it| part.takes_in(it)),
            }));
            let new = others.into_iter().find_map(|[new, released]| new.filter(|_| released.is_none()));
            unplaced = new.filter(|_| part.is_lost()).map(|it| it.name().into());
        }
        pairs.first()?;
        let mut difference = Difference { unplaced, ..Difference::of_pairs(now, release, &pairs) };
        let chosen = FxHashSet::from_iter(pairs.iter().flatten().flatten().map(|it| it.origin()));
        let outside = |tie: &Piece| {
            Vec::from_iter(tie.shapes().iter().map(|it| it.1).filter(|it| !chosen.contains(&it.origin)))
        };
        // A release says nothing of a tie to a newer shape.
        difference.untie.retain(|tie| outside(tie).into_iter().all(|it| release.shape_by(it).is_some()));

        let returning = difference.tie.iter().filter_map(|it| Some(it.request().stated()?.0.to_owned()));
        let returning = FxHashSet::from_iter(returning);
        let is_cut = |tie: &Piece| {
            !outside(tie).is_empty() && tie.request().stated().is_some_and(|(id, _)| !returning.contains(id))
        };
        let work_since = &|change: &Change| {
            let is_new = match change {
                Change::Deletion(_) => true,
                Change::Untying(_, tie) => is_cut(tie),
                Change::Value(..) | Change::Creation(_) | Change::Tying(_) => false,
            };
            is_new.then(|| "is not in the release".into())
        };
        let setting = Setting { work_since, kept: Vec::new(), questions: Vec::new(), whole: chosen.clone() };
        let (mut plan, after) = difference.fit_with_result(now, setting);
        plan.questions.extend(rows::questions([release, now, &after], &chosen));
        plan.questions.sort_by_key(|it| it.doubt);
        Some(plan)
    }
}
