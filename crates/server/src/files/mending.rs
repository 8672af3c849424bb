//! Bringing this server all the files of one kind.
//!
//! Nothing here is told of a wiped disk, a patch or a new server. It looks at what is held, again and again, and
//! [searches](Search) for the rest.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use loft_wire::Vector;

use super::{FileKind, Lacks, Look};
use crate::Notice;
use crate::clock::Clock;
use crate::context::Context;
use crate::fetch::{Goods, Purpose, Search};
use crate::register::Register;
use crate::workers::FileTask;

const UNCHECKED: &str = "check its releases and history";

pub(crate) struct Mending {
    kind: FileKind,
    search: Search,
    /// The last look that has ended, with what was visible at it.
    found: Option<(Vector, io::Result<Lacks>)>,
    /// When the last look began, and the register's version then.
    looked: Option<(u64, u64)>,
    /// The register's version at the last look that is known to have ended.
    checked_version: u64,
    /// Looks that have not ended. One follows the storing of each file.
    looking: usize,
    /// The names that the driver waits for, lacking or not.
    sought: BTreeSet<String>,
    /// Why the last file that came could not be stored, and whether the search has yet to give that one up.
    refusal: Option<String>,
    must_give_up: bool,
}

impl Mending {
    pub fn new(kind: FileKind) -> Self {
        let (search, sought) = (Search::new(Purpose::File(kind)), BTreeSet::new());
        Self {
            kind,
            search,
            found: None,
            looked: None,
            checked_version: 0,
            looking: 0,
            sought,
            refusal: None,
            must_give_up: false,
        }
    }

    /// The number of rulings as of which it has all that any server has, or what it has yet to do.
    pub fn whole(&self, cx: &Context) -> Result<u64, String> {
        let unchecked = || Err(UNCHECKED.into());
        let (visible, lacks) = match &self.found {
            Some((visible, Ok(lacks))) => (visible, lacks),
            Some((_, Err(error))) => {
                return Err(format!("copy files, which it cannot read or write: {error}"));
            }
            None => return unchecked(),
        };
        let awaited = || lacks.names.iter().filter(|name| !self.search.is_lost(cx, name));
        if awaited().next().is_none() {
            // The driver is shown each item, but must look for those that came in a patch.
            return if visible.covers(cx.replica.merged()) { Ok(visible.rulings) } else { unchecked() };
        }
        let silent = BTreeSet::from_iter(awaited().filter_map(|name| self.search.silent(cx, name)).flatten());
        let names = Vec::from_iter(silent.into_iter().map(|it| cx.config.roster.seats[it].name.as_str()));
        Err(match (&self.refusal, &names[..]) {
            (Some(cause), _) => format!("copy {}, which it cannot store: {cause}", lacks.words),
            (None, []) => format!("copy {}", lacks.words),
            (None, _) => format!("copy {}, which only {} may have", lacks.words, names.join(" or ")),
        })
    }

    /// What it has yet to do, if a release has been named since its last look.
    pub fn unchecked(&self, cx: &Context) -> Option<String> {
        let register = &cx.replica.ledger().rulings.register;
        let is_stale = register.version() > self.checked_version
            && register.under(Register::RELEASES).any(|(_, it)| it.version > self.checked_version);
        is_stale.then(|| UNCHECKED.into())
    }

    pub fn seek(&mut self, name: String) {
        self.search.try_again(&name);
        self.sought.insert(name);
    }

    pub fn tick(&mut self, cx: &mut Context, clock: &Clock) {
        if self.looking > 0 {
            return self.search.keep_turn(cx);
        }
        let lacks = self.found.iter().flat_map(|(_, lacks)| lacks);
        let lacking = lacks.flat_map(|it| it.names.iter().chain(&it.extras));
        let names = Vec::from_iter(self.sought.iter().chain(lacking).cloned());
        self.search.poll(cx, &names, !std::mem::take(&mut self.must_give_up));
        for name in self.sought.extract_if(.., |name| self.search.has_skipped(name)) {
            cx.notice(Notice::Sought { name, file: None });
        }
        let version = cx.replica.ledger().rulings.register.version();
        if self.looked.is_none_or(|(at_us, then)| then != version || cx.since(at_us) >= cx.config.silence_us)
        {
            self.look(cx, clock);
        }
    }

    pub fn answered(&mut self, cx: &mut Context, clock: &Clock, peer: usize, goods: Goods) {
        let name = self.search.answered(peer, &goods).to_owned();
        if let Goods::File(file) = goods {
            cx.work(FileTask::Store { kind: self.kind, peer, name, file });
            self.look(cx, clock);
        }
    }

    pub fn stored(
        &mut self,
        cx: &mut Context,
        peer: usize,
        name: String,
        file: Bytes,
        outcome: io::Result<()>,
    ) {
        match outcome {
            Ok(()) => {
                self.refusal = None;
                if !self.found.iter().flat_map(|(_, lacks)| lacks).any(|it| it.extras.contains(&name)) {
                    cx.notice(Notice::CopiedFile(self.kind, peer));
                }
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return,
            Err(error) => (self.refusal, self.must_give_up) = (Some(error.to_string()), true),
        }
        if self.sought.remove(&name) {
            cx.notice(Notice::Sought { name, file: Some(file) });
        }
    }

    pub fn looked(&mut self, visible: Vector, lacks: io::Result<Lacks>) {
        self.looking -= 1;
        if let (0, Some((_, version))) = (self.looking, self.looked) {
            self.checked_version = version;
        }
        self.found = Some((visible, lacks));
    }

    fn look(&mut self, cx: &mut Context, clock: &Clock) {
        let names = self.found.iter().flat_map(|(_, lacks)| lacks).flat_map(|it| &it.names);
        let lost = names.filter(|name| self.search.is_lost(cx, name));
        let lost = lost.filter_map(|name| Some((name.clone(), self.search.silent(cx, name)?))).collect();
        let (visible, register) =
            (cx.replica.visible().clone(), cx.replica.ledger().rulings.register.clone());
        (self.looked, self.looking) = (Some((cx.now_us(), register.version())), self.looking + 1);
        cx.work(FileTask::Look(
            self.kind,
            Look { visible, register, settled_date_us: clock.settled_date_us(cx), lost },
        ));
    }
}
