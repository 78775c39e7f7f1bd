// A node whose UDP is blocked uses a tunnel, and leaves it when UDP works again.

package e2e_test

import (
	"context"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/tunnel"
)

func TestAFarewellGoesThroughItsChannelsTunnel(t *testing.T) {
	t.Parallel()
	gateway, _ := StartGateway(t)
	w, dir := newWalledChannel(t), t.TempDir()
	Check(w.ann.AttachFleet(Context(t), StartFleet(t, gateway).Pass))
	conn := newFirewalled(false)
	node, c := w.enter(t, dir, skein.Options{Conn: conn, NoTunnel: true})
	Check(c.Subscribe(Context(t), Must(skein.NewPushKey().Subscription(gateway+"/bob"))))
	conn.shut.Store(true)
	Check(node.Discard(c.ID()))
	Check(node.Close())
	paid := func() bool { return len(Must(filepath.Glob(filepath.Join(dir, "channels", "*.farewell")))) == 0 }
	if paid() {
		t.Fatal("no farewell is owed")
	}
	Open(t, dir, skein.Options{Conn: newFirewalled(true), TunnelRoots: w.roots})
	Eventually(t, "the keepers' answer", paid)
}

// firewalled is a socket that passes nothing while it is shut.
type firewalled struct {
	*net.UDPConn
	shut atomic.Bool
	// except, unless nil, says what passes even then.
	except func(remote netip.AddrPort, size int) bool
}

func newFirewalled(shut bool) *firewalled {
	f := &firewalled{UDPConn: Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	f.shut.Store(shut)
	return f
}

func (f *firewalled) drops(remote netip.AddrPort, size int) bool {
	return f.shut.Load() && (f.except == nil || !f.except(remote, size))
}

func (f *firewalled) isAt(addr netip.AddrPort, _ int) bool {
	return addr.String() == f.LocalAddr().String()
}

func (f *firewalled) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	if f.drops(to, len(data)) {
		return len(data), nil
	}
	return f.UDPConn.WriteToUDPAddrPort(data, to)
}

func (f *firewalled) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	for {
		if size, from, err := f.UDPConn.ReadFromUDPAddrPort(into); err != nil || !f.drops(from, size) {
			return size, from, err
		}
	}
}

// tunnelHost serves tunnels on loopback. While it hangs, it swallows what it would write.
type tunnelHost struct {
	*tunnel.Server
	net.Listener
	url   string
	hangs atomic.Bool
	stop  func()
}

type hangingConn struct {
	net.Conn
	host *tunnelHost
}

func (h *tunnelHost) Accept() (net.Conn, error) {
	conn, err := h.Listener.Accept()
	return hangingConn{conn, h}, err
}

func (c hangingConn) Write(data []byte) (int, error) {
	if c.host.hangs.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// walledChannel has a founder, an introducer and two named tunnels.
type walledChannel struct {
	ann        *Member
	introducer *firewalled
	hosts      map[string]*tunnelHost
	roots      *x509.CertPool
}

func newWalledChannel(t *testing.T) *walledChannel {
	w := &walledChannel{introducer: newFirewalled(false)}
	var serving sync.WaitGroup
	serving.Go(func() { Check(skein.ServeIntroducer(t.Context(), w.introducer)) })
	t.Cleanup(serving.Wait)
	inv := skein.NewInvite("office")
	Check(inv.AddIntroducers(w.introducer.LocalAddr().String()))
	return w.found(t, inv)
}

// found adds the tunnels to an invite, and has Ann write.
func (w *walledChannel) found(t *testing.T, inv skein.Invite) *walledChannel {
	w.hosts, w.roots = map[string]*tunnelHost{}, x509.NewCertPool()
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		host := &tunnelHost{Server: tunnel.NewServer(tunnel.Limits{AllowPrivate: func(to netip.AddrPort) bool { return to.Addr().IsLoopback() }})}
		front := httptest.NewUnstartedServer(host.Server)
		host.Listener, front.Listener = front.Listener, host
		front.Config.BaseContext, front.Config.ErrorLog = func(net.Listener) context.Context { return ctx }, log.New(io.Discard, "", 0)
		front.StartTLS()
		host.url, host.stop = "wss://"+host.Addr().String(), func() { front.Close(); cancel() }
		t.Cleanup(host.stop)
		w.hosts[host.url] = host
		w.roots.AddCert(front.Certificate())
		Check(inv.AddIntroducers(host.url))
	}
	w.ann = Join(t, inv)
	w.ann.Say("agenda")
	return w
}

