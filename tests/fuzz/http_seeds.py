#!/usr/bin/env python3
"""Writes a request for each operation of docs/openapi.json into a folder, as seeds for the HTTP fuzzer."""

import json
import sys
from pathlib import Path
from urllib.parse import quote, urlencode

API = json.loads((Path(__file__).resolve().parents[2] / "docs/openapi.json").read_text())
BY_TYPE = {"boolean": "true", "number": "0.001", "integer": "1"}
BY_NAME = {
    "cron": "*/5 1-3,7 * jan mon-sun",
    "label": "a=b",
    "receipt": "1-1",
    "share": "0/2",
    "time_zone": "Europe/London",
    "turn": "1-0",
    "url": "http://127.0.0.1:1/a?b",
}
NAME_LIMITS = 200, 230, 255
BODY = '{"states":[[1]],"operations":[{"id":"a","op":{"b":1e5},"answer":null}]}'


def value_of(parameter: dict) -> str:
    schema = parameter["schema"]
    return BY_NAME.get(parameter["name"]) or schema.get("enum", [BY_TYPE.get(schema.get("type"), "a")])[0]


def request_for(method: str, path: str, parameters: list[dict], name_bytes: int = 1) -> str:
    """Names are padded to `name_bytes` with a character that JSON spells in six."""
    values = {it["name"]: value_of(it) for it in parameters}
    padded = {
        name: value.ljust(name_bytes, "\1") if value == "a" else value for name, value in values.items()
    }
    query = urlencode(padded, quote_via=quote)
    body = BODY if "requestBody" in API["paths"][path][method] else ""
    headers = f"Host: localhost\r\nIdempotency-Key: k\r\nContent-Length: {len(body)}\r\n"
    return f"{method.upper()} {path}?{query} HTTP/1.1\r\n{headers}\r\n{body}"


def main() -> None:
    """Some optional parameters exclude each other, so each gets a request of its own."""
    shared = API["components"]["parameters"]
    for path, operations in API["paths"].items():
        for method, operation in operations.items():
            listed = (shared.get(Path(it.get("$ref", "")).name, it) for it in operation.get("parameters", []))
            parameters = [it for it in listed if it["in"] == "query"]
            for name in ["", *(it["name"] for it in parameters if not it.get("required"))]:
                given = [it for it in parameters if it.get("required") or it["name"] == name]
                seed = Path(sys.argv[1], f"{method}{path.replace('/', '-')}-{name}")
                seed.write_bytes(request_for(method, path, given).encode())
            for size in NAME_LIMITS:
                needed = [it for it in parameters if it.get("required")]
                seed = Path(sys.argv[1], f"{method}{path.replace('/', '-')}-{size}")
                seed.write_bytes(request_for(method, path, needed, size).encode())


if __name__ == "__main__":
    main()
