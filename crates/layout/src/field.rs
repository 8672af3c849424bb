//! The attributes that a shape can have.

use serde::{Deserialize, Serialize};

/// The name and type of an attribute.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each standard field is its name")]
pub enum Field {
    X,
    Y,
    W,
    H,
    X1,
    Y1,
    X2,
    Y2,
    Bore,
    Label,
    Part,
    /// A further attribute that holds a length.
    Number(Box<str>),
    /// A further attribute that holds text.
    Text(Box<str>),
}

/// Unless told otherwise, an equation adjusts the attributes of its follower's class.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Position,
    Size,
    Text,
}

/// The one kind of shape that has two ends, and no corner.
pub const PIPE_KIND: &str = "pipe";

static BOX: [Field; 6] = [Field::X, Field::Y, Field::W, Field::H, Field::Label, Field::Part];
static PIPE: [Field; 7] =
    [Field::X1, Field::Y1, Field::X2, Field::Y2, Field::Bore, Field::Label, Field::Part];

/// Texts that stored layouts can have, in the order of the mounts. Nothing writes them, and they still count in digests.
pub const HIDDEN: [&str; 3] = ["\0start_on", "\0end_on", "\0sits_on"];

/// Hidden numbers that record where a pipe's start, its end and a fitting came along the pipe that they were tied to.
pub const RECORDED_RANKS: [&str; 3] = ["\0start_rank", "\0end_rank", "\0sits_rank"];

pub(crate) fn is_hidden(name: &str) -> bool {
    HIDDEN.contains(&name)
}

impl AsRef<str> for Field {
    fn as_ref(&self) -> &str {
        self.name()
    }
}

impl Field {
    /// The fields that every shape of a kind has.
    pub fn standard(kind: &str) -> &'static [Self] {
        Self::of_pipe_or_box(kind == PIPE_KIND)
    }

    pub(crate) fn of_pipe_or_box(is_pipe: bool) -> &'static [Self] {
        if is_pipe { &PIPE } else { &BOX }
    }

    /// Its place among the standard fields of a pipe, or of any other kind.
    #[inline]
    pub fn standard_index(&self, is_pipe: bool) -> Option<usize> {
        match (self, is_pipe) {
            (Self::X, false) | (Self::X1, true) => Some(0),
            (Self::Y, false) | (Self::Y1, true) => Some(1),
            (Self::W, false) | (Self::X2, true) => Some(2),
            (Self::H, false) | (Self::Y2, true) => Some(3),
            (Self::Label, false) | (Self::Bore, true) => Some(4),
            (Self::Part, false) | (Self::Label, true) => Some(5),
            (Self::Part, true) => Some(6),
            _ => None,
        }
    }

    /// The standard field of this name, or else a further one of the given type.
    pub fn named(name: &str, text: bool) -> Self {
        Self::standard_named(name)
            .unwrap_or_else(|| if text { Self::Text(name.into()) } else { Self::Number(name.into()) })
    }

    /// The standard field of some kind that has a name.
    #[inline]
    pub fn standard_named(name: &str) -> Option<Self> {
        Some(match name.as_bytes() {
            b"x" => Self::X,
            b"y" => Self::Y,
            b"w" => Self::W,
            b"h" => Self::H,
            b"x1" => Self::X1,
            b"y1" => Self::Y1,
            b"x2" => Self::X2,
            b"y2" => Self::Y2,
            b"bore" => Self::Bore,
            b"label" => Self::Label,
            b"part" => Self::Part,
            _ => return None,
        })
    }

    /// Its name.
    pub fn name(&self) -> &str {
        match self {
            Self::X => "x",
            Self::Y => "y",
            Self::W => "w",
            Self::H => "h",
            Self::X1 => "x1",
            Self::Y1 => "y1",
            Self::X2 => "x2",
            Self::Y2 => "y2",
            Self::Bore => "bore",
            Self::Label => "label",
            Self::Part => "part",
            Self::Number(name) | Self::Text(name) => name,
        }
    }

    /// Whether it is shown to nobody.
    pub fn is_hidden(&self) -> bool {
        self.is_origin() || self.is_recorded_rank() || matches!(self, Self::Text(name) if is_hidden(name))
    }

    /// Whether it is one of the [ranks](RECORDED_RANKS) that authors record unasked.
    #[inline]
    pub fn is_recorded_rank(&self) -> bool {
        matches!(self, Self::Number(name) if name.starts_with('\0') && RECORDED_RANKS.contains(&&**name))
    }

    /// Which of those it is.
    pub fn recorded_rank_index(&self) -> Option<usize> {
        RECORDED_RANKS.iter().position(|&it| matches!(self, Self::Number(name) if **name == *it))
    }

    /// Whether it is none of the standard ones.
    #[inline]
    pub fn is_further(&self) -> bool {
        matches!(self, Self::Number(_) | Self::Text(_))
    }

    /// Whether it is a position. Any other may be a further attribute of some kind of shape.
    #[inline]
    pub fn is_position(&self) -> bool {
        self.class() == Class::Position
    }

    /// Whether it holds text.
    #[inline]
    pub fn is_text(&self) -> bool {
        self.class() == Class::Text
    }

    pub(crate) fn class(&self) -> Class {
        match self {
            Self::X | Self::Y | Self::X1 | Self::Y1 | Self::X2 | Self::Y2 => Class::Position,
            Self::W | Self::H | Self::Bore | Self::Number(_) => Class::Size,
            Self::Label | Self::Part | Self::Text(_) => Class::Text,
        }
    }

    /// Whether a shape that lacks this field may be given it. Positions are fixed by the kind, and some names
    /// mean something else in equations and layout files.
    pub fn can_be_added(&self) -> bool {
        let name = self.name();
        !self.is_position()
            && (1..=crate::MAX_NAME_BYTES).contains(&name.len())
            && *self == Self::named(name, self.is_text())
            && shorthand(name).is_none()
            && !["shape", "kind", "constraint", "op", "id", "at", "client", "null_texts"].contains(&name)
    }
}

/// What a shorthand stands for: a position, plus so many halves of a size.
pub fn shorthand(name: &str) -> Option<(Field, i64, Field)> {
    Some(match name {
        "left" => (Field::X, 0, Field::W),
        "cx" => (Field::X, 1, Field::W),
        "right" => (Field::X, 2, Field::W),
        "top" => (Field::Y, 0, Field::H),
        "cy" => (Field::Y, 1, Field::H),
        "bottom" => (Field::Y, 2, Field::H),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standard_index_is_the_place_in_the_list() {
        for (field, is_pipe) in BOX.iter().chain(&PIPE).flat_map(|field| [(field, false), (field, true)]) {
            let place = Field::of_pipe_or_box(is_pipe).iter().position(|other| other == field);
            assert_eq!(field.standard_index(is_pipe), place);
        }
    }
}