// enter joins with the text of an invite.
func (w *walledChannel) enter(t *testing.T, dir string, o skein.Options) (*skein.Node, *skein.Channel) {
	node := Open(t, dir, o)
	return node, Must(node.Join(Must(skein.ParseInvite(w.ann.Channel.Invite().String()))))
}

// converse has a message go each way.
func (w *walledChannel) converse(t *testing.T, c *skein.Channel) {
	t.Helper()
	said := w.ann.Say("question")
	Eventually(t, "the question", func() bool { return c.State(said) != skein.Unknown })
	Check(c.WaitConfirmed(Context(t), Must(c.Send(Context(t), "", []byte("answer")))))
}

func awaitWay(t *testing.T, node *skein.Node, state string) (way skein.Way) {
	t.Helper()
	Eventually(t, "the way "+state, func() bool { way = node.Status().Way; return way.State == state })
	return way
}

func TestANodeFollowsItsFirewall(t *testing.T) {
	t.Parallel()
	w, conn := newWalledChannel(t), newFirewalled(true)
	node, c := w.enter(t, t.TempDir(), skein.Options{Conn: conn, TunnelRoots: w.roots})
	for _, state := range []string{"tunnel", "udp", "tunnel"} {
		conn.shut.Store(state == "tunnel")
		Must(c.Send(Context(t), "", []byte("anybody there?")))
		way := awaitWay(t, node, state)
		if w.converse(t, c); c.Status().Way != way || (w.hosts[way.Tunnel] != nil) != (state == "tunnel") || node.Status().Metered {
			t.Errorf("the node has %+v, and the channel %+v", node.Status(), c.Status().Way)
		}
	}
}

func TestANewcomerWithoutUDPOrIntroducerFindsTheKeepers(t *testing.T) {
	t.Parallel()
	w, dir := new(walledChannel).found(t, skein.NewInvite("office")), t.TempDir()
	Check(w.ann.AttachFleet(Context(t), StartFleet(t, "").Pass))
	node, _ := w.enter(t, dir, skein.Options{Conn: newFirewalled(true), TunnelRoots: x509.NewCertPool()})
	if way := awaitWay(t, node, "blocked"); !strings.Contains(way.Error, "unknown authority") {
		t.Errorf("the way is %+v", way)
	}
	Check(node.Close())
	w.converse(t, Open(t, dir, skein.Options{Conn: newFirewalled(true), TunnelRoots: w.roots}).Channels()[0])
}

func TestAFailedTunnelIsReplaced(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*tunnelHost){"closed": func(h *tunnelHost) { h.stop() }, "hung": func(h *tunnelHost) { h.hangs.Store(true) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWalledChannel(t)
			node, c := w.enter(t, t.TempDir(), skein.Options{Conn: newFirewalled(true), TunnelRoots: w.roots})
			w.converse(t, c)
			first := awaitWay(t, node, "tunnel")
			fail(w.hosts[first.Tunnel])
			Check(c.WaitConfirmed(Context(t), Must(c.Send(Context(t), "", []byte("still there?")))))
			if w.converse(t, c); awaitWay(t, node, "tunnel") == first {
				t.Errorf("the node still names %s", first.Tunnel)
			}
		})
	}
}

func TestSleepClosesTheTunnelAndAStartRemembersIt(t *testing.T) {
	t.Parallel()
	w, dir := newWalledChannel(t), t.TempDir()
	node, c := w.enter(t, dir, skein.Options{Conn: newFirewalled(true), TunnelRoots: w.roots})
	w.converse(t, c)
	way := awaitWay(t, node, "tunnel")
	node.Sleep()
	Eventually(t, "a goodbye and a closed tunnel", func() bool {
		return w.hosts[way.Tunnel].Stats().Members == 0 && len(w.ann.Channel.Status().Neighbours) == 0
	})
	for _, state := range []string{"tunnel", "udp"} {
		Check(node.Close())
		node = Open(t, dir, skein.Options{Conn: newFirewalled(state == "tunnel"), TunnelRoots: w.roots, Asleep: true})
		if got := node.Status().Way; got != way {
			t.Errorf("after a restart the way is %+v, want %+v", got, way)
		}
		node.Wake()
		w.converse(t, node.Channels()[0])
		awaitWay(t, node, state)
	}
}

