//! What to say when two people work on one thing at once.
//!
//! While both drag it, each step overrides one of the other's. Only how that ends is worth telling.

use std::collections::BTreeSet;

use loft_layout::{Cause, Id, Loss, Value, WrittenBy};

use crate::{Editor, Host};

/// Losses are held until no drag has been going on here for this long.
const QUIET_US: u64 = 500_000;

#[derive(Default)]
pub struct Quarrel {
    pub held: Vec<Loss>,
    until_us: u64,
    /// The removed constraints that have been looked at for a survivor.
    looked_at: BTreeSet<Id>,
}

impl Editor {
    /// What to say if a colleague changed a constraint's gap, which defines it again, while it was being removed here.
    /// Call it regularly.
    pub fn survivor(&mut self, host: &impl Host) -> Option<String> {
        let (crossed, looked_at) =
            (|| host.watch().crossed_removals(host.layout()), &mut self.quarrel.looked_at);
        looked_at.retain(|id| crossed().any(|(it, _)| it == id));
        let (_, name) = crossed().find(|(id, _)| looked_at.insert(*id))?;
        let eq = host.layout().constraint(name).filter(|it| !host.watch().is_own(it.id()))?.eq();
        Some(format!("A colleague changed {name} while you removed it, so it is still there: {eq}"))
    }

    /// Takes the copy's new losses, and returns those to tell now. Call it regularly.
    pub fn sift(&mut self, host: &impl Host, now_us: u64, losses: Vec<Loss>) -> Vec<Loss> {
        let Quarrel { held, until_us, .. } = &mut self.quarrel;
        if self.drag.is_some() {
            *until_us = now_us + QUIET_US;
        }
        let is_moved =
            |loss: &Loss| !loss.deleted && loss.values.iter().all(|it| matches!(it.1, Value::Number(_)));
        let (moved, mut due): (Vec<_>, Vec<_>) = losses.into_iter().partition(is_moved);
        held.extend(moved);
        if now_us < *until_us {
            return due;
        }
        let (mut told, mut last) = (BTreeSet::new(), Vec::new());
        for mut loss in held.drain(..).rev() {
            let Loss { cause, identity, colleague, .. } = loss;
            let is_written_again = |field: &str| {
                let attribute = host.layout().shape_with(identity).and_then(|shape| shape.attribute(field));
                attribute.filter(|it| it.is_source() && it.shows_its_write()).is_some_and(|it| match cause {
                    Cause::Overridden => host.watch().is_own(it.written()),
                    Cause::Overwrote => colleague == Some(it.written().writer()),
                })
            };
            // Own values are steps of one drag, but each colleague has a last word.
            let whose = colleague.filter(|_| cause == Cause::Overwrote);
            loss.values.retain(|(field, _)| {
                told.insert((cause, identity, field.clone(), whose)) && !is_written_again(field)
            });
            last.extend((!loss.values.is_empty()).then_some(loss));
        }
        due.extend(last.into_iter().rev());
        due
    }
}
