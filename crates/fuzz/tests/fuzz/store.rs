//! The files of a data folder, both as they lie on disk and beneath their checksums.

use std::sync::Arc;

use loft_fuzz::{Input, Target};
use loft_store::{Condition, Identity, RECORD_OVERHEAD_BYTES, Store};

use crate::memory_disk::MemoryDisk;

const RECORDS: [&[u8]; 6] = [b"first", b"second record", b"", b"fourth", b"fifth record", b"last"];

fn identity() -> Identity {
    Identity { cluster: "c".into(), layout: "main".into(), server: "a-1".into() }
}

fn folder() -> (Vec<String>, Input) {
    let disk = Arc::new(MemoryDisk::default());
    let mut store = Store::create(disk.clone(), &identity()).unwrap();
    for (number, record) in RECORDS.iter().enumerate() {
        store.append(record).unwrap();
        store.sync().unwrap();
        if number == 2 {
            store.roll().unwrap();
        }
    }
    store.handle().write_blob("checkpoint", b"a blob").unwrap();
    store.caught_up().unwrap();
    disk.files()
}

/// Opens a folder and goes on using it. Returns its records if it counts as intact.
fn open(files: impl Iterator<Item = (String, Vec<u8>)>) -> Option<Vec<Vec<u8>>> {
    let mut store = Store::open(MemoryDisk::holding(files), &identity()).ok()?;
    let records = store.handle().records().map(|record| record.unwrap().1).collect();
    store.handle().read_blob("checkpoint").unwrap();
    let position = store.append(b"more").unwrap();
    store.sync().unwrap();
    assert_eq!(store.handle().read(position).unwrap(), b"more");
    store.roll().unwrap();
    (store.condition() == Condition::Intact).then_some(records)
}

fn checksum(parts: &[&[u8]]) -> [u8; 4] {
    crc32fast::hash(&parts.concat()).to_le_bytes()
}

fn repair_checksums(name: &str, mut bytes: Vec<u8>) -> Vec<u8> {
    if let Some(segment) = name.strip_prefix("log.") {
        let (segment, mut offset) = (segment.parse::<u64>().unwrap().to_le_bytes(), 0);
        while let Some((header, rest)) =
            bytes.get_mut(offset..).and_then(<[u8]>::split_first_chunk_mut::<RECORD_OVERHEAD_BYTES>)
        {
            let length = u32::from_le_bytes(header[..4].try_into().unwrap()) as usize;
            header[4..8].copy_from_slice(&checksum(&[rest.get(..length).unwrap_or_default()]));
            let sum = checksum(&[&header[..16], &segment, &(offset as u64).to_le_bytes()]);
            header[16..].copy_from_slice(&sum);
            offset += RECORD_OVERHEAD_BYTES + length;
        }
    } else if let Some((body, sum)) = bytes.split_last_chunk_mut() {
        *sum = checksum(&[if name == "mark" { &[] } else { name.as_bytes() }, body]);
    }
    bytes
}

fn fuzz(name: &str, files: Input, run: &dyn Fn(&Input) -> bool) {
    Target {
        name,
        cases: 20_000,
        examples: vec![files],
        words: &[],
        base_bytes: 1 << 16,
        bytes_per_byte: 32,
        run,
    }
    .fuzz();
}

/// Damage to the last commit and to the mark together looks like a crash, so a prefix is all that is promised.
#[test]
fn damaged_files_never_yield_a_wrong_record() {
    let (names, files) = folder();
    fuzz("store", files, &|input| {
        let records = open(names.iter().cloned().zip(input.iter().cloned()));
        records.inspect(|records| assert_eq!(records, &RECORDS[..records.len()])).is_some()
    });
}

#[test]
fn files_with_right_checksums_and_wrong_contents() {
    let (names, files) = folder();
    fuzz("store-checksummed", files, &|input| {
        let repair =
            |(name, bytes): (&String, &Vec<u8>)| (name.clone(), repair_checksums(name, bytes.clone()));
        open(names.iter().zip(input).map(repair)).is_some()
    });
}
