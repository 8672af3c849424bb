//! A full copy of a layout, connected to a cluster: [`loft_copy`] on tokio, WebSockets and a disk.
//!
//! A [`Client`] has no task, lock or channel of its own. It runs while its owner awaits
//! [`Client::next`], so hundreds fit in one process. It needs tokio's multi-thread runtime.
//!
//! ```no_run
//! use loft_client::{Client, ClusterFile, Event, Options};
//!
//! # async fn example() -> anyhow::Result<()> {
//! let cluster = ClusterFile::read("cluster.json".as_ref())?;
//! let mut client = Client::open(&cluster, cluster.sites()[0], Options::default()).await?;
//! let edit = loft_formats::parse_edit(r#"{"op":"create","shape":"V1","kind":"valve","w":120}"#)?;
//! client.edit(&edit).map_err(|refusal| anyhow::anyhow!(refusal.message))?;
//! while !matches!(client.next().await?, Event::Saved { .. }) {}
//! # Ok(())
//! # }
//! ```

mod client;
mod finding;
mod given;
mod handover;
mod held;
mod image;
mod import;
mod journal;
mod memos;
mod mentions;
mod names;
mod nodes;
mod presence;
mod role;
mod socket;
mod stored;
mod upgrade;

use std::sync::LazyLock;

pub use client::{Client, Options};
pub use finding::{ask_any, find_layout, find_layout_for};
pub use handover::Handover;
pub use import::{Import, Imported, Progress};
pub use loft_authoring::{Authoring, Restoration, Restoring};
pub use loft_cluster::ClusterFile;
pub use loft_copy::{Applied, Event, Held, Matter, Report, STRANDED, Side};
pub use loft_editor::{Copies, Repeat};
pub use loft_piping::{CheckPiping, LayoutPiping, Problem, ProblemKind, ShapePiping};
pub use presence::{Presence, Seen};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Runs long work, such as a digest or an export, without holding up the process's other tasks.
/// No more run at once than there are cores. It is cancel-safe: the work is whole or not begun.
pub async fn heavy<T>(work: impl FnOnce() -> T) -> T {
    let _core = free_core().await;
    tokio::task::block_in_place(work)
}

/// A turn at loading a whole layout, which takes several threads. Copies that are open keep the other cores, and
/// never queue behind these.
async fn turn_to_open() -> SemaphorePermit<'static> {
    static TURNS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(cores().div_ceil(4)));
    TURNS.acquire().await.expect("it is never closed")
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

async fn free_core() -> SemaphorePermit<'static> {
    static CORES: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(cores()));
    CORES.acquire().await.expect("it is never closed")
}
pub use stored::erase_if_revoked;
