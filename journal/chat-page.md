# The chat page: access, tabs, drafts and reading

## Keeping the token from a program that takes the port

**Problem.** The page kept the token in `localStorage` and sent it every 2 s. Any user of the machine could bind a
stopped node's port and be handed it. `skein status` did the same.

| Option | Why not, or why |
| --- | --- |
| Have the listener prove itself, then send the token | Covers an open tab. At a reload the other program serves the page, and reads the storage. It can also take the port between proof and request. |
| An `HttpOnly` cookie | The browser sends it to whoever listens, on any port of that host. |
| A service worker that serves the page from its cache | The browser fetches the worker's updates from the same listener. |
| The token in memory only, and a pass for one run in storage | Leaves nothing to steal, but needs a new link after every restart with no tab open. A page that has run on the origin can install a worker and read that next link, so it is no safer against someone who tries. |
| **A proof, a pass for one run, and a key that cannot be exported** | Chosen. What crosses the wire dies with the process, and what is stored cannot be read. |

These were reasoned, and only the last was built. The key is bound to the listener's address, since the node moves to
another port if its own is taken, and the challenge could else be relayed there. The page gets the key from the
node, and does not derive it from its own address, so a tunnel still works.

What no design on a shared origin can stop: a foreign page that stays open until the node is back can use the key.

## Any number of tabs

**Problem.** Each tab held two streams and a long poll. A browser gives a host six connections, so a third tab froze all.

HTTP/2 needs TLS, and a `SharedWorker` would be one more script that outlives a page. Instead each tab asks once a second
with short requests, and one tab, chosen by a Web Lock, holds the node's event stream and broadcasts it. Events only bring
the next request forward, so a tab that fails to pass them on costs a second and typing notices, and never a wrong answer.

A wrong guess: that leaving a page releases its lock. Chromium kept the page frozen for the Back button, with the lock. The
test with eight tabs found it, and the page now lets go at `pagehide`.

## Drafts

The first design kept one failed send in memory, and put its text back in the composer, whichever channel was open by then.
Now a draft belongs to a channel, gets a new key at each edit, and moves to a queue in storage when it is sent. Only a
refusal that is certain, such as "too large", lets it be edited again: after silence or a full disk it may have been saved,
and an edit would post it twice. The page also never changes channel by itself, since the rest of a sentence, and its Enter, would follow.

A wrong guess: that the key alone stops a double post. A test that restores an old disk posted twice in 3 runs of 6. The node
had saved and spread the message, died before it answered, and came back without the key. The post now carries its key, and after a
restart the page syncs and searches the log before it retries. Waiting for a member for ever would be exact, but would stop all
sending in a channel with nobody online, after an ordinary crash.

## Cancelling a dialog

**Problem.** With the node stopped, Join and then Cancel still joined once it woke, and the page changed channel in the middle of a
sentence. Leave and then Stay still left. A slow Invite opened its dialog over the composer.

Every request starts with the challenge, so a hung node holds the challenge and has not been sent the action. Aborting at the close is
then a true cancel. An action that has left cannot be called back, and undoing it is unsafe: leaving after a cancelled Join would
delete a channel that the node was already in. Keeping the dialog open would lock the page for as long as the node hangs. So the
page says that it was too late, and ignores the answer.

## What counts as read

**Problem.** "Read" meant that the room was following the end of the log. That was also so behind a phone's channel list, and at
the moment that a channel with 250 unread was opened. It now means that the row has been on the screen, and the mark is a position, so the
page can fetch from it. These options were reasoned, and only the chosen ones built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| One's own messages in the count | Remember the IDs sent from this browser until the mark passes them | Reading each channel's unread messages for their authors costs as much as the traffic of all channels |
| A backlog arrives while the reader follows the end | Keep following, and offer the way back | Stopping at its first row would stop a reader of a busy channel at every burst |
| A message sent early in a join is buried by the history | Keep a line that leads to it | Holding it in the browser delays it, and leaves it unsaved. Moving its row would put replies above it. |
| The time of writing | A field in the chat's payload, ignored if it is later than the arrival | A time in every message would cost all apps bytes |
| A count of what was given up | None | A gap stands for all that it follows, so the page said 1 with 4 absent |

## A green header with nobody there

The node takes up to 82 s to miss the last neighbour of a quiet channel, since it saves a phone's packets. Shorter keep-alives would cost
every channel of every node. After a `Sync` it missed a killed neighbour in 5 s (two real nodes on loopback, one run). So a visible page
asks for one every 5 s, for the open channel only. With that, after 110 s of quiet, a kill was noticed in 9 s.

## Browser tests on two loaded cores

Running them so found a race in the page: a refresh that came between a scroll and its event pulled the reader back to the end.
The page now scrolls only when the log's size or last row has changed. One run also never got in. Its cause was not recorded, but a link
was given up for good after 3 s without an answer, which fits, and it now has no time limit.

One Chromium with a profile for each test, in place of one for each test, took the suite's CPU time from 100 s to 73 s (one run each).

## Long lines in a terminal

`x/term` drops tabs, bytes that are not UTF-8, and all after 4,096 characters, but keeps whatever comes as a bracketed paste.
Wrapping each character as a paste keeps the library and its redrawing. With the output redirected the terminal stays in its own line
mode, since raw mode would garble the next program's output, and a line near the kernel's limit of 4,095 bytes is refused.

## The race between a proof and a request

A node can die after its proof, and another program take the port before the request leaves. That program then gets one request, with a pass that died with the node. We looked for a simple cure, and built none.

| Option | Why not |
| --- | --- |
| Send the request on the proved connection | `fetch` cannot choose its connection, and the browser repeats a request on a new one after a reset |
| A pass that is good for one request | The pass is already worthless. The request's path and text are what leaks. |
| Encrypt each body under a key of the run | Hides the text but not the channel, and gives the API a second encoding |
| Carry all requests over one WebSocket | Closes the race, but replaces the page's whole transport |
