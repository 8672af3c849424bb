//! Patches: what one layout has that another lacks, for when the edits between them are too many, or gone.
//!
//! The layout that is behind states its [`base`](Layout::base): how far each writer has got. The other leaves
//! out of its [`patch`](Layout::patch) every shape, write, keep, constraint and check from an edit in that base. It lists
//! the identities that it still has, which takes a byte each before compression, and so tells what was removed.
//! Any layout that has all of the base can [`merge`](Layout::merge) the patch, whatever else it has.

mod merge;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::columns::{Column, Dictionary};
use crate::verdicts::Definition;
use crate::writers::Progress;
use crate::{Field, Id, Layout, Priority, Rejection, Writer, WrittenBy};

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
    Gaps,
}

const COLUMNS: usize = Col::Gaps as usize + 1;

struct Maker<'a> {
    layout: &'a Layout,
    base: FxHashMap<Writer, u64>,
    out: [Column; COLUMNS],
    writers: Dictionary<u64>,
    kinds: Dictionary<&'a str>,
    fields: Dictionary<&'a Field>,
}

impl Layout {
    /// What to make a patch for this layout from. For servers: a copy forgets retired writers.
    pub fn base(&self) -> Base {
        let mut writers: Vec<_> = self.writers.iter().map(|(&writer, &last)| (writer, last)).collect();
        writers.sort_unstable();
        Base(writers)
    }

    /// What a layout that has all of `base` needs in order to have all of this one too.
    pub fn patch(&self, base: Base) -> Vec<u8> {
        let mut maker = Maker {
            layout: self,
            base: base.0.iter().map(|(writer, last)| (*writer, last.time)).collect(),
            out: Default::default(),
            writers: Dictionary::new(),
            kinds: Dictionary::new(),
            fields: Dictionary::new(),
        };
        let (shapes, mut constraints) = (self.shapes.in_order(), self.constraints_in_order());
        constraints.iter().for_each(|&con| maker.put_priority(Col::Live, self.solver.priority(con)));
        shapes.iter().for_each(|&shape| maker.put_priority(Col::Live, self.shapes.id(shape)));
        let live_constraints = constraints.len();
        let described_shapes = shapes.iter().filter(|&&shape| maker.put_shape(shape)).count();

        constraints.retain(|&con| maker.is_new(self.solver.priority(con)));
        let mut templates = Dictionary::new();
        for &con in &constraints {
            let (relation, gap) = self.solver.equation(con);
            maker.put_priority(Col::Ids, self.solver.priority(con));
            maker.column(Col::Names).put(self.constraints.given_name(con.0));
            templates.put(maker.column(Col::Templates), relation, &**self.forms.template(relation));
            self.shapes_of(con).for_each(|shape| maker.put_priority(Col::Shapes, self.shapes.id(shape)));
            maker.column(Col::Gaps).put(&gap);
        }
        let header = Header {
            base,
            writers: self.base(),
            latest_time: self.latest_time,
            unjudged: self.unjudged.clone(),
            rejections: self.rejections.values().cloned().collect(),
            shapes: (shapes.len(), described_shapes),
            constraints: (live_constraints, constraints.len()),
        };
        let checks = self.check_columns(|id| maker.is_new(id));
        crate::envelope::seal(MAGIC, &header, maker.out.into_iter().chain(checks), &self.removed.listed())
    }
}

impl Maker<'_> {
    fn column(&mut self, column: Col) -> &mut Column {
        &mut self.out[column as usize]
    }

    fn put_priority(&mut self, column: Col, priority: Priority) {
        self.out[column as usize].put_priority(priority, &mut self.writers);
    }

    /// Whether the base may lack what has this priority. A correction is no writer's, so it always may.
    fn is_new(&self, priority: Id) -> bool {
        self.base.get(&priority.writer()).is_none_or(|&time| priority.time() > time)
    }

    /// Describes what is new about a shape. Returns whether anything is.
    fn put_shape(&mut self, shape: u32) -> bool {
        let layout = self.layout;
        let (id, kind) = (layout.shapes.id(shape), layout.shapes.kind(shape));
        let (is_new, standard) = (self.is_new(id), Field::standard(kind).len());
        let mut news = Vec::new();
        for (index, (field, attr)) in layout.attrs(shape).enumerate() {
            let (raw, priority) = layout.solver.written(attr);
            let is_first = index < standard && priority == id.with_part(id.part() + index as u32);
            // After a fork, the base can seem to have a write to a shape that it lacks.
            let write = (!is_first && !layout.is_unwritten(attr) && (is_new || self.is_new(priority)))
                .then(|| (priority, layout.typed(attr, raw)));
            let slot = layout.slot(attr).filter(|slot| self.is_new(slot.version));
            news.extend((write.is_some() || slot.is_some()).then_some((field, write, slot)));
        }
        if !is_new && news.is_empty() {
            return false;
        }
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
        true
    }
}
