//! Checking the cluster's certificates on a machine whose clock is behind.
//!
//! Only the cluster's own authority signs them, and it makes none for later use. So one that seems not to be valid
//! yet shows only that this clock is wrong, and it is checked as of its start.

use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::tls::parse;

/// A verifier that is never asked about a time before the certificate's start.
#[derive(Debug)]
pub(crate) struct NeverEarly<V: ?Sized>(pub Arc<V>);

fn no_earlier(now: UnixTime, certificate: &CertificateDer) -> UnixTime {
    let start_s = parse(certificate).map_or(0, |it| it.validity().not_before.timestamp());
    now.max(UnixTime::since_unix_epoch(Duration::from_secs(start_s.try_into().unwrap_or(0))))
}

/// The methods that both kinds of verifier have.
macro_rules! pass_on_signatures {
    ($($method:ident),*) => {
        $(fn $method(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.$method(message, certificate, signature)
        })*

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl<V: ServerCertVerifier> ServerCertVerifier for NeverEarly<V> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.verify_server_cert(own, chain, host, ocsp, no_earlier(now, own))
    }

    pass_on_signatures!(verify_tls12_signature, verify_tls13_signature);
}

impl ClientCertVerifier for NeverEarly<dyn ClientCertVerifier> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.0.verify_client_cert(own, chain, no_earlier(now, own))
    }

    pass_on_signatures!(verify_tls12_signature, verify_tls13_signature);
}
