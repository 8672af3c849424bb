# Looking at every state of the editor

Most states had been seen in one theme, and the history list and an opened release in neither. All the browser scenarios
passed, but they ask whether a text is in the page, not whether it can be seen or is true.

`npm run tour` drives the tests' harness through each state and takes it in both themes. I, a model, looked at every pair.
I did not make it compare pixels with stored pictures: fonts differ between machines, the pictures hold clock times and random
ids, and such a test finds changes, not faults.

The dark theme needed little: its halo was faint. The contrast failures were all in the light one.

| light text | before | after |
|---|--:|--:|
| green on a panel | 3.45 | 4.92 |
| blue on its own tint | 3.81 | 4.77 |
| amber on its own tint | 3.83 | 4.79 |
| red on its own tint | 4.22 | 4.79 |
| grey on blue tint | 4.31 | 4.78 |

The pictures were better at finding untrue statements than ugly ones:

- "A drag moves 3 shapes" stood beside a lone ellipse. Nothing is measured during a gesture, so the last selection's figure stayed.
- A demoted editor was told that five edits waited in the browser, and two pictures later that all were saved.
- "The server cannot be reached", in the releases dialog with the whole site dead, was right. But it made me ask which server:
  the page's. With only that one dead, the top bar said Saved and every dialog failed.
- A long label was not drawn at all. It was fitted to one line, which took it under the smallest size that is drawn.
- History opened below the fold, and said "Defined c1_nhll".

## Requests after the page's server has died

Either carry HTTP requests over the copy's socket, or let the page call another node. The first is a second protocol with
128 MiB uploads in the path of edits. Nodes already refuse every origin but the cluster's own, so the second is one CORS
layer inside that check. It costs a wider `connect-src`, which already allowed WebSockets to any host.

## One home for colours

The exports parsed a style sheet in `web/`, line by line. Generating that sheet from Rust would have added a build step.
Colours and symbols are now JSON in the editor's crate, which both sides already depend on, and the page sets its
properties from that.

## Left as it is

Messages name shapes by id, while the canvas shows labels: the red halo and **Show me** join the two.
