//! The end of a cut: the open writes that no longer show become entries, and the cut's rows are put in order.

use std::collections::BTreeSet;

use loft_layout::{AttributeView, Id, Layout, Priority};
use rustc_hash::FxHashMap;

use super::{Cut, Recorder, note_write};
use crate::lost::open::{Rules, Write};
use crate::lost::spared::unnaming;
use crate::lost::{Entry, Grave, Row, Shape, Work, reading};

impl Recorder {
    /// The rows of a cut, given the layout that it came to. `is_awaited` says which rejected definitions may yet come,
    /// and `is_excused` which writes [level 7](crate::level_7) does not call lost.
    pub fn end_cut(
        &mut self,
        layout: &mut Layout,
        is_awaited: impl Fn(Id) -> bool,
        mut is_excused: impl FnMut(Priority, AttributeView, Option<Priority>) -> bool,
    ) -> Vec<Row> {
        self.rejections.retain(|&id, _| is_awaited(id));
        self.gestures.end_cut();
        let mut cut = std::mem::take(&mut self.cut);
        self.aftermath.is_upgraded = !cut.is_at_level_6();
        self.stirred.shapes.extend(cut.winners.shapes());
        let fallen = self.stirred.fallen(layout, &self.open).into_iter();
        let mut lost = Vec::from_iter(fallen.filter_map(|at| Some((at, self.open.remove(at)?))));
        let on_lines = self.follow_lines(layout, &mut cut, &mut lost);
        let untold = lost.iter().filter(|(at, Write { place: (shape, field), .. })| {
            let last_lost = self.contests.get(shape).and_then(|it| it.get(field)).map(|it| it.newest_lost);
            let attribute = layout.raw().attr_of(*shape, field).map(|it| layout.raw().attribute_view(it));
            !cut.forgiven.contains(at) && !attribute.is_some_and(|it| is_excused(*at, it, last_lost))
        });
        let untold = Vec::from_iter(untold).into_iter();
        let mut entries = Vec::from_iter(untold.map(|(at, write)| reading::entry(layout, *at, write)));
        entries.iter_mut().for_each(|it| cut.winners.amend(it));
        for winner in entries.iter_mut().filter(|_| cut.rules == Rules::Level8).flat_map(|it| &mut it.winner)
        {
            *winner = layout.freeze_with(*winner).map_or(*winner, |it| loft_layout::pins_of(it.id()));
        }
        for entry in &mut entries {
            if let Work::Write { shape: Shape { handle, .. }, field, value } = &mut entry.work {
                // Every server must write the same rows, and release 0.5.0 has an emptying as the empty value.
                if cut.rules < Rules::Level8 {
                    *value = value.or_empty(field);
                }
                handle.origin = self.lines.origin_of(layout, handle.shape).unwrap_or(handle.origin);
            }
        }
        let spared = BTreeSet::from_iter(lost.iter().map(|it| it.0).filter(|it| cut.spared.contains(it)));
        self.rows = unnaming(std::mem::take(&mut self.rows), &spared);
        if !cut.is_at_level_6() && !lost.is_empty() {
            self.aftermath.remember(&lost);
        }
        if cut.rules == Rules::Level8 {
            self.aftermath.lost.forget_later_writes();
        }
        for (priority, write) in lost {
            let (shape, field) = &write.place;
            let latest = reading::decider(layout, *shape, field)
                .map(|attr| layout.raw().attribute_view(attr).written());
            if latest.is_some() {
                self.contest(*shape, field.clone(), priority);
            }
            let later = write
                .later
                .into_iter()
                .chain(latest.filter(|&it| it > priority && !loft_layout::is_thawed(it)));
            later.for_each(|later| note_write(&mut cut.wrote, write.place.clone(), later));
        }
        let may_have_returned = |it: &&Entry| {
            it.shape().is_some_and(|it| {
                it.handle.origin != it.identity() || layout.shape_with(it.identity()).is_none()
            })
        };
        let returned = entries.iter().filter(|_| !cut.is_at_level_6()).filter(may_have_returned);
        self.rows.extend(returned.map(|it| Row::OnLine(it.key())));
        entries.extend(cut.namesakes.into_iter().filter_map(|(id, it)| reading::renaming(layout, it, id)));
        entries.into_iter().for_each(|entry| self.lose(entry));
        let wrote =
            cut.wrote.into_iter().map(|(((shape, field), _), write)| Row::Wrote { shape, field, write });
        self.rows.extend(wrote.chain(on_lines).chain(cut.closed));
        self.rows.retain(|row| !matches!(row, Row::Lost(entry) if reading::is_nobodys(layout, entry)));
        recognised(std::mem::take(&mut self.rows))
    }

    /// Leaves out the writes to deleted shapes that their people have replaced on those lines, and returns the rows
    /// that close such entries of earlier cuts.
    fn follow_lines(
        &mut self,
        layout: &Layout,
        cut: &mut Cut,
        fallen: &mut Vec<(Priority, Write)>,
    ) -> Vec<Row> {
        let (lines, mut wrote) = (&mut self.lines, std::mem::take(&mut cut.wrote_on_lines));
        wrote.iter_mut().for_each(|(((origin, field), _), it)| *it = lines.note_write(*origin, field, *it));
        let successor = |at: Priority, Write { place: (shape, field), .. }: &Write| {
            let origin = lines.origin_of(layout, *shape).filter(|_| layout.shape_with(*shape).is_none())?;
            Some(((origin, field.clone()), lines.successor(origin, field, at)?))
        };
        fallen.retain(|(at, write)| successor(*at, write).is_none());
        let earlier = cut.deleted.iter().flat_map(|&shape| self.aftermath.lost.on(shape));
        earlier.filter_map(|(at, it)| successor(at, it)).for_each(|it| note_write(&mut wrote, it.0, it.1));
        lines.trim();
        wrote
            .into_iter()
            .map(|(((origin, field), _), write)| Row::WroteOnLine { origin, field, write })
            .collect()
    }
}

/// Shows each entry the graves that came before it in the same cut.
fn recognised(mut rows: Vec<Row>) -> Vec<Row> {
    let mut graves = FxHashMap::<Id, &Grave>::default();
    for row in &mut rows {
        match row {
            Row::Buried(grave) => _ = graves.insert(grave.shape.identity(), grave),
            Row::Lost(entry) => {
                entry.shapes().iter().filter_map(|it| graves.get(it)).for_each(|it| entry.recognise(it));
            }
            _ => {}
        }
    }
    rows
}
