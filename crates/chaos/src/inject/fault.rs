//! The kinds of fault.

use std::fmt;

use clap::ValueEnum;

/// A kind of fault. Those on disks strike only a minority of each site's servers at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, ValueEnum)]
pub enum Fault {
    /// SIGKILL a minority of servers at some sites, then start them again
    Kill,
    /// SIGKILL a majority of one site's servers, or all of them
    KillSite,
    /// SIGKILL every server at once
    KillAll,
    /// SIGSTOP a minority of servers at some sites
    Pause,
    /// Start servers again with their data folders gone
    Wipe,
    /// Start servers again on an older copy of their data folders
    Restore,
    /// The same, with the old contents written over the present files
    RollBack,
    /// Flip a bit in a file of a data folder, zero a block of it, cut it short or remove it
    Damage,
    /// Make servers' writes fail, as on a full disk
    FullDisk,
    /// Cut a site, or any set of servers, off from the rest
    Partition,
    /// The same, in one direction only
    OneWay,
    /// Make the lines to one site thin and lossy
    ThinLines,
    /// Cut a site off for a quarter of --patience. A busy cluster, or one with a small disk budget, heals by a patch
    LongPartition,
    /// Put a new server in the place of one that runs, or of one that is gone with its disk
    Replace,
    /// Add two servers to a site of three, or retire two from a site of five
    Resize,
    /// Add a site, once
    AddSite,
    /// SIGKILL some of the relays, or all, then start them again. It needs `-- --relays N`
    KillRelay,
    /// SIGSTOP some of the relays, or all
    PauseRelay,
    /// Take a client offline while it goes on editing; one stays away for the whole test
    Offline,
    /// SIGKILL a client in the middle of an edit, and start it again, sometimes at another site
    KillClient,
    /// Start a second client on a copy of a client's folder
    CloneClient,
    /// SIGSTOP a client
    PauseClient,
    /// One server at each site is down, until all that should go on has. So it is with each lasting kind
    LastingKill,
    /// One server at each site is stopped with SIGSTOP
    LastingPause,
    /// One server at each site has a disk that does not answer
    LastingHungDisks,
    /// Two servers of a site take over a second for each fsync
    LastingSlowDisks,
    /// One server at each site is cut off from its neighbours
    LastingIsolation,
    /// One server of a site is down, and another starts again
    LastingRestart,
    /// Two servers of a site are down
    LastingKillTwo,
    /// One server of a site is down, and another is wiped
    LastingWipe,
    /// A site is cut off
    LastingPartition,
    /// Two sites reach each other only through the third, and one server at each site is down
    LastingDetour,
    /// Two sites are down
    LastingKillSites,
    /// A site is down, and a server at each other site starts again
    LastingSiteAndRestarts,
    /// Every server is killed, and eight come back
    LastingEightBack,
    /// The same, with two of the eight on empty folders
    LastingEightTwoEmpty,
    /// Every server is killed, and two of each site come back
    LastingSixBack,
    /// A site is cut off and then dies, and the others release without it. It takes three sites or more, of any size
    LastingAbsence,
    /// Every machine of one rack is down, at one site or at each. It needs `-- --machines N --racks K`
    LastingKillRack,
    /// A site is cut off and then killed, and a client there saves a long backlog unseen. Any three sites or more will do
    LastingUnseen,
}

impl Fault {
    /// Every kind.
    pub fn all() -> Vec<Fault> {
        Fault::value_variants().to_vec()
    }

    /// Every kind that is over in a few seconds.
    pub fn brief() -> Vec<Fault> {
        let is_brief =
            |fault: &Fault| *fault != Fault::LongPartition && !fault.changes_servers() && !fault.is_lasting();
        Fault::all().into_iter().filter(is_brief).collect()
    }

    /// Whether it stays until the cluster has shown progress under it. Most take three sites of three servers.
    pub fn is_lasting(self) -> bool {
        self >= Fault::LastingKill
    }

    pub(crate) fn changes_servers(self) -> bool {
        matches!(self, Fault::Replace | Fault::Resize | Fault::AddSite)
    }

    pub(crate) fn hits_a_client(self) -> bool {
        matches!(self, Fault::Offline | Fault::KillClient | Fault::CloneClient | Fault::PauseClient)
    }

    /// Whether it can happen only in a cluster with relays.
    pub fn hits_relays(self) -> bool {
        matches!(self, Fault::KillRelay | Fault::PauseRelay)
    }

    pub(crate) fn hits_links(self) -> bool {
        matches!(self, Fault::Partition | Fault::OneWay | Fault::ThinLines | Fault::LongPartition)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is skipped").get_name())
    }
}
