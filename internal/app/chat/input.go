package chat

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/proto/shared/commits"
)

const (
	// retryPause is how long a refused line waits before it is sent again.
	retryPause = 100 * time.Millisecond
	// lastRead is how long an interrupted pipe is given to show a line that waits in it.
	lastRead = time.Second

	help = "/reply TEXT answers the last message, /invite shows an invite, /status the neighbours, /give-up goes on without what is missing, /fleet PASS has keepers keep the channel, /quit or Ctrl-D leaves"
)

// commandWord leaves a path such as /etc/hosts a message.
var commandWord = regexp.MustCompile(`^/[A-Za-z][A-Za-z-]*$`)

// These errors end the input. The line that they are given for is not saved, unless they come with errUnsure.
var (
	errInterrupted = errors.New("the chat was interrupted")
	errRecovering  = errors.New("the folder is still getting its own messages back; wait longer with --wait, or pass --give-up")
)

// errUnsure marks a send that failed after it may have reached the disk.
var errUnsure = errors.New("may have been saved, so look for it before you send it again")

// refusals are the errors of a send that saved nothing, unless they are commits.ErrUncertain too.
var refusals = []error{skein.ErrBusy, skein.ErrFull, skein.ErrTooLarge, skein.ErrUnknownAnswer, skein.ErrForgottenAnswer, skein.ErrForbidden}

// sendLines obeys each line until the input ends. What it says of a line is what became of it, whenever ctx ends.
func (r *Room) sendLines(ctx context.Context) (failure error) {
	for number, failed := 1, 0; ; number++ {
		line, err := r.nextLine(ctx)
		if err == nil {
			err = r.obey(ctx, line)
		} else if !errors.Is(err, io.EOF) && !errors.Is(err, errTooLong) && !errors.Is(err, errInterrupted) {
			return errors.Join(failure, fmt.Errorf("read line %d of the input: %w", number, err))
		}
		switch last := errors.Is(err, errInterrupted) || errors.Is(err, errRecovering); {
		case err == nil:
			continue
		case errors.Is(err, io.EOF):
			return failure
		case last && errors.Is(err, errUnsure):
			return errors.Join(failure, fmt.Errorf("line %d %w; none after it was sent", number, err))
		case last:
			return errors.Join(failure, fmt.Errorf("line %d was not sent, nor any after it: %w", number, err))
		case errors.Is(err, errUnsure):
			r.Note("line %d %v", number, err)
		default:
			r.Note("line %d was not sent: %v", number, err)
		}
		if failed++; !r.Interactive {
			failure = fmt.Errorf("%d of the lines were not sent", failed)
		}
	}
}

// nextLine is ReadLine that ends with ctx. A line that then waits in a pipe is errInterrupted, and is never dropped in silence.
func (r *Room) nextLine(ctx context.Context) (string, error) {
	var line string
	var err error
	read := make(chan struct{})
	go func() { // a read cannot be cancelled, so it may outlive the room
		line, err = r.ReadLine()
		close(read)
	}()
	select {
	case <-read:
	case <-ctx.Done():
		if r.Interactive {
			return "", io.EOF
		}
		select {
		case <-read:
		case <-time.After(lastRead):
			return "", io.EOF
		}
	}
	if ctx.Err() != nil && !r.Interactive && !errors.Is(err, io.EOF) {
		return "", errInterrupted
	}
	return line, err
}

// obey sends a line or carries out its command. io.EOF means that the user is leaving.
func (r *Room) obey(ctx context.Context, line string) error {
	// JSON would replace bad bytes. A zero byte is the sign of UTF-16, whose lines often pass for UTF-8.
	if !utf8.ValidString(line) || strings.Contains(line, "\x00") {
		return errNotUTF8
	}
	p := post{Name: r.Name, Text: &line}
	var answers []skein.ID
	if command, rest, _ := strings.Cut(line, " "); r.Interactive && commandWord.MatchString(command) && (r.Pasted == nil || !r.Pasted()) {
		if run := commands[strings.ToLower(command)]; run != nil {
			if err := run(r, ctx, strings.TrimSpace(rest)); err != nil {
				r.Note("%s: %v", command, err)
			}
			return nil
		}
		switch strings.ToLower(command) {
		case "/quit":
			return io.EOF
		case "/help":
			r.help()
			return nil
		case "/status":
			r.describe()
			return nil
		case "/give-up":
			if s := r.Channel.Status(); len(s.Missing) == 0 && s.Recovering == "" {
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

// send makes a pipe wait while the outbox is full or the channel is busy, and up to Wait for a recovery. A person
// is told after one attempt, since nothing reads the keyboard meanwhile.
func (r *Room) send(ctx context.Context, payload []byte, answers []skein.ID) (failure error) {
	unsure := false
	defer func() {
		if failure != nil && unsure {
			failure = fmt.Errorf("%w: %w", errUnsure, failure)
		}
	}()
	for key, began, told := rand.Text(), time.Now(), false; ctx.Err() == nil || r.Interactive; time.Sleep(retryPause) {
		// A send that is cancelled may be saved all the same, so an attempt that has begun must finish.
		id, err := r.Channel.Send(context.WithoutCancel(ctx), key, payload, answers...)
		if err == nil {
			r.owe(id)
			return nil
		}
		is := func(target error) bool { return errors.Is(err, target) }
		unsure = unsure || is(commits.ErrUncertain) || !slices.ContainsFunc(refusals, is)
		recovering := is(skein.ErrBusy) && r.Channel.Status().Recovering != ""
		switch {
		case is(skein.ErrForgottenAnswer): // the question was read in this log, so the answer follows it anyway
			answers = nil
		case r.Interactive || !is(skein.ErrBusy) && !is(skein.ErrFull):
			return err
		case recovering && time.Since(began) >= r.Wait:
			if !r.GiveUp {
				return errRecovering
			}
			if err := r.Channel.GiveUp(); err != nil {
				return fmt.Errorf("give up the recovery: %w", err)
			}
		case !told && (recovering || is(skein.ErrFull)):
			r.Note("waiting to send: %v", err)
			told = true
		}
	}
	return errInterrupted
}
