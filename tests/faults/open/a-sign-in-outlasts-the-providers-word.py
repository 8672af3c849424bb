"""Somebody who has been disabled at the OpenID provider stays signed in until the sign-in expires.

Loft asks the provider only when somebody signs in. The provider here is a mock on loopback. --control also removes
the user from Loft.
"""

import base64
import hmac
import http.client
import http.server
import json
import sys
import threading
import time
import urllib.parse

from loft import LOFT, Cluster, free_ports, given, need, run

CLIENT_SECRET, KARI = "a-client-secret-of-thirty-two-bytes", "kari@yard.example"
PORT = free_ports()
ISSUER = f"http://127.0.0.1:{PORT}"
METADATA = {
    "issuer": ISSUER,
    "authorization_endpoint": f"{ISSUER}/auth",
    "token_endpoint": f"{ISSUER}/token",
    "jwks_uri": f"{ISSUER}/keys",
    "response_types_supported": ["code"],
    "subject_types_supported": ["public"],
    "id_token_signing_alg_values_supported": ["HS256"],
}
disabled = threading.Event()


def encoded(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider(http.server.BaseHTTPRequestHandler):
    def answer(self, status, body):
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_GET(self):
        self.answer(200, {"keys": []} if self.path == "/keys" else METADATA)

    def do_POST(self):
        """Gives an ID token for a code, which is the nonce."""
        form = urllib.parse.parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
        if disabled.is_set():
            return self.answer(400, {"error": "invalid_grant"})
        now = int(time.time())
        claims = {"iss": ISSUER, "aud": "loft", "iat": now, "exp": now + 600, "nonce": form["code"][0]}
        claims |= {"sub": "1", "email": KARI, "email_verified": True}
        text = encoded(b'{"alg":"HS256"}') + "." + encoded(json.dumps(claims).encode())
        signature = encoded(hmac.digest(CLIENT_SECRET.encode(), text.encode(), "sha256"))
        self.answer(200, {"access_token": "a", "token_type": "Bearer", "id_token": f"{text}.{signature}"})

    def log_message(self, *_):
        pass


def call(path, body=None, token=""):
    """The answer, or None for a refusal."""
    link = http.client.HTTPConnection(cluster.nodes["a-1"]["address"], timeout=60)
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
    link.request("POST" if body else "GET", f"/layouts/main/{path}", body and json.dumps(body), headers)
    answer = link.getresponse()
    return json.load(answer) if answer.status == 200 else None


def sign_in():
    begun = call("sign-in/begin", {"redirect": ISSUER})
    given(begun, "a sign-in could not begin")
    nonce = urllib.parse.parse_qs(urllib.parse.urlparse(begun["url"]).query)["nonce"][0]
    return call("sign-in/finish", {"redirect": ISSUER, "code": nonce, "verifier": begun["verifier"]})


def user(*words):
    run(LOFT, "user", *words, "--cluster", cluster.file)


provider = http.server.ThreadingHTTPServer(("127.0.0.1", PORT), Provider)
threading.Thread(target=provider.serve_forever, daemon=True).start()
with Cluster("--sites", "1", "--servers", "1") as cluster:
    (cluster.dir / "secret").write_text(CLIENT_SECRET)
    user("provider", ISSUER, "--client-id", "loft", "--client-secret-file", cluster.dir / "secret")
    user("add", KARI, "--role", "editor")
    signed_in = sign_in()
    given(signed_in, "an ordinary sign-in failed")
    disabled.set()
    given(not sign_in(), "the provider still signs her in")
    if "--control" in sys.argv:
        user("remove", KARI)
    time.sleep(10)
    need(not call("shapes", token=signed_in["token"]), "10 s after she was disabled, she reads the layout. Right: 401")
