//! **Specifications**: the sizes of the fittings that go with each bore of a class of pipe.
//!
//! Each row is a shape that is not drawn, under an id that says which row it is. So releases, branches, history and freezes
//! have them as they have any shape, and a pipe finds its row without a search.

use std::borrow::Cow;
use std::collections::BTreeMap;

use loft_layout::{Layout, Reading, Request, ShapeView, Value, attribute_name, format_mm, parse_mm, tidied};

/// The text of a pipe that names its specification.
pub const SPEC: &str = "spec";
/// The kind of the shapes that are rows.
pub const ROW_KIND: &str = "spec_row";
const MOST_NAME_CHARS: usize = 64;

/// A column of lengths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the manual has the columns")]
pub enum Size {
    Outside,
    Elbow90,
    Elbow45,
    Tee,
    Reducer,
    Flange,
    BendRadius,
    Gap,
    Stock,
    Spool,
}

/// A column of part numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the manual has the columns")]
pub enum Code {
    Pipe,
    Elbow90,
    Elbow45,
    Bend,
    Tee,
    Reducer,
    Flange,
}

/// The attributes of a row: each [`Size`], and then each [`Code`]. Their prefix keeps them apart from users' own.
const ATTRIBUTES: [&str; 17] = [
    "spec_outside",
    "spec_elbow90",
    "spec_elbow45",
    "spec_tee",
    "spec_reducer",
    "spec_flange",
    "spec_bend_radius",
    "spec_gap",
    "spec_stock",
    "spec_spool",
    "spec_pipe_part",
    "spec_elbow90_part",
    "spec_elbow45_part",
    "spec_bend_part",
    "spec_tee_part",
    "spec_reducer_part",
    "spec_flange_part",
];
/// So many of the columns are lengths.
pub const SIZES: usize = Size::Spool as usize + 1;

/// What a row has in each of the [`columns`].
pub type Cells = [Option<Value>; ATTRIBUTES.len()];

/// The headings of the columns after `bore`.
pub fn columns() -> [&'static str; ATTRIBUTES.len()] {
    ATTRIBUTES.map(|name| &name["spec_".len()..])
}

impl Code {
    /// The column for shapes of a kind.
    pub fn of(kind: &str) -> Option<Self> {
        [("pipe", Self::Pipe), ("flange", Self::Flange), ("tee", Self::Tee)]
            .into_iter()
            .find(|it| it.0 == kind)
            .map(|it| it.1)
    }
}

impl Size {
    /// In the order of the columns.
    pub const ALL: [Self; SIZES] = [
        Self::Outside,
        Self::Elbow90,
        Self::Elbow45,
        Self::Tee,
        Self::Reducer,
        Self::Flange,
        Self::BendRadius,
        Self::Gap,
        Self::Stock,
        Self::Spool,
    ];

    /// Its heading.
    pub fn heading(self) -> &'static str {
        columns()[self as usize]
    }

    /// Whether a column can hold a length.
    pub fn admits(column: usize, length: i64) -> bool {
        length > 0 || length == 0 && column == Self::Gap as usize
    }
}

/// Says what is wrong with the name of a new specification.
pub fn check_name(name: &str) -> Result<(), String> {
    let is_plain = |it: char| it.is_alphanumeric() || " -_.#".contains(it);
    let is_sound = (1..=MOST_NAME_CHARS).contains(&name.chars().count())
        && name.starts_with(char::is_alphanumeric)
        && name.chars().all(is_plain)
        && tidied(name) == name;
    is_sound.then_some(()).ok_or_else(|| {
        format!("a specification's name has up to {MOST_NAME_CHARS} letters, digits, spaces, `-`, `_`, `.` and `#`, and starts with a letter or digit")
    })
}

fn row_id(spec: &str, bore: i64) -> String {
    format!("spec/{spec}/{}", format_mm(bore))
}

/// The name of a pipe's specification, if it has one and that counts.
pub fn spec_of(pipe: ShapeView<'_>) -> Option<Cow<'_, str>> {
    let attribute = pipe.layout().reads(Reading::Specs).then(|| pipe.attribute(SPEC))??;
    let name = attribute.text().map(tidied).unwrap_or_else(|| match attribute.value() {
        Value::Number(number) => format_mm(number).into(),
        _ => "#error".into(),
    });
    (!name.is_empty()).then_some(name)
}

/// What a specification has for one bore.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// What holds it.
    pub shape: ShapeView<'a>,
    /// The specification's name.
    pub spec: &'a str,
    /// In micrometres.
    pub bore: i64,
}

