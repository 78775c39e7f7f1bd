package wakes

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ChannelsOfAPhone is how many a wake asks about.
	ChannelsOfAPhone = 15
	// Authors is how many phones write, each over connections that last.
	Authors = 256
	// payloadBytes is a sealed text of 60 bytes.
	payloadBytes = 76
	// patience is after how long a wake or a message counts as failed.
	patience = 10 * time.Second
)

// Load is the phones of some system.
type Load interface {
	// Wake finds out from cold what is newest in some channels.
	Wake(context.Context) error
	// Send returns once two servers have a new message on disk.
	Send(context.Context) error
}

// Pick draws one of so many channels, by Zipf's law.
func Pick(channels int) int { return int(math.Pow(float64(channels+1), rand.Float64())) - 1 } //nolint:gosec // it is only load

// Payload returns a new one.
func Payload() []byte { return fmt.Appendf(nil, "%*d", payloadBytes, rand.Uint64()) } //nolint:gosec // it is only load

// Rates describes a load, in calls a second.
type Rates struct {
	Wakes, Sends int
	Duration     time.Duration
}

// Result is what a load came to.
type Result struct {
	Rates
	Woken, Sent Outcome
	used        usage
	// took exceeds the duration by what the last calls needed.
	took time.Duration
}

// Measure puts a load on servers.
func Measure(ctx context.Context, servers *Servers, load Load, rates Rates) (Result, error) {
	r := Result{Rates: rates}
	before, err := servers.usage()
	began := time.Now()
	var loads sync.WaitGroup
	loads.Go(func() { r.Woken = Run(ctx, rates.Wakes, rates.Duration, load.Wake) })
	loads.Go(func() { r.Sent = Run(ctx, rates.Sends, rates.Duration, load.Send) })
	time.Sleep(rates.Duration)
	loads.Wait()
	after, laterErr := servers.usage()
	r.took, r.used = time.Since(began), usage{after.first - before.first, after.all - before.all, after.resident}
	return r, errors.Join(err, laterErr)
}

func (r Result) String() string {
	text := fmt.Sprintf("%d wakes and %d sends a second: %.2f cores and %d MB at the first server, %.2f cores at all three",
		r.Wakes, r.Sends, r.used.first.Seconds()/r.took.Seconds(), r.used.resident/1e6, r.used.all.Seconds()/r.took.Seconds())
	if r.Wakes > 0 {
		text += "\n  wakes: " + r.Woken.String()
	}
	if r.Sends > 0 {
		text += "\n  sends: " + r.Sent.String()
	}
	return text
}

// Outcome describes the calls of one run.
type Outcome struct {
	// InTime counts those that ended while the load lasted. Past a server's capacity, it shows that capacity.
	Calls, Failed, InTime int
	// The times are from when a call was due. One that failed counts with the time that it took.
	P50, P99, Max time.Duration
	// Err is that of some call that failed.
	Err error
}

// Run starts calls at an even rate, whether or not the earlier ones have ended.
func Run(ctx context.Context, perSecond int, duration time.Duration, call func(context.Context) error) Outcome {
	count := int(duration.Seconds() * float64(perSecond))
	took, errs, began := make([]time.Duration, count), make([]error, count), time.Now()
	var all sync.WaitGroup
	var inTime atomic.Int64
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		all.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			errs[i] = call(ctx)
			if took[i] = time.Since(due); errs[i] == nil && time.Since(began) <= duration {
				inTime.Add(1)
			}
		})
	}
	all.Wait()
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	return summarise(took, len(errs), int(inTime.Load()), errs)
}

func summarise(took []time.Duration, failed, inTime int, errs []error) Outcome {
	count := len(took)
	if count == 0 {
		return Outcome{}
	}
	slices.Sort(took)
	return Outcome{Calls: count, Failed: failed, InTime: inTime, P50: took[count/2], P99: took[count*99/100], Max: took[count-1], Err: errors.Join(errs[:min(1, len(errs))]...)}
}

func (o Outcome) String() string {
	const unit = 100 * time.Microsecond
	return fmt.Sprintf("%d of %d failed; p50 %v, p99 %v, max %v", o.Failed, o.Calls, o.P50.Round(unit), o.P99.Round(unit), o.Max.Round(unit))
}
