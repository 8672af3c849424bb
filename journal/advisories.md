# Two advisories that come with raft-rs

## Problem

A review of the dependencies found that nothing checks them for advisories, and that `raft` 0.7.0 brings two. It is still the newest version in the
registry. `cargo tree -i` shows that nothing but raft-rs and its code generator uses either crate.

| advisory | crate | what it says |
|---|---|---|
| RUSTSEC-2024-0437 | `protobuf` 2.28.0 | Parsing recurses without a limit while it skips unknown groups, so crafted bytes overflow the stack. The fix is in 3.7.2, and version 2 has none. |
| RUSTSEC-2025-0057 | `fxhash` 0.2.1 | The crate is no longer maintained. No fault is reported. |

These facts are from [the first advisory's pull request](https://github.com/rustsec/advisory-db/pull/2169), [the second's
issue](https://github.com/rustsec/advisory-db/issues/2185), and other projects' issues that quote them.

## Can either be reached?

No, with or without the cluster's secret. This is from reading our code and raft-rs's. No crafted input was tried.

**protobuf.** The fault needs something to parse protobuf, and nothing does.

- Our messages and records are serde types. `consensus/src/translate.rs` fills raft-rs's structs field by field.
- raft-rs and `raft-proto` parse bytes in only two places, both in `raft.rs`: when a leader is proposed an entry whose type is a change of configuration.
- Our `Entry` has a term and data, and no type, so every entry is a normal one. Our `Call` has no proposal, so a peer cannot send one. The only proposal is
  built in `replica.rs`, with the default type. Voters change by [starting a new group](changing-servers-under-a-leaderless-quorum.md).
- Besides that, a link between servers takes no message until its hello has shown the secret.
- At build time, the generator reads only raft-rs's own `.proto` files.

**fxhash.** It has no random key, so the risk would be chosen keys that collide. raft-rs keys its tables by servers' numbers, which come from the roster.
Its one table with bytes as keys is for read-index requests, which we never make.

## Options

None was built or measured.

| option | for | against |
|---|---|---|
| **Keep raft-rs 0.7** | The fuzzer, the simulator and the fault tests have all run on it. | Scanners report both advisories, and its other [costs of age](raft-rs-for-the-arbiters-log.md) stay. |
| Its `prost-codec` feature | prost limits recursion. | `raft` and `raft-proto` depend on `protobuf` 2 whatever the feature, so both advisories stay. |
| A fork of our own | It would clear both. | We would maintain a consensus library, to remove code that never runs. |
| Another project's fork, such as [RMQTT's](https://github.com/rmqtt/rmqtt-raft/pull/16) | By its description, it has protobuf 3.7.2 and another hasher. | We have not read it, and it is kept for one product's needs. |
| openraft | It is kept up. | It runs as async tasks, so a seed would not replay, and the rejoin rule would have to be made and checked again. |
| Our own Raft | It would have no such dependency. | It swaps an unreachable fault for new code under every verdict. |

## Decision

raft-rs stays. Look again if it has a new release, if a new advisory names it, or before using its changes of configuration, its read index or its
encoding, since those would end the argument above.

## Checking for new ones

`cargo audit` fetches its database from GitHub. Our CI reaches only package registries, so it cannot have that database, and a step that passed without one
would check nothing. A maintainer therefore runs [the command](../docs/testing.md#fuzzing) before a release.

**That command has not been run on this tree.** The other dependencies have not been compared with the database, so there may be more than these two.

## Versions at 0.4.0

reqwest went to 0.13 and tower-http to 0.7. The OpenID library's own HTTP client is tied to reqwest 0.12, so it now calls ours through a small adapter, and only one version is built.
tokio-tungstenite stays at 0.29, which axum uses: 0.30 would put two WebSocket implementations in every node. `cargo audit` has still not been run, since its database could not be fetched where this was built.

## At 0.5.0

**Neither lock file could be checked.** The package cache refuses `npm audit` with 405, and `cargo audit`'s database is on GitHub, which is out of reach.

What could be seen is how far behind we are. `cargo update --dry-run` offers one patch release each of `bitflags`, `errno`, `fixedbitset`, `http`, `jni-sys` with its macros, `log`, `slab` and `syn`, and none for any crate that does TLS, QUIC or
compression. It would also add three font crates. We know of no advisory that it would clear, so it was not taken. `npm outdated` in `web/` lists only tools for tests and lints. The lock files of `bench/` and `experiments/` were not looked at.

## At 0.6.0

A model compared `Cargo.lock` with the RustSec database of 2027-01-01, by reading and not with `cargo audit`. Besides the two above it names RUSTSEC-2026-0574 to 0582 (`heapless`, through `rstar`), and
`chrono`, `humantime` and `ttf-parser` as unmaintained. It judged none reachable. Only `humantime` is a direct dependency. `rsa` comes with `openidconnect` and has had RUSTSEC-2023-0071, which needs a private key: Loft only verifies.
