//! A backup: one file, written and read as a stream.
//!
//! | part | holds |
//! |---|---|
//! | head | `LOFT BACKUP\n`, the format's version, the manifest's size, the [`Manifest`], and a hash of those |
//! | body | the layout's checkpoint, each release's file, the history's files and the record's, at the sizes that the manifest gives |
//! | end | a hash of all before it |
//!
//! The head's hash is checked before its version, so a flipped bit is never taken for a newer format. No size is
//! believed before that hash and the file's own size bear it out.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use loft_exchange::Absence;
use loft_layout::Layout;
use serde::{Deserialize, Serialize};

use crate::{AREA, Digest, Release};

const MAGIC: &[u8; 12] = b"LOFT BACKUP\n";
const VERSION: u32 = 4;
const PREFIX_BYTES: usize = MAGIC.len() + 8;
const HASH_BYTES: u64 = 32;
const MAX_MANIFEST_BYTES: u64 = 32 << 20;

/// What a backup holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The id of the cluster that it was taken from.
    pub cluster: String,
    /// The layout's name.
    pub layout: String,
    /// The server that wrote it.
    pub server: String,
    /// When, in UTC.
    pub time: String,
    /// The digest of the layout's state, as a copy of it would give.
    pub state: Digest,
    /// How many shapes it has.
    pub shapes: usize,
    /// How many constraints.
    pub constraints: usize,
    /// Whether it is settled, and has every edit, release and user that any site had when it was asked for.
    pub has_every_site: bool,
    /// The register's records of users, releases, imports and deleted layouts, and of the backup that its cluster was restored from.
    pub register: Vec<(String, Bytes)>,
    /// The size of the layout's checkpoint.
    pub layout_bytes: u64,
    /// The state and size of each release's file.
    pub files: Vec<(Digest, u64)>,
    /// The size of each of the history's files.
    pub history: Vec<u64>,
    /// How many batches and rulings the history lacks.
    pub history_missing: u64,
    /// The size of the record, and then of each of its volumes. Before format 4 there are none.
    pub record: Vec<u64>,
}

impl Manifest {
    /// An entry of its register with this key says that the record goes with the layout, unless it had to be left out.
    pub const RECORD_KEY: &str = "backup/record";

    /// The entry with this key says which sites it was asked to do without.
    pub const ABSENCE_KEY: &str = "backup/without";

    /// Those sites, if there are any.
    pub fn absence(&self) -> Option<Absence> {
        serde_json::from_slice(&self.register.iter().find(|(key, _)| key == Self::ABSENCE_KEY)?.1).ok()
    }

    /// Whether it has the record's entry. One from before 0.5.0 has not.
    pub fn vouches_for_record(&self) -> bool {
        self.register.iter().any(|(key, _)| key == Self::RECORD_KEY)
    }

    /// Whether the record was left out, because the server could not read it.
    pub fn has_lost_record(&self) -> bool {
        self.vouches_for_record() && self.record.is_empty()
    }

    /// Whether nothing was left out.
    pub fn is_whole(&self) -> bool {
        self.has_every_site && self.is_as_asked()
    }

    /// Whether nothing was left out but the sites that it was asked to do without.
    pub fn is_as_asked(&self) -> bool {
        (self.has_every_site || self.absence().is_some())
            && self.history_missing == 0
            && !self.has_lost_record()
            && self.lost_releases().next().is_none()
    }

    /// The releases whose snapshots no server could give.
    pub fn lost_releases(&self) -> impl Iterator<Item = Release> {
        self.releases().filter(|release| self.files.iter().all(|(state, _)| *state != release.contents.state))
    }

    /// Its releases.
    pub fn releases(&self) -> impl Iterator<Item = Release> {
        let records = self.register.iter().filter(|(key, _)| key.starts_with(AREA));
        records.filter_map(|(_, record)| serde_json::from_slice(record).ok())
    }
}

/// Writes a backup. Give it the checkpoint and each file in the manifest's order, and then finish.
pub struct Writer<W> {
    output: W,
    hasher: blake3::Hasher,
}

impl<W: Write> Writer<W> {
    /// Writes the head.
    pub fn begin(output: W, manifest: &Manifest) -> io::Result<Self> {
        let manifest = postcard::to_stdvec(manifest).expect("a manifest is plain data");
        let mut writer = Self { output, hasher: blake3::Hasher::new() };
        writer.put(
            &[&MAGIC[..], &VERSION.to_le_bytes(), &(manifest.len() as u32).to_le_bytes(), &manifest].concat(),
        )?;
        writer.put_hash()?;
        Ok(writer)
    }

    /// Writes the next part of the body.
    pub fn put(&mut self, part: &[u8]) -> io::Result<()> {
        self.hasher.update(part);
        self.output.write_all(part)
    }

    /// Writes the end.
    pub fn finish(mut self) -> io::Result<()> {
        self.put_hash()?;
        self.output.flush()
    }

    fn put_hash(&mut self) -> io::Result<()> {
        self.put(self.hasher.finalize().as_bytes())
    }
}

/// A backup whose every byte has been checked.
pub struct Backup {
    /// What it holds.
    pub manifest: Manifest,
    /// The hash at its end.
    pub checksum: Digest,
    file: File,
    body_start: u64,
}

impl Backup {
    /// Checks a file, or says what is wrong with it.
    pub fn open(path: &Path) -> Result<Self> {
        let open = || Self::check(File::open(path)?);
        open().with_context(|| format!("cannot use the backup {}", path.display()))
    }

