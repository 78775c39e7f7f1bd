# Two kinds of key are not known again, so a retry posts twice (open)

**Found by** a model acting as tester, on real nodes. The causes are from reading, and no fix was tried, for lack of time.

| How it shows | Case in `cases/bugs` | Likely cause |
| --- | --- | --- |
| A folder is put back to a copy from before a send under cbd3bc4. That key stays unknown after `Sync`. | `upgrade_copy_forgets_first_keys.py` | A key comes back by its message's stamp, and that release wrote none |
| A member leaves and joins again from now. Its earlier keys are unknown. | `from_now_rejoin_forgets_keys.py` | Keys come back only from messages in the log, and such a start fetches none |
