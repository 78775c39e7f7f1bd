package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// askEvery is the pause between two looks at a change that is under way.
const askEvery = 250 * time.Millisecond

// stuckFor is how long a new seat must stay stuck for a change to fail, or a failing disk hand nothing on. A seat may be stuck for a moment, while a sibling lags.
const stuckFor = 15 * time.Second

var (
	errStuck        = errors.New("seats stay stuck: see accept-loss")
	errCannotHandOn = errors.New("its seats have moved, so mend its disk, or remove it as you would a dead keeper")
)

// ErrRisky means that a change could leave a shard with fewer than two whole disks.
var ErrRisky = errors.New("the change is not safe now")

var (
	errSilence = errors.New("no keeper answers")
	errUntried = errors.New("has yet to show that its disk works")
)

// OutdatedError means that the operator's list is not the one that the keepers go by.
type OutdatedError struct{ InForce *fleet.List }

func (e *OutdatedError) Error() string {
	return fmt.Sprintf("the keepers have a list %d that this copy of the fleet's folder lacked, so it is an old one", e.InForce.Number)
}

// CheckChange reports why the fleet should not go from one list to the next. Two keepers of a shard must show that the
// present list is the latest. A keeper that is new at its address must run there, and where a seat moves, the two that
// stay must be running, filled and undamaged, on disks that work. No keeper goes while another may be copying from it.
func CheckChange(ctx context.Context, operator ed25519.PrivateKey, present, next *fleet.List) error {
	for began := time.Now(); ; time.Sleep(askEvery) {
		reports, err := Ask(ctx, operator, next.Keepers, replica.StatusRequest())
		if err == nil {
			err = checkChange(present, next, reports)
		}
		limit := patience // a keeper that has just started needs a moment
		if errors.Is(err, errUntried) {
			limit = 5 * patience // it takes a second question, and each to a dead keeper takes all the patience
		}
		if !errors.Is(err, ErrRisky) || time.Since(began) >= limit {
			return err
		}
	}
}

func checkChange(present, next *fleet.List, reports []Report) error {
	if list := InForce(present, reports); list != present {
		return &OutdatedError{list}
	}
	if !slices.ContainsFunc(reports, Report.answered) {
		return fmt.Errorf("%w: %w", ErrRisky, errSilence)
	}
	needed, sources := needs(present, next), map[int]bool{}
	for _, seats := range next.Shards {
		if slices.ContainsFunc(seats[:], func(s fleet.Seat) bool { return s.Since == next.Number }) {
			for _, s := range seats {
				sources[s.Keeper] = sources[s.Keeper] || s.Since < next.Number
			}
		}
	}
	for i, r := range reports {
		source := sources[i] || len(next.Keepers) < len(present.Keepers) && next.Load()[i] > 0
		switch {
		case !r.answered() && (needed[i] || source):
			return fmt.Errorf("%w: no keeper of this fleet with the key %s answers at %v (a new one listens on port 7500 unless it has --listen)", ErrRisky, r.Key, r.Addr)
		case r.answered() && r.Status.List == present.Number && !r.has(present):
			return fmt.Errorf("%w: the keeper at %v has another list %d", ErrRisky, r.Addr, present.Number)
		case source && (!r.has(present) || r.Status.Unfilled > 0):
			return fmt.Errorf("%w: the keeper at %v has yet to fill its own seats", ErrRisky, r.Addr)
		case (source || needed[i]) && r.Status.Writing && r.Status.DiskError == "":
			return fmt.Errorf("%w: the keeper at %v %w", ErrRisky, r.Addr, errUntried)
		case source && r.Status.Filling+r.Status.Stuck+r.Status.Broken > 0, // the one that goes may have the last sound copy
			(source || needed[i]) && r.Status.DiskError != "": // it could not store the list
			return fmt.Errorf("%w: the keeper at %v is %s", ErrRisky, r.Addr, Describe(r.Status))
		}
	}
	if heardShards(next, reports) == 0 && !onlyMoves(present, next) {
		return fmt.Errorf("%w: too few keepers answer to show that list %d is the latest", ErrRisky, present.Number)
	}
	return nil
}

// onlyMoves reports whether the next list just gives a keeper another address. The others may be silent then because
// they have moved too.
func onlyMoves(present, next *fleet.List) bool {
	return next.Shards == present.Shards && len(next.Keepers) == len(present.Keepers) && !slices.Equal(next.Keepers, present.Keepers)
}

// needs returns the keepers to which the next list gives a seat or an address.
func needs(present, next *fleet.List) map[int]bool {
	needed := map[int]bool{}
	for i, k := range next.Keepers {
		needed[i] = !slices.Contains(present.Keepers, k)
	}
	for _, seats := range next.Shards {
		for _, s := range seats {
			needed[s.Keeper] = needed[s.Keeper] || s.Since == next.Number
		}
	}
	return needed
}

