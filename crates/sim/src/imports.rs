//! Imports that arrive in loads during the storm, with impatient sweepers, and the check that each is all or nothing.

use std::collections::BTreeSet;

use loft_authoring::{Delivery, Next, Rehearsal, Sweeper};
use loft_layout::{Hanging, Id, Layout, Op, Request, Value, Writer};

use crate::checks::{Check, Checked, ensure};
use crate::dice::Topic;
use crate::queue::MS;
use crate::world::{Event, World};

/// The seeds from here on have imports. They are otherwise like those from 0 on.
pub const FIRST_IMPORTING_SEED: u64 = 100_000_000;
const IMPORTING_SEEDS: u64 = 10_000_000;
const MOST_IMPORTS: usize = 4;
const SHAPES: usize = 6;

pub fn has_imports(seed: u64) -> bool {
    (FIRST_IMPORTING_SEED..FIRST_IMPORTING_SEED + IMPORTING_SEEDS)
        .contains(&(seed % crate::FIRST_CHANGING_SEED))
}

enum State {
    Going(Delivery),
    Done,
    /// Its copy has crashed, or has been refused.
    Stopped,
}

struct Import {
    copy: usize,
    writer: Writer,
    state: State,
    /// Those that it has made so far, and how many it is to make.
    edits: Vec<usize>,
    length: usize,
}

#[derive(Default)]
pub struct Imports {
    all: Vec<Import>,
    sweeper: Sweeper,
    sweepings: Vec<usize>,
    /// Their shapes that some copy has listed.
    shown: BTreeSet<Id>,
}

fn shape_name(import: usize, shape: usize) -> String {
    format!("I{import}_{shape}")
}

fn listed(layout: &Layout, import: usize) -> Vec<Id> {
    let is_its = |name: &str| (0..SHAPES).any(|shape| name == shape_name(import, shape));
    layout.shapes().filter(|it| is_its(it.given_name())).map(|it| it.id()).collect()
}

