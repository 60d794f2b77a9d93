"""Ceph's gateway, and DigitalOcean Spaces with it, obeys If-Match on a put only if the ETag has no quotes,
and answers the quoted one that it gave itself with 412 (block/buzz 3002, slatedb/slatedb 1818). AWS takes
both. The proxy does the same in front of SeaweedFS. Right: the backup catches up. Or else it names If-Match
as the cause, and its attempts don't pile up in the bucket. --control: the proxy takes both forms.
"""

from kit.case import CONTROL, verdict
from kit.s3_store import Site, Store, error


def as_ceph(request):
    if request.method == "PUT" and request.headers.get("If-Match", "").startswith('"') and not CONTROL:
        return error(412, "PreconditionFailed")
    return request.forward()


store = Store()
store.rule = as_ceph
site = Site("s3://log/prod")
site.must("append", "orders", "first")
caught_up = site.has_caught_up(25)
problem, left = site.backup()["problem"] or "", len(store.keys("prod/probes"))
verdict(
    caught_up or ("If-Match" in problem and left <= 3),
    f"caught up: {caught_up}. The backup's problem: {problem}. Probes left in the bucket: {left}",
)
