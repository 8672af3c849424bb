# An old client that an upgrade stranded

**Found by** a tester, with `feed-a-plain-move-strands-an-old-client`: 3 of 3 runs.

**How it showed.** At about 200 moves a second, one of three 0.4.0 clients with no folder never handed over, and its 33 applied edits were never saved. Three of three with folders handed over, and each lacked 7 to 10 `saved` events. At under 50 a second, 24 of 24 handed over.

**Cause.** From level 7 a move has a full checksum, which 0.4.0 cannot read. It then hears nothing more, and with no folder it hands over only if all is saved.

**Open.** No fix was tried, for lack of time. A test needs the program of 0.4.0. That cannot be changed, so nodes would have to confirm an old copy's edits before they send it what it cannot read.
