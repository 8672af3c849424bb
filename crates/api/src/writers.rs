//! The writers that this process drafts edits under.
//!
//! Servers remember every writer for good, so one is used again as soon as its last draft is saved. No other
//! process knows these writers, so no two drafts ever have the same writer and number.

use std::collections::{HashMap, VecDeque};

use loft_authoring::{Authored, Authoring};
use loft_layout::{Layout, Refusal, Request, Writer};
use loft_wire::Author;

/// A user with more unsaved drafts than this loses the writers of the oldest.
const MAX_WRITERS_PER_USER: usize = 64;

/// For each user, writers and the number and time of the last edit drafted under each.
#[derive(Default)]
pub(crate) struct Writers(HashMap<Author, VecDeque<(Writer, u64, u64)>>);

impl Writers {
    pub fn rehearse(
        &mut self,
        author: Author,
        layout: &mut Layout,
        time_us: u64,
        request: &Request,
    ) -> Result<Authored, Refusal> {
        let own = self.0.entry(author).or_default();
        let free = own.iter().find(|&&(writer, seq, time_us)| {
            (layout.last_seq(writer), layout.last_time(writer)) == (seq, time_us)
        });
        let writer = free.map_or_else(|| new_writer(author, layout), |&(writer, ..)| writer);
        let authored = layout.rehearse(writer, time_us, request)?;
        own.retain(|&(other, ..)| other != writer);
        own.truncate(MAX_WRITERS_PER_USER - 1);
        own.push_front((writer, authored.edit.seq, authored.edit.time));
        Ok(authored)
    }
}

/// A writer of this user's that has made no edit.
pub(crate) fn new_writer(author: Author, layout: &Layout) -> Writer {
    let mut writers = std::iter::repeat_with(|| Writer::from_random(author.writer(rand::random())));
    writers.find(|&writer| layout.last_seq(writer) == 0).expect("the draws never end")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_used_again_only_by_its_user_and_once_its_draft_is_saved() {
        let (mut writers, mut layout) = (Writers::default(), Layout::new());
        let mut draft = |author, layout: &mut Layout, shape: &str| {
            let request = Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() };
            writers.rehearse(Author(author), layout, 1, &request).unwrap().edit
        };
        let (first, second) = (draft(1, &mut layout, "A"), draft(1, &mut layout, "B"));
        assert_ne!(first.writer, second.writer);
        layout.apply(&first);
        assert_eq!(Author::of_writer(draft(2, &mut layout, "C").writer.get()), Some(Author(2)));
        let (third, fourth) = (draft(1, &mut layout, "D"), draft(1, &mut layout, "E"));
        assert_eq!((third.writer, third.seq, fourth.seq), (first.writer, 2, 1));
    }
}
