// Command preview times what a phone does when its user opens the app, against real keepers on loopback and through a lossy line.
//
//	preview [flags] newest       the newest 50 messages of a channel, from a million behind
//	preview [flags] summaries    the summaries of 100 channels, each 200 messages behind
//	preview [flags] answer       a send after such a preview until it is kept, while the log catches up; and then one skip
//
// Each run starts the phone's node anew, so it has no session and no ticket. Every answer is checked. bench/README.md describes the output.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"time"

	"kestrel.example/skein"
)

const (
	screenful                     = 50
	summarised, summarisedBacklog = 100, 200
	// drain lets the last packets of a run be counted.
	drain = 150 * time.Millisecond
)

var (
	runs      = flag.Int("runs", 200, "runs through each API")
	behind    = flag.Int("behind", 1_000_000, "messages in the backlog, for newest and answer")
	rate      = flag.Float64("rate", 20, "new messages a second meanwhile, for newest and answer")
	loss      = flag.Float64("loss", 0.15, "the share of packets lost in each direction")
	roundTrip = flag.Duration("round-trip", 90*time.Millisecond, "that of the phone's line")
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "preview:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	flag.Parse()
	measure := map[string]func(context.Context, *world) error{"newest": measureNewest, "summaries": measureSummaries, "answer": measureAnswers}[flag.Arg(0)]
	if measure == nil || *runs < 1 || *behind < screenful || *rate <= 0 {
		return errors.New("usage: preview [flags] newest|summaries|answer")
	}
	dir, err := os.MkdirTemp("", "preview")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	channels, messages := 1, *behind
	if flag.Arg(0) == "summaries" {
		channels, messages = summarised, summarisedBacklog
	}
	w, err := newWorld(dir, channels, messages)
	if err != nil {
		return err
	}
	defer w.close()
	fmt.Println("task,api,runs,p50_ms,p90_ms,p99_ms,max_ms,down_kb_p50,both_ways_kb_p50,both_ways_kb_p99")
	if channels > 1 {
		return measure(ctx, w)
	}
	writing, stop := context.WithCancel(ctx)
	defer stop()
	stopped, err := w.write(writing, messages+1, *rate)
	if err != nil {
		return err
	}
	err = measure(ctx, w)
	stop()
	return errors.Join(err, stopped())
}

// phone is a folder and a line, and the figures of its runs.
type phone struct {
	dir, listen string
	line        *line
	millis      []float64
	down, both  []float64
}

func (w *world) newPhone(ctx context.Context) (*phone, error) {
	dir, err := w.newFolder(ctx)
	if err != nil {
		return nil, err
	}
	free, err := listen()
	if err != nil {
		return nil, err
	}
	p := &phone{dir: dir, listen: addrOf(free).String(), line: &line{loss: *loss, delay: *roundTrip / 2}}
	w.lines.Store(addrOf(free), p.line)
	return p, free.Close()
}

// time records one run. Finish ends its node.
func (p *phone) time(task, finish func() error) error {
	up, down, began := p.line.up.Load(), p.line.down.Load(), time.Now()
	err := task()
	p.millis = append(p.millis, float64(time.Since(began).Microseconds())/1e3)
	err = errors.Join(err, finish())
	time.Sleep(drain)
	up, down = p.line.up.Load()-up, p.line.down.Load()-down
	p.down, p.both = append(p.down, float64(down)/1e3), append(p.both, float64(up+down)/1e3)
	return err
}

// report prints the figures so far, and forgets them.
func (p *phone) report(task, api string) {
	at := func(values []float64, percent int) float64 {
		return slices.Sorted(slices.Values(values))[(len(values)*percent+99)/100-1]
	}
	fmt.Printf("%s,%s,%d,%.0f,%.0f,%.0f,%.0f,%.1f,%.1f,%.1f\n", task, api, len(p.millis),
		at(p.millis, 50), at(p.millis, 90), at(p.millis, 99), at(p.millis, 100), at(p.down, 50), at(p.both, 50), at(p.both, 99))
	p.millis, p.down, p.both = nil, nil, nil
}

