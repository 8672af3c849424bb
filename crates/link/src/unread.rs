//! Giving a JSON refusal to a request that could not be read.
//!
//! The HTTP library answers such a request by itself, with no body, and offers no way to change that. So its answer is
//! recognised as it is written, and replaced.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::listener::MAX_HEADER_BYTES;

/// What follows the first line of the library's own answers, up to the date. A route's have further headers.
const BARE_HEADERS: &str = "connection: close\r\ncontent-length: 0\r\ndate: ";
const BARE_END: &str = " GMT\r\n\r\n";
const MAX_BARE_BYTES: usize = 200;

/// A connection on which the library's own answers have a body.
pub(crate) struct Explained<S> {
    stream: S,
    /// What is left to write of a refusal.
    refusal: Vec<u8>,
}

impl<S> Explained<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, refusal: Vec::new() }
    }

    /// Whether these bytes were such an answer, which has been replaced.
    fn replace(&mut self, written: &[u8]) -> bool {
        refusal_for(written).map(|refusal| self.refusal = refusal.into()).is_some()
    }
}

fn refusal_for(written: &[u8]) -> Option<String> {
    let written = Some(written).filter(|it| it.len() <= MAX_BARE_BYTES && it.starts_with(b"HTTP/1."))?;
    let (line, headers) = str::from_utf8(written).ok()?.strip_suffix(BARE_END)?.split_once("\r\n")?;
    headers.strip_prefix(BARE_HEADERS).filter(|date| !date.contains('\n'))?;
    let (reason, message) = match line.split(' ').nth(1)? {
        "400" => ("malformed", "the request is not valid HTTP/1.1".into()),
        "414" | "431" => (
            "limit",
            format!("the request's first line and headers are over {MAX_HEADER_BYTES} bytes or 100 headers"),
        ),
        _ => return None,
    };
    let body = format!("{{\"event\":\"refused\",\"reason\":\"{reason}\",\"message\":\"{message}\"}}\n");
    let headers = "connection: close\r\ncontent-type: application/json";
    Some(format!("{line}\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}", body.len()))
}

impl<S: AsyncRead + Unpin> AsyncRead for Explained<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Explained<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        if self.replace(bytes) {
            return Poll::Ready(Ok(bytes.len()));
        }
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        all: &[IoSlice],
    ) -> Poll<Result<usize>> {
        match all {
            [only] if self.replace(only) => Poll::Ready(Ok(only.len())),
            _ => Pin::new(&mut self.stream).poll_write_vectored(cx, all),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        let Self { stream, refusal } = self.get_mut();
        while !refusal.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(cx, refusal))? {
                0 => return Poll::Ready(Err(std::io::ErrorKind::WriteZero.into())),
                count => drop(refusal.drain(..count)),
            }
        }
        Pin::new(stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        ready!(self.as_mut().poll_flush(cx))?;
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
