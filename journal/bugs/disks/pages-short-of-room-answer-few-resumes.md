# Pages that were short of room answered few resumes

The run at full size found it: nearly every shipment had a page, but pages answered under a quarter of the resumes.

The cleaner aimed at more room than there was, so the oldest files went with their live chunks, and a scan's own writes pushed out more.

The cleaner now divides the room that there is, and a scan adds nothing while that is short. It costs more writes near the limit. [pages-short-of-room](../../pages-short-of-room.md) has the figures. The stories in `page_room_test.cc` fail without it.
