# A cluster that was created twice

**How it showed.** In seed 2200500165, at `79223ee4`, two servers had different first rulings.

**What happened.** Of three servers, s0 was cut off 80 ms after the start, before it had heard anybody. s1 and s2 created the cluster, and committed a ruling. The disk of s1 then went back, with no trace, to a snapshot from those 80 ms, and s1 found itself alone with s0. Both were new, both were in term 0, and they were a majority.

**Cause.** Every byte on both disks, and every message between them, is as in a first start with s2 down. A folder that looked unused was believed, though no other folder is.

I first put it among what no program can know. A second reader objected that waiting ends it, and costs only time.

| option | result |
|---|---|
| Note the first start on disk | The rollback takes the note away |
| Wait longer for the third | It only asks for a longer cut |
| Believe the run that was given `--new` | A machine's snapshot can hold that command too, and people have [used it on a lost disk](new-on-a-lost-disk.md) |
| Count every new server as doubtful, as one that has restarted is | It ends the case. But a layout of three whose third machine is dead could then never replace it, since that takes an arbiter |
| Claim each first start in the directory | It is safe, but every server's first start would wait for a ruling of `main` |
| Let two whole sites of three begin, if none of their servers has ever heard of the third | Any two such sets share a whole site, of which only a minority may have gone back. I believe it is safe, but the model has no first start to check it with, and it helps only a cluster whose third site has never been reached. Not built |
| **Doubt a new folder, unless a running process knows that its server has never run** | Chosen |

**Fix.** A folder that looks unused is doubtful, like any other at a start. Two memories can say more, since they do not go back with a disk. A panel lists the runs that are older than it, as before. And a machine that has had the arbiter confirm that a layout is yet to open knows that its server has never run, until it starts that. Such a server reports itself as confirmed, which 0.5.0 understands, so no message changed.

**Cost.** The first layout's first verdict needs eight servers of nine, or all of three, as after a power cut. Its `sync` needed all of them already. A later layout's needs a majority, unless a machine restarts between the founding and its server's first vote.

**Tests.** `a_cluster_is_created_only_once`, and a scenario in the server's `restart.rs`. In the simulator, the machines of even seeds know that their first start is the first, and those of odd seeds do not. In half of the even seeds some machines have forgotten, as after a restart.
