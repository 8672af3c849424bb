//! What a file says of the attributes that have had a [meaning](Reading) only since 0.6.0.
//!
//! Older files cannot change, and have those attributes among the last. So Loft writes them early where they count, and a shape
//! that it has written tells by their place. So does an export that a script has rewritten, where a place that is
//! not clearly early says that they do not. In anybody else's file they count. A line can say otherwise of a whole file.

use std::borrow::Cow;

use loft_layout::{Field, Reading, Request, ShapeView, Value};

use crate::{FormatError, Object, ObjectWriter};

const LEFT_OFF: &str = "left_off";
const TURNED_ON: &str = "turned_on";
/// A layout file has what counts before this.
pub(crate) const DIVIDER: &str = "label";

/// The line which says that some attributes of a file do not count. It is no part of a release's digest.
pub fn left_off_line(reading: Reading) -> String {
    ObjectWriter::default().field(LEFT_OFF, reading.as_str()).finish()
}

/// Takes a shape's heights and specification out of its values, if they count.
pub fn take_counted<'a>(
    shape: &ShapeView,
    values: &mut Vec<(Cow<'a, str>, Value)>,
) -> Vec<(Cow<'a, str>, Value)> {
    let counts = |name: &str| Reading::of_name(name).is_some_and(|it| shape.layout().reads(it));
    values.extract_if(.., |(name, _)| counts(name)).collect()
}

/// Whether anything says that a reading is on, and whether anything says that it is off.
#[derive(Clone, Copy, Default)]
struct Said {
    on: bool,
    off: bool,
}

impl Said {
    fn or(self, other: Self) -> Self {
        Self { on: self.on || other.on, off: self.off || other.off }
    }
}

/// The evidence in some part of a file.
#[derive(Clone, Copy, Default)]
pub struct Meanings {
    by_place: [Said; Reading::ALL.len()],
    by_line: [Said; Reading::ALL.len()],
    /// How many more of its lines are not as Loft writes them, than are. One can be so by chance, or have been edited.
    foreign_lead: isize,
    /// The same for its shapes alone.
    rewritten_lead: isize,
    /// How many more of its constraints say what they compute, as an export's do, than do not.
    exported_lead: isize,
    /// By the places in the shapes that are not as Loft writes them.
    by_other_place: [Said; Reading::ALL.len()],
}

impl Meanings {
    /// That in a shape which Loft has written, with what counts before some field.
    pub fn of_own(shape: &Object, divider: &str) -> Self {
        let (mut meanings, mut is_late) = (Self { foreign_lead: -1, ..Self::default() }, false);
        for name in shape.names() {
            is_late |= name == divider;
            if let Some(reading) = Reading::of_name(name) {
                let Said { on, off } = &mut meanings.by_place[reading as usize];
                *if is_late { off } else { on } = true;
            }
        }
        meanings
    }

    /// Takes in a layout file's line for a shape.
    pub(crate) fn hear_shape(&mut self, text: &str, shape: &Object) {
        let is_whole = |is_pipe| {
            let standard = Field::standard(if is_pipe { "pipe" } else { "box" });
            let names = shape.names().filter(|name| Reading::of_name(name).is_none());
            names.skip(2).take(standard.len()).eq(standard.iter().map(Field::name))
        };
        match text.starts_with(r#"{"shape":""#) && (is_whole(true) || is_whole(false)) {
            true => self.add(Self { rewritten_lead: -1, ..Self::of_own(shape, DIVIDER) }),
            false => {
                // With no label, no place is clearly early.
                let divider = if shape.has(DIVIDER) { DIVIDER } else { shape.names().next().unwrap_or("") };
                let by_other_place = Self::of_own(shape, divider).by_place;
                self.add(Self { foreign_lead: 1, rewritten_lead: 1, by_other_place, ..Self::default() })
            }
        }
    }

    /// The same for a constraint.
    pub(crate) fn hear_constraint(&mut self, text: &str, constraint: &Object) {
        let is_own = text.starts_with(r#"{"constraint":""#) && constraint.has("computes");
        self.foreign_lead += if is_own { -1 } else { 1 };
        self.exported_lead += if constraint.has("computes") { 1 } else { -1 };
    }

    /// Whether a line is about them.
    pub(crate) fn is_stated_by(line: &Object) -> bool {
        line.has(LEFT_OFF) || line.has(TURNED_ON)
    }

    /// Takes in such a line.
    pub(crate) fn hear_statement(&mut self, mut line: Object) -> Result<(), FormatError> {
        let is_on = line.has(TURNED_ON);
        let word = line.require(if is_on { TURNED_ON } else { LEFT_OFF }, Object::take_str)?;
        let Said { on, off } = &mut self.by_line[word.parse::<Reading>().map_err(FormatError::new)? as usize];
        *if is_on { on } else { off } = true;
        line.finish()
    }

    /// Takes in that of another part.
    pub fn add(&mut self, other: Self) {
        let own = self.by_place.iter_mut().chain(&mut self.by_line).chain(&mut self.by_other_place);
        for (own, other) in
            own.zip(other.by_place.into_iter().chain(other.by_line).chain(other.by_other_place))
        {
            *own = own.or(other);
        }
        self.foreign_lead += other.foreign_lead;
        self.rewritten_lead += other.rewritten_lead;
        self.exported_lead += other.exported_lead;
    }

    /// Whether some attributes counted where the file comes from, if it tells. Fails if it says both.
    pub fn count(&self, reading: Reading) -> Result<Option<bool>, FormatError> {
        let [line, place, other] =
            [self.by_line, self.by_place, self.by_other_place].map(|it| it[reading as usize]);
        let is_rewritten = self.rewritten_lead >= 0 && self.exported_lead > 0;
        Ok(match if is_rewritten { place.or(other) } else { place } {
            _ if line.on || line.off => Some(line.on),
            _ if self.foreign_lead >= 0 && !is_rewritten => None,
            Said { on: true, off: true } => {
                let what = reading.as_str();
                return Err(FormatError::new(format!(
                    "{what} count in some of its shapes, and others are from a layout in which they did not. Import those \
                     apart, or if they mean the same, end a layout file with {{\"{TURNED_ON}\":\"{what}\"}}"
                )));
            }
            Said { on, off } => (on || off).then_some(on),
        })
    }

    /// The requests that keep off those that did not.
    pub fn leaving_off(&self) -> Result<Vec<Request>, FormatError> {
        let if_off = |it| {
            self.count(it).map(|count| (count == Some(false)).then_some(Request::LeaveOff(it))).transpose()
        };
        Reading::ALL.into_iter().filter_map(if_off).collect()
    }
}
