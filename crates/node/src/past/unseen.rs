//! Keeping in a backup the edits that were saved `unseen`.
//!
//! Its layout lacks what they rest on. So they go on a branch for each user, as edits that are handed back do.

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_branch::{Branch, UNSEEN_PREFIX};
use loft_layout::{Edit, Layout, Op, Writer};
use loft_wire::Author;

const NOTE: &str = "Saved edits that rest on others which the backup lacks. Publish them if they are wanted.";

/// Takes them in their order, and gives the edits that the layout has gained. Their authors had all from before `apart_us`.
pub(super) fn keep(layout: &mut Layout, unseen: Vec<Edit>, apart_us: u64) -> Vec<Edit> {
    let (mut by_author, mut gained) = (BTreeMap::<Author, Vec<Edit>>::new(), Vec::new());
    for edit in unseen {
        // Comments, steps and thaws cannot go on a branch, and move nothing.
        let is_direct = edit.ops.iter().any(|op| matches!(op, Op::Post(_) | Op::Unpost { .. } | Op::Thaw(_)));
        match Author::of_writer(edit.writer.get()).filter(|_| !is_direct) {
            Some(author) if edit.seq > layout.last_seq(edit.writer) => {
                by_author.entry(author).or_default().push(edit)
            }
            _ => gained.push(edit),
        }
    }
    let mut steps = Vec::new();
    for (&author, edits) in &by_author {
        let others = Vec::from_iter(by_author.iter().filter(|it| *it.0 != author).flat_map(|it| it.1));
        match shelve(layout, author, edits, &others, apart_us) {
            Some(step) => steps.push(step),
            // It is better that they show too soon than that they are lost.
            None => gained.extend_from_slice(edits),
        }
    }
    gained.sort_by_key(Edit::priority);
    gained.retain(|edit| layout.apply(edit));
    gained.into_iter().chain(steps).collect()
}

fn shelve(
    layout: &mut Layout,
    author: Author,
    edits: &[Edit],
    others: &[&Edit],
    apart_us: u64,
) -> Option<Edit> {
    let (name, now_us) =
        (format!("{UNSEEN_PREFIX}{}", author.0), layout.latest_time().max(edits.last()?.time));
    let request = Branch::of(layout, &name).shelve_since(apart_us, now_us, edits, others, NOTE)?.ok()?;
    let writer = Writer::from_random(author.writer(rand::random()));
    Some(layout.author(writer, now_us, &request).ok()?.edit)
}
