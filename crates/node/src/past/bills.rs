//! The route for bills of materials and cut lists, of the live layout or of releases.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use loft_api::{Call, Download, Problem, layout_for_export, paper_of_a_part};
use loft_exchange::{Bill, Caveat, Listing, Stock};
use loft_layout::Layout;
use loft_release::Release;

use super::releases::{Snapshot, find, layout_turn};
use super::{aside, catch_up};
use crate::process::Node;

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new().route("/layouts/{layout}/bom", get(bom)).route("/layouts/{layout}/spools", get(spools))
}

enum Source {
    Live(Box<Layout>, Option<Caveat>),
    Released(Box<Release>, Snapshot),
}

type Loaded = (Layout, Option<Caveat>, Option<Release>);

impl Source {
    async fn released(node: &Node, name: &str) -> Result<Self, Problem> {
        let release = find(node, name).await?;
        let snapshot = Snapshot::of(node, release.contents.state).await?;
        Ok(Self::Released(release.into(), snapshot))
    }

    fn load(self) -> Result<Loaded, Problem> {
        match self {
            Self::Live(layout, absence) => Ok((*layout, absence, None)),
            Self::Released(release, snapshot) => {
                Ok((snapshot.load_as(&release)?, release.absence.caveat(), Some(*release)))
            }
        }
    }
}

fn stock((layout, absence, release): &Loaded) -> Stock<'_> {
    let release = release.as_ref();
    Stock {
        layout,
        absence: absence.clone(),
        release: release.map(Release::imprint),
        part: release.and_then(|it| it.part.as_ref()),
    }
}

async fn bom(mut call: Call, State(node): State<Arc<Node>>) -> Result<Response, Problem> {
    let since = call.take_text("since")?;
    let (listing, stem) =
        if call.take_flag("cuts")? { (Listing::Cuts, "cuts") } else { (Listing::Totals, "bom") };
    let by = call.take_text("by")?.unwrap_or_default();
    let bill =
        Bill::new(call.take_part()?, &by, listing, call.take_flag("json")?).map_err(Problem::malformed)?;
    list(call, node, bill, since, stem).await
}

async fn spools(mut call: Call, State(node): State<Arc<Node>>) -> Result<Response, Problem> {
    let bill = Bill::new(call.take_part()?, "", Listing::Spools, true).map_err(Problem::malformed)?;
    list(call, node, bill, None, "spools").await
}

async fn list(
    mut call: Call,
    node: Arc<Node>,
    mut bill: Bill,
    since: Option<String>,
    stem: &str,
) -> Result<Response, Problem> {
    let release = call.take_text("release")?;
    let (source, turn) = match &release {
        None if let Some(part) = bill.query().filter(|_| since.is_none()).cloned() => {
            let write = move |layout: &Layout, absence| {
                Download::of_bill(&bill, &Stock { layout, absence, release: None, part: None }, None)
            };
            return Ok(paper_of_a_part(&crate::live::of(&node), &mut call, part, write).await?.send(stem));
        }
        Some(name) => {
            catch_up(&node, &mut call).await?;
            let turn = layout_turn(&node).await;
            (Source::released(&node, name).await?, turn)
        }
        None => {
            let take = |layout: &mut Layout, absence| Source::Live(std::mem::take(layout).into(), absence);
            (layout_for_export(&crate::live::of(&node), &mut call, take).await?, layout_turn(&node).await)
        }
    };
    let since = match since {
        Some(name) => Some(Source::released(&node, &name).await?),
        None => None,
    };
    let written = aside::searching("a bill", move |chore| {
        let _turn = turn;
        let (mut now, mut since) = (source.load()?, since.map(Source::load).transpose()?);
        since.iter_mut().chain([&mut now]).for_each(|it| chore.adopt(&mut it.0));
        let is_old = |it: &Loaded| it.2.as_ref().is_some_and(|it| !it.states_allowances);
        bill.is_of_old_releases = is_old(&now) && since.as_ref().is_none_or(is_old);
        Download::of_bill(&bill, &stock(&now), since.as_ref().map(stock).as_ref())
    });
    Ok(written.await?.send(stem))
}
