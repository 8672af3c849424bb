//! Telling which of a task's futures has been woken. A connection's task waits for many things, and is woken for each packet.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;

/// A waker that remembers being woken, and wakes a task.
#[derive(Default)]
pub(crate) struct Bell {
    has_rung: AtomicBool,
    task: AtomicWaker,
}

impl Bell {
    pub fn has_rung(&self) -> bool {
        self.has_rung.load(Ordering::Acquire)
    }

    /// Has it wake this task from now on, and says whether it has rung since the last call.
    pub fn answer(&self, cx: &Context) -> bool {
        self.task.register(cx.waker());
        self.has_rung.swap(false, Ordering::AcqRel)
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.has_rung.store(true, Ordering::Release);
        self.task.wake();
    }
}

/// Polls a future only when it is woken, and not whenever its task is.
pub async fn when_woken<T>(future: impl Future<Output = T>) -> T {
    let bell = Arc::new(Bell { has_rung: true.into(), ..Bell::default() });
    let (mut future, waker) = (pin!(future), Waker::from(bell.clone()));
    poll_fn(|cx| match bell.answer(cx) {
        true => future.as_mut().poll(&mut Context::from_waker(&waker)),
        false => Poll::Pending,
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn a_future_is_polled_once_for_each_waking_and_wakes_its_task_no_more_often() {
        let (task, wakers) = (Arc::<Bell>::default(), RefCell::new(Vec::new()));
        let mut future = pin!(when_woken(poll_fn(|cx| {
            wakers.borrow_mut().push(cx.waker().clone());
            Poll::<()>::Pending
        })));
        let mut poll = || _ = future.as_mut().poll(&mut Context::from_waker(&task.clone().into()));
        (0..3).for_each(|_| poll());
        assert_eq!((wakers.borrow().len(), task.has_rung()), (1, false));
        wakers.borrow()[0].wake_by_ref();
        (0..3).for_each(|_| poll());
        assert_eq!((wakers.borrow().len(), task.has_rung()), (2, true));
    }
}
