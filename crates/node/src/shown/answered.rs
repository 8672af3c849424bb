//! The end that passes requests on.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use axum::http::HeaderMap;
use loft_wire::Vector;

use super::{put, take};

/// These routes answer for one server, or must work while the server that last answered is gone.
const OTHER_ROUTES: [&str; 13] = [
    "access",
    "backup",
    "level",
    "metrics",
    "peer",
    "refill",
    "relay",
    "restart",
    "roster",
    "settlement",
    "sign-in",
    "sign-out",
    "status",
];

/// Whether a request's answer depends on the edits that its server shows.
pub fn is_about_edits(path: &str) -> bool {
    let route = path.strip_prefix("/layouts/").and_then(|rest| rest.split('/').nth(1));
    route.is_some_and(|it| !OTHER_ROUTES.contains(&it))
}

/// What servers have answered through this address, by layout.
#[derive(Default)]
pub struct Answered(Mutex<BTreeMap<String, Answers>>);

#[derive(Clone, Default)]
struct Answers {
    covered: Vector,
    count: u64,
    /// The address that gave the last, if it was another's.
    last_from: Option<String>,
}

/// A request that awaits its answer.
pub struct Asked<'a> {
    answered: &'a Answered,
    layout: &'a str,
    before: Answers,
    /// Its caller passes requests on too.
    is_passed_on: bool,
}

impl Answered {
    /// Has a request say what its answer must cover, besides what it says already.
    pub fn ask<'a>(&'a self, layout: &'a str, request: &mut HeaderMap) -> Asked<'a> {
        let mut before = self.lock().get(layout).cloned().unwrap_or_default();
        let is_passed_on = take(request).inspect(|it| before.covered.join(it)).is_some();
        put(request, &before.covered);
        Asked { answered: self, layout, before, is_passed_on }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Answers>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Asked<'_> {
    /// The address of a server that need not wait.
    pub fn last_from(&self) -> Option<&str> {
        self.before.last_from.as_deref()
    }

    /// Notes that a server has failed the request, so that the next may go to another.
    pub fn note_failure(&self, from: Option<&str>) {
        if let Some(answers) = self.answered.lock().get_mut(self.layout) {
            answers.last_from.take_if(|it| Some(it.as_str()) == from);
        }
    }

    /// Call it before the answer is passed back.
    pub fn note(self, from: Option<String>, answer: &mut HeaderMap) {
        let Some(mut covered) = take(answer) else { return };
        if self.is_passed_on {
            put(answer, &covered);
        }
        let mut layouts = self.answered.lock();
        let answers = layouts.entry(self.layout.into()).or_default();
        // The server had all that is left of what it was told of, but perhaps not what another has answered since.
        if answers.count > self.before.count {
            covered.join(&answers.covered);
        }
        *answers = Answers { covered, count: answers.count + 1, last_from: from };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_fails_a_request_is_no_longer_the_usual_one() {
        let (answered, mut answer) = (Answered::default(), HeaderMap::new());
        let ask = || answered.ask("hull", &mut HeaderMap::new());
        put(&mut answer, &Vector::default());
        ask().note(Some("a".into()), &mut answer);
        for (failed, usual) in [("b", Some("a")), ("a", None)] {
            ask().note_failure(Some(failed));
            assert_eq!(ask().last_from(), usual);
        }
    }
}
