//! A pipe is cut by the rows of its specification, which other pipes share. So a restore asks about either without the other.

use std::collections::BTreeMap;

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Id, Layout, ShapeView, Value};
use loft_piping::Fittings;
use loft_piping::spec::{Cells, Row, columns, spec_of};
use rustc_hash::FxHashSet;

use crate::{Doubt, Question, in_words};

/// The rows that some shapes of a layout are cut by, each by its id and with the first such pipe.
pub(crate) fn cutting<'a>(
    layout: &'a Layout,
    shapes: impl Iterator<Item = ShapeView<'a>>,
) -> BTreeMap<&'a str, (Row<'a>, ShapeView<'a>)> {
    let pipes = Vec::from_iter(shapes.filter(|&it| it.kind() == PIPE_KIND && spec_of(it).is_some()));
    let mut rows = BTreeMap::new();
    if !pipes.is_empty() {
        let rows_of =
            |it: &Fittings<'a>, pipe| Vec::from_iter(it.all_around(pipe).into_iter().filter_map(Row::of));
        for (found, &pipe) in Fittings::of(layout).for_each(&pipes, rows_of).into_iter().zip(&pipes) {
            found.into_iter().for_each(|row| _ = rows.entry(row.shape.given_name()).or_insert((row, pipe)));
        }
    }
    rows
}

/// What to ask about a restore of the shapes with some origins, which would make `now` into `after`.
pub(crate) fn questions([release, now, after]: [&Layout; 3], chosen: &FxHashSet<Id>) -> Vec<Question> {
    let [released, present, coming] = [release, now, after].map(cells_by_id);
    let is_chosen = |shape: &ShapeView| chosen.contains(&shape.origin());
    let mut questions = Vec::new();
    if released != coming {
        for (id, (row, pipe)) in cutting(release, release.shapes().filter(is_chosen)) {
            let Some(how) = change(&row.cells(), coming.get(id)) else { continue };
            let Some(pipe) = after.shape_by(pipe.handle()) else { continue };
            let message = format!(
                "{} would not be cut as in the release: {id} {how}. To restore that row too, choose `id = \"{id}\"`",
                pipe.name()
            );
            questions.push(Question::new(Doubt::Missed, message).at(pipe));
        }
    }
    if present != coming {
        // A row that comes cuts only afterwards, and one that goes only before.
        let [mut others, later] = [now, after].map(|it| cutting(it, it.shapes().filter(|it| !is_chosen(it))));
        others.extend(later);
        for (id, (_, pipe)) in others.into_iter().filter(|(id, _)| present.get(id) != coming.get(id)) {
            let message = format!("{id} also cuts {}, which is not being restored", pipe.name());
            questions.push(Question::changed(message).at(pipe));
        }
    }
    questions
}

fn cells_by_id(layout: &Layout) -> BTreeMap<&str, Cells> {
    layout.shapes().filter_map(Row::of).map(|row| (row.shape.given_name(), row.cells())).collect()
}

/// How a row differs from what it was, in words that go on from its id.
fn change(was: &Cells, is: Option<&Cells>) -> Option<String> {
    let Some(is) = is else { return Some("has been deleted".into()) };
    let words = |cell: &Option<Value>| cell.as_ref().map_or("none".into(), in_words);
    let changed = columns().into_iter().zip(was.iter().zip(is)).filter(|(_, (was, is))| was != is);
    let changes =
        changed.map(|(column, (was, is))| format!("has {column} {}, and had {}", words(is), words(was)));
    Some(Vec::from_iter(changes).join("; it ")).filter(|it| !it.is_empty())
}
