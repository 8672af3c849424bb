//! The [image](Layout::write_image) beside a stored copy, which spares the next run building a large layout.
//!
//! It is named for its snapshot and for this build of the program. One that is damaged is removed, so it need not be synced.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use loft_layout::Layout;

const PREFIX: &str = "image-";
/// A smaller snapshot opens in under 0.1 s.
const FROM_SNAPSHOT_BYTES: usize = 1 << 20;

/// What tells this program's file from any other. It is first asked for at the start, before an upgrade can replace that.
static BUILD: LazyLock<Option<String>> = LazyLock::new(|| {
    let file = std::env::current_exe().and_then(fs::metadata).ok()?;
    Some(format!(
        "{} {:?}",
        env!("CARGO_PKG_VERSION"),
        (file.ino(), file.len(), file.ctime(), file.ctime_nsec())
    ))
});

/// The images in a folder, of which there is at most one.
#[derive(Clone)]
pub(crate) struct Images {
    dir: PathBuf,
    build: Option<&'static str>,
}

impl Images {
    pub(crate) fn new(dir: &Path) -> Self {
        Self { dir: dir.into(), build: BUILD.as_deref() }
    }

    /// The name of a snapshot's image, if it is worth one.
    fn name(&self, snapshot: &[u8]) -> Option<String> {
        let build = self.build.filter(|_| snapshot.len() >= FROM_SNAPSHOT_BYTES)?;
        Some(format!("{PREFIX}{}", blake3::keyed_hash(blake3::hash(build.as_bytes()).as_bytes(), snapshot)))
    }

    /// Whether a snapshot has its image, if it is worth one.
    pub(crate) fn has(&self, snapshot: &[u8]) -> Option<bool> {
        self.name(snapshot).map(|name| self.dir.join(name).exists())
    }

    pub(crate) fn read(&self, snapshot: &[u8]) -> Option<Layout> {
        let name = self.name(snapshot)?;
        let file = File::open(self.dir.join(&name)).ok()?;
        let layout = Layout::read_image(name.as_bytes(), file.metadata().ok()?.len(), |to, at| {
            file.read_exact_at(to, at)
        });
        layout.inspect_err(|_| self.clear()).ok()
    }

    /// Replaces any image with that of a layout, which has this snapshot.
    pub(crate) fn write(&self, snapshot: &[u8], layout: &Layout) -> io::Result<()> {
        self.clear();
        let Some(name) = self.name(snapshot) else { return Ok(()) };
        let file = File::options().write(true).create_new(true).mode(0o600).open(self.dir.join(&name))?;
        layout.write_image(name.as_bytes(), file).inspect_err(|_| self.clear())
    }

    pub(crate) fn clear(&self) {
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let images = entries.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
        images.for_each(|it| _ = fs::remove_file(it.path()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_serves_only_its_own_snapshot_and_build_and_goes_once_it_is_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let (images, [first, second]) =
            (Images::new(dir.path()), [1, 2].map(|it| vec![it; FROM_SNAPSHOT_BYTES]));
        [&first, &second].into_iter().for_each(|it| images.write(it, &Layout::new()).unwrap());
        assert_eq!([&first, &second, &second[1..]].map(|it| images.has(it)), [Some(false), Some(true), None]);
        assert!(Images { build: Some("another"), ..images.clone() }.read(&second).is_none());
        assert!(images.read(&first).is_none() && images.read(&second).is_some());

        fs::write(dir.path().join(images.name(&second).unwrap()), [0; 99]).unwrap();
        assert!(images.read(&second).is_none());
        assert_eq!(images.has(&second), Some(false));
    }
}
