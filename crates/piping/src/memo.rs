//! What a search has just worked out. It asks the same of one shape many times, and of its neighbours.
//!
//! Each thread keeps its latest answers. They are under the stamp of one [`Plant`], which borrows its layout, so none is stale.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::LocalKey;

use loft_layout::Layout;

use crate::geometry::{Body, Line};
use crate::{Plant, Run};

const PLACES: usize = 1024;
/// The most items in all the answers to one question. Past that it forgets them, or a pile of shapes would fill the memory.
const MOST_ITEMS: usize = 1 << 17;

static NEXT_STAMP: AtomicU64 = AtomicU64::new(1);

/// A stamp, a key and the answer.
type Entry<T> = Option<(u64, u64, T)>;

/// An answer that can be remembered.
pub(crate) trait Answer: Clone {
    fn items(&self) -> usize {
        0
    }
}

impl Answer for bool {}

impl<T: Copy, E: Copy> Answer for Result<T, E> {}
impl Answer for Line {}
impl Answer for Body {}
impl Answer for Run {}

impl<T: Answer> Answer for Option<T> {
    fn items(&self) -> usize {
        self.as_ref().map_or(0, T::items)
    }
}

impl<T: Copy> Answer for Vec<T> {
    fn items(&self) -> usize {
        self.len()
    }
}

/// Some answers to one question.
pub(crate) struct Memo<T> {
    entries: RefCell<Vec<Entry<T>>>,
    items: Cell<usize>,
}

impl<T> Memo<T> {
    pub const fn new() -> Self {
        Self { entries: RefCell::new(Vec::new()), items: Cell::new(0) }
    }
}

/// Gives what `$work` does, which must follow from the layout and the key.
macro_rules! recall {
    ($plant:expr, $key:expr, $answer:ty, $work:expr) => {{
        thread_local!(static MEMO: $crate::memo::Memo<$answer> = const { $crate::memo::Memo::new() });
        $plant.recall(&MEMO, u64::from($key), $work)
    }};
}
pub(crate) use recall;

impl<'a> Plant<'a> {
    /// One that remembers, for a search of many shapes.
    pub(crate) fn searching(layout: &'a Layout) -> Self {
        Self { stamp: NEXT_STAMP.fetch_add(1, Relaxed), ..Self::of(layout) }
    }

    #[inline]
    pub(crate) fn recall<T: Answer>(
        self,
        memo: &'static LocalKey<Memo<T>>,
        key: u64,
        work: impl FnOnce() -> T,
    ) -> T {
        let place = (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PLACES.ilog2())) as usize;
        let known = |memo: &Memo<T>| {
            let entries = memo.entries.borrow();
            entries.get(place)?.as_ref().filter(|it| (it.0, it.1) == (self.stamp, key)).map(|it| it.2.clone())
        };
        if self.stamp != 0
            && let Some(answer) = memo.with(known)
        {
            return answer;
        }
        let answer = work();
        if self.stamp != 0 {
            memo.with(|memo| {
                let mut entries = memo.entries.borrow_mut();
                if memo.items.get() > MOST_ITEMS {
                    entries.clear();
                    memo.items.set(0);
                }
                entries.resize_with(PLACES, || None);
                let old = entries[place].replace((self.stamp, key, answer.clone()));
                memo.items.set(memo.items.get() + answer.items() - old.map_or(0, |it| it.2.items()));
            });
        }
        answer
    }
}
