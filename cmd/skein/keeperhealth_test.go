package main

import (
	"crypto/ed25519"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/nodetest"
)

func TestAKeeperWhoseListNobodyHasConfirmedIsNotHealthy(t *testing.T) {
	var silent []fleet.Keeper
	for i := range byte(fleet.Seats) {
		conn := nodetest.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		t.Cleanup(func() { _ = conn.Close() })
		key := wire.KeyOf(ed25519.NewKeyFromSeed(append(make([]byte, 31), i+1)))
		silent = append(silent, fleet.Keeper{Key: key, Addr: wire.Unmap(conn.LocalAddr().(*net.UDPAddr).AddrPort())})
	}
	list, dir := fleet.Found(silent), t.TempDir()
	nodetest.Check(list.Sign(ed25519.NewKeyFromSeed(make([]byte, 32))))
	nodetest.Must(skein.InitKeeper(dir))
	keeper := nodetest.Must(skein.OpenKeeper(dir, skein.Options{Listen: "127.0.0.1:0"}, skein.KeeperOptions{List: fleet.Pass{List: list}.String()}))
	defer keeper.Close()
	answer := httptest.NewRecorder()
	if (keeperHealth{keeper}).ServeHTTP(answer, nil); answer.Code != http.StatusServiceUnavailable {
		t.Errorf("%d %s", answer.Code, answer.Body)
	}
}

func TestAKeeperWithABrokenChannelIsNotHealthy(t *testing.T) {
	status := skein.KeeperStatus{Seats: 60, Ready: 60}
	for status.Broken = range 2 {
		if healthy(status) != (status.Broken == 0) {
			t.Errorf("with %d broken channels it is healthy: %v", status.Broken, healthy(status))
		}
	}
}
