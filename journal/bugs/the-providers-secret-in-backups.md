# The provider's secret in backups

**Found by** a model that read the code. The manual admitted it.

**How it showed.** Whoever could read a backup could act as Loft at the provider.

**Cause.** A backup took the provider's record whole.

**Fix.** It leaves the secret out, and notes that there was one. A sign-in at a restored cluster then says what an administrator must do, and the links between people and users stay.

Sealing it with the cluster's secret was rejected, since a restore is for when that cluster is gone.

**Test.** `a_backup_has_the_links_and_no_invitation_or_client_secret`.

**Cost.** One command after a restore. Earlier backups still have the secret.
