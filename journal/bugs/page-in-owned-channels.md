# Fourteen faults of the page in owned channels

**Found by** a model acting as tester, at bd7c819, in Chromium on real nodes. Each test in `apptest/browser` failed on the page as it was.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A message sent during an unheard mute or ban vanished with its text | Void rows were hidden, whoever wrote them | They are listed below the log, to edit or discard | `TestAMessageSentDuringAnUnheardBanKeepsItsText` |
| So did one that had been confirmed | The same | The user's messages are judged in every channel | `TestAConfirmedMessageThatIsWithdrawnIsNamedFromAnyChannel` |
| The ban of a silent member could not be undone | No call listed banned keys | `Channel.Banned` does | `TestTheBanOfASilentMemberCanBeUndone` |
| A quote kept removed text | Its message had left the window, and was not judged | Each quote holds its message | `TestAQuoteIsRemovedAfterItsMessageHasLeftTheWindow` |
| An invite was said to give another role | The page went by the user's role | `GET /invite` gives the invite's | `TestAnInviteSaysWhatItGivesWhateverTheUsersRole` |
| Enter in Change banned the member | The list started at Banned | It starts at the present role | `TestChangingARoleStartsAtThePresentOne` |
| The page was blank after a purge | A page of 100 could be all void | It reads on until it has 20 to show | `TestMessagesShowFromBeforeAPurgedFlood` |
| On a phone, Ban and Remove covered the name | There was room for one button | They take a line of their own | `TestAModeratorsButtonsCoverNothingOnAPhoneAndBanOnlyOthers` |
| Ban was offered on one's own messages | Nothing checked | It is not | The same |
| The owner could not remove a moderator's message | The dialog had no field for the key | Remove and Revoke have one | `TestTheOwnerRemovesAModeratorsMessage` |
| A removed message was by "anonymous" | The name is in the payload | It takes the author's last name | `TestARemovedMessageKeepsItsAuthorsName` |
| Removed messages counted as unread | Only void ones were left out | Both are | `TestARemovedMessageIsNotUnread` |
| A draft in another channel kept removed text | Only the open draft was checked | All drafts and unsent replies are | `TestADraftInAnotherChannelKeepsNoRemovedText` |
| Enter after a pasted key closed the dialog | Close was the form's button | It asks for the key's role | `TestEnterAfterAPastedKeyAsksForItsRole` |

**Cost.** Each tab makes a request a second for each owned channel in which the user has written. Of a long run of hidden messages the
window takes 300, and it reads the run again after a change of roles.
