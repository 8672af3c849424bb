//! An import that has been fitted to a layout: one edit, or if it is large, many behind a curtain.

use loft_authoring::{Authoring, Delivery, LOAD_WEIGHT, Rehearsal};
use loft_formats::FormatError;
use loft_layout::{Crew, Id, Layout, Refusal, Request, ShapeView, Value, Writer};
use loft_piping::ShapePiping;

use crate::Report;
use crate::requests::{Packed, Requests};

/// The reason that an import gives for a free end.
const IMPORTED_OPEN: &str = "open in the imported file";
/// An import of up to this weight is one edit.
const ONE_EDIT_WEIGHT: usize = 8 * LOAD_WEIGHT;

/// What an import is to do.
pub struct Plan {
    /// Only carrying it out tells all of this.
    pub report: Report,
    pub(crate) requests: Requests,
    /// Whether it changes what the layout has, which no curtain can hide.
    pub(crate) is_list: bool,
    pub(crate) declare_open: bool,
}

/// Who makes the shapes of a layout that belongs to no cluster. Their identities only say where they stood in its files.
pub(crate) fn file_writer() -> Writer {
    Writer::from_random(1)
}

fn explained(refusal: Refusal, mut lines: impl Iterator<Item = Option<usize>>) -> Unfit {
    let line = refusal.item.and_then(|item| lines.nth(item)?);
    let error = FormatError { line, cause: format!("{} ({})", refusal.message, refusal.reason.as_str()) };
    Unfit { refusal: Box::new(refusal), error }
}

/// Why a layout does not take an import.
#[derive(Debug)]
pub struct Unfit {
    refusal: Box<Refusal>,
    error: FormatError,
}

impl From<Unfit> for FormatError {
    fn from(unfit: Unfit) -> Self {
        unfit.error
    }
}

impl From<Unfit> for Refusal {
    fn from(Unfit { refusal, error }: Unfit) -> Self {
        Refusal { message: error.to_string(), ..*refusal }
    }
}

impl Plan {
    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.requests.weight() == 0
    }

    /// Whether a layout has all that it would make, just as the file says.
    pub fn is_met_by(&self, layout: &Layout) -> bool {
        self.requests.iter().all(|(request, _)| match request {
            Request::Create { shape, kind, values } => layout.shape(&shape).is_some_and(|shape| {
                shape.kind() == kind
                    && values.into_iter().all(|(name, it)| shape.value(&name) == Some(it.shown()))
            }),
            Request::Define { constraint, eq, .. } => {
                layout.constraint(&constraint).is_some_and(|it| it.eq() == eq)
            }
            Request::Check { check, rule } => layout.check(&check).is_some_and(|it| it.rule() == rule),
            // Only a list writes anything but emptyings.
            Request::Set { .. } => !self.is_list,
            _ => matches!(request, Request::LeaveOff(_)),
        })
    }

    /// Whether it should be [rehearsed](Self::rehearse) and delivered, and not made as one [request](Self::request).
    pub fn is_large(&self) -> bool {
        !self.is_list && self.requests.weight() > ONE_EDIT_WEIGHT
    }

    /// The whole import, as one batch. Once that is made, [note the outcome](Self::note_outcome).
    pub fn request(&mut self, layout: &Layout) -> Result<Request, Unfit> {
        let mut request = Request::Batch(self.requests.iter().map(|(request, _)| request).collect());
        if self.declare_open {
            // Only solving the file shows which ends are free.
            let mut trial = layout.clone();
            trial.author(file_writer(), 0, &request).map_err(|refusal| self.explain(refusal))?;
            let values = self.note_free_ends(&trial, |id| id.time() == trial.latest_time());
            self.report.declared = true;
            if let (Request::Batch(edits), false) = (&mut request, values.is_empty()) {
                edits.push(Request::Set { values });
            }
        }
        Ok(request)
    }

    /// A refusal of that batch, with the file's line where there is one.
    pub fn explain(&self, refusal: Refusal) -> Unfit {
        explained(refusal, self.requests.iter().map(|(_, line)| line))
    }

    /// Completes the report, from the layout on which that batch has just been made.
    pub fn note_outcome(&mut self, layout: &Layout, moved: usize) {
        self.report.moved = moved;
        if !self.declare_open && self.report.shapes > 0 {
            self.note_free_ends(layout, |id| id.time() == layout.latest_time());
        }
    }

    /// Makes it in loads on a clone of the layout, which a refusal leaves half changed, and completes the report.
    /// `progress` hears how much is done, and of how much.
    pub fn rehearse(
        &mut self,
        clone: &mut Layout,
        mut progress: impl FnMut(usize, usize),
    ) -> Result<Delivery, Unfit> {
        let (all, mut rehearsal) = (std::mem::take(&mut self.requests), Rehearsal::new(clone, file_writer()));
        let (mut done, weight) = (0, all.weight());
        let unpack = |load: &Packed| (load.iter().unzip::<_, _, Vec<_>, Vec<_>>(), load.weight);
        Crew::for_items(weight).try_in_order(all.loads.iter(), unpack, |((requests, lines), more)| {
            done += more;
            progress(done, weight);
            rehearsal.add(clone, requests).map_err(|refusal| explained(refusal, lines.into_iter()))
        })?;
        drop(all);
        let declarations = self.note_free_ends(clone, |id| rehearsal.has_made(id));
        for values in declarations.chunks(LOAD_WEIGHT / 4).filter(|_| self.declare_open) {
            let declared = rehearsal.add(clone, vec![Request::Set { values: values.to_vec() }]);
            declared.map_err(|refusal| explained(refusal, std::iter::empty()))?;
        }
        rehearsal.record_order(clone).map_err(|refusal| explained(refusal, std::iter::empty()))?;
        (self.report.moved, self.report.declared) = (rehearsal.moved, self.declare_open);
        Ok(rehearsal.finish(clone))
    }

    /// Carries it out on a layout that belongs to no cluster. A refusal changes nothing.
    pub fn apply(mut self, layout: &mut Layout) -> Result<Report, FormatError> {
        if self.is_large() {
            let mut clone = layout.clone();
            self.rehearse(&mut clone, |_, _| {})?;
            *layout = clone;
        } else if !self.is_empty() {
            let request = self.request(layout)?;
            let authored =
                layout.author(file_writer(), 0, &request).map_err(|refusal| self.explain(refusal))?;
            self.note_outcome(layout, authored.moved);
        }
        Ok(self.report)
    }

    /// Reports the free ends of its shapes, and gives the writes that declare them.
    fn note_free_ends(&mut self, layout: &Layout, is_own: impl Fn(Id) -> bool) -> Vec<(String, Value)> {
        let (shapes, mut writes) =
            (Vec::from_iter(layout.shapes().filter(|shape| is_own(shape.id()))), Vec::new());
        let declare = |shapes: &[ShapeView]| {
            let free = shapes.iter().flat_map(|shape| shape.ends()).filter(|end| end.is_free());
            Vec::from_iter(free.filter_map(|end| end.declaring(IMPORTED_OPEN)))
        };
        Crew::for_items(shapes.len()).in_order(shapes.chunks(1024), declare, |more| writes.extend(more));
        self.report.free = writes.len();
        self.report.free_ends = writes.iter().map(|(name, _)| name.clone()).collect();
        writes
    }
}
