//! A freeze keeps how its pipes are cut. Any difference from that is a `recut`, whatever its cause.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Cuts, FreezeView, KeptCut, Layout, ShapeView, format_mm};
use rustc_hash::FxHashSet;

use super::{Cutting, Form, Item, Stretch};
use crate::nearby::Nearby;
use crate::spec::{Code, Row, Size};
use crate::{Fittings, Plant, Problem, ProblemKind, ROUNDING, ShapePiping};

/// A message gives the lengths of at most so many pieces.
const MOST_NAMED: usize = 6;

impl Cutting<'_> {
    /// Its stretches, less the fittings that only touch an end and are not welded to it.
    fn own_stretches(&self) -> impl Iterator<Item = &Stretch<'_>> {
        let is_weld =
            |at: Option<usize>| at.and_then(|it| self.stretches.get(it)).is_some_and(|it| it.item.is_weld());
        let is_own = move |&(at, it): &(usize, &Stretch)| {
            !matches!(it.item, Item::Placed(..))
                || it.span[1] > ROUNDING && it.span[0] < self.run.length() - ROUNDING
                || [at.checked_sub(1), Some(at + 1)].into_iter().any(is_weld)
        };
        self.stretches.iter().enumerate().filter(is_own).map(|it| it.1)
    }

    /// Freezes store it, so a later version must give the same digest for the same cutting.
    fn digest(&self, pipe: u32, spools_beyond: &[[u8; 32]]) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(spools_beyond.as_flattened());
        let mut put = |words: &[&str], numbers: &[i64]| {
            let lengths = words.iter().map(|it| it.len() as i64);
            let counts = [words.len(), numbers.len()].map(|it| it as i64);
            for number in counts.into_iter().chain(lengths).chain(numbers.iter().copied()) {
                hasher.update(&number.to_le_bytes());
            }
            words.iter().for_each(|it| _ = hasher.update(it.as_bytes()));
        };
        if let Some(row) = self.row {
            let [spool, outside] = [Size::Spool, Size::Outside].map(|it| row.size(it).unwrap_or(0));
            put(&[row.spec, row.code(Code::Pipe)], &[row.bore, spool, outside]);
        }
        for &Stretch { span: [from, to], ref item } in self.own_stretches() {
            match item {
                Item::Piece => put(&[], &[from, to]),
                Item::Placed(seat, row) => {
                    let (fitting, bore) = (seat.fitting, row.map_or(0, |it| it.bore));
                    let (kind, valve) =
                        (fitting.map_or("", |it| it.kind()), fitting.and_then(|it| it.valve_type()));
                    let flow = fitting.filter(ShapePiping::is_one_way).and_then(|it| it.facing());
                    let part = super::part_of(fitting, *row);
                    put(
                        &[kind, part, &valve.unwrap_or_default()],
                        &[from, to, bore, flow.map_or(-1, |it| it as i64)],
                    );
                }
                Item::Derived(it) => {
                    let to_bore = if let Form::Reducer { to_bore } = it.form { to_bore } else { 0 };
                    let numbers = [
                        from,
                        to,
                        it.row.bore,
                        to_bore,
                        it.angle().unwrap_or(it.skew),
                        it.field_weld.is_some().into(),
                        (it.owner == pipe).into(),
                    ];
                    put(&[it.kind(), it.part()], &numbers);
                }
            }
        }
        let mut legs = Vec::from_iter(self.legs.iter().map(|(along, leg)| (*along, leg.way.roughly())));
        legs.sort_unstable();
        legs.into_iter().for_each(|(along, [x, y, z])| put(&[], &[along, x, y, z]));
        *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer")
    }
}

/// What a new freeze of some shapes keeps, if they have pipes. It renews each of its owner's that has no other pipes.
pub fn cuts_to_keep<'a>(layout: &'a Layout, shapes: &[u32], owner: &str) -> Option<Cuts> {
    let is_pipe = |it: &ShapeView| it.kind() == PIPE_KIND;
    let mut pipes = Vec::from_iter(shapes.iter().filter_map(|&it| layout.shape_at(it)).filter(is_pipe));
    pipes.sort_unstable_by_key(ShapeView::id);
    pipes.dedup_by_key(|it| it.slot());
    pipes.first()?;
    let slots = FxHashSet::from_iter(shapes);
    let is_renewed = |freeze: &FreezeView| {
        let mut theirs = freeze.shapes().filter(is_pipe).peekable();
        freeze.sign().owner == owner
            && theirs.peek().is_some()
            && theirs.all(|it| slots.contains(&it.slot()))
            && freeze.deletions().is_empty()
    };
    let keep = |it: &Fittings<'a>, pipe: ShapeView<'a>| {
        let is_held = |it: ShapeView| slots.contains(&it.slot());
        (pipe.origin(), it.plant.kept(&it.atlas, pipe, it.cutting(pipe).as_ref(), is_held))
    };
    Some(Cuts {
        pipes: Fittings::of(layout).for_each(&pipes, keep),
        renews: layout.freezes().filter(is_renewed).map(|it| it.id()).collect(),
    })
}

