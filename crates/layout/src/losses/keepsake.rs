//! Handing saved work on to a later copy of the same person, which goes on watching it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::stakes::{Fate, Remains, Stake};
use super::watch::{Claim, Grave};
use super::{Note, Watch};
use crate::{Id, Layout, Writer, WrittenBy};

const MOST_KEPT: usize = 1_000;
/// Of deleted shapes, and of earlier writers.
const FEW_KEPT: usize = 100;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Keepsake {
    /// Until when the copy was in touch with every site.
    until_us: u64,
    /// Each with whether it followed a constraint.
    writes: Vec<(Stake, bool)>,
    /// The ids of the shapes of those that are later than `until_us`.
    names: Vec<(Id, Box<str>)>,
    /// The person's writers, each with the time up to which its edits are known.
    writers: Vec<(Writer, u64)>,
    deleted: Vec<Note>,
    told: Vec<Id>,
}

impl Watch {
    /// The newest claims and deletions, as text for [`inherit`](Self::inherit). `until_us` is when the copy was last in
    /// touch with every site, in the time of edits.
    pub fn keepsake(&self, until_us: u64) -> String {
        let claims = || self.claims.values().rev().filter(|it| !it.rests).take(MOST_KEPT);
        let apart = claims().filter(|it| it.write.priority.time() > until_us);
        let mut writers = Vec::from_iter(self.forebears.clone());
        writers.extend(self.writers.iter().map(|&writer| (writer, self.latest_time)));
        writers.sort_unstable_by_key(|&(_, time)| std::cmp::Reverse(time));
        writers.truncate(FEW_KEPT);
        let note = |(identity, Grave { remains, .. }): (Id, &Grave)| Note {
            identity,
            shape: remains.name.clone(),
            remake: remains.remake.clone(),
        };
        let keepsake = Keepsake {
            until_us,
            writes: claims().map(|it| (it.write.clone(), it.follows)).collect(),
            names: apart.filter_map(|it| Some((it.write.shape, it.name.clone()?))).collect(),
            writers,
            deleted: self
                .deleted
                .newest()
                .take(FEW_KEPT)
                .filter(|it| it.1.remains.remake.len() <= MOST_KEPT)
                .map(note)
                .collect(),
            told: self.told.iter().copied().collect(),
        };
        serde_json::to_string(&keepsake).expect("it is plain data")
    }

    /// Takes over an earlier copy's claims, and its part in whatever has yet to arrive. The layout does not say whether a
    /// claim that has fallen meanwhile was seen. It counts as lost if it was made out of touch, or fell to an edit that was. Solve first.
    pub fn inherit(&mut self, layout: &Layout, keepsake: &str) -> serde_json::Result<()> {
        let Keepsake { until_us, writes, names, writers, deleted, told } = serde_json::from_str(keepsake)?;
        self.told.extend(told);
        for (writer, time) in writers {
            let known = self.forebears.entry(writer).or_default();
            (*known, self.latest_time) = (time.max(*known), time.max(self.latest_time));
        }
        for Note { identity, shape, remake } in deleted.into_iter().rev() {
            if layout.shapes.find(identity).is_none() && !self.deleted.entries.contains_key(&identity) {
                self.deleted.insert(
                    identity,
                    Grave { remains: Remains { name: shape, remake }, by: None, ticket: None },
                );
            }
        }
        let names = BTreeMap::from_iter(names);
        for (write, follows) in writes {
            let (priority, fate) = (write.priority, layout.fate(&write));
            let rival = || if follows { layout.rewriter(&write) } else { layout.latest_behind(&write) };
            let was_apart = names.contains_key(&write.shape) && priority.time() > until_us;
            let is_lost = || match rival() {
                Some(it) => {
                    it > priority && (was_apart || it.time() <= until_us) && it.writer() != priority.writer()
                }
                None => was_apart && layout.shapes.find(write.shape).is_none(),
            };
            if fate != Fate::Fallen || is_lost() {
                let name = layout.shape_with(write.shape).map(|shape| shape.name().into());
                let name = name.or_else(|| names.get(&write.shape).cloned());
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
