//! Handing saved work on to a later copy of the same person, which goes on watching it.

use serde::{Deserialize, Serialize};

use super::Watch;
use super::stakes::{Fate, Stake};
use super::watch::Claim;
use crate::{Layout, WrittenBy};

const MOST_KEPT: usize = 1_000;

#[derive(Serialize, Deserialize)]
struct Keepsake {
    /// Until when these writes were watched.
    until_us: u64,
    /// Each with whether it followed a constraint.
    writes: Vec<(Stake, bool)>,
}

impl Watch {
    /// The newest claims, as text for [`inherit`](Self::inherit). `now_us` is in the time of edits.
    pub fn keepsake(&self, now_us: u64) -> String {
        let writes = self.claims.values().rev().filter(|it| !it.rests).take(MOST_KEPT);
        let writes = writes.map(|it| (it.write.clone(), it.follows));
        serde_json::to_string(&Keepsake { until_us: now_us, writes: writes.collect() })
            .expect("it is plain data")
    }

    /// Takes over an earlier copy's claims. The layout does not say whether one that has fallen meanwhile was seen. It
    /// counts as lost only if it fell to an edit that was made, out of touch, while that copy was still watching. Solve first.
    pub fn inherit(&mut self, layout: &Layout, keepsake: &str) -> serde_json::Result<()> {
        let Keepsake { until_us, writes } = serde_json::from_str(keepsake)?;
        for (write, follows) in writes {
            let (priority, fate) = (write.priority, layout.fate(&write));
            let rival = || if follows { layout.rewriter(&write) } else { layout.latest_behind(&write) };
            let is_lost = || {
                rival().is_some_and(|it| {
                    it > priority && it.time() <= until_us && it.writer() != priority.writer()
                })
            };
            if fate != Fate::Fallen || is_lost() {
                let name = layout.shape_with(write.shape).map(|shape| shape.name().into());
                let claim = Claim { sure: fate != Fate::Fallen, follows, ..Claim::new(write, name, 0) };
                self.claims.entry(priority).or_insert(claim);
            }
        }
        Ok(())
    }
}

impl Layout {
    /// The latest write of the source that a write's attribute has its value from.
    fn latest_behind(&self, write: &Stake) -> Option<crate::Priority> {
        let attribute = self.attribute_view(self.attr_of(write.shape, &write.field)?);
        Some(attribute.derivation().last().map_or(Some(attribute), |(_, input)| input)?.written())
    }
}
