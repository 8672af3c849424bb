//! Routes that read. Each answer comes from one state of the layout.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use loft_exchange::Absence;
use loft_formats::{ObjectWriter, check_json, constraint_json, event, shape_json};
use loft_layout::{CheckView, ConstraintView, Id, Layout, Reason, ShapeView};
use loft_piping::{CheckPiping, LayoutPiping};
use loft_query::Query;

use crate::branches::on_branch;
use crate::call::{Answer, Call};
use crate::draft::EditId;
use crate::live::Basis;
use crate::problem::Json;
use crate::{Live, Problem};

pub(crate) const DEFAULT_PAGE_ITEMS: u64 = 1_000;
pub(crate) const MAX_PAGE_ITEMS: u64 = 10_000;
/// A page ends with the item that takes it past this size.
pub(crate) const PAGE_BYTES: usize = 4 << 20;
const MAX_PROBLEMS: u64 = 1_000_000;

pub(crate) type Named = Result<Path<(String, String)>, PathRejection>;

/// Waits for what `after`, `sync` and `without` ask for. It takes the last of the query.
pub async fn catch_up(live: &Live, call: &mut Call) -> Result<(), Problem> {
    call.take_without()?;
    match call.without.clone() {
        sites if sites.is_empty() => catch_up_by(live, call, false, live.sync()).await.map(drop),
        sites => {
            let mut absence = Absence::default();
            let syncing = async { live.host.sync_without(&sites).await.map(|it| absence = it) };
            catch_up_by(live, call, true, syncing).await.map(|_| call.absence = absence)
        }
    }
}

/// The same, for a route that works from the live layout's values. The clones and drafts of the result have those of the priority order.
pub async fn catch_up_for_work(live: &Live, call: &mut Call) -> Result<Live, Problem> {
    call.take_without()?;
    let (sites, mut goal) = (call.without.clone(), None);
    if sites.is_empty() {
        return catch_up(live, call).await.map(|()| live.clone());
    }
    let syncing = async { live.host.goal_without(&sites).await.map(|it| goal = Some(it)) };
    catch_up_by(live, call, true, syncing).await?;
    let ((_, corrections), absence) = goal.expect("it has synced");
    call.absence = absence;
    Ok(live.foreseeing(corrections))
}

/// The same as [`catch_up`], for a route that reads the settled layout if it has synced, and says which it must. So a follower of the feed reads
/// nothing that settlement takes back. The route `syncs` unless it is told not to.
pub(crate) async fn catch_up_settled(live: &Live, call: &mut Call, syncs: bool) -> Result<Basis, Problem> {
    call.take_without()?;
    if !call.without.is_empty() {
        // Its state takes its own sync.
        catch_up_by(live, call, true, async { Ok(()) }).await?;
        return Ok(Basis::Without(call.without.clone()));
    }
    let is_settled = catch_up_by(live, call, syncs, live.await_record(true)).await?;
    Ok(if is_settled { Basis::Settled } else { Basis::Live })
}

/// As [`Call::in_time`], for work that takes a sync. It names the sites that have held that up, and else what was `awaited`.
pub(crate) async fn in_time_for_sites<T>(
    live: &Live,
    call: &Call,
    awaited: &str,
    work: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    let late = match call.in_time(awaited, work).await {
        Err(problem) if problem.is_late() => problem,
        outcome => return outcome,
    };
    let absent = live.host.absent_sites().await;
    let awaited_sites = Vec::from_iter(absent.iter().filter(|site| !call.without.contains(site)).cloned());
    if awaited_sites.is_empty() {
        return Err(late);
    }
    let advice = awaited.find(". `").map_or("", |at| &awaited[at..]);
    let message = format!(
        "timed out waiting for site {}, which is out of reach{advice}",
        awaited_sites.join(" and site ")
    );
    Err(Problem::late(message).with(|event| event.field("absent", &absent)))
}

