//! The seed that a new layout starts from. Two programs may work out different ones, so all founders take the first that the
//! directory is offered. One whose own differs fetches that from another. It lies beside the data folder until the layout has opened.

use std::io::Write;
use std::sync::Arc;

use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use bytes::Bytes;
use futures_util::StreamExt;
use loft_api::Problem;
use loft_directory::{Change, Life, Seeding};
use loft_durable::Replacement;
use loft_link::reqwest::Method;
use loft_node::Seed;
use loft_node::hosting::require_machine;
use loft_roster::{Node, Roster};
use tokio::time::{sleep, timeout};

use crate::Machine;
use crate::backups::{LOOK_INTERVAL, STALL};
use crate::keeper::{make_folder, on_disk};

const FILE: &str = "seed";

/// An encoded seed.
struct Kept {
    bytes: Bytes,
    checksum: String,
}

impl Kept {
    fn new(bytes: Vec<u8>) -> Self {
        Self { checksum: blake3::hash(&bytes).to_string(), bytes: bytes.into() }
    }
}

impl Machine {
    /// The seed to found a layout from. There is none if its record has to change first, or has changed.
    pub(super) async fn seed(
        &self,
        id: &str,
        seeding: &Seeding,
        roster: &Roster,
        own: impl Future<Output = Result<Seed>>,
    ) -> Result<Option<Seed>> {
        if seeding.is_by_each() {
            return own.await.map(Some);
        }
        let mut kept = match self.kept_seed(id).await {
            Ok(kept) => kept,
            Err(_) => self.keep_seed(id, own.await?.encode()).await?,
        };
        let Seeding::Chosen(chosen) = seeding else {
            let offer = Change::OfferSeed { layout: id.into(), checksum: kept.checksum };
            return crate::service::ask_for(self, &offer).await.map(|()| None);
        };
        let mut founders = Vec::from_iter(roster.present().map(|seat| roster.node(seat)));
        founders.sort_by_key(|it| it.site != self.options.own.site);
        let mut founders = founders.iter().cycle();
        while kept.checksum != *chosen {
            if self.chosen_seed(id).is_none() {
                return Ok(None);
            }
            match self.fetch_seed(id, founders.next().expect("it is one of them")).await {
                Ok(bytes) => kept = self.keep_seed(id, bytes).await?,
                Err(_) => sleep(LOOK_INTERVAL).await,
            }
        }
        Seed::decode(&kept.bytes).map(Some).map_err(anyhow::Error::msg)
    }

    /// The checksum of a layout's seed, until that has opened.
    fn chosen_seed(&self, id: &str) -> Option<String> {
        let view = self.view();
        let layout = view.directory.layouts.get(id)?;
        let (Life::Founding(..), Seeding::Chosen(checksum)) = (&layout.life, &layout.seeding) else {
            return None;
        };
        Some(checksum.clone())
    }

    async fn kept_seed(&self, id: &str) -> Result<Kept> {
        let path = self.backup_folder(id).join(FILE);
        on_disk(move || Ok(Kept::new(std::fs::read(path)?))).await
    }

    async fn keep_seed(&self, id: &str, bytes: Vec<u8>) -> Result<Kept> {
        let folder = self.backup_folder(id);
        on_disk(move || {
            make_folder(&folder)?;
            let draft = Replacement::private(&folder.join(FILE))?;
            draft.file().write_all(&bytes)?;
            draft.commit()?;
            Ok(Kept::new(bytes))
        })
        .await
    }

    async fn fetch_seed(&self, id: &str, founder: &Node) -> Result<Vec<u8>> {
        let request =
            self.connector.bare_request(Method::GET, &founder.address, &format!("/machine/seeds/{id}"));
        let answer = timeout(STALL, request.bearer_auth(&self.options.cluster.secret).send()).await??;
        let (mut pieces, mut bytes) = (answer.error_for_status()?.bytes_stream(), Vec::new());
        while let Some(piece) = timeout(STALL, pieces.next()).await? {
            bytes.extend(piece?);
        }
        Ok(bytes)
    }
}

pub async fn give(
    State(machine): State<Arc<Machine>>,
    Path(id): Path<String>,
    head: Parts,
) -> Result<Bytes, Problem> {
    require_machine(&machine.identify(&head).await?)?;
    if let Some(chosen) = machine.chosen_seed(&id)
        && let Ok(kept) = machine.kept_seed(&id).await
        && kept.checksum == chosen
    {
        return Ok(kept.bytes);
    }
    Err(Problem::new(StatusCode::NOT_FOUND, "unknown", "the layout's seed is not here"))
}
