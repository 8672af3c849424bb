//! Patches: what one layout has that another lacks, for when the edits between them are too many, or gone.
//!
//! The layout that is behind states its [`base`](Layout::base): how far each writer has got. The other leaves
//! out of its [`patch`](Layout::patch) every shape, write, keep, constraint and check from an edit in that base. It lists
//! the identities that it still has, which takes a byte each before compression, and so tells what was removed.
//! Any layout that has all of the base can [`merge`](Layout::merge) the patch, whatever else it has.
//!
//! The writes to further attributes come last, by column, in sections of that list of shapes. Up to version 5 they
//! were among the others.

mod join;
mod merge;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::columns::{Column, Dictionary};
use crate::envelope::{pack, seal};
use crate::snapshot::{SECTION_SHAPES, created_at};
use crate::unwritten::FIRST_WRITTEN;
use crate::verdicts::Definition;
use crate::writers::Progress;
use crate::{Field, Layout, Priority, Rejection, Writer, WrittenBy};

const MAGIC: &[u8] = b"LOFP";

/// The edits that a layout has applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Base(Vec<(Writer, Progress)>);

impl Base {
    /// Roughly the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        size_of_val(self.0.as_slice())
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    /// It reminds a copy of the retired writers that it has forgotten.
    base: Base,
    writers: Base,
    latest_time: u64,
    unjudged: BTreeMap<Priority, Vec<Definition>>,
    rejections: Vec<Rejection>,
    /// How many shapes and constraints the layout has, and how many of each the patch describes.
    shapes: (usize, usize),
    constraints: (usize, usize),
}

/// The columns, in stored order.
#[derive(Clone, Copy)]
enum Col {
    /// The identity of every constraint, and then of every shape.
    Live,
    Ids,
    Names,
    Kinds,
    /// For each shape, whether it is new and how many attributes follow. For each of those, what of it follows.
    Flags,
    Fields,
    Priorities,
    Values,
    Slots,
    Templates,
    Shapes,
    /// And then the freezes, the posts, the reserve and the time from which a name has one value.
    Gaps,
}

const COLUMNS: usize = Col::Gaps as usize + 1;

/// Tells what a base may lack.
#[derive(Clone, Copy)]
struct News<'a> {
    base: &'a FxHashMap<Writer, u64>,
    /// The last edit that was asked about, and the answer.
    last: Option<(Priority, bool)>,
}

impl News<'_> {
    /// Whether the base may lack what has this priority. A correction is no writer's, so it always may.
    #[inline]
    fn is_new(&mut self, priority: Priority) -> bool {
        let edit = priority.with_part(0);
        match self.last {
            Some((last, is_new)) if last == edit => is_new,
            _ => {
                self.last
                    .insert((edit, self.base.get(&edit.writer()).is_none_or(|&time| edit.time() > time)))
                    .1
            }
        }
    }

    /// Whether it may lack a shape, a write to one of its standard attributes, or one of its keeps.
    fn touches(&mut self, layout: &Layout, shape: u32) -> bool {
        self.is_new(layout.shapes.id(shape))
            || layout.shapes.standard_attrs(shape).any(|(_, attr)| self.is_new(layout.solver.written(attr).1))
            || layout.cells(shape).filter_map(|attr| layout.slot_version(attr)).any(|it| self.is_new(it))
    }

    /// Those of a section's shapes that it [touches](Self::touches), and the columns of their further attributes.
    fn of_section(mut self, layout: &Layout, shapes: &[u32]) -> (Vec<u32>, Vec<Vec<u8>>) {
        let mut of_shapes = self;
        // After a fork, the base can seem to have a write to a shape that it lacks.
        let is_wanted =
            |id, priority| priority >= FIRST_WRITTEN && (self.is_new(priority) || of_shapes.is_new(id));
        let further = layout.further_columns(shapes, is_wanted).iter().map(pack).collect();
        (shapes.iter().copied().filter(|&shape| self.touches(layout, shape)).collect(), further)
    }
}

struct Maker<'a> {
    layout: &'a Layout,
    news: News<'a>,
    out: [Column; COLUMNS],
    writers: Dictionary<u64>,
    kinds: Dictionary<&'a str>,
    fields: Dictionary<&'a Field>,
}

impl Layout {
    /// What to make a patch for this layout from. For servers: a copy forgets retired writers.
    pub fn base(&self) -> Base {
        let mut base = self.writer_table();
        // What a thaw writes has its edit's priority, and comes only with its verdict.
        for thaw in self.pending_thaws() {
            let own = base.0.iter_mut().filter(|(writer, _)| *writer == thaw.writer());
            own.for_each(|(_, last)| last.time = last.time.min(thaw.time() - 1));
        }
        base
    }

    fn writer_table(&self) -> Base {
        Base(self.writers.iter().collect())
    }

