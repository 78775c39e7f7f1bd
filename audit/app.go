//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	retryGap = 50 * time.Millisecond  // short, to catch a node just after it starts
	mendTime = 10 * time.Second       // for a damaged record to be fetched again, once all is calm
	pollGap  = 250 * time.Millisecond // between looks at the status
)

// An app is what uses one node during one life: it sends, reads and records. The record is its only state.
type app struct {
	client
	author
	rec    *recorder
	ctx    context.Context // ends with the life
	stop   context.CancelFunc
	tasks  sync.WaitGroup
	read   atomic.Int64 // messages got in this life
	last   atomic.Value // the position of the last of them
	status atomic.Pointer[status]
	trims  bool // the node has a retention limit
	calls  bool // the app syncs and gives up, so nothing may be missing or recovering at the end
}

// sleep reports whether it slept the whole time.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// start goes on from the member's record so far.
func (a *app) start(ctx context.Context, record []event) {
	ctx, a.stop = context.WithCancel(ctx)
	a.ctx = ctx
	a.status.Store(&status{})
	lives := splitLives(0, record)
	life := lives[len(lives)-1]
	a.read.Store(int64(len(life.log)))
	a.last.Store(life.lastPosition())
	a.startAuthor(ctx, record, life)
	a.tasks.Go(func() { a.follow(ctx, life.lastPosition()) })
	a.tasks.Go(func() { a.watch(ctx) })
}

func (a *app) close() {
	a.stop()
	a.tasks.Wait()
}

// unexpected records an answer that no fault excuses.
func (a *app) unexpected(call string, err error) {
	if code := codeOf(err); code != "" && code != "closed" {
		a.rec.add(event{Kind: broke, Text: fmt.Sprintf("%s answered %v", call, err)})
	}
}

func (a *app) follow(ctx context.Context, position string) {
	for sleep(ctx, retryGap) {
		err := a.stream(ctx, position, func(m message) {
			position = m.Position
			a.rec.add(m.event())
			a.read.Add(1)
			a.last.Store(position)
			a.maybeReply(ctx, m)
		})
		if codeOf(err) == "stale_position" {
			a.rec.add(event{Kind: stale, Position: position})
			return
		}
		if p, ok := errors.AsType[*problem](err); ok && p.Code == "trimmed" && a.trims {
			position = p.Start
			continue
		}
		a.unexpected("the stream", err)
	}
}

func (a *app) watch(ctx context.Context) {
	reported, begun := map[string]bool{}, false
	var keptAt int64
	lost, stranded := 0, 0
	for sleep(ctx, pollGap) {
		var s status
		asked := now()
		err := a.get(ctx, a.channel, &s)
		a.unexpected("the status", err)
		before := a.status.Swap(&s)
		if s.Carrying && !before.Carrying {
			a.rec.add(event{Kind: carrying})
		}
		// A floor may also come from trimming, while the node is still choosing its start.
		keepsUp := len(s.Neighbours) > 0 && !s.CatchingUp
		if !begun && (s.Synced || s.Floor > 0 && (keepsUp || heightOf(s.Start) == 0)) {
			begun = true
			a.rec.add(event{Kind: began})
		}
		if news := slices.DeleteFunc(slices.Clone(s.Gaps), func(id string) bool { return reported[id] }); len(news) > 0 {
			for _, id := range news {
				reported[id] = true
			}
			a.rec.add(event{At: asked, Kind: gap, IDs: news})
		}
		if a.trims && err == nil && asked-keptAt >= time.Second.Microseconds() {
			keptAt = asked
			a.rec.add(event{At: asked, Kind: keeps, Position: s.Start})
		}
		if len(s.Missing) > 0 {
			parked, lowest, err := a.parked(ctx, s.Missing)
			a.unexpected("the parked messages", err)
			a.rec.add(event{At: asked, Kind: missing, IDs: s.Missing, Parked: parked, ID: lowest})
		}
		if s.OutboxLost > lost {
			a.rec.add(event{Kind: dropped, Size: s.OutboxLost - lost})
		}
		if err == nil {
			lost = s.OutboxLost // a restart may reset it
		}
		if stranded = max(stranded, s.Stranded); s.Outbox > outboxLimit+stranded { // the limit does not count those
			a.rec.add(event{Kind: broke, Text: fmt.Sprintf("the outbox holds %d, over its limit", s.Outbox)})
		}
	}
}

// idle reports whether the app and its node have nothing left to do, as far as they know.
func (a *app) idle() bool {
	s := a.status.Load()
	readAll := int64(s.Messages) == a.read.Load() || a.trims && a.last.Load() == s.End
	return len(a.sends) == 0 && readAll && len(unfinished(*s)) == 0 && !a.waiting(s)
}

// finish offers the node the positions of earlier lives, and rereads the log both ways.
func (a *app) finish(ctx context.Context, record []event) {
	lives := splitLives(0, record)
	for _, old := range lives[:len(lives)-1] {
		a.offer(ctx, old.lastPosition())
	}
	end, streamed := event{Kind: ended, Status: &status{}}, lives[len(lives)-1].log
	for start := ""; ; {
		if err := a.get(ctx, a.channel, end.Status); err != nil {
			a.rec.add(event{Kind: broke, Text: fmt.Sprintf("no last status: %v", err)})
			return
		}
		if end.Sum != "" && (!a.trims || end.Status.Start == start) { // or retention has moved the start meanwhile
			break
		}
		if a.trims {
			start = end.Status.Start
		}
		end.Sum, end.BackSum = a.reread(ctx, "after", start, streamed), a.reread(ctx, "before", "end", streamed)
	}
	if a.waiting(end.Status) {
		a.rec.add(event{Kind: broke, Text: fmt.Sprintf("it ended with %d IDs missing, and recovering from %q", len(end.Status.Missing), end.Status.Recovering)})
	}
	a.rec.add(end)
}

// offer asks for what follows a position from before a wipe or a restore.
func (a *app) offer(ctx context.Context, position string) {
	if _, err := a.page(ctx, "after", position); err == nil {
		a.rec.add(event{Kind: accepted, Position: position})
	} else if code := codeOf(err); code != "stale_position" && code != "damaged" && (code != "trimmed" || !a.trims) {
		a.unexpected("a read after an old position", err)
	}
}

// reread pages through the whole log and returns its logSum, or what went wrong.
func (a *app) reread(ctx context.Context, direction, position string, streamed []event) string {
	var all []event
	for seen := map[string]bool{}; !seen[position]; {
		seen[position] = true
		page, err := a.page(ctx, direction, position)
		for until := time.Now().Add(mendTime); codeOf(err) == "damaged" && time.Now().Before(until) && sleep(ctx, pollGap); {
			page, err = a.page(ctx, direction, position)
		}
		switch {
		case err != nil:
			return err.Error()
		case len(page) == 0:
			return logSum(asStreamed(all, streamed))
		case direction == "after":
			all, position = append(all, page...), page[len(page)-1].Position
		default:
			all, position = slices.Concat(page, all), page[0].Position
		}
	}
	return "the pages go round in a circle"
}
