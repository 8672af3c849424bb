# Neighbours on a machine

Figures are from `bench/neighbours.py`: three runs by turns, of release builds without LTO, on a 32-core EPYC that other work kept at a load of 100 to 160.

## UDP behind one port

A machine's children had only TCP between sites, where a lost packet holds up all behind it.

| option | against |
|---|---|
| a port for each child | the firewall must open a range |
| the machine passes datagrams on, by connection id | two more wake-ups on an edit's path, in a process that all layouts share |
| a kernel filter chooses the socket | the classic kind goes by index, which shifts when a socket closes. The other needs privileges |
| **a socket on the machine's port for each caller, connected to it** | a socket for each link. A router that changes source ports leaves only TCP |

The caller names its UDP port in the hello of its TCP link. With 80 ms and 2% loss, p99 to the last copy fell from 137 to 140 ms to 59 to 63. `main` on its own port had 60 to 90.

A trap: a hello named the cluster and its founders, which two layouts can share, and TCP had the layout in its path. A call by UDP that came just after a child had gone would have reached `main`'s
server on that port, and been believed. The hello now names the layout.

## The door

240 copies, 300 edits a second for 8 s, three machines. Handed over, as Loft's own clients are, they cost the three doors 0.13 to 0.15 s of processor in all, opening included.
Passed on message by message, as browsers are, they cost 11.4 to 11.9 s. Real browsers take fewer, larger messages. No difference in delay showed (p50 29 to 32 ms against 27 to 31), but the one process
that held all copies set that, so it shows only that the door adds under a few milliseconds. Handing browsers over would need the layout's name before TLS, and a browser sends none.

## A flood

Three machines on two cores. A calm layout makes 100 edits a second, and nine clients offer another 60,000.

| the calm layout, ms | p50 alone | beside the flood | p99 alone | beside the flood |
|---|---|---|---|---|
| children in the machine's session | 1.6 to 1.9 | 2.2 to 2.6 | 6.0 to 7.8 | 11.7 to 16.7 |
| **a session each** | 1.4 to 1.8 | 1.6 to 1.9 | 5.9 to 8.6 | 7.6 to 8.5 |

Linux shares processors between sessions first, so a server with ten busy threads gets no more than one with one. It takes one call and no rights.
A lower priority for a busy child cannot be taken back without privileges. A cgroup each would also work in containers, and could bound memory and disk, but needs one delegated to the service.
I had none to test on, so it is not built. A flood's effect on a real disk's fsyncs is not measured.
