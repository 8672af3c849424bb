# A second layout opened late with no network

**Found by.** A tester, with `record-second-layout-opens-offline-late`.

**How it showed.** With silent servers, the stored copy of any layout but `main` opened after 10 s.

**Cause.** The client first waited for every machine to say where that layout is.

**Fix.** With a stored copy it waits 2 s for that, as it does for `main`.

**Test.** None in the crates, where no test asserts how long something takes. The script was run again.

**Cost.** If the machines are slower than that, the client goes through the servers in its file, which pass it on.
