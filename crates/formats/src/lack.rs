//! The line of a part's layout file that stands for a fitting outside the part.

use loft_layout::Value;

use crate::{FormatError, Object, ObjectWriter};

pub(crate) const LACKS: &str = "lacks";
const CONTEXT: &str = "context";

/// A fitting that a file does not have, and that is or may be in one of its pipes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lack {
    /// The fitting's id.
    pub fitting: String,
    /// The pipe's.
    pub pipe: String,
    /// The stretch that it takes up, in micrometres from the pipe's start, unless that cannot be told.
    pub span: Option<[i64; 2]>,
    /// If the part's papers depend on it, its own line and those of its constraints. It may then be any shape.
    pub context: Vec<String>,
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
        let context = object.take_raw(CONTEXT).map(serde_json::from_str).transpose();
        let context =
            context.map_err(|_| FormatError::new(r#""context" must be a list of lines, as texts"#))?;
        object.finish().map(|()| Self { fitting, pipe, span, context: context.unwrap_or_default() })
    }

    /// Its line, without a line ending.
    pub fn line(&self) -> String {
        let object = ObjectWriter::default().field(LACKS, &self.fitting).field("pipe", &self.pipe);
        let ends = ["from", "to"].into_iter().zip(self.span.into_iter().flatten());
        ends.fold(object, |object, (name, at)| object.value(name, &Value::Number(at)))
            .optional(CONTEXT, Some(&self.context).filter(|it| !it.is_empty()))
            .finish()
    }
}