impl World<'_> {
    /// Each import takes a step, and one may start. A sweeper does not sync here, so it often gives up one that goes on.
    pub fn tend_imports(&mut self) -> Checked {
        self.dice.turn(Topic::Imports);
        let gap_us = self.dice.of(Topic::Imports).scale(10 * MS..=300 * MS);
        self.queue.after(gap_us, Event::Import);
        let mut ready = self.running_copies();
        ready.retain(|&copy| self.desks[copy].copy().is_ready() && !self.is_twin(copy));
        let Some(&copy) = self.dice.of(Topic::Imports).choose(&ready) else { return Ok(()) };
        if self.imports.all.len() < MOST_IMPORTS && self.dice.of(Topic::Imports).percent(10) {
            self.start_import(copy)?;
        }
        for import in 0..self.imports.all.len() {
            if ready.contains(&self.imports.all[import].copy) {
                self.step_import(import)?;
            }
        }
        let looks = if self.dice.of(Topic::Imports).percent(8) { 30 } else { 0 };
        self.sweep(copy, looks).map(drop)
    }

    fn start_import(&mut self, copy: usize) -> Checked {
        let (number, running) = (self.imports.all.len(), self.desks[copy].copy());
        let (mut clone, writer, name) =
            (running.layout().clone(), running.writer(), |it| shape_name(number, it));
        let create = |it| {
            let values =
                vec![("x".into(), Value::Number(it as i64)), ("spool".into(), Value::Text("S1".into()))];
            Request::Create { shape: name(it), kind: "box".into(), values }
        };
        let define = |id: String, eq| Request::Define { constraint: id, eq, adjust: None, computes: None };
        let chain =
            (1..SHAPES).map(|it| define(name(it), format!("{}.x = {}.x + 5", name(it), name(it - 1))));
        let old = clone
            .shapes()
            .find(|it| it.kind() == "box")
            .map(|it| loft_layout::attribute_name(&it.name(), "y"));
        let tie = old.map(|old| define(name(0), format!("{old} = {}.y + 7", name(0))));
        let check = Request::Check { check: name(0), rule: format!("{}.x >= {}.x", name(1), name(0)) };
        let requests = Vec::from_iter((0..SHAPES).map(create).chain(tie).chain(chain).chain([check]));
        let mut rehearsal = Rehearsal::new(&clone, Writer::from_random(1));
        for load in requests.chunks(4) {
            rehearsal.add(&mut clone, load.to_vec()).expect("its ids are new");
        }
        let delivery = rehearsal.finish(&clone);
        let (length, state) = (delivery.progress().1 + 2, State::Going(delivery));
        self.imports.all.push(Import { copy, writer, state, edits: Vec::new(), length });
        self.step_import(number)
    }

    fn step_import(&mut self, number: usize) -> Checked {
        let &mut Import { copy, writer, state: State::Going(ref mut delivery), .. } =
            &mut self.imports.all[number]
        else {
            return Ok(());
        };
        let running = self.desks[copy].copy();
        let is_saved = running.unsaved() == 0;
        self.imports.all[number].state = match delivery.next(running.layout(), writer) {
            _ if !self.desks[copy].handed_back.is_empty() => State::Stopped,
            Ok(Next::Done) if is_saved => State::Done,
            Ok(Next::Wait | Next::Done) => return Ok(()),
            Ok(Next::Make(request)) => {
                let index = self.history.edits.len();
                self.imports.all[number].edits.push(index);
                self.edit(copy, &request)?;
                if self.history.edits.len() > index {
                    return Ok(());
                }
                self.imports.all[number].edits.pop();
                State::Stopped
            }
            Err(_) => State::Stopped,
        };
        Ok(())
    }

    /// Says whether there was anything to do.
    fn sweep(&mut self, copy: usize, looks: usize) -> Checked<bool> {
        let (layout, index) = (self.desks[copy].copy().layout(), self.history.edits.len());
        (0..looks).for_each(|_| self.imports.sweeper.look(layout));
        let Some(request) = self.imports.sweeper.next(layout) else { return Ok(false) };
        self.edit(copy, &request)?;
        self.imports.sweepings.extend(index..self.history.edits.len());
        Ok(true)
    }

    /// No copy lists anything of an import before it has the ruling that accepts its last edit.
    pub fn check_nothing_shows_early(&mut self, copy: usize) -> Checked {
        let desk = &mut self.desks[copy];
        for (number, import) in self.imports.all.iter().enumerate() {
            let last = import.edits.get(import.length - 1).map(|&it| &self.history.edits[it].edit);
            let mut rulings = self.history.rulings.iter().take(desk.holds.rulings as usize);
            let is_accepted = last.and_then(|it| it.definitions().next()).is_some_and(|lock| {
                rulings
                    .any(|it| it.ruling.verdicts.judges(lock) && it.ruling.verdicts.rejection(lock).is_none())
            });
            let shown = listed(desk.copy().layout(), number);
            ensure!(
                is_accepted || shown.is_empty(),
                Check::Imports,
                "c{copy} lists {shown:?} of import {number} too soon"
            );
            self.imports.shown.extend(shown);
        }
        Ok(())
    }

    /// A sweep takes nothing that any copy has listed, and nothing that a person has made.
    fn check_sweepings(&self) -> Checked {
        let edit = |index: &usize| &self.history.edits[*index].edit;
        let imported =
            Vec::from_iter(self.imports.all.iter().flat_map(|it| &it.edits).map(|it| edit(it).span()));
        let is_litter =
            |id: &Id| imported.iter().any(|it| it.contains(id)) && !self.imports.shown.contains(id);
        for sweeping in self.imports.sweepings.iter().map(edit) {
            let named = sweeping.named().map(|run| *run.start());
            let taken = sweeping.deletions().map(|(_, shape)| shape).chain(sweeping.removals()).chain(named);
            let work = Vec::from_iter(taken.filter(|id| !is_litter(id)));
            ensure!(work.is_empty(), Check::Imports, "a sweep has taken {work:?}");
        }
        Ok(())
    }

    /// A new copy sweeps until nothing is left to do.
    pub fn clear_up_imports(&mut self) -> Checked {
        if self.imports.all.is_empty() {
            return Ok(());
        }
        let copy = self.open_copy(0, None, None)?;
        for _ in 0..10 * MOST_IMPORTS {
            self.sync(copy)?;
            self.wait_until(Check::Liveness, Self::why_not_at_rest)?;
            if !self.sweep(copy, 30)? {
                break;
            }
        }
        for number in 0..self.imports.all.len() {
            if self.running_copies().contains(&self.imports.all[number].copy) {
                self.step_import(number)?;
            }
        }
        Ok(())
    }

    /// An import whose last edit was accepted is there, but for what people have deleted. Nothing is left of any other.
    pub fn check_imports(&mut self, at_rest: &Layout) -> Checked {
        self.check_sweepings()?;
        let edit = |index: usize| &self.history.edits[index].edit;
        let by_people = (0..self.history.edits.len()).filter(|it| !self.imports.sweepings.contains(it));
        let deleted = Vec::from_iter(by_people.flat_map(|it| edit(it).deletions()).map(|(_, shape)| shape));
        for (number, import) in self.imports.all.iter().enumerate() {
            let lock = import.edits.get(import.length - 1).and_then(|&it| edit(it).definitions().next());
            let mut verdicts = self.history.rulings.iter().map(|it| &it.ruling.verdicts);
            let verdict = lock.and_then(|id| Some(verdicts.find(|it| it.judges(id))?.rejection(id)));
            let mut parts = import.edits.iter().skip(1).flat_map(|&it| edit(it).parts());
            if verdict == Some(None) {
                self.tally.path("an import was shown");
                let shown = listed(at_rest, number);
                let is_missing = |id| !shown.contains(&id) && !deleted.contains(&id);
                let missing = parts.find(|&(id, op)| matches!(op, Op::Create { .. }) && is_missing(id));
                ensure!(missing.is_none(), Check::Imports, "import {number} lacks {missing:?}");
                continue;
            }
            self.tally.path(if verdict.is_some() {
                "an import lost to a sweeper"
            } else {
                "an import stopped half way"
            });
            ensure!(!matches!(import.state, State::Done), Check::Imports, "import {number} was called done");
            let is_there = |id| {
                at_rest.shape_with(id).is_some()
                    || at_rest.has_constraint(id)
                    || at_rest.check_with(id).is_some()
            };
            let left = parts.find(|&(id, _)| is_there(id));
            ensure!(left.is_none(), Check::Imports, "import {number} has left {left:?}");
        }
        let left = at_rest.curtains().into_iter().find(|it| it.hanging != Hanging::Abandoned);
        ensure!(left.is_none(), Check::Imports, "{left:?} is still there");
        Ok(())
    }
}
