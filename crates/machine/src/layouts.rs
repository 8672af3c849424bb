//! What any machine can say from its own mirror: which layouts a user has, and where their servers are.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::request::Parts;
use loft_access::bearer;
use loft_api::Problem;
use loft_cluster::Located;
use loft_directory::Life;
use loft_node::hosting::file_of;
use loft_status::{ListedLayout, ListedLayouts};

use crate::Machine;

pub async fn list(State(machine): State<Arc<Machine>>, head: Parts) -> Result<Json<ListedLayouts>, Problem> {
    machine.identify(&head).await?;
    let complete = machine.confirm().await;
    if !complete && head.uri.query() == Some("confirmed") {
        return Err(Problem::unavailable("the directory is out of this machine's reach"));
    }
    machine.gate.await_for(bearer(&head.headers)?, loft_access::Certainty::PATIENCE).await?;
    let (view, user) = (machine.view(), machine.gate.identify(bearer(&head.headers)?)?);
    // The directory asks so, to be sure that no restart takes the answer back.
    if head.uri.query() == Some("stored") && user.claims.is_none() {
        machine.store_mirror().await.map_err(|error| Problem::unavailable(format!("{error:#}")))?;
    }
    let mut layouts = Vec::from_iter(view.directory.layouts.iter());
    layouts.sort_by_key(|(id, layout)| (**id != view.directory.first, layout.name()));
    let listed = layouts.into_iter().filter_map(|(id, layout)| {
        let state = match &layout.life {
            Life::Wanted(_) | Life::Founding(..) => "creating",
            Life::Placed(placement) if placement.is_archived => "archived",
            Life::Placed(_) => "open",
            Life::Deleted => return None,
        };
        let role = machine.gate.role_on(&user, &view.terms.layouts[id].scope)?;
        let mut machines = Vec::from_iter(layout.machines().into_iter().map(String::from));
        machines.retain(|machine| layout.counts_on(machine));
        machines.sort();
        let rosters = layout.placement().map(|it| &it.roster).into_iter();
        let sites = rosters.flat_map(|it| it.serving_sites().map(|site| it.sites[site].clone())).collect();
        let (name, names) = (layout.name().into(), layout.names.clone());
        let (id, state, crowded_racks) = (id.clone(), state.into(), view.directory.crowded_racks(layout));
        Some(ListedLayout { id, name, names, sites, machines, crowded_racks, state, role })
    });
    Ok(Json(ListedLayouts { layouts: listed.collect(), complete }))
}

pub async fn locate(
    State(machine): State<Arc<Machine>>,
    Path(name): Path<String>,
    head: Parts,
) -> Result<Json<Located>, Problem> {
    let id = machine.admit(&machine.identify(&head).await?, &name).await?;
    let file = file_of(&machine.options.cluster, &machine.view().directory, &id);
    let file = file.ok_or(loft_access::Denied::Layout(name))?;
    Ok(Json(Located { roster: file.roster(), shortcut: file.shortcut }))
}

/// The machine's name.
pub async fn own_name(State(machine): State<Arc<Machine>>, head: Parts) -> Result<Json<String>, Problem> {
    machine.identify(&head).await?;
    Ok(Json(machine.name().into()))
}
