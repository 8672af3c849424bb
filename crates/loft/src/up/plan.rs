//! The nodes of a cluster on this machine: made on the first run, remembered for later ones.
//!
//! `nodes.json` is written after the data folders, and a cluster is created only where there is neither. So a
//! wiped data folder is never taken for a new one.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use loft_cluster::{ClusterFile, Machine, Node, Ports, Role, machine_of};
use loft_machine::create_first_folder;
use loft_roster::Roster;
use loft_sockets::in_use::once_released;
use loft_store::Folder;

use super::Args;
use crate::init::{DEFAULT_LAYOUT, add_node, new_cluster, node_name};

/// What the nodes read. `cluster.json` is for clients, and exists only once the nodes have served.
const NODES_FILE: &str = "nodes.json";
const CUTS_FILE: &str = "cuts.json";
const DEFAULT_SITES: u8 = 3;
const DEFAULT_SERVERS: u8 = 3;

/// Creates or reopens the cluster in `dir`. Every node comes back with its `dir` and `command`.
pub fn prepare(args: &Args, dir: &Path) -> Result<ClusterFile> {
    let nodes_file = dir.join(NODES_FILE);
    let is_new = !nodes_file.exists();
    ensure!(
        is_new || args.restore.is_none(),
        "{} holds a cluster already; restore into a new --dir, or leave --restore out to reopen this one",
        dir.display()
    );
    let restore = args.restore.as_deref().map(crate::backup::Start::read).transpose()?;
    let mut cluster = if is_new { lay_out(args, dir)? } else { reopen(args, dir)? };
    if let Some(machines) = args.machines {
        add_machines(&mut cluster, machines.into())?;
    }
    if let Some(racks) = args.racks {
        deal_into_racks(&mut cluster.machines, racks)?;
    }
    if let Some(relays) = args.relays {
        set_relays(&mut cluster, relays.into())?;
    }
    let has_lines = args.lines.record(&mut cluster, dir)?;
    let has_machines = !cluster.machines.is_empty();
    let has_port = |node: &&mut Node| !has_machines || node.role == Role::Relay;
    let nodes = cluster.nodes.iter_mut().filter(has_port).map(|node| (&node.name, &mut node.address));
    let mut listeners =
        Vec::from_iter(cluster.machines.iter_mut().map(|it| (&it.name, &mut it.address)).chain(nodes));
    if let Some(base @ 1..) = args.port {
        let ports = base..=u16::MAX;
        ensure!(ports.len() >= listeners.len(), "--port {base} leaves too few ports for the nodes");
        listeners.iter_mut().zip(ports).for_each(|((_, address), port)| **address = loopback(port));
    }
    for (name, address) in listeners {
        once_released(&address, || TcpListener::bind(&*address)).with_context(|| {
            format!("node {name} cannot listen on {address} (choose other ports with --port)")
        })?;
    }
    for node in &mut cluster.nodes {
        if let Some(machine) = cluster.machines.iter().find(|it| it.name == machine_of(&node.name)) {
            node.address = machine.address.clone();
        }
    }
    cluster.url = loft_node::editor_url(&cluster);
    if is_new {
        let create = |cluster: &ClusterFile, name: &str, folder: &Path| match &restore {
            Some(start) => start.restore.create_folder(cluster, name, folder),
            None => loft_node::create_folder(cluster, name, folder),
        };
        for Node { name, .. } in cluster.servers() {
            match has_machines {
                true => create_first_folder(&cluster, name, &dir.join(name), create)?,
                false => create(&cluster, name, &dir.join(name))?,
            }
        }
        restore.into_iter().for_each(|it| super::say(it.describe()));
    }
    cluster.write(&nodes_file)?;

    let text =
        |path: &Path| path.to_str().map(String::from).with_context(|| format!("{path:?} is not UTF-8"));
    let (program, nodes_file) = (text(&std::env::current_exe()?)?, text(&nodes_file)?);
    let mut options = Vec::new();
    options.extend(args.rest_after.map(|it| format!("--rest-after={}ms", it.as_millis())));
    if let Some(budget) = args.disk_budget_mb {
        options.extend(["--disk-budget-mb".into(), budget.to_string()]);
    }
    if args.allow_faults || has_lines {
        options.extend(["--cuts".into(), text(&dir.join(CUTS_FILE))?]);
    }
    for Machine { name, rack, dir: folder, command, .. } in &mut cluster.machines {
        let folder = text(folder.insert(dir.join(&*name)))?;
        let join = [&program, "machine", "join", "--cluster", &nodes_file, "--name", name, "--dir", &folder];
        *command = join.into_iter().map(String::from).chain(options.clone()).collect();
        command.extend(rack.iter().flat_map(|rack| ["--rack".into(), rack.clone()]));
    }
    for node in &mut cluster.nodes {
        if let Some(machine) = cluster.machines.iter().find(|it| it.name == machine_of(&node.name)) {
            (node.dir, node.command) = (machine.dir.clone(), machine.command.clone());
            continue;
        }
        let folder = text(node.dir.insert(dir.join(&node.name)))?;
        let serve = [&program, "serve", "--cluster", &nodes_file, "--name", &node.name];
        node.command = serve.map(String::from).into();
        match node.role {
            Role::Server => node.command.extend(["--dir".into(), folder].into_iter().chain(options.clone())),
            // It stays empty, and is there so that scripts can treat all nodes alike.
            Role::Relay => {
                std::fs::create_dir_all(&folder).with_context(|| format!("cannot create {folder}"))?
            }
        }
    }
    Ok(cluster)
}

