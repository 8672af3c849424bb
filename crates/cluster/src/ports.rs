//! Choosing ports on loopback that no other cluster on this machine will choose.
//!
//! A port looks free until its node listens, and while that node is down. So whoever chooses one *claims* it, by
//! holding a UDP port that no node uses. The browser tests claim theirs in the same way.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

/// Names another range to choose from, as `LOW-HIGH`.
const VARIABLE: &str = "LOFT_PORTS";
/// Below the ports that systems give to outgoing connections, one of which could otherwise take the port of a
/// node that is down.
const USUAL: Range<u16> = 12_000..32_000;
const CLAIM_OFFSET: u16 = 20_000;

/// Consecutive ports, which are claimed until this is dropped.
#[derive(Debug)]
pub struct Ports {
    range: Range<u16>,
    claims: Vec<UdpSocket>,
}

impl Ports {
    /// Claims `count` free ports. A `random` number says where to start looking.
    pub fn claim(count: u16, random: u32) -> Result<Self> {
        let among = match std::env::var(VARIABLE) {
            Ok(text) => parse(&text).with_context(|| {
                format!("{VARIABLE} is {text:?}, and not LOW-HIGH within 1-{}", u16::MAX - CLAIM_OFFSET)
            })?,
            Err(_) => USUAL,
        };
        Self::claim_among(among, count, random).context("found no free ports on loopback")
    }

    fn claim_among(among: Range<u16>, count: u16, random: u32) -> Option<Self> {
        let claim = |port| {
            let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + CLAIM_OFFSET)).ok()?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok().then_some(claim)
        };
        let firsts = among.start..=among.end.checked_sub(count)?;
        let skipped = (random as usize).checked_rem(firsts.len())?;
        firsts.clone().cycle().skip(skipped).take(firsts.len()).find_map(|first| {
            let range = first..first + count;
            Some(Self { claims: range.clone().map(claim).collect::<Option<_>>()?, range })
        })
    }

    /// The lowest of them.
    pub fn first(&self) -> u16 {
        self.range.start
    }

    /// Keeps them until this process ends.
    pub fn keep(self) -> Range<u16> {
        std::mem::forget(self.claims);
        self.range
    }
}

fn parse(text: &str) -> Option<Range<u16>> {
    let (low, high) = text.split_once('-')?;
    let range = low.parse().ok()?..high.parse().ok()?;
    (range.start > 0 && !range.is_empty() && range.end <= u16::MAX - CLAIM_OFFSET).then_some(range)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claimed_port_is_not_chosen_again_though_nothing_listens_on_it() {
        let ports = Ports::claim(3, std::process::id()).unwrap();
        assert_eq!(ports.range.len(), 3);
        assert!(Ports::claim_among(ports.range.clone(), 1, 0).is_none());
    }

    #[test]
    fn a_range_leaves_room_for_its_claims() {
        assert_eq!(parse("10000-14000"), Some(10_000..14_000));
        assert_eq!(["", "5", "0-9", "9-5", "a-b", "50000-60000"].map(parse), [const { None }; 6]);
    }
}
