package replica

import (
	"encoding/json"
	"math/bits"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// lossesKept is how many accepted losses a record lists.
const lossesKept = 16

// Status is what a keeper tells the operator.
type Status struct {
	// List is the number of its list.
	List uint64 `json:"list"`
	// Unconfirmed is true unless another keeper has shown the same list within 5 s. It may then have more seats than it knows of.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Seats counts its shards. It counts in those that are Ready, and is copying in those that are Filling. It is
	// Waiting for a sibling's answer in some, and Stuck in those of which two disks may be lost.
	Seats   int `json:"seats"`
	Ready   int `json:"ready"`
	Filling int `json:"filling"`
	Waiting int `json:"waiting"`
	Stuck   int `json:"stuck"`
	// Unfilled counts the seats in which this disk has never been ready.
	Unfilled int `json:"unfilled"`
	// Writing is true while it writes its record, as it does when the operator asks. A fault of the disk then shows in the next status.
	Writing bool `json:"writing,omitempty"`
	// Behind counts the channels in which it lacks what some sibling has, for the sibling with the most.
	Behind int `json:"behind"`
	// PushesResuming counts the channels for which it has yet to learn, since its start, how far they were pushed.
	PushesResuming int `json:"pushes_resuming,omitempty"`
	// Silent holds the keys of the keepers that it has not heard for 5 s.
	Silent []string `json:"silent"`
	// SilentSessions describes the poll and the sessions of a few keepers that are silent or late, siblings first. Its wording may change.
	SilentSessions []string `json:"silent_sessions,omitempty"`
	// PollsReplaced counts the polls that went unanswered for too long, and Pauses the times that the keeper found that it had not run for seconds.
	PollsReplaced uint64 `json:"polls_replaced,omitempty"`
	Pauses        uint64 `json:"pauses,omitempty"`
	Losses        []Loss `json:"losses"`
	Usage
}

// Usage is what a keeper stores, and has done.
type Usage struct {
	Channels int   `json:"channels"`
	Bytes    int64 `json:"bytes"`
	// Full counts the channels that take no more, and Broken those whose files it cannot use.
	Full      int                `json:"full"`
	Broken    int                `json:"broken"`
	DiskError string             `json:"disk_error,omitempty"`
	Accounts  map[string]Account `json:"accounts"`
	// MoreAccounts is true if the answer to the operator has left out those after the last of Accounts.
	MoreAccounts bool `json:"more_accounts,omitempty"`
	// Unreadable names one channel whose files cannot be read, and the error.
	Unreadable string `json:"unreadable,omitempty"`
	// Pushed counts the pushes that the gateway has taken since the start, and PushesPutOff those that it could not take then.
	Pushed       uint64 `json:"pushed"`
	PushesPutOff uint64 `json:"pushes_put_off"`
	// PushesRefused counts those of the latter that it will not take as things stand, and PushesGone those that have ended a subscription.
	PushesRefused uint64 `json:"pushes_refused"`
	PushesGone    uint64 `json:"pushes_gone"`
	// PushError is the cause of the last failure, until a push succeeds a minute or more after it.
	PushError string `json:"push_error,omitempty"`
	// Stored counts the messages that have entered its logs since the start.
	Stored uint64 `json:"stored"`
	// Mirroring counts the other keepers' channels that it mirrors, and MirrorBytes the memory that their messages take.
	Mirroring   int   `json:"mirroring,omitempty"`
	MirrorBytes int64 `json:"mirror_bytes,omitempty"`
	// Mirrored counts its own channels that have mirrors.
	Mirrored int `json:"mirrored,omitempty"`
	session.Load
}

// Account is what the channels of one account take.
type Account struct {
	Channels int64 `json:"channels"`
	Bytes    int64 `json:"bytes"`
}

// Loss says that the operator let a keeper count in some shards, though kept messages may have been lost there.
type Loss struct {
	At     time.Time `json:"at"`
	Shards int       `json:"shards"`
}

// PublishRequest gives a keeper a list. Anybody may. The operator gets a Status in JSON for it, as for the two below.
func PublishRequest(list *fleet.List) []byte { return append([]byte{kindPublish}, list.Raw...) }

// StatusRequest changes nothing, but has the keeper try its disk. Like the other two, it asks for no accounts.
func StatusRequest() []byte { return AccountsRequest(0, "") }

// AcceptLossRequest has a keeper go on in the shards that are stuck, or wait for a silent keeper, with what is left of them.
// It also gives up the damaged records that it has searched for in vain.
func AcceptLossRequest() []byte { return []byte{kindAcceptLoss, 0} }

// Serve answers a request of a kind from FirstKind up, from one who has proved that key. It answers nothing to one that
// is unknown, malformed or not allowed.
func (s *Seats) Serve(now mono.Time, from wire.Key, request []byte) []byte {
	return s.ServeFrom(now, fleet.Keeper{Key: from}, request)
}

// ServeFrom is Serve for a caller whose address may be known.
func (s *Seats) ServeFrom(now mono.Time, caller fleet.Keeper, request []byte) []byte {
	r, from, page := wire.NewReader(request), caller.Key, request[min(1, len(request)):]
	switch kind := r.Byte(); {
	case kind == kindPoll:
		if q := readPoll(&r); r.Err() == nil {
			return s.answerPoll(now, caller, q).append()
		}
		return nil
	case kind == kindPublish:
		if list, err := fleet.ParseList(request[1:]); err == nil {
			s.Offer(now, list)
		}
		page = []byte{0}
	case kind == kindAcceptLoss && from == s.list.Fleet:
		s.acceptLoss(now)
	case kind != kindStatus:
		return nil
	}
	if from != s.list.Fleet {
		return nil
	}
	s.probe(now)
	status := s.Status(now)
	status.cutAccounts(page)
	answer, _ := json.Marshal(status) //nolint:errchkjson // it fails only for a year past 9999
	return answer
}

func (s *Seats) acceptLoss(now mono.Time) {
	var lost shardSet
	for _, channel := range s.host.GiveUpDamaged() {
		lost |= 1 << fleet.ShardOf(channel)
	}
	for i := range fleet.Shard(fleet.Shards) {
		sh := &s.shards[i]
		heard := slices.DeleteFunc(slices.Clone(sh.sources), func(p *peer) bool { return s.silent(now, p) })
		if len(heard) > 0 && len(heard) < len(sh.sources) {
			sh.sources, lost = heard, lost|1<<i
		}
		if sh.stage != comparing || slices.ContainsFunc(sh.siblings[:], func(p *peer) bool { return !p.ended && !s.silent(now, p) }) {
			continue
		}
		if s.fill(i, sh.told()); sh.stage == filling {
			lost |= 1 << i
		}
	}
	if lost != 0 {
		loss := Loss{s.host.Wall().UTC().Truncate(time.Second), bits.OnesCount64(uint64(lost))}
		earlier := s.record.Losses[max(0, len(s.record.Losses)+1-lossesKept):]
		s.record.Losses, s.saveAt = append(slices.Clip(earlier), loss), now
	}
}

// Status returns a snapshot.
func (s *Seats) Status(now mono.Time) Status {
	status := Status{List: s.list.Number, Losses: append([]Loss{}, s.record.Losses...), Silent: []string{}, Usage: s.host.Usage()}
	if status.DiskError == "" && s.saveErr != nil {
		status.DiskError = s.saveErr.Error()
	}
	status.PollsReplaced, status.Writing = s.pollsReplaced, s.writing || s.saveAt <= now
	status.Unconfirmed = now > s.confirmedAt.Add(fenceAfter)
	for i := range s.shards {
		sh := &s.shards[i]
		// Its own polls get answers even if nobody reaches it at its listed address.
		switch counts := sh.stage == ready && sh.vouchedFor(now) && now <= s.polledAt.Add(fenceAfter); {
		case sh.stage == unseated:
			continue
		case counts && !sh.leans():
			status.Ready++
		case counts, sh.stage == filling:
			status.Filling++
		case sh.stuck() && !(sh.siblings[0].unopened | sh.siblings[1].unopened).has(fleet.Shard(i)): // a slow disk is no lost one
			status.Stuck++
		default:
			status.Waiting++
		}
		if status.Seats++; !s.whole(fleet.Shard(i), sh) || s.stored[i] != sh.since {
			status.Unfilled++
		}
	}
	for _, p := range s.peers {
		if status.Behind = max(status.Behind, len(p.debts), len(p.comparisons)); s.silent(now, p) {
			status.Silent = append(status.Silent, p.Key.String())
		}
	}
	return status
}

// Late is a keeper that is silent, or has long owed an answer.
type Late struct {
	fleet.Keeper
	Sibling bool
	// Unheard is for how long it has been silent, and PollAge for how long the present poll has been out, if one is.
	Unheard, PollAge time.Duration
}

// Late returns those keepers, siblings first.
func (s *Seats) Late(now mono.Time) []Late {
	var siblings, others []Late
	for _, p := range s.peers {
		late := Late{Keeper: p.Keeper, Sibling: p.shared != 0, Unheard: now.Sub(p.heardAt)}
		if p.cancel != nil {
			late.PollAge = now.Sub(p.sentAt)
		}
		switch {
		case !s.silent(now, p) && late.PollAge < lease/2:
		case late.Sibling:
			siblings = append(siblings, late)
		default:
			others = append(others, late)
		}
	}
	return append(siblings, others...)
}
