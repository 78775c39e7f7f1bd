package skein_test

import (
	"crypto/ed25519"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

// keeperSite is a keeper's folder and socket. Its clock waits while hang is locked, and so stalls it as a hung read would.
type keeperSite struct {
	conn      *net.UDPConn
	dir, list string
	hang      sync.RWMutex
	waiting   atomic.Int32
}

func newKeeperSites(t *testing.T) (sites []*keeperSite) {
	var listed []fleet.Keeper
	for range fleet.Seats {
		s := &keeperSite{conn: Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})), dir: t.TempDir()}
		t.Cleanup(func() { _ = s.conn.Close() })
		addr := wire.Unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort())
		sites, listed = append(sites, s), append(listed, fleet.Keeper{Key: wire.KeyOf(Must(skein.InitKeeper(s.dir))), Addr: addr})
	}
	list := fleet.Found(listed)
	Check(list.Sign(ed25519.NewKeyFromSeed(make([]byte, 32))))
	for _, s := range sites {
		s.list = fleet.Pass{List: list}.String()
	}
	return sites
}

func (s *keeperSite) start(t *testing.T) *skein.Keeper {
	wall := func() time.Time {
		if !s.hang.TryRLock() {
			s.waiting.Add(1)
			s.hang.RLock()
		}
		defer s.hang.RUnlock()
		return time.Now()
	}
	k := Must(skein.OpenKeeper(s.dir, rig.With(skein.Options{Conn: s.conn}, rig.Hooks{Wall: wall}), skein.KeeperOptions{List: s.list}))
	t.Cleanup(func() { Check(k.Close()) })
	return k
}

func TestACopyOfAKeepersNewFolderIsNotWhole(t *testing.T) {
	t.Parallel()
	sites := newKeeperSites(t)
	if folder.Birth(t.TempDir()) == 0 {
		t.Skip("the system does not date files")
	}
	copied := filepath.Join(t.TempDir(), "copy")
	Check(os.CopyFS(copied, os.DirFS(sites[0].dir)))
	sites[0].dir = copied
	for i, want := range []int{fleet.Shards, 0} {
		if status, _ := sites[i].start(t).Status(); status.Unfilled != want {
			t.Errorf("keeper %d: %+v", i, status)
		}
	}
}

func TestAStalledKeeperSaysSo(t *testing.T) {
	t.Parallel()
	site := newKeeperSites(t)[0]
	k := site.start(t)
	site.hang.Lock()
	resume := sync.OnceFunc(site.hang.Unlock)
	defer resume()
	defer time.AfterFunc(30*time.Second, resume).Stop()
	Eventually(t, "the stall", func() bool { return site.waiting.Load() > 0 })
	if status, _ := k.Status(); !strings.Contains(status.DiskError, "whole node") {
		t.Errorf("%+v", status)
	}
}
