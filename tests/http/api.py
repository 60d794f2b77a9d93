"""Calls a node over HTTP, and checks every answer against the OpenAPI file."""

import http.client
import json
from typing import Any
from urllib.parse import urlencode, urljoin, urlsplit

import jsonschema
from local_cluster import ROOT

SPEC = json.loads((ROOT / "docs/openapi.json").read_text())


def check_against_spec(method: str, path: str, status: int, body: Any) -> None:
    responses = SPEC["paths"][path][method.lower()]["responses"]
    response = responses.get(str(status)) or responses["default"]
    if "$ref" in response:
        response = SPEC["components"]["responses"][response["$ref"].rsplit("/", 1)[1]]
    schema = response["content"]["application/json"]["schema"]
    jsonschema.validate(body, {**schema, "components": SPEC["components"]})


class Api:
    def __init__(self, url: str) -> None:
        self.address = urlsplit(url).netloc

    def raw(
        self, method: str, target: str, body: bytes | None = None, headers: Any = None
    ) -> tuple[int, bytes]:
        """It follows the redirect that dates a change, and not that of an append."""
        connection = http.client.HTTPConnection(self.address, timeout=60)
        try:
            connection.request(method, target, body, headers or {})
            response = connection.getresponse()
            text = response.read()
            if response.status == 307 and json.loads(text)["error"] == "conflict":
                return self.raw(method, urljoin(target, response.headers["Location"]), body, headers)
            return response.status, text
        finally:
            connection.close()

    def call(self, method: str, path: str, body: bytes | None, headers: Any, query: Any) -> tuple[int, Any]:
        status, text = self.raw(method, f"{path}?{urlencode(query, doseq=True)}", body, headers)
        answer = json.loads(text)
        check_against_spec(method, path, status, answer)
        return status, answer

    def get(self, path: str, **query: Any) -> tuple[int, Any]:
        return self.call("GET", path, None, None, query)

    def append(self, data: bytes, key: str | None = None, **query: Any) -> tuple[int, Any]:
        headers = {} if key is None else {"Idempotency-Key": key.encode()}
        return self.call("POST", "/v1/records", data, headers, query)