// inTurn makes the runs through each API, alternately. Folder returns the one that a run opens.
func inTurn(ctx context.Context, w *world, name string, folder func(*phone) (string, error), task func(client) error) error {
	phones := make([]*phone, len(clients))
	for i := range phones {
		var err error
		if phones[i], err = w.newPhone(ctx); err != nil {
			return err
		}
	}
	for run := range *runs * len(clients) {
		p, api := phones[run%len(clients)], clients[run%len(clients)]
		dir, err := folder(p)
		if err != nil {
			return err
		}
		c, err := api.open(dir, p.listen)
		if err == nil {
			err = p.time(func() error { return task(c) }, c.Close)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", api.name, err)
		}
	}
	for i, p := range phones {
		p.report(name, clients[i].name)
	}
	return nil
}

func measureNewest(ctx context.Context, w *world) error {
	last := *behind
	return inTurn(ctx, w, "newest", func(p *phone) (string, error) { return p.dir, nil }, func(c client) error {
		payloads, err := c.newest(ctx, screenful)
		if err != nil {
			return err
		}
		if len(payloads) != screenful || numberOf(payloads[screenful-1]) < last {
			return fmt.Errorf("the page has %d messages, or ends before message %d", len(payloads), last)
		}
		last = numberOf(payloads[screenful-1])
		for i, payload := range payloads {
			if want := last + 1 - screenful + i; numberOf(payload) != want {
				return fmt.Errorf("the page has message %d in place of %d", numberOf(payload), want)
			}
		}
		return nil
	})
}

func measureSummaries(ctx context.Context, w *world) error {
	// A folder that has had the same summaries before would have nothing to store, so each run gets a copy of one that has had none.
	fresh := func(p *phone) (string, error) {
		dir := p.dir + "-copy"
		if err := os.RemoveAll(dir); err != nil {
			return "", err
		}
		return dir, os.CopyFS(dir, os.DirFS(p.dir))
	}
	return inTurn(ctx, w, "summaries", fresh, func(c client) error {
		all, err := c.summaries(ctx)
		wrong := func(s summary) bool {
			return s.New != summarisedBacklog || numberOf(s.Newest.Payload) != summarisedBacklog
		}
		if err == nil && (len(all) != summarised || slices.ContainsFunc(all, wrong)) {
			err = fmt.Errorf("some of the %d summaries are wrong", len(all))
		}
		return err
	})
}

func measureAnswers(ctx context.Context, w *world) error {
	p, err := w.newPhone(ctx)
	if err != nil {
		return err
	}
	for range *runs {
		if err := p.answer(ctx); err != nil {
			return err
		}
	}
	p.report("answer", "go")
	node, err := openAsleep(p.dir, p.listen)
	if err != nil {
		return err
	}
	c := node.Channels()[0]
	err = p.time(func() error {
		if err := c.SkipToNow(ctx); err != nil {
			return err
		}
		node.Wake()
		_, err := c.SyncBy(ctx, skein.ByKeepers)
		return err
	}, node.Close)
	p.report("skip and sync", "go")
	return err
}

// answer wakes the phone, which starts its catch-up, and previews. It then times an answer to the newest message.
func (p *phone) answer(ctx context.Context) error {
	node, err := openAsleep(p.dir, p.listen)
	if err != nil {
		return err
	}
	node.Wake()
	c := node.Channels()[0]
	page, err := c.Preview().Latest(ctx, screenful)
	if err != nil {
		return errors.Join(err, node.Close())
	}
	question := page[len(page)-1].ID
	return p.time(func() error {
		id, err := c.Send(ctx, "", []byte("an answer"), question)
		if err == nil {
			err = c.WaitKept(ctx, id)
		}
		if err == nil && (id.Height <= question.Height || c.State(question) != skein.Unknown && page[len(page)-1].Author != node.Key()) {
			err = errors.New("the answer does not follow its question, or the log has caught up: raise -behind")
		}
		return err
	}, node.Close)
}
