//! What the editor shows of comments. Making one is no step that undo takes back.

use loft_comments::{Act, Sought, State, Subject, Thread, Threads, User};
use loft_layout::Layout;
use serde::Serialize;

use crate::explain::Problem;
use crate::geometry::{Point, Rect};
use crate::{Editor, Host};

const MOST_PINS: usize = 200;
const MOST_LISTED: usize = 100;
/// A thread this far outside the view has a pin too, ready for a pan.
const MARGIN_PX: f64 = 200.0;
/// Odd, so that adding it comes to every number in turn.
const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Default)]
pub struct Comments {
    threads: Threads,
    version: u32,
    /// The open threads, newest first, and those of them that are in view.
    open: Vec<String>,
    pinned: Vec<String>,
    random: u64,
}

/// What the panels go by.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Discussion {
    /// It changes with any thread.
    version: u32,
    /// How many threads are open.
    open: usize,
}

/// The mark of an open thread on the canvas.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Pin {
    thread: String,
    at: Point,
    comments: usize,
}

/// The newest of some threads.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct FoundThreads {
    threads: Vec<Thread>,
    total: usize,
}

/// The thread that an act was about, or why it was refused.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub enum Acted {
    Thread(String),
    Refusal(String),
}

impl Comments {
    pub fn new(seed: u64) -> Self {
        Self { random: seed, ..Self::default() }
    }

    pub fn threads(&mut self, layout: &Layout) -> &Threads {
        if self.threads.follow(layout) > 0 {
            let open =
                self.threads.find_newest(layout, &Sought { state: Some(State::Open), ..Sought::default() });
            self.open = open.into_iter().map(String::from).collect();
            self.version += 1;
        }
        &self.threads
    }

    pub fn find(&mut self, layout: &Layout, sought: &Sought) -> FoundThreads {
        let threads = self.threads(layout);
        let found = threads.find_newest(layout, sought);
        let listed = found.iter().take(MOST_LISTED).filter_map(|it| threads.get(layout, it));
        FoundThreads { threads: listed.collect(), total: found.len() }
    }

    /// Where the threads now are that were in view at the last [`Editor::discussion`].
    pub fn pins(&self, layout: &Layout) -> Vec<Pin> {
        let pin = |thread: &String| {
            let (at, comments) = self.threads.pin(layout, thread)?;
            Some(Pin { thread: thread.clone(), at: at.into(), comments })
        };
        self.pinned.iter().filter_map(pin).collect()
    }
}

impl Editor {
    pub(crate) fn discussion(&mut self, layout: &Layout) -> Discussion {
        self.comments.threads(layout);
        let Comments { threads, open, pinned, version, .. } = &mut self.comments;
        if self.drag.is_none() {
            let view = self.camera.view().grown(self.camera.length(MARGIN_PX));
            let is_in_view = |it: &&String| {
                threads.pin(layout, it).is_some_and(|(at, _)| view.contains(Rect::around(at.into(), 0)))
            };
            *pinned = open.iter().filter(is_in_view).take(MOST_PINS).cloned().collect();
        }
        Discussion { version: *version, open: open.len() }
    }

    /// What a comment at a point is about.
    pub(crate) fn subject_at(&mut self, layout: &Layout, at: Point) -> Subject {
        match self.hit(layout, at) {
            Some(shape) => Subject::Shape(shape.name().into()),
            None => Subject::Place(Point::from_fn(|axis| self.camera.round(at[axis])).into()),
        }
    }

    pub(crate) fn comment(&mut self, host: &mut impl Host, user: &User, act: &Act) -> Acted {
        self.comments.random = self.comments.random.wrapping_add(STRIDE);
        let (layout, random) = (host.layout(), self.comments.random);
        let planned = self.comments.threads(layout).request(layout, user, act, random);
        match planned.and_then(|(request, thread)| host.edit(&request).map(|_| thread)) {
            Ok(thread) => Acted::Thread(thread),
            Err(refusal) => Acted::Refusal(Problem::sentence_of(&refusal)),
        }
    }
}
