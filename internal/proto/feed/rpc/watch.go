package rpc

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// After a look, the client follows the feed of one of the two keepers that ended it, and watches the other.
//
// A silent feed proves nothing: it may come from a mirror, or from a keeper that is cut off. So the watched keeper names its heads and
// its summons whenever they change. If the feed does not bring those heads, the client looks again.
//
// A watch that stays open is the word of two seats, and a kept message is on one of any two. The watched keeper holds it only while it
// has all that a sibling had a moment ago (endBlindWatches), and acknowledges the session's pings only while it works ([Board.Stalled]).

const (
	// watchDelay spares both calls to a phone that syncs and then sleeps at once.
	watchDelay = 100 * time.Millisecond
	// watchEvery is the least time between two watches, and what the feed gets to bring the heads that one has named.
	watchEvery = time.Second
	// watchCheck is how often the client looks whether those keepers have stopped answering, and a keeper whether its word still counts.
	watchCheck = time.Second
	// A member that has links too looks every standbyCheck.
	standbyCheck = 5 * time.Second
	// resumeDelay spares the keepers a look for a neighbour that is replaced at once, or for a short pause in a busy channel.
	resumeDelay = time.Second
)

type watching struct {
	followed, watched int
	watch             *session.Call
	// Following begins at followAt. The next watch is made at watchAt, or once the member has the heads in seen, if that is later.
	followAt, watchAt mono.Time
	// seen holds the heads that the watched keeper named at seenAt, and summons is the digest of its summons.
	seen    []wire.ID
	seenAt  mono.Time
	summons uint64
	// follows is true once it has begun to. Unwatched is true if that has long waited for its turn, and until the keepers have answered.
	// It is also true while the watch is held up.
	follows, unwatched bool
	// blind is true for a seat whose last answer to a watch in this wake had no view.
	blind    [fleet.Seats]bool
	resumeAt mono.Time // or 0
	lookingAgain
	// linked is true while the member has several neighbours, which bring it the news too.
	linked bool
}

// startWatching takes the two seats that have ended a look. It goes on following the one that is being read.
func (v *Client) startWatching(now mono.Time, a, b int) {
	v.stopWatching()
	if seat := v.readSeat(); seat == b || seat != a && v.Self[0]%2 == 1 {
		a, b = b, a
	}
	if v.blind[b] {
		a, b = b, a
	}
	if v.member.Subscribed() && !v.blind[0] && v.Sessions.Connected(session.Server(v.keepers[0])) { // that one pushes
		a, b = cmp.Or(a, b), 0
	}
	v.followed, v.watched, v.summons = a, b, 0
	v.seen, v.seenAt = v.contacts[b].named, now
	v.followAt, v.watchAt = now.Add(watchDelay), now.Add(watchDelay)
}

func (v *Client) stopWatching() {
	v.resumeAt = 0
	v.endWatch()
}

func (v *Client) endWatch() {
	v.Sessions.Cancel(v.watch)
	v.watch, v.follows, v.unwatched, v.lookAgainAt = nil, false, false, 0
	v.reader.Unfollow()
}

// Assured reports whether the member is Current, and would hear of any news.
func (v *Client) Assured() bool { return v.current && !v.unwatched && v.lookAgainAt == 0 }

// Relieve says that the mesh keeps the member up to date from now on.
func (v *Client) Relieve(now mono.Time) {
	if v.current {
		v.Changed(now)
	}
	v.current = false
	v.stopWatching()
}

// SetInterval sets [feed.Reader.Interval], for a member that is short of CPU.
func (v *Client) SetInterval(interval time.Duration) { v.reader.Interval = interval }

// SetLate sets [feed.Reader.Late].
func (v *Client) SetLate(late bool) { v.reader.Late = late }

// SetLinked says whether the member has several neighbours.
func (v *Client) SetLinked(linked bool) { v.linked = linked }

// standsBy reports whether the member only follows beside its links. A keeper's death then costs it little, and need not be noticed soon.
func (v *Client) standsBy() bool { return v.linked && v.current && !v.Pulling() }

// Idle reports whether the client is awake, and neither looks nor follows.
func (v *Client) Idle() bool { return v.awake && !v.current && !v.wanted && len(v.rounds) == 0 }

