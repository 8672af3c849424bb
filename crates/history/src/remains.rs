//! What the history can tell of a deleted shape of which only the identity is known.

use std::collections::BTreeMap;
use std::io;

use loft_layout::{Handle, Id, Piece, Request};
use loft_settlement::lost::{Grave, Shape};

use crate::History;
use crate::query::{Event, MAX_CHANGES, Question};
use crate::rows::Fact;

impl History {
    /// The shape with the values that were last written, and without its constraints. There is none if its making is forgotten.
    pub fn grave_of(&self, shape: Id) -> io::Result<Option<Grave>> {
        let Some(name) = self.name_of(shape)? else { return Ok(None) };
        let mut question =
            Question { name, shape: Some(shape), before_us: u64::MAX, limit: MAX_CHANGES, fold: false };
        let (mut values, mut deletion) = (BTreeMap::new(), None);
        loop {
            let answer = self.ask(&question)?;
            let earliest_us = answer.changes.iter().map(|it| it.from_us).min().filter(|_| answer.has_more);
            for change in answer.changes.into_iter().filter(|it| it.shape == shape) {
                match change.event {
                    Event::Deleted => deletion = Some(change.at),
                    Event::Set { values: set, .. } => {
                        set.into_iter().for_each(|(field, it)| _ = values.entry(field).or_insert(it))
                    }
                    Event::Created { kind, values: first } => {
                        first.into_iter().for_each(|(field, it)| _ = values.entry(field).or_insert(it));
                        let values =
                            values.into_iter().map(|(field, it)| (field.name().into(), it)).collect();
                        let (name, handle) = (question.name, Handle { origin: change.origin, shape });
                        let piece = Piece::new(Request::Create { shape: name.clone(), kind, values }, |_| {
                            Some(handle)
                        });
                        let grave = |(deletion, piece)| Grave {
                            shape: Shape { handle, name },
                            deletion,
                            pieces: [piece].into_iter().collect(),
                        };
                        return Ok(deletion.zip(piece).map(grave));
                    }
                    _ => {}
                }
            }
            let Some(before_us) = earliest_us else { return Ok(None) };
            question.before_us = before_us;
        }
    }

    /// Names are filed by their hashes, so this reads those of each segment from the shape's time on.
    fn name_of(&self, shape: Id) -> io::Result<Option<String>> {
        self.flush()?;
        let segments = self.lock().segments.clone();
        for (_, segment) in segments.iter().filter(|(_, it)| it.footer.newest_us >= shape.time()) {
            if let Some(Fact::Named(name)) = segment.name_row(shape)? {
                return Ok(Some(name.into()));
            }
        }
        Ok(None)
    }
}
