"""Places a valve 50 mm to the right of a pump, through Loft's HTTP API. It needs only Python 3.10.

python3 place_valve.py cluster.json
"""

import itertools
import json
import ssl
import sys
import time
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

Json = dict[str, Any]
ATTEMPTS = 30
WORTH_REPEATING = {429, 502, 503, 504}


class Loft:
    """One layout, reached through whichever node of a cluster file answers."""

    def __init__(self, cluster_file: Path) -> None:
        cluster = json.loads(cluster_file.read_text(encoding="utf-8-sig"))
        tls = cluster.get("tls")
        authority = tls["authority"] if isinstance(tls, dict) else None
        scheme = "https" if authority else "http"
        self.urls = itertools.cycle(f"{scheme}://{n['address']}/layouts/{cluster['layout']}" for n in cluster["nodes"])
        self.url = next(self.urls)
        self.headers = {"Authorization": f"Bearer {cluster['secret']}", "Content-Type": "application/json"}
        self.opener = build_opener(ProxyHandler({}), HTTPSHandler(context=ssl.create_default_context(cadata=authority)))
        # Names the last edit, so that whichever server answers next has it.
        self.after: Json = {}

    def call(self, path: str, query: Json, body: Json | None = None) -> Json:
        """Any request may be repeated at any node, so this moves on until one answers."""
        data = None if body is None else json.dumps(body).encode()
        for attempt in range(ATTEMPTS):
            request = Request(f"{self.url}/{path}?{urlencode(query, doseq=True)}", data, self.headers)
            try:
                with self.opener.open(request, timeout=15) as response:
                    answer: Json = json.load(response)
                    return answer
            except HTTPError as error:
                problem = error.read().decode().strip()
                if error.code not in WORTH_REPEATING:
                    break
            except (OSError, HTTPException) as error:
                problem = str(error)
            self.url = next(self.urls)
            time.sleep(0.05 * attempt)
        raise RuntimeError(f"{path}: {problem}")

    def edit(self, edit: Json) -> list[Json]:
        """Saves an edit, and returns the verdicts on its definitions."""
        draft = self.call("drafts", self.after, edit)
        saved = self.call("edits", {"verdicts": "true"}, draft)
        self.after = {"after": saved["edit"]}
        return list(saved["verdicts"])

    def values(self, *attributes: str) -> Json:
        """Reads solved values."""
        return dict(self.call("values", {"attr": attributes, **self.after})["values"])


if __name__ == "__main__":
    loft = Loft(Path(sys.argv[1]))
    loft.edit({"op": "create", "shape": "Pump", "kind": "pump", "x": 0, "w": 400, "h": 300})
    loft.edit({"op": "create", "shape": "Valve", "kind": "valve", "w": 120, "h": 80})
    [verdict] = loft.edit({"op": "define", "constraint": "spool", "eq": "Valve.x = Pump.right + 50"})
    print("accepted" if verdict["accepted"] else verdict["message"])
    loft.edit({"op": "move", "shapes": ["Pump"], "dx": 1000.5})
    print(loft.values("Pump.x", "Valve.x"))
