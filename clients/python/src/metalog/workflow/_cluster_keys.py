"""A workflow's `key` begins with its cluster's name, so that two clusters' steps have different keys."""

import re

from ._values import Content

_OF_CLUSTER_ONLY = re.compile(r"\$cluster/[^/]*")


def with_cluster_key(input: Content, cluster_name: int) -> Content:
    if not cluster_name:
        return input
    own = f"/{input['key']}" if "key" in input else ""
    return input | {"key": f"$cluster/{cluster_name:x}{own}"}


def has_own_key(input: Content) -> bool:
    return "key" in input and not _OF_CLUSTER_ONLY.fullmatch(str(input["key"]))
