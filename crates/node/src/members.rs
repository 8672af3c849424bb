//! What a cluster file means to a server. The names and sites of the servers that the cluster began with are part
//! of its identity, on disk and between peers. All else may change.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use loft_cluster::ClusterFile;
use loft_sockets::listening::port_of;
use loft_store::{Folder, Identity, Store};

const MAX_NAME_BYTES: usize = 64;
const MIN_SECRET_BYTES: usize = 16;

/// Checks that a layout's, site's or node's name can be part of a URL or a file's name as it is.
pub fn check_name(name: &str) -> Result<()> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_".contains(letter);
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && name.chars().all(is_plain) && !name.starts_with('-'),
        "the name {name:?} must be 1 to {MAX_NAME_BYTES} letters, digits, - and _, and not start with -"
    );
    Ok(())
}

/// Checks that servers can run the cluster that a file describes.
pub fn check_cluster(cluster: &ClusterFile) -> Result<()> {
    check_name(&cluster.layout)?;
    ensure!(cluster.secret.len() >= MIN_SECRET_BYTES, "the secret is under {MIN_SECRET_BYTES} characters");
    ensure!(
        loft_wire::Claims::read(&cluster.secret).is_none(),
        "it is a user's file, with a token in place of the cluster's secret"
    );
    for node in &cluster.nodes {
        node.name.splitn(3, '.').try_for_each(check_name)?;
        check_name(&node.site)?;
        port_of(&node.address)?;
        let has_server = cluster.servers().any(|server| server.site == node.site);
        ensure!(has_server, "site {} has the relay {}, and no server", node.site, node.name);
    }
    let roster = cluster.roster();
    roster.check()?;
    let mut listed: Vec<_> =
        roster.present().map(|seat| roster.node(seat)).map(|it| (it.name, it.site)).collect();
    let mut servers: Vec<_> = cluster.servers().map(|it| (it.name.clone(), it.site.clone())).collect();
    [&mut listed, &mut servers].into_iter().for_each(|servers| servers.sort());
    ensure!(
        listed == servers,
        "its servers are not those of its roster: change them only with `loft cluster`"
    );
    Ok(())
}

/// The layout's page at the first node. The secret is in the fragment, which browsers do not send.
pub fn editor_url(cluster: &ClusterFile) -> String {
    format!("{}#secret={}", cluster.page_at(&cluster.nodes[0].address), cluster.secret)
}

/// Whether to believe `--new`. It is wrong for an empty folder if another server has edits, since this one may have saved those.
pub async fn is_really_new(cluster: &ClusterFile, dir: &Path) -> Result<bool> {
    let answers = loft_status::StatusClient::new(cluster)?.all().await;
    let has_edits = answers.iter().flatten().flat_map(|it| &it.server).any(|it| it.latest_us > 0);
    let is_lost = has_edits && cluster.version() == 0 && !Store::is_in(dir) && !crate::has_servers(dir);
    if is_lost {
        tracing::warn!(
            "the cluster has edits already, so --new is ignored, and the server catches up from its peers"
        );
    }
    Ok(!is_lost)
}

/// Makes the data folder of one server of a new cluster.
pub fn create_folder(cluster: &ClusterFile, name: &str, dir: &Path) -> Result<()> {
    ensure!(
        cluster.version() == 0,
        "the cluster exists already: a server that is added to it starts without --new, on an empty folder"
    );
    let create = || anyhow::Ok(Store::create(Folder::lock(dir)?, &identity(cluster, name))?);
    create().map(drop).with_context(|| format!("cannot start a new cluster in {}", dir.display()))
}

pub(crate) fn index_of(cluster: &ClusterFile, name: &str) -> Result<usize> {
    cluster.nodes.iter().position(|node| node.name == name).with_context(|| {
        let names: Vec<&str> = cluster.nodes.iter().map(|node| node.name.as_str()).collect();
        format!("there is no node {name:?}; the nodes are {}", names.join(", "))
    })
}

/// What a server's data folder must say that it is for.
pub fn identity(cluster: &ClusterFile, name: &str) -> Identity {
    Identity { cluster: cluster_id(cluster), layout: cluster.layout.clone(), server: name.into() }
}

pub(crate) fn cluster_id(cluster: &ClusterFile) -> String {
    let roster = cluster.roster();
    let founders = (0..roster.founders).map(|seat| roster.node(seat));
    let members: String = founders.map(|node| format!("{}@{} ", node.name, node.site)).collect();
    format!("{} with node list {}", cluster.cluster, &blake3::hash(members.as_bytes()).to_hex()[..8])
}
