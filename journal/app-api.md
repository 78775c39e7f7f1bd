# The API that an app sees

**Problem.** "At most once, even across crashes" and "exactly once" cannot both be kept by a callback: a crash
between the call and the app's own commit either repeats a message or loses it.

**Choice.** The app reads a log after a position, and stores the position with its own effect. There is no cursor
inside Skein to acknowledge, since it would be a second commit beside the app's. Over HTTP the position is the
event ID, so `Last-Event-ID` is the same mechanism. A stale position is a status code before the stream opens,
because clients of server-sent events reconnect for ever after an error inside one. An unknown query parameter is
refused for the same reason: a misspelt `after` would silently replay the log.

Payloads are copied out. The store shares parsed bundles with what it serves to peers, so an app that edited one in
place would have broken a signature. Reading from the cache costs 0.3 µs a message with the copy.

**Measured** with the first benchmarks, on 4 cores of a shared and busy machine. Times are
for one message:

| Job | Go | HTTP at first | HTTP now |
| --- | --- | --- | --- |
| Send 100 B | 0.53-0.66 ms | 1.03 ms | 1.07 ms |
| Send 64 KiB | 1.0-1.6 ms | 1.9 ms | 2.4 ms |
| Read 1,000 of 100 B | 0.25-0.30 µs | 3.7 µs | 2.8 µs |
| Read 180,000 of 100 B | 1.3-1.4 µs | 3.4 µs | 2.1 µs |
| A page of 100 from the middle of 180,000 | 2.0-2.1 µs | 10.4 µs | 6.0 µs |
| Read 1,000 of 64 KiB | 220-260 µs | 400 µs | 350 µs |

A send is its sync, and the two runs differ by the machine's load. The worst gap was small messages over HTTP:
formatting IDs and positions with `fmt` took ten allocations a message, and now takes two. What is left on short
reads is the request itself. `Batches` exists so that the stream can write once for many messages without a timer.

**Invites.** Base64 is a fifth shorter, but does not survive a change of case. The text is base32 with its length in
front, so a parser drops every other character and still knows where the invite ends and whether it was cut.
A test tries every cut and every one-character typo.

**What trying it in terminals showed.**

- Two chats of one user collided on the default folder. The second now takes the next one, and says so.
- A pipe that only reads exited with status 0 after reaching nobody. It now fails.
- An invite without an introducer stops working when its author quits, if it was made before anyone joined. That
  remains: `/invite` gives one that names other members.

**A known cost.** A node that listens on all interfaces puts its loopback address in invites, after its others, so
that two terminals work with no network. Members on other machines dial it in vain.
