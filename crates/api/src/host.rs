//! What the API needs from the server that it runs in.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use loft_access::User;
use loft_exchange::{Absence, Return};
use loft_layout::{Correction, Layout, Writer};
use loft_wire::{Dialled, ToCopy, ToServer, Vector};

use crate::Problem;

/// Where a server stands.
#[derive(Clone, Debug)]
pub struct Moment {
    /// All that it shows to copies, in compact form.
    pub visible: Vector,
    /// Its time.
    pub time_us: u64,
}

/// Some items (compact), and the corrections that settlement would make if no others came.
pub type Goal = (Vector, Vec<Correction>);

/// A server.
pub trait Host: Send + Sync {
    /// Calls `visit` on the thread of the live layout, once that is solved and holds exactly what is visible now.
    /// A visit must leave the layout as it found it. If the server does not serve, `visit` is given the reason.
    fn visit(&self, visit: Visit);

    /// Calls `read` on the thread of the settled layout, between two cuts. If it cannot, it drops it.
    fn visit_settled(&self, read: Box<dyn FnOnce(&Layout) + Send>);

    /// Compares the live layout with what the settled one and the log make it, when the result is first polled. That fails
    /// if it is damaged. It gives false if that cannot be told of all the time since this call.
    fn vouch(&self) -> BoxFuture<'_, Result<bool, Problem>>;

    /// Waits until it shows all that the sites but these have saved by now, with its verdicts.
    fn sync_without<'a>(&'a self, sites: &'a [String]) -> BoxFuture<'a, Result<Absence, Problem>>;

    /// The same, and gives what a copy needs to show the priority order of all that.
    fn goal_without<'a>(&'a self, sites: &'a [String]) -> BoxFuture<'a, Result<(Goal, Absence), Problem>>;

    /// What the history has of some deleted shapes, as far as it remembers their making.
    fn graves(
        &self,
        shapes: Vec<loft_layout::Id>,
    ) -> BoxFuture<'_, Result<Vec<loft_settlement::lost::Grave>, Problem>>;

    /// One for each release that was made without a site, as far as this server has heard.
    fn returns(&self) -> Vec<Return>;

    /// The priority order of all that, solved.
    fn layout_without<'a>(&'a self, sites: &'a [String])
    -> BoxFuture<'a, Result<(Layout, Absence), Problem>>;

    /// The sites that a sync would wait for now, if it could do without them.
    fn absent_sites(&self) -> BoxFuture<'_, Vec<String>>;

    /// Connects as a copy that has all that is visible, to send the edits of `writer`, if any.
    /// The server welcomes it once it has `needs`.
    fn connect(
        &self,
        writer: Option<Writer>,
        needs: Vector,
        purpose: Dialled,
    ) -> BoxFuture<'_, Result<Box<dyn Link>, Problem>>;

    /// Whether every server of the cluster answers that it [is not sending](crate::Live::is_sending) an edit of this
    /// writer, and then that it has none, saved or not.
    fn is_nowhere(&self, writer: Writer) -> BoxFuture<'_, bool>;

    /// The cluster's level, as far as this server has heard.
    fn level(&self) -> loft_wire::Level;

    /// What the layout is called now.
    fn name(&self) -> String;

    /// The names of all who have a role on it.
    fn people(&self) -> Vec<String>;

    /// One record of the register, as far as this server has heard.
    fn record(&self, key: &str) -> Option<Bytes>;

    /// Replaces one record of the register for an editor. `update` is called again after a conflict.
    fn update_record<'a>(
        &'a self,
        user: &'a User,
        key: &'a str,
        update: Update<'a>,
    ) -> BoxFuture<'a, Result<(), Problem>>;
}

/// Works out a record from the latest one, for [`Host::update_record`].
pub type Update<'a> = &'a mut (dyn FnMut(Option<&[u8]>) -> Bytes + Send);

/// Work for [`Host::visit`].
pub type Visit = Box<dyn FnOnce(Result<(&mut Layout, Moment), Problem>) + Send>;

/// A copy's connection to a server. Dropping it closes it.
pub trait Link: Send {
    /// Sends a message.
    fn send(&mut self, message: ToServer);

    /// The server's next message, or `None` once it has closed the connection.
    fn next(&mut self) -> BoxFuture<'_, Option<ToCopy>>;
}
