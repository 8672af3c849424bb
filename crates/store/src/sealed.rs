//! Whole files that are replaced atomically: the body, then the format version, then a checksum.
//!
//! The checksum covers the file's name too, so that one file cannot pass for another. It is checked before the
//! version, so that a flipped bit is never taken for a newer release.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::During;
use crate::{Disk, Error};

pub(crate) const FORMAT_VERSION: u32 = 1;
pub(crate) const TEMPORARY_PREFIX: &str = "new.";
const TRAILER_BYTES: usize = 8;

/// A large file is synced in steps, so that the log's fsync never queues behind all of it.
const SYNC_STEP_BYTES: usize = 256 << 10;

fn checksum(name: &str, body: &[u8], version: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [name.as_bytes(), body, version].iter().for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

pub(crate) fn write(disk: &dyn Disk, name: &str, body: &[u8]) -> Result<(), Error> {
    let version = FORMAT_VERSION.to_le_bytes();
    replace(disk, name, body, [version, checksum(name, body, &version)].as_flattened())
}

pub(crate) fn replace(disk: &dyn Disk, name: &str, body: &[u8], trailer: &[u8]) -> Result<(), Error> {
    let temporary = format!("{TEMPORARY_PREFIX}{name}");
    let mut file = disk.create(&temporary).during("create", &temporary)?;
    for (step, chunk) in body.chunks(SYNC_STEP_BYTES).enumerate() {
        if step > 0 {
            file.sync().during("fsync", &temporary)?;
        }
        file.write_at((step * SYNC_STEP_BYTES) as u64, chunk).during("write", &temporary)?;
    }
    file.write_at(body.len() as u64, trailer).during("write", &temporary)?;
    file.sync().during("fsync", &temporary)?;
    disk.rename(&temporary, name).during("rename", &temporary)?;
    disk.sync_names().during("fsync", "the folder")
}

pub(crate) fn file_bytes(body: &[u8]) -> u64 {
    (body.len() + TRAILER_BYTES) as u64
}

/// That of the body, which is not checked.
pub(crate) fn size_bytes(disk: &dyn Disk, name: &str) -> Result<u64, Error> {
    let size_bytes = disk.open(name).during("open", name)?.size_bytes().during("read", name)?;
    size_bytes.checked_sub(TRAILER_BYTES as u64).ok_or_else(|| Error::damaged(name, "it is cut short"))
}

pub(crate) fn read(disk: &dyn Disk, name: &str) -> Result<Vec<u8>, Error> {
    let file = disk.open(name).during("open", name)?;
    let mut bytes = vec![0; file.size_bytes().during("read", name)? as usize];
    file.read_at(0, &mut bytes).during("read", name)?;
    let Some((body, &[v0, v1, v2, v3, ref sum @ ..])) = bytes.split_last_chunk::<TRAILER_BYTES>() else {
        return Err(Error::damaged(name, "it is cut short"));
    };
    let version = [v0, v1, v2, v3];
    if *sum != checksum(name, body, &version) {
        return Err(Error::damaged(name, "its checksum is wrong"));
    }
    let found = u32::from_le_bytes(version);
    if found != FORMAT_VERSION {
        return Err(Error::WrongVersion { file: name.into(), found });
    }
    bytes.truncate(body.len());
    Ok(bytes)
}

pub(crate) fn write_value(disk: &dyn Disk, name: &str, value: &impl Serialize) -> Result<(), Error> {
    write(disk, name, &postcard::to_stdvec(value).expect("plain data always encodes"))
}

pub(crate) fn read_value<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<T, Error> {
    postcard::from_bytes(&read(disk, name)?).map_err(|error| Error::damaged(name, error.to_string()))
}