/// Says whether it has waited for `syncing`.
pub(crate) async fn catch_up_by(
    live: &Live,
    call: &mut Call,
    syncs: bool,
    syncing: impl Future<Output = Result<(), Problem>>,
) -> Result<bool, Problem> {
    call.after = call.take("after", "the `edit` of a `saved` answer", EditId::read)?;
    let sync = call.take_choice("sync")?.unwrap_or(syncs);
    call.finish_query()?;
    if !sync && !call.without.is_empty() {
        return Err(Problem::malformed("`without` is a kind of sync, and cannot go with `sync=false`"));
    }
    if let Some(EditId { writer, seq }) = call.after {
        let arrival = live.wait_until(move |layout| layout.last_seq(writer) >= seq);
        call.in_time("the edit in `after` to reach this server", arrival).await?;
    }
    if sync {
        let awaited = "every site to answer and for settlement. `sync=false` goes by what this server has";
        in_time_for_sites(live, call, awaited, syncing).await?;
    }
    Ok(sync)
}

/// The same as [`catch_up`], for a route that reads the record. Says whether it has synced.
pub async fn settle(live: &Live, call: &mut Call) -> Result<bool, Problem> {
    let (sync, awaited) = take_settling(call)?;
    call.in_time(awaited, live.await_record(sync)).await.map(|()| sync)
}

/// Whether such a route must sync, and what it then waits for.
pub(crate) fn take_settling(call: &mut Call) -> Result<(bool, &'static str), Problem> {
    // What an edit has come to is known only once it is settled, which takes every site.
    let after = call.take("after", "the `edit` of a `saved` answer", EditId::read)?;
    let sync = call.take_flag("sync")? || after.is_some();
    call.finish_query()?;
    let awaited = match sync {
        true => "every site to answer and for settlement. `sync=false` goes by what this server has",
        false => "this server's settlement, which is behind",
    };
    Ok((sync, awaited))
}

pub(crate) async fn answer(
    live: Live,
    mut call: Call,
    read: impl FnOnce(&Layout) -> Result<ObjectWriter, Problem> + Send + 'static,
) -> Answer {
    let branch = call.take_text("branch")?;
    let basis = catch_up_settled(&live, &mut call, false).await?;
    let reading = async {
        match (branch, &basis) {
            (None, Basis::Settled) => live.read_settled(read).await,
            (None, Basis::Live) => live.read(read).await,
            (branch, _) => {
                let read = move |layout: &mut _, absence: &Absence| {
                    Ok(absence.add_to(on_branch(layout, branch, read)??))
                };
                live.with_copy_on(&basis, read).await
            }
        }
    };
    in_time_on(&live, &call, "the layout, which is busy", reading).await?.map(Json)
}

/// As [`Call::in_time`], for work on what a read goes by.
pub(crate) async fn in_time_on<T>(
    live: &Live,
    call: &Call,
    awaited: &str,
    work: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    match call.without.is_empty() {
        true => call.in_time(awaited, work).await,
        false => in_time_for_sites(live, call, "the other sites' edits to be put in order", work).await,
    }
}

/// The same for a read with a query. A slow one works on a clone, so that it holds nobody up.
async fn answer_query(
    live: Live,
    mut call: Call,
    query: Query,
    read: impl FnOnce(&Layout, &Query) -> ObjectWriter + Send + 'static,
) -> Answer {
    if query.is_quick() {
        return answer(live, call, move |layout| Ok(read(layout, &query))).await;
    }
    let branch = call.take_text("branch")?;
    let basis = catch_up_settled(&live, &mut call, false).await?;
    let reading = live.with_copy_on(&basis, move |layout, absence| {
        on_branch(layout, branch, |it| absence.add_to(read(it, &query)))
    });
    in_time_on(&live, &call, "the query to be answered", reading).await?.map(Json)
}

pub(crate) fn unknown(what: &str, name: &str) -> Problem {
    Problem::new(StatusCode::NOT_FOUND, Reason::Unknown.as_str(), format!("there is no {what} {name:.80}"))
}

