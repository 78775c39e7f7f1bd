package fleetclient

import (
	"errors"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// newsWait is how long a newcomer listens for news of a fleet before it attaches one that lacks the channel.
const newsWait = 3 * time.Second

// attaching is one call of Attach. In an owned channel the fleet gets its Grant only once it has accepted the ticket.
type attaching struct {
	*Client
	pass        fleet.Pass
	introducers []string
	// done is nil once the call has ended, and stopQuorumCall ends its present quorum call.
	done           func(error)
	stopQuorumCall func()
}

// Attach hands a fleet the channel's ticket, which names those introducers. It calls done once two keepers have that and it is on
// disk, or with policy.ErrForbidden, ErrOtherFleet or a fleet.Refusal. It tries until then, or until stop is called.
// Expectant says that the member is a newcomer that may yet hear of a fleet.
func (g *Client) Attach(pass fleet.Pass, introducers []string, expectant bool, done func(error)) (stop func()) {
	a := &attaching{g, pass, introducers, done, func() {}}
	if rpc.EditionOf(g.list).Fleet == pass.List.Fleet { // a later list of its own fleet serves a member of any role
		g.learn(pass.List)
		a.pass.List = g.list
	}
	// The keepers that an invite names may all have been replaced since, so only the fleet can tell whether they were its own.
	strange := len(g.config.Settings.Keepers) > 0 && !g.named(pass.List.Keepers) && !g.config.Guard.RulesOutFleet()
	switch err := a.check(); {
	case err != nil:
		a.end(err)
	case g.list == nil && strange:
		a.probe(0, func() { a.end(ErrOtherFleet) })
	case g.list == nil && expectant:
		a.probe(newsWait, a.offer)
	default:
		a.offer()
	}
	return func() {
		a.done = nil
		a.stopQuorumCall()
	}
}

func (a *attaching) end(err error) {
	if done := a.done; done != nil {
		a.done = nil
		done(err)
	}
}

func (a *attaching) check() error {
	guard, key := a.config.Guard, a.pass.List.Fleet
	if guard != nil {
		if err := guard.RecordSync().CheckAttacher(a.config.Self); err != nil {
			return err
		}
	}
	if own := a.Edition(); own.Number > 0 && own.Fleet != key || guard.NamesOtherFleet(key) {
		return ErrOtherFleet
	}
	_, err := a.lacksGrant()
	return err
}

// lacksGrant reports whether one has yet to be signed, or why it cannot be.
func (a *attaching) lacksGrant() (bool, error) {
	guard := a.config.Guard
	if guard == nil {
		return false, nil
	}
	signer, _, err := guard.Signer(nil)
	if err != nil {
		return false, err
	}
	drafts, err := guard.FleetGrant(a.pass.List.Fleet)(signer)
	return len(drafts) > 0, err
}

// run calls next with a quorum call's result, unless the call has failed meanwhile.
func (a *attaching) run(e *rpc.QuorumCall, next func(error)) {
	a.stopQuorumCall = a.start(e, func(result error) {
		a.pass.List = e.List()
		if err := a.check(); err != nil && !a.closed {
			a.end(err)
		} else {
			next(result)
		}
	})
}

// probe offers the ticket if the fleet has the channel already, or gets it within a wait.
func (a *attaching) probe(wait time.Duration, otherwise func()) {
	a.run(rpc.Probe(a.member.Now(), a.member.Calls(), a.pass.List, wait), func(err error) {
		switch {
		case err == nil:
			a.offer()
		case errors.Is(err, fleet.BadToken):
			otherwise()
		default:
			a.end(err)
		}
	})
}

func (a *attaching) offer() {
	ticket := fleet.Ticket{Secret: a.config.Settings.Secret.Link(), Token: a.pass.Token, Introducers: a.introducers}
	var recordSync rpc.RecordSync
	if guard := a.config.Guard; guard != nil {
		ticket.Owner, recordSync = guard.RecordSync().Owner(), guard.RecordSync()
	}
	a.run(rpc.Attach(a.member.Now(), a.member.Calls(), a.pass.List, ticket, recordSync), func(err error) {
		switch lacks, _ := a.lacksGrant(); { // run has checked it
		case err != nil:
			a.end(err)
		case lacks:
			a.grant()
		default:
			a.audit(a.adopt)
		}
	})
}

// grant signs the fleet's Grant, and offers the ticket again so that the keepers get that too.
func (a *attaching) grant() {
	a.Moderate(nil, a.config.Guard.FleetGrant(a.pass.List.Fleet), func(err error) {
		switch {
		case a.closed:
			a.end(a.config.ErrLeft)
		case err != nil:
			a.end(err)
		default:
			if a.learn(a.pass.List); a.done != nil {
				a.offer()
			}
		}
	})
}

func (a *attaching) adopt() {
	a.learn(a.pass.List)
	a.noteAttached()
	if a.member.AfterCommit(a.end); a.member.Client() != nil {
		a.member.Client().Retry(a.member.Now()) // the token may be a roomier one
	}
}