// heardShards counts those of which at most one keeper is silent.
func heardShards(list *fleet.List, reports []Report) (count int) {
	for _, seats := range list.Shards {
		if len(slices.DeleteFunc(seats[:], func(s fleet.Seat) bool { return reports[s.Keeper].answered() })) <= 1 {
			count++
		}
	}
	return count
}

// Publish gives the next list to all keepers, and waits until it has taken effect. It tells progress what it is waiting for.
// One keeper of each shard may be silent, if its seats and its address stay as they are: it gets the list from the others.
func Publish(ctx context.Context, operator ed25519.PrivateKey, present, next *fleet.List, progress func(string)) error {
	gone := slices.DeleteFunc(slices.Clone(present.Keepers), func(k fleet.Keeper) bool { return next.Index(k.Key) >= 0 })
	movedAt, last := time.Now(), ""
	for round := 0; ; round, gone = round+1, nil {
		reports, err := Ask(ctx, operator, slices.Concat(next.Keepers, gone), replica.PublishRequest(next))
		if err != nil {
			return err
		}
		if list := InForce(next, reports); list != next {
			return &OutdatedError{list}
		}
		why, failure := unsettled(present, next, reports[:len(next.Keepers)]), error(nil)
		if why == "" {
			why, failure = handingOn(next, reports[:len(next.Keepers)])
		}
		if why == "" {
			return nil
		}
		if round > 0 { // no keeper has a list on disk as soon as it gets it
			progress(why)
		}
		if stuck(reports[:len(next.Keepers)]) {
			failure = errStuck
		} else if failure == nil || why != last {
			movedAt = time.Now()
		}
		if last = why; time.Since(movedAt) > stuckFor {
			return failure
		}
		time.Sleep(askEvery)
	}
}

// stuck reports whether some keeper cannot fill a seat, and none that is ready in all its own is catching up, which may end that.
func stuck(reports []Report) bool {
	return slices.ContainsFunc(reports, func(r Report) bool { return r.answered() && r.Status.Stuck > 0 && r.Status.Unfilled > 0 }) &&
		!slices.ContainsFunc(reports, func(r Report) bool { return r.answered() && r.Status.Ready == r.Status.Seats && r.Status.Behind > 0 })
}

func unsettled(present, next *fleet.List, reports []Report) string {
	needed := needs(present, next)
	reports = slices.Clone(reports)
	for i, r := range reports {
		if r.answered() && !r.has(next) && r.Status.DiskError != "" { // its siblings take it for silent too
			reports[i].Status = nil
		}
	}
	allAnswer := !slices.ContainsFunc(reports, func(r Report) bool { return !r.answered() })
	for i, r := range reports {
		switch s := r.Status; {
		case !r.answered() && !needed[i]:
		case !r.has(next):
			return fmt.Sprintf("%v has yet to take the list", r.Addr)
		case s.Unfilled > 0, needed[i] && s.Waiting > 0 && allAnswer: // its siblings may not reach it there
			return fmt.Sprintf("%v is %s", r.Addr, Describe(s))
		}
	}
	if unheard := fleet.Shards - heardShards(next, reports); unheard > 0 && !onlyMoves(present, next) {
		return fmt.Sprintf("two keepers are silent in %d shards", unheard)
	}
	return ""
}

// handingOn names a keeper of the list that has no seats and still has channels, if there is one. Those whose disks work come first,
// since they will end. For any other it also returns errCannotHandOn.
func handingOn(list *fleet.List, reports []Report) (why string, failure error) {
	load := list.Load()
	for i, r := range reports {
		if !r.has(list) || load[i] > 0 || r.Status.Channels == 0 {
			continue
		}
		why = fmt.Sprintf("%v is handing on %d channels", r.Addr, r.Status.Channels)
		if r.Status.DiskError == "" && r.Status.Unreadable == "" {
			return why, nil
		}
		why, failure = why+", and is "+Describe(r.Status), errCannotHandOn
	}
	return why, failure
}

// Describe sums up a keeper's status, which may be nil, in a few words.
func Describe(s *replica.Status) string {
	switch {
	case s == nil:
		return "silent"
	case s.DiskError != "":
		return "failing: " + s.DiskError
	case s.Stuck == 0 && s.Unreadable != "":
		return "failing to read " + s.Unreadable
	case s.Stuck > 0:
		return fmt.Sprintf("stuck in %d seats, where a second disk is lost or may be old: see accept-loss", s.Stuck)
	case s.Waiting > 0:
		return fmt.Sprintf("waiting for a sibling in %d seats", s.Waiting)
	case s.Filling > 0:
		return fmt.Sprintf("filling %d seats, with %d channels to go", s.Filling, s.Behind)
	case s.Broken > 0:
		return fmt.Sprintf("mending %d channels", s.Broken)
	case s.Unconfirmed:
		return "waiting for another keeper to confirm its list"
	case s.PushesResuming > 0:
		return fmt.Sprintf("asking its siblings how far %d channels were pushed", s.PushesResuming)
	case s.Seats == 0:
		return "without seats"
	case s.PushError != "":
		return "ready, but a push has failed: " + s.PushError
	}
	return "ready"
}
