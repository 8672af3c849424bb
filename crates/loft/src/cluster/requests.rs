//! From what an administrator types to a request, with names for the new nodes.

use anyhow::{Context, Result, bail, ensure};
use loft_cluster::Role;
use loft_roster::{Node, Request, Roster};

use super::Session;
use crate::init::{node_name, parse_server};

#[derive(clap::Subcommand)]
pub enum Wish {
    /// Add servers to sites that exist. Add two to go from 3 to 5
    AddServer {
        /// Each new server's site and address
        #[arg(value_name = "SITE=HOST:PORT", required = true, value_parser = parse_server)]
        servers: Vec<(String, String)>,
    },
    /// Add a site with its servers
    AddSite {
        /// The site's name with each of its servers' addresses
        #[arg(value_name = "SITE=HOST:PORT", required = true, value_parser = parse_server)]
        servers: Vec<(String, String)>,
    },
    /// Put new servers in the place of old ones, which may be dead
    Replace {
        /// The old server's name, and the new one's address
        #[arg(value_name = "NAME=HOST:PORT", required = true, value_parser = parse_server)]
        servers: Vec<(String, String)>,
    },
    /// Take servers out for good. Their site must keep 3
    Retire {
        /// The servers
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
    /// Add relays
    AddRelay {
        /// Each new relay's site and address
        #[arg(value_name = "SITE=HOST:PORT", required = true, value_parser = parse_server)]
        relays: Vec<(String, String)>,
    },
    /// Remove relays. Their copies move, and they stop
    RemoveRelay {
        /// The relays
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
}

impl Wish {
    pub fn into_request(self, session: &Session) -> Result<Request> {
        let roster = &session.roster;
        let mut request = Request::default();
        if roster.version == 0 {
            // Until the first change, a relay needs to be only in its own file and its clients'.
            let relays = session.file.roster().relays.into_iter();
            request
                .add_relays
                .extend(relays.filter(|relay| roster.relays.iter().all(|it| it.name != relay.name)));
        }
        let has_site = |site: &str| roster.serving_sites().any(|known| roster.sites[known] == site);
        match self {
            Wish::AddServer { servers } => {
                for (site, address) in servers {
                    ensure!(has_site(&site), "there is no site {site}; `loft cluster add-site` adds one");
                    add(&mut request, roster, Role::Server, site, address);
                }
            }
            Wish::AddSite { servers } => {
                for (site, address) in servers {
                    ensure!(!has_site(&site), "site {site} exists; `loft cluster add-server` adds to it");
                    add(&mut request, roster, Role::Server, site, address);
                }
            }
            Wish::Replace { servers } => {
                for (name, address) in servers {
                    add(
                        &mut request,
                        roster,
                        Role::Server,
                        roster.node(seat_of(roster, &name)?).site,
                        address,
                    );
                    ensure!(!request.remove.contains(&name), "{name} is named twice");
                    request.remove.push(name);
                }
            }
            Wish::Retire { names } => {
                names.iter().try_for_each(|name| seat_of(roster, name).map(drop))?;
                request.remove = names;
            }
            Wish::AddRelay { relays } => {
                relays.into_iter().for_each(|(site, at)| add(&mut request, roster, Role::Relay, site, at));
            }
            Wish::RemoveRelay { names } => {
                if let Some(name) = names.iter().find(|name| roster.index_of(name).is_some()) {
                    bail!("{name} is a server; `loft cluster retire` takes one out");
                }
                let is_unknown = |name: &String| request.add_relays.iter().any(|relay| relay.name == *name);
                request.remove = names.iter().filter(|name| !is_unknown(name)).cloned().collect();
                request.add_relays.retain(|relay| !names.contains(&relay.name));
            }
        }
        Ok(request)
    }
}

fn seat_of(roster: &Roster, name: &str) -> Result<usize> {
    roster.index_of(name).with_context(|| {
        let names: Vec<&str> = roster.present().map(|server| roster.seats[server].name.as_str()).collect();
        format!("there is no server {name:?}; the servers are {}", names.join(", "))
    })
}

/// Adds a node under the first name that is free.
fn add(request: &mut Request, roster: &Roster, role: Role, site: String, address: String) {
    let others = || roster.relays.iter().chain(&request.add_servers).chain(&request.add_relays);
    let is_free = |name: &String| roster.index_of(name).is_none() && others().all(|node| node.name != *name);
    let first = if role == Role::Relay { roster.first_relay_number() } else { 1 };
    let name =
        (first..).map(|number| node_name(&site, role, number)).find(is_free).expect("names do not run out");
    let added = if role == Role::Server { &mut request.add_servers } else { &mut request.add_relays };
    added.push(Node { name, site, address });
}
