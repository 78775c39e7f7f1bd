# How does a retry post once, from any copy of a folder?

## The problem

23 of the 35 known issues of a80de10 had one cause. A folder guessed whether it had sent something before, and whether a copy was its own past or another device.
A wrong "no" posts a retry twice, and a wrong "yes" loses a send. Stamps, branches, lineages, twins and origins each settled some histories, and each [bred another bug](keys-in-doubt.md).
No further evidence would have ended that, since some histories leave the same files and bring the same packets.

## The design

Nobody guesses. Readers recognise a retry, and the app says what a device is.

1. **A device is a folder and all its copies.** Its name is the secret in the file `line`, and only `NewDevice` draws another.
2. **Every try is the same post.** A keyed message carries a tag, made from the author's secret, the channel, the device and the key. A post is a hash of the author, the tag and the payload.
   Every try is delivered, cited and confirmed under its own ID. A later one is marked `Repeat` when it is read, and its payload is left out.
3. **The author looks a key up by its tag.** Any message with its author key that enters its log gets a row. A hit returns that ID, and a miss sends.
4. **A restore [replaces the absent names of its device](ids-and-origins.md),** and [waits for order alone](order-after-a-restore.md).

| Other design | Why not |
| --- | --- |
| Readers drop the second try | [Built earlier](recognising-a-repeat.md). IDs that `Send` had returned never appeared, and members knew one message by different IDs. |
| An ID made from the key alone | IDs would lose their heights, on which lookups and cuts rest. The post is that ID, beside the old one. |
| No device in the tag | A laptop and a phone with one author key each say "ok" under key "1", and one vanishes |
| The payload in the tag | A restored folder could not see that a key was used for other words |
| Compare the four bytes of the old stamp | No new format, but 10,000 equal texts from one bot lose one with a chance of 1% (calculated) |
| The app stores the signed message and sends it again | It fails for a bot that derives its key, and a stored draft does not follow what was read since |

It costs 12 bytes in a keyed message. The price is that a copy which runs as a second device needs `NewDevice`.

## What a new device keeps

| Of the copy | Decision | Why |
| --- | --- | --- |
| The outbox | Kept | The original may be gone. If both send a message, it has one ID. |
| Keys that the folder saved | Kept | The app's state is copied with the folder, and may hold an open retry. It also makes a second call of `NewDevice` harmless. |
| The original's later keys | Not its own | That is the purpose. So rows of saved messages differ from rows of returned ones, and an earlier tag finds only the first kind. |
| The mark and member ID | New | The original stays on the roll, and its later messages start no recovery |
| "Restored", and the wait of a plain copy | Cleared | It has forgotten nothing of its own |
| A recovery under way | Kept | The folder knows that it lacks something which its app has sent or read |

Two options were argued and not built. With no old keys, an open retry would post twice. With those under a height, an original that is later restored writes low again, and a false hit loses a send.

A folder that has already run cannot tell that from being a snapshot of one that still does. So its former name stays on the roll too, as a member that is away.

The first form rewrote each channel's settings and then `line`. A crash between them left half a device, and it missed channels that were left or set aside.
Now one write of `line` decides, and each membership follows when it is opened, by a pure function of that secret. `TestNewDeviceIsAllOrNothingWhereverItIsCutShort` stops it at every disk operation, with and without a power loss.

## What the first form got wrong

| It | Harm | Found by | Now |
| --- | --- | --- | --- |
| Derived `line` from the author key, unless the app gave that | Two devices that were set up by copying the file `key` shared their idempotency keys, and lost sends in silence | Reading the cases, several of which do that | `line` is random. An old backup gets a refusal where the derivation gave an ID. |
| Counted other devices' rows among the last 10,000 keys | A busy second device pushed out the keys, and its retry was then too high for readers to mark | Reading the store's older tests | Such rows are marked |
| Ignored the old rows of returned messages | A folder that was restored before its upgrade posted those retries twice | Folders that formats 2, 3 and 4 restored: all three fail without the fix | The first start lists them again |
| Forgot branch numbers | Two copies that format 4 had told apart shared their keys after the upgrade | Reading the old manual | The number stays in their tags |
| Doubted only untagged messages | A backup with no `line` posted twice, where format 4 had refused | A simulated story | See below |

## Doubts that remain

