package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/seat"
)

// askEvery is the pause between two looks at a change that is under way.
const askEvery = 250 * time.Millisecond

// ErrRisky means that a change could leave a shard with fewer than two whole disks.
var ErrRisky = errors.New("the change is not safe now")

// CheckChange reports why the fleet should not go from one list to the next. Each shard in which a seat moves needs the newcomer
// running, and the two that stay running and filled.
func CheckChange(ctx context.Context, operator ed25519.PrivateKey, present, next *fleet.List) error {
	reports, err := Ask(ctx, operator, next.Keepers, seat.StatusRequest())
	if err != nil {
		return err
	}
	for _, r := range reports {
		if r.Status != nil && r.Status.List > present.Number {
			return fmt.Errorf("the keeper at %v has list %d, so this copy of the fleet's folder, with list %d, is an old one", r.Addr, r.Status.List, present.Number)
		}
	}
	for _, seats := range next.Shards {
		if !slices.ContainsFunc(seats[:], func(s fleet.Seat) bool { return s.Since == next.Number }) {
			continue
		}
		for _, s := range seats {
			switch r := reports[s.Keeper]; {
			case r.Status == nil:
				return fmt.Errorf("%w: no keeper of this fleet with the key %s answers at %v (a new one listens on port 7500 unless it has --listen)", ErrRisky, r.Key, r.Addr)
			case s.Since < next.Number && (r.Status.List < present.Number || r.Status.Unfilled > 0):
				return fmt.Errorf("%w: the keeper at %v has yet to fill its own seats", ErrRisky, r.Addr)
			}
		}
	}
	return nil
}

// Publish gives the next list to all keepers, and waits until it has taken effect. It tells progress what it is waiting for.
// It waits for no silent keeper whose seats stay as they are: that one gets the list from the others.
func Publish(ctx context.Context, operator ed25519.PrivateKey, present, next *fleet.List, progress func(string)) error {
	gone := slices.DeleteFunc(slices.Clone(present.Keepers), func(k fleet.Keeper) bool { return next.Index(k.Key) >= 0 })
	for round := 0; ; round, gone = round+1, nil {
		reports, err := Ask(ctx, operator, slices.Concat(next.Keepers, gone), seat.PublishRequest(next))
		if err != nil {
			return err
		}
		why := unsettled(next, reports[:len(next.Keepers)])
		if why == "" {
			return nil
		}
		if round > 0 { // no keeper has a list on disk as soon as it gets it
			progress(why)
		}
		time.Sleep(askEvery)
	}
}

func unsettled(list *fleet.List, reports []Report) string {
	gains, load := map[int]bool{}, list.Load()
	for _, seats := range list.Shards {
		for _, s := range seats {
			gains[s.Keeper] = gains[s.Keeper] || s.Since == list.Number
		}
	}
	why := "no keeper answers"
	for i, r := range reports {
		switch s := r.Status; {
		case s == nil && !gains[i]:
		case s == nil || s.List < list.Number:
			return fmt.Sprintf("%v has yet to take the list", r.Addr)
		case gains[i] && s.Unfilled > 0:
			return fmt.Sprintf("%v is %s", r.Addr, Describe(s))
		case load[i] == 0 && s.Channels > 0:
			return fmt.Sprintf("%v is handing on %d channels", r.Addr, s.Channels)
		default:
			why = ""
		}
	}
	return why
}

// Describe sums up a keeper's status, which may be nil, in a few words.
func Describe(s *seat.Status) string {
	switch {
	case s == nil:
		return "silent"
	case s.DiskError != "":
		return "failing: " + s.DiskError
	case s.Stuck > 0:
		return fmt.Sprintf("stuck in %d seats, where a second disk is lost: see accept-loss", s.Stuck)
	case s.Waiting > 0:
		return fmt.Sprintf("waiting for a sibling in %d seats", s.Waiting)
	case s.Filling > 0:
		return fmt.Sprintf("filling %d seats, with %d channels to go", s.Filling, s.Behind)
	case s.Broken > 0:
		return fmt.Sprintf("mending %d channels", s.Broken)
	case s.Seats == 0:
		return "without seats"
	}
	return "ready"
}
