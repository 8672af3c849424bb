//! The writers that this process drafts edits under.
//!
//! Servers remember every writer for good, so one is used again as soon as its last draft is saved. No other
//! process knows these writers, so no two drafts ever have the same writer and number.
//!
//! So a writer serves many runs of many scripts, whose numbers for gestures mean nothing to each other. Each gesture gets the
//! number of its first edit in their place.

use std::collections::{HashMap, VecDeque};

use loft_authoring::{Authored, Authoring};
use loft_layout::{Layout, Op, Refusal, Request, Writer};
use loft_wire::Author;

use crate::draft::EditId;

/// A user with more unsaved drafts than this loses the writers of the oldest.
const MAX_WRITERS_PER_USER: usize = 64;

/// For each user, the last edit drafted under each writer.
#[derive(Default)]
pub(crate) struct Writers(HashMap<Author, VecDeque<Last>>);

struct Last {
    id: EditId,
    time_us: u64,
    /// Its gesture's number, as the caller gave it and as the edit has it.
    gesture: Option<(u32, u32)>,
}

impl Writers {
    pub fn rehearse(
        &mut self,
        author: Author,
        layout: &mut Layout,
        time_us: u64,
        request: &Request,
        after: Option<EditId>,
    ) -> Result<Authored, Refusal> {
        let own = self.0.entry(author).or_default();
        let mut free = own.iter().filter(|Last { id, time_us, .. }| {
            (layout.last_seq(id.writer), layout.last_time(id.writer)) == (id.seq, *time_us)
        });
        let followed = free.clone().find(|last| Some(last.id) == after);
        let writer =
            followed.or(free.next()).map_or_else(|| new_writer(author, layout), |last| last.id.writer);
        let mut authored = layout.rehearse(writer, time_us, request)?;
        let id = EditId { writer, seq: authored.edit.seq };
        let gesture = authored.edit.gesture().map(|given| {
            let continued = followed.and_then(|last| last.gesture).filter(|it| it.0 == given.number);
            continued.unwrap_or((given.number, id.seq as u32))
        });
        for op in &mut authored.edit.ops {
            if let (Op::Gesture(it), Some((_, number))) = (op, gesture) {
                it.number = number;
            }
        }
        own.retain(|last| last.id.writer != writer);
        own.truncate(MAX_WRITERS_PER_USER - 1);
        own.push_front(Last { id, time_us: authored.edit.time, gesture });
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
    fn a_draft_goes_on_with_a_gesture_only_if_it_has_its_number_and_is_after_its_last_edit() {
        let (mut writers, mut layout, mut last) = (Writers::default(), Layout::new(), None);
        let drafts = [("A", 1, false), ("B", 1, false), ("C", 1, true), ("D", 2, true), ("E", 1, true)];
        let numbers = drafts.map(|(shape, number, is_after)| {
            let request = Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() };
            let request = request.in_gesture(loft_layout::Gesture { number, role: Default::default() });
            let after = last.filter(|_| is_after);
            let edit = writers.rehearse(Author(1), &mut layout, 1, &request, after).unwrap().edit;
            layout.apply(&edit);
            last = Some(EditId { writer: edit.writer, seq: edit.seq });
            edit.gesture().unwrap().number
        });
        assert_eq!(numbers, [1, 2, 2, 4, 5]);
    }

    #[test]
    fn a_writer_is_used_again_only_by_its_user_and_once_its_draft_is_saved() {
        let (mut writers, mut layout) = (Writers::default(), Layout::new());
        let mut draft = |author, layout: &mut Layout, shape: &str| {
            let request = Request::Create { shape: shape.into(), kind: "box".into(), values: Vec::new() };
            writers.rehearse(Author(author), layout, 1, &request, None).unwrap().edit
        };
        let (first, second) = (draft(1, &mut layout, "A"), draft(1, &mut layout, "B"));
        assert_ne!(first.writer, second.writer);
        layout.apply(&first);
        assert_eq!(Author::of_writer(draft(2, &mut layout, "C").writer.get()), Some(Author(2)));
        let (third, fourth) = (draft(1, &mut layout, "D"), draft(1, &mut layout, "E"));
        assert_eq!((third.writer, third.seq, fourth.seq), (first.writer, 2, 1));
    }
}
