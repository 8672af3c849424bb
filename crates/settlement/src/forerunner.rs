//! A scratch trailing copy that runs ahead of the arbiter, and cuts whatever edits it is given, to see what they replaced.
//!
//! A definition or a freeze that has no verdict holds, as it does on any copy. A thaw and the end of an import do not.

use std::collections::BTreeSet;

use loft_layout::raw::RAISED;
use loft_layout::{DecodeError, Edit, Id, Layout, Op, Ruling};

use crate::lost::Recorder;
use crate::{AnnalsError, Library, Retention, Settlement, Trailing, Volume, Watch};

/// It releases nothing, and no other copy hears of it.
#[derive(Clone)]
pub struct Forerunner {
    trailing: Trailing,
    /// What takes effect only with a verdict, and has none. It is skipped as if it were rejected.
    withheld: BTreeSet<Id>,
    is_overruled: bool,
}

impl Trailing {
    /// One that goes on from here, between two cuts.
    pub fn forerunner(&self) -> Forerunner {
        let recorder = if let Watch::On(it) = &self.watch { it.for_gestures() } else { Recorder::default() };
        let trailing = Self {
            layout: self.layout.clone(),
            progress: self.progress.clone(),
            annals: self.annals.clone(),
            forked: self.forked.clone(),
            watch: Watch::On(recorder.into()),
            ..Self::default()
        };
        Forerunner { trailing, withheld: BTreeSet::new(), is_overruled: false }
    }

    /// One that also goes on watching for lost work, so that all its rows count.
    pub fn watchful_forerunner(&self) -> Forerunner {
        let mut forerunner = self.forerunner();
        if let Watch::On(_) = self.watch {
            forerunner.trailing.watch = self.watch.clone();
        }
        forerunner
    }
}

fn awaits_verdict(op: &Op) -> bool {
    matches!(op, Op::Thaw(_)) || matches!(op, Op::Define { name, .. } if **name == *RAISED)
}

impl Forerunner {
    /// Buffers an edit. `is_judged` says whether the trailing copy had noted its verdicts.
    pub fn add(&mut self, edit: Edit, is_judged: bool) {
        let Trailing { progress, layout, .. } = &mut self.trailing;
        for (id, _) in edit.parts().filter(|(_, op)| !is_judged && awaits_verdict(op)) {
            if !layout.has_seen(id) && !progress.buffered.contains(&edit) && progress.rejected.insert(id) {
                self.withheld.insert(id);
            }
        }
        self.trailing.add(edit);
    }

    /// Learns a ruling's verdicts, after the edits that they are for.
    pub fn note(&mut self, ruling: &Ruling) {
        let (Trailing { progress, layout, .. }, verdicts) = (&mut self.trailing, &ruling.verdicts);
        for id in self.withheld.extract_if(.., |&id| verdicts.judges(id)) {
            progress.rejected.remove(&id);
            self.is_overruled |= layout.has_seen(id);
        }
        self.is_overruled |= verdicts.rejected.iter().any(|it| layout.has_seen(it.id));
        self.trailing.note(ruling);
    }

    /// Whether a verdict has gone against what it had cut. A new one would do better.
    pub fn is_overruled(&self) -> bool {
        self.is_overruled
    }

    /// The times of the edits that wait for a cut.
    pub fn waiting_us(&self) -> impl Iterator<Item = u64> {
        self.trailing.progress.buffered.iter().map(|edit| edit.time)
    }

    /// The time up to which it has cut.
    pub fn bound(&self) -> u64 {
        self.trailing.bound()
    }

    /// The oldest time that it can go back to.
    pub fn horizon_us(&self) -> u64 {
        self.trailing.horizon_us()
    }

    /// [Cuts](Trailing::cut), but releases nothing. Unless it is watchful, only the rows for what was replaced mean anything.
    pub fn cut(
        &mut self,
        bound_us: u64,
        retention: Retention,
        library: &mut dyn Library,
    ) -> Result<Settlement, AnnalsError> {
        self.trailing.cut(bound_us, Some(retention), library)
    }

    /// The volumes that it can go back through.
    pub fn volumes(&self) -> impl Iterator<Item = &Volume> {
        self.trailing.volumes()
    }

    /// All of it, without the volumes' contents.
    pub fn checkpoint(&self) -> Vec<u8> {
        let own =
            postcard::to_stdvec(&(&self.withheld, self.is_overruled)).expect("a vector takes any bytes");
        [own, self.trailing.checkpoint()].concat()
    }

    /// Reads that.
    pub fn load(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ((withheld, is_overruled), rest) = postcard::take_from_bytes(bytes)?;
        Ok(Self { trailing: Trailing::load(rest)?, withheld, is_overruled })
    }

    /// The layout as of its last cut.
    pub fn layout(&self) -> &Layout {
        &self.trailing.layout
    }

    /// The same, if it is to go no further.
    pub fn into_layout(self) -> Layout {
        self.trailing.layout
    }
}
