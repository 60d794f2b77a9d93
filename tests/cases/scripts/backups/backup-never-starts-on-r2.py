"""Cloudflare R2 obeys If-None-Match and If-Match, which is all that docs/backups.md asks of a store. It puts
x-amz-version-id on its answers to a put, though it keeps no versions, and answers ListObjectVersions and
`?versionId=` with 501 (rustfs/rustfs PR 8004). The proxy does the same in front of SeaweedFS. Right: the
backup catches up, and `restore --check` passes. --control: the proxy doesn't add that header.
"""

import uuid

from kit.case import CONTROL, verdict
from kit.s3_store import Site, Store, error


def as_r2(request):
    if "versions" in request.path or "versionId" in request.path:
        return error(501, "NotImplemented")
    status, headers, body = request.forward()
    if request.method == "PUT" and status == 200 and not CONTROL:
        headers["x-amz-version-id"] = uuid.uuid4().hex
    return status, headers, body


store = Store()
store.rule = as_r2
site = Site("s3://log/prod")
site.must("append", "orders", "first")
caught_up = site.has_caught_up(25)
status, said = site.run("restore", "s3://log/prod", "--check")
verdict(
    caught_up and status == 0,
    f"the backup's problem: {site.backup()['problem']}. The check: {said}."
    f" Probes left in the bucket: {len(store.keys('prod/probes'))}",
)
