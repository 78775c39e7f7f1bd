# A refused attach was stored and charged

- **Found by** a model acting as tester (`cases/quotas/refused_attach_is_not_charged.py`).
- **How it showed** (real). With five keepers and `--channels 10`, a keeper had 14 channels, some of which had been refused.
- **Cause.** One keeper with room opened the channel, and its siblings copy past any quota.
- **Fix.** In a fleet of over three, a keeper asks both siblings before it opens a channel under a pass with limits. One that is silent for a second, or is of bd7c819, is taken to have room.
- **Test.** `TestARefusedAttachTakesNoQuota` fails without the fix.
- **Cost.** Such an attach takes one more try, and about 1.5 s more beside a dead keeper. It is refused as soon as one of the three is full, and that refusal stands for 15 s. Attaches at the same moment can still pass the limit, as they can with three keepers.
