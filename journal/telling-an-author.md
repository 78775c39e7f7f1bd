# Telling an author of a void message

**The problem.** A message written before its author heard of a mute is void, even if the mute has been lifted. Models acting as testers found that
no interface gave its text back, that the chat and the page hid it in silence, and that a retry with its key looked like a success.

## The text

| Option | Outcome |
| --- | --- |
| Each client keeps what it has sent | Not built. A message can turn void at any later time, so each would need a second log, which redactions must reach too. |
| Every read gives the author its payload | Not built. An app that shows whatever has a payload would show the message as sent. |
| `Channel.Message` alone does | Chosen. It does the same for a repeat. An erased payload stays erased. |

Retention takes a void message like any other, so the page and the inbox later came to [keep their user's texts too](bugs/page-watch-fills-storage.md).

## Sending it again

| Option | Outcome |
| --- | --- |
| The same key sends a new try, once that would stand | Built, and taken back. |
| The retry says that its message is void, and a new key sends the text | Chosen: `Sent.Void`, or the state `void`. |

The first filed each new try under the void one's ID, and kept the `Post`. It passed a test of two mutes with restarts on real nodes. The guess that no
promise stood against it was wrong. The simulator's owned seed 40080 failed: a known key must return its first ID also during a recovery, when nothing new
may be sent. And a bot that reads its log again would have revived each answer that a moderator had dropped. The commit "Send the retry of a void message,
once its author may write" and those before it have the code.

The price of a new key: if a moderator later keeps the void post, readers see the text twice.
