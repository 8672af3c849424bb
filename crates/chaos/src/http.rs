//! Calls to the HTTP API, as a script would make them.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use reqwest::{Certificate, Client};
use serde_json::Value;
use tokio::runtime::{Builder, Runtime};

use crate::patience::Deadline;
use crate::roster::{Node, Roster};
use crate::stage::insist_by;

/// The statuses with which a node says that the request may be repeated.
const REPEAT_STATUSES: [u16; 4] = [429, 502, 503, 504];
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Http {
    cluster_file: PathBuf,
    roster: Roster,
    patience: Duration,
    client: Client,
    runtime: Runtime,
    /// The nodes that are stopped for as long as the test waits for an answer, and so are not asked.
    pub frozen: Mutex<Vec<String>>,
}

/// A request. It is a `POST` if it has a body.
#[derive(Clone, Default)]
pub struct Call<'a> {
    pub route: String,
    pub body: Option<Value>,
    /// In place of the cluster file's secret.
    pub token: Option<&'a String>,
    /// When to hang up, if sooner than at a quarter of the test's patience.
    pub timeout: Option<Duration>,
}

pub struct Answer {
    pub node: String,
    pub status: u16,
    pub body: Vec<u8>,
}

impl Answer {
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap_or_default()
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{} answered {} {:.500}",
            self.node,
            self.status,
            String::from_utf8_lossy(&self.body).trim()
        )
    }
}

impl Http {
    pub fn new(cluster_file: &Path, patience: Duration) -> Result<Http> {
        _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let roster = Roster::read(cluster_file)?;
        let mut builder = Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT);
        if let Some(authority) = roster.authority() {
            builder = builder.add_root_certificate(Certificate::from_pem(authority.as_bytes())?);
        }
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (client, frozen) = (builder.build()?, Mutex::default());
        Ok(Http { cluster_file: cluster_file.into(), roster, patience, client, runtime, frozen })
    }

    /// Any of the nodes that the cluster file lists now.
    pub fn any_node(&self, rng: &mut impl Rng) -> Result<Node> {
        let mut nodes = Roster::read(&self.cluster_file)?.nodes;
        nodes.retain(|node| !self.frozen.lock().unwrap().contains(&node.name));
        Ok(nodes.choose(rng).expect("there is a node").clone())
    }

    /// Calls a node once. The error is a cause to try again.
    pub fn try_at(&self, node: &Node, call: &Call) -> Result<Answer, String> {
        let scheme = if self.roster.authority().is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}/layouts/{}/{}", node.address, self.roster.layout, call.route);
        let request = match &call.body {
            Some(body) => self.client.post(url).json(body),
            None => self.client.get(url),
        };
        let request = request.bearer_auth(call.token.unwrap_or(&self.roster.secret));
        let answer = self.runtime.block_on(async {
            let answer = request.timeout(call.timeout.unwrap_or(self.patience / 4)).send().await?;
            let status = answer.status().as_u16();
            anyhow::Ok(Answer { node: node.name.clone(), status, body: answer.bytes().await?.into() })
        });
        match answer {
            Ok(answer) if REPEAT_STATUSES.contains(&answer.status) => {
                Err(format!("{:.80}: {answer}", call.route))
            }
            Ok(answer) => Ok(answer),
            Err(error) => Err(format!("{:.80}: {}: {}", call.route, node.name, error.root_cause())),
        }
    }

    /// Calls one node until it answers.
    pub fn at(&self, node: &Node, call: &Call) -> Result<Answer> {
        self.repeat(call, || Ok(self.try_at(node, call)))
    }

    /// Calls one node after another until one answers.
    pub fn anywhere(&self, call: &Call, rng: &mut impl Rng) -> Result<Answer> {
        self.repeat(call, || Ok(self.try_at(&self.any_node(rng)?, call)))
    }

    fn repeat(&self, call: &Call, attempt: impl FnMut() -> Result<Result<Answer, String>>) -> Result<Answer> {
        let deadline = if call.route.contains("sync=true") { Deadline::past_cuts } else { Deadline::firm };
        insist_by(deadline, self.patience, attempt)
    }
}
