# Retention removes the last copy of a confirmed message (open)

- **Found by** a model acting as tester, at 9d6b8dd.
- **How it shows.** Of three members one is off, and one keeps 20 s of history. The third sends a message, which is confirmed, and is then gone for good. The first returns after the message has expired, and never gets it (real).
  It is told: the message is reported missing. The case is `limit_deletes_last_copy`, and its control, with no limit, passes.

## Why no protocol keeps both promises

From the author's end until the absent member's return, one device is on. So whatever that member is to get must be on that device's disk when it returns, and the absence may have any length.

| The holder's app has asked for | What follows |
| --- | --- |
| A byte limit | The author can write any number of random bytes before it goes, and all are confirmed. They do not fit in the limit, in any coding. |
| An age limit | After a quarter past the limit the text is in none of the holder's files. A holder that could still serve it would have broken that. |

Either way the deletion is the one that the app asked for, by an option that is off by default. A channel with one member that is online and has no limit loses nothing, and nor does one whose author comes back.

## What we weighed

None of these was built.

| Option | Verdict |
| --- | --- |
| Trim only what a keeper has acknowledged | It breaks both limits for as long as one phone stays off |
| Count no receipt from a member with a limit | The message is lost all the same, and only its label changes. A channel in which all have limits would confirm nothing, and refuse sends once the outboxes are full. |
| Ask every known member before confirming on fewer than three receipts | Already so, for 10 s. It helps whenever a keeper is in reach. |
| Keep expired messages encrypted to the absent members' keys | The one way round the age limit's wording, and it would pass the case. But the store must be bounded, so a longer absence loses the message as before. And whoever takes the holder's disk and one absent phone reads all that was meant to be gone, which is what an age limit is set to prevent. |

## A related way, which could be closed

A member with no limit that leaves deletes its copy once one that stays has the log, also if that one has a limit. If it then trims before an absent member returns, the end is the same. We read this in the code, and did not run it.
Both apps asked for their deletions. The leaver could wait for an heir with no limit, but in a channel where all have limits and one phone is lost, no `Leave` would end before its own copy had expired.
