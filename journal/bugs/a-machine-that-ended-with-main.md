# A machine that ended with its server of `main`

**Found by** a tester, with `operator-replace-takes-a-new-layout-with-it`, `operator-replacing-main-ends-a-machine-that-others-need` and `operator-replace-says-to-delete-other-layouts-folders`.

**How it showed.** A `loft serve` process ended when its server of `main` was retired, though it ran other layouts' servers too. That befell a layout created during a replacement, and any machine that was off past `replace-after`.
The directory then forgot the machine, and `loft cluster` said that its folder could be deleted. It said so of joined machines too.

**Cause.** Other layouts were looked for only as a change began, only if a person asked for it, and only on machines that had not joined.

**Fix.** The directory keeps any machine that has a server, and drains one that `main` has left. Its process goes on as a plain machine for as long as it holds a data folder, and exits with 78 after that. `loft cluster` asks the directory before it calls a folder spent.

Refusing to place layouts on leaving servers would mend only the first case. Replacing `main`'s server last would leave the directory short of a server for as long as any layout waits for that machine.

**Tests.** `a_retired_servers_machine_goes_on_until_another_layouts_only_server_has_moved` and `a_folder_that_holds_another_layout_is_not_said_to_be_spent`.

**Cost.** The machine's other servers restart once.
