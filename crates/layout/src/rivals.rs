//! One name has one value, which is a number or a text.
//!
//! The solver's attributes have fixed types, so a shape stores a number and a text of one name apart, as **rivals**. Each merges
//! by itself, as any attribute does. Which of them the name shows is worked out when it is read, and changes no solved value:
//!
//! - The one that was written by the later edit **outranks** the other, which then does not show.
//! - An author who writes one also [ousts](Op::is_ousting) the other, so that equations which read that get the error value.
//! - One that is outranked shows under a derived name for as long as an equation names it.
//!
//! Up to level 7 both showed, the text under a derived name. Rivals that were both written before the first [`Op::OneValue`] still do.

use loft_solver::{ABSENT, Attr, Column, ERROR};

use crate::Reading;
use crate::columns::Reader;
use crate::edit::require;
use crate::{DecodeError, Field, Layout, Op, Priority, Value};

/// Between rivals that one edit has written, or that a freeze holds, the greater shows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wish {
    Nothing,
    Error,
    Value,
}

impl Field {
    /// The further field that has its name and the other type.
    pub fn rival(&self) -> Option<Self> {
        match self {
            Self::Number(name) => Some(Self::Text(name.clone())),
            Self::Text(name) => Some(Self::Number(name.clone())),
            _ => None,
        }
    }

    /// Whether it is a further one, and a value is of the other type.
    pub fn is_ousted_by(&self, value: &Value) -> bool {
        matches!((self, value), (Self::Number(_), Value::Text(_)) | (Self::Text(_), Value::Number(_)))
    }
}

impl Op {
    /// Whether it only says that a name has gone over to the other type. Its field cannot hold its value, and gets the error value.
    pub fn is_ousting(&self) -> bool {
        matches!(self, Self::Write { field, value, .. } if field.is_ousted_by(value))
    }
}

impl Layout {
    /// The column of the rivals of those in a column, if some shape has one.
    #[inline]
    pub(crate) fn rival_column(&self, column: Column) -> Option<Column> {
        let is_text = !column.is_text();
        let slot = self.shapes.further_slot(self.shapes.field(column).name(), is_text)?;
        Some(Column::new(slot, is_text))
    }

    #[inline]
    pub(crate) fn rival(&self, attr: Attr) -> Option<Attr> {
        let column = self.rival_column(self.solver.column(attr)?)?;
        self.solver.columns().find(self.solver.owner(attr), column)
    }

    #[inline]
    pub(crate) fn rival_of(&self, shape: u32, field: &Field) -> Option<(&Field, Attr)> {
        let is_text = field.is_further().then(|| !field.is_text())?;
        let column = Column::new(self.shapes.further_slot(field.name(), is_text)?, is_text);
        Some((self.shapes.field(column), self.solver.columns().find(shape, column)?))
    }

    /// The rival that has taken an attribute's name from it, if one has.
    #[inline]
    pub(crate) fn outranking(&self, attr: Attr) -> Option<Attr> {
        let since_us = self.one_value_us?;
        self.rival(attr).filter(|&rival| self.outranks(rival, attr, since_us))
    }

    #[cold]
    fn outranks(&self, rival: Attr, attr: Attr, since_us: u64) -> bool {
        let [theirs, own] = [rival, attr].map(|it| (self.edit_of(it), self.wish_of(it)));
        match theirs.1 {
            _ if theirs.0.max(own.0).time() < since_us => false,
            // What is written to a frozen shape changes nothing that shows.
            _ if [rival, attr].iter().all(|&it| self.solver.pin(it).is_some()) => theirs.1 > own.1,
            Wish::Nothing | Wish::Error if theirs == own => {
                self.solver.written(rival).1 > self.solver.written(attr).1
            }
            _ => theirs > own,
        }
    }

