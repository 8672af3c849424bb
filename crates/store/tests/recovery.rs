//! What each kind of harm to a real folder opens as.

use std::fs;
use std::path::Path;

use loft_store::{Condition, Error, Folder, Identity, Position, RECORD_OVERHEAD_BYTES, Store};

const RECORD_BYTES: usize = 100;
const STRIDE: usize = RECORD_BYTES + RECORD_OVERHEAD_BYTES;
const MIDDLE: &str = "log.0000000001";
const LAST: &str = "log.0000000002";

fn identity(server: &str) -> Identity {
    Identity { cluster: "c0ffee".into(), layout: "main".into(), server: server.into() }
}

fn open(dir: &Path) -> Store {
    Store::open(Folder::lock(dir).unwrap(), &identity("north-1")).unwrap()
}

fn records(store: &Store) -> Vec<Vec<u8>> {
    store.handle().records().map(|item| item.unwrap().1).collect()
}

fn numbered(numbers: std::ops::Range<u8>) -> Vec<Vec<u8>> {
    numbers.map(|number| vec![number; RECORD_BYTES]).collect()
}

/// Twelve records in commits of two, four to a segment, and one blob.
fn filled(dir: &Path) -> Store {
    let mut store = Store::create(Folder::lock(dir).unwrap(), &identity("north-1")).unwrap();
    for (commit, pair) in numbered(0..12).chunks(2).enumerate() {
        if commit == 2 || commit == 4 {
            store.roll().unwrap();
        }
        pair.iter().for_each(|record| _ = store.append(record).unwrap());
        store.sync().unwrap();
    }
    store.handle().write_blob("live", b"a checkpoint").unwrap();
    store.caught_up().unwrap();
    store
}

fn edit(dir: &Path, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(dir.join(name)).unwrap();
    change(&mut bytes);
    fs::write(dir.join(name), bytes).unwrap();
}

fn flip(dir: &Path, name: &str, at: usize) {
    edit(dir, name, |bytes| bytes[at] ^= 1);
}

fn cut(dir: &Path, name: &str, size_bytes: usize) {
    edit(dir, name, |bytes| bytes.truncate(size_bytes));
}

fn remove(dir: &Path, name: &str) {
    fs::remove_file(dir.join(name)).unwrap();
}