pub(crate) fn name_in(path: Named) -> Result<String, Problem> {
    path.map(|Path((_, name))| name).map_err(|rejection| Problem::malformed(rejection.body_text()))
}

fn describe(constraint: &ConstraintView) -> ObjectWriter {
    constraint_json(constraint).field("pending", &constraint.is_pending()).field("holds", &constraint.holds())
}

fn describe_check(check: &CheckView) -> ObjectWriter {
    check_json(check).field("holds", &check.problem().is_none())
}

pub async fn values(State(live): State<Live>, mut call: Call) -> Answer {
    let attributes = call.take_all("attr");
    if attributes.is_empty() {
        return Err(Problem::malformed("name the attributes to read, as in ?attr=V1.x&attr=V1.y"));
    }
    if let Some(refusal) = attributes.iter().find_map(|name| loft_layout::split_attribute(name).err()) {
        return Err(Problem::malformed(refusal.message));
    }
    answer(live, call, move |layout| Ok(event::values(layout, &attributes, None))).await
}

pub async fn digest(State(live): State<Live>, mut call: Call) -> Answer {
    let basis = catch_up_settled(&live, &mut call, false).await?;
    call.allow_for_layout(&live).await?;
    let reading =
        live.with_copy_on(&basis, |layout, absence| absence.add_to(event::digest(&layout.digest(), None)));
    in_time_on(&live, &call, "the layout, which is busy", reading).await.map(Json)
}

pub async fn shape(State(live): State<Live>, call: Call, path: Named) -> Answer {
    let name = name_in(path)?;
    answer(live, call, move |layout| {
        let shape = layout.shape(&name).ok_or_else(|| unknown("shape", &name))?;
        // Whoever mirrors the layout must not find one shape under two ids.
        if shape.name() != name {
            let message = format!("the shape {name:.80} now has the id {}", shape.name());
            return Err(Problem::new(StatusCode::NOT_FOUND, Reason::Unknown.as_str(), message));
        }
        Ok(shape_json(&shape))
    })
    .await
}

pub async fn constraint(State(live): State<Live>, call: Call, path: Named) -> Answer {
    let name = name_in(path)?;
    answer(live, call, move |layout| {
        Ok(describe(&layout.constraint(&name).ok_or_else(|| unknown("constraint", &name))?))
    })
    .await
}

pub async fn shapes(State(live): State<Live>, mut call: Call) -> Answer {
    let (page, kind) = (Page::asked_in(&mut call)?, call.take_text("kind")?);
    let list = move |shapes: &mut dyn Iterator<Item = ShapeView>| {
        let shapes = shapes.filter(|shape| kind.as_ref().is_none_or(|kind| shape.kind() == kind));
        page.of("shapes", shapes.map(|shape| (shape.id(), shape)), shape_json)
    };
    match call.take_where()? {
        Some(query) => answer_query(live, call, query, move |layout, it| list(&mut it.shapes(layout))).await,
        None => answer(live, call, move |layout| Ok(list(&mut layout.shapes()))).await,
    }
}

pub async fn find(State(live): State<Live>, mut call: Call) -> Answer {
    let query =
        call.take_where()?.ok_or_else(|| Problem::malformed("give a query, as in ?where=bore>=100"))?;
    answer_query(live, call, query, |layout, query| event::found(layout, query, None)).await
}

pub async fn constraints(State(live): State<Live>, mut call: Call) -> Answer {
    let (page, shape) = (Page::asked_in(&mut call)?, call.take_text("shape")?);
    answer(live, call, move |layout| {
        let constraints: Box<dyn Iterator<Item = ConstraintView>> = match &shape {
            Some(name) => Box::new(layout.shape(name).ok_or_else(|| unknown("shape", name))?.constraints()),
            None => Box::new(layout.constraints()),
        };
        Ok(page.of("constraints", constraints.map(|constraint| (constraint.id(), constraint)), describe))
    })
    .await
}

