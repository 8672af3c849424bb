//! The comments that mention a client's user. They are part of the inbox, though the servers' record has none.

use loft_comments::{Act, Mention, Threads, User};
use loft_copy::LocalCopy;
use loft_layout::{Reason, Refusal, Request};

/// A copy learns its user's name from the first node that it reaches.
fn threads_and_user(copy: &LocalCopy) -> Option<(Threads, User)> {
    let (permit, mut threads) = (copy.permit()?, Threads::default());
    threads.follow(copy.layout());
    Some((threads, User { name: permit.name.clone(), is_administrator: permit.is_administrator }))
}

pub(crate) fn all(copy: &LocalCopy) -> Vec<Mention> {
    threads_and_user(copy).map_or(Vec::new(), |(threads, user)| threads.mentions(copy.layout(), &user.name))
}

pub(crate) fn dismissals(copy: &LocalCopy, of_threads: &[String]) -> Result<Vec<Request>, Refusal> {
    if of_threads.is_empty() {
        return Ok(Vec::new());
    }
    let apart = || Refusal::new(Reason::Unknown, "a client has no mentions until it has reached a server");
    let (threads, user) = threads_and_user(copy).ok_or_else(apart)?;
    let acts = of_threads.iter().map(|thread| Act::Dismiss { thread: thread.clone() });
    acts.map(|act| Ok(threads.request(copy.layout(), &user, &act, rand::random())?.0)).collect()
}
