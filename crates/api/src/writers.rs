//! The writers that this process drafts edits under.
//!
//! Servers remember every writer for good, so one is used again as soon as its last draft is saved. No other
//! process knows these writers, so no two drafts ever have the same writer and number.
//!
//! So a writer serves many runs of many scripts, whose numbers for gestures mean nothing to each other. Each gesture gets the
//! number of its first edit in their place.

use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;

use loft_authoring::{Authored, Authoring};
use loft_layout::{Edit, Layout, Op, Refusal, Request, Role, Writer};
use loft_wire::Author;

use crate::draft::EditId;

/// A user with more unsaved drafts than this loses the writers of the oldest.
const MAX_WRITERS_PER_USER: usize = 64;

/// For each user, the last edit drafted under each writer.
#[derive(Default)]
pub(crate) struct Writers(Mutex<HashMap<Author, VecDeque<Last>>>);

struct Last {
    id: EditId,
    time_us: u64,
    gesture: Option<Numbered>,
}

#[derive(Clone, Copy)]
struct Numbered {
    /// The gesture's number, as the caller gave it and as its edits have it.
    given: u32,
    number: u32,
    /// It began after an edit that is not known here, which may have been of the caller's same gesture.
    may_be_a_part: bool,
}

impl Writers {
    /// Others may draft meanwhile, on other clones of the layout.
    pub fn rehearse(
        &self,
        author: Author,
        layout: &mut Layout,
        time_us: u64,
        request: &Request,
        after: Option<EditId>,
    ) -> Result<Authored, Refusal> {
        let free = self.take_free(author, layout, after);
        let writer = free.as_ref().map_or_else(|| new_writer(author, layout), |last| last.id.writer);
        let followed = free.as_ref().filter(|last| Some(last.id) == after);
        let mut rehearsed = layout.rehearse(writer, time_us, request);
        let last = rehearsed.as_mut().ok().map(|Authored { edit, .. }| Last {
            id: EditId { writer, seq: edit.seq },
            time_us: edit.time,
            gesture: renumber(
                edit,
                followed.and_then(|it| it.gesture),
                after.is_some() && followed.is_none(),
            ),
        });
        if let Some(last) = last.or(free) {
            self.with_own(author, |own| {
                own.truncate(MAX_WRITERS_PER_USER - 1);
                own.push_front(last);
            });
        }
        rehearsed
    }

    /// A writer whose last draft is saved: that of `after`, if it can.
    fn take_free(&self, author: Author, layout: &Layout, after: Option<EditId>) -> Option<Last> {
        let is_free = |Last { id, time_us, .. }: &Last| {
            (layout.last_seq(id.writer), layout.last_time(id.writer)) == (id.seq, *time_us)
        };
        self.with_own(author, |own| {
            let followed = own.iter().position(|last| Some(last.id) == after && is_free(last));
            own.remove(followed.or_else(|| own.iter().position(is_free))?)
        })
    }

    fn with_own<T>(&self, author: Author, work: impl FnOnce(&mut VecDeque<Last>) -> T) -> T {
        work(self.0.lock().expect("a panic ends the process").entry(author).or_default())
    }
}

/// Gives an edit's gesture its number. A cancel hides its gesture from the history, so one that may have put back more
/// than that becomes an undo.
fn renumber(edit: &mut Edit, followed: Option<Numbered>, may_be_a_part: bool) -> Option<Numbered> {
    let given = edit.gesture()?.number;
    let continued = followed.filter(|it| it.given == given);
    let numbered = continued.unwrap_or(Numbered { given, number: edit.seq as u32, may_be_a_part });
    for op in &mut edit.ops {
        if let Op::Gesture(gesture) = op {
            gesture.number = numbered.number;
            if gesture.role == Role::Cancel && continued.is_none_or(|it| it.may_be_a_part) {
                gesture.role = Role::Undo;
            }
        }
    }
    Some(numbered)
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
        let (writers, mut layout, mut last) = (Writers::default(), Layout::new(), None);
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
        let (writers, mut layout) = (Writers::default(), Layout::new());
        let draft = |author, layout: &mut Layout, shape: &str| {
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