pub async fn check(State(live): State<Live>, call: Call, path: Named) -> Answer {
    let name = name_in(path)?;
    answer(live, call, move |layout| {
        Ok(describe_check(&layout.check(&name).ok_or_else(|| unknown("check", &name))?))
    })
    .await
}

pub async fn checks(State(live): State<Live>, mut call: Call) -> Answer {
    let (page, shape) = (Page::asked_in(&mut call)?, call.take_text("shape")?);
    answer(live, call, move |layout| {
        let checks: Box<dyn Iterator<Item = CheckView>> = match &shape {
            Some(name) => Box::new(layout.shape(name).ok_or_else(|| unknown("shape", name))?.checks()),
            None => Box::new(layout.checks()),
        };
        Ok(page.of("checks", checks.map(|check| (check.id(), check)), describe_check))
    })
    .await
}

pub async fn problems(State(live): State<Live>, mut call: Call) -> Result<Response, Problem> {
    let listing = ProblemListing::asked_in(&mut call)?;
    let basis = catch_up_settled(&live, &mut call, false).await?;
    call.allow_for_layout(&live).await?;
    let reading = live.with_copy_on(&basis, move |layout, absence| {
        let problems = listing.query.as_ref().map_or_else(|| layout.problems(), |it| it.problems(layout));
        listing.of(layout, problems, absence)
    });
    in_time_on(&live, &call, "the layout, which is busy", reading).await
}

/// Which of a layout's problems to answer with.
#[derive(Clone, Debug)]
pub struct ProblemListing {
    limit: usize,
    query: Option<Query>,
}

impl ProblemListing {
    /// Takes `limit` and `where`.
    pub fn asked_in(call: &mut Call) -> Result<Self, Problem> {
        let limit = call.take_number("limit", 0..=MAX_PROBLEMS)?.unwrap_or(DEFAULT_PAGE_ITEMS) as usize;
        Ok(Self { limit, query: call.take_where()? })
    }

    /// The answer.
    pub fn of(self, layout: &Layout, problems: Vec<loft_piping::Problem>, absence: &Absence) -> Response {
        Json(absence.add_to(event::problems_of(layout, problems, self.query.as_ref(), self.limit, None)))
            .into_response()
    }
}

/// The `next` of a page that ends before an identity.
pub(crate) fn place_text(id: Id) -> String {
    format!("{:x}-{:x}-{:x}", id.time(), id.writer_number(), id.part())
}

pub(crate) fn read_place(text: &str) -> Option<Id> {
    let mut numbers = text.splitn(3, '-').map(|number| u64::from_str_radix(number, 16).ok());
    let mut next = |max| numbers.next().flatten().filter(|&number| number <= max);
    Some(Id::new(next(Id::MAX_TIME)?, next(Id::MAX_WRITER)?, next(Id::MAX_PART.into())? as u32))
}

/// Part of a list that is in order of identity. Edits between pages cannot make an item be missed or repeated.
struct Page {
    from: Id,
    items: usize,
}

impl Page {
    fn asked_in(call: &mut Call) -> Result<Self, Problem> {
        Ok(Self {
            from: call.take("from", "the `next` of an earlier page", read_place)?.unwrap_or_default(),
            items: call.take_number("limit", 1..=MAX_PAGE_ITEMS)?.unwrap_or(DEFAULT_PAGE_ITEMS) as usize,
        })
    }

    fn of<T>(
        &self,
        name: &str,
        items: impl Iterator<Item = (Id, T)>,
        write: impl Fn(&T) -> ObjectWriter,
    ) -> ObjectWriter {
        let (mut page, mut size_bytes, mut next) = (Vec::new(), 0, None);
        for (id, item) in items.skip_while(|(id, _)| *id < self.from) {
            if page.len() == self.items || size_bytes > PAGE_BYTES {
                next = Some(place_text(id));
                break;
            }
            let item = write(&item).finish();
            size_bytes += item.len();
            page.push(item);
        }
        ObjectWriter::default().raw(name, &format!("[{}]", page.join(","))).field("next", &next)
    }
}