A copy from an earlier release may draw its secret or salt apart from its original. Its tags then differ. So a tag's first four bytes leave the device out, and such a copy can see a message with its author, key and text.
It refuses that send, and names the message. It does so only if the message is dated before its own upgrade, or undated, since a later one cannot be its past.
A wrong clock there turns a refusal into a post, or a post into a refusal, and never loses a send.

| Option | Verdict |
| --- | --- |
| Refuse the first unknown key with the same text, as for format 1 | Not built for these. A second device that had said "ok" 20 times would cause 20 refusals, and the true retry could still miss. |
| No date | Two devices from the first release with a limit would refuse each other's keys for good. `upgrade/format1_trimming_devices_have_own_keys` forbids that. |
| Keep verifying the hedged signatures of formats 2 to 4 | That would prove some messages of a folder that joined in format 1, or had a branch, to be its own or not. It keeps most of stamps and branches alive, to turn a refusal that names the ID into that ID. Not built. |

## What no rule can fix

Each has two histories with the same files and packets, so a node acts alike in both.

**An old message with no trace of its key or device.** A copy gets back a message M of format 1 with its author key, whose nonce is random. The app sends M's text under the unknown key k.
In one history M was sent under k, and in the other under another key. To return M loses a send in the second, and to post doubles one in the first. Only a refusal harms neither.

Refusing every key would forbid that text for good, so a rule must accept some key k. In the history where M had k, and the app tried other keys first, it posts twice. So the best rule refuses the first key, which is the retry's if the app repeats its open sends first.
If the copy lacks M, it sees the same as in a history with no M, where it must post. Readers cannot help: they would have to equate two messages by author and text, or by four bytes of stamp, and so would hide real ones.

The same holds for the device of a tagged message, when the copy shares no secret with its original. A folder of format 1 holds nothing of its own but its log's positions, and retention can leave two copies with none in common.
The author key is no such secret, since a second device has it too.

**A copy that uses its original's key.** A backup is opened, and its app sends "ok" under key "1", as the original did after the backup. In one history the original is dead and this is a retry. In the other it is off, and this is a second device that counts from 1.
Only the app knows which. So the default is the one that keeps the promise on retries, `NewDevice` states the other, and the result says `AlreadySent`.
If neither has seen the other's message, both sends succeed and every reader, both devices too, sees the second marked `Repeat`.

## Tests

Real nodes, one run each. Five cases that were open pass: `restores/posts_once_despite_unknown_holder`, `retries/posts_once_after_giving_up`, `retries/snapshot_posts_once` and `restores/posts_once_when_original_returns` each give two IDs, one post and one text in every log, and `retries/key_returns_to_backup_from_before_join` gives the first ID.
Six cases that use a copy as a second device failed without `NewDevice`, and pass with it.
The refusals are in `lab/sim/oldkeys_test.go` and `internal/proto/engine/oldkeys_test.go`, and `AlreadySent` is in `TestCopyHasKeysOfItsOwnOnlyAsANewDevice`.

## What a review then found

A model that had written none of this read it, and proved three faults with tests.

- **A silent loss.** A hit on four stamp bytes and the text counted as proof, and tagged and unkeyed messages of format 5 were filed under such rows too. That is the design which we had rejected: a bot with 10,000 equal texts back after a restore would lose one of its next 10,000 with a chance of 2% (calculated).
  Now those tagged rows have a key of their own, which only raises a doubt, and a line that format 5 drew looks up no stamp at all. `TestKeysWithOneOldStampAreTwoPosts`.
- **A plain copy of format 4 no longer waited,** since its stored date was of another file, and so posted a retry twice. The first start now compares that date with the key file's, before it replaces the file. Case `format4_plain_copy_waits`.
- **A restored phone did not wait for its owner's laptop** if both had joined before format 5, since their IDs show only the key. It now spares the names that were on its own roll. `TestBackupOfAnOldMembershipWaitsForASecondDeviceThatItKnows`.
  Our first fix marked those names when the ID changed, which a plain copy does only later. They are now marked when the folder learns that it was put back.

Drawn seed 71000423 found a fourth. A failed sync at a folder's first start left it with no `line`, and it joined all the same. The next start drew one, took the folder for an old one, and refused a send. A join now stores the line first, or fails. `TestJoinStoresTheLineThatTheFirstStartCouldNot`.

A tester then killed a first start between the renewal of the key file and the storing of the settings. The next start took the folder for a plain copy, and refused keyed sends until it had met a neighbour. The file `birth` now keeps the key file's old date. Case `format4_killed_start_looks_copied`.
