# Saved, while another tab's edit waits

| | |
|---|---|
| found by | The model testers `together` and `tabs` |
| how it showed | A tab said "All your edits are saved" while a closed tab's edit stayed in the browser. With its storage cleared it still said that edits were kept. After a restore from backup it promised to save them. |
| cause | A tab read the shared store only at its start. |
| fix | It looks every two seconds for other tabs' edits that its layout lacks, and the top bar says so and offers a reload, which sends them. It notices when its store is closed, and mentions an earlier cluster's store once. |
| test | "a tab says so while a closed tab's edit waits" in `storage.test.ts` |
| cost | Sending them takes a reload, since a running copy cannot take over a journal. |
