package wakes

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// There are BacklogChannels channels with backlogs, of BacklogMessages single messages each.
const BacklogChannels, BacklogMessages = 8, 12_000

// Backlogs is channels of a fleet that hold history, and take no other load.
type Backlogs struct {
	channels []channel
	// sums holds the CRC of each one's bundles, in order.
	sums [BacklogChannels]uint32
}

// WriteBacklogs attaches those channels, and fills them.
func (f *Fleet) WriteBacklogs(ctx context.Context) (*Backlogs, error) {
	phones, err := f.Attach(ctx, BacklogChannels)
	if err != nil {
		return nil, err
	}
	b := &Backlogs{channels: phones.channels}
	var all errgroup.Group
	for i := range b.channels {
		all.Go(func() (err error) {
			b.sums[i], err = phones.fill(ctx, &b.channels[i])
			return err
		})
	}
	return b, all.Wait()
}

func (p *Phones) fill(ctx context.Context, c *channel) (sum uint32, _ error) {
	const writers, perDeposit = 200, 300
	courier, keys := <-p.authors, make([]ed25519.PrivateKey, writers)
	for i := range keys {
		keys[i] = newKey()
	}
	for written := 0; written < BacklogMessages; written += perDeposit {
		chain := make([]*wire.Bundle, perDeposit)
		for i := range chain {
			chain[i] = wire.NewSolo(c.id, keys[rand.IntN(writers)], wire.Nonce{1}, c.heads, Payload()) //nolint:gosec // it is only load
			c.heads, sum = []wire.ID{chain[i].ID}, crc32.Update(sum, crc32.IEEETable, chain[i].Raw)
		}
		for _, k := range p.list.Keepers {
			for had := false; !had; {
				answered := false
				courier.Call(courier.Now(), rpc.DepositChainCall(c.link, wire.KeyOf(courier.key), k, chain, func(has bool) { answered, had = true, has }))
				if err := courier.Await(ctx, func() bool { return answered }); err != nil {
					return 0, err
				}
			}
		}
	}
	return sum, nil
}

// Downloads is what the readers of backlogs have got.
type Downloads struct {
	Messages, Bytes atomic.Int64
	// Refusals counts the answers that told a reader to come back later.
	Refusals atomic.Int64
	wrong    atomic.Pointer[error]
}

// Err returns an error if any backlog was not what had been written.
func (d *Downloads) Err() error {
	if wrong := d.wrong.Load(); wrong != nil {
		return *wrong
	}
	return nil
}

// ReadBacklogs has so many phones read whole backlogs from the first keeper, one after the other, for a time. They check no signatures.
func (c *Crowd) ReadBacklogs(backlogs *Backlogs, phones int, duration time.Duration) *Downloads {
	got, readers := new(Downloads), make([]*backlogReader, phones)
	c.eachSocket(phones, func(i int) {
		r := &backlogReader{crowdPhone: c.newPhone(i), crowd: c, backlogs: backlogs, got: got, channel: i}
		readers[i], r.socket.awake[r.crowdPhone] = r, true
		r.readNext()
	})
	time.Sleep(duration)
	c.eachSocket(phones, func(i int) { readers[i].sleep() })
	return got
}

type backlogReader struct {
	*crowdPhone
	crowd    *Crowd
	backlogs *Backlogs
	got      *Downloads
	channel  int
	// byHeight is true once the keeper has shown that it has no feed.
	byHeight bool
	backoff  backoff

	// These describe the backlog that is being read. Pending holds the start of a frame.
	stop     func()
	messages int
	sum      uint32
	pending  []byte
}

func (r *backlogReader) readNext() {
	if !r.socket.awake[r.crowdPhone] {
		return
	}
	r.channel, r.messages, r.sum, r.pending = (r.channel+1)%BacklogChannels, 0, 0, nil
	if r.byHeight {
		r.fetchPage(wire.ID{Height: 1})
		return
	}
	link := r.backlogs.channels[r.channel].link
	call := rpc.ReadCall(link, r.public(), r.crowd.list.Keepers[0], new(feed.Request).Append(nil), r, func(_ mono.Time, refusal feed.Refusal) {
		if r.byHeight = !refusal.Busy && !refusal.Passing && !refusal.Restart; r.byHeight {
			r.readNext()
			return
		}
		r.got.Refusals.Add(1)
		r.backoff.retry(r.socket, r.readNext)
	})
	call.Prompt, r.stop = true, func() { r.Cancel(call) }
	r.Call(r.now(), call)
	r.socket.unflushed = append(r.socket.unflushed, r.crowdPhone)
}

// Write implements transfer.Sink. It knows the frames of package feed only as far as single messages need.
func (r *backlogReader) Write(_ mono.Time, p []byte) {
	const frameBundle, frameEnd, kinds = 0, 3, 8
	rest := append(r.pending, p...) //nolint:gocritic // the buffer is put back below
	r.pending, r.backoff = rest[:0], 0
	before := r.messages
	for {
		header, size := binary.Uvarint(rest)
		end := size + int(header/kinds) //nolint:gosec // the keeper is trusted
		if size <= 0 || end > len(rest) {
			break
		}
		switch header % kinds {
		case frameEnd:
			r.stop()
			r.finish(r.sum == r.backlogs.sums[r.channel])
			return
		case frameBundle:
			r.messages, r.sum = r.messages+1, crc32.Update(r.sum, crc32.IEEETable, rest[size:end])
		}
		rest = rest[end:]
	}
	r.pending = append(r.pending, rest...)
	r.got.Messages.Add(int64(r.messages - before))
	r.got.Bytes.Add(int64(len(p)))
}

// End implements transfer.Sink.
func (r *backlogReader) End(mono.Time, error) { r.backoff.retry(r.socket, r.readNext) }

func (r *backlogReader) finish(sameBytes bool) {
	if r.messages != BacklogMessages || !sameBytes {
		r.got.wrong.Store(new(fmt.Errorf("a backlog had %d messages, not %d; the right bytes: %v", r.messages, BacklogMessages, sameBytes)))
	}
	r.readNext()
}

// fetchPage asks a keeper of the sixth release for the page from an ID on. It counts the page's messages, and does not unpack them.
func (r *backlogReader) fetchPage(from wire.ID) {
	const pageWhole, pagePart = 0, 1
	noHavesNoNamesUrgent := []byte{0, 0, 1}
	fields := slices.Concat(binary.AppendUvarint(wire.AppendID(nil, from), BacklogMessages+1), noHavesNoNamesUrgent)
	call := rpc.FetchCall(r.backlogs.channels[r.channel].link, r.public(), r.crowd.list.Keepers[0], fields, func(answer []byte) {
		page := wire.NewReader(answer)
		kind := page.Byte()
		if len(answer) == 0 || kind > pagePart {
			r.got.Refusals.Add(1)
			r.backoff.retry(r.socket, func() { r.fetchPage(from) })
			return
		}
		if kind == pagePart {
			from = page.ID()
		}
		count := page.Count(BacklogMessages)
		r.messages, r.backoff = r.messages+count, 0
		r.got.Messages.Add(int64(count))
		r.got.Bytes.Add(int64(len(answer)))
		switch {
		case page.Err() != nil:
			r.got.wrong.Store(new(errors.New("a page is malformed")))
		case kind == pageWhole:
			r.finish(true)
		case r.socket.awake[r.crowdPhone]:
			r.fetchPage(from)
		}
	})
	call.Prompt = true
	r.Call(r.now(), call)
	r.socket.unflushed = append(r.socket.unflushed, r.crowdPhone)
}