    /// Whether its rival hides it, unless an equation names it. A pin shows, and so does what a formula has left since an emptying.
    #[inline]
    pub(crate) fn is_eclipsed(&self, attr: Attr) -> bool {
        self.outranking(attr).is_some_and(|rival| {
            let is_left = |kept| self.is_emptied(rival) && kept > self.edit_of(rival);
            let is_kept = || self.attribute_view(attr).kept().is_some_and(is_left);
            self.solver.pin(attr).map_or_else(|| !is_kept(), |pin| pin.value == ABSENT)
        })
    }

    pub(crate) fn is_emptied(&self, attr: Attr) -> bool {
        self.wish_of(attr) == Wish::Nothing
    }

    /// The edit that wrote it last, which has no time if none has.
    fn edit_of(&self, attr: Attr) -> Priority {
        if self.is_unwritten(attr) {
            Priority::default()
        } else {
            self.attribute_view(attr).written().with_part(0)
        }
    }

    fn wish_of(&self, attr: Attr) -> Wish {
        match self.solver.pin(attr).map_or_else(|| self.attribute_view(attr).written_value(), |pin| pin.value)
        {
            ABSENT => Wish::Nothing,
            ERROR => Wish::Error,
            _ => Wish::Value,
        }
    }

    /// The time of the first edit that has said [`Op::OneValue`].
    pub(crate) fn one_value_us(&self) -> Option<u64> {
        self.one_value_us
    }

    pub(crate) fn merge_one_value(&mut self, time_us: Option<u64>) {
        if self.one_value_us.is_none() && time_us.is_some() {
            self.review_exemptions();
        }
        self.one_value_us = self.one_value_us.into_iter().chain(time_us).min();
    }

    /// That time follows the reserve in snapshots and patches, and then come those of the [readings](Reading). Each is 0 if
    /// there is none, and takes no bytes if none follows.
    pub(crate) fn put_one_value(&self, column: &mut crate::columns::Column) {
        let times_us = [self.one_value_us, self.readings_us[0], self.readings_us[1]];
        let count = times_us.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        times_us[..count].iter().for_each(|time_us| column.put(&time_us.unwrap_or(0)));
    }

    pub(crate) fn take_one_value(&mut self, column: &mut Reader) -> Result<(), DecodeError> {
        for reading in [None].into_iter().chain(Reading::ALL.map(Some)) {
            let time_us: Option<u64> = (!column.rest.is_empty()).then(|| column.take()).transpose()?;
            let earliest_us = u64::from(column.rest.is_empty());
            let is_sound = time_us.is_none_or(|it| (earliest_us..=self.latest_time).contains(&it));
            require(is_sound, "a time is out of range")?;
            match (reading, time_us.filter(|&it| it > 0)) {
                (None, time_us) => self.merge_one_value(time_us),
                (Some(reading), time_us) => self.merge_reading(reading, time_us),
            }
        }
        Ok(())
    }

    /// Lets `author` make edits for a cluster that may be at no more than some level. So does a clone that `author` makes.
    pub fn authoring_at_level<T>(&mut self, level: u32, author: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.is_at_level_8, level <= 8);
        let outcome = self.authoring_at_level_7(level <= 7, author);
        self.is_at_level_8 = before;
        outcome
    }

    /// Lets `author` make edits as level 7 did, for tests of what was stored then. None says [`Op::OneValue`], or changes a type before one
    /// has. Nor does one on a clone that `author` makes.
    pub fn authoring_at_level_7<T>(&mut self, is_at_level_7: bool, author: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.is_at_level_7, is_at_level_7);
        let outcome = author(self);
        self.is_at_level_7 = before;
        outcome
    }

    /// Makes edits that change no attribute's type and record no rank unasked, and so mean the same at either level.
    pub fn authoring_with_fixed_types<T>(&mut self, author: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.keeps_types, true);
        let outcome = author(self);
        self.keeps_types = before;
        outcome
    }

    pub(crate) fn may_record_ranks(&self) -> bool {
        !(self.is_at_level_7 || self.keeps_types)
    }

    /// Whether an edit that is made here may change an attribute's type.
    pub(crate) fn may_change_types(&self) -> bool {
        !(self.is_at_level_7 || self.keeps_types) || self.one_value_us.is_some()
    }
}
