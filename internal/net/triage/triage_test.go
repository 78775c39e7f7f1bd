package triage

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/link"
)

// The first bytes of packets.
const greeting, visit, hello, data = byte(0x21), byte(0x23), byte(link.KindHello), byte(link.KindData)

var phone, sibling = netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:2")

// line is a socket that sends a packet each millisecond.
type line struct {
	Socket
	coming chan packet
	sent   []byte
}

func start() (*line, *Conn) {
	l := &line{coming: make(chan packet)}
	c := Wrap(l)
	c.SetFleet(&fleet.List{Keepers: []fleet.Keeper{{Addr: sibling}}})
	return l, c
}

func (l *line) bring(from netip.AddrPort, kinds ...byte) {
	for _, kind := range kinds {
		l.coming <- packet{addr: from, data: slices.Repeat([]byte{kind}, 100)}
	}
	synctest.Wait()
}

func (l *line) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	if p, open := <-l.coming; open {
		return copy(into, p.data), p.addr, nil
	}
	return 0, netip.AddrPort{}, net.ErrClosed
}

func (l *line) WriteToUDPAddrPort(data []byte, _ netip.AddrPort) (int, error) {
	time.Sleep(time.Millisecond)
	l.sent = append(l.sent, data[0])
	return len(data), nil
}

func (l *line) Close() error {
	close(l.coming)
	return nil
}

func read(c *Conn, count int) (kinds []byte) {
	for buffer := make([]byte, 200); len(kinds) < count; kinds = append(kinds, buffer[0]) {
		_, _, _ = c.ReadFromUDPAddrPort(buffer)
	}
	return kinds
}

func write(c *Conn, kind byte, count int) {
	for range count {
		_, _ = c.WriteToUDPAddrPort(slices.Repeat([]byte{kind}, 100), phone)
	}
}

func TestAFloodOfLinksNeitherDelaysVisitsNorStarvesHellos(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, c := start()
		defer c.Close()
		l.bring(phone, append(slices.Repeat([]byte{hello, data}, room+1), greeting, visit)...)
		got := read(c, 10*helloEvery)
		if unread, _ := c.Losses(); !slices.Equal(got[:3], []byte{visit, data, greeting}) || bytes.Count(got, []byte{hello}) != 10 || unread != 2 {
			t.Errorf("read %x, and left %d", got, unread)
		}
	})
}

func TestAStaleHelloIsDroppedUnlessItIsASiblings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, c := start()
		defer c.Close()
		l.bring(phone, greeting, hello, visit)
		l.bring(sibling, greeting)
		time.Sleep(staleAfter)
		l.bring(phone, hello)
		if got := read(c, 3); !slices.Equal(got, []byte{greeting, visit, hello}) || c.in.dropped.Load() != 2 {
			t.Errorf("read %x", got)
		}
	})
}

func TestNoVisitBeginsWhileAnswersCannotGetOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, c := start()
		defer c.Close()
		write(c, visit, 500)
		time.Sleep(2 * longWait)
		l.bring(phone, greeting, visit)
		if unread, _ := c.Losses(); unread != 1 || read(c, 1)[0] != visit {
			t.Errorf("%d were turned away", unread)
		}
		time.Sleep(time.Second)
		if l.bring(phone, greeting); read(c, 1)[0] != greeting {
			t.Error("none begins afterwards")
		}
	})
}

func TestOnlyASiblingOpensALinkWhilePacketsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, c := start()
		defer c.Close()
		write(c, visit, 500)
		time.Sleep(longWait * 3 / 4)
		l.bring(phone, hello, hello)
		l.bring(sibling, hello)
		if unread, _ := c.Losses(); unread != 2 || read(c, 1)[0] != hello || c.Waited(0) < longWait/2 {
			t.Errorf("%d were turned away, and packets wait for %v", unread, c.Waited(0))
		}
	})
}

func TestCloseSendsWhatWaitsWithVisitsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, c := start()
		write(c, data, 100)
		write(c, visit, 1)
		if err := c.Close(); err != nil || len(l.sent) != 101 || slices.Index(l.sent, visit) > 2 {
			t.Errorf("sent %x: %v", l.sent, err)
		}
		if _, _, err := c.ReadFromUDPAddrPort(nil); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a read gave %v", err)
		}
	})
}
