//! Ridding a layout of what it holds and does not show.
//!
//! One that is to start a new life among other people simply forgets. One that has copies already needs an edit, which makes an
//! **erratum**: a post that lists writes and keeps by their priorities, each with the value that it has from then on. No rank
//! changes, so it displaces nobody's work. Nothing ends an erratum, so every patch brings it. Of two, the later wins.

use std::io::Read;

use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::Compression;
use flate2::read::{DeflateDecoder, DeflateEncoder};
use loft_solver::{ABSENT, Attr, ERROR};
use serde::{Deserialize, Serialize};

use crate::{Field, Id, Layout, Op, Post, Priority, Value};

/// The name of every erratum.
pub const ERRATUM: &str = "erratum";
/// An erratum ends with the first entry that takes it past this size, unpacked.
const FULL_BYTES: usize = 2 << 20;

/// An erratum that is yet to be made.
pub struct Erratum {
    /// What makes it.
    pub op: Op,
    /// How many attributes it lists.
    pub count: usize,
    /// Whether it had room for all.
    pub is_last: bool,
}

/// New values for one attribute's write and keep, each with the priority or version that it is for.
#[derive(Serialize, Deserialize)]
struct Entry {
    shape: Id,
    field: Field,
    write: Option<(Priority, Value)>,
    keep: Option<(Priority, Value)>,
}

/// One that cannot be read lists nothing.
fn entries_in(body: &str) -> Option<Vec<Entry>> {
    let (packed, mut bytes) = (BASE64_STANDARD.decode(body).ok()?, Vec::new());
    DeflateDecoder::new(&packed[..]).take(2 * FULL_BYTES as u64).read_to_end(&mut bytes).ok()?;
    let (mut rest, mut entries) = (&bytes[..], Vec::new());
    while !rest.is_empty() {
        let entry;
        (entry, rest) = postcard::take_from_bytes(rest).ok()?;
        entries.push(entry);
    }
    Some(entries)
}

impl Op {
    /// Whether it makes an erratum, which only a node may.
    pub fn is_erratum(&self) -> bool {
        matches!(self, Self::Post(post) if *post.name == *ERRATUM)
    }
}

impl Layout {
    /// Forgets posts, rejections, hidden imports, and the values of wishes that lost. Priorities stay, so the same shapes lead.
    pub fn forget_unshown(&mut self) {
        self.clear_posts();
        self.rejections.clear();
        let (raw, curtains) = (self.raw(), self.curtains());
        let shapes = raw.hidden_shapes().map(|shape| raw.shape_id(shape));
        let shapes = Vec::from_iter(shapes.filter(|&id| curtains.iter().any(|it| it.covers(id))));
        for check in Vec::from_iter(raw.hidden_checks().map(|check| raw.check_id(check))) {
            self.remove_check(check);
        }
        shapes.into_iter().for_each(|shape| self.delete(shape));
        self.solve();
        Vec::from_iter(self.unshown(u64::MAX)).iter().for_each(|entry| self.rewrite(entry));
        self.solve();
    }

    /// An erratum for the hidden values from up to a time, or for as many as fit. It needs level 8.
    /// Solve first. No definition may await its verdict, since a rejection shows again what that has displaced.
    pub fn erratum(&self, until_us: u64) -> Option<Erratum> {
        let (mut entries, mut bytes, mut count) = (self.unshown(until_us), Vec::new(), 0);
        while let Some(entry) = entries.next().filter(|_| bytes.len() < FULL_BYTES) {
            postcard::to_io(&entry, &mut bytes).expect("a vector takes any bytes");
            count += 1;
        }
        let mut packed = Vec::new();
        DeflateEncoder::new(&bytes[..], Compression::default())
            .read_to_end(&mut packed)
            .expect("it is in memory");
        let post = Post { name: ERRATUM.into(), body: BASE64_STANDARD.encode(packed).into() };
        (count > 0).then_some(Erratum { op: Op::Post(post), count, is_last: bytes.len() < FULL_BYTES })
    }

    /// Applies the errata from an identity on, in order.
    pub(crate) fn apply_errata(&mut self, from: Id) {
        let errata = self.posts_named(ERRATUM).filter(|it| it.id >= from);
        for body in Vec::from_iter(errata.map(|it| it.body.to_owned())) {
            entries_in(&body).iter().flatten().for_each(|entry| self.rewrite(entry));
        }
    }

    /// What would give each write and keep from up to a time the value that its attribute shows.
    fn unshown(&self, until_us: u64) -> impl Iterator<Item = Entry> {
        let outranked = move |shape| {
            let further = self.further_attrs(shape).map(|(_, attr)| attr);
            further.filter(|&attr| !attr.is_cell() && self.outranking(attr).is_some())
        };
        let attrs =
            self.shapes.in_order().into_iter().flat_map(move |it| self.cells(it).chain(outranked(it)));
        attrs.filter_map(move |attr| self.entry_for(attr, until_us))
    }

    fn entry_for(&self, attr: Attr, until_us: u64) -> Option<Entry> {
        let shown =
            if self.is_absent(attr) { Value::Absent } else { self.typed(attr, self.solver.value(attr)) };
        let (written, priority) = self.solver.written(attr);
        let value = match &shown {
            // Which of two rivals shows can depend on which write is an error.
            _ if written == ERROR && self.rival(attr).is_some() => Value::Error,
            Value::Error if self.rival(attr).is_some() => self.typed(attr, 0),
            shown => shown.clone(),
        };
        let is_stale = !self.is_unwritten(attr) && written != ABSENT && self.typed(attr, written) != value;
        let write = (is_stale && priority.time() <= until_us).then_some((priority, value));
        let slot = self.slot(attr).filter(|slot| slot.version.time() <= until_us && shown != Value::Absent);
        let keep = slot.filter(|slot| slot.keep.as_ref().is_some_and(|(_, kept)| *kept != shown));
        let (keep, (shape, field)) = (keep.map(|slot| (slot.version, shown)), self.place(attr));
        (write.is_some() || keep.is_some()).then(|| Entry {
            shape: self.shapes.id(shape),
            field: field.clone(),
            write,
            keep,
        })
    }

    fn rewrite(&mut self, Entry { shape, field, write, keep }: &Entry) {
        let shape = self.shapes.find(*shape).filter(|_| !field.is_origin());
        let Some(attr) = shape.and_then(|shape| self.attr(shape, field)) else { return };
        if let Some((priority, value)) = write.as_ref().filter(|it| it.0 == self.solver.written(attr).1) {
            let raw = value.to_raw(field.is_text(), &mut self.solver.texts);
            self.set_write(attr, raw, *priority);
        }
        if let Some((version, value)) = keep
            && let Some(mut slot) = self.slot(attr).filter(|slot| slot.version == *version)
        {
            slot.keep = slot.keep.map(|(rank, _)| (rank, value.clone()));
            self.set_slot(attr, Some(&slot));
        }
    }
}
