package jet

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/skein/lab/wakes"
)

const (
	// storedBytes is about the length of a signed message, which is what a keeper's backlog holds.
	storedBytes = 200
	// pageMessages makes a page about as long as a keeper's chunk.
	pageMessages = 1000
)

func backlogSubject(channel int) string { return "c.backlog" + strconv.Itoa(channel) }

// WriteBacklogs fills further subjects as [wakes.Fleet.WriteBacklogs] does, in turns, as time would.
func (p *Phones) WriteBacklogs(ctx context.Context) error {
	var all errgroup.Group
	all.SetLimit(4 * len(p.connected))
	for i := range wakes.BacklogChannels * wakes.BacklogMessages {
		all.Go(func() error {
			_, err := p.connected[i%len(p.connected)].Publish(ctx, backlogSubject(i%wakes.BacklogChannels), make([]byte, storedBytes))
			return err
		})
	}
	return all.Wait()
}

// ReadBacklogs is [wakes.Crowd.ReadBacklogs], by batched direct gets at the first server.
func (p *Phones) ReadBacklogs(phones int, duration time.Duration) (*wakes.Downloads, error) {
	got, end := new(wakes.Downloads), time.Now().Add(duration)
	var all errgroup.Group
	for phone := range phones {
		all.Go(func() error {
			if err := p.readBacklogs(phone, end, got); !errors.Is(err, os.ErrDeadlineExceeded) {
				return err
			}
			return nil
		})
	}
	return got, all.Wait()
}

// readBacklogs speaks the protocol itself, since the client library would cost the load more than the server.
func (p *Phones) readBacklogs(channel int, end time.Time, got *wakes.Downloads) error {
	plain, err := p.Dial("tcp", p.cluster.Addr(0).String())
	if err != nil {
		return err
	}
	defer plain.Close()
	conn, inbox := tls.Client(plain, p.cluster.tls), "_INBOX."+rand.Text()
	lines := bufio.NewReaderSize(conn, 1<<16)
	_, err = fmt.Fprintf(conn, "CONNECT {\"verbose\":false,\"headers\":true,\"auth_token\":%q}\r\nSUB %s 1\r\n", p.cluster.token, inbox)
	for err = errors.Join(err, conn.SetDeadline(end)); err == nil; channel++ {
		for from, read := uint64(1), 0; read < wakes.BacklogMessages && err == nil; {
			request := fmt.Sprintf(`{"seq":%d,"next_by_subj":%q,"batch":%d}`, from, backlogSubject(channel%wakes.BacklogChannels), pageMessages)
			if _, err = fmt.Fprintf(conn, "PUB $JS.API.DIRECT.GET.chat %s %d\r\n%s\r\n", inbox, len(request), request); err != nil {
				return err
			}
			var count int
			count, from, err = readPage(lines, conn)
			read += count
			got.Messages.Add(int64(count))
			got.Bytes.Add(int64(count * storedBytes))
		}
	}
	return err
}

// readPage reads up to the status that ends a batch, and returns the sequence number to go on from.
func readPage(lines *bufio.Reader, conn io.Writer) (count int, next uint64, _ error) {
	for {
		line, err := lines.ReadSlice('\n')
		if err == nil && bytes.HasPrefix(line, []byte("PING")) {
			_, err = io.WriteString(conn, "PONG\r\n")
		}
		if err != nil {
			return count, 0, err
		} else if !bytes.HasPrefix(line, []byte("HMSG")) {
			continue
		}
		size, _ := strconv.Atoi(string(bytes.TrimSpace(line[bytes.LastIndexByte(line, ' '):])))
		message, err := lines.Peek(size)
		if err != nil {
			return count, 0, err
		}
		if bytes.HasPrefix(message, []byte("NATS/1.0 ")) {
			_, last, _ := bytes.Cut(message, []byte("Nats-Last-Sequence: "))
			last, _, _ = bytes.Cut(last, []byte("\r"))
			if next, err = strconv.ParseUint(string(last), 10, 64); err != nil {
				return count, 0, fmt.Errorf("a backlog has ended early, with %q", message)
			}
			_, err = lines.Discard(size)
			return count, next + 1, err
		}
		count++
		_, _ = lines.Discard(size) // those bytes are in the buffer
	}
}
