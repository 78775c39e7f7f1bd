package skein_test

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// writerFunc makes a function an io.Writer.
type writerFunc func()

func (f writerFunc) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

func TestLoggerThatNeverReturnsDelaysNothing(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	stalled := slog.NewTextHandler(writerFunc(func() { <-t.Context().Done() }), &slog.HandlerOptions{Level: slog.LevelDebug})
	node := Open(t, t.TempDir(), skein.Options{Logger: slog.New(stalled)})
	Check(Must(node.Create("left")).Leave())
	Must(Must(node.Join(ann.Invite())).Send(Context(t), "", []byte("hello")))
	wantTexts(t, ann.Hear(1), "hello")
	Check(node.Close())
}

// thinned is a socket that loses every fourth packet that it receives.
type thinned struct {
	*net.UDPConn
	count atomic.Int64
}

func (c *thinned) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := c.UDPConn.ReadFromUDPAddrPort(into)
		if err != nil || c.count.Add(1)%4 != 0 {
			return n, from, err
		}
	}
}

func TestStatusShowsALinksLossAndRates(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	conn := &thinned{UDPConn: Must(net.ListenPacket("udp", Loopback)).(*net.UDPConn)}
	bob := Must(Open(t, t.TempDir(), skein.Options{Conn: conn}).Join(ann.Invite()))
	for i := 0; conn.count.Load() < 400; i++ {
		ann.Say(fmt.Sprintf("%01000d", i))
	}
	ann.Confirm()
	lossy, clean := bob.Status().Neighbours[0], ann.Status().Neighbours[0]
	if lossy.Loss < 0.15 || lossy.Loss > 0.35 || clean.Loss > 0.1 {
		t.Errorf("the loss is %.2f where a quarter is lost, and %.2f where none is", lossy.Loss, clean.Loss)
	}
	if lossy.RateIn <= lossy.RateOut || clean.RateOut <= clean.RateIn {
		t.Errorf("the reader has %+v, and the writer %+v", lossy, clean)
	}
}

type readOnly struct{ *memdisk.Disk }

func (readOnly) ReadOnly() error { return syscall.EROFS }

func TestReadOnlyVolumeIsLoggedAtTheStart(t *testing.T) {
	t.Parallel()
	var log Output
	Open(t, "", rig.With(skein.Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}, rig.Hooks{FS: readOnly{memdisk.New()}}))
	log.Await(t, `level=ERROR msg="the node cannot write to its folder" error="read-only file system"`)
}
