//! The rule by which a server rejoins the arbiter's log, whatever its disk has forgotten, and those by which
//! followers wait for an entry's batches and count a majority themselves.
//!
//! Writes are durable at once, which is what withholding messages until an fsync amounts to. A request and its
//! reply take one step, unless the reply is lost, or either is held back to arrive any number of times later.

mod server;
mod symmetry;

use stateright::{Model, Property};

use server::{Body, INCARNATION_STEP, Log, Message, Phase, Role, Server};

const MAX_SERVERS: usize = 5;
const MAX_TERMS: usize = 4;

/// A part of the rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A server votes with whatever its disk holds.
    NoConfirmation,
    /// Messages carry no incarnations.
    NoIncarnations,
    /// A candidate that learns of a newer incarnation keeps its votes.
    CandidateGoesOn,
    /// A leader that learns of a newer incarnation keeps the older one's acknowledgement.
    LeaderKeepsProgress,
    /// A round of reports goes on when a newer incarnation is learnt of.
    RoundGoesOn,
    /// A server may vote in the highest term that it heard.
    NoAbstention,
    /// A server may vote for a log behind the best that it heard.
    NoFloor,
    /// A follower takes an entry without its batches.
    NoLobby,
    /// A server says that it holds an entry of an earlier term, and counts those.
    OldEntriesCount,
    /// A follower that learns of a newer incarnation keeps what the older one told it.
    CounterKeepsWord,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Rejoin {
    /// The site of each of up to five servers.
    pub sites: &'static [usize],
    /// This many servers, from the first, may campaign.
    pub candidates: usize,
    /// This many, from the last, are told what others hold. With none, entries have no batches either.
    pub counters: usize,
    /// Up to four.
    pub terms: u8,
    /// Restarts in all, of any servers on any disks.
    pub restarts: u8,
    /// What a restart may find.
    pub disks: &'static [Disk],
    /// What may become of a request, besides being lost. One message at a time can be held back.
    pub passages: &'static [Passage],
    /// Renumbers the servers after every step: far fewer states, but traces that are hard to read.
    pub symmetry: bool,
    /// None checks the rule itself.
    pub mutant: Option<Mutant>,
}

/// What a server finds when it restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// All that it wrote.
    Intact,
    /// A backup from before its last entry.
    Older,
    /// A backup from when the cluster was created.
    Oldest,
    /// Nothing, and it knows.
    Empty,
}

/// What becomes of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// It and its reply arrive.
    Answered,
    /// Only it arrives.
    ReplyLost,
    /// It arrives, and its reply is held back.
    ReplyHeld,
    /// It is held back.
    Held,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A server stands in the next term.
    Campaign(usize),
    /// The first server asks, canvasses or appends to the second, as its role has it.
    Request(usize, usize, Passage),
    /// The first server tells the second what it holds.
    Tell(usize, usize, Passage),
    /// A server gets the batches of this term's entry, from any that has them.
    Fetch(usize, u8),
    /// The held message arrives, and so does its reply if `true`.
    Release(bool),
    /// A server restarts.
    Restart(usize, Disk),
    /// A server that is below its floor asks again.
    Repeat(usize),
}

/// All servers, the held message, and what has happened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    servers: [Server; MAX_SERVERS],
    held: Option<Message>,
    restarts: u8,
    /// The log of each term's leader.
    elected: [Option<Log>; MAX_TERMS + 1],
    has_two_leaders: bool,
    /// The terms for whose entry some server counted a majority.
    committed: Log,
    /// Whether a follower did so before the leader.
    is_counted_first: bool,
    /// For each site, the entries whose batches it has ever had.
    batches_at: [Log; MAX_SERVERS],
}

impl Rejoin {
    fn is_counter(&self, server: usize) -> bool {
        server + self.counters >= self.sites.len()
    }

    fn give_batches(&self, state: &mut State, me: usize, term: u8) {
        state.servers[me].batches |= 1 << term;
        state.batches_at[self.sites[me]] |= 1 << term;
    }

