//! The program's allocator, which keeps resident memory close to what is in use.
//!
//! An import or a checkpoint frees hundreds of megabytes. glibc's allocator scatters later small allocations over
//! that space, so it slowly becomes resident again. jemalloc packs them, and a thread of its own gives free pages back.

use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;

/// Free pages go back to the system within a second, where the default is ten.
#[expect(
    unsafe_code,
    reason = "jemalloc reads this symbol as a pointer to a C string, and nothing else has its name"
)]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"dirty_decay_ms:1000".to_bytes_with_nul()[0];
