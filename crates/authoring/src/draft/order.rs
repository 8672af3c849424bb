//! Recording the [order](loft_piping::Guest) along a pipe, in the edit that ties something to it. An edit that defines nothing
//! pays nothing for that.

use loft_layout::raw::{PIPE_KIND, RECORDED_RANKS};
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
    let (mut pairs, mut defines) = (Pairs::default(), false);
    flattened(request, &mut |it| defines |= matches!(it, Request::Define { .. }));
    flattened(request, &mut |item| {
        if let (Request::Remove { constraint }, true) = (item, defines)
            && let Some(tie) = layout.constraint(constraint)
        {
            for pipe in tie.shapes().filter(|it| it.kind() == PIPE_KIND) {
                pairs.extend(tie.shapes().map(|it| [pipe.id(), it.id()]));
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

    /// Solve first.
    pub(super) fn record_newcomers(&mut self, retied: &Pairs) -> Result<(), Refusal> {
        let (raw, here, mut pipes) = (self.layout.raw(), self.context.edit, Vec::new());
        for op in self.ops.iter().take_while(|_| raw.may_record_ranks()) {
            if let Op::Define { shapes, .. } = op
                && shapes.len() > 1
            {
                let slots = shapes.iter().filter_map(|it| raw.find_shape(it.resolve(here)));
                pipes.extend(slots.filter(|&it| raw.kind(it) == PIPE_KIND).map(|it| (raw.shape_id(it), it)));
            }
        }
        let pipes = self.solved(pipes);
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
