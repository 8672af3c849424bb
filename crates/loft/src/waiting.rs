//! Doing without a site, and saying which one a command waits for.

use std::borrow::Borrow;
use std::time::Duration;

use loft_status::NodeStatus;
use tokio::time::sleep;

use crate::remote::Remote;

/// Most answers come sooner, and ask nothing more of the server.
const QUIET_WAIT: Duration = Duration::from_millis(500);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// A server that has just started may have minutes of edits to work through.
const PATIENCE_MS: &str = "60000";

/// The sites not to wait for.
#[derive(clap::Args, Clone, Default)]
pub struct Without {
    /// Go by all that the other sites have saved, and say that these are lacking
    #[arg(id = "without", long, value_name = "SITE,...", value_delimiter = ',', value_parser = crate::init::parse_name)]
    pub sites: Vec<String>,
    /// Whether they are named in a request to `loft client`, and not by the option.
    #[arg(skip)]
    pub is_of_a_script: bool,
}

impl Without {
    /// As a request's parameters.
    pub fn query(&self) -> Vec<(&'static str, String)> {
        let parameters = [("without", self.sites.join(",")), ("timeout_ms", PATIENCE_MS.into())];
        parameters.into_iter().filter(|_| !self.sites.is_empty()).collect()
    }

    /// Does some work, and meanwhile says which sites hold it up.
    pub async fn explaining<T>(&self, remote: &Remote, work: impl Future<Output = T>) -> T {
        self.explaining_by(async { Some(remote) }, work).await
    }

    /// The same, with a server that is chosen only if the work takes a while.
    pub async fn explaining_by<T>(
        &self,
        remote: impl Future<Output = Option<impl Borrow<Remote>>>,
        work: impl Future<Output = T>,
    ) -> T {
        let explain = async {
            sleep(QUIET_WAIT).await;
            let (Some(remote), mut told) = (remote.await, None) else { return std::future::pending().await };
            loop {
                let advice = remote.borrow().status().await.and_then(|status| self.advice(&status));
                if let Some(advice) = advice.filter(|it| Some(it) != told.as_ref()) {
                    eprintln!("loft: {}", told.insert(advice));
                }
                sleep(LOOK_INTERVAL).await;
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = explain => never,
        }
    }

    fn advice(&self, status: &NodeStatus) -> Option<String> {
        let server = status.server.as_ref()?;
        let awaited = Vec::from_iter(server.absent.iter().filter(|it| !self.sites.contains(it)).cloned());
        let all = [&self.sites[..], &awaited].concat();
        let option = match self.is_of_a_script {
            true => format!("\"without\":{}", serde_json::json!(all)),
            false => format!("--without {}", all.join(",")),
        };
        let cure = match server.can_do_without {
            true => format!("`{option}` goes on with all that the other sites have saved"),
            false => {
                "Going on without needs a majority of the servers: ask a site that has one, with `--site`"
                    .into()
            }
        };
        let (sites, name) = (awaited.join(" and site "), status.answered_by.as_ref()?);
        (!awaited.is_empty()).then(|| format!("waiting for site {sites}, out of {name}'s reach. {cure}"))
    }
}
