//! Deciding when a server that has just started may acknowledge, serve and vote.
//!
//! A peer has *confirmed* once this server holds all that the peer offered after hearing of this run. A
//! peer is *sound* if it is a member, or started from a disk that nothing speaks against.
//!
//! | this server's disk | it goes on when |
//! |---|---|
//! | sound | its whole site has confirmed; or, after a wait, sound peers that make a majority with it have |
//! | old or blank | the same, but with enough sound peers to meet every majority that it was ever part of |
//! | old or blank, and its site lacks that many | its whole site and someone at each other site have confirmed, and not all of them were blank |
//! | any, if its site is being added and so has no majority yet | the same as that, since the site may have begun to save meanwhile |
//! | shown by a [bookmark](crate::Bookmark) to have lost nothing | as if it were sound, and at once if witnesses make a majority with it. If no neighbour answers, it votes meanwhile |
//!
//! A blank server also needs half of some site to have folders, or an administrator's word. Fewer may all be servers that
//! were retired while they were down, and would make a second cluster with it.
//!
//! A server of a new cluster needs some peer to confirm, since its folder may have been made in place of a lost one.
//!
//! A disk may be old though nothing speaks against it. So a `Sync` and a cut take a server's word only once it is a *witness*:
//! its whole site has confirmed, or enough witnesses have to meet every majority that it was ever part of.
//! A bookmark counts as one of those, so two that wake together vouch for each other. It says nothing of a neighbour's disk.
//! Nobody can vouch for a missing server whose disk is old or blank. It goes on all the same, since it may be needed to vote.
//!
//! During a change, that goes for each set of its site that counts. Its own disk is no help in a set that it is not in.

use loft_consensus::Disk;
use loft_wire::Vector;

use crate::context::Context;
use crate::message::Standing;
use crate::{Notice, Stage};

/// What a peer first offered to this run. It vouches only with the standing that it had then.
#[derive(Clone)]
struct Target {
    run: Option<u64>,
    standing: Standing,
    is_witness: bool,
    offer: Vector,
}

#[derive(Clone)]
pub(crate) struct Join {
    /// When it was first asked, since reading the folder may have taken any time.
    started_us: Option<u64>,
    /// What the disk had at the start.
    recovered: Vector,
    targets: Vec<Option<Target>>,
    /// The version of the roster that they were taken under.
    roster: u64,
    pub may_refill: bool,
    /// Whether the disk is known to have lost nothing.
    pub is_kept: bool,
    is_new: bool,
    /// It goes on without its site, but only to vote. That may be needed to replace its dead neighbours.
    pub is_alone: bool,
    /// It is missing, and this is not the folder that it had. So this one stays marked, whatever it copies.
    pub lacks_its_estate: bool,
}

impl Join {
    pub fn new(cx: &Context, disk: Disk) -> Self {
        Self {
            started_us: None,
            recovered: cx.replica.held().clone(),
            targets: vec![None; cx.peers.len()],
            roster: cx.config.roster.version,
            may_refill: false,
            is_kept: disk == Disk::Kept,
            is_new: matches!(disk, Disk::New | Disk::Unused),
            is_alone: false,
            lacks_its_estate: false,
        }
    }

    /// Takes what a peer last saw this server hold, and returns whether that newly shows the disk to be old.
    pub fn is_contradicted_by(&mut self, cx: &mut Context, peer: usize, seen: &Vector) -> bool {
        let contradicted = cx.standing == Standing::Sound && !self.recovered.covers(seen);
        if contradicted {
            (cx.standing, self.is_kept) = (Standing::Old, false);
            cx.notice(Notice::Contradicted(peer));
        }
        contradicted
    }

    fn follow_peers(&mut self, cx: &Context) {
        if self.roster != cx.config.roster.version {
            (self.targets, self.roster) = (vec![None; cx.peers.len()], cx.config.roster.version);
        }
        for index in cx.config.peers() {
            let (peer, target) = (&cx.peers[index], &mut self.targets[index]);
            target.take_if(|target| {
                (target.run, target.standing, target.is_witness) != (peer.run, peer.standing, peer.is_witness)
            });
            if target.is_none() && peer.answered_us >= Some(cx.members.since_us) {
                *target = Some(Target {
                    run: peer.run,
                    standing: peer.standing,
                    is_witness: peer.is_witness,
                    offer: cx.offer_of(index).clone(),
                });
            }
        }
    }

    /// Whether a member may become a witness.
    pub fn is_vouched_for(&mut self, cx: &Context) -> bool {
        self.follow_peers(cx);
        let vouches = |&&peer: &&usize| self.has_confirmed(cx, peer) && cx.peers[peer].is_witness;
        let has_enough = |set: &Vec<usize>| {
            let is_own_word_good = self.is_kept && set.contains(&cx.config.me);
            let needed = if is_own_word_good { set.len() / 2 } else { set.len().div_ceil(2) };
            self.has_all(cx, set) || set.iter().filter(vouches).count() >= needed
        };
        cx.members.sets[cx.config.site()].iter().all(has_enough)
    }

    /// Whether one that had gone on alone may now serve. It says so once.
    pub fn has_found_company(&mut self, cx: &Context) -> bool {
        let has_found = self.is_alone && (self.is_vouched_for(cx) || self.has_sound_majority(cx));
        self.is_alone &= !has_found;
        has_found
    }

    /// Whether a peer in its reach has yet to confirm.
    pub fn is_behind(&self, cx: &Context) -> bool {
        cx.linked().any(|peer| !self.has_confirmed(cx, peer))
    }

