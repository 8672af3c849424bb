//! A copy behind a steady line of 256 kbit/s.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{Cluster, Copy, assert_converged};

const BYTES_PER_SECOND: f64 = 32_000.0;
const PACKET_BYTES: usize = 1448;
/// A connection that has brought this much has begun the download.
const BEGUN_BYTES: usize = 20_000;

/// What the nodes send shares it.
struct Line {
    is_slow: AtomicBool,
    free: Mutex<Instant>,
    /// The bytes that each connection has brought.
    carried: Mutex<Vec<Arc<AtomicUsize>>>,
}

impl Line {
    /// Also gives a cluster file that leads through it.
    fn to(cluster: &Cluster) -> (Arc<Self>, PathBuf) {
        let line =
            Arc::new(Self { is_slow: false.into(), free: Instant::now().into(), carried: Mutex::default() });
        let (mut file, path) = (cluster.file.clone(), cluster.dir().join("line.json"));
        for node in &mut file.nodes {
            let (listener, line) = (TcpListener::bind("127.0.0.1:0").unwrap(), line.clone());
            let address = std::mem::replace(&mut node.address, listener.local_addr().unwrap().to_string());
            std::thread::spawn(move || {
                listener.incoming().flatten().for_each(|near| _ = line.join(near, &address))
            });
        }
        file.write(&path).unwrap();
        (line, path)
    }

    fn join(self: &Arc<Self>, mut near: TcpStream, address: &str) -> std::io::Result<()> {
        let (mut far, carried, line) =
            (TcpStream::connect(address)?, Arc::<AtomicUsize>::default(), self.clone());
        self.carried.lock().unwrap().push(carried.clone());
        [&near, &far].iter().try_for_each(|it| it.set_nodelay(true))?;
        let (mut from, mut to) = (near.try_clone()?, far.try_clone()?);
        std::thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        std::thread::spawn(move || {
            let mut packet = [0; PACKET_BYTES];
            while let Ok(size @ 1..) = far.read(&mut packet)
                && near.write_all(&packet[..line.carry(size)]).is_ok()
            {
                carried.fetch_add(size, Relaxed);
            }
            near.shutdown(Shutdown::Both)
        });
        Ok(())
    }

    fn carry(&self, size: usize) -> usize {
        if self.is_slow.load(Relaxed) {
            let mut free = self.free.lock().unwrap();
            *free = Instant::now().max(*free) + Duration::from_secs_f64(size as f64 / BYTES_PER_SECOND);
            let due = *free;
            drop(free);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        size
    }

    fn downloads(&self) -> usize {
        self.carried.lock().unwrap().iter().filter(|it| it.load(Relaxed) > BEGUN_BYTES).count()
    }
}

/// It takes over 8 s on the line.
fn paste() -> Value {
    let label = || format!("{:x}{:x}", rand::random::<u128>(), rand::random::<u128>());
    let valve = |n| json!({"op": "create", "shape": format!("V{n}"), "kind": "box", "label": label()});
    json!({"op": "batch", "edits": Vec::from_iter((0..8_000).map(valve))})
}

#[test]
fn a_copy_on_a_slow_line_downloads_the_layout_once() {
    let cluster = Cluster::start(&["--sites", "1"]);
    let mut colleague = cluster.copy("a");
    colleague.save(paste());
    colleague.sync();
    let (line, file) = Line::to(&cluster);
    line.is_slow.store(true, Relaxed);
    let copy = Copy::open(&file, "a");
    assert_eq!(line.downloads(), 1);
    assert_converged(&mut [colleague, copy]);
}

#[test]
fn a_copy_on_a_slow_line_downloads_a_paste_once_on_each_connection() {
    let cluster = Cluster::start(&["--sites", "1"]);
    let (line, file) = Line::to(&cluster);
    let (mut colleague, mut copy) = (cluster.copy("a"), Copy::open(&file, "a"));
    copy.save_box("A", 0);
    line.is_slow.store(true, Relaxed);
    colleague.save(paste());
    copy.save(json!({"op": "set", "values": {"A.x": 1}}));
    copy.sync();
    assert!(line.downloads() <= 2, "it began {} times", line.downloads());
    assert_converged(&mut [colleague, copy]);
}
