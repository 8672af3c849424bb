//! One document and its edits, as each store sends them, with the right answers.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use loft_authoring::Authoring;
use loft_layout::{Layout, Request, Value};
use scene::{Change, Ship, changes};

use crate::store::{Peer, Plain, Store, entry};

/// How many times each block is dragged.
pub const RIPPLE_STEPS: usize = 5;

/// A file, then a script's edits, then drags of each block. Each list comes with the fingerprint after it.
pub struct Session<T = Vec<u8>> {
    pub file: T,
    pub script: (Vec<T>, u64),
    pub ripples: (Vec<T>, u64),
}

/// The plainest store, which gives the peers' right answers.
#[derive(Default)]
struct Model {
    shapes: HashMap<String, HashMap<String, u64>>,
    constraints: HashMap<String, u64>,
}

impl Model {
    fn fingerprint_after(&mut self, edits: &[Vec<Change>]) -> u64 {
        for change in edits.iter().flatten() {
            match change {
                Change::Create { shape } => _ = self.shapes.insert(shape.clone(), HashMap::new()),
                Change::Write { shape, field, value } => {
                    let fields = self.shapes.get_mut(shape).expect("Loft took the edit");
                    fields.insert(field.clone(), entry(shape, field, value.into()));
                }
                Change::Delete { shape } => _ = self.shapes.remove(shape),
                Change::Define { constraint, record } => {
                    self.constraints.insert(constraint.clone(), entry(constraint, "", Plain::Text(record)));
                }
                Change::Remove { constraint } => _ = self.constraints.remove(constraint),
            }
        }
        let hashes = self.shapes.values().flat_map(HashMap::values).chain(self.constraints.values());
        hashes.copied().fold(0, u64::wrapping_add)
    }
}

/// A write for each attribute that differs between two layouts of the same shapes.
fn differences(before: &Layout, after: &Layout) -> Vec<Change> {
    let writes = before.shapes().zip(after.shapes()).flat_map(|(old, new)| {
        let changed = old.values().into_iter().zip(new.values()).filter(|(old, new)| old != new);
        changed.map(move |(_, (field, value))| Change::Write {
            shape: new.name().into(),
            field: field.into(),
            value,
        })
    });
    writes.collect()
}

/// Loft's session, and the changes for its peers.
///
/// In the script, a peer is given only what the author wrote. In the ripples, it is given every value that changed.
pub fn record(ship: &Ship, seconds: u64, seed: u64) -> Result<(Session, Session<Vec<Change>>)> {
    let (mut layout, import) = scene::import(ship)?;
    let (snapshot, document, mut model) = (layout.snapshot(), [changes(&import, &layout)], Model::default());
    model.fingerprint_after(&document);

    let authored = scene::script(ship, scene::peak(seconds, seed))?.filter_map(|line| {
        let edit = layout.author(line.writer, line.time_us, &line.request).ok()?.edit;
        Some((edit.encode(), changes(&line.request, &layout)))
    });
    let (edits, written): (Vec<_>, Vec<_>) = authored.unzip();
    let after_script = (layout.fingerprint(), model.fingerprint_after(&written));

    let (mut drags, mut rippled) = (Vec::new(), Vec::new());
    for handle in ship.ripples().into_iter().flat_map(|ripple| vec![ripple.handle; RIPPLE_STEPS]) {
        let Some(Value::Number(position)) = layout.get(&handle) else { bail!("{handle} is not a number") };
        let (before, values) = (layout.clone(), vec![(handle, Value::Number(position + 1_000_000))]);
        drags.push(layout.author(scene::writer(0), 0, &Request::Set { values })?.edit.encode());
        rippled.push(differences(&before, &layout));
    }
    ensure!(layout.violated() == 0, "a constraint does not hold");
    let after_ripples = (layout.fingerprint(), model.fingerprint_after(&rippled));
    let [document] = document;
    Ok((
        Session { file: snapshot, script: (edits, after_script.0), ripples: (drags, after_ripples.0) },
        Session { file: document, script: (written, after_script.1), ripples: (rippled, after_ripples.1) },
    ))
}

/// A peer's session. One author makes every edit, so none is concurrent, which is a peer's best case.
pub fn translate<P: Peer>(plain: &Session<Vec<Change>>) -> Result<Session> {
    let mut author = P::new();
    author.author(&plain.file)?;
    let file = author.save()?;
    let mut encode = |(edits, answer): &(Vec<Vec<Change>>, u64)| {
        let edits: Result<_> = edits.iter().map(|changes| author.author(changes)).collect();
        edits.map(|edits| (edits, *answer)).context(P::NAME)
    };
    Ok(Session { file, script: encode(&plain.script)?, ripples: encode(&plain.ripples)? })
}
