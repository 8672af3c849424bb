//! Adding a layout that starts from a backup. It cannot open before its founders have the file, which they are given
//! only after this call. So a restore that was interrupted is simply begun again.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use loft_access::{Ceiling, ListedUser, Role, Scope, User};
use loft_api::Problem;
use loft_directory::{Change, Directory, Life, Refusal, Source, Staffing};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::changes::{Failure, LOOK_INTERVAL, OPENING_PATIENCE, malformed, refused};
use super::{guarded, writes_for};
use crate::process::Node;

/// Half of what the register takes in one change.
const MAX_WRITTEN_BYTES: usize = 128 << 10;
/// The register has a key here for each layout whose restore is finished.
const FINISHED: &str = "restored/";

/// What `POST /restores` takes.
#[derive(Serialize, Deserialize)]
pub struct Restoring {
    /// The new layout's name.
    pub name: String,
    /// The servers that it had.
    pub servers: Staffing,
    /// The id of the layout that the backup is of, unless it is from the folder that this cluster was started from.
    pub original: Option<String>,
    /// The backup's.
    pub checksum: String,
    /// The backup's users, with their roles on its layout.
    pub users: Vec<ListedUser>,
    /// Their generations.
    pub generations: Vec<u32>,
}

impl Restoring {
    /// The first layout stands in for an original that this cluster never had. A deleted one's roles say nothing, since
    /// nobody could withdraw them.
    fn ceiling(&self, directory: &Directory) -> Ceiling<'_> {
        let Some(id) = &self.original else { return Ceiling::Unrevoked(&self.generations) };
        match directory.layouts.get(id).filter(|_| *id != self.name).map(|it| &it.life) {
            Some(Life::Deleted) => Ceiling::Nobody,
            Some(_) => Ceiling::RolesOn(guarded(directory, id).scope),
            None => Ceiling::RolesOn(Scope::First),
        }
    }
}

/// What `PUT /restores` takes.
#[derive(Serialize, Deserialize)]
pub struct Restored {
    /// That of a layout which has opened.
    pub id: String,
    /// Every name that it had, the present one last.
    pub names: Vec<String>,
    /// Whether it was archived.
    pub is_archived: bool,
}

/// Answers with the founders, or with none if the layout has opened.
pub(super) async fn begin(
    State(node): State<Arc<Node>>,
    user: User,
    Json(restoring): Json<Restoring>,
) -> Result<Json<Vec<loft_roster::Node>>, Problem> {
    let Restoring { name, servers, checksum, users, .. } = &restoring;
    crate::check_name(name).map_err(malformed)?;
    let (source, turn) = (Source::Backup { checksum: checksum.clone() }, node.office.turn.lock().await);
    let (mut is_written, mut is_creator) = (false, false);
    while !is_written {
        let update = node.update_as(&user, Role::Administrator, |register| {
            let old = node.directory_in(register).map_err(Failure)?;
            let mut new = Directory::clone(&old);
            if old.layouts.get(name).and_then(|it| it.source()) != Some(&source) {
                new.restore(name, source.clone(), servers).map_err(|refusal| Failure(refused(refusal)))?;
                super::ask_for_one_seed(register, &mut new, name);
                is_creator = true;
            }
            // A restore that is begun again gives none, since they may have been changed meanwhile.
            let users = if is_creator { &users[..] } else { &[] };
            let roles = crate::access::directory_in(register)
                .and_then(|it| {
                    it.restoring_roles(&Scope::Later(name.clone()), users, restoring.ceiling(&old))
                })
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
    timeout(OPENING_PATIENCE, founders(&node, name)).await.map_err(|_| Problem::late(late))?.map(Json)
}

/// Gives a layout its names and state, once. Answers whether this call did.
pub(super) async fn finish(
    State(node): State<Arc<Node>>,
    user: User,
    Json(Restored { id, names, is_archived }): Json<Restored>,
) -> Result<Json<bool>, Problem> {
    names.iter().chain([&id]).try_for_each(|name| crate::check_name(name)).map_err(malformed)?;
    let (key, _turn, mut is_news) = (format!("{FINISHED}{id}"), node.office.turn.lock().await, false);
    let update = node.update_as(&user, Role::Administrator, |register| {
        is_news = register.get(&key).is_none();
        if !is_news {
            return Ok(Vec::new());
        }
        let old = node.directory_in(register).map_err(Failure)?;
        let mut new = Directory::clone(&old);
        new.restore_names(&id, &names).map_err(|refusal| Failure(refused(refusal)))?;
        if is_archived {
            new.apply(&Change::ArchiveLayout { layout: id.clone() }).map_err(|it| Failure(refused(it)))?;
        }
        let mut writes = writes_for(register, &old, &new);
        writes.push(register.replacing(key.clone(), Some(Default::default())));
        Ok::<_, Failure>(writes)
    });
    update.await.map_err(|Failure(problem)| problem)?;
    node.register.read().iter().for_each(|register| crate::access::teach(&node, register));
    Ok(Json(is_news))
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
