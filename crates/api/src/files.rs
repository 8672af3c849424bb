//! Routes that import and export files.
//!
//! A file in transit waits in a temporary file, so a slow caller holds neither memory nor anyone's turn. One import at
//! a time is in memory.

use std::io::{self, Seek};
use std::str::FromStr;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use loft_access::Role;
use loft_exchange::{Area, Exported, Format, ImportOptions, Incoming};
use loft_formats::{FormatError, edit_json, event};
use loft_layout::Layout;
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;
use tokio_util::io::ReaderStream;

use crate::attempts::{Import, Repeats, SAVING};
use crate::call::{Answer, Call};
use crate::problem::Json;
use crate::reads::{catch_up, catch_up_by_default};
use crate::{Live, Problem};

const MAX_UPLOAD_BYTES: usize = 128 << 20;
const MOST_PARTS_RETURNED: u64 = 50_000;
/// The edit of a file that is larger than this is never returned.
const MOST_BYTES_RETURNED: u64 = 8 << 20;
const MOST_CHANGES_LISTED: usize = 10_000;

static IMPORT_TURN: Semaphore = Semaphore::const_new(1);

/// Takes a parameter whose type says what is wrong with a bad one.
fn take<T: FromStr<Err = String>>(call: &mut Call, name: &str) -> Result<Option<T>, Problem> {
    let parsed = call.take_text(name)?.map(|text| text.parse());
    parsed.transpose().map_err(|cause| Problem::malformed(format!("{name}: {cause}")))
}

fn no_room(error: io::Error) -> Problem {
    Problem::unavailable(format!("the server cannot use a temporary file: {error}"))
}

/// An export that is ready to be sent.
pub struct Download {
    file: std::fs::File,
    format: Format,
    size_bytes: u64,
    exported: Exported,
}

impl Download {
    /// Takes seconds for a large layout, so call it where blocking is allowed.
    pub fn of(layout: &Layout, format: Format, region: Option<Area>) -> Result<Self, Problem> {
        let write = || {
            let mut file = tempfile::tempfile()?;
            let exported = loft_exchange::export(layout, format, region, &file)?;
            let size_bytes = file.stream_position()?;
            file.rewind().map(|()| Download { file, format, size_bytes, exported })
        };
        write().map_err(no_room)
    }

    /// The answer, as a file whose name starts with `stem`.
    pub fn send(self, stem: &str) -> Response {
        let headers = [
            (CONTENT_TYPE, self.format.media_type().to_owned()),
            (CONTENT_LENGTH, self.size_bytes.to_string()),
            (CONTENT_DISPOSITION, format!("attachment; filename={stem}.{}", self.format.name())),
            (HeaderName::from_static("loft-shapes"), self.exported.shapes.to_string()),
            (HeaderName::from_static("loft-left-out"), self.exported.left_out.len().to_string()),
        ];
        let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(self.file), 256 << 10);
        (headers, Body::from_stream(chunks)).into_response()
    }
}

pub async fn export(State(live): State<Live>, mut call: Call) -> Result<Response, Problem> {
    let (format, region) = (take(&mut call, "format")?.unwrap_or(Format::Jsonl), take(&mut call, "region")?);
    catch_up_by_default(&live, &mut call, true).await?;
    let writing = live.with_copy(move |layout| Download::of(layout, format, region));
    Ok(call.in_time("the file to be written", writing).await??.send("layout"))
}

