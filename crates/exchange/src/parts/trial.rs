//! Trying a list's changes on a copy of the layout, since only the solved result shows whether tied cells agree.

use std::collections::BTreeSet;

use loft_authoring::Authoring;
use loft_layout::{AttributeView, Layout, Request, Value, Writer, attribute_name};
use rustc_hash::{FxHashMap, FxHashSet};

use super::merge::{Claim, as_text, leave_unseen};
use super::stamp::MARKED;
use crate::export::parts::given;
use crate::{Report, Shown};

const TIED: &str =
    "left as they are, since they are tied to other cells of the list that say otherwise, or that clash";
const RUINOUS: &str = "left as they are, since a bore that follows them would not be more than 0";

/// Leaves out every change that is to blame for a cell that would not hold, or for a bore that no pipe can have,
/// and then those that a preview did not show.
/// Returns the other cells that the rest would change, and reports them, but for texts that formulas compute.
pub fn sift<'a>(
    layout: &'a Layout,
    claims: &mut Vec<Claim<'a>>,
    preview: Option<&Shown>,
    report: &mut Report,
) -> FxHashSet<(u32, &'a str)> {
    let fields = BTreeSet::from_iter(claims.iter().map(Claim::field).filter(|it| !MARKED.contains(it)));
    let is_tied = |claim: &Claim| claim.shape.constraints().next().is_some();
    while claims.iter().any(|claim| !claim.holds() && is_tied(claim)) {
        let mut tried = layout.clone();
        let sets = claims.iter().filter(|claim| !claim.holds()).map(Claim::request).collect();
        if tried.author(Writer::from_random(1), 0, &Request::Batch(sets)).is_err() {
            if leave_unseen(claims, preview, report) {
                continue;
            }
            // The import itself is refused, with its line.
            break;
        }
        let after = |claim: &Claim| given(tried.shape(&claim.shape.name())?, claim.field());
        let broken = claims.iter().filter(|claim| !claim.is_met_by(after(claim).as_ref()));
        let broken = broken.filter_map(|claim| claim.shape.attribute(claim.field()));
        let mut blamed = upstream(broken.filter(|it| !it.is_locked()), TIED);

        let pairs =
            layout.shapes().zip(tried.shapes()).filter(|(shape, _)| shape.constraints().next().is_some());
        let cells = pairs.flat_map(|(shape, tried)| {
            MARKED
                .into_iter()
                .chain(fields.iter().copied())
                .map(move |field| Some((shape, field, shape.value(field)?, tried.value(field)?)))
        });
        let mut changed: Vec<_> = cells.flatten().filter(|(.., before, after)| before != after).collect();
        let ruined = changed.iter().filter(|(_, field, _, after)| {
            *field == "bore" && matches!(after, Value::Number(..=0) | Value::Error)
        });
        blamed.extend(upstream(ruined.filter_map(|(shape, ..)| shape.attribute("bore")), RUINOUS));

        let count = claims.len();
        claims.retain(|claim| {
            let cause = blamed.get(&claim.key()).filter(|_| !claim.holds());
            cause.inspect(|cause| claim.note(cause, report)).is_none()
        });
        if claims.len() == count && !leave_unseen(claims, preview, report) {
            let claimed: FxHashSet<_> = claims.iter().filter(|it| !it.is_clash).map(Claim::key).collect();
            changed.retain(|(shape, field, ..)| !claimed.contains(&(shape.slot(), *field)));
            for (shape, field, before, after) in &changed {
                let text = match shape.attribute(field) {
                    _ if *field == "bore" => "other bores that follow the changes",
                    Some(it) if it.is_locked() => continue,
                    _ if matches!(after, Value::Number(_)) => "other numbers that follow the changes",
                    _ => "other texts that follow the changes",
                };
                let [before, after] = [before, after].map(|value| as_text(Some(value)));
                report
                    .note(text, format_args!("{} {before} -> {after}", attribute_name(&shape.name(), field)));
            }
            return changed.into_iter().map(|(shape, field, ..)| (shape.slot(), field)).collect();
        }
    }
    leave_unseen(claims, preview, report);
    FxHashSet::default()
}

/// These attributes, and all that any of them could follow, each with `cause`.
fn upstream<'a>(
    attributes: impl Iterator<Item = AttributeView<'a>>,
    cause: &'static str,
) -> FxHashMap<(u32, &'a str), &'static str> {
    let key = |attribute: &AttributeView<'a>| (attribute.shape().slot(), attribute.field().name());
    let (mut waiting, mut found) = (Vec::from_iter(attributes), FxHashMap::default());
    while let Some(attribute) = waiting.pop() {
        if found.insert(key(&attribute), cause).is_some() {
            continue;
        }
        for tie in attribute.shape().constraints().filter(|tie| tie.output().is_some()) {
            if tie.terms().take(tie.adjustable()).any(|it| key(&it) == key(&attribute)) {
                waiting.extend(tie.terms());
            }
        }
    }
    found
}
