# Marks after an upgrade

**Found by** a model tester, after an upgrade during a cut. The model tester `oper` then showed that any upgrade while people edit will do.

**How it showed.** Nine servers listed the same 65 writes, and marked from 47 to 60 of them as overridden, for good.

**Cause.** 0.2.0 did not record what an edit had seen, so its marks say "perhaps knowingly". Each server had recorded up to a different edit when it stopped, and recorded the rest exactly.

**Fix.** The register has the latest time up to which any server recorded in the old format, and a backup keeps it. Every answer disregards what edits up to then had seen.

**Not done.** Recording the last edits again from the log would be more exact. But the old format's segments end at different edits too, and the log may have been trimmed.

**Tests.** `servers_that_were_upgraded_at_different_points_mark_the_same_writes`, and `servers_mark_the_same_writes_though_only_one_recorded_them_before_the_upgrade` on real processes.

**Cost.** A few more marks say "perhaps knowingly": those of the last moments before the upgrade, or of a cut that was under way. Servers agree a second or two after they have an arbiter.
