//! A copy's settings.

use loft_layout::Writer;
use loft_wire::Author;

/// Whom a copy talks to, how long it waits, and how much it holds.
#[derive(Clone)]
pub struct Config {
    /// The layout's name.
    pub layout: String,
    /// The user's token, or the cluster's secret.
    pub secret: String,
    /// How many nodes the copy can choose from. Actions name them by index.
    pub servers: usize,
    /// How many of those, from the first, are relays. They are preferred.
    pub relays: usize,
    /// How many of them, at the end, are servers of other sites. They are used while the copy's own site cannot save.
    pub far: usize,
    /// Whether to keep a second connection, so that no one node can delay an edit. It costs a third more packets.
    pub has_second: bool,
    /// When the second connection is sent no feed. With none, probes are declined too. Both need a driver that acts within a
    /// millisecond or two, and a tab's is drawing.
    pub dozing: Option<crate::Dozing>,
    /// Decides the writer and the choice of servers. It must be fresh randomness for every run.
    pub seed: u64,
    /// Whether the driver keeps a journal: see [`Action::Store`](crate::Action::Store).
    pub journal: bool,
    /// Whether edits are sent without waiting for the journal. That gains the time of a write, which in a browser is
    /// long. It is off for a native client, whose writes take under a millisecond: after a crash, a journal that lacks
    /// the last edits sent cannot always [confirm](crate::Event::Unconfirmed) the earlier ones. See
    /// `journal/from-hand-to-screen.md`.
    pub send_unstored: bool,
    /// Whether to report each remote edit with [`Event::Applied`](crate::Event::Applied).
    pub report_applied: bool,
    /// Whether to note what an editor's undo [needs to know](loft_layout::Overheard) of colleagues' edits.
    pub has_undo: bool,
    /// Whether the inbox is the user's, and not only that of this copy's writers and of those that it
    /// [recalls](crate::LocalCopy::recall). Many people may share the cluster's secret, so with that it never is.
    pub has_users_inbox: bool,
    /// Whether edits that cannot be sent are [kept on a branch](crate::Event::Shelved), as they are for a person.
    pub shelves: bool,
    /// A server that sends nothing for this long is left for another.
    pub silence_us: u64,
    /// So is one that takes this long to answer a hello or to save an edit.
    pub stall_us: u64,
    /// An edit from a node's future is handed back once it has waited there for this long.
    pub early_wait_us: u64,
    /// The least time between background checks of the whole digest, and from opening to the first.
    pub check_interval_us: u64,
    /// A stored copy is folded once its feed is larger than its snapshot, and than this.
    pub fold_from_bytes: usize,
    /// With more than this deposited, it waits for the servers to release them, and does not send them again.
    pub long_backlog_edits: usize,
    /// With this many unsaved edits, new ones are refused.
    pub max_unsaved_edits: usize,
    /// With this many bytes of unsaved edits, new ones are refused.
    pub max_unsaved_bytes: usize,
    /// With this many edits unsaved that were made since the copy last connected, new ones are refused.
    pub max_edits_ahead: u64,
    /// While offline or cut off from the arbiter, definitions past this many pending are refused.
    pub max_pending_cut_off: usize,
}

impl Config {
    /// The default of `check_interval_us`.
    pub const CHECK_INTERVAL_US: u64 = 60_000_000;

    /// A copy checks one in this many of the slices that it is offered, so that copies which share a machine do not
    /// all pause together. It has no factor in common with the number of slices, so each still gets its turn.
    pub const SLICE_TURNS: u64 = 5;

    pub(crate) fn takes_slice(&self, mark: u64) -> bool {
        mark % Self::SLICE_TURNS == self.seed % Self::SLICE_TURNS
    }

    /// The default settings.
    pub fn new(layout: impl Into<String>, secret: impl Into<String>, servers: usize, seed: u64) -> Self {
        Config {
            layout: layout.into(),
            secret: secret.into(),
            servers,
            relays: 0,
            far: 0,
            has_second: true,
            dozing: Some(crate::Dozing::default()),
            seed,
            journal: false,
            send_unstored: false,
            report_applied: false,
            has_undo: false,
            shelves: false,
            has_users_inbox: false,
            silence_us: 100_000,
            stall_us: 150_000,
            early_wait_us: loft_wire::EARLY_WAIT_US,
            check_interval_us: Self::CHECK_INTERVAL_US,
            fold_from_bytes: 256 << 10,
            long_backlog_edits: loft_wire::LONG_BACKLOG_EDITS,
            max_unsaved_edits: 1_000_000,
            max_unsaved_bytes: 256 << 20,
            max_edits_ahead: 50_000,
            max_pending_cut_off: 10_000,
        }
    }

    /// The user whose inbox the copy has, if it is anybody's.
    pub(crate) fn inbox_user(&self) -> Option<Author> {
        Some(Author::of_secret(&self.secret)).filter(|&user| self.has_users_inbox && user != Author::SECRET)
    }

    /// Whether servers let this user follow a writer's inbox.
    pub(crate) fn may_have(&self, writer: Writer) -> bool {
        [Author::of_writer(writer.get()), Some(Author::SECRET)]
            .contains(&Some(Author::of_secret(&self.secret)))
    }

    /// A writer that servers will take from this user.
    pub(crate) fn writer(&self, random: u64) -> Writer {
        Writer::from_random(Author::of_secret(&self.secret).writer(random))
    }
}
