//! How large a layout is, and how large it may grow.
//!
//! It is counted as things come and go. Only authors can refuse growth, and edits that they make apart add up. So
//! nothing that carries a layout has a limit of its own, and a native program opens any that its memory holds.

use serde::{Deserialize, Serialize};

use crate::{DecodeError, Layout, Reason, Refusal};

/// The measures of a layout that have limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// Shapes.
    pub shapes: usize,
    /// Further attributes.
    pub attributes: usize,
    /// Constraints and checks.
    pub constraints: usize,
    /// About what it takes to write it all out. Ids and written texts count in full, each time that they are used.
    pub written_bytes: usize,
    /// What computed texts add to that.
    pub computed_bytes: usize,
}

const IS_TAB: bool = cfg!(target_family = "wasm");

impl Size {
    /// No edit may make a layout larger than this. A copy of one with so many shapes takes about 3 GB.
    pub const MOST: Self = Self {
        shapes: 5_000_000,
        attributes: 100_000_000,
        constraints: 20_000_000,
        written_bytes: 3 << 30,
        computed_bytes: 256 << 20,
    };

    /// The same in a browser's tab, which has 4 GB for the layout and its drawing.
    pub const MOST_IN_A_TAB: Self = Self {
        shapes: 2_000_000,
        attributes: 40_000_000,
        constraints: 8_000_000,
        written_bytes: 1 << 30,
        ..Self::MOST
    };

    /// Whichever of those holds in this program.
    pub const MOST_HERE: Self = if IS_TAB { Self::MOST_IN_A_TAB } else { Self::MOST };

    /// Each measure, with how many of it make the unit that users see, and the name of that.
    fn measures(self) -> [(usize, usize, &'static str); 5] {
        [
            (self.shapes, 1, "shapes"),
            (self.attributes, 1, "further attributes"),
            (self.constraints, 1, "constraints and checks"),
            (self.written_bytes, 1 << 20, "MiB of ids and values"),
            (self.computed_bytes, 1 << 20, "MiB of computed texts"),
        ]
    }

    /// As a limit, refuses a change that makes a measure grow and leaves it too high.
    #[inline]
    pub fn admit(self, before: Self, after: Self) -> Result<(), Refusal> {
        let mut all = self.measures().into_iter().zip(before.measures()).zip(after.measures());
        match all.find(|((most, before), after)| after.0 > most.0.max(before.0)) {
            Some((((most, unit, name), _), _)) => Err(self.refusal(most / unit, name)),
            None => Ok(()),
        }
    }

    #[cold]
    fn refusal(self, most: usize, name: &str) -> Refusal {
        let (most, place) =
            (with_commas(most), if self == Self::MOST_IN_A_TAB { " for a browser" } else { "" });
        let message = format!(
            "the layout is full{place}: this edit would take it past {most} {name}; delete some first"
        );
        Refusal::new(Reason::Limit, message)
    }

    /// The first measure that has reached some quarters of a limit, like "4,000,000 of its 5,000,000 shapes".
    pub fn reaching(self, quarters: usize, limit: Self) -> Option<String> {
        let mut all = self.measures().into_iter().zip(limit.measures());
        let ((own, unit, name), (most, ..)) = all.find(|(own, most)| own.0 >= most.0 / 4 * quarters)?;
        Some(format!("{} of its {} {name}", with_commas(own / unit), with_commas(most / unit)))
    }

    /// A tab opens a layout that edits made apart have taken a little past its limit, but none that would crash it.
    pub(crate) fn check_opening(self) -> Result<(), DecodeError> {
        const MESSAGE: &str = "the layout is too large for a browser, which holds 2,000,000 shapes, \
                               40,000,000 further attributes and 8,000,000 constraints";
        crate::edit::require(!IS_TAB || self.reaching(5, Self::MOST_IN_A_TAB).is_none(), MESSAGE)
    }
}

fn with_commas(number: usize) -> String {
    if number < 1_000 {
        number.to_string()
    } else {
        format!("{},{:03}", with_commas(number / 1_000), number % 1_000)
    }
}

impl Layout {
    /// Its size, in constant time. Computed texts count as of the last solve.
    #[inline]
    pub fn size(&self) -> Size {
        Size {
            shapes: self.shapes.registry.counted_len(),
            attributes: self.further_count(),
            constraints: self.constraints.counted_len() + self.checks.len(),
            written_bytes: self.size_bytes() - self.solver.computed_bytes(),
            computed_bytes: self.solver.computed_bytes(),
        }
    }

    /// Its written and computed bytes together.
    pub fn size_bytes(&self) -> usize {
        let constraints = self.constraints.size_bytes() + self.forms.size_bytes;
        self.solver.size_bytes() + self.shapes.size_bytes() + constraints + self.checks.size_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_growth_past_a_limit_is_refused_and_the_message_names_that() {
        let with = |shapes, attributes| Size { shapes, attributes, ..Size::default() };
        let refusal = |limit: Size, before, after| limit.admit(before, after).unwrap_err().message;
        assert_eq!(Size::MOST.admit(with(0, 0), Size::MOST), Ok(()));
        assert_eq!(Size::MOST.admit(with(5_000_009, 0), with(5_000_008, 7)), Ok(()));
        assert!(refusal(Size::MOST, with(0, 0), with(5_000_001, 0)).contains("past 5,000,000 shapes"));
        let in_a_tab = refusal(Size::MOST_IN_A_TAB, with(9, 40_000_000), with(9, 40_000_001));
        assert!(in_a_tab.contains("browser") && in_a_tab.contains("40,000,000 further attributes"));
        assert_eq!(with(3_749_999, 0).reaching(3, Size::MOST), None);
        assert_eq!(with(4_000_020, 0).reaching(3, Size::MOST).unwrap(), "4,000,020 of its 5,000,000 shapes");
    }
}
