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
Hosts are asked first, so one that is down costs 2 s and no error page.

**Cost.** Loft now sets a cookie. It holds a time and no secret.

**Test.** "signing out reaches this browser at other nodes, and no other browser", in `web/tests/access.test.ts`.

## A host that the tab cannot reach

A second reader held that trading the token would reach a host that is down. The first table's objection stands: that host's token is not known to the page that signs out, so the cluster must end some of other browsers' too. But it can end few.

| option | verdict |
|---|---|
| End every browser's token of that user | Each sign-out reaches the user's other computers, and everybody who shares a viewer's link |
| A row in the register for each browser's token | Pasting would need the arbiter, and a viewer could fill the register |
| The page asks at each load whether it has missed a sign-out | A page whose own host is down opens its stored copy, and dials other nodes |
| **A signed token that names its host and how often its user had signed out** | Chosen. Any node makes it alone. It keeps the pasted token's id, so revoking that ends it |

A sign-out lists the hosts that it reaches by cookie or visit. The account keeps its count, and for each of those hosts the last sign-out that missed it. Every other host counts as missed, which covers a proxy's name that no node knows.
The gate judges this, so open connections end too. A token that was stored before the raise is traded at its page's next load, as older than any sign-out.

Two hosts such as `a.com` and `b.com` had counted as one domain, and were not visited. A shared parent now needs a dot.

The cluster's secret has no account, and was first left out. A browser now stores a token for it too, whose sign-outs have a key of their own in the register. It is the secret in all but that it makes nobody a node or a machine.

**Cost.** A sign-out writes to the register. While a host is silent, the cluster hears 2 s later. The user's other browsers at a missed host must sign in again, and lose their stored copies, though not their unsaved edits.

**Tests.** "signing out ends a token that is stored at a host which it cannot reach", and those in `access/src/sign_outs.rs`.

## What cannot be ended at once

With no arbiter, the page had forgotten its tokens and could not tell the cluster later. A host that was down was never visited. Both failed in silence.

| option | verdict |
|---|---|
| Keep the token until the cluster has heard | It keeps a way in |
| Keep a hash of the token | A page on plain HTTP has no hash function to call |
| **A slip, which the node signs with each welcome, and which is good only for signing out** | Chosen. The browser keeps it before it forgets the token, and hands it in at any node |

Whoever finds a slip could use it to sign its user out again and again. I thought of tying it to the count of sign-outs, but another browser's would then spoil it. So it has a random number, and the account remembers the last 32.

The hosts that are still to be visited are now kept by the browser, and not by the tab. A late visit signs out whoever is there by then, which errs on the safe side. The sign-in page lists what is left, and always names the hosts that were reached, since it cannot know of a proxy's.

**Tests.** "a sign-out that finds no arbiter says so, and is made once there is one", and "a sign-out names a host that is down, and reaches it once it is back".

## Somebody else, at a host that cannot be visited

The page that signs out knows nothing of them. So a new sign-in visits each unrelated host of a node, and leaves **word** there: its slip, and its own host. A sign-out, and each page that it visits, hands in the slips of the hosts that it has not reached, and drops the rest. Two proxies thus meet at a node.

| option | verdict |
|---|---|
| Word in local storage | One visit does for a domain, and the sign-out may be at another port or host of it |
| **Word in a cookie** | Chosen. Other programs in that domain can read it, and can sign its user out once |
| Ask each host first whether it is this cluster's | Built and dropped: a node lets no proxy's page read its answers, unless `--origin` names that |
| Have a visited page send its own word back | It would give slips to whatever address a link names |
| Link the hosts' random ids in the register | Not built. It works both ways and needs no address, but each sign-in would need the arbiter |

**Cost.** A new sign-in loads two pages for each unrelated domain or IP address, and waits 2 s if one is silent. A cluster in one domain, opened by that name, pays nothing.

**Tests.** "a sign-out at a node ends somebody else's sign-in at a host that no node knows", and the same "at another such host".

## Word that works both ways

**Found by** a model that read this page. Both were known.

**How it showed.** Word went one way, from a page that loads to a node's host. So Ann's sign-out at a proxy missed Kari at a node that was down. And any program in that node's domain could read the cookie, and sign its user out.

| option | verdict |
|---|---|
| Link the hosts' ids in the register | Each sign-in would need the arbiter, and a viewer could fill the register |
| A cookie for one host | Every host would need a visit, a proxy in the nodes' domain would lose the word, and other ports could still read it |
| **A sign-out that misses a host hands in the word that it left there** | Chosen. The account already remembers the last 32 that were handed in. A page that holds word asks about it as it loads, and signs its host out |
| **Word counts only beside the slip of whoever signs out** | Chosen. It is signed apart from slips, so it cannot stand for one |

**Tests.** "a sign-out at a host that no node knows ends somebody else's sign-in at a host that is down", which was expected to fail, and `word_signs_nobody_out_without_a_users_slip`.

**Cost.** A page that holds word waits for one more request, for up to 0.5 s. It takes level 9.

**Met on the way.** One run signed out the user's other browser. A slip is first kept with only the hosts that the cookie reaches, and the page's timer can hand that in before the other hosts have answered. Such a draft now waits 10 s. That was the cause by reading: the run did not repeat.

## What is left

- Kari's token at the missed host is forgotten as its page loads, as after the cookie of a sign-out. The cluster does not end it.
- A user of the cluster who also runs a program in that domain can still use word, once.
- If the two hosts never answered this browser together, [no fix reaches her](../limits-that-no-fix-removes.md#a-sign-out-and-a-host-that-it-cannot-visit).
