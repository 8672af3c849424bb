//! What all routes share: who is asking, the query, the body, and the limits on each.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use loft_access::{Gate, User};
use loft_exchange::Absence;
use loft_query::Query;
use tokio::time::{Instant, timeout_at};

use crate::problem::Json;
use crate::{Place, Problem};

const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const MAX_TIMEOUT_MS: u64 = 60_000;
/// No file is moved or converted slower than this, unless something is wrong.
const SLOWEST_BYTES_PER_MS: u64 = 500;
/// An edit that has been worked out is vetted, applied and judged, and none of those takes longer.
const LATER_STEPS: u32 = 3;

pub type Answer = Result<Json, Problem>;

/// A signed-in request.
pub struct Call {
    /// Who is asking.
    pub user: User,
    /// The edit that it has waited for.
    pub(crate) after: Option<crate::draft::EditId>,
    /// The sites that it does without, once that has been taken.
    pub without: Vec<String>,
    /// What the layout then lacked.
    pub(crate) absence: Absence,
    /// The parameters that have not been taken yet.
    query: Vec<(String, String)>,
    deadline: Instant,
    has_stated_deadline: bool,
}

impl<S: Sync> FromRequestParts<S> for Call {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let user = User::from_request_parts(parts, state).await?;
        let query = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        let mut call = Self {
            user,
            after: None,
            without: Vec::new(),
            absence: Absence::default(),
            query: query.into_owned().collect(),
            deadline: Instant::now(),
            has_stated_deadline: false,
        };
        let timeout_ms = call.take_number("timeout_ms", 1..=MAX_TIMEOUT_MS)?;
        call.deadline += Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS));
        call.has_stated_deadline = timeout_ms.is_some();
        let added = "the router adds it";
        let (users, gate): (_, &Gate) =
            (parts.extensions.get().expect(added), parts.extensions.get().expect(added));
        let stated = timeout_ms.map(|_| call.deadline);
        Place::current().expect(added).take(users, gate.clone(), call.user.clone(), stated)?;
        Ok(call)
    }
}

impl Call {
    /// Takes every value of a parameter.
    pub fn take_all(&mut self, name: &str) -> Vec<String> {
        self.query.extract_if(.., |(key, _)| key == name).map(|(_, value)| value).collect()
    }

    /// Takes a parameter that may be given once. `read` gives `None` for what is not `expected`.
    pub fn take<T>(
        &mut self,
        name: &str,
        expected: impl Display,
        read: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>, Problem> {
        match &self.take_all(name)[..] {
            [] => Ok(None),
            [text] => read(text)
                .map(Some)
                .ok_or_else(|| Problem::malformed(format!("{name} must be {expected}, not \"{text:.60}\""))),
            _ => Err(Problem::malformed(format!("{name} is given twice"))),
        }
    }

    /// Takes a parameter that is text.
    pub fn take_text(&mut self, name: &str) -> Result<Option<String>, Problem> {
        self.take(name, "text", |text| Some(text.into()))
    }

    /// Takes `where`.
    pub fn take_where(&mut self) -> Result<Option<Query>, Problem> {
        let query = self.take_text("where")?.map(|text| text.parse()).transpose()?;
        Ok(query.map(|query| Place::current().expect("the router adds it").adopt(query)))
    }

    /// Takes `where` and `region`, as one query.
    pub fn take_part(&mut self) -> Result<Option<Query>, Problem> {
        let region = self.take_text("region")?.map(|text| text.parse()).transpose();
        let region = region.map_err(|cause| Problem::malformed(format!("region: {cause}")))?;
        Ok(Query::within(self.take_where()?, region))
    }

    /// Takes `without`, unless it has been.
    pub fn take_without(&mut self) -> Result<(), Problem> {
        let names = |text: &str| text.split(',').map(|it| (!it.is_empty()).then(|| it.into())).collect();
        let sites: Option<Vec<String>> = self.take("without", "the names of sites, with commas", names)?;
        self.without.extend(sites.into_iter().flatten());
        Ok(())
    }

    /// Takes a parameter that is `true` or `false`.
    pub(crate) fn take_choice(&mut self, name: &str) -> Result<Option<bool>, Problem> {
        self.take(name, "true or false", |text| text.to_lowercase().parse().ok())
    }

    /// Takes a parameter that is `true` or `false`, and false if it is left out.
    pub fn take_flag(&mut self, name: &str) -> Result<bool, Problem> {
        Ok(self.take_choice(name)?.unwrap_or(false))
    }

    /// Takes a parameter that is a whole number in a range.
    pub fn take_number(&mut self, name: &str, range: RangeInclusive<u64>) -> Result<Option<u64>, Problem> {
        let expected = format!("a whole number from {} to {}", range.start(), range.end());
        self.take(name, expected, |text| text.parse().ok().filter(|number| range.contains(number)))
    }

    /// Fails if a parameter is left, so that a misspelt one is not silently dropped.
    pub fn finish_query(&self) -> Result<(), Problem> {
        let unknown =
            |(name, _): &(String, _)| Err(Problem::malformed(format!("unknown parameter \"{name:.60}\"")));
        self.query.first().map_or(Ok(()), unknown)
    }

    /// Allows time to wait for news, and returns how much: at most half of what is left, if the request states its own limit.
    pub fn allow_to_wait(&mut self, wait: Duration) -> Duration {
        if self.has_stated_deadline {
            return wait.min(self.deadline.duration_since(Instant::now()) / 2);
        }
        self.deadline += wait;
        wait
    }

    /// Allows time for so many bytes of a file, unless the request states its own limit.
    pub fn allow_for(&mut self, size_bytes: u64) {
        if !self.has_stated_deadline {
            self.deadline += Duration::from_micros(size_bytes * 1000 / SLOWEST_BYTES_PER_MS);
        }
    }

    /// The same for a pass over the whole layout.
    pub async fn allow_for_layout(&mut self, live: &crate::Live) -> Result<(), Problem> {
        let size_bytes = self.in_time("the layout, which is busy", live.read(|it| it.size_bytes())).await?;
        self.allow_for(size_bytes as u64);
        Ok(())
    }

    /// Gives up on `work` at the request's deadline, with a message that says what was awaited.
    pub async fn in_time<T>(
        &self,
        awaited: &str,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let late = |_| Problem::late(format!("timed out waiting for {awaited}"));
        timeout_at(self.deadline, work).await.map_err(late)?
    }

    /// The same for work that needs nothing but this server's processor. Another try would take as long, so only a limit
    /// that the request states cuts it short. The steps that follow get time in proportion.
    pub async fn working<T>(
        &mut self,
        awaited: &str,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        if self.has_stated_deadline {
            return self.in_time(awaited, work).await;
        }
        let began = Instant::now();
        let outcome = work.await;
        self.deadline += began.elapsed() * (1 + LATER_STEPS);
        outcome
    }

    /// The body as text, whatever type it claims to have.
    pub async fn text(&self, body: Body, max_bytes: usize) -> Result<String, Problem> {
        let read = async {
            axum::body::to_bytes(body, max_bytes).await.map_err(|_| Problem::too_large("the body", max_bytes))
        };
        let bytes = self.in_time("the request's body", read).await?;
        let text = str::from_utf8(&bytes).map_err(|_| Problem::malformed("the body is not UTF-8"))?;
        Ok(text.trim_start_matches('\u{feff}').into())
    }
}
