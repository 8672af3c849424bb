//! What is wrong with a server's disks though it goes on saving, for its log, its status and its metrics.

use std::io::{self, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);

/// One thing that may be wrong. Its start and its end are logged.
#[derive(Clone, Default)]
pub struct Ailment(Arc<Mutex<Option<String>>>);

impl Ailment {
    pub fn set(&self, text: Option<String>) {
        let earlier = std::mem::replace(&mut *self.text(), text.clone());
        match (earlier, text) {
            (None, Some(text)) => tracing::warn!("{text}"),
            (Some(text), None) => tracing::info!("this is over: {text}"),
            _ => {}
        }
    }

    pub fn text(&self) -> MutexGuard<'_, Option<String>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[derive(Default)]
pub struct Ailments {
    pub slow_disk: Ailment,
    pub temporary_folder: Ailment,
}

impl Ailments {
    pub fn all(&self) -> Vec<String> {
        [&self.slow_disk, &self.temporary_folder].iter().filter_map(|it| it.text().clone()).collect()
    }
}

/// Tries the folder in which exports and imports wait, for ever.
pub fn watch_temporary_folder(ailment: &Ailment) {
    let folder = std::env::temp_dir();
    loop {
        let failure = try_temporary_file(crate::size::layout_bytes()).err();
        ailment.set(failure.map(|error| {
            format!(
                "exports and imports may fail here for its temporary folder {}: {error}",
                folder.display()
            )
        }));
        std::thread::sleep(INTERVAL);
    }
}

fn try_temporary_file(size_bytes: u64) -> io::Result<()> {
    let mut file = tempfile::tempfile()?;
    file.write_all(&[0])?;
    let space = rustix::fs::fstatvfs(&file)?;
    // A file system with no limit has no blocks.
    if space.f_blocks > 0 && space.f_bavail.saturating_mul(space.f_frsize) < size_bytes {
        return Err(io::Error::other("it has no room for the layout"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_temporary_folder_must_have_room_for_the_layout() {
        try_temporary_file(1).unwrap();
        assert!(try_temporary_file(u64::MAX).unwrap_err().to_string().contains("no room"));
    }
}
