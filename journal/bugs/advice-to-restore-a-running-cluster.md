# Advice to restore a running cluster

**Found by** a model, as a lead that was then reproduced.

**How it showed.** 0.2.0 restored a cluster, which was upgraded. One server was restored again from the same file. It was refused, and status said to restore every server, which would have thrown away all edits since.

**Cause.** A seed from 0.2.0 has no origin, so the two count as different. The message had one cure for all cases.

**Fix.** It now says to start that server on an empty folder if others are serving. That was tried, and works.

**Rejected.** Admitting the server. The two seeds differ in their register and epoch, which every server must have alike at one ruling.

**Test.** `servers_from_another_backup_or_from_none_do_not_mix_and_say_so` checks the advice.