impl<'a> Row<'a> {
    /// The row that a shape is. Of two that were given one id, both are.
    pub fn of(shape: ShapeView<'a>) -> Option<Self> {
        let id = (shape.kind() == ROW_KIND).then(|| shape.given_name())?;
        let (spec, bore) = id.strip_prefix("spec/")?.rsplit_once('/')?;
        let bore = parse_mm(bore).ok()?;
        (row_id(spec, bore) == id).then_some(Self { shape, spec, bore })
    }

    /// The same, of a shape that has been found to be the row for a bore.
    pub(crate) fn known(shape: ShapeView<'a>, bore: i64) -> Option<Self> {
        Some(Self { shape, spec: shape.given_name().strip_prefix("spec/")?.rsplit_once('/')?.0, bore })
    }

    /// The rows for a bore, oldest first. There are several only after imports that had not heard of each other.
    pub(crate) fn all_for(layout: &'a Layout, spec: &str, bore: i64) -> Vec<Self> {
        let id = row_id(spec, bore);
        let shapes = layout.raw().shapes_given(&id).filter_map(|slot| layout.shape_at(slot));
        let mut rows = Vec::from_iter(shapes.filter_map(Self::of));
        rows.sort_unstable_by_key(|row| row.shape.id());
        rows
    }

    /// A length, if it has one that can be right.
    pub fn size(self, size: Size) -> Option<i64> {
        match self.shape.value(ATTRIBUTES[size as usize])? {
            Value::Number(length) if Size::admits(size as usize, length) => Some(length),
            _ => None,
        }
    }

    /// Whether it has anything in a column of lengths.
    pub(crate) fn states(self, size: Size) -> bool {
        self.shape.attribute(ATTRIBUTES[size as usize]).is_some()
    }

    /// A part number, or nothing.
    pub fn code(self, code: Code) -> &'a str {
        self.shape.attribute(ATTRIBUTES[SIZES + code as usize]).and_then(|it| it.text()).unwrap_or("")
    }

    /// All that it has.
    pub fn cells(self) -> Cells {
        ATTRIBUTES.map(|name| self.shape.value(name))
    }
}

/// A layout's specifications by name, each with its rows by bore.
pub fn specifications(layout: &Layout) -> BTreeMap<&str, Vec<Row<'_>>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    layout.shapes().filter_map(Row::of).for_each(|row| all.entry(row.spec).or_default().push(row));
    all.values_mut().for_each(|rows| rows.sort_by_key(|row| row.bore));
    all
}

/// The edits that give a specification just these rows, by bore, and how many rows they change. A frozen row must stay as it is.
///
/// They write every cell, changed or not. So of two lists that are imported at once, the later stands whole.
pub fn replacing(
    layout: &Layout,
    spec: &str,
    rows: &BTreeMap<i64, Cells>,
) -> Result<(Vec<Request>, usize), String> {
    let (mut edits, mut new, mut changed) = (Vec::new(), rows.clone(), 0);
    let mut old = specifications(layout).remove(spec).unwrap_or_default();
    old.sort_by_key(|row| !row.shape.is_frozen());
    for row in old {
        let (id, wanted) = (row.shape.name(), new.remove(&row.bore));
        if let Some(freeze) = row.shape.freeze().filter(|_| wanted != Some(row.cells())) {
            let bore = format_mm(row.bore);
            return Err(format!(
                "the row for bore {bore} is in {}, whose pipes are cut by it: thaw that, or import the list under another name",
                freeze.sign()
            ));
        }
        changed += usize::from(wanted != Some(row.cells()));
        let Some(wanted) = wanted else {
            edits.push(Request::Delete { shape: id.into() });
            continue;
        };
        // A write would turn a constraint round, or be held by it.
        let is_free =
            |name| !row.shape.is_frozen() && row.shape.attribute(name).is_none_or(|it| it.is_source());
        let cells = ATTRIBUTES.into_iter().zip(row.cells()).zip(wanted);
        let changes = cells.filter(|((name, old), new)| old != new || is_free(*name));
        let values =
            changes.map(|((name, _), new)| (attribute_name(&id, name), new.unwrap_or(Value::Absent)));
        edits.extend(
            Some(Vec::from_iter(values)).filter(|it| !it.is_empty()).map(|values| Request::Set { values }),
        );
    }
    changed += new.len();
    edits.extend(new.into_iter().map(|(bore, cells)| Request::Create {
        shape: row_id(spec, bore),
        kind: ROW_KIND.into(),
        values: ATTRIBUTES.into_iter().zip(cells).filter_map(|(name, it)| Some((name.into(), it?))).collect(),
    }));
    Ok((if changed > 0 { edits } else { Vec::new() }, changed))
}
