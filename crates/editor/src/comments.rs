//! What the editor shows of comments. Making one is no step that undo takes back.

use loft_comments::{Act, Sought, State, Subject, Thread, Threads, User};
use loft_layout::Layout;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::explain::Problem;
use crate::geometry::Point;
use crate::{Editor, Host};

const MOST_PINS: usize = 200;
/// Each look finds the places of so many threads afresh, in turn.
const PLACED_AT_ONCE: usize = 256;
const MOST_LISTED: usize = 100;
/// A thread this far outside the view has a pin too, ready for a pan.
const MARGIN_PX: f64 = 200.0;
/// Odd, so that adding it comes to every number in turn.
const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Default)]
pub struct Comments {
    threads: Threads,
    version: u32,
    /// The open threads, newest first, each with where it was last found, unless it is on a branch.
    open: Vec<(String, Option<Point>)>,
    next_placed: usize,
    /// Those that are in view.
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

/// What a comment is begun on.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Topic {
    /// As its user knows it.
    named: Subject,
    /// By its identity, which passes to no namesake.
    on: Subject,
}

/// The thread that an act was about, or why it was refused.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub enum Acted {
    Thread(String),
    Refusal(String),
}

fn place_of(threads: &Threads, layout: &Layout, thread: &str) -> Option<Point> {
    threads.pin(layout, thread).map(|(at, _)| at.into())
}

impl Comments {
    pub fn new(seed: u64) -> Self {
        Self { random: seed, ..Self::default() }
    }

    pub fn threads(&mut self, layout: &Layout) -> &Threads {
        if self.threads.follow(layout) > 0 {
            let open =
                self.threads.find_newest(layout, &Sought { state: Some(State::Open), ..Sought::default() });
            let mut known = FxHashMap::from_iter(self.open.drain(..));
            let placed = |thread: &str| (thread.into(), place_of(&self.threads, layout, thread));
            self.open.extend(open.into_iter().map(|it| known.remove_entry(it).unwrap_or_else(|| placed(it))));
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
        let Comments { threads, open, next_placed, pinned, version, .. } = &mut self.comments;
        for _ in 0..open.len().min(PLACED_AT_ONCE) {
            *next_placed = (*next_placed + 1) % open.len();
            open[*next_placed].1 = place_of(threads, layout, &open[*next_placed].0);
        }
        let view = self.camera.view().grown(self.camera.length(MARGIN_PX));
        let in_view = open.iter().filter(|(_, at)| at.is_some_and(|at| view.nearest(at) == at));
        *pinned = in_view.take(MOST_PINS).map(|(thread, _)| thread.clone()).collect();
        Discussion { version: *version, open: open.len() }
    }

    /// What a comment at a point is about.
    pub(crate) fn topic_at(&mut self, layout: &Layout, at: Point) -> Topic {
        match self.hit(layout, at) {
            Some(shape) => Topic {
                named: Subject::Shape(shape.name().into()),
                on: Subject::Shape(format!("{:?}", shape.origin())),
            },
            None => {
                let place = Subject::Place(Point::from_fn(|axis| self.camera.round(at[axis])).into());
                Topic { named: place.clone(), on: place }
            }
        }
    }

    pub(crate) fn comment(
        &mut self,
        host: &mut impl Host,
        user: &User,
        act: &Act,
        people: Option<&[String]>,
    ) -> Acted {
        self.comments.random = self.comments.random.wrapping_add(STRIDE);
        let (layout, random) = (host.layout(), self.comments.random);
        let checked = people.map_or(Ok(()), |people| act.check_mentions(people));
        let planned = checked.and_then(|()| self.comments.threads(layout).request(layout, user, act, random));
        match planned.and_then(|(request, thread)| host.edit(&request).map(|writer| (writer, thread))) {
            Ok((writer, thread)) => {
                self.note_writer(writer);
                Acted::Thread(thread)
            }
            Err(refusal) => Acted::Refusal(Problem::sentence_of(&refusal)),
        }
    }
}
