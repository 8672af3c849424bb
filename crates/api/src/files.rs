//! Routes that import and export files.
//!
//! A file in transit waits in a temporary file, so a slow caller holds neither memory nor anyone's turn. One file at
//! a time is converted, and only its edit stays in memory while that waits to be saved and judged.

use std::io::{self, BufRead, BufReader, Seek};
use std::str::FromStr;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use loft_access::Role;
use loft_exchange::{
    Bill, Caveat, Choices, ExportOptions, Exported, Format, ImportOptions, Incoming, Report, Shortfall, Stock,
};
use loft_formats::{FormatError, ObjectWriter, edit_json, event};
use loft_layout::{Layout, Rejection, Size};
use loft_query::{Matcher, Query};
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;
use tokio_util::io::ReaderStream;

use crate::attempts::{IMPORT_WAITS, Intent, Once, Outcome, repeated};
use crate::call::{Answer, Call};
use crate::live::Basis;
use crate::live::Rest;
use crate::problem::Json;
use crate::reads::{catch_up_for_work, catch_up_settled, in_time_for_sites, in_time_on};
use crate::{Draft, Live, Problem};

/// The export of a ship with as many shapes as a layout can have takes 3.2 GiB.
const MAX_UPLOAD_BYTES: usize = 6 << 30;
const MOST_PARTS_RETURNED: u64 = 50_000;
/// The edit of a file that is larger than this is never returned.
const MOST_BYTES_RETURNED: u64 = 8 << 20;
const MOST_CHANGES_LISTED: usize = 10_000;
/// The most shapes in a small part.
const SMALL_PART_SHAPES: usize = 5_000;
/// Of all the edits that wait.
const WAITING_BYTES: usize = 128 << 20;

const WRITING: &str = "the file to be written and checked";

static IMPORT_TURN: Semaphore = Semaphore::const_new(1);
static WAITING_ROOM: Semaphore = Semaphore::const_new(WAITING_BYTES);

/// Takes a parameter whose type says what is wrong with a bad one.
fn take<T: FromStr<Err = String>>(call: &mut Call, name: &str) -> Result<Option<T>, Problem> {
    let parsed = call.take_text(name)?.map(|text| text.parse());
    parsed.transpose().map_err(|cause| Problem::malformed(format!("{name}: {cause}")))
}

/// Takes `title`, `paper`, `scale` and `own_font`.
pub fn take_export_options(call: &mut Call, layout: String) -> Result<ExportOptions, Problem> {
    Ok(ExportOptions {
        title: call.take_text("title")?.unwrap_or(layout),
        paper: take(call, "paper")?.unwrap_or_default(),
        scale: take(call, "scale")?,
        has_own_font_only: call.take_flag("own_font")?,
        ..ExportOptions::default()
    })
}

fn no_room(error: io::Error) -> Problem {
    let message = format!("the server cannot use a temporary file: {error}");
    tracing::warn!("{message}");
    Problem::unavailable(message)
}

/// An export that is ready to be sent.
pub struct Download {
    file: std::fs::File,
    extension: &'static str,
    media_type: &'static str,
    size_bytes: u64,
    exported: Exported,
    absence: Option<Caveat>,
}

impl Download {
    /// Takes seconds for a large layout, so call it where blocking is allowed.
    pub fn of(
        layout: &Layout,
        format: Format,
        query: Option<&Query>,
        options: &ExportOptions,
    ) -> Result<Self, Problem> {
        Self::written(format.extension(), format.media_type(), options.absence.clone(), |file| {
            loft_exchange::export_with(layout, format, query, options, file)
        })
    }

    /// The same for a bill.
    pub fn of_bill(bill: &Bill, stock: &Stock, since: Option<&Stock>) -> Result<Self, Problem> {
        let (extension, media_type) =
            if bill.is_json { ("json", "application/json") } else { ("csv", Format::Csv.media_type()) };
        Self::written(extension, media_type, stock.absence.clone(), |file| bill.write(stock, since, file))
    }

