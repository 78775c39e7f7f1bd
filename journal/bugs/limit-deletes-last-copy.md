# Retention removes the last copy of a confirmed message (a limit)

- **Found by** a model acting as tester, at 9d6b8dd.
- **How it shows.** Of three members one is off, and one keeps 20 s of history. The third sends a message, which is confirmed, and is then gone for good. The first returns after the message has expired, and never gets it (real).
  It is told: the message is reported missing. The case was `limit_deletes_last_copy`. It asked for the impossible, and `promises/expired_last_copy_is_reported` now checks the report.
- **Fixed:** the variant in which the author, or any holder, [leaves](heir-trims-last-copy.md). What is left needs every holder with a longer limit to be destroyed, discarded or off for good.

## Why no protocol keeps both promises

From the author's end until the absent member's return, one device is on. So whatever that member is to get must be on that device's disk when it returns, and the absence may have any length.

| The holder's app has asked for | What follows |
| --- | --- |
| A byte limit | The author can write any number of random bytes before it goes. They do not fit in the limit, in any coding. |
| An age limit | After a quarter past the limit the text is in none of the holder's files. A holder that could still serve it would have broken that. |

So the two kinds of limit do not differ. The one assumption left is that those messages are confirmed. We tried dropping that, and dropping the limit.

## What we built and ran

Each was a throw-away patch, run once on real nodes.

| Patch | `limit_deletes_last_copy` | Elsewhere |
| --- | --- | --- |
| A member with a limit gives no receipt | The message is never confirmed. Only its label changes: it is still on no disk but its author's and the holder's. | `retention/limits_hold_despite_stranded_message` does not reach its setting. Where all have limits, nothing could be confirmed, and sends would fail once the outboxes were full. |
| A member trims nothing while one on its roll is out of reach | Passes | `retention/sleeping_node_erases_expired_text` fails: the text is in three files at 2.5 times the limit. One lost phone would end retention for good. |

Before it confirms on fewer than three receipts, an author already dials every known member for 10 s. That helps whenever a keeper is in reach.

Keeping expired messages encrypted to the absent members' keys was not built. The store must be bounded, so a longer absence loses the message as before. And whoever takes the holder's disk and one absent phone reads all that was meant to be gone.

A channel with one member that is online and has no limit loses nothing, and nor does one whose author comes back.

## The argument, checked again

It uses no property of this protocol or its formats: only that one disk is on, that the absence has no bound, and that the disk's app has bounded it. The holder cannot trim later for a member
that will return, since that member is as silent as one that never will. The loss can always be reported, because an ID takes bounded room and shows no text: the holder goes on naming its newest.
