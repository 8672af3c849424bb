"""The CSV export of a layout with many long attributes is too large to import. With --control they are short."""

import json
import subprocess
import tempfile
from pathlib import Path

from loft import CONTROL, LOFT, need, run

with tempfile.TemporaryDirectory() as folder:
    ship, parts = Path(folder, "ship.jsonl"), Path(folder, "parts.csv")
    notes = {f"note{n}": "x" * (16 if CONTROL else 16_000) for n in range(50)}
    ship.write_text("".join(json.dumps({"shape": f"S{n}", "kind": "box"} | notes) + "\n" for n in range(170)))
    run(LOFT, "export", "--from", ship, "--output", parts)
    argv = [LOFT, "import", parts, "--into", ship, "--output", ship]
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    need(done.returncode == 0, done.stderr)