    fn written(
        extension: &'static str,
        media_type: &'static str,
        absence: Option<Caveat>,
        write: impl FnOnce(&std::fs::File) -> io::Result<Exported>,
    ) -> Result<Self, Problem> {
        let write = || {
            let mut file = tempfile::tempfile()?;
            let exported = write(&file)?;
            let size_bytes = file.stream_position()?;
            file.rewind().map(|()| Download { file, extension, media_type, size_bytes, exported, absence })
        };
        write().map_err(|error| match error.kind() {
            io::ErrorKind::InvalidInput => Problem::malformed(error.to_string()),
            _ => no_room(error),
        })
    }

    /// Itself, if the other would be the same answer.
    fn if_equal_to(mut self, other: Self) -> io::Result<Option<Self>> {
        let mut files = [&self, &other].map(|it| BufReader::with_capacity(1 << 16, &it.file));
        let mut is_same = (self.size_bytes, &self.exported) == (other.size_bytes, &other.exported);
        while is_same
            && let [ours, theirs] = &mut files
            && !ours.fill_buf()?.is_empty()
        {
            let length = theirs.fill_buf()?.len().min(ours.buffer().len());
            is_same = length > 0 && ours.buffer()[..length] == theirs.buffer()[..length];
            files.iter_mut().for_each(|it| it.consume(length));
        }
        self.file.rewind().map(|()| is_same.then_some(self))
    }

    /// The answer, as a file whose name starts with `stem`.
    pub fn send(self, stem: &str) -> Response {
        let headers = [
            (CONTENT_TYPE, self.media_type.to_owned()),
            (CONTENT_LENGTH, self.size_bytes.to_string()),
            (CONTENT_DISPOSITION, format!("attachment; filename={stem}.{}", self.extension)),
            (HeaderName::from_static("loft-shapes"), self.exported.shapes.to_string()),
            (HeaderName::from_static("loft-left-out"), self.exported.left_out.len().to_string()),
        ];
        let shortfall = self.exported.shortfall.map(|it| [(Shortfall::HEADER, it.to_string())]);
        let note = self.exported.note.map(|it| [(Exported::NOTE_HEADER, it.replace(char::is_control, " "))]);
        (headers, shortfall, note, header_of(self.absence), body_of(self.file)).into_response()
    }
}

fn header_of(absence: Option<Caveat>) -> Option<[(&'static str, String); 1]> {
    absence.map(|it| [(Caveat::HEADER, it.to_string())])
}

fn body_of(file: std::fs::File) -> Body {
    Body::from_stream(ReaderStream::with_capacity(tokio::fs::File::from_std(file), 256 << 10))
}

pub async fn export(State(live): State<Live>, mut call: Call) -> Result<Response, Problem> {
    let (format, query) = (take(&mut call, "format")?.unwrap_or(Format::Jsonl), call.take_part()?);
    let options = take_export_options(&mut call, live.host.name())?;
    // At a scale of its own, any part may take thousands of sheets.
    let part = query.clone().filter(|_| options.scale.is_none());
    let write = move |layout: &Layout, absence| {
        let mut file = Download::of(layout, format, query.as_ref(), &ExportOptions { absence, ..options })?;
        file.exported.note = query.and_then(|it| it.doubt(layout));
        Ok(file)
    };
    let file = match part {
        Some(part) => paper_of_a_part(&live, &mut call, part, write).await?,
        None => layout_for_export(&live, &mut call, |layout, absence| write(layout, absence)).await??,
    };
    Ok(file.send("layout"))
}

/// As [`layout_for_export`], for a part's file. A small one costs less to write twice than the layout does to check.
///
/// That check holds the settled layout against the live one. If both give the same file, no damage to either is in it.
pub async fn paper_of_a_part(
    live: &Live,
    call: &mut Call,
    part: Query,
    write: impl FnOnce(&Layout, Option<Caveat>) -> Result<Download, Problem> + Clone + Send + Sync + 'static,
) -> Result<Download, Problem> {
    let basis = catch_up_settled(live, call, true).await?;
    call.allow_for_layout(live).await?;
    let from = |is_settled| {
        let write = write.clone();
        live.with_copy_of(is_settled, move |layout| write(layout, None))
    };
    let is_small = move |layout: &Layout| {
        part.is_quick() && Matcher::new(&part, layout).slots().nth(SMALL_PART_SHAPES).is_none()
    };
    let writing = async {
        if basis == Basis::Settled
            && live.read(is_small).await?
            && let Ok(settled) = from(true).await?
            && let Ok(other) = from(false).await?
            && let Ok(Ok(Some(file))) = tokio::task::spawn_blocking(|| settled.if_equal_to(other)).await
        {
            return Ok(file);
        }
        let write = write.clone();
        with_export(live, &basis, |layout, absence| write(layout, absence)).await?
    };
    in_time_on(live, call, WRITING, writing).await
}

/// Works on a copy of the settled layout that has all that any site has saved and is checked, unless the call says not to wait.
/// If it does without some sites, `write` is given the words for that.
pub async fn layout_for_export<T: Send + 'static>(
    live: &Live,
    call: &mut Call,
    write: impl FnOnce(&mut Layout, Option<Caveat>) -> T + Clone + Send + 'static,
) -> Result<T, Problem> {
    let basis = catch_up_settled(live, call, true).await?;
    call.allow_for_layout(live).await?;
    in_time_on(live, call, WRITING, with_export(live, &basis, write)).await
}

