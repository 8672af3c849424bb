# An import that claimed to have seen

| | |
|---|---|
| found by | The model tester `yard` |
| how it showed | A part list wiped a value that a colleague saved while the server was answering, and nobody was told. |
| cause | The tab made the server's edit with its present sight, so the edit named the colleague's write as knowingly replaced. |
| fix | The import has the sight of when the file was sent. It is refused if a value that it writes has been written since, and a value that it moves by way of a constraint is a loss to both. |
| test | `an_import_is_not_made_over_what_a_colleague_wrote_since_the_file_was_sent` |
| cost | None. |
