//! The one test of having caught up.
//!
//! A server is *whole* when it holds the layout, the register, the releases, the history and the stored past, or
//! all of them that any server has. It serves sooner than that, but no other disk can be spared until then.

use super::Server;
use crate::config::planted;
use crate::files::FileKind;

impl Server {
    /// The number of rulings as of which it is whole, or what it has yet to do.
    pub(super) fn whole(&self) -> Result<u64, String> {
        let cx = &self.cx;
        if !self.cx.is_member() {
            return Err("copy the layout".into());
        }
        if self.settlement.lacks_past(cx, &self.shelf) {
            return Err("copy the stored past".into());
        }
        let mendings = self.files.values().filter(|_| !planted!(cx.config, WholeWithoutFiles));
        mendings.map(|it| it.whole(cx)).try_fold(cx.replica.visible().rulings, |least, it| Ok(least.min(it?)))
    }

    /// What it has yet to do before it is whole as of the register that it shows.
    pub(super) fn unfinished(&self) -> Option<String> {
        self.whole().err().or_else(|| self.files.get(&FileKind::Release)?.unchecked(&self.cx))
    }
}
