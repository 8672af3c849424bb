//! What a search has just worked out. It asks the same of one shape many times, and of its neighbours.
//!
//! Each thread keeps its latest answers. They are under the stamp of one [`Plant`], which borrows its layout, so none is stale.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::LocalKey;

use loft_layout::Layout;

use crate::Plant;

const PLACES: usize = 1024;
const MOST_ITEMS: usize = 32;

static NEXT_STAMP: AtomicU64 = AtomicU64::new(1);

/// A stamp, a key and the answer.
type Entry<T> = Option<(u64, u64, T)>;

/// An answer that can be remembered.
pub(crate) trait Answer: Clone {
    /// Long ones are not, or a pile of shapes would fill the memory.
    fn is_brief(&self) -> bool {
        true
    }
}

impl Answer for bool {}

impl<T: Copy> Answer for Option<T> {}

impl<T: Copy> Answer for Vec<T> {
    fn is_brief(&self) -> bool {
        self.len() <= MOST_ITEMS
    }
}

/// Some answers to one question.
pub(crate) struct Memo<T>(RefCell<Vec<Entry<T>>>);

impl<T> Memo<T> {
    pub const fn new() -> Self {
        Self(RefCell::new(Vec::new()))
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
        Self { layout, stamp: NEXT_STAMP.fetch_add(1, Relaxed) }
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
            let entries = memo.0.borrow();
            entries.get(place)?.as_ref().filter(|it| (it.0, it.1) == (self.stamp, key)).map(|it| it.2.clone())
        };
        if self.stamp != 0
            && let Some(answer) = memo.with(known)
        {
            return answer;
        }
        let answer = work();
        if self.stamp != 0 && answer.is_brief() {
            memo.with(|memo| {
                let mut entries = memo.0.borrow_mut();
                entries.resize_with(PLACES, || None);
                entries[place] = Some((self.stamp, key, answer.clone()));
            });
        }
        answer
    }
}