    /// How long peers have had to answer.
    pub fn waited_us(&self, cx: &Context) -> u64 {
        self.started_us.map_or(0, |started_us| cx.since(started_us))
    }

    pub fn is_done(&mut self, cx: &Context) -> bool {
        self.started_us.get_or_insert(cx.now_us());
        self.lacks_its_estate = cx.standing != Standing::Sound && cx.stage(cx.config.me) == Stage::Missing;
        self.follow_peers(cx);
        // A lone server's folder may be from before its cluster grew. The others will then call, and say so.
        let may_have_peers = cx.standing == Standing::Old
            && cx.config.peers().next().is_none()
            && self.waited_us(cx) < 2 * cx.config.cut_off_us;
        if cx.is_origin_unconfirmed(self.may_refill)
            || may_have_peers
            || self.is_new_by_its_own_word(cx)
            || self.has_too_few_folders(cx)
        {
            return false;
        }
        let sets = &cx.members.sets[cx.config.site()];
        let whole_site = sets.iter().all(|set| self.has_all(cx, set));
        let has_waited = whole_site || self.waited_us(cx) >= cx.config.join_wait_us;
        if (has_waited || self.is_kept && self.is_vouched_for(cx)) && self.has_sound_majority(cx) {
            return true;
        }
        self.is_alone =
            self.is_kept && !whole_site && has_waited && !cx.reachable().any(|peer| cx.config.is_near(peer));
        if self.is_alone {
            return true;
        }
        let confirmed = || cx.config.peers().filter(|&peer| self.has_confirmed(cx, peer));
        let has_heard = |&site: &usize| {
            site == cx.config.site() || confirmed().any(|peer| cx.config.roster.seats[peer].site == site)
        };
        let anyone_remembers = cx.standing == Standing::Old
            || confirmed().any(|peer| cx.peers[peer].standing != Standing::Blank);
        whole_site
            && (cx.standing == Standing::Sound && !sets.is_empty()
                || cx.members.serving_sites.iter().all(has_heard) && anyone_remembers)
    }

    /// What the server is waiting for, for a person.
    pub fn problem(&self, cx: &Context) -> String {
        let disk = match cx.standing {
            Standing::Blank => "started with an empty or damaged data folder",
            Standing::Old => "started with a data folder that may be old",
            Standing::Sound | Standing::Member => "has just started",
        };
        let unconfirmed = cx.config.peers().filter(|&peer| !self.has_confirmed(cx, peer));
        let (near, far): (Vec<usize>, Vec<usize>) = unconfirmed.partition(|&peer| cx.config.is_near(peer));
        let waiting = if near.is_empty() { far } else { near };
        let names = cx.names(waiting.into_iter());
        match cx.standing {
            _ if !names.is_empty() => {
                format!("the server {disk}, and has yet to catch up with {names}")
            }
            Standing::Blank if cx.config.peers().any(|peer| cx.peers[peer].standing != Standing::Blank) => {
                format!(
                    "the server {disk}, as most did. The rest may lack saved edits: if no other folder can be brought back, \
                 and these servers were not retired, run `loft cluster refill`"
                )
            }
            Standing::Blank => {
                format!("the server {disk}, and no other server has the layout: restore a data folder")
            }
            _ if cx.is_origin_unconfirmed(self.may_refill) => {
                "most servers have yet to show the backup that this one was restored from: restore them from it".into()
            }
            _ => format!("the server {disk}"),
        }
    }

    fn is_new_by_its_own_word(&self, cx: &Context) -> bool {
        self.is_new
            && cx.config.peers().next().is_some()
            && !cx.config.peers().any(|peer| self.has_confirmed(cx, peer))
    }

    fn has_too_few_folders(&self, cx: &Context) -> bool {
        let has_folder =
            |&&peer: &&usize| self.has_confirmed(cx, peer) && cx.peers[peer].standing != Standing::Blank;
        let mut old_sets = cx.members.serving_sites.iter().map(|&site| &cx.members.sets[site][0]);
        cx.standing == Standing::Blank
            && !self.may_refill
            && old_sets.all(|set| 2 * set.iter().filter(has_folder).count() < set.len())
    }

    fn has_sound_majority(&self, cx: &Context) -> bool {
        let is_sound = |&&peer: &&usize| {
            self.has_confirmed(cx, peer)
                && matches!(cx.peers[peer].standing, Standing::Sound | Standing::Member)
        };
        let sets = &cx.members.sets[cx.config.site()];
        !sets.is_empty()
            && sets.iter().all(|set| set.iter().filter(is_sound).count() >= sound_peers_needed(cx, set))
    }

    fn has_all(&self, cx: &Context, set: &[usize]) -> bool {
        set.iter().all(|&peer| peer == cx.config.me || self.has_confirmed(cx, peer))
    }

    fn has_confirmed(&self, cx: &Context, peer: usize) -> bool {
        self.targets
            .get(peer)
            .and_then(Option::as_ref)
            .is_some_and(|target| cx.replica.held().covers(&target.offer))
    }
}

fn sound_peers_needed(cx: &Context, set: &[usize]) -> usize {
    let majority = set.len() / 2 + 1;
    match cx.standing {
        Standing::Sound | Standing::Member if set.contains(&cx.config.me) => majority - 1,
        _ => set.len() - majority + 1,
    }
}

/// The problem of a missing server that cannot hand over.
pub const LACKS_ITS_ESTATE: &str = "the server started with an empty, damaged or copied data folder, and its own may \
    alone have saved edits: bring that back, or run `loft machine write-off`";
