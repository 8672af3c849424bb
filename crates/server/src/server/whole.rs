//! The one test of having caught up.
//!
//! A server is *whole* when it holds the layout, the register, the releases, the history and the stored past, or
//! all of them that any server has. It serves sooner than that, but no other disk can be spared until then.

use loft_wire::Vector;

use super::Server;

/// What the driver has found of the releases and the history, which it keeps beside the log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Files {
    /// It has yet to look.
    #[default]
    Unchecked,
    /// It lacks this, in words, and a peer may have it.
    Lacking(String),
    /// It has those of all these items.
    Held(Vector),
}

impl Server {
    /// Takes the driver's last finding. A driver that never gives one keeps no files.
    pub fn set_files(&mut self, files: Files) {
        self.files = Some(files);
    }

    /// The number of rulings as of which it is whole, or what it has yet to do.
    pub(super) fn whole(&self) -> Result<u64, String> {
        let cx = &self.cx;
        if self.join.is_some() {
            return Err("copy the layout".into());
        }
        if self.settlement.lacks_past(cx, &self.shelf) {
            return Err("copy the stored past".into());
        }
        match &self.files {
            None => Ok(cx.replica.visible().rulings),
            Some(Files::Lacking(what)) => Err(format!("copy {what}")),
            // The driver is shown each item, but must look for those that came in a patch.
            Some(Files::Held(checked)) if checked.covers(cx.replica.merged()) => Ok(checked.rulings),
            Some(_) => Err("check its releases and history".into()),
        }
    }
}