// Resume has it look and follow after a while, unless it does so already or is relieved first.
func (v *Client) Resume(now mono.Time) {
	if v.Idle() {
		v.resumeAt = cmp.Or(v.resumeAt, now.Add(resumeDelay))
		v.tickBy(v.resumeAt)
	}
}

// News returns the highest head that the watched keeper has named, and whether anything is on its way from the keepers.
func (v *Client) News() (head wire.ID, coming bool) {
	if len(v.seen) > 0 {
		head = v.seen[len(v.seen)-1]
	}
	return head, v.Pulling()
}

func (v *Client) tickWatch(now mono.Time) {
	if now < v.resumeAt {
		v.tickBy(v.resumeAt)
	} else if v.resumeAt != 0 {
		v.resumeAt = 0
		v.want(now)
	}
	switch v.abreast = false; {
	case !v.current:
		v.endWatch()
	case v.failing(v.watched) || v.failing(v.followed) || v.lookAgainAt != 0 && now >= v.lookAgainAt:
		v.LostTouch(now)
	case now < v.followAt:
		v.tickBy(v.followAt)
	case !v.follows && !v.takeTurn(now, toFollow):
		v.unwatched = now.Sub(v.followAt) >= watchEvery
		if !v.unwatched {
			v.tickBy(v.followAt.Add(watchEvery))
		}
	default:
		v.follows, v.unwatched = true, v.unwatched && v.turn.beganAt != 0 && !v.turn.answered || v.watchIsHeldUp(now)
		v.abreast = (v.turnedAway || v.streams && v.referral != nil && !v.Follows()) && v.deposit == nil // the mesh would fetch its message alone
		if v.standsBy() {
			v.tickBy(now.Add(standbyCheck))
		} else {
			v.tickBy(now.Add(watchCheck))
		}
		v.reader.Follow(now, v.keepers[v.followed])
		v.renewWatch(now)
	}
}

// watchIsHeldUp reports whether the line is so full that the watch has not reached its keeper, or that its answer would be long in coming.
func (v *Client) watchIsHeldUp(now mono.Time) bool {
	return max(v.watch.Undelivered(now), v.watch.Trip()) >= patience
}

// renewWatch waits until the member has the heads that the last watch named. A watch says so, and spares it a push of them.
func (v *Client) renewWatch(now mono.Time) {
	switch lacks := slices.ContainsFunc(v.seen, v.isNews); {
	case v.watch != nil:
	case v.lookAgainAt != 0:
		v.tickBy(v.lookAgainAt)
	case lacks && now.Sub(v.seenAt) < watchEvery:
		v.tickBy(v.seenAt.Add(watchEvery))
	case lacks && !v.Pulling() && v.member.Fetches():
		v.reader.ShunMirror(now)
		v.LostTouch(now)
	case now < v.watchAt:
		v.tickBy(v.watchAt)
	case !lacks || v.streams: // a follower that falls behind in a busy channel still needs the summons
		v.watchAt = now.Add(watchEvery + v.reader.Interval)
		v.watch = v.ask(now, v.watched, kindWatch, append(binary.AppendUvarint(wire.AppendIDs(nil, v.seen), v.summons), 0), v.takeNews)
		v.watch.Standby = v.standsBy
	}
}

func (v *Client) isNews(id wire.ID) bool {
	return !v.has(id) && !among(v.denied, id) && !among(v.holes[v.watched], id)
}

func (v *Client) takeNews(now mono.Time, s standing, rest *wire.Reader) {
	_, heads, _, summons := rest.Byte(), rest.IDs(nil, maxHeads), readBundles(rest), rest.Uvarint()
	v.watch, v.blind[v.watched] = nil, s.view == (fleet.View{}) || rest.Err() != nil // it refuses, is refilling or cannot keep up
	if v.blind[v.watched] {
		v.lookAgain(now)
		return
	}
	if v.summons = summons; rest.Len() > 0 || summons == 0 { // an empty summons has no bytes
		news := readSummons(rest)
		v.announced[v.watched] = news.Records
		v.heed(v.watched, news)
	}
	v.seen, v.seenAt = heads, now
	v.noteContact(v.watched, heads)
}
