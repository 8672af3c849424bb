//! The largest edits that people make. Each is timed on its author's copy, and checked on another.

use anyhow::{Result, ensure};
use measure::timed;
use serde_json::{Value, json};

use crate::client::Client;

/// Setting the scene goes in batches of this many edits, to stay under the limit on a line.
const BATCH_EDITS: usize = 200_000;

pub struct Pair {
    pub author: Client,
    pub other: Client,
}

fn batch(edits: &[Value]) -> Value {
    json!({"op": "batch", "edits": edits})
}

fn create(id: &str) -> Value {
    json!({"op": "create", "shape": id, "kind": "box"})
}

fn shapes(lines: &[Value]) -> impl Iterator<Item = &Value> {
    lines.iter().filter(|line| line.get("shape").is_some())
}

/// The name and value of a shape's first x.
fn position(shape: &Value) -> (String, f64) {
    let field = if shape["kind"] == "pipe" { "x1" } else { "x" };
    (format!("{}.{field}", shape["shape"].as_str().expect("an id")), shape[field].as_f64().unwrap_or(0.0))
}

/// A line of a layout file as an edit, with a suffix on every id.
fn pasted(line: &Value, suffix: &str) -> Value {
    // A dot before a letter ends a shape's id. Any other is in a number.
    let rename = |text: &Value| {
        let mut pieces = text.as_str().expect("a text").split('.');
        let first = pieces.next().unwrap_or_default().to_owned();
        let suffix = |piece: &str| if piece.starts_with(char::is_alphabetic) { suffix } else { "" };
        Value::from(pieces.fold(first, |text, piece| format!("{text}{}.{piece}", suffix(piece))))
    };
    let mut edit = line.clone();
    for (key, value) in edit.as_object_mut().expect("an object") {
        match (key.as_str(), value) {
            ("shape" | "constraint", Value::String(id)) => *id += suffix,
            ("eq", eq) => *eq = rename(eq),
            ("adjust", Value::Array(names)) => names.iter_mut().for_each(|name| *name = rename(name)),
            _ => {}
        }
    }
    edit["op"] = if line.get("shape").is_some() { "create" } else { "define" }.into();
    edit
}

impl Pair {
    fn sync(&mut self) -> Result<()> {
        self.author.sync()?;
        self.other.sync()
    }

    fn prepare(&mut self, edits: &[Value]) -> Result<()> {
        edits.chunks(BATCH_EDITS).try_for_each(|edits| self.author.edit(&batch(edits).to_string()))?;
        self.sync()
    }

    /// The seconds until an edit is applied, and until it is settled on both copies.
    fn time(&mut self, edit: &Value) -> Result<Vec<f64>> {
        let edit = edit.to_string();
        let (applied, applied_s) = timed(|| self.author.edit(&edit));
        let (settled, settled_s) = timed(|| applied.and_then(|()| self.sync()));
        settled?;
        ensure!(self.author.digest()? == self.other.digest()?, "the copies differ");
        Ok(vec![applied_s, applied_s + settled_s])
    }

    /// Moves the shapes nearest the stern, with all that is linked to them.
    pub fn move_shapes(&mut self, lines: &[Value], count: usize) -> Result<Vec<f64>> {
        let mut selection: Vec<_> = shapes(lines).map(|shape| (&shape["shape"], position(shape))).collect();
        selection.sort_by(|(_, a), (_, b)| a.1.total_cmp(&b.1));
        let (ids, (names, before)): (Vec<_>, (Vec<_>, Vec<_>)) = selection.into_iter().take(count).unzip();
        let seconds = self.time(&json!({"op": "move", "shapes": ids, "dx": 500, "dy": 250}))?;
        let after = self.other.get(&names)?;
        let moved = before.iter().zip(after).filter(|&(before, after)| after == Some(before + 500.0)).count();
        ensure!(moved > count / 2, "only {moved} of {count} shapes moved, and few are locked");
        Ok(seconds)
    }

    /// Pastes a layout, and deletes its shapes in one batch.
    pub fn undo_paste(&mut self, lines: &[Value], newest_first: bool) -> Result<Vec<f64>> {
        let paste: Vec<_> = lines.iter().map(|line| pasted(line, "_pasted")).collect();
        self.prepare(&paste)?;
        let names: Vec<_> = shapes(&paste).map(|shape| position(shape).0).collect();
        ensure!(self.other.get(&names)?.iter().all(Option::is_some), "a pasted shape is missing");
        let mut deletes: Vec<_> =
            shapes(&paste).map(|it| json!({"op": "delete", "shape": it["shape"]})).collect();
        if newest_first {
            deletes.reverse();
        }
        let seconds = self.time(&batch(&deletes))?;
        ensure!(self.other.get(&names)?.iter().all(Option::is_none), "a pasted shape is left");
        Ok(seconds)
    }

    /// Deletes a shape that this many others keep their distance from.
    pub fn delete_hub(&mut self, spokes: usize) -> Result<Vec<f64>> {
        let mut edits = vec![create("hub")];
        for index in 0..spokes {
            let id = format!("spoke{index}");
            edits.push(create(&id));
            edits.push(json!({"op": "define", "constraint": id, "eq": format!("{id}.x = hub.x + {index}")}));
        }
        edits.push(json!({"op": "set", "values": {"hub.x": 7}}));
        self.prepare(&edits)?;
        let seconds = self.time(&json!({"op": "delete", "shape": "hub"}))?;
        let names: Vec<_> = (0..spokes).map(|index| format!("spoke{index}.x")).collect();
        let expected = (0..spokes).map(|index| Some(index as f64 + 7.0));
        ensure!(self.other.get(&names)?.into_iter().eq(expected), "a spoke moved");
        Ok(seconds)
    }

    /// Deletes a row of shapes in one batch, starting furthest from the one that leads it.
    pub fn delete_chain(&mut self, length: usize) -> Result<Vec<f64>> {
        let ids: Vec<_> = (0..length).map(|index| format!("link{index}")).collect();
        let follows = |pair: &[String]| json!({"op": "define", "constraint": pair[1], "eq": format!("{}.x = {}.x + 1", pair[1], pair[0])});
        let edits: Vec<_> = ids.iter().map(|id| create(id)).chain(ids.windows(2).map(follows)).collect();
        self.prepare(&edits)?;
        self.prepare(&[json!({"op": "set", "values": {"link0.x": 7}})])?;
        let deletes: Vec<_> = ids.iter().rev().map(|id| json!({"op": "delete", "shape": id})).collect();
        self.time(&batch(&deletes))
    }
}
