//! `loft init`: the cluster file for real machines.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use loft_cluster::{ClusterFile, Node, Role, Tls};

/// Write the cluster file of a new cluster on real machines
#[derive(clap::Args)]
pub struct Args {
    /// The file to write. It must not exist
    #[arg(long, value_name = "FILE", default_value = "cluster.json")]
    cluster: PathBuf,
    /// The layout's name
    #[arg(long, value_name = "NAME", default_value = DEFAULT_LAYOUT, value_parser = parse_name)]
    layout: String,
    /// Send everything in the clear, secrets included. Otherwise a cluster beyond loopback gets certificates
    #[arg(long)]
    no_tls: bool,
    /// A relay, such as yard=10.0.1.9:7400. Give it once for each
    #[arg(long = "relay", value_name = "SITE=HOST:PORT", value_parser = parse_server)]
    relays: Vec<(String, String)>,
    /// One for each server, such as yard=10.0.1.1:7400. Three servers at each of three sites is usual
    #[arg(value_name = "SITE=HOST:PORT", required = true, value_parser = parse_server)]
    servers: Vec<(String, String)>,
}

pub const DEFAULT_LAYOUT: &str = "main";

pub fn run(args: Args) -> Result<ExitCode> {
    let path = args.cluster.display();
    ensure!(!args.cluster.exists(), "{path} exists already; a new one would have another secret");
    let mut cluster = new_cluster(args.layout, args.servers)?;
    args.relays
        .into_iter()
        .for_each(|(site, address)| add_node(&mut cluster.nodes, Role::Relay, site, address));
    loft_node::check_cluster(&cluster)?;
    if args.no_tls {
        cluster.tls = Some(Tls::Off);
    } else if !cluster.nodes.iter().all(|node| loft_link::is_loopback(&node.address)) {
        crate::certificates::switch_on(&mut cluster, &args.cluster)?;
    }
    cluster.write(&args.cluster)?;
    println!(
        "Wrote {path}. It holds the cluster's secret. Copy it to each node's machine, and start each node:\n"
    );
    for node in &cluster.nodes {
        let new = if node.role == Role::Server { " --new" } else { "" };
        println!("  {}{new}", start_command(&cluster, &args.cluster, node)?);
    }
    println!("\nLeave --new out of every later start. Give users their own files, from `loft user add`.");
    Ok(ExitCode::SUCCESS)
}

/// The command that starts a node on its machine.
pub fn start_command(cluster: &ClusterFile, path: &Path, node: &Node) -> Result<String> {
    let (name, port) = (&node.name, loft_sockets::listening::port_of(&node.address)?);
    let dir = if node.role == Role::Server {
        format!(" --dir {}", path.with_file_name(name).display())
    } else {
        String::new()
    };
    let listen = if cluster.tls.is_some() { format!(" --listen 0.0.0.0:{port}") } else { String::new() };
    Ok(format!("loft serve --cluster {} --name {name}{dir}{listen}", path.display()))
}

/// A cluster with a new id and secret, from each server's site and address.
pub fn new_cluster(layout: String, servers: Vec<(String, String)>) -> Result<ClusterFile> {
    let mut nodes: Vec<Node> = Vec::new();
    servers.into_iter().for_each(|(site, address)| add_node(&mut nodes, Role::Server, site, address));
    let random_hex = || format!("{:032x}", rand::random::<u128>());
    let mut cluster = ClusterFile {
        cluster: random_hex(),
        layout,
        secret: random_hex(),
        tls: None,
        url: String::new(),
        wan_ms: 0,
        shortcut: None,
        machines: Vec::new(),
        nodes,
        roster: None,
    };
    loft_node::check_cluster(&cluster)?;
    cluster.url = loft_node::editor_url(&cluster);
    Ok(cluster)
}

/// `yard-2` for a server, `yard-r2` for a relay.
pub fn node_name(site: &str, role: Role, number: usize) -> String {
    format!("{site}-{}{number}", if role == Role::Relay { "r" } else { "" })
}

/// Adds a node with its site's next name.
pub fn add_node(nodes: &mut Vec<Node>, role: Role, site: String, address: String) {
    let number = 1 + nodes.iter().filter(|node| node.site == site && node.role == role).count();
    let name = node_name(&site, role, number);
    nodes.push(Node { name, site, role, address, pid: None, dir: None, command: Vec::new() });
}

pub fn parse_name(name: &str) -> Result<String> {
    loft_node::check_name(name).map(|()| name.into())
}

pub fn parse_server(text: &str) -> Result<(String, String)> {
    let (site, address) = text.split_once('=').context("expected SITE=HOST:PORT")?;
    loft_sockets::listening::port_of(address)?;
    Ok((parse_name(site)?, address.into()))
}
