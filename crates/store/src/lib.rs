//! A server's data folder: an append-only log of opaque records, and named blobs that are replaced atomically.
//!
//! The store knows nothing of edits or peers. It promises that what it hands back is what was synced, and that
//! it says so, through [`Condition`], whenever something that was synced may be missing.
//!
//! ```
//! use loft_store::{Condition, Folder, Identity, Store};
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let dir = tempfile::tempdir()?;
//! let identity = Identity { cluster: "c0ffee".into(), layout: "main".into(), server: "north-1".into() };
//! let mut store = Store::create(Folder::lock(dir.path())?, &identity)?;
//! let position = store.append(b"a batch")?;
//! store.sync()?;
//! store.caught_up()?;
//! drop(store);
//!
//! let store = Store::open(Folder::lock(dir.path())?, &identity)?;
//! assert_eq!(store.condition(), Condition::Intact);
//! assert_eq!(store.handle().read(position)?, b"a batch");
//! # Ok(()) }
//! ```

mod annex;
mod disk;
mod error;
mod folder;
mod handle;
mod manifest;
mod packed;
mod recovery;
mod sealed;
mod segment;
mod store;

pub use annex::Annex;
pub use disk::{Disk, DiskFile, Stamp};
pub use error::{Error, is_bad_sector};
pub use folder::Folder;
pub use handle::{Handle, Records, Usage};
pub use manifest::{Condition, Identity};
pub use recovery::INTERIM_PREFIX;
pub use segment::{MAX_RECORD_BYTES, Position, RECORD_OVERHEAD_BYTES};
pub use store::Store;
