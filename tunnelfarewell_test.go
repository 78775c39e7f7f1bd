package skein_test

import (
	"path/filepath"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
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
