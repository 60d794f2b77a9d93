"""The keys that steps are given, as clients/workflow-format.md has them."""

import hashlib


def key_of(tag, id):
    return hashlib.sha256(bytes([len(tag.encode())]) + tag.encode() + id.encode()).hexdigest()[:32]


def step_key(client, workflow, step, own_key=None):
    """For a workflow that was started in the client's cluster."""
    client.tail()
    key = f"$cluster/{client._settings.mark.cluster_name:x}" + (f"/{own_key}" if own_key else "")
    return key_of(workflow, f"{step}\n{key}")
