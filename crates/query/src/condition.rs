//! What a query asks, and what that means for one value.

use std::cmp::Ordering;

use loft_layout::{parse_decimal, parse_held_mm};
use loft_solver::Fraction;
use rustc_hash::{FxHashMap, FxHashSet};
use wildmatch::WildMatch;

use crate::Area;
use crate::text::{contains, fold, folded};

#[derive(Clone, Debug)]
pub enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Not(Box<Condition>),
    Is(Subject, Test),
    Place(Reach, Region),
}

#[derive(Clone, Debug)]
pub enum Subject {
    Id,
    Kind,
    /// The name of any freeze that the shape is in.
    Freeze,
    Attribute(String),
    /// The id, the kind or any text.
    Words,
}

#[derive(Clone, Copy, Debug)]
pub enum Reach {
    Touches,
    Inside,
}

#[derive(Clone, Debug)]
pub enum Region {
    Area(Area),
    /// The bounds of the shape with this id.
    Shape(String),
}

/// A value in a query. It has no type of its own, and takes that of the attribute as far as it can.
#[derive(Clone, Debug)]
pub struct Constant {
    pub text: String,
    pub number: Option<i64>,
    /// In quotes it is compared with a text letter by letter, though both read as numbers.
    pub is_quoted: bool,
}

#[derive(Clone, Debug)]
pub enum Test {
    /// It has a value, which is not the empty text.
    Has,
    Error,
    Among(List),
    /// It is on this side of the constant, or equal to that if the flag is set.
    Beyond(Ordering, bool, Constant),
    /// These two are held against a text that is folded.
    Contains(String),
    Like(WildMatch),
    /// The same as another, but a text and a number are both rounded to 0.001 before they are compared.
    Rounded(Box<Test>),
}

#[derive(Clone, Debug, Default)]
pub struct List {
    texts: FxHashSet<String>,
    numbers: FxHashSet<i64>,
    /// Each with all its digits, under what it is rounded to.
    unquoted_numbers: FxHashMap<i64, Vec<Fraction>>,
}

/// The micrometres that a text reads as: a decimal number of millimetres, or of a unit that follows it.
pub fn number_in(text: &str) -> Option<i64> {
    read_number(text, parse_held_mm)
}

/// The same in millimetres, with all its digits. Those tell the steel 1.4404 from 1.4401.
fn exactly(text: &str) -> Option<Fraction> {
    read_number(text, parse_decimal)
}

fn order_of(text: &str, number: Fraction) -> Option<Ordering> {
    exactly(text)?.compare(number)
}

fn read_number<T>(text: &str, parse: fn(&str) -> Option<T>) -> Option<T> {
    let text = text.trim();
    if !text.starts_with(|first: char| first.is_ascii_digit() || "+-−.".contains(first)) {
        return None;
    }
    let units = [("mm", ""), ("cm", "e1"), ("m", "e3"), ("", "")].into_iter();
    let (digits, power) = units.filter_map(|(unit, power)| Some((text.strip_suffix(unit)?, power))).next()?;
    match digits.trim_end() {
        plain if power.is_empty() && !plain.starts_with(['+', '−']) && !plain.contains(',') => parse(plain),
        digits if may_mark_thousands(digits) => None,
        digits => {
            parse(&(digits.strip_prefix('+').unwrap_or(digits).replace('−', "-").replace(',', ".") + power))
        }
    }
}

/// Whether a number's comma need not be a decimal one, as in `1,200`.
fn may_mark_thousands(number: &str) -> bool {
    let parts = number.trim_start_matches(['+', '-', '−']).split_once(',');
    parts.is_some_and(|(whole, rest)| rest.len() == 3 && whole.len() <= 3 && !whole.starts_with('0'))
}

impl List {
    pub fn texts(self) -> Vec<String> {
        self.texts.into_iter().collect()
    }
}

impl FromIterator<Constant> for List {
    fn from_iter<T: IntoIterator<Item = Constant>>(constants: T) -> Self {
        let mut list = Self::default();
        for Constant { text, number, is_quoted } in constants {
            if let Some((rounded, exact)) = number.zip(exactly(&text)).filter(|_| !is_quoted) {
                list.unquoted_numbers.entry(rounded).or_default().push(exact);
            }
            list.texts.insert(text);
            list.numbers.extend(number);
        }
        list
    }
}

