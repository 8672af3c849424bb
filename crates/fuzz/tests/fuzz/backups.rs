//! Backups, both as they lie on disk and beneath their checksums.

use std::io::{Seek, Write};

use loft_fuzz::{Input, Target};
use loft_layout::Ruling;
use loft_release::backup::{Backup, Manifest, Writer};
use loft_release::{Contents, Digest, Release, Vault, key_of};
use loft_server::Seed;

use crate::sample;

/// The manifest, the checkpoint and a release's file.
fn parts() -> Input {
    let mut layout = sample::replay(&sample::history()[..1]).0;
    layout.apply_ruling(&Ruling { verdicts: layout.clone().judge(&[]).unwrap(), ..Ruling::default() });
    layout.solve();
    let contents = Contents::of(&layout);
    let (state, checkpoint, mut file) = (contents.state, layout.checkpoint(), layout.snapshot());
    file.extend(blake3::keyed_hash(&state.0, &file).as_bytes());
    let [name, note, user, time] = ["r1", "a note", "ann", "2027-01-05T15:07:24.000000Z"].map(String::from);
    let release = Release {
        absence: Default::default(),
        name,
        note,
        user,
        time: time.clone(),
        sites: vec!["a".into()],
        part: None,
        is_exact: false,
        states_allowances: false,
        has_context: false,
        doubt: None,
        contents,
        accepted: Vec::new(),
    };
    let manifest = Manifest {
        cluster: "c".into(),
        layout: "main".into(),
        server: "a-1".into(),
        time,
        state,
        shapes: layout.shape_count(),
        constraints: layout.constraint_count(),
        has_every_site: true,
        register: vec![(key_of("r1"), serde_json::to_vec(&release).unwrap().into())],
        layout_bytes: checkpoint.len() as u64,
        files: vec![(state, file.len() as u64)],
        history: Vec::new(),
        history_missing: 0,
        record: Vec::new(),
    };
    vec![postcard::to_stdvec(&manifest).unwrap(), checkpoint, file]
}

fn seal(parts: &Input) -> Option<Vec<u8>> {
    let ((manifest, body), mut file) = (parts.split_first()?, Vec::new());
    let mut writer = Writer::begin(&mut file, &postcard::from_bytes(manifest).ok()?).unwrap();
    body.iter().for_each(|part| writer.put(part).unwrap());
    writer.finish().unwrap();
    Some(file)
}

/// Does what a restore does, short of writing a folder. Returns the layout's digest.
fn restore(bytes: &[u8]) -> Option<Digest> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(bytes).and_then(|()| file.rewind()).unwrap();
    let backup = Backup::check(file).ok()?;
    std::hint::black_box(backup.manifest.lost_releases().count());
    for (state, file) in backup.files().map(Result::unwrap) {
        Vault::snapshot_in(state, &file).ok()?;
    }
    let layout = backup.layout().ok()?;
    Seed::new(None, 1, &layout, Default::default(), backup.manifest.register.iter().cloned()).ok()?;
    Some(Digest(layout.digest()))
}

fn fuzz(name: &str, example: Input, run: &dyn Fn(&Input) -> bool) {
    let examples = vec![example];
    Target { name, cases: 10_000, examples, words: &[], base_bytes: 1 << 20, bytes_per_byte: 1024, run }
        .fuzz();
}

/// The last piece is empty, so that some mutants are the same file.
#[test]
fn any_damage_to_a_backup_is_noticed() {
    let whole = seal(&parts()).unwrap();
    fuzz("backup", whole.chunks(128).chain([&[][..]]).map(Vec::from).collect(), &|input| {
        let bytes = input.concat();
        assert_eq!(restore(&bytes).is_some(), bytes == whole);
        bytes == whole
    });
}

#[test]
fn a_backup_with_right_checksums_and_wrong_contents_restores_no_other_layout() {
    let state = restore(&seal(&parts()).unwrap()).unwrap();
    fuzz("backup-checksummed", parts(), &|input| {
        seal(input).and_then(|bytes| restore(&bytes)).inspect(|&found| assert_eq!(found, state)).is_some()
    });
}
