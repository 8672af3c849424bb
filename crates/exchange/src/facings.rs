//! Making a part of a layout draw the same by itself.
//!
//! A released part's digest covers these facings, and they are worked out anew at each opening. So a rule that a release
//! has used must never change: add another to [`FacingRule`].

use loft_authoring::Authoring;
use loft_drawing::pose::{FACING, Pose};
use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, Request, ShapeView, Value, Writer, attribute_name};
use loft_piping::{MOUNTS, ShapePiping};
use loft_query::{Matcher, Query};

/// How pipes turn a fitting.
#[derive(Clone, Copy)]
pub enum FacingRule {
    /// Before 0.5.0: a pipe that it sits on counts as much as one that is mounted on it.
    Majority,
    /// A pipe that it sits on outweighs all that end on it.
    SeatsFirst,
}

impl FacingRule {
    fn is_flow_upright(self, fitting: ShapeView) -> Option<bool> {
        match self {
            Self::Majority => is_majority_upright(fitting),
            Self::SeatsFirst => fitting.is_flow_upright(),
        }
    }
}

fn is_majority_upright(fitting: ShapeView) -> Option<bool> {
    let hosts = fitting.ends().flat_map(|end| end.hosts());
    let mut pipes = Vec::from_iter(hosts.filter(|host| host.kind() == PIPE_KIND));
    pipes.sort_by_key(ShapeView::slot);
    pipes.dedup_by_key(|pipe| pipe.slot());
    let mut weights = [0; 2];
    for pipe in pipes {
        let number = |name| if let Some(Value::Number(number)) = pipe.value(name) { number } else { 0 };
        let [across, down] = [["x1", "x2"], ["y1", "y2"]].map(|[from, to]| number(from).abs_diff(number(to)));
        let ends_here = pipe.ends().any(|end| end.hosts().any(|host| host.id() == fitting.id()));
        let mut mounts = MOUNTS[..2].iter().filter_map(|mount| pipe.attribute(mount)?.text());
        let is_mounted = mounts.any(|mount| mount == fitting.name());
        if across != down {
            weights[usize::from(down > across)] += if ends_here && !is_mounted { 1 } else { 2 };
        }
    }
    let [level, upright] = weights;
    (level != upright && level.max(upright) > 1).then_some(upright > level)
}

/// Gives a `facing` to each of a part's fittings that has its own from pipes, and is tied to a shape outside the part.
/// It is for a copy of the layout that is only exported.
pub fn state_facings(layout: &mut Layout, part: &Query, rule: FacingRule) {
    let mut matcher = Matcher::new(part, layout);
    let facings = part.shapes(layout).filter_map(|shape| {
        let facing = Pose::facing_by_pipes(shape, || rule.is_flow_upright(shape))?;
        let is_free =
            shape.attribute(FACING).is_none_or(|it| it.field().is_text() && it.ties().next().is_none());
        let is_cut_off = shape.constraints().flat_map(|it| it.shapes()).any(|it| !matcher.matches(it.slot()));
        (is_free && is_cut_off).then(|| (attribute_name(&shape.name(), FACING), Value::Text(facing.into())))
    });
    let request = Request::Set { values: facings.collect() };
    // A layout with no room for them is exported as it is.
    _ = layout.author(Writer::from_random(1), 0, &request);
}
