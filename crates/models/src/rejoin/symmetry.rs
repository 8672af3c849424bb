//! Merges states that differ only in how interchangeable servers are numbered. Any renumbering within a site
//! that keeps the candidates first is sound; sorting by what each server has done makes most such states equal.

use std::array::from_fn;

use super::server::{Message, Role, Round, Server, Servers};
use super::{MAX_SERVERS, Rejoin, State};

impl Rejoin {
    pub(super) fn representative(&self, state: State) -> State {
        let key = |&me: &usize| {
            let Server { term, has_voted, log, phase, incarnations, role, .. } = state.servers[me];
            let seen_as = state.servers.iter().map(|other| {
                let (Role::Candidate(counted) | Role::Leader(counted)) = other.role else {
                    return 4 * u8::from(other.round.is_some_and(|round| round.heard[me].is_some()));
                };
                (counted >> me & 1) * (16 * other.term)
            });
            let known: u8 = incarnations.iter().map(|incarnation| incarnation.count_ones() as u8).sum();
            let held = state.held.map(|held| (held.from == me, held.to == me));
            let own = (incarnations[me], term, has_voted, log, phase, role == Role::Follower);
            (
                own,
                state.servers[me].batches,
                state.servers.map(|other| other.told[me]),
                known,
                seen_as.map(u32::from).sum::<u32>(),
                held,
            )
        };
        let class =
            |server: usize| (self.sites.get(server), server < self.candidates, self.is_counter(server));
        let mut old: [usize; MAX_SERVERS] = from_fn(|server| server);
        old.chunk_by_mut(|&a, &b| class(a) == class(b)).for_each(|alike| alike.sort_by_key(key));

        let new = |server: usize| old.iter().position(|&other| other == server).unwrap_or(server);
        let set =
            |servers: Servers| (0..MAX_SERVERS).map(|server| (servers >> old[server] & 1) << server).sum();
        let renumber = |server: Server| Server {
            incarnations: old.map(|other| server.incarnations[other]),
            told: old.map(|other| server.told[other]),
            round: server.round.map(|round| Round { heard: old.map(|other| round.heard[other]), ..round }),
            role: match server.role {
                Role::Follower => Role::Follower,
                Role::Candidate(votes) => Role::Candidate(set(votes)),
                Role::Leader(holders) => Role::Leader(set(holders)),
            },
            ..server
        };
        let held = state.held.map(|held| Message {
            from: new(held.from),
            to: new(held.to),
            incarnations: old.map(|other| held.incarnations[other]),
            ..held
        });
        State { servers: old.map(|server| renumber(state.servers[server])), held, ..state }
    }
}
