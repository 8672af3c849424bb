//! The engine's timer. Tokio's are late by a millisecond or two, and an edit can wait for several in a row.

#[cfg(not(target_os = "linux"))]
pub use coarse::Alarm;
#[cfg(target_os = "linux")]
pub use exact::Alarm;

#[cfg(target_os = "linux")]
mod exact {
    use std::io::Result;
    use std::os::fd::OwnedFd;
    use std::time::Instant;

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
    };
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    pub struct Alarm {
        timer: AsyncFd<OwnedFd>,
        set_for: Option<Instant>,
    }

    impl Alarm {
        #[expect(
            deprecated,
            reason = "it is sound for a descriptor that it owns, and its successor is unsafe"
        )]
        pub fn new() -> Result<Self> {
            let timer =
                timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
            Ok(Self { timer: AsyncFd::with_interest(timer, Interest::READABLE)?, set_for: None })
        }

        pub async fn sleep_until(&mut self, deadline: Instant) {
            while let Some(left) = deadline.checked_duration_since(Instant::now()).filter(|it| !it.is_zero())
            {
                if self.set_for.replace(deadline) != Some(deadline) {
                    let it_value = left.try_into().expect("an instant is such a time");
                    let once = Itimerspec { it_interval: Default::default(), it_value };
                    timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                        .expect("the time is valid");
                }
                self.timer.readable().await.expect("the runtime never ends").clear_ready();
                self.set_for = None;
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod coarse {
    pub struct Alarm;

    impl Alarm {
        pub fn new() -> std::io::Result<Self> {
            Ok(Self)
        }

        pub async fn sleep_until(&mut self, deadline: std::time::Instant) {
            tokio::time::sleep_until(deadline.into()).await
        }
    }
}
