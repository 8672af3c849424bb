//! Making certificates. Every file that holds a key is written for its owner's eyes only.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use loft_cluster::write_private;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, NameConstraints, PublicKeyData,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::{Duration, OffsetDateTime};

use crate::scope::{fit, hosts_in, scope_in};
use crate::tls::{name_in, parse};

const FOLDER: &str = "certificates";
/// No node can have these names, since a node's has no dot.
const KEY_FILE: &str = "authority.key";
const PUBLIC_FILE: &str = "authority.crt";
const AUTHORITY_LIFE: Duration = Duration::days(20 * 365);
/// The longest that Apple's systems accept.
const NODE_LIFE: Duration = Duration::days(824);
/// For browsers whose clocks are behind.
const BACKDATING: Duration = Duration::days(1);

/// Where a node's certificate and key are kept, beside the cluster file.
pub fn certificate_path(cluster_file: &Path, node: &str) -> PathBuf {
    in_folder(cluster_file, &format!("{node}.pem"))
}

fn in_folder(cluster_file: &Path, name: &str) -> PathBuf {
    cluster_file.with_file_name(FOLDER).join(name)
}

/// The signer of one cluster's certificates.
pub struct Authority {
    /// Its own certificate, in PEM form.
    pub certificate: String,
    issuer: Issuer<'static, KeyPair>,
    cluster_file: PathBuf,
    is_new: bool,
}

impl Authority {
    /// Makes a new one, in the folder beside the cluster file.
    pub fn create(cluster_file: &Path, cluster_id: &str) -> Result<Self> {
        let key_path = in_folder(cluster_file, KEY_FILE);
        ensure!(!key_path.exists(), "{} exists already, and is another authority's key", key_path.display());
        let folder = cluster_file.with_file_name(FOLDER);
        std::fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let params = authority_params(&format!("Loft cluster {cluster_id}"))?;
        let key = KeyPair::generate()?;
        let certificate = params.self_signed(&key)?.pem();
        write_private(&key_path, &key.serialize_pem())?;
        _ = std::fs::remove_file(in_folder(cluster_file, PUBLIC_FILE));
        Ok(Self {
            certificate,
            issuer: Issuer::new(params, key),
            cluster_file: cluster_file.into(),
            is_new: true,
        })
    }

    /// Finds the key of the authority with this certificate, beside the cluster file.
    pub fn open(cluster_file: &Path, certificate: &str) -> Result<Self> {
        let key_path = in_folder(cluster_file, KEY_FILE);
        let read = || anyhow::Ok(KeyPair::from_pem(&std::fs::read_to_string(&key_path)?)?);
        let key =
            read().with_context(|| format!("cannot read the authority's key {}", key_path.display()))?;
        let der = CertificateDer::from_pem_slice(certificate.as_bytes())?;
        ensure!(
            parse(&der)?.public_key().raw == key.subject_public_key_info(),
            "{} is another authority's key",
            key_path.display()
        );
        let issuer = Issuer::from_ca_cert_der(&der, key)?;
        Ok(Self { certificate: certificate.into(), issuer, cluster_file: cluster_file.into(), is_new: false })
    }

    /// Writes a new key and certificate for a node that is reached at `hosts`, and returns the file's path.
    /// It keeps the hosts of a certificate that is there already.
    pub fn issue(&self, node: &str, mut hosts: Vec<String>) -> Result<PathBuf> {
        let path = certificate_path(&self.cluster_file, node);
        let mut earlier = hosts_at(&path);
        earlier.retain(|host| !hosts.contains(host));
        hosts.extend(earlier);
        let mut params = params(node, hosts, NODE_LIFE)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        write_private(&path, &(params.signed_by(&key, &self.issuer)?.pem() + &key.serialize_pem()))?;
        self.publish()?;
        Ok(path)
    }

    /// Writes the certificate for browsers. It has the same name and key, and holds only for the cluster's hosts.
    fn publish(&self) -> Result<()> {
        let path = in_folder(&self.cluster_file, PUBLIC_FILE);
        let published = CertificateDer::from_pem_file(&path).ok();
        let mut scope = published.and_then(|it| scope_in(&it).ok()).unwrap_or_default();
        let files = std::fs::read_dir(self.cluster_file.with_file_name(FOLDER))?.flatten();
        let mut hosts: Vec<String> = files.flat_map(|file| hosts_at(&file.path())).collect();
        hosts.sort();
        if !fit(&mut scope, &hosts) {
            return Ok(());
        }
        let mut params =
            authority_params(&name_in(&CertificateDer::from_pem_slice(self.certificate.as_bytes())?)?)?;
        params.name_constraints =
            Some(NameConstraints { permitted_subtrees: scope, excluded_subtrees: Vec::new() });
        // Firefox refuses a second certificate with one issuer and number.
        params.serial_number = Some((OffsetDateTime::now_utc().unix_timestamp_nanos() as u64).into());
        std::fs::write(&path, params.self_signed(self.issuer.key())?.pem())?;
        if !self.is_new {
            tracing::warn!(
                "the hosts in {} have changed: give it to browsers and scripts again",
                path.display()
            );
        }
        Ok(())
    }
}

/// The hosts of the certificate in a file, if it has one.
fn hosts_at(path: &Path) -> Vec<String> {
    CertificateDer::from_pem_file(path).ok().and_then(|it| hosts_in(&it).ok()).unwrap_or_default()
}

fn authority_params(name: &str) -> Result<CertificateParams> {
    let mut params = params(name, Vec::new(), AUTHORITY_LIFE)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

fn params(name: &str, hosts: Vec<String>, life: Duration) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = OffsetDateTime::now_utc() - BACKDATING;
    params.not_after = params.not_before + life;
    Ok(params)
}
