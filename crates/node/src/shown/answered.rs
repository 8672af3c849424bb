//! The end that passes requests on.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use axum::http::{HeaderMap, HeaderValue};
use loft_wire::Vector;
use tokio::task::spawn_blocking;

use super::notebook::Page;
use super::{ANY_SITE, FORGOTTEN, Notebook, put, take};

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
pub struct Answered {
    site: HeaderValue,
    notebook: Option<Notebook>,
    layouts: Mutex<BTreeMap<String, Answers>>,
}

#[derive(Clone, Default)]
struct Answers {
    covered: Vector,
    count: u64,
    /// The address that gave the last, if it was another's.
    last_from: Option<String>,
    has_forgotten: bool,
    /// What the notebook has. It is locked while that is written.
    page: Arc<tokio::sync::Mutex<Page>>,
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
    /// For an address at a site.
    pub fn new(site: &str, notebook: Option<Notebook>) -> Self {
        Self { site: site.parse().expect("a name is plain text"), notebook, layouts: Mutex::default() }
    }

    /// For an address that cannot know which sites have answered its earlier runs.
    pub fn from_any_site() -> Self {
        Self { site: ANY_SITE, notebook: None, layouts: Mutex::default() }
    }

    /// What an earlier run has left of a layout's answers.
    async fn recall(&self, layout: &str) -> Answers {
        let (notebook, layout) = (self.notebook.clone(), layout.to_owned());
        let page = spawn_blocking(move || notebook?.read(&layout)).await.ok().flatten().unwrap_or_default();
        Answers {
            covered: page.abroad.clone(),
            has_forgotten: true,
            page: Arc::new(page.into()),
            ..Answers::default()
        }
    }

    /// Has a request say what its answer must cover, besides what it says already.
    pub async fn ask<'a>(&'a self, layout: &'a str, request: &mut HeaderMap) -> Asked<'a> {
        let known = self.lock().get(layout).cloned();
        let mut before = match known {
            Some(known) => known,
            None => self.recall(layout).await,
        };
        if before.has_forgotten && request.get(FORGOTTEN) != Some(&ANY_SITE) {
            request.insert(FORGOTTEN, self.site.clone());
        }
        let is_passed_on = take(request).inspect(|it| before.covered.join(it)).is_some();
        put(request, &before.covered);
        Asked { answered: self, layout, before, is_passed_on }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Answers>> {
        self.layouts.lock().expect("a panic ends the process")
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

    /// Call it before the answer is passed back, which it must not be if this fails.
    pub async fn note(self, from: Option<String>, is_abroad: bool, answer: &mut HeaderMap) -> io::Result<()> {
        let Some(covered) = take(answer) else { return Ok(()) };
        let is_made_up = !answer.contains_key(FORGOTTEN);
        match self.is_passed_on {
            true => put(answer, &covered),
            false => _ = answer.remove(FORGOTTEN),
        }
        let page = self.remember(covered, from, is_made_up);
        let Some(notebook) = self.answered.notebook.clone().filter(|_| is_abroad) else { return Ok(()) };
        let mut page = page.lock_owned().await;
        let next = Page { abroad: self.answered.lock()[self.layout].covered.clone() };
        if next == *page {
            return Ok(());
        }
        let layout = self.layout.to_owned();
        spawn_blocking(move || notebook.write(&layout, &next).map(|()| *page = next)).await?
    }

    fn remember(
        &self,
        mut covered: Vector,
        from: Option<String>,
        is_made_up: bool,
    ) -> Arc<tokio::sync::Mutex<Page>> {
        let mut layouts = self.answered.lock();
        let answers = layouts.entry(self.layout.into()).or_insert_with(|| self.before.clone());
        // The server had all that is left of what it was told of, but perhaps not what another has answered since.
        if answers.count > self.before.count {
            covered.join(&answers.covered);
        }
        (answers.covered, answers.count, answers.last_from) = (covered, answers.count + 1, from);
        answers.has_forgotten &= !is_made_up;
        answers.page.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_server_that_fails_a_request_is_no_longer_the_usual_one() {
        let (answered, mut answer) = (Answered::new("a", None), HeaderMap::new());
        let ask = async || answered.ask("hull", &mut HeaderMap::new()).await;
        put(&mut answer, &Vector::default());
        ask().await.note(Some("a".into()), false, &mut answer).await.unwrap();
        for (failed, usual) in [("b", Some("a")), ("a", None)] {
            ask().await.note_failure(Some(failed));
            assert_eq!(ask().await.last_from(), usual);
        }
    }
}
