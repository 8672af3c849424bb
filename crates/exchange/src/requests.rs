//! The requests of an import, packed in loads. As values they would take five times the memory of their file.

use loft_authoring::{LOAD_WEIGHT, weight_of};
use loft_layout::Request;

/// In a load, a constraint or check weighs this much more than in a paste, since its shapes have long left the cache.
const LATE_TIE_WEIGHT: usize = 10;

/// Some requests in order, each with the line that it came from if it has one.
#[derive(Default)]
pub(crate) struct Packed {
    bytes: Vec<u8>,
    /// The sum of their [weights](weight_of).
    pub weight: usize,
    ties: usize,
}

impl Packed {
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

#[derive(Default)]
pub(crate) struct Requests {
    pub loads: Vec<Packed>,
}

impl Requests {
    pub fn push(&mut self, request: &Request, line: Option<usize>) {
        let bytes = self.room_for(weight_of(request), request.stated().is_some().into());
        *bytes =
            postcard::to_extend(&(request, line), std::mem::take(bytes)).expect("a vector takes any bytes");
    }

    pub fn append(&mut self, other: Requests) {
        other.loads.into_iter().for_each(|load| self.room_for(load.weight, load.ties).extend(load.bytes));
    }

    fn room_for(&mut self, weight: usize, ties: usize) -> &mut Vec<u8> {
        let fits =
            |last: &mut Packed| last.weight + weight + (last.ties + ties) * LATE_TIE_WEIGHT <= LOAD_WEIGHT;
        let last = self.loads.pop_if(fits).unwrap_or_default();
        self.loads.last_mut().into_iter().for_each(|full| full.bytes.shrink_to_fit());
        &mut self
            .loads
            .push_mut(Packed { weight: last.weight + weight, ties: last.ties + ties, ..last })
            .bytes
    }

    pub fn weight(&self) -> usize {
        self.loads.iter().map(|load| load.weight).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Request, Option<usize>)> {
        self.loads.iter().flat_map(Packed::iter)
    }
}

impl FromIterator<(Request, Option<usize>)> for Requests {
    fn from_iter<I: IntoIterator<Item = (Request, Option<usize>)>>(all: I) -> Self {
        let mut requests = Self::default();
        all.into_iter().for_each(|(request, line)| requests.push(&request, line));
        requests
    }
}
