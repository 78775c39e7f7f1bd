//go:build linux && (amd64 || arm64)

package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func split(t *testing.T, address string, count int) (*Socket, []Port) {
	t.Helper()
	s, err := Listen(net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	ports, err := s.Split(count)
	if err != nil || len(ports) != count {
		t.Fatalf("%d ports: %v", len(ports), err)
	}
	return s, ports
}

func caller(t *testing.T) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_, _ = conn.SetReadBuffer(bufferSize), conn.SetReadDeadline(time.Now().Add(time.Minute))
	return conn
}

func TestEveryPortGetsCallersAndAnyAnswersFromTheAddressThatWasAsked(t *testing.T) {
	s, ports := split(t, "0.0.0.0:0", 4)
	asked := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.7"), s.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	var served [4]atomic.Int32
	var readers sync.WaitGroup
	for i, port := range ports {
		readers.Go(func() {
			for {
				got, _, err := port.ReadBatch()
				if errors.Is(err, net.ErrClosed) {
					return
				}
				var answers Batch
				for _, d := range got {
					served[i].Add(1)
					answers.Add(d.Addr, d.Data)
				}
				ports[(i+1)%len(ports)].WriteBatch(&answers)
			}
		})
	}
	for i := range byte(100) {
		conn, answer := caller(t), make([]byte, 10)
		_, _ = conn.WriteToUDPAddrPort(make([]byte, longestDatagram+1), asked) // is dropped
		_, _ = conn.WriteToUDPAddrPort([]byte{i}, asked)
		if size, from, err := conn.ReadFromUDPAddrPort(answer); size != 1 || answer[0] != i || from != asked {
			t.Fatalf("%x from %v: %v", answer[:size], from, err)
		}
	}
	_ = s.Close()
	readers.Wait()
	for i := range served {
		if served[i].Load() == 0 {
			t.Errorf("port %d got none of 100 callers", i)
		}
	}
}

func TestASecondServerCannotBindASplitAddress(t *testing.T) {
	s, _ := split(t, "127.0.0.1:0", 2)
	if second, err := Listen(s.LocalAddr().(*net.UDPAddr)); err == nil {
		_ = second.Close()
		t.Error("it would get half of the first one's packets")
	}
}

// Linux lets a socket share its address after the bind, but gVisor does not.
func TestNoPortWasBoundBeforeItSharedItsAddress(t *testing.T) {
	s, err := Listen(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	exclusive := s.port.Load().raw
	if _, err := s.Split(2); err != nil {
		t.Fatal(err)
	}
	if err := exclusive.Control(func(uintptr) {}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the socket that was bound without SO_REUSEPORT is still open: %v", err)
	}
}

func TestABatchArrivesAsItsPacketsAroundThoseThatFail(t *testing.T) {
	_, ports := split(t, "127.0.0.1:0", 1)
	conn := caller(t)
	to := conn.LocalAddr().(*net.UDPAddr).AddrPort()
	var batch Batch
	var want [][]byte
	for _, run := range []struct{ count, size int }{{60, 1000}, {1, 300}, {5, 1000}, {2, 1001}, {1, 0}, {3, 0}, {70, 3}, {40, 2000}} {
		for range run.count {
			want = append(want, bytes.Repeat([]byte{byte(len(want))}, run.size))
			batch.Add(to, want[len(want)-1])
		}
		if run.size == 0 {
			batch.Add(netip.AddrPort{}, []byte{1})
		}
	}
	if failed := ports[0].WriteBatch(&batch); failed != 2 {
		t.Errorf("%d failed", failed)
	}
	for i, got := 0, make([]byte, 1<<16); i < len(want); i++ {
		if size, _, err := conn.ReadFromUDPAddrPort(got); err != nil || !bytes.Equal(got[:size], want[i]) {
			t.Fatalf("packet %d has %d bytes, not %d: %v", i, size, len(want[i]), err)
		}
	}
}