func TestADeadIntroducerMovesNobodyIntoATunnel(t *testing.T) {
	t.Parallel()
	w := newWalledChannel(t)
	w.introducer.shut.Store(true)
	node, c := w.enter(t, t.TempDir(), skein.Options{Conn: newFirewalled(false), TunnelRoots: w.roots})
	w.converse(t, c)
	Eventually(t, "a trial of the tunnels", func() bool { return node.Status().Way.Error != "" })
	if way := node.Status().Way; way.State != "udp" || !strings.Contains(way.Error, "no introducer or keeper answers") {
		t.Errorf("the way is %+v", way)
	}
}

func TestABlockedNodeSaysWhyAndRecovers(t *testing.T) {
	t.Parallel()
	w, refusing := newWalledChannel(t), httptest.NewServer(nil)
	defer refusing.Close()
	distrusting, _ := w.enter(t, t.TempDir(), skein.Options{Conn: newFirewalled(true), TunnelRoots: x509.NewCertPool()})
	proxied, c := w.enter(t, t.TempDir(), skein.Options{Conn: newFirewalled(true), TunnelRoots: w.roots, Proxy: refusing.URL})
	for node, cause := range map[*skein.Node]string{distrusting: "unknown authority", proxied: "through the proxy " + refusing.Listener.Addr().String()} {
		if way := awaitWay(t, node, "blocked"); !strings.Contains(way.Error, cause) {
			t.Errorf("%q does not name %q", way.Error, cause)
		}
	}
	if err := proxied.SetProxy("ann:secret@proxy"); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("a bad proxy gives %v", err)
	}
	Check(proxied.SetProxy(""))
	w.converse(t, c)
}

func TestAChannelInTheOfficeGoesOnBesideATunnel(t *testing.T) {
	t.Parallel()
	w, his, hers := newWalledChannel(t), newFirewalled(true), newFirewalled(true)
	his.except, hers.except = hers.isAt, his.isAt
	node, outside := w.enter(t, t.TempDir(), skein.Options{Conn: his, TunnelRoots: w.roots})
	w.converse(t, outside)
	colleague := Must(Open(t, t.TempDir(), skein.Options{Conn: hers}).Join(skein.NewInvite("lunch")))
	inside := Must(node.Join(colleague.Invite()))
	Check(inside.WaitConfirmed(Context(t), Must(inside.Send(Context(t), "", []byte("soup")))))
	w.converse(t, outside)
}

func TestAnIntroducerInTheOfficePreventsNoTunnel(t *testing.T) {
	t.Parallel()
	w, office, conn := newWalledChannel(t), newWalledChannel(t), newFirewalled(true)
	conn.except = office.introducer.isAt
	node, inv := Open(t, t.TempDir(), skein.Options{Conn: conn, TunnelRoots: w.roots}), skein.NewInvite("lunch")
	Check(inv.AddIntroducers(office.introducer.LocalAddr().String()))
	inside := Must(node.Join(inv))
	Eventually(t, "the introducer's answer", func() bool { return inside.Status().Introducers[0].State == "reachable" })
	w.converse(t, Must(node.Join(w.ann.Invite())))
}

func TestAPathThatPassesOnlyShortPacketsIsLeft(t *testing.T) {
	t.Parallel()
	w, conn := newWalledChannel(t), newFirewalled(true)
	conn.except = func(_ netip.AddrPort, size int) bool { return size <= 500 }
	long := w.ann.Say(strings.Repeat("long", 500))
	_, c := w.enter(t, t.TempDir(), skein.Options{Conn: conn, TunnelRoots: w.roots})
	Eventually(t, "the long message", func() bool { return c.State(long) != skein.Unknown })
}

func TestAnAuthorLeavesAPathThatHasBecomeTooNarrow(t *testing.T) {
	t.Parallel()
	w, conn := newWalledChannel(t), newFirewalled(false)
	conn.except = func(_ netip.AddrPort, size int) bool { return size <= 500 }
	_, c := w.enter(t, t.TempDir(), skein.Options{Conn: conn, TunnelRoots: w.roots})
	w.converse(t, c)
	Check(c.Sync(Context(t)))
	conn.shut.Store(true)
	Check(c.WaitConfirmed(Context(t), Must(c.Send(Context(t), "", make([]byte, 2000)))))
}
