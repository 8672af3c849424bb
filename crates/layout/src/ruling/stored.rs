//! A ruling's bytes, as every release has logged and fed them: verdicts, corrections, expiries, and belated edits.
//!
//! An expiry is a retired writer with the number of its last edit, or else the reserved writer with a time. Release 0.1.0
//! wrote no list of belated edits. No bytes at all stand for an empty ruling.

use serde::de::DeserializeOwned;

use super::{Correction, Ruling, Verdicts};
use crate::Writer;

const RESERVED: Writer = Writer(0);

type Head = (Verdicts, Vec<Correction>, Vec<(Writer, u64)>);

/// Reads a value, and what a later release has added after it. Only the end of the bytes says that there is no addition.
pub fn decode_extended<Head: DeserializeOwned, Addition: DeserializeOwned + Default>(
    bytes: &[u8],
) -> postcard::Result<(Head, Addition)> {
    Ok(match postcard::take_from_bytes(bytes)? {
        (head, []) => (head, Addition::default()),
        (head, rest) => (head, postcard::from_bytes(rest)?),
    })
}

impl Ruling {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let forgetting = self.forgets_before_us.map(|time_us| (RESERVED, time_us));
        let expiries = Vec::from_iter(self.retired.iter().copied().chain(forgetting));
        postcard::to_stdvec(&(&self.verdicts, &self.corrections, expiries, &self.belated))
            .expect("a ruling is plain data")
    }

    /// Reads one of any release.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        let ((verdicts, corrections, mut retired), belated) = decode_extended::<Head, _>(bytes)?;
        let forgets_before_us =
            retired.extract_if(.., |it| it.0 == RESERVED).map(|(_, time_us)| time_us).max();
        Ok(Self { verdicts, corrections, retired, forgets_before_us, belated })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Belated;

    const BYTES: &[u8] = &[0, 0, 0, 2, 7, 3, 0, 99, 1, 7, 1, 2, 3, 4, 5];
    const ADDED_BYTES: usize = 7;

    #[test]
    fn its_bytes_stay_as_released_and_only_their_end_stands_for_no_belated_edits() {
        let writer = Writer(7);
        let belated = vec![Belated { writer, edits: 1, first_us: 2, last_us: 3, at_us: 4, cut_us: 5 }];
        let ruling =
            Ruling { retired: vec![(writer, 3)], forgets_before_us: Some(99), belated, ..Ruling::default() };
        assert_eq!(ruling.encode(), BYTES);
        assert_eq!(Ruling::decode(BYTES).unwrap(), ruling);
        let first_end = BYTES.len() - ADDED_BYTES;
        assert_eq!(Ruling::decode(&BYTES[..first_end]).unwrap(), Ruling { belated: Vec::new(), ..ruling });
        assert!((first_end + 1..BYTES.len()).all(|end| Ruling::decode(&BYTES[..end]).is_err()));
    }
}
