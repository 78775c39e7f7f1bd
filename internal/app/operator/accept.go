package operator

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// afterMending is for how long the request is still repeated once no keeper is mending. One that has cut its log compares
// with its siblings again, and may then be stuck.
const afterMending = 2 * time.Second

// missTime is for how long it is repeated otherwise, while it has not had its effect. A keeper takes 5 s to miss another.
const missTime = 8 * time.Second

// AcceptLoss is AskAll for an accept-loss. A keeper gives a damaged record up only once it has searched for it, so the
// request is repeated while any is mending, for up to wait. CheckAccepted judges the result.
func AcceptLoss(ctx context.Context, operator ed25519.PrivateKey, own *fleet.List, wait time.Duration) (*fleet.List, []Report, error) {
	if err := restoreList(ctx, operator, own); err != nil {
		return nil, nil, err
	}
	var mendingAt time.Time
	for began := time.Now(); ; time.Sleep(askEvery) {
		list, reports, err := AskAll(ctx, operator, own, replica.AcceptLossRequest())
		if slices.ContainsFunc(reports, Report.broken) {
			mendingAt = time.Now()
		}
		settled := time.Since(mendingAt) > afterMending && (CheckAccepted(reports) == nil || time.Since(began) > missTime)
		if err != nil || settled || !slices.ContainsFunc(reports, Report.answered) || time.Since(began) > wait {
			return list, reports, err
		}
	}
}

// restoreList gives the operator's list to the keepers that go by an earlier one, and waits until they have stored it. Those that have
// all lost their folders start from the list on their command lines, which may lack a revocation or have a shorter retention.
func restoreList(ctx context.Context, operator ed25519.PrivateKey, own *fleet.List) error {
	behind := func(r Report) bool { return r.answered() && r.Status.List < own.Number && r.Status.DiskError == "" }
	for began := time.Now(); ; time.Sleep(askEvery) {
		reports, err := Ask(ctx, operator, own.Keepers, replica.PublishRequest(own))
		at := slices.IndexFunc(reports, behind)
		switch {
		case err != nil || at < 0:
			return err
		case time.Since(began) > missTime:
			return fmt.Errorf("the keeper at %v has yet to take list %d", reports[at].Addr, own.Number)
		}
	}
}

// CheckAccepted takes the answers to an accept-loss, and reports why it has not had its whole effect.
func CheckAccepted(reports []Report) error {
	if !slices.ContainsFunc(reports, Report.answered) {
		return errSilence
	}
	for _, r := range reports {
		missed := func(by Report) bool { return by.answered() && slices.Contains(by.Status.Silent, r.Key) }
		awaited := func(by Report) bool { return by.answered() && by.Status.Filling > 0 && !missed(by) }
		seated := func(by Report) bool {
			return by.answered() && slices.ContainsFunc(by.List.Keepers, func(k fleet.Keeper) bool {
				return k.Key.String() == r.Key && by.List.Load()[by.List.Index(k.Key)] > 0
			})
		}
		switch {
		case r.answered() && r.Status.Stuck > 0:
			return fmt.Errorf("the keeper at %v is still stuck in %d seats", r.Addr, r.Status.Stuck)
		case r.broken(), r.answered() && r.Status.Waiting > 0 && r.Status.DiskError == "":
			return fmt.Errorf("the keeper at %v is still %s", r.Addr, Describe(r.Status))
		case !r.answered() && slices.ContainsFunc(reports, seated) && (!slices.ContainsFunc(reports, missed) || slices.ContainsFunc(reports, awaited)):
			return fmt.Errorf("the keeper at %v has not answered, and the others have yet to miss it for 5 s", r.Addr)
		}
	}
	return nil
}
