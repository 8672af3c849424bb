# An audit that went in circles

Seed 100000252: a copy could not save for a minute, though its site had a majority.

It had sent one edit by two ways, so its writer was suspected of a fork, and it was given no snapshot until the audit. That needed
batches which only a cut-off site had. For this case a server takes deposits, once its rebuild has been stuck for five silences.

The rebuild never counted as stuck. When no log can help and the trailing copy has moved on, it starts again, and both that and
reading the same logs again counted as progress. Changes to the register made four rulings a second, so the trailing copy had
always moved on.

A rebuild now remembers the batches that it had when it first started again, and since when it has got no further. The audit goes by
that too. The judge does not: there, being stuck permits an ordered rebase, and the mark stays while a long answer is arriving.

The first guess was the new pacing of deposits and dials, which had landed just before. The messages showed instead a welcome with
no layout after it, and every server refusing deposits because it could serve the copy.

## The judge did the same

That fix had no scenario. Writing one showed that the judge's rebuild circled too. With a side of a fork lost and the register changing,
`loft status` never said to order a rebase, and the arbiter would not have counted itself stuck enough to accept one.

| option | against |
|---|---|
| Let the judge go by the remembered dead end | It would permit a rebase while a long answer is arriving |
| **Start again only once the trailing copy has got past the very batch that no log has** | Chosen. Any other start meets the same dead end, so the memory of it is gone, and audit and judge have one rule |

The scenarios first passed without any fix. In the test cluster a job takes less than a tick, so no tick saw the rebuild waiting for its understudy, which is what counted as progress. They now slow the trailing lane.

**Tests.** `a_resender_whose_audit_needs_a_cut_off_site_can_deposit_while_rulings_keep_coming` fails without either fix, and `so_they_do_while_rulings_keep_coming` with only the first.