    fn may_lose_state(&self, state: &State, server: usize) -> bool {
        let all = || 0..self.sites.len();
        let is_lost = |&other: &usize| other == server || state.servers[other].has_lost_state;
        let is_minority = |&site: &usize| {
            let members = || all().filter(|&other| self.sites[other] == site);
            2 * members().filter(is_lost).count() < members().count()
        };
        self.sites.iter().all(is_minority) || all().filter(is_lost).count() == 1
    }

    fn restart(&self, state: &mut State, me: usize, disk: Disk) {
        let old = state.servers[me];
        let mut new = match disk {
            Disk::Intact => old,
            Disk::Older => {
                let log = old.log & !(1 << old.log.ilog2());
                Server { log, batches: old.batches & log, has_lost_state: true, ..old }
            }
            _ => Server { is_empty: disk == Disk::Empty, has_lost_state: true, ..Server::default() },
        };
        state.restarts += 1;
        // The worst luck: of two starts that found the same count, the forgotten one drew the higher number.
        let count = new.incarnations[me] / INCARNATION_STEP + 1;
        new.incarnations[me] = count * INCARNATION_STEP + (INCARNATION_STEP - state.restarts);
        (new.role, new.phase, new.told) = (Role::Follower, Phase::Asking, [0; _]);
        new.begin_round();
        new.advance_phase(self, me);
        state.servers[me] = new;
    }

    /// Delivers a message, notes any election or commit that it completes, and returns the reply.
    fn deliver(&self, state: &mut State, message: Message, is_this_round: bool) -> Option<Message> {
        let (me, majority) = (message.to, self.sites.len() as u32 / 2 + 1);
        let server = &mut state.servers[me];
        let reply = server.handle(self, message, is_this_round);
        match server.role {
            Role::Candidate(votes) if votes.count_ones() >= majority => {
                (server.role, server.log) = (Role::Leader(1 << me), server.log | 1 << server.term);
                state.has_two_leaders |= state.elected[server.term as usize].replace(server.log).is_some();
                if server.term == self.terms {
                    // No later leader could lack its entry, so it need not append it anywhere.
                    (server.role, server.log) = (Role::Follower, server.log & !(1 << server.term));
                } else if self.counters > 0 {
                    let term = server.term;
                    self.give_batches(state, me, term);
                }
            }
            Role::Leader(holders) if holders.count_ones() >= majority => {
                // Counting from nothing again merges states that differ only in who made the majority.
                server.role = Role::Leader(1 << me);
                state.committed |= 1 << server.term;
            }
            _ => {}
        }
        let server = &state.servers[me];
        if let Some(term) = server.counted(self).filter(|term| state.committed >> term & 1 == 0) {
            state.committed |= 1 << term;
            state.is_counted_first = true;
        }
        reply.map(|body| Message { from: me, to: message.from, incarnations: server.incarnations, body })
    }

    fn send(&self, state: &mut State, from: usize, to: usize, body: Body, passage: Passage) -> Option<()> {
        let request = Message { from, to, incarnations: state.servers[from].incarnations, body };
        let last = if passage == Passage::Held { Some(request) } else { self.deliver(state, request, true) };
        match passage {
            Passage::Answered => _ = self.deliver(state, last?, true),
            Passage::ReplyLost => {}
            Passage::ReplyHeld | Passage::Held => {
                state.held = Some(last?);
                state.servers.iter_mut().for_each(|server| server.round_is_held = false);
                state.servers[from].round_is_held = request.body == Body::Ask;
            }
        }
        Some(())
    }
}

