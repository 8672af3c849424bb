//! Clearing away the folders of retired servers and deleted layouts.
//!
//! - That takes the directory's word, which is never taken back. So an old or empty mirror removes nothing that is in use.
//! - A folder that was written off may alone have saved edits. It is set aside, and only a person deletes it.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use loft_link::first_answer;
use loft_link::reqwest::Method;
use loft_node::hosting::{ASIDE, WriteOffs, ask, folders_in, layouts_in};

use crate::Machine;
use crate::keeper::{make_folder, on_disk, remove_folder};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Ends once no retired server of a layout has its folder here.
pub async fn clear_retired(machine: Arc<Machine>, id: String) {
    let Some(roster) = machine.view().directory.roster(&id).cloned() else { return };
    let folder = machine.folder_of(&id);
    let stored = on_disk(move || folders_in(&folder)).await.unwrap_or_default();
    for server in stored.iter().filter(|name| roster.is_done_with(name)) {
        while let Err(error) = machine.clear_server(&id, server).await {
            loft_link::warn_sparingly(format_args!(
                "layout {id}: the folder of {server} stays for now: {error:#}"
            ));
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

impl Machine {
    async fn clear_server(&self, id: &str, server: &str) -> Result<()> {
        let calls = self.nearest(id).into_iter().map(|it| self.was_written_off(id, server, it.address));
        let is_written_off = first_answer(calls.collect()).await?;
        self.clear(&self.folder_of(id).join(server), is_written_off.then(|| format!("{id}.{server}"))).await
    }

    /// Asks one of the layout's servers about one that is retired.
    async fn was_written_off(&self, id: &str, server: &str, address: String) -> Result<bool> {
        let path = format!("/layouts/{id}/roster/write-offs");
        let request = self.connector.bare_request(Method::GET, &address, &path).timeout(CALL_TIMEOUT);
        let WriteOffs { roster, servers } = ask(&self.options.cluster, request).await?;
        ensure!(
            roster.is_some_and(|it| it.is_done_with(server)),
            "its peers have yet to confirm its retirement"
        );
        Ok(servers.iter().any(|it| it == server))
    }

    /// Removes a folder, or sets it aside under a name.
    pub(super) async fn clear(&self, folder: &Path, kept_as: Option<String>) -> Result<()> {
        let (folder, aside) = (folder.to_owned(), layouts_in(&self.options.dir).join(ASIDE));
        on_disk(move || match kept_as {
            Some(name) => set_aside(&folder, &aside, &name),
            None => remove_folder(&folder),
        })
        .await
    }
}

fn set_aside(folder: &Path, aside: &Path, name: &str) -> Result<()> {
    make_folder(aside)?;
    let kept = aside.join(name);
    match std::fs::rename(folder, &kept) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        moved => moved.with_context(|| format!("cannot set {} aside", folder.display()))?,
    }
    tracing::warn!("{} was written off, and may have saved edits that no server has", kept.display());
    Ok(File::open(aside)?.sync_all()?)
}