async fn with_export<T: Send + 'static>(
    live: &Live,
    basis: &Basis,
    write: impl FnOnce(&mut Layout, Option<Caveat>) -> T + Clone + Send + 'static,
) -> Result<T, Problem> {
    // The check replays all that is unsettled, which in a partition has no bound.
    match basis {
        Basis::Settled => live.with_sound_copy(|layout| write(layout, None)).await,
        _ => live.with_copy_on(basis, |layout, absence| write(layout, absence.caveat())).await,
    }
}

/// What `loft export` writes its file from. Only the sync has a time limit, since a layout may have any size.
pub async fn snapshot(State(live): State<Live>, mut call: Call) -> Result<Response, Problem> {
    call.take_without().and_then(|()| call.finish_query())?;
    let (awaited, basis) = match call.without.clone() {
        sites if sites.is_empty() => ("every site to answer and for settlement", Basis::Settled),
        sites => ("the other sites to answer", Basis::Without(sites)),
    };
    let syncing = async {
        match &basis {
            Basis::Without(sites) => live.host.sync_without(sites).await.map(drop),
            _ => live.await_record(true).await,
        }
    };
    in_time_for_sites(&live, &call, awaited, syncing).await?;
    let write = |layout: &mut Layout, absence| {
        let (mut file, snapshot) = (tempfile::tempfile()?, layout.snapshot());
        io::Write::write_all(&mut file, &snapshot)?;
        file.rewind().map(|()| (file, snapshot.len(), absence))
    };
    let (file, size_bytes, absence) = with_export(&live, &basis, write).await?.map_err(no_room)?;
    let headers =
        [(CONTENT_TYPE, "application/octet-stream".into()), (CONTENT_LENGTH, size_bytes.to_string())];
    Ok((headers, header_of(absence), body_of(file)).into_response())
}

