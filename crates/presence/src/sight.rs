//! Whom a person sees: those who point or select in their view, the nearest to its middle if there are too many,
//! and the one that they follow.

use std::collections::BTreeMap;

use crate::{MAX_SHOWN, Person, PersonId, Pose, Rect};

/// The poses to show a viewer, given those on show now.
pub fn poses_in_sight<'a>(
    viewer: &Pose,
    others: impl Iterator<Item = &'a Person>,
    shown: &BTreeMap<PersonId, Pose>,
) -> BTreeMap<PersonId, Pose> {
    let (mut poses, mut in_view) = (BTreeMap::new(), Vec::new());
    for Person { card, pose } in others {
        if viewer.follow == Some(card.id) {
            poses.insert(card.id, Pose { follow: None, ..pose.clone() });
        } else if let Some(distance) = viewer.view.and_then(|view| distance_in(view, pose)) {
            // Those on show count as nearer, so that a crowd does not flicker.
            in_view.push((if shown.contains_key(&card.id) { distance / 2 } else { distance }, card.id, pose));
        }
    }
    if in_view.len() > MAX_SHOWN {
        in_view.select_nth_unstable_by_key(MAX_SHOWN, |&(distance, id, _)| (distance, id));
        in_view.truncate(MAX_SHOWN);
    }
    for (_, id, pose) in in_view {
        poses.insert(id, Pose { cursor: pose.cursor, selection: pose.selection.clone(), ..Pose::default() });
    }
    poses
}

/// Twice the distance from the view's middle to the nearer of a cursor and a selection, if either is in view.
fn distance_in(view: Rect, pose: &Pose) -> Option<i64> {
    let cursor = pose.cursor.map(|[x, y]| [x, y, x, y]);
    let selection = pose.selection.as_ref().map(|selection| selection.bounds);
    let meets = |it: &Rect| (0..2).all(|axis| it[axis] <= view[axis + 2] && view[axis] <= it[axis + 2]);
    let middle = |it: Rect, axis: usize| i64::from(it[axis]) + i64::from(it[axis + 2]);
    let distance = |it| (0..2).map(|axis| (middle(it, axis) - middle(view, axis)).abs()).sum();
    cursor.into_iter().chain(selection).filter(meets).map(distance).min()
}
