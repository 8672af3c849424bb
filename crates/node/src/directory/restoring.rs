//! Adding a layout that starts from a backup. It cannot open before its founders have the file, which they are given
//! only after this call. So a restore that was interrupted is simply begun again.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use loft_access::{ListedUser, Role, Scope, User};
use loft_api::Problem;
use loft_directory::{Change, Directory, Life, Refusal, Source};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::changes::{Failure, LOOK_INTERVAL, OPENING_PATIENCE, malformed, refused};
use super::writes_for;
use crate::process::Node;

/// Half of what the register takes in one change.
const MAX_WRITTEN_BYTES: usize = 128 << 10;

/// What `POST /restores` takes.
#[derive(Serialize, Deserialize)]
pub struct Restoring {
    /// The new layout's name.
    pub name: String,
    /// Its sites. Unless the cluster has them all, it gets the usual ones.
    pub sites: Option<Vec<String>>,
    /// The backup's.
    pub checksum: String,
    /// The backup's users, with their roles on its layout.
    pub users: Vec<ListedUser>,
}

/// Answers with the founders, or with none if the layout has opened.
pub(super) async fn begin(
    State(node): State<Arc<Node>>,
    user: User,
    Json(Restoring { name, sites, checksum, users }): Json<Restoring>,
) -> Result<Json<Vec<loft_roster::Node>>, Problem> {
    crate::check_name(&name).map_err(malformed)?;
    let (source, turn) = (Source::Backup { checksum }, node.office.turn.lock().await);
    let mut is_written = false;
    while !is_written {
        let update = node.update_as(&user, Role::Administrator, |register| {
            let old = node.directory_in(register).map_err(Failure)?;
            let mut new = Directory::clone(&old);
            if old.layouts.get(&name).and_then(|it| it.source()) != Some(&source) {
                let is_known = |site: &String| old.machines.values().any(|it| it.site == *site);
                let sites = sites.clone().filter(|all| all.iter().all(is_known));
                let change = Change::CreateLayout {
                    name: name.clone(),
                    sites,
                    servers: None,
                    from: Some(source.clone()),
                };
                new.apply(&change).map_err(|refusal| Failure(refused(refusal)))?;
            }
            let roles = crate::access::directory_in(register)
                .and_then(|known| known.restoring_roles(&Scope::Later(name.clone()), &users))
                .map_err(|error| Failure(refused(Refusal::Rule(error.to_string()))))?;
            let (mut writes, mut size_bytes) = (writes_for(register, &old, &new), 0);
            for (key, value) in roles {
                size_bytes += value.as_ref().map_or(0, Vec::len);
                writes.extend(
                    (size_bytes <= MAX_WRITTEN_BYTES).then(|| register.replacing(key, value.map(Into::into))),
                );
            }
            is_written = size_bytes <= MAX_WRITTEN_BYTES;
            Ok::<_, Failure>(writes)
        });
        update.await.map_err(|Failure(problem)| problem)?;
    }
    drop(turn);
    tracing::info!("{} is restoring the layout {name}", user.name);
    let late = format!("{name} is placed once enough machines at each site answer; see `loft machine list`");
    timeout(OPENING_PATIENCE, founders(&node, &name)).await.map_err(|_| Problem::late(late))?.map(Json)
}

async fn founders(node: &Node, id: &str) -> Result<Vec<loft_roster::Node>, Problem> {
    loop {
        match node.directory_in(&*node.latest_register().await?)?.layouts.get(id).map(|it| &it.life) {
            Some(Life::Founding(roster, _)) => {
                return Ok(roster.present().map(|seat| roster.node(seat)).collect());
            }
            Some(Life::Placed(_) | Life::Deleted) => return Ok(Vec::new()),
            Some(Life::Wanted(_)) | None => sleep(LOOK_INTERVAL).await,
        }
    }
}
