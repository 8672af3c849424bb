//! Plays a script at three sites that hear each other late, and records the feed of one of them.
//!
//! One author would never make a late edit, or a keep that needs correcting. Those are what a copy finds slowest.

use std::collections::{BTreeMap, VecDeque};
use std::io::BufRead;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use loft_authoring::Authoring;
use loft_formats::{Object, read_edit};
use loft_layout::{Edit, Layout, Ruling, Writer};
use loft_settlement::{Retention, Trailing};

use crate::cpu_time;

const SITES: usize = 3;
/// The time at which a script starts.
pub const START_US: u64 = 1_800_000_000_000_000;
const DELAY_US: u64 = 45_000;
const RULING_EVERY_US: u64 = 100_000;
/// How far the cuts trail the time.
const GRACE_US: u64 = 1_000_000;
/// What a server keeps of the past on a disk of the usual budget.
const RETENTION: Retention = Retention { total_bytes: 1 << 30, volume_bytes: 1 << 22 };
/// An edit that changes this many attributes is a ripple.
const RIPPLE_ATTRIBUTES: usize = 10_000;

/// One step of a feed.
pub enum Item {
    /// An encoded edit, with its kind.
    Edit(Vec<u8>, String),
    /// Verdicts and corrections.
    Ruling(Ruling),
}

impl Item {
    /// What it is counted under.
    pub fn kind(&self) -> &str {
        match self {
            Self::Edit(_, kind) => kind,
            Self::Ruling(_) => "ruling",
        }
    }

    /// Applies it, and does not solve.
    pub fn apply(&self, layout: &mut Layout) -> Result<()> {
        match self {
            Self::Edit(bytes, _) => drop(layout.apply(&Edit::decode(bytes)?)),
            Self::Ruling(ruling) => drop(layout.apply_ruling(ruling)),
        }
        Ok(())
    }
}

/// Applies some steps as a copy does those of one message: it decodes them all, and looks ahead.
pub fn apply_together(items: &[Rc<Item>], layout: &mut Layout) -> Result<()> {
    let decode = |item: &Rc<Item>| match &**item {
        Item::Edit(bytes, _) => Edit::decode(bytes).map(Some),
        Item::Ruling(_) => Ok(None),
    };
    let edits = items.iter().map(decode).collect::<Result<Vec<_>, _>>()?;
    layout.anticipate(edits.iter().flatten());
    for (item, edit) in items.iter().zip(edits) {
        match edit {
            Some(edit) => drop(layout.apply(&edit)),
            None => item.apply(layout)?,
        }
    }
    Ok(())
}

struct Site {
    layout: Layout,
    /// What is on its way here, each with its time of arrival.
    coming: VecDeque<(u64, Rc<Item>)>,
}

/// The first site has the arbiter, and its feed is the one recorded.
struct Cluster {
    sites: [Site; SITES],
    trailing: Trailing,
    spent: Spent,
    feed: Vec<Rc<Item>>,
    arrivals_us: Vec<u64>,
}

impl Cluster {
    fn record(&mut self, at_us: u64, item: Rc<Item>) -> Result<()> {
        if let Item::Edit(bytes, _) = &*item {
            let start = cpu_time();
            self.trailing.add(Edit::decode(bytes)?);
            self.spent.settling += cpu_time() - start;
        }
        self.feed.push(item);
        self.arrivals_us.push(at_us);
        Ok(())
    }

    fn deliver(&mut self, site: usize, now_us: u64) -> Result<()> {
        while let Some((at_us, item)) = self.sites[site].coming.pop_front_if(|next| next.0 <= now_us) {
            item.apply(&mut self.sites[site].layout)?;
            if site == 0 {
                self.record(at_us, item)?;
            }
        }
        self.sites[site].layout.solve();
        Ok(())
    }

