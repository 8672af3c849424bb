//! Calls to a service outside the cluster.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use rustls::{ClientConfig, RootCertStore};

use crate::tls::provider;

static ROOTS: LazyLock<Arc<RootCertStore>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    Arc::new(roots)
});

/// A client that trusts this system's authorities and follows no redirect. Unless the service `is_local`, it
/// speaks only HTTPS, through the system's proxy if there is one.
pub fn outside_client(is_local: bool, timeout: Duration) -> Result<reqwest::Client> {
    let config = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    let builder = reqwest::Client::builder()
        .tls_backend_preconfigured(config.with_root_certificates(ROOTS.clone()).with_no_client_auth())
        .redirect(reqwest::redirect::Policy::none())
        .timeout(timeout);
    Ok(if is_local { builder.no_proxy() } else { builder.https_only(true) }.build()?)
}
