//! The register, for the node's tasks: a watch of it, and changes that wait for their outcome.
//!
//! An outcome is given only after the watch shows it.

use std::collections::HashMap;
use std::sync::Arc;

use loft_server::{Change, Now, Register, RegisterError, Server, Write};
use loft_wire::Level;
use tokio::sync::{oneshot, watch};

use crate::inbox::{Inbox, Input};

/// How often [`RegisterHandle::update`] tries before it reports a conflict.
const UPDATE_ATTEMPTS: usize = 16;

type Outcome = Result<u64, RegisterError>;
pub(crate) type Reply = oneshot::Sender<Outcome>;

/// Reads and changes the cluster's register through this node's server.
#[derive(Clone)]
pub struct RegisterHandle {
    inbox: Inbox,
    current: watch::Sender<Option<Arc<Register>>>,
    level: watch::Sender<Option<Level>>,
}

impl RegisterHandle {
    pub(crate) fn new(inbox: Inbox) -> Self {
        Self { inbox, current: watch::Sender::new(None), level: watch::Sender::new(None) }
    }

    /// The register as this server has it, from the moment that it has first caught up.
    pub fn watch(&self) -> watch::Receiver<Option<Arc<Register>>> {
        self.current.subscribe()
    }

    /// Shows a register, unless a later one has been shown.
    pub(crate) fn show(&self, register: &Arc<Register>) {
        let shown = self.current.borrow().as_ref().map(|shown| shown.version());
        if shown < Some(register.version()) {
            self.current.send_replace(Some(register.clone()));
            self.hear_level(register.level());
        }
    }

    /// A level never falls, so whoever says it may be believed before the register shows it.
    pub(crate) fn hear_level(&self, heard: Option<Level>) {
        self.level.send_if_modified(|level| std::mem::replace(level, heard.max(*level)) < heard);
    }

    /// The cluster's level, if this node knows it yet.
    pub fn level(&self) -> Option<Level> {
        *self.level.borrow()
    }

    /// The same, as it changes.
    pub fn watch_level(&self) -> watch::Receiver<Option<Level>> {
        self.level.subscribe()
    }

    /// The register as this server has it now. It needs no arbiter, and may be behind.
    pub fn read(&self) -> Result<Arc<Register>, RegisterError> {
        self.current.borrow().clone().ok_or(RegisterError::Unavailable)
    }

    /// The register with every change that any server had finished before this call.
    pub async fn latest(&self) -> Result<Arc<Register>, RegisterError> {
        self.write(Vec::new()).await?;
        self.read()
    }

    /// Makes all the writes or none, and returns the register's new version.
    pub async fn write(&self, writes: Vec<Write>) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        _ = self.inbox.send(Input::Change(Change { id: rand::random(), writes }, reply));
        outcome.await.unwrap_or(Err(RegisterError::NoArbiter))
    }

    /// Makes the writes that `decide` works out from the latest register, deciding again after a conflict.
    pub async fn update<E: From<RegisterError>>(
        &self,
        mut decide: impl FnMut(&Register) -> Result<Vec<Write>, E>,
    ) -> Result<u64, E> {
        self.latest().await?;
        for _ in 0..UPDATE_ATTEMPTS {
            let writes = decide(&*self.read()?)?;
            match self.write(writes).await {
                Err(RegisterError::Conflict) => {}
                outcome => return Ok(outcome?),
            }
        }
        Err(RegisterError::Conflict.into())
    }
}

/// The engine's end. The server bounds how many changes wait.
#[derive(Default)]
pub(crate) struct Changes {
    waiting: HashMap<u64, Reply>,
    answered: Vec<(Reply, Outcome)>,
}

impl Changes {
    pub fn ask(&mut self, server: &mut Server, now: Now, change: Change, reply: Reply) {
        self.waiting.insert(change.id, reply);
        server.handle_change(now, change);
    }

    pub fn answer(&mut self, id: u64, outcome: Outcome) {
        self.answered.extend(self.waiting.remove(&id).map(|reply| (reply, outcome)));
    }

    /// Call it after each poll.
    pub fn publish(&mut self, server: &Server, handle: &RegisterHandle) {
        if let Some(register) = server.register() {
            handle.show(register);
        }
        self.answered.drain(..).for_each(|(reply, outcome)| _ = reply.send(outcome));
    }
}
