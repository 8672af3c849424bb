# A sync after a rollback that leaves no trace

**Found by** the project itself, which had written it into the promises as an exception. The model tester `known` showed it on real processes.

**How it showed.** a-1 and a-2 save an edit. a-1's disk goes back in place, and a-2 is silent. a-1 and a-3 make a majority, and `sync` ended without the edit.

**Cause.** A folder that looked intact was believed after 2 s, for every purpose.

**Fix.** It still saves and serves then. But `sync`, and the marks that cuts go by, take its word only once it is a witness: it holds what its whole site had, or what enough
witnesses had to meet every majority. `loft status` names the server that is waited for. Starting that one, even on an empty folder, or replacing it ends the wait.

**A wrong guess.** I first trusted a folder that was made for a new cluster. The simulator rolled one back to that state within 3,000 seeds, as a machine's golden image would.

**Tests.** `restart.rs` in the server's scenarios. The simulator now rolls disks back unseen under the default wait, where it used to make servers wait for their whole site.

**Cost.** With one server of a site dead, restarting another stops `sync`, exports, releases and settlement until the first is started or replaced. A new cluster needs each server started once.

## Why neither this wait nor the one for verdicts can go

Take two histories of a site. In the first, a-2 died, and a-1 restarted with all that it had. In the second, a-1 and a-2 saved an edit, a-2 fell silent, and a-1 went back to just
before the edit. Every running server has the same disk and gets the same messages in both. An answer that is right in the first is wrong in the second, so there must be none until a-2 speaks,
or an administrator gives its disk up.

Verdicts after a power cut that kills a server at each site are the same. Let a-1, a-2, b-1, b-2, c-1 and c-2 commit a ruling while the others are down. Then the power fails, each second server
dies, and each first goes back to before the ruling. The six that start have never heard of it, and see just what they would after a plain power cut. A new ruling under that number would overturn a
final verdict. So verdicts wait, and that stays. The way out is to start the dead servers on empty folders, which a scenario tests.
