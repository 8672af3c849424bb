# Strangers at a user's address, and their handshakes

**Found by** models that read the limits. It was a known issue, and half of it had no test.

**How it showed.** 512 idle connections from one address kept out every user behind the same router. Handshakes and requests for the editor's files
could keep all of a node's socket threads busy.

**Cause.** A full address refused the newcomer, so the oldest strangers always won. Nothing bounded the work that is done before a caller is known.

**Fix.**

- The newcomer takes the place of the oldest connection from its address that has shown no token. A user's HTTP request is never given up for that.
- Connections that have shown neither a token nor a secret take turns, step by step, so together they have one thread. That covers the handshake, parsing
  and the editor's files with one rule.
- QUIC does its handshakes in tasks of its own. Only nodes have cause to call there, so it takes up to 200 a second.

| considered | why not |
|---|---|
| A rate of new connections for each address | Users at that address wait behind the flood, and many addresses add up |
| Spare a stranger for its first second | 512 new connections a second would then keep users out |

**Still open, and no fix is possible.** A user is a stranger until its first message has come. If 512 more arrive from its address in that time, it is pushed
out and must dial again. A node has only so many places, and any rule for choosing among callers that look alike drops the user as often as the others.
`a_user_who_is_slow_to_sign_in_is_not_pushed_out_…` is expected to fail. The 16 steps of signing in through a provider that an address may have under way are
shared in the same way.

**Cost.** When thousands of copies reconnect at once, their handshakes have one thread, where they had four.

**Tests.** In `crates/link`: `strangers_keep_out_no_user_who_shares_their_address`, `strangers_together_keep_one_thread_busy` and `handshakes_are_paced`.

**Checked by a second model.** The argument holds for a browser, which can prove nothing before it has a connection, and whose every earlier byte a stranger can copy. It shows that some flood succeeds,
and not that 512 connections must. A native client could carry its proof in its first packet, so for those it is a cost.
