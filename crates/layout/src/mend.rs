//! Replacing a live layout with one that was rebuilt from the same edits and rulings.

use crate::Layout;

impl Layout {
    pub(crate) fn mend(&mut self, mut rebuilt: Layout, may_replace: bool) -> bool {
        rebuilt.solve();
        self.solve();
        for (writer, progress) in self.writers.iter().filter(|(_, progress)| progress.retired) {
            rebuilt.retire(writer, progress.seq);
        }
        let differs = rebuilt.writers != self.writers || rebuilt.digest() != self.digest();
        if differs && may_replace {
            rebuilt.rejections = std::mem::take(&mut self.rejections);
            rebuilt.removed.extend(self.removed.listed());
            rebuilt.latest_time = rebuilt.latest_time.max(self.latest_time);
            *self = rebuilt;
        }
        differs
    }
}
