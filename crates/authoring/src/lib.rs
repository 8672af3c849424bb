//! Turning a request into an edit on its author's copy, and working out the requests that bring work back.
//!
//! ```
//! use loft_authoring::Authoring;
//! use loft_layout::{Layout, Request, Value, Writer};
//!
//! let shape = |id: &str| Request::Create { shape: id.into(), kind: "box".into(), values: vec![] };
//! let eq = "B.x = A.right + 50".into();
//! let link = Request::Define { constraint: "c".into(), eq, adjust: None, computes: None };
//!
//! let (mut mine, mut theirs) = (Layout::new(), Layout::new());
//! let batch = Request::Batch(vec![shape("A"), shape("B"), link]);
//! let edit = mine.author(Writer::from_random(7), 1_000, &batch).unwrap().edit;
//! assert_eq!(mine.get("B.x"), Some(Value::Number(50_000)));
//!
//! theirs.apply(&edit);
//! theirs.solve();
//! assert_eq!(theirs.digest(), mine.digest());
//! ```

mod blanks;
mod draft;
mod import;
mod obstacles;
mod old_slopes;
mod relations;
mod restore;
mod share;
mod signing;
mod spares;

pub use blanks::rise_of;
pub use draft::{Author, Authored, Authoring, has_unrecorded_order};
pub use import::{Delivery, LOAD_WEIGHT, LOOK_INTERVAL_US, Next, Rehearsal, Sweeper};
pub use obstacles::obstacles;
pub use old_slopes::{adjust_alike, restating_old_slopes};
pub use relations::bounds::{anchor_of, formula_over, is_wanted, margin_of, wanted_by, wanted_for};
pub use relations::levers::Levers;
pub use relations::repairs::{repairs_for, repairs_of_bounds_on};
pub use relations::{bounds_of, enforcer_of, keeper_of, may_imply_more, relating};
pub use restore::{Fit, Refitter, Restoration, Restoring, free_id, numbered_id};
pub use share::{Share, weight_of, weight_of_edit};
pub use signing::{needs_signing, signed};
pub use spares::{deleting_spares, mending_returns};
