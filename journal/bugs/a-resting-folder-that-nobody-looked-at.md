# A resting folder that nobody looked at

**Found by** a tester, with `operator-status-well-with-resting-folders-gone`.

**How it showed.** A resting layout's three folders were removed in turn. `loft status --all` exited with 0 after each, and the layout was lost.

**Cause.** A machine answered for a resting server with what that had said as it came to rest.

**Fix.** The machine keeps a hash of the names, inodes, sizes and change times of the folder's files. It compares that for each answer, and every 5 s. If it differs the server is not called well, and is run at its turn, reading its whole folder back.
Machines report such servers to the planner, since Prometheus scrapes only layouts that are awake.

Reading the bookmark from the log would miss every other file. Waking for each status would end rest for a cluster that is watched. A sector that rots with no write is still found only by the daily waking.

A running server had the same fault, since its open files go on taking writes. It now looks for its folder every second and for each status, and starts again if that has gone.

**Tests.** `a_resting_server_is_not_called_well_until_its_lost_folder_is_refilled` and `nor_is_one_that_is_running`.

**Cost.** One `stat` for each resting file every 5 s. A `chmod` wakes the layout once.
