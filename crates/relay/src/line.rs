//! One connection to a server: putting its messages together, and when it was last heard.

use bytes::Bytes;
use loft_wire::{Decoder, FeedItem, ToCopy, Unpacker};

use crate::Link;

pub(crate) struct Line {
    pub link: Link,
    /// What the relay took the server's time to be when it dialled.
    pub dialled_time_us: u64,
    pub heard_us: u64,
    /// When the server last got on with what the relay is waiting for.
    pub progress_us: u64,
    decoder: Decoder,
    unpacker: Unpacker,
}

impl Line {
    pub fn new(link: Link, now_us: u64, dialled_time_us: u64) -> Self {
        let (decoder, unpacker) = (Decoder::from_node(), Unpacker::default());
        Self { link, dialled_time_us, heard_us: now_us, progress_us: now_us, decoder, unpacker }
    }

    /// The message that a frame completes. An error is why the connection must end.
    pub fn receive(&mut self, now_us: u64, frame: &[u8]) -> Result<Option<ToCopy>, String> {
        self.heard_us = now_us;
        match self.decoder.push(frame).map_err(|error| error.to_string())? {
            Some(ToCopy::Error { message, .. }) => Err(message),
            None => {
                self.progress_us = now_us;
                Ok(None)
            }
            message => Ok(message),
        }
    }

    pub fn unpack(&mut self, packed: &Bytes) -> Result<Vec<FeedItem>, String> {
        self.unpacker.unpack(packed).map_err(|error| error.to_string())
    }
}
