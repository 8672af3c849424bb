//! One server's knowledge of who is here, and of what each of its connections has been told.
//!
//! - A person belongs to the server that they are connected to. A hub passes on only its own people to other
//!   servers, so nothing circulates, and a server's people vanish with it.
//! - A relay has a hub too. Its server counts the relay's people as its own, and tells it of everybody else.
//! - A room that has applied all of a connection's news equals what that connection should see.

use std::collections::BTreeMap;

use crate::sight::poses_in_sight;
use crate::{Card, MAX_LOCAL_PEOPLE, MAX_PEOPLE, News, Person, PersonId, Pose, Report, Room};

/// A connection that a hub has admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection(u64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Person(PersonId),
    Server(usize),
    Relay(Connection),
}

/// A connection, and what it has been told.
struct Watcher {
    role: Role,
    visits: BTreeMap<PersonId, u32>,
    poses: BTreeMap<PersonId, Pose>,
}

/// Presence at one server. An error from any method is a reason to close the connection.
#[derive(Default)]
pub struct Hub {
    local: Room,
    /// The people of other servers, by server.
    remote: BTreeMap<usize, Room>,
    /// The people of this server's relays.
    relayed: BTreeMap<Connection, Room>,
    watchers: BTreeMap<Connection, Watcher>,
    admitted: u64,
}

const REPLACED: &str = "a later connection has replaced this one";

impl Hub {
    /// Admits a person, in place of an earlier visit of theirs.
    pub fn admit_person(&mut self, card: Card) -> Result<Connection, String> {
        card.check()?;
        match self.local.people.get(&card.id) {
            Some(earlier) if earlier.card.visit >= card.visit => return Err(REPLACED.into()),
            None if self.local.people.len() == MAX_LOCAL_PEOPLE => {
                return Err(format!("this server has {MAX_LOCAL_PEOPLE} people already"));
            }
            _ => {}
        }
        let role = Role::Person(card.id);
        self.local.add(card);
        Ok(self.admit(role))
    }

    /// Admits another server, in place of an earlier connection of its.
    pub fn admit_server(&mut self, server: usize) -> Connection {
        self.admit(Role::Server(server))
    }

    /// Admits a relay.
    pub fn admit_relay(&mut self) -> Connection {
        self.admit(Role::Relay(Connection(self.admitted + 1)))
    }

    fn admit(&mut self, role: Role) -> Connection {
        self.admitted += 1;
        self.watchers.retain(|_, watcher| watcher.role != role);
        let watcher = Watcher { role, visits: BTreeMap::new(), poses: BTreeMap::new() };
        self.watchers.insert(Connection(self.admitted), watcher);
        Connection(self.admitted)
    }

    /// Forgets a connection, and the people on it.
    pub fn close(&mut self, connection: Connection) {
        self.relayed.remove(&connection);
        if let Some(Watcher { role: Role::Person(id), .. }) = self.watchers.remove(&connection) {
            self.local.people.remove(&id);
        }
    }

    /// Takes in one frame from a connection.
    pub fn report(&mut self, connection: Connection, reports: Vec<Report>) -> Result<(), String> {
        let role = self.watchers.get(&connection).ok_or(REPLACED)?.role;
        for report in reports {
            let Role::Person(id) = role else { return Err("a server has no pose".into()) };
            if let Report::Selection(Some(selection)) = &report {
                selection.check()?;
            }
            self.local.report(id, report);
        }
        Ok(())
    }

    /// Takes in news of another server's people.
    pub fn hear(&mut self, server: usize, news: News) -> Result<(), String> {
        take_in(self.remote.entry(server).or_default(), news, MAX_PEOPLE)
    }

    /// Takes in news of a relay's people.
    pub fn hear_relay(&mut self, relay: Connection, news: News) -> Result<(), String> {
        take_in(self.relayed.entry(relay).or_default(), news, MAX_LOCAL_PEOPLE)
    }

    /// Forgets another server's people, when the connection that told of them ends.
    pub fn forget(&mut self, server: usize) {
        self.remote.remove(&server);
    }

    /// Whether nobody is connected to this server or its relays.
    pub fn is_deserted(&self) -> bool {
        self.local.people.is_empty() && self.relayed.values().all(|room| room.people.is_empty())
    }

    /// What to tell a connection now. The hub takes it as told.
    pub fn news(&mut self, connection: Connection) -> Result<News, String> {
        let watcher = self.watchers.get_mut(&connection).ok_or(REPLACED)?;
        let relayed = self.relayed.iter().filter(|(relay, _)| **relay != connection).map(|(_, room)| room);
        let remote = self.remote.values().filter(|_| !matches!(watcher.role, Role::Server(_)));
        let rooms = [&self.local].into_iter().chain(relayed).chain(remote);
        let mut people: Vec<&Person> = rooms.flat_map(|room| room.people.values()).collect();
        people.sort_by_key(|it| (it.card.id, !it.card.visit));
        people.dedup_by_key(|it| it.card.id);
        let poses = match watcher.role {
            Role::Server(_) | Role::Relay(_) => {
                people.iter().map(|it| (it.card.id, it.pose.clone())).collect()
            }
            Role::Person(me) => {
                people.retain(|it| it.card.id != me);
                poses_in_sight(&self.local.people[&me].pose, people.iter().copied(), &watcher.poses)
            }
        };
        Ok(watcher.tell(&people, poses))
    }
}

fn take_in(room: &mut Room, news: News, limit: usize) -> Result<(), String> {
    room.apply(news);
    if room.people.len() > limit {
        *room = Room::default();
        return Err(format!("it claims over {limit} people"));
    }
    Ok(())
}

impl Watcher {
    /// `people` are in order of id.
    fn tell(&mut self, people: &[&Person], poses: BTreeMap<PersonId, Pose>) -> News {
        let mut news = News::default();
        let visits = || people.iter().map(|it| (it.card.id, it.card.visit));
        if !self.visits.iter().map(|(&id, &visit)| (id, visit)).eq(visits()) {
            let earlier = std::mem::replace(&mut self.visits, visits().collect());
            news.left.extend(earlier.keys().filter(|id| !self.visits.contains_key(id)));
            let cards = people.iter().map(|it| &it.card);
            news.joined.extend(cards.filter(|card| earlier.get(&card.id) != Some(&card.visit)).cloned());
            self.poses.retain(|id, _| earlier.get(id) == self.visits.get(id));
        }
        for (&id, pose) in &poses {
            news.add_changes(id, &self.poses.remove(&id).unwrap_or_default(), pose);
        }
        for (id, out_of_sight) in std::mem::replace(&mut self.poses, poses) {
            news.add_changes(id, &out_of_sight, &Pose::default());
        }
        news
    }
}
