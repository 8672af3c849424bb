//! Releases and backups, apart from any network: their records, digests, files and comparisons.
//!
//! ```
//! use loft_authoring::Authoring;
//! use loft_layout::{Layout, Request, Writer};
//!
//! let mut layout = Layout::new();
//! let valve = Request::Create { shape: "V1".into(), kind: "valve".into(), values: vec![] };
//! layout.author(Writer::from_random(7), 1_000, &valve).unwrap();
//! let digest = loft_release::Contents::of(&layout).digest;
//!
//! let mut file = Vec::new();
//! loft_formats::write_layout(&layout, &mut file).unwrap();
//! assert_eq!(loft_release::digest_of_file(&file[..]).unwrap(), digest);
//! ```

mod acceptance;
pub mod backup;
mod compare;
mod digest;
mod record;
mod returns;
mod split;
mod vault;

pub use acceptance::{Accepted, accept, is_accepted};
pub use compare::{compare, compare_parts, compare_with_present};
pub use digest::{Digest, digest_of_file};
pub use record::{
    AREA, Contents, Deletion, Release, check_name, check_note, check_part, key_of, problems_of, utc,
};
pub use returns::changed_on_return;
pub use split::{Entry, SharedName, own_name, reconcile};
pub use vault::Vault;
