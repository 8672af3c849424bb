//! Keeping in a backup the edits that were saved `unseen`.
//!
//! Its layout lacks what they rest on. So they go on a branch for each user, as edits that are handed back do. Comments, steps,
//! thaws and what is turned on cannot go on a branch, and move nothing, so the layout takes those.

use std::collections::BTreeMap;

use loft_authoring::Authoring;
use loft_branch::{Branch, UNSEEN_PREFIX};
use loft_layout::{Edit, Layout, Op, Refusal, Request, Writer};
use loft_wire::Author;

const NOTE: &str = "Saved edits that rest on others which the backup lacks. Publish them if they are wanted.";

/// Takes them in their order, and gives the edits that the layout has gained. Their authors had all from before `apart_us`.
pub(super) fn keep(layout: &mut Layout, mut unseen: Vec<Edit>, apart_us: u64) -> Result<Vec<Edit>, Refusal> {
    unseen.retain(|edit| edit.seq > layout.last_seq(edit.writer));
    let (mut by_author, mut gained) = (BTreeMap::<Author, Vec<Edit>>::new(), Vec::new());
    for edit in unseen {
        let author = Author::of_writer(edit.writer.get());
        let (mut direct, mut has_steps) = (Vec::new(), false);
        for op in &edit.ops {
            match place_of(op) {
                Place::Layout(request) => direct.push(request),
                Place::Branch => has_steps = true,
                Place::Nowhere => {}
            }
        }
        match author.filter(|_| direct.is_empty() || has_steps) {
            Some(author) => {
                let made =
                    direct.iter().filter_map(|it| layout.author(writer_of(author), edit.time, it).ok());
                gained.extend(made.map(|it| it.edit));
            }
            None => gained.extend(layout.apply(&edit).then(|| edit.clone())),
        }
        author.into_iter().for_each(|author| by_author.entry(author).or_default().push(edit.clone()));
    }
    layout.solve();
    for (&author, edits) in &by_author {
        let others = Vec::from_iter(by_author.iter().filter(|it| *it.0 != author).flat_map(|it| it.1));
        let name = format!("{UNSEEN_PREFIX}{}", author.0);
        let now_us = edits.iter().map(|it| it.time).fold(layout.latest_time(), u64::max);
        for post in Branch::of(layout, &name).shelve_since(apart_us, now_us, edits, &others, NOTE)? {
            // Saved work is kept even if that takes the layout past its room for branches.
            let edit =
                Layout::new().author(writer_of(author), layout.latest_time().max(now_us) + 1, &post)?.edit;
            layout.apply(&edit);
            gained.push(edit);
        }
    }
    Ok(gained)
}

fn writer_of(author: Author) -> Writer {
    Writer::from_random(author.writer(rand::random()))
}

enum Place {
    Layout(Request),
    Branch,
    Nowhere,
}

fn place_of(op: &Op) -> Place {
    match op {
        Op::Post(post) => {
            Place::Layout(Request::Post { name: post.name.to_string(), body: post.body.clone() })
        }
        Op::Unpost { name, .. } => Place::Layout(Request::Unpost { name: name.to_string() }),
        Op::Thaw(thaw) => Place::Layout(Request::Thaw { freeze: thaw.name.clone() }),
        &Op::TurnOn(reading) => Place::Layout(Request::TurnOn(reading)),
        Op::Create { .. } | Op::Write { .. } | Op::Delete { .. } | Op::Freeze(_) => Place::Branch,
        Op::Define { .. } | Op::Remove { .. } | Op::Check { .. } | Op::Uncheck { .. } => Place::Branch,
        Op::Template(_) | loft_layout::attendant_op!() => Place::Nowhere,
    }
}

#[cfg(test)]
mod tests {
    use loft_layout::Reading;

    use super::*;

    #[test]
    fn an_edit_with_a_post_has_that_in_the_layout_and_its_shape_on_the_branch() {
        let create = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
        let both = Request::Batch(vec![create, Request::Post { name: "note".into(), body: "said".into() }]);
        let edit = Layout::new().author(writer_of(Author(0)), 1_000, &both).unwrap().edit;
        let mut layout = Layout::new();
        keep(&mut layout, vec![edit], 0).unwrap();
        assert_eq!((layout.shape_count(), layout.post("note").map(|it| it.body)), (0, Some("said")));
        assert_eq!(Branch::of(&layout, "unseen-0").compare().after.shape_count(), 1);
    }

    #[test]
    fn heights_that_were_turned_on_count() {
        let edit = Layout::new().author(writer_of(Author(0)), 1_000, &Request::TurnOn(Reading::Heights));
        let mut layout = Layout::new();
        keep(&mut layout, vec![edit.unwrap().edit], 0).unwrap();
        assert!(layout.reads(Reading::Heights));
    }
}
