//! Attributes that show an empty value only because an equation names them. A file says so, or its import would give them one.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Request, ShapeView, Value, attribute_name, split_attribute};

use crate::{FormatError, Object, ObjectWriter};

pub(crate) const UNSET: &str = "unset";

/// Whether a file is to say that an attribute has no value. A release from before level 9 keeps its bytes.
pub fn is_unset(shape: ShapeView, name: &str) -> bool {
    let layout = shape.layout();
    // A freeze may have kept an emptying out, and what it holds must stay as it is.
    let is_given = |attr| layout.raw().solver().pin(attr).is_some() && !layout.raw().is_unwritten(attr);
    let attr = shape.attribute(name).map(|it| it.attr());
    !layout.is_as_in_0_6_0() && attr.is_some_and(|it| layout.raw().is_unset(it) && !is_given(it))
}

/// The lines for those of a shape's attributes.
pub fn unset_lines(shape: ShapeView) -> Vec<String> {
    let raw = shape.layout().raw();
    let has_any = raw.cells(shape.slot()).any(|it| raw.is_unset(it));
    let names = has_any.then(|| shape.given_values()).into_iter().flatten().map(|it| it.0);
    let line =
        |name: &str| ObjectWriter::default().field(UNSET, &attribute_name(&shape.name(), name)).finish();
    names.filter(|it| is_unset(shape, it)).map(|it| line(&it)).collect()
}

/// What such lines name, by shape.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Unset(BTreeMap<String, BTreeSet<String>>);

impl Unset {
    pub(crate) fn read(&mut self, mut object: Object) -> Result<(), FormatError> {
        let attribute = object.require(UNSET, Object::take_str)?;
        let (shape, field) = split_attribute(&attribute).map_err(|it| FormatError::new(it.message))?;
        self.0.entry(shape.into()).or_default().insert(field.into());
        object.finish()
    }

    pub(crate) fn append(&mut self, later: Self) {
        later.0.into_iter().for_each(|(shape, fields)| self.0.entry(shape).or_default().extend(fields));
    }

    /// Whether no line has named any.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The edit that takes them from a new shape, once its ties are made. One that has been given a value in the file keeps it.
    /// `id` is the shape's id in the file, if that is another.
    pub fn emptying(&self, shape: &Request, id: Option<&str>) -> Option<Request> {
        let Request::Create { shape, values, .. } = shape else { return None };
        let fields = self.0.get(id.unwrap_or(shape))?;
        let is_empty = |value: &Value| [Value::Number(0), Value::Text(String::new())].contains(value);
        let empty = values.iter().filter(|(name, value)| fields.contains(name) && is_empty(value));
        let values = Vec::from_iter(empty.map(|(name, _)| (attribute_name(shape, name), Value::Absent)));
        (!values.is_empty()).then_some(Request::Set { values })
    }
}