/// A power loss can take the mark with it, since that is never synced.
fn lose_power(dir: &Path) -> &Path {
    cut(dir, "mark", 0);
    dir
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

fn replace_with_copy(dir: &Path) {
    let original = dir.with_extension("original");
    fs::rename(dir, &original).unwrap();
    copy_files(&original, dir);
}

fn replace_mark(dir: &Path) {
    fs::copy(dir.join("mark"), dir.join("copy")).unwrap();
    fs::rename(dir.join("copy"), dir.join("mark")).unwrap();
}

#[test]
fn recovery_cases() {
    use Condition::{Copied, Damaged, Empty, Intact};
    type Case = (&'static str, fn(&Path), Condition, u8);
    let cases: &[Case] = &[
        ("a clean stop", |_| (), Intact, 12),
        ("a torn mark", |d| flip(d, "mark", 9), Intact, 12),
        ("zeros after the end", |d| edit(d, LAST, |b| b.extend([0; 4096])), Intact, 12),
        (
            "an old record repeated after the end",
            |d| edit(d, LAST, |b| b.extend_from_within(..STRIDE)),
            Intact,
            12,
        ),
        ("a commit torn in a header", |d| cut(lose_power(d), LAST, 3 * STRIDE + 7), Intact, 11),
        ("a commit torn in a record", |d| cut(lose_power(d), LAST, 4 * STRIDE - 1), Intact, 11),
        (
            "a commit with its start lost and its end kept",
            |d| flip(lose_power(d), LAST, 2 * STRIDE),
            Intact,
            10,
        ),
        ("a crash in a roll", |d| fs::write(d.join("log.0000000003"), b"").unwrap(), Intact, 12),
        ("a crash in a blob's writing", |d| fs::write(d.join("new.blob.live"), b"a ch").unwrap(), Intact, 12),
        ("someone else's file", |d| fs::write(d.join("log.txt"), b"notes").unwrap(), Intact, 12),
        ("a wiped folder", |d| fs::remove_dir_all(d).unwrap(), Empty, 0),
        ("a restored folder", replace_with_copy, Copied, 12),
        ("a restore of changed files only", replace_mark, Copied, 12),
        ("a bad bit in the last record", |d| flip(d, LAST, 4 * STRIDE - 1), Damaged, 0),
        ("a log cut at a record's end", |d| cut(d, LAST, 2 * STRIDE), Damaged, 0),
        ("a bad record before the last commit", |d| flip(lose_power(d), LAST, STRIDE + 50), Damaged, 0),
        ("a bad length before the last commit", |d| flip(lose_power(d), LAST, 3), Damaged, 0),
        ("a bad bit at an older segment's end", |d| flip(lose_power(d), MIDDLE, 4 * STRIDE - 1), Damaged, 0),
        ("an older segment cut at a record's end", |d| cut(lose_power(d), MIDDLE, STRIDE), Damaged, 0),
        (
            "one segment in another's place",
            |d| _ = fs::copy(d.join(LAST), d.join(MIDDLE)).unwrap(),
            Damaged,
            0,
        ),
        ("the first segment missing", |d| remove(lose_power(d), "log.0000000000"), Damaged, 0),
        ("a middle segment missing", |d| remove(lose_power(d), MIDDLE), Damaged, 0),
        ("the last segment missing", |d| remove(lose_power(d), LAST), Damaged, 0),
        ("a bad blob", |d| flip(d, "blob.live", 2), Damaged, 0),
        ("an emptied blob", |d| cut(d, "blob.live", 0), Damaged, 0),
        ("a missing blob", |d| remove(d, "blob.live"), Damaged, 0),
        ("a bad manifest", |d| flip(d, "manifest", 0), Damaged, 0),
        ("a missing manifest", |d| remove(d, "manifest"), Damaged, 0),
        ("a bad identity", |d| flip(d, "identity", 2), Damaged, 0),
        ("a missing mark", |d| remove(d, "mark"), Damaged, 0),
    ];
    for &(case, harm, condition, kept) in cases {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("data");
        drop(filled(&dir));
        harm(&dir);

        let mut store = open(&dir);
        assert_eq!((store.condition(), records(&store)), (condition, numbered(0..kept)), "{case}");
        assert_eq!(store.damage().is_some(), condition == Damaged, "{case}");
        assert_eq!(dir.join("damaged.identity").exists(), condition == Damaged, "{case}");
        let blob = store.handle().read_blob("live").unwrap();
        assert_eq!(blob.as_deref(), (kept > 0).then_some(&b"a checkpoint"[..]), "{case}");
        store.append(&[kept; RECORD_BYTES]).unwrap();
        store.sync().unwrap();
        drop(store);

        let mut store = open(&dir);
        assert_eq!(
            (store.condition(), records(&store)),
            (condition, numbered(0..kept + 1)),
            "{case}, reopened"
        );
        store.caught_up().unwrap();
        drop(store);
        assert_eq!(open(&dir).condition(), Intact, "{case}, caught up");
    }
}

#[test]
fn only_creation_makes_a_fresh_store_and_a_copy_of_one_is_not_fresh() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("data");
    let create = || Store::create(Folder::lock(&dir).unwrap(), &identity("north-1"));
    drop(create().unwrap());
    assert!(matches!(create(), Err(Error::AlreadyExists)));
    assert_eq!(open(&dir).condition(), Condition::Fresh);
    replace_with_copy(&dir);
    assert_eq!(open(&dir).condition(), Condition::Copied);
}

#[test]
fn a_copy_of_a_folder_that_lost_its_data_has_lost_it_too() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("data");
    assert_eq!(open(&dir).condition(), Condition::Empty);
    replace_mark(&dir);
    assert_eq!(open(&dir).condition(), Condition::Empty);
    remove(&dir, "manifest");
    assert_eq!(open(&dir).condition(), Condition::Damaged);
    replace_with_copy(&dir);
    assert_eq!(open(&dir).condition(), Condition::Damaged);
}

#[test]
fn a_contradiction_is_remembered() {
    let dir = tempfile::tempdir().unwrap();
    filled(dir.path()).contradicted().unwrap();
    assert_eq!(open(dir.path()).condition(), Condition::Copied);
}

#[test]
fn a_folder_in_use_or_of_another_server_or_format_is_refused_and_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    let store = filled(dir.path());
    assert_eq!(Folder::lock(dir.path()).err().unwrap().kind(), std::io::ErrorKind::ResourceBusy);
    drop(store);

    let open_as = |server| Store::open(Folder::lock(dir.path()).unwrap(), &identity(server)).err().unwrap();
    assert!(matches!(open_as("south-2"), Error::WrongIdentity { .. }));

    let manifest = fs::read(dir.path().join("manifest")).unwrap();
    let version = 2u32.to_le_bytes();
    let checksum = crc32fast::hash(&[&b"manifest"[..], &version].concat()).to_le_bytes();
    fs::write(dir.path().join("manifest"), [version, checksum].concat()).unwrap();
    assert!(matches!(open_as("north-1"), Error::WrongVersion { found: 2, .. }));
    fs::write(dir.path().join("manifest"), manifest).unwrap();

    let store = open(dir.path());
    assert_eq!((store.condition(), records(&store)), (Condition::Intact, numbered(0..12)));
}