    fn send(&mut self, from: usize, now_us: u64, item: Item) -> Result<()> {
        let item = Rc::new(item);
        for to in (0..SITES).filter(|&to| to != from) {
            self.sites[to].coming.push_back((now_us + DELAY_US, item.clone()));
        }
        if from == 0 { self.record(now_us, item) } else { Ok(()) }
    }

    fn rule(&mut self, now_us: u64) -> Result<()> {
        self.deliver(0, now_us)?;
        let start = cpu_time();
        let verdicts = self.sites[0].layout.judge(&[]).expect("no verdict is in flight");
        let judged = cpu_time();
        let mut ruling = Ruling { verdicts, ..Ruling::default() };
        self.trailing.note(&ruling);
        // Nothing is overdue, so no volume is read back.
        ruling.corrections =
            self.trailing.cut(now_us - GRACE_US, Some(RETENTION), &mut BTreeMap::new())?.corrections;
        self.spent.judging += judged - start;
        self.spent.settling += cpu_time() - judged;
        self.sites[0].layout.apply_ruling(&ruling);
        self.send(0, now_us, Item::Ruling(ruling))
    }
}

/// What came of a script.
pub struct Played {
    /// What the first site applied, in order.
    pub feed: Vec<Rc<Item>>,
    /// When it applied each.
    pub arrivals_us: Vec<u64>,
    /// The digest that every site ends with.
    pub digest: [u8; 32],
    /// What it cost.
    pub spent: Spent,
}

/// Processor time.
#[derive(Default)]
pub struct Spent {
    /// What each edit took its author, refused ones too.
    pub authoring: Vec<Duration>,
    /// What the judge took, beyond merging as any copy does.
    pub judging: Duration,
    /// What the trailing copy took.
    pub settling: Duration,
}

/// Plays a script on copies of `layout`, which must end with one digest and with the reference solver's values.
pub fn play(layout: &Layout, script: impl BufRead) -> Result<Played> {
    let sites = std::array::from_fn(|_| Site { layout: layout.clone(), coming: VecDeque::new() });
    let mut cluster = Cluster {
        sites,
        trailing: Trailing::rebase(layout.clone()),
        spent: Spent::default(),
        feed: Vec::new(),
        arrivals_us: Vec::new(),
    };
    let mut ruled_us = START_US;
    for line in script.lines() {
        let line = line?;
        let mut object = Object::parse(&line)?;
        let now_us = START_US + object.take_u64("at")?.unwrap_or(0) * 1_000;
        let client = object.take_u64("client")?.unwrap_or(0);
        let op = object.op().unwrap_or_default();
        let Ok(request) = read_edit(object) else { continue };
        if now_us >= ruled_us + RULING_EVERY_US {
            ruled_us = now_us;
            cluster.rule(now_us)?;
        }
        let site = client as usize % SITES;
        cluster.deliver(site, now_us)?;
        let writer = Writer::from_random((client + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let start = cpu_time();
        let authored = cluster.sites[site].layout.author(writer, now_us, &request);
        cluster.spent.authoring.push(cpu_time() - start);
        if let Ok(authored) = authored {
            let kind = if authored.changed >= RIPPLE_ATTRIBUTES { "ripple".into() } else { op };
            cluster.send(site, now_us, Item::Edit(authored.edit.encode(), kind))?;
        }
    }
    cluster.rule(ruled_us + RULING_EVERY_US + GRACE_US)?;
    (0..SITES).try_for_each(|site| cluster.deliver(site, u64::MAX))?;
    let digests = cluster.sites.each_ref().map(|site| site.layout.digest());
    anyhow::ensure!(digests.iter().all(|digest| *digest == digests[0]), "the sites differ");
    cluster.sites[0].layout.self_check().map_err(|error| anyhow::anyhow!("{error}"))?;
    Ok(Played {
        feed: cluster.feed,
        arrivals_us: cluster.arrivals_us,
        digest: digests[0],
        spent: cluster.spent,
    })
}
