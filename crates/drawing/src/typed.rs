//! What a typed name and value mean. Every form, part list and drawing is read by this.
//!
//! A name is that of the attribute that exists, whatever its case, and a name or a code is [`tidied`]. A value is a length where it has to be, and
//! elsewhere only if that loses nothing: the codes `1.4404`, `7.10` and `0042` stay texts.

use loft_layout::{Field, Layout, ShapeView, Value, format_mm, name_key, tidied};
use loft_piping::spec::SPEC;
use loft_piping::{
    AGAINST, DECLARATIONS, FACING, FIELD_WELDS, MOUNTS, RANKS, SEAT, TURNED_ROUND, VALVE_TYPE,
};

use crate::figure::{SYSTEM, noun};
use crate::length::{Unread, parse_length, read_length};
use crate::pose::MIRRORED;
use crate::print::{ENCLOSES, FONT, LABEL_AT, LABEL_SHIFTS};

/// The further attributes that Loft itself reads, by type.
const OWN_TEXTS: [&[&str]; 3] =
    [&[SYSTEM, FACING, VALVE_TYPE, MIRRORED, LABEL_AT, ENCLOSES, AGAINST], &DECLARATIONS, &MOUNTS];
const OWN_LENGTHS: [&[&str]; 3] = [&[FONT, SEAT, TURNED_ROUND], &LABEL_SHIFTS, &RANKS];

/// The field weld at a pipe's end. No number spells it.
const AT_THE_END: &str = "-0";

/// An attribute that somebody has named.
pub struct Typed {
    /// Its name, as the layout spells it.
    pub name: String,
    /// Whether any shape has a number under that name, if some shape has the attribute.
    pub has_numbers: Option<bool>,
}

impl Typed {
    /// Looks a name up. One that the layout has in just this spelling is taken as it is.
    pub fn named(layout: &Layout, typed: &str) -> Self {
        let lower = name_key(typed);
        let alike = layout.further_fields(|name| name_key(name) == lower);
        let names = || alike.iter().map(|field| field.name());
        let new = tidied(typed);
        let name = (names().find(|name| *name == typed))
            .or(is_own_text(&lower).map(|_| &*lower))
            .or(names().max())
            .or([SPEC, FIELD_WELDS].into_iter().find(|it| *it == lower.replace([' ', '-'], "_")))
            .unwrap_or(&new);
        let has_numbers = alike.iter().filter(|it| it.name() == name).map(|it| !it.is_text()).max();
        Self { name: name.into(), has_numbers }
    }

    /// The same in a form, which shows `x` as X and `system` as System.
    pub fn in_form(layout: &Layout, typed: &str) -> Self {
        let lower = name_key(typed);
        Self::named(layout, if is_own_text(&lower).is_some() { &lower } else { typed })
    }

    /// Whether a shape's attribute holds text, if it has the attribute, or Loft itself reads that.
    pub fn fixed_as_text(&self, shape: Option<ShapeView>) -> Option<bool> {
        let attribute = shape.and_then(|shape| shape.attribute(&self.name));
        attribute.map(|it| it.field().is_text()).or(is_own_text(&self.name))
    }

    /// Whether a text would do harm there: Loft itself reads a number, or an equation does.
    pub fn needs_number(&self, shape: Option<ShapeView>) -> bool {
        let attribute = shape.and_then(|shape| shape.attribute(&self.name));
        self.fixed_as_text(shape) == Some(false)
            && (is_own_text(&self.name) == Some(false) || attribute.is_some_and(|it| it.is_named()))
    }

    /// Whether a shape's attribute holds a number or, where it has none, whether others' do.
    pub fn holds_number(&self, shape: Option<ShapeView>) -> Option<bool> {
        self.fixed_as_text(shape).map(|is_text| !is_text).or(self.has_numbers)
    }

    /// The value that a text gives a shape, or a new one. `length` is what it reads as, by its source's decimal mark.
    pub fn value(&self, shape: Option<ShapeView>, text: &str, length: Option<i64>) -> Value {
        let text = &*if self.name == "label" { text.into() } else { tidied(text) };
        let is_meant = |&length: &i64| match self.fixed_as_text(shape) {
            Some(true) => false,
            _ if self.name == FIELD_WELDS && text == AT_THE_END => false,
            _ if text.ends_with("mm") || is_own_text(&self.name).is_some() => true,
            Some(false) => digits(text) == digits(&format_mm(length)) && !has_fourth_decimal(text),
            None if self.has_numbers == Some(true) => unmarked(&format_mm(length)) == unmarked(text),
            None => {
                self.has_numbers.is_none() && format_mm(length) == text.replace(',', ".").replace('−', "-")
            }
        };
        length.filter(is_meant).map_or_else(|| Value::Text(text.into()), Value::Number)
    }

    /// Whether a shape's attribute is a text that nothing reads, so that a number can take its place.
    pub fn is_loose_text(&self, shape: ShapeView) -> bool {
        is_own_text(&self.name).is_none()
            && shape.attribute(&self.name).is_some_and(|it| it.field().is_text() && !it.is_named())
    }

