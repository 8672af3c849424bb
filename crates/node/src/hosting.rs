//! All that a machine needs of the nodes that it runs, and must do as they do.

use std::path::PathBuf;
use std::sync::Arc;

use axum::Router;
use loft_access::Gate;
use loft_directory::Crowd;
use tokio::sync::watch;

pub use crate::access::{Awaited, DETOUR, HEARD, only_for_own_pages};
pub use crate::brief::{Told, brief_line};
pub use crate::changes::WriteOffs;
pub use crate::cuts::separates;
pub use crate::directory::{
    FIRST_LEVEL, FIRST_ROSTER, LONGEST_WAIT, Receipt, Wanted, ask, file_of, guarded, release_path,
    require_machine, update_from,
};
pub use crate::machine_folder::{ASIDE, folders_in, layouts_in};
pub use crate::members::is_really_new;
pub use crate::past::download;
pub use crate::process::LAST_WORDS;
use crate::process::{Ending, Node};
use crate::register::RegisterHandle;
pub use crate::relay::door::NOTICE;
pub use crate::relay::end_to_end;
pub use crate::rest::{Keepsake, is_use, route_of};
pub use crate::restart::try_program;
pub use crate::shown::{Answered, Notebook, is_about_edits};

/// The first layout's server, where that runs in the machine's own process.
pub struct Resident {
    pub(crate) node: Arc<Node>,
    /// Its data folder.
    pub dir: PathBuf,
    /// Its routes.
    pub router: Router,
}

impl Resident {
    /// Its name, site and address.
    pub fn listed(&self) -> loft_roster::Node {
        self.node.own().listed()
    }

    /// Who may use its layout.
    pub fn gate(&self) -> &Gate {
        &self.node.gate
    }

    /// Its register, which holds the directory.
    pub fn register(&self) -> &RegisterHandle {
        &self.node.register
    }

    /// Whether a node of its layout listens, or once did, at an address that passes a test.
    pub fn any_address(&self, test: impl FnMut(&str) -> bool) -> bool {
        self.node.listing().addresses().any(test)
    }

    /// Its copies and what they are sent, as that changes.
    pub fn watch_crowd(&self) -> watch::Receiver<Crowd> {
        crate::crowd::watch(self.node.clone())
    }

    /// Waits until it goes by a version of the users.
    pub async fn until_heard(&self, version: u64) {
        crate::access::until_heard(&self.node, version).await;
    }

    /// Has the process end.
    pub fn end(&self, ending: Ending) {
        self.node.end(ending);
    }
}
