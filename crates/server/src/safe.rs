//! The files that have the edits of [deposits](crate::deposits). See journal/deposits-on-disk.md.
//!
//! - Each checkpoint first moves its deposits' edits to files, and the ledger then drops them from memory.
//! - Nothing that is stored names a file that the folder lacks. So a patch waits until its files are here, and a file goes
//!   only after a checkpoint that is past all that names it.
//! - A file is named by its contents. Each server makes its own, and a patch names its maker's.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::Edit;
use loft_store::Handle;
use loft_wire::Vector;

use crate::context::Context;
use crate::deposits::{Deposit, Deposits, by_time};
use crate::fetch::{Goods, Purpose, Search};
use crate::item::Item;
use crate::ledger::Ledger;
use crate::packed::file_name;
use crate::stored::Patch;
use crate::workers::ArchiveTask;

/// The names of these blobs begin so.
pub(crate) const PREFIX: &str = "unseen-";
/// And so do those of the stragglers that a cut has put aside.
pub(crate) const ASIDE_PREFIX: &str = "aside-";
/// A file is about one part in so many of a window.
pub(crate) const FILES_IN_A_WINDOW: usize = 8;

/// The deposits of one moment, for any thread. Their files stay for as long as this does.
#[derive(Clone)]
pub struct Unseen {
    deposits: Vec<Arc<Deposit>>,
    /// Only if some are in files.
    folder: Option<Arc<Handle>>,
}

impl Unseen {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.deposits.is_empty()
    }

    /// Their edits, each once, and after all of them that its author had seen. It reads the disk.
    pub fn edits(&self) -> impl Iterator<Item = io::Result<Edit>> {
        let mut edits = by_time(&self.deposits);
        let next = move || match &self.folder {
            Some(folder) => edits.read_if(folder, |_| true).transpose(),
            None => edits.pop_if(|_| true).map(Ok),
        };
        std::iter::from_fn(next).map(|it| Edit::decode(&it?.1).map_err(io::Error::other))
    }
}

/// A patch as it came.
pub(crate) struct Offer {
    pub from: usize,
    pub patch: Arc<Patch>,
    pub pending: Vec<Arc<Item>>,
}

pub(crate) struct Safe {
    /// It is only lent.
    folder: Arc<Handle>,
    held: BTreeSet<String>,
    /// Those of the checkpoint on disk.
    saved: BTreeSet<String>,
    /// Those that the log's patches need, until a checkpoint has some batches.
    logged: Vec<(Vector, BTreeSet<String>)>,
    /// A patch that waits for some of its files.
    waiting: Option<(Offer, BTreeSet<String>)>,
    search: Search,
    is_storing: bool,
    is_untidy: bool,
}

fn files_of(deposits: &Deposits) -> BTreeSet<String> {
    deposits.files_beyond(&Vector::default())
}

impl Safe {
    /// The log has been read up to `visible`.
    pub fn new(folder: Handle, visible: &Vector) -> Self {
        let held = BTreeSet::from_iter(
            folder.blobs().into_iter().map(|it| it.0).filter(|it| it.starts_with(PREFIX)),
        );
        Self {
            folder: Arc::new(folder),
            saved: BTreeSet::new(),
            logged: vec![(visible.clone(), held.clone())],
            held,
            waiting: None,
            search: Search::new(Purpose::Deposits),
            is_storing: false,
            is_untidy: false,
        }
    }

    pub fn lend(&self, deposits: &Deposits) -> Unseen {
        let folder = (deposits.filed_bytes() > 0).then(|| self.folder.clone());
        Unseen { deposits: deposits.queues().flatten().map(|(_, it)| it.clone()).collect(), folder }
    }

    /// Takes the ledger of a checkpoint that is on disk.
    pub fn saved(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.saved = files_of(&ledger.deposits);
        if !self.saved.is_subset(&self.held) {
            cx.notice(crate::Notice::FiledDeposits);
        }
        if !self.saved.is_empty() {
            cx.replica.take_filed(ledger);
        }
        self.held.extend(self.saved.iter().cloned());
        self.logged.retain(|(batches, _)| !ledger.vector.covers(batches));
        self.is_untidy = true;
    }

    /// Gives a patch back if it can be merged now. Otherwise it waits, unless another does.
    pub fn admit(&mut self, offer: Offer) -> Option<Offer> {
        let Patch { base, ledger, .. } = &*offer.patch;
        let files = ledger.deposits.files_beyond(base);
        if !files.is_subset(&self.held) {
            self.waiting.get_or_insert((offer, files));
            return None;
        }
        self.logged.extend((!files.is_empty()).then(|| (ledger.vector.clone(), files)));
        Some(offer)
    }

    pub fn has_waiting_patch(&self) -> bool {
        self.waiting.is_some()
    }

    /// Fetches for the patch that waits, and gives it once it has all. It is dropped if no peer has one of its files.
    pub fn fetch(&mut self, cx: &mut Context) -> Option<Offer> {
        let (offer, files) = self.waiting.as_ref()?;
        if self.is_storing {
            self.search.keep_turn(cx);
            return None;
        }
        let lacking = Vec::from_iter(files.difference(&self.held).cloned());
        let is_useless = cx.replica.visible().covers(&offer.patch.ledger.vector)
            || lacking.iter().any(|name| self.search.has_missed(name));
        self.search.poll(cx, if is_useless { &[] } else { &lacking }, true);
        let is_ready = lacking.is_empty() && !cx.is_backlogged();
        self.waiting.take_if(|_| is_useless || is_ready).filter(|_| !is_useless).map(|it| it.0)
    }

    pub fn came(&mut self, cx: &mut Context, peer: usize, goods: Goods) {
        self.search.answered(peer, &goods);
        if let Goods::File(contents) = goods
            && self.waiting.is_some()
        {
            self.is_storing = true;
            cx.work(ArchiveTask::StoreDeposits(contents));
        }
    }

    pub fn stored(&mut self, cx: &mut Context, name: String) {
        self.is_storing = false;
        self.held.insert(name);
        cx.notice(crate::Notice::CopiedDeposits);
    }

    /// Removes the files that nothing needs, and says whether a checkpoint would free the rest. None may be in the making, since
    /// that could write one of them again.
    pub fn weed(&mut self, cx: &mut Context) -> bool {
        if self.held.is_empty() || Arc::strong_count(&self.folder) > 1 {
            return false;
        }
        if std::mem::take(&mut self.is_untidy) {
            let patched = self.logged.iter().map(|it| &it.1).chain(self.waiting.iter().map(|it| &it.1));
            let kept = BTreeSet::from_iter(patched.chain([&self.saved]).flatten());
            let spare = Vec::from_iter(self.held.extract_if(.., |name| !kept.contains(name)));
            if !spare.is_empty() {
                cx.work(ArchiveTask::RemoveDeposits(spare));
            }
        }
        !self.held.is_empty() && self.waiting.is_none() && cx.replica.ledger().deposits.is_empty()
    }
}

/// Stores a peer's file, and returns its name.
pub(crate) fn store(folder: &Handle, contents: &Bytes) -> Result<String, loft_store::Error> {
    let name = file_name(PREFIX, contents);
    folder.write_blob(&name, contents).map(|()| name)
}
