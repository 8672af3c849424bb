# Splitting the node

`node` had 15,000 lines, and was the slowest crate to build: 505 s of processor time at `opt-level = 2`. `exchange` used `editor` for six small files.

| crate | has | why there |
|---|---|---|
| `drawing` | how a shape is drawn, and a typed value read | `editor` and `exchange` must agree on both. `geometry` and `figure` had to come too, and the camera stayed |
| `sockets` | ports, WebSockets and their threads | Nodes and machines both listen, and none of it needs a `Node` |
| `status` | what nodes and machines say of themselves, and the client that asks | A server reads a machine's answers, and a machine a server's. So those types lie below both |
| `machine` | the door, the children and the mirror | It is above `node` |

**A machine above the node, or below it?** `loft serve` is a node with a machine around it, so each used the other. Below, a machine would have needed a trait for its resident server, and some thirty shared names would have moved with it.
Above, the node takes one function, which is given that server and gives what the port serves. `loft_node::hosting` lists all else that a machine may use, and `Node` stays private.
In the profile `checks`, `node` now takes 203 s and `machine` 85 s. The split was not timed by itself.

## What is left

- **`past/` is still in `node`.** Its routes use over a dozen parts of `Node`, and the engine, the status and `live.rs` call into it. As a crate it would make `Node` public, or need a trait as wide.
- **A relay still uses `server`,** for `loft_server::serving`, `Entry`, `CopyId`, `Beat` and the default limits. A crate for the audience would take those, `Source`, `vet`, and nine files of `copies/`. None of them needs the server's context.
- **`api` and `client` still use `editor`,** for `Repeat`, which drives one. So a change of a gesture still builds them.
