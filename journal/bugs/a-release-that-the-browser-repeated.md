# A release that the browser repeated

**Found by** the model tester `t-web`, with a proxy that reset a connection as the answer began.

**How it showed.** The editor said "There is a release r1 already" of the release that it had just made.

**Cause.** Chromium sends such a request again by itself, and the second finds the name taken.

**Fix.** The page reads the list just before it asks. If the name was free then, and now belongs to a release with this user and this note, it says that the release is made.
It cannot tell its own first request from one that another tab of that user sent in the same seconds, and its words say so.

**Not chosen.** A key in the request would be exact, but servers of 0.2.0 refuse a field that they do not know.

**Test.** "a release that the browser asks for twice is said to be made", which failed before.

**Cost.** One more request for each release.
