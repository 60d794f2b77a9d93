"""docs/backups.md: "Credentials and settings come from AWS's usual places and variables". The region is in
the default profile, as `aws configure` writes it. The proxy refuses a signature for another region, as S3
does. Right: `restore --check` reads the backup. --control: the region is in AWS_REGION.
"""

import os
from pathlib import Path

from kit.case import BIN, CONTROL, run, verdict
from kit.s3_store import Site, Store, error


def in_ireland(request):
    if "/eu-west-1/" not in request.headers["Authorization"]:
        status, headers, body = error(400, "AuthorizationHeaderMalformed")
        return status, headers | {"x-amz-bucket-region": "eu-west-1"}, body
    return request.forward()


store = Store()
store.rule = in_ireland
site = Site("s3://log/prod", "backup.region=eu-west-1")
site.must("append", "orders", "first")
site.catch_up()
if CONTROL:
    os.environ["AWS_REGION"] = "eu-west-1"
else:
    Path(os.environ["AWS_CONFIG_FILE"]).write_text("[default]\nregion = eu-west-1\n")
status, said = run(BIN, "restore", "s3://log/prod", "--check")
verdict(status == 0, said)
