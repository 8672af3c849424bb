//! The fittings outside a part that come off its pipes. Its layout file names them, so it has the part's cut list.

use loft_formats::Lack;
use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, ShapeView};
use loft_piping::Fittings;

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

/// What a file lacks if it `holds` only some shapes of a layout, whose own files lacked others.
pub(crate) fn of_part(layout: &Layout, earlier: &[Lack], holds: impl Fn(ShapeView) -> bool) -> Vec<Lack> {
    let (fittings, mut lacks) = (std::cell::LazyCell::new(|| fittings(layout, earlier)), Vec::new());
    for pipe in layout.shapes().filter(|&it| holds(it) && it.kind() == PIPE_KIND) {
        let outside = fittings.bearing_on(pipe.slot()).filter(|it| !it.fitting.is_some_and(&holds));
        lacks.extend(outside.map(|it| Lack {
            fitting: it.name.to_string(),
            pipe: pipe.name().into(),
            span: it.span,
        }));
    }
    lacks
}
