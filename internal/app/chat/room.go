package chat

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

const (
	// retryPause is how long a refused line waits before it is sent again.
	retryPause = 100 * time.Millisecond

	help = "/reply TEXT answers the last message, /invite shows an invite, /status the neighbours, /give-up goes on without what is missing, /quit or Ctrl-D leaves"
)

// commandWord leaves a path such as /etc/hosts a message.
var commandWord = regexp.MustCompile(`^/[A-Za-z][A-Za-z-]*$`)

// Room is one person's chat in one channel.
type Room struct {
	Console
	Channel *skein.Channel
	// Self is the node's key, and Name what the user calls themselves.
	Self skein.Key
	Name string
	// History is how many stored messages to show first, or all if negative.
	History int
	// Wait bounds each wait: a pipe's for the history, and that for confirmations after the input ends.
	Wait time.Duration
	// Follow keeps the room open after the input ends.
	Follow bool
	// GiveUp gives up each message that is found missing, without asking.
	GiveUp bool
	// Founded means that the channel is new, so that it has no history to wait for.
	Founded bool

	sent, synced bool
	toldOfPast   sync.Once

	mu    sync.Mutex
	shown skein.Position
	last  skein.ID // of the last message from someone else
}

// Run sends each line typed and shows each message, until ctx or the input ends. It fails if a line was
// not sent, or if a pipe leaves a message unconfirmed.
func (r *Room) Run(ctx context.Context) error {
	if r.Interactive {
		r.Note(help)
	}
	ctx, stop := context.WithCancelCause(ctx)
	var background sync.WaitGroup
	background.Go(func() { r.showStatus(ctx) })
	r.arrive(ctx)
	r.skipHistory()
	background.Go(func() { stop(r.showMessages(ctx)) })

	err := r.sendLines(ctx)
	r.Restore()
	incomplete := r.linger(ctx)
	interrupted := ctx.Err() != nil
	if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
		err = errors.Join(err, cause)
	}
	stop(nil)
	background.Wait()
	if !interrupted {
		err = errors.Join(err, r.showRest(), incomplete)
	} else if r.History < 0 && !r.Interactive && !r.Follow {
		err = errors.Join(err, errors.New("interrupted, so the history may be incomplete"))
	}
	if count := r.Channel.Status().Outbox; count > 0 {
		unconfirmed := fmt.Errorf("%d saved but not yet confirmed; sending goes on when this folder is next opened", count)
		if !r.Interactive {
			return errors.Join(err, unconfirmed)
		}
		r.Note("%v", unconfirmed)
	}
	return err
}

func (r *Room) sendLines(ctx context.Context) error {
	type input struct {
		line string
		err  error
	}
	inputs := make(chan input, 1)
	var failed int
	for number := 1; ; number++ {
		go func() { // a read cannot be cancelled, so it may outlive the room
			line, err := r.ReadLine()
			inputs <- input{line, err}
		}()
		var in input
		select {
		case in = <-inputs:
		case <-ctx.Done():
			in.err = io.EOF
		}
		if in.err == nil {
			in.err = r.obey(ctx, in.line)
		} else if !errors.Is(in.err, io.EOF) && !errors.Is(in.err, errTooLong) {
			return fmt.Errorf("read the input: %w", in.err)
		}
		switch {
		case in.err == nil:
		case !errors.Is(in.err, io.EOF):
			r.Note("line %d was not sent: %v", number, in.err)
			failed++
		case failed > 0 && !r.Interactive:
			return fmt.Errorf("%d of the lines were not sent", failed)
		default:
			return nil
		}
	}
}

// obey sends a line or carries out its command. io.EOF means that the user is leaving.
func (r *Room) obey(ctx context.Context, line string) error {
	// JSON would replace bad bytes. A zero byte is the sign of UTF-16, whose lines often pass for UTF-8.
	if !utf8.ValidString(line) || strings.Contains(line, "\x00") {
		return errNotUTF8
	}
	p := post{Name: r.Name, Text: &line}
	var answers []skein.ID
	if command, rest, _ := strings.Cut(line, " "); r.Interactive && commandWord.MatchString(command) {
		switch strings.ToLower(command) {
		case "/quit":
			return io.EOF
		case "/help":
			r.Note(help)
			return nil
		case "/invite":
			r.Note("%v", r.Channel.Invite())
			return nil
		case "/status":
			r.describe()
			return nil
		case "/give-up":
			if len(r.Channel.Status().Missing) == 0 {
				r.Note("nothing is missing")
			}
			return r.Channel.GiveUp()
		case "/reply":
			r.mu.Lock()
			last := r.last
			r.mu.Unlock()
			if last == (skein.ID{}) {
				return errors.New("there is no message to answer")
			}
			p.Text, p.ReplyTo, answers = &rest, last.String(), []skein.ID{last}
		default: // a message cannot be taken back
			r.Note("%s is no command, and was not sent; see /help, or start the line with a space to send it", command)
			return nil
		}
	}
	if strings.TrimSpace(*p.Text) == "" {
		return nil
	}
	r.sent = true
	return r.send(ctx, p.encode(), answers)
}

// send makes a pipe wait while the outbox is full. A person is told at once instead.
func (r *Room) send(ctx context.Context, payload []byte, answers []skein.ID) error {
	for key, told := rand.Text(), false; ; {
		_, err := r.Channel.Send(ctx, key, payload, answers...)
		busy := errors.Is(err, skein.ErrBusy)
		if !busy && (r.Interactive || !errors.Is(err, skein.ErrFull)) {
			return err
		}
		if !busy && !told {
			r.Note("waiting to send: %v", err)
			told = true
		}
		time.Sleep(retryPause)
	}
}

func (r *Room) describe() {
	v := view.ChannelOf(r.Channel, r.Channel.Status())
	r.Note("%s; %d stored, %d not yet confirmed", v.Summary(), v.Messages, v.Outbox)
	for _, n := range v.Neighbours {
		r.Note("neighbour %s", n.Summary())
	}
}
