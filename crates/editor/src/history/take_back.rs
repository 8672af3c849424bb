//! Bringing back work that was lost to a concurrent edit.

use loft_layout::{Id, Layout, Refit, Request, Value, attribute_name, attributes_in};

use crate::named::{Named, identity_of};
use crate::{Editor, Host, items};

/// The same edit for a shape that was there when it was worked out, whatever its id is now. If that one went so long
/// ago that nothing is known of it, it is for the shape that has its id, whose values the list shows.
fn aimed_at(layout: &Layout, shape: Option<Id>, request: Request) -> Request {
    let is_known = |&id: &Id| layout.shape_with(id).is_some() || layout.deletion_of(id).is_some();
    match items(&request) {
        sets @ [Request::Set { .. }] => Request::Batch(layout.following(sets, |_| shape.filter(is_known))),
        _ => request,
    }
}

/// The attributes of existing shapes that a definition names, with their values.
fn terms_of(layout: &Layout, item: &Request) -> Vec<(String, Value)> {
    let Request::Define { eq, .. } = item else { return Vec::new() };
    let names = attributes_in(eq)
        .unwrap_or_default()
        .into_iter()
        .map(|(shape, field)| attribute_name(&shape, &field));
    names.filter_map(|name| layout.get(&name).map(|value| (name, value))).collect()
}

/// Leaves out the parts that are refused, and the definitions that would move another shape. Says why for each.
fn sort_out(host: &mut impl Host, parts: &mut Vec<Request>) -> Vec<String> {
    let mut reasons = Vec::new();
    loop {
        let terms = Vec::from_iter(parts.iter().map(|part| terms_of(host.layout(), part)));
        let mut moved = Vec::new();
        let outcome =
            host.foresee(&Request::Batch(parts.clone()), &mut |layout| {
                let is_moved = |(name, value): &&(String, Value)| layout.get(name).as_ref() != Some(value);
                let moves = terms
                    .iter()
                    .enumerate()
                    .filter_map(|(at, terms)| Some((at, &terms.iter().find(is_moved)?.0)));
                moved.extend(moves.map(|(at, name)| {
                    (at, format!("a constraint would move {name}, which has changed since"))
                }));
            });
        let faults = match outcome {
            Ok(()) if moved.is_empty() => return reasons,
            Ok(()) => moved,
            Err(refusal) => vec![(refusal.item.unwrap_or_default(), refusal.to_string())],
        };
        for (at, reason) in faults.into_iter().rev() {
            reasons.push(reason);
            if at < parts.len() {
                parts.remove(at);
            }
        }
        if parts.is_empty() {
            return reasons;
        }
    }
}

impl Editor {
    /// Makes what it can of a [loss's edit](loft_layout::Loss::request), as one step, and returns why each other part
    /// could not be made. `None` if it first needs to be told whether the shape with that id [`is_same`](Layout::refit).
    pub(crate) fn take_back(
        &mut self,
        host: &mut impl Host,
        text: &str,
        identity: &str,
        neighbours: &Named,
        is_same: Option<bool>,
    ) -> Option<Vec<String>> {
        let identity = identity_of(identity);
        let request = match loft_formats::parse_edit(text) {
            Ok(request) => aimed_at(host.layout(), identity, neighbours.follow(host.layout(), &request)),
            Err(error) => return Some(vec![error.to_string()]),
        };
        self.end_drag();
        let Refit { requests, later, renamed, is_in_doubt, .. } = host.layout().refit(&request, is_same);
        if is_in_doubt {
            return None;
        }
        let (mut parts, mut values, mut shapes) = (Vec::new(), Vec::new(), Vec::new());
        for item in requests.into_iter().chain(later) {
            match &item {
                Request::Create { shape, .. } => shapes.push(shape.clone()),
                Request::Set { values: more } => {
                    values.extend(more.iter().cloned());
                    continue;
                }
                Request::Define { .. } | Request::Check { .. } => {}
                _ => return Some(vec!["that is not the edit of a loss".into()]),
            }
            parts.push(item);
        }
        let mut refusals = sort_out(host, &mut parts);
        if !parts.is_empty() {
            if let Some((shape, gone)) = shapes.first().zip(identity) {
                parts.push(Request::Origin { shape: shape.clone(), origin: gone });
            }
            let made = self.edit(host, &Request::Batch(parts));
            refusals.extend(made.err().map(|refusal| refusal.to_string()));
        }
        let astray = |layout: &Layout| values.iter().find(|(name, it)| layout.get(name).as_ref() != Some(it));
        if astray(host.layout()).is_some() {
            refusals.extend(match self.edit(host, &Request::Set { values: values.clone() }) {
                Ok(()) => astray(host.layout()).map(|(name, _)| format!("{name} is held by a constraint")),
                Err(refusal) => Some(refusal.to_string()),
            });
        }
        self.history.close("Take back");
        self.select_named(host.layout(), &shapes);
        self.trouble.remark =
            renamed.map(|[old, new]| format!("Another shape is called {old} now, so it is back as {new}."));
        self.focus.invalidate();
        Some(refusals)
    }
}
