# A clock behind its certificate

**Found by** the model testers `disks` (servers), `core` (clients and relays) and `upkeep` (expiry).

**How it showed.** A machine whose clock was two days behind refused every certificate as not yet valid, so a wrong clock counted as
a dead server. And all of a cluster's certificates expired in one second, with no word from anything that was running.

**Cause.** Certificates start one day before they are made, and each end went by its own clock. Expiry was looked at only at a start.

**Fix.** Loft's own programs check a certificate as of its start, if that is later than their clock. Backdating further would not help
existing certificates, and Apple's systems limit the whole span. The cluster's date would not help a client, which has none before it
connects. Status, a metric and an alert report the last 14 days. A renewal keeps the hosts of the certificate that it replaces.

**Left.** A clock that is past a certificate's end still refuses it. To take it would be to give up expiry, which is the only end that a
stolen certificate has. Checking as of the end of the node's own certificate, if that is earlier, was considered: a node that missed a renewal would
then take the old certificates for ever, and a client has none to go by. `a_clock_that_is_years_ahead_takes_a_new_certificate` is expected to fail.

**Tests.** `a_clock_that_is_behind_refuses_only_what_a_right_one_would`, and the unit test of `days_left`.

**Checked by a second model.** The argument holds for a client. A clock that is years ahead, shown a good certificate, sees what a right one sees years later from a thief. A server could instead believe
the date that most of its peers tell under their own certificates. So for servers it holds only if expiry must also end a majority of stolen keys, which a copied `certificates` folder makes likely.
