# Where does the code learn that a folder is old?

## The problem

The engine asked, in several places, whether a mark was that of format 1, or had been used without dates. Each new start-up step had to allow for both.
`NewDevice` showed the cost: drawing a mark before the first start would have hidden a folder's age from the steps that go by it.

## The design

`internal/folder/upgrade.go` does all of it, in two steps, and the settings store how far they are.

| Step | When | Does |
| --- | --- | --- |
| From the file alone | At each reading, so backups and `NewDevice` see it too | Moves a folder of format 2 or 3 to the next mark, the same in every copy |
| With the log | Once, at opening | Gives a folder of format 1 its salt and mark, reports what it skipped, and notes when a copy became [unsure of its tags](posting-once.md#doubts-that-remain) |

## What could not go

The plan was to store the next mark and forget the old one. But a copy of format 3 knows itself for an older copy by a message under the old mark, and must then publish its undated messages again, or a member that has trimmed skips them in silence.
That protects stored messages, and not old programs. So the settings keep it as `PriorMark`, until the next mark is drawn.

A wrong first guess was that one flag would do for both steps. Settings can be saved between them, which dropped the old field `mark_is_dated`, and the next reading would have moved the mark of a folder of format 4.

## Tests

Each release has made the folders in `testdata`: trimmed, from now, with gaps and unsent messages, and from format 2 on a backup and a folder that was restored and has left a channel.
The case `format4_refuses_upgraded_folder` starts a80de10 on an upgraded folder, its backup and a new device. It exits with an error and changes no stored file (real).

**A fault of the move,** found by a model acting as tester in three of three upgrades from format 1 (`upgrade/format1_moved_folder_ends_recovery`, real). The upgrade now drew the new mark before the engine had seen the old member ID, so nobody said that this ID was gone. If the phone had also moved, every later recovery in the channel waited for it. An empty roll of such a folder now begins from that ID. `TestFolderOfFormat1SaysThatItsFirstIDIsGone`.
Its sibling: a copy from format 1 drew another mark than its original had, never learnt that it was a copy, and left the original on every roll (`upgrade/format1_copy_ends_recovery`). The mark now comes from the log's salt, which copies share. A folder whose log was empty, or has been trimmed since the copy, still takes another.
