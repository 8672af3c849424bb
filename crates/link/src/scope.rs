//! The hosts for which a browser trusts the cluster's authority.
//!
//! They are private addresses, the nodes' own hosts, and the domains that those are in. So a leaked key cannot pose
//! as another site, and most nodes that are added later are covered already.

use std::net::{IpAddr, Ipv6Addr};

use anyhow::Result;
use rcgen::{CidrSubnet, GeneralSubtree};
use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;

use crate::tls::parse;

const PRIVATE: [&str; 6] =
    ["10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "127.0.0.0/8", "::1/128", "fc00::/7"];

fn address(bytes: &[u8]) -> Option<IpAddr> {
    let v6 = || <[u8; 16]>::try_from(bytes).ok().map(|it| Ipv6Addr::from(it).into());
    <[u8; 4]>::try_from(bytes).ok().map(IpAddr::from).or_else(v6)
}

/// The hosts that a node's certificate is for.
pub(crate) fn hosts_in(certificate: &CertificateDer) -> Result<Vec<String>> {
    let certificate = parse(certificate)?;
    let names = certificate.subject_alternative_name()?.into_iter().flat_map(|it| &it.value.general_names);
    let host = |name: &GeneralName| match name {
        GeneralName::DNSName(name) => Some((*name).into()),
        GeneralName::IPAddress(bytes) => address(bytes).map(|it| it.to_string()),
        _ => None,
    };
    Ok(names.filter_map(host).collect())
}

/// What an authority's certificate permits. It is empty if that has no limit.
pub(crate) fn scope_in(certificate: &CertificateDer) -> Result<Vec<GeneralSubtree>> {
    let certificate = parse(certificate)?;
    let permitted = certificate.name_constraints()?.and_then(|it| it.value.permitted_subtrees.as_ref());
    let subtree = |name: &GeneralName| match name {
        GeneralName::DNSName(name) => Some(GeneralSubtree::DnsName((*name).into())),
        GeneralName::IPAddress(bytes) => {
            let (start, mask) = bytes.split_at(bytes.len() / 2);
            let prefix = mask.iter().map(|byte| byte.count_ones() as u8).sum();
            Some(GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address(start)?, prefix)))
        }
        _ => None,
    };
    Ok(permitted.into_iter().flatten().filter_map(|it| subtree(&it.base)).collect())
}

/// Whether strangers can have names directly under a domain, as under `co.uk`.
fn is_public(domain: &str) -> bool {
    psl::domain_str(&format!("any.{}", domain.to_lowercase())).is_none_or(|own| own.len() > domain.len())
}

/// Adds what the hosts need, and takes out any public suffix. Returns whether that changed anything.
pub(crate) fn fit(scope: &mut Vec<GeneralSubtree>, hosts: &[String]) -> bool {
    let subnet = |text: &str| GeneralSubtree::IpAddress(text.parse().expect("it is a subnet"));
    let needed = |host: &str| match host.parse::<IpAddr>() {
        Ok(IpAddr::V4(it)) => (!it.is_private() && !it.is_loopback()).then(|| subnet(&format!("{it}/32"))),
        Ok(IpAddr::V6(it)) => {
            (!it.is_unique_local() && !it.is_loopback()).then(|| subnet(&format!("{it}/128")))
        }
        Err(_) => {
            let domain = host.split_once('.').map(|(_, domain)| domain).filter(|it| !is_public(it));
            Some(GeneralSubtree::DnsName(domain.unwrap_or(host).into()))
        }
    };
    let before = scope.clone();
    scope.retain(|it| !matches!(it, GeneralSubtree::DnsName(name) if name.contains('.') && is_public(name)));
    let hosts = hosts.iter().map(String::as_str).chain(["localhost"]);
    for subtree in PRIVATE.into_iter().map(subnet).chain(hosts.filter_map(needed)) {
        if !scope.contains(&subtree) {
            scope.push(subtree);
        }
    }
    scope.len() != before.len() || scope.iter().any(|it| !before.contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_public_suffix_is_covered_even_if_it_was_before() {
        for suffix in ["co.uk", "gouv.fr", "DuckDNS.org", "compute-1.amazonaws.com", "internal"] {
            let (public, hosts) = (GeneralSubtree::DnsName(suffix.into()), [format!("yard.{suffix}")]);
            let mut scope = Vec::from_iter(suffix.contains('.').then(|| public.clone()));
            assert!(fit(&mut scope, &hosts) && !fit(&mut scope, &hosts), "{suffix}");
            assert!(scope.contains(&GeneralSubtree::DnsName(hosts[0].clone())) && !scope.contains(&public));
        }
        let mut scope = Vec::new();
        fit(&mut scope, &["a.kw.no".into()]);
        assert!(scope.contains(&GeneralSubtree::DnsName("kw.no".into())));
    }
}
