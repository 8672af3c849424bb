//! The requests of an import, packed. As values they would take five times the memory of their file.

use loft_authoring::weight_of;
use loft_layout::Request;

/// Requests in order, each with the line that it came from if it has one.
#[derive(Default)]
pub(crate) struct Requests {
    bytes: Vec<u8>,
    weight: usize,
}

impl Requests {
    pub fn push(&mut self, request: &Request, line: Option<usize>) {
        let bytes = std::mem::take(&mut self.bytes);
        self.bytes = postcard::to_extend(&(request, line), bytes).expect("a vector takes any bytes");
        self.weight += weight_of(request);
    }

    pub fn append(&mut self, mut other: Requests) {
        self.bytes.append(&mut other.bytes);
        self.weight += other.weight;
    }

    /// The sum of their [weights](weight_of).
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn iter(&self) -> impl Iterator<Item = (Request, Option<usize>)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let next;
            (next, rest) =
                (!rest.is_empty()).then(|| postcard::take_from_bytes(rest))?.expect("it was packed here");
            Some(next)
        })
    }
}

impl FromIterator<(Request, Option<usize>)> for Requests {
    fn from_iter<I: IntoIterator<Item = (Request, Option<usize>)>>(all: I) -> Self {
        let mut requests = Self::default();
        all.into_iter().for_each(|(request, line)| requests.push(&request, line));
        requests
    }
}