impl Test {
    #[inline]
    pub fn passes_number(&self, number: i64) -> bool {
        match self {
            Self::Has => true,
            Self::Among(list) => list.numbers.contains(&number),
            Self::Beyond(side, or_equal, constant) => {
                constant.number.is_some_and(|it| number.cmp(&it) == *side || *or_equal && number == it)
            }
            Self::Rounded(test) => test.passes_number(number),
            Self::Error | Self::Contains(_) | Self::Like(_) => false,
        }
    }

    /// The text that it compares with, if it has no number and so passes none.
    pub fn only_text(&self) -> Option<&String> {
        match self {
            Self::Among(list) if list.numbers.is_empty() => {
                list.texts.iter().filter(|it| !it.is_empty()).min()
            }
            Self::Beyond(_, _, Constant { number: None, text, .. }) => Some(text),
            _ => None,
        }
    }

    pub fn passes_error(&self) -> bool {
        matches!(self, Self::Has | Self::Error)
    }

    /// An attribute that is missing counts as the empty text. `room` is for folding in.
    pub fn passes_text(&self, text: &str, room: &mut String) -> bool {
        match self {
            Self::Among(List { texts, unquoted_numbers: numbers, .. }) => {
                let is_it = |number: &Fraction| order_of(text, *number) == Some(Ordering::Equal);
                let near = || numbers.get(&number_in(text)?);
                texts.contains(text) || !numbers.is_empty() && near().is_some_and(|it| it.iter().any(is_it))
            }
            Self::Rounded(test) => match (&**test, number_in(text)) {
                // Nor was a decimal comma read then.
                (Self::Among(list), _) if text.contains(',') => list.texts.contains(text),
                (Self::Beyond(_, _, Constant { number: Some(_), .. }), _) if text.contains(',') => false,
                _ if text.contains(',') => test.passes_text(text, room),
                (Self::Among(list), Some(number)) if list.unquoted_numbers.contains_key(&number) => true,
                (Self::Beyond(..), Some(number)) => test.passes_number(number),
                _ => test.passes_text(text, room),
            },
            _ if text.is_empty() => false,
            Self::Has => true,
            Self::Error => false,
            Self::Beyond(side, or_equal, Constant { number: Some(_), is_quoted: false, text: bound }) => {
                let order = exactly(bound).and_then(|bound| order_of(text, bound));
                order.is_some_and(|order| order == *side || *or_equal && order.is_eq())
            }
            Self::Beyond(side, or_equal, constant) => {
                text.cmp(&constant.text) == *side || *or_equal && text == constant.text
            }
            Self::Contains(words) => contains(text, words, room),
            Self::Like(pattern) => {
                fold(text, room);
                pattern.matches(room)
            }
        }
    }
}

impl Condition {
    pub fn mentions(words: &str) -> Self {
        Self::Is(Subject::Words, Test::Contains(folded(words)))
    }

    pub fn negated_if(self, is_negated: bool) -> Self {
        if is_negated { Self::Not(Box::new(self)) } else { self }
    }

    pub fn round_texts(&mut self) {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter_mut().for_each(Self::round_texts),
            Self::Not(part) => part.round_texts(),
            Self::Is(_, test @ (Test::Among(_) | Test::Beyond(_, _, Constant { is_quoted: false, .. }))) => {
                *test = Test::Rounded(test.clone().into());
            }
            _ => {}
        }
    }

    pub fn region(&self) -> Option<Area> {
        match self {
            Self::All(parts) => parts.iter().find_map(Self::region),
            Self::Place(Reach::Touches, Region::Area(area)) => Some(*area),
            _ => None,
        }
    }

    /// The first answer that one of its simple conditions gives.
    pub fn find<T>(&self, ask: &impl Fn(&Self) -> Option<T>) -> Option<T> {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().find_map(|part| part.find(ask)),
            Self::Not(part) => part.find(ask),
            simple => ask(simple),
        }
    }
}
