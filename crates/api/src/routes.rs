//! The routes. `openapi.yaml` describes them.

use axum::http::header::CONTENT_TYPE;
use axum::middleware::from_fn;
use axum::routing::{get, post};
use axum::{Extension, Router};
use loft_cluster::ClusterFile;

use crate::draft::Seal;
use crate::oversight::{Users, oversee};
use crate::{Live, branches, comments, edits, files, freezes, inbox, publishing, reads, returns};

/// It names no address or layout, so it is the same for every cluster, and no secret.
const DESCRIPTION: &str = include_str!("../openapi.yaml");

/// The API of one server, with other routes that take a [`Call`](crate::Call) and share its limits.
pub fn router(live: Live, cluster: &ClusterFile, others: Router) -> Router {
    let description = ([(CONTENT_TYPE, "application/yaml")], DESCRIPTION);
    Router::new()
        .route("/layouts/{layout}/openapi.yaml", get(description))
        .route("/layouts/{layout}/values", get(reads::values))
        .route("/layouts/{layout}/find", get(reads::find))
        .route("/layouts/{layout}/shapes", get(reads::shapes))
        .route("/layouts/{layout}/shapes/{id}", get(reads::shape))
        .route("/layouts/{layout}/constraints", get(reads::constraints))
        .route("/layouts/{layout}/constraints/{id}", get(reads::constraint))
        .route("/layouts/{layout}/checks", get(reads::checks))
        .route("/layouts/{layout}/checks/{id}", get(reads::check))
        .route("/layouts/{layout}/problems", get(reads::problems))
        .route("/layouts/{layout}/digest", get(reads::digest))
        .route("/layouts/{layout}/drafts", post(edits::draft))
        .route("/layouts/{layout}/edits", post(edits::save))
        .route("/layouts/{layout}/apply", post(crate::plans::apply))
        .route("/layouts/{layout}/inbox", get(inbox::list))
        .route("/layouts/{layout}/inbox/dismiss", post(inbox::dismiss))
        .route("/layouts/{layout}/inbox/restore", post(inbox::restore))
        .route("/layouts/{layout}/returns", get(returns::list))
        .route("/layouts/{layout}/sync", get(returns::sync))
        .route("/layouts/{layout}/comments", get(comments::list).post(comments::draft))
        .route("/layouts/{layout}/freezes", get(freezes::list))
        .route(
            "/layouts/{layout}/freezes/{name}",
            get(freezes::one).put(freezes::freeze).delete(freezes::thaw),
        )
        .route("/layouts/{layout}/freezes/{name}/mend", post(freezes::mend))
        .route("/layouts/{layout}/branches", get(branches::list))
        .route(
            "/layouts/{layout}/branches/{name}",
            get(publishing::compare).put(branches::create).delete(branches::discard),
        )
        .route("/layouts/{layout}/branches/{name}/publish", post(publishing::publish))
        .route("/layouts/{layout}/specs", get(crate::specs::list))
        .route("/layouts/{layout}/specs/{name}", get(crate::specs::export))
        .route("/layouts/{layout}/turn-on/{what}", post(crate::specs::turn_on))
        .route("/layouts/{layout}/export", get(files::export))
        .route("/layouts/{layout}/snapshot", get(files::snapshot))
        .route("/layouts/{layout}/import", post(files::import))
        .with_state(live)
        .merge(others)
        .layer((Extension(Users::default()), Extension(Seal::of(cluster)), from_fn(oversee)))
}
