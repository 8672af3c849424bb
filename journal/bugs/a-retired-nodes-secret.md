# A retired node's secret

**Found by** a model that read the code. The manual admits it, and it is **not fixed.**

**How it shows.** The cluster file that a retired server was started with still exports the layout, as the administrator. `a-retired-nodes-secret-still-works` is expected to fail.

**Cause.** One secret is the administrator's password, the nodes' password, and the source of the key that signs tokens, slips and drafts.

**No rule at the servers can fix it.** A retired node's file and an administrator's have the same secret, and neither must show a certificate. So whatever refuses the one refuses the other, and every token too, since that disk can sign any. Any fix replaces every administrator's file and every token at least once.

| option | verdict |
|---|---|
| `loft cluster retire` changes the secret | Tried by hand on three servers, one at a time. With one changed, the new secret did not work. With two, the old secret and a user's token were refused, and an export with the new one waited for the third. With three it worked. So each retirement would stop `sync`, end every token and break other administrators' files. Machines are also replaced with nobody present |
| The node wipes itself | It does not own the file, which may be the administrator's, and most retired nodes are dead |
| A certificate for the administrator | Plain clusters have none, browsers and `curl` show none, and the disk can still sign an administrator's token |
| A key pair for each node, with only a hash of the administrator's secret | The real fix, and not built. Tokens would name their signer and end at its retirement, unless others sign them again. It needs a new kind of file for nodes, a way to enrol one, and new tokens. Nodes also call each other's administrative routes with the secret, and each of those needs a rule |

Until then: wipe a retired machine, and change the secret if one is lost.
