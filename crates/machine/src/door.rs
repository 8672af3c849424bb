//! A machine's port: which layout each request is for, and whether its caller may know of that.
//!
//! Until a caller has shown a role on a layout, nothing that it is told depends on whether there is one by that name.
//! The layout's own server then judges the caller again, by the cluster's date, and for as long as the connection lasts.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{FromRequestParts, Request, State, WebSocketUpgrade};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use loft_access::{Certainty, Denied, User, bearer};
use loft_api::Problem;
use loft_link::Caller;
use tower::ServiceExt;

use crate::passing::{PASSED_ON, Reach};
use crate::{Machine, Resident, backups, following, layouts, restart, seeds};

pub fn router(machine: &Arc<Machine>) -> Router {
    let assets = loft_assets::router::<()>(&machine.options.cluster);
    let enter =
        async move |State(machine): State<Arc<Machine>>, request| enter(machine, assets, request).await;
    let router = Router::new()
        .route("/layouts", get(layouts::list).fallback(enter.clone()))
        .route("/layouts/{layout}/placement", get(layouts::locate))
        .route("/machine", get(layouts::own_name))
        .route("/machine/backups/{layout}", get(backups::give).put(backups::take))
        .route("/machine/seeds/{layout}", get(seeds::give))
        .route("/machine/mirror", get(following::share))
        .route(loft_node::hosting::HEARD, get(following::heard))
        .route("/machine/restart", get(restart::show).post(restart::restart))
        .fallback(enter)
        .with_state(machine.clone());
    let (origins, machine) = (machine.options.origins.clone(), machine.clone());
    loft_node::hosting::only_for_own_pages(router, origins, move |is_origin| {
        let directory = &machine.view().directory;
        let rosters = directory.layouts.values().filter_map(|it| Some(&it.placement()?.roster));
        machine.resident.as_ref().is_some_and(|it| it.any_address(is_origin))
            || directory.machines.values().any(|it| is_origin(&it.address))
            || rosters.flat_map(|roster| roster.addresses()).any(is_origin)
    })
}

async fn enter(machine: Arc<Machine>, assets: Router, request: Request) -> Result<Response, Problem> {
    let ((mut head, body), mut reach) = (request.into_parts(), Reach::AnyMachine);
    if let Some(own) =
        head.uri.path_and_query().and_then(|it| it.as_str().strip_prefix(PASSED_ON)?.parse().ok())
    {
        (head.uri, reach) = (own, Reach::ThisMachine);
    }
    let (uri, first) = (head.uri.clone(), machine.options.cluster.layout.as_str());
    let Some(rest) = uri.path().strip_prefix("/layouts/") else {
        return match asset(assets, &head, uri.path()).await {
            Some(file) => Ok(file),
            None => machine.pass_request(first, reach.for_route(&uri.path()[1..]), head, body).await,
        };
    };
    let Some((name, path)) = rest.split_once('/') else {
        let name = Some(rest).filter(|it| loft_node::check_name(it).is_ok()).unwrap_or(first);
        return Ok(Redirect::temporary(&format!("./{name}/")).into_response());
    };
    // A server refuses a hello in the door's own words, so one in this process takes its WebSockets under any name.
    let is_residents = |resident: &Resident| {
        name == first || ["copy", "presence"].contains(&path) && resident.gate().guarded().is_called(name)
    };
    if machine.resident.as_ref().is_some_and(is_residents) {
        return machine.pass_request(first, reach, head, body).await;
    }
    if let Some(file) = asset(assets, &head, &format!("/layouts/{first}/{path}")).await {
        return Ok(file);
    }
    let route = path.split('/').next().unwrap_or_default();
    let reach = reach.for_route(route);
    if ["access", "sign-in", "sign-out", "openapi.yaml"].contains(&route) {
        return machine.pass_request(first, reach, head, body).await;
    }
    if let Ok(upgrade) = WebSocketUpgrade::from_request_parts(&mut head, &()).await {
        let (machine, name) = (machine.clone(), name.to_owned());
        let pass = async move |socket| machine.pass_socket(&name, reach, head, socket).await;
        return Ok(loft_sockets::socket::bounded(upgrade).on_upgrade(pass));
    }
    let user = machine.recognise(caller_of(&head), bearer(&head.headers)?).await?;
    let id = machine.admit(&user, name).await?;
    machine.pass_request(&id, reach, head, body).await
}

pub fn caller_of(head: &Parts) -> &Caller {
    head.extensions.get().expect("the port puts the caller on every request")
}

/// One of the editor's files, which are the same for every layout.
async fn asset(assets: Router, head: &Parts, path: &str) -> Option<Response> {
    let method = Some(&head.method).filter(|it| [Method::GET, Method::HEAD].contains(it))?;
    let mut request = Request::builder().method(method).uri(path).body(Body::empty()).ok()?;
    *request.headers_mut() = head.headers.clone();
    assets.oneshot(request).await.ok().filter(|answer| answer.status() != StatusCode::NOT_FOUND)
}

impl Machine {
    /// Whose a token is, even if it has expired. A user whom this machine has yet to hear of is looked up.
    pub(super) async fn recognise(&self, caller: &Caller, secret: &str) -> Result<User, Denied> {
        self.gate.await_for(secret, Certainty::PATIENCE).await?;
        let user = match self.gate.identify_at_any_date(secret) {
            Err(Denied::Unavailable(_)) if self.confirm().await => self.gate.identify_at_any_date(secret),
            outcome => outcome,
        };
        user.inspect(|user| user.vouch_for(caller))
    }

    /// The user of a request that the machine answers itself.
    pub(super) async fn identify(&self, head: &Parts) -> Result<User, Denied> {
        let secret = bearer(&head.headers)?;
        self.gate.count_request(&self.recognise(caller_of(head), secret).await?)?;
        if let Some((date_us, doubt_us)) = self.resident.as_ref().map(|it| it.gate().date_and_doubt_us()) {
            self.gate.set_date(date_us, doubt_us);
        }
        self.gate.identify(secret)
    }

    /// The id of a layout that a user has a role on. Both may be too new for the mirror, so a refusal is checked first.
    pub(super) async fn admit(&self, user: &User, name: &str) -> Result<String, Denied> {
        let judge = || {
            let view = self.view();
            let has_role = |id: &str| self.gate.role_on(user, &view.terms.layouts[id].scope).is_some();
            let found = view.directory.find(name).filter(|(id, _)| has_role(id));
            let (id, layout) = found.ok_or_else(|| Denied::Layout(name.into()))?;
            let unplaced = || Denied::Unavailable(format!("the layout {name} is still being created"));
            layout.placement().map(|_| id.to_owned()).ok_or_else(unplaced)
        };
        if let Ok(id) = judge() {
            return Ok(id);
        }
        self.gate.count_request(user)?;
        match (self.confirm().await, judge()) {
            (false, Err(Denied::Layout(_))) => Err(Denied::Unavailable(format!(
                "{} knows of no layout {name:.80} that you have a role on, and cannot reach the directory",
                self.name()
            ))),
            (_, outcome) => outcome,
        }
    }
}