    /// Whether a length that is typed over such a text is one: it has its unit, or is plain and the name has held numbers.
    fn is_number_again(&self, shape: Option<ShapeView>, text: &str, length: i64) -> bool {
        shape.filter(|&it| self.is_loose_text(it)).is_some_and(|shape| {
            let (text, layout) = (tidied(text), shape.layout());
            text.ends_with("mm")
                || layout.has_had_numbers(&self.name) && unmarked(&format_mm(length)) == unmarked(&text)
        })
    }

    /// The same in a file, where an attribute that no shape has yet is text.
    pub fn value_in_file(&self, shape: Option<ShapeView>, text: &str, length: Option<i64>) -> Value {
        self.value(shape, text, length.filter(|_| self.holds_number(shape) == Some(true)))
    }

    /// The same in a form, which says what is wrong. Emptying a further attribute takes it away.
    pub fn value_in_form(&self, shape: Option<ShapeView>, text: &str) -> Result<Value, String> {
        let text = &*match &*self.name {
            FIELD_WELDS => field_welds(text, |it| parse_length(it).ok())?,
            _ => text.into(),
        };
        let (length, fixed) = (parse_length(text), self.fixed_as_text(shape));
        let attribute = shape.and_then(|shape| shape.attribute(&self.name));
        let is_own = is_own_text(&self.name).is_some();
        if !is_own && attribute.is_some_and(|it| it.can_be_removed()) && text.trim().is_empty() {
            return Ok(Value::Absent);
        }
        let is_ambiguous = read_length(text, '.') == Err(Unread::Ambiguous);
        let is_length = fixed.map_or(text.trim().ends_with("mm"), |is_text| !is_text);
        let length = if is_length && (is_own || is_ambiguous) { Some(length?) } else { length.ok() };
        let value = match length.filter(|&it| self.is_number_again(shape, text, it)) {
            Some(length) => Value::Number(length),
            None => self.value(shape, text, length),
        };
        match value {
            Value::Text(text) if self.needs_number(shape) => Err(format!(
                "“{text:.40}” is not a length{}, and {} holds a number{}",
                if length.is_some() { " that keeps all its digits" } else { "" },
                self.name,
                if is_own { "" } else { ", which a constraint or a check reads" }
            )),
            Value::Number(..0) if ["w", "h", "bore"].contains(&&*self.name) => {
                Err(format!("a {} cannot be less than zero", noun(&self.name)))
            }
            value => Ok(value),
        }
    }
}

/// A typed list of field welds, as the layout spells it. `read` reads one length, by its source's decimal mark.
pub fn field_welds(typed: &str, mut read: impl FnMut(&str) -> Option<i64>) -> Result<String, String> {
    let spelt = |word: &str| {
        // In `1200,300` the comma may part two distances.
        let is_list = word
            .split_once(',')
            .is_some_and(|it| it.1.bytes().take_while(u8::is_ascii_digit).count() > 2 && !it.1.contains('.'));
        match read(word).filter(|_| !is_list) {
            Some(0) if word.starts_with(['-', '−']) => Ok(AT_THE_END.into()),
            Some(distance) => Ok(format_mm(distance)),
            None => Err(format!(
                "the field weld “{word:.40}” is not one plain distance: write millimetres with semicolons between, as in 1200.5; -300"
            )),
        }
    };
    let words = typed.split([';', '\n']).map(str::trim).filter(|it| !it.is_empty());
    Ok(words.map(spelt).collect::<Result<Vec<String>, _>>()?.join("; "))
}

/// A number without its decimal and thousands marks.
fn unmarked(number: &str) -> String {
    number.replace(|it: char| it.is_whitespace() || ".,'’".contains(it), "").replace('−', "-")
}

/// The digits that tell a code from a number. `4,50` has those of 4.5, but `0316` and `1.4404` have more than theirs.
fn digits(number: &str) -> String {
    let lacks_zero = number.trim_start_matches(['+', '-', '−']).starts_with(['.', ',']);
    let digits = lacks_zero.then_some('0').into_iter().chain(number.chars().filter(char::is_ascii_digit));
    String::from_iter(digits).trim_end_matches('0').into()
}

/// No length has one, so even a zero there is part of a code, as in `1.4410`.
fn has_fourth_decimal(number: &str) -> bool {
    number
        .rsplit_once(['.', ','])
        .is_some_and(|(_, it)| it.len() > 3 && it.bytes().all(|it| it.is_ascii_digit()))
}

/// Whether Loft itself reads an attribute.
pub fn is_own(name: &str) -> bool {
    is_own_text(name).is_some()
}

/// Whether an attribute holds text, if it is one that Loft itself reads.
fn is_own_text(name: &str) -> Option<bool> {
    let is_among = |lists: &[&[&str]]| lists.iter().any(|names| names.contains(&name));
    match Field::named(name, true) {
        Field::Text(_) if is_among(&OWN_TEXTS) => Some(true),
        Field::Text(_) => is_among(&OWN_LENGTHS).then_some(false),
        standard => Some(standard.is_text()),
    }
}
