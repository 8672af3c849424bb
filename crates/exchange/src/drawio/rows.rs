//! The rows of specifications that a page of Loft's own carries.

use loft_formats::{FormatError, read_layout};
use loft_layout::{Layout, Request};
use loft_piping::spec::ROW_KIND;
use rustc_hash::FxHashMap;

use super::sketch::Sketch;
use crate::import::is_known_row;
use crate::report::shown;

fn id_of_row(request: &Request) -> Option<&String> {
    if let Request::Create { shape, kind, .. } = request { (kind == ROW_KIND).then_some(shape) } else { None }
}

pub fn rows_of(page: &Sketch) -> Result<Vec<Request>, FormatError> {
    let damaged =
        |error| FormatError::new(format!("the specifications of page {} are damaged: {error}", page.name));
    let mut rows = read_layout(page.rows.as_bytes()).map_err(damaged)?.edits;
    rows.retain(|it| id_of_row(it).is_some());
    Ok(rows)
}

/// Leaves out each row that the layout or an earlier page has. One with other figures would cut the drawing's pipes otherwise.
pub fn drop_known_rows(edits: &mut Vec<Request>, layout: &Layout) -> Result<(), FormatError> {
    let (mut brought, mut other) = (FxHashMap::default(), None);
    edits.retain(|edit| {
        let Some(id) = id_of_row(edit) else { return true };
        let is_same = match brought.insert(id.clone(), edit.clone()) {
            Some(earlier) => earlier == *edit,
            None if layout.shape(id).is_none() => return true,
            None => is_known_row(layout, edit),
        };
        other = other.take().or((!is_same).then(|| shown(id)));
        false
    });
    other.map_or(Ok(()), |id| {
        Err(FormatError::new(format!(
            "the drawing has other figures for {id} than the layout or another page: to do without them, delete `loftRows` in draw.io's Edit Data"
        )))
    })
}