impl Model for Rejoin {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (me, server) in state.servers[..self.sites.len()].iter().enumerate() {
            if me < self.candidates && server.phase == Phase::Voting && server.term < self.terms {
                actions.push(Action::Campaign(me));
            }
            for peer in (0..self.sites.len()).filter(|&peer| peer != me && server.request(peer).is_some()) {
                actions.extend(self.passages.iter().map(|&passage| Action::Request(me, peer, passage)));
            }
            for peer in (0..self.sites.len()).filter(|&peer| peer != me && self.is_counter(peer)) {
                let passages = self
                    .passages
                    .iter()
                    .chain([&Passage::ReplyLost])
                    .filter(|_| server.holds(self).is_some());
                actions.extend(passages.map(|&passage| Action::Tell(me, peer, passage)));
            }
            let on_offer = state.servers.iter().fold(0, |all, other| all | other.batches) & !server.batches;
            actions.extend(
                (1..self.terms).filter(|term| on_offer >> term & 1 == 1).map(|term| Action::Fetch(me, term)),
            );
            if matches!(server.phase, Phase::Behind(_)) && server.round.is_none() {
                actions.push(Action::Repeat(me));
            }
            if state.restarts < self.restarts {
                let is_possible = |disk: &&Disk| match disk {
                    Disk::Intact => true,
                    Disk::Older if server.log == 0 => false,
                    _ => self.may_lose_state(state, me),
                };
                actions.extend(self.disks.iter().filter(is_possible).map(|&disk| Action::Restart(me, disk)));
            }
        }
        if state.held.is_some() {
            actions.extend([Action::Release(true), Action::Release(false)]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(me) => {
                let server = &mut state.servers[me];
                (server.term, server.has_voted, server.role) =
                    (server.term + 1, true, Role::Candidate(1 << me));
            }
            Action::Request(from, to, passage) => {
                let body = state.servers[from].request(to)?;
                self.send(&mut state, from, to, body, passage)?;
            }
            Action::Tell(from, to, passage) => {
                let body = Body::Holds { term: state.servers[from].holds(self)? };
                self.send(&mut state, from, to, body, passage)?;
            }
            Action::Fetch(me, term) => self.give_batches(&mut state, me, term),
            Action::Release(is_answered) => {
                let held = state.held?;
                let is_this_round = state.servers.iter().any(|server| server.round_is_held);
                let reply = self.deliver(&mut state, held, is_this_round);
                if is_answered {
                    self.deliver(&mut state, reply?, is_this_round);
                }
            }
            Action::Restart(me, disk) => self.restart(&mut state, me, disk),
            Action::Repeat(me) => state.servers[me].begin_round(),
        }
        Some(if self.symmetry { self.representative(state) } else { state })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one leader a term", |_, state: &State| !state.has_two_leaders),
            Property::always("a leader has every committed entry", |_, state: &State| {
                state.elected.iter().enumerate().all(|(term, log)| {
                    let earlier = state.committed & ((1 << term) - 1);
                    log.is_none_or(|log| log & earlier == earlier)
                })
            }),
            Property::always("a leader has its entries' batches", |model: &Self, state: &State| {
                let mut leaders =
                    state.servers.iter().filter(|server| matches!(server.role, Role::Leader(_)));
                model.counters == 0 || leaders.all(|leader| leader.log & !leader.batches == 0)
            }),
            Property::always(
                "two sites have had a committed entry's batches",
                |model: &Self, state: &State| {
                    let servers_at = |site: &usize| model.sites.iter().filter(|&other| other == site).count();
                    let is_lopsided = model.sites.iter().any(|site| 2 * servers_at(site) > model.sites.len());
                    let holders =
                        |term: u8| state.batches_at.iter().filter(|&had| had >> term & 1 == 1).count();
                    let mut committed = (1..model.terms).filter(|term| state.committed >> term & 1 == 1);
                    model.counters == 0 || is_lopsided || committed.all(|term| holders(term) > 1)
                },
            ),
            Property::sometimes(
                "all rejoin, all terms elect, and all but the last commit",
                |model: &Self, state: &State| {
                    state.restarts == model.restarts
                        && state.is_counted_first == (model.counters > 0)
                        && state.committed.count_ones() == u32::from(model.terms) - 1
                        && state.elected[model.terms as usize].is_some()
                        && state.servers.iter().all(|server| server.phase == Phase::Voting)
                },
            ),
        ]
    }
}
