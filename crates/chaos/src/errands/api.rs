//! A script that edits over HTTP. It is a run like any other, but each of its requests goes to any node at any site.
//!
//! It often hangs up on a draft before the answer, and sends old ones again. Should one take effect a second time,
//! it would show as a second mark, a counter that goes back, or a drag with two priorities.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::{Errands, ask, repeat, success};
use crate::history::{ANY_SITE, Event, Owed, Request};
use crate::http::{Answer, Call};
use crate::roster::Node;
use crate::session::Seat;
use crate::stage::Stage;
use crate::worker::{Shift, any_drag};
use crate::workload::{Edit, marks_around};

/// The counters of more runs than this would not fit in a URL.
const MAX_RUNS_READ: usize = 1000;
const DRAFTS_SENT_AT_THE_END: usize = 100;
/// How long a node that is cut off may wait for an edit, before another is tried.
const TIMEOUT_MS: u64 = 1000;
/// This waits for settlement, which takes over a second, so it gets the usual timeout.
const SYNC: &str = "sync=true";

impl Errands<'_> {
    pub(super) fn edit_over_http(&self, shift: &Shift, rng: &mut ChaCha8Rng) -> Result<()> {
        let (stage, mut number) = (self.stage, 0);
        let run = stage.open_run(&Seat::at(ANY_SITE));
        let mut after = SYNC.to_owned();
        repeat(shift, 50, rng, |rng| {
            number += 1;
            let (edit, id) = (Edit { number, action: any_drag(stage, rng) }, stage.next_serial());
            let call = self.call(format!("drafts?{after}"), Some(stage.names.request(run, edit)));
            let draft = self.anywhere(&call, rng)?.json();
            self.record(Event::Sent { run, id, request: Request::Edit(edit) });
            self.record(Event::Got { run, line: json!({"event": "applied", "id": id}) });
            while rng.random() {
                let timeout = Some(Duration::from_micros(rng.random_range(100..10_000)));
                _ = stage.http.try_at(&stage.http.any_node(rng)?, &Call { timeout, ..self.saving(&draft) });
            }
            let (name, is_unseen) = self.save(&draft, rng)?;
            self.record(Event::Got { run, line: json!({"event": "saved", "id": id, "unseen": is_unseen}) });
            after = format!("after={name}&timeout_ms={TIMEOUT_MS}");
            let earlier = {
                let mut drafts = self.drafts.lock().unwrap();
                drafts.push((draft, name));
                drafts.choose(rng).expect("there is one").clone()
            };
            if rng.random_ratio(1, 4) {
                return self.resend(&earlier, rng);
            }
            let marks = marks_around((run, number)).map(|mark| format!("&attr={}.x", stage.names.mark(mark)));
            self.read(&format!("{after}{}", String::from_iter(marks)), Owed::Edit((run, number)), rng)
                .map(drop)
        })
    }

    pub(super) fn sync_over_http(&self, rng: &mut ChaCha8Rng) -> Result<Result<(), String>> {
        self.read(SYNC, Owed::Saved, rng)
    }

    pub(super) fn resend_drafts(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        let drafts = self.drafts.lock().unwrap();
        drafts.choose_multiple(rng, DRAFTS_SENT_AT_THE_END).try_for_each(|saved| self.resend(saved, rng))
    }

    fn resend(&self, (draft, name): &(Value, String), rng: &mut ChaCha8Rng) -> Result<()> {
        let (again, _) = self.save(draft, rng)?;
        if again != *name {
            self.record(Event::Unexpected {
                message: format!("one draft was saved as {name} and as {again}"),
            });
        }
        Ok(())
    }

    /// Returns the edit's name, and whether it is only deposited.
    fn save(&self, draft: &Value, rng: &mut ChaCha8Rng) -> Result<(String, bool)> {
        let answer = self.anywhere(&self.saving(draft), rng)?;
        let body = answer.json();
        let name = body["edit"].as_str().with_context(|| format!("{answer}, which names no edit"))?;
        Ok((name.into(), body["event"] == "deposited"))
    }

    fn saving(&self, draft: &Value) -> Call<'_> {
        self.call(format!("edits?timeout_ms={TIMEOUT_MS}"), Some(draft.clone()))
    }

    /// Tries one node only, so that editing goes on while a site is out of reach.
    fn read(&self, parameters: &str, owes: Owed, rng: &mut ChaCha8Rng) -> Result<Result<(), String>> {
        let route = format!("{}&{parameters}", values_route(self.stage));
        let (call, ticket) = (self.call(route, None), ask(self.stage));
        let answer = self.stage.http.try_at(&self.stage.http.any_node(rng)?, &call);
        Ok(answer.map(|answer| show(self.stage, ticket, owes, &call, answer)))
    }

    fn call(&self, route: String, body: Option<Value>) -> Call<'_> {
        Call { route, body, token: self.stage.token.get(), timeout: None }
    }

    fn anywhere(&self, call: &Call, rng: &mut ChaCha8Rng) -> Result<Answer> {
        success(self.stage, call, self.stage.http.anywhere(call, rng)?).context("a script could not go on")
    }
}

/// Asks a server that has just started for its state, until it gives one.
pub fn look_at_returned(stage: &Stage, server: &Node) -> Result<()> {
    let (call, ticket) =
        (Call { route: values_route(stage), token: stage.token.get(), ..Call::default() }, ask(stage));
    show(stage, ticket, Owed::ByServer(server.name.clone()), &call, stage.http.at(server, &call)?);
    Ok(())
}

fn values_route(stage: &Stage) -> String {
    format!(
        "values?attr={}",
        stage.names.always_read(stage.runs.load(SeqCst).min(MAX_RUNS_READ)).join("&attr=")
    )
}

fn show(stage: &Stage, ticket: u64, owes: Owed, call: &Call, answer: Answer) {
    let Some(answer) = success(stage, call, answer) else { return };
    stage.recorder.record(match answer.json()["values"].take() {
        Value::Object(values) => Event::Shown { ticket, source: answer.node, owes, values, hash: None },
        _ => Event::Unexpected { message: format!("{answer}, which holds no values") },
    });
}
