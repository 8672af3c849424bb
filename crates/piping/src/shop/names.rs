//! Spools' names. One follows from a piece's pipe and from what the piece comes after, so a change elsewhere leaves it alone.

use std::borrow::Cow;

use loft_layout::{Id, format_mm};

use super::works::{Component, Works};
use super::{Cutting, Derived, Form, Item, Spool};
use crate::Plant;
use crate::tags::stated_tag;

impl Plant<'_> {
    /// What settles a tie between shapes: the older goes first. One that came back keeps its first age, as it did not in 0.6.0.
    pub(crate) fn precedence(self, shape: u32) -> (Id, Id) {
        let id = self.raw().shape_id(shape);
        (if self.is_as_in_0_6_0 { id } else { self.raw().origin_of(id) }, id)
    }
}

/// What the pieces of a pipe are counted from.
#[derive(Clone)]
enum Landmark<'a> {
    Start,
    Fitting(Cow<'a, str>),
    /// By the id of its pipe.
    Branch(Cow<'a, str>),
    /// By its distance, as the pipe states that.
    FieldWeld(i64),
}

/// What tells a component from the others of its pipe.
#[derive(Clone)]
pub(super) struct Mark<'a> {
    after: Landmark<'a>,
    /// Which piece since then it is, from 1.
    count: usize,
}

impl<'a> Mark<'a> {
    /// That of each stretch of a pipe.
    pub fn all(plant: Plant<'a>, pipe: u32, cutting: &Cutting<'a>) -> Vec<Self> {
        let mut mark = Self { after: Landmark::Start, count: 0 };
        let marked = |stretch: &super::Stretch<'a>| {
            let is_new = mark.count > 0 && !plant.is_as_in_0_6_0;
            let landmark = match stretch.item {
                Item::Placed(ref seat, _) => Some(Landmark::Fitting(seat.name.clone())),
                Item::Derived(Derived { field_weld: Some(stated), .. }) if is_new => {
                    Some(Landmark::FieldWeld(stated))
                }
                Item::Derived(Derived { form: Form::Tee, .. }) if is_new => {
                    let [from, to] = stretch.span;
                    let branch =
                        cutting.legs.iter().find(|it| (from..=to).contains(&it.0) && it.1.pipe != pipe);
                    branch.map(|it| Landmark::Branch(plant.raw().shape_name(it.1.pipe)))
                }
                _ => None,
            };
            landmark.into_iter().for_each(|after| mark = Self { after, count: 0 });
            mark.count += usize::from(matches!(stretch.item, Item::Piece));
            mark.clone()
        };
        cutting.stretches.iter().map(marked).collect()
    }
}

/// So many characters that stand for a text in every release. None is easily read as another.
fn code_of(text: &str, length: usize) -> String {
    const DIGITS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    let hash = blake3::hash(text.as_bytes());
    hash.as_bytes()[..length].iter().map(|&it| char::from(DIGITS[usize::from(it) % DIGITS.len()])).collect()
}

impl Spool {
    /// The name of the one that starts at a place: a pipe's id, `/`, and what the piece comes after. With no line, the code
    /// is longer, since it has to differ from all others in the ship.
    pub fn name_for(line: Option<&str>, place: &str) -> String {
        match line {
            Some(line) => format!("{line:.80}/{}", code_of(place, 6)),
            None => {
                let code = code_of(place, 12);
                format!("{}/{}", &code[6..], &code[..6])
            }
        }
    }
}

impl Component<'_> {
    /// No two have the same. Where 0.6.0 had the same words, they meant the same piece.
    fn place(&self, is_as_in_0_6_0: bool) -> String {
        let id = |id: &str| {
            let is_a_count = id.rsplit('.').next().is_some_and(|it| it.bytes().all(|it| it.is_ascii_digit()));
            let is_plain = !is_a_count && !id.contains(['/', '"', '@', '+']);
            if is_plain || is_as_in_0_6_0 { id.into() } else { format!("{id:?}") }
        };
        let (pipe, Mark { after, count }) = (self.pipe.name(), &self.mark);
        let pipe = if pipe.contains(['/', '"']) { id(&pipe) } else { pipe.into() };
        match after {
            _ if !matches!(self.item, Item::Piece) => format!("{pipe}/0.{}", self.stretch),
            Landmark::Start => format!("{pipe}/{count}"),
            Landmark::Fitting(fitting) if *count == 1 => format!("{pipe}/{}", id(fitting)),
            Landmark::Fitting(fitting) => format!("{pipe}/{}.{count}", id(fitting)),
            Landmark::Branch(branch) => format!("{pipe}/+{branch:?}.{count}"),
            Landmark::FieldWeld(stated) => format!("{pipe}/@{}+{count}", format_mm(*stated)),
        }
    }
}

impl Works<'_> {
    /// Each goes by its first piece that counts from its pipe's start or a drawn fitting, and whose pipe has a line, if it has such.
    pub(super) fn name_spools(&mut self, is_as_in_0_6_0: bool) {
        for spool in &mut self.spools {
            let components = spool.components.iter().map(|&at| &self.components[at]);
            let unfitness = |it: &&Component| {
                let is_late = matches!(it.mark.after, Landmark::Branch(_) | Landmark::FieldWeld(_));
                (!matches!(it.item, Item::Piece), is_late, !is_as_in_0_6_0 && stated_tag(it.pipe).is_none())
            };
            let first = components.clone().min_by_key(unfitness).expect("it has a component");
            let mut pieces = components.filter(|it| !is_as_in_0_6_0 && matches!(it.item, Item::Piece));
            let line = stated_tag(first.pipe).or_else(|| pieces.find_map(|it| stated_tag(it.pipe)));
            spool.name = Spool::name_for(line.as_deref(), &first.place(is_as_in_0_6_0));
        }
    }
}
