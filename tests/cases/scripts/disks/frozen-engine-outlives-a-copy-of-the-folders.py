"""As paused-engine-erases-the-restored-history, but the backup is a copy of the folders, which leaves no sign
of a restore. The erase that waits in the frozen engine has its mark, as docs/backups.md asks of an HTTP
caller, so it must leave the new history alone. With --no-mark nothing is promised, and it doesn't.
"""

import sys

from kit.case import vary

vary("paused-engine-erases-the-restored-history", "--copy", *([] if "--no-mark" in sys.argv else ["--mark"]))
