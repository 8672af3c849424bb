//! One server of the rejoin model: Raft cut down to one entry a term, under the rules of
//! [`loft_consensus::rejoin`]. The decision that a round has heard enough is the product's own function.

use loft_consensus::rejoin::{Standing, enough};

use super::{MAX_SERVERS, Mutant, Rejoin};

/// Bit `t` stands for the entry of term `t`. As numbers, logs then order as Raft orders them.
pub type Log = u8;
/// One bit a server.
pub type Servers = u8;
/// The low bits of an incarnation are its random part.
pub const INCARNATION_STEP: u8 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate(Servers),
    Leader(Servers),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    Asking,
    Behind(Log),
    #[default]
    Voting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Round {
    pub heard: [Option<Standing>; MAX_SERVERS],
    pub term: u8,
    pub floor: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Server {
    pub term: u8,
    pub has_voted: bool,
    pub log: Log,
    /// The entries whose batches it has.
    pub batches: Log,
    /// The term of the entry that each peer has said that it holds, or 0.
    pub told: [u8; MAX_SERVERS],
    pub incarnations: [u8; MAX_SERVERS],
    pub is_empty: bool,
    pub role: Role,
    pub phase: Phase,
    pub round: Option<Round>,
    /// Stands for the round's nonce: whether a held message may belong to the present round.
    pub round_is_held: bool,
    /// Known only to the model, which keeps such servers to a minority.
    pub has_lost_state: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Body {
    Outdated,
    Ask,
    Answer { standing: Standing, term: u8, log: Log },
    Canvass { term: u8, log: Log },
    Vote { term: u8 },
    Append { term: u8, log: Log },
    Appended { term: u8 },
    Holds { term: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Message {
    pub from: usize,
    pub to: usize,
    pub incarnations: [u8; MAX_SERVERS],
    pub body: Body,
}

impl Server {
    /// What this server would now send to `peer`, if anything.
    pub fn request(&self, peer: usize) -> Option<Body> {
        let (term, log) = (self.term, self.log);
        match (self.role, self.round) {
            (Role::Candidate(done), _) if done & 1 << peer == 0 => Some(Body::Canvass { term, log }),
            (Role::Leader(done), _) if done & 1 << peer == 0 => Some(Body::Append { term, log }),
            (_, Some(round)) if round.heard[peer] != Some(Standing::Confirmed) => Some(Body::Ask),
            _ => None,
        }
    }

    /// The term of the entry that it would tell others that it holds.
    pub fn holds(&self, model: &Rejoin) -> Option<u8> {
        let last = self.log.checked_ilog2()? as u8;
        let is_of_this_term = last == self.term || model.mutant == Some(Mutant::OldEntriesCount);
        (is_of_this_term && self.phase != Phase::Asking).then_some(last)
    }

    /// The term of the entry that it finds to be committed, from what peers have told it.
    pub fn counted(&self, model: &Rejoin) -> Option<u8> {
        let term = self.holds(model)?;
        let holders = 1 + self.told.iter().filter(|&&told| told == term).count();
        (holders > model.sites.len() / 2).then_some(term)
    }

    /// Takes a message and returns the reply. `is_this_round` says whether an answer's nonce matches.
    pub fn handle(&mut self, model: &Rejoin, message: Message, is_this_round: bool) -> Option<Body> {
        let Message { from, to: me, incarnations, body } = message;
        let mut is_this_round = is_this_round;
        if model.mutant != Some(Mutant::NoIncarnations) {
            is_this_round &= !self.learn(model, me, incarnations);
            if [from, me].iter().any(|&server| incarnations[server] != self.incarnations[server]) {
                return (body != Body::Outdated).then_some(Body::Outdated);
            }
        }
        let reply = match body {
            Body::Outdated => None,
            Body::Ask => Some(Body::Answer { standing: self.standing(), term: self.term, log: self.log }),
            Body::Answer { standing, term, log } => {
                if let Some(round) = self.round.as_mut().filter(|_| is_this_round) {
                    round.heard[from] = Some(standing);
                    (round.term, round.floor) = (round.term.max(term), round.floor.max(log));
                }
                None
            }
            _ if self.phase == Phase::Asking => None,
            Body::Holds { term } => {
                self.told[from] = self.told[from].max(term);
                None
            }
            Body::Append { term, log } if model.counters > 0 && model.mutant != Some(Mutant::NoLobby) => {
                let ready = (1 << (log & !self.batches).trailing_zeros()) - 1_u16;
                self.step_raft(from, Body::Append { term, log: log & ready as Log })
            }
            _ => self.step_raft(from, body),
        };
        self.advance_phase(model, me);
        reply
    }

    pub fn begin_round(&mut self) {
        (self.round, self.round_is_held) = (Some(Round::default()), false);
    }

    fn standing(&self) -> Standing {
        match self.phase {
            Phase::Voting => Standing::Confirmed,
            _ if self.is_empty => Standing::Suspect,
            _ => Standing::Unconfirmed,
        }
    }

    /// Returns whether the round began again.
    fn learn(&mut self, model: &Rejoin, me: usize, theirs: [u8; MAX_SERVERS]) -> bool {
        let mut begins_round = false;
        for (server, incarnation) in theirs.into_iter().enumerate() {
            if incarnation <= self.incarnations[server] {
                continue;
            }
            if model.mutant != Some(Mutant::CounterKeepsWord) {
                self.told[server] = 0;
            }
            if server == me {
                let count = incarnation / INCARNATION_STEP + 1;
                self.incarnations[me] = count * INCARNATION_STEP + self.incarnations[me] % INCARNATION_STEP;
                (self.role, self.phase, begins_round) = (Role::Follower, Phase::Asking, true);
                continue;
            }
            self.incarnations[server] = incarnation;
            begins_round |= self.round.is_some() && model.mutant != Some(Mutant::RoundGoesOn);
            self.role = match (self.role, model.mutant) {
                (Role::Candidate(_), Some(Mutant::CandidateGoesOn)) => self.role,
                (Role::Leader(_), Some(Mutant::LeaderKeepsProgress)) => self.role,
                (Role::Leader(acknowledged), _) => Role::Leader(acknowledged & !(1 << server)),
                _ => Role::Follower,
            };
        }
        if begins_round {
            self.begin_round();
        }
        begins_round
    }

    /// Returns whether `term` is the current one.
    fn enter(&mut self, term: u8) -> bool {
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
        term == self.term
    }

    fn step_raft(&mut self, from: usize, body: Body) -> Option<Body> {
        match (body, self.role) {
            (Body::Canvass { log, .. }, _) if matches!(self.phase, Phase::Behind(floor) if log < floor) => {}
            (Body::Canvass { term, log }, _) if self.enter(term) && !self.has_voted && log >= self.log => {
                self.has_voted = true;
                return Some(Body::Vote { term });
            }
            (Body::Append { term, log }, _) if self.enter(term) => {
                // Entries that it has already leave those after them alone.
                let has_them = self.log & Log::MAX.unbounded_shr(log.leading_zeros()) == log;
                (self.log, self.role) = (if has_them { self.log } else { log }, Role::Follower);
                return (log >> term == 1).then_some(Body::Appended { term });
            }
            (Body::Vote { term }, Role::Candidate(votes)) if term == self.term => {
                self.role = Role::Candidate(votes | 1 << from);
            }
            (Body::Appended { term }, Role::Leader(acknowledged)) if term == self.term => {
                self.role = Role::Leader(acknowledged | 1 << from);
            }
            _ => {}
        }
        None
    }

    pub fn advance_phase(&mut self, model: &Rejoin, me: usize) {
        if model.mutant == Some(Mutant::NoConfirmation) {
            (self.phase, self.round) = (Phase::Behind(0), None);
        }
        if let Some(mut round) = self.round {
            round.heard[me] = Some(self.standing());
            if enough(model.sites, me, &round.heard[..model.sites.len()], false) {
                if model.mutant != Some(Mutant::NoAbstention) {
                    self.enter(round.term);
                    self.has_voted = true;
                }
                let floor = if model.mutant == Some(Mutant::NoFloor) { 0 } else { round.floor };
                (self.phase, self.round, self.round_is_held) = (Phase::Behind(floor), None, false);
            }
        }
        if matches!(self.phase, Phase::Behind(floor) if self.log >= floor) {
            (self.phase, self.round, self.round_is_held) = (Phase::Voting, None, false);
            (self.is_empty, self.has_lost_state) = (false, false);
        }
    }
}
