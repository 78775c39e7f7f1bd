# How does a keeper serve a crowd that wakes at once?

In [a real run of 57,000 phones](real-machines-with-the-feed.md), the waking of all sleepers took 150 s. Each keeper took in up to 200,000 packets a second, and used a sixth of its uplink.

A keeper now [has phones wait in line](../docs/fronts.md#waiting-in-line). On real processes, 2,400 phones woke within 10 s against keepers that were slowed 24 times.
Before, 455 of 3,401 wakes had not ended after 40 s. With the line, all had ended after 20 s. Each is one run.
