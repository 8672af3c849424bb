//! The line of a part's layout file that stands for a fitting outside the part.

use loft_layout::Value;

use crate::{FormatError, Object, ObjectWriter};

pub(crate) const LACKS: &str = "lacks";

/// A fitting that a file does not have, and that is or may be in one of its pipes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lack {
    /// The fitting's id.
    pub fitting: String,
    /// The pipe's.
    pub pipe: String,
    /// The stretch that it takes up, in micrometres from the pipe's start, unless that cannot be told.
    pub span: Option<[i64; 2]>,
}

impl Lack {
    pub(crate) fn read(mut object: Object) -> Result<Self, FormatError> {
        let fitting = object.require(LACKS, Object::take_str)?;
        let pipe = object.require("pipe", Object::take_str)?;
        let span = match (object.take_thousandths("from")?, object.take_thousandths("to")?) {
            (Some(from), Some(to)) if from <= to => Some([from, to]),
            (None, None) => None,
            _ => {
                return Err(FormatError::new(
                    r#""from" and "to" come together, and "to" is not the smaller"#,
                ));
            }
        };
        object.finish().map(|()| Self { fitting, pipe, span })
    }

    /// Its line, without a line ending.
    pub fn line(&self) -> String {
        let object = ObjectWriter::default().field(LACKS, &self.fitting).field("pipe", &self.pipe);
        let ends = ["from", "to"].into_iter().zip(self.span.into_iter().flatten());
        ends.fold(object, |object, (name, at)| object.value(name, &Value::Number(at))).finish()
    }
}
