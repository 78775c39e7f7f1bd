# An upload could not resume without room for its file twice, and an oversized one filled the disk first

**Found by** testers.

**What happened.** With 30 MB free, an upload of 18 MB broke halfway, and every retry failed with `full`. A body that was announced as 100 GB was encrypted to disk up to the limit of 1 GiB before it was refused.

**The cause.** `Put` encrypts all of its content before it knows the hash that names an earlier try's copy, and it cannot know a reader's length.

**The fix.** When the disk is full, `Put` deletes its scratch file, hashes the rest, and resumes if that hash has a copy. HTTP and `mobile` check the length first.

**Tests.** `TestAnUploadResumesInTheRoomThatItBeganIn`, `TestAnUploadThatIsAnnouncedAsTooLargeIsRefusedUnread`, and `cases/attachments/upload_resumes_in_the_room_that_it_began_in.py`.
