# A failed read was taken for absence or for damage

**Found by** three models acting as testers, on real nodes. The cases are in `cases`.

| Case | How it showed |
| --- | --- |
| `disk_full/read_only_holder_serves_newcomer` | The only holder's volume turned read-only, and a newcomer gave up 140 of 200 messages for good |
| `status/read_errors_are_shown_as_disk_fault` | A holder called its own message missing, with no disk error. `GiveUp` then cut a whole log. |
| `order/answer_during_read_error_is_retriable` | An answer to a message in the log got 409 `unknown_answer` |
| `api/stream_is_complete_or_fails_without_descriptors` | Whole records were called damaged, and a stream stood still until the next new message |

**Cause.** Over 30 lookups have no error to return, so an I/O error became "unsure", "not had" or "damaged". A search counted "unsure" as a vote
to give up. And every file was opened for writing too, which a read-only volume refuses.

**Fix.** One rule: only a missing file, a short file or a bad checksum is a fact about data. Any other failure of a read is kept as a fault, with the range
of bytes, until a probe has read that range (`internal/store/unread.go`). The lookups stay as they are. The few places that act on a "no" ask about the fault after it:

| While the fault stands | |
| --- | --- |
| A search | The member says that it holds what it may hold, so nobody reports it missing or gives it up |
| A query for a receipt, a comparison, a newcomer's start | No answer, in place of a refusal or a short list |
| An answer to a message that is not found | `ErrBusy` |
| Trimming, cutting the log, reporting a gap under the horizon | They wait |
| A record that cannot be read | It is still fetched and written again, since that is what cures a bad sector |

When the fault ends, readers are woken and parked bundles looked at again. A file that cannot be opened for writing is read without a lasting descriptor, so writes work again once the volume does.

The same mistake was in four more places, found by reading. Retention ignored `Keep` after a failed lookup. A failed read of `runs` made a stale position trimmed, and could
erase the file's tags. A start took a failed read for the end of a damaged log. `State` called a damaged record unknown.

**Tests.** These failed before the fix: `internal/store/unread_test.go`, `TestReadOnlyVolumeIsReadAndLaterWrittenAgain`, `TestFailedReadsAreNotTakenForAbsence`,
`TestFailedLookupIsNoUnknownMessage` and `TestFailedLookupIsNoRefusal`. `TestBadSectorIsMendedFromANeighbour` keeps what worked before. The four cases pass.
Three drawn seeds in ten now have disks that fail reads, open no files or turn read-only, for up to 90 s.

**What failed first.** Of 2,300 seeds two failed (simulated). In the one that was traced, a holder restarted on a read-only disk and stayed down, while the judge, which goes by the schedule,
took it for being in reach. Such a spell now ends a second after a start, and both seeds pass.

With retention and such disks forced on in every seed, 1 of 2,500 failed: a member from now had its own message marked late, after its disk had been read-only.

**Cost.** While the fault stands the channel is not trimmed, and other members wait for what it may hold, with no report. At first that could last [for ever](bad-sector-stops-trimming.md).
