# Presence was refused by a node that was starting

**Found by.** The whole lane of browser tests, in which five scenarios that restart servers failed.

**How it showed.** Tabs logged "Presence: the server is catching up", as if they had been turned away.

**Cause.** A node that starts now takes no token until it is briefed. Presence gave that passing state as a refusal.

**Fix.** It hangs up with no reason, and the tab dials another node, as it did already.

**Test.** Those scenarios, such as "an edit that only one server has stays Saving".
