//! What a [piece](crate::Piece) notes of a fitting's pipe, so that its return can tell whether that has been reversed since.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::raw::PIPE_KIND;
use crate::{ConstraintView, Field, ShapeView};

/// The number that a pipe and the fittings that ride on it have once it has been turned round an odd number of times.
pub const TURNED_ROUND: &str = "turned_round";
/// By axis, how far a fitting from before 0.6.0 is from the middle of its pipe.
pub const OFFSETS: [&str; 2] = ["dx", "dy"];

static ENDS: [[Field; 2]; 2] = [[Field::X1, Field::X2], [Field::Y1, Field::Y2]];

/// How a pipe runs. No reversal that [`TURNED_ROUND`] counts changes it, and every other does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Way {
    /// The axis along which it is longer.
    pub axis: usize,
    is_up: bool,
}

/// What a piece says besides its request. Without a way, which needs level 8, it is stored as a `bool` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Marks {
    /// A constraint was in force, or a shape had missed a turn.
    pub is_set: bool,
    pub way: Option<Way>,
}

impl Serialize for Marks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.way.is_none() {
            return self.is_set.serialize(serializer);
        }
        let way = self.way.map_or(0, |it| 1 + 2 * it.axis as u8 + u8::from(it.is_up));
        (2 * way + u8::from(self.is_set)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Marks {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Json {
            Flag(bool),
            Code(u8),
        }
        let code = match deserializer.is_human_readable() {
            true => match Json::deserialize(deserializer)? {
                Json::Flag(flag) => flag.into(),
                Json::Code(code) => code,
            },
            false => u8::deserialize(deserializer)?,
        };
        let way = (code / 2).checked_sub(1).map(|it| Way { axis: usize::from(it / 2), is_up: it % 2 == 1 });
        match way {
            Some(Way { axis: 2.., .. }) => Err(serde::de::Error::custom("a piece's marks are out of range")),
            _ => Ok(Self { is_set: code % 2 == 1, way }),
        }
    }
}

impl ShapeView<'_> {
    /// Whether it has [`TURNED_ROUND`].
    pub fn is_turned_round(&self) -> bool {
        self.has_number(TURNED_ROUND)
    }

    fn has_number(&self, name: &str) -> bool {
        self.layout().raw().attr_named(self.slot(), name).is_some_and(|(field, _)| !field.is_text())
    }

    /// If it has an [offset](OFFSETS), the way of the oldest pipe with both of whose ends it shares a constraint.
    pub fn way_of_its_pipe(&self) -> Option<Way> {
        (self.kind() != PIPE_KIND && OFFSETS.iter().any(|it| self.has_number(it))).then_some(())?;
        let raw = self.layout().raw();
        let ends = |pipe: ShapeView, axis: usize| ENDS[axis].each_ref().map(|it| raw.attr(pipe.slot(), it));
        let is_ridden = |tie: &ConstraintView, pipe: ShapeView| {
            let is_named = |end: &_| tie.terms().any(|it| Some(it.attr()) == *end);
            pipe.kind() == PIPE_KIND && (0..2).any(|axis| ends(pipe, axis).iter().all(is_named))
        };
        let ridden =
            self.constraints().flat_map(|tie| Vec::from_iter(tie.shapes().filter(|&it| is_ridden(&tie, it))));
        let pipe = ridden.min_by_key(|it| it.id())?;
        let runs = [0, 1].map(|axis| {
            let [start, end] = ends(pipe, axis).map(|it| it.map_or(0, |attr| raw.solver().value(attr)));
            end.saturating_sub(start)
        });
        let axis = usize::from(runs[0].unsigned_abs() < runs[1].unsigned_abs());
        Some(Way { axis, is_up: (runs[axis] > 0) != pipe.is_turned_round() })
    }

    pub(crate) fn marks(&self) -> Marks {
        let differs =
            |it: ShapeView| it.kind() == PIPE_KIND && it.is_turned_round() != self.is_turned_round();
        let has_missed_a_turn = self.layout().shapes.further_slot(TURNED_ROUND, false).is_some()
            && self.kind() != PIPE_KIND
            && self.constraints().any(|it| it.shapes().any(differs));
        Marks { is_set: has_missed_a_turn, way: self.way_of_its_pipe() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_are_read_back_and_are_stored_as_a_flag_was_if_they_have_no_way() {
        for code in 0..=u8::MAX {
            let read = postcard::from_bytes::<Marks>(&[code]).ok();
            assert_eq!(read.map(|it| postcard::to_stdvec(&it).unwrap()), (code < 10).then(|| vec![code]));
            let flag = read.filter(|it| it.way.is_none()).map(|it| it.is_set);
            assert_eq!(flag, postcard::from_bytes(&[code]).ok());
        }
    }
}
