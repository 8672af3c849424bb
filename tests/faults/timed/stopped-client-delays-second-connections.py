"""SP7: "No one node, link or packet delays an edit", since both of a copy's connections bring the feed.

Steps: Ann makes 100 edits a second. Ben's two connections pass through a proxy that notes when bytes come. Nine other clients of the
site are stopped with SIGSTOP, so that one of them is likely to have its second connection at the same server as Ben.
Expected: both of Ben's connections go on bringing each edit, about 10 ms apart, as with --control, where nobody is stopped.
Happened: his second brings 60 packets a second, with one gap in ten over 27 ms. So it covers a stall of his first up to 30 ms late, and
not 4. That ends when the others run again.

Cause: `seconds_us` (crates/server/src/copies/audience.rs and rhythm.rs) is both the turn of all second connections and the time at
which a throttled one may next be written to, and `Rhythm::sent` keeps the later of the two.
"""

import contextlib
import itertools
import json
import os
import signal
import socket
import threading
import time

from kits.leads import CONTROL, box, put, save, send, threads_of
from loft import Cluster, Copy, given, need

arrivals = {}


def tap(cluster, address, port):
    """Passes connections on, and notes when each brings anything to the client."""
    listener = cluster.enter_context(socket.create_server(("127.0.0.1", port)))

    def pump(source, sink, times):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                times.append((time.monotonic(), len(data)))
                sink.sendall(data)
        source.close(), sink.close()

    def serve():
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(address.split(":")[1])))
                [it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for it in (near, far)]
                times = arrivals.setdefault((address, len(arrivals)), [])
                for args in [(far, near, times), (near, far, [])]:
                    threading.Thread(target=pump, args=args, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{port}"


with Cluster("--sites", "1") as cluster:
    with contextlib.suppress(OSError):  # so that the servers have no beat, even if this machine is crowded
        [
            os.setpriority(os.PRIO_PROCESS, thread, -8)
            for it in cluster.nodes.values()
            for thread in threads_of(it["pid"])
        ]
    nodes = [
        {**it, "address": tap(cluster, it["address"], int(it["address"].split(":")[1]) + 20)}
        for it in cluster.info["nodes"]
    ]
    file = cluster.dir / "tapped.json"
    file.write_text(json.dumps({**cluster.info, "nodes": nodes}))
    ann, ben, others = Copy(cluster, "a"), Copy(cluster, "a", file=str(file)), [Copy(cluster, "a") for _ in range(9)]
    save(ann, box("A"))

    def work():
        for n in itertools.count():
            send(ann, put({"A.x": n}))
            time.sleep(0.01)

    threading.Thread(target=work, daemon=True).start()

    def look():
        """For each of Ben's connections, the busier first, its packets a second and its 90th percentile gap in ms."""
        began = time.monotonic()
        time.sleep(4)
        times = [[t for t, _ in it if t > began] for it in list(arrivals.values())]
        gaps = [sorted(b - a for a, b in itertools.pairwise(it)) for it in times if len(it) > 40]
        return sorted(((len(it) // 4, round(it[len(it) * 9 // 10] * 1e3)) for it in gaps), reverse=True)

    time.sleep(2)
    before = look()
    given(len(before) == 2 and before[1][0] > 0.85 * before[0][0], f"his connections differ already: {before}")
    if not CONTROL:
        [it.process.send_signal(signal.SIGSTOP) for it in others]
    time.sleep(1)
    after = look()
    print(f"before: {before}; after: {after}")
    given(len(after) == 2, "he has lost a connection")
    need(after[1][0] > 0.75 * after[0][0], "other clients hold up his second connection")
