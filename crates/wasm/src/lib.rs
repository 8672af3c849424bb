//! A full copy and the editor's model, bound for JavaScript. `web/src/worker/loft-wasm.d.ts` declares the same.
//!
//! Every `now` is the page's monotonic clock, in milliseconds.

mod branch;
mod canvas;
mod download;
mod inbox;
mod journal;
mod network;
mod release;
mod stored;

use loft_copy::{Config, LocalCopy, SleepClock};
use loft_editor::{Editor, Host};
use loft_layout::{Layout, Reason, Refusal, Request, Sight, Writer};
use wasm_bindgen::prelude::*;

pub use crate::journal::Journal;
pub use crate::stored::Pieces;

/// A page shares its machine with drawing and garbage collection, so it is more patient than a native copy.
const SILENCE_US: u64 = 400_000;
const STALL_US: u64 = 600_000;
/// A digest of the full layout stops drawing for a good part of a second.
const CHECK_INTERVAL_US: u64 = 600_000_000;
/// So it also waits until the user has paused for this long, or for about twenty times as long as it will take.
const PAUSE_US: u64 = 5_000_000;
const PAUSE_US_PER_SHAPE: u64 = 100;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = console, js_name = error)]
    fn log_error(message: &str);

    /// The only clock of a page that runs, in every browser, while the machine sleeps.
    #[wasm_bindgen(js_namespace = Date, js_name = now)]
    fn date_ms() -> f64;
}

/// One tab's copy, and its editor.
#[wasm_bindgen]
pub struct Session {
    /// The site that the tab works at.
    #[wasm_bindgen(getter_with_clone)]
    pub site: String,
    /// Whether an image of the stored copy is yet to be made.
    #[wasm_bindgen(js_name = lacksImage)]
    pub lacks_image: bool,
    copy: Timed,
    editor: Editor,
    picture: loft_editor::Picture,
    /// The vector when the editor was last told of a change, encoded.
    seen: Vec<u8>,
    listing: inbox::Listing,
    branches: branch::Told,
}

/// A copy, with the time at which it was last called.
struct Timed {
    copy: LocalCopy,
    now_us: u64,
    /// What is shown instead of the copy's layout, if anything.
    release: Option<Layout>,
    /// The call under way was made before the copy last went to a branch, or left one.
    is_misplaced: bool,
}

impl Timed {
    fn await_pause(&mut self) {
        let pause_us = PAUSE_US.max(self.copy.layout().shape_count() as u64 * PAUSE_US_PER_SHAPE);
        self.copy.postpone_check(self.now_us + pause_us);
    }

    fn at(&mut self, now: f64) -> (&mut LocalCopy, u64) {
        self.now_us = self.now_us.max((now * 1000.0) as u64);
        let date_us = (date_ms() * 1000.0) as u64;
        self.copy.handle_sleep_clock(SleepClock::Wall(date_us));
        self.copy.handle_date(date_us);
        (&mut self.copy, self.now_us)
    }
}

impl Timed {
    fn apply(&mut self, request: &Request, sight: Option<&Sight>) -> Result<(Writer, Vec<String>), Refusal> {
        if self.release.is_some() {
            return Err(Refusal::new(Reason::Locked, "a release never changes"));
        }
        if self.is_misplaced && !request.has_posts() {
            let now = if self.copy.branch().is_some() { "went to this branch" } else { "left the branch" };
            let message = format!("that was begun before this tab {now}, so nothing has changed");
            return Err(Refusal::new(Reason::Forbidden, message));
        }
        if let Some(outcome) = self.copy.edit_branch(self.now_us, request, sight) {
            return outcome.map(|(writer, _)| (writer, Vec::new()));
        }
        self.copy.edit_from(self.now_us, request, sight).map(|applied| (applied.writer, applied.left_out))
    }
}

impl Host for Timed {
    fn layout(&self) -> &Layout {
        self.release.as_ref().unwrap_or_else(|| self.copy.shown())
    }

    fn edit_from(&mut self, request: &Request, sight: Option<&Sight>) -> Result<Writer, Refusal> {
        Ok(self.apply(request, sight)?.0)
    }

    fn edit_leaving_out(&mut self, request: &Request) -> Result<(Writer, Vec<String>), Refusal> {
        self.apply(request, None)
    }

    fn overheard(&self) -> &loft_layout::Overheard {
        self.copy.overheard()
    }

    fn restore(&mut self, pieces: &[loft_layout::Piece]) -> loft_authoring::Restoration {
        self.copy.restore(pieces)
    }