/// The same, with the nodes of a newer roster.
pub fn follow(args: &Args, dir: &Path, roster: &Roster) -> Result<ClusterFile> {
    let nodes_file = dir.join(NODES_FILE);
    ClusterFile::read(&nodes_file)?.following(roster).write(&nodes_file)?;
    prepare(args, dir)
}

fn lay_out(args: &Args, dir: &Path) -> Result<ClusterFile> {
    ensure!(
        !dir.join(super::CLUSTER_FILE).exists(),
        "{} has a {} and no {NODES_FILE}, so it was not made by `loft up`; choose another --dir",
        dir.display(),
        super::CLUSTER_FILE
    );
    let servers = args
        .servers
        .map_or(u16::from(DEFAULT_SERVERS).min(args.machines.unwrap_or(u16::MAX)), u16::from)
        .into();
    let sites = ('a'..='z').take(args.sites.unwrap_or(DEFAULT_SITES).into());
    let sites: Vec<String> = sites.flat_map(|site| vec![site.to_string(); servers]).collect();
    let addresses = free_ports(sites.len())?.map(loopback);
    new_cluster(DEFAULT_LAYOUT.into(), sites.into_iter().zip(addresses).collect())
}

fn reopen(args: &Args, dir: &Path) -> Result<ClusterFile> {
    let mut cluster = ClusterFile::read(&dir.join(NODES_FILE))?;
    if let Ok(changed) = ClusterFile::read(&dir.join(super::CLUSTER_FILE)) {
        cluster = cluster.following(&changed.roster());
    }
    let relays = cluster.nodes.len() - cluster.servers().count();
    let sites = cluster.sites().len();
    let servers = cluster.servers().count() / sites;
    let agrees = |asked: Option<u8>, found| asked.is_none_or(|asked| usize::from(asked) == found);
    ensure!(
        cluster.version() == 0 || args.relays.is_none(),
        "`loft cluster` has changed the nodes of {}, which has {relays} relays; only it can change them again",
        dir.display()
    );
    ensure!(
        agrees(args.sites, sites) && agrees(args.servers, servers),
        "{} was made with --sites {sites} --servers {servers}, and cannot be resized here; see `loft cluster`",
        dir.display()
    );
    for node in cluster.servers() {
        let folder = dir.join(machine_of(&node.name));
        once_released(folder.display(), || Folder::lock(&folder))
            .with_context(|| format!("cannot lock the data folder {}", folder.display()))?;
    }
    Ok(cluster)
}

/// Gives each site this many machines. The first layout's servers are on the first of them, with the same ports and folders.
fn add_machines(cluster: &mut ClusterFile, count: usize) -> Result<()> {
    let mut machines = cluster.known_machines();
    for site in cluster.sites() {
        let found = machines.iter().filter(|machine| machine.site == site).count();
        ensure!(found <= count, "site {site} has {found} machines, so --machines {count} is too few");
        let names = (1..).map(|number| node_name(site, Role::Server, number));
        let names = names.filter(|name| machines.iter().all(|machine| machine.name != *name));
        for name in Vec::from_iter(names.take(count - found)) {
            let address = loop {
                let address = loopback(free_ports(1)?.start);
                if machines
                    .iter()
                    .map(|it| &it.address)
                    .chain(cluster.nodes.iter().map(|it| &it.address))
                    .all(|it| *it != address)
                {
                    break address;
                }
            };
            machines.push(Machine::new(name, site.into(), address));
        }
    }
    machines.sort_by(|one, other| one.site.cmp(&other.site));
    cluster.machines = machines;
    Ok(())
}

/// In turn, so that the first layout's servers are in different ones.
fn deal_into_racks(machines: &mut [Machine], racks: u16) -> Result<()> {
    for site in machines.chunk_by_mut(|one, other| one.site == other.site) {
        ensure!(site.len() >= racks.into(), "--racks {racks} needs at least as many --machines");
        for (machine, number) in site.iter_mut().zip((1..=racks).cycle()) {
            machine.rack = Some(format!("r{number}"));
        }
    }
    Ok(())
}

/// Gives each site this many relays. Those that stay keep their ports.
fn set_relays(cluster: &mut ClusterFile, count: usize) -> Result<()> {
    let sites: Vec<String> = cluster.sites().into_iter().map(String::from).collect();
    let mut earlier = cluster.nodes.split_off(cluster.servers().count());
    let is_used = |nodes: &[Node], address: &String| nodes.iter().any(|node| node.address == *address);
    for site in sites.iter().flat_map(|site| std::iter::repeat_n(site, count)) {
        let address = match earlier.iter().position(|node| node.site == *site) {
            Some(index) => earlier.remove(index).address,
            None => loop {
                let address = loopback(free_ports(1)?.start);
                if cluster.machines.iter().all(|it| it.address != address)
                    && !is_used(&cluster.nodes, &address)
                    && !is_used(&earlier, &address)
                {
                    break address;
                }
            },
        };
        add_node(&mut cluster.nodes, Role::Relay, site.clone(), address);
    }
    Ok(())
}

fn loopback(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}

fn free_ports(count: usize) -> Result<Range<u16>> {
    Ok(Ports::claim(count as u16, rand::random())
        .context("cannot choose ports; give some with --port")?
        .keep())
}
