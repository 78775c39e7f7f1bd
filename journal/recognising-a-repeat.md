# Can readers drop a retry that was posted twice?

They cannot drop it, but they can mark it: see [the last section](#what-was-wrong-with-this-conclusion).

## The problem

A folder that has forgotten a send takes its retry for a new message, unless a holder of the first try reaches it in time. No wait covers every history:
[after `GiveUp`](bugs/retry-after-give-up.md), [after a snapshot](bugs/plain-copy-retries-alone.md), with [a holder that nobody can name](bugs/recovery-misses-unknown-holder.md),
or [one that came back unseen](bugs/restore-skips-returned-original.md). A cure at the readers would need no wait at all.

## What was built, and thrown away

A prototype gave no log entry to a message if the log had one with the same author, the same four bytes of stamp and the same payload, which it did not follow.
The bundle was still stored, served and cited. It searched the log from its start, and left packed bundles alone. All runs were on real nodes, once each.

| Run | Without it | With it |
| --- | --- | --- |
| `retries/posts_once_after_giving_up` | Two copies | One copy |
| The same, where the first try answers a question and is answered | The author reads answer, question, answer, thanks | It reads answer, question, thanks. It never gets the ID that "thanks" answers, and the other member never gets the retry's ID, which is confirmed. |
| `retries/plain_copy_posts_once` | Two copies | The retry's ID never reaches the other member's log |
| `restores/posts_once_despite_unknown_holder` | Another ID | Another ID |
| `restores/posts_once_when_original_returns` | Two copies | The case stops at its check that both IDs reach the log |
| A laptop and a phone that was set up from its backup each say "ok" under their own key "1", while apart | Both arrive | Both are confirmed, and one never arrives |

So it turns a duplicate into a lost message and a wrong order, which are worse.

## Why no such cure is right

Let the first try follow a question Q, and reach only B. The restored author has neither. It retries, and the retry reaches C.

1. Author and C see the same as if the key were new, and Q and B's message did not exist. So C's app gets the text at some time, without Q.
2. Then B returns with Q. C can give its app the first try after Q, which is the text twice. Or it can leave it out, and then its only copy of the answer precedes the question.

That holds however messages are named, so a retry that always had the first ID would not help either. It would also end the promise that an ID compares above all that its author had read.
An app that prefers one copy to the order can put its key in the payload, and drop repeats by author and key. It knows its keys to be unique, which a node does not.

## What was done instead

The folder learns more before it sends. [A copy of a folder knows itself](bugs/plain-copy-retries-alone.md) on Linux, and [a member that comes back is announced](bugs/return-not-announced.md).

Not built: an introducer could give each member's turn with its name, so that a backup hears of a replaced one that came back. That covers only the hour for which it keeps a name.

## What was wrong with this conclusion

The prototype hid the second try. [The design that replaced it](posting-once.md) delivers every try and only marks the later ones, which answers all three objections.

| Objection | Answer |
| --- | --- |
| An ID never reaches a log | Every ID enters every log. Only the payload is left out. |
| A second device's send is lost | The tag has 16 bytes and covers the device, which the app declares |
| The text can precede the question that its first try answered | True, but it did so before too, where the reader also got the text twice. Naming the question in `answers` prevents it. |

The proof above asks for one text and the first try's order at once. It shows that no design has both, and not that one text is impossible.
