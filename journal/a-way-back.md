# A way back from a lost site

**The problem.** A site was lost, and the other two then restarted. A server that has started cannot tell that its disk is not an older one, so six of nine do not vote, and `abandon-site` needs an arbiter.

| option | |
|---|---|
| Start the lost servers on empty folders | Works, and needs their addresses and machines |
| Force a new set of voters, as etcd does | A second way to change the panel, outside the log. Two uses at once make two clusters |
| **Count the site's silent servers as having answered from empty disks** | Built. Rejoining already ends once all have answered, so it gives up no more than the first option. The site is then abandoned by an ordinary ruling |

Every other server must answer, so the best log that is left is the floor. The word is not stored, and ends once the server votes. It changes no message, so it needs no level.
What can be lost is a ruling that only the lost site and a wiped or rolled-back disk had. The command names that whether or not there is an arbiter, since `--yes` comes before it looks.

## A stranded copy

A copy that saw an edit which was then written off can be served by nobody, and may be the last to have that edit. A tab already made its user download it before reopening. `loft client` only said `stranded`.

It now writes a layout file and reloads, once a `sync` of all sites has succeeded and no node has served it for five seconds more. A branch was the other choice. But a copy keeps no past edits, so the step would be a
difference from the live layout, and would also take back all that colleagues have done since. It reloads by handing over to a new process, as for an upgrade: a copy's vector never goes back, and a new run already puts
unsaved edits on trial. A new run on a folder writes the same file before it gives up saved edits of its own.

**Left.** A new run, or a tab that is reloaded by hand, replaces a stored copy that has only colleagues' lost edits without a word.
