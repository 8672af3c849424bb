//! What each end of a connection shows and checks.
//!
//! A caller says what it is among the protocols that its handshake offers. A node must then show a certificate.
//! Loft's own programs are always shown the cluster's certificate, and anything else the one for browsers.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use loft_cluster::{ClusterFile, Node, Tls};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::early::NeverEarly;
use crate::roaming::Roaming;

const HTTP: &[u8] = b"http/1.1";
const CLIENT: &[u8] = b"loft-client";
const NODE: &[u8] = b"loft-node";
const EXPIRY_WARNING: time::Duration = time::Duration::days(60);

/// The host of a `host:port` address, without the brackets of an IPv6 one.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// Whether a `host:port` address can only mean this machine.
pub fn is_loopback(address: &str) -> bool {
    let host = host_of(address);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// A chain of certificates, with the first one's key.
#[derive(Clone)]
pub struct Certificate(Arc<CertifiedKey>);

impl Certificate {
    /// Reads PEM files. The two may be one.
    pub fn read(chain: &Path, key: &Path) -> Result<Self> {
        let context = || format!("cannot read the certificate {}", chain.display());
        let links = CertificateDer::pem_file_iter(chain).with_context(context)?;
        let links = links.collect::<Result<Vec<_>, _>>().with_context(context)?;
        let first = links.first().context("it has no certificate in PEM form").with_context(context)?;
        let validity = parse(first).with_context(context)?.validity().clone();
        if validity.time_to_expiration().is_none_or(|left| left < EXPIRY_WARNING) {
            tracing::warn!("the certificate {} is valid only until {}", chain.display(), validity.not_after);
        }
        let secret = PrivateKeyDer::from_pem_file(key)
            .with_context(|| format!("cannot read a private key from {}", key.display()))?;
        let pair = CertifiedKey::from_der(links, secret, &provider());
        let pair =
            pair.with_context(|| format!("the key does not fit the certificate {}", chain.display()))?;
        Ok(Self(Arc::new(pair)))
    }

    fn resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.0.clone().into())
    }

    /// Checks it as callers will, so that a mistake stops this node and does not puzzle them.
    fn check(&self, roots: Arc<RootCertStore>, node: &Node) -> Result<()> {
        let (der, host) = (self.0.end_entity_cert()?, ServerName::try_from(host_of(&node.address))?);
        let name = name_in(der)?;
        ensure!(name == loft_cluster::machine_of(&node.name), "it is the certificate of {name}");
        Ok(server_verifier(roots)?.verify_server_cert(der, &[], &host, &[], UnixTime::now()).map(drop)?)
    }

    /// When it stops being valid, in seconds since 1970.
    pub fn expires_s(&self) -> Result<u64> {
        Ok(parse(self.0.end_entity_cert()?)?.validity().not_after.timestamp().try_into()?)
    }
}

fn server_verifier(roots: Arc<RootCertStore>) -> Result<Arc<dyn ServerCertVerifier>> {
    Ok(Arc::new(NeverEarly(WebPkiServerVerifier::builder_with_provider(roots, provider()).build()?)))
}

fn node_verifier(roots: Arc<RootCertStore>) -> Result<Arc<dyn ClientCertVerifier>> {
    Ok(Arc::new(NeverEarly(WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?)))
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

pub(crate) fn parse<'a>(der: &'a CertificateDer) -> Result<X509Certificate<'a>> {
    Ok(X509Certificate::from_der(der)?.1)
}

pub(crate) fn name_in(der: &CertificateDer) -> Result<String> {
    let certificate = parse(der)?;
    let name = certificate.subject().iter_common_name().next().context("the certificate has no name")?;
    Ok(name.as_str()?.into())
}

fn roots(authority: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    let mut add = || anyhow::Ok(roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?);
    add().context("the cluster file's authority is not a certificate")?;
    Ok(Arc::new(roots))
}

/// Without an authority, it trusts nobody.
pub(crate) fn client_config(authority: Option<&str>, own: Option<&Certificate>) -> Result<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13])?;
    let builder = match authority {
        Some(it) => builder.dangerous().with_custom_certificate_verifier(server_verifier(roots(it)?)?),
        None => builder.with_root_certificates(RootCertStore::empty()),
    };
    let (mut config, kind) = match own {
        Some(own) => (builder.with_client_cert_resolver(own.resolver()), NODE),
        None => (builder.with_no_client_auth(), CLIENT),
    };
    config.alpn_protocols = vec![HTTP.into(), kind.into()];
    Ok(config)
}

/// Refuses plain TCP beyond loopback, unless the cluster file asks for it.
pub fn check_plain(tls: Option<&Tls>, address: &str) -> Result<()> {
    if tls.is_none() && !is_loopback(address) {
        bail!(
            "{address} is beyond loopback, and the cluster has no certificates; make them with \
             `loft certificates`, or put \"tls\": \"off\" in the cluster file to send everything in the clear"
        );
    }
    Ok(())
}

/// How a node takes connections.
#[derive(Clone)]
pub struct Acceptor(pub(crate) Option<Arc<Configs>>);

pub(crate) struct Configs {
    pub nodes: Arc<ServerConfig>,
    clients: Arc<ServerConfig>,
    browsers: Arc<ServerConfig>,
}

impl Acceptor {
    /// For a cluster without certificates.
    pub fn plain(cluster: &ClusterFile, listen: SocketAddr) -> Result<Self> {
        check_plain(cluster.tls.as_ref(), &listen.to_string()).map(|()| Self(None))
    }

