//! Making releases and fetching them. A file's hash is worked out here, and never taken from a server.

use std::fs;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::{Errands, ask, success};
use crate::history::{Event, Owed};
use crate::http::{Answer, Call};
use crate::roster::Node;
use crate::stage::Stage;

/// How many nodes are asked for a release as soon as it is made, and how many for any earlier one.
const FETCHES: usize = 2;

impl Errands<'_> {
    pub(super) fn release_and_fetch(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        _ = self.release(rng)?;
        let releases = self.releases.lock().unwrap().clone();
        for _ in 0..FETCHES {
            for (name, _) in releases.last().into_iter().chain(releases.choose(rng)) {
                note_fetch(self.stage, name, self.stage.http.anywhere(&fetching(name), rng)?);
            }
        }
        if let Some((name, _)) = releases.choose(rng)
            && rng.random_ratio(1, 4)
        {
            _ = self.create(name, rng)?;
        }
        Ok(())
    }

    /// Makes a release and judges what it holds, or says why it could not be made now.
    pub(super) fn release(&self, rng: &mut ChaCha8Rng) -> Result<Result<(), String>> {
        let ticket = ask(self.stage);
        let name = format!("{}{ticket}", self.stage.names.prefix);
        let digest = match self.create(&name, rng)? {
            Ok(digest) => digest,
            Err(cause) => return Ok(Err(cause)),
        };
        self.releases.lock().unwrap().push((name.clone(), digest.clone()));
        let Some(file) = note_fetch(self.stage, &name, self.stage.http.anywhere(&fetching(&name), rng)?)
        else {
            return Ok(Ok(()));
        };
        let path = self.stage.dir.join(format!("release-{ticket}.jsonl"));
        fs::write(&path, file)?;
        let words = ["release", "verify", "--digest", &digest, &path.to_string_lossy()];
        if let Err(message) = self.stage.command_on(None, &words)? {
            self.record(Event::Unexpected { message });
        }
        self.show_file(ticket, format!("release {name}"), Owed::Saved, &path).map(Ok)
    }

    pub(super) fn fetch_all(&self, server: &Node) -> Result<()> {
        let releases = self.releases.lock().unwrap().clone();
        for (name, _) in releases {
            note_fetch(self.stage, &name, self.stage.http.at(server, &fetching(&name))?);
        }
        Ok(())
    }

    pub(super) fn release_and_delete(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        let name = format!("{}{}", self.stage.names.prefix, self.stage.next_serial());
        if self.create(&name, rng)?.is_ok() && self.stage.command(&["release", "delete", &name])?.is_ok() {
            self.deleted.lock().unwrap().push(name.clone());
            // Its name must stay taken.
            let (body, token) = (Some(json!({"name": name})), self.stage.token.get());
            let call = Call { route: "releases".into(), body, token, timeout: None };
            if self.stage.http.try_at(&self.stage.http.any_node(rng)?, &call).is_ok_and(|it| it.status == 200)
            {
                self.record(Event::Released { name, digest: String::new() });
            }
        }
        Ok(())
    }

    pub(super) fn fetch_deleted(&self, server: &Node) -> Result<()> {
        let names = self.deleted.lock().unwrap().clone();
        for name in names {
            let Answer { node, status, .. } = self.stage.http.at(server, &fetching(&name))?;
            self.record(Event::FetchedDeleted { name, source: node, status });
        }
        Ok(())
    }

    /// Whether a refusal names problems that were not accepted, none of them on the test's shapes. A load may well cause
    /// some, and they are accepted from then on. So is a `belated` one anywhere, since the test's own laptops come back late.
    fn accept_problems_of_others(&self, refusal: &Value, accepted: &Value) -> bool {
        let accepted = accepted.as_array().map_or(&[][..], Vec::as_slice);
        let names = refusal["problems"].as_array().into_iter().flatten().filter_map(|it| it["name"].as_str());
        let mut firm =
            refusal["problems"].as_array().into_iter().flatten().filter(|it| it["kind"] != "belated");
        let is_others = refusal["reason"] == "problems"
            && names.clone().any(|name| accepted.iter().all(|it| it != name))
            && !firm.any(|it| it.to_string().contains(&self.stage.names.prefix));
        self.accepted.lock().unwrap().extend(names.filter(|_| is_others).map(String::from));
        is_others
    }

    /// Returns the digest.
    fn create(&self, name: &str, rng: &mut ChaCha8Rng) -> Result<Result<String, String>> {
        self.create_at(&self.stage.http.any_node(rng)?, name, &[])
    }

    pub(super) fn create_at(
        &self,
        node: &Node,
        name: &str,
        without: &[&str],
    ) -> Result<Result<String, String>> {
        let accept = self.accepted.lock().unwrap().clone();
        let mut body = json!({"name": name, "accept": accept});
        if !without.is_empty() {
            body["without"] = json!(without);
        }
        let (body, token) = (Some(body), self.stage.token.get());
        let call = Call { route: "releases".into(), body, token, timeout: Some(self.stage.patience) };
        let is_taken = self.releases.lock().unwrap().iter().any(|(taken, _)| taken == name);
        let answer = match self.stage.http.try_at(node, &call) {
            Ok(answer) if is_taken && answer.json()["reason"] == "exists" => {
                return Ok(Err(answer.to_string()));
            }
            Ok(answer) if self.accept_problems_of_others(&answer.json(), &json!(accept)) => {
                return Ok(Err(answer.to_string()));
            }
            Ok(answer) => answer,
            Err(cause) => return Ok(Err(cause)),
        };
        let Some(answer) = success(self.stage, &call, answer) else {
            return Ok(Err("it was refused".into()));
        };
        let digest =
            answer.json()["digest"].as_str().with_context(|| format!("{answer}, with no digest"))?.to_owned();
        self.record(Event::Released { name: name.into(), digest: digest.clone() });
        Ok(Ok(digest))
    }
}

pub(super) fn fetching(name: &str) -> Call<'static> {
    Call { route: format!("releases/{name}/export"), ..Call::default() }
}

/// Records a node's answer to [`fetching`], and returns the file.
pub(super) fn note_fetch(stage: &Stage, name: &str, answer: Answer) -> Option<Vec<u8>> {
    let source = answer.node.clone();
    let file = if answer.status == 404 { None } else { Some(success(stage, &fetching(name), answer)?.body) };
    let hash = file.as_ref().map(|file| blake3::hash(file).to_string());
    stage.recorder.record(Event::Fetched { name: name.into(), source, hash });
    file
}
