//! The backup that a new layout starts from. An administrator gives it to one of its founders at each site, and the others
//! there fetch it from that one. It lies beside the data folder until the layout has opened.

use std::io::{Seek, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use loft_access::Role;
use loft_api::Problem;
use loft_directory::{Life, Source};
use loft_durable::Replacement;
use loft_link::reqwest::Method;
use loft_release::backup::Backup;
use loft_roster::Roster;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::Machine;
use crate::keeper::{make_folder, on_disk};

pub const STALL: Duration = Duration::from_secs(30);
pub const LOOK_INTERVAL: Duration = Duration::from_millis(250);

impl Machine {
    pub(super) fn backup_folder(&self, id: &str) -> PathBuf {
        self.folder_of(id).join(".backup")
    }

    fn backup_file(&self, id: &str) -> PathBuf {
        self.backup_folder(id).join("file")
    }

    /// The checksum of the backup that this machine is to found a layout from.
    fn awaited(&self, id: &str) -> Option<String> {
        match &self.view().directory.layouts.get(id)?.life {
            Life::Founding(roster, Some(Source::Backup { checksum })) => {
                roster.index_of(self.name()).map(|_| checksum.clone())
            }
            _ => None,
        }
    }

    async fn store_backup<E: Into<anyhow::Error>>(
        &self,
        id: &str,
        mut pieces: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> Result<()> {
        let checksum = self.awaited(id).context("it waits for no backup of this layout")?;
        let (folder, path) = (self.backup_folder(id), self.backup_file(id));
        let draft = on_disk(move || Ok(make_folder(&folder).map(|()| Replacement::private(&path))??)).await?;
        while let Some(piece) = timeout(STALL, pieces.next()).await.context("the backup stopped arriving")? {
            let piece = piece.map_err(Into::into)?;
            block_in_place(|| draft.file().write_all(&piece))?;
        }
        on_disk(move || {
            draft.file().rewind()?;
            let found = Backup::check(draft.file().try_clone()?)?.checksum;
            ensure!(found.to_string() == checksum, "the layout is being restored from another backup");
            Ok(draft.commit().map(drop)?)
        })
        .await
    }

    /// Waits until the backup is here, unless it is no longer needed by then.
    pub(super) async fn until_backup(&self, id: &str, roster: &Roster) -> Result<Option<PathBuf>> {
        let founders = roster.present().map(|seat| roster.node(seat));
        let near = Vec::from_iter(founders.filter(|it| it.site == self.options.own.site));
        let (file, path) = (self.backup_file(id), format!("/machine/backups/{id}"));
        for founder in near.iter().cycle() {
            if file.exists() || self.awaited(id).is_none() {
                break;
            }
            let request = self.connector.bare_request(Method::GET, &founder.address, &path);
            match timeout(STALL, request.bearer_auth(&self.options.cluster.secret).send()).await {
                Ok(Ok(answer)) if answer.status().is_success() => {
                    self.store_backup(id, answer.bytes_stream()).await?
                }
                _ => sleep(LOOK_INTERVAL).await,
            }
        }
        Ok(self.awaited(id).map(|_| file))
    }
}

pub async fn take(
    State(machine): State<Arc<Machine>>,
    Path(id): Path<String>,
    head: Parts,
    body: Body,
) -> Result<(), Problem> {
    machine.identify(&head).await?.require(Role::Administrator)?;
    machine.confirm().await;
    let stored = machine.store_backup(&id, body.into_data_stream()).await;
    stored.map_err(|error| Problem::unavailable(format!("{error:#}")))
}

pub async fn give(
    State(machine): State<Arc<Machine>>,
    Path(id): Path<String>,
    head: Parts,
) -> Result<Response, Problem> {
    machine.identify(&head).await?.require(Role::Administrator)?;
    let file = machine.awaited(&id).and_then(|_| std::fs::File::open(machine.backup_file(&id)).ok());
    let mut file =
        file.ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, "unknown", "there is no such backup here"))?;
    Ok(loft_node::hosting::download("backup", "application/octet-stream", move |mut output| {
        std::io::copy(&mut file, &mut output).and_then(|_| output.flush())
    }))
}
