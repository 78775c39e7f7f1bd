# Which of the manual's limits were bugs?

A model listed each limit in the manual of bd7c819 that is a loss, a wrong answer or a hang. Another scripted those in the core, and then tried to fix them.
All runs are simulated, or have a disk in memory, unless marked real. A test marked † is expected to fail, in whole or in its last check. Where there is no fix and no mark, the test asserts the stated limit.

| The limit | Outcome | Test | Entry |
| --- | --- | --- | --- |
| A member at a gap loses an earlier message too | Narrowed from 20 s to under 5; [the rest stays](#a-limit-on-the-disk-forgets) | `TestAHolderKeepsTheAncestorsThatItOffers` † | [offered-ancestor-expires](bugs/offered-ancestor-expires.md) |
| Leavers delete what a newcomer wants | Fixed if an introducer names it | `TestTheLastLeaverKeepsItsCopyForANewcomerThatOnlyTheIntroducerNames` | [leavers-ignore-registered-newcomer](bugs/leavers-ignore-registered-newcomer.md) |
| The same, if nobody does | [No fix](#two-histories-that-look-alike) | `TestLeaversAndANewcomerThatNobodyNames` | [first-link-forgotten](bugs/first-link-forgotten.md) |
| A new message is taken for trimmed history | [No fix](#a-limit-on-the-disk-forgets) | `TestMessageThatCannotBeToldFromTrimmedHistoryIsListed` † | [skipped-without-a-report](bugs/skipped-without-a-report.md) |
| A side branch is never heard of | Fixed, unless the start's source cannot write | `TestTheLowestOfManySkippedBranchesIsHeardOf` | [many-skipped-branches](bugs/many-skipped-branches.md) |
| A newcomer gives up before its time | Fixed | `TestSeedInWhichAFirstJoinIsTakenForImpatience` | [newcomer-gives-up-early](bugs/newcomer-gives-up-early.md) |
| A restored author's messages are reordered, unmarked | [No fix](#two-histories-that-look-alike) | `TestRestoredAuthorThatWritesAheadOfAForgottenMessage` | [order-after-a-restore](order-after-a-restore.md) |
| A retry posts twice across an upgrade | [No fix](#two-histories-that-look-alike) | `TestRetryOfAFirstTryOfFormat1AfterANewSendOfItsText` | [posting-once](posting-once.md) |
| A copy's new send is swallowed | [No fix](#two-histories-that-look-alike) | `TestCopyThatSendsItsOriginalsKeyAndTextAnew` | The same |
| A retry lacks `Repeat` past 8,192 heights | Fixed, at [any distance](bugs/retry-unmarked-in-a-long-log.md) | `TestRepeatIsFoundAmongTheLastPostsHoweverLow` | [repeat-missed-in-quiet-channel](bugs/repeat-missed-in-quiet-channel.md) |
| The same under a small disk budget | [No fix](#a-limit-on-the-disk-forgets) | `TestRetryOfAPostThatASmallBudgetHasForgotten` † | [index-of-posts](index-of-posts.md) |
| A regained key posts twice after a leave and `NewDevice` | Fixed | `TestANewDeviceKnowsARegainedKeyOfAChannelThatWasLeft` | [left-channel-forgets-regained-key](bugs/left-channel-forgets-regained-key.md) |
| A trimmed void message's retry says `unknown` | Fixed, also real | `TestRetryOfATrimmedMessageSaysWhetherItIsVoid` | [trimmed-void-try](bugs/trimmed-void-try.md) |
| A message is missing though a distant member holds it | Fixed, also real | `TestHistoryComesFromAHolderToWhichNoLinkCanBeMade` | [far-holder-called-missing](bugs/far-holder-called-missing.md) |
| The same past 1,024 searches | [No fix](#two-histories-that-look-alike) | `TestHolderBehindAMemberWithNoRoomForTheSearch` † | [refused-search-is-no-finding](bugs/refused-search-is-no-finding.md) |
| The last leaver waits for good | [No fix](#two-histories-that-look-alike) | `TestLastLeaverAfterAMemberHasVanished` | [the-roll](the-roll.md) |
| A stranded message is never confirmed | [Two promises conflict](#two-promises-that-conflict) | `TestMessagesThatEveryOtherMemberHasSkipped` | [stranded-confirmed-slowly](stranded-confirmed-slowly.md) |
| A lone server misses a cut | [No fix](#two-histories-that-look-alike) | `TestLoneServerWithNoIntroducerThatWasCutOff` | [returning-server-vouches](bugs/returning-server-vouches.md) |
| A full disk keeps a ban unapplied | Fixed, given a reserve | `TestABanHidesTheSpamThatHasFilledAReadersDisk` | [full-disk-keeps-ban-out](bugs/full-disk-keeps-ban-out.md) |
| A full disk keeps messages unconfirmed | [Open](#open-though-a-fix-exists) | `TestSavedMessagesBesideAProgramThatWinsAllFreedRoom` † | [full-outbox-never-confirms](bugs/full-outbox-never-confirms.md) |
| A hung disk call stalls all channels | [Open](#open-though-a-fix-exists) | `TestLookupThatHangsBesideAnotherChannel` † | [stalled-node](stalled-node.md) |
| A process that never lives 2 s never trims | Fixed | `TestAProcessThatNeverLivesForASecondTrims` | [short-runs-never-trim](bugs/short-runs-never-trim.md) |

Three earlier arguments were wrong. A leaver can hear of a member that it has never met, from the introducer. Members on the way need no search for each ancestor,
since a bundle names them. And the seed that we blamed on the judge was the product's.

## Two histories that look alike

A node acts on its files, its packets and the time. In each row those are the same in both histories, so to cure the first breaks the second.

| Where it goes wrong | Where the same act is needed |
| --- | --- |
| A newcomer has joined offline, or all who met it have crashed before a write | Nobody has joined, and the last leaver must delete the text |
| A member has vanished, and the last leaver waits | It is switched off, and is owed the last copy |
| A snapshot writes B, while the only holder of its forgotten A is away | The node was only off, and `Send` must work offline |
| A reader then gets A after B, with no mark | A copy wrote B beside its original. The two are concurrent, and a reader that has skipped nothing is promised no mark. |
| A copy sends its original's key and text, and means a new post | It is a restore, and this is the retry |
| The retry of a message of format 1, which shows no key, posts again | The key is new. To refuse every key would forbid that text for good. |
| A member with no room has refused a search, and a holder is behind it | None is, and the report is due in about a minute. More room only moves this, since any number of members may search. |
| The keepers were down while a post was confirmed, its holders sleep, and a mute voids it | The keepers were down and nobody wrote. A mute that waited for every sleeper would never be made. |
| A server is cut off while it expects no packet | All its phones sleep. If it did not vouch then, it never could for the first to wake. |

## A limit on the disk forgets

To tell which of n possible messages or posts it has had, a member needs n bits. So under any byte limit, some old one passes for new, or some new one for old.
Shorter rows for posts would reach about six times as far (calculated), and end the same way.

A holder cannot keep a message for a search that has not reached it. We built a holder that trims nothing while it offers heads. It still lost all 20 ancestors that had
1 or 3 s left, and any standing search would have switched its limits off. We kept only a bounded grace for the age limit.

## Two promises that conflict

A confirmation says that another member has the message. If every other member has joined from now, later, each has asked not to get it.
Either way out breaks one of these, so the message stays saved, counts in `Status.Stranded`, and goes to the first member that wants history.

## Open, though a fix exists

| What | Tried | What it would take |
| --- | --- | --- |
| Confirming beside a program that wins every freed block | The reserve, drawn a record at a time. That program takes it too. | Room allocated inside each log file, which not every system offers. Not built. |
| A hung disk call | [Giving reads up](bugs/slow-sector-stalls-others.md), which did harm in four places | A protocol that can wait in the middle of a step. Not built. |

Both only delay, and show in `Status.DiskError`.
