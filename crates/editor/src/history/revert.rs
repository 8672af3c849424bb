//! The edit that takes a step back, leaving out whatever would wipe a colleague's later work.
//!
//! | the step | is taken back unless |
//! |---|---|
//! | changed a value | the value is no longer the one that it left |
//! | made a shape | someone else has since changed the shape, or tied something to it |
//! | defined a constraint | the constraint is gone, or now says something else |
//! | deleted a shape | its id is in use |
//! | removed a constraint | one of its shapes is gone, or it would pull back something that has moved since |

use loft_layout::{Layout, Request, ShapeView, Value, Writer, WrittenBy};
use rustc_hash::FxHashSet;

use super::step::{Removed, Step, shape_name};

#[derive(Default)]
pub struct Reversal {
    pub requests: Vec<Request>,
    /// The ids of what is left as it is, for a colleague's sake.
    pub left: Vec<String>,
    /// How many of those are shapes that have been deleted.
    pub gone: usize,
    /// The shapes that it brings back.
    pub shapes: Vec<String>,
    /// Values that should hold afterwards. None, if anything near the step has changed since.
    pub anchors: Vec<(String, Value)>,
}

impl Step {
    pub(super) fn reversal(&self, layout: &Layout, own: &[Writer]) -> Reversal {
        let mut reversal = Reversal::default();
        let mut undefined = FxHashSet::default();
        for (name, eq) in &self.defined {
            match layout.constraint(name) {
                Some(constraint) if constraint.eq() == *eq => {
                    undefined.insert(name.as_str());
                    reversal.requests.push(Request::Remove { constraint: name.clone() });
                }
                Some(_) => reversal.left.push(name.clone()),
                None => {}
            }
        }
        for made in &self.created {
            match layout.shape(shape_name(made)) {
                Some(shape) if has_work_of_others(shape, made, own) => {
                    reversal.left.push(shape.name().into())
                }
                Some(shape) => reversal.requests.push(Request::Delete { shape: shape.name().into() }),
                None => {}
            }
        }
        let absent = self.deleted.iter().filter(|request| layout.shape(shape_name(request)).is_none());
        reversal.shapes.extend(absent.clone().map(|request| shape_name(request).to_owned()));
        reversal.requests.extend(absent.cloned());

        let mut values = Vec::new();
        for (name, change) in self.values.iter().filter(|(_, change)| change.before != change.after) {
            match (&change.after, layout.get(name)) {
                (None, _) => {}
                (Some(after), Some(now)) if now == *after => {
                    let blank = if let Value::Text(_) = after {
                        Value::Text(String::new())
                    } else {
                        Value::Number(0)
                    };
                    values.push((name.clone(), change.before.clone().unwrap_or(blank)));
                }
                (_, now) if now == change.before => {}
                _ => {
                    reversal.gone += usize::from(layout.shape(&change.shape).is_none());
                    reversal.left.push(change.shape.clone());
                }
            }
        }
        reversal.requests.extend((!values.is_empty()).then_some(Request::Set { values }));

        let restored: FxHashSet<&str> = reversal.shapes.iter().map(String::as_str).collect();
        for removed in self.removed.values() {
            let Request::Define { constraint: name, .. } = &removed.definition else { continue };
            let replaced = undefined.contains(name.as_str());
            if replaced || (layout.constraint(name).is_none() && self.still_fits(layout, removed, &restored))
            {
                reversal.requests.push(removed.definition.clone());
            } else if layout.constraint(name).is_none() {
                reversal.left.push(name.clone());
            }
        }

        let watched =
            self.values.iter().filter_map(|(name, it)| Some((name, it.before.as_ref()?, it.after.as_ref()?)));
        let anchors = watched.chain(self.anchors.iter().map(|(name, [before, after])| (name, before, after)));
        if reversal.left.is_empty()
            && anchors.clone().all(|(name, _, after)| layout.get(name).as_ref() == Some(after))
        {
            reversal.anchors = anchors.map(|(name, before, _)| (name.clone(), before.clone())).collect();
        }
        reversal
    }

    /// Whether a removed constraint can come back without moving anything that has been moved since.
    fn still_fits(&self, layout: &Layout, removed: &Removed, restored: &FxHashSet<&str>) -> bool {
        let is_restored =
            |term: &String| self.values.get(term).is_some_and(|it| restored.contains(&*it.shape));
        let is_as_left = |term: &String| self.values.get(term).is_some_and(|it| it.after == layout.get(term));
        removed.terms.iter().all(|term| is_restored(term) || layout.get(term).is_some())
            && (removed.terms[..removed.adjustable].iter().all(is_restored)
                || removed.terms.iter().all(|term| is_restored(term) || is_as_left(term)))
    }
}

fn has_work_of_others(shape: ShapeView, made: &Request, own: &[Writer]) -> bool {
    let Request::Create { values, .. } = made else { return false };
    let is_as_made =
        |it: &loft_layout::AttributeView| values.contains(&(it.field().name().into(), it.value()));
    shape
        .attributes()
        .any(|attribute| !own.contains(&attribute.written().writer()) && !is_as_made(&attribute))
        || shape.constraints().any(|constraint| !own.contains(&constraint.id().writer()))
}
