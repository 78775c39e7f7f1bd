# The chat page kept showing what was no longer true

- **Found by** a model acting as a new user, in Chromium, at aa13b6f9.
- **Test.** `apptest/browser/keepers_test.go` and `roles_test.go`. Each of their tests was seen to fail before.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A message stayed marked as kept after the fleet was banned or had lost the channel. Its writer stopped her node, and the reader got nothing. | The page stopped asking once a mark had reached its last state. | It asks about all marks every 2 s, and draws whatever the node says. |
| After a reload, 100 marks took 7 s. | One request for each | One request for all, `POST /states` |
| Members had no names after a reload, and old ones after paging. | Names came from the rows in the order of drawing. | The highest message's name counts, and the list searches the log backwards. |
| Refused rows said "banned" after the role was back. | The node's words were stored with the row. | The row also stores the error's code, and is drawn by the present role. |
| A Remove dialog kept a text that another moderator had removed. | It was drawn once. | It follows the message. |
| After a rejoin, a request got 409 at every refresh. | The reading mark was checked once for each run of the node. | A refused mark is placed again by its message's ID. |
| The fleet was a nameless reader, and banning it ended keeping in silence. | | It is named, and the ban has a warning. Keepers are named among the neighbours. |
| Stopped keepers showed as "UDP seems blocked", with raw errors. | A node cannot tell the two apart. | The page says that the keepers do not answer. |
| Editing two refused rows reversed them. | Each was put first. | They stand in the order of writing. |
| The user's own messages were unread in a second browser. | Only those sent from this browser were left out. | All that have the node's key are. |
| A muted member showed as typing. | Readers may send ephemeral messages. | The page checks the sender's role. |

The same change added a notice of an appointment or a demotion, a warning that a forced demotion undoes bans, a Copy button for the owner's key, and a header that fits a small phone.
