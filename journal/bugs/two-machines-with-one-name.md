# Two machines with one name

**Found by** a tester, from reading the code.

**How it showed.** `loft machine join` with a running machine's name and another address was accepted. Each of that machine's seats was then held twice.

**Cause.** Any join was taken for a change of address.

**Fix.** The directory calls the old address, and refuses while another process answers there under that name. A machine with no data folders starts no server until the directory has its address. One that hears that its name has gone to another address stops.

A machine that is cut off cannot be told from one that is dead. Refusing every empty disk at a new address would leave no way to mend a layout that has lost most of its machines, so that join counts as wiping the disk.

**Test.** `no_machine_joins_under_the_name_of_one_that_runs`.

**Cost.** A change of address waits up to 5 s for the old one.