    fn merge_doubles(&mut self, doubles: &[loft_layout::Handle]) -> loft_authoring::Restoration {
        self.copy.merge_doubles(doubles)
    }

    fn foresee(&mut self, request: &Request, look: &mut dyn FnMut(&Layout)) -> Result<(), Refusal> {
        self.copy.foresee(request, look)
    }

    fn spell_out(&mut self, request: &Request) -> Result<Request, Refusal> {
        self.copy.spell_out(request)
    }

    fn room_for_definitions(&self) -> usize {
        self.copy.room_for_definitions()
    }
}

#[wasm_bindgen]
impl Session {
    /// A copy that will open `layout` and deliver the edits in `journal`. `ways` counts the site's relays, its servers,
    /// and other sites' servers. With `pieces` it stores the layout, and goes on from those.
    #[wasm_bindgen(constructor)]
    pub fn new(
        layout: &str,
        secret: &str,
        ways: &[usize],
        seed: u64,
        journal: Journal,
        pieces: Option<Pieces>,
        now: f64,
    ) -> Result<Self, JsError> {
        let &[relays, near, far] = ways else { return Err(JsError::new("there are three kinds of node")) };
        std::panic::set_hook(Box::new(|panic| log_error(&panic.to_string())));
        let config = Config {
            relays,
            far,
            journal: true,
            has_users_inbox: true,
            has_undo: true,
            dozing: None,
            shelves: true,
            send_unstored: true,
            silence_us: SILENCE_US,
            stall_us: STALL_US,
            check_interval_us: CHECK_INTERVAL_US,
            ..Config::new(layout, secret, (relays + near + far).max(1), seed)
        };
        let now_us = (now * 1000.0) as u64;
        let (owner, stored) = pieces.map(Pieces::read).unzip();
        let (stored, has_image) = stored::with_image(stored.flatten());
        let copy = match owner {
            Some(owner) => LocalCopy::resume(config, journal.into_records(), (owner, stored), now_us)?,
            None => LocalCopy::new(config, journal.into_records(), now_us)?,
        };
        Ok(Self {
            site: String::new(),
            lacks_image: !has_image,
            copy: Timed { copy, now_us, release: None, is_misplaced: false },
            editor: Editor::new(seed),
            picture: loft_editor::Picture::default(),
            seen: Vec::new(),
            listing: inbox::Listing::default(),
            branches: branch::Told::default(),
        })
    }

    /// Carries out one of the editor's calls. Both it and its answer are JSON.
    pub fn call(&mut self, now: f64, call: &str) -> Result<String, JsError> {
        self.copy.at(now);
        let answer = self.editor.call(&mut self.copy, serde_json::from_str(call)?);
        self.follow_branch();
        Ok(answer.to_string())
    }

    /// Says that the user is at work.
    pub fn touch(&mut self, now: f64) {
        self.copy.at(now);
        self.copy.await_pause();
        self.listing.is_stale = true;
    }

    /// How many of a journal's edits this copy lacks.
    pub fn lacks(&self, journal: Journal) -> usize {
        journal.lacking_in(self.copy.layout())
    }

    /// The hash of this copy's whole state, in hexadecimal.
    pub fn digest(&self) -> String {
        loft_formats::hex(&self.copy.release.as_ref().unwrap_or(self.copy.copy.layout()).digest())
    }

    /// The solved value of an attribute, as JSON: millimetres, text, or `null`.
    pub fn get(&self, attribute: &str) -> String {
        match self.copy.layout().get(attribute) {
            Some(loft_layout::Value::Number(number)) => loft_layout::format_mm(number),
            Some(loft_layout::Value::Text(text)) => serde_json::Value::from(text).to_string(),
            _ => "null".into(),
        }
    }

    /// How many shapes and constraints there are, how many own edits are unsaved and set aside, and 1 if a
    /// branch has a step that is no edit yet.
    pub fn counts(&self) -> Vec<u32> {
        let (copy, layout) = (&self.copy.copy, self.copy.layout());
        let open = usize::from(copy.branch().is_some_and(|it| it.has_open_step()));
        [layout.shape_count(), layout.constraint_count(), copy.unsaved(), copy.edits_aside(), open]
            .map(|count| count as u32)
            .into()
    }

    /// The number of the writer of own edits, in hexadecimal.
    pub fn writer(&self) -> String {
        format!("{:x}", self.copy.copy.writer().get())
    }
}
