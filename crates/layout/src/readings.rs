//! Whether the attributes that have had a meaning only since 0.6.0 have it in this layout.
//!
//! A stored layout may use their names for something else. So they count from an [`Op::TurnOn`](crate::Op::TurnOn) on. An
//! author adds that to the edit which gives a layout the first attribute of such a name, and otherwise somebody must ask.

use serde::{Deserialize, Serialize};

use crate::{Layout, ShapeView};

/// Some attributes, and what Loft takes them for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reading {
    /// `z`, `z1` and `z2` are heights.
    Heights,
    /// A pipe's `spec` names its specification.
    Specs,
}

impl Reading {
    /// Both.
    pub const ALL: [Self; 2] = [Self::Heights, Self::Specs];

    /// The word for it in commands and JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Heights => "heights",
            Self::Specs => "specs",
        }
    }

    /// The names of its attributes.
    pub fn names(self) -> &'static [&'static str] {
        match self {
            Self::Heights => &["z1", "z2", "z"],
            Self::Specs => &["spec"],
        }
    }

    /// The one that an attribute belongs to.
    #[inline]
    pub fn of_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.names().contains(&name))
    }
}

impl std::str::FromStr for Reading {
    type Err = String;

    fn from_str(word: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|it| it.as_str() == word);
        found.ok_or_else(|| "what can be turned on is heights or specs".into())
    }
}

impl ShapeView<'_> {
    /// Whether it has one of some attributes, and they do not count.
    pub fn passes_over(&self, reading: Reading) -> bool {
        !self.layout().reads(reading) && reading.names().iter().any(|name| self.attribute(name).is_some())
    }
}

impl Layout {
    /// Has its piping cut, named and checked by the rules of 0.6.0, which made it as a release. No snapshot says so.
    pub fn read_as_in_0_6_0(&mut self) {
        self.is_as_in_0_6_0 = true;
    }

    /// Whether it is read so.
    pub fn is_as_in_0_6_0(&self) -> bool {
        self.is_as_in_0_6_0
    }

    /// Whether some attributes count.
    #[inline]
    pub fn reads(&self, reading: Reading) -> bool {
        self.reads_since_us(reading).is_some()
    }

    /// The time of the first edit that turned them on.
    #[inline]
    pub fn reads_since_us(&self, reading: Reading) -> Option<u64> {
        self.readings_us[reading as usize]
    }

    /// Whether some shape has or had one of them, and they do not count.
    pub fn passes_over(&self, reading: Reading) -> bool {
        !self.reads(reading) && reading.names().iter().any(|name| self.shapes.has_further(name))
    }

    /// Whether an edit that is made here can turn them on, which needs level 8.
    pub fn may_turn_on(&self) -> bool {
        !self.is_at_level_7 || self.one_value_us.is_some() || self.readings_us != [None; 2]
    }

    /// Whether they count, or would from the edit that brings the first.
    pub fn would_read(&self, reading: Reading) -> bool {
        self.reads(reading) || self.may_turn_on() && !self.passes_over(reading)
    }

    pub(crate) fn merge_reading(&mut self, reading: Reading, time_us: Option<u64>) {
        let since_us = &mut self.readings_us[reading as usize];
        *since_us = since_us.iter().copied().chain(time_us).min();
    }
}
