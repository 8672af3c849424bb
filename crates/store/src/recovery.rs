//! Opening a folder: checking it, and setting it aside if it is damaged.
//!
//! Only the last commit of the last segment may be incomplete, and only if nothing shows that it was synced.
//! A crash at any point here leaves a folder that opens in the same condition, or as `Damaged`.

use std::collections::BTreeSet;

use crate::error::During;
use crate::handle::Sizes;
use crate::manifest::{BLOB_PREFIX, IDENTITY, MANIFEST, MARK, Manifest, Mark, blob_file, fingerprint};
use crate::sealed::{self, TEMPORARY_PREFIX};
use crate::segment::{self, Reader, SEGMENT_PREFIX, segment_file};
use crate::{Condition, Disk, DiskFile, Error, Identity};

/// A blob whose name begins so can be worked out again. Opening drops one that is damaged or missing, and still trusts the folder.
pub const INTERIM_PREFIX: &str = "interim-";
const SET_ASIDE_PREFIX: &str = "damaged.";
/// While a file of this name exists, the folder is neither opened nor created again.
const UNFINISHED: &str = "unfinished";
/// Out of any real log's reach, and far enough from overflow.
const MAX_FIRST_SEGMENT: u64 = 1 << 48;

pub(crate) struct Recovered {
    pub manifest: Manifest,
    pub sizes: Sizes,
    pub damage: Option<String>,
}

pub(crate) fn create(disk: &dyn Disk, identity: &Identity) -> Result<Recovered, Error> {
    require_unused(disk)?;
    format(disk, identity, Condition::Fresh)
}

/// Creates a folder that does not open until [`finish`].
pub(crate) fn begin(disk: &dyn Disk, identity: &Identity) -> Result<Recovered, Error> {
    require_unused(disk)?;
    disk.create(UNFINISHED).during("create", UNFINISHED)?.sync().during("fsync", UNFINISHED)?;
    disk.sync_names().during("fsync", "the folder")?;
    format(disk, identity, Condition::Fresh)
}

pub(crate) fn finish(disk: &dyn Disk) -> Result<(), Error> {
    disk.sync_names().during("fsync", "the folder")?;
    disk.remove(UNFINISHED).during("remove", UNFINISHED)?;
    disk.sync_names().during("fsync", "the folder")
}

fn require_unused(disk: &dyn Disk) -> Result<(), Error> {
    if is_used(&list(disk)?)? { Err(Error::AlreadyExists) } else { Ok(()) }
}

fn is_used(names: &BTreeSet<String>) -> Result<bool, Error> {
    if names.contains(UNFINISHED) {
        return Err(Error::Unfinished);
    }
    Ok(names.iter().any(|name| is_data(name) || name.starts_with(SET_ASIDE_PREFIX)))
}

pub(crate) fn open(
    disk: &dyn Disk,
    identity: &Identity,
    is_spared: &dyn Fn(&str) -> bool,
) -> Result<Recovered, Error> {
    let names = list(disk)?;
    if !is_used(&names)? {
        return format(disk, identity, Condition::Empty);
    }
    // A read that fails only once is no damage.
    match check(disk, identity, is_spared).or_else(|error| match error {
        Error::Damaged { .. } => check(disk, identity, is_spared),
        error => Err(error),
    }) {
        Ok(mut recovered) => {
            let (fingerprint, listed) = (fingerprint(disk)?, recovered.manifest.blobs.len());
            recovered.manifest.blobs.retain(|name| recovered.sizes.blobs.contains_key(name));
            let mut is_changed = recovered.manifest.blobs.len() < listed;
            if recovered.manifest.fingerprint != fingerprint {
                recovered.manifest.fingerprint = fingerprint;
                // A copy of a folder that had lost its data has lost it too.
                if matches!(recovered.manifest.condition, Condition::Fresh | Condition::Intact) {
                    recovered.manifest.condition = Condition::Copied;
                }
                is_changed = true;
            }
            if is_changed {
                recovered.manifest.write(disk)?;
            }
            remove_unlisted(disk, &recovered.manifest)?;
            Ok(recovered)
        }
        Err(damage @ Error::Damaged { .. }) => {
            set_aside(disk, &names)?;
            Ok(Recovered { damage: Some(damage.to_string()), ..format(disk, identity, Condition::Damaged)? })
        }
        Err(error) => Err(error),
    }
}

fn list(disk: &dyn Disk) -> Result<BTreeSet<String>, Error> {
    Ok(disk.list().during("list", "the folder")?.into_iter().collect())
}

/// Whether the store could have written a file of this name. It leaves all others alone.
fn is_data(name: &str) -> bool {
    let is_segment = name.strip_prefix(SEGMENT_PREFIX).is_some_and(|number| number.parse::<u64>().is_ok());
    is_segment || name.starts_with(BLOB_PREFIX) || [IDENTITY, MANIFEST, MARK].contains(&name)
}

