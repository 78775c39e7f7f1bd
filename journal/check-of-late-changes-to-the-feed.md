# Can the late changes to the feed cause a loss or a wrong answer?

A model that had written none of them read the changes below in about ten minutes, and tried some. It found two wrong answers, which are in the [known issues](../docs/known-issues.md).

## A shorter search once a neighbour has given the ID up (42a9d5bb)

**The change makes a wrong give-up likelier.** A short stay is made up from the break before it, on the ground that keepers stay in the search meanwhile.
The change raises that credit from 1.5 s to 6 s, also where no neighbour is a keeper. The neighbour's own search proves nothing about a holder that has come back since.

The figures are from scripted members of `internal/proto/member/history`, not from whole nodes. The searcher consents to giving up, and its only neighbour has given the ID up.
A holder is 2, 3, 4 or 7 links away, and is there in every stay. It claims the ID but never delivers it, which a real holder might. Breaks last 20 s, and 10% or 20% of frames are lost.

| Runs of 800 in which the ID was given up | Stays of 0.9 s, before / after | 1.4 s | 2 s |
| --- | --- | --- | --- |
| All members lose their links in each break, up to 60 stays | 10 / 137 | 1 / 17 | 0 / 0 |
| The others are frozen in each break and keep their links, up to 60 stays | 11 / 282 | 0 / 11 | 0 / 0 |
| The others stay awake, up to 30 stays | 0 / 0 | 0 / 0 | 0 / 0 |

No holder two links away was missed. `TestMembersThatWakeBrieflyTogetherGiveUpNothingThatOneHolds` is the worst case, and is expected to fail: 96 of 100 runs, and 10 before the change.
So a revert would make the fault rarer, and would not remove it. A cure would credit a break only if a keeper has stood in the search.

The manual said that only time with a link counts. That was untrue before this change too, and is corrected.

**The simulator is kinder to a killed member than a real node is.** After a restart, the break is taken to be the clock's reading. A real node's clock starts at zero, and the simulator's goes on.
With restarts after stays of 1.4 s, a scripted search took 31 runs with the first kind of clock, and 11 with the second. Those 11 took only 16 s. A real node therefore keeps the 27 s, but needs more wakes than simulated seeds with kills suggest.

The parent commit (63f7119e) only decides when a follower links. Reading it showed no way to a loss or a wrong answer.

## Changed tests

No line of a test that existed at af198ede has become less strict, up to 29e62ffe.

- `TestRequestsThatWouldWaitLongArePostponedByClass` again makes its second deposit after exactly `shedAll`, and now also rejects an instant refusal. The later watch still comes one `depositRest` later than it first did.
- `longpage_test.go` has the same bound of a second, which now fails the test where it was an expected failure.
- Seed 94000136 left the list of expected failures, and is in no list now. It passed when run by hand. Seed 94030161 pins the same fix.
- Seeds 91019992 and 94040089 are new expected failures. Neither was pinned as passing.
- The other changes are new tests, a comment, an argument, a hook and a copied folder.

## A keeper's holes and a newcomer's start (45905470)

The fix covers the failure. On 5dbee85a with the draft that showed it, `fuzz --attached --seed 700847` lost 2 messages and reordered 100. With only the fix added, every promise held (simulated).
The case of a phone with only an age limit, which [the bug's file](bugs/newcomer-skips-a-keepers-hole.md) leaves open, was not tried.

## Postponed calls (d386ff87)

Reading found no new wrong answer, and its tests pass. One doubt was not tried: a second join counts as shown after any refusal but `Opening`, such as `NotSeated` or `Broken`.
If that keeper recovers in the same wake, a look might count it though it lacks the join. That was so before the change too.

## Downloads to one path (ac5d6ab9)

The change keeps two folders apart, and its test passes. **An older hole remains.** The lock is on the path as it is spelled, but the partial file is the same through a symbolic link.
With one folder, two files and two spellings, one download returned nil, and the path ended with 2 MiB that were neither file (real, against SeaweedFS).
`TestWithS3/two_names_of_one_path` is expected to fail. Adding the reference's hash to the partial file's name should cure it.

## What followed

The downloads are fixed. The shorter search was taken out, with the test of its speed ([patch](patches/shorter-repeated-search.patch)), since a margin for one slow seed is not worth more wrong give-ups.
So seed 50084 again depends on timing: before that change it passed 7 of 8 perturbed timings. The rarer fault that was there before is [fixed too](bugs/brief-wakers-miss-a-far-holder.md).
