//! Settings for a connection that carries many small messages, none of which should wait.

use std::io::Result;

use tokio::net::TcpStream;

/// Turns off Nagle's delay, and on Linux chooses Reno, which every user may.
///
/// BBR is the default on many hosts. It paces packets, and every ten seconds allows only four in flight, which holds
/// edits back by up to a round trip.
pub(crate) fn make_prompt(stream: &TcpStream) -> Result<()> {
    #[cfg(target_os = "linux")]
    // A sandbox may forbid the choice, and the connection works without it.
    let _ = socket2::SockRef::from(stream).set_tcp_congestion(b"reno");
    stream.set_nodelay(true)
}

/// Has Linux acknowledge every second small message, as it does in a dialogue, and not each. It forgets that at every pause.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "others do so by themselves"))]
pub(crate) fn acknowledge_sparingly(stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_quickack(false);
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_prompt_connection_uses_reno() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        make_prompt(&stream).unwrap();
        assert!(socket2::SockRef::from(&stream).tcp_congestion().unwrap().starts_with(b"reno"));
        assert!(stream.nodelay().unwrap());
    }
}
