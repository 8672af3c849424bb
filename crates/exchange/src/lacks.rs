//! The shapes outside a part that decide how its pipes are cut. Its layout file names them, and has its [context](crate::context).

use loft_formats::Lack;
use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, ShapeView};
use loft_piping::Fittings;
use loft_piping::spec::{Row, spec_of};

/// The fittings of a layout, with those that its files lacked.
pub(crate) fn fittings<'a>(layout: &'a Layout, lacks: &'a [Lack]) -> Fittings<'a> {
    let mut fittings = Fittings::of(layout);
    for lack in lacks {
        if let Some(pipe) = layout.shape(&lack.pipe) {
            fittings.add_lacking(pipe.slot(), &lack.fitting, lack.span);
        }
    }
    fittings
}

/// Adds the rows of specifications that some shapes are cut by, and gives what a file of them then lacks. `is_held` has
/// them by slot, and the layout's own files lacked others.
pub(crate) fn complete_part(layout: &Layout, earlier: &[Lack], is_held: &mut [bool]) -> Vec<Lack> {
    let pipes =
        Vec::from_iter(layout.shapes().filter(|it| is_held[it.slot() as usize] && it.kind() == PIPE_KIND));
    if pipes.is_empty() {
        return Vec::new();
    }
    let is_outside = |shape: &ShapeView| !is_held[shape.slot() as usize];
    let all = fittings(layout, earlier);
    let found = all.for_each(&pipes, |fittings, pipe| {
        let lack = |name: &str, span| Lack {
            fitting: name.into(),
            pipe: pipe.name().into(),
            span,
            context: Vec::new(),
        };
        if spec_of(pipe).is_none() {
            let outside =
                fittings.bearing_on(pipe.slot()).filter(|it| it.fitting.as_ref().is_none_or(is_outside));
            return (Vec::new(), Vec::from_iter(outside.map(|it| lack(&it.name, it.span))));
        }
        // A stretch does not say what take-out and welds it stands for.
        let (rows, others): (Vec<_>, Vec<_>) =
            fittings.all_around(pipe).into_iter().filter(is_outside).partition(|&it| Row::of(it).is_some());
        let lacked = fittings.bearing_on(pipe.slot()).filter(|it| it.fitting.is_none()).map(|it| it.name);
        (rows, others.iter().map(ShapeView::name).chain(lacked).map(|name| lack(&name, None)).collect())
    });
    found.iter().flat_map(|it| &it.0).for_each(|row| is_held[row.slot() as usize] = true);
    let named = found.into_iter().flat_map(|it| it.1).collect();
    if layout.is_as_in_0_6_0() { named } else { crate::context::of_part(layout, &all, is_held, named) }
}
