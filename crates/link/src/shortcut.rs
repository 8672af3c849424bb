//! Handing a whole connection from a machine's port to one of its children, so that edits do not pass through the machine.
//!
//! A caller that knows a layout's [`Shortcut`] sends it before anything else, even TLS. It only chooses who answers: that
//! process judges the caller as usual. A port that does not know it answers itself.

use std::io::{Error, IoSlice, IoSliceMut, Result};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use loft_cluster::Shortcut;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{TcpStream, UnixStream};

use crate::Child;

/// Neither HTTP nor TLS starts with it.
const MARK: u8 = 0;
/// The same, from a caller for which a server that rests is not to be woken.
const QUIET_MARK: u8 = 1;

/// What a connection for a child starts with.
#[derive(Clone, Copy)]
pub struct Knock {
    /// Which child it is for.
    pub shortcut: Shortcut,
    /// Whether that should be woken, if it rests.
    pub wakes: bool,
}

/// Finds the child that a shortcut leads to.
pub type Shortcuts = Arc<dyn Fn(Knock) -> BoxFuture<'static, Option<Child>> + Send + Sync>;

/// For a port that has no children.
pub fn no_shortcuts() -> Shortcuts {
    Arc::new(|_| Box::pin(async { None }))
}

pub(crate) async fn write(stream: &mut TcpStream, Knock { shortcut, wakes }: Knock) -> Result<()> {
    stream.write_all(&[&[if wakes { MARK } else { QUIET_MARK }][..], &shortcut.0].concat()).await
}

/// Takes the shortcut from the start of a connection, if it has one.
pub(crate) async fn read(stream: &mut TcpStream) -> Result<Option<Knock>> {
    let (mut first, mut shortcut) = ([0], Shortcut::default());
    if stream.peek(&mut first).await? == 0 || !matches!(first, [MARK | QUIET_MARK]) {
        return Ok(None);
    }
    stream.read_u8().await?;
    stream.read_exact(&mut shortcut.0).await?;
    Ok(Some(Knock { shortcut, wakes: first == [MARK] }))
}

pub(crate) async fn hand_over(to: &UnixStream, stream: TcpStream) -> Result<()> {
    let stream = stream.into_std()?;
    let send = || {
        let (descriptors, mut space) =
            ([stream.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        Ok(sendmsg(to, &[IoSlice::new(&[MARK])], &mut control, SendFlags::NOSIGNAL).map(drop)?)
    };
    to.async_io(Interest::WRITABLE, send).await
}

pub(crate) async fn take_over(from: &UnixStream) -> Result<TcpStream> {
    let receive = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(from, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        descriptor.ok_or_else(|| Error::other("no connection came"))
    };
    TcpStream::from_std(from.async_io(Interest::READABLE, receive).await?.into())
}