#[test]
fn only_synced_untrimmed_records_can_be_read() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = filled(dir.path());
    let handle = store.handle().clone();
    let position = store.append(b"later").unwrap();
    assert!(matches!(handle.read(position), Err(Error::NotInLog(_))));
    store.sync().unwrap();
    assert_eq!(handle.read(position).unwrap(), b"later");

    handle.trim(u64::MAX).unwrap();
    assert!(matches!(handle.read(Position::start_of(1)), Err(Error::NotInLog(_))));
    assert!(!dir.path().join(MIDDLE).exists());
    assert_eq!(handle.usage().log_bytes, fs::metadata(dir.path().join(LAST)).unwrap().len());
    handle.remove_blob("live").unwrap();
    drop((store, handle));

    let store = open(dir.path());
    assert_eq!(store.condition(), Condition::Intact);
    assert_eq!(records(&store), [numbered(8..12), vec![b"later".to_vec()]].concat());
    assert_eq!(store.handle().read_blob("live").unwrap(), None);
}

#[test]
fn damage_under_an_open_store_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let store = filled(dir.path());
    flip(dir.path(), MIDDLE, 30);
    cut(dir.path(), LAST, 0);
    flip(dir.path(), "blob.live", 0);
    for segment in [1, 2] {
        assert!(matches!(store.handle().read(Position::start_of(segment)), Err(Error::Damaged { .. })));
    }
    assert!(matches!(store.handle().read_blob("live"), Err(Error::Damaged { .. })));
}

#[test]
fn the_zeros_after_a_long_log_are_neither_records_nor_a_cover_for_damage() {
    let long_log = || {
        let dir = tempfile::tempdir().unwrap();
        let mut store = filled(dir.path());
        for record in [vec![1; 200_000], vec![2; RECORD_BYTES], vec![3; RECORD_BYTES]] {
            store.append(&record).unwrap();
            store.sync().unwrap();
        }
        let end = store.end().offset;
        assert!(fs::metadata(dir.path().join(LAST)).unwrap().len() > end);
        (dir, store, end as usize)
    };
    let opened = |dir: &Path| {
        let store = open(dir);
        (store.condition(), records(&store).len())
    };

    let (dir, mut store, end) = long_log();
    store.roll().unwrap();
    drop(store);
    assert_eq!(fs::metadata(dir.path().join(LAST)).unwrap().len(), end as u64);
    assert_eq!(opened(dir.path()), (Condition::Intact, 15));
    let (dir, store, _) = long_log();
    drop(store);
    assert_eq!(opened(lose_power(dir.path())), (Condition::Intact, 15));
    for (back, has_mark, expected) in [
        (1, false, (Condition::Intact, 14)),
        (1, true, (Condition::Damaged, 0)),
        (STRIDE + 1, false, (Condition::Damaged, 0)),
    ] {
        let (dir, store, end) = long_log();
        drop(store);
        edit(dir.path(), LAST, |bytes| bytes[end - back] = 0);
        assert_eq!(opened(if has_mark { dir.path() } else { lose_power(dir.path()) }), expected);
    }
}

#[test]
fn a_packed_segment_takes_less_room_keeps_its_positions_and_shows_any_damage() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = Store::create(Folder::lock(dir.path()).unwrap(), &identity("north-1")).unwrap();
    let written = Vec::from_iter((0..3_000).map(|number| format!("{number:>400}").into_bytes()));
    let positions = Vec::from_iter(written.iter().map(|record| store.append(record).unwrap()));
    store.roll().unwrap();
    store.caught_up().unwrap();
    let [written_bytes, stored_bytes] = store.handle().pack(0).unwrap();
    assert!(stored_bytes < written_bytes / 10 && store.handle().usage().log_bytes == stored_bytes);
    assert_eq!(store.handle().pack(1).unwrap(), [0; 2], "the last is not finished");
    store.handle().write_packed_blob("past", &written.concat()).unwrap();
    drop(store);

    let store = open(dir.path());
    assert_eq!((store.condition(), store.handle().usage().log_bytes), (Condition::Intact, stored_bytes));
    assert_eq!(
        (records(&store), store.handle().read(positions[2_345]).unwrap()),
        (written.clone(), written[2_345].clone())
    );
    assert_eq!(store.handle().read_blob("past").unwrap(), Some(written.concat()));
    drop(store);
    for at in [0, stored_bytes as usize / 2, stored_bytes as usize - 1] {
        let copy = tempfile::tempdir().unwrap();
        copy_files(dir.path(), copy.path());
        flip(copy.path(), "log.0000000000", at);
        assert_eq!(open(copy.path()).condition(), Condition::Damaged, "at {at}");
    }
}

#[test]
fn a_last_commit_that_is_dropped_is_told_of_and_zeros_are_not() {
    let dir = tempfile::tempdir().unwrap();
    drop(filled(dir.path()));
    edit(dir.path(), LAST, |bytes| bytes.extend([0; 100]));
    assert_eq!(open(dir.path()).dropped(), None);
    flip(lose_power(dir.path()), LAST, 4 * STRIDE - 1);
    let store = open(dir.path());
    assert_eq!(records(&store), numbered(0..11));
    assert!(store.dropped().unwrap().starts_with(&format!("dropped the last {STRIDE} bytes of {LAST}")));
}