/// As in `2934.5 mm` or `863 and 1847.5 mm`.
fn in_words(pieces: &[i64]) -> String {
    match &Vec::from_iter(pieces.iter().take(MOST_NAMED + 1).copied().map(format_mm))[..] {
        [] => "no piece".into(),
        [only] => format!("{only} mm"),
        [first @ .., last] if pieces.len() <= MOST_NAMED => format!("{} and {last} mm", first.join(", ")),
        _ => format!("{} pieces of {} mm in all", pieces.len(), format_mm(pieces.iter().sum())),
    }
}

fn difference(then: Option<&KeptCut>, now: &KeptCut) -> String {
    match (then, now) {
        (Some(KeptCut::Doubted(cause)), _) => cause.clone(),
        (Some(KeptCut::Cut(then, _)), KeptCut::Cut(now, _)) if then == now => {
            "its fittings, welds or spools are not as they were frozen".into()
        }
        (Some(KeptCut::Cut(then, _)), KeptCut::Cut(now, _)) => {
            format!("is cut to {}, where it was frozen at {}", in_words(now), in_words(then))
        }
        (Some(KeptCut::Cut(then, _)), _) => {
            format!("can no longer be cut, where it was frozen at {}", in_words(then))
        }
        _ => "had no cuts when it was frozen".into(),
    }
}

impl<'a> Plant<'a> {
    /// What a freeze that holds some pipes keeps of one.
    pub(super) fn kept(
        self,
        index: &dyn Nearby,
        pipe: ShapeView<'a>,
        cutting: Option<&Cutting>,
        is_held: impl Fn(ShapeView) -> bool,
    ) -> KeptCut {
        let Some(cutting) = cutting else { return KeptCut::Uncut };
        let digest = cutting.digest(pipe.slot(), &self.spools_beyond(index, (pipe, cutting), is_held));
        KeptCut::Cut(cutting.pieces().map(|it| it.length).collect(), digest)
    }

    /// Each freeze goes by its own cuts, so another's cannot hide a change.
    pub(crate) fn recut(
        self,
        index: &dyn Nearby,
        pipe: ShapeView<'a>,
        cutting: Option<&Cutting>,
    ) -> Option<Problem> {
        pipe.is_frozen().then_some(())?;
        let objection = |freeze: FreezeView<'a>| {
            let cause = match freeze.kept_cuts(pipe) {
                Some(then) => {
                    let now = self.kept(index, pipe, cutting, |it| freeze.has(it));
                    (!then.contains(&now)).then(|| difference(then.first(), &now))?
                }
                None => self.doubt_by_causes(pipe, cutting)?,
            };
            (!freeze.is_renewed()).then_some((freeze, cause))
        };
        let (freeze, cause) = self.layout.freezes().filter(|it| it.has(pipe)).find_map(objection)?;
        let (name, sign) = (pipe.name(), freeze.sign());
        let message = format!(
            "{name} is in {sign}, and {cause}: undo that, or tell the shop, thaw it and freeze it again"
        );
        let seats = self.seats(index, pipe.slot()).into_iter().filter_map(|it| it.fitting);
        let around = cutting.into_iter().flat_map(|it| it.inputs.iter().chain(&it.sequels));
        let mut others = Vec::from_iter(around.filter_map(|&it| self.layout.shape_at(it)).chain(seats));
        others.retain(|&it| Row::of(it).is_none() && it.freeze().is_none_or(|it| it.id() != freeze.id()));
        others.sort_unstable_by_key(ShapeView::id);
        others.dedup_by_key(|it| it.slot());
        let others = Vec::from_iter(others.iter().map(ShapeView::slot));
        self.fault(ProblemKind::Recut, pipe.slot(), &others, message).map(|it| *it)
    }
}
