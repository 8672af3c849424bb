//! Inputs that once failed. Each is a file with one line of hexadecimal for each piece.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};

use crate::Input;

fn folder(target: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("kept").join(target)
}

pub fn load(target: &str) -> Vec<(PathBuf, Input)> {
    let byte = |digits: &[u8]| u8::from_str_radix(str::from_utf8(digits).unwrap(), 16).unwrap();
    let read = |path: PathBuf| {
        let text = fs::read_to_string(&path).unwrap();
        (path, text.lines().map(|line| line.as_bytes().chunks(2).map(byte).collect()).collect())
    };
    // A target that never failed has no folder.
    fs::read_dir(folder(target)).into_iter().flatten().map(|entry| read(entry.unwrap().path())).collect()
}

pub fn save(target: &str, input: &Input) -> PathBuf {
    let mut hasher = DefaultHasher::new();
    input.hash(&mut hasher);
    let path = folder(target).join(format!("{:08x}.hex", hasher.finish() as u32));
    let line = |piece: &Vec<u8>| piece.iter().map(|byte| format!("{byte:02x}")).collect::<String>() + "\n";
    fs::create_dir_all(folder(target)).unwrap();
    fs::write(&path, input.iter().map(line).collect::<String>()).unwrap();
    path
}
