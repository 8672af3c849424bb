//! Declaring open the ends that a ship has lost the joints of, to reach its exact counts.

use std::collections::BTreeSet;

use anyhow::Result;
use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Writer};
use loft_piping::ShapePiping;

use super::sheet::Sheet;

/// A ship may be larger than a layout can be, so it is looked at in parts of so many shapes.
const PART_SHAPES: usize = 50_000;

pub(super) fn declare(sheet: &mut Sheet) -> Result<()> {
    for start in (0..sheet.shapes.len()).step_by(PART_SHAPES) {
        let part = start..sheet.shapes.len().min(start + PART_SHAPES);
        let ties = sheet.constraints.iter().enumerate();
        let ties = Vec::from_iter(
            ties.filter(|(_, it)| it.kept && it.terms.iter().any(|it| part.contains(&it.shape))),
        );
        let own = Vec::from_iter(part.filter(|&shape| sheet.shapes[shape].kept));
        let named = ties.iter().flat_map(|(_, tie)| &tie.terms).map(|term| term.shape);
        let shapes = BTreeSet::from_iter(named.chain(own.iter().copied()));
        let lines = shapes.into_iter().map(|shape| sheet.shapes[shape].to_json());
        let lines = lines.chain(ties.iter().map(|&(index, _)| sheet.constraint_json(index)));
        let file = String::from_iter(lines.map(|line| format!("{line}\n")));
        let mut layout = Layout::new();
        let request = Request::Batch(loft_formats::read_layout(file.as_bytes())?.edits);
        layout.author(Writer::from_random(1), 0, &request)?;
        for shape in own {
            let ends = layout.shape(&sheet.shapes[shape].id).into_iter().flat_map(|shape| shape.ends());
            sheet.shapes[shape].open =
                ends.filter(|end| end.is_free()).map(|end| end.declaration()).collect();
        }
    }
    Ok(())
}
