# How does a message that keepers lack reach a phone that only wakes briefly?

`skein-lab fuzz --brief` failed 20 of 1,500 fresh seeds. With the 22 known ones, we sorted them by the state in which each run ended. All figures are simulated.

| Family | Seeds | Rule |
| --- | --- | --- |
| Only other brief wakers hold it, since the keepers have trimmed or refused it | About 17 | Loans |
| [No introducer, and no news of the fleet](bugs/visitor-ignores-newcomer.md) | 7 | A visitor answers a hello |
| [Never confirmed under a full quota](bugs/refused-message-never-confirmed.md) | 6 | The wait adds up |
| [Trimmed heads](bugs/trimmed-heads-never-told.md) | 5 | Keepers name them |
| [A full keeper lags behind its siblings](bugs/backfill-passes-quota.md) | 2 | Each way of fetching is exempt |
| Every keeper of the pass had moved before the first attach | 3 | None is possible: see below |

## Options for the first

| Option | Result |
| --- | --- |
| Link more eagerly, and store what is parked | Not built. Two phones that wake for 2.5 s in 45 s overlap for a useful second about once in the 40 minutes of a run. Real phones wake more rarely. |
| Log it past the limit | Not built. The operator's limit would mean nothing. |
| Serve it in ordinary fetches | Not built. Every newcomer would park a branch that it had not asked for, and report its end as missing. |
| **A keeper holds it in memory, for those who ask** | With the second and third rule, 28 of 40 seeds passed. |

A visitor's *wish* names what it lacks, its heads, and bundles at doubling distances under them. The keeper asks later visitors for the IDs at which its loans
for that wish end. A holder lends from the top down, and the borrower is served from the bottom up. So each wake's work stays, at the keeper or in the borrower's log.

- Only delivered bundles are lent, so a half-sent message holds up nobody else.
- Eight visitors a second are told of wishes, so thousands of holders do not all upload.
- A visitor borrows what keepers deny even while its neighbours seem to be bringing history. Seed 56001283 failed without that.
- Links are made as before. Loans only add a way, and older nodes ignore them.
- A keeper checks hashes and no signatures. A member that lends a forged copy spoils the loan for an hour, and nothing else.

We first dropped the oldest loans when memory was full. Those are the top of the branch, so the wish no longer led to the rest, and 5.6 MB never arrived. A dropped loan then left its cites behind.

Lending from the top proved wrong, and [was replaced](loans-from-the-bottom.md).

## Two changes to the simulator

- If no keeper that the pass names is at its address any more, and no member has attached yet, no packet can reach the fleet. Only then does the operator give the apps a new pass. All promises are still judged.
- A run could end as at rest while a cold phone had lost its parked messages, and was still searching. It now goes on.

## What is left

- A loan gives no receipt. Under a full quota, a confirmation takes one moment in which the author and a holder are linked.
- A recovery that does not know its last message compares with each known member over a link. Keepers summon them, but the two must be awake together once.
  Keepers could vouch for a member that has visited since, if visits carried its ID and its roll. That is not built.

We then ran 3,000 fresh seeds, from 56000000, on three successive builds. 14 failed, which is 0.5% where 1.3% had. Three of those led to fixes.

| Still failing | Seeds |
| --- | --- |
| No keeper has the channel any more, and cold wakes lose what links have brought and parked | 56001615, 56002365, 56002404 |
| A report of a missing message, under 0.1 s after a keeper has got it | 56000248, 56001072 |
| Too few wakes at high loss | 56001683 |
| Not traced. The first two concern keepers, and pass on a later build, perhaps only by timing. | 56001492, 56002149, 56002020, 56002600, 56002942 |
