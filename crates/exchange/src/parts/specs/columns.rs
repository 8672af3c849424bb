//! The headings of a specification.

use csv::StringRecord;
use loft_piping::spec::{self, SIZES};

use crate::Report;
use crate::parts::table::plain;
use crate::parts::units::{INCH_MARKS, other_units};
use crate::report::shown;

const BORE: [&str; 5] = ["bore", "dn", "nominalbore", "boredn", "nb"];
/// What else heads some columns, by its letters and digits. A degree sign is an `o`.
const OTHER_HEADINGS: [(&str, &[&str]); 8] = [
    ("outside", &["od", "outsidediameter"]),
    ("elbow90", &["elbow90o", "90elbow", "90oelbow", "90o"]),
    ("elbow45", &["elbow45o", "45elbow", "45oelbow", "45o"]),
    ("bendradius", &["radius"]),
    ("gap", &["weldgap", "rootgap"]),
    ("stock", &["stocklength"]),
    ("spool", &["spoollength"]),
    ("pipepart", &["part"]),
];

#[derive(Clone, Copy, PartialEq)]
pub enum Column {
    Bore,
    /// One of [`spec::columns`].
    Other(usize),
}

impl Column {
    fn named(letters: &str) -> Option<Self> {
        let number = ["number", "no", "nr"].iter().find_map(|it| letters.strip_suffix(it));
        let letters = number.filter(|it| it.ends_with("part")).unwrap_or(letters);
        let own = OTHER_HEADINGS.iter().find(|it| it.1.contains(&letters)).map_or(letters, |it| it.0);
        let other = || spec::columns().iter().position(|it| it.replace('_', "") == own).map(Self::Other);
        BORE.contains(&letters).then_some(Self::Bore).or_else(other)
    }

    /// The column of a heading that ends in one of some units, as `OD (mm)` and `OD in mm` do.
    fn in_unit<'a>(heading: &str, units: impl IntoIterator<Item = &'a str>) -> Option<Self> {
        let letters = plain(&heading.replace(INCH_MARKS, "in").replace("''", "in"));
        let mut names = units.into_iter().filter_map(|unit| letters.strip_suffix(unit));
        names.find_map(|it| {
            Self::named(it).or_else(|| Self::named(it.strip_suffix("in").filter(|_| it != letters)?))
        })
    }

    pub fn headed(heading: &str) -> Option<Self> {
        Self::in_unit(heading, ["", "mm", "millimetres", "millimeters"])
    }

    pub fn heading(self) -> &'static str {
        if let Self::Other(at) = self { spec::columns()[at] } else { "bore" }
    }

    pub fn has_lengths(self) -> bool {
        !matches!(self, Self::Other(SIZES..))
    }
}

pub fn is_headings(row: &StringRecord) -> bool {
    row.iter()
        .filter(|it| Column::headed(it).or_else(|| Column::in_unit(it, other_units())).is_some())
        .count()
        > 1
}

/// What each heading of a row means.
pub fn columns(headings: &StringRecord, report: &mut Report) -> Result<Vec<Option<Column>>, String> {
    let mut columns = Vec::new();
    for heading in headings.iter().map(str::trim) {
        let column = Column::headed(heading);
        if column.is_none() && Column::in_unit(heading, other_units()).is_some() {
            return Err(format!("the column {} must be in millimetres", shown(heading)));
        } else if column.is_some() && columns.contains(&column) {
            return Err(format!("two columns mean what {} does", shown(heading)));
        } else if column.is_none() && !heading.is_empty() {
            report.note("columns that were not read", heading);
        }
        columns.push(column);
    }
    if columns.contains(&Some(Column::Bore)) { Ok(columns) } else { Err("no column is headed `bore`".into()) }
}
