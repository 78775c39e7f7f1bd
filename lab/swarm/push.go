package swarm

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

// The lab is the push service. A keeper's app records each push with its time of arrival, and the phone's supervisor nudges it then.

// pushCheck is how often the supervisor reads the keepers' records.
const pushCheck = 10 * time.Millisecond

func (a *app) pushed(channel, phone int, seq plan.Seq) {
	delay := a.Sleep.PushDelay.Low + rand.N(a.Sleep.PushDelay.High-a.Sleep.PushDelay.Low+1) //nolint:gosec // real runs do not repeat
	lost := rand.Float64() < a.Sleep.PushLoss                                               //nolint:gosec // likewise
	a.record(record.Event{Kind: record.Pushed, Channel: int32(channel), Seq: seq, Phone: int32(phone), Then: a.now().Add(delay), Lost: lost})
}

// notice is a push on its way from its keeper's machine to its phone's, in one datagram.
type notice struct {
	Phone, Channel int32
	At             mono.Time
}

// carryPushes passes on the pushes that this machine's keepers make after since, until ctx ends.
func (s *swarm) carryPushes(ctx context.Context, since mono.Time) error {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.listenIP(), s.port(len(s.directory.Ports)))))
	if err != nil {
		return err
	}
	defer socket.Close()
	go s.receivePushes(ctx, socket)
	port := socket.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	pass := func(e record.Event) {
		if e.Kind == record.Pushed && !e.Lost && e.At > since {
			packet, _ := binary.Append(nil, binary.BigEndian, notice{e.Phone, e.Channel, e.Then})
			_, _ = socket.WriteToUDPAddrPort(packet, netip.AddrPortFrom(s.directory.socket(int(e.Phone)).Addr(), port)) // a push service loses some too
		}
	}
	read := make([]int64, s.Scenario.Keepers)
	for err == nil && s.sleep(ctx, s.now().Add(pushCheck)) {
		for i := 0; i < len(read) && err == nil; i++ {
			if keeper := s.plan.Phones + i; s.wardens[keeper] != nil {
				read[i], err = record.Read(recordPath(s.Records, keeper), read[i], pass)
			}
		}
	}
	return err
}

// receivePushes runs until the socket is closed.
func (s *swarm) receivePushes(ctx context.Context, socket *net.UDPConn) {
	for ctx.Err() == nil {
		var n notice
		if binary.Read(socket, binary.BigEndian, &n) == nil && s.wardens[int(n.Phone)] != nil {
			go s.deliver(ctx, n)
		}
	}
}

func (s *swarm) deliver(ctx context.Context, n notice) {
	if s.sleep(ctx, n.At) {
		select {
		case s.wardens[int(n.Phone)].pushes <- nudge{At: n.At, Sends: true, Pushed: true, Channel: int(n.Channel)}:
		case <-ctx.Done():
		}
	}
}

func (w *warden) dealPush(n nudge, history *plan.History) error {
	if !history.Running(w.node, n.At) || w.turns.risen {
		return nil
	}
	w.turns.Rouse(n.At)
	return w.dealTurn(n, history)
}

// takePush syncs the pushed channel, unless that was awake. It follows the waking of that channel.
func (a *app) takePush(ctx context.Context, node SleepyNode, n nudge) {
	if n.Pushed && !slices.Contains(a.woken, n.Channel) {
		a.record(record.Event{Kind: record.PushWoke})
		go a.lookAt(ctx, node, n.Channel, n.At)
	}
	a.woken = append(a.woken, n.Channel)
}
