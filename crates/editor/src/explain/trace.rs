//! A past change on the canvas: its shapes are tinted where they are now, and outlined where they were before it.

use std::collections::BTreeMap;

use loft_layout::{Layout, parse_mm};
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
pub struct Deed {
    shape: String,
    did: Did,
    #[serde(default)]
    before: Values,
    #[serde(default)]
    after: Values,
}

#[derive(Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Did {
    Create,
    Alter,
    Delete,
}

/// A pipe's ends, or two opposite corners.
type Ends = [Point; 2];

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Trace {
    is_pipe: bool,
    before: Ends,
    /// A deleted shape has none.
    after: Option<Ends>,
}

#[derive(Serialize)]
pub struct Traced {
    traces: Vec<Trace>,
    bounds: Option<Rect>,
}

impl Deed {
    fn trace(&self, layout: &Layout) -> Option<Trace> {
        let shape = if self.did == Did::Delete { None } else { Some(layout.shape(&self.shape)?) };
        let is_pipe = shape.map_or(self.before.contains_key("x1"), |it| it.kind() == "pipe");
        let ends = |values: &Values| {
            let fields = if is_pipe { ["x1", "y1", "x2", "y2"] } else { ["x", "y", "w", "h"] };
            let [x, y, a, b] = fields.map(|field| match values.get(field) {
                Some(value) => parse_mm(&value.to_string()).ok(),
                None => shape.map(|shape| number(shape, field)),
            });
            Some([Point([x?, y?]), Point(if is_pipe { [a?, b?] } else { [x? + a?, y? + b?] })])
        };
        let (before, after) = (ends(&self.before)?, ends(&self.after));
        (Some(before) != after).then_some(Trace { is_pipe, before, after })
    }
}

impl Editor {
    /// With no deeds, it stops showing a change.
    pub(crate) fn trace(&mut self, layout: &Layout, deeds: &[Deed]) -> Traced {
        let living = deeds.iter().filter(|it| it.did != Did::Delete).filter_map(|it| layout.shape(&it.shape));
        let slots = Vec::from_iter(living.map(|shape| shape.slot()));
        if self.drag.is_none() {
            self.focus.show_moving(&slots);
        }
        let traces = Vec::from_iter(deeds.iter().filter_map(|it| it.trace(layout)));
        let left = traces.iter().map(|it| Rect::between(it.before[0], it.before[1]));
        let bounds = left.chain(self.scene.bounds_of(slots.into_iter())).reduce(Rect::union);
        let step = traces.len().div_ceil(MOST_TRACES).max(1);
        Traced { traces: traces.into_iter().step_by(step).collect(), bounds }
    }
}
