# Three faults of the latest fixes

**Found by** the model testers `away` and `mend`, who were asked to break those fixes. The first two have since been fixed: see [work that had yet to arrive](work-that-had-yet-to-arrive.md) and [a sealed stream that looked lost](a-sealed-stream-that-looked-lost.md).

| how it shows | cause | test that is expected to fail | lead |
|---|---|---|---|
| Work that is saved at one site only is replaced unseen, and its author, who has reopened at another, never hears. | `Watch::inherit` takes a write that the layout has yet to get for fallen, and drops the claim. It drops the grave of such a deletion too. | `a-loser-who-reopened-elsewhere-is-not-told.py` | Keep such claims dormant, in later keepsakes too, and inherit them once the layout has the write. |
| Set-aside edits are handed back though nothing is lost. | `lacks_input_of` takes any absent attribute for lost, and a rejected formula leaves nothing of its output. | `an-edit-on-a-rejected-formula-is-handed-back.py` | Look for lost inputs only if the servers lack something that the edits were made on. |
| With five servers up, one slow clock sets its site's time back. | Until five clocks agree, a server's time is no later than what most of its own site shows. | `one_slow_clock_of_five_sets_no_site_back` | None. |

The third is the price of keeping a few fast clocks from pushing the time. One slow clock and four right ones look just like one right clock and four fast ones, which are
a minority of nine too. Being behind passes when another server starts, and being ahead lasts for good, so that fix stays.
