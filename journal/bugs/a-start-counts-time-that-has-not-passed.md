# A search after a start counted time that had not passed

**Symptom.** `TestBriefWakesAddUpToASearch` failed in its cold cases. A phone whose app was ended after each wake of 2 s reported a message missing, or gave it up, after 9 or 10 wakes. A phone that only slept took 17 or 18.

**Cause.** A short stay is made up from the break before it, by no more than that break has lasted. A new process had no time of its last review, so it took the whole reading of its clock as the break.
That mattered little while a stay was made up to 1.5 s. When that became 6 s beside a keeper, a break of 2 s counted as 6 s. An app that restarted at once could have served the wait of 27 s in five stays of a second.

**Fix.** The stored waits now carry the wall time at which they were counted, and a start measures its break from that. The cold cases take 15 or 16 wakes (simulated).
If the stored waits have no time, or the clock has not moved on, the break counts as 1.5 s. Counting it as 0 was tried first, and searches never ended for members with a stopped clock.
A wall clock that jumps ahead makes one stay count for at most 6 s.

**Rejected.** Taking the 6 s out would also undo its gain for phones whose breaks really are long, which [pinned seeds rest on](../margins-for-brief-wakers.md).
