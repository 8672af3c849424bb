//! QUIC between nodes, for messages that must not wait behind a lost packet. It uses the UDP port of the node's number.
//!
//! A machine's children share its port. Each has a socket there for each caller, connected to that, so the kernel hands it
//! its packets and the machine's own process sees none.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, Incoming, ServerConfig, TransportConfig,
};
use rustls::pki_types::CertificateDer;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::sync::Semaphore;

use crate::listener::Caller;
use crate::tls::{Acceptor, host_of, name_in};
use crate::window::Windows;
use crate::{Connector, warn_sparingly};

const MAX_CONNECTIONS: usize = 256;
/// Only nodes have cause to call, and seldom, so more than this would be work for strangers.
const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(5);
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// What may be on its way in streams, or wait to be sent in them.
const STREAM_BYTES: u32 = 4 << 20;
const STREAMS: u32 = 1_024;
/// Past this, the oldest datagrams that wait to be sent are dropped.
const UNSENT_DATAGRAM_BYTES: usize = 256 << 10;
const PACKETS_PER_ACKNOWLEDGEMENT: u32 = 10;
/// Or a round trip, if that is less. A gap is told of at once.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(80);

/// Opens a node's UDP ports.
pub struct Quic {
    server: ServerConfig,
    client: ClientConfig,
}

/// One of them. Dropping it ends its connections.
pub struct UdpPort(Endpoint);

fn transport() -> Result<Arc<TransportConfig>> {
    let (mut transport, mut acknowledging) = (TransportConfig::default(), AckFrequencyConfig::default());
    acknowledging.ack_eliciting_threshold((PACKETS_PER_ACKNOWLEDGEMENT - 1).into());
    acknowledging.max_ack_delay(Some(ACKNOWLEDGEMENT_DELAY));
    transport
        .congestion_controller_factory(Arc::new(Windows))
        .ack_frequency_config(Some(acknowledging))
        .max_idle_timeout(Some(IDLE_TIMEOUT.try_into()?))
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .max_concurrent_bidi_streams(1u32.into())
        .max_concurrent_uni_streams(STREAMS.into())
        .receive_window(STREAM_BYTES.into())
        .send_window(STREAM_BYTES.into())
        .send_fairness(false)
        .datagram_send_buffer_size(UNSENT_DATAGRAM_BYTES);
    Ok(Arc::new(transport))
}

impl Quic {
    /// There is none unless the cluster has certificates: QUIC cannot do without them.
    pub fn new(acceptor: &Acceptor, connector: &Connector) -> Result<Option<Self>> {
        let (Some(configs), Some(calling)) = (&acceptor.0, connector.tls_config()) else { return Ok(None) };
        let mut server =
            ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(configs.nodes.clone())?));
        server.transport_config(transport()?).max_incoming(MAX_CONNECTIONS);
        let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(calling)?));
        client.transport_config(transport()?);
        Ok(Some(Self { server, client }))
    }

    /// Takes over a node's own port, and lets its children [share](Self::share) it.
    pub fn listen(&self, socket: UdpSocket) -> Result<UdpPort> {
        SockRef::from(&socket).set_reuse_port(true)?;
        self.open(socket, Some(self.server.clone()))
    }

    /// For a child: takes, of all that comes to its machine's port, what one caller sends.
    pub fn share(&self, port: SocketAddr, caller: SocketAddr) -> Result<UdpPort> {
        let socket = Socket::new(Domain::for_address(port), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.bind(&port.into())?;
        socket.connect(&caller.into())?;
        self.open(socket.into(), Some(self.server.clone()))
    }

    /// For a child: any free port, which only makes calls.
    pub fn call_from(&self, address: IpAddr) -> Result<UdpPort> {
        self.open(UdpSocket::bind((address, 0))?, None)
    }

    fn open(&self, socket: UdpSocket, server: Option<ServerConfig>) -> Result<UdpPort> {
        let mut endpoint = Endpoint::new(Default::default(), server, socket, Arc::new(quinn::TokioRuntime))?;
        endpoint.set_default_client_config(self.client.clone());
        Ok(UdpPort(endpoint))
    }
}

impl Drop for UdpPort {
    fn drop(&mut self) {
        self.0.close(0u32.into(), b"");
    }
}

impl UdpPort {
    /// Its number.
    pub fn number(&self) -> Result<u16> {
        Ok(self.0.local_addr()?.port())
    }

    /// Calls the node that has this address, and that a TCP connection has just reached at `reached`.
    pub async fn dial(&self, address: &str, reached: SocketAddr) -> Result<Connection> {
        Ok(self.0.connect(reached, host_of(address))?.await?)
    }

    /// For ever, gives each node that calls to `converse`.
    pub async fn serve<F: Future<Output = ()> + Send>(
        &self,
        converse: impl Fn(Caller, Connection) -> F + Clone + Send + 'static,
    ) {
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        while let Some(incoming) = self.0.accept().await {
            // A forged address takes no place.
            if !incoming.remote_address_validated() {
                _ = incoming.retry();
                continue;
            }
            let Ok(place) = places.clone().try_acquire_owned() else { continue };
            let (address, converse) = (incoming.remote_address(), converse.clone());
            tokio::spawn(async move {
                match shake_hands(incoming).await {
                    Ok((connection, name)) => {
                        converse(Caller::of_node(address, name, place), connection).await
                    }
                    Err(error) => warn_sparingly(format_args!("no QUIC with {address}: {error:#}")),
                }
            });
            tokio::time::sleep(HANDSHAKE_INTERVAL).await;
        }
    }
}

async fn shake_hands(incoming: Incoming) -> Result<(Connection, String)> {
    let connection = tokio::time::timeout(IDLE_TIMEOUT, incoming).await.context("it was too slow")??;
    let chain = connection.peer_identity().and_then(|it| it.downcast::<Vec<CertificateDer>>().ok());
    let name = name_in(chain.as_deref().and_then(|it| it.first()).context("it showed no certificate")?)?;
    Ok((connection, name))
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tokio::time::Instant;

    use super::*;
    use crate::{Authority, Certificate};

    /// The clock moves only to the next timer, so this does not depend on the machine's speed.
    #[tokio::test(start_paused = true)]
    async fn handshakes_are_paced() {
        let folder = tempfile::tempdir().unwrap();
        let authority = Authority::create(&folder.path().join("cluster.json"), "1").unwrap();
        let path = authority.issue("a-1", vec!["host".into()]).unwrap();
        let own = Certificate::read(&path, &path).unwrap();
        let node = json!({"name": "a-1", "site": "a", "role": "server", "address": "host:1"});
        let tls = json!({"authority": authority.certificate});
        let cluster = json!({"cluster": "1", "layout": "main", "secret": "", "nodes": [node], "tls": tls});
        let cluster: loft_cluster::ClusterFile = serde_json::from_value(cluster).unwrap();
        let acceptor = Acceptor::tls(&authority.certificate, &cluster.nodes[0], &own, &own).unwrap();
        let connector = Connector::showing(&cluster, Some(&own)).unwrap();
        let quic = Quic::new(&acceptor, &connector).unwrap().unwrap();
        let [node, caller] = [(); 2].map(|()| quic.listen(UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap());
        let (address, started) = (node.0.local_addr().unwrap(), Instant::now());
        tokio::spawn(async move { node.serve(async |_, connection| _ = connection.closed().await).await });
        for _ in 0..20 {
            _ = caller.dial("host:1", address).await;
        }
        assert!(started.elapsed() >= 19 * HANDSHAKE_INTERVAL, "{:?}", started.elapsed());
    }
}