pub async fn import(State(live): State<Live>, mut call: Call, headers: HeaderMap, body: Body) -> Answer {
    call.user.require(Role::Editor)?;
    let name = call.take_text("name")?.unwrap_or_default();
    let (scale, at) = (take(&mut call, "scale")?.unwrap_or_default(), take(&mut call, "at")?);
    let (again, overwrite) = (call.take_flag("again")?, call.take_flag("overwrite")?);
    let encoding = take(&mut call, "encoding")?.unwrap_or_default();
    let options = ImportOptions { scale, at, again, encoding, overwrite };
    let (is_preview, expected) = (call.take_flag("preview")?, call.take_text("expect")?);
    let key = call.take("key", "text that is not empty", |it| (!it.is_empty()).then(|| it.to_owned()))?;
    let most_returned = call.take_number("return_up_to", 0..=MOST_PARTS_RETURNED)?.unwrap_or(0);
    catch_up(&live, &mut call).await?;
    let mut request = blake3::Hasher::new();
    request.update(format!("{:?}", (call.user.author, &name, &key, options)).as_bytes());
    let (file, size_bytes) =
        call.in_time("the request's body", receive(&headers, body, &mut request)).await?;

    let drafting = async {
        let turn = IMPORT_TURN.acquire().await;
        let read = move || (Incoming::read(name.as_ref(), size_bytes, file, options), turn);
        let failed = |_| Problem::unavailable("the file could not be read");
        let (incoming, turn) = tokio::task::spawn_blocking(read).await.map_err(failed)?;
        Ok((live.draft_import(call.user.author, incoming?).await?, turn))
    };
    let ((mut plan, draft, seen), _turn) =
        call.in_time("the file to be converted. Nothing has changed", drafting).await?;
    plan.report.moved = draft.as_ref().map_or(0, |draft| draft.moved);
    let outdated = |error: FormatError| Problem::new(StatusCode::CONFLICT, "changed", error.to_string());
    plan.report.expect(expected.as_deref()).map_err(outdated)?;
    let fingerprint = is_preview.then(|| plan.report.fingerprint());
    plan.report.changes.truncate(MOST_CHANGES_LISTED);
    plan.report.clashes.truncate(MOST_CHANGES_LISTED);
    let answer = |kind| event::plain(kind, None).field("report", &plan.report);
    if let Some(fingerprint) = fingerprint {
        return Ok(Json(answer("previewed").field("fingerprint", &fingerprint)));
    }
    let Some(draft) = draft else { return Ok(Json(answer("imported"))) };
    let parts =
        plan.report.shapes + plan.report.constraints + plan.report.checks + plan.report.updated.unwrap_or(0);
    // An edit in JSON cannot hold the error value.
    if plan.report.errors == 0
        && parts as u64 <= most_returned
        && size_bytes.max(draft.edit.len() as u64) <= MOST_BYTES_RETURNED
    {
        return Ok(Json(answer("planned").raw("batch", &edit_json(&plan.request))));
    }
    let answer = answer("imported");
    let adds = plan.report.shapes + plan.report.constraints + plan.report.checks > 0;
    let repeats = match (key, again) {
        (Some(_), _) => Some(Repeats::Always),
        // Without a key, a part list needs no arbiter.
        _ if !adds => None,
        (None, true) => Some(Repeats::UntilAnswered),
        (None, false) => Some(Repeats::UntilDeleted),
    };
    let (request, shapes) = (request.finalize(), plan.report.shapes);
    let import = repeats.map(|repeats| Import { request, seen, shapes, repeats });
    tokio::task::spawn_blocking(move || drop(plan));
    let draft = match &import {
        Some(import) => import.save(&live, &call, draft).await?,
        None => call.in_time(SAVING, live.save(&draft)).await.map(|()| draft)?,
    };
    let verdicts = call.in_time("verdicts. The import is saved", live.verdicts(&draft)).await?;
    let rejected: Vec<String> =
        verdicts.iter().filter_map(|it| Some(it.rejection.as_ref()?.message())).collect();
    if let Some(import) = import {
        import.close(&live, &call).await;
    }
    Ok(Json(answer.field("rejected", &rejected)))
}

async fn receive(
    headers: &HeaderMap,
    body: Body,
    hasher: &mut blake3::Hasher,
) -> Result<(std::fs::File, u64), Problem> {
    let too_large = || Problem::too_large("the file", MAX_UPLOAD_BYTES);
    let stated = headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
    if stated.is_some_and(|bytes: usize| bytes > MAX_UPLOAD_BYTES) {
        return Err(too_large());
    }
    let mut file = tokio::fs::File::from_std(tempfile::tempfile().map_err(no_room)?);
    let (mut chunks, mut size_bytes) = (body.into_data_stream(), 0);
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|_| Problem::malformed("the file was cut short"))?;
        size_bytes += chunk.len();
        if size_bytes > MAX_UPLOAD_BYTES {
            return Err(too_large());
        }
        hasher.update(&chunk);
        file.write_all(&chunk).await.map_err(no_room)?;
    }
    file.flush().await.map_err(no_room)?;
    let mut file = file.into_std().await;
    file.rewind().map_err(no_room)?;
    Ok((file, size_bytes as u64))
}
