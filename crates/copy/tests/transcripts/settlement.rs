//! The servers' trailing copy and record, and the inbox that the copy follows.

use std::collections::BTreeMap;

use loft_layout::{Correction, Edit, Layout, Ruling};
use loft_record::{Record, Terms};
use loft_settlement::{Retention, Trailing};
use loft_wire::{Bookmark, InboxRequest, Reading, ToCopy, Whose};

const TERMS: Terms = Terms { forgotten_us: 0, budget_bytes: u64::MAX, changes_bytes: 0, run_bytes: 1 << 20 };

/// What it is given waits for a cut, which few scripts ask for.
#[derive(Default)]
pub struct Settlement {
    trailing: Option<Trailing>,
    edits: Vec<Edit>,
    rulings: Vec<Ruling>,
    record: Record,
    settled_us: u64,
    library: BTreeMap<String, Vec<u8>>,
    followed: Option<(u64, Whose, Option<Bookmark>)>,
    /// The writers in the last hello.
    pub definers: Vec<u64>,
    is_awaited: bool,
}

impl Settlement {
    pub fn add(&mut self, edit: Edit) {
        self.edits.push(edit);
    }

    pub fn note(&mut self, ruling: &Ruling) {
        self.rulings.push(ruling.clone());
    }

    pub fn cut(&mut self, bound_us: u64) -> Vec<Correction> {
        let trailing = self.trailing.get_or_insert_with(|| Trailing::rebase(Layout::new()));
        trailing.set_watching(true);
        self.edits.drain(..).for_each(|edit| trailing.add(edit));
        self.rulings.drain(..).for_each(|ruling| trailing.note(&ruling));
        let settled = trailing.cut(bound_us, Some(Retention::ALL), &mut self.library).unwrap();
        let span_us = std::mem::replace(&mut self.settled_us, bound_us)..bound_us;
        self.record.write(settled.rows, trailing.layout(), span_us, TERMS, &mut self.library).unwrap();
        settled.corrections
    }

    pub fn ask(&mut self, request: InboxRequest) {
        self.is_awaited = true;
        if let InboxRequest::Follow { id, whose, after, .. } = request {
            self.followed = Some((id, whose, after));
        }
    }

    pub fn hang_up(&mut self) {
        self.followed = None;
    }

    pub fn page(&mut self) -> Option<ToCopy> {
        let (id, whose, after) = self.followed.as_mut().filter(|_| std::mem::take(&mut self.is_awaited))?;
        let reading = Reading {
            ticket: 0,
            whose: whose.clone(),
            definers: self.definers.clone(),
            after: *after,
            least: Bookmark::default(),
        };
        let page =
            self.record.inboxes(self.settled_us).page(0, &reading, usize::MAX, &mut self.library).unwrap();
        *after = Some(page.upto);
        Some(ToCopy::Inbox { id: *id, page })
    }
}
