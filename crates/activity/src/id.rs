//! What a change is called, and its place in a list.

use std::fmt;
use std::str::FromStr;

use loft_layout::Priority;
use loft_record::Step;

/// A change: the priority of its gesture's first edit. It is the same on every server, and sorts by time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChangeId(pub Priority);

/// Why a text is no [`ChangeId`].
#[derive(Debug, thiserror::Error)]
#[error("a change is written as the activity lists it, such as 6648e2e565e46.8003feb70e89")]
pub struct NotAChange;

impl ChangeId {
    /// The change that a step is part of.
    pub fn of(step: &Step) -> Self {
        Self(step.row.change)
    }

    /// The lowest of those that began at a time.
    pub fn first_at(time_us: u64) -> Self {
        Self(Priority::new(time_us.min(Priority::MAX_TIME), 0, 0))
    }
}

impl fmt::Display for ChangeId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:x}.{:x}", self.0.time(), self.0.writer_number())
    }
}

impl FromStr for ChangeId {
    type Err = NotAChange;

    fn from_str(text: &str) -> Result<Self, NotAChange> {
        let (time_us, writer) = two_numbers(text, '.').ok_or(NotAChange)?;
        Priority::try_from((time_us, writer, 0)).map(Self).map_err(|_| NotAChange)
    }
}

/// A change's place in a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// Which it is.
    pub change: ChangeId,
    /// The time of its last edit as it was listed, since it may go on. Without that, it is where it stands now.
    pub last_us: Option<u64>,
}

impl Place {
    pub(crate) fn last_edit(self) -> Option<Priority> {
        self.last_us.map(|it| Priority::new(it.min(Priority::MAX_TIME), self.change.0.writer_number(), 0))
    }
}

impl From<ChangeId> for Place {
    fn from(change: ChangeId) -> Self {
        Self { change, last_us: None }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.change.fmt(formatter)?;
        self.last_us.map_or(Ok(()), |it| write!(formatter, "-{it:x}"))
    }
}

impl FromStr for Place {
    type Err = NotAChange;

    fn from_str(text: &str) -> Result<Self, NotAChange> {
        let Some((change, last)) = text.split_once('-') else {
            return text.parse::<ChangeId>().map(Self::from);
        };
        Ok(Self {
            change: change.parse()?,
            last_us: Some(u64::from_str_radix(last, 16).map_err(|_| NotAChange)?),
        })
    }
}

pub(crate) fn two_numbers(text: &str, between: char) -> Option<(u64, u64)> {
    let (first, second) = text.split_once(between)?;
    u64::from_str_radix(first, 16).ok().zip(u64::from_str_radix(second, 16).ok())
}
