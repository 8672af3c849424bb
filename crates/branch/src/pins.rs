//! Holding shelved edits to the freezes that their author had.
//!
//! A branch lays no freeze, so what one held back would move its shapes. The shelf therefore tries its parts out, and writes
//! the pinned values back wherever it matters: before a removal, whose keep would note the wrong place, at a thaw, and at the end.

use std::collections::BTreeMap;

use loft_difference::{Trial, attribute_of, value_of};
use loft_layout::{Edit, Field, Hold, Id, Layout, Op, Ruling, Value};
use rustc_hash::FxHashSet;

use crate::lay::{Notes, lay};
use crate::seen::Stamp;
use crate::step::{Part, find};

/// A shape's identity, a field and a value.
pub(crate) type Pin = (Id, Field, Value);

pub(crate) struct Pins {
    /// The live layout with the parts so far, as publishing will find it.
    trial: Trial,
    /// By freeze, oldest first.
    pub held: BTreeMap<Id, Vec<Pin>>,
    /// The shapes of each.
    pub frozen: BTreeMap<Id, FxHashSet<Id>>,
    /// Those to be written even if they show, such as what colleagues' branches write, which may be published first.
    pub due: FxHashSet<(Id, Field)>,
    /// Whether a pinned value may have moved since they were last written back.
    pub is_stirred: bool,
}

impl Pins {
    /// Unless no edit freezes or thaws.
    pub fn for_edits<'a>(live: &Layout, mut edits: impl Iterator<Item = &'a Edit>) -> Option<Self> {
        edits.find(|edit| edit.ops.iter().any(|op| matches!(op, Op::Freeze(_) | Op::Thaw(_))))?;
        let mut trial = Trial::on(live, 0);
        if live.freezes().any(|it| it.is_thawing()) {
            let verdicts = trial.layout.judge_after(&[]);
            trial.layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
            trial.layout.solve();
        }
        let (held, frozen, due, is_stirred) = Default::default();
        Some(Self { trial, held, frozen, due, is_stirred })
    }

    pub fn is_frozen(&self, shape: Id) -> bool {
        self.frozen.values().any(|shapes| shapes.contains(&shape))
    }

    /// A thaw writes every pinned value, which decides what gives way afterwards.
    pub fn make_all_due(&mut self, freeze: Id, line_of: impl Fn(Id) -> Id) {
        self.due.extend(self.held.get(&freeze).into_iter().flatten().map(|it| (line_of(it.0), it.1.clone())));
        self.is_stirred = true;
    }

    pub fn end(&mut self, freeze: Id) {
        self.held.remove(&freeze);
        self.frozen.remove(&freeze);
    }

    pub fn lay(&mut self, part: &Part) {
        lay(&mut self.trial, Stamp { time_us: 0, writer: 0 }, part, &mut Notes::default());
        (self.trial.requests, self.trial.questions) = Default::default();
        self.is_stirred |= matches!(part, Part::Write(_) | Part::Tie(_));
    }

    /// The pins that can be written and do not show, or follow what would give way to them, the strongest first. `line_of`
    /// gives a shape's origin.
    pub fn strayed(&self, line_of: impl Fn(Id) -> Id) -> Vec<Pin> {
        let (layout, mut holds) = (&self.trial.layout, self.trial.layout.holds());
        let attribute = |(shape, field, _): &Pin| attribute_of(find(layout, line_of(*shape))?, field);
        let followers = layout.first_followers(self.held.values().flatten().filter_map(attribute));
        let has_strayed = |(shape, field, value): &&Pin| {
            find(layout, line_of(*shape)).is_some_and(|found| {
                let attribute = attribute_of(found, field);
                *value != Value::Error
                    && (attribute.map_or_else(|| value_of(found, field), |it| it.value()) != *value
                        || attribute.is_some_and(|it| followers.contains(&it.attr()))
                        || self.due.contains(&(line_of(*shape), field.clone())))
                    && attribute.is_none_or(|it| holds.on(it.attr()) == Hold::Free)
            })
        };
        self.held.values().flatten().filter(has_strayed).cloned().collect()
    }
}
