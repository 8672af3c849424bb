//! What is asked of a replicated document, and Loft's answer.

use anyhow::Result;
use loft_layout::{Edit, Layout, Value};
use scene::{Change, hash};

/// A copy that receives edits.
pub trait Store: Sized {
    const NAME: &str;
    fn open(file: &[u8]) -> Result<Self>;
    /// Merges edits, so that any attribute can then be read.
    fn merge(&mut self, edits: &[Vec<u8>]) -> Result<()>;
    /// Reads every attribute of every shape, and returns the sum of their [`entry`] hashes.
    fn read_shapes(&self) -> u64;
    /// A hash of everything.
    fn fingerprint(&self) -> u64;
}

/// A store that solves nothing, and is told each value.
pub trait Peer: Store {
    fn new() -> Self;
    /// Makes one atomic edit, and returns it as it would be sent.
    fn author(&mut self, changes: &[Change]) -> Result<Vec<u8>>;
    fn save(&self) -> Result<Vec<u8>>;
}

/// A value as the peers hold it.
#[derive(Clone, Copy)]
pub enum Plain<'a> {
    Millimetres(f64),
    Text(&'a str),
}

impl<'a> From<&'a Value> for Plain<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Number(micrometres) => Self::Millimetres(*micrometres as f64 / 1e3),
            Value::Text(text) => Self::Text(text),
            Value::Error | Value::Absent => Self::Text("error"),
        }
    }
}

/// A hash of one attribute, or of one constraint's record.
pub fn entry(id: &str, field: &str, value: Plain) -> u64 {
    match value {
        Plain::Millimetres(number) => hash((id, field, number.to_bits())),
        Plain::Text(text) => hash((id, field, text)),
    }
}

impl Store for Layout {
    const NAME: &str = "Loft";

    fn open(file: &[u8]) -> Result<Self> {
        Ok(Self::load(file)?)
    }

    fn merge(&mut self, edits: &[Vec<u8>]) -> Result<()> {
        for edit in edits {
            self.apply(&Edit::decode(edit)?);
        }
        self.solve();
        Ok(())
    }

    fn read_shapes(&self) -> u64 {
        self.shapes().fold(0, |sum, shape| {
            let (name, values) = (shape.name(), shape.values());
            values.iter().map(|(field, value)| entry(&name, field, value.into())).fold(sum, u64::wrapping_add)
        })
    }

    fn fingerprint(&self) -> u64 {
        hash((self.digest(), self.violated()))
    }
}