fn format(disk: &dyn Disk, identity: &Identity, condition: Condition) -> Result<Recovered, Error> {
    sealed::write_value(disk, IDENTITY, identity)?;
    Mark::create(disk)?;
    segment::create(disk, 0)?;
    let manifest = Manifest {
        condition,
        fingerprint: fingerprint(disk)?,
        first_segment: 0,
        segment_sizes: Vec::new(),
        blobs: BTreeSet::new(),
    };
    manifest.write(disk)?;
    Ok(Recovered { manifest, sizes: Sizes { segments: [(0, 0)].into(), ..Sizes::default() }, damage: None })
}

/// Reads everything and changes nothing. A damaged [interim](INTERIM_PREFIX) blob gets no size.
fn check(disk: &dyn Disk, identity: &Identity, is_spared: &dyn Fn(&str) -> bool) -> Result<Recovered, Error> {
    let found: Identity = sealed::read_value(disk, IDENTITY)?;
    if found != *identity {
        return Err(Error::WrongIdentity { found: found.into(), expected: identity.clone().into() });
    }
    let manifest: Manifest = sealed::read_value(disk, MANIFEST)?;
    if manifest.first_segment > MAX_FIRST_SEGMENT {
        return Err(Error::damaged(MANIFEST, "its segment numbers are out of range"));
    }
    let mut sizes = Sizes::default();
    for (segment, &size_bytes) in (manifest.first_segment..).zip(&manifest.segment_sizes) {
        let mut reader = Reader::open(disk, segment, size_bytes)?;
        let end = reader.good_end()?;
        if end.offset < size_bytes {
            return Err(reader.damaged_at(end.offset));
        }
        sizes.segments.insert(segment, size_bytes);
        sizes.packed.extend(reader.packed_bytes().map(|packed_bytes| (segment, packed_bytes)));
    }
    let mut reader = Reader::open(disk, manifest.last_segment(), u64::MAX)?;
    let end = reader.good_end()?;
    if Mark::open(disk)?.read()?.is_some_and(|mark| mark > end) || reader.was_synced(end.offset)? {
        return Err(reader.damaged_at(end.offset));
    }
    sizes.segments.insert(end.segment, end.offset);
    for name in &manifest.blobs {
        let size_bytes = match is_spared(name) {
            true => sealed::size_bytes(disk, &blob_file(name)),
            false => sealed::read(disk, &blob_file(name)).map(|it| it.len() as u64),
        };
        if !(name.starts_with(INTERIM_PREFIX) && matches!(size_bytes, Err(Error::Damaged { .. }))) {
            sizes.blobs.insert(name.clone(), size_bytes?);
        }
    }
    Ok(Recovered { manifest, sizes, damage: None })
}

/// Says what follows the last good record, unless that is only the zeros which are written ahead.
pub(crate) fn describe_tail(file: &dyn DiskFile, name: &str, end: u64) -> Result<Option<String>, Error> {
    let mut tail = vec![0; file.size_bytes().during("read", name)?.saturating_sub(end) as usize];
    file.read_at(end, &mut tail).during("read", name)?;
    Ok(tail.iter().rposition(|&byte| byte != 0).map(|last| {
        format!("dropped the last {} bytes of {name}, a commit that does not read back and is not known to have been synced", last + 1)
    }))
}

/// Clears away what a crash left in the middle of a roll, a trim or a blob's writing.
fn remove_unlisted(disk: &dyn Disk, manifest: &Manifest) -> Result<(), Error> {
    // The manifest that unlists a file must be durable before the file's removal can be.
    disk.sync_names().during("fsync", "the folder")?;
    let listed: BTreeSet<String> = (manifest.first_segment..=manifest.last_segment())
        .map(segment_file)
        .chain(manifest.blobs.iter().map(|name| blob_file(name)))
        .chain([IDENTITY, MANIFEST, MARK].map(String::from))
        .collect();
    list(disk)?
        .difference(&listed)
        .filter(|name| is_data(name.strip_prefix(TEMPORARY_PREFIX).unwrap_or(name)))
        .try_for_each(|name| disk.remove(name).during("remove", name))
}

/// Renames every data file, in place of any set aside earlier. The manifest goes first: without one the folder
/// is damaged whatever else it holds, and the next opening carries on from here.
fn set_aside(disk: &dyn Disk, names: &BTreeSet<String>) -> Result<(), Error> {
    let rename = |name: &str| disk.rename(name, &format!("{SET_ASIDE_PREFIX}{name}")).during("rename", name);
    if names.contains(MANIFEST) {
        for name in names.iter().filter(|name| name.strip_prefix(SET_ASIDE_PREFIX).is_some_and(is_data)) {
            disk.remove(name).during("remove", name)?;
        }
        rename(MANIFEST)?;
        disk.sync_names().during("fsync", "the folder")?;
    }
    names.iter().filter(|name| is_data(name) && *name != MANIFEST).try_for_each(|name| rename(name))?;
    disk.sync_names().during("fsync", "the folder")
}
