//! Counting what an import's requests make.

use loft_drawing::look::has_symbol;
use loft_formats::{FormatError, Lack, Meanings};
use loft_layout::{Field, Layout, Reading, Request, Size, Value, shown_values};
use loft_piping::spec::ROW_KIND;

use crate::{Area, Report};

#[derive(Default)]
pub(crate) struct Tally {
    shapes: usize,
    further_attributes: usize,
    constraints: usize,
    checks: usize,
    errors: usize,
    misspelt_kinds: Vec<String>,
    area: Option<Area>,
    /// Whether it has rows of specifications.
    pub has_rows: bool,
    pub lacks: Vec<Lack>,
    /// Whether it has attributes of each reading.
    has_names: [bool; Reading::ALL.len()],
    pub meanings: Meanings,
}

impl Tally {
    pub fn count(&mut self, request: &Request) {
        match request {
            Request::Create { kind, values, .. } => {
                if !has_symbol(kind) && has_symbol(&kind.to_lowercase().replace([' ', '.'], "")) {
                    self.misspelt_kinds.push(kind.clone());
                }
                let is_further = |name: &str| Field::standard(kind).iter().all(|it| it.name() != name);
                self.shapes += 1;
                self.further_attributes += shown_values(values).filter(|(name, _)| is_further(name)).count();
                self.errors += values.iter().filter(|(_, value)| *value == Value::Error).count();
                self.has_rows |= kind == ROW_KIND;
                let readings = values.iter().filter_map(|(name, _)| Reading::of_name(name));
                readings.for_each(|it| self.has_names[it as usize] = true);
                self.cover((kind != ROW_KIND).then(|| area_of(kind, values)));
            }
            Request::Define { .. } | Request::Restate { .. } => self.constraints += 1,
            Request::Check { .. } => self.checks += 1,
            _ => {}
        }
    }

    pub fn add(&mut self, other: Tally) {
        self.shapes += other.shapes;
        self.further_attributes += other.further_attributes;
        self.constraints += other.constraints;
        self.checks += other.checks;
        self.errors += other.errors;
        self.has_rows |= other.has_rows;
        self.has_names = std::array::from_fn(|at| self.has_names[at] || other.has_names[at]);
        self.misspelt_kinds.extend(other.misspelt_kinds);
        self.cover(other.area);
    }

    fn cover(&mut self, area: Option<Area>) {
        self.area = self.area.into_iter().chain(area).reduce(Area::union);
    }

    /// Fails if its counts alone would take a layout past a limit.
    pub fn check_room(&self, before: Size, limit: Size) -> Result<(), FormatError> {
        let after = Size {
            shapes: before.shapes + self.shapes,
            attributes: before.attributes + self.further_attributes,
            constraints: before.constraints + self.constraints + self.checks,
            ..before
        };
        limit.admit(before, after).map_err(|refusal| FormatError::new(refusal.message))
    }

    /// Says which of its attributes will not count in a layout, and which it turns on with no word from the file.
    pub fn note_readings(&self, layout: &Layout, report: &mut Report) -> Result<(), FormatError> {
        for reading in Reading::ALL.into_iter().filter(|&it| self.has_names[it as usize] && !layout.reads(it))
        {
            let text = match (self.meanings.count(reading)?, layout.would_read(reading)) {
                (Some(true), true) => continue,
                (None, true) => "attributes that count in this layout from now on",
                _ => "attributes that do not count in this layout until they are turned on",
            };
            report.note(text, reading.as_str());
        }
        Ok(())
    }

    pub fn put_in(self, report: &mut Report) {
        for kind in &self.misspelt_kinds {
            report.note("kinds that are drawn as boxes, since they are not spelt as Loft's are", kind);
        }
        for Lack { fitting, pipe, context, .. } in &self.lacks {
            if !context.is_empty() {
                report.note("shapes outside it that its cuts depend on, and that are not imported", fitting);
                continue;
            }
            report.note("fittings of its pipes that the file lacks", format_args!("{fitting} in {pipe}"));
        }
        report.lacks = self.lacks;
        (report.shapes, report.constraints, report.checks) = (self.shapes, self.constraints, self.checks);
        report.errors = self.errors;
        report.bounds = self.area.map(|area| [area.min, area.max].map(|corner| corner.map(|at| at / 1000)));
    }
}

fn area_of(kind: &str, values: &[(String, Value)]) -> Area {
    let names = if kind == "pipe" { ["x1", "y1", "x2", "y2"] } else { ["x", "y", "w", "h"] };
    let [a, b, c, d] = names.map(|name| match values.iter().find(|(known, _)| known == name) {
        Some((_, Value::Number(number))) => *number,
        _ => 0,
    });
    Area::between([[a, b], if kind == "pipe" { [c, d] } else { [a.saturating_add(c), b.saturating_add(d)] }])
}