    /// Whether a file is empty or starts as a backup does, sound or not.
    pub fn is_one(path: &Path) -> io::Result<bool> {
        let mut start = Vec::new();
        File::open(path)?.take(MAGIC.len() as u64).read_to_end(&mut start)?;
        Ok(MAGIC.starts_with(&start))
    }

    /// The checksum that a file ends with, which nothing has checked.
    pub fn stated_checksum(path: &Path) -> io::Result<Digest> {
        let (file, mut hash) = (File::open(path)?, [0; HASH_BYTES as usize]);
        file.read_exact_at(&mut hash, file.metadata()?.len().saturating_sub(HASH_BYTES))?;
        Ok(Digest(hash))
    }

    /// Checks a file that is open at its start.
    pub fn check(file: File) -> Result<Self> {
        let size_bytes = file.metadata()?.len();
        let prefix = read_at(&file, 0, size_bytes.min(PREFIX_BYTES as u64))?;
        ensure!(size_bytes > 0, "it is empty");
        ensure!(prefix.iter().zip(MAGIC).all(|(found, wanted)| found == wanted), "it is not a Loft backup");
        let &[version, manifest_bytes] = prefix.get(MAGIC.len()..).unwrap_or_default().as_chunks().0 else {
            bail!("it is cut short, after {size_bytes} bytes");
        };
        let (version, manifest_bytes) =
            (u32::from_le_bytes(version), u32::from_le_bytes(manifest_bytes).into());
        ensure!(MAX_MANIFEST_BYTES >= manifest_bytes, "it is damaged: its head gives an impossible size");
        let head_bytes = PREFIX_BYTES as u64 + manifest_bytes;
        let body_start = head_bytes + HASH_BYTES;
        ensure!(
            size_bytes >= body_start,
            "it is cut short, after {size_bytes} bytes, or its head is damaged"
        );
        let head = read_at(&file, 0, head_bytes)?;
        let is_sound = read_at(&file, head_bytes, HASH_BYTES)? == blake3::hash(&head).as_bytes();
        ensure!(is_sound, "it is damaged: the checksum of its head is wrong");
        ensure!(
            (1..=VERSION).contains(&version),
            "it has backup format {version}, and this program reads formats up to {VERSION}"
        );
        // Earlier formats end before the manifest's last fields, which are empty.
        let lacked: &[u8] = match version {
            1 => &[0; 3],
            2 | 3 => &[0],
            _ => &[],
        };
        let manifest = [&head[PREFIX_BYTES..], lacked].concat();
        let manifest: Manifest = postcard::from_bytes(&manifest).context("its head is unreadable")?;

        let parts = manifest
            .files
            .iter()
            .map(|(_, size_bytes)| *size_bytes)
            .chain(manifest.history.iter().chain(&manifest.record).copied());
        let whole_bytes =
            parts.chain([manifest.layout_bytes, body_start]).fold(HASH_BYTES, u64::saturating_add);
        ensure!(size_bytes >= whole_bytes, "it is cut short: it has {size_bytes} of its {whole_bytes} bytes");
        ensure!(
            size_bytes == whole_bytes,
            "it is damaged: {} bytes follow its end",
            size_bytes - whole_bytes
        );
        let checksum = blake3::Hasher::new().update_reader((&file).take(size_bytes - HASH_BYTES))?.finalize();
        let is_sound = read_at(&file, size_bytes - HASH_BYTES, HASH_BYTES)? == checksum.as_bytes();
        ensure!(is_sound, "it is damaged: its checksum is wrong");
        Ok(Self { manifest, checksum: Digest(checksum.into()), file, body_start })
    }

    /// What a cluster that is restored from it knows it by.
    pub fn id(&self) -> u64 {
        u64::from_le_bytes(*self.checksum.0.first_chunk().expect("32 bytes"))
    }

    /// Loads and solves the layout, and checks that it comes to the recorded digest.
    pub fn layout(&self) -> Result<Layout> {
        let checkpoint = read_at(&self.file, self.body_start, self.manifest.layout_bytes)?;
        let layout = Layout::load(&checkpoint).context("cannot load the backup's layout")?;
        let (found, recorded) = (Digest(layout.digest()), self.manifest.state);
        ensure!(found == recorded, "the backup's layout comes to the digest {found}, and not to {recorded}");
        Ok(layout)
    }

    /// Each release's state and file, read one at a time.
    pub fn files(&self) -> impl Iterator<Item = io::Result<(Digest, Vec<u8>)>> {
        let files = self.manifest.files.iter().zip(self.parts());
        files.map(|(&(state, _), (offset, size_bytes))| Ok((state, read_at(&self.file, offset, size_bytes)?)))
    }

    /// The history's files, read one at a time.
    pub fn history(&self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let parts = self.parts().skip(self.manifest.files.len()).take(self.manifest.history.len());
        parts.map(|(offset, size_bytes)| read_at(&self.file, offset, size_bytes))
    }

    /// The record and then its volumes, read one at a time.
    pub fn record(&self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let parts = self.parts().skip(self.manifest.files.len() + self.manifest.history.len());
        parts.map(|(offset, size_bytes)| read_at(&self.file, offset, size_bytes))
    }

    /// The offset and size of each part after the layout.
    fn parts(&self) -> impl Iterator<Item = (u64, u64)> {
        let mut end = self.body_start + self.manifest.layout_bytes;
        let sizes = self
            .manifest
            .files
            .iter()
            .map(|(_, size_bytes)| size_bytes)
            .chain(&self.manifest.history)
            .chain(&self.manifest.record);
        sizes.map(move |&size_bytes| {
            end += size_bytes;
            (end - size_bytes, size_bytes)
        })
    }
}

fn read_at(file: &File, offset: u64, size_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size_bytes as usize];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}
