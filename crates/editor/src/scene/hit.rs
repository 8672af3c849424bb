//! Finding shapes by point and by area.

use loft_layout::{Layout, ShapeView};
use loft_piping::{Run, ShapePiping};

use crate::Editor;
use crate::figure::{Figure, figures};
use crate::geometry::{Point, Rect};

/// How far from a shape a pointer may be, and still be on it.
const HIT_PX: f64 = 4.0;
/// The index does not know pipes' thickness, so it is searched this much further.
const WIDEST_BORE: i64 = 1_000_000;

fn top_of(pipe: ShapeView) -> Option<i64> {
    pipe.run().filter(|it| it.is_riser()).map(|Run([start, end])| start[2].max(end[2]))
}

impl Editor {
    /// The shapes within `margin` of a point that are not hidden.
    pub(crate) fn shapes_near<'a>(
        &self,
        layout: &'a Layout,
        point: Point,
        margin: i64,
    ) -> Vec<(ShapeView<'a>, Figure)> {
        let mut near = self.all_near(layout, point, margin);
        near.retain(|(shape, _)| !self.is_hidden(shape.slot()));
        near
    }

    /// The same with the hidden ones.
    pub(crate) fn all_near<'a>(
        &self,
        layout: &'a Layout,
        point: Point,
        margin: i64,
    ) -> Vec<(ShapeView<'a>, Figure)> {
        let figure = figures(layout);
        let near = self.scene.near(Rect::around(point, margin + WIDEST_BORE / 2), 0);
        let near = near.filter_map(|slot| Some((layout.shape_at(slot)?, figure(slot)?)));
        near.filter(|(_, figure)| figure.distance(point) <= margin).collect()
    }

    /// The shape that a click means. Small things win, since a large one can be hit elsewhere. In a crowded
    /// view, where many share a pixel, the selection wins.
    pub(crate) fn hit<'a>(&self, layout: &'a Layout, point: Point) -> Option<ShapeView<'a>> {
        let margin = self.camera.length(HIT_PX);
        let size = |figure: &Figure| {
            let [width, height] = figure.bounds().size().0.map(i128::from);
            // A pipe loses to the fittings on it, and wins over the equipment under it.
            let pipe = i128::from((figure.bore * 6).max(margin * 4));
            // A riser wins over the pipes that end on it.
            if figure.symbol.is_line() {
                pipe * pipe - i128::from(figure.from == figure.to)
            } else {
                width * height
            }
        };
        let near = self.shapes_near(layout, point, margin).into_iter();
        let best = near.min_by_key(|(shape, figure)| {
            let outside = !figure.symbol.is_line() && figure.distance(point) > 0;
            let passed_over = self.scene.crowded && !self.selection.contains(shape.slot());
            (
                passed_over,
                !self.filter.matches(shape.slot()),
                size(figure) << u8::from(outside),
                figure.distance(point),
                // Of risers over each other, the upper one is in view.
                std::cmp::Reverse((figure.from == figure.to).then(|| top_of(*shape))),
                std::cmp::Reverse(shape.id()),
            )
        });
        best.map(|(shape, _)| shape)
    }

    /// The shapes that lie wholly in an area.
    pub(crate) fn enclosed<'a>(
        scene: &'a super::Scene,
        layout: &'a Layout,
        area: Rect,
    ) -> impl Iterator<Item = ShapeView<'a>> {
        let figure = figures(layout);
        let inside = move |&slot: &u32| figure(slot).is_some_and(|figure| area.contains(figure.bounds()));
        scene.near(area, 0).filter(inside).filter_map(|slot| layout.shape_at(slot))
    }
}