pub async fn import(State(live): State<Live>, mut call: Call, headers: HeaderMap, body: Body) -> Answer {
    call.user.require(Role::Editor)?;
    let name = call.take_text("name")?.unwrap_or_default();
    let spec = call.take_text("spec")?;
    let (scale, at) = (take(&mut call, "scale")?.unwrap_or_default(), take(&mut call, "at")?);
    let (again, overwrite) = (call.take_flag("again")?, call.take_flag("overwrite")?);
    let encoding = take(&mut call, "encoding")?.unwrap_or_default();
    let declare_open = call.take_flag("declare_open")?;
    let limit = if call.take_flag("for_browser")? { Size::MOST_IN_A_TAB } else { Size::MOST };
    let options = ImportOptions { scale, at, again, encoding, overwrite };
    let [taken, left] = ["take", "leave"].map(|name| take(&mut call, name).map(Option::unwrap_or_default));
    let choices = Choices { take: taken?, leave: left? };
    let (is_preview, expected) = (call.take_flag("preview")?, call.take_text("expect")?);
    let is_partial = call.take_flag("partial")?;
    let key = call.take("key", "text that is not empty", |it| (!it.is_empty()).then(|| it.to_owned()))?;
    let most_returned = call.take_number("return_up_to", 0..=MOST_PARTS_RETURNED)?.unwrap_or(0);
    let live = catch_up_for_work(&live, &mut call).await?;
    let mut request = blake3::Hasher::new();
    // Whoever has a new fingerprint has looked at the layout again, so that is a new request too.
    let mark = key.as_ref().or(expected.as_ref());
    request.update(format!("{:?}", (call.user.author, &name, mark, options, &choices)).as_bytes());
    if declare_open {
        request.update(b"declare_open");
    }
    spec.iter().for_each(|name| _ = request.update(name.as_bytes()));
    let (file, size_bytes) = receive(&mut call, &headers, body, &mut request).await?;

    let fingerprint = expected.as_deref().and_then(|it| it.split('-').next());
    // Without the preview, nothing says which values have changed since.
    let shown = fingerprint.filter(|_| is_partial).and_then(|it| live.previews().get(it));
    let fingerprint = fingerprint.filter(|_| shown.is_none());
    let most_returned = if size_bytes <= MOST_BYTES_RETURNED { most_returned } else { 0 };
    let drafting = async {
        let turn = IMPORT_TURN.acquire().await;
        let read = move || match spec {
            Some(spec) => (Incoming::read_spec(&spec, file, encoding), turn),
            None => (Incoming::read(name.as_ref(), size_bytes, file, options), turn),
        };
        let failed = |_| Problem::unavailable("the file could not be read");
        let (incoming, turn) = tokio::task::spawn_blocking(read).await.map_err(failed)?;
        let is_list = incoming.as_ref().is_ok_and(Incoming::is_list);
        let (fitted, seen) = live
            .draft_import(
                call.user.author,
                incoming?.choosing(choices).within(shown).declaring_open(declare_open).limited_to(limit),
                most_returned,
            )
            .await?;
        let draft = fitted.import.as_ref().ok().and_then(|(_, draft)| draft.as_ref());
        let waiting_bytes = draft.map_or(0, |(draft, rest)| match rest {
            Rest::Nothing(_) => draft.edit.len().min(WAITING_BYTES),
            // That leaves room for small imports, and none for another as large.
            Rest::Delivery(delivery) => delivery.size_bytes().min(WAITING_BYTES * 3 / 4),
        });
        let room = WAITING_ROOM.acquire_many(waiting_bytes as u32).await.expect("it is never closed");
        Ok((fitted, seen, is_list, turn, room))
    };
    let (fitted, seen, is_list, turn, room) =
        call.in_time("the file to be converted. Nothing has changed", drafting).await?;
    // Each import has a new writer, so a fingerprint does not recur when the values do.
    let round = is_preview.then_some(seen.len());
    let mut delivery = None;
    let first_try = fitted.import.and_then(|(mut report, made)| {
        let outdated = |error: FormatError| Problem::new(StatusCode::CONFLICT, "changed", error.to_string());
        report.expect(fingerprint).map_err(outdated)?;
        if is_preview {
            live.previews().add(&report);
        }
        let (draft, rest) = made.unzip();
        let first_try = FirstTry::of(&mut report, draft.zip(rest.as_ref()), round, most_returned);
        if let Some(Rest::Delivery(rest)) = rest {
            delivery = Some(rest);
        }
        Ok(first_try)
    });
    drop(turn);

    let import = Once { request: request.finalize(), seen, waits: IMPORT_WAITS };
    let intent = match &first_try {
        Ok(FirstTry::Saves(_, draft)) => Some(Intent::Save(draft)),
        _ if is_preview => None,
        Ok(FirstTry::Matches(_)) if is_list || most_returned == 0 => Some(Intent::Keep),
        // The editor takes its edits back, and must be able to at a site that has no arbiter. Any file but a list is
        // as large at every try until one arrives, and that is recorded first.
        _ if most_returned > 0 && (key.is_none() || !is_list) && !import.is_known(&live) => None,
        _ => Some(Intent::Leave),
    };
    let outcome = match intent {
        Some(intent) => import.run(&live, &call, intent, (delivery, Some(room))).await?,
        None => Outcome::Unsent,
    };
    let rejected = call.in_time("verdicts. The import is saved", rejected(&live, &outcome)).await?;
    let judged = |answer: ObjectWriter| answer.optional("rejected", rejected.as_ref());
    match (outcome, first_try) {
        (Outcome::Saved(_) | Outcome::Delivered(_), Ok(FirstTry::Saves(answer, _)))
        | (_, Ok(FirstTry::Matches(answer)))
        | (Outcome::Unsent, Ok(FirstTry::Answers(answer))) => Ok(Json(judged(answer))),
        (Outcome::Unsent, Err(problem)) => Err(problem),
        _ if fitted.is_met => {
            Ok(Json(judged(event::plain("imported", None).field("report", &Report::default()))))
        }
        _ => Err(repeated().with(judged)),
    }
}

