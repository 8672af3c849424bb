# A cluster that was created twice

**How it showed.** In seed 2200500165, at `79223ee4`, two servers had different first rulings.

**What happened.** Of three servers, s0 was cut off 80 ms after the start, before it had heard anybody. s1 and s2 created the cluster, and committed a ruling. The disk of s1 then went back, with no trace, to a snapshot from those 80 ms, and s1 found itself alone with s0. Both were new, both were in term 0, and they were a majority.

**Why it is not fixed.** Every byte on both disks, and every message between them, is as in a first start with s2 down.

| option | result |
|---|---|
| Count a new server as doubtful, as one that has restarted is | It ends the case. But three servers then need all three to create a cluster, and nine need eight, so no layout could be made while a site is cut off |
| Note the first start on disk | The rollback takes the note away |
| Wait longer for the third | It only asks for a longer cut |

It takes a snapshot from between a folder's creation and its first vote, while another server has never been reached. I first put it among what no program can know. A second reader objected that the first option ends it and costs only time, so it is a known issue, with `a_cluster_is_created_only_once`. The simulator still makes this fault, and its check was not widened, so that seed fails.
