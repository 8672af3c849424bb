//! The heaviest edits of each kind, and a server's settlement of one.

use anyhow::Result;
use clap::ValueEnum;
use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Ruling, Sign, Value, Writer, attribute_name};
use loft_record::{Record, Terms};
use loft_settlement::{Library, Retention, Trailing};

/// On a ship of 250,000 shapes, so many writes to each are about the most that an edit may have.
const WRITES: usize = 5;
const TERMS: Terms =
    Terms { forgotten_us: 0, budget_bytes: u64::MAX, changes_bytes: u64::MAX, run_bytes: 1 << 20 };
const SECOND_US: u64 = 1_000_000;

/// What is done to every shape.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// It is deleted.
    Delete,
    /// The same, and that is settled after a later edit.
    LateDelete,
    /// Its constraints are removed.
    Untie,
    /// It gets further attributes.
    Write,
    /// Those are written again.
    Rewrite,
    /// Those are written by somebody who is offline, while it is deleted.
    Lose,
    /// It is frozen.
    Freeze,
    /// It is thawed.
    Thaw,
}

/// A server's trailing copy and record.
pub struct Settler {
    /// The trailing copy.
    pub trailing: Trailing,
    /// The record.
    pub record: Record,
}

impl Settler {
    /// Cuts an encoded edit, and records what that finds.
    pub fn settle(&mut self, edit: &[u8], library: &mut dyn Library) -> Result<()> {
        let (edit, from_us) = (Edit::decode(edit)?, self.trailing.bound());
        let bound_us = edit.time;
        self.trailing.add(edit);
        let rows = self.trailing.cut(bound_us, Some(Retention::ALL), library)?.rows;
        self.record.write(rows, self.trailing.layout(), from_us..self.trailing.bound(), TERMS, library)?;
        Ok(())
    }
}

impl Kind {
    /// Such an edit of a layout, and a server that has settled all that comes before it.
    pub fn prepare(self, mut layout: Layout, library: &mut dyn Library) -> Result<(Settler, Vec<u8>)> {
        let mut settler = Settler { trailing: Trailing::rebase(layout.clone()), record: Record::default() };
        let shapes = Vec::from_iter(layout.shapes().map(|it| it.name().into_owned()));
        let delete = Request::Batch(shapes.iter().map(|it| Request::Delete { shape: it.clone() }).collect());
        let write = |shapes: &[String], value| {
            let names =
                shapes.iter().flat_map(|it| (0..WRITES).map(|n| attribute_name(it, &format!("a{n}"))));
            Request::Set { values: names.map(|name| (name, Value::Number(value))).collect() }
        };
        let sign = Sign { name: "all".into(), ..Sign::default() }.into();
        let freeze = Request::Freeze { sign, shapes: shapes.clone() };
        let untie = layout.constraints().map(|it| Request::Remove { constraint: it.name().into() }).collect();
        let (earlier, request) = match self {
            Self::Delete => (None, delete),
            Self::LateDelete => (Some(write(&shapes[..1], 1)), delete),
            Self::Untie => (None, Request::Batch(untie)),
            Self::Write => (None, write(&shapes, 1)),
            Self::Rewrite => (Some(write(&shapes, 1)), write(&shapes, 2)),
            Self::Lose => (Some(delete), write(&shapes, 1)),
            Self::Freeze => (None, freeze),
            Self::Thaw => (Some(freeze), Request::Thaw { freeze: "all".into() }),
        };
        let is_offline = matches!(self, Self::LateDelete | Self::Lose);
        if let Some(earlier) = earlier {
            let mut colleague = layout.clone();
            let edit = colleague.author(Writer::from_random(1), 2 * SECOND_US, &earlier)?.edit;
            let ruling = Ruling { verdicts: colleague.judge_after(&[]), ..Ruling::default() };
            colleague.apply_ruling(&ruling);
            settler.trailing.note(&ruling);
            settler.settle(&edit.encode(), library)?;
            layout = if is_offline { layout } else { colleague };
        }
        let time_us = if is_offline { SECOND_US } else { 3 * SECOND_US };
        Ok((settler, layout.author(Writer::from_random(2), time_us, &request)?.edit.encode()))
    }
}

/// Volumes in files, as a server has them.
pub struct Folder(tempfile::TempDir);

impl Folder {
    /// An empty one.
    pub fn new() -> Result<Self> {
        Ok(Self(tempfile::tempdir()?))
    }
}

impl Library for Folder {
    fn read(&mut self, name: &str) -> std::io::Result<Vec<u8>> {
        std::fs::read(self.0.path().join(name))
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> std::io::Result<()> {
        std::fs::write(self.0.path().join(name), contents)
    }
}
