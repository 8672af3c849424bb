//! Other programs' files: draw.io and CSV in, and those, SVG, DXF, PDF and bills of materials out.
//!
//! An import has two steps. [`Incoming::read`] needs no layout, and refuses a file that is unreadable or past a
//! limit. [`Incoming::plan`] fits what was read to a layout, as requests and a report.
//!
//! ```
//! use loft_exchange::{Format, Incoming, ImportOptions, export};
//! use loft_layout::Layout;
//!
//! let drawing = r#"<mxGraphModel><root><mxCell id="V1" vertex="1" style="shape=mxgraph.pid2valves.valve">
//!     <mxGeometry x="10" y="20" width="100" height="60" as="geometry"/></mxCell></root></mxGraphModel>"#;
//! let mut layout = Layout::new();
//! for (name, text) in [("plant.drawio", drawing), ("parts.csv", "id;part\nV1;KW-1001")] {
//!     let incoming = Incoming::read(name.as_ref(), 0, text.as_bytes(), ImportOptions::default()).unwrap();
//!     incoming.plan(&layout).unwrap().apply(&mut layout).unwrap();
//! }
//!
//! let mut list = Vec::new();
//! export(&layout, Format::Csv, None, &mut list).unwrap();
//! assert!(String::from_utf8(list).unwrap().contains("V1,valve,,,KW-1001,,,10,20,100,60,"));
//! ```

mod absence;
mod allowances;
mod bill;
mod context;
mod drawio;
mod export;
mod facings;
mod import;
mod lacks;
mod layout_file;
mod parts;
mod plan;
mod report;
mod requests;
mod spools;
mod tally;
mod text;

use loft_query::Area;

pub use absence::{Absence, Caveat, Outcome, Return, Unseen};
pub use bill::{Bill, Listing, Stock};
pub use export::imprint::Imprint;
pub use export::parts::Columns;
pub use export::pdf::tiles::{Paper, Reduction};
pub use export::{ExportOptions, Exported, Format, Shortfall, export, export_released, export_with};
pub use facings::{FacingRule, state_facings};
pub use import::{ImportOptions, Incoming, Point, Scale};
pub use parts::choices::{CellName, Cells, Choices};
pub use parts::specs::write_spec;
pub use parts::stamp::without_origin;
pub use plan::{Plan, Unfit};
pub use report::{Change, Note, Offer, Report, Shown};
pub use spools::{Remake, spools_to_remake};
pub use text::Encoding;
