//! Moving a shape that rides on another, through its offset.

use loft_layout::{AttributeView, Field, Value};

use crate::figure::{end_field, number};
use crate::geometry::{Axis, MM};
use crate::rules::Rule;

/// The least and the greatest distance that something can be moved.
pub type Room = [i64; 2];

pub const ANYWHERE: Room = [i64::MIN, i64::MAX];

/// The attribute of its own shape that a one-way attachment adds to a position.
pub struct Offset<'a> {
    pub attribute: AttributeView<'a>,
    /// The value that puts the shape where it is.
    pub start: i64,
    /// How far the shape moves when the attribute grows by a millimetre, which is as far in either direction.
    pub response: i64,
    pub room: Room,
}

impl Offset<'_> {
    /// The write that moves the shape by a distance.
    pub fn write(&self, distance: i64) -> Result<(String, Value), String> {
        if !(self.room[0]..=self.room[1]).contains(&distance) {
            return Err(format!("that would take {} off its pipe", self.attribute.shape().name()));
        }
        Ok((self.attribute.name(), Value::Number(self.start + distance * MM / self.response)))
    }
}

pub fn offset_of(position: AttributeView) -> Option<Offset> {
    let (constraint, _) = position.derivation().next().filter(|(first, _)| first.adjustable() == 1)?;
    let rider = position.shape();
    let attribute = constraint.terms().find(|term| {
        term.shape().slot() == rider.slot() && matches!(term.field(), Field::Number(_)) && !term.is_locked()
    })?;
    let start = number(rider, attribute.field().name());
    let pipe = constraint.terms().map(|term| term.shape()).find(|shape| shape.kind() == "pipe");
    let Some((pipe, (rule @ (Rule::BodyRides | Rule::CentreRides), axis))) =
        pipe.and_then(|pipe| Some((pipe, Rule::of(&constraint.eq())?)))
    else {
        let response = constraint.response(attribute, MM).filter(|&response| response.abs() == MM)?;
        return Some(Offset { attribute, start, response, room: ANYWHERE });
    };
    let [from, to] = [false, true].map(|end| number(pipe, end_field(axis, end)));
    let [low, centre, high] =
        Axis::pick(axis, ["x", "cx", "right"], ["y", "cy", "bottom"]).map(|it| number(rider, it));
    let [low, high] = if rule == Rule::BodyRides { [low, high] } else { [centre; 2] };
    let room = [(from.min(to) - low).min(0), (from.max(to) - high).max(0)];
    // A pipe that has shrunk holds its fitting at an end, short of where the offset would put it.
    let start = if room.contains(&0) { centre - (from + to) / 2 } else { start };
    Some(Offset { attribute, start, response: MM, room })
}