    /// What a layout that has all of `base` needs in order to have all of this one too.
    pub fn patch(&self, base: Base) -> Vec<u8> {
        let times = base.0.iter().map(|(writer, last)| (*writer, last.time)).collect();
        let (crew, news) = (self.crew(), News { base: &times, last: None });
        let mut maker = Maker {
            layout: self,
            news,
            out: Default::default(),
            writers: Dictionary::new(),
            kinds: Dictionary::new(),
            fields: Dictionary::new(),
        };
        let shapes = self.shapes.in_order();
        let (sections, mut constraints) = crew.both(
            || crew.map(shapes.chunks(SECTION_SHAPES), |shapes| news.of_section(self, shapes)),
            || {
                let constraints = self.constraints_in_order();
                constraints.iter().for_each(|&con| maker.put_priority(Col::Live, self.solver.priority(con)));
                shapes.iter().for_each(|&shape| maker.put_priority(Col::Live, self.shapes.id(shape)));
                constraints
            },
        );
        let live_constraints = constraints.len();
        let described = Vec::from_iter(sections.iter().flat_map(|section| &section.0).copied());
        described.iter().for_each(|&shape| maker.put_shape(shape));

        constraints.retain(|&con| maker.news.is_new(self.solver.priority(con)));
        let mut templates = Dictionary::new();
        for &con in &constraints {
            let (relation, gap) = self.solver.equation(con);
            maker.put_priority(Col::Ids, self.solver.priority(con));
            maker.column(Col::Names).put(self.constraints.given_name(con.0));
            templates.put(maker.column(Col::Templates), relation, &**self.forms.template(relation));
            self.shapes_of(con).for_each(|shape| maker.put_priority(Col::Shapes, self.shapes.id(shape)));
            maker.column(Col::Gaps).put(&gap);
        }
        self.put_freezes(maker.column(Col::Gaps), |id| { news }.is_new(id));
        self.put_posts(maker.column(Col::Gaps), |id| { news }.is_new(id));
        self.put_reserve(maker.column(Col::Gaps));
        self.put_one_value(maker.column(Col::Gaps));
        let header = Header {
            base,
            writers: self.writer_table(),
            latest_time: self.latest_time,
            unjudged: self.unjudged.clone(),
            rejections: self.rejections.values().cloned().collect(),
            shapes: (shapes.len(), described.len()),
            constraints: (live_constraints, constraints.len()),
        };
        let checks = self.check_columns(|id| { news }.is_new(id));
        let mut columns = crew.map(maker.out.iter().chain(&checks), pack);
        columns.extend(sections.into_iter().flat_map(|section| section.1));
        seal(MAGIC, &header, columns, &self.removed.listed())
    }
}

impl Maker<'_> {
    fn column(&mut self, column: Col) -> &mut Column {
        &mut self.out[column as usize]
    }

    fn put_priority(&mut self, column: Col, priority: Priority) {
        self.out[column as usize].put_priority(priority, &mut self.writers);
    }

    /// Describes what is new about a shape, but for the writes to its further attributes.
    fn put_shape(&mut self, shape: u32) {
        let layout = self.layout;
        let (id, kind) = (layout.shapes.id(shape), layout.shapes.kind(shape));
        let (is_new, standard) = (self.news.is_new(id), Field::standard(kind).len());
        let mut news = Vec::new();
        for (index, attr) in layout.cells(shape).enumerate() {
            let (raw, priority) = layout.solver.written(attr);
            let is_rewritten = index < standard && priority != created_at(id, index);
            let write = (is_rewritten && (is_new || self.news.is_new(priority)))
                .then(|| (priority, layout.typed(attr, raw)));
            let slot = layout.slot(attr).filter(|slot| self.news.is_new(slot.version));
            news.extend((write.is_some() || slot.is_some()).then(|| (layout.place(attr).1, write, slot)));
        }
        news.sort_unstable_by_key(|it| it.0);
        self.put_priority(Col::Ids, id);
        self.column(Col::Flags).put(&(is_new, news.len()));
        if is_new {
            self.column(Col::Names).put(layout.shapes.given_name(shape));
            self.kinds.put(&mut self.out[Col::Kinds as usize], kind, kind);
            for (_, attr) in layout.attrs(shape).take(standard) {
                self.column(Col::Values).put(&layout.typed(attr, layout.solver.written(attr).0));
            }
        }
        for (field, write, slot) in news {
            self.fields.put(&mut self.out[Col::Fields as usize], field, field);
            self.column(Col::Flags).put(&(write.is_some(), slot.is_some()));
            if let Some((priority, value)) = write {
                self.put_priority(Col::Priorities, priority);
                self.column(Col::Values).put(&value);
            }
            slot.into_iter().for_each(|slot| self.column(Col::Slots).put(&slot));
        }
    }
}
