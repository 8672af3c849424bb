//! No constraint ties heights, so what a colleague has joined to a pipe is looked for before a height is taken back.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{AttributeView, Reading, Value};
use loft_piping::HEIGHTS;

use super::revert::{Case, Reversal};
use crate::lift::{Heights, following};

impl<'a> Case<'a> {
    /// The heights that a reversal changes, each with its place in [`HEIGHTS`] and what it would be.
    pub fn heights_in(&self, reversal: &Reversal) -> impl Iterator<Item = (AttributeView<'a>, (usize, i64))> {
        let layout = self.layout;
        let values = reversal.values.iter().filter(move |_| layout.reads(Reading::Heights));
        values.filter_map(move |(name, value, _)| {
            let attribute = layout.attribute(name)?;
            let place = HEIGHTS.iter().position(|&it| it == attribute.field().name())?;
            Some((attribute, (place, if let Value::Number(height) = value { *height } else { 0 })))
        })
    }

    /// The ids of the shapes that a colleague has since made, joined or given a height, and that a reversal would leave
    /// above or below their pipes.
    pub fn parted_by(&self, reversal: &Reversal) -> Vec<String> {
        let (mut wanted, mut stay) = (Heights::new(), Heights::new());
        let ends =
            self.heights_in(reversal).filter(|(it, (place, _))| it.shape().kind() == PIPE_KIND && *place < 2);
        for (attribute, (place, height)) in ends {
            wanted.insert((attribute.shape().id(), place), height);
        }
        for &(pipe, place) in wanted.keys().filter(|&&(pipe, place)| !wanted.contains_key(&(pipe, 1 - place)))
        {
            let other = self.layout.shape_with(pipe).and_then(|it| it.value(HEIGHTS[1 - place]));
            stay.insert((pipe, 1 - place), if let Some(Value::Number(height)) = other { height } else { 0 });
        }
        let followers = following(self.layout, &wanted, &stay, &Heights::new()).into_keys();
        let left = followers.filter(|end| !wanted.contains_key(end) && !reversal.doomed.contains(&end.0));
        let is_news = |(shape, place)| {
            let shape = self.layout.shape_with(shape)?;
            let height = shape.attribute(HEIGHTS[place]);
            let is_joined_since = shape.constraints().any(|it| self.is_new_tie(it.id()));
            let is_news = is_joined_since || height.is_some_and(|it| self.is_colleagues(it, None));
            // One that a constraint ties to its pipe is seen to by the trial.
            (is_news && height.is_none_or(|it| it.is_source())).then(|| shape.name().into())
        };
        left.filter_map(is_news).collect()
    }
}
