//! The cells of a list that its user has decided on, one by one.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use serde::Serialize;

use crate::report::shown;

/// What a list of names cannot hold as it is.
const ESCAPED: &AsciiSet = &CONTROLS.add(b',').add(b' ').add(b'%');

/// A cell of a list. As text it is its line and attribute: `12.part`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CellName {
    pub(crate) line: usize,
    pub(crate) field: Arc<str>,
}

impl fmt::Display for CellName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.line, utf8_percent_encode(&self.field, ESCAPED))
    }
}

impl Serialize for CellName {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// Some cells. As text they are their names, with commas between.
#[derive(Clone, Debug, Default)]
pub struct Cells(pub(crate) BTreeSet<CellName>);

impl FromStr for Cells {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let name = |text: &str| {
            let (line, field) = text.split_once('.')?;
            Some(CellName {
                line: line.parse().ok()?,
                field: percent_decode_str(field).decode_utf8().ok()?.into(),
            })
        };
        let wrong = |text| format!("{} is not a cell's line and attribute, such as 12.part", shown(text));
        let names = text.split(',').map(str::trim).filter(|it| !it.is_empty());
        names.map(|it| name(it).ok_or_else(|| wrong(it))).collect::<Result<_, _>>().map(Cells)
    }
}

/// What the user of a list has said of single cells.
#[derive(Clone, Debug, Default)]
pub struct Choices {
    /// To write, though they clash, are as they were exported, or look like a spreadsheet's doing.
    pub take: Cells,
    /// Not to write.
    pub leave: Cells,
}
