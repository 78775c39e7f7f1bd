# Confirming by receipts

## The problem

A message may leave the outbox only when other members provably have it on disk. A neighbour's summary is
such a proof if one of its heads descends from the message.

## Options

| Option | Cost |
| --- | --- |
| Work it out from summaries | The author tracks, for every bundle since its oldest unconfirmed message, which of them that bundle covers. That must survive restarts, and fails when the neighbour's heads are ahead of the author. Not built. |
| **Ask, and get a receipt with the whole ID** | Two frames of about 25 bytes for each of six neighbours |

Each of an author's messages depends on the one before, so one receipt proves all earlier ones. A neighbour that
lacks the message answers once it has synced it. A second query for the same ID makes it fetch the message.

A message is confirmed only after it is in its author's own log. Otherwise a restart could forget it, and the
author's next message would not cite it.

## What it costs

Simulated, `fifty.toml`: queries and receipts were about a sixth of all packets by arithmetic, so queries wait for
a stripe to ride on. Waiting 150 ms cut packets from 444 to 420 a second, but raised the p99 time to confirm
from 541 to 817 ms, and a story that wants confirmation within a second failed now and then. With 60 ms,
and repeats sent at once, it is 530 ms and the packets are back at 444.
