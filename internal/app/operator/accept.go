package operator

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/seat"
)

// afterMending is for how long the request is still repeated once no keeper is mending. One that has cut its log compares
// with its siblings again, and may then be stuck.
const afterMending = 2 * time.Second

// AcceptLoss is AskAll for an accept-loss. A keeper gives a damaged record up only once it has searched for it, so the
// request is repeated while any is mending, for up to wait. CheckAccepted judges the result.
func AcceptLoss(ctx context.Context, operator ed25519.PrivateKey, own *fleet.List, wait time.Duration) (*fleet.List, []Report, error) {
	var mendingAt time.Time
	for began := time.Now(); ; time.Sleep(askEvery) {
		list, reports, err := AskAll(ctx, operator, own, seat.AcceptLossRequest())
		if slices.ContainsFunc(reports, Report.broken) {
			mendingAt = time.Now()
		}
		if err != nil || time.Since(mendingAt) > afterMending || time.Since(began) > wait {
			return list, reports, err
		}
	}
}