    /// For `node`, whose own certificate `authority` has signed.
    pub fn tls(authority: &str, node: &Node, own: &Certificate, browsers: &Certificate) -> Result<Self> {
        let roots = roots(authority)?;
        own.check(roots.clone(), node).with_context(|| {
            format!(
                "the certificate is no good for {} at {} (see `loft certificates`)",
                node.name, node.address
            )
        })?;
        let config = |verifier, shown: &Certificate| {
            let mut config = ServerConfig::builder_with_provider(provider())
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier)
                .with_cert_resolver(shown.resolver());
            config.alpn_protocols = vec![HTTP.into()];
            anyhow::Ok(Arc::new(config))
        };
        Ok(Self(Some(Arc::new(Configs {
            nodes: config(node_verifier(roots)?, own)?,
            clients: config(WebPkiClientVerifier::no_client_auth(), own)?,
            browsers: config(WebPkiClientVerifier::no_client_auth(), browsers)?,
        }))))
    }
}

impl Configs {
    /// Shakes hands. If the caller is a node, its name comes back too.
    pub async fn accept(&self, stream: Roaming) -> Result<(TlsStream<Roaming>, Option<String>)> {
        let start = LazyConfigAcceptor::new(Default::default(), stream).await?;
        let offers = |kind| start.client_hello().alpn().is_some_and(|mut all| all.any(|one| one == kind));
        let config = match (offers(NODE), offers(CLIENT)) {
            (true, _) => &self.nodes,
            (_, true) => &self.clients,
            _ => &self.browsers,
        };
        let stream = start.into_stream(config.clone()).await?;
        let name = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).map(name_in).transpose()?;
        Ok((stream, name))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustls::version::TLS12;
    use rustls::{ClientConnection, ServerConnection};

    use super::*;
    use crate::Authority;
    use crate::scope::hosts_in;

    fn issue(authority: &Authority, node: &str, host: &str) -> Certificate {
        let path = authority.issue(node, vec![host.into()]).unwrap();
        Certificate::read(&path, &path).unwrap()
    }

    fn is_trusted(authority: &str, certificate: &Certificate, host: &str, now: UnixTime) -> bool {
        let (der, roots) = (certificate.0.end_entity_cert().unwrap(), roots(authority).unwrap());
        let (verifier, host) = (server_verifier(roots.clone()).unwrap(), ServerName::try_from(host).unwrap());
        let as_server = verifier.verify_server_cert(der, &[], &host, &[], now).is_ok();
        assert_eq!(node_verifier(roots).unwrap().verify_client_cert(der, &[], now).is_ok(), as_server);
        as_server
    }

    #[test]
    fn a_clock_that_is_behind_refuses_only_what_a_right_one_would() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other] =
            ["own", "other"].map(|it| Authority::create(&folder.path().join(it).join("c"), "1").unwrap());
        let (certificate, at) =
            (issue(&own, "a-1", "host"), |it| UnixTime::since_unix_epoch(Duration::from_secs(it)));
        assert!(is_trusted(&own.certificate, &certificate, "host", at(0)));
        assert!(!is_trusted(&other.certificate, &certificate, "host", at(0)));
        assert!(!is_trusted(
            &own.certificate,
            &certificate,
            "host",
            at(certificate.expires_s().unwrap() + 1)
        ));
    }

    #[test]
    #[should_panic(expected = "a wrong clock shuts its machine out")]
    fn a_clock_that_is_years_ahead_takes_a_new_certificate() {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::create(&folder.path().join("c"), "1").unwrap();
        let certificate = issue(&authority, "a-1", "host");
        let now = UnixTime::since_unix_epoch(Duration::from_secs(certificate.expires_s().unwrap() + 1));
        assert!(
            is_trusted(&authority.certificate, &certificate, "host", now),
            "a wrong clock shuts its machine out"
        );
    }

    #[test]
    fn browsers_trust_the_key_only_for_the_clusters_hosts_and_a_renewal_keeps_those() {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::create(&folder.path().join("cluster.json"), "1").unwrap();
        issue(&authority, "a-1", "yard.co.uk");
        issue(&authority, "a-2", "203.0.113.7");
        let renewed = issue(&authority, "a-1", "one.yard.example");
        assert_eq!(
            hosts_in(renewed.0.end_entity_cert().unwrap()).unwrap(),
            ["one.yard.example", "yard.co.uk"]
        );
        let trusted = std::fs::read_to_string(folder.path().join("certificates/authority.crt")).unwrap();
        let hosts =
            [("two.yard.example", true), ("203.0.113.7", true), ("10.1.2.3", true), ("yard.co.uk", true)];
        let others = ["bank.example", "bank.co.uk", "203.0.113.8"].map(|host| (host, false));
        for (number, (host, is_covered)) in hosts.into_iter().chain(others).enumerate() {
            let later = issue(&authority, &format!("b-{number}"), host);
            assert_eq!(is_trusted(&trusted, &later, host, UnixTime::now()), is_covered, "{host}");
        }
    }

    #[test]
    fn a_node_takes_no_older_version_than_1_3() {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::create(&folder.path().join("cluster.json"), "1").unwrap();
        let node = serde_json::json!({"name": "a-1", "site": "a", "role": "server", "address": "host:1"});
        let (node, own) = (serde_json::from_value(node).unwrap(), issue(&authority, "a-1", "host"));
        let configs = Acceptor::tls(&authority.certificate, &node, &own, &own).unwrap().0.unwrap();
        for (version, is_taken) in [(&TLS12, false), (&TLS13, true)] {
            let config =
                ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[version]).unwrap();
            let config = config.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
            let mut client = ClientConnection::new(config.into(), "host".try_into().unwrap()).unwrap();
            let (mut server, mut hello) =
                (ServerConnection::new(configs.browsers.clone()).unwrap(), Vec::new());
            client.write_tls(&mut hello).unwrap();
            server.read_tls(&mut &hello[..]).unwrap();
            assert_eq!(server.process_new_packets().is_ok(), is_taken);
        }
    }
}
