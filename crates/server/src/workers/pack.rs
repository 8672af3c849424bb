//! The pack lane: turning a large message for a peer into bytes, and back. Between sites they are deflated.

use std::io::{self, Read};

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::{ZlibDecoder, ZlibEncoder};

use super::{Failure, Finished, Task};
use crate::PeerMessage;

/// Higher levels gain little on edits, and take longer than a fast line would. See journal/one-way-to-fetch.md.
const LEVEL: Compression = Compression::new(3);
/// A larger message is not kept for the next site.
const MOST_KEPT_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(crate) enum PackTask {
    Pack { to: usize, transfer: u64, message: Box<PeerMessage>, deflates: bool },
    Unpack { from: usize, transfer: u64, pieces: Vec<Bytes>, inflates: bool },
}

impl From<PackTask> for Task {
    fn from(task: PackTask) -> Self {
        Task::Pack(task)
    }
}

/// A large item goes to each other site, and all that its author does next waits for it. So it is deflated once.
#[derive(Default)]
pub(crate) struct Packer {
    /// The last message that was deflated, before and after.
    last: Option<(Vec<u8>, Bytes)>,
}

impl Packer {
    fn deflate(&mut self, plain: Vec<u8>) -> io::Result<Bytes> {
        if let Some((_, packed)) = self.last.as_ref().filter(|(last, _)| *last == plain) {
            return Ok(packed.clone());
        }
        let packed = Bytes::from(all_of(ZlibEncoder::new(&plain[..], LEVEL))?);
        self.last = (plain.len() <= MOST_KEPT_BYTES).then(|| (plain, packed.clone()));
        Ok(packed)
    }

    pub(super) fn run(&mut self, task: PackTask) -> Result<Finished, Failure> {
        Ok(match task {
            PackTask::Pack { to, transfer, message, deflates } => {
                let plain = postcard::to_stdvec(&message)?;
                let packed = if deflates { self.deflate(plain)? } else { plain.into() };
                Finished::Packed { to, transfer, packed }
            }
            PackTask::Unpack { from, transfer, pieces, inflates } => {
                let packed = pieces.concat();
                let plain = if inflates { all_of(ZlibDecoder::new(&packed[..])).ok() } else { Some(packed) };
                let message = plain.and_then(|plain| postcard::from_bytes(&plain).ok());
                Finished::Unpacked { from, transfer, message }
            }
        })
    }
}

fn all_of(mut source: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes).map(|_| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_comes_again_is_not_deflated_again_and_each_has_its_own_bytes() {
        let mut packer = Packer::default();
        let mut last = (Vec::new(), Bytes::new());
        for plain in ["ab", "ab", "ab", "ac", "ab", "a", "a", "ab"].map(Vec::from) {
            let packed = packer.deflate(plain.clone()).unwrap();
            assert_eq!(packed, all_of(ZlibEncoder::new(&plain[..], LEVEL)).unwrap());
            assert_eq!(packed.as_ptr() == last.1.as_ptr(), plain == last.0);
            last = (plain, packed);
        }
        packer.deflate(vec![0; MOST_KEPT_BYTES + 1]).unwrap();
        assert!(packer.last.is_none());
    }
}
