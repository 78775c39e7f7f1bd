package gossip

import (
	"bytes"
	"context"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// batchingHost opens streams that write at most once in an interval. The library writes each message
// by itself, and the headers of its packet and of the ack then outweigh a chat message.
type batchingHost struct {
	host.Host
	interval time.Duration
}

func (h batchingHost) NewStream(ctx context.Context, p peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	s, err := h.Host.NewStream(ctx, p, protocols...)
	if err != nil {
		return nil, err
	}
	return newBatchingStream(s, h.interval), nil
}

// batchingStream drops what is still queued when it ends, as the library does with its own queue.
type batchingStream struct {
	network.Stream
	queue chan []byte
	ended context.Context
	end   context.CancelCauseFunc
}

func newBatchingStream(s network.Stream, interval time.Duration) *batchingStream {
	b := &batchingStream{Stream: s, queue: make(chan []byte, queueLength)}
	b.ended, b.end = context.WithCancelCause(context.Background())
	go b.drain(interval)
	return b
}

// drain writes at once after a quiet interval, so only a busy link adds a wait.
func (b *batchingStream) drain(interval time.Duration) {
	var batch []byte
	for b.ended.Err() == nil {
		select {
		case <-b.ended.Done():
			return
		case first := <-b.queue:
			batch = append(batch[:0], first...)
		}
		for range len(b.queue) {
			batch = append(batch, <-b.queue...)
		}
		if _, err := b.Stream.Write(batch); err != nil {
			b.end(err)
		}
		time.Sleep(interval)
	}
}

func (b *batchingStream) Write(p []byte) (int, error) {
	select {
	case b.queue <- bytes.Clone(p):
	case <-b.ended.Done():
	}
	if err := context.Cause(b.ended); err != nil {
		return 0, err
	}
	return len(p), nil
}

// SetWriteDeadline saves the library's resetting of a timer for each message. A stuck peer ends by yamux's keep-alive.
func (*batchingStream) SetWriteDeadline(time.Time) error { return nil }

func (b *batchingStream) Close() error {
	b.end(network.ErrReset)
	return b.Stream.Close()
}

func (b *batchingStream) Reset() error {
	b.end(network.ErrReset)
	return b.Stream.Reset()
}
