//! Shapes as the record describes them.

use loft_layout::raw::derived;
use loft_layout::{Handle, Id, Piece, Priority, ShapeView};
use serde::{Deserialize, Serialize};

use crate::Encoded;

/// A shape that a row speaks of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// Its identity and origin.
    pub handle: Handle,
    /// The id that it showed.
    pub name: String,
}

impl Shape {
    /// A live shape.
    pub fn of(shape: ShapeView) -> Self {
        Self { handle: shape.handle(), name: shape.name().into() }
    }

    /// A deleted shape, of which only its grave can say more.
    pub(super) fn gone(identity: Id) -> Self {
        Self { handle: Handle::first(identity), name: derived("deleted", &format!("{identity:?}")) }
    }

    /// Whether no grave has said more of it.
    pub fn is_nameless(&self) -> bool {
        *self == Self::gone(self.identity())
    }

    /// Its identity.
    pub fn identity(&self) -> Id {
        self.handle.shape
    }

    /// A piece with this id and origin for the shape. It keeps the id that it had if another of its shapes has this one.
    pub(super) fn named_in(&self, piece: &Piece) -> Option<Piece> {
        let (old, _) = piece.shapes().iter().find(|(_, it)| it.shape == self.identity())?;
        let meant = |name: &str| piece.shapes().iter().find(|it| it.0 == name).map(|it| it.1);
        let new = if meant(&self.name).is_some() { old } else { &self.name };
        let request = piece.restated(|name, _| if name == old { new } else { name }.into());
        (self.handle != meant(old)? || new != old)
            .then(|| Piece::new(request, |name| if name == new { Some(self.handle) } else { meant(name) }))?
    }
}

/// A shape as it was just before the edit that deleted it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grave {
    /// Which shape.
    pub shape: Shape,
    /// The op that deleted it.
    pub deletion: Priority,
    /// What would make it again, and then its constraints and checks.
    pub pieces: Encoded<Piece>,
}

/// Where a constraint or a check lies in a grave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuriedTie {
    /// Its identity.
    pub id: Id,
    /// That of the grave's shape.
    pub shape: Id,
    /// Which kind it is.
    pub thing: super::Thing,
    /// The id that its piece has.
    pub name: String,
}
