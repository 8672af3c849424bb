//! Loading a node's certificates.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use loft_cluster::{ClusterFile, Node};
use loft_link::{Acceptor, Certificate, Connector};

/// The files that a node shows, if its cluster uses TLS.
#[derive(Clone)]
pub struct Certificates {
    /// The certificate and key from the cluster's authority.
    pub own: PathBuf,
    /// Another chain and its key, for callers other than Loft's own programs.
    pub for_browsers: Option<(PathBuf, PathBuf)>,
}

impl Certificates {
    /// Also gives when the first of them expires, in seconds since 1970.
    pub fn load(
        &self,
        cluster: &ClusterFile,
        me: &Node,
        listen: SocketAddr,
    ) -> Result<(Acceptor, Connector, Option<u64>)> {
        let Some(authority) = cluster.authority() else {
            ensure!(self.for_browsers.is_none(), "the cluster does not use TLS; see `loft certificates`");
            return Ok((Acceptor::plain(cluster, listen)?, Connector::new(cluster)?, None));
        };
        let own = Certificate::read(&self.own, &self.own)?;
        let browsers = match &self.for_browsers {
            Some((chain, key)) => Certificate::read(chain, key)?,
            None => own.clone(),
        };
        let expires_s = own.expires_s()?.min(browsers.expires_s()?);
        Ok((
            Acceptor::tls(authority, me, &own, &browsers)?,
            Connector::showing(cluster, Some(&own))?,
            Some(expires_s),
        ))
    }
}

/// Less than is left when a public authority's certificate is renewed.
const NOTICE_DAYS: u64 = 14;

/// The whole days that a certificate has left, once they are few.
pub fn days_left(expires_s: u64, now_s: u64) -> Option<u64> {
    Some(expires_s.saturating_sub(now_s) / 86_400).filter(|&days| days < NOTICE_DAYS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_days_are_reported() {
        let day = |number: u64| number * 86_400;
        assert_eq!([1, 90, 101].map(|today| days_left(day(100), day(today))), [None, Some(10), Some(0)]);
    }
}
