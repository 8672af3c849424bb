# Signing out at every address

**Found by** a model, when [tabs were given their own users](a-tab-and-its-user.md). It was a known issue.

**How it showed.** Somebody opened their link at two nodes, and signed out at one. The other stayed signed in for the next person at that browser.

**Cause.** A browser keeps storage for each address, and a pasted token is not revoked, since scripts or another browser may use it.

| option | verdict |
|---|---|
| Trade the token for one that the cluster ends at a sign-out | The cluster cannot tell this browser from the user's others, whose link may be long gone. Whoever shared a viewer's link would sign out all the rest |
| A hidden frame for each node | It misses a node that is down, and browsers give a frame of another site its own storage |
| Send the tab through every node's page | It misses a node that is down, takes a page load for each, and makes a signed-out page redirect wherever its address says |
| **A cookie with the time of the sign-out** | Chosen. It needs no node, and waits for a tab that is closed |

**Fix.** Signing out sets the cookie for the host and each domain above it. An address that finds a later one than when it stored its secrets forgets them, as it loads and twice
a second. A sign-in through the provider at another address ends in the same way.

**Unrelated hosts,** such as two IP addresses, share no cookie. For those the tab is sent through their pages after all. We had turned that down because a signed-out page would redirect wherever its address
says. It need not redirect: it steps back in the tab's history, and the list of hosts stays with the page that signed out. The address names the cluster, which only its users know, so a stranger's link signs nobody out.
Hosts are asked first, so one that is down costs 2 s and no error page. It is missed. A second reader holds that trading a pasted token for one that the cluster can end would reach it, so that is a known issue.

**Cost.** Loft now sets a cookie. It holds a time and no secret.

**Test.** "signing out reaches this browser at other nodes, and no other browser", in `web/tests/access.test.ts`.
