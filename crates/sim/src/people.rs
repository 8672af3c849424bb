//! What people do at their desks: edit, sync, crash, and copy their folders.

use loft_layout::{Op, Reason, Request};

use crate::checks::{Checked, order};
use crate::dice::Topic;
use crate::queue::{MS, SECOND};
use crate::twins::mark_for;
use crate::workload;
use crate::world::{Event, World, note};

/// No more folders are cloned once this many copies are running.
pub const MAX_COPIES: usize = 8;

impl World<'_> {
    /// Somebody does something, and the next act is scheduled.
    pub fn act(&mut self) -> Checked {
        self.dice.turn(Topic::Acts);
        let gap_us = self.dice.of(Topic::Acts).within(0..=2 * self.scenario.edit_gap_us);
        self.queue.after(gap_us, Event::Act);
        let mut ready = self.running_copies();
        ready.retain(|&copy| self.desks[copy].copy().is_ready());
        let Some(&copy) = self.dice.of(Topic::Acts).choose(&ready) else { return Ok(()) };
        match self.dice.of(Topic::Acts).index(20) {
            0 => self.sync(copy),
            // A burst is concurrent even where the network is quick.
            1..=3 => (0..3).try_for_each(|_| {
                let other = self.dice.of(Topic::Acts).pick(&ready);
                self.edit_at_random(other)
            }),
            4 => {
                let other = self.dice.of(Topic::Acts).pick(&ready);
                self.edit_in_the_same_microsecond([copy, other])
            }
            5 => self.dismiss(copy),
            _ => self.edit_at_random(copy),
        }
    }

    pub fn edit_at_random(&mut self, copy: usize) -> Checked {
        self.dice.turn(Topic::Person(copy));
        let request = workload::request(
            self.dice.of(Topic::Person(copy)),
            &self.scenario.habits,
            self.desks[copy].copy().layout(),
        );
        let freezing = self.has_freezes.then(|| {
            crate::freezes::request(self.dice.of(Topic::Person(copy)), self.desks[copy].copy().layout())
        });
        let request = freezing.flatten().unwrap_or(request);
        let request = if self.has_posts { self.with_posting(copy, request) } else { request };
        let request = if self.has_pastes { self.with_pasting(copy, request) } else { request };
        if !self.is_twin(copy) {
            return self.edit(copy, &request);
        }
        let (request, index) = (self.marked(copy, request), self.history.edits.len());
        self.history.marks.insert(index, mark_for(index));
        self.edit(copy, &request)?;
        self.history.marks.retain(|&edit, _| edit < self.history.edits.len());
        Ok(())
    }

    fn edit_in_the_same_microsecond(&mut self, copies: [usize; 2]) -> Checked {
        let times_us = copies.map(|copy| {
            let now_us = self.copy_clock_us(copy);
            self.desks[copy].copy().server_time(now_us)
        });
        let gap_us = times_us[0].abs_diff(times_us[1]);
        if gap_us < 10 * MS {
            self.desks[copies[usize::from(times_us[1] < times_us[0])]].clock_ahead_us += gap_us;
        }
        copies.into_iter().try_for_each(|copy| self.edit_at_random(copy))
    }

    pub fn edit(&mut self, copy: usize, request: &Request) -> Checked {
        let (now_us, is_twin) = (self.copy_clock_us(copy), self.is_twin(copy));
        let desk = &mut self.desks[copy];
        let applied = match desk.copy().edit(now_us, request) {
            Ok(applied) => applied,
            Err(refusal) => {
                self.tally.work("edits refused on the spot");
                if refusal.reason == Reason::CutOff {
                    self.tally.path("refused a definition while cut off");
                }
                note!(self, Messages, "c{copy} refuses {request:?}: {}", refusal.message);
                return Ok(());
            }
        };
        order::shows_at_once(copy, desk.copy().layout(), request, &applied)?;
        if is_twin {
            self.history.forkers.insert(applied.writer);
            desk.holds = desk.fed(&self.history)?;
        }
        let mut after = desk.holds.clone();
        after.edits.extend(
            desk.own.iter().copied().rfind(|&it| !desk.restored.contains(it)).filter(|_| applied.seq > 1),
        );
        let index = self.history.made(applied.edit, after)?;
        desk.own.push(index);
        desk.holds.edits.extend((!is_twin).then_some(index));
        self.tally.work("edits made");
        if desk.copy().passed().is_some() {
            self.tally.path("an edit was made between two slices");
        }
        if self.history.edits[index].edit.ops.iter().any(|op| matches!(op, Op::Provisos(_))) {
            self.tally.path("an edit said what it replaced");
        }
        let (time_us, earlier) = (self.history.edits[index].edit.time, &self.history.edits[..index]);
        if earlier.iter().any(|made| made.edit.time == time_us) {
            self.tally.path("two edits had one timestamp");
        }
        note!(
            self,
            Story,
            "c{copy} makes edit {index} ({:?} #{} at {time_us}): {request:?}",
            applied.writer,
            applied.seq
        );
        self.advance_copy(copy)
    }

    pub fn sync(&mut self, copy: usize) -> Checked {
        let wanted = self.history.durable();
        let desk = &mut self.desks[copy];
        let id = desk.copy().sync();
        desk.syncs.push((id, wanted, desk.own.len()));
        note!(self, Story, "c{copy} asks for sync {id}");
        self.advance_copy(copy)
    }

    /// The copy dies. After a while another opens in its place, on its folder if it had one.
    pub fn crash_copy(&mut self, copy: usize) -> Checked {
        self.hang_up(copy);
        let desk = &mut self.desks[copy];
        if self.dice.of(Topic::Faults).percent(50) {
            desk.finish_storing();
        }
        if desk.copy.take().is_some_and(|crashed| crashed.unsaved() > 0) {
            self.tally.path(match desk.folder {
                Some(_) => "a copy crashed with unsaved edits and a folder",
                None => "a copy crashed with unsaved edits and no folder",
            });
        }
        self.reopen(copy)
    }

    /// Another copy opens on a duplicate of this one's folder, while this one goes on.
    pub fn clone_folder(&mut self, copy: usize) -> Checked {
        if self.desks[copy].folder.is_none() || self.running_copies().len() >= MAX_COPIES {
            return Ok(());
        }
        if self.desks[copy].copy().unsaved() > 0 {
            self.tally.path("a folder with unsaved edits was cloned");
        }
        self.reopen(copy)
    }

    /// A laptop may have travelled to another site.
    fn reopen(&mut self, copy: usize) -> Checked {
        let site = if self.dice.of(Topic::Faults).percent(20) {
            self.dice.of(Topic::Faults).index(self.scenario.sites())
        } else {
            self.desks[copy].site
        };
        let shelf = self.shelf_left_by(copy);
        let copy = self.open_copy(site, self.desks[copy].folder.clone(), shelf)?;
        if self.desks[copy].shelf.is_some() && self.dice.of(Topic::Faults).percent(50) {
            return Ok(());
        }
        let delay_us = self.dice.of(Topic::Faults).scale(MS..=4 * SECOND);
        self.queue.after(delay_us, Event::Online { copy });
        self.set_online(copy, false)
    }
}
