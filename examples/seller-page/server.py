#!/usr/bin/env python3
"""Stands for a shop's application: serves one seller's page, and signs that seller's tokens."""

import argparse
import base64
import hmac
import json
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


def encode_part(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")


def sign_token(claims: dict[str, object], secret: bytes) -> str:
    """Returns a JWT with HS256. A real application uses its JWT library."""
    parts = [{"alg": "HS256", "typ": "JWT"}, claims]
    content = b".".join(encode_part(json.dumps(part).encode()) for part in parts)
    return (content + b"." + encode_part(hmac.digest(secret, content, "sha256"))).decode()


class PageHandler(SimpleHTTPRequestHandler):
    def __init__(self, options: argparse.Namespace, *arguments) -> None:
        self.options = options
        super().__init__(*arguments, directory=str(Path(__file__).parent / "static"))

    def do_GET(self) -> None:
        if self.path != "/token":
            super().do_GET()
            return
        # A real application takes the seller's id from the signed-in user.
        claims = {
            "exp": int(time.time()) + self.options.token_seconds,
            "views": ["seller_totals"],
            "keys": {"seller_id": self.options.seller_id},
        }
        token = sign_token(claims, self.options.secret_file.read_bytes().strip())
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        self.wfile.write(json.dumps({"token": token, "urls": self.options.urls}).encode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--secret-file", type=Path, required=True, help="the file of security.jwt-secret-file")
    add("--seller-id", type=int, required=True)
    add("--urls", nargs="+", default=["http://127.0.0.1:8080"], help="the nodes; default: %(default)s")
    add("--port", type=int, default=3000, help="default: %(default)s")
    add("--token-seconds", type=int, default=600, help="default: %(default)s")
    options = parser.parse_args()
    with ThreadingHTTPServer(("127.0.0.1", options.port), partial(PageHandler, options)) as server:
        print(f"Open http://127.0.0.1:{server.server_port}/", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
