//! The pack lane: turning a large message for a peer into bytes, and back. Between sites they are deflated.

use std::io::{self, Read};

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::{ZlibDecoder, ZlibEncoder};

use super::{Failure, Finished, Task};
use crate::PeerMessage;

/// Higher levels gain little on edits, and take longer than a fast line would. See journal/one-way-to-fetch.md.
const LEVEL: Compression = Compression::new(3);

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

impl PackTask {
    pub(super) fn run(self) -> Result<Finished, Failure> {
        Ok(match self {
            PackTask::Pack { to, transfer, message, deflates } => {
                let plain = postcard::to_stdvec(&message)?;
                let packed = if deflates { all_of(ZlibEncoder::new(&plain[..], LEVEL))? } else { plain };
                Finished::Packed { to, transfer, packed: packed.into() }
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
