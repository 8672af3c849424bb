//! Moving a shape that rides on another, through its offset.

use loft_layout::{AttributeView, Field, Value};

use crate::figure::{Figure, number};
use crate::geometry::{Axis, MM};
use crate::rules::Rule;
use crate::seat::Track;

/// The least and the greatest distance that something can be moved.
pub type Room = [i64; 2];

pub const ANYWHERE: Room = [i64::MIN, i64::MAX];

/// How an attribute moves its shape.
#[derive(Clone, Copy)]
pub enum Gear {
    /// By a millimetre for each of its own, or against it.
    With,
    Against,
    /// As its seat does, along one axis. It starts from the distance to the pipe's start.
    Seat(Track, Axis),
}

impl Gear {
    /// The value that moves the shape by a distance.
    pub fn value(self, start: i64, distance: i64) -> i64 {
        match self {
            Self::With => start + distance,
            Self::Against => start - distance,
            Self::Seat(track, axis) => track.seat_at(start + track.travel(axis, distance)),
        }
    }
}

/// The attribute of its own shape by which a one-way attachment places it.
pub struct Offset<'a> {
    pub attribute: AttributeView<'a>,
    /// What its gear starts from.
    pub start: i64,
    pub gear: Gear,
    pub room: Room,
}

impl Offset<'_> {
    /// The write that moves the shape by a distance.
    pub fn write(&self, distance: i64) -> Result<(String, Value), String> {
        if !(self.room[0]..=self.room[1]).contains(&distance) {
            return Err(format!("that would take {} off its pipe", self.attribute.shape().name()));
        }
        Ok((self.attribute.name(), Value::Number(self.gear.value(self.start, distance))))
    }
}

/// A seat is the offset on the axis that its pipe mainly follows.
pub fn offset_of(position: AttributeView) -> Option<Offset> {
    let (constraint, _) = position
        .derivation()
        .next()
        .filter(|(first, _)| first.adjustable() == 1 && loft_authoring::wanted_by(first).is_none())?;
    let rider = position.shape();
    let attribute = constraint.terms().find(|term| {
        term.shape().slot() == rider.slot() && matches!(term.field(), Field::Number(_)) && !term.is_locked()
    })?;
    let pipe = constraint.terms().map(|term| term.shape()).find(|shape| shape.kind() == "pipe");
    if let Some((pipe, (formula @ (Rule::Seat | Rule::PlainSeat), axis))) =
        pipe.and_then(|pipe| Some((pipe, Rule::of(&constraint.eq())?)))
    {
        (Figure::of(pipe.layout(), pipe).course() == axis).then_some(())?;
        let track = Track::of(pipe, formula);
        let (start, room) = (track.along(rider), track.room(rider, axis));
        return Some(Offset { attribute, start, gear: Gear::Seat(track, axis), room });
    }
    let response = constraint.response(attribute, MM).filter(|&response| response.abs() == MM)?;
    let gear = if response > 0 { Gear::With } else { Gear::Against };
    Some(Offset { attribute, start: number(rider, attribute.field().name()), gear, room: ANYWHERE })
}
