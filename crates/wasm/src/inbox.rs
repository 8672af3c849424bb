//! The inbox for the page: its list, word of what is new, and the rejection that is on show.

use std::collections::{BTreeMap, BTreeSet};

use loft_copy::{LocalCopy, Matter, Report};
use loft_editor::Host;
use loft_layout::{Handle, Piece, Request, Subject, Value, attribute_name, format_mm, parse_identity};
use loft_settlement::lost::Key;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use wasm_bindgen::prelude::*;

use crate::Session;

const LISTED: usize = 50;
/// How soon the list follows the layout, and how much later for each report, so that it takes a fixed share of the time.
const RENEW_US: u64 = 250_000;
const RENEW_US_PER_REPORT: u64 = 100;
/// While two people drag one thing, each step overrides one of the other's. So news waits until a drag has been over for this long.
const QUIET_US: u64 = 500_000;
const DISMISSALS_AN_EDIT: usize = 10_000;

#[derive(Default)]
pub struct Listing {
    /// What the page was last given, and the inbox's version then.
    listed: Json,
    version: u64,
    /// The entries of all its reports, listed or not.
    entries: Vec<Key>,
    renewed_us: u64,
    /// The layout has changed since, or some news is waiting.
    pub is_stale: bool,
    announced: BTreeSet<Key>,
    quiet_us: u64,
    /// The rejection that the user has asked to see, and the one that the editor shows.
    picked: Option<Key>,
    explained: Option<Key>,
}

fn json_of(value: &Value) -> Json {
    match value {
        Value::Number(number) => {
            serde_json::from_str(&format_mm(*number)).expect("a length is a JSON number")
        }
        Value::Text(text) => text.as_str().into(),
        Value::Error | Value::Absent => Json::Null,
    }
}

fn describe(copy: &LocalCopy, report: &Report) -> Json {
    let mut described = match &report.matter {
        Matter::Lost { shape, deleted, frozen, values, ties } => {
            let value = |(field, value): &(String, Value)| {
                let mut described = json!({"field": field, "attribute": attribute_name(shape, field)});
                if *value != Value::Absent {
                    described["value"] = json_of(value);
                }
                described
            };
            let holder = |(field, _): &(String, _)| copy.layout().shape(shape)?.attribute(field)?.held_by();
            json!({
                "heldBy": values.iter().find_map(holder).map(|it| it.sign().to_string()),
                "shape": shape,
                "deleted": deleted,
                "frozen": frozen,
                "values": Vec::from_iter(values.iter().map(value)),
                "constraints": ties,
                "writer": report.colleague.map(|writer| format!("{:x}", writer.get())),
                "isOwnWriter": report.colleague.is_some_and(|writer| copy.is_own(writer)),
                "sure": report.sure,
                "canRestore": !report.pieces.is_empty(),
            })
        }
        Matter::Rejected { rejection, eq } if rejection.subject == Subject::Check => {
            json!({"message": format!("Your check {eq} was rejected: {}", rejection.message())})
        }
        Matter::Rejected { rejection, eq } => json!({"reason": rejection.reason.as_str(), "eq": eq}),
        Matter::Unfrozen(rejection) => json!({"message": rejection.message()}),
        Matter::Ousted { message } => json!({"message": message, "canRestore": !report.pieces.is_empty()}),
        Matter::Renamed { thing, from, to } => {
            json!({"thing": format!("{thing:?}").to_lowercase(), "from": from, "to": to})
        }
    };
    described["kind"] = report.kind().into();
    described["entries"] = report.keys.iter().map(Key::to_string).collect();
    described["timeMs"] = (report.time_us / 1000).into();
    // A verdict is final before the record has it.
    described["provisional"] = (report.is_provisional && !is_rejection(report)).into();
    described
}

fn is_rejection(report: &Report) -> bool {
    matches!(report.matter, Matter::Rejected { .. })
}

fn keys(entries: &[String]) -> Vec<Key> {
    entries.iter().flat_map(|text| text.parse()).collect()
}

/// An entry of the list that releases before 0.4.0 kept in the browser.
#[derive(Deserialize)]
struct Stored {
    shape: String,
    identity: String,
    #[serde(default)]
    neighbours: BTreeMap<String, String>,
    restore: Box<serde_json::value::RawValue>,
}

#[wasm_bindgen]
impl Session {
    /// Takes what the `memo` events of this browser's tabs have held, oldest first. One that cannot be read is passed over.
    pub fn recall(&mut self, memos: Vec<String>) {
        self.copy.copy.recall(&crate::stored::read_memos(&memos));
    }

