//! Runs of edits that each replace the writes of the one before, as the steps of a drag do.
//!
//! Such an edit need not say [which rulings its author had](loft_layout::Op::HadRulings), since the first has. With that count in
//! each, a line of 1 Mbit/s would not keep up with the peak.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use loft_layout::{Edit, Op};

/// Far less than it takes for a colleague's write to arrive and be settled, unless a `sync` hurries that.
const LONGEST_PAUSE_US: u64 = 100_000;

/// What a copy remembers of its last edit that was a step of a gesture, or wrote something.
#[derive(Clone, Default)]
pub(crate) struct Streak {
    gesture: Option<u32>,
    time_us: u64,
    /// A hash of the attributes that it wrote, and of the last `sync` before it.
    places: u64,
    /// A hash of each value, and the time since which that has been written.
    values: Vec<(u64, u64)>,
}

impl Streak {
    /// Notes the next edit, and says whether that is of the same gesture, or writes the same attributes a moment later and changes only values
    /// that have stood for a moment. A colleague's equal write may have been settled beneath any other.
    pub fn goes_on_with(&mut self, edit: &Edit, last_sync: u64) -> bool {
        let gesture = edit.gesture().map(|it| it.number);
        let writes = || {
            edit.ops.iter().take_while(|_| gesture.is_none()).filter_map(|op| match op {
                Op::Write { shape, field, value } => Some(((shape.resolve(edit.priority()), field), value)),
                _ => None,
            })
        };
        if gesture.is_none() && writes().next().is_none() {
            return false;
        }
        let mut hasher = DefaultHasher::new();
        last_sync.hash(&mut hasher);
        writes().for_each(|(place, _)| place.hash(&mut hasher));
        let mut repeats = std::mem::replace(&mut self.places, hasher.finish()) == self.places;
        self.values.truncate(if repeats { usize::MAX } else { 0 });
        let is_recent = |time_us: u64| edit.time <= time_us.saturating_add(LONGEST_PAUSE_US);
        repeats &= is_recent(std::mem::replace(&mut self.time_us, edit.time));
        for (at, (_, value)) in writes().enumerate() {
            let new = (BuildHasherDefault::<DefaultHasher>::new().hash_one(value), edit.time);
            match self.values.get_mut(at) {
                None => self.values.push(new),
                Some(old) if old.0 == new.0 => {}
                Some(old) => repeats &= is_recent(std::mem::replace(old, new).1),
            }
        }
        std::mem::replace(&mut self.gesture, gesture) == gesture && (gesture.is_some() || repeats)
    }
}

#[cfg(test)]
mod tests {
    use loft_authoring::Authoring;
    use loft_layout::{Layout, Request, Value, Writer};

    use super::*;

    #[test]
    fn a_streak_ends_where_it_changes_a_value_that_it_has_long_been_rewriting() {
        let (mut layout, mut streak, writer) = (Layout::new(), Streak::default(), Writer::from_random(1));
        let create = Request::Create { shape: "A".into(), kind: "box".into(), values: Vec::new() };
        layout.author(writer, 1, &create).unwrap();
        let ends = (1..20).filter(|&step: &i64| {
            let values = [("A.x", step), ("A.y", step.max(10))];
            let values = values.map(|(name, it)| (name.into(), Value::Number(it))).into();
            let edit = layout.author(writer, 30_000 * step as u64, &Request::Set { values }).unwrap().edit;
            !streak.goes_on_with(&edit, 0)
        });
        assert_eq!(Vec::from_iter(ends), [1, 11]);
    }
}
