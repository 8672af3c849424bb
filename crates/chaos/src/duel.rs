//! Duels: a few edits that clash, made at about the same time by clients at different sites, on shapes of their own.
//!
//! Shape `i` of a duel belongs to role `i`, and starts at `x = 0` unless it is linked.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::workload::{Names, create, define, follow, set};

/// Where a duel's drag or first lock puts its shape.
pub const TARGET: i64 = 500;

/// A duel, by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Duel(pub usize);

/// What the roles of a duel do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Game {
    /// Each of this many roles makes its shape follow the one before, which closes a ring.
    Ring(usize),
    /// Shape 1 is linked to shape 0, and each role locks its shape.
    Locks,
    /// Role 0 deletes its shape while role 1 links to it.
    Vanish,
    /// Shape 1 is linked to shape 0. Role 0 removes the link while role 1 drags the shape with this number. Both
    /// write their role plus one to `y` of shape 0, which shows whose edit has the higher priority.
    Unlink(usize),
}

const GAMES: [Game; 7] = [
    Game::Ring(2),
    Game::Unlink(0),
    Game::Locks,
    Game::Ring(3),
    Game::Unlink(1),
    Game::Vanish,
    Game::Unlink(0),
];

impl Duel {
    /// What its roles do.
    pub fn game(self) -> Game {
        GAMES[self.0 % GAMES.len()]
    }

    /// How many roles, and shapes, it has.
    pub fn roles(self) -> usize {
        if let Game::Ring(roles) = self.game() { roles } else { 2 }
    }

    /// The id of the link that [`Game::Locks`] and [`Game::Unlink`] start with.
    pub fn link(self, names: &Names) -> String {
        format!("{}link{}", names.prefix, self.0)
    }

    /// Whether `role` defines a constraint.
    pub fn defines(self, role: usize) -> bool {
        matches!((self.game(), role), (Game::Ring(_) | Game::Locks, _) | (Game::Vanish, 1))
    }

    pub(crate) fn set_up(self, names: &Names) -> Vec<Value> {
        let shape = |role| names.duel(self, role);
        let mut edits: Vec<_> = (0..self.roles()).map(|role| create(&shape(role), 0)).collect();
        if let Game::Locks | Game::Unlink(_) = self.game() {
            edits.push(follow(&self.link(names), &shape(1), &shape(0)));
        }
        edits
    }

    pub(crate) fn play(self, role: usize, names: &Names) -> Vec<Value> {
        let shape = |role| names.duel(self, role);
        let own = shape(role);
        let marker = set(&shape(0), "y", role as i64 + 1);
        match (self.game(), role) {
            (Game::Ring(roles), _) => vec![follow(&own, &own, &shape((role + roles - 1) % roles))],
            (Game::Locks, _) => vec![define(&own, format!("{own}.x := {}", TARGET * (role as i64 + 1)))],
            (Game::Vanish, 0) => vec![json!({"op": "delete", "shape": own})],
            (Game::Vanish, _) => vec![follow(&own, &own, &shape(0))],
            (Game::Unlink(_), 0) => vec![json!({"op": "remove", "constraint": self.link(names)}), marker],
            (Game::Unlink(dragged), _) => vec![set(&shape(dragged), "x", TARGET), marker],
        }
    }
}
