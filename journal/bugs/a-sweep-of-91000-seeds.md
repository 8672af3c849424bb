# A sweep of 91,000 seeds

They were fresh, of 19 kinds, and ran on 201ec9fc. 59 failed. Two causes are fixed: [a name that was judged too soon](a-name-that-was-judged-too-soon.md), and [a panic](a-refusal-that-dropped-nothing.md).
These stayed. They replay at `5b66cad1`, where the first seed of each row with a * was a test that was expected to fail.

| what shows | seeds | what is known |
|---|---|---|
| Lost work is in no inbox * | 2300130133, 2000133552, 1300131313 and ten more | All but one have forks. Not traced |
| A notice of work that is not lost * | 300133311, 300134483, 2300131568 and six more | All have forks or freezes. Not traced |
| A copy syncs without a notice | 3300131444 | Forks. Not traced |
| Two servers' records differ * | 3000130887 | Forks, and a change of servers. Not traced |
| A verdict is reported twice *, or is not what the checker expects | 2000135664, 2000137645, 2300132532, 2300130953 | Forks. Not traced |
| Something frozen changes with no breach * | 3300131518 | Forks. Not traced |
| Forked edits are out of their places | 3000133411 | The words of [a known case](two-seeds-that-stay-open.md). Not traced |
| A server serves without saved edits * | 405130800, 200133302, 405133689 | In each log it woke from rest beside a disk that had just been rolled back with no trace. Its bookmark makes it a witness, and that peer's word completes its majority |
| The same, at a new server | 1720131105 | It began on an empty folder while an old server was down. Not traced |
| A copy never saves * | 300133254 | After many power cuts it opened at a server with a damaged folder. Servers then said for a minute that they lack edits which it has seen. Not traced |
| A site has not joined after a minute | 3000130688, 3000132000 | In the first it was still copying small volumes, as [is known](two-seeds-that-stay-open.md) |
| Edits are overdue in a calm run | 132213 | That costs a replay. Not traced |
