# A follower of a preview never got a kept message

**Found by** a tester, which was a model, on real nodes.

**How it showed.** At keepers that had refilled after trimming, a follower got the second of two messages and never the first, in 1 to 3 of 10 pairs. The tester also saw in the code that two heads would do, with no retention.

**The cause.** Once both other keepers had lacked a message, the query never asked about it again. It went on asking about the heads. When those were confirmed, it dropped the message from the page, and the position moved past it.

**The fix.** Each question names all the unconfirmed messages. A message is left out only if both other keepers have the page's heads and lack it, or after 3 s.

**The test.** `TestAPageHasAMessageThatTheOtherKeepersGotAfterTheyWereFirstAsked` has both forms. `cases/previews/preview_follower_gets_every_kept_message.py` passed twice of twice.

**The cost.** A page with a message that only one keeper has can take 3 s longer while another keeper lags.