    /// Dismisses some entries, or all that the page has been told the count of.
    pub fn dismiss(&mut self, now: f64, entries: Option<Vec<String>>) -> Result<(), JsError> {
        let entries = entries.as_deref().map_or_else(|| self.listing.entries.clone(), keys);
        let reports = self.copy.at(now).0.reports(&entries);
        let closings = Vec::from_iter(reports.iter().flat_map(LocalCopy::dismissal));
        for some in closings.chunks(DISMISSALS_AN_EDIT) {
            self.copy
                .edit(&Request::Batch(some.to_vec()))
                .map_err(|refusal| JsError::new(&refusal.message))?;
        }
        self.listing.hurry();
        Ok(())
    }

    /// Brings back the work of some entries, and says why each part is left out that is.
    pub fn restore(&mut self, now: f64, entries: Vec<String>) -> Vec<String> {
        let reports = self.copy.at(now).0.reports(&keys(&entries));
        let pieces = Vec::from_iter(reports.iter().flat_map(|report| report.pieces.iter().cloned()));
        self.listing.hurry();
        self.editor.bring_back(&mut self.copy, &pieces)
    }

    /// The same for an entry that an earlier release has stored.
    #[wasm_bindgen(js_name = restoreStored)]
    pub fn restore_stored(&mut self, now: f64, entry: &str) -> Result<Vec<String>, JsError> {
        let Stored { shape, identity, mut neighbours, restore } = serde_json::from_str(entry)?;
        neighbours.insert(shape, identity);
        let layout = self.copy.at(now).0.layout();
        let meant = |name: &str| match neighbours.get(name).and_then(|it| parse_identity(it)) {
            Some(identity) => Some(Handle::first(identity)),
            None => Some(layout.shape(name)?.handle()),
        };
        let Request::Batch(items) = loft_formats::parse_edit(restore.get())? else {
            return Err(JsError::new("that is not the edit of a loss"));
        };
        let pieces = Vec::from_iter(items.into_iter().filter_map(|item| Piece::new(item, meant)));
        Ok(self.editor.bring_back(&mut self.copy, &pieces))
    }

    /// Has the editor show why a definition was rejected, in place of the newest one.
    pub fn explain(&mut self, entry: &str) {
        (self.listing.picked, self.listing.explained) = (entry.parse().ok(), None);
        self.listing.hurry();
    }
}

impl Listing {
    fn hurry(&mut self) {
        (self.is_stale, self.renewed_us) = (true, 0);
    }
}

impl Session {
    /// The events that bring the page's inbox up to date.
    pub(crate) fn renew_inbox(&mut self, now_us: u64) -> Vec<Json> {
        let (copy, listing, is_dragging) = (&self.copy.copy, &mut self.listing, self.editor.is_dragging());
        if is_dragging {
            listing.quiet_us = now_us + QUIET_US;
        }
        let has_changed = listing.version != copy.inbox_version();
        let pause_us =
            listing.entries.len() as u64 * RENEW_US_PER_REPORT + if has_changed { 0 } else { RENEW_US };
        let is_due = listing.renewed_us == 0 || now_us >= listing.renewed_us + pause_us;
        if !(is_due && (has_changed || listing.is_stale && !is_dragging)) {
            return Vec::new();
        }
        let reports = copy.inbox();
        (listing.version, listing.renewed_us) = (copy.inbox_version(), now_us);
        listing.entries = reports.iter().flat_map(|report| report.keys.iter().copied()).collect();

        let mut events = Vec::new();
        let newest = Vec::from_iter(reports.iter().rev().take(LISTED).map(|report| describe(copy, report)));
        let listed = json!({"count": reports.len(), "reports": newest});
        if listing.listed != listed {
            events.push(json!({"type": "inbox", "inbox": listed}));
            listing.listed = listed;
        }
        let is_new =
            |it: &&Report| !is_rejection(it) && !it.keys.iter().all(|key| listing.announced.contains(key));
        let news = Vec::from_iter(reports.iter().rev().filter(is_new));
        listing.is_stale = now_us < listing.quiet_us && !news.is_empty();
        if let [report, others @ ..] = &news[..]
            && !listing.is_stale
        {
            let arrival = json!({"report": describe(copy, report), "others": others.len()});
            events.push(json!({"type": "arrival", "arrival": arrival}));
            listing.announced = listing.entries.iter().copied().collect();
        }

        let rejections = || reports.iter().rev().filter(|it| is_rejection(it));
        let shown =
            rejections().find(|it| Some(it.keys[0]) == listing.picked).or_else(|| rejections().next());
        if std::mem::replace(&mut listing.explained, shown.map(|it| it.keys[0])) != listing.explained {
            let rejected = shown.and_then(|report| {
                let Matter::Rejected { rejection, .. } = &report.matter else { return None };
                Some((rejection, report.pieces.first()?, LocalCopy::dismissal(report).collect()))
            });
            self.editor.show_rejection(copy.layout(), rejected);
            events.push(json!({"type": "explained"}));
        }
        events
    }
}
