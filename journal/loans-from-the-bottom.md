# Why did loans breed bugs?

Testers, who are models, found six bugs in [loans](loans.md), and a lead. Two narrow fixes had each caused the next. So we wrote down what must hold, and compared.

| Question | It was | It is |
| --- | --- | --- |
| What is lent first? | The top of a branch, which the borrower can use last. The keeper had to hold the cites of all of it before anything was of use. | The bottom. The lender has the log, so it finds that. |
| Who may take a desk's room? | Whoever came last. | Each of up to 32 wishes may ask for an equal share, and never over half. |
| When is it given back? | An hour after the desk's last loan. | When the borrower has the bundle on disk, or an hour after it came. Until the room is needed, it serves others. |
| Who makes room? | The oldest loan, which was then asked for again. | Spare loans, and then the top of the largest tray, at the largest desk. That tray asks for no more until its borrower has been. |
| Why does an upload make progress? | It did not. | The keeper asks only for what fits, and says what it has. Any start of a tray can be stored, and a long bundle goes in parts, both ways. |
| What protects the parts of a deposit? | Nothing: they were the first loans to go. | They have their own memory. |
| What does `Sync` wait for? | 1 s. | 1 s, and up to 4 s while loans move and it has time left. Those 3 s never make it fail. |

The first row caused the fourth and fifth.

## Options

| Option | Result |
| --- | --- |
| Ask for half of the room at most, and drop what no wish needs | Not built alone. It ends the uploads, but a branch of over 9,000 bundles would never pass. |
| Keep only every hundredth bundle's cites | Not built. All is uploaded twice, and on a thin line nothing arrives until all has been once. |
| Lend a span of heights, as a fetch does | Not built. A low branch takes a pair of wakes for each guess at its depth. |
| **The lender walks its log** | Below. |

Simulated, with wakes of 2 to 15 s, each in a new process (`internal/proto/feed/rpc/loanrule_test.go`):

| Story | Before | After |
| --- | --- | --- |
| 22,000 lines | None in 8 turns | All, with under 1.5 copies uploaded |
| 17,000 lines, and the borrower stays away | 109 MB uploaded in 40 s | Under 4 MB |
| Two photos, at 128 kbit/s on both sides | None in 20 turns | Both |
| Six sleepers at different depths of 10 MB | The last has 142 of 168 after 8 turns | All |
| A photo is deposited at 128 kbit/s beside a large loan | Not kept in 20 wakes | Kept |
| Drawn sizes, branches, lines, loss, restarts and sleepers | 3 of 12 seeds fail | None of 200 |

## Costs

- A lender takes one more round trip, to get its order.
- A turn moves at most 2 MB for one borrower, where it was 4. Three of the 12 seeds take more turns: 4, 8 and 16, where they took 2, 5 and 11.
- A keeper can no longer check by hashes that a loan belongs to a wish. A member that lends rubbish spoils that wish for an hour, as a forged signature did before. The borrower verifies all.
- For a branch under the top of the borrower's log, the lender reads its own log down to there, 256 bundles at a time.
