# On a thin line, channels take turns

## The problem

[With 200 channels on 128 kbit/s a phone never synced.](bugs/many-channels-jam-a-thin-line.md) Its channels took their own queue for dead keepers, and linked.
The aim was any line from 64 kbit/s, up to 400 channels, and runs of 2 s. Such a run carries 16 KB each way, and the looks of 400 channels alone take 80 KB. So only a few may begin, and the next run must go on with others.

## The options

| Option | Verdict |
| --- | --- |
| Stop a look's patience while many calls wait (a tester's patch) | 200 channels on 128 kbit/s took 18 s, but 100 on 64 kbit/s still collapsed. All reads queue behind all looks, so no short run gets a message. |
| Priorities in the session, paced by its window | Not built. Three first windows are 29 KB, which is two whole runs. |
| A gate for whole turns, whose width follows their answers | Kept |

## What the gate needed

Each step was measured with 100 channels, three messages behind in each, on 64 kbit/s with 15% loss and a queue of 300 ms, in runs of 2 s (simulated).

| Step | Result |
| --- | --- |
| The gate, with the stored place | One long wake took 31 s. Runs stopped after about 30 channels. |
| A turn is held although a session seems dead | Needed. A full line made two sessions fail for a moment, and all channels rushed through the gate. |
| Sessions take a thin line for one that delays packets | A trace showed six hellos of 500 bytes each 170 ms, which is twice the line. But the width was seldom stored as thin. |
| A turn counts as late when its time is up, and not when it ends | About five channels in each run, and 46 runs in all |
| The place stays behind the first turn that has not ended | 33 runs. Skipped channels had waited for a whole further lap. |
| The delay is 200 ms and not 300, which keeps spare packets on | 17 runs. The figures vary by a factor of two with any change of timing. |

A late margin of 800 ms made one long wake quicker (23 s against 27), and runs slower (39 against 17). So the margin grows with the age of the wake.

## Links

A node with over 16 kept channels no longer links for staying open. The first plan was to link in those channels that show life. But a link to a keeper brings nothing that the session does not, once keepers pass on ephemeral messages in small channels too.
That was undone for channels with an introducer: [an author who has lost the keepers](bugs/many-channels-ignore-an-author.md) looks for members there, and only a member of the mesh is registered.
A mesh that registers and dials no keeper would serve both ends, and is not built.
Nodes with few channels still link after 20 s. That is how members without an introducer learn each other's addresses, and it costs them little.

## Under overload

Goodput in thousands a second, at 210,000 offered (real, 480 phones on three cores). The machine was shared, and runs in turn varied from 42 to 94 thousand with its load. So the two builds ran at the same time, and changed cores after each run.

| Build | Runs |
| --- | --- |
| The last release | 70.9, 73.3, 75.1 |
| With turns, and all other fixes up to then | 79.8, 71.1, 84.4 |
