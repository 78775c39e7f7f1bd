// One channel's trouble is named for what it is, and holds up no other channel's summary.

package e2e_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

// wantSummaries checks that the call ends by itself, with a summary of one channel and that error for all the others.
func wantSummaries(t *testing.T, sound *Member, want error) {
	t.Helper()
	ctx := Context(t)
	for _, s := range Must(sound.Node.Summaries(ctx)) {
		if s.Channel == sound.ID() && s.Err != nil || s.Channel != sound.ID() && (!errors.Is(s.Err, want) || errors.Is(s.Err, context.Canceled)) {
			t.Errorf("a summary is %+v", s)
		}
	}
	if ctx.Err() != nil {
		t.Error("the call has waited for its deadline")
	}
}

func TestAnUnansweredInviteHoldsUpNoSummary(t *testing.T) {
	t.Parallel()
	p, cy := NewKeptPair(t, ""), Found(t)
	invite := cy.Invite()
	cy.Stop()
	p.Bob.Node.Wake()
	Must(p.Bob.Node.Join(invite))
	wantSummaries(t, p.Bob, skein.ErrNoKeepers)
}

func TestADeadFleetHoldsUpNoOtherChannelsSummary(t *testing.T) {
	t.Parallel()
	p, dead := NewKeptPair(t, ""), StartFleet(t, "")
	Check(Must(p.Bob.Node.Create("another")).AttachFleet(Context(t), dead.Pass))
	for _, k := range dead.Keepers {
		Check(k.Close())
	}
	wantSummaries(t, p.Bob, skein.ErrNoKeepers)
}

func TestANewcomerWithARevokedInviteIsNotAdmitted(t *testing.T) {
	t.Parallel()
	p, mod, ctx := NewKeptPair(t, ""), FoundOwned(t), Context(t)
	Check(mod.AttachFleet(ctx, StartFleet(t, "").Pass))
	invite := mod.Invite()
	Eventually(t, "the revocation", func() bool { return mod.Admin().Revoke(ctx, invite.Key()) == nil })
	p.Bob.Node.Wake()
	if _, err := Must(p.Bob.Node.Join(invite)).Preview().Latest(ctx, 1); !errors.Is(err, skein.ErrNotAdmitted) {
		t.Fatalf("the preview: %v", err)
	}
	wantSummaries(t, p.Bob, skein.ErrNotAdmitted)
}

// behindNAT64 is a socket that, once it is on such a network, reaches nobody until it has learnt the prefix.
type behindNAT64 struct {
	skein.Conn
	lost    atomic.Bool
	dropped chan struct{}
}

func (c *behindNAT64) NeedsNAT64() bool { return c.lost.Load() }

func (c *behindNAT64) LearnNAT64([]netip.Addr) bool {
	c.lost.Store(false)
	return true
}

func (c *behindNAT64) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	if !c.lost.Load() {
		return c.Conn.WriteToUDPAddrPort(data, to)
	}
	select {
	case c.dropped <- struct{}{}:
	default:
	}
	return len(data), nil
}

func (*behindNAT64) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return nil, nil
}

func TestASleepingNodeLooksUpTheNAT64PrefixForACall(t *testing.T) {
	t.Parallel()
	p, ctx := NewKeptPair(t, ""), Context(t)
	conn := &behindNAT64{Conn: Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback)))), dropped: make(chan struct{}, 1)}
	node := Open(t, t.TempDir(), rig.With(skein.Options{Conn: conn}, rig.Hooks{Resolver: conn}))
	channel := Must(node.Join(p.Ann.Invite()))
	Must(channel.SyncBy(ctx, skein.ByKeepers))
	node.Sleep()
	conn.lost.Store(true)
	result := make(chan error)
	go func() {
		_, err := channel.Summary(ctx)
		result <- err
	}()
	for {
		select {
		case <-conn.dropped:
			node.NetworkChanged() // a real socket reports this by itself
		case err := <-result:
			Check(err)
			return
		}
	}
}
