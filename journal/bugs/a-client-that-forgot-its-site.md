# A client that forgot its site

**Found by** the model tester `clients`.

**How it showed.** A client with an older cluster file started while its site was down, and saved at another. It said `elsewhere` for ever, and with only its own
site up it could not save at all.

**Cause.** A node sent the list of its own site's nodes, with no site name, and a copy took any newer list for its own site's. The true list had the same version,
and was ignored. The tab had the same code.

**Fix.** Every node lists all sites, and `NodeList::ways_in` picks from it for both the native client and the tab. Naming the site in the list and ignoring the
others was the smaller change, but a copy that is away while its own site's servers are all replaced would then never find them, and one whose far servers are replaced
would lose its way out.

**Test.** `a_copy_keeps_its_own_site_for_as_long_as_that_is_listed` in `crates/wire`. **Cost:** a message changed, and is a few hundred bytes longer.
