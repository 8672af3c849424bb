# The editor's rare states, and four small bugs

The tour had left out whatever needs a race, a fault or a limit. Most of it could be had on a real cluster after all. A
"Waiting" constraint takes two copies at one cut-off site. A flood takes 50,001 edits in one task of the worker, and the tab
still ended with a native copy's digest. A progress text takes a request that is held back. Only a digest mismatch, full
storage, and a history with parts missing are doctored.

One picture showed a false promise. With the browser's storage full, a notice said so for nine seconds, while the top bar's
menu went on saying "Your edits are kept in this browser". The state now lasts as long as the fault does. The rest was small: "1 shapes",
a time in microseconds of UTC, an empty **From** box for a deleted release, and the count of changed constraints hidden under 50 rows.

## A colleague's colour

| option | same in every tab | distinct |
|---|---|---|
| from the person's random id | yes | three people clash a third of the time |
| each tab hands colours out, as before | no | up to eight |
| a person's own tab picks one, and tells the others | yes | up to eight |

The third costs one field on the presence card. Of two people with one colour the later gives way, by the times on
their cards, so a wrong clock only changes which of them does. That takes one new connection, in the newcomer's first moment.
Past eight people colours are shared, and the name beside the cursor tells them apart.

## Flow during a drag

The inspector's list was frozen in a drag because gathering a hub's constraints takes milliseconds. But the list shows at
most 40, whose names are known, and their flow can be read without the rest. The whole call for the panel, made five times a second,
now has a median of 0.2 to 0.5 ms, and took at most 2.2 ms in 149 calls. That is in Chromium on 250,000 shapes, dragging each of
the four blocks, with no other edits arriving and a load average near 50. Two of those shapes have over 1,700 constraints.

## Typing ahead

Only the worker knows whether a click opens a text box. The page now holds keys from such a click until the worker answers, and then
gives them to the box or runs them as shortcuts. Holding them after every click would be simpler, but a held Ctrl+V cannot be
played again, so it is done only for the text tool, a gap, a double-click and Enter.

## Breaking words

Breaking any word that does not fit would split "Turbocharger" to gain a larger font, so only words of over 20 characters are broken. I first
applied that to imported labels too. A test of the export failed, rightly: those have a size of their own, and stay readable unbroken.
