//! A past change on the canvas: its shapes are tinted where they are now, and outlined where they were before it.
//! A change that is yet to be made is outlined where it would put them.

use std::collections::BTreeMap;

use loft_layout::{Layout, ShapeView, Value, parse_identity, parse_mm};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use crate::Editor;
use crate::figure::number;
use crate::geometry::{Point, Rect};

/// Of more shapes than this, an even sample is outlined.
const MOST_TRACES: usize = 2_000;

type Values = BTreeMap<String, Json>;

/// What a change did to one shape, as the server tells it.
#[derive(Debug, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Deed {
    pub shape: String,
    /// Only a deed that is yet to be done has it.
    #[cfg_attr(test, ts(optional))]
    origin: Option<String>,
    did: Did,
    #[serde(default)]
    #[cfg_attr(test, ts(optional, type = "Record<string, number | string | null>"))]
    before: Values,
    #[serde(default)]
    #[cfg_attr(test, ts(optional, type = "Record<string, number | string | null>"))]
    after: Values,
}

#[derive(Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
enum Did {
    Create,
    Alter,
    Delete,
}

/// A pipe's ends, or two opposite corners.
type Ends = [Point; 2];

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
struct Trace {
    is_pipe: bool,
    is_planned: bool,
    before: Ends,
    /// A deleted shape has none.
    after: Option<Ends>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Traced {
    traces: Vec<Trace>,
    bounds: Option<Rect>,
}

impl Deed {
    /// Whether a layout has the shape that it means, and, if that is to go, as it expects to find it.
    pub fn can_be_done(&self, layout: &Layout) -> bool {
        let Some(shape) = self.shape_in(layout) else { return self.did == Did::Create };
        self.before.iter().filter(|_| self.did == Did::Delete).all(|(field, told)| {
            shape.attributes().filter(|it| it.field().name() == field).any(|it| match it.value() {
                Value::Number(number) => parse_mm(&told.to_string()) == Ok(number),
                Value::Text(text) => *told == text,
                Value::Error | Value::Absent => told.is_null(),
            })
        })
    }

    fn shape_in<'a>(&self, layout: &'a Layout) -> Option<ShapeView<'a>> {
        layout.shape(&self.shape).filter(|shape| match &self.origin {
            Some(origin) => parse_identity(origin) == Some(shape.origin()),
            None => self.did != Did::Delete,
        })
    }

    fn trace(&self, layout: &Layout) -> Option<Trace> {
        let shape = self.shape_in(layout);
        let is_planned = self.origin.is_some();
        let is_pipe = shape.map_or(self.before.contains_key("x1") || self.after.contains_key("x1"), |it| {
            it.kind() == "pipe"
        });
        let ends = |values: &Values| {
            let fields = if is_pipe { ["x1", "y1", "x2", "y2"] } else { ["x", "y", "w", "h"] };
            let [x, y, a, b] = fields.map(|field| match values.get(field) {
                Some(value) => parse_mm(&value.to_string()).ok(),
                None => shape.map(|shape| number(shape, field)),
            });
            Some([Point([x?, y?]), Point(if is_pipe { [a?, b?] } else { [x? + a?, y? + b?] })])
        };
        let (before, after) = (ends(&self.before), ends(&self.after).filter(|_| self.did != Did::Delete));
        (before != after).then_some(Trace { is_pipe, is_planned, before: before.or(after)?, after })
    }
}

impl Editor {
    /// With no deeds, it stops showing a change.
    pub(crate) fn trace(&mut self, layout: &Layout, deeds: &[Deed]) -> Traced {
        let living = deeds.iter().filter_map(|it| it.shape_in(layout));
        let slots = Vec::from_iter(living.map(|shape| shape.slot()));
        if self.drag.is_none() {
            self.focus.show_moving(&slots);
        }
        let traces = Vec::from_iter(deeds.iter().filter_map(|it| it.trace(layout)));
        let left = traces
            .iter()
            .flat_map(|it| it.after.into_iter().chain([it.before]))
            .map(|[a, b]| Rect::between(a, b));
        let bounds = left.chain(self.scene.bounds_of(slots.into_iter())).reduce(Rect::union);
        let step = traces.len().div_ceil(MOST_TRACES).max(1);
        Traced { traces: traces.into_iter().step_by(step).collect(), bounds }
    }
}