/// Why constraints of an import were rejected, whichever try saved it. `None` if none did.
async fn rejected(live: &Live, outcome: &Outcome) -> Result<Option<Vec<String>>, Problem> {
    Ok(Some(match outcome {
        Outcome::Delivered(writer) => live.rejections_of(*writer, 0).await?,
        Outcome::Saved(draft) => {
            let verdicts = live.verdicts(draft).await?;
            verdicts.iter().filter_map(|it| it.rejection.as_ref().map(Rejection::message)).collect()
        }
        Outcome::Repeated(Some(edit)) => live.rejections_of(edit.writer, edit.definitions).await?,
        Outcome::Repeated(None) | Outcome::Unsent => return Ok(None),
    }))
}

/// What a request to import does and answers, unless it is a repeat.
enum FirstTry {
    Saves(ObjectWriter, Draft),
    /// The layout matches the file.
    Matches(ObjectWriter),
    /// With a preview, or with the edit for the caller to make.
    Answers(ObjectWriter),
}

impl FirstTry {
    /// A preview has a `round`, which goes into its fingerprint.
    fn of(
        report: &mut Report,
        made: Option<(Draft, &Rest)>,
        round: Option<usize>,
        most_returned: u64,
    ) -> Self {
        let fingerprint = round.map(|round| format!("{}-{round}", report.fingerprint()));
        report.changes.truncate(MOST_CHANGES_LISTED);
        report.clashes.truncate(MOST_CHANGES_LISTED);
        report.offers.truncate(MOST_CHANGES_LISTED);
        report.free_ends.truncate(MOST_CHANGES_LISTED);
        let answer = |kind| event::plain(kind, None).field("report", &*report);
        if let Some(fingerprint) = fingerprint {
            return Self::Answers(answer("previewed").field("fingerprint", &fingerprint));
        }
        let Some((draft, rest)) = made else { return Self::Matches(answer("imported")) };
        if let Rest::Nothing(request) = rest
            && report.parts() as u64 <= most_returned
            && draft.edit.len() as u64 <= MOST_BYTES_RETURNED
        {
            return Self::Answers(answer("planned").raw("batch", &edit_json(request)));
        }
        Self::Saves(answer("imported"), draft)
    }
}

async fn receive(
    call: &mut Call,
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
    while let Some(chunk) = call.in_time("the request's body", async { Ok(chunks.next().await) }).await? {
        let chunk = chunk.map_err(|_| Problem::malformed("the file was cut short"))?;
        size_bytes += chunk.len();
        if size_bytes > MAX_UPLOAD_BYTES {
            return Err(too_large());
        }
        call.allow_for(chunk.len() as u64);
        hasher.update(&chunk);
        file.write_all(&chunk).await.map_err(no_room)?;
    }
    file.flush().await.map_err(no_room)?;
    let mut file = file.into_std().await;
    file.rewind().map_err(no_room)?;
    Ok((file, size_bytes as u64))
}
