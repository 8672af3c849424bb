"""Whoever reads an invitation first becomes its user, if that name is no address. With --control, Kari has used it."""

import base64
import hmac
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlparse

from api import Api
from loft import CONTROL, Cluster, given, need

KEY = "k" * 40
claims = {}


def id_token():
    def encoded(part):
        return base64.urlsafe_b64encode(part).decode().rstrip("=")

    body = {"iss": ISSUER, "aud": "loft", "iat": int(time.time()), "exp": int(time.time()) + 600, **claims}
    text = ".".join(encoded(json.dumps(it).encode()) for it in ({"alg": "HS256"}, body))
    return f"{text}.{encoded(hmac.digest(KEY.encode(), text.encode(), 'sha256'))}"


class Provider(BaseHTTPRequestHandler):
    """Gives one answer, which serves as its description, its keys and its tokens."""

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        answer = dict.fromkeys(["issuer", "authorization_endpoint", "token_endpoint", "jwks_uri"], ISSUER) | {
            "response_types_supported": ["code"],
            "subject_types_supported": ["public"],
            "id_token_signing_alg_values_supported": ["HS256"],
            "keys": [],
            "access_token": "a",
            "token_type": "Bearer",
            "id_token": id_token(),
        }
        self.send_response_only(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    do_POST = do_GET


def sign_in(api, person, invitation):
    """The token, if this person gets one."""
    begun = api.ok("sign-in/begin", {"redirect": ISSUER})
    nonce = parse_qs(urlparse(begun["url"]).query)["nonce"][0]
    claims.update(sub=person, email=f"{person}@yard.example", email_verified=True, nonce=nonce)
    finish = {"redirect": ISSUER, "code": "c", "verifier": begun["verifier"], "invitation": invitation}
    status, answer = api.call("sign-in/finish", finish)
    return answer["token"] if status == 200 else None


provider = ThreadingHTTPServer(("127.0.0.1", 0), Provider)
ISSUER = f"http://127.0.0.1:{provider.server_port}"
threading.Thread(target=provider.serve_forever, daemon=True).start()
with Cluster("--sites", "1", "--servers", "1") as cluster:
    (cluster.dir / "key").write_text(KEY)
    cluster.loft("user", "provider", ISSUER, "--client-id", "loft", "--client-secret-file", cluster.dir / "key")
    invitation = cluster.loft("user", "add", "kari", "--role", "editor").split("invitation=")[1].strip()
    api = Api(cluster)
    if CONTROL:
        given(sign_in(api, "kari", invitation), "Kari could not sign in")
    api.token = sign_in(api, "ola", invitation)
    need(not api.token or api.ok("nodes")["user"]["name"] != "kari", "Ola is signed in as Kari")
