//! The words by which an export names its release.

use std::fmt;

/// A release's name and digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Imprint {
    /// Its name.
    pub name: String,
    /// Its digest, in hexadecimal.
    pub digest: String,
}

impl Imprint {
    /// The one with this digest that a file bears. No text of the release itself can hold its digest.
    pub fn find(file: &str, digest: &str) -> Option<Self> {
        let (before, _) = file.split_once(&format!(" digest {digest}"))?;
        Some(Imprint { name: before.rsplit_once(' ')?.1.into(), digest: digest.into() })
    }
}

impl fmt::Display for Imprint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "release {} digest {}", self.name, self.digest)
    }
}
