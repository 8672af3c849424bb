//! What a branch's steps took for granted of the live layout. The [judge](loft_difference::judge) asks about whatever else
//! they would override.

use loft_authoring::Refitter;
use loft_difference::{Change, attribute_of, in_words, value_by_name, value_of};
use loft_layout::{Field, Id, Layout, Piece, Priority, ShapeView, Value};
use rustc_hash::FxHashMap;

use crate::Branch;
use crate::outset::Outset;
use crate::step::{Part, Step, find, line_of, lines_of, print_of};

/// Of each thing, only what the first step to change it found counts. Else a second try would hide a clash that nobody had seen.
pub(crate) struct Granted<'a> {
    live: &'a Layout,
    outsets: Vec<Outset>,
    /// The branch's last publication, which is its own work.
    published: Option<Id>,
    values: FxHashMap<(Id, &'a Field), &'a Option<Value>>,
    /// The prints of the shapes that it deletes.
    prints: FxHashMap<Id, Option<u64>>,
    /// For each live tie that it names, whether it had found that there to remove.
    ties: FxHashMap<Id, bool>,
    /// Those that it was to remove, and that were gone.
    gone: &'a [Piece],
}

impl<'a> Granted<'a> {
    pub fn by(branch: &Branch<'a>, steps: &'a [Step], gone: &'a [Piece]) -> Self {
        let mut outsets = Vec::from_iter(steps.iter().filter_map(|it| it.outset.clone()));
        if outsets.is_empty() {
            outsets.extend(steps.iter().map(|it| it.live_us.unwrap_or(it.time_us)).min().map(Outset::before));
        }
        let (live, published, (values, prints, ties)) =
            (branch.layout, branch.publication().map(|it| it.0), Default::default());
        let (mut granted, mut fitter) =
            (Self { live, outsets, published, values, prints, ties, gone }, Refitter::new(live));
        steps.iter().flat_map(|it| &it.parts).for_each(|part| granted.add(part, &mut fitter));
        granted
    }

    fn add(&mut self, part: &'a Part, fitter: &mut Refitter) {
        match part {
            Part::Write(writes) | Part::Pulled(writes) => {
                for write in writes {
                    self.values.entry((write.shape.1, &write.field)).or_insert(&write.replaced);
                }
            }
            Part::Delete(shapes) => {
                for (shape, print) in shapes {
                    self.prints.entry(shape.1).or_insert(*print);
                }
            }
            Part::Tie(pieces) | Part::Untie(pieces) => {
                for tie in pieces.iter().filter_map(|it| fitter.find_tie(it)) {
                    self.ties.entry(tie).or_insert(matches!(part, Part::Untie(_)));
                }
            }
            Part::Create(_) | Part::Caution(_) => {}
        }
    }

    /// As [`Base::work_since`](loft_difference::Base::work_since).
    pub fn work_since(&self, change: &Change) -> Option<String> {
        let (has_work, deed) = match *change {
            Change::Value(shape, field) => return self.work_on_value(shape, field),
            Change::Deletion(shape) => (!self.is_as_deleted(shape), "changed"),
            Change::Creation(shape) => (matches!(self.prints.get(&line_of(shape)), Some(Some(_))), "deleted"),
            Change::Untying(id, tie) => (
                self.ties.get(&id) != Some(&true) && self.is_news(id) && !self.went_with_shape(tie),
                "changed",
            ),
            Change::Tying(tie) => (self.gone.iter().any(|old| self.succeeds(tie, old)), "removed"),
        };
        has_work.then(|| format!("has since been {deed}"))
    }

    fn work_on_value(&self, shape: ShapeView, field: &Field) -> Option<String> {
        let found = |field: &Field| self.values.get(&(line_of(shape), field)).and_then(|&it| it.clone());
        if let Some(was) = found(field) {
            return (value_of(shape, field) != was).then(|| {
                let as_rival = field.rival().filter(|_| was == Value::Absent).and_then(|it| found(&it));
                let [was, now] =
                    [as_rival.unwrap_or(was), value_by_name(shape, field)].map(|it| in_words(&it));
                format!("has since been changed from {was} to {now}")
            });
        }
        let attribute = attribute_of(shape, field)?;
        let is_set = attribute.shows_its_write() && self.is_news(attribute.written());
        let is_tied = || attribute.ties().any(|tie| self.is_news(tie) && !self.ties.contains_key(&tie));
        let has = if self.outsets.iter().any(|it| it.is_cut_short) { "may have" } else { "has" };
        ((is_set || is_tied()) && !self.is_as_deleted(shape)).then(|| format!("{has} since been set or tied"))
    }

    /// Whether a shape had it when the branch deleted that, which may be back by now.
    fn went_with_shape(&self, tie: &Piece) -> bool {
        lines_of(tie).into_iter().filter_map(|line| find(self.live, line)).any(|it| self.is_as_deleted(it))
    }

    fn is_as_deleted(&self, shape: ShapeView) -> bool {
        self.prints.get(&line_of(shape)).is_some_and(|it| *it == Some(print_of(shape)))
    }

    /// Whether a tie takes an old one's place, as when a gap is changed or its shapes are turned.
    fn succeeds(&self, new: &Piece, old: &Piece) -> bool {
        let [Some((id, _)), Some((old_id, _))] = [new, old].map(|it| it.request().stated()) else {
            return false;
        };
        let has_own_forerunner = || self.live.constraint(id).is_some() || self.live.check(id).is_some();
        (id == old_id || !has_own_forerunner()) && lines_of(new) == lines_of(old)
    }

    /// Whether a live edit is one that the branch began without.
    pub fn is_news(&self, edit: Priority) -> bool {
        self.published.is_none_or(|it| it.with_part(0) != edit.with_part(0))
            && !self.outsets.iter().all(|it| it.had(edit))
    }
}
