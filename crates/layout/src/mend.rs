//! Replacing a live layout with one that was rebuilt from the same edits and rulings.

use crate::Layout;

impl Layout {
    pub(crate) fn mend(&mut self, mut rebuilt: Layout, may_replace: bool) -> bool {
        rebuilt.solve();
        self.solve();
        for (writer, progress) in self.writers.iter().filter(|(_, progress)| progress.retired) {
            rebuilt.retire(writer, progress.seq);
        }
        let differs = rebuilt.writers != self.writers
            || rebuilt.digest() != self.digest()
            || rebuilt.ranks_digest() != self.ranks_digest();
        if differs && may_replace {
            rebuilt.rejections = std::mem::take(&mut self.rejections);
            rebuilt.heirs = std::mem::take(&mut self.heirs);
            rebuilt.removed.extend(self.removed.listed());
            rebuilt.latest_time = rebuilt.latest_time.max(self.latest_time);
            *self = rebuilt;
        }
        differs
    }
}

#[cfg(test)]
mod tests {
    use crate::field::RECORDED_RANKS;
    use crate::{Edit, Field, Layout, Op, Value, Writer};

    #[test]
    fn an_audit_sees_a_noted_rank_that_differs() {
        let [mut live, rebuilt] = [1, 2].map(|rank| {
            let (mut layout, writer) = (Layout::new(), Writer::from_random(1));
            let ops = vec![Op::Create { name: "V".into(), kind: "valve".into(), values: Default::default() }];
            layout.apply(&Edit { writer, seq: 1, time: 1, ops });
            let (shape, field) = (
                crate::Ref::new(layout.shape("V").unwrap().id(), Default::default()),
                Field::Number(RECORDED_RANKS[2].into()),
            );
            let ops = vec![Op::Write { shape, field, value: Value::Number(rank) }];
            layout.apply(&Edit { writer, seq: 2, time: 2, ops });
            layout
        });
        assert!(live.mend(rebuilt.clone(), true));
        assert!(!live.mend(rebuilt, true));
    }
}
