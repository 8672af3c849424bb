//! The program's allocator, which keeps resident memory close to what is in use.
//!
//! An import or a checkpoint frees hundreds of megabytes. glibc's allocator scatters later small allocations over
//! that space, so it slowly becomes resident again. jemalloc packs them, and a thread of its own gives free pages back
//! within ten seconds. Any sooner, and each large edit would fault its working memory in again.

use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;
