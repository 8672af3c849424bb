//! Recording the [order](loft_piping::Guest) along a pipe, in the edit that ties something to it. An edit that defines nothing
//! pays nothing for that.

use loft_layout::raw::{Finger, PIPE_KIND, RECORDED_RANKS};
use loft_layout::{Field, Id, Layout, Op, Ranks, Reason, Refusal, Request, ShapeView, Value};
use loft_piping::{Guest, ShapePiping, filled_ranks};
use loft_solver::in_range;
use rustc_hash::FxHashSet;

use super::Draft;

/// Pipes, each with a shape that is tied to it.
type Pairs = FxHashSet<[Id; 2]>;

fn flattened<'a>(request: &'a Request, into: &mut impl FnMut(&'a Request)) {
    match request {
        Request::Batch(items) => items.iter().for_each(|it| flattened(it, into)),
        _ => into(request),
    }
}

/// The pairs whose ties a request removes, if it also defines some. What a turn ties again keeps its place in the order.
pub(super) fn retied(layout: &Layout, request: &Request) -> Pairs {
    let (raw, mut pairs, mut defines) = (layout.raw(), Pairs::default(), false);
    flattened(request, &mut |it| defines |= matches!(it, Request::Define { .. }));
    flattened(request, &mut |item| {
        if let (Request::Remove { constraint }, true) = (item, defines)
            && let Some(tie) = raw.constraint_named(constraint)
        {
            for pipe in raw.shapes_of(tie).filter(|&it| raw.kind(it) == PIPE_KIND) {
                pairs.extend(raw.shapes_of(tie).map(|it| [pipe, it].map(|it| raw.shape_id(it))));
            }
        }
    });
    pairs
}

/// Whether a shape is a pipe with several guests, present or expected, some of which have no rank.
pub fn has_unrecorded_order(shape: ShapeView) -> bool {
    let guests = shape.guests_to_rank();
    guests.len() > 1 && guests.iter().any(|it| it.rank.is_none())
}

impl Draft<'_> {
    /// The writes for a pipe's guests that have no rank, or whose recorded one is from another pipe.
    fn records(&self, guests: &[Guest], is_newcomer: impl Fn(&Guest) -> bool) -> Vec<Op> {
        let kept =
            Vec::from_iter(guests.iter().map(|it| it.rank.filter(|_| it.is_stated || !is_newcomer(it))));
        // One that is only expected may be anywhere by now, so no other is ranked by it.
        let places = guests.iter().zip(&kept).map(|(it, rank)| (it.along, rank.filter(|_| !it.is_expected)));
        let due = guests.iter().zip(filled_ranks(places)).zip(&kept).filter(|it| it.1.is_none());
        let write = |(guest, rank): (&Guest, i64)| {
            let (shape, field) = guest.record();
            Op::Write { shape: self.shape_ref(shape), field, value: Value::Number(rank) }
        };
        due.map(|it| write(it.0)).collect()
    }

    pub(super) fn give_ranks(&mut self, name: &str, ranks: Ranks) -> Result<(), Refusal> {
        let shape = self.shape_ref(self.shape(name)?);
        for (field, rank) in RECORDED_RANKS.into_iter().zip(ranks).filter_map(|(it, rank)| Some((it, rank?)))
        {
            if !in_range(rank) {
                let message = format!("a rank of {name} must stay within ±1,000,000,000 mm");
                return Err(Refusal::new(Reason::Limit, message));
            }
            if self.layout.raw().may_record_ranks() {
                self.push(Op::Write {
                    shape,
                    field: Field::Number(field.into()),
                    value: Value::Number(rank),
                })?;
            }
        }
        Ok(())
    }

    pub(super) fn record_order_of(&mut self, pipes: &[Id]) -> Result<(), Refusal> {
        self.solve();
        let all = pipes.iter().filter_map(|&it| self.layout.shape_with(it)).map(ShapePiping::guests_to_rank);
        let ops = Vec::from_iter(all.filter(|it| it.len() > 1).flat_map(|it| self.records(&it, |_| false)));
        ops.into_iter().try_for_each(|op| self.push(op))
    }

    /// Each of some pipes once, in order, having solved the layout if there are any.
    pub(super) fn solved<T: Ord>(&mut self, mut pipes: Vec<T>) -> Vec<T> {
        if !pipes.is_empty() {
            self.catch_up();
            self.solve();
        }
        pipes.sort_unstable();
        pipes.dedup();
        pipes
    }

    /// Sees to the pipes that the edit has tied something to. Solve first.
    pub(super) fn look_along_pipes(&mut self, retied: &Pairs) -> Result<(), Refusal> {
        let (raw, here) = (self.layout.raw(), self.context.edit);
        let (mut finger, mut tied, mut alone) = (Finger::default(), Vec::new(), Vec::new());
        for op in &self.ops {
            let Op::Define { shapes, .. } = op else { continue };
            let pipes = if shapes.len() > 1 { &mut tied } else { &mut alone };
            for id in shapes.iter().map(|it| it.resolve(here)) {
                if pipes.last().is_none_or(|last: &(Id, u32)| last.0 != id) {
                    let pipe = raw.find_shape_near(&mut finger, id).filter(|&it| raw.kind(it) == PIPE_KIND);
                    pipes.extend(pipe.map(|it| (id, it)));
                }
            }
        }
        let all = Vec::from_iter(tied.iter().chain(&alone).map(|it| it.1));
        if raw.may_record_ranks() {
            self.record_newcomers(tied, retied)?;
        }
        self.name_straddlers(all)
    }

    fn record_newcomers(&mut self, pipes: Vec<(Id, u32)>, retied: &Pairs) -> Result<(), Refusal> {
        let (here, pipes) = (self.context.edit, self.solved(pipes));
        let (is_new, mut ops) = (|id: Id| id.with_part(0) == here, Vec::new());
        for pipe in pipes.into_iter().filter_map(|it| self.layout.shape_at(it.1)) {
            // One that comes back finds its guests with the ranks that they had on it.
            let is_back = is_new(pipe.id()) && pipe.origin() != pipe.id();
            let is_newcomer = |guest: &Guest| {
                let shape = guest.end.shape();
                let mut older = shape.constraints().filter(|it| !is_new(it.id()));
                let (raw, (slot, field)) = (self.layout.raw(), guest.record());
                let is_given = raw.attr(slot, &field).is_some_and(|it| is_new(raw.solver().written(it).1));
                !is_back
                    && !is_given
                    && !retied.contains(&[pipe.id(), shape.id()])
                    && !older.any(|tie| tie.shapes().any(|it| it.slot() == pipe.slot()))
            };
            // Whoever adds the second guest of a pipe has seen the one that came with it.
            let guests = pipe.guests_to_rank();
            if guests.len() > usize::from(is_new(pipe.id())) {
                ops.extend(self.records(&guests, is_newcomer));
            }
        }
        ops.into_iter().try_for_each(|op| self.push(op))
    }
}
