//! The shapes of a file. Every attribute that is stated or named gets one [`Attr`], counted from 0.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::parse::Name;
use crate::record::{Shape, Value};
use crate::report::{Flaw, Kind};

/// An attribute of one shape.
pub type Attr = usize;

/// What an attribute measures.
#[derive(Clone, Copy, PartialEq)]
pub enum Class {
    Position,
    Size,
    Text,
    /// A further named attribute: a size, or text beside a text attribute.
    Further,
}

/// What a name in an equation stands for.
pub enum Meaning {
    Attr(Attr),
    /// A position plus its size (`right`, `bottom`).
    FarEdge(Attr, Attr),
    /// A position plus half its size (`cx`, `cy`).
    Centre(Attr, Attr),
}

struct Entry {
    id: String,
    is_pipe: bool,
    line: usize,
}

struct Slot {
    shape: usize,
    name: usize,
    value: Option<Value>,
}

#[derive(Default)]
pub struct Shapes {
    by_id: FxHashMap<String, usize>,
    entries: Vec<Entry>,
    name_numbers: FxHashMap<String, usize>,
    names: Vec<String>,
    attrs: FxHashMap<(usize, usize), Attr>,
    slots: Vec<Slot>,
    explained_errors: FxHashSet<Attr>,
}

impl Shapes {
    pub fn insert(&mut self, shape: &Shape, line: usize) -> Result<(), Flaw> {
        if let Some(&first) = self.by_id.get(&shape.id) {
            return Err(Kind::Duplicate.because(format!("line {} has this id", self.entries[first].line)));
        }
        let index = self.entries.len();
        self.by_id.insert(shape.id.clone(), index);
        self.entries.push(Entry { id: shape.id.clone(), is_pipe: shape.kind == "pipe", line });
        let mut result = Ok(());
        for (name, value) in &shape.values {
            let attr = self.attr(index, name);
            match (self.class(attr), value) {
                (Class::Position | Class::Size, Value::Text(_)) | (Class::Text, Value::Micrometres(_)) => {
                    result = Err(Kind::Malformed.because(format!("{name} has the wrong type of value")));
                }
                _ => self.slots[attr].value = Some(value.clone()),
            }
        }
        result
    }

    fn attr(&mut self, shape: usize, name: &str) -> Attr {
        let name = self.name_numbers.get(name).copied().unwrap_or_else(|| {
            self.name_numbers.insert(name.to_owned(), self.names.len());
            self.names.push(name.to_owned());
            self.names.len() - 1
        });
        *self.attrs.entry((shape, name)).or_insert_with(|| {
            self.slots.push(Slot { shape, name, value: None });
            self.slots.len() - 1
        })
    }

    pub fn resolve(&mut self, name: &Name) -> Result<Meaning, Flaw> {
        let Some(&shape) = self.by_id.get(&*name.shape) else {
            return Err(Kind::Dangling.because(format!("there is no shape {}", name.shape)));
        };
        let is_box = !self.entries[shape].is_pipe;
        let mut attr = |name| self.attr(shape, name);
        Ok(match &*name.attr {
            "left" if is_box => Meaning::Attr(attr("x")),
            "top" if is_box => Meaning::Attr(attr("y")),
            "right" if is_box => Meaning::FarEdge(attr("x"), attr("w")),
            "bottom" if is_box => Meaning::FarEdge(attr("y"), attr("h")),
            "cx" if is_box => Meaning::Centre(attr("x"), attr("w")),
            "cy" if is_box => Meaning::Centre(attr("y"), attr("h")),
            other => Meaning::Attr(attr(other)),
        })
    }

    pub fn class(&self, attr: Attr) -> Class {
        let slot = &self.slots[attr];
        match (self.entries[slot.shape].is_pipe, self.names[slot.name].as_str()) {
            (false, "x" | "y") | (true, "x1" | "y1" | "x2" | "y2") => Class::Position,
            (false, "w" | "h") | (true, "bore") => Class::Size,
            (_, "label" | "part") => Class::Text,
            _ => Class::Further,
        }
    }

    /// The value that the file states, if it states one.
    pub fn value(&self, attr: Attr) -> Option<&Value> {
        self.slots[attr].value.as_ref()
    }

    pub fn holds_text(&self, attr: Attr) -> bool {
        self.class(attr) == Class::Text || matches!(self.value(attr), Some(Value::Text(_)))
    }

    pub fn micrometres(&self, attr: Attr) -> Result<i64, String> {
        match self.value(attr) {
            None => Ok(0),
            Some(Value::Micrometres(value)) => Ok(*value),
            Some(_) => Err(format!("{} is not a number", self.name(attr))),
        }
    }

    pub fn text(&self, attr: Attr) -> Result<&str, String> {
        match self.value(attr) {
            None => Ok(""),
            Some(Value::Text(text)) => Ok(text),
            Some(_) => Err(format!("{} is not text", self.name(attr))),
        }
    }

    pub fn name(&self, attr: Attr) -> String {
        let slot = &self.slots[attr];
        format!("{}.{}", self.entries[slot.shape].id, self.names[slot.name])
    }

    /// Notes that a constraint has been reported for the error value in `attr`.
    pub fn explain_error(&mut self, attr: Attr) {
        self.explained_errors.insert(attr);
    }

    /// The line and name of each error value that no constraint has been reported for.
    pub fn unexplained_errors(&self) -> impl Iterator<Item = (usize, String)> {
        (0..self.slots.len())
            .filter(|attr| self.value(*attr) == Some(&Value::Error) && !self.explained_errors.contains(attr))
            .map(|attr| (self.entries[self.slots[attr].shape].line, self.name(attr)))
    }
}
